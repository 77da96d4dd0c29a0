"""What others can make a host say, since it is charged for that."""

import time
from contextlib import closing
from types import SimpleNamespace

import pytest

from hushgrid.fleet.broker_access import beacon_subject, subject
from hushgrid.fleet.names import Peer, peer_name
from hushgrid.transport import link_clock
from hushgrid.transport.session import KNOCK, PART, RESET, WELCOME, Session
from tests.transport.support import COORDINATOR, HOST_0, HOST_1, HOST_2, Brokered

pytestmark = pytest.mark.processes

HOSTS = 300
STRAY = PART + bytes(8)


class Victim:
    """A home whose clock is moved by hand, and whose packets are only noted."""

    def __init__(self, net, monkeypatch):
        self.now, self.said = 0.0, []
        monkeypatch.setattr(link_clock, "time", SimpleNamespace(monotonic=lambda: self.now))
        self.links = net.start(HOST_0).links
        self.links.prepare([HOST_1], [HOST_1])
        self.links.outbox.publish = lambda _, packet: self.said.append(packet)
        self._identities = {peer: net.start(peer).membership.identity for peer in (HOST_1, HOST_2)}

    def wait(self, seconds):
        self.links._client.clock.run_for(seconds)
        self.now += seconds

    def hear(self, peer, packet):
        self.links.broker_message(subject(peer_name(peer), peer_name(HOST_0)).encode(), packet)

    def hello(self, peer):
        return Session.call(self._identities[peer], HOST_0).greeting

    def welcomes(self, peer):
        self.said.clear()
        self.hear(peer, self.hello(peer))
        return any(packet.startswith(WELCOME) for packet in self.said)


@pytest.fixture
def victim(tmp_path, monkeypatch):
    with closing(Brokered(tmp_path, hosts=HOSTS, agents=HOSTS)) as net:
        yield Victim(net, monkeypatch)


@pytest.mark.parametrize("kind", ["part", "knock", "hello"])
def test_a_neighbour_draws_few_answers(victim, kind):
    packet = {"part": STRAY, "knock": KNOCK, "hello": victim.hello(HOST_1)}[kind]
    for _ in range(10_000):
        victim.hear(HOST_1, packet)
        victim.wait(0.001)
    assert 0 < len(victim.said) < 100


def test_a_whole_cell_draws_few_answers_and_does_not_keep_a_neighbour_waiting(victim):
    for _ in range(50):
        for number in range(2, HOSTS):
            victim.hear(Peer("host", number), STRAY)
        victim.wait(0.2)
    assert len(victim.said) < 3500  # in ten seconds, in which a guard allows 75,000
    for _ in range(100):
        for number in range(2, HOSTS):
            victim.hear(Peer("host", number), KNOCK)
    assert victim.welcomes(HOST_1)


@pytest.mark.parametrize("peer", [HOST_1, HOST_2])
def test_a_host_that_sent_much_in_a_lost_session_is_told_and_let_in_at_once(victim, peer):
    for _ in range(500):
        victim.hear(peer, STRAY)
    assert RESET + bytes(8) in victim.said
    assert victim.welcomes(peer)


@pytest.mark.parametrize("sent_on", [subject("coordinator-0", "host-0"), beacon_subject(0, "coordinator-0")])
def test_knocks_and_beacons_in_a_coordinators_name_draw_few_answers(victim, sent_on):
    for _ in range(10_000):
        victim.links.broker_message(sent_on.encode(), KNOCK)
        victim.wait(0.001)
    assert 0 < len(victim.said) < 100


def test_two_copies_of_a_coordinator_do_not_make_a_host_flood_them_with_calls(tmp_path):
    """Each resets the session that the other has made."""
    with closing(Brokered(tmp_path)) as net:
        host, original = net.start(HOST_0), net.start(COORDINATOR)
        net.reaches(host, original)
        began_at, copy = time.monotonic(), net.start(COORDINATOR)
        net.until(lambda: host.events.count(("up", COORDINATOR)) > 3)
        for _ in range(200):
            net.step()
        assert host.events.count(("up", COORDINATOR)) < 12 + 3 * (time.monotonic() - began_at)
        copy.vanish()
        net.reaches(original, host)
        net.reaches(host, original)
