"""Passes and prices in markets of random kinds: `python -m benchmarks.clearing.drawn_markets HOMES...`.

Each seed draws a curve, how much the homes use, and how much homes and whole cells differ. Supply, demand and
either side's prices then jump at random. It is the real search on plain sums, as in `ladder`.
"""

import argparse
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import partial
from typing import NamedTuple

import numpy as np

from benchmarks.clearing.ladder import Cost, cost_of, describe, market_bids
from hushgrid.fleet.fleet import Fleet
from hushgrid.market.bids import Bids
from hushgrid_testbed.scenario.plain_sums import in_cells, plain_fleet, play
from hushgrid_testbed.scenario.recipe import Recipe

_JUMPS = 0.25  # of the intervals, for each thing that may jump


class Kind(NamedTuple):
    curve: str
    size: float
    """Of the mean home, beside the sample's."""
    homes_differ: float
    cells_differ: float
    """Both are deviations of the size's logarithm."""


_CHOICES = ("calm", "jumps", "stairs", "inelastic"), (0.3, 1.0, 3.0), (0.0, 1.0, 2.0), (0.0, 0.1, 0.3)


def drawn_bids(kind: Kind, fleet: Fleet, recipe: Recipe, draw: np.random.Generator) -> Iterator[Bids]:
    assert fleet.host_cell is not None
    size = draw.lognormal(0, kind.homes_differ, fleet.agents)
    size *= draw.lognormal(0, kind.cells_differ, len(fleet.cells))[fleet.host_cell]

    def jump(deviation: float) -> float:
        return draw.lognormal(0, deviation) if draw.random() < _JUMPS else 1.0

    for bids in market_bids(kind.curve, recipe):
        is_home = fleet.homes[bids.agent]
        mean_size = np.average(size[bids.agent[is_home]], weights=np.abs(bids.p_max_kw[is_home]))
        power = kind.size * np.where(is_home, jump(0.1) * size[bids.agent] / mean_size, jump(0.4))
        price = np.where(is_home, jump(1.0), jump(1.5))
        low, high = (np.clip(price * each, *fleet.limits) for each in (bids.price_lo, bids.price_hi))
        most_kw, least_kw = power * bids.p_max_kw, power * bids.p_min_kw
        yield replace(bids, p_max_kw=most_kw, p_min_kw=least_kw, price_lo=low, price_hi=high)


def study(homes: int, intervals: int, seed: int) -> tuple[Kind, list[Cost]]:
    draw = np.random.default_rng(seed)
    kind = Kind._make(each[draw.integers(len(each))] for each in _CHOICES)
    recipe = Recipe(homes, intervals=intervals, start_hour=draw.uniform(0, 24), seed=seed)
    fleet = in_cells(plain_fleet(homes, recipe.generators))
    return kind, [*map(cost_of, play(fleet, drawn_bids(kind, fleet, recipe, draw), seed))]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("homes", type=int, nargs="+")
    add("--markets", type=int, default=100)
    add("--intervals", type=int, default=12)
    add("--seed", type=int, default=0, help="of the first market")
    add("--jobs", type=int, default=4)
    arguments = parser.parse_args()
    print(f"{'mean / worst':20}{''.join(f'{name:>15}' for name in Cost._fields[:-1])} stale")
    seeds = range(arguments.seed, arguments.seed + arguments.markets)
    with ProcessPoolExecutor(arguments.jobs) as pool:
        for homes in arguments.homes:
            groups, every = defaultdict(list), []
            for kind, costs in pool.map(partial(study, homes, arguments.intervals), seeds):
                every += costs
                for name, value in kind._asdict().items():
                    groups[f"  {name} {value}"] += costs
            for name, costs in ((f"{homes:,} homes", every), *sorted(groups.items())):
                print(f"{name:20}{describe(costs)}", flush=True)


if __name__ == "__main__":
    main()
