"""Real nodes' links, on one event loop, through real NATS servers."""

import os
import signal
import socket
import ssl
import subprocess
import time

import psutil
import pytest

from hushgrid.fleet.broker_access import BROKER_AUTHORITY_FILE, TOKEN_FILE, BrokerAccess
from hushgrid.fleet.broker_servers import Server
from hushgrid.system.addresses import parse_address
from hushgrid.system.errors import BadInput
from hushgrid.transport.config import Limits
from hushgrid.transport.nats import NatsClient, trusting
from hushgrid_testbed.cluster.brokers import broker_argv
from tests.transport.support import (
    COORDINATOR,
    HOST_0,
    HOST_1,
    HOST_2,
    Network,
    free_addresses,
    new_keys,
    next_version,
)


class Brokered(Network):
    def __init__(self, folder):
        self.servers = [Server(*free_addresses(2)) for _ in range(2)]
        super().__init__(folder, self.servers)
        self.brokers = [self.start_broker(number) for number in range(2)]

    def start_broker(self, number):
        config = self.made.folder / f"broker-{number}/nats.conf"
        return subprocess.Popen(broker_argv(config), stderr=subprocess.DEVNULL)

    def reaches(self, sender, receiver):
        """Sends until one arrives."""
        frame, peer = os.urandom(8), receiver.membership.identity.credential.peer
        self.until(lambda: sender.links.send(peer, frame) or frame in dict(map(reversed, receiver.frames)))

    def keys(self, peer):
        return self.made.config_path(peer).parent

    def close(self):
        super().close()
        for broker in self.brokers:
            broker.kill()
            broker.wait()


class Client:
    """Says whatever it likes to the first server."""

    def __init__(self, net, keys, *subjects):
        self.got, self.errors = [], []
        credentials = trusting((keys / BROKER_AUTHORITY_FILE).read_text()), (keys / TOKEN_FILE).read_text()
        self.nats = NatsClient(net.loop, [net.servers[0].address], 0, lambda: credentials, self)
        self.nats.subscribe_to(set(subjects))
        net.closing.append(self.nats)

    def broker_message(self, subject, payload):
        self.got.append((subject, bytes(payload)))

    def broker_down(self, address, why):
        self.errors.append(why)

    def broker_up(self, *_):
        pass

    broker_has_room = broker_up

    def was_told(self, words):
        return any(words in error for error in self.errors)


@pytest.fixture
def net(tmp_path):
    network = Brokered(tmp_path)
    yield network
    network.close()


def test_frames_of_any_size_arrive_in_order_and_a_small_one_overtakes_for_another_peer(net):
    sender, receiver, coordinator = net.start(HOST_0), net.start(HOST_2), net.start(COORDINATOR)
    for other in (receiver, coordinator):
        net.reaches(sender, other)
    frames = [os.urandom(size) for size in (40 << 20, 1, 1 << 17, 300_000)]
    for frame in frames:
        sender.links.send(HOST_2, frame)
    coordinator.frames = receiver.frames
    sender.links.send(COORDINATOR, b"heartbeat")
    net.until(lambda: (HOST_0, frames[-1]) in receiver.frames)
    assert [frame for _, frame in receiver.frames if len(frame) != 8] == [b"heartbeat", *frames]


def test_a_coordinator_sees_a_host_come_go_restart_and_die(net):
    coordinator, up_down = (
        net.start(COORDINATOR, limits=Limits(silence_s=1)),
        [("up", HOST_1), ("down", HOST_1)],
    )
    host = net.start(HOST_1)
    net.until(lambda: coordinator.events and host.events == [("up", COORDINATOR)])
    host.close()
    net.until(lambda: coordinator.events == up_down)
    for lives in (2, 3):
        host = net.start(HOST_1)
        net.until(lambda: len(coordinator.events) == 2 * lives - 1)  # noqa: B023
        host.vanish()
    coordinator.links.send(HOST_1, b"anyone there?")
    net.until(lambda: coordinator.events == 3 * up_down)


