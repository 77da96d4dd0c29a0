"""The auditor's log as text or JSON lines: whole, only its warnings, or only what concerns one agent."""

import time
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from itertools import pairwise

import msgspec

from hushgrid.protocol.auditor.log import IntervalLog
from hushgrid.protocol.auditor.warnings import AuditWarning
from hushgrid.protocol.record import unpack_agents
from hushgrid.services.auditor.review import Reviewed


@dataclass(frozen=True)
class Selection:
    first: int | None = None
    last: int | None = None
    agent: int | None = None
    """Only intervals in which it was left out, or that warn of it."""
    warnings: bool = False
    """Only intervals with warnings."""

    def spans(self, interval: int) -> bool:
        return (self.first or 0) <= interval and (self.last is None or interval <= self.last)


class OpenedSet(msgspec.Struct, frozen=True, rename={"pass_number": "pass"}):
    pass_number: int
    homes: int
    blurred: list[float]
    prices: list[float]
    """Those opened exactly. Both are in the order opened."""
    left_out: list[int]
    """Enrolled agents that are not in the set."""


class OpenedLook(msgspec.Struct, frozen=True):
    homes: int
    blurred: list[float]
    left_out: list[int]
    """The other homes of its cells."""
    missing_cells: tuple[int, ...]
    """They were drawn too, and have no home in it."""


class AuditedInterval(msgspec.Struct, frozen=True, omit_defaults=True):
    interval: int
    begun_at: float
    sets: list[OpenedSet]
    countersigned: bool
    """A record was. Its price is not shown, since only the ledger knows whether it came in time."""
    warnings: list[AuditWarning]
    look: OpenedLook | None = None


def selected(reviewed: Iterable[Reviewed], selection: Selection) -> Iterator[AuditedInterval]:
    """Given an agent, the lists of agents name no other."""
    agent = selection.agent
    for log, warnings in reviewed:
        if selection.last is not None and log.interval > selection.last:
            return
        if agent is not None:
            warnings = [
                msgspec.structs.replace(each, agents=[agent]) for each in warnings if agent in each.agents
            ]
        if not selection.spans(log.interval) or (selection.warnings and not warnings):
            continue
        sets, look = list(_sets(log, agent)), _look(log, agent)
        if agent is None or warnings or look or any(each.left_out for each in sets):
            yield AuditedInterval(log.interval, log.begun.at, sets, bool(log.committed), warnings, look)


def _look(log: IntervalLog, agent: int | None) -> OpenedLook | None:
    """Given an agent, it returns only a look that left that agent out."""
    if (look := log.look) is None:
        return None
    absent = unpack_agents(look.left_out)
    left_out = (absent if agent is None else absent[absent == agent]).tolist()
    opened = OpenedLook(look.homes, log.looked_at, left_out, look.missing_cells)
    return opened if agent is None or left_out else None


def _sets(log: IntervalLog, agent: int | None) -> Iterator[OpenedSet]:
    for fixed in log.sets:
        absent = unpack_agents(fixed.left_out)
        opened = [each for each in log.openings if each.pass_number == fixed.pass_number]
        yield OpenedSet(
            pass_number=fixed.pass_number,
            homes=fixed.homes,
            blurred=[each.price for each in opened if not each.exact],
            prices=[each.price for each in opened if each.exact],
            left_out=(absent if agent is None else absent[absent == agent]).tolist(),
        )


def as_json(audited: AuditedInterval) -> str:
    return msgspec.json.encode(audited).decode() + "\n"


def text_of(reviewed: Iterable[Reviewed], selection: Selection) -> Iterator[str]:
    """It speaks only for the intervals that it has read, and names any others that were asked for."""
    read: list[int] = []

    def noted() -> Iterator[Reviewed]:
        for each in reviewed:
            if selection.spans(each.log.interval):
                read.append(each.log.interval)
            yield each

    audited = None
    for audited in selected(noted(), selection):
        yield _as_text(audited, selection.agent)
    if not read:
        yield "The log here holds none of these intervals.\n"
        return
    if audited is None:
        what = "There are no warnings" if selection.warnings else f"Agent {selection.agent} was not left out"
        yield f"{what} in the {len(read):,} intervals that the log here holds, {read[0]} to {read[-1]}.\n"
    first = read[0] if selection.first is None else max(selection.first, 0)
    last = read[-1] if selection.last is None else selection.last
    for before, after in pairwise([first - 1, *read, last + 1]):
        if after - before > 1:
            yield f"The log here lacks intervals {before + 1} to {after - 1}.\n"


def _as_text(audited: AuditedInterval, agent: int | None) -> str:
    when = time.strftime("%F %T UTC", time.gmtime(audited.begun_at))
    outcome = "a record countersigned" if audited.countersigned else "no record countersigned"
    lines = [f"interval {audited.interval}, {when}: {outcome}"]
    if look := audited.look:
        as_a_set = OpenedSet(0, look.homes, look.blurred, [], look.left_out)
        missing = "".join(f"; cell {cell} was missing" for cell in look.missing_cells if agent is None)
        lines.append(f"  look: {_describe(as_a_set, agent)}{missing}")
    lines += [f"  pass {each.pass_number}: {_describe(each, agent)}" for each in audited.sets]
    lines += [f"  WARNING {warning.code}: {warning.message}" for warning in audited.warnings]
    return "\n".join(lines) + "\n"


def _describe(opened: OpenedSet, agent: int | None) -> str:
    if agent is not None:
        return f"agent {agent} {'was left out' if opened.left_out else 'took part'}"
    parts = [f"{opened.homes:,} homes, {len(opened.left_out):,} agents left out"]
    for how, prices in (("blurred", opened.blurred), ("exactly", opened.prices)):
        if prices:
            parts.append(f"opened {how} at {', '.join(f'{price:g}' for price in prices)}")
    return "; ".join(parts)
