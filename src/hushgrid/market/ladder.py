"""The search for the clearing price: which prices each pass probes, and what its totals prove.

Two exact totals over almost the same homes would give away the difference. So the search *scouts*, under
noise that never cancels, until one *exact* ladder can cover every price that is still plausible, with
probes close enough that any two neighbours are a right answer. It then needs that one exact pass, unless
the fleet changes under it by more than it allowed for, or its curve is so flat that noise leaves more prices
open than a large fleet can afford to probe. Then a coarse exact ladder comes first.

Distances are in *cells*. A cell is the widest bracket whose middle is within tolerance of both ends, so
cells are equal near zero and grow in proportion to the price beyond it.
"""

import math
from dataclasses import dataclass
from typing import Literal

import numpy as np

from hushgrid.market.bracket import Bracket, bracket_at, bracket_between
from hushgrid.market.units import Floats, price_tolerance

_CELL = 1.8  # tolerances
_LINEAR_BELOW = 2.0
_SCOUT_OFFSETS = np.array([8.0, 40])
_SCOUT_PROBES = 8, 18
_SCOUT_EVERY, _FAR_SCOUT_EVERY = 8, 140  # cells
_FEWEST_EXACT_PROBES = 12
_LITTLE_TRIMMED = 0.9  # of the range is left
_SIGMAS = 4.0
_GOLDEN = (math.sqrt(5) - 1) / 2


@dataclass(frozen=True, eq=False)
class Ladder:
    probes: Floats
    exact: bool


@dataclass(frozen=True)
class Imbalance:
    reason: Literal["shortage", "surplus"]
    imbalance_kw: float


def to_cells(price: float) -> float:
    size = abs(price)
    linear = min(size, _LINEAR_BELOW) / price_tolerance(0)
    return math.copysign(linear + math.log(max(size, _LINEAR_BELOW) / _LINEAR_BELOW) / 0.005, price) / _CELL


def to_prices(cells: Floats) -> Floats:
    size, knee = np.abs(cells) * _CELL, _LINEAR_BELOW / price_tolerance(0)
    grown = _LINEAR_BELOW * np.exp(np.maximum(size - knee, 0) * 0.005)
    prices: Floats = np.copysign(np.where(size < knee, size * price_tolerance(0), grown), cells)
    return prices


