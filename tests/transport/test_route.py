"""Nothing that a home writes closes the route between the brokers, or another node's connection."""

import asyncio
import json
import re
import socket
import subprocess
from contextlib import ExitStack, closing

import pytest

from hushgrid.authority.service import _Questions
from hushgrid.authority.service import _Server as EnrolmentService
from hushgrid.fleet import broker_access
from hushgrid.fleet.broker_access import TOKEN_FILE, BrokerAccess, beacon_subject, request_subject
from hushgrid.fleet.names import Peer, peer_name
from hushgrid.transport import broker_links
from hushgrid.transport.broker_links import credentials
from hushgrid.transport.guard import REPLY_SUBJECT
from hushgrid.transport.revocations import DIGEST, OfferedPages
from hushgrid_testbed.cluster.brokers import broker_argv
from tests.support import eventually, free_port
from tests.transport.clients import Client, Host
from tests.transport.relay import Relay
from tests.transport.support import COORDINATOR, HOST_0, HOST_1, HOST_2, Brokered

pytestmark = pytest.mark.processes

FORGING = b"\r$JS.ACK.s.c.1.2.3.4.5@"
"""After a route, the server takes what follows for the message's subject."""
REPLIES = [b"a\rb", b"a\rb\rc", b"\r", b"+\r|", b"a\r-1", FORGING + b"\x0c", FORGING + b"hushgrid.all.0.x"]


class Logged(Brokered):
    def start_broker(self, number):
        config = self.made.folder / f"broker-{number}/nats.conf"
        config.write_text(json.dumps(json.loads(config.read_text()) | {"log_file": "log"}))
        with config.with_name("guard.log").open("a") as log:
            return subprocess.Popen(broker_argv(config), stderr=log)

    def at(self, number, peer):
        return self.start(peer, broker=(self.servers[number].address,))

    def raw(self, number, peer, *subjects):
        client = Client(self, self.keys(peer), *subjects, server=self.servers[number])
        try:
            self.until(lambda: client.nats.up)
        except AssertionError as failure:
            exits = [broker.poll() for broker in self.brokers]
            failure.add_note(f"broker {number}: {client.errors[-3:]}; exit codes {exits}; {self.log()[-20:]}")
            failure.add_note(repr(client.nats._dialling))
            raise
        return client

    def log(self):
        logs = (self.made.folder / f"broker-{number}/log" for number in range(2))
        texts = (log.read_text(errors="replace") for log in logs if log.exists())
        return [line for text in texts for line in text.splitlines()]

    def route_errors(self):
        lines = self.log()
        return [line[:200] for line in lines if re.search("rid:.*(Violation|Control Line|Indicator)", line)]

    def await_both_guards(self):
        """Each answers an offer once at most, so more answers than offers show that both have subscribed."""
        asker, offers = self.raw(0, COORDINATOR, b"hushgrid.coordinator-0.guard"), 0

        def offer():
            nonlocal offers
            offers += 1
            asker.nats.publish(b"hushgrid.guard.coordinator-0", DIGEST)
            self.loop.run_until_complete(asyncio.sleep(0.5))

        eventually(lambda: len(asker.got) > offers, 120, offer)

    def flush(self, home, witness):
        """Until all that host 2 has written has crossed the route, or the route has closed."""
        witness.got.clear()
        self.until(lambda: home.nats.publish(b"hushgrid.host-1.host-2", b"") or witness.got)


@pytest.fixture
def net(tmp_path):
    with closing(Logged(tmp_path)) as network:
        yield network


def test_no_reply_subject_closes_the_route_or_the_leaders_connection(net):
    leader, honest = net.at(0, COORDINATOR), net.at(1, HOST_0)
    home, witness = net.raw(1, HOST_2), net.raw(0, HOST_1, b"hushgrid.host-1.* 0")
    net.reaches(honest, leader)
    leader.dropped.clear()
    for reply in REPLIES:
        home.nats.publish(b"hushgrid.coordinator-0.host-2 " + reply, b"K")
        net.flush(home, witness)
    net.reaches(honest, leader)
    assert (net.route_errors(), leader.dropped["no_broker"]) == ([], 0)


