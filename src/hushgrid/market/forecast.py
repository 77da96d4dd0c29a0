"""Where the clearing price will be in the next pass, judging by the totals that earlier ones opened.

Agents that drop out shift the fleet's curve far more than they bend it. So the curve is pieced together from
every total opened so far, and then shifted by what the missing agents are likely to have bid.
It is only a guess, which aims a ladder. No answer rests on it.
"""

from typing import NamedTuple

import numpy as np

from hushgrid.market.crossing import Crossing
from hushgrid.market.units import Floats

_DOUBT_KW = 0.3
"""How far off the mean power of a home may be."""
_SPREAD_KW = 6.0
"""About three standard deviations of one home's power."""
_LIKELY_KW = -2.0, 5.0
"""The mean power of a home is between these."""
_GENERATOR_SHARES = 2.0
"""A generator may be as large as so many average ones."""
_LEARN = 1
_MISS = 4
_OWN = 1


class Turnout(NamedTuple):
    """Who is in a total, or is expected in the next."""

    homes: int
    generators: frozenset[int]


class Span(NamedTuple):
    """Of cells, with both ends."""

    low: int
    high: int

    @property
    def width(self) -> int:
        return self.high - self.low + 1


class Forecast:
    def __init__(self, passes: list[tuple[Crossing, Turnout]], grid_size: int, kw_a_home: float) -> None:
        """Each of `passes` has at least one total. `kw_a_home` is zero if there has been no schedule."""
        self._crossing, self._turnout = passes[0]
        self._kw_a_home = kw_a_home
        self._curve_kw = _pieced_together(self._crossing, np.zeros(grid_size))
        for crossing, turnout in passes[1:]:
            curve_kw = _pieced_together(crossing, self._curve_kw)
            lost = self._turnout.homes - turnout.homes
            if (
                (_LEARN == 2 or (_LEARN and not kw_a_home))
                and lost
                and turnout.generators == self._turnout.generators
            ):
                cell = crossing.cells[list(crossing.totals_kw)[-1]]
                self._kw_a_home = float(np.clip((self._curve_kw[cell] - curve_kw[cell]) / lost, *_LIKELY_KW))
            self._crossing, self._turnout, self._curve_kw = crossing, turnout, curve_kw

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
        doubt_kw = _DOUBT_KW * abs(lost) + _SPREAD_KW * abs(lost) ** 0.5
        average_kw = before.homes * max(abs(self._kw_a_home), 1.0) / max(1, len(before.generators))
        came_kw = _GENERATOR_SHARES * average_kw * len(turnout.generators - before.generators)
        went_kw = _GENERATOR_SHARES * average_kw * len(before.generators - turnout.generators)
        shift_kw = lost * self._kw_a_home
        last = self._last_span()
        moves = [
            self._cell_at(kw) - self._cell_at(0.0)
            for kw in (shift_kw + doubt_kw + came_kw, shift_kw - doubt_kw - went_kw)
        ]
        return Span(*np.clip(np.add(last, moves), 0, len(self._curve_kw) - 1).tolist())

    def _last_span(self) -> Span:
        """Where it was in the last pass. If that was off the ladder, allow twice the distance that it seems."""
        crossing, cells = self._crossing, self._crossing.cells
        if crossing.level is not None:
            return Span(cells[crossing.level], cells[crossing.level])
        if crossing.short < 0:
            return Span(2 * self._cell_at(0.0) - cells[crossing.long] - _MISS, cells[crossing.long])
        if crossing.long == len(cells):
            return Span(cells[crossing.short], 2 * self._cell_at(0.0) - cells[crossing.short] + _MISS)
        return Span(cells[crossing.short], cells[crossing.long])

    def _cell_at(self, total_kw: float) -> int:
        return min(int(np.count_nonzero(self._curve_kw > total_kw)), len(self._curve_kw) - 1)


def _pieced_together(crossing: Crossing, earlier_kw: Floats) -> Floats:
    """By cell: straight lines between the new totals, and beyond them the earlier curve's shape."""
    rungs = sorted(crossing.totals_kw)
    cells = crossing.cells[rungs]
    totals_kw = [crossing.totals_kw[rung] for rung in rungs]
    every = np.arange(len(earlier_kw))
    if not earlier_kw.any() or (_OWN and len(rungs) > 1 and totals_kw[0] * totals_kw[-1] > 0):
        earlier_kw = every * (totals_kw[-1] - totals_kw[0]) / max(1, cells[-1] - cells[0])
    beyond_kw = earlier_kw - earlier_kw[every.clip(cells[0], cells[-1])]
    curve_kw: Floats = np.interp(every, cells, totals_kw) + beyond_kw
    return curve_kw
