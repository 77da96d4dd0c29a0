"""How much 100 clients polling the console slow clearing. Exits 1 if by 10% or more, 2 if noise hides it.

    python -m benchmarks.console_load [--homes N] [--intervals N] [--pairs N] [--every-s S]

One scenario, with the standard faults, is played on real processes in pairs of runs: one with no console at
all, one with the console and its clients. Which goes first alternates, so that a drifting machine favours
neither. Each client keeps a connection, and every second fetches the health, the schedule and the history.
The clients share the machine, so their own work counts against the console. Intervals that began before the
console was serving them are left out of all runs.
"""

import argparse
import asyncio
import re
import socket
import tempfile
import time
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple
from urllib.parse import urlsplit

import numpy as np

from hushgrid_testbed.cluster.launcher import Launcher
from hushgrid_testbed.cluster.prepare import Options
from hushgrid_testbed.scenario.generate import STANDARD_FAULTS, Recipe, generate
from hushgrid_testbed.scenario.scenario import Scenario, load_scenario

CLIENTS = 100
PATHS = ("/api/health", "/api/schedule", "/api/history")
ALLOWED = 0.10


class Played(NamedTuple):
    clearing_s: list[float]
    first_loaded: int
    note: str


class Crowd:
    """Speaks HTTP by hand, because a full client library costs more CPU than the server that it tests."""

    def __init__(self, link: str, every_s: float) -> None:
        self._link, self._every_s = urlsplit(link), every_s
        self.served_since: dict[int, float] = {}
        self.waits_s: list[float] = []

    async def poll_until_delivered(self, launcher: Launcher) -> None:
        async with asyncio.TaskGroup() as group:
            clients = [group.create_task(self._client(number)) for number in range(CLIENTS)]
            await asyncio.to_thread(launcher.deliver)
            for client in clients:
                client.cancel()

    async def _client(self, number: int) -> None:
        reader, writer = await self._connect()
        await asyncio.sleep(self._every_s * number / CLIENTS)
        headers = f"Host: console\r\nAuthorization: Bearer {self._link.query.removeprefix('token=')}"
        while True:
            next_at = time.monotonic() + self._every_s
            for path in PATHS:
                asked_at = time.monotonic()
                writer.write(f"GET {path} HTTP/1.1\r\n{headers}\r\n\r\n".encode())
                head = await reader.readuntil(b"\r\n\r\n")
                await reader.readexactly(int(re.search(rb"content-length: (\d+)", head)[1]))
                if head.startswith(b"HTTP/1.1 200"):
                    self.waits_s.append(time.monotonic() - asked_at)
                    self.served_since.setdefault(number, time.time())
                else:
                    assert head.startswith((b"HTTP/1.1 404", b"HTTP/1.1 424")), head  # no record yet
            await asyncio.sleep(next_at - time.monotonic())

    async def _connect(self) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
        while True:
            with suppress(ConnectionError):
                return await asyncio.open_connection(self._link.hostname, self._link.port)
            await asyncio.sleep(0.2)


def play(scenario: Scenario, every_s: float | None) -> Played:
    with socket.create_server(("127.0.0.1", 0)) as probe:
        http = None if every_s is None else f"127.0.0.1:{probe.getsockname()[1]}"
    with (
        tempfile.TemporaryDirectory() as folder,
        Launcher(scenario, Path(folder) / "run", Options(http=http)) as launcher,
    ):
        launcher.start()
        if every_s is None:
            summary = launcher.finish()
            return Played(summary.clearing_s, 0, f"{summary.stale} stale")
        crowd = Crowd(launcher.prepared.console_links[0], every_s)
        asyncio.run(crowd.poll_until_delivered(launcher))
        assert len(crowd.served_since) == CLIENTS, "the run ended before every client was served"
        loaded_at = max(crowd.served_since.values())
        rate = len(crowd.waits_s) / (time.time() - min(crowd.served_since.values()))
        summary = launcher.collect()
    median_ms, p99_ms = 1000 * np.quantile(crowd.waits_s, [0.5, 0.99])
    note = (
        f"{summary.stale} stale; {rate:.0f} answers/s in {median_ms:.1f} ms (median), {p99_ms:.0f} ms (p99)"
    )
    return Played(summary.clearing_s, sum(r.gate_closed_at < loaded_at for r in launcher.records), note)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--homes", type=int, default=50_000)
    parser.add_argument("--intervals", type=int, default=24)
    parser.add_argument("--pairs", type=int, default=4)
    parser.add_argument("--every-s", type=float, default=1.0, help="0 polls as fast as the console answers")
    arguments = parser.parse_args()
    runs: dict[str, list[Played]] = {"without": [], "with": []}
    with tempfile.TemporaryDirectory() as folder:
        generate(Path(folder), Recipe(arguments.homes, intervals=arguments.intervals, faults=STANDARD_FAULTS))
        scenario = load_scenario(Path(folder))
        for pair in range(arguments.pairs):
            for kind in sorted(runs, reverse=pair % 2 == 0):
                played = play(scenario, arguments.every_s if kind == "with" else None)
                runs[kind].append(played)
                print(f"{kind:>7}: median {np.median(played.clearing_s):.2f} s, {played.note}", flush=True)
    return compare(runs)


def compare(runs: dict[str, list[Played]]) -> int:
    intervals = len(runs["with"][0].clearing_s)
    first = max(played.first_loaded for played in runs["with"])
    assert first < intervals, "no interval was cleared under load; ask for more --intervals"
    seconds = {kind: np.array([played.clearing_s[first:] for played in runs[kind]]) for kind in runs}
    print(f"Clearing times of intervals {first} to {intervals - 1}:")
    for kind, times in seconds.items():
        mean, median, worst = times.mean(), np.median(times), times.max()
        print(f"{kind:>7}: mean {mean:.3f} s, median {median:.3f} s, worst {worst:.2f} s")
    by_pair = seconds["with"].mean(axis=1) / seconds["without"].mean(axis=1) - 1
    slowdown = seconds["with"].mean() / seconds["without"].mean() - 1
    print(f"Slowdown of the mean: {slowdown:+.1%}; by pair {', '.join(f'{one:+.1%}' for one in by_pair)}")
    noise = np.ptp(seconds["without"].mean(axis=1)) / seconds["without"].mean()
    if noise > 2 * ALLOWED:
        print(f"The runs without a console differ by {noise:.0%} among themselves. Use a quieter machine.")
        return 2
    return int(slowdown >= ALLOWED)


if __name__ == "__main__":
    raise SystemExit(main())
