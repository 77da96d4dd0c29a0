"""Runs that the slow attacks must win: bids that never change, and totals that no rule would allow."""

from collections.abc import Iterator
from unittest.mock import patch

import numpy as np

from hushgrid.market import search
from hushgrid.market.price_grid import price_grid
from hushgrid_testbed.attack.gain import Tally
from hushgrid_testbed.attack.slow import judge
from hushgrid_testbed.attack.slow.watch import Committed, Watch
from hushgrid_testbed.scenario.plain_sums import OpenedSet, PlainMarket, plain_fleet
from hushgrid_testbed.scenario.recipe import Recipe, sample_bids

TARGET = "sensitivity"
WHOLE_LADDERS, UNBLURRED_LOOKS = "whole ladders", "looks with no blur"

_WINNERS = {WHOLE_LADDERS: (judge.REGRESSION, judge.KINKS), UNBLURRED_LOOKS: (judge.LOOKS,)}
_VICTIMS, _LOOKALIKES = 400, 1200
_INTERVALS = 400
_CHURN = 0.03
_PRICES = 50.0, 100.0


def run_controls(seed: int) -> Iterator[tuple[str, str, Tally]]:
    """Yields each control's name, an attack that must win it, and how that did."""
    for name, winners in _WINNERS.items():
        with patch.object(search, "blur_kw", lambda _: 0.0):
            tallies = judge.tally(judge.cases_of(_watched(name, seed))[TARGET])
        yield from ((name, attack, tallies[attack]) for attack in winners)


def _watched(name: str, seed: int) -> Watch:
    """Where looks are the leak, only they ever lack a home."""
    fleet, draw = plain_fleet(_VICTIMS + _LOOKALIKES, 4), np.random.default_rng(seed)
    bids = next(sample_bids(Recipe(_VICTIMS + _LOOKALIKES, 4, seed=seed)))
    market, grid = PlainMarket(fleet, bids), price_grid(fleet.limits)
    cells = np.arange(*np.searchsorted(grid, _PRICES))
    committed = Committed(grid[cells[0]], grid[cells[1]], 0.5)
    victims = np.arange(fleet.agents) < _VICTIMS
    watch = Watch(victims, fleet.homes & ~victims, fleet.limits)

    def totals_kw(agents: np.ndarray, at: np.ndarray) -> dict[float, float]:
        return dict(zip(grid[at], market.totals_kw(agents)[at], strict=True))

    for interval in range(_INTERVALS):
        present = victims & (draw.random(fleet.agents) > _CHURN)
        if name == WHOLE_LADDERS:
            watch.add(
                interval, [OpenedSet(present, totals_kw(present, cells))], committed, bids, interval == 0
            )
        else:
            looked = OpenedSet(present, {}, totals_kw(present, cells[[0, -1]]))
            watch.add_look(interval, looked, int(present.sum()), fleet.homes, bids)
    if name == UNBLURRED_LOOKS:
        watch.add(
            0, [OpenedSet(victims, totals_kw(victims, cells[[0, 1, -1]]))], committed, bids, judged=True
        )
    return watch
