"""The referee of one run: it hands each coalition its view, and holds the guesses against the bids.

A *case* is one home in one interval under one attacker. Guessing waits for the end of the run, because one
estimator looks at every interval.
"""

from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from functools import reduce
from typing import NamedTuple

import numpy as np

from hushgrid.market.units import Flags, Floats, Ints
from hushgrid_testbed.attack import flows, running_sums
from hushgrid_testbed.attack.coalitions import ATTACKERS, STANDING, TARGETED, Neighbourhoods, ranks
from hushgrid_testbed.attack.exposures import Exposure, exposures
from hushgrid_testbed.attack.gain import Tally
from hushgrid_testbed.attack.statistics import SMALLEST_TARGET_KW, Prior, Reading, Statistics, hits
from hushgrid_testbed.attack.victims import LARGEST, Played, classes, true_targets
from hushgrid_testbed.attack.view import TARGETS, View, everyones_view, target_prices

FIRST_MESSAGE, SUMMED_FLOWS, BEST_LINEAR = "first message", "summed flows", "best linear"
RUNNING_SUMS, AVERAGE = "running sums and masked inputs", "average"
TOGETHER = "all together"
_ON_FLOWS = {
    FIRST_MESSAGE: flows.first_message,
    SUMMED_FLOWS: flows.summed_flows,
    BEST_LINEAR: flows.best_linear,
}


class Row(NamedTuple):
    attacker: str
    victims: str
    target: str
    estimator: str


@dataclass
class Scores:
    tallies: dict[Row, Tally] = field(default_factory=dict)
    exposures: Counter[tuple[str, str, Exposure]] = field(default_factory=Counter)
    """Cases, by attacker, class of victim and kind of exposure."""

    def add(self, other: "Scores") -> None:
        for row, tally in other.tallies.items():
            self.tallies[row] = self.tallies.get(row, Tally()) + tally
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
class _Interval:
    truth_kw: Floats
    classes: dict[str, Flags]
    statistics: Statistics
    priors: dict[bool, list[Prior]]
    """By whether the victim is among the largest, and by target."""


@dataclass(frozen=True, eq=False)
class _Cases:
    at: int
    homes: Ints
    readings: dict[str, Reading]


class Trial:
    def __init__(self, home: Flags, seed: int, effort: Effort) -> None:
        self._home, self._seed, self._effort, self._rank = home, seed, effort, ranks(len(home), seed)
        self._order = np.random.default_rng([seed, 8]).permutation(len(home))
        self._intervals: list[_Interval] = []
        self._cases: dict[str, list[_Cases]] = defaultdict(list)
        self._exposures: Counter[tuple[str, str, Exposure]] = Counter()

    def add(self, played: Played) -> None:
        if not played.transcripts or not self._home.any():
            return
        price = played.record["price"]
        if played.record["status"] != "fresh":
            price = np.median(played.decisive.announce.probes)
        prices = target_prices(float(price), played.decisive)
        self._intervals.append(interval := self._referee(played, prices))
        views = [everyones_view(transcript, self._home, prices) for transcript in played.transcripts]
        victims = self._victims(interval)
        graph = Neighbourhoods(played.decisive, self._seed)
        for name in self._effort.attackers:
            if name in STANDING:
                member = self._rank < STANDING[name]
                self._attack(name, views, member, victims[~member[victims]])
                continue
            for member, homes in TARGETED[name].unions(graph, victims, self._effort.unions):
                self._attack(name, views, member, homes)

    def scores(self) -> Scores:
        scores = Scores(exposures=self._exposures)
        for attacker, all_cases in self._cases.items():
            outcomes: dict[Row, list[tuple[Ints, Flags, Flags]]] = defaultdict(list)
            average = _average(all_cases, self._intervals, len(self._home))
            for cases in all_cases:
                readings = cases.readings | {AVERAGE: average.of(cases.homes)}
                readings[TOGETHER] = reduce(Reading.or_better, readings.values())
                for key, outcome in _outcomes(self._intervals[cases.at], cases.homes, readings):
                    outcomes[Row(attacker, *key)].append(outcome)
            for row, parts in outcomes.items():
                scores.tallies[row] = Tally.of(*map(np.concatenate, zip(*parts, strict=True)))
        return scores

    def _referee(self, played: Played, prices: Floats) -> _Interval:
        home = self._home
        truth_kw = true_targets(played.bids, prices, len(home))
        found = classes(played.faults, home, truth_kw[:, 0])
        kinds = {False: home, True: found[LARGEST]}
        priors = {large: [Prior(each) for each in truth_kw[like].T] for large, like in kinds.items()}
        found = {name: flags for name, flags in found.items() if name.startswith(self._effort.classes)}
        return _Interval(truth_kw, found, Statistics(truth_kw[home]), priors)

    def _victims(self, interval: _Interval) -> Ints:
        """One of each class in turn. The order is the same all run, so that averages have time to build."""
        turn = np.full(len(self._home), np.inf)
        for flags in interval.classes.values():
            chosen = self._order[flags[self._order]][: self._effort.victims]
            turn[chosen] = np.minimum(turn[chosen], np.arange(len(chosen)))
        return np.argsort(turn, kind="stable")[: np.isfinite(turn).sum()]

    def _attack(self, name: str, views: list[View], member: Flags, homes: Ints) -> None:
        interval, exposure = self._intervals[-1], np.zeros(len(homes), np.int64)
        readings: dict[str, Reading] = {}
        if not len(homes):
            return
        for view in (everyones.narrowed_to(member) for everyones in views):
            groups = running_sums.group_sums(view)
            exposure = np.maximum(exposure, exposures(view, groups)[homes])
            found = {key: estimate(view, interval.statistics) for key, estimate in _ON_FLOWS.items()}
            found[RUNNING_SUMS] = running_sums.from_groups(view, groups, interval.statistics)
            for key, reading in found.items():
                readings[key] = reading.of(homes).or_better(readings.get(key, Reading.blank(len(homes))))
        for victims, flags in interval.classes.items():
            self._exposures.update(
                (name, victims, Exposure(kind)) for kind in exposure[flags[homes]].tolist()
            )
        kept = np.isin(exposure, [Exposure.NONE, Exposure.UNEXPLAINED]) | (not self._effort.set_apart)
        readings = {key: reading.of(kept) for key, reading in readings.items()}
        self._cases[name].append(_Cases(len(self._intervals) - 1, homes[kept], readings))


def _average(all_cases: Sequence[_Cases], intervals: Sequence[_Interval], agents: int) -> Reading:
    """A home's usual power, from all its readings, each weighed by its precision. Masks average away."""
    weights, sums_kw = np.zeros((2, agents, 3))
    wander_kw = np.mean([interval.statistics.spread_kw for interval in intervals], axis=0) / 2 + 1e-3
    for cases in all_cases:
        # The sum of a large group is off by much the same every time, and would only mislead.
        for reading in (cases.readings[estimator] for estimator in _ON_FLOWS):
            weight = 1 / (reading.error_kw**2 + wander_kw**2)
            weights[cases.homes] += weight
            sums_kw[cases.homes] += weight * reading.value_kw
    weights += 1e-300
    return Reading(sums_kw / weights, np.sqrt(1 / weights + wander_kw**2))


def _outcomes(
    interval: _Interval, homes: Ints, readings: dict[str, Reading]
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
