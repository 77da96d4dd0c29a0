"""The search for the clearing price, from pass to pass: which prices of the grid each ladder probes.

Only one pass an interval may be opened exactly, so the search must first be sure that its ladder has the
price. A ladder is a *window* of neighbouring prices, and a few coarse probes across the whole grid. *Blurred*
totals at the window's two ends prove that supply meets demand inside it. If they do not, blurred totals at
the coarse probes place the next pass's window. That one will hardly miss, so its coarse probes thin out with
their distance from it. In a large fleet a `look` places the first window in the same way.

A pass costs by the host, and not by the home. So the ladder of a large fleet on few hosts is the whole grid,
and a window that misses costs it only more blurred totals.

Places and distances are in *cells*: positions in the grid.
journal/design/one-exact-set.md measures each width.
"""

import math
from typing import NamedTuple

import numpy as np

from hushgrid.market.connection import GridBid, curve_kw
from hushgrid.market.crossing import Crossing, likeliest_cell
from hushgrid.market.price_grid import price_grid
from hushgrid.market.units import Floats, Ints, Limits

_LEAST_BLUR_KW = 400.0
_BLUR_KW = 12.0  # times the square root of the enrolled homes
_LEAST_COARSE_CELLS, _MOST_COARSE_CELLS = 40, 64
"""Within these, coarse probes are as far apart as the first window reaches. A second window usually spans
one or two such gaps, so it is no longer than the first ladder, and needs no more memory."""
_LEAST_REACH = 8
_REACH_A_KW = 400  # cells on each side of the last price, for each kW of blur a home
_FEWEST_HOMES_FOR_A_WINDOW = 1000  # in a smaller fleet, the blur is most of all that can respond
_GRID_FROM_HOMES, _GRID_UP_TO_HOSTS, _HOMES_OF_A_LARGE_HOST = 25_000, 1250, 500
"""So many homes, on so few hosts or on large ones, sum the whole grid. See journal/design/large-hosts.md."""
_MARGIN = 4.0  # blurs: one for this reading, and the rest for the next pass's proof and for churn
_OPENINGS_FOR_A_PROOF = 2
_OPENINGS_AT_ONCE = 2  # after a miss. Each request is a round trip
_OPENINGS_TO_AIM = 5
_WIDE_CELLS = 128
_KW_A_HOME_A_CELL = 0.007
"""How steep a fleet's curve is taken to be until it has been seen."""
_NEAR_CELLS = 16
"""Exact totals tell more about homes the further they are from the price, so it lingers this near."""


def blur_kw(enrolled_homes: int) -> float:
    """A blurred total is within this of the truth."""
    return max(_LEAST_BLUR_KW, _BLUR_KW * math.sqrt(enrolled_homes))


class Window(NamedTuple):
    """Its first cell, and its last."""

    low: int
    high: int


class Readings:
    """Blurred totals, on a grid whose last cell is `end`."""

    def __init__(self, end: int) -> None:
        self.kw: dict[int, float] = {}
        """By cell, with the grid connection's power."""
        self._end = end

    def around(self, level_kw: float) -> tuple[int, int]:
        """The last cell that was seen above this level, and the next that was seen, or the grid's ends."""
        above = max((cell for cell, kw in self.kw.items() if kw > level_kw), default=0)
        below = min((cell for cell in self.kw if cell > above), default=self._end)
        return above, below

    def in_doubt(self, cells: Ints, margin_kw: float) -> Ints:
        """Returns those of the cells that could yet become an end of the `window`."""
        gaps = (self.around(sign * margin_kw) for sign in (1, -1))
        inside: Ints = cells[np.any([(low < cells) & (cells < high) for low, high in gaps], 0)]
        return inside

    def window(self, margin_kw: float) -> Window:
        """From the last cell that was short by the margin, to the first from which all were long by it."""
        low = self.around(margin_kw)[0]
        return Window(low, max(low, self.around(-margin_kw)[1]))


