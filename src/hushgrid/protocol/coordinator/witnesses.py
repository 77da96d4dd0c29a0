"""Adds up what the cells say of their hosts' newest records, for `protocol.testimony`."""

from collections.abc import Iterable
from dataclasses import replace
from weakref import WeakKeyDictionary

import numpy as np

from hushgrid.fleet.fleet import Fleet
from hushgrid.protocol import messages as m
from hushgrid.protocol.coordinator.cells import Cells
from hushgrid.protocol.testimony import Testimony, testimony, unlisted
from hushgrid.protocol.world import Membership

_HOSTS_NAMED = 5
_silent_cells: WeakKeyDictionary[Fleet, m.Witnesses] = WeakKeyDictionary()


def added_up(fleet: Fleet, cells: Cells) -> m.Witnesses:
    """Returns what all the cells have said, as if they were one."""
    said = _by_cell(fleet, cells)
    return m.Witnesses(
        nothing_newer=min(fleet.agents, sum(cell.nothing_newer for cell in said)),
        empty=min(fleet.agents, sum(cell.empty for cell in said)),
        ahead=min(fleet.agents, sum(cell.ahead for cell in said)),
        forked=min(fleet.agents, sum(cell.forked for cell in said)),
        missing=[host for cell in said for host in cell.missing[:_HOSTS_NAMED]],
        sampled=dict(cells.sampled.genuine),
    )


def testimony_of(
    membership: Membership,
    cells: Cells,
    shows_a_later_record: bool = False,
    count_those_ahead: bool = False,
    new_hosts: Iterable[int] = (),
) -> Testimony:
    fleet = membership.fleet
    said = added_up(fleet, cells)
    answered = said.nothing_newer + said.empty + said.forked
    have_all_signed = fleet.sample.keys() <= cells.sampled.genuine.keys()
    return replace(
        testimony(membership, cells.head, said, cells.sampled, count_those_ahead, new_hosts),
        shows_a_later_record=shows_a_later_record,
        has_unlisted_host=membership.unlisted_caller is not None,
        have_all_answered=have_all_signed and answered >= fleet.agent_count + unlisted(fleet, cells.head),
    )


def awaited(membership: Membership, cells: Cells) -> str:
    """Says for whom the leader waits."""
    fleet, said = membership.fleet, _by_cell(membership.fleet, cells)
    if lacking := unlisted(fleet, cells.head):
        return f"its directory lacks {lacking} of the ledger's agents, so it waits for the newest"
    if not fleet.agent_count:
        return "its directory lists no agents, so it waits for one that does"
    if without := cells.sampled.hosts(cells.sampled.lacks_an_unproved_head):
        return (
            f"neither it nor host {min(without)} holds the ledger's newest record, of an earlier release or "
            "an ended key, which may be forged. Start the hosts that are down, or else follow the runbook"
        )
    named = sorted((host for cell in said for host in cell.missing), key=lambda host: -fleet.size_of(host))
    hosts = ", ".join(map(str, sorted(named[:_HOSTS_NAMED])))
    more = sum(cell.missing_hosts for cell in said) - len(named[:_HOSTS_NAMED])
    agents = fleet.agent_count - sum(cell.nothing_newer + cell.empty for cell in said)
    text = f"it waits for host{'s' * (len(named) > 1)} {hosts}{f' and {more} more' * (more > 0)}"
    text += f", with {agents} of the {fleet.agent_count} agents"
    if ahead := sum(cell.ahead for cell in said):
        text += f". Hosts of {ahead} hold newer records that it can't verify: is its directory the newest?"
    if forked := sum(cell.forked for cell in said):
        text += f". Hosts of {forked} are on another chain: is this the right ledger?"
    if testimony_of(membership, cells).missing > agents:
        unsigned = fleet.sample.keys() - cells.sampled.hosts(lambda _: True)
        hosts = ", ".join(map(str, sorted(unsigned)[:_HOSTS_NAMED])) or "none"
        text += f". The hosts' signatures bear out fewer than the concentrators count (lacking: {hosts})"
    return text


def _by_cell(fleet: Fleet, cells: Cells) -> list[m.Witnesses]:
    states = (cells.states.get(number) for number in cells.numbers)
    return [
        state.witnesses if state and state.witnesses else _silent(fleet.cell(number))
        for number, state in zip(cells.numbers, states, strict=True)
    ]


def _silent(cell: Fleet) -> m.Witnesses:
    if cell not in _silent_cells:
        hosts = np.flatnonzero(cell.host_sizes)[:_HOSTS_NAMED]
        named = cell.part.hosts[hosts] if cell.part else hosts
        _silent_cells[cell] = m.Witnesses(missing_hosts=cell.carrying_count, missing=named.tolist())
    return _silent_cells[cell]
