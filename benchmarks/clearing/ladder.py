"""What the price search costs over a day, and how often it runs out of sets or openings.

The real search and the auditor's real rules, on plain sums of sample bids. Each interval is cleared several
times under each fault. Seconds are by the cost model for 400,000 homes, whatever the fleet's size. Every
fourth hour starts afresh, with no last price.
"""

import argparse
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import partial
from itertools import product
from typing import NamedTuple

import numpy as np

from hushgrid.fleet.fleet import Fleet
from hushgrid.market.bids import Bids
from hushgrid_testbed.scenario.plain_sums import Cleared, Outage, PlainMarket, plain_fleet
from hushgrid_testbed.scenario.recipe import Recipe, sample_bids

MARKETS = ("calm", "jumps", "inelastic", "stairs")
"""`stairs` has jumps, and homes that ignore the price. So its curve is flat between the generators' steps."""
_AFRESH_EVERY = 48
_STAIRS_PRICE = 150.0


class Fault(NamedTuple):
    churn: float
    outage: Outage | None = None


class Cost(NamedTuple):
    seconds: float
    passes: int
    probes: int
    openings: int
    stale: bool


def faults(fleet: Fleet, draw: np.random.Generator) -> dict[str, Fault]:
    """What is lost goes, or comes back, for the second or third pass."""
    host = fleet.host == draw.integers(fleet.hosts)
    tenth = fleet.generator & (np.arange(fleet.agents) % 10 == draw.integers(10))
    change = int(draw.integers(2, 4))
    return {
        "none": Fault(0.0),
        "2% churn": Fault(0.02),
        "10% churn": Fault(0.1),
        "host lost": Fault(0.02, Outage(host, range(change, 99))),
        "host back": Fault(0.02, Outage(host, range(change))),
        "supply lost": Fault(0.02, Outage(tenth, range(change, 99))),
    }


def market_bids(market: str, recipe: Recipe) -> Iterator[Bids]:
    for bids in sample_bids(replace(recipe, price_jumps=market != "calm", inelastic=market == "inelastic")):
        fixed = (bids.agent < recipe.homes) & (market == "stairs")
        fixed_kw = bids.power_kw(_STAIRS_PRICE)
        yield replace(
            bids,
            p_max_kw=np.where(fixed, fixed_kw, bids.p_max_kw),
            p_min_kw=np.where(fixed, fixed_kw, bids.p_min_kw),
        )


def study(arguments: argparse.Namespace, case: tuple[str, int]) -> str:
    market, homes = case
    recipe = Recipe(homes, intervals=arguments.intervals, seed=arguments.seed)
    fleet = plain_fleet(homes, recipe.generators)
    draw = np.random.default_rng(arguments.seed)
    costs: dict[str, list[Cost]] = {}
    last: dict[tuple[str, int], Cleared] = {}
    for interval, bids in enumerate(market_bids(market, recipe)):
        if interval % _AFRESH_EVERY == 0:
            last.clear()
        sums = PlainMarket(fleet, bids)
        for repeat in range(arguments.draws):
            for name, fault in faults(fleet, draw).items():
                cleared = last[name, repeat] = sums.clear(last.get((name, repeat)), draw, *fault)
                passes, probes = len(cleared.probes), sum(cleared.probes)
                cost = Cost(cleared.seconds, passes, probes, cleared.openings, cleared.finding is None)
                costs.setdefault(name, []).append(cost)
    return "\n".join(f"{market:10}{homes:>10,}  {name:12}{describe(each)}" for name, each in costs.items())


def describe(costs: list[Cost]) -> str:
    *counts, stale = np.array(costs).T
    figures = "".join(f"{each.mean():8.1f} /{np.percentile(each, 99):7.1f}" for each in counts)
    return f"{figures}{stale.sum():6.0f} of {len(costs)}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("homes", type=int, nargs="+")
    add("--markets", nargs="+", choices=MARKETS, default=MARKETS)
    add("--intervals", type=int, default=288)
    add("--draws", type=int, default=2, help="of each fault, for each interval")
    add("--seed", type=int, default=11, help="draws the fleet; the search was tuned on 1 and 2")
    add("--jobs", type=int, default=4)
    arguments = parser.parse_args()
    headings = "".join(f"{name:>17}" for name in Cost._fields[:-1])
    print(f"{'mean / 99th percentile':34}{headings} stale")
    with ProcessPoolExecutor(arguments.jobs) as pool:
        for lines in pool.map(partial(study, arguments), product(arguments.markets, arguments.homes)):
            print(lines, flush=True)


if __name__ == "__main__":
    main()
