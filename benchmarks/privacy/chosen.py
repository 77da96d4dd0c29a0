"""What a week, or a year, of openings that are all aimed at one home gives away about it.

    .venv/bin/python -m benchmarks.privacy.chosen      five minutes

A town is played for a week. Each of 10,000 of its homes is then the only victim, in turn. Every attack gives
the operator that home's mean power at 16 prices in each two hours of the day, plus an error. Errors are sums
over many homes or blurs, so they are drawn from the normal distribution. Their covariance is measured in the
town, and scaled to the fleet's size. A year is the same week 52 times, with new errors.
`benchmarks.privacy.chosen_sums` checks those errors against a whole fleet's real sums.

The operator runs 30% of the homes, and so sees how the crowd moves as a whole. It has every detail of 6,000
homes like the victim, and it needs no opening to find the price.
"""

import argparse
import itertools
from collections.abc import Callable, Iterator
from contextlib import suppress
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from scipy.linalg import block_diag

from benchmarks.privacy.towns import GENERATORS, TOWNS
from hushgrid.market.bids import Bids
from hushgrid.market.price_grid import price_grid
from hushgrid.market.units import Floats
from hushgrid.protocol.auditor import budgets, looks, rules
from hushgrid.protocol.auditor.log import Begun, IntervalLog, Opened, SetFixed
from hushgrid.protocol.record import pack_agents
from hushgrid_testbed.attack.curves import curves_kw
from hushgrid_testbed.attack.gain import Tally
from hushgrid_testbed.attack.slow.regression import INTERVALS_A_DAY
from hushgrid_testbed.attack.slow.watch import Committed
from hushgrid_testbed.attack.statistics import SMALLEST_TARGET_KW, hits
from hushgrid_testbed.scenario import plain_sums
from hushgrid_testbed.scenario.recipe import PRICE_CAP, PRICE_FLOOR

LIMITS = PRICE_FLOOR, PRICE_CAP
GRID = price_grid(LIMITS)
PRICES = GRID[np.searchsorted(GRID, [-60, 0, *np.geomspace(15, 200, 13), 5000])]
OWN_SHARE = 0.3
TARGETS = "consumption", "sensitivity"
WEEK = 7 * INTERVALS_A_DAY
SLOT = 24
"""Intervals: two hours."""
SLOTS = INTERVALS_A_DAY // SLOT
JUDGED_EVERY = 85  # intervals, which then fall at all times of day


class Absence(NamedTuple):
    """The victim is left out once in `every` intervals, for so many."""

    every: int
    length: int = 1


OFTEN, SELDOM = Absence(2), Absence(SLOT)
"""The auditor does not notice the second."""

_USUAL_PRICE = slice(9, None, len(PRICES))  # 68, in each slot
_BEST_ERROR = 3 / 3.2  # of the blur's deviation, by the Cramér-Rao bound for a mean of three uniform draws
_LEAST_VARIANCE = 1e-6  # kW squared
_SHARPEST = 3.0  # errors
_MOST_VARIANCE = 60.0
_GUESSES = 40
_VICTIMS_AT_ONCE = 1000


def play(town_name: str, homes: int, intervals: int, seed: int) -> Iterator[tuple[Bids, Committed]]:
    """Each interval's bids, and where the market puts them. Homes are numbered first."""
    town = TOWNS[town_name](homes, intervals, seed)
    for interval in range(intervals):
        bids = town.bids(interval)
        totals_kw = plain_sums.curve_kw(bids, LIMITS)
        long = int(np.argmax(totals_kw < 0))
        fill = totals_kw[long - 1] / (totals_kw[long - 1] - totals_kw[long])
        committed = Committed(GRID[long - 1], GRID[long], fill)
        town.act(interval, bids, committed)
        yield bids, committed


def power_kw(bids: Bids, homes: int, prices: Floats) -> Floats:
    """By home and price."""
    return curves_kw(bids, np.arange(max(homes, bids.agent.max() + 1)) < homes, prices, LIMITS).T


def targets_kw(bids: Bids, committed: Committed, at_prices_kw: Floats) -> Floats:
    """By target and home."""
    low, high = power_kw(bids, len(at_prices_kw), np.array(committed[:2])).T
    return np.array([committed.between(low, high), at_prices_kw[:, 0] - at_prices_kw[:, -1]])


