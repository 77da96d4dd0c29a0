"""The types of arrays, the largest powers, and the market's tolerances."""

from typing import TypeVar

import numpy as np
from numpy.typing import NDArray

Floats = NDArray[np.float64]
Ints = NDArray[np.int64]
Index = NDArray[np.int32]
Flags = NDArray[np.bool_]
Limits = tuple[float, float]
"""The price floor and cap."""
_Integer = TypeVar("_Integer", np.int32, np.int64)

KW_DECIMALS = 7
"""A total is published to so many places."""
MAX_AGENT_KW = 1e7
"""The most that one agent's rows may add up to, either way. Masks stay above it."""
MAX_FLEET_KW = 4e11
"""The most that all agents together may bid, so that a total fits 63 bits."""
MAX_PRICE = 1e9
_MOST_ROUNDING_KW = 5e-7  # of an agent of the largest rating. A home's is about a fifth of it
_FEW_PAIRS = 2048
_FEW_ROWS = 64
_LARGEST_TABLE = 1 << 24


def most_rounding_kw(agents: int) -> float:
    """Returns how far rounding can move a total of so many agents, whatever their ratings."""
    return _MOST_ROUNDING_KW * agents


def among(agents: Index, others: Index) -> Flags:
    """As `np.isin`, which left to itself is several times slower, for one home and for a large host alike."""
    if not len(others):
        return np.zeros(len(agents), np.bool_)
    if len(others) == 1:
        return np.equal(agents, others)
    if len(agents) * len(others) > _FEW_PAIRS:
        fits = int(others.max()) - int(others.min()) < _LARGEST_TABLE  # a peer may have sent any numbers
        return np.isin(agents, others, kind="table" if fits else "sort")
    found: Flags = np.logical_or.reduce(others[:, None] == agents)
    return found


def distinct(numbers: NDArray[_Integer]) -> tuple[NDArray[_Integer], Ints]:
    """As `np.unique` with the inverse, which takes several times as long for the rows of one home."""
    if len(numbers) > _FEW_ROWS:
        return np.unique(numbers, return_inverse=True)
    each = np.array(sorted({*numbers.tolist()}), numbers.dtype)
    return each, each.searchsorted(numbers)


def price_tolerance(price: float) -> float:
    return max(0.01, 0.005 * abs(price))


def balance_tolerance_kw(demand_kw: float) -> float:
    return max(0.001, 0.001 * demand_kw)
