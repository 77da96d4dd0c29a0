"""What the homes have sent, as the brokers and their kernel count it. No figure here comes from a home."""

import json
import re
import subprocess
from contextlib import closing, suppress
from http.client import HTTPConnection
from typing import Any, NamedTuple
from urllib.parse import urlencode

import numpy as np

from hushgrid.fleet.broker_servers import SERVER_CONFIG_FILE, server_name
from hushgrid_testbed.cluster.launcher import Launcher

_INBOX = re.compile(r"hushgrid\.host-(\d+)\.")
_BUSIEST = 100


class Sent(NamedTuple):
    messages: int
    payload_bytes: int


class BrokerCounts:
    """Make it before the launcher starts, since it turns on each broker's monitoring port."""

    def __init__(self, launcher: Launcher, homes: int) -> None:
        self.homes = homes
        self.hosts = launcher.scenario.agents
        self._monitors = {}
        self._by_servers: dict[tuple[str, int], Sent] = {}
        """By broker and connection."""
        for number, broker in enumerate(launcher.brokers):
            path = launcher.run.setup / server_name(number) / SERVER_CONFIG_FILE
            self._monitors[broker.address] = f"127.0.0.1:{launcher.ports.reserve()}"
            path.write_text(
                json.dumps(json.loads(path.read_text()) | {"http": self._monitors[broker.address]})
            )

    def sent(self, *, exactly: bool = False) -> tuple[Sent, Sent]:
        """Returns what the hosts have sent so far, and what the servers have.

        The hosts' is all but the servers'. Only `exactly` are servers looked for beyond the busiest
        connections, since listing them all would load the brokers that are being measured.
        """
        everyone = np.zeros(2, np.int64)
        for broker in self._monitors:
            most = 4 * self.hosts + 1000 if exactly else _BUSIEST
            for each in self._connections(broker, sort="msgs_from", limit=most):
                if _host_of(each) is None:
                    self._by_servers[broker, each["cid"]] = Sent(each["in_msgs"], each["in_bytes"])
            totals = self._ask(broker, "varz")
            everyone += totals.get("in_client_msgs", 0), totals.get("in_client_bytes", 0)
        servers = np.sum([(0, 0), *self._by_servers.values()], axis=0)
        return Sent(*(everyone - servers).tolist()), Sent(*servers.tolist())

    def segments(self) -> tuple[int, int]:
        """Of TCP, on the connections that are open: those that carried data, and all of them."""
        with_data = every = 0
        for broker in self._monitors:
            ends = {
                f"{each['ip']}:{each['port']}"
                for each in self._connections(broker, limit=4 * self.hosts + 1000)
                if (host := _host_of(each)) is not None and host < self.homes
            }
            command = ["ss", "-tinHO", "state", "established", "src", broker]
            for line in subprocess.run(
                command, capture_output=True, text=True, check=True
            ).stdout.splitlines():
                if line.split()[3] in ends:
                    counters = dict(re.findall(r"(\w+):(\d+)\b", line))
                    with_data += int(counters["data_segs_in"])
                    every += int(counters["segs_in"])
        return with_data, every

    def _connections(self, broker: str, **query: str | int) -> list[dict[str, Any]]:
        return self._ask(broker, f"connz?subs=true&{urlencode(query)}").get("connections", [])

    def _ask(self, broker: str, page: str) -> dict[str, Any]:
        """A broker that has been killed says nothing."""
        with (
            closing(HTTPConnection(self._monitors[broker], timeout=60)) as monitor,
            suppress(ConnectionError),
        ):
            monitor.request("GET", f"/{page}")
            return json.load(monitor.getresponse())
        return {}


def _host_of(connection: dict[str, Any]) -> int | None:
    """A connection shows whose it is by the inbox that it reads."""
    inbox = _INBOX.search(" ".join(connection.get("subscriptions_list", [])))
    return int(inbox[1]) if inbox else None
