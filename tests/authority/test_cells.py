"""How the authority divides a fleet into cells, and which cells hear of a change."""

import itertools
import os

import numpy as np
import pytest

from hushgrid.authority.cells import CELLS_A_PAIR, LARGEST_CELL, MOST_CELLS_A_CHANGE
from hushgrid.authority.register import Newcomer, Register
from hushgrid.fleet.fleet import drawn_for_sample
from hushgrid.fleet.invitations import draw_number
from hushgrid.fleet.names import Peer
from hushgrid.market.terms import HomeTerms

USUAL = 10


@pytest.fixture(params=range(20))
def lots(request, monkeypatch):
    seeds = itertools.count(1000 * request.param)
    monkeypatch.setattr("secrets.randbits", lambda _: next(seeds))


def add_pair(register):
    pair = len(register.servers.index.brokers)
    register.place_pair(pair, (f"a{pair}:1", f"b{pair}:1"), is_waiting=False)


def signed(register):
    register.sign()
    return register.directory


def join(register, homes):
    register.admit(
        [Newcomer(draw_number(), os.urandom(32), os.urandom(32), 100.0) for _ in range(homes)], 2e9
    )
    return signed(register)


def town(homes, pairs=3, usual=USUAL):
    """Host 0 has a generator, host 1 has 500 homes, and each of the rest has one."""
    register = Register.create(0, 1, 1, 0, usual)
    for _ in range(pairs):
        add_pair(register)
    register.hosts.add_agents(0, 0, 1, (100, 100))
    register.hosts.add_agents(1, 500, 0, (100, 100))
    join(register, homes)
    return register


def changed_cells(before, after):
    return {cell for cell, row in enumerate(before.index.cells) if row != after.index.cells[cell]}


def sizes(directory):
    return np.bincount(directory.fleet.host_cell)[1:]


def test_a_small_fleet_is_its_own_only_cell():
    register = town(int(LARGEST_CELL * USUAL) - 2)
    assert register.directory.fleet.cell(0) is register.directory.fleet
    assert len(join(register, 1).fleet.cells) > 1


def test_cell_0_has_generators_and_large_hosts_and_the_rest_are_drawn_by_lot(lots):
    directory = town(60).directory
    assert directory.fleet.cell(0).host_numbers == [0, 1]
    assert sizes(directory).tolist() == [USUAL] * 6
    assert sorted(directory.cell_pairs) == [0, 1, 1, 1, 2, 2, 2]
    assert not np.array_equal(directory.fleet.host_cell, town(60).directory.fleet.host_cell)


def test_the_rolls_share_out_the_fleet_and_name_only_their_own_brokers():
    register = town(60)
    register.place_pair(1, ("a1:1", "new:1"), is_waiting=False)
    whole = signed(register)
    rolls = [cell.roll for cell in whole.cells.values()]
    assert len({agent for roll in rolls for agent in roll.agents}) == whole.fleet.agent_count == 561
    assert sorted(host for roll in rolls for host in roll.hosts) == [*range(62)]
    for pair, brokers in enumerate(whole.brokers):  # its cells take its brokers in turn for their first
        listed = [roll.brokers for roll in rolls if whole.cell_pairs[roll.number] == pair]
        assert listed == ([brokers, brokers[::-1]] * len(listed))[: len(listed)]


def test_an_enrolment_changes_one_cells_roll(lots):
    register = town(60)
    before, after = register.directory, join(register, 1)
    assert changed_cells(before, after) == {after.fleet.cell_of(62)} != {0}
    assert np.array_equal(after.fleet.host_cell[:62], before.fleet.host_cell)
    assert after.charter == before.charter


def test_a_batch_of_joins_is_spread_over_a_bounded_number_of_cells_and_the_next_over_others():
    register = town(12_000, pairs=1, usual=120)
    directories = [register.directory, join(register, 100), join(register, 100)]
    first, second = itertools.starmap(changed_cells, itertools.pairwise(directories))
    assert MOST_CELLS_A_CHANGE / 2 < len(first) <= MOST_CELLS_A_CHANGE < len(first | second)


