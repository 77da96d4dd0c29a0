"""A broker that is only slow keeps its nodes, since a login would cost it far more than a ping."""

import math
import signal
import time
from contextlib import ExitStack, closing, contextmanager
from functools import partial

import psutil
import pytest

from hushgrid.transport import nats, route_check
from hushgrid.transport.broker_links import credentials
from hushgrid.transport.route_check import WAY_AFTER_A_RETURN_S, WAY_BACK_S, Returns, RouteCheck
from hushgrid.transport.whereabouts import Whereabouts
from tests.transport.clients import Client, Host
from tests.transport.support import COORDINATOR, HOST_0, Brokered


@pytest.fixture
def net(tmp_path):
    with closing(Brokered(tmp_path)) as net:
        yield net


@contextmanager
def stopped(*brokers):
    parents = [psutil.Process(broker.pid) for broker in brokers]
    servers = [each for parent in parents for each in (parent, *parent.children())]
    for server in servers:
        server.send_signal(signal.SIGSTOP)
    try:
        yield
    finally:
        for server in servers:
            server.send_signal(signal.SIGCONT)


def give_up_on_its_broker(net, end):
    end.links._client.check(within_s=0.0)
    net.until(lambda: not end.links._client.up)


@pytest.mark.processes
def test_a_host_whose_brokers_both_answer_late_logs_in_at_neither_again(net):
    leader, host = net.start(COORDINATOR), net.start(HOST_0)
    net.reaches(leader, host)
    client = host.links._client
    before = client._connection, client.server, client.left_alive_at, dict(client._subscriptions)
    client.redial_within_s = 1e9
    with stopped(*net.brokers):
        give_up_on_its_broker(net, host)
    net.until(lambda: client.up)
    assert (client._connection, client.server, client.left_alive_at, client._subscriptions) == before
    net.reaches(leader, host)
    net.reaches(host, leader)


@pytest.mark.processes
@pytest.mark.parametrize("dials", [True, False])
def test_late_beacons_are_forgiven_only_if_its_broker_was_quicker_than_a_login(net, dials):
    links = (host := net.start(HOST_0)).links
    net.until(lambda: links._client.up)
    links._client.redial_within_s = 0.0 if dials else 1e9
    on_trial_since = links.trial._began_at
    with stopped(*net.brokers):
        give_up_on_its_broker(net, host)
        net.until(lambda: links._client._has_dialled == dials)
        links._client._dialling.cancel()
    net.until(lambda: links._client.up)
    assert (links.trial._began_at > on_trial_since) == dials


@pytest.mark.processes
def test_one_that_finds_the_other_broker_quicker_lets_go_of_the_first(net):
    client = (host := net.start(HOST_0)).links._client
    net.until(lambda: client.up)
    first, left = client._connection, client.server
    with stopped(net.brokers[[server.address for server in net.servers].index(left)]):
        give_up_on_its_broker(net, host)
        net.until(lambda: client.up)
    assert client.server != left and first.tcp.fileno() == -1


@pytest.mark.processes
def test_a_subscription_is_followed_by_another_change_in_case_the_server_has_missed_it(net, monkeypatch):
    sent, send = [], nats.NatsClient._send
    monkeypatch.setattr(nats.NatsClient, "_send", lambda self, data: sent.append(data) or send(self, data))
    home = Client(net, net.keys(HOST_0), b"hushgrid.host-0.* 0")
    net.until(lambda: home.has_got_any() or any(b"UNSUB" in data for data in sent))
    leader = Client(net, net.keys(COORDINATOR))
    net.until(lambda: leader.nats.publish(b"hushgrid.host-0.coordinator-0", b"") or home.got)
    assert not home.was_told("Violation")


@pytest.mark.processes
def test_a_server_whose_probes_cannot_go_out_is_cut_off_only_once_it_hears_no_broker(net, monkeypatch):
    monkeypatch.setattr(route_check, "_OWN_WAY_BACK_S", 2.5)
    links = net.start(COORDINATOR).links
    keys = partial(credentials, net.keys(COORDINATOR))
    check = RouteCheck(net.loop, COORDINATOR, links.brokers, keys, lambda *_: None, links.whereabouts)
    net.closing.append(check)
    late_at = time.monotonic() + 3.0
    net.until(lambda: check.tick() or (time.monotonic() > late_at and not check.route().is_cut))
    with stopped(*net.brokers):
        net.until(lambda: check.tick() or check.route().is_cut)


@pytest.mark.processes
def test_a_server_is_cut_off_if_each_new_connection_falls_silent(net):
    with ExitStack() as stack:
        server = Host(net, stack, COORDINATOR)
        client = server._links["host"]._links[0]._client
        client._hear_what_is_set_aside = lambda _: None
        for _ in range(3):
            net.until(lambda: client.up)
            assert not client.keeps_falling_silent
            wedged = client._connection
            client._ping_at = -math.inf
            client.tick()
            net.until(lambda wedged=wedged: client._connection not in (None, wedged))
        assert server.route_to(0).is_cut


def doubt_and_cut_s(brokers_answer: bool) -> tuple[int, int]:
    """For 15 s no probe is back in time. Returns for how long the route is unsound, and is cut."""
    returns, routes = Returns(["a", "b"], 0.0, Whereabouts(lambda: range(100), lambda _: "a")), []
    for now in range(100):
        if not 10 <= now < 25:
            returns.note_probe("a", now)
            returns.note_probe("b", now)
        elif brokers_answer and now >= 15:
            returns.note_life(now)
        routes.append(returns.route(now))
    return sum(route.sound_at < now for now, route in enumerate(routes)), sum(each.is_cut for each in routes)


def test_brokers_that_answer_late_show_that_a_rush_of_logins_is_no_cut():
    assert doubt_and_cut_s(brokers_answer=True) == (15 + math.ceil(WAY_AFTER_A_RETURN_S), 0)
    assert doubt_and_cut_s(brokers_answer=False) == (15 + WAY_BACK_S, 6)


def test_the_first_word_of_brokers_that_thaw_does_not_hide_that_they_were_away():
    returns = Returns(["a", "b"], 0.0, Whereabouts(lambda: range(100), lambda _: "a"))
    returns.note_life(20.0)
    for now in range(20, 60):
        returns.note_probe("a", now)
        returns.note_probe("b", now)
        assert (returns.route(now).sound_at == now) == (now >= 20 + WAY_BACK_S)