@pytest.mark.parametrize("callee", [COORDINATOR, HOST_1])
def test_a_node_that_restarts_is_called_again_before_anything_is_sent_to_it(net, callee):
    caller, first = net.start(HOST_0), net.start(callee)
    caller.links.prepare([HOST_1], [])
    net.reaches(caller, first)
    first.vanish()
    second = net.start(callee)
    second.links.prepare([], [HOST_0])
    net.until(lambda: second.links._contacts[HOST_0].answered)
    caller.links.send(callee, b"only once")
    net.until(lambda: second.frames == [(HOST_0, b"only once")])


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGSTOP])
def test_sessions_outlive_a_server_that_dies_or_freezes(net, number):
    host, coordinator = net.start(HOST_0), net.start(COORDINATOR, limits=Limits(silence_s=60))
    net.reaches(host, coordinator)
    addresses = [server.address for server in net.servers]
    net.brokers[addresses.index(host.links._client._server)].send_signal(number)
    net.reaches(host, coordinator)
    net.reaches(coordinator, host)
    assert coordinator.events == [("up", HOST_0)] and host.dropped["no_broker"]


def test_revoked_and_expired_certificates_are_refused(net, tmp_path):
    host, coordinator = net.start(HOST_0), net.start(COORDINATOR)
    net.reaches(host, coordinator)
    net.made.publish(next_version(net.made.directory, revoked={host.membership.identity.credential.serial}))
    keys = new_keys(tmp_path / "old", net.made, HOST_1, days=-1)
    BrokerAccess(net.made.authority).write_token(keys, HOST_1, 1, time.time() + 3600)
    net.start(HOST_1, keys=keys)
    net.until(lambda: coordinator.dropped["revoked"] > 1 and coordinator.dropped["expired"])
    assert coordinator.events == [("up", HOST_0), ("down", HOST_0)]


def test_a_node_cannot_publish_as_another_or_read_anothers_inbox(net):
    victim = Client(net, net.keys(HOST_1), b"hushgrid.host-1.*")
    spies = [
        Client(net, net.keys(HOST_0), each) for each in (b"hushgrid.host-1.*", b"hushgrid.*.host-0", b">")
    ]
    liar, honest = Client(net, net.keys(HOST_0)), Client(net, net.keys(HOST_0))
    net.until(lambda: liar.nats.publish(b"hushgrid.host-1.host-2", b"lie") or liar.was_told("for Publish"))
    net.until(lambda: all(spy.was_told("for Subscription") for spy in spies))
    net.until(lambda: honest.nats.publish(b"hushgrid.host-1.host-0", b"truth") or victim.got)
    assert set(victim.got) == {(b"hushgrid.host-1.host-0", b"truth")}
    assert not any(spy.got for spy in spies)


def test_an_expired_token_is_refused_and_a_new_one_needs_no_restart(net):
    access = BrokerAccess(net.made.authority)
    access.write_token(net.keys(HOST_0), HOST_0, 1, time.time() - 1)
    refused, host, coordinator = Client(net, net.keys(HOST_0)), net.start(HOST_0), net.start(COORDINATOR)
    net.until(lambda: refused.was_told("Authorization Violation"))
    assert not coordinator.events
    access.write_token(net.keys(HOST_0), HOST_0, 1, time.time() + 3600)
    net.reaches(host, coordinator)


def test_a_node_cannot_pass_for_a_fellow_server(net):
    identity, address = net.start(HOST_0).membership.identity, parse_address(net.servers[0].cluster_address)
    listening = psutil.Process(net.brokers[0].pid).net_connections
    net.until(lambda: any(each.laddr == address for each in listening()))
    identity.dialling.verify_mode = ssl.CERT_NONE
    secure = identity.dialling.wrap_socket(socket.create_connection(address))
    with secure, pytest.raises(ssl.SSLError, match="ALERT"):
        secure.recv(1)


def test_the_broker_stops_delivering_from_a_host_that_is_cut_off(net, monkeypatch):
    victim, flooder, other = net.start(HOST_0), net.start(HOST_2), net.start(HOST_1)
    net.reaches(flooder, victim)
    victim.cut_off.add(HOST_2)
    victim.links.hang_up(HOST_2)
    net.reaches(other, victim)
    delivered, receive = [], victim.links.broker_message
    monkeypatch.setattr(
        victim.links, "broker_message", lambda *got: receive(*got) or delivered.append(got[0])
    )
    flooder.links.send(HOST_0, b"unheard")
    net.reaches(flooder, other)
    net.reaches(other, victim)
    assert b"hushgrid.host-0.host-2" not in delivered
    victim.cut_off.clear()
    net.reaches(flooder, victim)


def test_missing_credentials_are_named(net):
    (net.keys(HOST_0) / TOKEN_FILE).unlink()
    with pytest.raises(BadInput, match=TOKEN_FILE):
        net.start(HOST_0)
