"""Real nodes' links, on one event loop, through real NATS servers."""

import itertools
import json
import os
import signal
import socket
import ssl
import time
from contextlib import closing

import psutil
import pytest

from hushgrid.fleet.broker_access import (
    ENROLMENT,
    TOKEN_FILE,
    BrokerAccess,
    beacon_subject,
)
from hushgrid.system.addresses import parse_address
from hushgrid.system.errors import BadInput
from hushgrid.transport import beacon
from hushgrid.transport.config import Limits
from hushgrid.transport.session import Session
from tests.transport.clients import Client
from tests.transport.support import (
    COORDINATOR,
    HOST_0,
    HOST_1,
    HOST_2,
    Brokered,
    new_keys,
    next_version,
)

pytestmark = pytest.mark.processes


@pytest.fixture
def net(tmp_path, request):
    network = Brokered(tmp_path, **getattr(request, "param", {}))
    yield network
    network.close()


@pytest.mark.parametrize("net", [{"agents": 120}], indirect=True, ids=["40 agents a host"])
def test_frames_of_any_size_arrive_in_order_and_a_small_one_overtakes_for_another_peer(net):
    """A guard would close the connection of a smaller host that had 40 MB to read."""
    sender, receiver = (net.start(host, limits=Limits(frame_bytes=64 << 20)) for host in (HOST_0, HOST_2))
    coordinator = net.start(COORDINATOR)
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


def test_a_host_that_was_welcomed_by_a_copy_of_its_coordinator_calls_again(net, monkeypatch):
    """Both answer one hello, so the coordinator has the host's session by name, but with other keys."""
    answer, copies = Session.answer, []

    def with_a_copy(*arguments):
        session = answer(*arguments)
        if not copies:
            copies.append(answer(*arguments))
            session.greeting = copies[0].greeting
        return session

    monkeypatch.setattr(Session, "answer", with_a_copy)
    coordinator, host = net.start(COORDINATOR), net.start(HOST_1)
    net.reaches(host, coordinator)
    assert host.events == [("up", COORDINATOR), ("down", COORDINATOR), ("up", COORDINATOR)]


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
    victim = Client(net, net.keys(HOST_1), b"hushgrid.host-1.* 0")
    subjects = b"hushgrid.host-1.*", b"hushgrid.*.host-0", b">"
    spies = [Client(net, net.keys(HOST_0), each + group) for each in subjects for group in (b"", b" 0")]
    liar, honest = Client(net, net.keys(HOST_0)), Client(net, net.keys(HOST_0))
    net.until(lambda: liar.nats.publish(b"hushgrid.host-1.host-2", b"lie") or liar.was_told("for Publish"))
    net.until(lambda: all(spy.was_told("for Subscription") for spy in spies))
    net.until(lambda: honest.nats.publish(b"hushgrid.host-1.host-0", b"truth") or victim.got)
    assert set(victim.got) == {(b"hushgrid.host-1.host-0", b"truth")}
    assert not any(spy.got for spy in spies)


def test_no_reply_subject_makes_a_reader_lose_its_connection(net):
    victim, sender = Client(net, net.keys(HOST_1), b"hushgrid.host-1.* 0"), Client(net, net.keys(HOST_0))
    net.until(lambda: sender.nats.publish(b"hushgrid.host-1.host-0 a\x0cb", b"") or victim.got)
    assert not victim.was_told("MSG")


def test_a_host_that_draws_answers_overspends_long_before_a_guard_would_blame_them(net):
    victim = net.start(HOST_1)
    sender = Client(net, net.keys(HOST_0), b"hushgrid.host-0.host-1 0")
    net.until(
        lambda: sender.nats.publish(b"hushgrid.host-1.host-0", b"P" + bytes(40)) or len(sender.got) > 100
    )
    assert victim.used_s[HOST_0] / len(sender.got) > 0.4 / 10_000


def test_a_host_gets_one_copy_for_each_queue_group_and_none_from_itself(net):
    subjects = b"hushgrid.host-1.* 0", b"hushgrid.host-1.host-0 0"
    copies = [Client(net, net.keys(HOST_1), *subjects) for _ in range(4)]
    greedy = [Client(net, net.keys(HOST_1), b"hushgrid.host-1.*" + group) for group in (b"", b" 99")]
    echo, sender = Client(net, net.keys(HOST_1)), Client(net, net.keys(HOST_0))
    net.until(lambda: all(each.was_told("for Subscription") for each in greedy))
    net.until(lambda: echo.nats.publish(b"hushgrid.host-1.host-1", b"") or echo.was_told("for Publish"))
    numbers = itertools.count()
    publish = sender.nats.publish
    net.until(lambda: publish(b"hushgrid.host-1.host-0", b"%d" % next(numbers)) or all(c.got for c in copies))
    got = [message for each in copies + greedy for message in each.got]
    assert len(got) == len(set(got))


