"""How many passes and columns the price search needs over a day, with the cluster taken out of it.

Totals are the fleet's true curve, less the homes that have crashed so far, plus scouting noise where due.
"""

import argparse

import numpy as np
from hushgrid.market.ladder import Search, to_cells, to_prices

from hushgrid.consensus.masks import COMMON_KW, OWN_KW, scouting_spread_kw
from hushgrid.market.bids import Bids
from hushgrid.market.bracket import Bracket
from hushgrid.market.units import Floats
from hushgrid_testbed.scenario.recipe import Recipe, sample_bids

FLOOR, CAP, CHURN = -1000.0, 17500.0, 0.02
GRID = to_prices(np.linspace(to_cells(FLOOR) - 1, to_cells(CAP) + 1, 20_000))


def curve_kw(bids: Bids) -> Floats:
    """Total power on the grid, with each row's fall spread over the grid points that it spans."""
    first, last = (np.searchsorted(GRID, price) for price in (bids.price_lo, bids.price_hi))
    slope = (bids.p_max_kw - bids.p_min_kw) / (last + 1 - first)
    bends = np.bincount(first, slope, len(GRID) + 2) - np.bincount(last + 1, slope, len(GRID) + 2)
    return bids.p_max_kw.sum() - bends.cumsum().cumsum()[: len(GRID)]


def search(homes: int, curves: tuple[Floats, Floats], last_price: float | None, draw: np.random.Generator):
    finder, ladders = Search(FLOOR, CAP, homes, last_price), []
    while True:
        ladders.append(ladder := finder.ladder(len(ladders) + 1))
        crashed = CHURN * min(1.0, len(ladders) / 2)
        homes_kw, generators_kw = (np.interp(ladder.probes, GRID, curve) for curve in curves)
        totals_kw = homes_kw * (1 - crashed) + generators_kw
        if ladder.exact:
            if found := finder.totalled(ladder, totals_kw, 0.0, 1e-6):
                return found.price if isinstance(found, Bracket) else last_price, ladders
            continue
        noise_kw = (COMMON_KW * draw.normal() + OWN_KW * draw.normal(size=len(totals_kw))) * (
            homes / 3
        ) ** 0.5
        drift_kw = np.abs(homes_kw[len(homes_kw) // 2]) * (0.004 + crashed)
        finder.scouted(ladder, totals_kw + noise_kw, scouting_spread_kw(homes), drift_kw)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("homes", type=int, nargs="+")
    parser.add_argument("--intervals", type=int, default=288)
    parser.add_argument("--draws", type=int, default=10, help="of the noise, for each interval")
    arguments = parser.parse_args()
    for homes in arguments.homes:
        draw, price, searches = np.random.default_rng(1), None, []
        for bids in sample_bids(Recipe(homes, intervals=arguments.intervals, seed=2, price_jumps=True)):
            curves = curve_kw(bids.select(bids.agent < homes)), curve_kw(bids.select(bids.agent >= homes))
            results = [search(homes, curves, price, draw) for _ in range(arguments.draws)]
            price, searches = results[0][0], searches + [ladders for _, ladders in results]
        columns = [sum(len(ladder.probes) for ladder in ladders) for ladders in searches]
        again = np.mean([sum(ladder.exact for ladder in ladders) > 1 for ladders in searches])
        print(
            f"{homes:,} homes: passes {np.bincount([len(ladders) for ladders in searches]).tolist()}, "
            f"columns mean {np.mean(columns):.0f}, p99 {np.percentile(columns, 99):.0f}, "
            f"most {max(columns)}, "
            f"a second exact pass in {again:.2%}"
        )


if __name__ == "__main__":
    main()