def test_nor_does_one_that_goes_to_the_enrolment_service(net):
    context, waiting = credentials(net.keys(HOST_0))[0], {}
    token = BrokerAccess(net.made.authority).enrolment_token()

    async def serve():
        return EnrolmentService(
            net.servers[0].address, lambda: (context, token), waiting, _Questions(), OfferedPages()
        )

    net.closing.append(net.loop.run_until_complete(serve()).client)
    home, witness = net.raw(1, HOST_2), net.raw(0, HOST_1, b"hushgrid.host-1.* 0")
    request = request_subject("host-2").encode()
    net.until(lambda: home.nats.publish(request, b"") or waiting)
    home.nats.publish(request + b" a\rb", b"")
    net.flush(home, witness)
    assert net.route_errors() == []


def test_a_home_cannot_make_the_line_for_a_beacon_too_long_for_the_route(net):
    """A server lists there every queue group that wants the message."""
    anyones, leaders = (beacon_subject(0, sender).encode() for sender in ("*", "coordinator-0"))
    groups = (b"%b %b%d" % (anyones, b"q" * 3000, number) for number in range(40))
    leader, home = net.raw(0, COORDINATOR), Client(net, net.keys(HOST_2), *groups, server=net.servers[1])
    net.until(
        lambda: leader.nats.publish(leaders, b"") or net.route_errors() or home.was_told("Subscription")
    )
    assert net.route_errors() == []


def test_a_size_with_leading_zeros_costs_its_reader_nothing(net):
    victim, home = net.raw(0, HOST_1, b"hushgrid.host-1.* 0"), net.raw(0, HOST_2)
    net.flush(home, victim)
    victim.errors.clear()
    home.nats._send(b"PUB hushgrid.host-1.host-2 000000005\r\nzeros\r\n")
    net.until(lambda: victim.errors or (b"hushgrid.host-1.host-2", b"zeros") in victim.got)
    assert victim.errors == []


@pytest.mark.parametrize("reply", [b"a\rb", FORGING + b"hushgrid.host-0.host-1"], ids=["plain", "as another"])
def test_whoever_tries_is_cut_off_and_named_and_nobody_else(net, reply):
    with ExitStack() as stack:
        victim, home = Host(net, stack, broker=(net.servers[0].address,)), net.raw(1, HOST_2)
        # Not sooner, or the guard could cut the home off while its flood still reaches nobody.
        net.flush(home, net.raw(0, HOST_1, b"hushgrid.host-1.* 0"))
        net.until(lambda: victim._links["host"]._client.up)
        message = b"hushgrid.host-0.host-2 " + reply, b"R" * 200_000
        net.until(lambda: (home.nats.has_room and home.nats.publish(*message)) or victim.cut_off())
        assert victim.cut_off() == {HOST_2.number: "sending rubbish"}


@pytest.mark.parametrize("reply", [b"a", FORGING + b"hushgrid.host-0.host-1"], ids=["plain", "as another"])
def test_a_few_small_messages_do_not_make_a_host_subscribe_to_each_neighbour(net, reply):
    """One such message to each of a pair's homes would cost its servers over a million subscriptions."""
    with ExitStack() as stack:
        victim, home = Host(net, stack, broker=(net.servers[0].address,)), net.raw(1, HOST_2)
        message = b"hushgrid.host-0.host-2 " + reply, b"K"
        net.flush(home, net.raw(0, HOST_1, b"hushgrid.host-1.* 0"))
        net.until(lambda: victim._links["host"]._client.up)
        net.until(lambda: victim.dropped["reply_subject"] or home.nats.publish(*message))
        assert len(victim._links["host"]._client._subscriptions) == 2