@pytest.mark.parametrize("restarts", [False, True])
def test_a_connection_that_died_in_silence_takes_nothing_from_the_next(net, restarts):
    only = {"broker": (net.servers[0].address,)}
    sender, receiver = net.start(HOST_0, **only), net.start(HOST_1, **only)
    net.reaches(sender, receiver)
    connection = receiver.links._client._connection
    net.closing.append(connection.tcp.dup())
    if restarts:
        receiver.vanish()
        receiver = net.start(HOST_1, **only)
    else:
        receiver.links._client._lose(connection, "a router forgot it")
    net.reaches(sender, receiver)
    frames = [b"frame %d" % number for number in range(100, 140)]
    for frame in frames:
        sender.links.send(HOST_1, frame)
    net.reaches(sender, receiver)
    assert [frame for _, frame in receiver.frames if len(frame) != 8] == frames


@pytest.mark.parametrize(
    ("sender", "name"), [(HOST_0, "coordinator-0"), (HOST_0, "host-0"), (COORDINATOR, "concentrator-0")]
)
def test_no_host_can_send_a_beacon_and_nobody_can_send_anothers(net, sender, name):
    anyones, leaders, forged = (beacon_subject(0, each).encode() for each in ("*", "coordinator-0", name))
    home, liar = Client(net, net.keys(HOST_1), anyones), Client(net, net.keys(sender))
    leader = Client(net, net.keys(COORDINATOR))
    net.until(lambda: liar.nats.publish(forged, b"lie") or liar.was_told("for Publish"))
    net.until(lambda: leader.nats.publish(leaders, b"") or home.got)
    assert set(home.got) == {(leaders, b"")}


def test_a_leader_leaves_a_broker_that_the_hosts_cannot_reach(net, monkeypatch):
    monkeypatch.setattr(beacon, "_FIRST_WAIT_S", 0.2)
    config = net.made.folder / "broker-0/nats.conf"
    config.write_text(json.dumps({k: v for k, v in json.loads(config.read_text()).items() if k != "cluster"}))
    net.brokers[0].kill()
    net.brokers[0].wait()
    net.brokers[0] = net.start_broker(0)
    for server in net.servers:
        waiting = Client(net, net.keys(HOST_0), server=server)
        net.until(lambda: waiting.nats.up)  # noqa: B023
    leader = net.start(COORDINATOR)
    leader.links.leads = lambda: True
    hosts = [net.start(host, broker=(net.servers[1].address,)) for host in (HOST_0, HOST_1, HOST_2)]
    for host in hosts:
        net.reaches(leader, host)
    assert leader.dropped["no_broker"]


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


def test_a_backlog_of_small_messages_is_delivered_in_order_and_in_short_turns(net):
    """Each takes a millisecond or more, so a turn of 10 ms holds eleven. The loop may give two."""
    to_host_0 = b"hushgrid.host-0.host-1"
    sender = Client(net, net.keys(HOST_1))
    receiver = Client(net, net.keys(HOST_0), b"hushgrid.host-0.* 0")
    net.until(lambda: sender.nats.publish(to_host_0, b"") or receiver.got)
    turns = [[]]

    def take(_, payload):
        time.sleep(0.001)
        if not turns[-1]:
            net.loop.call_soon(turns.append, [])
        turns[-1].append(payload)

    receiver.broker_message = take
    packets = [b"%d" % number for number in range(1000)]
    for packet in packets:
        sender.nats.publish(to_host_0, packet)
    net.until(lambda: any(packets[-1] in turn for turn in turns))
    assert [packet for turn in turns for packet in turn if packet] == packets
    assert max(map(len, turns)) <= 22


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


@pytest.mark.parametrize(
    ("given", "threads"), [(None, str(min(4, len(os.sched_getaffinity(0))))), ("5", "5")]
)
def test_a_broker_has_few_threads_unless_it_is_given_more(tmp_path, monkeypatch, given, threads):
    monkeypatch.delenv("GOMAXPROCS", raising=False)
    if given:
        monkeypatch.setenv("GOMAXPROCS", given)
    with closing(Brokered(tmp_path)) as net:
        server = psutil.Process(net.brokers[0].pid)
        net.until(lambda: server.name() == "nats-server" and server.environ())
        assert server.environ()["GOMAXPROCS"] == threads


def test_missing_credentials_are_named(net):
    (net.keys(HOST_0) / TOKEN_FILE).unlink()
    with pytest.raises(BadInput, match=TOKEN_FILE):
        net.start(HOST_0)


def test_a_coordinator_that_has_cut_off_a_host_still_listens_to_the_enrolment_service(net):
    coordinator = net.start(COORDINATOR)
    net.reaches(net.start(HOST_1), coordinator)
    coordinator.cut_off.add(HOST_2)
    coordinator.links.hang_up(HOST_2)
    assert any(ENROLMENT.encode() in each for each in coordinator.links._client._subscriptions)
