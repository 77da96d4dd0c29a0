"""The real protocol in the simulator, recorded, for victims that a real run yields too few of."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field

import numpy as np
from msgspec.structs import replace

from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.names import Peer
from hushgrid.market.bids import Bids
from hushgrid.market.timetable import Timetable
from hushgrid.protocol import messages as m
from hushgrid.protocol.coordinator.tuning import Tuning
from hushgrid.protocol.world import Node, World
from hushgrid_testbed.attack.mishaps import Mishap, Script, Scripted
from hushgrid_testbed.attack.trial import Effort, Scores, Trial
from hushgrid_testbed.attack.victims import Played
from hushgrid_testbed.faults.injection import Faults
from hushgrid_testbed.scenario.placement import spread
from hushgrid_testbed.scenario.recipe import Recipe, sample_bids
from hushgrid_testbed.simulator.cluster import Build, Cluster, Setup, make_fleet
from hushgrid_testbed.simulator.stores import FixedAuditorKeys
from hushgrid_testbed.transcripts.decoding import announcement, decode_pass
from hushgrid_testbed.transcripts.recorder import NO_PASS, Entry, Recorder, thinning

_LIMIT_S = 300.0  # virtual, for each interval
_LIMITS = 10.0, 160.0
"""A narrow floor and cap make the grid 312 prices and not 1,926, and a pass so much the cheaper."""


@dataclass(frozen=True, eq=False)
class Scene:
    """What a plot may know of an interval."""

    interval: int
    fleet: Fleet
    seed: int
    draw: np.random.Generator


@dataclass(frozen=True)
class Rehearsal:
    homes: int
    intervals: int
    hosts: int = 12
    generators: int = 12
    faults: Faults = field(default_factory=Faults)
    tuning: Tuning = field(default_factory=Tuning)
    plot: Callable[[Scene], Iterable[Mishap]] | None = None
    effort: Effort = field(default_factory=Effort)

    def fleet(self, seed: int) -> Fleet:
        generator = np.arange(self.homes + self.generators) >= self.homes
        return make_fleet(generator, spread(generator, self.hosts), *_LIMITS, seed)

    def bids(self, seed: int) -> list[Bids]:
        """Each seed is another fleet, at another time of day."""
        return list(
            sample_bids(Recipe(self.homes, self.generators, self.intervals, (17 + 7 * seed) % 24, seed))
        )

    def attack(self, seed: int) -> Scores:
        fleet = self.fleet(seed)
        trial = Trial(fleet.homes, seed, self.effort)
        for played in self.play(fleet, self.bids(seed), seed):
            trial.add(played)
        return trial.scores()

    def play(self, fleet: Fleet, bids: list[Bids], seed: int) -> Iterator[Played]:
        logged: dict[int, list[Entry]] = defaultdict(list)
        draw, plot = np.random.default_rng([seed, 9]), self.plot or (lambda scene: [])

        def mishaps(interval: int) -> Iterable[Mishap]:
            return plot(Scene(interval, fleet, seed, draw))

        def log(entry: Entry) -> None:
            if entry.pass_id != NO_PASS:
                logged[entry.pass_id].append(entry._replace(message=m.decode(m.encode(entry.message))))

        def wrap(name: Peer, world: World, build: Build) -> Node:
            if name.role == "host":
                return Recorder(name, thinning(log), world, lambda seen: Scripted(script, name, seen, build))
            return Recorder(name, thinning(log), world, build) if name.runs_cells else build(world)

        script = Script(mishaps)
        timetable, faults = Timetable(None, intervals=len(bids)), replace(self.faults, seed=seed)
        setup = Setup(fleet, bids.__getitem__, timetable, faults, self.tuning, wrap=wrap)
        script.cluster = cluster = Cluster(setup, seed)
        for interval in range(len(bids)):
            _play_past(cluster, interval)
            cluster.network.run_until(lambda: False, script.healed_at.get(interval, 0.0))
            entries = [logged.pop(pass_id) for pass_id in _passes_of(logged, interval)]
            passes = [decode_pass(fleet, each, FixedAuditorKeys().seal_key) for each in entries]
            notes = [line for line in cluster.notes if line["interval"] == interval]
            yield Played(cluster.ledger.records[interval].to_json(), passes, bids[interval], notes)


def _play_past(cluster: Cluster, interval: int) -> None:
    """Until every host has the interval's record, by when any that stalled has sent all that it will."""

    def delivered() -> bool:
        disks = cluster.disks.values()
        return cluster.interval > interval and all(("record", interval) in disk.entries for disk in disks)

    cluster.network.run_until(delivered, cluster.network.now + _LIMIT_S)


def _passes_of(logged: dict[int, list[Entry]], interval: int) -> list[int]:
    """In order."""
    announced = ((pass_id, announcement(entries)) for pass_id, entries in logged.items())
    return [pass_id for pass_id, announce in announced if announce and announce.interval == interval]
