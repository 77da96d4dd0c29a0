"""Where the clearing price will be in the next pass, judging by the totals that earlier ones opened.

Agents that drop out shift the fleet's curve far more than they bend it. So the curve is pieced together from
every total opened so far, and then shifted by what the missing agents are likely to have bid.
It is only a guess, which aims a ladder. No answer rests on it.
"""

from typing import NamedTuple

import numpy as np

from hushgrid.market.crossing import Crossing
from hushgrid.market.units import Floats

_DOUBT_KW = 0.5
"""How far off the mean power of the missing homes may be."""
_PLAUSIBLE_KW = -2.0, 5.0
"""The mean power of a home."""
_LEAST_SUPPLY_KW = 1.0
"""For each home, in sizing a generator."""
_GENERATOR_SHARES = 2.0
"""A generator may be as large as so many average ones."""
_BEYOND_A_MISS = 36
"""Cells. After a miss, the next step of a staircase may be so far off."""


class Turnout(NamedTuple):
    """Who is in a total, or is expected in the next."""

    homes: int
    generators: frozenset[int]

    def less(self, homes: float) -> "Turnout":
        return Turnout(self.homes - round(homes), self.generators)


class Span(NamedTuple):
    """Of cells, with both ends."""

    low: int
    high: int

    @property
    def width(self) -> int:
        return self.high - self.low + 1


class Forecast:
    def __init__(self, passes: list[tuple[Crossing, Turnout]], grid_size: int, kw_a_home: float) -> None:
        """Each pass has at least one total. If `kw_a_home` is zero, it is learned from the curve's moves."""
        self._crossing, self._turnout = passes[0]
        self._kw_a_home = kw_a_home
        self._curve_kw = _pieced_together(self._crossing, np.zeros(grid_size))
        for crossing, turnout in passes[1:]:
            lost = self._turnout.homes - turnout.homes
            if not kw_a_home and lost and turnout.generators == self._turnout.generators:
                rung, total_kw = list(crossing.totals_kw.items())[-1]
                fall_kw = self._curve_kw[crossing.cells[rung]] - total_kw
                self._kw_a_home = float(np.clip(fall_kw / lost, *_PLAUSIBLE_KW))
            if self.after_a_miss and not crossing.is_bracketed and len(crossing.totals_kw) > 1:
                self._curve_kw = np.zeros(grid_size)  # it has led to two misses in a row
            self._crossing, self._turnout = crossing, turnout
            self._curve_kw = _pieced_together(crossing, self._curve_kw)

    @property
    def after_a_miss(self) -> bool:
        """Whether the price was off the last ladder."""
        return not self._crossing.is_bracketed

    def cell(self, turnout: Turnout) -> int:
        """The best guess."""
        return self._cell_at((self._turnout.homes - turnout.homes) * self._kw_a_home)

    def kw_a_cell(self, cell: int) -> float:
        """How steeply the curve falls there."""
        return float(-np.gradient(self._curve_kw)[cell])

    def span(self, turnout: Turnout) -> Span:
        """Where the price very likely is."""
        before = self._turnout
        lost = before.homes - turnout.homes
        supply_kw = before.homes * max(abs(self._kw_a_home), _LEAST_SUPPLY_KW)
        generator_kw = _GENERATOR_SHARES * supply_kw / max(1, len(before.generators))
        came, went = len(turnout.generators - before.generators), len(before.generators - turnout.generators)
        most_fall_kw = lost * self._kw_a_home + abs(lost) * _DOUBT_KW + came * generator_kw
        least_fall_kw = lost * self._kw_a_home - abs(lost) * _DOUBT_KW - went * generator_kw
        last, cell = self._last_span(), self._cell_at(0.0)
        low = last.low + self._cell_at(most_fall_kw) - cell
        high = last.high + self._cell_at(least_fall_kw) - cell
        return Span(*np.clip([low, high], 0, len(self._curve_kw) - 1).tolist())

    def _last_span(self) -> Span:
        """Where it was in the last pass. If off the ladder, it may be twice as far off as it seems."""
        crossing, cells = self._crossing, self._crossing.cells.tolist()
        if crossing.level is not None:
            return Span(cells[crossing.level], cells[crossing.level])
        if crossing.short < 0:
            high = cells[crossing.long]
            return Span(2 * self._cell_at(0.0) - high - _BEYOND_A_MISS, high)
        low = cells[crossing.short]
        if crossing.long == len(cells):
            return Span(low, 2 * self._cell_at(0.0) - low + _BEYOND_A_MISS)
        return Span(low, cells[crossing.long])

    def _cell_at(self, total_kw: float) -> int:
        return min(int(np.count_nonzero(self._curve_kw > total_kw)), len(self._curve_kw) - 1)


def _pieced_together(crossing: Crossing, earlier_kw: Floats) -> Floats:
    """By cell: straight lines between the new totals, and beyond them the earlier curve's shape.

    If that is all zeros, the new totals' own slope goes on instead.
    """
    rungs = sorted(crossing.totals_kw)
    cells = crossing.cells[rungs]
    totals_kw = [crossing.totals_kw[rung] for rung in rungs]
    every = np.arange(len(earlier_kw))
    if len(rungs) > 1 and not earlier_kw.any():
        earlier_kw = every * (totals_kw[-1] - totals_kw[0]) / (cells[-1] - cells[0])
    beyond_kw = earlier_kw - earlier_kw[every.clip(cells[0], cells[-1])]
    curve_kw: Floats = np.interp(every, cells, totals_kw) + beyond_kw
    return curve_kw
