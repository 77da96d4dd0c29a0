"""Strikes in mid-clearing, one victim after another at the end of a run.

A server is killed or frozen until the interval has its record, or for more intervals. Every broker starts
again at once. A `site` is every server at the leader's. A `carrier` is a fifth of the emulators, or two
fifths of the swarm's processes. Both freeze, so no connection is closed. The site then wakes up, and the
homes all start again at once. A `replica` is the auditor's that signed the last record. In a `blackout` every
server is killed, and all start again but those at the leader's site, which stay down to the end.
Each etcd is then told at once to do without its lost member, as an operator would.
With `cpu`, the servers have a third of the cores that they need.
"""

import itertools
import statistics
import threading
import time
from collections.abc import Sequence
from typing import Any

from benchmarks.field.squeezing import Squeeze
from hushgrid.system.config import load_table
from hushgrid_etcd import override
from hushgrid_etcd.config import MemberConfig
from hushgrid_testbed.cluster.launcher import Launcher
from hushgrid_testbed.cluster.provision import site_of
from hushgrid_testbed.cluster.stage import read_lines

VICTIMS = (
    "broker", "frozen-broker", "concentrator", "frozen-concentrator", "leader", "frozen-leader",
    "replica", "frozen-replica", "every-broker", "site", "blackout", "carrier", "cpu",
)  # fmt: skip

_INTERVALS_AFTER = 2
_CARRIERS_SHARE = 0.4


class Kills:
    def __init__(self, launcher: Launcher, victims: Sequence[str], down_for: int) -> None:
        self._launcher, self._down_for, self._every = launcher, down_for, down_for + _INTERVALS_AFTER
        self.first = launcher.scenario.settings.intervals - self._every * len(victims)
        self._due = {self.first + self._every * turn: victim for turn, victim in enumerate(victims)}
        self._done: dict[int, tuple[str, float]] = {}
        self._held: list[str] = []
        self._squeeze = Squeeze(launcher)

    def tend(self) -> None:
        interval, nodes = len(self._launcher.records), self._launcher.nodes
        if self._due.get(interval + 1) == "cpu":
            self._squeeze.read()
        if self._squeeze.is_on and interval >= max(self._done) + self._down_for:
            self._squeeze.end()
        while self._held and interval >= max(self._done) + self._down_for:
            if (name := self._held.pop()).startswith("host"):
                nodes.kill(name)
            nodes.revive(name)
        if interval in self._due and self._is_mid_clearing(interval):
            victim = self._due.pop(interval)
            self._done[interval] = victim, time.time()
            if victim == "cpu":
                return self._squeeze.begin(self._launcher.records[-1])
            names = self._names(victim.removeprefix("frozen-"))
            lost = self._names("site") if victim == "blackout" else []
            for name in names:
                if victim in ("site", "carrier") or victim.startswith("frozen-"):
                    nodes.pause(name)
                else:
                    nodes.kill(name, hold=True)
            self._held += [name for name in names if name not in lost]
            while victim in ("every-broker", "blackout") and self._held:
                nodes.revive(self._held.pop())
            for role, _, number in (name.rpartition("-") for name in lost):
                self._do_without(role, int(number))

    def _do_without(self, role: str, number: int) -> None:
        for etcd in (each for own, each in self._launcher.etcds.items() if own == role):
            config = load_table(etcd.member_files[number - 1], MemberConfig)
            threading.Thread(target=override.give, args=(config, number), daemon=True).start()

    def figures(self, clearing_s: Sequence[float]) -> list[dict[str, Any]]:
        """`usual_s` is the median of the unstruck intervals, by their passes."""
        records = self._launcher.records
        unstruck = sorted(
            (each.passes, clearing_s[each.interval])
            for each in records[1:]
            if each.interval not in self._done
        )
        by_passes = itertools.groupby(unstruck, lambda each: each[0])
        usual_s = {passes: round(statistics.median(s for _, s in own), 1) for passes, own in by_passes}
        return [
            {
                "victim": self._squeeze.what if victim == "cpu" else victim,
                "after_gate_s": round(at - records[interval].gate_closed_at, 1),
                "status": records[interval].status,
                "clearing_s": round(clearing_s[interval], 1),
                "passes": records[interval].passes,
                "then_s": [round(each, 1) for each in clearing_s[interval + 1 : interval + self._every]],
                "usual_s": usual_s,
                "left_out": [len(each.left_out) for each in records[interval : interval + self._every]],
            }
            for interval, (victim, at) in self._done.items()
        ]

    def _is_mid_clearing(self, interval: int) -> bool:
        """A process's first note of an interval's faults shows that it has been announced."""
        launcher = self._launcher
        notes = read_lines(launcher.run.notes(launcher.hosts - 1 if launcher.options.swarm else 0))
        began_at = min((note["at"] for note in notes if note["interval"] == interval), default=None)
        shortest_s = min(record.committed_at - record.gate_closed_at for record in self._launcher.records)
        return began_at is not None and time.time() > began_at + shortest_s / 3

    def _names(self, victim: str) -> list[str]:
        brokers = [f"broker-{number}" for number in range(len(self._launcher.brokers))]
        named = {"broker": brokers[-1:], "concentrator": ["concentrator-0"], "every-broker": brokers}
        launcher, sites = self._launcher, self._launcher.options.sites
        servers = named["blackout"] = [name for name in launcher.programs if not name.startswith("host")]
        if victim == "site":
            site = site_of(self._last_to_log("coordinator", "leading"), sites)
            return [name for name in servers if site_of(name, sites) == site]
        if victim == "replica":
            return [self._last_to_log("auditor", "signed")]
        swarm = launcher.hosts - launcher.emulators
        lost = round(_CARRIERS_SHARE * swarm)
        of_the_swarm = [launcher.emulators + turn * swarm // lost for turn in range(lost)]
        named["carrier"] = [f"host-{number}" for number in of_the_swarm or range(4, launcher.hosts - 1, 5)]
        return named.get(victim) or [self._last_to_log("coordinator", "leading")]

    def _last_to_log(self, role: str, event: str) -> str:
        names = [name for name, program in self._launcher.programs.items() if program.role == role]
        lines = (line for name in names for line in read_lines(self._launcher.run.log(name)))
        name: str = max((line["at"], line["node"]) for line in lines if line["event"] == event)[1]
        return name
