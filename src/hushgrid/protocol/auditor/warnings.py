"""What the rules allow, but an honest operator does not do. It can be read from the log alone.

Totals that differ by who was absent slowly give homes away. An operator can hasten that by dropping one home
again and again, or by opening prices that the search does not need. A warning is a reason to ask, and no
proof: a home with a bad connection is dropped again and again too.
"""

import math
from collections import Counter, deque
from collections.abc import Iterator, Sequence
from itertools import pairwise
from typing import Literal, NamedTuple

import msgspec
import numpy as np

from hushgrid.market.events import event_at
from hushgrid.market.outlook import HOUR
from hushgrid.market.units import Index
from hushgrid.protocol.auditor.budgets import ample_openings, fixed_search_from
from hushgrid.protocol.auditor.log import IntervalLog, Restarted, SetFixed
from hushgrid.protocol.record import Record, parse_record, unpack_agents

WINDOW = 288
"""Intervals: a day. An interval's warnings depend on no older ones, so every reader finds the same."""

MANY_MISSED = 6
"""Of the last hour's fresh records. By then a room or a battery has begun to drift from the crowd's."""

_SURPRISE = 25.0
"""Chance alone takes a home over the limit less often than once in e to this power."""
_FEWEST_USUAL_DROPS = 1.0
"""Or in a quiet fleet, a home that restarts three times would stand out."""
_OUTAGE_SHARE = 0.25
"""Of a cell. One broker of a pair carries about half."""
_FEWEST_IN_AN_OUTAGE = 20
_USUAL_SHARE = 0.9
"""Of the enrolled homes. Those that are missing are no cover for the rest."""
_MOST_EXCESS = 150
"""Openings in a day. `benchmarks.privacy.needless_openings` shows how near an honest search comes."""
_MOST_NAMED = 8


class AuditWarning(msgspec.Struct, frozen=True):
    code: Literal[
        "dropped_often",
        "cell_dropped_often",
        "needless_openings",
        "many_openings",
        "small_set",
        "not_acting",
        "restarted",
    ]
    interval: int
    message: str
    agents: list[int] = []


class Lookout:
    """Is shown each interval once it is over, in order. There may be gaps."""

    def __init__(self) -> None:
        self._dropped = _DroppedOften()
        self._idle = _Idle()
        self.excess = Excess()

    def see(self, log: IntervalLog) -> list[AuditWarning]:
        record = None if log.record is None else parse_record(log.record)
        found = [
            *self._dropped.see(log),
            _out_of_range(log, record),
            self.excess.see(log, record),
            _small_set(log),
            _restarted(log),
            self._idle.see(record) if record else None,
        ]
        return [warning for warning in found if warning]


# A home that is dropped again and again.


class _Drop(NamedTuple):
    """An agent is *dropped* when it is in one opened set and not in the next, blurred or exact.

    The next set may be of the same interval or a later one, with a record or without. So every way of taking
    totals with and without a home counts, and a home that is switched off for days counts once.
    """

    since: int
    """The interval of the set that they were in."""
    agents: Index
    cells: Index
    """Those that lost a large part of their agents at once. That counts against the cell, and not them."""
    share: float
    """That `agents` are of that set."""

    @classmethod
    def between(cls, before: SetFixed, after: SetFixed) -> "_Drop":
        exposed, left_out = unpack_agents(before.participants), unpack_agents(after.left_out)
        is_dropped = np.isin(left_out, exposed, kind="table")
        cells = np.zeros(0, np.int32)
        if after.cell_sizes:
            cell, sizes = after.cells_of_the_left_out, np.array(after.cell_sizes)
            lost = np.bincount(cell[is_dropped], minlength=len(sizes))
            is_outage = lost >= np.maximum(_OUTAGE_SHARE * sizes, _FEWEST_IN_AN_OUTAGE)
            is_dropped &= ~is_outage[cell]
            cells = np.flatnonzero(is_outage).astype(np.int32)
        return cls(before.interval, left_out[is_dropped], cells, is_dropped.sum() / max(1, len(exposed)))


