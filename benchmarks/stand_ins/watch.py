"""What can be seen of the servers from outside: their logs, their consoles, their CPU and memory."""

import asyncio
import contextlib
import json
import sys
import time
from collections import defaultdict
from collections.abc import Iterable, Iterator

import httpx
import psutil

from benchmarks.stand_ins.deployment import Servers
from hushgrid.market.timetable import Timetable

POLL_S = 0.5


def logged(servers: Servers, role: str, message: str) -> Iterator[dict]:
    """Yields the lines with that message, from the logs of the processes whose names begin with `role`."""
    for name in servers.processes:
        if name.startswith(role):
            lines = servers.log(name).read_text().split("\n")[:-1]
            yield from (json.loads(line) for line in lines if f'"{message}"' in line)


def with_children(process: psutil.Process) -> list[psutil.Process]:
    with contextlib.suppress(psutil.Error):
        return [process, *process.children(recursive=True)]
    return []


def added_up(processes: Iterable[psutil.Process], figure) -> float:
    total = 0.0
    for process in processes:
        with contextlib.suppress(psutil.Error):
            total += figure(process)
    return total


def cpu_s(processes: Iterable[psutil.Process]) -> float:
    return added_up(processes, lambda process: sum(process.cpu_times()[:2]))


class Watch:
    """It follows the consoles as a browser would. The leader is idle from a delivery until the next gate."""

    def __init__(self, servers: Servers, timetable: Timetable, intervals: int) -> None:
        self._servers, self._timetable, self._intervals = servers, timetable, intervals
        self.delivery_s: dict[int, float] = {}
        self.idle: list[tuple[float, float]] = []
        """The leader's CPU seconds, and the seconds in which it spent them."""
        self.memory_gb: dict[str, float] = defaultdict(float)
        self.cpu_s: dict[str, float] = defaultdict(float)

    async def run(self) -> None:
        timetable, last = self._timetable, None
        await asyncio.sleep(timetable.first_gate_at - time.time())
        self._count_cpu(-1)
        async with httpx.AsyncClient(trust_env=False) as client:
            while time.time() < timetable.gate_at(self._intervals) - POLL_S:
                leader = await self._poll(client)
                interval = timetable.interval_at(time.time())
                now = leader and (leader, interval, cpu_s([self._servers.processes[leader]]), time.time())
                if now and last and now[:2] == last[:2]:
                    self.idle.append((now[2] - last[2], now[3] - last[3]))
                last = now if interval in self.delivery_s else None
                await asyncio.sleep(POLL_S)
        self._count_cpu(1)

    async def _poll(self, client: httpx.AsyncClient) -> str | None:
        """Returns the coordinator that has delivered the newest record."""
        for name, (address, token) in self._servers.consoles.items():
            with contextlib.suppress(httpx.HTTPError):
                headers = {"Authorization": f"Bearer {token}"}
                answer = await client.get(f"http://{address}/api/health", headers=headers)
                if (newest := answer.raise_for_status().json()["newest"]) and newest["clearing_s"]:
                    if newest["interval"] not in self.delivery_s:
                        self._note(newest)
                    return name
        return None

    def _note(self, newest: dict) -> None:
        self.delivery_s[newest["interval"]] = newest["clearing_s"]
        print(
            "interval {interval}: {status} at {price}, {clearing_s:.2f} s".format(**newest), file=sys.stderr
        )
        for role, processes in self._by_role().items():
            used_gb = added_up(processes, lambda process: process.memory_info().rss) / 1e9
            self.memory_gb[role] = round(max(self.memory_gb[role], used_gb), 2)

    def _count_cpu(self, sign: int) -> None:
        for role, processes in self._by_role().items():
            self.cpu_s[role] += sign * cpu_s(processes)

    def _by_role(self) -> dict[str, list[psutil.Process]]:
        roles = defaultdict(list)
        for name, process in self._servers.processes.items():
            roles[name.rstrip("-0123456789")] += with_children(process)
        return roles
