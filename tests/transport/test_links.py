import os
import ssl
import time

import pytest

from hushgrid.fleet.authority import Authority
from hushgrid.fleet.identity import Identity, read_certificate, read_key
from hushgrid.fleet.names import Peer
from hushgrid.transport.config import Limits
from tests.transport.support import (
    AUDITOR,
    COORDINATOR,
    HOST_0,
    HOST_1,
    HOST_2,
    Network,
    free_addresses,
    new_keys,
    next_version,
)

HELLO = b"\0\0\0\5hello"


@pytest.fixture
def net(tmp_path):
    """These tests count callers, so they keep off 127.0.0.1, where other runs' nodes dial old ports."""
    network = Network(tmp_path, ip="127.0.0.77")
    yield network
    network.close()


def still_serves(net, end):
    net.start(HOST_2).links.send(end.membership.identity.credential.peer, b"ping")
    net.until(lambda: end.frames)
    return end.frames == [(HOST_2, b"ping")]


def test_frames_sent_while_dialling_arrive_whole_and_in_order(net):
    sender, receiver = (net.start(host, limits=Limits(frame_bytes=64 << 20)) for host in (HOST_0, HOST_1))
    frames = [os.urandom(size) for size in (1, 0, 16_380, 16_381, 30_000_000, 7, 262_144)] + [b"x"] * 10_000
    for frame in frames:
        sender.links.send(HOST_1, frame)
    net.until(lambda: len(receiver.frames) == len(frames))
    assert receiver.frames == [(HOST_0, frame) for frame in frames]
    assert sender.events == receiver.events == []


def test_a_send_reaches_the_socket_without_a_turn_of_the_loop(net):
    coordinator = net.start(COORDINATOR)
    caller = net.call_as(coordinator, HOST_0)
    net.until(lambda: coordinator.events)
    coordinator.links.send(HOST_0, b"hello")
    caller.settimeout(60)
    assert caller.makefile("rb").read(4 + len(HELLO)) == bytes(4) + HELLO


@pytest.mark.parametrize(("caller", "called"), [(HOST_0, COORDINATOR), (COORDINATOR, AUDITOR)])
def test_a_two_way_link_comes_back_after_a_restart(net, caller, called):
    dialling = net.start(caller)
    dialling.links.send(called, b"lost")
    for events in (1, 3):
        answering = net.start(called)
        net.until(lambda: len(dialling.events) == events)  # noqa: B023
        dialling.links.send(called, b"up")
        answering.links.send(caller, b"down")
        net.until(lambda: dialling.frames and answering.frames)  # noqa: B023
        assert (dialling.frames.pop(), answering.frames) == ((called, b"down"), [(caller, b"up")])
        answering.close()
    assert dialling.events == [("up", called), ("down", called), ("up", called)]


@pytest.mark.parametrize(("caller", "called"), [(HOST_0, AUDITOR), (AUDITOR, HOST_0), (AUDITOR, COORDINATOR)])
def test_an_auditor_only_ever_answers_a_coordinator(net, caller, called):
    end = net.start(called)
    net.call_as(end, caller)
    net.until(lambda: end.dropped["wrong_peer"])
    assert not end.events


def test_frames_queued_for_a_failed_dial_are_dropped(net):
    sender = net.start(HOST_0)
    sender.links.send(HOST_1, b"lost")
    net.until(lambda: HOST_1 not in sender.links._dialled)
    receiver = net.start(HOST_1)
    sender.links.send(HOST_1, b"kept")
    assert net.until(lambda: receiver.frames) == [(HOST_0, b"kept")]


def test_a_prepared_link_is_redialled_with_nothing_to_send(net):
    net.start(HOST_0).links.prepare([HOST_0, HOST_1])
    for _ in range(2):
        neighbour = net.start(HOST_1)
        net.until(lambda: HOST_0 in neighbour.links._answered)  # noqa: B023
        neighbour.close()


