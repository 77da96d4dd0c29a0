"""Finding where one ladder's totals cross zero, by opening as few of its columns as possible.

Totals are demand less supply, so they fall as the price rises. It opens the probe at which the price is
expected, strides away from that until the sign changes, and then bisects. The other columns stay sealed.
"""

from dataclasses import dataclass
from typing import Literal

import numpy as np

from hushgrid.market.bracket import Bracket, bracket_at, bracket_between
from hushgrid.market.units import Floats, Limits

_STRIDE_GROWTH = 4


@dataclass(frozen=True)
class Imbalance:
    reason: Literal["shortage", "surplus"]
    imbalance_kw: float


class Crossing:
    """A *rung* is a probe's position in the ladder."""

    def __init__(
        self, probes: Floats, limits: Limits, expected_price: float, bound_kw: float, rounding_kw: float
    ) -> None:
        """Each total is right to `bound_kw`. An imbalance of up to `rounding_kw` may be only rounding."""
        self.probes = probes
        self.totals_kw: dict[int, float] = {}
        """By rung, in the order opened."""
        self.short = -1
        """The highest rung at which demand is known to exceed supply."""
        self.long = len(probes)
        """The lowest at which supply is known to exceed demand."""
        self.level: int | None = None
        """A rung whose total is zero, as far as the bound can tell."""
        self._limits = limits
        self._first = int(np.argmin(np.abs(probes - expected_price)))
        self._bound_kw = bound_kw
        self._rounding_kw = rounding_kw

    def next_rung(self, openings_left: int) -> int | None:
        """None once this ladder has no more to tell."""
        unknown = self.long - self.short - 1
        if self.level is not None or unknown <= 0 or openings_left <= 0:
            return None
        middle = (self.short + self.long) // 2
        if openings_left <= unknown.bit_length():
            return middle  # there is none to spare for a guess
        if not self.totals_kw:
            return self._first
        stride = _STRIDE_GROWTH ** (len(self.totals_kw) - 1)
        rung = self.short + stride if self.short >= self._first else self.long - stride
        return rung if self.short < rung < self.long and stride < unknown / 2 else middle

    def opened(self, rung: int, total_kw: float) -> None:
        self.totals_kw[rung] = total_kw
        if abs(total_kw) <= self._bound_kw:
            self.level = rung
        elif total_kw > 0:
            self.short = max(self.short, rung)
        else:
            self.long = min(self.long, rung)

    def finding(self) -> Bracket | Imbalance | None:
        """What the totals opened so far prove. None if that is not an answer."""
        floor, cap = self._limits
        if self.level is not None:
            return self._balanced_at(self.level)
        if self.short >= 0 and self.probes[self.short] > cap:
            return self._at_the_end(self.short, "shortage")
        if self.long < len(self.probes) and self.probes[self.long] < floor:
            return self._at_the_end(self.long, "surplus")
        if self.short < 0 or self.long == len(self.probes):
            return None
        low, high = self.probes[[self.short, self.long]].tolist()
        return bracket_between(low, high, self.totals_kw[self.short], self.totals_kw[self.long], self._limits)

    def _at_the_end(self, rung: int, reason: Literal["shortage", "surplus"]) -> Bracket | Imbalance | None:
        if abs(self.totals_kw[rung]) > self._bound_kw + self._rounding_kw:
            return Imbalance(reason, self.totals_kw[rung])
        return self._balanced_at(rung)

    def _balanced_at(self, rung: int) -> Bracket | None:
        if self._bound_kw > self._rounding_kw:
            return None  # the true price may be far off, on a flat curve
        return bracket_at(float(self.probes[rung]), self.totals_kw[rung], self._limits)
