"""What a broker's guard costs, and whether it cuts off honest homes.

    python -m benchmarks.transport.guard [--homes 15000] [--seconds 30] [--no-floods]

One server, and the product's client for each home. Prints a JSON line for each of these, in turn:

- `dialling`: all the homes connect at once;
- `idle`, and `idle_with_the_guard_paused`, whose difference is what the guard's questions cost the server;
- `bad_lines`: 20 homes lose each connection as soon as they have it;
- `bad_lines_with_the_guard_paused`, after which the guard hears of all those at once;
- `flood`: one more home floods as fast as loopback lets it; `crowd`: another does so on 200 connections;
- `revoking`: a coordinator adopts a directory that revokes 20 connected homes and 20,000 other tokens, and it
  ends when the last of the 20 has lost its connection; `refusing`: they keep dialling;
- `restart`: the server is killed and started again, and all connect at once.

`cut_off` lists whom the guard named and how soon.
`longest_delay_s` is that of a message from one home to another.
"""

import argparse
import asyncio
import json
import subprocess
import sys
import tempfile
import time
from collections.abc import Awaitable, Callable
from contextlib import closing
from pathlib import Path
from typing import Any

import psutil

from benchmarks.transport.broker_memory import peak_mb
from hushgrid.fleet.broker_access import BrokerAccess, subject
from hushgrid.fleet.broker_servers import Server
from hushgrid.fleet.names import Peer
from hushgrid.system.process import allow_open_files
from hushgrid.transport.broker_links import credentials
from hushgrid.transport.guard import CUT_OFF
from hushgrid.transport.nats import NatsClient
from hushgrid.transport.pairs import Pairs
from hushgrid_testbed.cluster.brokers import broker_argv
from tests.transport.support import (
    COORDINATOR,
    HOST_0,
    HOST_1,
    End,
    config_of,
    free_addresses,
    next_version,
    provision_small,
)

ROOT = Path(__file__).parents[2]

_FIRST_HOME = 10
_BAD_LINES = 20
_REVOKED = 20
_REVOKED_ELSEWHERE = range(10**9, 10**9 + 20_000)
_REDIAL_WITHIN_S = 2.5  # as in a cell of the usual size
_STEP_S = 0.1
_START_S = 3.0
_FLOODED_PERCENT = 200


class _Home:
    def __init__(self, number: int, address: str, login: Any) -> None:
        self.name = f"host-{number}"
        self.has_a_bad_line = False
        self.connections = 0
        self.longest_delay_s = 0.0
        self.client = NatsClient(asyncio.get_running_loop(), [address], 0, lambda: login, self)
        self.client.redial_within_s = _REDIAL_WITHIN_S
        self.client.subscribe_to({f"{subject('*', self.name)} 0".encode()})

    def drop(self) -> None:
        if self.has_a_bad_line and self.client._connection:
            self.client.redial_within_s = 0.0  # as in a pilot, where it dials soonest
            self.client._lose(self.client._connection, "a bad line")

    def broker_up(self, address: str) -> None:
        self.connections += 1
        self.drop()

    def broker_down(self, address: str, why: str) -> None: ...

    def broker_has_room(self) -> None: ...

    def broker_message(self, subject: bytes, payload: bytes) -> None:
        self.longest_delay_s = max(self.longest_delay_s, time.monotonic() - float(payload))