class Search:
    """One interval's search."""

    def __init__(
        self,
        limits: Limits,
        homes: int,
        last_price: float | None,
        fall_kw: float = 0.0,
        last_kw: float = 0.0,
        connection: GridBid | None = None,
        hosts: float = math.inf,
    ) -> None:
        """`homes` are those enrolled. `fall_kw` is how far the last record's two totals differ, or zero.

        `last_kw` is what that record scheduled. With it, the first window follows the wholesale price.
        """
        self._limits = limits
        self._grid = price_grid(limits)
        self._end = len(self._grid) - 1
        self._blur_kw = blur_kw(homes)
        has_few_hosts = hosts <= max(_GRID_UP_TO_HOSTS, homes / _HOMES_OF_A_LARGE_HOST)
        self._sums_the_grid = homes >= _GRID_FROM_HOMES and has_few_hosts
        guess = connection.wholesale_price if connection and last_price is None else last_price or 0.0
        self.likeliest = min(int(np.searchsorted(self._grid, guess)), self._end)
        self._kw_a_cell = fall_kw or _KW_A_HOME_A_CELL * homes
        if connection and last_price is not None:
            grid_kw = curve_kw(connection, limits)
            self.likeliest = round(likeliest_cell(self.likeliest, last_kw, self._kw_a_cell, grid_kw))
        reach = self._end
        if homes >= _FEWEST_HOMES_FOR_A_WINDOW:
            reach = _LEAST_REACH + int(_REACH_A_KW * self._blur_kw / homes)
        self.window = Window(max(self.likeliest - reach, 0), min(self.likeliest + reach, self._end))
        self.coarse_cells = min(max(reach, _LEAST_COARSE_CELLS), _MOST_COARSE_CELLS)
        self.has_moved = False
        self.blurred_kw: dict[int, float] = {}
        """By cell, from all its passes."""
        self.begin(self.window, self._grid, 0.0, connection)

    def carry_on(self, earlier: "Search") -> None:
        """From where that one had moved its window, in the same interval. Each pass still proves its own."""
        if earlier.has_moved and earlier._limits == self._limits:
            self.window = earlier.window
            self.likeliest = earlier.likeliest
            self._kw_a_cell = earlier._kw_a_cell
            self.has_moved = True

    def take_up(self, probes: Floats, price: float) -> None:
        """Takes the window of another leader's ladder: the cells without a gap around a price within it."""
        within = np.searchsorted(self._grid, price)
        self.window = next((run for run in self._runs(probes) if run.low <= within <= run.high), self.window)

    def follow(self, probes: Floats) -> None:
        """Moves the window to where another leader had moved it, if it had, as that one's ladder shows."""
        window = max(self._runs(probes), key=lambda run: run.high - run.low)
        if window.high - window.low > _LEAST_REACH and not np.array_equal(probes, self._ladder()):
            self.window, self.has_moved = window, True
            if not window.low <= self.likeliest <= window.high:
                self.likeliest = (window.low + window.high) // 2

    def _runs(self, probes: Floats) -> list[Window]:
        cells = np.searchsorted(self._grid, probes)
        runs = np.split(cells, np.flatnonzero(np.diff(cells) > 1) + 1)
        return [Window(int(run[0]), int(run[-1])) for run in runs]

    def ladder(self, blurred_left: int) -> Floats:
        """For the next pass. The whole grid needs no proof."""
        if blurred_left < _OPENINGS_FOR_A_PROOF:
            self.window = Window(0, self._end)
        return self._ladder()

    def _ladder(self) -> Floats:
        low, high = (0, self._end) if self._sums_the_grid else self.window
        coarse = np.arange(0, self._end, self.coarse_cells)
        if self.has_moved:
            below, above = coarse[coarse < low][::-1], coarse[coarse > high]
            coarse = np.concatenate([_thinned(below), _thinned(above)])
        probes: Floats = self._grid[np.union1d(coarse, [0, *range(low, high + 1), self._end])]
        return probes

    def begin(
        self, window: Window, probes: Floats, bound_kw: float = 0.0, connection: GridBid | None = None
    ) -> None:
        """A pass with this window and ladder is about to be opened. Its totals are right to `bound_kw`."""
        cells = np.searchsorted(self._grid, probes)
        self.window = window
        self._has_every_price = len(probes) == len(self._grid)
        self._coarse = cells[
            (cells <= window.low) | (cells >= window.high) | (cells % self.coarse_cells == 0)
        ]
        self._bound_kw = bound_kw
        self._connection = connection
        self._connection_kw = curve_kw(connection, self._limits)
        self._blurred = Readings(self._end)

    @property
    def is_proven(self) -> bool:
        """Whether supply surely meets demand inside the window."""
        return not self._unproven_ends()

    @property
    def has_the_price(self) -> bool:
        """Whether the ladder surely has it, and so may be opened exactly."""
        return self._has_every_price or self.is_proven

    def next_blurred(self, blurred_left: int) -> list[float]:
        """Returns the prices of the next request: none once the window is proven, or no more can be learnt.

        A window that has been moved is wide, so prices inside it come with its ends, to aim the exact ones.
        """
        if not (ends := self._unproven_ends()):
            return []
        (low, high), margin_kw = self.window, _MARGIN * self._blur_kw
        if self._blurred.kw.keys().isdisjoint(ends):
            count = min(_OPENINGS_TO_AIM * self.has_moved, _spare(blurred_left - len(ends), high - low))
            cells = [*ends, *spread(np.arange(low + 1, high), count)]
        else:
            level = [cell for cell, kw in self._blurred.kw.items() if abs(kw) <= margin_kw] or [0]
            count = min(_OPENINGS_AT_ONCE, _spare(blurred_left, max(level) - min(level)))
            cells = spread(self._blurred.in_doubt(self._coarse, margin_kw), count)
        prices: list[float] = self._grid[cells[:blurred_left]].tolist()
        return prices

    def opened_blurred(self, price: float, total_kw: float) -> None:
        cell = int(np.searchsorted(self._grid, price))
        self._blurred.kw[cell] = self.blurred_kw[cell] = total_kw + float(self._connection_kw[cell])

    def move_window(self) -> None:
        """To between the probes that were clearly short, and clearly long, unless it is proven."""
        self.has_moved = True
        if not self.is_proven:
            self.move_by(self._blurred, self._blur_kw, _MARGIN * self._blur_kw)

    def move_by(self, readings: Readings, blur_kw: float, margin_kw: float) -> None:
        """Moves the window to between the readings that clear the margin. Each is right to `blur_kw`."""
        self.has_moved = True
        self.window = readings.window(margin_kw)
        self._aim(readings, blur_kw, self.window)

    def crossing(self) -> Crossing:
        """For opening exactly that part of the window which the blurred totals leave in doubt."""
        within = self.window if self.is_proven or not self._has_every_price else (0, self._end)
        low, high = np.clip(self._blurred.window(self._blur_kw + self._bound_kw), *within).tolist()
        self._aim(self._blurred, self._blur_kw, Window(low, high))
        return Crossing(
            self._grid[low : high + 1],
            self._limits,
            self.likeliest,
            self._kw_a_cell,
            self._bound_kw,
            _NEAR_CELLS if high - low > 2 * _NEAR_CELLS else 0,
            self._connection,
        )

    def _aim(self, readings: Readings, blur_kw: float, window: Window) -> None:
        is_within = readings.around(blur_kw)[0] <= self.likeliest <= readings.around(-blur_kw)[1]
        if is_within and abs(readings.kw.get(self.likeliest, 0.0)) <= blur_kw:
            return  # on a flat curve the last price is still the best guess, and near it openings tell least
        self.likeliest = (window.low + window.high) // 2
        short, long = readings.around(0.0)
        if short in readings.kw and long in readings.kw and short < long:
            short_kw, long_kw = (readings.kw[at] - self._connection_kw[at] for at in (short, long))
            self._kw_a_cell = (short_kw - long_kw) / (long - short)
            self.likeliest = round(likeliest_cell(short, short_kw, self._kw_a_cell, self._connection_kw))

    def _unproven_ends(self) -> list[int]:
        """Demand must be short at the lower, and long at the higher. An end of the grid needs no proof."""
        doubt_kw = self._blur_kw + self._bound_kw
        signs = {self.window.low: 1} if self.window.low > 0 else {}
        signs |= {self.window.high: -1} if self.window.high < self._end else {}
        return [cell for cell, sign in signs.items() if sign * self._blurred.kw.get(cell, 0.0) <= doubt_kw]


def spread(cells: Ints, count: int) -> list[int]:
    """Returns up to so many of the cells, which divide the others into equal parts."""
    return sorted(
        {cells.item(len(cells) * part // (count + 1)) for part in range(1, count + 1) if len(cells)}
    )


def _spare(blurred_left: int, width: int) -> int:
    """Returns the blurred openings that a window of this width does not need for its proof.

    Both kinds share a limit, and a wide window needs more exact ones if they are to stay near the price.
    """
    return blurred_left - _OPENINGS_FOR_A_PROOF - (width // _WIDE_CELLS).bit_length()


def _thinned(cells: np.ndarray) -> np.ndarray:
    """The first, second, fourth, eighth and so on."""
    kept: np.ndarray = cells[2 ** np.arange(len(cells).bit_length()) - 1]
    return kept
