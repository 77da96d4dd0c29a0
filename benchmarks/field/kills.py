"""Kills servers in mid-clearing, one victim in every other interval at the end of a run."""

import time
from collections.abc import Sequence
from typing import Any

from hushgrid_testbed.cluster.launcher import Launcher
from hushgrid_testbed.cluster.stage import read_lines

VICTIMS = ("broker", "concentrator", "leader", "every-broker")

_EVERY = 2


class Kills:
    """One server stays down until the interval has its record. Every broker starts again at once."""

    def __init__(self, launcher: Launcher, victims: Sequence[str]) -> None:
        self._launcher = launcher
        self.first = launcher.scenario.settings.intervals - _EVERY * len(victims)
        self._due = {self.first + _EVERY * turn: victim for turn, victim in enumerate(victims)}
        self._done: dict[int, tuple[str, float]] = {}
        self._held: list[str] = []

    def tend(self) -> None:
        interval, nodes = len(self._launcher.records), self._launcher.nodes
        while self._held and interval not in self._done:
            nodes.revive(self._held.pop())
        if interval in self._due and self._is_mid_clearing(interval):
            victim = self._due.pop(interval)
            self._done[interval] = victim, time.time()
            names = self._names(victim)
            for name in names:
                nodes.kill(name, hold=True)
            self._held += names
            while len(names) > 1 and self._held:
                nodes.revive(self._held.pop())

    def figures(self) -> list[dict[str, Any]]:
        """`then` is of two intervals: seconds from the kill to gate and commit, and agents left out."""
        return [
            {
                "victim": victim,
                "interval": interval,
                "then": [
                    [round(each.gate_closed_at - at, 1), round(each.committed_at - at, 1), len(each.left_out)]
                    for each in self._launcher.records[interval : interval + _EVERY]
                ],
            }
            for interval, (victim, at) in self._done.items()
        ]

    def _is_mid_clearing(self, interval: int) -> bool:
        """An emulator's first note of an interval's faults shows that it has been announced."""
        notes = read_lines(self._launcher.run.notes(0))
        began_at = min((note["at"] for note in notes if note["interval"] == interval), default=None)
        shortest_s = min(record.committed_at - record.gate_closed_at for record in self._launcher.records)
        return began_at is not None and time.time() > began_at + shortest_s / 3

    def _names(self, victim: str) -> list[str]:
        brokers = [f"broker-{number}" for number in range(len(self._launcher.brokers))]
        named = {"broker": brokers[-1:], "concentrator": ["concentrator-0"], "every-broker": brokers}
        return named.get(victim) or [self._leader()]

    def _leader(self) -> str:
        names = [f"coordinator-{number}" for number in range(self._launcher.options.coordinators)]
        lines = (line for name in names for line in read_lines(self._launcher.run.log(name)))
        leader: str = max((line["at"], line["node"]) for line in lines if line["event"] == "leading")[1]
        return leader