def test_revoking_a_host_changes_its_cells_roll_and_revoking_a_coordinator_the_charter():
    register = town(60)
    before = register.directory
    register.list_as_revoked({77: "host-30"}, {})
    after = signed(register)
    assert changed_cells(before, after) == {cell := before.fleet.cell_of(30)}
    assert after.cells[cell].revoked == {77} and after.charter == before.charter
    register.list_as_revoked({78: "coordinator-0"}, {})
    assert signed(register).charter.revoked == (78,)


def test_a_renewal_changes_no_part_of_the_directory():
    register = town(60)
    register.issued.prolong([*register.issued], 3e9)
    assert not register.changed and {each.expires_at for each in register.issued} == {3e9}


def test_a_cell_that_grows_too_large_is_split_and_a_host_only_ever_moves_to_a_new_cell(lots):
    register = town(20)
    for _ in range(10):
        before, after = register.directory, join(register, 5)
        was, now = before.fleet.host_cell, after.fleet.host_cell[: before.fleet.hosts]
        assert (now[now != was] >= len(before.fleet.cells)).all()
        assert after.cell_pairs[: len(before.cell_pairs)] == before.cell_pairs
        assert sizes(after).max() <= LARGEST_CELL * USUAL
        assert sizes(after)[sizes(after) > 0].min() >= USUAL / 2


def test_a_full_pair_is_reported_until_another_is_listed(lots):
    register = town((CELLS_A_PAIR + 2) * USUAL, pairs=2)
    full = register.directory
    assert register.hosts.cells.overfull_pairs() == [1]
    add_pair(register)
    assert register.hosts.cells.overfull_pairs() == []
    assert (signed(register).fleet.host_cell != full.fleet.host_cell).sum() == 2 * USUAL


def test_a_host_takes_all_that_is_its_own_to_another_cell():
    register = town(20)
    (agent,) = agents = register.hosts.agents_of(7)
    limits_kw = np.where(np.arange(register.hosts.agent_numbers) == agent, 4.0, np.inf)
    register.hosts.set_terms([HomeTerms(2).with_envelopes(limits_kw, limits_kw + 1)])
    register.hosts.rate(agents, 9.0)
    register.hosts.move(7, "seven:1")
    register.list_as_revoked({77: "host-7"}, {"host-7": 5})
    key = signed(register).exchange_key(7)
    register.hosts.add_agents(7, 500, 0, (100, 100))
    after = signed(register)
    cell = after.cells[0]
    assert after.fleet.cell_of(7) == 0 and (cell.revoked, cell.revoked_before) == ({77}, {"host-7": 5})
    assert (after.address(Peer("host", 7)), after.exchange_key(7)) == ("seven:1", key)
    assert np.ravel([cell.fleet.rating_of(agents), *cell.fleet.terms[0].envelopes_of(agents)]).tolist() == [
        9,
        4,
        5,
    ]


@pytest.mark.slow
def test_a_cell_that_grew_by_joins_and_splits_is_few_runs_of_numbers_and_the_sample_is_of_them_all():
    register = town(1, usual=1000)
    for _ in range(600):
        fleet = join(register, 10).fleet
    cells = [fleet.cell(number).agent_numbers for number in fleet.cells[1:]]
    assert len(cells) >= 4 and fleet.agents < 1.1 * fleet.agent_count
    assert all(np.count_nonzero(np.diff(agents) > 1) < len(agents) / 15 for agents in cells)
    drawn = fleet.active & drawn_for_sample(fleet.seed, fleet.agents, fleet.agent_count, fleet.hosts)
    assert fleet.sample == dict(zip(*np.unique(fleet.host[drawn], return_counts=True), strict=True))


def test_a_join_reads_as_many_parts_in_a_large_fleet_as_in_a_small_one(monkeypatch):
    def parts_read(homes):
        register, read = town(homes), []
        part = register.store.part
        monkeypatch.setattr(register.store, "part", lambda name: read.append(name) or part(name))
        register.admit([Newcomer(draw_number(), os.urandom(32), os.urandom(32), 100.0)], 2e9)
        register.sign()
        return len(read)

    assert parts_read(3000) == parts_read(30) > 0
