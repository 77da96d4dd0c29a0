"""Turns what the ledger and the coordinator say into the cluster's health. No I/O.

What is not known is reported as not known: a coordinator that has fallen silent has no view of the hosts,
and a follower can't tell which are slow.
"""

from hushgrid.console.cluster import state_of
from hushgrid.console.damage import Damage
from hushgrid.console.health_views import ClusterHealth
from hushgrid.console.layout import Layout
from hushgrid.console.problems import generators, hosts, ledger, market, schedule, servers
from hushgrid.console.records import Recent
from hushgrid.console.releases import protocol_problems
from hushgrid.console.report import Report, if_live
from hushgrid.console.standing import slow_for_s
from hushgrid.console.views import Summary
from hushgrid.market.timetable import Timetable


def diagnose(
    recent: Recent,
    damage: Damage,
    report: Report | None,
    timetable: Timetable,
    layout: Layout,
    names: dict[str, str],
    now: float,
    watching_since: float,
) -> ClusterHealth:
    head = recent.head
    live = if_live(report, now)
    state = state_of(live) if live else None
    late_s = ledger.seconds_late(recent, timetable, now, watching_since)
    problems = [*ledger.damage_problems(damage), *ledger.ledger_problems(recent, live, late_s)]
    if report:
        gone = {*state.hosts.gone} if state else set()
        problems += generators.lost_generators(recent, report.generators, layout.generator_hosts, gone, names)
    if head:
        problems += [schedule.staleness(head, live, state)] if head.status == "stale" else []
        if live and state and head.status == "fresh" and (waited_s := slow_for_s(recent, timetable, now)):
            problems += schedule.waiting_for_homes(head, waited_s, live, state)
        problems += market.grid_problems(head, live.meter_problem if live else None)
        problems += market.relief_problems(head)
        problems += market.forecast_problems(head, live.health.day_ahead if live else "")
        problems += market.participation_problems(
            head,
            report.homes_needed_at(head.interval) if report else None,
            report.health.new_homes if report else 0,
        )
        problems += market.lowered_share_problems(head, report.lowered_share if report else None)
        problems += market.low_share_problems(head, report.health.low_share if report else None)
    if live and state:
        problems += servers.server_problems(live, state)
        problems += protocol_problems(live.health.cells)
    problems += generators.idle_generators(recent, live.health if live else None, names)
    problems += schedule.schedule_problems(head) if head else []
    if live and state:
        problems += schedule.device_objections(live.health.price_checks)
        problems += servers.coordinator_problems(live)
        problems += hosts.host_problems(live, state, names)
    else:
        problems.append(servers.silence(report, now))
    problems.sort(key=lambda problem: problem.severity != "critical")
    return ClusterHealth(
        at=now,
        problems=problems,
        newest=Summary.of(head, None) if head else None,
        coordinator=state,
        period_s=timetable.period_s,
        deadline_s=timetable.deadline_s,
        finished=ledger.is_finished(recent, timetable),
        currency=layout.currency or None,
    )
