"""Works out each member's credit for a month, from the ledger's lists of who took part and who acted.

A home *delivered* in an interval if that record is fresh and counts it, and the next record does not say that
it failed to act, or a later one has its receipt.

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
    """So many of them were stale. Nobody delivered in those."""
    delivered: Ints
    """By member: in how many it did."""


def attendance(members: Sequence[Member], chains: Iterable[Chain], month: Month) -> Attendance:
    """Reads each chain whole. A record counts once the next has said who acted, or its chain has ended."""
    homes = sorted((home.agent, place) for place, member in enumerate(members) for home in member.homes)
    agents, owners = np.array(homes, np.int32).reshape(-1, 2).T.copy()
    delivered, by_interval = np.zeros(len(members), np.int64), []
    for chain in chains:
        by_interval += _who_delivered(chain, month)
    for runs in by_interval:
        if runs is not None:
            delivered[owners[_are_in(runs, agents)]] += 1  # once for each owner
    return Attendance(len(by_interval), sum(runs is None for runs in by_interval), delivered)


def credit(enrolled_kw: float, rate: Decimal, delivered: int, event_intervals: int) -> Decimal:
    """It is exact until it is rounded to the cent. Half a cent goes to the member."""
    amount = Fraction(str(enrolled_kw)) * Fraction(rate) * delivered / max(event_intervals, 1)
    return Decimal(math.floor(100 * amount + Fraction(1, 2))).scaleb(-2)


def _who_delivered(chain: Chain, month: Month) -> list[Runs | None]:
    """Returns the agents for each of the month's event intervals, or None if it is stale.

    If no following record knows who acted, all who took part count.
    """
    took_part: dict[str, Runs | None] = {}
    idle: defaultdict[str, Runs] = defaultdict(lambda: NOBODY)
    for record, following in itertools.pairwise(chain):
        if record and month.starts_at <= record.gate_closed_at < month.ends_at and record.event:
            assert record.lists, "records have had lists for longer than they have had events"
            took_part[record.hash] = record.lists.participants if record.status == "fresh" else None
            if following and following.lists and following.lists.not_acted is not None:
                idle[record.hash] = following.lists.not_acted
        for late in following.late_acts if following else ():
            idle[late.record_hash] = without(idle[late.record_hash], late.runs)
    return [None if runs is None else without(runs, idle[key]) for key, runs in took_part.items()]


def _are_in(runs: Runs, ascending: Index) -> Flags:
    """It looks up the runs' ends among the numbers, which is much faster than the other way round."""
    lengths = np.diff(ascending.searchsorted(runs.astype(np.int32)), prepend=0, append=len(ascending))
    return np.repeat(np.arange(len(lengths)) % 2 == 1, lengths)
