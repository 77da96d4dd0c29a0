"""What is wrong with the hosts: they are gone, slow, misbehaving, cut off or damaged."""

from collections.abc import Collection, Iterator
from typing import Literal

from hushgrid.console.health_views import CoordinatorState
from hushgrid.console.problems.problem import MOST_NAMED, Problem, name_of, problem, some
from hushgrid.console.report import Report
from hushgrid.protocol.coordinator.health import Health
from hushgrid.protocol.messages import PROVEN, TOO_SLOW

_COMPLAINTS = {
    "disconnected": "lost its link or restarted in the middle of a pass",
    "silent": "did not answer in time; check its link, its load and its disk",
    "isolated": "can't reach its neighbours",
    "refused": "refused to take part; its log says why",
    "no_bids": "had no usable bid, as when its meter is silent or its file of bids is missing",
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
_OFFENCES = {*PROVEN, "nonsense", "keeps_restarting"}
_FOR_OFFENDERS = "If it goes on, have the offenders' software checked, or ask the board to revoke them."


def host_problems(report: Report, state: CoordinatorState, names: dict[str, str]) -> Iterator[Problem]:
    health, hosts = report.health, state.hosts
    if report.cut_off:
        yield problem("hosts_cut_off", "warning", _name_the_cut_off(report.cut_off), report.cut_off)
    if gone := hosts_that_are("gone", report, state):
        which = "" if state.cells else f": {some(name_of(names, 'host', host) for host in hosts.gone)}"
        yield problem(
            "hosts_gone", "warning", f"Not connected: {gone}{which}.", hosts.gone, hosts.counts["gone"]
        )
    if slow := hosts_that_are("slow", report, state):
        message = f"Too slow to take part: {slow}.{_in_words(_complaints(health, TOO_SLOW))}"
        yield problem("hosts_slow", "warning", message, hosts.slow or [], hosts.counts["slow"])
    misdeeds = {host.complaint for host in health.hosts if host.complaint} - {*TOO_SLOW}
    if found := _complaints(health, misdeeds):
        agents = f" Agents left out for it: {some(health.guilty)}." if health.guilty else ""
        action = _FOR_OFFENDERS if misdeeds & _OFFENCES else ""
        message = (_in_words(found) + agents).strip()
        yield problem("hosts_misbehaving", "warning", message, found, action=action)
    if damaged := [host.host for host in health.hosts if host.damaged]:
        message = f"These hosts have set damaged files aside in the last day, and caught up: {some(damaged)}."
        yield problem("host_disks_damaged", "warning", message, damaged)


def hosts_that_are(how: Literal["slow", "gone"], report: Report, state: CoordinatorState) -> str | None:
    """Says how many there are, and names none."""
    counts = state.hosts.counts
    if not counts.get(how):
        return None
    so_many = f"{counts[how]:,} of {sum(counts.values()):,} hosts"
    if cells := sorted(state.cells, key=lambda cell: -getattr(cell, how)):
        return f"{so_many}, in cells {some(cell.cell for cell in cells if getattr(cell, how))}"
    agents = sum(host.agents for host in report.health.hosts if host.state == how)
    return f"{so_many}{' of cell 0' if report.cell_pairs else ''}, with {agents:,} agent{'s' * (agents != 1)}"


def complaint_text(word: str) -> str:
    """A concentrator of a later release may give one that has no sentence here."""
    return _COMPLAINTS.get(word, f'lost its place for "{word}"')


def _complaints(health: Health, kinds: Collection[str]) -> dict[int, str]:
    return {host.host: host.complaint for host in health.hosts if host.complaint and host.complaint in kinds}


def _in_words(complaints: dict[int, str]) -> str:
    return "".join(
        f" Host {host} {complaint_text(word)}." for host, word in [*complaints.items()][:MOST_NAMED]
    )


def _name_the_cut_off(cut_off: dict[int, str]) -> str:
    named = [f"host {host} was cut off: {offence}" for host, offence in sorted(cut_off.items())]
    if len(named) > MOST_NAMED:
        named[MOST_NAMED:] = [f"and {len(named) - MOST_NAMED:,} more"]
    return f"Over budget: {'; '.join(named)}."