def test_a_new_link_replaces_the_old(net):
    coordinator = net.start(COORDINATOR)
    net.call_as(coordinator, HOST_0)
    net.until(lambda: coordinator.events)
    net.call_as(coordinator, HOST_0).send(HELLO)
    net.until(lambda: coordinator.frames)
    assert coordinator.events == [("up", HOST_0), ("down", HOST_0), ("up", HOST_0)]


def test_the_dial_table_and_host_names_are_used(net):
    (elsewhere,) = free_addresses(1)
    receiver = net.start(HOST_1, listen=elsewhere)
    net.start(HOST_0, dial={"host-1": elsewhere.replace("127.0.0.1", "localhost")}).links.send(HOST_1, b"x")
    assert net.until(lambda: receiver.frames) == [(HOST_0, b"x")]


@pytest.mark.parametrize("impostor", [HOST_2, COORDINATOR])
def test_nothing_is_sent_to_another_node_at_a_neighbours_address(net, impostor):
    listening = net.start(impostor, listen=net.made.directory.address(HOST_1))
    sender = net.start(HOST_0)
    sender.links.send(HOST_1, b"a mask")
    net.until(lambda: sender.dropped["wrong_peer"])
    net.step()
    assert not listening.frames and not listening.events


@pytest.mark.parametrize(
    ("reason", "peer", "keys"),
    [
        ("bad_certificate", HOST_0, {"issuer": Authority.create()}),
        ("expired", HOST_0, {"days": -1}),
        ("wrong_peer", COORDINATOR, {}),
        ("wrong_peer", HOST_1, {}),
        ("unknown_peer", Peer("host", 3), {}),
    ],
)
def test_a_caller_with_the_wrong_certificate_is_refused(net, tmp_path, reason, peer, keys):
    host = net.start(HOST_1)
    net.call_as(host, peer, new_keys(tmp_path / "other", net.made, peer, **keys)).send(HELLO)
    assert net.until(lambda: host.dropped) == {reason: 1}
    assert still_serves(net, host)


def test_a_coordinators_key_cannot_issue_a_certificate(net, tmp_path):
    folder = net.made.config_path(COORDINATOR).parent
    operator = Authority(read_key(folder / "node.key"), read_certificate(folder / "node.crt"))
    forged = new_keys(tmp_path / "forged", net.made, HOST_0, issuer=operator)
    with (forged / "node.crt").open("ab") as chain:
        chain.write((folder / "node.crt").read_bytes())
    host = net.start(HOST_1)
    forger = Identity(folder, COORDINATOR).dialling  # our own code would not load the forgery
    forger.load_cert_chain(forged / "node.crt", forged / "node.key")
    net.call_securely(host, forger).send(HELLO)
    assert net.until(lambda: host.dropped) == {"bad_certificate": 1}
    assert still_serves(net, host)


def test_a_listener_from_another_authority_is_refused(net, tmp_path):
    stranger = Network(tmp_path / "stranger")
    stranger.start(COORDINATOR, listen=net.made.directory.address(COORDINATOR))
    host = net.start(HOST_0)
    net.until(lambda: stranger.step() or host.dropped["bad_certificate"])
    stranger.close()
    assert not host.events


def test_callers_without_a_certificate_or_tls_1_3_are_refused(net):
    host = net.start(HOST_1)
    anonymous = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    anonymous.check_hostname, anonymous.verify_mode = False, ssl.CERT_NONE
    net.call_securely(host, anonymous).send(HELLO)
    old = net.start(HOST_0).membership.identity.dialling
    old.minimum_version = old.maximum_version = ssl.TLSVersion.TLSv1_2
    net.call_securely(host, old)
    net.call(host).send(b"GET / HTTP/1.1\r\n\r\n")
    net.until(lambda: host.dropped.total() == 3)
    assert host.dropped == {"bad_tls": 3}
    assert still_serves(net, host)


