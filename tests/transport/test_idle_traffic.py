"""What a one-home host says to stay connected, with 12 neighbours, three coordinators and a forgetful router.

The links and the broker are real, and the nodes' clock is moved by hand. So the server's own ping, which
comes every two minutes, is not counted here: `benchmarks.transport.idle_traffic` counts that too.
"""

import os
import re
import time
from collections import Counter
from contextlib import closing
from types import SimpleNamespace

import pytest

from hushgrid.fleet.names import Peer
from hushgrid.transport import broker_links, link_clock, nats
from hushgrid.transport.beacon import SparseBeacons
from tests.transport import relay
from tests.transport.support import Brokered

pytestmark = pytest.mark.processes

HOSTS = [Peer("host", number) for number in range(13)]
COORDINATORS = [Peer("coordinator", number) for number in range(3)]
HOME, SENDS_TO, HEARS_FROM = HOSTS[0], HOSTS[1:7], HOSTS[7:]
MOST_IN_FIVE_MINUTES = 10 - 3  # less the answers to the server's pings
COMMAND = re.compile(rb"(?:^|\r\n)(PUB|SUB|UNSUB|PING|PONG)\b")
STEP_S = 0.5


class Street(Brokered):
    behind_the_router = (HOME,)

    def __init__(self, folder, monkeypatch, hosts, homes_each=1):
        super().__init__(folder, hosts=hosts, agents=hosts * homes_each, coordinators=len(COORDINATORS))
        self.now, self.said, self.nodes = 0.0, Counter(), {}
        for module in (broker_links, link_clock, nats, relay):
            clock = SimpleNamespace(monotonic=lambda: self.now, thread_time=time.thread_time, time=time.time)
            monkeypatch.setattr(module, "time", clock)
        self.neighbours = (SENDS_TO, HEARS_FROM) if homes_each == 1 else ((), ())
        self.router = relay.Relay(self.servers[0].address, forgets_after_s=60)

    def step(self):
        self.router.turn(0)
        super().step()

    def join(self, peer):
        address = self.router.address if peer in self.behind_the_router else self.servers[0].address
        node = self.nodes[peer] = self.start(peer, broker=(address,))
        if peer == HOME:
            node.links.prepare(*self.neighbours)
            write = node.links._client._write
            node.links._client._write = lambda connection, data=b"": (
                self.said.update(COMMAND.findall(data)) or write(connection, data)
            )
        elif peer.role == "host":
            node.links.prepare([HOME] * (peer in HEARS_FROM), [HOME] * (peer in SENDS_TO))
        self.until(lambda: node.links._client.up)

    def said_in(self, seconds):
        """The clock waits for the broker, so a slow machine counts the same."""
        self.said.clear()
        for _ in range(int(seconds / STEP_S)):
            self.now += STEP_S
            self.step()
            self.until(
                lambda: not any(node.open and node.links._client._pinged for node in self.nodes.values())
            )
            if self.now % 1 == 0:
                self.arrives(COORDINATORS[0], SENDS_TO[-1])
                self.arrives(SENDS_TO[-1], COORDINATORS[0])
        del self.said[b"PONG"]
        return self.said

    def arrives(self, sender, receiver):
        """A frame that is sent just once, while the clock stands still."""
        frame = os.urandom(8)
        self.nodes[sender].links.send(receiver, frame)
        self.until(lambda: (sender, frame) in self.nodes[receiver].frames)

    def every_path_works(self):
        for peer in (*SENDS_TO, *COORDINATORS):
            self.arrives(HOME, peer)
        for peer in (*HEARS_FROM, *COORDINATORS):
            self.arrives(peer, HOME)


@pytest.fixture
def street(tmp_path, monkeypatch):
    street = Street(tmp_path, monkeypatch, len(HOSTS))
    with closing(street.router), closing(street):
        for peer in (*HOSTS, *COORDINATORS):
            street.join(peer)
        street.nodes[COORDINATORS[0]].links.leads = lambda: True
        street.until(lambda: len(street.nodes[COORDINATORS[0]].events) == len(HOSTS))
        street.said_in(10)
        yield street


