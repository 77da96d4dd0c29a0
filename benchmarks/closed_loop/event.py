"""A peak event from 17:00 to 20:00 on three SimBench grids, with flat and with hourly wholesale prices.

    .venv/bin/pip install -e '.[simbench]'
    .venv/bin/python -m benchmarks.closed_loop.event [--jobs N] [GRID...]      90 minutes of one core

The homes are those of the winter week. The event is an order, as the console posts it, and the product's own
code turns it into each gate's terms and each hour's forecast. A power flow gives the meter's reading.

The guard is the highest quarter hour with no event. To find a cap that is feasible, the event is first played
with a day's notice and a cap of 0, which gives the least mean import. The cap asks for 90% of the cut from
the highest of those hours with no event down to that mean. A second cap asks for 99%.

A cap *binds* while it holds the price above the wholesale price. Otherwise homes get all that they want,
and the import may be well under it.
"""

import argparse
import copy
import json
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from itertools import product
from typing import Self

import numpy as np

from benchmarks.closed_loop.day import FIRST_HOUR
from benchmarks.closed_loop.week.district import wholesale_prices
from benchmarks.closed_loop.week.homes import LEFT_OUT, LIMITS, Homes
from benchmarks.closed_loop.week.network import Network
from benchmarks.closed_loop.week.play import EXPIRE_AFTER, Rules, bids_at, clear
from hushgrid.market.controls import AtGate, Order, Posted, Reading
from hushgrid.market.dispatch import dispatch
from hushgrid.market.event_rules import EventRules
from hushgrid.market.events import Call, Programme
from hushgrid.market.outlook import DAY, HOUR
from hushgrid.market.rewriting import under_terms
from hushgrid.market.units import Floats

START = 3 * DAY + int(17 - FIRST_HOUR) * HOUR
END = START + 3 * HOUR
FIRST, LAST = START - DAY, END + 2 * DAY
"""The intervals that are judged. They go on for a day after the guard has been lifted."""
_SEEDS = {"semiurb": 1, "rural": 2, "urban": 3}
_RULES = EventRules(Programme(premium=400.0, events_a_month=4))
_FLAT_PRICE = 60.0
_CASES = (0.9, 6), (0.9, 4), (0.99, 6)
"""The share of the deepest cut that the cap asks for, and the hours of notice."""
_QUARTER = HOUR // 4


class Market:
    """The district and its grid connection, played one interval at a time. A copy goes its own way."""

    def __init__(self, network: Network, tariff: str, homes: type[Homes] = Homes) -> None:
        prices = wholesale_prices(network.seed)
        self._network = network
        self._wholesale = np.full_like(prices, _FLAT_PRICE) if tariff == "flat" else prices
        self._agents = np.arange(network.district().day.homes, dtype=np.int32)
        self._homes = homes(network.district(), self._agents)
        self._homes.terms = Rules().home_terms(network, self._homes)
        if tariff == "flat":  # its auditor has no day-ahead prices, so it forecasts from past days
            self._homes.day_ahead = dict
        self._draw = np.random.default_rng([network.seed, 12])
        self._posted, self._gate, self._setpoints, self._scheduled_kw = Posted(), AtGate(), None, None
        self._metered_kw: list[float] = []
        self.over_wholesale: list[float] = []
        """By interval: the price, less the wholesale price."""
        self.broken: set[str] = set()
        """The physical limits that any device has gone beyond."""

    def until(self, end: int, call: Call | None = None) -> Self:
        """Returns a copy that has been played up to that interval, with the event called at its next gate."""
        market = copy.deepcopy(self, {id(self._network): self._network})
        if call:
            market._posted = market._posted.with_order(Order("operator", 0.0, call=call), None)
        for interval in range(len(self._metered_kw), end):
            market._play(interval)
        assert not call or market._gate.controls.events, market._gate.controls
        return market

    def means_kw(self, first: int, end: int, intervals: int) -> Floats:
        return np.reshape(self._metered_kw[first:end], (-1, intervals)).mean(axis=1)

    def _play(self, interval: int) -> None:
        homes, agents, price = self._homes, self._agents, self._wholesale[interval]
        bids = under_terms(bids_at(homes, interval), homes.terms, agents[:0], LIMITS)
        left_out = agents[self._draw.random(len(agents)) < LEFT_OUT]
        self._gate = self._posted.at_gate(
            interval, Rules().connection(), price, self._gate, self._scheduled_kw, _RULES
        )
        homes.events = self._gate.controls.events if self._gate.controls else ()
        schedule = clear(interval, bids, left_out, self._gate.bid)
        self.over_wholesale.append(schedule.price - price)
        self._setpoints = setpoints = dispatch(
            bids, schedule, left_out, self._setpoints, LIMITS, EXPIRE_AFTER
        )
        self._scheduled_kw = float(setpoints.setpoint_kw[setpoints.stale_for == 0].sum())
        homes.import_kw = self._gate.bid.import_kw(*schedule.prices, schedule.fill, LIMITS)
        homes.act(replace(setpoints, interval=interval % DAY))
        self.broken |= {limit for limit, beyond in homes.trace.worst.items() if beyond > 1e-6}
        is_read = interval >= FIRST - HOUR  # until then no target binds, so the meter changes nothing
        metered_kw = self._network.flow(interval, sum(homes.drawn_kw().values()))[0] if is_read else np.nan
        self._metered_kw.append(metered_kw)
        self._posted = self._posted.with_reading(Reading(interval, metered_kw))