def test_revocation_cuts_a_live_link_until_the_host_has_a_new_certificate(net):
    coordinator, host = net.start(COORDINATOR), net.start(HOST_0)
    net.until(lambda: host.events)
    revoked = frozenset({host.membership.identity.credential.serial})
    net.made.publish(next_version(net.made.directory, revoked=revoked))
    net.until(lambda: coordinator.dropped["revoked"] >= 3)
    assert coordinator.events == [("up", HOST_0), ("down", HOST_0)]
    assert host.events == [("up", COORDINATOR), ("down", COORDINATOR)]
    new_keys(net.made.config_path(HOST_0).parent, net.made, HOST_0)
    assert net.until(lambda: coordinator.events[2:]) == [("up", HOST_0)]


def test_a_live_link_ends_when_its_certificate_expires(net, monkeypatch):
    coordinator = net.start(COORDINATOR)
    net.call_as(coordinator, HOST_0)
    net.until(lambda: coordinator.events)
    monkeypatch.setattr("hushgrid.transport.links.REVIEW_EVERY_S", 0)
    monkeypatch.setattr(time, "time", lambda now=time.time: now() + 366 * 86_400)
    assert net.until(lambda: coordinator.dropped) == {"expired": 1}


def test_an_oversized_frame_ends_its_link_only(net):
    host = net.start(HOST_1)
    net.call_as(host, HOST_0).send((host.links.frame_limit_bytes(HOST_0) + 1).to_bytes(4))
    assert net.until(lambda: host.dropped) == {"oversized": 1}
    assert still_serves(net, host)


def test_a_peer_that_never_reads_is_dropped_when_its_queue_is_full(net):
    coordinator = net.start(COORDINATOR, limits=Limits(frame_bytes=1 << 20))
    net.call_as(coordinator, HOST_0)
    net.until(lambda: coordinator.events)
    coordinator.links.send(HOST_0, bytes((1 << 20) + 1))
    for _ in range(200):
        coordinator.links.send(HOST_0, bytes(1 << 20))
    assert coordinator.events == [("up", HOST_0)], "a send must not call back into the node"
    net.until(lambda: ("down", HOST_0) in coordinator.events)
    assert coordinator.dropped == {"too_large_to_send": 1, "queue_full": 1}


def test_a_handshake_that_trickles_is_cut_off(net):
    host = net.start(HOST_1, limits=Limits(handshake_s=0.3))
    slow = net.call(host)
    slow.send(b"\x16\x03\x01\x3f\xff")
    assert net.until(lambda: host.dropped or (slow.send(b"\0") and None)) == {"slow_handshake": 1}


def test_a_flood_of_callers_is_bounded_and_spares_other_addresses(net):
    host = net.start(HOST_1, limits=Limits(handshakes=20, handshake_s=600))
    patient = net.call(host, "127.0.0.2")
    for _ in range(300):
        net.call(host, "127.0.0.3")
    net.until(lambda: host.dropped["too_many_handshakes"] == 281)
    patient.setblocking(False)
    with pytest.raises(BlockingIOError):
        patient.recv(1)
    assert still_serves(net, host)


def test_a_handshake_is_charged_to_its_caller_though_it_sends_nothing(net):
    coordinator = net.start(COORDINATOR)
    net.call_as(coordinator, HOST_0)
    assert net.until(lambda: +coordinator.used_s).keys() == {HOST_0}


def test_a_host_that_is_cut_off_is_refused_and_others_at_its_address_are_not(net):
    host, outcast = net.start(HOST_1), net.start(HOST_0)
    host.cut_off.add(HOST_0)
    host.links.send(HOST_0, b"unsent")
    net.until(lambda: outcast.links.send(HOST_1, b"unheard") or host.dropped["cut_off"] >= 3)
    assert still_serves(net, host)
    assert not outcast.frames


def test_costly_frames_do_not_hold_up_other_links(net):
    host = net.start(HOST_1)
    costly, other = net.call_as(host, HOST_0), net.call_as(host, HOST_2)
    net.until(lambda: len(host.links._answered) == 2)
    host.frame = lambda peer, _: (host.frames.append(peer), time.sleep(0.02))
    costly.send(HELLO * 200)
    other.send(HELLO)
    net.until(lambda: HOST_2 in host.frames)
    assert len(host.frames) < 100
