"""A large message is not repeated while its copies wait for the line, and a cell knows that they wait."""

import math
import os
import time
from contextlib import ExitStack, closing

import pytest

from hushgrid.protocol import messages as m
from hushgrid.system import tcp
from hushgrid.system.addresses import parse_address
from hushgrid.transport.route_check import RouteCheck
from tests.transport.clients import Host
from tests.transport.relay import Relay
from tests.transport.support import COORDINATOR, HOST_0, Brokered, Network

pytestmark = pytest.mark.processes

ROLL, RECORD = os.urandom(21_000), os.urandom(3000)
REPEATED = {
    "a directory": lambda: m.NewDirectory(ROLL),
    "records": lambda: m.Commit([RECORD] * 8, True, 1, time.time(), time.monotonic()),
    "a preparation": lambda: m.Prepare(7, 1, [*range(2400)], time.monotonic()),
}


def heard_by(host, kind):
    return sum(isinstance(m.decode(frame), kind) for _, frame in host.frames)


def flush(net, server, host):
    """Returns once the host has all that was sent to it."""
    before = heard_by(host, m.Ping)
    server.send([HOST_0], m.Ping())
    net.until(lambda: heard_by(host, m.Ping) > before)


@pytest.fixture
def slow_line(tmp_path):
    """Yields a server whose line to its broker takes nothing for now, and all that belongs to it."""
    with closing(Brokered(tmp_path)) as net, Relay(net.servers[0].address) as line, ExitStack() as stack:
        server, host = Host(net, stack, COORDINATOR, broker=(line.address,)), net.start(HOST_0)
        net.until(lambda: ("up", COORDINATOR) in host.events and HOST_0 in server._links["host"]._told)
        flush(net, server, host)
        line.silent = True
        while not server._links["host"].is_behind:
            server.send([HOST_0], m.Summon(0, int.from_bytes(os.urandom(7)), copy=ROLL))
        yield net, line, server, host


@pytest.mark.parametrize("make", REPEATED.values(), ids=REPEATED)
def test_one_copy_waits_for_a_full_line_and_a_repeat_goes_once_that_is_free(slow_line, make):
    net, line, server, host = slow_line
    for _ in range(5):
        server.send([HOST_0], make())
        time.sleep(0.15)
    line.silent = False
    flush(net, server, host)
    assert heard_by(host, type(make())) == 1
    net.until(lambda: server.send([HOST_0], make()) or heard_by(host, type(make())) > 1)


def test_a_route_is_not_sound_while_frames_wait_for_the_line(slow_line, monkeypatch):
    net, line, server, _ = slow_line
    probed = server.route_to(0)._replace(sound_at=math.inf)
    monkeypatch.setattr(RouteCheck, "route", lambda _: probed)
    server.send([HOST_0], m.Ping())
    queued_at = time.monotonic()
    time.sleep(0.15)
    assert server.route_to(0).sound_at <= queued_at
    line.silent = False
    net.until(lambda: server.route_to(0) == probed)


def test_on_a_direct_link_none_is_repeated_before_the_hosts_machine_has_the_last(tmp_path):
    with closing(Network(tmp_path)) as net, ExitStack() as stack:
        listener = tcp.listen(*parse_address(net.made.directory.address(COORDINATOR)))
        server, host = Host(net, stack, COORDINATOR, stack.enter_context(listener)), net.start(HOST_0)
        net.until(lambda: ("up", COORDINATOR) in host.events)
        while not server._links["host"]._answered[HOST_0]._blocked:
            server.send([HOST_0], m.Summon(0, int.from_bytes(os.urandom(7)), copy=ROLL))
        for _ in range(5):
            server.send([HOST_0], m.NewDirectory(ROLL))
        flush(net, server, host)
        assert heard_by(host, m.NewDirectory) == 1
