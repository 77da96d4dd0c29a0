"""Clearing with the cluster taken out: the real search and the auditor's real rules, on plain sums of bids.

It plays thousands of intervals a minute, and shows exactly what an honest operator would have seen.
"""

import dataclasses
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass, field
from types import MappingProxyType
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from hushgrid.fleet.directory import CELL_HOSTS
from hushgrid.fleet.fleet import Fleet
from hushgrid.market.bids import Bids
from hushgrid.market.bracket import Bracket
from hushgrid.market.crossing import Imbalance
from hushgrid.market.look import PastLooks, Placing, ladder_of_a_look
from hushgrid.market.price_grid import price_grid
from hushgrid.market.search import Search
from hushgrid.market.units import MAX_AGENT_KW, Flags, Floats, Limits, most_rounding_kw
from hushgrid.proof import UNITS_PER_KW, Row
from hushgrid.protocol.auditor import budgets, looks, rules
from hushgrid.protocol.auditor.log import Begun, Countersigned, IntervalLog
from hushgrid.protocol.coordinator.look import cells_to_look_at
from hushgrid.protocol.messages import Announce, AskLook
from hushgrid.protocol.record import Record, pack_flags
from hushgrid_testbed.scenario.recipe import PRICE_CAP, PRICE_FLOOR

_MOST_PASSES = 20
_PROMPT_SHARE = 0.92  # of the homes, under the standard faults
_SET_IS_FIXED = 0.7  # of the way through a pass


class PassCost(NamedTuple):
    """Measured at 400,000 homes. At other sizes only their proportions mean anything."""

    fixed_s: float
    column_s: float

    def seconds(self, probes: list[int]) -> float:
        """Of passes with so many probes each."""
        return self.fixed_s * len(probes) + self.column_s * sum(probes)


SHARED_HOSTS = PassCost(0.5, 0.012)


class Outage(NamedTuple):
    """These agents are away in these passes, which count from 1. They go without warning."""

    agents: Flags
    passes: range = range(1, _MOST_PASSES + 1)


class OpenedSet(NamedTuple):
    participants: Flags
    totals_kw: Mapping[float, float]
    """The exact ones, by price, in the order opened."""
    blurred_kw: Mapping[float, float] = MappingProxyType({})


@dataclass
class Cleared:
    """One interval."""

    bids: Bids
    log: IntervalLog
    """The auditor's, up to the record."""
    probes: list[int] = field(default_factory=list)
    """How many each pass had."""
    requests: list[int] = field(default_factory=list)
    """How many each pass made of the auditor. The first also has those of any look."""
    sets: list[OpenedSet] = field(default_factory=list)
    """One for each pass. Only the last has exact totals."""
    finding: Bracket | Imbalance | None = None
    """None if passes or openings ran out."""
    schedule: Bracket | None = None
    """The newest: an earlier interval's, if this has none."""
    past_looks: PastLooks = field(default_factory=PastLooks)
    """The leader's, which lasts from one interval to the next."""

    @property
    def price(self) -> float | None:
        return self.schedule.price if self.schedule else None

    @property
    def seconds(self) -> float:
        return SHARED_HOSTS.seconds(self.probes)

    def next_begun(self) -> Begun:
        """Returns how the auditor would begin the next interval, with all that this one has spent."""
        log = self.log
        if isinstance(self.finding, Bracket):
            stale = Record(
                interval=log.interval, status="stale", prev_hash=None, gate_closed_at=0.0, committed_at=0.0
            )
            record = replace(stale, status="fresh", price=self.finding.price)
            log = IntervalLog((*log.entries, Countersigned(log.interval, record.body)))
        return Begun(log.interval + 1, b"", 0.0, log.prices, spent=budgets.spent_after(log))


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
        rating_kw=np.full(len(agents), MAX_AGENT_KW),
    )


