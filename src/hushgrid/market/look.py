"""Placing a large fleet's first window by a look: blurred totals of a sample, weighed up to the whole fleet.

The sample has the fleet's blur, which the weight magnifies, so the window is wider than a missed pass would
make it. Each request to the auditor is a round trip, so several prices are opened at once. The window is only
a guess: the pass still proves it. journal/design/the-look.md measures each constant.
"""

import math
from collections import deque
from collections.abc import Mapping
from typing import NamedTuple

import numpy as np

from hushgrid.market.connection import GridBid, curve_kw
from hushgrid.market.price_grid import price_grid
from hushgrid.market.search import Readings, Search, blur_kw, spread
from hushgrid.market.units import Floats, Limits

_REQUESTS = 2
_MARGIN = 0.9  # of the sample's weighed blur
_MARGIN_FOR_ERRORS = 5.4  # times their root mean square
_MARGIN_FOR_THE_PROOF = 2.0  # of the fleet's blur
_LOOKS_KEPT = 48
_TRUE_LOOKS_ASSUMED = 2
_MOST_ERROR = 2.0
"""Of the weighed blur. Nobody checks a look's totals, so a false one must not count for much."""


def ladder_of_a_look(search: Search, limits: Limits) -> Floats:
    """Returns the search's coarse probes. A reading at either end of the grid could move no window."""
    probes: Floats = price_grid(limits)[search.coarse_cells : -1 : search.coarse_cells]
    return probes


class _Look(NamedTuple):
    read_kw: Mapping[int, float]
    fleets_kw: Mapping[int, float]
    """Both are by cell. The passes that follow the look fill this one in."""
    blur_kw: float

    def error_kw(self) -> float:
        """Returns how much further it was from those passes than its blur can explain."""
        both = self.read_kw.keys() & self.fleets_kw.keys()
        off_kw = max((abs(self.read_kw[cell] - self.fleets_kw[cell]) for cell in both), default=0.0)
        return min(max(0.0, off_kw - self.blur_kw), _MOST_ERROR * self.blur_kw)


class PastLooks:
    """A leader's recent looks. If cells differ or a few homes are huge, they show that the sample is off."""

    def __init__(self) -> None:
        self._looks: deque[_Look] = deque(maxlen=_LOOKS_KEPT)

    def add(self, look: _Look) -> None:
        self._looks.append(look)

    def margin_kw(self) -> float:
        squares = sum(look.error_kw() ** 2 for look in self._looks)
        return _MARGIN_FOR_ERRORS * math.sqrt(squares / (len(self._looks) + _TRUE_LOOKS_ASSUMED))


class Placing:
    def __init__(
        self,
        search: Search,
        limits: Limits,
        homes: int,
        weight: float,
        past: PastLooks,
        connection: GridBid | None = None,
    ) -> None:
        """`homes` are those enrolled. Each home of the sample stands for `weight` homes."""
        self._search = search
        self._grid = price_grid(limits)
        self._cells = np.searchsorted(self._grid, ladder_of_a_look(search, limits))
        self._connection_kw = curve_kw(connection, limits)
        self._blur_kw = weight * blur_kw(homes)
        self._past = past
        for_the_sample_kw = math.hypot(_MARGIN * self._blur_kw, past.margin_kw())
        self._margin_kw = for_the_sample_kw + _MARGIN_FOR_THE_PROOF * blur_kw(homes)
        self._readings = Readings(len(self._grid) - 1)
        self._requests_left = _REQUESTS

    def next_prices(self, most: int) -> list[float]:
        """Returns those of the next request, if any can narrow the window. `most` may be opened in all."""
        if not self._requests_left:
            return []
        count = -(-(most - len(self._readings.kw)) // self._requests_left)
        self._requests_left -= 1
        cells = spread(self._readings.in_doubt(self._cells, self._margin_kw), count)
        prices: list[float] = self._grid[cells].tolist()
        return prices

    def opened(self, price: float, total_kw: float) -> None:
        """`total_kw` is the estimate for the whole fleet."""
        cell = int(np.searchsorted(self._grid, price))
        self._readings.kw[cell] = total_kw + float(self._connection_kw[cell])

    def move_the_window(self) -> None:
        self._search.move_by(self._readings, self._blur_kw, self._margin_kw)
        self._past.add(_Look(self._readings.kw, self._search.blurred_kw, self._blur_kw))
