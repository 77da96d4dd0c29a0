"""Turns what the ledger and the coordinator say into the cluster's health. No I/O.

What is not known is reported as not known: a coordinator that has fallen silent has no view of the hosts,
and a follower can't tell which are slow.
"""

from collections import Counter
from collections.abc import Collection, Iterator
from typing import Literal

import msgspec

from hushgrid.console.damage import Damage
from hushgrid.console.market_problems import (
    cure_for_an_outage,
    grid_problems,
    lowered_share_problems,
    participation_problems,
)
from hushgrid.console.records import Recent
from hushgrid.console.reissue import why_no_record
from hushgrid.console.releases import protocol_problems, releases_in
from hushgrid.console.views import (
    WHY_STALE,
    AuditorReplicas,
    Brokers,
    Cell,
    ClusterHealth,
    Concentrators,
    CoordinatorState,
    DeviceChecks,
    Hosts,
    Problem,
    Summary,
    explain,
    power_text,
)
from hushgrid.fleet.fleet import LoweredShare
from hushgrid.market.timetable import Timetable
from hushgrid.protocol.coordinator.health import Health
from hushgrid.protocol.messages import TOO_SLOW, PriceChecks
from hushgrid.protocol.record import Record
from hushgrid.transport.beacon import BrokerState

SILENT_AFTER_S = 10.0
"""A coordinator reports a few times a second."""
GRACE_S = 10.0
"""How long after its deadline an interval's stale record may take to appear."""
_MOST_NAMED = 8
_MANY_IDLE = 0.05  # of the homes; a few always crash between the total and the record
_COMPLAINTS = {
    "disconnected": "lost its link or restarted in the middle of a pass",
    "silent": "did not answer in time; check its link, its load and its disk",
    "isolated": "can't reach its neighbours",
    "refused": "refused to take part; its log says why",
    "missed_the_gate": "started, or had its clock set, after the gate, and joins the next interval",
    "gate_not_closed": "says that the gate has not closed yet; check its clock and its timetable",
    "other_outlook": "had not got this hour's outlook by the gate, and joins the next interval",
    "wrong_clock": "sits out, because its clock is wrong; have it set",
    "second_token": "sits the interval out, because the auditor lost its log and began it again",
    "no_seal_key": "holds no key that the directory lists for its seals; renew it, and copy the directory",
    "nonsense": "sent a reply that makes no sense",
    "spoiled_the_total": "spoiled a total",
    "false_power": "could not prove that it bid within its rating; its software may have been altered",
    "keeps_restarting": "says again and again that it has restarted",
}
_CONTRADICTIONS = {
    "off_the_ladder": "its two prices are not on the ladder that they bid on",
    "no_bracket": "its totals do not show supply meeting demand between its two prices",
    "wrong_fill": "its fill is not the one that its totals give",
    "wrong_price": "its price is not the one that its totals give",
    "wrong_sums": "its schedule does not add up to its totals",
    "wrong_generator": "its setpoint for one of their generators is not the one that its bid gives",
}
SHARED_KEY = Problem(
    code="ledger_key_shared",
    severity="warning",
    message=(
        "The coordinators share one key to etcd, which can't be revoked. So one that is revoked can still "
        "hold up the ledger. Give each its own: see docs/ledger.md, under 'Who may write'."
    ),
)


class Report(msgspec.Struct, frozen=True):
    """The file that a coordinator keeps rewriting."""

    at: float
    health: Health
    dropped: dict[str, int]
    cut_off: dict[int, str] = {}
    directory_conflict: str | None = None
    brokers: dict[str, BrokerState] = {}
    pairs: list[list[str]] = []
    cell_pairs: list[int] = []
    """By cell, if there are several."""
    gossip_unused: bool = False
    generators: list[int] = []
    homes_needed: int | None = None
    min_homes: int = 0
    lowered_share: LoweredShare | None = None
    homes_needed_while_lowered: int | None = None
    meter_problem: str | None = None

    def homes_needed_at(self, interval: int) -> int | None:
        is_lowered = self.lowered_share and self.lowered_share.covers(interval)
        return self.homes_needed_while_lowered if is_lowered else self.homes_needed


