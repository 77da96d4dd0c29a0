"""The search for the clearing price, from pass to pass: which prices of the grid each ladder probes.

Every probe costs every home time and bytes, so the cheapest search is three short ladders, each of which
splits a gap of the one before. But the auditor allows an interval only so many sets of homes, and each pass
needs one, because homes drop out all the time. So a fleet with few sets takes longer ladders, and keeps one
set in hand. The last ladder is as long as memory allows, which for a small fleet is the whole grid.

Places and distances are in *cells*: positions in the grid. journal/price-search.md measures each width.
"""

import numpy as np

from hushgrid.market.crossing import Crossing
from hushgrid.market.forecast import Forecast, Span, Turnout
from hushgrid.market.price_grid import price_grid
from hushgrid.market.units import UNITS_PER_KW, Floats, Ints, Limits, balance_tolerance_kw

__all__ = ["Search", "Turnout"]

_HOME_PROBES_A_PASS = 25_000_000
"""Homes times probes: about 9 GB."""
_ALWAYS_AFFORDABLE = 30
"""Probes, however large the fleet."""
_LONGEST_IF_LOCATED = 640
"""Probes, if there are sets enough to locate the price first, and no ladder has had to be dropped."""
_LAST_OPENINGS = 7
"""With no more than these, a pass is the last, whatever sets are left."""
_FIRST_LADDER = {2: (64, 1), 3: (8, 40), 4: (8, 48), 5: (2, 12)}
"""By the passes left: so many neighbouring cells at the last price, and so many steps across the grid."""
_STEPS = 14
"""Across a span that is too wide to probe at every cell."""
_WORTH_EVERY_CELL = 50
"""Up to this span, probing every cell costs less than another pass."""
_MARGIN = 1
_FIRST_LOSS = 0.01
"""The share of the homes that is taken to drop out in a pass, until that has been seen."""
_LIKELY_LOSS, _MOST_LOSS = 1.35, 2.0
"""The homes that will drop out in the next pass, over those that did in the last."""
_AIMED_AHEAD = 30
"""Probes, around where a drifting price will be."""
_OFF_CENTRE = 0.4
"""The share of its length by which a ladder may lean towards where the price is drifting."""
_WORTH_A_SET = 0.75
"""The share of the last ladder that must be well aimed, if it can't cover the whole forecast."""
_KW_A_HOME_A_CELL = 0.007
"""How steep a fleet's curve is taken to be until it has been seen."""
_NEAR_CELLS = 16
"""If the only ladder is the whole grid, it has openings to spare for staying so near the last price."""


