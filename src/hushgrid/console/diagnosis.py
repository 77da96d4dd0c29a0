"""Turns what the ledger and the coordinator say into the cluster's health. No I/O.

What is not known is reported as not known: a coordinator that has fallen silent has no view of the hosts,
and a follower can't tell which are slow.
"""

from collections.abc import Iterator

import msgspec

from hushgrid.console.records import Recent
from hushgrid.console.views import ClusterHealth, CoordinatorState, Hosts, Problem, Summary, explain
from hushgrid.coordinator.health import Health
from hushgrid.wire.timetable import Timetable

SILENT_AFTER_S = 10.0
"""A coordinator reports a few times a second."""
GRACE_S = 10.0
"""How long after its deadline an interval's stale record may take to appear."""
_MOST_NAMED = 12


class Report(msgspec.Struct, frozen=True):
    """The file that a coordinator keeps rewriting."""

    at: float
    health: Health
    dropped: dict[str, int]
    cut_off: dict[int, str] = {}


def diagnose(
    recent: Recent, report: Report | None, timetable: Timetable, now: float, watching_since: float
) -> ClusterHealth:
    head = recent.head
    clearing_s = report.health.clearing_s.get(head.interval) if report and head else None
    live = report if report and abs(now - report.at) <= SILENT_AFTER_S else None
    finished = timetable.intervals is not None and recent.end >= timetable.intervals
    late_s = 0.0 if finished else now - _due_at(recent, timetable, watching_since)
    problems = list(_ledger_problems(recent, late_s))
    problems += _coordinator_problems(live) if live else [_silence(report, now)]
    return ClusterHealth(
        at=now,
        problems=problems,
        newest=Summary.of(head, clearing_s) if head else None,
        coordinator=_state(live) if live else None,
        period_s=timetable.period_s,
        deadline_s=timetable.deadline_s,
        finished=finished,
    )


def _due_at(recent: Recent, timetable: Timetable, watching_since: float) -> float:
    """When the next record's deadline passes. Without a period, its gate closes as the last one ends."""
    gate_at = timetable.gate_at(recent.end)
    if gate_at is None:
        gate_at = recent.head.committed_at if recent.head else watching_since
    return gate_at + timetable.deadline_s


def _ledger_problems(recent: Recent, late_s: float) -> Iterator[Problem]:
    head = recent.head
    if recent.error:
        message = f"The ledger can't be read, so what is shown may be out of date: {recent.error}"
        yield Problem(code="ledger_unreachable", severity="critical", message=message)
    if recent.lost_interval is not None:
        message = (
            f"The ledger no longer holds the record that it had for interval {recent.lost_interval}. "
            "It has been rolled back or replaced."
        )
        yield Problem(code="ledger_diverged", severity="critical", message=message)
    if late_s > GRACE_S and (head or not recent.error):
        message = (
            f"No record of interval {recent.end} has been seen, {_duration(late_s)} after its deadline. "
            "Devices that have none hold their last setpoint, and mark it stale themselves."
        )
        yield Problem(code="overdue", severity="critical", message=message)
    if head and head.status == "stale":
        effect = "There is no schedule yet." if head.price is None else "The previous schedule is held."
        message = f"Interval {head.interval} is stale ({head.reason}). {explain(head)} {effect}"
        yield Problem(code="stale", severity="critical", message=message)


def _silence(report: Report | None, now: float) -> Problem:
    since = f"for {_duration(abs(now - report.at))}" if report else "yet"
    message = f"This coordinator has not reported {since}. It is stopped or stuck, or its disk is full."
    return Problem(code="coordinator_silent", severity="critical", message=message)


def _coordinator_problems(report: Report) -> Iterator[Problem]:
    if report.health.problem:
        message = f"This coordinator can't work: {report.health.problem}"
        yield Problem(code="coordinator_blocked", severity="critical", message=message)
    if report.cut_off:
        yield Problem(code="hosts_cut_off", severity="warning", message=_name_the_cut_off(report.cut_off))
    if gone := _hosts_that_are("gone", report):
        yield Problem(code="hosts_gone", severity="warning", message=f"Not connected: {gone}.")
    if report.health.leading and (slow := _hosts_that_are("slow", report)):
        yield Problem(code="hosts_slow", severity="warning", message=f"Too slow to take part: {slow}.")


def _name_the_cut_off(cut_off: dict[int, str]) -> str:
    named = [f"host {host} was cut off: {offence}" for host, offence in sorted(cut_off.items())]
    if len(named) > _MOST_NAMED:
        named[_MOST_NAMED:] = [f"and {len(named) - _MOST_NAMED:,} more"]
    return f"Over budget: {'; '.join(named)}."


def _hosts_that_are(state: str, report: Report) -> str | None:
    hosts = [host for host in report.health.hosts if host.state == state]
    agents = sum(host.agents for host in hosts)
    return f"{len(hosts):,} of {len(report.health.hosts):,} hosts, with {agents:,} agents" if hosts else None


def _state(report: Report) -> CoordinatorState:
    health = report.health
    missing = ("slow", "gone") if health.leading else ("gone",)
    hosts = Hosts(
        up=[host.host for host in health.hosts if host.state not in missing],
        slow=[host.host for host in health.hosts if host.state == "slow"] if health.leading else None,
        gone=[host.host for host in health.hosts if host.state == "gone"],
        agents_missing=sum(host.agents for host in health.hosts if host.state in missing),
    )
    return CoordinatorState(
        number=health.coordinator,
        leading=health.leading,
        phase=health.phase,
        hosts=hosts,
        dropped=report.dropped,
        cut_off=report.cut_off,
    )


def _duration(seconds: float) -> str:
    if seconds < 120:
        return f"{seconds:.0f} s"
    return f"{seconds / 60:.0f} min" if seconds < 7200 else f"{seconds / 3600:,.0f} h"
