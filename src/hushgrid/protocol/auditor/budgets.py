"""Budgets for openings that look honest in one interval, and give a home away if they go on for days.

- A blurred total with a home, beside a later total without it, is that home's bid and a blur. Blurs average
  away, so each home may be *exposed* to only so many. While any home is over that, nothing is opened blurred.
- Exact openings beyond what a search needs hasten the slow leak from totals. While there have been too many,
  only the fixed search is allowed.

An honest market can run out of either, by its faults or its shape. It then sums the whole grid in one pass,
which takes longer, but costs no interval and leaves nobody out.

A budget is kept as the interval by which all that was spent is paid off. journal/design/budgets.md has the
figures behind each constant.
"""

import math
import zlib
from itertools import pairwise

import numpy as np

from hushgrid.market.outlook import DAY
from hushgrid.market.price_grid import price_grid
from hushgrid.market.search import blur_kw
from hushgrid.protocol.auditor.log import Begun, IntervalLog, Spent
from hushgrid.protocol.record import pack_agents, unpack_agents

MOST_HOMES = 50_000
"""From this size on there are no budgets. The whole grid might miss the deadline, and the leaks are small."""

_WEEK = 7 * DAY
_MONTH = 30 * DAY
_BLUR_OF_A_WEEK_KW = 175.0
"""The mean of a week's budget of blurs is as uncertain as one blur of this size."""
_WEEKS_OF_CREDIT = 3
_INTERVALS_A_NEEDLESS_OPENING = 4
_OPENINGS_IF_CALM = 4
_NEAR_CELLS = 16
_OVERSHOOT = 4  # times the price's move
_FEWEST_HOMES_TO_TELL = 1000
"""A smaller fleet's curve is all steps, on which an honest search strays as a cheat would."""
_ALL_PRICES = -2e9, 2e9
"""Other limits only cut the same grid short."""


def may_blur(begun: Begun) -> bool:
    most_exposed = max(_exposures(begun.spent).values(), default=0)
    return most_exposed <= begun.interval + _WEEKS_OF_CREDIT * _WEEK and fixed_search_from(begun) is None


def fixed_search_from(begun: Begun) -> float | None:
    """Returns the price at which the interval's fixed search starts, or None if any search is allowed."""
    is_spent = begun.spent.needless_until > begun.interval + DAY
    return begun.prices[-1] if is_spent and begun.prices else None


def spent_after(log: IntervalLog) -> Spent:
    """Returns what has been spent once that interval is over."""
    exposures = {home: until for home, until in _exposures(log.begun.spent).items() if until > log.interval}
    needless_until = max(log.begun.spent.needless_until, log.interval)
    if log.sets and log.sets[0].homes_enrolled < MOST_HOMES:
        for home, intervals in _newly_exposed(log).items():
            exposures[home] = exposures.get(home, log.interval) + intervals
        needless_until += _INTERVALS_A_NEEDLESS_OPENING * _needless(log)
    homes = sorted(exposures)
    until = np.array([exposures[home] for home in homes], "<i8")
    exposed = pack_agents(np.array(homes, np.int32)), zlib.compress(until.tobytes())
    return Spent(*exposed, needless_until, with_the_low_share(log))


def with_the_low_share(log: IntervalLog) -> tuple[int, ...]:
    """Returns the intervals in which the share fell, of the 30 days that end with this one."""
    earlier = tuple(each for each in log.begun.spent.low_share if each > log.interval - _MONTH)
    return (*earlier, log.interval) if log.has_the_low_share else earlier


def ample_openings(last_price: float, price: float) -> int:
    """Returns how many exact openings are usually enough: one more for each doubling of the price's move."""
    start, end = _cells([last_price, price])
    return _OPENINGS_IF_CALM + math.floor(math.log2(1 + abs(end - start)))


def near_cells(last_price: float, price: float) -> int:
    """Returns how far beyond these two prices a search usually opens at most, in cells of the grid."""
    start, end = _cells([last_price, price])
    return _NEAR_CELLS + _OVERSHOOT * abs(end - start)


def _exposures(spent: Spent) -> dict[int, int]:
    until = np.frombuffer(zlib.decompress(spent.exposed_until) if spent.exposed else b"", "<i8")
    return dict(zip(unpack_agents(spent.exposed).tolist(), until.tolist(), strict=True))


def _newly_exposed(log: IntervalLog) -> dict[int, int]:
    """Returns, for each agent that left between two sets, how many intervals pay off the blurs before."""
    found, blurs = dict[int, int](), 0
    for before, after in pairwise(log.sets):
        blurs += sum(not each.exact for each in log.openings if each.pass_number == before.pass_number)
        blurs_a_week = (blur_kw(before.homes_enrolled) / _BLUR_OF_A_WEEK_KW) ** 2
        left = np.setdiff1d(after.agents_left_out, before.agents_left_out).tolist()
        found |= dict.fromkeys(left, math.ceil(_WEEK * blurs / blurs_a_week))
    return found


def _needless(log: IntervalLog) -> int:
    """Counts the exact openings that were too many, or those far from the price's path, if they are more."""
    opened = log.exact_prices
    if not (opened and log.begun.prices) or fixed_search_from(log.begun) is not None:
        return 0
    if log.sets[0].homes_enrolled < _FEWEST_HOMES_TO_TELL:
        return 0
    path = log.begun.prices[-1], log.prices[-1] if log.record else opened[-1]
    low, high = sorted(_cells(list(path)))
    near = near_cells(*path)
    far = sum(not low - near <= cell <= high + near for cell in _cells(opened))
    return max(far, len(opened) - ample_openings(*path))


def _cells(prices: list[float]) -> list[int]:
    cells: list[int] = np.searchsorted(price_grid(_ALL_PRICES), prices).tolist()
    return cells
