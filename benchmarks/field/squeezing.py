"""Crowds all the servers onto a third of the cores that they kept busy in the last clearing."""

import os
import time
from collections.abc import Iterator
from contextlib import suppress

import numpy as np
import psutil

from hushgrid.protocol.record import Record
from hushgrid_testbed.cluster.launcher import Launcher

_SHARE = 1 / 3
_READ_EVERY_S = 0.25


class Squeeze:
    def __init__(self, launcher: Launcher) -> None:
        self.is_on = False
        self.what = ""
        self._launcher = launcher
        self._all_cores = sorted(os.sched_getaffinity(0))
        self._servers: list[psutil.Process] = []
        self._readings = [(0.0, 0.0)]
        """The time, and the servers' CPU seconds so far."""

    def read(self) -> None:
        """Call it all through the interval before `begin`."""
        if time.time() >= self._readings[-1][0] + _READ_EVERY_S:
            self._servers = self._servers or [*self._find_the_servers()]
            self._readings.append((time.time(), self._cpu_s()))

    def begin(self, last: Record) -> None:
        at, cpu_s = zip(*self._readings[1:], strict=True)
        first_s, last_s = np.interp([last.gate_closed_at, last.committed_at], at, cpu_s)
        used = (last_s - first_s) / (last.committed_at - last.gate_closed_at)
        given = max(1, round(_SHARE * used))
        self.is_on, self.what = True, f"cpu ({given} cores in place of {used:.1f}"
        self._confine(self._all_cores[:given])
        self._readings = [(time.time(), self._cpu_s())]

    def end(self) -> None:
        [(began_at, began_s)], self.is_on = self._readings, False
        self.what += f", and they used {(self._cpu_s() - began_s) / (time.time() - began_at):.1f})"
        self._confine(self._all_cores)
        self._servers = []

    def _cpu_s(self) -> float:
        return sum(sum(each.cpu_times()[:2]) for each in self._servers)

    def _confine(self, cores: list[int]) -> None:
        for thread in (thread for process in self._servers for thread in process.threads()):
            with suppress(ProcessLookupError):
                os.sched_setaffinity(thread.id, cores)

    def _find_the_servers(self) -> Iterator[psutil.Process]:
        for program in self._launcher.programs.values():
            if program.role != "host" and (pid := self._launcher.nodes.pid(program.name)):
                process = psutil.Process(pid)
                yield from (process, *process.children(recursive=True))
