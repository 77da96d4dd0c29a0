"""The last schedule, issued again and marked stale, once an interval's deadline has passed with no record.

No record is written while the auditor, the ledger or every coordinator is away. Devices then hold their
setpoints by themselves, and this tells every other client the same, on time. The record comes later.
"""

from typing import Literal, NamedTuple

from hushgrid.console.records import Recent
from hushgrid.market.timetable import Timetable
from hushgrid.protocol.coordinator.health import Health
from hushgrid.protocol.record import Record

SEEN_WITHIN_S = 1.0
"""A console reads the ledger twice a second, so a record from just before the deadline shows by then."""
_HELD = "price", "homes_kw", "generators", "homes_enrolled", "controls", "grid_terms", "import_kw"

Reason = Literal["no_ledger", "no_auditor", "auditor_refused", "no_leader", "deadline"]


class Reissue(NamedTuple):
    interval: int
    reason: Reason
    gate_closed_at: float
    due_at: float
    """Its deadline."""
    repeats: Record | None
    """The newest record, if there is one."""


def record_of(shown: Record | Reissue) -> Record:
    """For a reissue, what a stale record would say. Nobody has signed that one, and it is in no chain."""
    if isinstance(shown, Record):
        return shown
    return Record(
        interval=shown.interval,
        status="stale",
        reason=shown.reason,
        gate_closed_at=shown.gate_closed_at,
        committed_at=shown.due_at,
        prev_hash=shown.repeats.hash if shown.repeats else None,
        **{name: getattr(shown.repeats, name) for name in _HELD if shown.repeats},
    )


def reissue(recent: Recent, health: Health | None, timetable: Timetable, now: float) -> Reissue | None:
    """For the newest interval whose deadline has passed, unless a record of it has been seen.

    `health` is the coordinator's, if that still reports. A console that has never read the ledger has no
    schedule to repeat.
    """
    head = recent.head
    interval = timetable.interval_at(now - timetable.deadline_s - SEEN_WITHIN_S)
    if interval is None:  # with no period, a gate closes as the interval before it ends
        interval, gate_at = recent.end, head.committed_at if head else now
    else:
        interval = interval if timetable.intervals is None else min(interval, timetable.intervals - 1)
        gate_at = timetable.gate_at(interval) or 0.0
    due_at = gate_at + timetable.deadline_s
    is_missing = recent.end <= interval != timetable.intervals and now >= due_at + SEEN_WITHIN_S
    if not is_missing or (recent.error and head is None):
        return None
    return Reissue(interval, why_no_record(recent, health), gate_at, due_at, head)


def why_no_record(recent: Recent, health: Health | None) -> Reason:
    """As far as this coordinator can tell. A follower knows only its own links."""
    if recent.error:
        return "no_ledger"
    if health is None:
        return "no_leader"
    if health.auditor.replicas and not any(health.auditor.replicas):
        return "no_auditor"
    if not health.leading:
        return "no_leader"
    if problem := health.auditor.problem:
        return "auditor_refused" if "refuses" in problem else "no_auditor"
    return "deadline"
