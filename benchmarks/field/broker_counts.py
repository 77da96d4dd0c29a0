"""What the homes have sent, as the brokers and their kernel count it. No figure here comes from a home."""

import json
import re
import subprocess
from contextlib import closing, suppress
from http.client import HTTPConnection
from typing import Any
from urllib.parse import urlencode

from hushgrid.fleet.broker_servers import SERVER_CONFIG_FILE, server_name
from hushgrid_testbed.cluster.launcher import Launcher

_INBOX = re.compile(r"hushgrid\.host-(\d+)\.")


class BrokerCounts:
    """Make it before the launcher starts, since it turns on each broker's monitoring port."""

    def __init__(self, launcher: Launcher, homes: int) -> None:
        self.homes = homes
        self._monitors = {}
        self._messages: dict[tuple[str, int], int] = {}
        """By broker and connection."""
        for number, broker in enumerate(launcher.brokers):
            path = launcher.run.setup / server_name(number) / SERVER_CONFIG_FILE
            self._monitors[broker.address] = f"127.0.0.1:{launcher.ports.reserve()}"
            path.write_text(
                json.dumps(json.loads(path.read_text()) | {"http": self._monitors[broker.address]})
            )

    def messages(self) -> int:
        """So far. Call it at least once for every 500 connections that end."""
        for broker in self._monitors:
            ended = self._of_homes(broker, state="closed", sort="stop", limit=500)
            for connection in self._of_homes(broker, limit=4 * self.homes + 1000) + ended:
                key = broker, connection["cid"]
                self._messages[key] = max(self._messages.get(key, 0), connection["in_msgs"])
        return sum(self._messages.values())

    def segments(self) -> tuple[int, int]:
        """Of TCP, on the connections that are open: those that carried data, and all of them."""
        with_data = every = 0
        for broker in self._monitors:
            ends = {
                f"{each['ip']}:{each['port']}" for each in self._of_homes(broker, limit=4 * self.homes + 1000)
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

    def _of_homes(self, broker: str, **query: str | int) -> list[dict[str, Any]]:
        """A connection shows whose it is by the inbox that it reads."""
        answer: dict[str, Any] = {"connections": []}  # of a broker that has been killed
        with (
            closing(HTTPConnection(self._monitors[broker], timeout=60)) as monitor,
            suppress(ConnectionError),
        ):
            monitor.request("GET", f"/connz?subs=true&{urlencode(query)}")
            answer = json.load(monitor.getresponse())
        return [
            connection
            for connection in answer["connections"]
            if (inbox := _INBOX.search(" ".join(connection.get("subscriptions_list", []))))
            and int(inbox[1]) < self.homes
        ]
