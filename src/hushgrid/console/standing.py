"""The one verdict on whether the schedule in force is fresh. The page and `status` only print it. No I/O."""

from hushgrid.console.health_views import Standing
from hushgrid.console.problems.advice import ProblemCode
from hushgrid.console.problems.ledger import is_finished
from hushgrid.console.problems.problem import Problem
from hushgrid.console.records import Recent
from hushgrid.console.reissue import Reissue
from hushgrid.market.timetable import Timetable
from hushgrid.protocol.record import Record
from hushgrid.services.web.freshness import long_wait_s

DOUBTS: tuple[ProblemCode, ...] = ("ledger_unreachable", "ledger_diverged", "overdue", "record_refused")
"""With any of these, the newest record may not be the one that devices follow."""


def standing_of(
    head: Record | None, reissued: Reissue | None, problems: list[Problem], is_slow: bool
) -> Standing:
    if any(problem.code in DOUBTS for problem in problems):
        return Standing(state="doubtful", interval=head.interval if head else None)
    if reissued:
        return Standing(state="stale", interval=reissued.interval, reason=reissued.reason)
    if head is None:
        return Standing(state="empty", interval=None)
    if head.status == "fresh" and is_slow:
        return Standing(state="late", interval=head.interval + 1)
    return Standing(state=head.status, interval=head.interval, reason=head.reason)


def slow_for_s(recent: Recent, timetable: Timetable, now: float) -> float | None:
    """Returns how long the next interval has waited for its record, if that is far longer than is usual."""
    return None if is_finished(recent, timetable) else long_wait_s(recent.end, timetable, now)
