"""A host can shut one sender out, and still hears its other neighbours and its backups."""

from contextlib import ExitStack, closing

import numpy as np
import pytest

from hushgrid.fleet.graph import possible_neighbours
from hushgrid.fleet.names import Peer
from hushgrid.fleet.wiring import host_edges
from hushgrid.services.host.config import HostConfig
from hushgrid.transport.session import RESET
from hushgrid_testbed.cluster.provision import provision, write_nodes
from hushgrid_testbed.simulator.cluster import make_fleet
from tests.transport import support
from tests.transport.clients import Client, Host, announce
from tests.transport.support import (
    COORDINATOR,
    HOST_0,
    HOST_1,
    HOST_2,
    BareAuditorConfig,
    BareCoordinatorConfig,
    Brokered,
    drawn_fleet,
)

HOST = np.concatenate([np.arange(1, 3001), np.zeros(600, np.int64)])
"""Host 0 has 600 homes, which have joined 3,000 that are hosts of their own."""
FLEET = make_fleet(HOST == 1, HOST, 0.0, 1.0, cohort=(HOST == 0).astype(np.int32))


@pytest.fixture
def net(tmp_path, monkeypatch):
    def provision_large(folder, brokers):
        configs = BareCoordinatorConfig(number=0), BareAuditorConfig(number=0)
        return provision(folder, FLEET, list(zip(support.free_addresses(2), configs, strict=True)), brokers)

    monkeypatch.setattr(support, "provision_small", provision_large)
    with closing(Brokered(tmp_path)) as network:
        yield network


def start(net, peer):
    write_nodes(net.made.folder, net.made.authority, net.made.directory, [HostConfig(number=peer.number)])
    return net.start(peer, listen="127.0.0.1:1")


def neighbours(fleet, host, *absent):
    edges = host_edges(fleet, *absent)
    src, dst = edges.src, edges.dst
    return {*src[dst == host].tolist(), *dst[src == host].tolist()} - {host}


@pytest.mark.processes
def test_a_host_with_thousands_of_neighbours_shuts_one_out_and_keeps_its_broker(net, monkeypatch):
    victim, honest = start(net, HOST_0), start(net, HOST_1)
    start(net, HOST_2).close()
    usual = neighbours(FLEET, 0)
    assert len(usual) > 2048
    for host in usual:
        victim.links._contact(Peer("host", host)).tend_at = np.inf  # as in a pass, but with no calls
    net.reaches(honest, victim)
    victim.dropped.clear()
    victim.cut_off.add(HOST_2)
    victim.links.hang_up(HOST_2)
    delivered, receive = set(), victim.links.broker_message
    monkeypatch.setattr(victim.links, "broker_message", lambda *got: receive(*got) or delivered.add(got[0]))
    net.reaches(victim, honest)  # so its server has read the new subscriptions
    server = next(each for each in net.servers if each.address == victim.links._client.server)
    flooder, heard = (
        Client(net, net.keys(HOST_2), server=server),
        Client(net, net.keys(HOST_1), server=server),
    )
    heard.nats.subscribe_to({b"hushgrid.host-1.host-2 %d" % group for group in range(8)})
    publish = flooder.nats.publish
    net.until(lambda: [publish(b"hushgrid.host-%d.host-2" % host, b"K") for host in (0, 1)] and heard.got)
    heard.nats.close()
    net.reaches(honest, victim)
    assert b"hushgrid.host-0.host-2" not in delivered and not victim.dropped["no_broker"]


@pytest.mark.processes
def test_a_home_that_has_shut_one_out_hears_a_new_backup_neighbour(net):
    usual = neighbours(FLEET, HOST_1.number)
    backup = Peer("host", max(neighbours(FLEET, HOST_1.number, sorted(usual)) - usual))
    victim = start(net, HOST_1)
    victim.cut_off.add(HOST_2)
    victim.links.hang_up(HOST_2)
    net.reaches(start(net, backup), victim)
    assert len(victim.links._client._subscriptions) < 200


@pytest.mark.parametrize("imposed", [False, True])
@pytest.mark.parametrize("seed", range(10))
def test_no_graph_gives_a_host_a_neighbour_that_it_did_not_allow_for(seed, imposed):
    draw = np.random.default_rng(seed)
    fleet = drawn_fleet(draw, seed, hosts=300, sizes=[1, 1, 1, 9], links=900 * imposed)
    for share in (0.0, 0.3, 0.6, 0.9):
        absent = np.flatnonzero(draw.random(300) < share).tolist()
        for number in range(10):
            assert neighbours(fleet, number, absent) <= possible_neighbours(fleet, number)


@pytest.mark.processes
def test_a_home_cannot_fill_a_coordinators_line_but_may_answer_any_number_of_passes(tmp_path):
    with closing(Brokered(tmp_path, agents=3)) as net, ExitStack() as stack:
        leader = Host(net, stack, COORDINATOR)
        (links,) = leader._links["host"]._links.values()

        def hear(megabytes):
            for _ in range(4 * megabytes):
                links.broker_message(b"hushgrid.coordinator-0.host-1", RESET * 250_000)
            return leader.cut_off()

        leader.used = lambda *_: None  # it is slow enough to cost little CPU
        for pass_id in range(10):
            leader.send([HOST_1], announce(pass_id))
            assert hear(10) == {}
        assert hear(30) == {HOST_1.number: "sending too much"}
