"""The referee of one run: it hands each coalition its view, and holds the guesses against the bids.

Guessing waits for the end of the run, because one estimator looks at every interval.
"""

from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from functools import reduce
from typing import NamedTuple

import numpy as np

from hushgrid.market.units import Flags, Floats, Ints
from hushgrid_testbed.attack import estimators
from hushgrid_testbed.attack.coalitions import ATTACKERS, STANDING, TARGETED, Neighbourhoods, ranks
from hushgrid_testbed.attack.exposures import Causes, Exposure
from hushgrid_testbed.attack.gain import Tally
from hushgrid_testbed.attack.statistics import SMALLEST_TARGET_KW, Prior, Reading, Statistics, hits
from hushgrid_testbed.attack.victims import LARGEST, LOOKED, Played, classes, opened_set, true_targets
from hushgrid_testbed.attack.view import TARGETS, Coalition, Overheard, target_prices

AVERAGE, TOGETHER = "average", "all together"


class Case(NamedTuple):
    attacker: str
    victims: str
    target: str
    estimator: str


@dataclass
class Scores:
    tallies: dict[Case, Tally] = field(default_factory=dict)
    exposures: Counter[tuple[str, str, Exposure]] = field(default_factory=Counter)
    """Cases, by attacker, class of victim and kind of exposure."""

    def add(self, other: "Scores") -> None:
        for case, tally in other.tallies.items():
            self.tallies[case] = self.tallies.get(case, Tally()) + tally
        self.exposures += other.exposures


@dataclass(frozen=True)
class Effort:
    attackers: tuple[str, ...] = ATTACKERS
    victims: int = 2000
    """The most of each class in each interval."""
    unions: int = 3
    """Of each kind of targeted coalition, in each interval."""
    classes: tuple[str, ...] = ("",)
    """Only classes of victim whose names start with one of these."""
    set_apart: bool = True


@dataclass(frozen=True, eq=False)
class _Truth:
    truth_kw: Floats
    classes: dict[str, Flags]
    statistics: Statistics
    priors: dict[bool, list[Prior]]
    """By whether the victim is among the largest, and by target."""


@dataclass(frozen=True, eq=False)
class _Attacked:
    at: int
    homes: Ints
    readings: dict[str, Reading]


class Interval:
    """All the messages of one interval, for any coalition to attack."""

    def __init__(self, played: Played, home: Flags) -> None:
        is_fresh = played.record["status"] == "fresh"
        price = played.record["price"] if is_fresh else float(np.median(played.decisive.announce.probes))
        prices, passes = target_prices(price, played.decisive), played.transcripts
        self.truth_kw = true_targets(played.bids, prices, len(home))
        self.statistics = Statistics(self.truth_kw[home])
        self._overheard = [Overheard(each, prices) for each in passes]
        self._proofs = reduce(Reading.or_better, (estimators.from_proofs(each, prices) for each in passes))
        self._causes = Causes(passes)
        seeds: dict[bytes, int] = {}
        edges = [
            (
                number,
                edge.src,
                edge.dst,
                seeds.setdefault(edge.seed, len(seeds)),
                edge.key_shown,
                edge.seed_shown,
            )
            for number, transcript in enumerate(passes)
            for edge in transcript.edges
        ]
        self._edges = np.array(edges, np.int64).reshape(-1, 6).T

    def read_by(self, coalition: Coalition) -> tuple[dict[str, Reading], Ints]:
        """Returns each estimator's reading of each agent, and each agent's `Exposure`.

        Whoever has a seed has the mask of every edge that uses it, in any pass.
        """
        in_pass, src, dst, seed, key_shown, seed_shown = self._edges
        held = seed[coalition.hosts[src] | coalition.hosts[dst] | (seed_shown > 0)]
        known = np.isin(seed, held) | (key_shown > 0)
        views = [each.seen_by(coalition, known[in_pass == n]) for n, each in enumerate(self._overheard)]
        readings = {estimators.PROOF: self._proofs}
        for view in views:
            for name, reading in estimators.from_messages(view, self.statistics).items():
                readings[name] = reading.or_better(readings.get(name, reading))
        return readings, self._causes.exposures(coalition, views)


