"""Whether the newest record still gives the price that holds now. Every page goes by this. No I/O."""

from hushgrid.market.timetable import Timetable
from hushgrid.protocol.record import Record
from hushgrid.protocol.timeouts import RECORD_SLACK_S

_SLOW_SHARE = 0.25  # of the deadline
_LEAST_SLOW_S = 30.0


def is_live(newest: Record, timetable: Timetable, now: float) -> bool:
    """Says whether it is fresh, and the next record is neither overdue nor slow to come."""
    is_slow = long_wait_s(newest.interval + 1, timetable, now) is not None
    return newest.status == "fresh" and not is_slow and not is_overdue(newest, timetable, now)


def is_overdue(newest: Record | None, timetable: Timetable, now: float) -> bool:
    """Says whether the deadline of a newer record than this one has passed."""
    due = timetable.interval_at(now - timetable.deadline_s - RECORD_SLACK_S)
    return newest is None or newest.interval < (due or 0)


def long_wait_s(interval: int, timetable: Timetable, now: float) -> float | None:
    """Returns how long an interval has waited for its record, if that is far longer than is usual."""
    if (gate_at := timetable.gate_at(interval)) is None:
        return None
    return now - gate_at if now - gate_at > max(_LEAST_SLOW_S, _SLOW_SHARE * timetable.deadline_s) else None