def diagnose(
    recent: Recent,
    damage: Damage,
    report: Report | None,
    timetable: Timetable,
    names: dict[str, str],
    now: float,
    watching_since: float,
) -> ClusterHealth:
    head = recent.head
    clearing_s = report.health.clearing_s.get(head.interval) if report and head else None
    live = if_live(report, now)
    late_s = _late_s(recent, timetable, now, watching_since)
    problems = [*_damage_problems(damage), *_ledger_problems(recent, live, late_s)]
    problems += [_staleness(head, live)] if head and head.status == "stale" else []
    problems += grid_problems(head, live.meter_problem if live else None) if head else []
    if head:
        problems += participation_problems(head, report.homes_needed_at(head.interval) if report else None)
        problems += lowered_share_problems(head, report.lowered_share if report else None)
    problems += _auditor_problems(live.health) if live else []
    problems += _broker_problems(live) if live else []
    problems += _concentrator_problems(live) if live else []
    problems += protocol_problems(live.health.cells) if live else []
    problems += _schedule_problems(recent, live.health if live else None, names)
    problems += _device_objections(live.health.price_checks) if live else []
    problems += _coordinator_problems(live) if live else [_silence(report, now)]
    problems.sort(key=lambda problem: problem.severity != "critical")
    return ClusterHealth(
        at=now,
        problems=problems,
        newest=Summary.of(head, clearing_s) if head else None,
        coordinator=_state(live) if live else None,
        period_s=timetable.period_s,
        deadline_s=timetable.deadline_s,
        finished=_is_finished(recent, timetable),
    )


def if_live(report: Report | None, now: float) -> Report | None:
    return report if report and abs(now - report.at) <= SILENT_AFTER_S else None


def _due_at(recent: Recent, timetable: Timetable, watching_since: float) -> float:
    """When the next record's deadline passes. Without a period, its gate closes as the last one ends."""
    gate_at = timetable.gate_at(recent.end)
    if gate_at is None:
        gate_at = recent.head.committed_at if recent.head else watching_since
    return gate_at + timetable.deadline_s


def _damage_problems(damage: Damage) -> Iterator[Problem]:
    if damage.found:
        yield Problem(
            code="ledger_damaged", severity="critical", message=f"The ledger is damaged: {damage.found}"
        )
    if damage.reports:
        message = f"A copy of the ledger needs attention: {'; '.join(damage.reports)}"
        yield Problem(code="ledger_replica", severity="warning", message=message)


def _is_finished(recent: Recent, timetable: Timetable) -> bool:
    return timetable.intervals is not None and recent.end >= timetable.intervals


def _late_s(recent: Recent, timetable: Timetable, now: float, watching_since: float) -> float:
    return 0.0 if _is_finished(recent, timetable) else now - _due_at(recent, timetable, watching_since)


def overdue(
    recent: Recent, report: Report | None, timetable: Timetable, now: float, watching_since: float
) -> list[Problem]:
    problems = _ledger_problems(recent, if_live(report, now), _late_s(recent, timetable, now, watching_since))
    return [problem for problem in problems if problem.code == "overdue"]


def _ledger_problems(recent: Recent, live: Report | None, late_s: float) -> Iterator[Problem]:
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
            f"{WHY_STALE[why_no_record(recent, live.health if live else None)]} Devices hold their last "
            "setpoints and mark them stale, and this console reissues the last schedule likewise."
        )
        yield Problem(code="overdue", severity="critical", message=message)


def _staleness(head: Record, report: Report | None) -> Problem:
    sentences = [f"Interval {head.interval} is stale ({head.reason}).", explain(head) or ""]
    if report and head.reason == "too_few_homes":
        sentences += _why_too_few(head, report)
    sentences += ["There is no schedule yet." if head.price is None else "The previous schedule is held."]
    return Problem(code="stale", severity="critical", message=" ".join(sentences), about=[head.reason or ""])


def _why_too_few(head: Record, report: Report) -> Iterator[str]:
    if (needed := report.homes_needed_at(head.interval)) is not None:
        yield f"It needed {needed:,} of the {head.homes_enrolled:,} enrolled."
        if needed > head.homes_enrolled:
            yield "Enrol more."
    if lost := [address for address, state in report.brokers.items() if state != "up"]:
        yield f"Brokers are down or cut off: {', '.join(lost)}."
    if gone := _hosts_that_are("gone", report):
        yield f"Not connected: {gone}. Hosts that are enrolled but not yet started count too."
    if dropped := report.dropped.get("other_version"):
        yield f"{dropped:,} messages have come from nodes of another release: upgrade them."
    if complaints := Counter(host.complaint for host in report.health.hosts if host.complaint):
        complaint, hosts = complaints.most_common(1)[0]
        yield f"The commonest cause, at {hosts:,} hosts: the host {_complaint(complaint)}."
    servers_are_well = not (lost or dropped) and all(report.health.concentrators.values())
    if needed is not None and report.health.leading and servers_are_well:
        yield from cure_for_an_outage(_connected_share(report), head.homes_enrolled, needed, report.min_homes)


