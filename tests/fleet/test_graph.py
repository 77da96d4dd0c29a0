from dataclasses import replace

import numpy as np
import pytest

from hushgrid.fleet.graph import BACKUPS, LAYERS, draw_edges
from hushgrid.fleet.wiring import Wiring, host_edges
from hushgrid_testbed.simulator.cluster import make_fleet


def fleet_of(sizes, **more):
    host = np.repeat(np.arange(len(sizes)), sizes)
    return make_fleet(np.zeros(len(host), bool), host, 0.0, 1.0, **more)


def pairs(edges):
    return set(zip(edges.src.tolist(), edges.dst.tolist(), edges.layer.tolist(), strict=True))


@pytest.mark.parametrize("sizes", [[40] * 32, [1] * 100, [1, 10, 100, 1000, 1000], [7], [2, 1]])
def test_every_agent_has_a_neighbour_each_way_in_each_layer(sizes):
    fleet = fleet_of(sizes)
    edges = draw_edges(fleet)
    assert set(np.bincount(edges.src)) == set(np.bincount(edges.dst)) == {LAYERS}
    if 2 * max(sizes) <= sum(sizes):
        assert (fleet.host[edges.src] != fleet.host[edges.dst]).all()


def test_even_hosts_have_few_links_each_to_another_host():
    fleet = fleet_of([40] * 32)
    assert {len(Wiring(fleet, host).out) for host in range(32)} <= {LAYERS - 1, LAYERS}


def test_joining_or_leaving_moves_only_that_agents_edges():
    before = fleet_of([50] * 8)
    joined = fleet_of([50] * 7 + [51], cohort=np.array([0] * 400 + [1], np.int32))
    assert len(pairs(draw_edges(before)) - pairs(draw_edges(joined))) == LAYERS
    left = replace(joined, active=np.arange(401) < 400)
    assert pairs(draw_edges(left)) == pairs(draw_edges(before))


def test_backup_neighbours_replace_only_the_absent():
    fleet = fleet_of([30] * 9)
    usual, standing_in = draw_edges(fleet), draw_edges(fleet, [0, 1, 2])
    assert pairs(usual.take((usual.src >= 90) & (usual.dst >= 90))) <= pairs(standing_in)
    assert set(np.bincount(standing_in.dst)[90:]) == {LAYERS}
    assert standing_in.src.min() == standing_in.dst.min() == 90


@pytest.mark.parametrize("sizes", [[30] * 3, [30] * (BACKUPS + 1), [6, 6], [9, 3]])
def test_backup_neighbours_join_up_whichever_host_is_left(sizes):
    for left in range(len(sizes)):
        edges = draw_edges(fleet_of(sizes), [host for host in range(len(sizes)) if host != left])
        assert len(edges.src) == LAYERS * sizes[left] * (sizes[left] > 1)


def test_among_very_uneven_hosts_the_one_left_has_most_of_its_edges():
    sizes = [1, 12, 2, 2, 16]
    for left in (1, 4):
        edges = draw_edges(fleet_of(sizes), [host for host in range(len(sizes)) if host != left])
        _, degrees = np.unique([edges.src, edges.dst], return_counts=True)
        assert len(degrees) == sizes[left] and degrees.min() >= LAYERS


def test_shutting_hosts_out_gives_a_home_no_neighbour_beyond_a_short_list():
    fleet, draw, neighbours = fleet_of([1] * 400), np.random.default_rng(1), set()
    for share in np.linspace(0, 1, 200):
        edges = draw_edges(fleet, np.flatnonzero(draw.random(399) < share) + 1)
        neighbours |= {*edges.dst[edges.src == 0].tolist()}
    assert LAYERS < len(neighbours) <= LAYERS * (1 + BACKUPS)


def test_in_a_fleet_that_has_grown_it_has_a_short_list_of_earlier_homes_for_each_tripling():
    fleet, draw = fleet_of([1] * 400, cohort=np.arange(400, dtype=np.int32)), np.random.default_rng(1)
    neighbours = set()
    for share in np.linspace(0.8, 1, 200):
        edges = draw_edges(fleet, np.flatnonzero(draw.random(399) < share))
        neighbours |= {*edges.dst[(edges.src == 399) & (edges.dst >= 400 // 3)].tolist()}
    assert LAYERS < len(neighbours) <= LAYERS * (1 + BACKUPS)


def test_imposed_links_are_the_only_ones_used():
    links = np.array([(h, (h + step) % 10) for h in range(10) for step in (1, 2)], np.int32)
    fleet = fleet_of([3, 20] * 5, links=links)
    edges = draw_edges(fleet)
    assert set(zip(fleet.host[edges.src], fleet.host[edges.dst], strict=True)) == set(map(tuple, links))


def test_both_ends_and_the_cell_see_the_same_edges():
    fleet = fleet_of([5, 9, 1, 30])
    wirings, edges = [Wiring(fleet, host) for host in range(4)], pairs(host_edges(fleet))
    assert edges
    assert {(each.host, dst, layer) for each in wirings for dst, layer in each.out.items()} == edges
    assert {(src, each.host, layer) for each in wirings for src, layer in each.into.items()} == edges
