"""Samples the CPU time and memory of a run's processes, at one small read from /proc for each.

CPU time includes processes that have died. Memory is the sum of resident sets, the launcher's included,
which counts shared libraries once for each process and so errs high.
"""

import os
import time
from collections.abc import Iterable
from pathlib import Path

import numpy as np

from hushgrid.market.units import Floats
from hushgrid_testbed.cluster.roles import ROLES, STORE_ROLES

_EVERY_S = 0.1
_MOST_BUSY = 0.02  # the share of a core that sampling may take
_MOST_SAMPLES = 1 << 16
_AT, _MEMORY, _CPU = 0, 1, slice(2, None)


class Meter:
    def __init__(self) -> None:
        self._retired_s: dict[str, float] = dict.fromkeys(ROLES, 0.0)
        self._samples = np.zeros((_MOST_SAMPLES, 2 + len(ROLES)))
        self._count = 0
        self._every_s, self._due_s = _EVERY_S, 0.0

    def retire(self, role: str, cpu_s: float) -> None:
        self._retired_s[role] += cpu_s

    @property
    def due(self) -> bool:
        return time.monotonic() >= self._due_s

    def sample(self, processes: Iterable[tuple[str, int]]) -> None:
        """Given each live process's role and pid."""
        started_s = time.thread_time()
        cpu_s, memory_bytes = self._retired_s.copy(), _usage(os.getpid())[1]
        for role, pid in processes:
            for used_s, resident_bytes in map(
                _usage, [pid, *children(pid)] if role in STORE_ROLES else [pid]
            ):
                cpu_s[role] += used_s
                memory_bytes += resident_bytes
        if self._count == _MOST_SAMPLES:
            self._thin()
        self._samples[self._count] = time.time(), memory_bytes, *cpu_s.values()
        self._count += 1
        self._due_s = time.monotonic() + max(self._every_s, (time.thread_time() - started_s) / _MOST_BUSY)

    def cpu_s(self, start_at: float, end_at: float) -> dict[str, float]:
        """By role, between two Unix times."""
        samples = self._samples[: self._count]
        ends_s = [np.interp([start_at, end_at], samples[:, _AT], used) for used in samples[:, _CPU].T]
        return {role: float(end - start) for role, (start, end) in zip(ROLES, ends_s, strict=True)}

    def peak_memory_bytes(self) -> int:
        return int(self._samples[:, _MEMORY].max())

    def memory_bytes(self, starts_at: Floats, ends_at: Floats) -> list[int]:
        """The most seen in each span of Unix time, or just after it."""
        at, memory = self._samples[: self._count, _AT], self._samples[: self._count, _MEMORY]
        firsts, lasts = np.minimum(np.searchsorted(at, [starts_at, ends_at]), self._count - 1)
        return [int(memory[a : max(a, b) + 1].max()) for a, b in zip(firsts, lasts, strict=True)]

    def _thin(self) -> None:
        peaks = self._samples[:, _MEMORY].reshape(-1, 2).max(axis=1)
        self._count, self._every_s = _MOST_SAMPLES // 2, 2 * self._every_s
        self._samples[: self._count] = self._samples[::2].copy()
        self._samples[: self._count, _MEMORY] = peaks


def children(pid: int) -> list[int]:
    """A member runs etcd as its child."""
    try:
        return [int(child) for child in Path(f"/proc/{pid}/task/{pid}/children").read_bytes().split()]
    except OSError:
        return []


def _usage(pid: int) -> tuple[float, int]:
    """CPU seconds and resident bytes. See proc(5): the fields after the name start at the third."""
    try:
        fields = Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()
    except OSError:
        return 0.0, 0
    ticks = sum(map(int, fields[11:15]))
    return ticks / os.sysconf("SC_CLK_TCK"), int(fields[21]) * os.sysconf("SC_PAGE_SIZE")