class Trial:
    def __init__(self, home: Flags, seed: int, effort: Effort) -> None:
        self._home, self._seed, self._effort = home, seed, effort
        self._order = np.random.default_rng([seed, 8]).permutation(len(home))
        self._intervals: list[_Truth] = []
        self._cases: dict[str, list[_Attacked]] = defaultdict(list)
        self._exposures: Counter[tuple[str, str, Exposure]] = Counter()

    def add(self, played: Played) -> None:
        if not played.transcripts or not self._home.any():
            return
        interval = Interval(played, self._home)
        self._intervals.append(truth := self._referee(played, interval))
        victims = self._victims(truth)
        graph = Neighbourhoods(played.decisive, self._seed)
        for name in self._effort.attackers:
            if name in STANDING:
                hosts = ranks(graph.hosts, self._seed) < STANDING[name]
                self._attack(name, interval, Coalition(hosts), victims[~hosts[graph.host[victims]]])
                continue
            for coalition, homes in TARGETED[name].unions(graph, victims, self._effort.unions):
                self._attack(name, interval, coalition, homes)

    def scores(self) -> Scores:
        scores = Scores(exposures=self._exposures)
        for attacker, all_cases in self._cases.items():
            outcomes: dict[Case, list[tuple[Ints, Flags, Flags]]] = defaultdict(list)
            average = _average(all_cases, self._intervals, len(self._home))
            for cases in all_cases:
                readings = cases.readings | {AVERAGE: average.of(cases.homes)}
                readings[TOGETHER] = reduce(Reading.or_better, readings.values())
                for key, outcome in _outcomes(self._intervals[cases.at], cases.homes, readings):
                    outcomes[Case(attacker, *key)].append(outcome)
            for case, parts in outcomes.items():
                scores.tallies[case] = Tally.of(*map(np.concatenate, zip(*parts, strict=True)))
        return scores

    def _referee(self, played: Played, interval: Interval) -> _Truth:
        home, truth_kw = self._home, interval.truth_kw
        found = classes(played.faults, home, truth_kw[:, 0])
        if played.look:
            found[LOOKED] = home & opened_set(played.look).participants
        kinds = {False: home, True: found[LARGEST]}
        priors = {large: [Prior(each) for each in truth_kw[like].T] for large, like in kinds.items()}
        found = {name: flags for name, flags in found.items() if name.startswith(self._effort.classes)}
        return _Truth(truth_kw, found, interval.statistics, priors)

    def _victims(self, interval: _Truth) -> Ints:
        """One of each class in turn. The order is the same all run, so that averages have time to build."""
        turn = np.full(len(self._home), np.inf)
        for flags in interval.classes.values():
            chosen = self._order[flags[self._order]][: self._effort.victims]
            turn[chosen] = np.minimum(turn[chosen], np.arange(len(chosen)))
        return np.argsort(turn, kind="stable")[: np.isfinite(turn).sum()]

    def _attack(self, name: str, interval: Interval, coalition: Coalition, homes: Ints) -> None:
        if not len(homes):
            return
        readings, exposure = interval.read_by(coalition)
        exposure = exposure[homes]
        for victims, flags in self._intervals[-1].classes.items():
            self._exposures.update(
                (name, victims, Exposure(kind)) for kind in exposure[flags[homes]].tolist()
            )
        kept = np.isin(exposure, [Exposure.NONE, Exposure.UNEXPLAINED]) | (not self._effort.set_apart)
        readings = {key: reading.of(homes[kept]) for key, reading in readings.items()}
        self._cases[name].append(_Attacked(len(self._intervals) - 1, homes[kept], readings))


def _average(all_cases: Sequence[_Attacked], intervals: Sequence[_Truth], agents: int) -> Reading:
    """A home's usual power, from all its readings, each weighed by its precision. Masks average away."""
    weights, sums_kw = np.zeros((2, agents, 3))
    wander_kw = np.mean([interval.statistics.spread_kw for interval in intervals], axis=0) / 2 + 1e-3
    for cases in all_cases:
        # The sum of a large group is off by much the same every time, and would only mislead.
        reading = cases.readings[estimators.MASKED_ROW]
        weight = 1 / (reading.error_kw**2 + wander_kw**2)
        weights[cases.homes] += weight
        sums_kw[cases.homes] += weight * reading.value_kw
    weights += 1e-300
    return Reading(sums_kw / weights, np.sqrt(1 / weights + wander_kw**2))


def _outcomes(
    interval: _Truth, homes: Ints, readings: dict[str, Reading]
) -> Iterator[tuple[tuple[str, str, str], tuple[Ints, Flags, Flags]]]:
    """For each class, target and estimator: the victims, the attack's hits and the baseline's."""
    for victims, flags in interval.classes.items():
        for column, prior in enumerate(interval.priors[victims == LARGEST]):
            truth_kw = interval.truth_kw[homes, column]
            if not len(rows := np.flatnonzero(flags[homes] & (np.abs(truth_kw) > SMALLEST_TARGET_KW))):
                continue
            every = [Reading.blank(len(homes)), *readings.values()]
            value_kw = np.concatenate([reading.value_kw[rows, column] for reading in every])
            error_kw = np.concatenate([reading.error_kw[rows, column] for reading in every])
            baseline, *attacks = hits(prior.guess(value_kw, error_kw).reshape(len(every), -1), truth_kw[rows])
            for key, hit in zip(readings, attacks, strict=True):
                yield (victims, TARGETS[column], key), (homes[rows], hit, baseline)
