"""The real protocol in the simulator, recorded, for victims that a real run yields too few of."""

from collections import defaultdict
from collections.abc import Iterator
from contextlib import nullcontext
from dataclasses import dataclass, field
from typing import Literal
from unittest.mock import patch

import numpy as np
from msgspec.structs import replace

from hushgrid.fleet.names import Peer
from hushgrid.market.bids import Bids
from hushgrid.market.timetable import Timetable
from hushgrid.market.units import Flags
from hushgrid.proof import prove
from hushgrid.protocol.auditor import looks
from hushgrid.protocol.coordinator.tuning import Tuning
from hushgrid.protocol.device.proving import Prover
from hushgrid.protocol.world import Node, World
from hushgrid_testbed.attack.mishaps import Lying, Mishap, Script
from hushgrid_testbed.attack.trial import Effort, Scores, Trial
from hushgrid_testbed.attack.victims import Played
from hushgrid_testbed.faults.injection import Faults
from hushgrid_testbed.scenario.placement import spread
from hushgrid_testbed.scenario.plain_sums import in_cells
from hushgrid_testbed.scenario.ratings import fitting_ratings
from hushgrid_testbed.scenario.recipe import Recipe, sample_bids
from hushgrid_testbed.simulator.cluster import Build, Cluster, Setup, make_fleet
from hushgrid_testbed.simulator.stores import FixedAuditorKeys
from hushgrid_testbed.transcripts.decoding import decode_pass, passes_in
from hushgrid_testbed.transcripts.recorder import Entry, Recorder
from hushgrid_testbed.transcripts.seeds import SeedBook

_LIMIT_S = 300.0  # virtual, for each interval
_LIMITS = 20.0, 160.0
"""A narrow floor and cap make the grid an eighth as long, and a pass so much the cheaper."""


@dataclass(frozen=True)
class Rehearsal:
    homes: int
    intervals: int = 1
    generators: int = 4
    faults: Faults = field(default_factory=Faults)
    tuning: Tuning = field(default_factory=Tuning)
    mishaps: tuple[Mishap, ...] = ()
    liars: int = 0
    """So many homes spoil any row that they hand in, so that the cell asks everyone for evidence."""
    prover: Prover = prove
    effort: Effort = field(default_factory=Effort)
    hosts: int | None = None
    """By default each agent has its own."""
    looks: Literal["never", "first", "only"] = "never"
    """Whether half of the homes are in a look, as a tenth of a large fleet are. It can be attacked alone."""

    @property
    def home(self) -> Flags:
        return np.arange(self.homes + self.generators) < self.homes

    def bids(self, seed: int) -> list[Bids]:
        """Each seed is another fleet, at another time of day."""
        return [*sample_bids(Recipe(self.homes, self.generators, self.intervals, (17 + 7 * seed) % 24, seed))]

    def attack(self, seed: int) -> Scores:
        trial = Trial(self.home, seed, self.effort)
        for played in self.play(self.bids(seed), seed):
            trial.add(played)
        return trial.scores()

    def play(self, bids: list[Bids], seed: int) -> Iterator[Played]:
        log: dict[int, list[Entry]] = defaultdict(list)

        def wrap(name: Peer, world: World, build: Build) -> Node:
            lies = name.role == "host" and name.number < self.liars
            return Recorder(
                name,
                lambda entry: log[entry.subject].append(entry),
                world,
                lambda tapped: build(Lying(tapped) if lies else tapped),
            )

        hosts = spread(~self.home, self.hosts) if self.hosts else np.arange(len(self.home), dtype=np.int32)
        fleet = make_fleet(~self.home, hosts, *_LIMITS, seed, rating_kw=fitting_ratings(bids, len(hosts)))
        if self.looks != "never":
            fleet = in_cells(fleet, self.homes // 2)
        timetable, faults = Timetable(None, intervals=len(bids)), replace(self.faults, seed=seed)
        setup = Setup(fleet, bids.__getitem__, timetable, faults, self.tuning, wrap=wrap, prover=self.prover)
        cluster = Cluster(setup, seed)
        cluster.on_moment = Script(cluster, self.mishaps, seed)
        with patch.multiple(looks, FEWEST_HOMES=0, ONE_CELL_IN=2) if len(fleet.cells) > 1 else nullcontext():
            cluster.run(_LIMIT_S * len(bids))
        passes, secrets = passes_in(log.__getitem__, [*log]), FixedAuditorKeys().secrets()
        seeds = SeedBook(log.__getitem__)
        for interval, record in enumerate(cluster.ledger.records):
            own = (plans for plans in passes if plans[0].announce.interval == interval)
            transcripts = [decode_pass(fleet, secrets, log.__getitem__, seeds, plans) for plans in own]
            transcripts = [each for each in transcripts if each.stands_for or self.looks != "only"]
            notes = [line for line in cluster.notes if line["interval"] == interval]
            yield Played(record.to_json(), transcripts, bids[interval], notes)
