"""The slow attacks on a day and a week of openings, under the standard faults.

    .venv/bin/python -m benchmarks.privacy.week
    .venv/bin/python -m benchmarks.privacy.week --homes 3000 --towns frozen --operators "whole ladders"

Totals are plain sums of bids, opened by the real search under the auditor's real rules. The attacks use the
exact ones. `benchmarks.privacy.chosen` measures what blurred ones can tell.
"""

import argparse
import itertools
import math
import os
import sys
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, replace
from functools import cached_property, partial
from typing import NamedTuple

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

import numpy as np

from benchmarks.privacy.towns import GENERATORS, TOWNS
from hushgrid.fleet.fleet import Fleet
from hushgrid.market.bids import Bids
from hushgrid.market.bracket import Bracket
from hushgrid.market.price_grid import price_grid
from hushgrid.market.units import Floats
from hushgrid.protocol.auditor import budgets
from hushgrid.protocol.auditor.log import IntervalLog, Opened
from hushgrid.protocol.auditor.rules import MAX_EXACT
from hushgrid_testbed.attack import markdown
from hushgrid_testbed.attack.slow import judge
from hushgrid_testbed.attack.slow.regression import INTERVALS_A_DAY
from hushgrid_testbed.attack.slow.watch import SAMPLE, Committed, Watch
from hushgrid_testbed.faults.injection import Faults
from hushgrid_testbed.scenario.generate import STANDARD_FAULTS
from hushgrid_testbed.scenario.plain_sums import Cleared, OpenedSet, Outage, PlainMarket, plain_fleet

SPANS = {"day": INTERVALS_A_DAY, "week": 7 * INTERVALS_A_DAY}
HOSTS = 12
HEADING = ["operator", "town", "homes", "span", "target", "victims", "constant", "ledger alone"]
HEADING += [judge.REGRESSION, judge.KINKS, "both", "bound", "whole ledger", "beyond it", "bound"]
_LADDER = 128  # cells: about what an exact pass of fec1eb0 showed, at 3,000 homes
_LIKED_PRICES = np.geomspace(20, 300, MAX_EXACT)

Operator = Callable[[Floats, Cleared], Iterable[float]]
"""From the grid and the honest search's interval, to the prices that are opened exactly."""


def honest(grid: Floats, cleared: Cleared) -> Iterable[float]:
    return list(cleared.sets[-1].totals_kw)


def clairvoyant(grid: Floats, cleared: Cleared) -> Iterable[float]:
    """The least that any search could open: the two prices that the record carries."""
    committed = _committed(cleared)
    return committed[:2] if committed else honest(grid, cleared)


def greedy(grid: Floats, cleared: Cleared) -> Iterable[float]:
    """It spends the openings that the search leaves on the same prices each time, across the usual range.

    It is a control, since no budget stops it.
    """
    spare = MAX_EXACT - len(cleared.sets[-1].totals_kw)
    liked = _LIKED_PRICES[np.linspace(0, MAX_EXACT - 1, spare).astype(int)]
    return [*honest(grid, cleared), *grid[np.searchsorted(grid, liked)]]


def patient(grid: Floats, cleared: Cleared) -> Iterable[float]:
    """Opens what costs none of the budget, as far from the price as it may, and a far price when it can."""
    needed, begun = list(honest(grid, cleared)), cleared.log.begun
    if cleared.price is None or not begun.prices:
        return needed
    path = sorted([begun.prices[-1], cleared.price])
    near = np.searchsorted(grid, path) + budgets.near_cells(*path) * np.array([-1, 1])
    spare = max(0, budgets.ample_openings(*path) - len(needed))
    can_pay = begun.spent.needless_until < begun.interval + INTERVALS_A_DAY // 2
    far = np.searchsorted(grid, _LIKED_PRICES[-1:] if can_pay else [])
    return [*needed, *grid[near.clip(0, len(grid) - 1)][:spare], *grid[far]]


def within_the_budget(cheat: Operator, grid: Floats, cleared: Cleared) -> Iterable[float]:
    """Lets a cheat open what it likes, and charges it, unless the auditor allows only the fixed search."""
    log = cleared.log
    if budgets.fixed_search_from(log.begun) is not None:
        return honest(grid, cleared)
    more = {*cheat(grid, cleared)}.difference(log.exact_prices)
    cleared.log = IntervalLog((*log.entries, *(Opened(log.interval, len(log.sets), price) for price in more)))
    return cleared.log.exact_prices


def whole_ladders(grid: Floats, cleared: Cleared) -> Iterable[float]:
    """The control: no seals."""
    cells = np.searchsorted(grid, cleared.price or 0.0) + np.arange(_LADDER) - _LADDER // 2
    return [*honest(grid, cleared), *grid[cells.clip(0, len(grid) - 1)]]


OPERATORS: dict[str, Operator] = {
    "honest": honest,
    "2 columns": clairvoyant,
    "16 columns": greedy,
    "greedy": partial(within_the_budget, greedy),
    "patient": partial(within_the_budget, patient),
    "whole ladders": whole_ladders,
}


Found = dict[str, dict[str, list[judge.Cases]]]
"""One fleet's cases, by span and target."""


