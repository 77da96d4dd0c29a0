"""Adds up what the cells say of their hosts' newest records, as far as a `sample` of those has signed it."""

import numpy as np

from hushgrid.fleet.fleet import Fleet
from hushgrid.market.units import Index
from hushgrid.protocol import messages as m
from hushgrid.protocol.coordinator.cells import Cells
from hushgrid.protocol.coordinator.wholeness import Testimony
from hushgrid.protocol.record import Record
from hushgrid.protocol.world import Membership, sample_of

_HOSTS_NAMED = 5


def testimony(
    membership: Membership, cells: Cells, shows_a_later_record: bool = False, count_those_ahead: bool = False
) -> Testimony:
    """With `count_those_ahead`, a host that holds newer records counts as if it held none."""
    fleet, sampled, said = membership.fleet, cells.sampled, _by_cell(membership.fleet, cells)
    ahead = sampled.hosts(sampled.is_ahead) if count_those_ahead else set()
    holding = sampled.hosts(lambda hello: sampled.vouches(hello) and bool(hello.head_hash)) | ahead
    counted = sum(cell.nothing_newer + cell.ahead * count_those_ahead for cell in said)
    answering = sampled.hosts(sampled.vouches) | ahead
    nothing_newer = sampled.at_most(counted, holding)
    answered = sampled.at_most(counted + sum(cell.empty for cell in said), answering)
    missing = fleet.agent_count + _unlisted(fleet, cells.head) - answered
    named = {host for cell in said for host in cell.missing if host < fleet.hosts}
    largest = _agents_of_the_largest(fleet, (named | sample_of(membership).keys()) - answering)
    other_missing = max(0, missing - len(largest))
    homes = fleet.home_count - int(fleet.homes[largest].sum()) - other_missing
    return Testimony(
        nothing_newer=nothing_newer,
        empty=answered - nothing_newer,
        missing=missing,
        on_the_largest_missing_host=missing - other_missing,
        can_clear_without_the_missing=homes >= fleet.fewest_homes_at(cells.next_interval),
        shows_a_later_record=shows_a_later_record,
        has_unlisted_host=membership.unlisted_caller is not None,
    )


def awaited(membership: Membership, cells: Cells) -> str:
    """Says for whom the leader waits."""
    fleet, said = membership.fleet, _by_cell(membership.fleet, cells)
    if unlisted := _unlisted(fleet, cells.head):
        return f"its directory lacks {unlisted} of the ledger's agents, so it waits for the newest"
    if not fleet.agent_count:
        return "its directory lists no agents, so it waits for one that does"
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
    if testimony(membership, cells).missing > agents:
        unsigned = sample_of(membership).keys() - cells.sampled.hosts(lambda _: True)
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
    named = [cell.host_numbers[host] for host, _ in zip(cell.carrying, range(_HOSTS_NAMED), strict=False)]
    return m.Witnesses(missing_hosts=len(cell.carrying), missing=named)


def _agents_of_the_largest(fleet: Fleet, hosts: set[int]) -> Index:
    return max(map(fleet.agents_of, sorted(hosts)), key=len, default=np.empty(0, np.int32))


def _unlisted(fleet: Fleet, head: Record | None) -> int:
    """At least so many agents were enrolled after this directory, which keeps even those that left."""
    if head is None:
        return 0
    homes_ever = fleet.agents - int(np.count_nonzero(fleet.generator))
    return max(0, head.homes_enrolled - homes_ever) + sum(agent >= fleet.agents for agent in head.generators)
