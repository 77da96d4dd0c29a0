"""A host cuts off one that fills its line, and never one that only plays its part in a pass."""

from contextlib import ExitStack, closing

import pytest

from hushgrid.fleet.broker_access import MOST_SUBSCRIPTIONS, TOKEN_FILE, BrokerAccess, subject
from hushgrid.fleet.names import Peer, peer_name
from hushgrid.protocol import messages as m
from hushgrid.protocol.messages import Gossip, Ping, encode
from hushgrid.transport.byte_limit import ByteLimit
from hushgrid.transport.membership import FileMembership
from hushgrid.transport.session import RESET
from tests.transport.clients import Client, Host, announce, memory_to_read
from tests.transport.support import COORDINATOR, HOST_0, HOST_1, HOST_2, Brokered

ROW = 31_000
FRAME = ROW + (1 << 16)
SMALL = 200
"""A seed, a share or a ratio."""


def gossip(plan, number, rounds):
    return Gossip(plan, number, (0, 1), 6, rounds, 3, [], [])


def allows(limit, plans, now=0.0):
    """A plan has a branch on the whole grid, a ratio, and a seed that is asked for again and again."""
    return all(limit.allows(7, size, FRAME, now) for _ in range(plans) for size in (ROW, *[SMALL] * 20))


def test_the_widest_passes_may_come_back_to_back_and_a_few_may_be_late():
    limit = ByteLimit()
    for plan in range(50):
        limit.announced(announce(plan))
        assert allows(limit, 4)


def test_gossip_may_be_long_and_start_again_and_a_neighbour_may_be_ahead():
    limit = ByteLimit()
    limit.announced(announce(1))
    for number in range(5):
        for rounds in range(50, 1001, 50):
            assert all(limit.allows(7, SMALL, FRAME, 0.0) for _ in range(50))
            limit.announced(gossip(1, number, rounds))
    assert not all(limit.allows(7, FRAME, FRAME, 0.0) for _ in range(20))


def test_a_host_that_is_in_no_plan_may_be_sent_the_seeds_of_many_but_not_for_ever():
    limit = ByteLimit()
    assert all(limit.allows(7, SMALL, FRAME, 0.0) for _ in range(300))
    assert not all(limit.allows(7, SMALL, FRAME, 0.0) for _ in range(300))


def test_a_trickle_never_adds_up_and_a_repeated_announcement_forgives_nothing():
    limit = ByteLimit()
    limit.announced(announce(1))
    assert all(allows(limit, 1, now) for now in range(0, 3600, 5))
    assert not all(limit.announced(announce(turn % 2)) or allows(limit, 1, 3600.0) for turn in range(50))


def test_a_cell_takes_answers_to_echoes_and_asks_for_ever_beside_an_examination():
    limit, frame = ByteLimit(runs_cells=True), 590_000
    assert all(limit.allows(7, frame, frame, 0.0) for _ in range(3))
    assert all(limit.allows(7, SMALL, frame, tick / 40) for tick in range(40 * 300))


@pytest.mark.processes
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


@pytest.mark.processes
def test_a_host_with_too_many_peers_to_name_still_hears_when_it_cuts_one_off(tmp_path, monkeypatch):
    with closing(Brokered(tmp_path)) as net:
        victim, neighbour = net.start(HOST_0), net.start(HOST_1)
        monkeypatch.setattr(FileMembership, "concentrators", range(MOST_SUBSCRIPTIONS))
        victim.cut_off.add(HOST_2)
        victim.links.hang_up(HOST_2)
        net.reaches(neighbour, victim)


@pytest.mark.processes
def test_a_home_that_floods_in_gossip_is_cut_off_long_before_it_has_filled_a_line(tmp_path):
    with closing(Brokered(tmp_path, agents=3)) as net, ExitStack() as stack:
        victim, leader = Host(net, stack), net.start(COORDINATOR)
        net.until(lambda: leader.links.send(HOST_0, encode(gossip(1, 1, 150))) or victim.heard)
        for _ in range(60):
            victim._links["host"].broker_message(subject("host-1", "host-0").encode(), RESET * 200_000)
        assert victim.cut_off() == {HOST_1.number: "sending too much"}


STATE = m.CellState(False, None, [bytes(256)] * m.HEADS_LISTED, None, None, False, None, 0, None, None)


@pytest.mark.processes
@pytest.mark.parametrize(
    "message",
    [
        m.CellStates(0, 0, 0.0, 0, 0, dict.fromkeys(range(1000), STATE)),
        m.Ask(0, 0, keys=[0] * (1 << 20)),
        m.Countersignature(0, bytes(1 << 20)),
    ],
    ids=lambda message: type(message).__name__,
)
def test_what_no_host_sends_is_refused_unread_and_its_sender_named(tmp_path, message):
    """The limit on a frame is no help, since between large hosts it is hundreds of megabytes."""
    frame = m.encode(message)
    with closing(Brokered(tmp_path)) as net, ExitStack() as stack:
        victim = Host(net, stack)
        peak_bytes = memory_to_read(victim, frame)
        assert peak_bytes < len(frame) / 2
        assert (victim.heard, victim.cut_off()) == ([], {HOST_1.number: "sending rubbish"})
