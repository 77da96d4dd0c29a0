"""The limit on a frame is small for a home, and is never too small for an honest host."""

import msgspec
import numpy as np
import pytest

from hushgrid.fleet.graph import draw_edges, most_edges_between, most_edges_of
from hushgrid.fleet.names import Peer
from hushgrid.protocol import messages as m
from hushgrid.protocol.agent_lists import AgentLists, Division
from hushgrid.protocol.record import Record
from hushgrid.transport.sizes import largest_frame_bytes
from hushgrid_testbed.simulator.cluster import make_fleet
from tests.transport.support import COORDINATOR, HOST_0, HOST_1

HOME = Peer("host", 32)


def one_home_among_large_hosts():
    agents = np.arange(400_001)
    return make_fleet(agents < 100, agents // 12_500, -500.0, 17_500.0)


def test_a_home_may_send_little_however_large_the_others_are():
    fleet = one_home_among_large_hosts()
    assert largest_frame_bytes(fleet, 100_000, HOME, COORDINATOR) < 700_000
    assert largest_frame_bytes(fleet, 100_000, HOME, HOST_0) < 200_000
    assert largest_frame_bytes(fleet, 100_000, HOST_0, HOME) < 200_000
    assert largest_frame_bytes(fleet, 100_000, HOST_0, HOST_1) > 12_500 * 1924 * 8


@pytest.mark.parametrize("imposed", [False, True])
@pytest.mark.parametrize("seed", range(20))
def test_no_graph_has_more_edges_than_the_limits_allow_for(seed, imposed):
    draw = np.random.default_rng(seed)
    host = np.concatenate([np.repeat(np.arange(8), draw.choice([1, 3, 50], 8)) for _ in range(2)])
    fleet = make_fleet(
        host == 0,
        host,
        0.0,
        1.0,
        seed,
        active=draw.random(len(host)) < 0.9,
        cohort=np.sort(draw.integers(3, size=len(host), dtype=np.int32)),
        links=draw.integers(8, size=(12, 2), dtype=np.int32) if imposed else None,
    )
    for absent in range(7):
        edges = draw_edges(fleet, draw.permutation(8)[:absent].tolist())
        between = np.zeros((8, 8), np.int64)
        np.add.at(between, (fleet.host[edges.src], fleet.host[edges.dst]), 1)
        for sender, receiver in np.ndindex(8, 8):
            assert between[sender, receiver] <= most_edges_between(fleet, sender, receiver)
            assert between[sender].sum() + between[:, sender].sum() <= most_edges_of(fleet, sender)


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
