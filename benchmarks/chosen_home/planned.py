"""Whether a forecast or a fee leaves more homes *alone* at some price, with no trick at all. See `drift`.

    .venv/bin/python -m benchmarks.chosen_home.planned [HOMES]      5,000 homes take three minutes

The town plays three days. On the last, every hour, it counts the homes that respond between two neighbouring
prices of the grid where no other home does.
"""

import sys

import numpy as np

from benchmarks.closed_loop.controls import WithoutForecast, play_centrally
from benchmarks.closed_loop.day import PRICE_CAP, PRICE_FLOOR, Day
from benchmarks.closed_loop.street import Street
from hushgrid.market.bids import Bids
from hushgrid.market.outlook import HOUR
from hushgrid.market.price_grid import price_grid
from hushgrid.market.rewriting import under_terms
from hushgrid.market.terms import HomeTerms
from hushgrid.market.units import Index

_LIMITS = PRICE_FLOOR, PRICE_CAP


def homes_alone(bids: Bids, homes: int) -> int:
    bids = bids.select((bids.agent < homes) & (bids.p_max_kw > bids.p_min_kw + 1e-6))
    grid = price_grid(_LIMITS)
    first, last = np.searchsorted(grid, bids.price_lo), np.searchsorted(grid, bids.price_hi)
    responding = (np.unique(bids.agent[(first <= step) & (step <= last)]) for step in range(len(grid)))
    return len({int(agents[0]) for agents in responding if len(agents) == 1})


def counts(day: Day, kind: type[Street], fee: float) -> list[int]:
    found = []

    class Counted(kind):
        def bids(self, interval: int, agents: Index) -> Bids:
            self.terms = HomeTerms(fee=fee)
            bids = under_terms(super().bids(interval, agents), self.terms, agents[day.homes :], _LIMITS)
            if interval % HOUR == 0:
                found.append(homes_alone(bids, day.homes))
            return bids

    play_centrally(day, Counted, 3)
    return found[-24:]


def main() -> None:
    day = Day(homes=int(sys.argv[1]) if len(sys.argv) > 1 else 5000)
    print(f"Of {day.homes:,} homes:\n\n| forecast | fee | alone, mean | worst hour |\n|---|---:|---:|---:|")
    for kind, fee in (WithoutForecast, 0.0), (Street, 0.0), (Street, 150.0):
        found = counts(day, kind, fee)
        print(f"| {'yes' if kind is Street else 'no'} | {fee:g} | {np.mean(found):.1f} | {max(found)} |")


if __name__ == "__main__":
    main()
