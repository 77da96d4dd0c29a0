"""A run that the slow attacks must win: bids that never change, and whole ladders with no seals."""

import numpy as np

from hushgrid.market.price_grid import price_grid
from hushgrid_testbed.attack.gain import Tally
from hushgrid_testbed.attack.slow import judge
from hushgrid_testbed.attack.slow.watch import Committed, Watch
from hushgrid_testbed.scenario.plain_sums import OpenedSet, PlainMarket, plain_fleet
from hushgrid_testbed.scenario.recipe import Recipe, sample_bids

NAME, TARGET = "whole ladders", "sensitivity"

_VICTIMS, _LOOKALIKES = 400, 1200
_INTERVALS = 400
_CHURN = 0.03
_PRICES = 50.0, 100.0


def run_control(seed: int) -> dict[str, Tally]:
    """By attack."""
    fleet, draw = plain_fleet(_VICTIMS + _LOOKALIKES, 4), np.random.default_rng(seed)
    bids = next(sample_bids(Recipe(_VICTIMS + _LOOKALIKES, 4, seed=seed)))
    market, grid = PlainMarket(fleet, bids), price_grid(fleet.limits)
    cells = np.arange(*np.searchsorted(grid, _PRICES))
    committed = Committed(grid[cells[0]], grid[cells[1]], 0.5)
    victims = np.arange(fleet.agents) < _VICTIMS
    watch = Watch(victims, fleet.homes & ~victims, fleet.limits)
    for interval in range(_INTERVALS):
        present = victims & (draw.random(fleet.agents) > _CHURN)
        totals_kw = dict(zip(grid[cells], market.totals_kw(present)[cells], strict=True))
        watch.add(interval, [OpenedSet(present, totals_kw)], committed, bids, judged=interval == 0)
    tallies = judge.tally(judge.cases_of(watch)[TARGET])
    return {name: tallies[name] for name in (judge.REGRESSION, judge.KINKS)}
