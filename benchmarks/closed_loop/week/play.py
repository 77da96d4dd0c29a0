"""Plays the week in one process, with the product's own bids, grid connection and dispatch.

A central solver gives the price, and a power flow the meter's reading.
In each interval 2% of the homes are left out, and hold.
"""

import math
from dataclasses import replace
from typing import NamedTuple

import msgspec
import numpy as np

from benchmarks.closed_loop.controls import Uncoordinated
from benchmarks.closed_loop.street import fresh_setpoints
from benchmarks.closed_loop.week.district import EARLIER_DAYS, INTERVALS, wholesale_prices
from benchmarks.closed_loop.week.homes import LEFT_OUT, LIMITS, Homes
from benchmarks.closed_loop.week.network import Network
from hushgrid.cli.envelopes import USUAL_LOADING
from hushgrid.market.bids import Bids, Row
from hushgrid.market.connection import GridBid, Terms, next_bid
from hushgrid.market.dispatch import Schedule, dispatch
from hushgrid.market.outlook import DAY, HOUR, NO_DAYS, DayAhead, with_price
from hushgrid.market.rewriting import under_terms
from hushgrid.market.setpoints import Setpoints
from hushgrid.market.terms import HomeTerms
from hushgrid.market.units import Floats, Index
from hushgrid_testbed.check.central import Curves, solve

_AMPLE_KW = 80_000.0
EXPIRE_AFTER = 12


class Rules(NamedTuple):
    envelopes: bool = True
    target_kw: float = _AMPLE_KW
    limit_kw: float = _AMPLE_KW
    fee: float = 0.0
    homes: type[Homes] = Homes
    loading: float = USUAL_LOADING
    """The share of a transformer's rating that envelopes hand out."""
    trend: float = 0.0
    """The share of the residual's last change that is taken to go on. In the product it is none."""

    def connection(self) -> Terms:
        return Terms(self.target_kw, self.limit_kw, _AMPLE_KW, peak_price=400.0, export_spread=5.0)

    def home_terms(self, network: Network, homes: Homes) -> HomeTerms:
        terms = HomeTerms(version=1, fee=self.fee)
        return (
            terms.with_envelopes(*network.envelopes_kw(homes.sizes_kw(), self.loading))
            if self.envelopes
            else terms
        )


class Interval(NamedTuple):
    """A line of the raw results."""

    interval: int
    wholesale_price: float
    price: float
    scheduled_import_kw: float
    metered_import_kw: float
    demand_kw: float
    """Of every load and device that drew power, in the market or not."""
    over_limit_kw: float
    battery_kw: float
    worst_loading_percent: float


class Week(NamedTuple):
    """Of the counted days."""

    intervals: list[Interval]
    loading_percent: Floats
    """The highest of each transformer."""
    bills: Floats
    """By home, less the value of what it has added to its stores."""
    worst: dict[str, float]
    """For each physical limit, the furthest that any device went beyond it."""


class Unplanned(Homes):
    def outlook(self):
        return super().outlook()._replace(forecast=())