def weights(absence: Absence, intervals: int, draw: np.random.Generator) -> Floats:
    """By interval. The totals without the victim are taken from the mean of those on either side."""
    day, place = np.arange(intervals) // INTERVALS_A_DAY, np.arange(intervals) % SLOT
    side = (absence.length + 1) // 2
    last = SLOT - side - absence.length
    first = draw.integers(side, last + 1, day[-1] + 1)[day]
    begins = ((place - first) % absence.every == 0) & (place >= side) & (place <= last)
    around, during = [0.5 / side] * side, [-1 / absence.length] * absence.length
    by_interval = np.convolve(begins, [*around, *during, *around])[side : side + intervals]
    return by_interval * SLOTS / begins.sum()


class Pattern:
    """What each home adds to the totals when they are taken with some `weights`."""

    def __init__(self, absence: Absence, homes: int, intervals: int) -> None:
        self._weights = weights(absence, intervals, np.random.default_rng(absence.every))
        self._today_kw, self.victim_kw = np.zeros((2, SLOTS, homes, len(PRICES)))
        self.wander = np.zeros((SLOTS * len(PRICES),) * 2)
        """The covariance of what a bystander adds. A town's days are alike, but are taken to be unrelated."""
        self.squares = np.sum(self._weights**2) / SLOTS

    def add(self, interval: int, now_kw: Floats) -> None:
        weight = self._weights[interval]
        self.victim_kw[slot_of(interval)] += max(weight, 0) * now_kw
        self._today_kw[slot_of(interval)] += weight * now_kw
        if (interval + 1) % INTERVALS_A_DAY == 0:
            self.wander += np.cov(np.hstack(self._today_kw).T)
            self._today_kw[:] = 0


def slot_of(interval: int) -> int:
    return interval // SLOT % SLOTS


@dataclass(frozen=True, eq=False)
class Week:
    intervals: int
    mean_kw: Floats
    """By home, and by slot and price together."""
    spread: Floats
    """The covariance of one home's power in a single interval, by slot and price both ways."""
    patterns: dict[Absence, Pattern]
    truth_kw: Floats
    """By judged interval, target and home."""

    @classmethod
    def of(
        cls,
        town: str,
        homes: int,
        intervals: int = WEEK,
        seed: int = 1,
        absences: tuple[Absence, ...] = (OFTEN, SELDOM),
        opened: Callable[[Committed], Floats] = lambda _: PRICES,
    ) -> "Week":
        """`opened` gives each interval's exact prices, as many as `PRICES`."""
        patterns = {each: Pattern(each, homes, intervals) for each in absences}
        mean_kw, spread = np.zeros((SLOTS, homes, len(PRICES))), np.zeros((SLOTS, len(PRICES), len(PRICES)))
        truth_kw = []
        for interval, (bids, committed) in enumerate(play(town, homes, intervals, seed)):
            now_kw = power_kw(bids, homes, opened(committed))
            mean_kw[slot_of(interval)] += now_kw * SLOTS / intervals
            spread[slot_of(interval)] += np.cov(now_kw.T) * SLOTS / intervals
            for pattern in patterns.values():
                pattern.add(interval, now_kw)
            if interval % JUDGED_EVERY == 0:
                truth_kw.append(targets_kw(bids, committed, power_kw(bids, homes, PRICES)))
        return cls(intervals, np.hstack(mean_kw), block_diag(*spread), patterns, np.array(truth_kw))


# The attacks. Each gives a row for each home: what it shows as the victim, in units in which the errors are
# independent and of size 1.


def to_errors(covariance: Floats) -> Floats:
    """The matrix that takes a row into those units."""
    sizes, directions = np.linalg.eigh(covariance)
    return directions / np.sqrt(np.maximum(sizes, _LEAST_VARIANCE))


def crowd_error(week: Week, homes: int, churn: float, absence: Absence) -> Floats:
    """Its covariance. Some homes crash, and all bids wander. The operator's own show the common part."""
    pattern = week.patterns[absence]
    return (1 - OWN_SHARE) * homes * (pattern.wander / OWN_SHARE + churn * pattern.squares * week.spread)


def left_out(week: Week, homes: int, churn: float, absence: Absence, opened: slice = slice(None)) -> Floats:
    """Exact totals of intervals with the victim, and of intervals without."""
    error = crowd_error(week, homes, churn, absence)[opened, opened]
    return np.hstack(week.patterns[absence].victim_kw)[:, opened] @ to_errors(error)


