"""How far a home stands out once it has been kept from its setpoints. A model: the closed-loop town.

    .venv/bin/python -m benchmarks.chosen_home.drift [HOMES]      5,000 homes take a minute

From each of eight times of day, 200 homes are kept from following the price for three hours, and their
devices do as little as their limits allow. A home is then *alone* if it responds between two neighbouring
prices of the grid where no untouched home does, since two exact totals would show that part of its bid.
Generators are no cover: the operator may know their offers.

It also tries a cure. A home that has missed half an hour of records in a row bids a fixed load, its power at
the last price, for twice as long. A home can't tell an attack from an outage, so the last lines show what
that does when every home has missed an hour.
"""

import argparse
import copy
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from benchmarks.closed_loop.day import PRICE_CAP, PRICE_FLOOR, Day
from benchmarks.closed_loop.street import Street, fresh_setpoints
from hushgrid.market.bids import Bids
from hushgrid.market.outlook import DAY, HOUR
from hushgrid.market.price_grid import price_grid
from hushgrid.market.units import Flags, Index
from hushgrid.protocol.auditor.warnings import MANY_MISSED
from hushgrid_testbed.check.central import Curves, Optimum, dispatch_kw, solve

_VICTIMS = 200
NOBODY: Index = np.empty(0, np.int32)
_HOURS_AFTER = 0, 1, 3, 6


class Trick(NamedTuple):
    name: str
    missed: list[bool]
    """By interval, for three hours."""
    cured: bool = False


_THREE_HOURS = np.arange(3 * HOUR)
TRICKS = (
    Trick("none", (_THREE_HOURS < 0).tolist()),
    Trick("misses the last half hour", (_THREE_HOURS >= 3 * HOUR - MANY_MISSED).tolist()),
    Trick("misses the last hour", (_THREE_HOURS >= 2 * HOUR).tolist()),
    Trick("misses three hours", (_THREE_HOURS >= 0).tolist()),
    Trick("misses three hours, with the cure", (_THREE_HOURS >= 0).tolist(), cured=True),
    Trick("misses five in every six, which escapes the cure", (_THREE_HOURS % MANY_MISSED > 0).tolist()),
    Trick("misses five an hour, which escapes the warning", (_THREE_HOURS % HOUR > MANY_MISSED).tolist()),
)


class Market:
    """Cleared by the central solver, day after day."""

    def __init__(self, day: Day) -> None:
        self.day, self._agents = day, np.arange(day.agents, dtype=np.int32)
        self.street = Street(day, self._agents)
        self.prices = [0.0]
        self.unbalanced = 0

    def bids(self) -> Bids:
        if self.street.next_interval == self.day.intervals:
            self.street.start_next_day()
        return self.street.bids(self.street.next_interval, self._agents)

    def play(self, intervals: int, missing: Index = NOBODY, fixed: Index = NOBODY) -> None:
        for _ in range(intervals):
            bids = self.bids()
            is_fixed, last_kw = np.isin(bids.agent, fixed), bids.power_kw(self.prices[-1])
            most_kw, least_kw = (np.where(is_fixed, last_kw, kw) for kw in (bids.p_max_kw, bids.p_min_kw))
            bids = replace(bids, p_max_kw=most_kw, p_min_kw=least_kw)
            curves = Curves(most_kw, least_kw, bids.price_lo, bids.price_hi)
            price, follows = self.solve(curves), ~np.isin(bids.agent, missing)
            interval, row_kw = self.street.next_interval, dispatch_kw(curves, price)
            self.street.act(fresh_setpoints(interval, price, bids.select(follows), row_kw[follows]))
            self.prices.append(price)

    def solve(self, curves: Curves) -> float:
        optimum = solve(curves, PRICE_FLOOR, PRICE_CAP)
        if isinstance(optimum, Optimum):
            return (optimum.lowest + optimum.highest) / 2
        self.unbalanced += 1
        return PRICE_CAP if optimum.net_kw > 0 else PRICE_FLOOR


def alone(bids: Bids, homes: int, victims: Index) -> Flags:
    """By victim."""
    grid = price_grid((PRICE_FLOOR, PRICE_CAP))
    bids = bids.select((bids.agent < homes) & (bids.p_max_kw > bids.p_min_kw + 1e-6))
    first, last = np.searchsorted(grid, bids.price_lo), np.searchsorted(grid, bids.price_hi)
    crowd = ~np.isin(bids.agent, victims)
    begun, ended = (np.bincount(steps[crowd], minlength=len(grid) + 1) for steps in (first, last + 1))
    bare_before = np.concatenate([[0], np.cumsum(np.cumsum(begun - ended) == 0)])
    return np.isin(victims, bids.agent[bare_before[last + 1] > bare_before[first]])


def shares_alone(market: Market, trick: Trick, victims: Index) -> list[float]:
    """At each of `_HOURS_AFTER`."""
    market = copy.deepcopy(market)
    for missed in trick.missed:
        market.play(1, missing=victims if missed else NOBODY)
    shares = []
    for hours, step in zip(_HOURS_AFTER, np.diff(_HOURS_AFTER, prepend=0), strict=True):
        market.play(step * HOUR, fixed=victims if trick.cured else NOBODY)
        hidden = trick.cured and hours * HOUR < 2 * sum(trick.missed)
        shares.append(0.0 if hidden else float(alone(market.bids(), market.day.homes, victims).mean()))
    return shares


def after_an_outage(market: Market, cured: bool) -> tuple[int, float]:
    """In the two hours after it: intervals that no price balances, and the mean step of the price."""
    market, homes = copy.deepcopy(market), np.arange(market.day.homes, dtype=np.int32)
    market.play(HOUR, missing=homes)
    market.play(2 * HOUR, fixed=homes if cured else NOBODY)
    return market.unbalanced, float(np.abs(np.diff(market.prices[-2 * HOUR :])).mean())


def draw_victims(market: Market) -> Index:
    bids = market.bids()
    steered = np.isin(bids.device, [bids.names.index(name) for name in ("battery", "heat_pump", "car")])
    return np.random.default_rng(0).choice(np.unique(bids.agent[steered]), _VICTIMS, replace=False)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("homes", type=int, nargs="?", default=5000)
    market = Market(Day(homes=parser.parse_args().homes))
    market.play(2 * DAY)
    victims, shares, outages, market.unbalanced = draw_victims(market), [], [], 0
    for _ in range(8):
        shares.append([shares_alone(market, trick, victims) for trick in TRICKS])
        outages.append([after_an_outage(market, cured) for cured in (False, True)])
        market.play(3 * HOUR)
    print(f"{market.day.homes:,} homes. Of those with something to steer, the % that are alone, as the mean")
    print("of the times of day (and the worst), so many hours after the trick ends.\n")
    print("| trick |", *(f"{hours} h |" for hours in _HOURS_AFTER))
    print("|---" * (1 + len(_HOURS_AFTER)) + "|")
    for trick, by_hour in zip(TRICKS, 100 * np.transpose(shares, (1, 2, 0)), strict=True):
        print(f"| {trick.name} |", *(f"{each.mean():.1f} ({each.max():.1f}) |" for each in by_hour))
    print(f"\nAfter an outage of an hour, in 8 times {2 * HOUR} intervals:")
    for name, (unbalanced, step) in zip(("without", "with"), np.transpose(outages, (1, 2, 0)), strict=True):
        print(f"{name} the cure, {unbalanced.sum():.0f} have no balance. Mean price step: {step.mean():,.1f}")


if __name__ == "__main__":
    main()