@pytest.mark.parametrize("leads", [True, False])
def test_an_idle_home_says_little_and_stays_reachable(street, leads):
    street.nodes[COORDINATORS[0]].links.leads = lambda: leads
    connection = street.nodes[HOME].links._client._connection
    assert street.said_in(300).total() <= MOST_IN_FIVE_MINUTES
    street.said.clear()
    street.every_path_works()
    del street.said[b"PONG"]
    assert street.said == {b"PUB": len(SENDS_TO) + len(COORDINATORS)}, "one message a frame, and no more"
    assert street.nodes[HOME].links._client._connection is connection


def test_peers_that_are_down_are_left_in_peace_and_are_back_at_once(street):
    down = (SENDS_TO[0], HEARS_FROM[0], COORDINATORS[1])
    for peer in (*down, HOME):
        street.nodes[peer].vanish()
    street.join(HOME)
    street.said_in(30)
    assert street.said_in(60) == {}
    street.nodes[HOME].links.send(SENDS_TO[0], b"in vain")
    assert street.said_in(30) == {b"PUB": 1}, "it calls once"
    for peer in down:
        street.join(peer)
    street.said_in(2)
    street.every_path_works()
    assert (HOME, b"in vain") not in street.nodes[SENDS_TO[0]].frames


def test_a_frame_waits_for_a_neighbour_that_is_just_starting(street):
    street.nodes[SENDS_TO[0]].close()
    street.said_in(39)
    street.nodes[HOME].links.send(SENDS_TO[0], b"early")
    street.said_in(5)
    street.join(SENDS_TO[0])
    street.until(lambda: (HOME, b"early") in street.nodes[SENDS_TO[0]].frames)


def test_a_home_that_was_long_offline_finds_the_peers_that_restarted_meanwhile(street):
    client = street.nodes[HOME].links._client
    client.close()
    for peer in (SENDS_TO[0], HEARS_FROM[0], COORDINATORS[1]):
        street.nodes[peer].vanish()
        street.join(peer)
    street.said_in(40)
    street.until(street.loop.create_task(client._dial(0.0)).done)
    street.said_in(2)
    street.every_path_works()


@pytest.mark.parametrize(("leads", "within_s"), [(True, 8), (False, 49)])
def test_a_broker_that_falls_silent_is_left(street, leads, within_s):
    street.nodes[COORDINATORS[0]].links.leads = lambda: leads
    street.said_in(15)
    street.router.silent = True
    home = street.nodes[HOME]
    home.dropped.clear()
    for _ in range(int(within_s / 0.25)):
        street.now += 0.25
        home.links.tick()
    assert home.dropped["no_broker"]


@pytest.fixture
def lull(tmp_path, monkeypatch):
    """A home at its leader's broker, which will be asked to prepare in 280 s. It notes each beacon's time."""
    street = Street(tmp_path, monkeypatch, len(HOSTS))
    street.behind_the_router, street.beacons_at = (HOME, COORDINATORS[0]), []
    with closing(street.router), closing(street):
        for peer in (HOME, SENDS_TO[-1], COORDINATORS[0]):
            street.join(peer)
        home, leader = street.nodes[HOME].links, street.nodes[COORDINATORS[0]].links
        street.until(lambda: len(street.nodes[COORDINATORS[0]].events) == 2)
        street.said_in(40)
        hear = home._hear_beacon
        home._hear_beacon = lambda *beacon: street.beacons_at.append(street.now) or hear(*beacon)
        leader.leads, leader.idle_until = lambda: True, street.now + 280
        yield street


def test_between_gates_a_home_gets_few_beacons_and_says_little(lull):
    home, prepare_at = lull.nodes[HOME].links, lull.now + 280
    connection, said = home._client._connection, Counter()
    for _ in range(60):
        said += lull.said_in(5)
        assert home.reach().hears_the_market
    assert len([at for at in lull.beacons_at if at < prepare_at - 30]) <= 7 and len(lull.beacons_at) <= 26
    assert len([at for at in lull.beacons_at if at >= prepare_at - 25]) >= 16, "each of them, near the gate"
    assert said <= Counter([b"SUB", b"UNSUB", b"PUB"]), "it changes subjects, and greets a new leader"
    assert home._client._connection is connection


