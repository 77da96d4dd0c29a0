"""What is wrong with the ledger: it is away, damaged, rolled back, or has no record in time."""

from collections.abc import Iterator

from hushgrid.console.damage import Damage
from hushgrid.console.problems.problem import Problem, duration, problem
from hushgrid.console.records import Recent
from hushgrid.console.reissue import why_no_record
from hushgrid.console.report import Report, if_live
from hushgrid.console.views import WHY_STALE
from hushgrid.market.timetable import Timetable

GRACE_S = 10.0
"""How long after its deadline an interval's stale record may take to appear."""


SHARED_KEY = problem(
    "ledger_key_shared", "warning", "The coordinators share one key to etcd, which can't be revoked."
)


def damage_problems(damage: Damage) -> Iterator[Problem]:
    if damage.found:
        yield problem(
            code="ledger_damaged", severity="critical", message=f"The ledger is damaged: {damage.found}"
        )
    if damage.reports:
        message = f"A copy of the ledger needs attention: {'; '.join(damage.reports)}"
        yield problem(code="ledger_replica", severity="warning", message=message)


def ledger_problems(recent: Recent, live: Report | None, late_s: float) -> Iterator[Problem]:
    head = recent.head
    if recent.error:
        message = f"The ledger can't be read, so what is shown may be out of date: {recent.error}"
        yield problem(code="ledger_unreachable", severity="critical", message=message)
    if recent.lost_interval is not None:
        message = (
            f"The ledger no longer holds the record that it had for interval {recent.lost_interval}. "
            "It has been rolled back or replaced."
        )
        yield problem(code="ledger_diverged", severity="critical", message=message)
    if late_s > GRACE_S and (head or not recent.error):
        message = (
            f"No record of interval {recent.end} has been seen, {duration(late_s)} after its deadline. "
            f"{WHY_STALE[why_no_record(recent, live.health if live else None)]}"
        )
        yield problem(code="overdue", severity="critical", message=message)


def overdue(
    recent: Recent, report: Report | None, timetable: Timetable, now: float, watching_since: float
) -> list[Problem]:
    problems = ledger_problems(
        recent, if_live(report, now), seconds_late(recent, timetable, now, watching_since)
    )
    return [problem for problem in problems if problem.code == "overdue"]


def is_finished(recent: Recent, timetable: Timetable) -> bool:
    return timetable.intervals is not None and recent.end >= timetable.intervals


def seconds_late(recent: Recent, timetable: Timetable, now: float, watching_since: float) -> float:
    return 0.0 if is_finished(recent, timetable) else now - _due_at(recent, timetable, watching_since)


def _due_at(recent: Recent, timetable: Timetable, watching_since: float) -> float:
    """When the next record's deadline passes. Without a period, its gate closes as the last one ends."""
    gate_at = timetable.gate_at(recent.end)
    if gate_at is None:
        gate_at = recent.head.committed_at if recent.head else watching_since
    return gate_at + timetable.deadline_s
