"""Finding where one window's totals cross zero, by opening as few of its columns as possible.

Totals are demand less supply, so they fall as the price rises. It opens the probe at which the price is
expected, and then the one at which a straight line through the nearest totals crosses zero. Each is inside
the range that is still in doubt. On steps a line is a poor guide, so it never strays so far from the middle
that bisection could not finish in time (as in the ITP method). The other columns stay sealed.

The grid connection's bid is public, so the line is drawn through the fleet's totals, and its steps are added.
"""

from dataclasses import dataclass, replace
from typing import Literal

import numpy as np

from hushgrid.market.bracket import Bracket, bracket_at, bracket_between
from hushgrid.market.connection import GridBid, curve_kw
from hushgrid.market.fixed_search import next_cell
from hushgrid.market.price_grid import price_grid
from hushgrid.market.units import Floats, Limits

_SPARE_OPENINGS = 2
"""How many more than bisection a ladder may take."""
_SPARE_IF_NEAR = 6
"""The same, while the price seems near. With two, a small move can force an opening far away."""
_FLATTEST_KW_A_CELL = 1e-9


@dataclass(frozen=True)
class Imbalance:
    reason: Literal["shortage", "surplus"]
    imbalance_kw: float


def likeliest_cell(cell: float, fleet_kw: float, kw_a_cell: float, grid_kw: Floats) -> float:
    """Where the market balances, if the fleet's total is `fleet_kw` at `cell` and falls in a line."""
    cells = np.arange(len(grid_kw))
    totals_kw = fleet_kw - max(kw_a_cell, _FLATTEST_KW_A_CELL) * (cells - cell) + grid_kw
    return float(np.interp(0.0, -totals_kw, cells))


class Crossing:
    """A *rung* is a probe's position in the window, and a *cell* is its position in the grid."""

    def __init__(
        self,
        probes: Floats,
        limits: Limits,
        expected_cell: int,
        kw_a_cell: float,
        bound_kw: float,
        near_cells: int = 0,
        grid: GridBid | None = None,
    ) -> None:
        """Totals are expected to fall by `kw_a_cell`, through zero at `expected_cell`.

        Each is right to `bound_kw`, so a smaller one counts as zero.
        Within `near_cells` of `expected_cell`, the line is followed for longer.
        """
        self.probes = probes
        self.cells = np.searchsorted(price_grid(limits), probes)
        self.totals_kw: dict[int, float] = {}
        """The fleet's, by rung, in the order opened."""
        self._grid_kw = curve_kw(grid, limits)
        self.short = -1
        """The highest rung at which demand is known to exceed supply."""
        self.long = len(probes)
        """The lowest at which supply is known to exceed demand."""
        self.level: int | None = None
        """A rung whose total is zero, as far as the bound can tell."""
        self._limits = limits
        self._expected_cell = expected_cell
        self._kw_a_cell = kw_a_cell
        self._bound_kw = bound_kw
        self._near_cells = near_cells

    @property
    def is_bracketed(self) -> bool:
        return self.short >= 0 and self.long < len(self.probes)

    def next_price(self, openings_left: int, fixed_from: float | None = None) -> float | None:
        """Returns the price to open next, or None once this ladder has no more to tell.

        With `fixed_from`, it makes the fixed search from that price. Its ladder must then be the whole grid.
        """
        unknown = self.long - self.short - 1
        if self.level is not None or unknown <= 0 or openings_left <= 0:
            return None
        if fixed_from is not None:
            start, cells = int(np.searchsorted(self.probes, fixed_from)), len(self.probes)
            return float(self.probes[next_cell(start, self.short, self.long, cells, openings_left)])
        likeliest = self._likeliest_cell()
        is_near = abs(likeliest - self._expected_cell) < self._near_cells
        spare = _SPARE_IF_NEAR if is_near else _SPARE_OPENINGS
        allowance = len(self.probes).bit_length() + spare - len(self.totals_kw)
        openings = min(openings_left, max(allowance, unknown.bit_length()))
        # The openings after this one must be able to bisect whichever side is left. If none could, gamble.
        reach = 2 ** (openings - 1) if openings >= unknown.bit_length() else unknown
        lowest = max(self.short + 1, self.long - reach)
        highest = min(self.long - 1, self.short + reach)
        return float(self.probes[lowest + np.argmin(np.abs(self.cells[lowest : highest + 1] - likeliest))])

    def opened(self, price: float, total_kw: float) -> None:
        rung = int(np.searchsorted(self.probes, price))
        self.totals_kw[rung] = total_kw
        total_kw = self._market_kw(rung)
        if abs(total_kw) <= self._bound_kw:
            self.level = rung
        elif total_kw > 0:
            self.short = max(self.short, rung)
        else:
            self.long = min(self.long, rung)

    def finding(self) -> Bracket | Imbalance | None:
        """What the totals opened so far prove. None if that is not an answer. A bracket has the fleet's."""
        floor, cap = self._limits
        if self.level is not None:
            return bracket_at(float(self.probes[self.level]), self.totals_kw[self.level], self._limits)
        if self.short >= 0 and self.probes[self.short] > cap:
            return Imbalance("shortage", self._market_kw(self.short))
        if self.long < len(self.probes) and self.probes[self.long] < floor:
            return Imbalance("surplus", self._market_kw(self.long))
        if not self.is_bracketed:
            return None
        low, high = self.probes[[self.short, self.long]].tolist()
        found = bracket_between(
            low, high, self._market_kw(self.short), self._market_kw(self.long), self._limits
        )
        if found is None:
            return None
        return replace(found, total_lo_kw=self.totals_kw[self.short], total_hi_kw=self.totals_kw[self.long])

    def total_kw(self, price: float) -> float | None:
        """Returns the fleet's, if that price has been opened."""
        return self.totals_kw.get(int(np.searchsorted(self.probes, price)))

    def with_grid_kw(self, price: float, fleet_kw: float) -> float:
        return fleet_kw + float(self._grid_kw[self.cells[np.searchsorted(self.probes, price)]])

    def _market_kw(self, rung: int) -> float:
        return self.with_grid_kw(self.probes[rung], self.totals_kw[rung])

    def _likeliest_cell(self) -> float:
        if not self.totals_kw:
            return self._expected_cell
        rungs = [self.short, self.long] if self.is_bracketed else list(self.totals_kw)[-2:]
        cells = self.cells[rungs].tolist()
        totals_kw = [self.totals_kw[rung] for rung in rungs]
        kw_a_cell = self._kw_a_cell
        if len(rungs) == 2:
            kw_a_cell = (totals_kw[0] - totals_kw[1]) / (cells[1] - cells[0])
        return likeliest_cell(cells[-1], totals_kw[-1], kw_a_cell, self._grid_kw)
