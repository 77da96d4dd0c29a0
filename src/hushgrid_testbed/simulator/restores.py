"""Stories of restores, copied stores, partitions and crashes in mid-commit. The ledger must never fork.

They are judged only by what the stores have confirmed. If the auditor's log is harmed as well, a fork is
excused where every copy of the record within reach had been put back: see docs/fault-model.md.
"""

import dataclasses
import math
import random
from collections import defaultdict
from collections.abc import Iterable, Sequence
from typing import Any

import numpy as np

from hushgrid.fleet.names import Peer
from hushgrid.market.timetable import Timetable
from hushgrid.protocol.record import Record
from hushgrid.services.host.journal import record_in
from hushgrid_testbed.scenario.markets import HARD_MARKETS
from hushgrid_testbed.simulator.cluster import Cluster, Setup, make_fleet
from hushgrid_testbed.simulator.machines import EPOCH
from hushgrid_testbed.simulator.stores import SharedLedger

PERIOD_S = 30.0
INTERVALS = 8
LAYOUTS = "one cell", "cells", "concentrators"
FOR_EVER = 1e6

_CALM = 5.4
"""Every fault is over by this interval."""
_IN_REACH_AFTER_S = 10.0
"""A host that comes back has dialled, and been summoned, by then."""
_FAULTS = "ledger", "auditor away", "hosts away", "wipe", "copy", "copy", "cut", "cut", "mid-commit"
_HARM = "log", "both", "both"


def gate_s(interval: float) -> float:
    return 5 + interval * PERIOD_S


class Town:
    """A small market and the faults that a ledger can meet. Times are in intervals.

    Host 0 has the three generators, and 15 others have a home each. It clears without any one host.
    """

    def __init__(
        self,
        layout: str = "one cell",
        host: Sequence[int] | None = None,
        min_share: float = 0.25,
        seed: int = 0,
        **setup: Any,
    ) -> None:
        hosts = np.arange(-2, 16).clip(0) if host is None else np.array(host)
        rules: dict[str, object] = {"min_share": min_share}
        if layout != "one cell":
            rules |= {"host_cell": np.array([0, *[1] * 7, *[2] * 8], np.int32), "cell_versions": (1, 1, 1)}
        solar = HARD_MARKETS["zero_price"](len(hosts) - 3)
        market = dataclasses.replace(solar, rows=solar.rows[:1] * INTERVALS)
        generator = np.array(market.roles) == "generator"
        fleet = make_fleet(generator, hosts, market.price_floor, market.price_cap, seed, **rules)
        timetable = Timetable(PERIOD_S, EPOCH + gate_s(0), PERIOD_S - 5, INTERVALS)
        concentrators = 2 * (layout == "concentrators")
        self.cluster = Cluster(
            Setup(fleet, market.bids, timetable, concentrators=concentrators, **setup), seed
        )
        self.hosts = self.cluster.hosts
        self.auditors = self.cluster.auditors
        self.ledger = self.cluster.ledger
        self.other = SharedLedger(confirmed=self.ledger.confirmed)
        """A second store, which `part` puts to use."""
        self.forks: list[str] = []
        self.excused_forks: list[str] = []
        self._first_of: dict[int, Record] = {}
        self._judged = 0
        self._away_until: defaultdict[Peer, float] = defaultdict(lambda: -math.inf)
        self._log_kept = math.inf

    @property
    def longest(self) -> list[Record]:
        return max(self.ledger.records, self.other.records, key=len)

    def play_to(self, interval: float) -> None:
        network = self.cluster.network
        network.after(gate_s(interval) - network.now, lambda: None)
        network.run_until(self._judge_appends, gate_s(interval))

    def stop(self, peers: Iterable[Peer], until: float = FOR_EVER) -> None:
        for peer in peers:
            self._away_until[peer] = max(self._away_until[peer], gate_s(until))
            self.cluster.kill(peer, gate_s(until) - self.cluster.network.now)

    def cut(self, coordinator: Peer, peers: Sequence[Peer], until: float = FOR_EVER) -> None:
        for peer in peers:
            self._away_until[peer] = max(self._away_until[peer], gate_s(until))
        paths = [path for peer in peers for path in ((coordinator, peer), (peer, coordinator))]
        self.cluster.network.cut(paths, gate_s(until) - self.cluster.network.now)

    def wipe(self, hosts: Iterable[Peer]) -> None:
        for host in hosts:
            self.cluster.kill(host, 1.0)
            self.cluster.disks[host].become({})

    def put_back(self, records: int, auditor_too: bool = False) -> None:
        """Restores the ledger as it was with so many, and restarts the coordinators."""
        for coordinator in self.cluster.coordinators:
            self.cluster.kill(coordinator, 1.0)
        del self.ledger.records[records:], self.other.records[records:]
        if auditor_too:
            self.put_the_log_back(records)

    def put_the_log_back(self, records: int) -> None:
        """The auditor's machine boots, so that nothing is remembered."""
        for auditor in self.auditors:
            self.cluster.kill(auditor, 1.0, power_loss=True)
        self.cluster.lose_notes()
        self.cluster.audit_log.put_back(records)
        self._log_kept = min(self._log_kept, records)

    def part(self, coordinator: Peer, is_a_copy: bool = True) -> None:
        """Restarts that coordinator on the second store."""
        if is_a_copy:
            self.other.records, self.other.notices = list(self.ledger.records), dict(self.ledger.notices)
        self.cluster.other_stores[coordinator] = self.other
        self.cluster.kill(coordinator, 0.001)

    def _judge_appends(self) -> bool:
        for record in self.ledger.confirmed[self._judged :]:
            first = self._first_of.setdefault(record.interval, record)
            if first != record:
                is_excused = bool(self.excused_forks) or self._is_out_of_reach(first)
                found = f"interval {record.interval} has a second record, after a {first.status} one"
                (self.excused_forks if is_excused else self.forks).append(found)
        self._judged = len(self.ledger.confirmed)
        return False

    def _is_out_of_reach(self, record: Record) -> bool:
        """Whether the auditor's log has been put back to before it, and every host that holds it is away."""
        fleet, since = self.cluster.setup.fleet, self.cluster.network.now - _IN_REACH_AFTER_S
        runners_are_away = any(self._away_until[each] > since for each in self.cluster.concentrators)
        for host, disk in self.cluster.disks.items():
            entry = disk.read("record", record.interval)
            is_away = self._away_until[host] > since or (runners_are_away and fleet.cell_of(host.number) > 0)
            if entry and record_in(entry).hash == record.hash and not is_away:
                return False
        return self._log_kept <= record.interval