class _Drops:
    """Those of the last day, in one sequence of sets."""

    def __init__(self) -> None:
        self._last: SetFixed | None = None
        self._recent: deque[_Drop] = deque()
        self._by_agent = np.zeros(0, np.int32)

    @property
    def average(self) -> float:
        return sum(drop.share for drop in self._recent)

    def of_agents(self, agents: Index) -> Index:
        self._make_room_for(agents)
        return self._by_agent[agents]

    def of_cell(self, cell: int) -> int:
        return sum(cell in drop.cells for drop in self._recent)

    def see(self, interval: int, sets: Sequence[SetFixed]) -> list[_Drop]:
        """Returns the new ones."""
        in_turn = [self._last, *sets] if self._last else sets
        drops = [_Drop.between(before, after) for before, after in pairwise(in_turn)]
        self._last = in_turn[-1] if in_turn else None
        for drop in drops:
            self._make_room_for(drop.agents)
            self._by_agent[drop.agents] += 1
        self._recent += drops
        while self._recent and self._recent[0].since <= interval - WINDOW:
            self._by_agent[self._recent.popleft().agents] -= 1
        return drops

    def _make_room_for(self, agents: Index) -> None:
        lacking = int(agents.max(initial=0)) + 1 - len(self._by_agent)
        self._by_agent = np.pad(self._by_agent, (0, max(0, lacking)))


class _DropsFromLooks:
    """Those of the last day. A home is dropped if it misses a look, and was in the last that had its cell.

    So a far home, which misses every look, is never dropped. Nor is one whose whole cell came late.
    """

    def __init__(self) -> None:
        self._dropped: dict[int, Counter[int]] = {}
        """By the interval of the look that they were in."""
        self._counts = Counter[int]()
        self._last_in = np.zeros(0, np.int64)
        """By agent: the interval of its last look, unless it has missed one since."""

    def of_agents(self, agents: Index) -> Index:
        return np.array([self._counts[agent] for agent in agents.tolist()], np.int32)

    def see(self, log: IntervalLog) -> Index:
        """Returns the agents that the interval's look has dropped."""
        for since in [since for since in self._dropped if since <= log.interval - WINDOW]:
            self._counts -= self._dropped.pop(since)
        if (look := log.look) is None:
            return np.zeros(0, np.int32)
        inside, missed = unpack_agents(look.participants), unpack_agents(look.left_out)
        lacking = int(max(inside.max(initial=0), missed.max(initial=0))) + 1 - len(self._last_in)
        self._last_in = np.pad(self._last_in, (0, max(0, lacking)), constant_values=-WINDOW)
        dropped: Index = missed[self._last_in[missed] > log.interval - WINDOW]
        for agent, since in zip(dropped.tolist(), self._last_in[dropped].tolist(), strict=True):
            self._dropped.setdefault(since, Counter())[agent] += 1
            self._counts[agent] += 1
        self._last_in[missed], self._last_in[inside] = -WINDOW, log.interval
        return dropped


class _DroppedOften:
    """Every set and look counts against a home, but only exact sets towards the average.

    A blurred set needs no pass. So at no cost an operator could invent sets that raise the average, or one in
    which the home's cell seems to fail just as the home is dropped.
    """

    def __init__(self) -> None:
        self._all = _Drops()
        self._exact = _Drops()
        self._looks = _DropsFromLooks()

    def see(self, log: IntervalLog) -> Iterator[AuditWarning]:
        drops = self._all.see(log.interval, log.sets)
        drops += self._exact.see(log.interval, [log.exact_set] if log.exact_set else [])
        from_a_look = self._looks.see(log)
        if not (drops or len(from_a_look)):
            return
        limit = _too_many_drops(self._exact.average)
        agents = np.unique(np.concatenate([from_a_look, *(drop.agents for drop in drops)]))
        counts = np.maximum(self._all.of_agents(agents), self._exact.of_agents(agents))
        counts += self._looks.of_agents(agents)
        if often := dict(
            zip(agents[counts >= limit].tolist(), counts[counts >= limit].tolist(), strict=True)
        ):
            yield AuditWarning("dropped_often", log.interval, self._message("agent", often), list(often))
        cells = sorted({cell for drop in drops for cell in drop.cells.tolist()})
        if outages := {cell: count for cell in cells if (count := self._of_cell(cell)) >= limit}:
            yield AuditWarning("cell_dropped_often", log.interval, self._message("cell", outages))

    def _of_cell(self, cell: int) -> int:
        return max(self._all.of_cell(cell), self._exact.of_cell(cell))

    def _message(self, kind: str, counts: dict[int, int]) -> str:
        most = Counter(counts).most_common(_MOST_NAMED)
        named = ", ".join(f"{kind} {number} {count} times" for number, count in most)
        more = f", and {len(counts) - len(most):,} more {kind}s" if len(counts) > len(most) else ""
        return (
            f"Dropped again and again in the last {WINDOW} intervals: {named}{more}. "
            f"The average home was dropped {self._exact.average:.1f} times."
        )