class Trial:
    def __init__(self, folder: Path, homes: int, seconds: float) -> None:
        self._folder, self._seconds = folder, seconds
        server = Server(*free_addresses(2))
        self._made = provision_small(folder, [server])
        self._log = (folder / "log").open("a")
        self._logged_bytes = self._flooded_s = 0
        self._first_standing = 0
        self._began_at = time.time()
        self._start_server()
        context, _ = credentials(config_of(self._made, HOST_0).keys)
        access = BrokerAccess(self._made.authority)
        self._homes = [
            _Home(n, server.address, (context, access.token(Peer("host", n), n, time.time() + 86_400, 1)))
            for n in range(_FIRST_HOME, _FIRST_HOME + homes)
        ]

    def close(self) -> None:
        for home in self._homes:
            home.client.close()
        self._server.kill()
        self._server.wait()
        self._log.close()

    async def measure(self, case: Callable[[], Awaitable[None]]) -> dict[str, Any]:
        def totals() -> list[float]:
            cpu_s = (sum(process.cpu_times()[:2]) for process in (self._server, self._guard))
            return [time.monotonic(), *cpu_s, sum(home.connections for home in self._homes)]

        before, self._homes[-1].longest_delay_s = totals(), 0.0
        self._flooded_s = 0
        await case()
        spent = [round(after - start, 2) for after, start in zip(totals(), before, strict=True)]
        logged = (self._folder / "log").read_bytes()[self._logged_bytes :]
        self._logged_bytes += len(logged)
        cuts = [json.loads(line) for line in logged.decode().splitlines() if CUT_OFF in line]
        return {
            "case": case.__name__,
            **dict(zip(("wall_s", "server_cpu_s", "guard_cpu_s", "honest_dials"), spent, strict=True)),
            "cut_off": [[cut["peer"], round(cut["at"] - self._began_at, 1)] for cut in cuts],
            "over_two_cores_s": self._flooded_s,
            "longest_delay_s": round(self._homes[-1].longest_delay_s, 2),
            "server_peak_mb": peak_mb(self._server.pid),
            "guard_peak_mb": peak_mb(self._guard.pid),
        }

    async def dialling(self) -> None:
        while not all(home.client.up for home in self._homes[self._first_standing :]):
            await asyncio.sleep(_STEP_S)
        await asyncio.sleep(2)  # for the guard to catch up

    async def idle(self) -> None:
        sender, receiver = self._homes[-2:]
        until = time.monotonic() + self._seconds
        while time.monotonic() < until:
            sender.client.publish(subject(sender.name, receiver.name).encode(), b"%f" % time.monotonic())
            await asyncio.sleep(_STEP_S)

    async def idle_with_the_guard_paused(self) -> None:
        self._guard.suspend()
        await self.idle()
        self._guard.resume()

    async def bad_lines(self) -> None:
        for home in self._homes[:_BAD_LINES]:
            home.has_a_bad_line = True
            home.drop()
        await self.idle()
        for home in self._homes[:_BAD_LINES]:
            home.has_a_bad_line = False

    async def bad_lines_with_the_guard_paused(self) -> None:
        self._guard.suspend()
        await self.bad_lines()
        self._guard.resume()
        await self.dialling()

    async def flood(self) -> None:
        await self._flood(HOST_0, "tiny")

    async def crowd(self) -> None:
        await self._flood(HOST_1, "crowd")

    async def _flood(self, home: Peer, kind: str) -> None:
        argv = [sys.executable, "-m", "tests.transport.flooder", str(self._made.config_path(home))]
        with psutil.Popen([*argv, kind, "host", "--when-told"], cwd=ROOT, stdin=subprocess.PIPE) as flooder:
            await asyncio.sleep(_START_S)
            self._began_at = time.time()
            flooder.stdin.close()
            idle = asyncio.create_task(self.idle())
            self._server.cpu_percent()
            while not idle.done():
                await asyncio.sleep(1)
                self._flooded_s += self._server.cpu_percent() > _FLOODED_PERCENT
            flooder.kill()

    def sign_revocations(self) -> None:
        serials = {*range(_FIRST_HOME, _FIRST_HOME + _REVOKED), *_REVOKED_ELSEWHERE}
        self._made.publish(next_version(self._made.directory, revoked=frozenset(serials)))

    async def revoking(self) -> None:
        revoked = self._homes[:_REVOKED]
        self._first_standing = _REVOKED
        loop, config = asyncio.get_running_loop(), config_of(self._made, COORDINATOR)
        coordinator = End(loop, config)
        coordinator.close()
        with closing(Pairs(loop, config, coordinator.membership, coordinator)) as links:
            while revoked := [home for home in revoked if home.client.up]:
                links.tick()
                await asyncio.sleep(_STEP_S / 10)

    async def refusing(self) -> None:
        await self.idle()

    async def restart(self) -> None:
        await asyncio.sleep(1)
        await self.dialling()

    def restart_server(self) -> None:
        self._server.kill()
        self._server.wait()
        self._start_server()

    def _start_server(self) -> None:
        self._server = psutil.Popen(broker_argv(self._folder / "broker-0/nats.conf"), stderr=self._log)
        while len(self._server.children(recursive=True)) < 2:
            time.sleep(_STEP_S)
        _, self._guard = self._server.children(recursive=True)


async def _run(folder: Path, homes: int, seconds: float, no_floods: bool) -> None:
    commit = subprocess.check_output(["git", "describe", "--always", "--dirty"], cwd=ROOT, text=True).strip()
    trial = Trial(folder, homes, seconds)
    try:
        trial.sign_revocations()
        for case in (
            trial.dialling,
            trial.idle,
            trial.idle_with_the_guard_paused,
            trial.bad_lines,
            trial.bad_lines_with_the_guard_paused,
            *(() if no_floods else (trial.flood, trial.crowd)),
            trial.revoking,
            trial.refusing,
            trial.restart,
        ):
            if case == trial.restart:
                trial.restart_server()
            print(json.dumps({"commit": commit, "homes": homes, **await trial.measure(case)}), flush=True)
    finally:
        trial.close()


def main() -> None:
    parser = argparse.ArgumentParser()
    parser.add_argument("--homes", type=int, default=15_000)
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--no-floods", action="store_true", help="they take many cores")
    settings = vars(parser.parse_args())
    allow_open_files()
    with tempfile.TemporaryDirectory() as folder:
        asyncio.run(_run(Path(folder), **settings))


if __name__ == "__main__":
    main()
