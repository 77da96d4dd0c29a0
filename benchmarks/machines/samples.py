"""Reads a machine's counters, and those of its nodes, ten times a second. Nodes do nothing for it.

A counter is named `owner what`. The owner is a node, `machine`, or a network interface.
"""

import os
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from functools import cached_property
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.machines.logbook import append, entries
from hushgrid.market.units import Floats
from hushgrid_testbed.cluster.meter import children

_EVERY_S = 0.1
_TICK_MS = 1000 // os.sysconf("SC_CLK_TCK")
_LEVEL = "resident_mb"

Counters = Iterator[tuple[str, int]]


class Samples(msgspec.Struct, dict=True):
    at: list[float]
    rises: dict[str, list[int]]
    """By counter: what it had gained at each sample since the one before."""
    peak_mb: dict[str, int]

    def between(self, counter: str, from_at: float, until: float) -> float:
        if counter not in self.rises:
            return 0.0
        start, end = np.interp([from_at, until], *self._totals[counter])
        return float(end - start)

    @cached_property
    def _totals(self) -> dict[str, tuple[Floats, Floats]]:
        at = np.array(self.at)
        return {counter: (at, np.cumsum(rises, dtype=float)) for counter, rises in self.rises.items()}


def keep_sampling(path: Path, names: Sequence[str], pid_of: Callable[[str], int | None]) -> None:
    """Samples until the process ends."""

    def sample() -> None:
        while True:
            counters = dict(_of_the_machine())
            for name in names:
                with suppress(OSError, IndexError):  # it has just died
                    counters |= _of_a_node(name, pid) if (pid := pid_of(name)) else ()
            append(path, (time.time(), counters))
            time.sleep(_EVERY_S)

    threading.Thread(target=sample, daemon=True).start()


def read_samples(path: Path, ahead_s: float) -> Samples:
    """The times are moved by `ahead_s`. A node that starts again loses what it used until its next sample."""
    samples, rises, peak_mb = entries(path), {}, {}
    for name in sorted({name for _, counters in samples for name in counters}):
        values = np.array([counters.get(name, 0) for _, counters in samples])
        if name.endswith(_LEVEL):
            peak_mb[name.split()[0]] = int(values.max())
        elif values.max() > values[0]:
            rises[name] = np.diff(values, prepend=values[0]).clip(0).tolist()
    return Samples([round(at + ahead_s, 3) for at, _ in samples], rises, peak_mb)


def _of_the_machine() -> Counters:
    """See proc(5)."""
    ticks = Path("/proc/stat").read_bytes().partition(b"\n")[0].split()[1:9]
    user, nice, system, idle, iowait, irq, softirq, steal = (_TICK_MS * int(each) for each in ticks)
    yield "machine user_ms", user + nice
    yield "machine kernel_ms", system + irq + softirq
    yield "machine idle_ms", idle
    yield "machine disk_ms", iowait
    yield "machine stolen_ms", steal
    names, values = (line.split() for line in _lines("/proc/net/snmp") if line.startswith("Tcp:"))
    yield "machine segments_resent", int(values[names.index("RetransSegs")])
    for line in _lines("/proc/net/dev")[2:]:
        name, *counts = line.replace(":", " ").split()
        yield f"{name} kb_in", int(counts[0]) // 1000
        yield f"{name} kb_out", int(counts[8]) // 1000
        yield f"{name} packets", int(counts[1]) + int(counts[9])


def _of_a_node(name: str, pid: int) -> Counters:
    """CPU and memory are with its children's. The wait for a core is its first thread's."""
    stats = [_lines(f"/proc/{each}/stat")[0].rpartition(")")[2].split() for each in (pid, *children(pid))]
    yield f"{name} user_ms", _TICK_MS * sum(int(fields[11]) for fields in stats)
    yield f"{name} kernel_ms", _TICK_MS * sum(int(fields[12]) for fields in stats)
    yield f"{name} {_LEVEL}", sum(int(fields[21]) for fields in stats) * os.sysconf("SC_PAGE_SIZE") // 10**6
    yield f"{name} queued_ms", int(_lines(f"/proc/{pid}/schedstat")[0].split()[1]) // 10**6


def _lines(path: str) -> list[str]:
    return Path(path).read_text().splitlines()
