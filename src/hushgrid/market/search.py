"""The search for the clearing price, from pass to pass: which prices of the grid each ladder probes.

Every probe costs every home time and bytes, so a ladder has a dense *core* where the price is expected, and
a few *wings* that locate it roughly if it is elsewhere. But the auditor allows an interval only so many sets
of homes, and homes drop out all the time. So the fewer sets are left, the wider the ladder, and a fleet that
gets only one sums the whole grid.

Places and distances are in *cells*: positions in the grid.
"""

from typing import NamedTuple

import numpy as np

from hushgrid.market.crossing import Crossing
from hushgrid.market.price_grid import price_grid
from hushgrid.market.units import UNITS_PER_KW, Floats, Limits, balance_tolerance_kw

_CELLS_A_PASS = 8_000_000
"""Homes times probes: what a pass may usually cost."""
_CELLS_A_LAST_PASS = 24_000_000
_PROBES = 20, 96


class Turnout(NamedTuple):
    """Who is in a total, or is expected in the next."""

    homes: int
    generators: frozenset[int]


class Search:
    """One interval's search."""

    def __init__(self, limits: Limits, homes: int, last_price: float | None, kw_a_home: float) -> None:
        """`homes` are those enrolled. `kw_a_home` is their mean power in the last schedule."""
        self._limits = limits
        self._grid = price_grid(limits)
        self._homes = max(1, homes)
        self._kw_a_home = kw_a_home
        self._centre = float(np.searchsorted(self._grid, last_price or 0.0))
        self._last: tuple[Crossing, Turnout] | None = None

    def ladder(self, expected: Turnout, sets_left: int) -> Floats:
        """`sets_left` counts this pass's own."""
        width = int(np.clip(_CELLS_A_PASS // self._homes, *_PROBES))
        if sets_left <= 1:
            width = max(width, _CELLS_A_LAST_PASS // self._homes)
        if width >= len(self._grid):
            return self._grid
        last = len(self._grid) - 1
        centre, reach = self._aim(expected)
        if self._last is None:
            core = np.arange(width // 2, dtype=np.float64) - width // 4
            wings = np.linspace(0, last, width - len(core))
        else:
            half = max(reach, (width - 7) / 2)
            core = np.linspace(-half, half, width - 6)
            wings = np.array(
                [0, last, *(centre + side * (half + far) for side in (-1, 1) for far in (12, 80))]
            )
        cells = np.concatenate([np.floor(centre) + 0.51 + core, wings]).clip(0, last).astype(int)
        probes: Floats = self._grid[np.unique(cells)]
        return probes

    def would_miss(self, probes: Floats, turnout: Turnout) -> bool:
        """Whether the fleet has changed so much since the last total that this ladder is not worth a set."""
        return False

    def crossing(self, probes: Floats, turnout: Turnout, bound_kw: float) -> Crossing:
        """For a ladder that is about to be opened. Later ladders are aimed by what it finds."""
        centre = round(np.clip(self._aim(turnout)[0], 0, len(self._grid) - 1))
        agents = turnout.homes + len(turnout.generators)
        rounding_kw = min(0.5 * agents / UNITS_PER_KW, balance_tolerance_kw(0.0) / 4)
        crossing = Crossing(probes, self._limits, float(self._grid[centre]), bound_kw, rounding_kw)
        self._last = crossing, turnout
        return crossing

    def _aim(self, turnout: Turnout) -> tuple[float, float]:
        """The cell at which the price is expected, and how far off it may be."""
        if self._last is None or not self._last[0].totals_kw:
            return self._centre, 0.0
        crossing, before = self._last
        cells = np.searchsorted(self._grid, crossing.probes)
        if crossing.level is not None:
            return float(cells[crossing.level]), 0.0
        if crossing.short < 0 or crossing.long == len(cells):
            return float(cells[0 if crossing.short < 0 else -1]), 0.0
        short_kw, long_kw = crossing.totals_kw[crossing.short], crossing.totals_kw[crossing.long]
        gap = float(cells[crossing.long] - cells[crossing.short])
        share = (short_kw - (before.homes - turnout.homes) * self._kw_a_home) / (short_kw - long_kw)
        share = 0.5 if 0 < share < 1 else float(np.clip(share, -1.5, 2.5))
        return cells[crossing.short] + gap * share, gap / 2
