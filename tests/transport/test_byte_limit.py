"""A host cuts off one that fills its line, and never one that only plays its part in a pass."""

import math
from contextlib import ExitStack, closing
from types import SimpleNamespace

import pytest

from hushgrid.consensus.masks import SECRET_ROUNDS
from hushgrid.consensus.open_rounds import gossip_rounds
from hushgrid.fleet.broker_access import MOST_SUBSCRIPTIONS, TOKEN_FILE, BrokerAccess, subject
from hushgrid.fleet.names import Peer, peer_name
from hushgrid.protocol.messages import MOST_COPIES, Announce, Ping, encode
from hushgrid.transport.byte_limit import ByteLimit
from hushgrid.transport.membership import FileMembership
from hushgrid.transport.runtime import NodeRuntime
from hushgrid.transport.session import RESET
from tests.transport.support import COORDINATOR, HOST_0, HOST_1, HOST_2, config_of
from tests.transport.test_broker_links import Brokered, Client

FRAME = 161_000
ROWS = FRAME - (1 << 16)
TREE_ROUNDS = SECRET_ROUNDS * MOST_COPIES + 2


def announce(pass_id, fanout=0):
    return Announce(0, 1, pass_id, 1, 0.0, [], False, [1.0], fanout, 1.0)


def allows(limit, rounds, now=0.0):
    """Of the widest ladder, on six edges. Each round has a second packet, which says that it is over."""
    return all(limit.allows(7, size, FRAME, now) for _ in range(rounds) for size in (ROWS, 0))


@pytest.mark.parametrize("fanout", range(7))
def test_the_widest_passes_may_come_back_to_back_and_one_may_be_late(fanout):
    limit, rounds = ByteLimit(), TREE_ROUNDS + (gossip_rounds(fanout, 2) if fanout else 0)
    for pass_id in range(50):
        limit.announced(announce(pass_id, fanout))
        assert allows(limit, 2 * rounds)
    limit.announced(announce(50))
    assert allows(limit, rounds)


def test_a_host_may_start_in_the_middle_of_gossip_but_not_for_ever():
    assert allows(ByteLimit(), gossip_rounds(1, 2))
    assert not allows(ByteLimit(), gossip_rounds(1, 2), now=600.0)


def test_a_trickle_never_adds_up_and_a_repeated_announcement_forgives_nothing():
    limit = ByteLimit()
    limit.announced(announce(1))
    assert all(allows(limit, 1, now) for now in range(0, 3600, 5))
    assert not all(limit.announced(announce(1)) or allows(limit, 1, 3600.0) for _ in range(50))


class Host(NodeRuntime):
    def __init__(self, net, stack, peer=HOST_0, **changes):
        super().__init__(config := config_of(net.made, peer, **changes))
        self.heard = []
        self._attach(net.loop, FileMembership(config), None, stack)
        self._node = SimpleNamespace(
            receive=lambda peer, _: self.heard.append(peer),
            connected=print,
            disconnected=print,
            poll=lambda: math.inf,
        )

    def submit(self, work):
        raise NotImplementedError

    def _stop(self):
        raise AssertionError("it failed")


@pytest.mark.parametrize("flooder", [HOST_2, Peer("host", 99)], ids=["same cell", "another cell"])
def test_a_host_that_fills_the_line_is_cut_off_and_the_broker_stops_delivering(tmp_path, flooder):
    with closing(Brokered(tmp_path, agents=3)) as net, ExitStack() as stack:
        victim, leader, neighbour = Host(net, stack), net.start(COORDINATOR), net.start(HOST_1)
        net.until(lambda: leader.links.send(HOST_0, encode(announce(1))) or victim.heard)
        token = BrokerAccess(net.made.authority).token(flooder, 1, 2.0**32, 1)
        (net.keys(HOST_2) / TOKEN_FILE).write_text(token)
        client = Client(net, net.keys(HOST_2))
        net.until(lambda: client.nats.up)
        for _ in range(30):
            client.nats.publish(subject(peer_name(flooder), "host-0").encode(), RESET * 200_000)
            net.until(lambda: client.nats.has_room)
        net.until(victim.cut_off)
        net.until(lambda: neighbour.links.send(HOST_0, encode(Ping())) or HOST_1 in victim.heard)
        assert victim.cut_off() == {flooder.number: "sending too much"}
        names = b" ".join(victim._links["host"]._client._subscriptions).split()
        assert not {subject(sender, "host-0").encode() for sender in ("*", peer_name(flooder))} & {*names}


def test_a_host_with_too_many_peers_to_name_still_hears_when_it_cuts_one_off(tmp_path, monkeypatch):
    with closing(Brokered(tmp_path)) as net:
        victim, neighbour = net.start(HOST_0), net.start(HOST_1)
        monkeypatch.setattr(FileMembership, "concentrators", range(MOST_SUBSCRIPTIONS))
        victim.cut_off.add(HOST_2)
        victim.links.hang_up(HOST_2)
        net.reaches(neighbour, victim)


@pytest.mark.parametrize("fanout", range(1, 7))
def test_in_gossip_a_home_may_send_a_row_on_so_many_edges_a_round_and_little_more(fanout):
    limit, rounds = ByteLimit(), gossip_rounds(fanout, 2)
    limit.announced(announce(1, fanout))
    sizes = [ROWS, 0] * 2 * TREE_ROUNDS + [fanout * ROWS // 6, 0] * 2 * rounds
    assert all(limit.allows(7, size, FRAME, 0.0, ROWS // 6) for size in sizes)
    assert not all(limit.allows(7, 100_000, FRAME, 0.0, ROWS // 6) for _ in range(20))


def test_a_home_that_floods_in_gossip_is_cut_off_long_before_it_has_filled_a_line(tmp_path):
    with closing(Brokered(tmp_path, agents=3)) as net, ExitStack() as stack:
        victim, leader = Host(net, stack), net.start(COORDINATOR)
        net.until(lambda: leader.links.send(HOST_0, encode(announce(1, fanout=2))) or victim.heard)
        for _ in range(60):
            victim._links["host"].broker_message(subject("host-1", "host-0").encode(), RESET * 200_000)
        assert victim.cut_off() == {HOST_1.number: "sending too much"}