def test_nor_does_one_frame_that_is_too_large(net):
    with ExitStack() as stack:
        victim = Host(net, stack)
        victim.drop("oversized", HOST_2)
        assert len(victim._links["host"]._client._subscriptions) == 2


def test_but_a_flood_after_it_is_stopped_at_the_broker(net):
    with ExitStack() as stack:
        victim, home = Host(net, stack), net.raw(0, HOST_2)
        victim.drop("oversized", HOST_2)
        subscriptions, flood = victim._links["host"]._client._subscriptions, bytes(20_000)
        net.until(lambda: home.nats.publish(b"hushgrid.host-0.host-2", flood) or len(subscriptions) > 2)
        assert not any(
            each.startswith((b"hushgrid.host-0.*", b"hushgrid.host-0.host-2")) for each in subscriptions
        )


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="a home that hides its name is named only by possible neighbours",
)
def test_a_home_of_another_cell_that_passes_for_a_neighbour_is_named(net):
    stranger = Peer("host", 99)
    (net.keys(HOST_2) / TOKEN_FILE).write_text(
        BrokerAccess(net.made.authority).token(stranger, 1, 2.0**32, 1)
    )
    with ExitStack() as stack:
        victim, home = Host(net, stack, broker=(net.servers[0].address,)), net.raw(1, HOST_2)
        witness = net.raw(0, HOST_1, b"hushgrid.host-1.* 0")

        def flush():
            witness.got.clear()
            net.until(lambda: home.nats.publish(b"hushgrid.host-1.host-99", b"") or witness.got)

        def forge():
            if home.nats.has_room:
                forged = b"hushgrid.host-0.host-99 " + FORGING + b"hushgrid.host-0.host-1"
                home.nats.publish(forged, b"R" * 200_000)

        flush()
        net.until(lambda: victim._links["host"]._client.up)
        net.until(lambda: forge() or victim._links["host"]._names_senders)
        for _ in range(20):
            forge()
            flush()
        assert stranger.number in victim.cut_off()


def test_one_beacon_with_a_reply_subject_leaves_the_route_open_and_its_sender_is_named(net):
    net.await_both_guards()
    beacon, log = beacon_subject(0, "coordinator-0").encode(), net.made.folder / "broker-0/guard.log"
    thief, home = net.raw(0, COORDINATOR), net.raw(1, HOST_1, beacon)
    net.until(lambda: thief.nats.publish(beacon, b"") or home.has_got_any())
    thief.nats.publish(beacon, b"last")  # so that no others come in the same read
    net.until(lambda: (beacon, b"last") in home.got)
    thief.nats.publish(beacon + b" a\rb", b"odd")
    net.until(lambda: (beacon, b"odd") in home.got or net.route_errors())
    assert net.route_errors() == []
    net.until(lambda: re.search(f"{REPLY_SUBJECT}.*coordinator-0", log.read_text()))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="NATS misreads such a line if it comes in two")
@pytest.mark.parametrize("role", ["coordinator", "concentrator"])
def test_nor_can_whoever_runs_a_cell_close_the_route(net, role):
    runner = Peer(role, 0)
    net.await_both_guards()
    (net.keys(HOST_2) / TOKEN_FILE).write_text(BrokerAccess(net.made.authority).token(runner, 1, 2.0**32, 1))
    beacon = beacon_subject(0, peer_name(runner)).encode()
    thief, home = net.raw(0, HOST_2), net.raw(1, HOST_1, beacon)
    net.until(lambda: thief.nats.publish(beacon, b"") or home.has_got_any())
    for _ in range(200):  # one such message does not always do it
        for size in range(1000):
            thief.nats.publish(beacon + b" a\rb", bytes(size % 100))
        home.got.clear()
        net.until(lambda: thief.nats.publish(beacon, b"after") or (beacon, b"after") in home.got)
        assert net.route_errors() == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="NATS misreads such a line if it comes in two")
