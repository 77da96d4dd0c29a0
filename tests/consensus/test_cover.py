"""How many edges hide a device: the leader and the device itself must reach the same answer."""

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from scipy.sparse import coo_array
from scipy.sparse.csgraph import connected_components

from hushgrid.consensus.certificate import Columns
from hushgrid.consensus.cover import covered, home_edges_needed
from hushgrid.consensus.masks import SECRET_ROUNDS
from hushgrid.consensus.open_rounds import OpenRounds
from hushgrid.consensus.roll_call import call_roll
from hushgrid.consensus.secret_rounds import SecretRounds
from hushgrid.fleet.graph import draw_edges
from hushgrid.fleet.wiring import Graph, Wiring
from hushgrid.protocol import messages as m
from hushgrid.protocol.device.open_phase import OpenPhase
from hushgrid_testbed.simulator.cluster import make_fleet
from tests.consensus.support import examples, losses, masks_for, seeds

HOSTS = 10


def fleet_of(homes, generators, seed=0, min_homes=2):
    agents = np.arange(homes + generators)
    host = np.random.default_rng(seed).permutation(agents) % HOSTS
    return make_fleet(agents >= homes, host, 0.0, 1.0, seed, min_homes=min_homes)


def needed(fleet, usual_home_edges, generator=False):
    return home_edges_needed(fleet, np.array([generator]), np.array([usual_home_edges])).item()


@pytest.mark.parametrize(("usual", "due"), [(12, 2), (6, 2), (5, 1), (3, 1), (2, 0), (0, 0)])
def test_a_home_needs_two_edges_to_homes_if_the_usual_graph_gives_it_plenty(usual, due):
    assert needed(fleet_of(50, 5), usual) == due
    assert needed(fleet_of(50, 5), usual, generator=True) == 0


@pytest.mark.parametrize(("homes", "min_homes", "due"), [(99, 1, 0), (99, 2, 2), (100, 1, 2)])
def test_only_a_small_fleet_that_allows_a_total_of_one_home_does_without(homes, min_homes, due):
    assert needed(fleet_of(homes, 5, min_homes=min_homes), 12) == due


def test_only_the_directory_can_say_that_a_device_is_the_whole_fleet():
    none, home = np.zeros(1, np.int64), np.zeros(1, bool)
    assert covered(fleet_of(1, 0), home, none, none, none)
    assert not covered(fleet_of(2, 0), home, none, none, none)
    assert covered(fleet_of(2, 1), ~home, none, none, none)  # a generator needs no cover
    graph = Graph(fleet := fleet_of(50, 0), draw_edges(fleet))
    alone = np.arange(50) == 7
    assert not call_roll(graph, alone, np.ones(len(graph), bool), np.zeros(50, np.int64), 0).present.any()


def go_on_if_told_to(graph, standing_in_for, counted):
    """By agent: its own verdict on these counted edges, if the roll call says that it is present."""
    fleet = graph.fleet
    edges, usual = draw_edges(fleet, standing_in_for), draw_edges(fleet)
    columns = Columns.of(1, 1, fleet.agents)
    going_on = np.zeros(fleet.agents, bool)
    for host in fleet.carrying - set(standing_in_for):
        wiring = Wiring(fleet, edges, host)
        secret = SecretRounds(wiring, columns.secret, masks_for(0))
        secret.start(np.zeros((len(wiring.agents), columns.secret), np.int64))
        for round_number in range(SECRET_ROUNDS):
            secret.push(secret.begin(round_number))
        turns = np.where(counted, m.COUNTED, m.VOID).astype(np.int16)
        sides = (m.pack(turns[side.of(host)]) for side in (graph.into_host, graph.out_of_host))
        call = m.RollCall(0, 0, m.pack(np.ones(len(wiring.agents), bool)), *sides, 0, 1.0, 0)
        rounds = OpenRounds(wiring, columns.open)
        due = home_edges_needed(fleet, wiring.generator, Wiring(fleet, usual, host).home_degree)
        phase = OpenPhase(wiring, columns, 1, secret, rounds, call, due, receipts=None)
        going_on[wiring.agents] = phase.taking_part(fleet)
    return going_on


@examples
@given(seeds, st.sampled_from([0, 5, 40, 120]), st.sets(st.integers(0, HOSTS - 1), max_size=7), losses)
def test_the_leader_and_the_devices_agree_on_who_has_cover(seed, generators, away, loss):
    fleet, standing_in_for = fleet_of(60, generators, seed), sorted(away) if seed % 2 else []
    graph = Graph(fleet, draw_edges(fleet, standing_in_for))
    answered = ~np.isin(fleet.host, list(away))
    arrived = np.random.default_rng(seed).random(len(graph)) >= loss
    heard = arrived & answered[graph.src] & answered[graph.dst]
    usual = Graph(fleet, draw_edges(fleet))
    roll = call_roll(graph, answered, heard, home_edges_needed(fleet, fleet.generator, usual.home_degree), 0)
    going_on = go_on_if_told_to(graph, standing_in_for, roll.counted)
    assert np.array_equal(going_on & (fleet.homes | answered), roll.present)
    assert np.array_equal(roll.present[fleet.generator], answered[fleet.generator])

    # Nor is the leader stricter: left to themselves, the devices would keep no more, but for islands.
    while not np.array_equal(
        going_on := answered & go_on_if_told_to(graph, standing_in_for, heard), answered
    ):
        answered = going_on
        heard[~(answered[graph.src] & answered[graph.dst])] = False
    joined = coo_array((heard[heard], (graph.src[heard], graph.dst[heard])), (fleet.agents,) * 2)
    part = connected_components(joined, directed=False)[1]
    assert np.array_equal(roll.present, answered & (fleet.generator | (part == part[roll.reader])))
