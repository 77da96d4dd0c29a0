"""Where a look puts the window: how often the fleet is summed twice, and how long its ladders are.

The real search and the auditor's real rules, on plain sums of sample bids. Each fleet is cleared with looks,
and again as one cell, which has none. `--set MARGIN=0.8` tries another value for a constant of `market.look`.
"""

import argparse
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import product

import numpy as np

from benchmarks.clearing.ladder import MARKETS, market_bids
from hushgrid.market import look
from hushgrid.protocol.auditor.log import Looked
from hushgrid_testbed.scenario.plain_sums import Cleared, PlainMarket, in_cells, plain_fleet
from hushgrid_testbed.scenario.recipe import Recipe

_HEADINGS = "passes", "columns", "look's requests", "later requests"


def study(arguments: argparse.Namespace, case: tuple[str, int]) -> str:
    market, homes = case
    for name, value in (each.split("=") for each in arguments.set):
        setattr(look, f"_{name}", type(getattr(look, f"_{name}"))(value))
    recipe = Recipe(homes, intervals=arguments.intervals, seed=arguments.seed)
    whole = plain_fleet(homes, recipe.generators)
    fleets, draw = {"look": in_cells(whole), "no look": whole}, np.random.default_rng(arguments.seed)
    costs: dict[str, list[tuple[int, ...]]] = {name: [] for name in fleets}
    last: dict[tuple[str, int], Cleared] = {}
    for interval, bids in enumerate(market_bids(market, recipe)):
        for name, fleet in fleets.items():
            sums = PlainMarket(fleet, bids)
            for repeat in range(arguments.draws):
                cleared = last[name, repeat] = sums.clear(last.get((name, repeat)), draw, churn=0.02)
                looked = sum(isinstance(entry, Looked) for entry in cleared.log.entries)
                cost = len(cleared.probes), sum(cleared.probes), looked, len(cleared.log.openings)
                costs[name] += [cost] * (interval > 0)
    return "\n".join(f"{market:10}{homes:>10,}  {name:8}{describe(each)}" for name, each in costs.items())


def describe(costs: list[tuple[int, ...]]) -> str:
    counts = np.array(costs).T
    figures = "".join(f"{each.mean():10.2f} /{each.max():5}" for each in counts)
    return f"{figures}{(counts[0] > 1).sum():7} of {len(costs)}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("homes", type=int, nargs="+")
    add("--markets", nargs="+", choices=MARKETS, default=MARKETS[:-1])
    add("--intervals", type=int, default=288)
    add("--draws", type=int, default=1, help="of the cells and the blurs, for each interval")
    add("--seed", type=int, default=11, help="draws the fleet")
    add("--set", nargs="+", default=[], metavar="NAME=VALUE")
    add("--jobs", type=int, default=4)
    arguments = parser.parse_args()
    print(f"{'mean / worst':30}{''.join(f'{name:>17}' for name in _HEADINGS)}  summed again")
    with ProcessPoolExecutor(arguments.jobs) as pool:
        for lines in pool.map(partial(study, arguments), product(arguments.markets, arguments.homes)):
            print(lines, flush=True)


if __name__ == "__main__":
    main()
