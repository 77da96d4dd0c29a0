"""What the load generator cost in a run, and how long its own queues kept its homes' packets waiting."""

from collections.abc import Iterable
from typing import Any

import numpy as np

from hushgrid_testbed.cluster.launcher import Launcher
from hushgrid_testbed.cluster.stage import read_lines

GENERATOR_LINES = [
    "The swarm took these ms of CPU for a home: {swarm_cpu_ms}.",
    "From gate to record, its packets left {swarm_late_ms} ms late, and those for it lay unread for"
    " {swarm_unread_ms} (the median, the 99th centile and the most).",
]


def generator_figures(launcher: Launcher) -> dict[str, Any]:
    """They leave out the first interval, which follows the start, unless there is no other."""
    processes = range(launcher.emulators, launcher.hosts)
    records = launcher.records[1:] or launcher.records
    lines = [line for number in processes for line in read_lines(launcher.run.load(number))]
    homes = np.count_nonzero(launcher.host >= launcher.emulators)

    def of(phase: str, intervals: Iterable[int]) -> list[dict[str, Any]]:
        wanted = set(intervals)
        return [line for line in lines if line["phase"] == phase and line["interval"] in wanted]

    def cpu_ms(own: list[dict[str, Any]], times: int) -> float:
        return round(float(1000 * sum(line["cpu_s"] for line in own) / homes / max(1, times)), 3)

    intervals = [record.interval for record in records]
    passes, ended = of("passes", intervals), [each - 1 for each in intervals if each]
    return {
        "swarm_cpu_ms": {
            "to start": cpu_ms(of("start", [0]), 1),
            "before a gate": cpu_ms(of("before", intervals), len(intervals)),
            "a pass": cpu_ms(passes, sum(record.passes for record in records)),
            "a record and the restarts": cpu_ms(of("record", ended), len(ended)),
        },
        "swarm_late_ms": _spread_ms([line["late_ms"] for line in passes]),
        "swarm_unread_ms": _spread_ms([line["unread_ms"] for line in passes]),
    }


def _spread_ms(counts_by_ms: list[list[int]]) -> list[int]:
    counts = np.zeros(max(map(len, counts_by_ms), default=0) + 1)
    for each in counts_by_ms:
        counts[: len(each)] += each
    return counts.cumsum().searchsorted(np.multiply([0.5, 0.99, 1.0], counts.sum())).tolist()