class Search:
    """One interval's search."""

    def __init__(
        self, limits: Limits, homes: int, last_price: float | None, kw_a_home: float, fall_kw: float = 0.0
    ) -> None:
        """`homes` are those enrolled. `kw_a_home` is their mean power in the last schedule, or zero.

        `fall_kw` is the difference between the last record's two totals, or zero.
        """
        self._limits = limits
        self._grid = price_grid(limits)
        self._end = len(self._grid) - 1
        self._kw_a_home = kw_a_home
        self._fall_kw = fall_kw
        self._last_cell = min(int(np.searchsorted(self._grid, last_price or 0.0)), self._end)
        self._passes: list[tuple[Crossing, Turnout]] = []
        self._is_last = False
        self._most_probes = len(self._grid)
        self._expected: Turnout | None = None
        """Not in the first pass, which also lacks the homes that were away all along."""
        self._lost = _FIRST_LOSS * homes
        """How many more homes than expected the last pass lacked."""

    def ladder(self, expected: Turnout, sets_left: int, openings_left: int) -> Floats:
        """Both counts include what this pass will use."""
        passes_left = sets_left if openings_left > _LAST_OPENINGS else 1
        self._is_last = passes_left <= 1
        if sets_left > 2:
            self._most_probes = _LONGEST_IF_LOCATED
        useful = min(2**openings_left - 1, self._most_probes)
        longest = max(_ALWAYS_AFFORDABLE, min(_HOME_PROBES_A_PASS // max(1, expected.homes), useful))
        if forecast := self._forecast():
            self._expected = expected
            cells = self._later_ladder(forecast, expected, passes_left, longest)
        elif self._is_last:
            cells = self._around(self._last_cell, longest)
        else:
            cells = self._first_ladder(passes_left)
        probes: Floats = self._grid[np.unique(cells)]
        return probes

    def would_miss(self, probes: Floats, turnout: Turnout) -> bool:
        """Whether the fleet has changed so much that the last set is better spent on another ladder.

        An earlier ladder is always worth opening, since even a miss shows where to look.
        """
        self._count_loss(turnout)
        forecast = self._forecast()
        if forecast is None or not self._is_last:
            return False
        span = forecast.span(turnout)
        covered = np.isin(probes, self._grid[span.low : span.high + 1]).sum()
        if covered >= min(span.width, _WORTH_A_SET * len(probes)):
            return False
        self._most_probes = len(self._grid)
        return True

    def crossing(self, probes: Floats, turnout: Turnout, bound_kw: float) -> Crossing:
        """For a ladder that is about to be opened. Later ladders are aimed by what it finds."""
        self._count_loss(turnout)
        forecast = self._forecast()
        cell = forecast.cell(turnout) if forecast else self._last_cell
        kw_a_cell = forecast.kw_a_cell(cell) if forecast else _KW_A_HOME_A_CELL * turnout.homes
        near_cells = 0
        if forecast is None and len(probes) == len(self._grid):
            # A small fleet's totals tell most about its homes, and more the further they are from the price.
            kw_a_cell = self._fall_kw or kw_a_cell
            near_cells = _NEAR_CELLS
        agents = turnout.homes + len(turnout.generators)
        rounding_kw = min(0.5 * agents / UNITS_PER_KW, balance_tolerance_kw(0.0) / 4)
        crossing = Crossing(probes, self._limits, cell, kw_a_cell, bound_kw, rounding_kw, near_cells)
        self._passes.append((crossing, turnout))
        return crossing

    def _count_loss(self, turnout: Turnout) -> None:
        if self._expected:
            self._lost = max(0, self._expected.homes - turnout.homes)

    def _forecast(self) -> Forecast | None:
        opened = [(crossing, turnout) for crossing, turnout in self._passes if crossing.totals_kw]
        return Forecast(opened, len(self._grid), self._kw_a_home) if opened else None

    def _first_ladder(self, passes_left: int) -> Ints:
        neighbours, steps = _FIRST_LADDER[min(passes_left, max(_FIRST_LADDER))]
        core = self._around(self._last_cell, neighbours)
        sides = Span(0, core[0]), Span(core[-1], self._end)
        return np.concatenate(
            [core, *(_across(side, round(steps * side.width / self._end)) for side in sides)]
        )

    def _later_ladder(self, forecast: Forecast, expected: Turnout, passes_left: int, longest: int) -> Ints:
        now = forecast.span(expected)
        drifted = forecast.span(expected.less(_MOST_LOSS * self._lost))
        low = max(min(now.low, drifted.low) - _MARGIN, 0)
        high = min(max(now.high, drifted.high) + _MARGIN, self._end)
        span = Span(low, high)
        if passes_left > 2 and now.width > _WORTH_EVERY_CELL:
            return _across(span, _STEPS)
        wings = self._wings(longest) if passes_left == 2 else np.empty(0, np.int64)
        room = longest - len(wings)
        if passes_left > 1 and (span.width <= room or now.width > room):
            return np.concatenate([_across(span, room - 1), wings])
        if passes_left > 2 and not forecast.after_a_miss:
            # The price is drifting fast. A long pass would only give it time to drift further, so aim ahead.
            ahead = forecast.cell(expected.less(_LIKELY_LOSS * self._lost))
            return self._around(ahead, min(_AIMED_AHEAD, room))
        # The drift may have stopped, so keep the present price on the ladder.
        cell, lean = forecast.cell(expected), int(_OFF_CENTRE * room)
        centre = int(np.clip((low + high) // 2, cell - lean, cell + lean))
        return np.concatenate([self._around(centre, room), wings])

    def _wings(self, longest: int) -> Ints:
        """Wherever the price is, these place it so closely that the last ladder can cover it twice over."""
        steps = min(2 * self._end // longest, longest // 4)
        return _across(Span(0, self._end), steps)

    def _around(self, cell: int, count: int) -> Ints:
        first = max(0, min(cell - count // 2, self._end + 1 - count))
        return np.arange(first, min(first + count, self._end + 1))


def _across(span: Span, steps: int) -> Ints:
    """Evenly, with both ends."""
    return np.linspace(span.low, span.high, max(1, steps) + 1).round().astype(np.int64)