def _connected_share(report: Report) -> float:
    """Returns that of the agents, or with several cells that of the hosts."""
    if cells := _cells(report):
        return 1 - sum(cell.gone for cell in cells) / max(1, sum(_host_counts(report).values()))
    gone = sum(host.agents for host in report.health.hosts if host.state == "gone")
    return 1 - gone / max(1, sum(host.agents for host in report.health.hosts))


def _auditor_problems(health: Health) -> Iterator[Problem]:
    """Only the leader asks the auditor anything. A follower knows only its own links."""
    replicas = _replicas(health)
    if replicas.gone and not replicas.up:
        message = (
            f"Coordinator {health.coordinator} can't reach any auditor. The lead goes to one that can, "
            "and if none can, the last schedule is held, and stale records are written afterwards. "
            "Mend the path from this coordinator, or ask whoever runs the auditor to start it."
        )
        yield Problem(code="no_auditor", severity="critical", message=message)
        return
    if health.leading and health.auditor.problem:
        message = f"No total can be read, as {health.auditor.problem}. Tell whoever runs the auditor."
        yield Problem(code="auditor_blocked", severity="critical", message=message)
    if replicas.gone:
        message = (
            f"Replicas of the auditor are not connected: {_some(replicas.gone)}. "
            "Any other can serve in their place. Tell whoever runs the auditor."
        )
        yield Problem(
            code="auditor_replica", severity="warning", message=message, about=[*map(str, replicas.gone)]
        )


def _replicas(health: Health) -> AuditorReplicas:
    links = list(enumerate(health.auditor.replicas))
    return AuditorReplicas(
        up=[replica for replica, connected in links if connected],
        gone=[replica for replica, connected in links if not connected],
    )


def _broker_problems(report: Report) -> Iterator[Problem]:
    brokers = _brokers(report)
    if brokers.down:
        dead = {pair for pair, addresses in enumerate(report.pairs) if {*addresses} <= {*brokers.down}}
        cells = [cell for cell, pair in enumerate(report.cell_pairs or [0]) if pair in dead]
        others = not cells and (brokers.up or brokers.cut_off)
        effect = "Nodes move to the others of their pair." if others else "So it can't reach any host."
        if cells and report.cell_pairs:
            effect = f"So these cells have no broker: {_some(cells)}."
        message = (
            f"This coordinator can't reach these brokers: {', '.join(brokers.down)}. {effect} "
            "Start them, or mend the path to them."
        )
        yield Problem(
            code="broker_down",
            severity="warning" if others else "critical",
            message=message,
            about=brokers.down,
        )
    if brokers.cut_off:
        message = (
            f"These brokers are up, but cut off from the leader's: {', '.join(brokers.cut_off)}. "
            "Their hosts are left out until they have moved. Mend the route between the brokers."
        )
        yield Problem(code="broker_cut_off", severity="warning", message=message, about=brokers.cut_off)


def _brokers(report: Report) -> Brokers:
    found = report.brokers.items()
    return Brokers(
        up=[address for address, state in found if state == "up"],
        down=[address for address, state in found if state == "down"],
        cut_off=[address for address, state in found if state == "cut_off"],
        pairs=report.pairs,
    )


def _concentrator_problems(report: Report) -> Iterator[Problem]:
    concentrators = _concentrators(report.health)
    if not concentrators.gone:
        return
    is_needed = not concentrators.up and any(cell.gone and not cell.up for cell in _cells(report)[1:])
    effect = "No other is, so cells go unheard." if is_needed else "Cells go to any that is."
    message = (
        f"Concentrators are not connected: {_some(concentrators.gone)}. {effect} "
        "Start them, mend their paths to this coordinator and to the auditor, or retire them."
    )
    yield Problem(
        code="concentrator_down",
        severity="critical" if is_needed else "warning",
        message=message,
        about=[*map(str, concentrators.gone)],
    )


def _concentrators(health: Health) -> Concentrators:
    links = health.concentrators.items()
    return Concentrators(
        up=[number for number, connected in links if connected],
        gone=[number for number, connected in links if not connected],
    )