def test_nor_can_a_home_with_a_burst_of_reply_subjects(net):
    home, witness = net.raw(1, HOST_2), net.raw(0, HOST_1, b"hushgrid.host-1.* 0")
    for _ in range(100):
        net.flush(home, witness)
        assert net.route_errors() == []
        for size in range(1000):
            home.nats.publish(b"hushgrid.host-1.host-2 a\rb", bytes(size % 100))


def rights_of_an_earlier_release(role, me, agents):
    inbox = f"hushgrid.{me}.*"
    groups = [*(f"{inbox} {group}" for group in range(8)), f"enrolment.answer.{me} 0"]
    also = f"enrolment.request.{me}" if role == "host" else f"hushgrid.all.*.{me}"
    return broker_access._BEARER | {
        "pub": {"allow": [f"hushgrid.*.{me}", also], "deny": [f"hushgrid.{me}.{me}"]},
        "sub": {"allow": [*(groups if role == "host" else [inbox]), "hushgrid.all.*.*"]},
        "subs": 2048 if role == "host" else -1,
    }


def test_tokens_of_an_earlier_release_still_serve_across_the_route(tmp_path, monkeypatch):
    monkeypatch.setattr(broker_access, "_rights", rights_of_an_earlier_release)
    with closing(Logged(tmp_path)) as net:
        leader, host, neighbour = net.at(0, COORDINATOR), net.at(1, HOST_0), net.at(0, HOST_1)
        leader.links.leads = lambda: True
        net.until(lambda: host.links.reach().hears_the_market)
        for victim in (leader, host):
            victim.cut_off.add(HOST_2)
            victim.links.hang_up(HOST_2)
        for sender, receiver in ((host, leader), (leader, host), (neighbour, host)):
            net.reaches(sender, receiver)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a token keeps its rights until it expires or is revoked"
)
def test_nor_can_a_home_close_the_route_with_such_a_token(tmp_path, monkeypatch):
    monkeypatch.setattr(broker_access, "_rights", rights_of_an_earlier_release)
    with closing(Logged(tmp_path)) as net:
        test_a_home_cannot_make_the_line_for_a_beacon_too_long_for_the_route(net)


class Flickering(Logged):
    """The servers have no way to each other but a relay."""

    def start_broker(self, number):
        if not number:
            self.relay = Relay(self.servers[0].cluster_address)
        path = self.made.folder / f"broker-{number}/nats.conf"
        config = json.loads(path.read_text())
        config["cluster"]["routes"] = [f"nats://{self.relay.address}"] * number
        config["cluster"]["advertise"] = f"127.0.0.1:{free_port()}"
        path.write_text(json.dumps(config))
        return super().start_broker(number)

    def step(self):
        for _ in range(4):
            self.relay.turn(0)
        super().step()

    def close(self):
        super().close()
        self.relay.close()

    def break_the_route(self):
        for end in self.relay._used_at:
            end.shutdown(socket.SHUT_RDWR)


def test_a_host_that_misses_a_beacon_for_a_moment_moves_to_the_leaders_broker(tmp_path, monkeypatch):
    """The route is back within seconds, so the host is never long without one."""
    monkeypatch.setattr(broker_links, "BEACON_EVERY_S", 0.01)
    monkeypatch.setattr("hushgrid.transport.beacon._FIRST_WAIT_S", 3600.0)
    with closing(Flickering(tmp_path)) as net:
        for number in range(2):
            net.raw(number, HOST_2)
        leader, host = net.at(0, COORDINATOR), net.start(HOST_1)
        leader.links.leads = lambda: True
        client, far = host.links._client, net.servers[1].address

        def hears_over_the_route():
            client.move_to(far, "a slow first dial took it to the other")
            return client.up and client.server == far and host.links.trial._last.number

        net.until(hears_over_the_route)
        net.break_the_route()
        net.until(lambda: client.server == net.servers[0].address)
        net.reaches(leader, host)