def two_sets(week: Week, homes: int, intervals: int | None = None) -> Floats:
    """Totals of the same homes with the victim and without, as often as the rules allow."""
    return _blurred(week, blurs_kw(homes).std(), blurs_allowed(homes, intervals or week.intervals))


def in_looks(week: Week, homes: int, intervals: int | None = None) -> Floats:
    """Looks with the victim, and as many without. It is in every pass, so no record shows this."""
    blurs_kw, openings_an_interval = looks_at_one_home(homes)
    return _blurred(week, blurs_kw.std(), openings_an_interval * (intervals or week.intervals) / 4)


def _blurred(week: Week, deviation_kw: float, readings: float) -> Floats:
    """So many readings of the victim alone, whose only error is a blur."""
    firsts = len(PRICES) * np.arange(SLOTS)
    opened = firsts + week.spread.diagonal().reshape(SLOTS, -1).argmax(axis=1)  # where homes differ most
    return week.mean_kw[:, opened] / (_BEST_ERROR * deviation_kw / np.sqrt(readings / SLOTS))


def looks_at_one_home(homes: int, tokens: int = 2000, played: int = 40) -> tuple[Floats, float]:
    """Returns the real rules' blurs on a look's homes, and how many openings an interval one home is in."""
    fleet = plain_sums.in_cells(plain_sums.plain_fleet(homes, GENERATORS))
    assert fleet.host_cell is not None
    drawn = {token: looks.drawn_cells(fleet, token) for token in (each.to_bytes(4) for each in range(tokens))}
    blurs: list[float] = []
    for token in itertools.islice(drawn, played):
        sample = np.isin(fleet.host_cell, drawn[token])
        auditor = plain_sums.PlainAuditor(fleet, Begun(0, token, 0.0), token)
        auditor.begin_pass(GRID[:100], sample, np.zeros(len(GRID)))
        with suppress(rules.Refused):
            for price in GRID[:100]:
                blurs.append(auditor.look([price])[0] * sample.sum() / homes)
    share = np.mean([fleet.cell_of(0) in cells for cells in drawn.values()])
    return np.array(blurs), float(share * len(blurs) / played)


def blurs_allowed(homes: int, intervals: int) -> int:
    """Returns how many blurred totals the real budget gives an operator that drops one home after them."""
    begun, blurs = Begun(0, b"", 0.0), 0
    for interval in range(intervals):
        granted = [Opened(interval, 1, 0.0, exact=False)] * rules.MAX_BLURRED * budgets.may_blur(begun)
        with_it = SetFixed(interval, 1, 1, b"", b"", b"", homes, homes)
        without_it = SetFixed(interval, 2, 2, b"", b"", pack_agents(np.zeros(1, np.int32)), homes - 1, homes)
        spent = budgets.spent_after(IntervalLog((begun, with_it, *granted, without_it)))
        begun = Begun(interval + 1, b"", 0.0, spent=spent)
        blurs += len(granted)
    return blurs


def blurs_kw(homes: int, intervals: int = 200) -> Floats:
    """What the real rules add to the totals of a second set."""
    fleet, blurs = plain_sums.plain_fleet(homes, GENERATORS), []
    for interval in range(intervals):
        auditor = plain_sums.PlainAuditor(fleet, Begun(interval, b"", 0.0), b"secret")
        auditor.begin_pass(PRICES, fleet.active, np.zeros(len(GRID)))
        blurs += [auditor.open(price, exact=False) for price in PRICES[: rules.MAX_BLURRED]]
    return np.array(blurs)


def attacks(week: Week, homes: int, churns: list[float]) -> Iterator[tuple[str, str, Floats]]:
    second_set = two_sets(week, homes)
    looked = [in_looks(week, homes)] if homes >= looks.FEWEST_HOMES else []
    yield "two sets", "any", second_set
    yield from (("looks", "any", each) for each in looked)
    for churn in churns:
        often, at_one = (left_out(week, homes, churn, OFTEN, each) for each in (slice(None), _USUAL_PRICE))
        yield "left out seldom", f"{churn:.2%}", (seldom := left_out(week, homes, churn, SELDOM))
        yield from (
            ("left out seldom, and looks", f"{churn:.2%}", np.hstack([seldom, each])) for each in looked
        )
        yield "left out often, one price", f"{churn:.2%}", at_one
        yield "left out often", f"{churn:.2%}", often
        yield "left out often, and two sets", f"{churn:.2%}", np.hstack([often, second_set])


