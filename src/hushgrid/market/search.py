"""The search for the clearing price, from pass to pass: which prices of the grid each ladder probes.

Every probe costs every home time and bytes, so the cheapest search is three short ladders, each of which
splits a gap of the one before. But the auditor allows an interval only so many sets of homes, and each pass
needs one, because homes drop out all the time. So a fleet with few sets takes longer ladders, and keeps one
set in hand. That last one is as long as memory allows, which for a small fleet is the whole grid.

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
_SHORTEST_LONGEST = 30
"""However large the fleet, a ladder may be this long."""
_FIRST_LADDER = {2: (96, 1), 3: (16, 40), 4: (2, 12)}
"""By the sets left: so many neighbours at the last price, and so many steps across the grid."""
_STEPS = 14
"""Across a span that is too wide to probe at every cell."""
_WORTH_EVERY_CELL = 36
"""Up to this span, probing every cell costs less than another pass."""
_MARGIN = 1
_MARGIN2 = 3
_FIRST_LOSS = 0.02
"""The share of homes that may drop out before the second pass."""
_LOSS_GROWTH = 1.5
"""Later, as many may drop out as did before the last pass, times this."""
_KW_A_HOME_A_CELL = 0.007
"""How steep a fleet's curve is taken to be until it has been seen."""
_DROP = 1
_CAP = 1
_LASTO = 0
_WINGS = 2
_ANCHOR = 6
_COVER = 0.75


class Search:
    """One interval's search."""

    def __init__(self, limits: Limits, homes: int, last_price: float | None, kw_a_home: float) -> None:
        """`homes` are those enrolled. `kw_a_home` is their mean power in the last schedule."""
        self._limits = limits
        self._grid = price_grid(limits)
        self._end = len(self._grid) - 1
        self._homes = max(1, homes)
        self._kw_a_home = kw_a_home
        self._last_cell = min(int(np.searchsorted(self._grid, last_price or 0.0)), self._end)
        self._longest = max(_HOME_PROBES_A_PASS // self._homes, _SHORTEST_LONGEST)
        self._passes: list[tuple[Crossing, Turnout]] = []
        self._expected: Turnout | None = None
        self._sets_left = 0
        self._loss = _FIRST_LOSS * homes

    def ladder(self, expected: Turnout, sets_left: int, *, openings_left: int = 24) -> Floats:
        """`sets_left` counts this pass's own."""
        self._sets_left = sets_left
        self._longest = min(
            max(_HOME_PROBES_A_PASS // self._homes, _SHORTEST_LONGEST), 2**openings_left - 1 if _CAP else 9999
        )
        if openings_left <= _LASTO:
            self._sets_left = 1
        forecast = self._forecast()
        if forecast:
            self._expected = expected
            cells = self._later_ladder(forecast, expected)
        else:
            cells = self._first_ladder()
        probes: Floats = self._grid[np.unique(cells)]
        return probes

    def would_miss(self, probes: Floats, turnout: Turnout) -> bool:
        """Whether the fleet has changed so much since the last total that this ladder is not worth a set."""
        forecast = self._forecast()
        if forecast is None or self._expected is None or self._sets_left > _DROP:
            return False
        self._loss = _LOSS_GROWTH * max(0, self._expected.homes - turnout.homes)
        low, high = forecast.span(turnout)
        covered = min(high, self._core[-1]) - max(low, self._core[0]) + 1
        return bool(covered < min(high - low + 1, _COVER * self._longest))

    def crossing(self, probes: Floats, turnout: Turnout, bound_kw: float) -> Crossing:
        """For a ladder that is about to be opened. Later ladders are aimed by what it finds."""
        if self._expected:
            self._loss = _LOSS_GROWTH * max(0, self._expected.homes - turnout.homes)
        forecast = self._forecast()
        cell = forecast.cell(turnout) if forecast else self._last_cell
        kw_a_cell = forecast.kw_a_cell(cell) if forecast else _KW_A_HOME_A_CELL * self._homes
        agents = turnout.homes + len(turnout.generators)
        rounding_kw = min(0.5 * agents / UNITS_PER_KW, balance_tolerance_kw(0.0) / 4)
        crossing = Crossing(probes, self._limits, cell, kw_a_cell, bound_kw, rounding_kw)
        self._passes.append((crossing, turnout))
        return crossing

    def _forecast(self) -> Forecast | None:
        opened = [(crossing, turnout) for crossing, turnout in self._passes if crossing.totals_kw]
        return Forecast(opened, len(self._grid), self._kw_a_home) if opened else None

    def _first_ladder(self) -> Ints:
        if self._sets_left <= 1:
            return self._around(self._last_cell, self._longest)
        neighbours, steps = _FIRST_LADDER[min(self._sets_left, max(_FIRST_LADDER))]
        core = self._around(self._last_cell, neighbours)
        sides = Span(0, core[0]), Span(core[-1], self._end)
        wings = [_across(side, round(steps * side.width / self._end)) for side in sides]
        return np.concatenate([core, *wings])

    def _later_ladder(self, forecast: Forecast, expected: Turnout) -> Ints:
        thinned = expected._replace(homes=expected.homes - round(self._loss))
        now, later = forecast.span(expected), forecast.span(thinned)
        margin = _MARGIN if self._sets_left > 2 else _MARGIN2
        span = Span(
            max(0, min(now.low, later.low) - margin), min(self._end, max(now.high, later.high) + margin)
        )
        wings = np.empty(0, int)
        room = self._longest
        if self._sets_left == 2 and self._longest <= self._end:
            wings = _across(
                Span(0, self._end), min(max(_WINGS, 2 * self._end // self._longest), self._longest // 4)
            )
            room -= len(wings)
        if self._sets_left > 2 and now.width > _WORTH_EVERY_CELL:
            core = _across(span, _STEPS)
        elif self._sets_left > 1 and (span.width <= room or now.width > room):
            core = _across(span, room - 1)
        else:
            cell, reach = forecast.cell(expected), room // 2 - _ANCHOR * room // 62
            core = self._around(np.clip((span.low + span.high) // 2, cell - reach, cell + reach), room)
        self._core = core
        return np.concatenate([core, wings])

    def _around(self, cell: int, count: int) -> Ints:
        first = max(0, min(cell - count // 2, self._end + 1 - count))
        return np.arange(first, min(first + count, self._end + 1))


def _across(span: Span, steps: int) -> Ints:
    return np.linspace(*span, max(1, steps) + 1).round().astype(np.int64)
