"""The one public grid of prices at which the fleet's total may be taken.

Neighbours are 1.8 tolerances apart, so a price in the middle is right for both. The steps are equal near
zero, and grow in proportion to the price beyond it. The two ends lie a hair outside the floor and the cap,
and stand for those limits seen from outside (see `bids`). Their neighbours are a hair above the floor, and
the cap itself. So a step at a limit, such as the grid connection's unlimited one, shares its fill with no
other. The usual limits give 1,926 prices.
"""

import math
from functools import lru_cache

import numpy as np

from hushgrid.market.units import Floats, Limits, price_tolerance

_TOLERANCES_APART = 1.8
_LINEAR_BELOW = 2.0
_DIGITS = 6
"""Every machine must arrive at the same prices, whatever its last bit of `exp`."""


@lru_cache(maxsize=4)
def price_grid(limits: Limits) -> Floats:
    """Ascending."""
    floor, cap = limits
    step = _TOLERANCES_APART * price_tolerance(0.0)
    linear = np.arange(step / 2, _LINEAR_BELOW + step, step)
    growth = step / _LINEAR_BELOW
    steps = math.log(max(-floor, cap, linear[-1]) / linear[-1]) / growth
    grown = linear[-1] * np.exp(growth * np.arange(1, steps + 1))
    positive = np.array([float(f"{price:.{_DIGITS}g}") for price in (*linear, *grown)])
    prices = np.concatenate([-positive[::-1], positive])
    inside = prices[(prices > floor) & (prices < cap)]
    ends = [floor - _hair(floor), floor + _hair(floor), cap, cap + _hair(cap)]
    grid: Floats = np.union1d(inside, ends)
    grid.flags.writeable = False
    return grid


def is_on_grid(prices: Floats, limits: Limits) -> bool:
    grid = price_grid(limits)
    return bool((grid.take(np.searchsorted(grid, prices), mode="clip") == prices).all())


def is_a_ladder(prices: Floats, limits: Limits) -> bool:
    """Returns whether the prices are on the grid, and strictly ascending."""
    return is_on_grid(prices, limits) and bool((prices[1:] > prices[:-1]).all())


def _hair(price: float) -> float:
    return math.ulp(max(abs(price), 1e-3))