def figures(market: Market, call: Call) -> dict[str, object]:
    before, after = market.means_kw(FIRST, START, _QUARTER), market.means_kw(END, LAST, _QUARTER)
    hours_kw = market.means_kw(START, END, HOUR)
    binds = np.array(market.over_wholesale[START:END]) > 1e-3
    return {
        "intervals of each hour in which the cap binds": binds.reshape(-1, HOUR).sum(axis=1).tolist(),
        "those over the cap, %": round(
            100 * (market.means_kw(START, END, 1)[binds].mean() / call.cap_kw - 1), 2
        ),
        "hours over the cap, %": (100 * (hours_kw / call.cap_kw - 1)).round(2).tolist(),
        "worst quarter before, % over the guard": round(100 * (before.max() / call.guard_kw - 1), 2),
        "worst quarter after, % over the guard": round(100 * (after.max() / call.guard_kw - 1), 2),
        "limits broken": sorted(market.broken),
    }


def play(grid: str, tariff: str) -> None:
    network = Network(grid, _SEEDS[grid])
    a_day_before = Market(network, tariff).until(FIRST)
    morning = a_day_before.until(START - max(notice_h for _, notice_h in _CASES) * HOUR)
    usual = morning.until(LAST)
    usual_kw, guard_kw = usual.means_kw(START, END, HOUR), round(usual.means_kw(FIRST, LAST, _QUARTER).max())
    least_kw = a_day_before.until(END, Call(START, END, 0.0, guard_kw)).means_kw(START, END, HOUR).mean()
    case = {"grid": grid, "homes": network.district().day.homes, "prices": tariff}
    case |= {"hours with no event, kW": usual_kw.round().tolist(), "least mean, kW": round(least_kw)}
    for share, notice_h in _CASES:
        call = Call(START, END, round(usual_kw.max() - share * (usual_kw.max() - least_kw)), guard_kw)
        case |= {"share of the deepest cut": share, "cap, kW": call.cap_kw, "guard, kW": guard_kw}
        played = morning.until(START - notice_h * HOUR).until(LAST, call)
        print(json.dumps(case | {"notice, h": notice_h} | figures(played, call)), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("grids", nargs="*", default=list(_SEEDS), metavar="GRID", help=", ".join(_SEEDS))
    parser.add_argument("--jobs", type=int, default=1)
    arguments = parser.parse_args()
    with ProcessPoolExecutor(arguments.jobs) as pool:
        list(pool.map(play, *zip(*product(arguments.grids, ("flat", "hourly")), strict=True)))


if __name__ == "__main__":
    main()
