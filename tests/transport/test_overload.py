"""A server that is behind reads before it shakes hands or asks again, so overload does not feed itself."""

import math
from contextlib import ExitStack, closing
from types import SimpleNamespace

import pytest

from hushgrid.fleet.broker_access import subject
from hushgrid.fleet.names import Peer, peer_name
from hushgrid.protocol.messages import Echo
from hushgrid.transport import hellos, link_clock, runtime
from hushgrid.transport.pairs import Pairs
from hushgrid.transport.session import KNOCK, WELCOME, Session
from tests.transport.clients import Host
from tests.transport.support import COORDINATOR, HOST_0, HOST_1, Brokered

pytestmark = pytest.mark.processes


@pytest.fixture
def net(tmp_path, request):
    with closing(Brokered(tmp_path, **getattr(request, "param", {}))) as net:
        yield net


def said_by(server):
    """Returns the list of its packets from now on, which are only noted."""
    said = []
    server.links.outbox.publish = lambda to, packet: said.append((to, packet))
    return said


def hello_of(net, peer):
    (host := net.start(peer)).vanish()
    return Session.call(host.membership.identity, COORDINATOR).greeting


def hear(server, peer, packet):
    server.links.broker_message(subject(peer_name(peer), peer_name(COORDINATOR)).encode(), packet)


def test_hellos_wait_their_turn_and_a_caller_that_repeats_itself_gets_one_answer(net, monkeypatch):
    server, clock = net.start(COORDINATOR), iter(range(1000))
    greetings, said = {peer: hello_of(net, peer) for peer in (HOST_0, HOST_1)}, said_by(server)
    for peer, hello in [*greetings.items()] * 50:
        hear(server, peer, hello)
    server.links._contacts[HOST_0].retry()
    assert said == []
    monkeypatch.setattr(hellos, "time", SimpleNamespace(monotonic=lambda: 0.002 * next(clock)))
    for answered in (1, 2, 2):
        server.links._hellos._take_a_turn()
        assert [packet[:1] for _, packet in said] == [WELCOME] * answered


def test_knocks_at_a_host_that_does_not_answer_grow_apart(net, monkeypatch):
    server, host = net.start(COORDINATOR), net.start(HOST_0)
    net.reaches(host, server)
    host.vanish()
    contact, now = server.links._contacts[HOST_0], link_clock.time.monotonic()
    monkeypatch.setattr(link_clock, "time", SimpleNamespace(monotonic=lambda: now))
    monkeypatch.setattr(type(contact), "_knocks_for_s", lambda _: 60.0)
    said = said_by(server)
    server.links.send(HOST_0, b"unanswered")
    while contact.answered:
        server.links._client.clock.run_for(0.25)
        now += 0.25
        if contact.tend_at <= server.links.now():
            contact.tend()
    assert 5 <= [packet for _, packet in said].count(KNOCK) <= 10


@pytest.mark.parametrize("net", [{"hosts": 3, "agents": 3}], ids=["one home each"], indirect=True)
def test_a_host_of_a_large_fleet_has_long_to_answer_before_the_first_knock(net, monkeypatch):
    monkeypatch.setattr("hushgrid.transport.contact._LATER_S_A_HOST", 1000.0)
    server, host = net.start(COORDINATOR), net.start(HOST_0)
    net.reaches(host, server)
    host.vanish()
    contact, now = server.links._contacts[HOST_0], link_clock.time.monotonic()
    monkeypatch.setattr(link_clock, "time", SimpleNamespace(monotonic=lambda: now))
    said, began_at = said_by(server), now
    server.links.send(HOST_0, b"unanswered")
    while KNOCK not in [packet for _, packet in said]:
        server.links._client.clock.run_for(0.25)
        now += 0.25
        if contact.tend_at <= server.links.now():
            contact.tend()
    assert 30 < now - began_at < 40


def test_a_host_that_has_changed_brokers_is_heard_as_an_echo(net):
    with ExitStack() as stack:
        server, host, heard = Host(net, stack, COORDINATOR), net.start(HOST_0), []
        server._node.receive = lambda *message: heard.append(message)
        net.until(lambda: ("up", COORDINATOR) in host.events)
        heard.clear()
        host.links._client.try_another("a test")
        net.until(lambda: (Peer("host", 0), Echo(0)) in heard)


@pytest.mark.parametrize(("poll_s", "read_s"), [(0.01, 0.07), (0.5, 1.0)])
def test_polls_get_a_small_share_while_messages_wait(net, monkeypatch, poll_s, read_s):
    now, polled_at, booked = 0.0, [], []

    def poll():
        nonlocal now
        polled_at.append(now)
        now += poll_s
        return math.inf

    with ExitStack() as stack, monkeypatch.context() as patch:
        server = Host(net, stack, COORDINATOR)
        server._node.poll = poll
        patch.setattr(runtime, "time", SimpleNamespace(monotonic=lambda: now))
        patch.setattr(server, "_set_timer", lambda: None)
        patch.setattr(server, "_loop", SimpleNamespace(call_soon=lambda *call: booked.append(call)))
        for is_behind in (True, True, False):
            patch.setattr(Pairs, "is_behind", is_behind)
            server._wake()
            while booked:
                now += 0.001
                call, *arguments = booked.pop()
                call(*arguments)
    first, second, third = polled_at
    assert (second - first - poll_s, third - second - poll_s) == pytest.approx((read_s, 0.001), abs=0.002)