@pytest.mark.parametrize(("silent_after_s", "left_after_s"), [(100, 150), (240, 265), (270, 281)])
def test_a_home_that_gets_few_beacons_leaves_a_silent_broker_soon_if_a_gate_is_near(
    lull, silent_after_s, left_after_s
):
    lull.said_in(silent_after_s)
    lull.router.silent = True
    home = lull.nodes[HOME]
    home.dropped.clear()
    for _ in range(int((left_after_s - silent_after_s) / 0.25)):
        lull.now += 0.25
        home.links.tick()
    assert home.dropped["no_broker"]


def test_a_home_keeps_its_broker_when_its_cell_passes_to_a_release_with_no_sparse_beacons(lull, monkeypatch):
    home = lull.nodes[HOME].links
    connection = home._client._connection
    lull.said_in(20)
    assert home.trial.wants_few
    monkeypatch.setattr(SparseBeacons, "beat", lambda *_: (False, None))
    lull.said_in(120)
    assert home._client._connection is connection and lull.beacons_at[-1] > lull.now - 11


def test_a_home_at_the_other_broker_gets_every_beacon(street):
    """They show whether the route between the two holds."""
    leader = street.nodes[COORDINATORS[0]].links
    leader.idle_until = street.now + 280
    street.said_in(20)
    assert street.nodes[SENDS_TO[0]].links.trial.wants_few and not street.nodes[HOME].links.trial.wants_few


@pytest.mark.parametrize(("hosts", "still_up_s", "gone_s"), [(13, 9, 13), (500, 19, 23)])
def test_a_coordinator_knocks_for_longer_in_a_large_fleet(tmp_path, monkeypatch, hosts, still_up_s, gone_s):
    """With a fixed 10 s, hosts that were all slow together lost their sessions in the middle of a pass."""
    with closing(Street(tmp_path, monkeypatch, hosts)) as street:
        for peer in (COORDINATORS[0], SENDS_TO[0], SENDS_TO[-1]):
            street.join(peer)
        coordinator = street.nodes[COORDINATORS[0]]
        street.until(lambda: len(coordinator.events) == 2)
        street.nodes[SENDS_TO[0]].vanish()
        coordinator.links.send(SENDS_TO[0], b"anyone there?")
        street.said_in(still_up_s)
        assert ("down", SENDS_TO[0]) not in coordinator.events
        street.said_in(gone_s - still_up_s)
        assert ("down", SENDS_TO[0]) in coordinator.events


def test_a_host_of_many_homes_that_awaits_its_neighbours_soon_leaves_a_broker_that_died_in_silence(
    tmp_path, monkeypatch
):
    """It has said its part, and the last thing that it heard put off its ping."""
    with closing(Street(tmp_path, monkeypatch, 2, homes_each=2)) as street, closing(street.router):
        for peer in (*COORDINATORS, HOME):
            street.join(peer)
        home = street.nodes[HOME]
        for peer in COORDINATORS:
            street.until(lambda peer=peer: street.nodes[peer].events)
        street.arrives(HOME, COORDINATORS[0])
        street.arrives(COORDINATORS[0], HOME)
        street.router.silent = True
        for _ in range(int(5 / 0.25)):
            street.now += 0.25
            home.links.tick()
        assert home.dropped["no_broker"]


def test_a_reset_that_comes_together_with_a_brokers_last_words_is_noticed(street):
    """The clock stands still, so no ping can show that the connection is dead."""
    home = street.nodes[HOME]
    home.dropped.clear()
    street.router.silent = True
    street.nodes[COORDINATORS[0]].links.send(HOME, b"last words")
    street.until(street.router.has_something_to_carry)
    street.router.silent = False
    street.router.turn(0)
    street.router.reset()
    street.until(lambda: home.dropped["no_broker"])