def _cells(report: Report) -> list[Cell]:
    return [
        Cell(
            cell=each.cell,
            concentrator=each.concentrator,
            pair=pair,
            up=each.up,
            slow=each.slow,
            gone=max(0, each.hosts - each.up - each.slow),
            protocol=each.releases.protocol,
            releases=releases_in([each]),
        )
        for each, pair in zip(report.health.cells, report.cell_pairs, strict=False)
    ]


def _schedule_problems(recent: Recent, health: Health | None, names: dict[str, str]) -> Iterator[Problem]:
    """Only the leader knows who has acted on the newest record. Everyone can read it of the one before."""
    head = recent.head
    if head is None:
        return
    if not head.balances:
        off_kw = (head.net_kw or 0.0) + (head.residual_kw or 0.0) - (head.import_kw or 0.0)
        message = (
            f"By its own totals, the schedule of interval {head.interval} is out of balance by "
            f"{power_text(off_kw)}. The coordinator's software is faulty."
        )
        yield Problem(code="out_of_balance", severity="critical", message=message)
    idle_agents = [] if (not_acted := head.not_acted) is None else not_acted.tolist()
    if health and health.next_interval == recent.end and health.idle_generators:
        yield _not_acting(head, health.idle_generators, names, "critical")
    elif len(recent.records) > 1:
        before = recent.records[-2]
        if idle := sorted(before.generators.keys() & set(idle_agents)):
            yield _not_acting(before, idle, names, "warning")
    if len(idle_agents) > _MANY_IDLE * head.homes_enrolled:
        message = (
            f"{len(idle_agents):,} participants did not confirm acting in interval {head.interval - 1}: "
            f"{_some(idle_agents)}. Look at their hosts' logs."
        )
        yield Problem(code="homes_not_acting", severity="warning", message=message)


def _device_objections(checks: PriceChecks) -> Iterator[Problem]:
    if checks.holding:
        kinds = sorted(set(checks.holding.values()))[:_MOST_NAMED]
        why = "; ".join(_CONTRADICTIONS.get(kind, f'it fails their check "{kind}"') for kind in kinds)
        message = (
            f"Devices refuse the schedule and hold their last setpoints, because {why}. "
            f"Hosts: {_some(sorted(checks.holding))}. If that is most of them, the leader is faulty: stop it."
        )
        yield Problem(code="record_refused", severity="critical", message=message)
    if checks.unknown > checks.agreeing:
        message = (
            f"In interval {checks.interval}, most participants ({checks.unknown:,}) could not work out the "
            "price themselves. They acted on the auditor's signature. If this goes on, suspect the leader."
        )
        yield Problem(code="price_unchecked", severity="warning", message=message)


def _not_acting(
    record: Record, generators: list[int], names: dict[str, str], severity: Literal["critical", "warning"]
) -> Problem:
    scheduled_kw = abs(sum(record.generators.get(agent, 0.0) for agent in generators))
    called = [names.get(f"generator-{agent}", str(agent)) for agent in generators]
    message = (
        f"Generators did not confirm their setpoints for interval {record.interval}: {_some(called)}. "
        f"They were scheduled for {power_text(scheduled_kw)} in all."
    )
    return Problem(code="generators_not_acting", severity=severity, message=message, about=called)


def _silence(report: Report | None, now: float) -> Problem:
    since = f"for {_duration(abs(now - report.at))}" if report else "yet"
    message = f"This coordinator has not reported {since}. It is stopped or stuck, or its disk is full."
    return Problem(code="coordinator_silent", severity="critical", message=message)


def _coordinator_problems(report: Report) -> Iterator[Problem]:
    if report.health.problem:
        message = f"This coordinator can't work: {report.health.problem}"
        yield Problem(code="coordinator_blocked", severity="critical", message=message)
    if report.health.false_total:
        message = f"The proofs show that {report.health.false_total}. That total is in no record."
        yield Problem(code="false_total", severity="critical", message=message)
    if report.directory_conflict:
        message = (
            f"The enrolment authority has forgotten a change: {report.directory_conflict}. Nodes keep the "
            "one that they had, so its latest changes, revocations included, are not in force. "
            "Whoever holds the authority must run `hushgrid enroll DIR recover`."
        )
        yield Problem(code="directory_conflict", severity="critical", message=message)
    if report.gossip_unused:
        message = "This coordinator is set to gossip, which needs a fleet of one cell. It uses the tree."
        yield Problem(code="gossip_unused", severity="warning", message=message)
    if report.cut_off:
        yield Problem(code="hosts_cut_off", severity="warning", message=_name_the_cut_off(report.cut_off))
    if gone := _hosts_that_are("gone", report):
        yield Problem(code="hosts_gone", severity="warning", message=f"Not connected: {gone}.")
    if report.health.leading and (slow := _hosts_that_are("slow", report)):
        named = _complaints(report.health, TOO_SLOW)
        yield Problem(code="hosts_slow", severity="warning", message=f"Too slow to take part: {slow}.{named}")
    complaints = {host.complaint for host in report.health.hosts if host.complaint}
    if named := _complaints(report.health, complaints - {*TOO_SLOW}):
        agents = f" Agents left out for it: {_some(report.health.guilty)}." if report.health.guilty else ""
        yield Problem(code="hosts_misbehaving", severity="warning", message=(named + agents).strip())
    if damaged := [host.host for host in report.health.hosts if host.damaged]:
        message = (
            f"These hosts have set damaged files aside in the last day, and caught up: {_some(damaged)}."
        )
        yield Problem(code="host_disks_damaged", severity="warning", message=message)


