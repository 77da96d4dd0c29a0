"""What the price search costs over a day, and how often it runs out of openings.

The real search and the auditor's real rules, on plain sums of sample bids. Each interval is cleared several
times under each fault. A fleet that is large enough has looks, unless it is `--one-cell`.
`--set search.REACH_A_KW=200` tries another value for a constant of `market.search` or `market.look`.
"""

import argparse
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import partial
from importlib import import_module
from itertools import product
from typing import NamedTuple

import numpy as np

from benchmarks.privacy.chosen import GRID, play
from hushgrid.fleet.fleet import Fleet
from hushgrid.market.bids import Bids
from hushgrid_testbed.scenario.plain_sums import Cleared, Outage, PlainMarket, in_cells, plain_fleet
from hushgrid_testbed.scenario.recipe import Recipe, sample_bids

MARKETS = ("calm", "jumps", "inelastic", "stairs", "town")
"""`stairs` has jumps, and homes that ignore the price. So its curve is flat between the generators' steps.
In `town`, the real device models follow the price for a day."""
_STAIRS_PRICE = 150.0
_HOSTS = 32


class Fault(NamedTuple):
    churn: float
    outage: Outage | None = None


class Cost(NamedTuple):
    passes: int
    columns: int
    blurred: int
    exact: int
    requests: int
    """For openings, each of which is a round trip to the auditor."""
    reach: int
    """Steps of the grid from the last exact price to the furthest."""
    stale: bool


def faults(fleet: Fleet, draw: np.random.Generator) -> dict[str, Fault]:
    """What is lost goes, or comes back, for the second pass."""
    host = fleet.agent_numbers % _HOSTS == draw.integers(_HOSTS)
    tenth = fleet.generator & (np.arange(fleet.agents) % 10 == draw.integers(10))
    return {
        "0.04% churn": Fault(0.0004),
        "2% churn": Fault(0.02),
        "10% churn": Fault(0.1),
        "host lost": Fault(0.02, Outage(host, range(2, 99))),
        "host back": Fault(0.02, Outage(host, range(2))),
        "supply lost": Fault(0.02, Outage(tenth, range(2, 99))),
    }


def market_bids(market: str, recipe: Recipe) -> Iterator[Bids]:
    if market == "town":
        yield from (bids for bids, _ in play("closed loop", recipe.homes, recipe.intervals, recipe.seed))
        return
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
    for name, value in (each.split("=") for each in arguments.set):
        module, constant = name.split(".")
        constants = vars(import_module(f"hushgrid.market.{module}"))
        constants[f"_{constant}"] = type(constants[f"_{constant}"])(value)
    recipe = Recipe(homes, intervals=arguments.intervals, seed=arguments.seed)
    fleet = plain_fleet(homes, recipe.generators, _HOSTS)
    fleet = fleet if arguments.one_cell else in_cells(fleet)
    draw = np.random.default_rng(arguments.seed)
    costs: dict[str, list[Cost]] = {}
    last: dict[tuple[str, int], Cleared] = {}
    for interval, bids in enumerate(market_bids(market, recipe)):
        sums = PlainMarket(fleet, bids)
        for repeat in range(arguments.draws):
            for name, fault in faults(fleet, draw).items():
                if arguments.faults and name not in arguments.faults:
                    continue
                cleared = last[name, repeat] = sums.clear(last.get((name, repeat)), draw, *fault)
                if interval:  # the first has no last price
                    costs.setdefault(name, []).append(cost_of(cleared))
    return "\n".join(f"{market:10}{homes:>10,}  {name:12}{describe(each)}" for name, each in costs.items())


def cost_of(cleared: Cleared) -> Cost:
    exact = len(cleared.log.exact_prices)
    blurred = len(cleared.log.openings) - exact
    cells = np.searchsorted(GRID, cleared.log.exact_prices or [0.0])
    reach = int(np.abs(cells - cells[-1]).max())
    counts = len(cleared.probes), sum(cleared.probes), blurred, exact, sum(cleared.requests), reach
    return Cost(*counts, stale=cleared.finding is None)


def describe(costs: list[Cost]) -> str:
    *counts, stale = np.array(costs).T
    figures = "".join(f"{each.mean():8.2f} /{each.max():5}" for each in counts)
    return f"{figures}{stale.sum():6.0f} of {len(costs)}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("homes", type=int, nargs="+")
    add("--markets", nargs="+", choices=MARKETS, default=MARKETS[:-1])
    add("--intervals", type=int, default=288)
    add("--draws", type=int, default=1, help="of each fault, for each interval")
    add("--faults", nargs="+", help="such as '2%% churn'; by default all")
    add("--one-cell", action="store_true", help="so that it has no look")
    add("--seed", type=int, default=11, help="draws the fleet")
    add("--set", nargs="+", default=[], metavar="MODULE.NAME=VALUE")
    add("--jobs", type=int, default=4)
    arguments = parser.parse_args()
    headings = "".join(f"{name:>15}" for name in Cost._fields[:-1])
    print(f"{'mean / worst':34}{headings} stale")
    with ProcessPoolExecutor(arguments.jobs) as pool:
        for lines in pool.map(partial(study, arguments), product(arguments.markets, arguments.homes)):
            print(lines, flush=True)


if __name__ == "__main__":
    main()
