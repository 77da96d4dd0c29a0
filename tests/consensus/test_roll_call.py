"""The roll call: step 3 of a pass in docs/protocol.md."""

import numpy as np
import pytest
from hypothesis import example, given
from scipy.sparse import coo_array
from scipy.sparse.csgraph import connected_components, shortest_path

from tests.consensus.support import Pass, after_the_roll_call, examples, losses, ring, seeds, some_agents


def present_among(pairs):
    run = after_the_roll_call(agents=max(map(max, pairs)) + 1, pairs=pairs)
    return np.flatnonzero(run.roll.present).tolist()


def counted_graph(run):
    ends = run.graph.src[run.counted], run.graph.dst[run.counted]
    return coo_array((np.ones(run.counted.sum()), ends), shape=(len(run.alive),) * 2).tocsr()


def test_when_nothing_is_lost_everyone_is_present_and_every_edge_counts():
    roll = after_the_roll_call().roll
    assert roll.present.all()
    assert roll.counted.all()


def test_an_edge_whose_message_is_lost_is_void():
    run = Pass()
    run.secret_rounds(lost=[5])
    roll = run.roll_call()
    assert np.flatnonzero(~roll.counted).tolist() == roll.unheard.tolist() == [5]


def test_the_edges_of_an_absent_agent_are_void_and_are_not_blamed_on_the_network():
    run = after_the_roll_call(absent=[3])
    assert np.flatnonzero(~run.roll.present).tolist() == [3]
    assert set(np.flatnonzero(~run.counted)) == set(run.edges_of(3))
    assert not len(run.roll.unheard)


@pytest.mark.parametrize(
    ("edges", "present"),
    [([(3, 0)], False), ([(0, 3)], False), ([(3, 0), (3, 1)], True), ([(0, 3), (3, 1)], True)],
)
def test_an_agent_with_fewer_than_two_counted_edges_sits_out(edges, present):
    assert (3 in present_among(ring(0, 1, 2) + edges)) == present


def test_an_agent_that_sits_out_gives_no_cover():
    chain = [(5, 4), (4, 3), (3, 0)]
    assert present_among(ring(0, 1, 2) + chain) == [0, 1, 2]


def test_a_fleet_of_one_needs_no_cover_since_its_total_is_public():
    assert after_the_roll_call(agents=1).roll.present.all()


@pytest.mark.parametrize("island", [(0, 1, 2), (2, 3, 4), (5, 6, 7)])
def test_an_island_sits_out_wherever_the_first_reader_is_drawn(island):
    mainland = sorted(set(range(8)) - set(island))
    assert present_among(ring(*island) + ring(*mainland)) == mainland


def test_a_group_with_no_route_to_the_reader_is_no_island_if_it_hears_from_the_rest():
    dead_ends = [*ring(3, 4, 5), (0, 3), *ring(6, 7, 8), (0, 6)]
    assert present_among(ring(0, 1, 2) + dead_ends) == list(range(9))


@examples
@given(seeds, losses, some_agents)
def test_those_present_answered_have_cover_and_form_one_group(seed, loss, absent):
    run = after_the_roll_call(seed, absent, loss=loss)
    present, counted = run.roll.present, counted_graph(run)
    edges = counted.sum(axis=0) + counted.sum(axis=1)
    assert not present[list(absent)].any()
    assert (edges[present] >= 2).all()
    assert not edges[~present].any()
    _, group = connected_components(counted, connection="weak")
    assert len(set(group[present])) == 1


@examples
@given(seeds, losses, some_agents)
@example(113, 0.7, {1, 7, 11, 14, 17})  # nobody has cover
def test_routes_are_shortest_paths_along_counted_edges_to_one_reader(seed, loss, absent):
    run = after_the_roll_call(seed, absent, loss=loss)
    depth, route = run.roll.depth, run.roll.route
    if not run.roll.present.any():
        assert (depth == -1).all() and (route == -1).all()
        return
    (reader,) = np.flatnonzero(depth == 0)
    distance = shortest_path(counted_graph(run), unweighted=True)[:, reader]
    assert np.array_equal(depth, np.nan_to_num(distance, posinf=-1))
    assert np.array_equal(route >= 0, depth > 0)
    for agent in np.flatnonzero(depth > 0):
        assert run.counted[route[agent]]
        assert run.graph.src[route[agent]] == agent
        assert depth[run.graph.dst[route[agent]]] == depth[agent] - 1