class Shown(NamedTuple):
    """One interval."""

    sets: list[OpenedSet]
    committed: Committed | None
    bids: Bids


@dataclass(frozen=True)
class Study:
    operator: str
    town: str
    homes: int
    faults: Faults = STANDARD_FAULTS

    @cached_property
    def fleet(self) -> Fleet:
        """The look-alikes are the agents that are not enrolled."""
        fleet = plain_fleet(self._town_homes, GENERATORS, HOSTS)
        return replace(fleet, active=fleet.generator | (np.arange(fleet.agents) < self.homes))

    def attack(self, seed: int, spans: dict[str, int] = SPANS) -> Found:
        return self.watch(self.play(seed, max(spans.values())), seed, spans)

    def watch(self, run: Iterable[Shown], seed: int, spans: dict[str, int]) -> Found:
        watch = Watch(self.fleet.homes, ~self.fleet.active, self.fleet.limits)
        ends = {intervals - 1: span for span, intervals in spans.items()}
        found = {}
        for interval, shown in enumerate(run):
            span_length = min(intervals for intervals in spans.values() if interval < intervals)
            watch.add(interval, *shown, judge.is_judged(interval, span_length))
            if interval in ends:
                found[ends[interval]] = judge.cases_of(watch, seed)
                watch.questions.clear()
        return found

    def play(self, seed: int, intervals: int) -> Iterator[Shown]:
        fleet, grid = self.fleet, price_grid(self.fleet.limits)
        town = TOWNS[self.town](self._town_homes, intervals, seed)
        draw = np.random.default_rng([seed, 11])
        stalled = Outage(np.isin(fleet.host, self.faults.slow(fleet)))
        scale = np.where(fleet.generator, self.homes / self._town_homes, 1.0)
        cleared = None
        for interval in range(intervals):
            towns_bids = town.bids(interval)
            bids = _scaled(towns_bids, scale)
            market = PlainMarket(fleet, bids.select(fleet.active[bids.agent]))
            cleared = market.clear(cleared, draw, self.faults.agent_churn, stalled)
            participants = cleared.sets[-1].participants
            totals_kw = dict(zip(grid, market.totals_kw(participants), strict=True))
            opened = {price: totals_kw[price] for price in OPERATORS[self.operator](grid, cleared)}
            if committed := _committed(cleared):
                town.act(interval, towns_bids, committed)
            yield Shown([OpenedSet(participants, opened)], committed, bids)

    @property
    def _town_homes(self) -> int:
        return self.homes + max(SAMPLE, self.homes)


def _scaled(bids: Bids, by_agent: Floats) -> Bids:
    share = by_agent[bids.agent]
    return replace(bids, p_max_kw=bids.p_max_kw * share, p_min_kw=bids.p_min_kw * share)


def _committed(cleared: Cleared) -> Committed | None:
    found = cleared.finding
    return Committed(found.price_lo, found.price_hi, found.fill) if isinstance(found, Bracket) else None


def rows(study: Study, fleets: list[Found]) -> Iterator[list[str]]:
    for span, target in itertools.product(fleets[0], judge.TARGETS):
        cases = [each for fleet in fleets for each in fleet[span][target]]
        tallies = judge.tally(cases)
        ledger = tallies.pop(judge.LEDGER)
        beyond = judge.tally(cases, whole_ledger=True)
        whole_ledger = beyond.pop(judge.LEDGER)
        yield [
            *(study.operator, study.town, f"{study.homes:,}", span, target),
            f"{ledger.homes:,}",
            f"{ledger.baseline_hits / ledger.victims:.1%}",
            f"{100 * ledger.gain:+.1f}",
            *(f"{100 * tally.gain:+.2f}" for tally in tallies.values()),
            f"{100 * max(tally.upper_bound for tally in tallies.values()):.2f}",
            f"{100 * whole_ledger.gain:+.1f}",
            f"{100 * max(tally.gain for tally in beyond.values()):+.2f}",
            f"{100 * max(tally.upper_bound for tally in beyond.values()):.2f}",
        ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--homes", type=int, nargs="+", default=[200, 3000, 10_000, 20_000, 50_000])
    parser.add_argument("--towns", nargs="+", choices=TOWNS, default=["frozen", "steady", "closed loop"])
    parser.add_argument("--operators", nargs="+", choices=OPERATORS, default=["honest"])
    parser.add_argument("--victims", type=int, default=3000, help="small fleets are repeated to have so many")
    parser.add_argument("--jobs", type=int, default=4, help="each takes up to 4 GB")
    arguments = parser.parse_args()
    studies = itertools.starmap(
        Study, itertools.product(arguments.operators, arguments.towns, arguments.homes)
    )
    table = [HEADING]
    with ProcessPoolExecutor(arguments.jobs) as pool:
        started = {
            each: pool.map(each.attack, range(math.ceil(arguments.victims / each.homes))) for each in studies
        }
        for study, fleets in started.items():
            table += rows(study, list(fleets))
            print(*table[-len(SPANS) * len(judge.TARGETS) :], sep="\n", file=sys.stderr)  # as progress
    print(*markdown.table(table), sep="\n")


if __name__ == "__main__":
    main()