# From an estimate to guesses.


def judge(rows: Floats, truth_kw: Floats, known: int, errors: Floats | None = None) -> list[Tally]:
    """By target. The first `known` homes are shown to the operator, and the rest are its victims.

    It weighs each known home by how well that would explain what it saw of the victim, and takes the guess
    that is right for the most weight. The baseline weighs all alike.
    """
    if errors is None:
        errors = np.random.default_rng(0).standard_normal(rows[known:].shape)
    library, seen = _smoothed(rows[:known], rows[known:] + errors)
    guesses_kw = np.array([[_guesses_kw(each[:known]) for each in targets] for targets in truth_kw])
    counts = np.abs(truth_kw) > SMALLEST_TARGET_KW
    right = hits(guesses_kw[..., None], truth_kw[..., None, :known]) & counts[..., None, :known]
    flat = right.reshape(-1, known).astype(np.float32)
    picks = [
        (flat @ _likelihood(library, seen[first : first + _VICTIMS_AT_ONCE]))
        .reshape(*guesses_kw.shape, -1)
        .argmax(axis=2)
        for first in range(0, len(seen), _VICTIMS_AT_ONCE)
    ]
    hit, baseline = (
        hits(np.take_along_axis(guesses_kw, pick, axis=2), truth_kw[..., known:])
        for pick in (np.concatenate(picks, axis=2), right.sum(axis=3).argmax(axis=2)[..., None])
    )
    cases = (np.nonzero(counts[:, target, known:]) for target in range(truth_kw.shape[1]))
    return [Tally.of(at[1], hit[:, target][at], baseline[:, target][at]) for target, at in enumerate(cases)]


def _smoothed(library: Floats, seen: Floats) -> list[Floats]:
    """Where homes differ by far more than the error, no known one is near. So such directions are shrunk."""
    variances, directions = np.linalg.eigh(np.cov(library.T))
    kept = _SHARPEST / np.sqrt(np.maximum(variances, _SHARPEST**2))
    shrunk = directions * np.sqrt(kept / max(1, kept @ variances / _MOST_VARIANCE))
    return [((each - library.mean(axis=0)) @ shrunk).astype(np.float32) for each in (library, seen)]


def _likelihood(library: Floats, seen: Floats) -> Floats:
    """By known home and victim."""
    fit = library @ seen.T - 0.5 * np.sum(library**2, axis=1, keepdims=True)
    return np.exp(np.maximum(fit - fit.max(axis=0), -60))  # smaller floats are slow


def _guesses_kw(values_kw: Floats) -> Floats:
    """The best window has a home at its inner edge."""
    counted_kw = np.append(values_kw[np.abs(values_kw) > SMALLEST_TARGET_KW], SMALLEST_TARGET_KW)
    return 1.49 * np.quantile(counted_kw, (np.arange(_GUESSES) + 0.5) / _GUESSES, method="nearest")


def cells(tallies: list[Tally]) -> str:
    return " | ".join(
        f"{each.baseline_hits / each.victims:.0%} | {100 * each.gain:.2f} ({100 * each.upper_bound:.2f})"
        for each in tallies
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add = parser.add_argument
    add("--homes", type=int, nargs="+", default=[3000, 10_000, 50_000, 400_000])
    add("--town", choices=TOWNS, default="closed loop")
    add("--churn", type=float, nargs="+", default=[0.02, 0.0004], help="the share that crash in an interval")
    add("--weeks", type=int, nargs="+", default=[1, 52])
    add("--known", type=int, default=6000)
    add("--victims", type=int, default=10_000)
    arguments = parser.parse_args()
    week = Week.of(arguments.town, arguments.known + arguments.victims)
    heading = ["weeks", "homes", "attack", "churn"]
    heading += [f"{target}: {figure}" for target in TARGETS for figure in ("baseline", "gain (bound)")]
    print(f"| {' | '.join(heading)} |\n{'|---' * len(heading)}|")
    for weeks, homes in itertools.product(arguments.weeks, arguments.homes):
        for name, churn, rows in attacks(week, homes, arguments.churn):
            tallies = judge(rows * np.sqrt(weeks), week.truth_kw, arguments.known)
            print(f"| {weeks} | {homes:,} | {name} | {churn} | {cells(tallies)} |", flush=True)


if __name__ == "__main__":
    main()