def in_cells(fleet: Fleet, cell_homes: int = CELL_HOSTS) -> Fleet:
    """Gives each agent a host. The generators are in cell 0, and the homes are dealt out to the others."""
    agents, cells = np.arange(fleet.agents, dtype=np.int32), max(1, round(fleet.home_count / cell_homes))
    host_cell = np.where(fleet.generator, 0, 1 + agents % cells).astype(np.int32)
    return dataclasses.replace(
        fleet, hosts=fleet.agents, host=agents, host_cell=host_cell, cell_versions=(1,) * (1 + cells)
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
        homes = np.flatnonzero(fleet.homes)
        begun, secret = last.next_begun() if last else Begun(0, b"", 0.0), draw.bytes(32)
        audit = PlainAuditor(
            fleet, replace(begun, token=secret[:16]) if len(fleet.cells) > 1 else begun, secret
        )
        cleared = Cleared(self._bids, audit.log, schedule=last.schedule if last else None)
        if last:
            cleared.past_looks = last.past_looks
        fall_kw = last.finding.fall_kw if last and isinstance(last.finding, Bracket) else 0.0
        search = Search(fleet.limits, len(homes), cleared.price, fall_kw)
        if looks.is_open(audit.log, fleet) and (cells := cells_to_look_at(fleet, audit.log.begun.token)):
            is_drawn = np.isin(fleet.host_cell[fleet.host], cells)  # type: ignore[index]
            sample = fleet.homes & is_drawn & (draw.random(fleet.agents) < _PROMPT_SHARE)
            self._look(search, audit, sample, cleared.past_looks)
        victims = draw.choice(homes, round(churn * len(homes)), replace=False)
        moments = draw.uniform(0, last.seconds if last else SHARED_HOSTS.fixed_s, len(victims))
        for number in range(1, _MOST_PASSES + 1):
            probes = search.ladder(audit.left(exact=False))
            fixed_at_s = cleared.seconds + _SET_IS_FIXED * SHARED_HOSTS.seconds([len(probes)])
            cleared.probes.append(len(probes))
            present = fleet.active & (
                fleet.generator | (cleared.sets[-1].participants if cleared.sets else True)
            )
            present[victims[moments < fixed_at_s]] = False
            if outage and number in outage.passes:
                present &= ~outage.agents
            audit.begin_pass(probes, present, self.totals_kw(present))
            search.begin(search.window, probes, most_rounding_kw(int(present.sum())))
            opened, cleared.finding = _open_pass(search, audit, present)
            cleared.sets.append(opened)
            cleared.requests.append(audit.requests - sum(cleared.requests))
            if opened.totals_kw:
                break
            search.move_window()
        cleared.log = audit.log
        if isinstance(cleared.finding, Bracket):
            cleared.schedule = cleared.finding
        return cleared

    def _look(self, search: Search, audit: "PlainAuditor", sample: Flags, past_looks: PastLooks) -> None:
        """As `protocol.coordinator.look` does."""
        fleet, bids = self._fleet, self._bids
        weight = fleet.home_count / int(sample.sum())
        homes_kw, generators_kw = (
            curve_kw(bids.select(each[bids.agent]), fleet.limits) for each in (sample, fleet.generator)
        )
        probes = ladder_of_a_look(search, fleet.limits)
        audit.begin_pass(probes, sample | fleet.generator, weight * homes_kw + generators_kw)
        placing = Placing(search, fleet.limits, fleet.home_count, weight, past_looks)
        while prices := placing.next_prices(looks.MAX_OPENINGS):
            for price, total_kw in zip(prices, audit.look(prices), strict=True):
                placing.opened(price, total_kw)
        placing.move_the_window()


class PlainAuditor:
    """One interval's openings. The real rules raise `Refused` if one is not allowed."""

    def __init__(self, fleet: Fleet, begun: Begun, secret: bytes) -> None:
        self.log = IntervalLog((begun,))
        self.requests = 0
        self._fleet = fleet
        self._secret = secret
        self._passes = 0

    def begin_pass(self, probes: Floats, participants: Flags, totals_kw: Floats) -> None:
        """`totals_kw` are at every price of the grid."""
        self._passes += 1
        self._participants = participants
        self._totals_kw = totals_kw[np.searchsorted(price_grid(self._fleet.limits), probes)]
        self._announce = Announce(
            interval=self.log.interval,
            number=self._passes,
            pass_id=self._passes,
            version=self._fleet.version,
            gate_closed_at=0.0,
            probes=probes.tolist(),
        )

    def open(self, price: float, *, exact: bool) -> float:
        """The total, in kW."""
        column = self._announce.probes.index(price)
        about = self._fleet, self._announce, self._participants, column
        self.log = IntervalLog((*self.log.entries, *rules.open_column(self.log, *about, exact)))
        blur_kw = 0.0 if exact else rules.blur(self._secret, *about) / UNITS_PER_KW
        return float(self._totals_kw[column]) + blur_kw

    def look(self, prices: list[float]) -> list[float]:
        """Opens the pass as a look. Its totals, in kW, stand for the whole fleet."""
        fleet, announce, participants = self._fleet, self._announce, self._participants
        columns = [*map(announce.probes.index, prices)]
        self.requests += 1
        request = AskLook(
            0, announce.interval, announce, pack_flags(participants), {}, fleet.home_count, columns
        )
        self.log = IntervalLog(
            (*self.log.entries, *looks.open_columns(self.log, fleet, request, participants))
        )
        blurs = looks.blurred(self._secret, fleet, request, participants, [Row.sum(len(announce.probes), [])])
        units_a_kw = UNITS_PER_KW * int(np.count_nonzero(participants & fleet.homes))
        return [
            float(self._totals_kw[at]) + blur / units_a_kw for at, blur in zip(columns, blurs, strict=True)
        ]

    def left(self, *, exact: bool) -> int:
        if not (exact or budgets.may_blur(self.log.begun)):
            return 0
        return rules.openings_left([each.exact for each in self.log.openings], self._fleet.limits, exact)


def _open_pass(
    search: Search, audit: PlainAuditor, present: Flags
) -> tuple[OpenedSet, Bracket | Imbalance | None]:
    """As `protocol.coordinator.unsealing` does."""
    totals_kw, blurred_kw = dict[float, float](), dict[float, float]()
    while prices := search.next_blurred(audit.left(exact=False)):
        audit.requests += 1
        for each in prices:
            blurred_kw[each] = audit.open(each, exact=False)
            search.opened_blurred(each, blurred_kw[each])
    crossing, start = search.crossing(), budgets.fixed_search_from(audit.log.begun)
    while search.is_proven and (price := crossing.next_price(audit.left(exact=True), start)) is not None:
        audit.requests += 1
        totals_kw[price] = audit.open(price, exact=True)
        crossing.opened(price, totals_kw[price])
    return OpenedSet(present, totals_kw, blurred_kw), crossing.finding()
