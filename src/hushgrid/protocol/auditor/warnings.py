"""What the rules allow, but an honest operator does not do. It can be read from the log alone.

Totals that differ by who was absent slowly give homes away. An operator can hasten that by dropping one home
again and again, or by opening prices that the search does not need. A warning is a reason to ask, and no
proof: a home with a bad connection is dropped again and again too.
"""

import math
from collections import deque
from typing import Literal, NamedTuple

import msgspec
import numpy as np

from hushgrid.market.price_grid import price_grid
from hushgrid.market.units import Index
from hushgrid.protocol.auditor.log import IntervalLog, SetFixed
from hushgrid.protocol.record import Record, parse_record, unpack_agents

WINDOW = 288
"""Intervals: a day. An interval's warnings depend on no older ones, so every reader finds the same."""

_SURPRISE = 25.0
"""Chance alone takes a home over the limit less often than once in e to this power."""
_FEWEST_USUAL_DROPS = 1.0
"""Or in a quiet fleet, a home that restarts three times would stand out."""
_OPENINGS_IF_CALM = 4
_OPENINGS_FOR_LATER_PASSES = 0, 2, 4
"""For none, one, and any more: the operator chooses how many passes there are."""
_MOST_EXCESS = 150
"""Openings in a day. `benchmarks.privacy.needless_openings` shows how near an honest search comes."""
_ALL_PRICES = -2e9, 2e9
"""Other limits only cut the same grid short."""
_MOST_NAMED = 8


class AuditWarning(msgspec.Struct, frozen=True):
    code: Literal["dropped_often", "needless_openings", "many_openings"]
    interval: int
    message: str
    agents: list[int] = []


class Lookout:
    """Is shown each interval once it is over, in order. There may be gaps."""

    def __init__(self) -> None:
        self._drops = _Drops()
        self.excess = Excess()

    def see(self, log: IntervalLog) -> list[AuditWarning]:
        record = None if log.record is None else parse_record(log.record)
        found = [self._drops.see(log), _out_of_range(log, record), self.excess.see(log, record)]
        return [warning for warning in found if warning]


# A home that is dropped again and again.


class _Drop(NamedTuple):
    """An agent is *dropped* when it is in one opened set and not in the next, unless it was on the bench.

    The next set may be of the same interval or a later one, with a record or without. So every way of taking
    totals with and without a home counts, and a home that is switched off for days counts once.
    """

    since: int
    """The interval of the set that they were in."""
    agents: Index
    share: float
    """Of that set."""


class _Drops:
    def __init__(self) -> None:
        self._last: SetFixed | None = None
        self._recent: deque[_Drop] = deque()
        self._counts = np.zeros(0, np.int32)
        """By agent, of the recent drops."""

    def see(self, log: IntervalLog) -> AuditWarning | None:
        dropped = [self._count(fixed) for fixed in log.sets]
        while self._recent and self._recent[0].since <= log.interval - WINDOW:
            self._counts[self._recent.popleft().agents] -= 1
        if not dropped:
            return None
        usual = sum(drop.share for drop in self._recent)
        agents = np.concatenate(dropped)
        often = np.unique(agents[self._counts[agents] >= _too_many_drops(usual)]).tolist()
        if not often:
            return None
        named = [f"agent {agent} {self._counts[agent]} times" for agent in often[:_MOST_NAMED]]
        more = f", and {len(often) - _MOST_NAMED:,} more agents" if len(often) > _MOST_NAMED else ""
        message = (
            f"Dropped again and again in the last {WINDOW} intervals: {', '.join(named)}{more}. "
            f"The average is {usual:.1f}."
        )
        return AuditWarning("dropped_often", log.interval, message, often)

    def _count(self, fixed: SetFixed) -> Index:
        before, self._last = self._last, fixed
        if before is None:
            return np.zeros(0, np.int32)
        exposed = unpack_agents(before.participants)
        if before.interval == fixed.interval:
            exposed = exposed[~np.isin(exposed, unpack_agents(before.bench), kind="table")]
        agents = exposed[np.isin(exposed, unpack_agents(fixed.left_out), kind="table")]
        self._counts = np.pad(self._counts, (0, max(0, int(agents.max(initial=0)) + 1 - len(self._counts))))
        self._counts[agents] += 1
        self._recent.append(_Drop(before.interval, agents, len(agents) / max(1, len(exposed))))
        return agents


def _too_many_drops(usual: float) -> int:
    """The fewest that chance can't explain, by the Chernoff bound, if the average agent had `usual`."""
    usual = max(usual, _FEWEST_USUAL_DROPS)
    count = math.ceil(usual)
    while count * math.log(count / usual) - count + usual < _SURPRISE:
        count += 1
    return count


# Openings that no search would need.


def _out_of_range(log: IntervalLog, record: Record | None) -> AuditWarning | None:
    """The auditor sees no signs. But the record fixes those of its pass, and any other gets the best case."""
    for fixed in log.sets:
        prices = log.prices_opened(fixed.pass_number)
        brackets = [(price, math.nextafter(price, math.inf)) for price in (-math.inf, *prices)]
        if record and record.price_lo is not None and record.price_hi is not None and fixed is log.sets[-1]:
            brackets = [(record.price_lo, record.price_hi)]
        if needless := min((_ruled_out(prices, *bracket) for bracket in brackets), key=len):
            message = (
                f"Pass {fixed.pass_number} opened prices that its earlier openings had already ruled out: "
                f"{', '.join(f'{price:g}' for price in needless)}."
            )
            return AuditWarning("needless_openings", log.interval, message)
    return None


def _ruled_out(prices: list[float], price_lo: float, price_hi: float) -> list[float]:
    """Those outside the range that was left, if demand is short up to `price_lo` and long from `price_hi`."""
    low, high = -math.inf, math.inf
    needless = []
    for price in prices:
        if not low < price < high:
            needless.append(price)
        if price <= price_lo:
            low = max(low, price)
        if price >= price_hi:
            high = min(high, price)
    return needless


class _Overspent(NamedTuple):
    since: int
    """The interval whose price the search set out from."""
    openings: int


class Excess:
    """Openings beyond what is usually ample. One search may be unlucky, so a day is added up."""

    def __init__(self) -> None:
        self._last: Record | None = None
        self._recent: deque[_Overspent] = deque()

    @property
    def total(self) -> int:
        return sum(each.openings for each in self._recent)

    def see(self, log: IntervalLog, record: Record | None) -> AuditWarning | None:
        last, self._last = self._last, record or self._last
        if last is None or last.price is None or not log.openings:
            return None
        ample = _ample_openings(log, last.price)
        self._recent.append(_Overspent(last.interval, max(0, len(log.openings) - ample)))
        while self._recent and self._recent[0].since <= log.interval - WINDOW:
            self._recent.popleft()
        if len(log.openings) <= ample or self.total <= _MOST_EXCESS:
            return None
        message = (
            f"{len(log.openings)} prices were opened, where {ample} are usually ample. That makes "
            f"{self.total:,} too many in the last {WINDOW} intervals, and chance explains {_MOST_EXCESS}."
        )
        return AuditWarning("many_openings", log.interval, message)


def _ample_openings(log: IntervalLog, last_price: float) -> int:
    """A search needs one more for each doubling of the distance that the price has moved."""
    start, end = np.searchsorted(price_grid(_ALL_PRICES), [last_price, log.openings[-1].price]).tolist()
    for_later_passes = _OPENINGS_FOR_LATER_PASSES[: len(log.sets)][-1]
    return _OPENINGS_IF_CALM + math.floor(math.log2(1 + abs(end - start))) + for_later_passes