def _complaints(health: Health, kinds: Collection[str]) -> str:
    hosts = [
        (host.host, host.complaint) for host in health.hosts if host.complaint and host.complaint in kinds
    ]
    return "".join(f" Host {host} {_complaint(complaint)}." for host, complaint in hosts[:_MOST_NAMED])


def _complaint(word: str) -> str:
    """A concentrator of a later release may give one that has no sentence here."""
    return _COMPLAINTS.get(word, f'lost its place for "{word}"')


def _some(numbers: list[int] | list[str]) -> str:
    return ", ".join(map(str, numbers[:_MOST_NAMED])) + (" and more" if len(numbers) > _MOST_NAMED else "")


def _name_the_cut_off(cut_off: dict[int, str]) -> str:
    named = [f"host {host} was cut off: {offence}" for host, offence in sorted(cut_off.items())]
    if len(named) > _MOST_NAMED:
        named[_MOST_NAMED:] = [f"and {len(named) - _MOST_NAMED:,} more"]
    return f"Over budget: {'; '.join(named)}."


def _hosts_that_are(state: Literal["slow", "gone"], report: Report) -> str | None:
    counts = _host_counts(report)
    if not counts.get(state):
        return None
    so_many = f"{counts[state]:,} of {sum(counts.values()):,} hosts"
    if cells := sorted(_cells(report), key=lambda cell: -getattr(cell, state)):
        return f"{so_many}, in cells {_some([c.cell for c in cells if getattr(c, state)])}"
    agents = sum(host.agents for host in report.health.hosts if host.state == state)
    return f"{so_many}{' of cell 0' if report.cell_pairs else ''}, with {agents:,} agents"


def _host_counts(report: Report) -> dict[Literal["up", "slow", "gone"], int]:
    if cells := _cells(report):
        return {state: sum(getattr(cell, state) for cell in cells) for state in ("up", "slow", "gone")}
    count = Counter(host.state for host in report.health.hosts)
    if report.health.leading:
        return {"up": count["up"], "slow": count["slow"], "gone": count["gone"]}
    return {"up": count["up"] + count["slow"], "gone": count["gone"]}


def _state(report: Report) -> CoordinatorState:
    health, counts = report.health, _host_counts(report)
    missing = ("slow", "gone") if health.leading else ("gone",)
    sizes = [host.agents for host in health.hosts if host.state in missing]
    hosts = Hosts(
        counts=counts,
        up=[host.host for host in health.hosts if host.state not in missing],
        slow=[host.host for host in health.hosts if host.state == "slow"] if health.leading else None,
        gone=[host.host for host in health.hosts if host.state == "gone"],
        agents_missing=sum(sizes) if len(sizes) == sum(counts.values()) - counts["up"] else None,
    )
    return CoordinatorState(
        number=health.coordinator,
        leading=health.leading,
        phase=health.phase,
        hosts=hosts,
        auditor=_replicas(health),
        brokers=_brokers(report),
        concentrators=_concentrators(health),
        cells=_cells(report),
        dropped=report.dropped,
        cut_off=report.cut_off,
        device_checks=_device_checks(health.price_checks),
        releases=releases_in(health.cells),
    )


def _device_checks(checks: PriceChecks) -> DeviceChecks | None:
    if checks.interval is None:
        return None
    return DeviceChecks(interval=checks.interval, agreeing=checks.agreeing, unknown=checks.unknown)


def _duration(seconds: float) -> str:
    if seconds < 120:
        return f"{seconds:.0f} s"
    return f"{seconds / 60:.0f} min" if seconds < 7200 else f"{seconds / 3600:,.0f} h"
