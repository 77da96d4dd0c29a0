"""What outside clients may have seen, given the ledger as it was at the end. No I/O.

Each rule yields a sentence for each time that it was broken.
"""

from collections.abc import Collection, Iterator, Sequence

import numpy as np

from hushgrid.protocol.record import Record
from hushgrid_testbed.chaos.history import History, Sighting
from hushgrid_testbed.chaos.storms import HARMLESS, of_role

RECOVERY_S = 30.0
"""What the cluster may need after a storm. A test's short deadline is not held against it for so long."""
CLOCK_SLACK_S = 10.0
"""How far apart clocks may be and still agree."""


def only_committed(records: Sequence[Record], sightings: Sequence[Sighting]) -> Iterator[str]:
    """Nothing was ever shown but the record that the ledger still holds."""
    for seen in sightings:
        where = f"{seen.source} ({seen.via}) showed interval {seen.interval}"
        if seen.interval >= len(records):
            yield f"{where}, which the ledger has lost"
        elif seen.interval >= 0:
            record = records[seen.interval]
            if seen.hash not in (None, record.hash) or seen.price != record.price:
                yield f"{where} as {seen.hash} at {seen.price}, not {record.hash} at {record.price}"


def never_backwards(sightings: Sequence[Sighting]) -> Iterator[str]:
    """The ledger's reads are linearizable, and each console only moves on."""
    if sightings:
        known = Knowledge([(seen.answered_at, seen.interval) for seen in sightings])
        for seen in sightings:
            if seen.via == "ledger" and seen.interval < (newest := known.before(seen.asked_at)):
                yield f"{seen.source} showed interval {seen.interval} as the newest, after {newest} was seen"
    shown: dict[str, int] = {}
    for seen in sorted((seen for seen in sightings if seen.via == "api"), key=lambda seen: seen.asked_at):
        if seen.interval < shown.get(seen.source, -1):
            yield f"{seen.source} went back from interval {shown[seen.source]} to {seen.interval}"
        shown[seen.source] = seen.interval


def never_early(history: History) -> Iterator[str]:
    """No wrong clock uses up an interval that has not begun."""
    for seen in history.sightings:
        gate_at = history.timetable.gate_at(seen.interval) if seen.interval >= 0 else None
        if seen.via == "ledger" and gate_at is not None and seen.answered_at < gate_at - CLOCK_SLACK_S:
            yield f"interval {seen.interval} had a record {gate_at - seen.answered_at:.0f} s before its gate"


def owed_fresh(history: History, intervals: int) -> list[int]:
    """The intervals that began after a storm, and were over, or should have been, before the next."""
    deadline_s, spans = history.timetable.deadline_s, history.spans(intervals)
    return [
        interval
        for calm in history.calms
        for interval, (gate_at, seen_at) in enumerate(spans)
        if gate_at >= calm.at + max(0.0, RECOVERY_S - deadline_s)
        and min(seen_at, gate_at + deadline_s) <= calm.until
    ]


def fresh_once_calm(history: History, intervals: int, feasible_but_stale: Collection[int]) -> Iterator[str]:
    for interval in owed_fresh(history, intervals):
        if interval in feasible_but_stale:
            yield f"interval {interval} is stale, though the faults had stopped and it could have cleared"


def fresh_if_harmless(history: History, intervals: int, feasible_but_stale: Collection[int]) -> Iterator[str]:
    """A harmless blow or a lost replica costs no interval, if the deadline leaves time."""
    if history.timetable.deadline_s < RECOVERY_S:
        return
    spans = history.spans(intervals)
    for interval in feasible_but_stale:
        blows = [struck.blow for struck in history.during(*spans[interval])]
        hit = {name for blow in blows if blow.kind not in HARMLESS for name in blow.victims}
        if blows and _can_be_spared(sorted(hit), history.auditors):
            yield f"interval {interval} is stale, with no fault but {blows[0]}"


def _can_be_spared(names: Sequence[str], auditors: int) -> bool:
    replicas, members = of_role(names, "auditor"), of_role(names, "auditor_store")
    return len(replicas) + len(members) == len(names) and len(replicas) < auditors and len(members) <= 1


class Knowledge:
    """The newest interval that anyone had seen, at any time."""

    def __init__(self, sightings: Sequence[tuple[float, int]]) -> None:
        self._at, intervals = np.array(sorted([(0.0, -1), *sightings])).T
        self._newest = np.maximum.accumulate(intervals)

    def before(self, at: float) -> int:
        return int(self._newest[max(0, int(np.searchsorted(self._at, at)) - 1)])
