"""Clearing with the cluster taken out: the real search and the auditor's real rules, on plain sums of bids.

It plays thousands of intervals a minute, and shows exactly what an honest operator would have seen.
"""

from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from random import Random
from typing import NamedTuple

import numpy as np

from hushgrid.fleet.fleet import Fleet
from hushgrid.market.bids import Bids
from hushgrid.market.bracket import Bracket
from hushgrid.market.crossing import Imbalance
from hushgrid.market.price_grid import price_grid
from hushgrid.market.search import Search, Turnout
from hushgrid.market.units import Flags, Floats, Limits
from hushgrid.protocol.auditor import rules
from hushgrid.protocol.auditor.log import Begun, IntervalLog
from hushgrid.protocol.messages import Announce
from hushgrid.protocol.record import unpack_flags
from hushgrid_testbed.scenario.recipe import PRICE_CAP, PRICE_FLOOR

_MOST_DROPPED_PASSES = 2
_MOST_PASSES = 20
_FIXED_S, _PASS_S, _COLUMN_S, _OPENING_S = 0.6, 0.33, 0.029, 0.01
"""Measured at 400,000 homes. At other sizes only their proportions mean anything."""
_OTHER_COLUMNS = 3
_SET_IS_FIXED = 0.7  # of the way through a pass
_FIRST_WINDOW_S = 3.0


class Outage(NamedTuple):
    """These agents are away in these passes, which count from 1. They go without warning."""

    agents: Flags
    passes: range = range(1, _MOST_PASSES + 1)


class OpenedSet(NamedTuple):
    participants: Flags
    totals_kw: dict[float, float]
    """By price, in the order opened."""


@dataclass
class Cleared:
    """One interval."""

    bids: Bids
    probes: list[int] = field(default_factory=list)
    """How many each pass had, whether or not it was opened."""
    sets: list[OpenedSet] = field(default_factory=list)
    """One for each pass that was opened."""
    finding: Bracket | Imbalance | None = None
    """None if sets or openings ran out."""
    price: float | None = None
    kw_a_home: float = 0.0
    """With the price, of the newest schedule: an earlier interval's, if this has none."""

    @property
    def openings(self) -> int:
        return sum(len(opened.totals_kw) for opened in self.sets)

    @property
    def seconds(self) -> float:
        """By the cost model."""
        return _FIXED_S + sum(map(_pass_s, self.probes)) + _OPENING_S * self.openings


def _pass_s(probes: int) -> float:
    return _PASS_S + _COLUMN_S * (probes + _OTHER_COLUMNS)


def plain_fleet(homes: int, generators: int, hosts: int = 32) -> Fleet:
    """Homes are numbered first, as in `sample_bids`."""
    agents = np.arange(homes + generators, dtype=np.int32)
    return Fleet(
        version=1,
        seed=b"",
        price_floor=PRICE_FLOOR,
        price_cap=PRICE_CAP,
        min_homes=1,
        hosts=hosts,
        host=agents % hosts,
        generator=agents >= homes,
        active=np.ones(len(agents), bool),
        cohort=np.zeros_like(agents),
    )


def curve_kw(bids: Bids, limits: Limits) -> Floats:
    """The total of these rows at every price of the grid."""
    grid = price_grid(limits)
    prices = np.concatenate([np.clip(grid[:-1], *limits), [limits[1]]])
    first = np.searchsorted(prices, bids.price_lo, "right")  # at which the row has begun to fall
    first[(bids.price_lo == limits[1]) & (bids.price_hi == limits[1])] = len(grid) - 1
    done = np.maximum(first, np.searchsorted(prices, bids.price_hi))
    swing_kw = bids.p_max_kw - bids.p_min_kw
    slope = np.divide(swing_kw, bids.price_hi - bids.price_lo, out=np.zeros(len(first)), where=first < done)

    def so_far(cells: np.ndarray, weights: Floats) -> Floats:
        return np.bincount(cells, weights, len(grid) + 1).cumsum()[:-1]

    def while_falling(weights: Floats) -> Floats:
        return so_far(first, weights) - so_far(done, weights)

    falling_kw = prices * while_falling(slope) - while_falling(slope * bids.price_lo)
    total_kw: Floats = bids.p_max_kw.sum() - so_far(done, swing_kw) - falling_kw
    return total_kw


def play(
    fleet: Fleet, intervals: Iterable[Bids], seed: int = 0, churn: float = 0.02, outage: Outage | None = None
) -> Iterator[Cleared]:
    draw = np.random.default_rng(seed)
    last = None
    for bids in intervals:
        last = PlainMarket(fleet, bids).clear(last, draw, churn, outage)
        yield last


