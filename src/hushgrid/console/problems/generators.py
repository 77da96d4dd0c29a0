"""What is wrong with the generators: they are missing from the schedule, or do not follow it."""

from collections.abc import Collection, Iterator, Mapping

from hushgrid.console.problems.problem import Problem, Severity, name_of, problem, some
from hushgrid.console.records import Recent
from hushgrid.console.views import power_text
from hushgrid.protocol.coordinator.health import Health
from hushgrid.protocol.record import Record


def lost_generators(
    recent: Recent,
    enrolled: list[int],
    hosts: Mapping[int, int],
    gone: Collection[int],
    names: dict[str, str],
) -> Iterator[Problem]:
    """Finds those that are in service, but are left out or on a host that is `gone`. `hosts` is by generator.

    It is critical if one of them was giving power when it was last scheduled.
    """
    if (head := recent.head) is None:
        return
    fresh = [record for record in reversed(recent.records) if record.status == "fresh"]
    in_service = _in_service(enrolled, head)
    cleared = fresh[0] if fresh else recent.records[0]  # a stale record only repeats that one's generators
    left_out = (
        in_service & _in_service(enrolled, cleared) - head.generators.keys()
        if head.price is not None
        else set()
    )
    if not (lost := sorted(left_out | {agent for agent in in_service if hosts.get(agent) in gone})):
        return
    last_in = {agent: next((each for each in fresh if agent in each.generators), None) for agent in lost}
    gave_kw = {agent: -record.generators[agent] for agent, record in last_in.items() if record}
    lost.sort(key=lambda agent: -gave_kw.get(agent, 0.0))
    before = max(filter(None, last_in.values()), key=lambda record: record.supply_kw, default=None)
    lost_kw = sum(gave_kw.values())
    their_hosts = dict.fromkeys(name_of(names, "host", hosts[agent]) for agent in lost if agent in hosts)
    action = (
        f"Check the power, the link and the log of {some(their_hosts)}. "
        "If the stop is planned, take the generator out."
    )
    yield problem(
        code="generator_lost",
        severity="critical" if lost_kw > 0 else "warning",
        message=f"Not taking part: {some(name_of(names, 'generator', agent) for agent in lost)}.",
        about=lost,
        cost=_cost_of_losing(lost_kw, before, head) if before and lost_kw > 0 else "",
        action=action if their_hosts else "",
    )


def _in_service(enrolled: list[int], record: Record) -> set[int]:
    return {*enrolled} - {*(record.controls.generators_out if record.controls else ())}


def _cost_of_losing(lost_kw: float, before: Record, head: Record) -> str:
    supply_kw = max(lost_kw, before.supply_kw)
    cost = f"That was {power_text(lost_kw)} of the {power_text(supply_kw)} supplied."
    if before.price is None or head.price is None or round(before.price, 2) == round(head.price, 2):
        return cost
    return f"{cost} The price has since gone from {before.price:,.2f} to {head.price:,.2f} per MWh."


def idle_generators(recent: Recent, health: Health | None, names: dict[str, str]) -> Iterator[Problem]:
    """Only the leader knows who has acted on the newest record. Everyone can read it of the one before.

    That is critical too, once a generator has not acted twice running.
    """
    if (head := recent.head) is None:
        return
    if health and health.next_interval == recent.end and health.idle_generators:
        yield _not_acting(head, health.idle_generators, names, "critical")
    elif len(recent.records) > 1 and (not_acted := head.not_acted) is not None:
        before = recent.records[-2]
        if idle := sorted(before.generators.keys() & not_acted.tolist()):
            goes_on = before.not_acted is not None and not {*idle}.isdisjoint(before.not_acted.tolist())
            yield _not_acting(before, idle, names, "critical" if goes_on else "warning")


def _not_acting(record: Record, generators: list[int], names: dict[str, str], severity: Severity) -> Problem:
    scheduled_kw = abs(sum(record.generators.get(agent, 0.0) for agent in generators))
    called = [names.get(f"generator-{agent}", str(agent)) for agent in generators]
    message = (
        f"Generators did not confirm their setpoints for interval {record.interval}: {some(called)}. "
        "A unit may have tripped or not started, or its host may be down. "
        f"They were scheduled for {power_text(scheduled_kw)} in all."
    )
    return problem(code="generators_not_acting", severity=severity, message=message, about=called)
