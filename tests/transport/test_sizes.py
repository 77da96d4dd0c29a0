"""The limit on a frame is small for a home, and is never too small for an honest host."""

import msgspec
import numpy as np
import pytest

from hushgrid.fleet.graph import most_in_neighbours
from hushgrid.fleet.names import Peer
from hushgrid.fleet.wiring import host_edges
from hushgrid.market.price_grid import price_grid
from hushgrid.proof import Context, Member, prove
from hushgrid.proof.keys import key_pair
from hushgrid.protocol import messages as m
from hushgrid.protocol.agent_lists import AgentLists, Division
from hushgrid.protocol.cell.copies import copy_sizes
from hushgrid.protocol.record import Record
from hushgrid.transport.sizes import largest_frame_bytes
from hushgrid_testbed.simulator.cluster import make_fleet
from tests.transport.support import COORDINATOR, HOST_0, HOST_1, drawn_fleet

HOME = Peer("host", 32)


def one_home_among_large_hosts():
    agents = np.arange(400_001)
    return make_fleet(agents < 100, agents // 12_500, -500.0, 17_500.0)


def test_a_home_may_send_little_however_large_the_others_are():
    fleet = one_home_among_large_hosts()
    assert largest_frame_bytes(fleet, 100_000, HOME, COORDINATOR) < 700_000
    assert largest_frame_bytes(fleet, 0, HOME, HOST_0) < 100_000
    assert largest_frame_bytes(fleet, 0, HOST_0, HOST_1) < 100_000


@pytest.mark.parametrize(("homes", "generators"), [(1, 0), (0, 1), (0, 60), (5000, 60)])
def test_all_that_a_host_can_owe_on_the_whole_grid_fits_one_frame(homes, generators):
    host = np.concatenate([np.zeros(homes + generators, np.int32), np.arange(1, 400)])
    fleet = make_fleet(np.arange(len(host)) < generators, host, -500.0, 17_500.0)
    context = Context(b"", tuple(price_grid(fleet.limits)), b"", b"")
    member = Member(0, key_pair(bytes(32)).public, 10_000.0, (0,))
    proved = prove(context, member, bytes(32), np.zeros(context.probes), bytes(32))
    row, edges = proved.input.data, host_edges(fleet)
    branch = m.Branch(2**63, [2**20] * 7, row, m.HostSignature(bytes(64), bytes(2048)))
    children = [branch] * int((edges.dst == 0).sum())
    by_edge = {2**40 + edge: bytes(64) for edge in range(((edges.dst == 0) | (edges.src == 0)).sum())}
    bid = m.Bid(bytes(len(host) // 8), [proved.proof] * (1 + generators), [row] * generators)
    owed = m.HandIn(2**63, 1, bid, row, [branch, *children], by_edge, m.Evidence(by_edge, children), by_edge)
    assert len(m.encode(owed)) <= largest_frame_bytes(fleet, 0, HOST_0, COORDINATOR)
    assert len(m.encode(branch)) <= largest_frame_bytes(fleet, 0, HOST_1, HOST_0)


def test_a_large_host_may_leave_its_largest_copy_with_its_cell():
    assert largest_frame_bytes(one_home_among_large_hosts(), 0, HOST_1, COORDINATOR) > copy_sizes(12_500)[-1]


def test_on_direct_links_a_host_may_pass_a_large_directory_to_its_neighbour():
    assert largest_frame_bytes(one_home_among_large_hosts(), 500_000, HOME, HOST_0) > 500_000


@pytest.mark.parametrize("imposed", [False, True])
@pytest.mark.parametrize("seed", range(20))
def test_no_graph_has_more_edges_than_the_limits_allow_for(seed, imposed):
    draw = np.random.default_rng(seed)
    fleet = drawn_fleet(draw, seed, hosts=8, sizes=[1, 3, 50], links=12 * imposed)
    for absent in range(7):
        edges = host_edges(fleet, sorted(draw.permutation(8)[:absent].tolist()))
        for receiver in range(8):
            assert (edges.dst == receiver).sum() <= most_in_neighbours(fleet, receiver)


@pytest.mark.parametrize("agents", [400_000, 4_000_000])
def test_a_home_shows_no_more_records_at_once_than_fit(agents):
    """The lists are as random as they can be."""
    numbers = np.arange(agents + 1)
    fleet = make_fleet(numbers < 100, numbers // (agents // 32), -500.0, 17_500.0)
    state, idle = np.random.default_rng(0).integers([[3], [2]], size=(2, fleet.agents))
    lists = AgentLists.of(Division.by_number(fleet.agents), state > 0, state > 1, idle > 0)
    record = Record(interval=0, status="fresh", gate_closed_at=0.0, committed_at=0.0, prev_hash=None)
    body = record.with_lists(lists).body
    shown = msgspec.msgpack.encode(m.one_batch([body] * 10))
    assert len(body) < len(shown) < largest_frame_bytes(fleet, 0, HOME, COORDINATOR)