def play_restores(seed: int, harms_the_log: bool = False) -> tuple[Cluster, list[str], list[str]]:
    """Returns the cluster, the faults that struck it, and the findings."""
    draw = random.Random(seed)
    town = Town(draw.choice(LAYOUTS), seed=seed, coordinators=2)
    struck = []
    for at in sorted(draw.uniform(1.1, 4.6) for _ in range(draw.randint(2, 5))):
        town.play_to(at)
        kind = draw.choice(_FAULTS + _HARM * harms_the_log)
        _strike(town, kind, min(_CALM, at + draw.uniform(0.3, 2.5)), draw)
        struck.append(f"{gate_s(at):.1f} s: {kind.replace(' ', '_')}")
    town.play_to(INTERVALS - 0.05)
    goes_on = len(town.longest) == INTERVALS and town.longest[-1].status == "fresh"
    stops = [] if goes_on or harms_the_log else ["the market has not gone on since its faults ended"]
    struck += [f"{gate_s(INTERVALS):.1f} s: excused_fork"] * bool(town.excused_forks)
    return town.cluster, struck, town.forks + stops


def _strike(town: Town, kind: str, until: float, draw: random.Random) -> None:
    cluster = town.cluster
    some = draw.sample(town.hosts, draw.choice([2, 9, 14, 16]))
    kept = draw.randint(0, len(town.ledger.records))
    if kind in ("ledger", "both"):
        town.put_back(kept)
    if kind in ("log", "both"):
        town.put_the_log_back(draw.choice([0, kept]))
    if kind == "auditor away":
        town.stop(town.auditors, until)
    if kind == "hosts away":
        town.stop(some, until)
    if kind == "wipe":
        town.wipe(some)
    if kind == "copy" and not cluster.other_stores:
        town.part(cluster.coordinators[1])
    if kind == "cut":
        one, other = draw.sample(cluster.coordinators, 2)
        town.cut(one, town.auditors, until)
        town.cut(other, some + cluster.concentrators, until)
    if kind == "mid-commit":
        moment, down_s = draw.choice(["before appending", "after appending"]), draw.choice([1, 30])

        def strike(peer: Peer, name: str) -> None:
            if name == moment and cluster.network.now < gate_s(_CALM - 1):
                cluster.on_moment = lambda *_: None
                cluster.kill(peer, down_s)

        cluster.on_moment = strike