class PlainMarket:
    """One interval's bids. They may be cleared many times, under different faults."""

    def __init__(self, fleet: Fleet, bids: Bids) -> None:
        self._fleet = fleet
        self._bids = bids
        self._grid = price_grid(fleet.limits)
        self._everyone_kw = curve_kw(bids, fleet.limits)

    def totals_kw(self, participants: Flags) -> Floats:
        """At every price of the grid."""
        left_out = self._bids.select(~participants[self._bids.agent])
        return self._everyone_kw - curve_kw(left_out, self._fleet.limits)

    def clear(
        self, last: Cleared | None, draw: np.random.Generator, churn: float, outage: Outage | None = None
    ) -> Cleared:
        """A share `churn` of the homes crash, at uniform moments of a time as long as `last` took."""
        fleet = self._fleet
        cleared = (
            Cleared(self._bids, price=last.price, kw_a_home=last.kw_a_home) if last else Cleared(self._bids)
        )
        fall_kw = last.finding.fall_kw if last and isinstance(last.finding, Bracket) else 0.0
        search = Search(fleet.limits, int(fleet.homes.sum()), cleared.price, cleared.kw_a_home, fall_kw)
        audit = _Audit(fleet, Random(int(draw.integers(2**63))))
        victims = draw.choice(np.flatnonzero(fleet.homes), round(churn * fleet.homes.sum()), replace=False)
        moments = draw.uniform(0, last.seconds - _FIXED_S if last else _FIRST_WINDOW_S, len(victims))
        present = fleet.active
        for number in range(1, _MOST_PASSES + 1):
            invited = audit.allowed()
            probes = search.ladder(self._turnout(present & invited), audit.sets_left(), audit.openings_left())
            fixed_at_s = cleared.seconds - _FIXED_S + _SET_IS_FIXED * _pass_s(len(probes))
            cleared.probes.append(len(probes))
            present = invited & ~outage.agents if outage and number in outage.passes else invited
            present[victims[moments < fixed_at_s]] = False
            turnout = self._turnout(present)
            dropped = number - 1 - len(cleared.sets)
            if dropped < _MOST_DROPPED_PASSES and search.would_miss(probes, turnout):
                continue
            crossing = search.crossing(probes, turnout, 0.0)
            totals_kw = self.totals_kw(present)[np.searchsorted(self._grid, probes)]
            cleared.sets.append(OpenedSet(present, {}))
            announce = _announce(fleet, number, probes)
            while (rung := crossing.next_rung(audit.openings_left())) is not None:
                audit.open(announce, present, rung)
                crossing.opened(rung, float(totals_kw[rung]))
                cleared.sets[-1].totals_kw[float(probes[rung])] = float(totals_kw[rung])
            cleared.finding = crossing.finding()
            if cleared.finding or not audit.sets_left() or not audit.openings_left():
                break
        if isinstance(cleared.finding, Bracket):
            cleared.price = cleared.finding.price
            cleared.kw_a_home = self._kw_a_home(cleared.finding, present)
        return cleared

    def _turnout(self, present: Flags) -> Turnout:
        generators = np.flatnonzero(present & self._fleet.generator)
        return Turnout(int(np.count_nonzero(present)) - len(generators), frozenset(generators.tolist()))

    def _kw_a_home(self, bracket: Bracket, present: Flags) -> float:
        """Homes take what the generators give."""
        generators = self._bids.select((present & self._fleet.generator)[self._bids.agent])
        ends = bracket.price_lo, bracket.price_hi
        low_kw, high_kw = (generators.power_kw(price, self._fleet.limits).sum() for price in ends)
        return float(-(low_kw + bracket.fill * (high_kw - low_kw)) / self._turnout(present).homes)


def _announce(fleet: Fleet, number: int, probes: Floats) -> Announce:
    return Announce(
        interval=0,
        number=number,
        pass_id=number,
        version=fleet.version,
        gate_closed_at=0.0,
        off_roster=[],
        backups=False,
        probes=probes.tolist(),
        fanout=0,
        timeout_s=1.0,
    )


class _Audit:
    """The auditor's log of one interval. Its rules raise `Refused` if the search breaks one."""

    def __init__(self, fleet: Fleet, draw: Random) -> None:
        self._fleet = fleet
        self._draw = draw
        self._log = IntervalLog((Begun(0, b"", 0.0),))

    def open(self, announce: Announce, participants: Flags, column: int) -> None:
        entries = rules.open_column(self._log, self._fleet, announce, participants, column, self._draw)
        self._log = IntervalLog((*self._log.entries, *entries))

    def allowed(self) -> Flags:
        """Who may be in the next set."""
        if not self._log.sets:
            return self._fleet.active.copy()
        last = self._log.sets[-1]
        before, bench = (unpack_flags(flags, self._fleet.agents) for flags in (last.participants, last.bench))
        return (before & ~bench) | (self._fleet.generator & self._fleet.active)

    def sets_left(self) -> int:
        enrolled = int(self._fleet.homes.sum())
        return 1 + rules.benches_allowed(enrolled, rules.bench_size(enrolled)) - len(self._log.sets)

    def openings_left(self) -> int:
        return rules.MAX_OPENINGS - len(self._log.openings)
