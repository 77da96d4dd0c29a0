"""Credits agents that acted in a peak event, though the next record listed them in `not_acted`. No I/O.

A host sees that in the record. It then repeats its receipts with every answer, one record's at a time, until
a later record has them among its `late_acts`. So no server needs to remember them.
"""

from collections.abc import Iterable, Mapping
from hashlib import sha256

import numpy as np

from hushgrid.market.outlook import DAY
from hushgrid.market.units import Index
from hushgrid.protocol.agent_lists import are_in
from hushgrid.protocol.record import Record

Owed = Mapping[str, Index]
"""By a record's hash: the agents of one host that acted on it, and have not been credited."""


def named_wrongly(record: Record, following: Record, followed: Index) -> Owed:
    """Returns those of the agents that `followed` an event's record, which the next says did not."""
    idle = following.lists.not_acted if record.event and following.lists else None
    if idle is None or following.prev_hash != record.hash:
        return {}
    named = followed[are_in(idle, followed)].astype(np.int32)
    return {record.hash: np.unique(named)} if len(named) else {}


def still_owed(owed: Owed, record: Record) -> Owed:
    """Returns what that record has not credited, for a day's worth of records at most."""
    left = dict(owed)
    for each in record.late_acts:
        if (agents := left.get(each.record_hash)) is not None:
            left[each.record_hash] = agents[~are_in(each.runs, agents)]
    return dict([(record_hash, agents) for record_hash, agents in left.items() if len(agents)][-DAY:])


def in_turn(hashes: Iterable[str], interval: int, count: int) -> list[str]:
    """Returns so many, drawn anew for each interval, so that one which is never credited blocks no other."""
    return sorted(hashes, key=lambda each: sha256(f"{interval} {each}".encode()).digest())[:count]
