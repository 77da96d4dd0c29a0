"""Works out each member's credit for a month, from the ledger's lists of who took part and who acted.

A home *delivered* in an interval if that record is fresh and counts it, and the next record does not say that
it failed to act, or a later one has its receipt.

A stale interval is the market's fault, and shows nothing of any home. So it counts as delivered for every
member with an enrolled home, except those who delivered in none of that event's fresh intervals.

An account's credit is its enrolled kW, times the rate, times the share of the month's event intervals
in which a home of its delivered. An interval belongs to the month in which its gate closes.
"""

import itertools
import math
from collections import defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from decimal import Decimal
from fractions import Fraction
from typing import NamedTuple

import numpy as np

from hushgrid.authority.accounts import Member
from hushgrid.market.units import Flags, Index, Ints
from hushgrid.protocol.agent_lists import Runs
from hushgrid.protocol.agent_runs import NOBODY, without
from hushgrid.protocol.record import Record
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


class _Interval(NamedTuple):
    is_fresh: bool
    agents: Runs
    """Those that delivered or, if it is stale, all that were enrolled."""


def attendance(members: Sequence[Member], chains: Iterable[Chain], month: Month) -> Attendance:
    """Reads each chain whole. A record counts once the next has said who acted, or its chain has ended."""
    homes = sorted((home.agent, place) for place, member in enumerate(members) for home in member.homes)
    agents, owners = np.array(homes, np.int32).reshape(-1, 2).T.copy()

    def times_listed(intervals: Iterable[_Interval]) -> Ints:
        times = np.zeros(len(members), np.int64)
        for each in intervals:
            times[owners[_are_in(each.agents, agents)]] += 1  # once for each owner
        return times

    events = [event for chain in chains for event in _events_in(chain, month)]
    delivered = np.zeros(len(members), np.int64)
    for event in events:
        fresh = [each for each in event if each.is_fresh]
        in_fresh, in_stale = times_listed(fresh), times_listed(each for each in event if not each.is_fresh)
        sat_it_out = (in_fresh == 0) & bool(fresh)
        delivered += np.where(sat_it_out, 0, in_fresh + in_stale)
    stale = sum(not each.is_fresh for event in events for each in event)
    return Attendance(sum(map(len, events)), stale, delivered)


def credit(enrolled_kw: float, rate: Decimal, delivered: int, event_intervals: int) -> Decimal:
    """It is exact until it is rounded to the cent. Half a cent goes to the member."""
    amount = Fraction(str(enrolled_kw)) * Fraction(rate) * delivered / max(event_intervals, 1)
    return Decimal(math.floor(100 * amount + Fraction(1, 2))).scaleb(-2)


def _events_in(chain: Chain, month: Month) -> list[list[_Interval]]:
    """Returns each event's intervals in that month.

    If no following record knows who acted, all who took part count.
    """
    events: defaultdict[int, dict[str, _Interval]] = defaultdict(dict)
    idle: defaultdict[str, Runs] = defaultdict(lambda: NOBODY)
    for record, following in itertools.pairwise(chain):
        if record and month.starts_at <= record.gate_closed_at < month.ends_at and record.event:
            assert record.lists, "records have had lists for longer than they have had events"
            is_fresh = record.status == "fresh"
            agents = record.lists.participants if is_fresh else record.lists.enrolled
            events[record.event.first][record.hash] = _Interval(is_fresh, agents)
            if is_fresh and following and following.lists and following.lists.not_acted is not None:
                idle[record.hash] = following.lists.not_acted
        for late in following.late_acts if following else ():
            idle[late.record_hash] = without(idle[late.record_hash], late.runs)
    return [
        [each._replace(agents=without(each.agents, idle[key])) for key, each in event.items()]
        for event in events.values()
    ]


def _are_in(runs: Runs, ascending: Index) -> Flags:
    """It looks up the runs' ends among the numbers, which is much faster than the other way round."""
    lengths = np.diff(ascending.searchsorted(runs.astype(np.int32)), prepend=0, append=len(ascending))
    return np.repeat(np.arange(len(lengths)) % 2 == 1, lengths)
