"""H4: what one home wrote closed the route between the brokers, or another node's connection."""

import json
import re
import socket
from contextlib import ExitStack, closing

import pytest

from hushgrid.cli.joining.service import _Server as EnrolmentService
from hushgrid.fleet.broker_access import BrokerAccess, beacon_subject, request_subject
from hushgrid.transport import broker_links
from hushgrid.transport.broker_links import credentials
from tests.support import free_port
from tests.transport.relay import Relay
from tests.transport.support import COORDINATOR, HOST_0, HOST_1, HOST_2
from tests.transport.test_broker_links import Brokered, Client
from tests.transport.test_byte_limit import Host

FORGING = b"\r$JS.ACK.s.c.1.2.3.4.5@"
"""After a route, the server takes what follows for the message's subject."""
REPLIES = [b"a\rb", b"a\rb\rc", b"\r", b"+\r|", b"a\r-1", FORGING + b"\x0c", FORGING + b"hushgrid.all.0.x"]


class Logged(Brokered):
    def start_broker(self, number):
        config = self.made.folder / f"broker-{number}/nats.conf"
        config.write_text(json.dumps(json.loads(config.read_text()) | {"log_file": "log"}))
        return super().start_broker(number)

    def at(self, number, peer):
        return self.start(peer, broker=(self.servers[number].address,))

    def raw(self, number, peer, *subjects):
        client = Client(self, self.keys(peer), *subjects, server=self.servers[number])
        try:
            self.until(lambda: client.nats.up)
        except AssertionError as failure:
            exits = [broker.poll() for broker in self.brokers]
            failure.add_note(f"broker {number}: {client.errors[-3:]}; exit codes {exits}; {self.log()[-20:]}")
            raise
        return client

    def log(self):
        logs = (self.made.folder / f"broker-{number}/log" for number in range(2))
        texts = (log.read_text(errors="replace") for log in logs if log.exists())
        return [line for text in texts for line in text.splitlines()]

    def route_errors(self):
        lines = self.log()
        return [line[:200] for line in lines if re.search("rid:.*(Violation|Control Line|Indicator)", line)]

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
        return EnrolmentService(net.servers[0].address, lambda: (context, token), waiting)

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
        message = b"hushgrid.host-0.host-2 " + reply, b"R" * 200_000
        net.until(lambda: (home.nats.has_room and home.nats.publish(*message)) or victim.cut_off())
        assert victim.cut_off() == {HOST_2.number: "sending rubbish"}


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
        net.until(lambda: host.links.reach().hears_the_market)
        assert host.links._client._server == net.servers[1].address
        net.break_the_route()
        net.until(lambda: host.links._client._server == net.servers[0].address)
        net.reaches(leader, host)
