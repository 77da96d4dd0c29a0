"""How the authority divides a fleet into cells, and which cells hear of a change."""

from dataclasses import replace

import numpy as np
import pytest

from hushgrid.authority.cells import CELLS_A_PAIR, LARGEST_CELL, divide, overfull_pairs
from hushgrid.fleet.authority import Authority
from hushgrid.fleet.directory.flat import FlatDirectory, open_flat, sign_cells, sign_directory
from hushgrid_testbed.simulator.cluster import make_fleet

KEY = Authority.create().key
USUAL = 10
on_twenty_seeds = pytest.mark.parametrize("seed", range(20))


def pairs_of_brokers(count):
    return tuple((f"a{pair}:1", f"b{pair}:1") for pair in range(count))


def published(directory, seed=0, **changes):
    fleet = replace(directory.fleet, version=directory.fleet.version + 1)
    return sign_cells(divide(replace(directory, fleet=fleet, **changes), np.random.default_rng(seed)), KEY)


def town(homes, seed=0, pairs=3):
    """Host 0 has a generator, host 1 has 500 homes, and each of the rest has one."""
    host = np.concatenate([[0], np.ones(500, int), 2 + np.arange(homes)])
    fleet = make_fleet(host == 0, host, 0.0, 1.0)
    directory = FlatDirectory(fleet, ("",) * fleet.hosts, (), (), cell_hosts=USUAL)
    return published(directory, seed, brokers=pairs_of_brokers(pairs))


def with_more_homes(directory, homes, seed=0):
    directory = directory.with_addresses("host", directory.hosts + ("",) * homes)
    fleet = directory.fleet
    grown = replace(
        fleet,
        host=np.append(fleet.host, np.arange(fleet.hosts - homes, fleet.hosts, dtype=np.int32)),
        generator=np.pad(fleet.generator, (0, homes)),
        active=np.pad(fleet.active, (0, homes), constant_values=True),
        cohort=np.pad(fleet.cohort, (0, homes), constant_values=fleet.version),
    )
    return published(replace(directory, fleet=grown), seed)


def changed_cells(before, after):
    cells = before.fleet.cells
    changed = {cell for cell in cells if before.signed_cells[cell] != after.signed_cells[cell]}
    assert changed == {cell for cell in cells if after.fleet.cell_versions[cell] == after.fleet.version}
    return changed


def sizes(directory):
    return np.bincount(directory.fleet.host_cell)[1:]


def test_a_small_fleet_is_its_own_only_cell():
    directory = town(int(LARGEST_CELL * USUAL) - 2)
    assert directory.fleet.cell(0) is directory.fleet and not directory.signed_cells
    assert len(with_more_homes(directory, 1).fleet.cells) > 1


@on_twenty_seeds
def test_cell_0_has_generators_and_large_hosts_and_the_rest_are_drawn_by_lot(seed):
    directory = town(60, seed)
    assert directory.fleet.cell(0).host_numbers == [0, 1]
    assert sizes(directory).tolist() == [USUAL] * 6
    assert sorted(directory.cell_pairs) == [0, 1, 1, 1, 2, 2, 2]
    assert not np.array_equal(directory.fleet.host_cell, town(60, seed + 1).fleet.host_cell)


def test_the_cells_directories_share_out_the_fleet_and_name_only_their_own_brokers():
    whole = open_flat(sign_directory(town(60), KEY), KEY.public_key())
    cells = [open_flat(signed, KEY.public_key()) for signed in whole.signed_cells]
    assert sorted(agent for cell in cells for agent in cell.fleet.agent_numbers) == [*range(561)]
    for number, cell in enumerate(cells):
        fleet = cell.fleet
        assert np.array_equal(fleet.part.hosts[fleet.host], whole.fleet.host[fleet.agent_numbers])
        assert cell.brokers == (whole.brokers[whole.cell_pairs[number]],)


@on_twenty_seeds
def test_an_enrolment_changes_one_cells_directory(seed):
    after = with_more_homes(before := town(60, seed), 1, seed)
    assert changed_cells(before, after) == {after.fleet.cell_of(62)} != {0}
    assert np.array_equal(after.fleet.host_cell[:62], before.fleet.host_cell)


def test_revoking_a_host_changes_its_cells_directory_and_revoking_a_coordinator_changes_all():
    before = town(60)
    assert not changed_cells(before, published(before))
    after = published(before, revoked=frozenset({77}), revoked_hosts={77: 30})
    assert changed_cells(before, after) == {cell := before.fleet.cell_of(30)}
    assert open_flat(after.signed_cells[cell], KEY.public_key()).revoked == {77}
    assert changed_cells(after, published(after, revoked=frozenset({77, 78}))) == {*before.fleet.cells}


@on_twenty_seeds
def test_a_cell_that_grows_too_large_is_split_and_a_host_only_ever_moves_to_a_new_cell(seed):
    before = town(20, seed)
    for step in range(10):
        after = with_more_homes(before, 5, seed + step)
        was, now = before.fleet.host_cell, after.fleet.host_cell[: before.fleet.hosts]
        assert (now[now != was] >= len(before.fleet.cells)).all()
        assert after.cell_pairs[: len(before.cell_pairs)] == before.cell_pairs
        assert sizes(after).max() <= LARGEST_CELL * USUAL
        assert sizes(after)[sizes(after) > 0].min() >= USUAL / 2
        before = after


@on_twenty_seeds
def test_a_full_pair_is_reported_until_another_is_listed(seed):
    full = town((CELLS_A_PAIR + 2) * USUAL, seed, pairs=2)
    assert overfull_pairs(full) == [1]
    relieved = published(full, seed, brokers=pairs_of_brokers(3))
    assert overfull_pairs(relieved) == []
    assert (relieved.fleet.host_cell != full.fleet.host_cell).sum() == 2 * USUAL