class WithPremium(Homes):
    """The auditor's file has the day-ahead prices, plus what the target added to each hour on past days."""

    _usual_premium = NO_DAYS

    def act(self, setpoints: Setpoints) -> None:
        interval = self.earlier_intervals + self.next_interval
        premium = max(setpoints.price - wholesale_prices(self.day.seed)[interval], 0.0)
        self._usual_premium = with_price(self._usual_premium, interval, premium)
        super().act(setpoints)

    def day_ahead(self) -> DayAhead:
        prices = super().day_ahead().items()
        return {first: price + self._usual_premium[first % DAY // HOUR][0] for first, price in prices}


class OnTheirOwn(Uncoordinated, Unplanned):
    pass


class _Books:
    def __init__(self, homes: Homes, fee: float) -> None:
        self._homes, self._fee = homes, fee
        self._paid, self._prices = np.zeros(homes.day.homes), []
        self._first_kwh = homes.stored_kwh()
        self.worst: dict[str, float] = {}

    def note(self, home_kw: Floats, price: float) -> None:
        self._paid += (
            (price * home_kw + self._fee * np.maximum(home_kw, 0)) / 1000 * self._homes.day.interval_h
        )
        self._prices.append(price)
        for limit, beyond in self._homes.trace.worst.items():
            self.worst[limit] = max(self.worst.get(limit, 0.0), beyond)

    def bills(self) -> Floats:
        gained_kwh = self._homes.stored_kwh() - self._first_kwh
        return self._paid - gained_kwh * (np.mean(self._prices) + self._fee) / 1000


def play(network: Network, rules: Rules) -> Week:
    district, wholesale = network.district(), wholesale_prices(network.seed)
    draw = np.random.default_rng([network.seed, 12])
    agents = np.arange(district.day.homes, dtype=np.int32)
    homes = rules.homes(district, agents)
    homes.terms = rules.home_terms(network, homes)
    residual_kw, metered_kw, scheduled_kw, last = 0.0, None, None, None
    lines, loadings = [], []
    for interval in range(INTERVALS):
        if interval in (0, EARLIER_DAYS * DAY):
            books, lines, loadings = _Books(homes, rules.fee), [], []
        bids = under_terms(bids_at(homes, interval), homes.terms, agents[:0], LIMITS)
        left_out = agents[draw.random(len(agents)) < LEFT_OUT]
        grid = next_bid(rules.connection(), wholesale[interval], residual_kw, metered_kw, scheduled_kw)
        change_kw, residual_kw = grid.residual_kw - residual_kw, grid.residual_kw
        grid = msgspec.structs.replace(grid, residual_kw=residual_kw + rules.trend * change_kw)
        schedule = clear(interval, bids, left_out, grid)
        last = dispatch(bids, schedule, left_out, last, LIMITS, EXPIRE_AFTER)
        homes.act(replace(last, interval=interval % DAY))
        scheduled_kw = float(last.setpoint_kw[last.stale_for == 0].sum())
        drawn_kw = homes.drawn_kw()
        import_kw = grid.import_kw(*schedule.prices, schedule.fill, LIMITS)
        line, loading = metered(network, interval, drawn_kw, grid, schedule.price, import_kw)
        metered_kw = line.metered_import_kw
        books.note(sum(drawn_kw.values()), schedule.price)
        lines.append(line)
        loadings.append(loading)
    return Week(lines, np.max(loadings, axis=0), books.bills(), books.worst)


def metered(
    network: Network,
    interval: int,
    drawn_kw: dict[str, Floats],
    grid: GridBid,
    price: float,
    import_kw: float,
) -> tuple[Interval, Floats]:
    """Also each transformer's loading."""
    metered_kw, businesses_kw, loading = network.flow(interval, sum(drawn_kw.values()))
    demand_kw = businesses_kw + sum(float(np.maximum(kw, 0).sum()) for kw in drawn_kw.values())
    over_kw, battery_kw = grid.terms.over_limit_kw(import_kw), float(drawn_kw["battery"].sum())
    figures = import_kw, metered_kw, demand_kw, over_kw, battery_kw, float(loading.max())
    return Interval(interval, grid.wholesale_price, price, *figures), loading


def bills_on_their_own(network: Network, week: Week, fee: float) -> Floats:
    """What each home would pay at the same prices, if its devices kept to their own defaults."""
    district = network.district()
    homes = OnTheirOwn(district, np.arange(district.day.homes, dtype=np.int32))
    prices = {line.interval: line.price for line in week.intervals}
    for interval in range(INTERVALS):
        if interval in (0, EARLIER_DAYS * DAY):
            books = _Books(homes, fee)
        bids = bids_at(homes, interval)
        homes.act(fresh_setpoints(interval % DAY, 0.0, bids, bids.p_min_kw))
        books.note(sum(homes.drawn_kw().values()), prices.get(interval, 0.0))
    return books.bills()


def bids_at(homes: Homes, interval: int) -> Bids:
    if homes.next_interval == DAY:
        homes.start_next_day()
    return homes.bids(interval % DAY, homes.plants["base"].agents)


def clear(interval: int, bids: Bids, left_out: Index, grid: GridBid) -> Schedule:
    connection = Bids.from_rows(Row(*row) for row in grid.rows(LIMITS, unlimited_kw=1e6))
    rows = bids.select(~np.isin(bids.agent, left_out)).joined(connection)
    price = solve(Curves(rows.p_max_kw, rows.p_min_kw, rows.price_lo, rows.price_hi), *LIMITS).middle
    prices = math.nextafter(price, -math.inf), math.nextafter(price, math.inf)
    short_kw, long_kw = (float(rows.power_kw(each, LIMITS).sum()) for each in prices)
    fill = min(max(short_kw / (short_kw - long_kw), 0.0), 1.0) if short_kw > long_kw else 0.0
    return Schedule(interval, None, price, prices, fill)