def _too_many_drops(usual: float) -> int:
    """The fewest that chance can't explain, by the Chernoff bound, if the average agent had `usual`."""
    usual = max(usual, _FEWEST_USUAL_DROPS)
    count = math.ceil(usual)
    while count * math.log(count / usual) - count + usual < _SURPRISE:
        count += 1
    return count


def _small_set(log: IntervalLog) -> AuditWarning | None:
    if log.has_refused_a_set:
        message = "A set was refused: it lacked too many homes of one kind, or too few in it had a meter."
        return AuditWarning("small_set", log.interval, message)
    for fixed in log.sets:
        if fixed.homes < _USUAL_SHARE * fixed.homes_enrolled:
            message = (
                f"Pass {fixed.pass_number} was opened with only {fixed.homes:,} of {fixed.homes_enrolled:,} "
                "homes. If the missing are those that respond to price, the rest have little cover."
            )
            return AuditWarning("small_set", log.interval, message)
    return None


def _restarted(log: IntervalLog) -> AuditWarning | None:
    if not any(isinstance(entry, Restarted) for entry in log.entries):
        return None
    message = (
        "The auditor started again during this interval. It opens nothing more if its log may have been put "
        "back meanwhile, but a snapshot of the running machine, or another replica, could get round that."
    )
    return AuditWarning("restarted", log.interval, message)


class _Idle:
    """A home that takes part but is kept from its setpoints. The log has only the operator's word on that."""

    def __init__(self) -> None:
        self._recent: deque[Record] = deque(maxlen=HOUR)

    def see(self, record: Record) -> AuditWarning | None:
        if event_at(record.events, record.interval - 1):  # those that opt out of an event are listed too
            return None
        self._recent.append(record)
        lists = (each.not_acted for each in self._recent if each.interval > record.interval - HOUR)
        missed = [np.empty(0, np.int32), *(agents for agents in lists if agents is not None)]
        if not (agents := np.flatnonzero(np.bincount(np.concatenate(missed)) >= MANY_MISSED).tolist()):
            return None
        message = (
            f"{len(agents):,} agents, such as {agents[0]}, took part but did not act, {MANY_MISSED} times in "
            "an hour. Their rooms and batteries drift from the crowd's, which makes their bids stand out."
        )
        return AuditWarning("not_acting", record.interval, message, agents)


# Exact openings that no search would need.


def _out_of_range(log: IntervalLog, record: Record | None) -> AuditWarning | None:
    """The auditor sees no signs. But a record fixes them, and with none the operator gets the best case."""
    prices = log.exact_prices
    brackets = [(price, math.nextafter(price, math.inf)) for price in (-math.inf, *prices)]
    if record and record.price_lo is not None and record.price_hi is not None:
        brackets = [(record.price_lo, record.price_hi)]
    if not (needless := min((_ruled_out(prices, *bracket) for bracket in brackets), key=len)):
        return None
    listed = ", ".join(f"{price:g}" for price in needless)
    message = f"Prices were opened exactly that earlier openings had already ruled out: {listed}."
    return AuditWarning("needless_openings", log.interval, message)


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
        if last is None or last.price is None or not log.exact_prices:
            return None
        if fixed_search_from(log.begun) is not None:  # the auditor has demanded each of them
            return None
        ample = ample_openings(last.price, log.exact_prices[-1])
        self._recent.append(_Overspent(last.interval, max(0, len(log.exact_prices) - ample)))
        while self._recent and self._recent[0].since <= log.interval - WINDOW:
            self._recent.popleft()
        if len(log.exact_prices) <= ample or self.total <= _MOST_EXCESS:
            return None
        message = (
            f"{len(log.exact_prices)} prices were opened exactly, where {ample} are ample. That makes "
            f"{self.total:,} too many in the last {WINDOW} intervals, and chance explains {_MOST_EXCESS}."
        )
        return AuditWarning("many_openings", log.interval, message)
