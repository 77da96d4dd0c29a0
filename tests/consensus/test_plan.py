"""Plans give every home cover, and trees that carry most hosts."""

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from hushgrid.consensus.cover import cover_in
from hushgrid.consensus.masks import ends_of
from hushgrid.consensus.plan import with_cover
from hushgrid.fleet.wiring import host_edges
from tests.consensus.support import examples, fleet_of, plan_of, seeds

HOMES = 60


@examples
@given(seeds, st.sets(st.integers(0, HOMES + 2), max_size=30), st.floats(0, 0.7))
def test_the_homes_of_a_plan_have_two_agreed_edges_to_homes_and_form_one_group(seed, absent, loss):
    fleet = fleet_of(HOMES, 3, seed)
    edges = host_edges(fleet)
    edges = edges.take(np.random.default_rng(seed).random(len(edges.src)) >= loss)
    plan = plan_of(fleet, absent, edges=edges)
    agreed = zip(edges.src.tolist(), edges.dst.tolist(), strict=True)
    assert {*map(ends_of, plan.layers)} == {ends for ends in agreed if plan.roles.keys() >= {*ends}}
    assert absent.isdisjoint(plan.roles)
    neighbours = {host: [*role.out, *role.into] for host, role in plan.roles.items()}
    homes = [host for host in plan.roles if host < HOMES]
    assert all(sum(other < HOMES for other in neighbours[home]) >= 2 for home in homes)
    group = homes[:1]
    for host in group:
        group += {*neighbours[host]}.difference(group)
    assert {*group} >= {*homes}


@pytest.mark.parametrize("homes", [20, 300, 3000])
def test_trees_follow_edges_carry_most_hosts_and_leave_the_slow_alone(homes):
    plan = plan_of(fleet_of(homes), slow=[3])
    trees = {root: [root, *role.children] for root, role in plan.roles.items() if role.parent is None}
    assert sorted(host for tree in trees.values() for host in tree) == [*range(homes)]
    assert all(plan.root_of(host) == root for root, tree in trees.items() for host in tree)
    assert all(role.parent in (None, *role.out) for role in plan.roles.values())
    assert trees[3] == [3]
    assert sum(len(tree) for tree in trees.values() if len(tree) > 1) >= 0.7 * homes


@pytest.mark.parametrize(("min_homes", "takes_part"), [(1, True), (2, False)])
def test_generators_are_cover_only_where_a_total_may_hold_one_home(min_homes, takes_part):
    fleet = fleet_of(5, 5, min_homes=min_homes)
    assert (0 in plan_of(fleet, absent=range(1, 5)).roles) == takes_part


@pytest.mark.parametrize("is_apart", [False, True])
def test_generators_are_no_cover_for_a_home_that_has_no_path_to_the_totals_other_homes(is_apart):
    """Host 1 has five homes, so it needs no edge."""
    fleet = fleet_of(2, 5, min_homes=1)
    edges, homes = host_edges(fleet), np.array([1, 5, 0, 0, 0, 0, 0])
    edges = edges.take((edges.src != 1) & (edges.dst != 1)) if is_apart else edges
    assert with_cover(edges, np.ones(7, np.bool_), homes, cover_in(fleet))[0] != is_apart


def test_only_a_home_that_is_alone_on_its_host_and_not_in_its_fleet_needs_cover():
    assert [cover_in(fleet_of(HOMES)).needed(homes, 0) for homes in range(3)] == [0, 2, 0]
    assert [*plan_of(fleet_of(1, min_homes=1)).roles] == [0]
