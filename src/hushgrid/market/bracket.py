"""Two prices with the clearing price between them, and what follows from the fleet's totals at each."""

from dataclasses import dataclass

import numpy as np

from hushgrid.market.units import Floats, Limits, price_tolerance

_SAFE_SHARE = 0.98  # of the tolerance


@dataclass(frozen=True)
class Bracket:
    """Supply meets demand when each device goes `fill` of the way from one price's power to the other's."""

    price: float
    price_lo: float
    price_hi: float
    fill: float
    total_lo_kw: float
    total_hi_kw: float

    @property
    def net_kw(self) -> float:
        return net_between(self.total_lo_kw, self.total_hi_kw, self.fill)

    @property
    def fall_kw(self) -> float:
        return self.total_lo_kw - self.total_hi_kw


def net_between(total_lo_kw: float, total_hi_kw: float, fill: float) -> float:
    return total_lo_kw + fill * (total_hi_kw - total_lo_kw)


def bracket_between(
    low: float, high: float, short_kw: float, long_kw: float, limits: Limits
) -> Bracket | None:
    """Given net demand at the lower price and net supply at the higher. None if they are too far apart."""
    if not 0 < high - low <= 2 * _reach(low, high):
        return None
    fill = short_kw / (short_kw - long_kw)
    price = float(prices_between(low, high, np.array([fill]), limits)[0])
    return Bracket(price, low, high, fill, short_kw, long_kw)


def bracket_at(price: float, total_kw: float, limits: Limits) -> Bracket:
    """Where the fleet balances at one of the prices itself."""
    return Bracket(min(max(price, limits[0]), limits[1]), price, price, 0.0, total_kw, total_kw)


def prices_between(low: float, high: float, fills: Floats, limits: Limits) -> Floats:
    """The true price may be at either end, if a step is there. So these are within tolerance of both."""
    reach = _reach(low, high)
    least = max(high - reach, limits[0])
    most = min(low + reach, limits[1])
    prices: Floats = np.minimum(np.maximum(low + fills * (high - low), least), most)
    return prices


def _reach(low: float, high: float) -> float:
    return _SAFE_SHARE * price_tolerance(0.0 if low < 0 < high else min(abs(low), abs(high)))
