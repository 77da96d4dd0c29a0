"""The central solver: what an operator who saw every bid would answer. Only judges and benchmarks use it.

Net demand never rises with price. At a step it is a whole interval of powers, from its `least` to its
`most`, and a price is optimal when that interval holds zero. So the optimal prices form one closed range.
Each end is found by bisecting the prices at which some row bends, then solving the one straight piece left.

Sums of floats are not exact (0.1 + 0.2 - 0.3 is not zero), so a total counts as zero when it is within the
rounding error of the sum that made it. Without that, a flat range of optimal prices would collapse to
one of its ends, or turn into a shortage of a femtowatt.
"""

import math
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from hushgrid.market.units import Flags, Floats

_ROUNDING = 16 * float(np.finfo(np.float64).eps)  # of the gross power; NumPy adds pairwise
_WORTH_PRUNING_ROWS = 2048


def way_along(price: Floats | float, low: Floats, high: Floats) -> Floats:
    """From 0 at `low` to 1 at `high`. All three are first brought near 1, so that no difference overflows."""
    exponent = -np.frexp(np.maximum(np.abs(low), np.abs(high)))[1]
    at, start, end = (np.ldexp(each, exponent) for each in (price, low, high))
    share: Floats = (at - start) / (end - start)
    return share


class Curves(NamedTuple):
    """Bid rows without their owners, as the scenario format defines them."""

    p_max_kw: Floats
    p_min_kw: Floats
    price_lo: Floats
    price_hi: Floats

    def select(self, rows: Flags) -> "Curves":
        return Curves(*(column[rows] for column in self))

    def most_kw(self, price: float) -> Floats:
        """The highest power that each row would choose at this price."""
        return self._between_kw(price, price <= self.price_lo, price > self.price_hi)

    def least_kw(self, price: float) -> Floats:
        """The lowest. It differs from the highest only for a step at this very price."""
        return self._between_kw(price, price < self.price_lo, price >= self.price_hi)

    def _between_kw(self, price: float, at_max: Flags, at_min: Flags) -> Floats:
        power_kw = np.where(at_max, self.p_max_kw, self.p_min_kw)
        sloping = np.flatnonzero(~(at_max | at_min))
        if len(sloping):
            p_max_kw, p_min_kw, low, high = (column[sloping] for column in self)
            power_kw[sloping] = p_max_kw - (p_max_kw - p_min_kw) * way_along(price, low, high)
        return power_kw


@dataclass(frozen=True)
class Optimum:
    """Every price from `lowest` to `highest` balances the market."""

    lowest: float
    highest: float

    @property
    def middle(self) -> float:
        return (self.lowest + self.highest) / 2

    def nearest(self, price: float) -> float:
        return min(max(price, self.lowest), self.highest)


@dataclass(frozen=True)
class Imbalance:
    """No price balances. Positive is a shortage, at the cap. Negative is a surplus, at the floor."""

    net_kw: float

    @property
    def reason(self) -> str:
        return "shortage" if self.net_kw > 0 else "surplus"


def solve(curves: Curves, floor: float, cap: float, slack_kw: float = 0.0) -> Optimum | Imbalance:
    """The optimal prices between floor and cap. A net within `slack_kw` of zero counts as balanced."""
    gross_kw = float(np.maximum(np.abs(curves.p_max_kw), np.abs(curves.p_min_kw)).sum())
    zero_kw = slack_kw + _ROUNDING * gross_kw
    flexible = curves.p_max_kw > curves.p_min_kw
    fixed_kw, curves = float(curves.p_max_kw[~flexible].sum()), curves.select(flexible)
    if (short_kw := fixed_kw + float(curves.least_kw(cap).sum())) > zero_kw:
        return Imbalance(short_kw)
    if (spare_kw := fixed_kw + float(curves.most_kw(floor).sum())) < -zero_kw:
        return Imbalance(spare_kw)
    bends = np.unique(np.concatenate([curves.price_lo, curves.price_hi]))
    bends = np.concatenate([[floor], bends[(bends > floor) & (bends < cap)], [cap]])
    mirrored = Curves(-curves.p_min_kw, -curves.p_max_kw, -curves.price_hi, -curves.price_lo)
    lowest = _lowest_price(curves, bends, zero_kw - fixed_kw)
    highest = 0.0 - _lowest_price(mirrored, -bends[::-1], zero_kw + fixed_kw)
    return Optimum(min(lowest, highest), max(lowest, highest))  # on a steep slope they may cross by an ulp


def dispatch_kw(curves: Curves, price: float) -> Floats:
    """Each row's power at an optimal price. Ties share pro rata, and so do slopes too steep for floats."""
    most_kw = curves.most_kw(math.nextafter(price, -math.inf))
    room_kw = most_kw - curves.least_kw(math.nextafter(price, math.inf))
    all_room_kw = float(room_kw.sum())
    share = min(max(float(most_kw.sum()) / all_room_kw, 0.0), 1.0) if all_room_kw > 0 else 0.0
    return most_kw - share * room_kw


def _lowest_price(curves: Curves, bends: Floats, level_kw: float) -> float:
    """The lowest price at which the rows can draw `level_kw` or less. They can at the last bend."""
    if curves.least_kw(bends[0]).sum() <= level_kw:
        return float(bends[0])
    left, right = 0, len(bends) - 1
    while right - left > 1:
        middle = (left + right) // 2
        if curves.least_kw(bends[middle]).sum() <= level_kw:
            right = middle
        else:
            left = middle
        if len(curves.p_max_kw) > _WORTH_PRUNING_ROWS:
            spent, untouched = curves.price_hi < bends[left], curves.price_lo > bends[right]
            level_kw -= float(curves.p_min_kw[spent].sum() + curves.p_max_kw[untouched].sum())
            curves = curves.select(~(spent | untouched))
    low, high = float(bends[left]), float(bends[right])
    above_kw = float(curves.least_kw(low).sum()) - level_kw
    below_kw = level_kw - float(curves.most_kw(high).sum())
    if below_kw <= 0:
        return high
    return min(high, low + (high - low) * (above_kw / (above_kw + below_kw))) if above_kw > 0 else low
