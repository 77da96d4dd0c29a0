"""Works out each member's credit for a month, from the ledger's lists of who took part and who acted.

A home *delivered* in an interval if that record is fresh and counts it, and the next record does not say that
it failed to act, or a later one has its receipt.

A stale interval is the market's fault, and shows nothing of any home. So it counts as delivered for every
member whose home was enrolled at its gate, except those who delivered in none of that event's fresh
intervals. After an outage a stale record is written late, and lists who is enrolled by then. So the
register's dates undo the changes that came between its gate and its commit.

An account's credit is its enrolled kW, times the rate, times the share of the month's event intervals
in which a home of its delivered. An interval belongs to the month in which its gate closes.
"""

import itertools
import math
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from decimal import Decimal
from fractions import Fraction
from typing import NamedTuple

import numpy as np

from hushgrid.authority.accounts import Member
from hushgrid.market.outlook import HOUR
from hushgrid.market.units import Flags, Index, Ints
from hushgrid.protocol.agent_lists import Runs
from hushgrid.protocol.agent_runs import NOBODY, without
from hushgrid.protocol.record import MOST_LATE_BOUNDS, Record
from hushgrid.protocol.timeouts import CLOCK_SLACK_S
from hushgrid.system.calendar import Month

Chain = Iterable[Record | None]
"""Its records, and then None if it will never have another."""


@dataclass(frozen=True)
class Attendance:
    event_intervals: int
    stale: int
    """So many of them were stale."""
    delivered: Ints
    """By member: in how many it did."""
    is_open: bool
    """The ledger ends within an event that had a stale interval, so it can't say yet who sat that out."""
    awaits_receipts: bool
    """A record of its last hour had no room for all the late receipts of one of these events."""


class _Interval(NamedTuple):
    is_fresh: bool
    agents: Runs
    """Those that delivered or, if it is stale, all that its record lists as enrolled."""
    gate_closed_at: float
    committed_at: float


class _Homes:
    """All the members' homes, in the order of their numbers."""

    def __init__(self, members: Sequence[Member]) -> None:
        homes = sorted(
            (home.agent, place, home.enrolled_at, home.retired_at)
            for place, member in enumerate(members)
            for home in member.homes
        )
        agents, self._owners, self._enrolled_at, self._retired_at = np.array(homes, np.int64).reshape(-1, 4).T
        self._agents = agents.astype(np.int32)
        self._members = len(members)

    def times_counted(self, intervals: Iterable[_Interval]) -> Ints:
        """Returns by member how many of these intervals count a home of theirs."""
        times = np.zeros(self._members, np.int64)
        for each in intervals:
            counted = _are_in(each.agents, self._agents) if each.is_fresh else self._enrolled_at_gate(each)
            times[self._owners[counted]] += 1  # once for each owner
        return times

    def _enrolled_at_gate(self, stale: _Interval) -> Flags:
        def came_between(dates: Ints) -> Flags:
            return (stale.gate_closed_at < dates) & (dates <= stale.committed_at + CLOCK_SLACK_S)

        listed = _are_in(stale.agents, self._agents)
        return (listed | came_between(self._retired_at)) & ~came_between(self._enrolled_at)


def attendance(members: Sequence[Member], chains: Iterable[Chain], month: Month) -> Attendance:
    """Reads each chain whole. A record counts once the next has said who acted, or its chain has ended."""
    homes, delivered = _Homes(members), np.zeros(len(members), np.int64)
    event_intervals = stale = 0
    is_open = awaits_receipts = False
    for event, has_ended, has_more_receipts in (
        each for chain in chains for each in _events_in(chain, month)
    ):
        own = [each for each in event if month.starts_at <= each.gate_closed_at < month.ends_at]
        own_stale = [each for each in own if not each.is_fresh]
        fresh = [each for each in event if each.is_fresh]
        delivered += homes.times_counted(each for each in own if each.is_fresh)
        if own_stale:
            sat_it_out = (homes.times_counted(fresh) == 0) & bool(fresh)
            delivered += np.where(sat_it_out, 0, homes.times_counted(own_stale))
            is_open |= not has_ended
        awaits_receipts |= has_more_receipts and bool(own)
        event_intervals += len(own)
        stale += len(own_stale)
    return Attendance(event_intervals, stale, delivered, is_open, awaits_receipts)


def credit(enrolled_kw: float, rate: Decimal, delivered: int, event_intervals: int) -> Decimal:
    """It is exact until it is rounded to the cent. Half a cent goes to the member."""
    amount = Fraction(str(enrolled_kw)) * Fraction(rate) * delivered / max(event_intervals, 1)
    return Decimal(math.floor(100 * amount + Fraction(1, 2))).scaleb(-2)


def _events_in(chain: Chain, month: Month) -> Iterator[tuple[list[_Interval], bool, bool]]:
    """Yields all the intervals of each event that reaches into that month, and whether it has ended.

    The last flag says that its late receipts are still queuing.
    If no following record knows who acted, all who took part count.
    """
    events: defaultdict[int, dict[str, _Interval]] = defaultdict(dict)
    idle: defaultdict[str, Runs] = defaultdict(lambda: NOBODY)
    full_at: dict[str, int] = {}
    following = None
    for record, following in itertools.pairwise(chain):
        if (
            record
            and record.event
            and (record.gate_closed_at < month.ends_at or record.event.first in events)
        ):
            if record.gate_closed_at < month.starts_at and record.event.first not in events:
                events.clear()  # the earlier ones ended before the month
            assert record.lists, "records have had lists for longer than they have had events"
            is_fresh = record.status == "fresh"
            agents = record.lists.participants if is_fresh else record.lists.enrolled
            interval = _Interval(is_fresh, agents, record.gate_closed_at, record.committed_at)
            events[record.event.first][record.hash] = interval
            if is_fresh and following and following.lists and following.lists.not_acted is not None:
                idle[record.hash] = following.lists.not_acted
        for late in following.late_acts if following else ():
            idle[late.record_hash] = without(idle[late.record_hash], late.runs)
            if following and len(late.bounds) == MOST_LATE_BOUNDS:
                full_at[late.record_hash] = following.interval
    queuing = {key for key, interval in full_at.items() if following and following.interval < interval + HOUR}
    running = following.event.first if following and following.event else None
    for first, event in events.items():
        acted = [each._replace(agents=without(each.agents, idle[key])) for key, each in event.items()]
        yield acted, first != running, not queuing.isdisjoint(event)


def _are_in(runs: Runs, ascending: Index) -> Flags:
    """It looks up the runs' ends among the numbers, which is much faster than the other way round."""
    lengths = np.diff(ascending.searchsorted(runs.astype(np.int32)), prepend=0, append=len(ascending))
    return np.repeat(np.arange(len(lengths)) % 2 == 1, lengths)
