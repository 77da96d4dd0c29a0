"""What is wrong with the newest schedule: it is stale or out of balance, or devices do not follow it."""

from collections import Counter
from collections.abc import Iterator

from hushgrid.console.health_views import CoordinatorState
from hushgrid.console.problems.advice import CURES_FOR_STALE
from hushgrid.console.problems.hosts import complaint_text, hosts_that_are
from hushgrid.console.problems.market import cure_for_an_outage
from hushgrid.console.problems.problem import MOST_NAMED, Problem, duration, problem, some
from hushgrid.console.report import Report
from hushgrid.console.views import explain, power_text
from hushgrid.market.events import event_at
from hushgrid.protocol.messages import PriceChecks
from hushgrid.protocol.record import Record

_MANY_IDLE = 0.05  # of the homes; a few always crash between the total and the record


_CONTRADICTIONS = {
    "off_the_ladder": "its two prices are not on the ladder that they bid on",
    "no_bracket": "its totals do not show supply meeting demand between its two prices",
    "wrong_fill": "its fill is not the one that its totals give",
    "wrong_price": "its price is not the one that its totals give",
    "wrong_sums": "its schedule does not add up to its totals",
    "wrong_generator": "its setpoint for one of their generators is not the one that its bid gives",
}


def staleness(head: Record, report: Report | None, state: CoordinatorState | None) -> Problem:
    sentences = [f"Interval {head.interval} is stale ({head.reason}).", explain(head) or ""]
    action = CURES_FOR_STALE.get(head.reason or "", "")
    if report and state and head.reason == "too_few_homes":
        sentences += _why_too_few(head, report, state)
        if (lacking := (report.homes_needed_at(head.interval) or 0) - head.homes_enrolled) > 0:
            action = f"Ask the board to invite or enrol more homes: at least {lacking:,}."
    cost = "There is no schedule yet, so devices run on their own defaults." if head.price is None else ""
    return problem(
        code="stale",
        severity="critical",
        message=" ".join(sentences),
        about=[head.reason or ""],
        cost=cost,
        action=action,
    )


def waiting_for_homes(
    head: Record, waited_s: float, report: Report, state: CoordinatorState
) -> Iterator[Problem]:
    """The leader can tell well before the next interval's deadline that too few homes are connected."""
    needed, enrolled = report.homes_needed_at(head.interval + 1) or 0, head.homes_enrolled
    if state.leading and round(_connected_share(report, state) * enrolled) < needed:
        message = (
            f"Interval {head.interval + 1} has no price yet, {duration(waited_s)} after its gate. "
            f"Too few homes are connected: it needs {needed:,} of the {enrolled:,} enrolled."
        )
        yield problem(code="no_price_yet", severity="critical", message=message)


def _why_too_few(head: Record, report: Report, state: CoordinatorState) -> Iterator[str]:
    if (needed := report.homes_needed_at(head.interval)) is not None:
        yield f"It needed {needed:,} of the {head.homes_enrolled:,} enrolled."
    if lost := [address for address, state in report.brokers.items() if state != "up"]:
        yield f"Brokers are down or cut off: {', '.join(lost)}."
    if gone := hosts_that_are("gone", report, state):
        yield f"Not connected: {gone}. Hosts that are enrolled but not yet started may count too."
    if dropped := report.dropped.get("other_version"):
        yield f"{dropped:,} messages have come from nodes of another release: upgrade them."
    if complaints := Counter(host.complaint for host in report.health.hosts if host.complaint):
        complaint, hosts = complaints.most_common(1)[0]
        so_many = f"{hosts:,} host{'s' * (hosts != 1)}"
        yield f"The commonest cause, at {so_many}: the host {complaint_text(complaint)}."
    servers_are_well = not (lost or dropped) and all(report.health.concentrators.values())
    if needed is not None and report.health.leading and servers_are_well:
        yield from cure_for_an_outage(
            _connected_share(report, state), head.homes_enrolled, needed, report.min_homes
        )


def _connected_share(report: Report, state: CoordinatorState) -> float:
    """Returns that of the agents, or with several cells that of the hosts."""
    if cells := state.cells:
        return 1 - sum(cell.gone for cell in cells) / max(1, sum(state.hosts.counts.values()))
    gone = sum(host.agents for host in report.health.hosts if host.state == "gone")
    return 1 - gone / max(1, sum(host.agents for host in report.health.hosts))


def schedule_problems(head: Record) -> Iterator[Problem]:
    if not head.balances:
        off_kw = (head.net_kw or 0.0) + (head.residual_kw or 0.0) - (head.import_kw or 0.0)
        message = (
            f"By its own totals, the schedule of interval {head.interval} is out of balance by "
            f"{power_text(off_kw)}."
        )
        yield problem(code="out_of_balance", severity="critical", message=message)
    idle_agents = head.not_acted
    if idle_agents is not None and len(idle_agents) > _MANY_IDLE * head.homes_enrolled:
        message = (
            f"{len(idle_agents):,} participants did not confirm acting in interval {head.interval - 1}: "
            f"{some(idle_agents[: MOST_NAMED + 1].tolist())}."
        )
        if event_at(head.events, head.interval - 1):
            message += " That includes any homes that opted out of the peak event."
        yield problem(code="homes_not_acting", severity="warning", message=message)


def device_objections(checks: PriceChecks) -> Iterator[Problem]:
    if checks.holding:
        kinds = sorted(set(checks.holding.values()))[:MOST_NAMED]
        why = "; ".join(_CONTRADICTIONS.get(kind, f'it fails their check "{kind}"') for kind in kinds)
        message = (
            f"Devices refuse the schedule and hold their last setpoints, because {why}. "
            f"Hosts: {some(sorted(checks.holding))}."
        )
        yield problem(code="record_refused", severity="critical", message=message, about=checks.holding)
    if checks.unknown > checks.agreeing:
        message = (
            f"In interval {checks.interval}, most participants ({checks.unknown:,}) could not work out the "
            "price themselves. They acted on the auditor's signature."
        )
        yield problem(code="price_unchecked", severity="warning", message=message)
