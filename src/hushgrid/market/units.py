"""Power as fixed-point integers, so that mass is conserved exactly, and the market's tolerances."""

import numpy as np
from numpy.typing import NDArray

Floats = NDArray[np.float64]
Ints = NDArray[np.int64]
Index = NDArray[np.int32]
Flags = NDArray[np.bool_]
Limits = tuple[float, float]
"""The price floor and cap."""

UNITS_PER_KW = 10**7
MAX_AGENT_KW = 1e7
"""The most that one agent's rows may add up to, either way. Masks stay above it."""
MAX_FLEET_KW = 4e11
"""The most that all agents together may bid, so that a total fits 63 bits."""
MAX_PRICE = 1e9
_GOLDEN_RATIO = (1 + 5**0.5) / 2
_FIRST_DITHERED = 4000  # the agents before it can be off by 0.2 W together
_FEW_PAIRS = 2048
_LARGEST_TABLE = 1 << 24


def to_units(power_kw: Floats) -> Ints:
    return np.rint(power_kw * UNITS_PER_KW).astype(np.int64)


def dither_kw(agents: Index) -> Floats:
    """Under half a unit either way, for each agent to add to its power before that is rounded.

    Or else homes that bid alike would round alike, and in a large fleet that adds up to more than the least
    balance margin. Multiples of the golden ratio are spread evenly. A small fleet needs none.
    """
    spread = (agents * _GOLDEN_RATIO) % 1 - 0.5
    return np.where(agents < _FIRST_DITHERED, 0.0, spread / UNITS_PER_KW)


def most_rounding_kw(agents: int, dithers_kw: float = 0.0) -> float:
    """How far a total of so many agents can be from the truth: half a unit each, and their dithers' sum."""
    return 0.5 * agents / UNITS_PER_KW + abs(dithers_kw)


def among(agents: Index, others: Index) -> Flags:
    """As `np.isin`, which left to itself is several times slower, for one home and for a large host alike."""
    if not len(others):
        return np.zeros(len(agents), np.bool_)
    if len(agents) * len(others) > _FEW_PAIRS:
        fits = int(others.max()) - int(others.min()) < _LARGEST_TABLE  # a peer may have sent any numbers
        return np.isin(agents, others, kind="table" if fits else "sort")
    found: Flags = np.logical_or.reduce(others[:, None] == agents)
    return found


def price_tolerance(price: float) -> float:
    return max(0.01, 0.005 * abs(price))


def balance_tolerance_kw(demand_kw: float) -> float:
    return max(0.001, 0.001 * demand_kw)