class Search:
    """One interval's search. It keeps the range of prices that are still plausible."""

    def __init__(self, floor: float, cap: float, agents: int, last_price: float | None) -> None:
        self._floor, self._cap = floor, cap
        self._ends = self._low, self._high = to_cells(floor), to_cells(cap)
        self._last_price = min(max(last_price or 0.0, floor), cap)
        self._focus = None if last_price is None else to_cells(self._last_price)
        self._worth_scouting = True
        # Small fleets can afford long ladders, and need them: scouting noise is large beside their demand.
        self._cheap = min(28 + 7000 // math.isqrt(max(agents, 1)), 2400)
        self._longest = min(max(80, 8_000_000 // max(agents, 1)), 2400)
        self._shape: tuple[Floats, Floats] | None = None
        """Cells and totals of the last exact ladder that was too coarse."""

    def ladder(self, pass_number: int) -> Ladder:
        cells = self._high - self._low
        if cells > self._cheap and self._worth_scouting:
            return Ladder(self._probes(self._scouting_cells(), pass_number, both_sides=False), exact=False)
        # Each pass shifts the rungs, so that no price inside the range is totalled exactly twice.
        step = min(max(cells, 1.0) / _FEWEST_EXACT_PROBES, max(1.0, cells / (self._longest - 1)))
        first = self._low - step * (pass_number**1.5 * _GOLDEN % 1)
        rungs = first + step * np.arange(math.ceil((self._high - first) / step) + 1)
        return Ladder(self._probes(rungs, pass_number, both_sides=True), exact=True)

    def scouted(self, ladder: Ladder, totals_kw: Floats, noise_kw: float, drift_kw: float) -> None:
        """Narrow the range, given the noise's spread and how far the fleet may drift before the next pass."""
        doubt_kw = _SIGMAS * noise_kw + drift_kw
        short, long = ladder.probes[totals_kw > doubt_kw], ladder.probes[totals_kw < -doubt_kw]
        low = to_cells(short[-1]) if len(short) else self._low
        high = to_cells(long[0]) if len(long) else self._high
        if low < high:
            # An even scout that trims little would be followed by much the same one, for ever.
            stuck = self._focus is None and high - low > _LITTLE_TRIMMED * (self._high - self._low)
            self._narrow(low, high, focus=None)
            # Finer scouting can trim the range only as far as the probes that the noise leaves in doubt.
            unsure = ladder.probes[np.abs(totals_kw) <= doubt_kw]
            blurred = to_cells(unsure[-1]) - to_cells(unsure[0]) if len(unsure) else 0.0
            self._worth_scouting = not stuck and self._high - self._low - blurred > self._cheap / 2
        else:
            self._missed(ladder, above=bool(len(short)))

    def totalled(
        self, ladder: Ladder, totals_kw: Floats, bound_kw: float, resolution_kw: float
    ) -> Bracket | Imbalance | None:
        """Read exact totals, each right to `bound_kw`. Less than `resolution_kw` may be only rounding."""
        probes = ladder.probes
        short, long = np.flatnonzero(totals_kw > bound_kw), np.flatnonzero(totals_kw < -bound_kw)
        if len(short) and len(long):
            ends = [short[-1], long[0]]
            (low, high), (short_kw, long_kw) = probes[ends].tolist(), totals_kw[ends].tolist()
            if bracket := bracket_between(low, high, short_kw, long_kw, (self._floor, self._cap)):
                return bracket
        if probes[-1] > self._cap and totals_kw[-1] > bound_kw + resolution_kw:
            return Imbalance("shortage", float(totals_kw[-1]))
        if probes[0] < self._floor and totals_kw[0] < -bound_kw - resolution_kw:
            return Imbalance("surplus", float(totals_kw[0]))
        balanced = np.flatnonzero(np.abs(totals_kw) <= bound_kw + resolution_kw)
        if len(balanced) and bound_kw <= resolution_kw:
            nearest = balanced[np.argmin(np.abs(probes[balanced] - self._last_price))]
            return bracket_at(float(probes[nearest]), float(totals_kw[nearest]), (self._floor, self._cap))
        cells = np.array([to_cells(price) for price in probes.tolist()])
        if len(short) and len(long):
            self._shape = cells, totals_kw
            self._aim(cells, totals_kw)
        elif len(probes) in (len(short), len(long)) and not self._aim_again(cells, totals_kw):
            self._missed(ladder, above=bool(len(short)))
        return None

    def _aim_again(self, cells: Floats, totals_kw: Floats) -> bool:
        """Homes that drop out shift the fleet's curve more than they bend it, so an earlier one serves."""
        if self._shape is None:
            return False
        (known_cells, known_kw), near, self._shape = self._shape, -1 if totals_kw[0] > 0 else 0, None
        shifted_kw = known_kw + totals_kw[near] - np.interp(cells[near], known_cells, known_kw)
        if not shifted_kw[0] > 0 > shifted_kw[-1]:
            return False
        self._shape = known_cells, shifted_kw
        self._aim(known_cells, shifted_kw)
        return bool(self._low < cells[0] - 1 if near == 0 else self._high > cells[-1] + 1)

    def _aim(self, cells: Floats, totals_kw: Floats) -> None:
        """Centre the longest ladder that can be afforded on where these totals cross zero."""
        low, high = cells[totals_kw > 0][-1], cells[totals_kw < 0][0]
        slack = max(0.0, self._longest - 2 - (high - low)) / 2
        self._narrow(low - slack, high + slack, focus=None)
        self._worth_scouting = False

    def _missed(self, ladder: Ladder, above: bool) -> None:
        edge = to_cells(ladder.probes[-1 if above else 0])
        self._narrow(*((edge - 4, self._ends[1]) if above else (self._ends[0], edge + 4)), focus=edge)
        self._worth_scouting = True

    def _narrow(self, low: float, high: float, focus: float | None) -> None:
        self._low, self._high = np.clip([low, high], *self._ends).tolist()
        self._focus = focus

    def _scouting_cells(self) -> Floats:
        if self._focus is None:
            count = np.clip((self._high - self._low) // _SCOUT_EVERY, *_SCOUT_PROBES)
            return np.linspace(self._low, self._high, int(count))
        far = np.arange(_SCOUT_OFFSETS[-1], self._high - self._low, _FAR_SCOUT_EVERY)[1:]
        offsets = np.concatenate([_SCOUT_OFFSETS, far])
        near = self._focus + np.concatenate([-offsets[::-1], offsets])
        return np.concatenate([[self._low], near[(near > self._low) & (near < self._high)], [self._high]])

    def _probes(self, cells: Floats, pass_number: int, both_sides: bool) -> Floats:
        """A ladder that reaches the floor or the cap probes it from outside, and to see a step, inside."""
        inside = to_prices(cells[(cells > self._ends[0] + 1e-6) & (cells < self._ends[1] - 1e-6)])
        ends = [(self._floor, -1)] if cells[0] <= self._ends[0] + 1e-6 else []
        ends += [(self._cap, 1)] if cells[-1] >= self._ends[1] - 1e-6 else []
        ends += [(end, -side) for end, side in ends if both_sides]
        hairs = [end + side * pass_number * math.ulp(max(abs(end), 1e-3)) for end, side in ends]
        return np.unique(np.concatenate([inside, hairs]))
