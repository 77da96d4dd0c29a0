"""What is wrong with the servers: the auditor, the brokers, the concentrators and this coordinator."""

from collections.abc import Iterator

from hushgrid.console.health_views import CoordinatorState
from hushgrid.console.problems.problem import Problem, duration, problem, some
from hushgrid.console.report import Report
from hushgrid.protocol.coordinator.health import Health


def server_problems(report: Report, state: CoordinatorState) -> Iterator[Problem]:
    yield from _auditor_problems(report.health, state)
    yield from _broker_problems(report, state)
    yield from _concentrator_problems(state)


def _auditor_problems(health: Health, state: CoordinatorState) -> Iterator[Problem]:
    """Only the leader asks the auditor anything. A follower knows only its own links."""
    replicas = state.auditor
    if replicas.gone and not replicas.up:
        message = f"Coordinator {health.coordinator} can't reach any auditor."
        yield problem(code="no_auditor", severity="critical", message=message)
        return
    if health.leading and health.auditor.problem:
        message = f"No total can be read, as {health.auditor.problem}."
        yield problem(code="auditor_blocked", severity="critical", message=message)
    if replicas.gone:
        message = f"Replicas of the auditor are not connected: {some(replicas.gone)}."
        yield problem(code="auditor_replica", severity="warning", message=message, about=replicas.gone)


def _broker_problems(report: Report, state: CoordinatorState) -> Iterator[Problem]:
    brokers = state.brokers
    if brokers.down:
        dead = {pair for pair, addresses in enumerate(report.pairs) if {*addresses} <= {*brokers.down}}
        cells = [cell for cell, pair in enumerate(report.cell_pairs or [0]) if pair in dead]
        others = not cells and (brokers.up or brokers.cut_off)
        effect = "Nodes move to the others of their pair." if others else "So it can't reach any host."
        if cells and report.cell_pairs:
            effect = f"So these cells have no broker: {some(cells)}."
        message = f"This coordinator can't reach these brokers: {', '.join(brokers.down)}. {effect}"
        yield problem(
            code="broker_down",
            severity="warning" if others else "critical",
            message=message,
            about=brokers.down,
            cost="" if others else "Every host that has no broker is left out of the schedule.",
        )
    if brokers.cut_off:
        message = f"These brokers are up, but cut off from the leader's: {', '.join(brokers.cut_off)}."
        yield problem(code="broker_cut_off", severity="warning", message=message, about=brokers.cut_off)


def _concentrator_problems(state: CoordinatorState) -> Iterator[Problem]:
    concentrators = state.concentrators
    if not concentrators.gone:
        return
    is_needed = not concentrators.up and any(cell.gone and not cell.up for cell in state.cells[1:])
    effect = "No other is, so cells go unheard." if is_needed else "Cells go to any that is."
    message = f"Concentrators are not connected: {some(concentrators.gone)}. {effect}"
    yield problem(
        code="concentrator_down",
        severity="critical" if is_needed else "warning",
        message=message,
        about=concentrators.gone,
        cost="Every host of an unheard cell is left out of the schedule." if is_needed else "",
    )


def silence(report: Report | None, now: float) -> Problem:
    since = f"for {duration(abs(now - report.at))}" if report else "yet"
    message = f"This coordinator has not reported {since}. It is stopped or stuck, or its disk is full."
    return problem(code="coordinator_silent", severity="critical", message=message)


def coordinator_problems(report: Report) -> Iterator[Problem]:
    if report.health.problem:
        message = f"This coordinator can't work: {report.health.problem}"
        yield problem(code="coordinator_blocked", severity="critical", message=message)
    if report.health.false_total:
        message = f"The proofs show that {report.health.false_total}."
        yield problem(
            code="false_total", severity="critical", message=message, about=[report.health.false_total]
        )
    if report.directory_conflict:
        message = f"The enrolment authority has forgotten a change: {report.directory_conflict}."
        yield problem(code="directory_conflict", severity="critical", message=message)
    if report.gossip_unused:
        message = "This coordinator is set to gossip, which needs a fleet of one cell."
        yield problem(code="gossip_unused", severity="warning", message=message)
