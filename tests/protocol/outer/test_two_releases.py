"""Simulated fleets in which some nodes run a later release."""

import dataclasses
import random

import numpy as np
import pytest
from msgspec import msgpack
from msgspec.structs import replace

from hushgrid.console.releases import protocol_problems, releases_in
from hushgrid.fleet.fleet import PROTOCOL, Protocols
from hushgrid.fleet.names import Peer
from hushgrid.market.timetable import Timetable
from hushgrid.protocol import messages as m
from hushgrid.protocol.record import parse_record
from hushgrid.protocol.signing import sign_record
from hushgrid.system.release import RELEASE
from hushgrid_testbed.simulator.audit import audit
from hushgrid_testbed.simulator.machines import EPOCH, Process
from hushgrid_testbed.simulator.stores import FixedAuditorKeys, FixedMembership
from tests.protocol.outer.support import LATER, later_frame
from tests.protocol.simulated.support import STANDARD, cluster_for
from tests.protocol.support import LEADER, health, outcomes, play_until, sending_through, steady
from tests.signed import countersigned

HOSTS = 24
PERIOD_S = 60.0
NEXT_RELEASE, NEXT_PROTOCOL = "99.0.0", PROTOCOL + 1


def town(intervals, cells=2, fleet=None, **setup):
    """The generators are on host 0, and each other host has five homes."""
    market = steady(5 * HOSTS, intervals)
    host = np.concatenate([np.zeros(len(market.roles) - 5 * HOSTS, int), 1 + np.arange(5 * HOSTS) // 5])
    host_cell = np.concatenate([[0], 1 + np.arange(HOSTS) % (cells or 1)]).astype(np.int32)
    division = {"host_cell": host_cell, "cell_versions": (1,) * (cells + 1)} if cells else {}
    timetable = Timetable(PERIOD_S, EPOCH + 5, PERIOD_S - 5, intervals)
    return cluster_for(
        market, host=host, fleet=division | (fleet or {}), timetable=timetable, concentrators=cells, **setup
    )


@pytest.fixture
def later(monkeypatch):
    """By node, the protocols of those that run the later release.

    They add a field to every struct, and send a frame of an unknown kind and one of another pass with each.
    """
    nodes, send = {}, Process.send

    def send_as_its_release(process, peers, message):
        if process.peer not in nodes or not process.alive:
            return send(process, peers, message)
        if isinstance(message, m.Hello):
            message = replace(message, release=NEXT_RELEASE, protocols=nodes[process.peer])
        if isinstance(message, m.Orders):
            message = replace(message, requests=message.requests | {999: ["Recount", LATER]})
        unknown = [m.OUTER, ["Update", LATER]], [NEXT_PROTOCOL, ["Refusal", LATER]]
        for peer in peers:
            for frame in (*map(msgpack.encode, unknown), later_frame(message)):
                process._network.send(process, peer, frame)

    monkeypatch.setattr(Process, "send", send_as_its_release)
    return nodes


def has_every_record(cluster, host):
    return all(
        ("record", record.interval) in cluster.disks[host].entries for record in cluster.ledger.records
    )


def warnings(cluster):
    return " ".join(problem.message for problem in protocol_problems(health(cluster).cells))


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(3))
def test_all_nodes_upgrade_in_any_order_under_faults_and_go_back_with_no_stale_interval(later, seed):
    cluster = town(9, seed=seed, faults=STANDARD)
    order = random.Random(seed).sample(cluster.nodes, len(cluster.nodes))
    counted = []
    for step in range(8):
        play_until(cluster, step * PERIOD_S + 35)
        counted.append(releases_in(health(cluster).cells).hosts.get(NEXT_RELEASE, 0))
        assert counted[-1] == sum(peer.role == "host" for peer in later)
        for peer in order[step % 4 :: 4]:
            cluster.kill(peer, down_s=2)
            if later.pop(peer, None) is None:
                later[peer] = PROTOCOL, NEXT_PROTOCOL
    cluster.run()
    assert [record.status for record in cluster.ledger.records] == ["fresh"] * 9
    assert audit(cluster) == []
    assert counted[4] == HOSTS + 1 and not later
    assert cluster.network.dropped["other_version"] > 1000 and not cluster.network.dropped["malformed"]


def test_a_host_that_speaks_only_another_pass_sits_out_and_still_gets_records_and_directories(later):
    ahead, memberships, sent = Peer("host", 7), {}, []

    def note(world, peer, message):
        sent.extend([message] if peer == ahead else [])
        world.send([peer], message)

    later[ahead] = (NEXT_PROTOCOL,)
    cluster = town(3, cells=0, wrap=sending_through(LEADER, note), membership=memberships.setdefault)
    cluster.run()
    assert outcomes(cluster) == [("fresh", {7})] * 3 and has_every_record(cluster, ahead)
    assert not any(isinstance(message, m.PassMessage | m.NewDirectory) for message in sent)
    assert {(host.state, host.complaint) for host in health(cluster).hosts} == {("up", None)}
    assert releases_in(health(cluster).cells).hosts == {RELEASE: HOSTS, NEXT_RELEASE: 1}
    assert f"Cell 0 speaks protocol {PROTOCOL}, unlike 1 of its hosts" in warnings(cluster)
    object.__setattr__(memberships[LEADER], "fleet", dataclasses.replace(cluster.setup.fleet, version=2))
    play_until(cluster, cluster.network.now + 5)
    assert any(isinstance(message, m.NewDirectory) for message in sent)


def test_hosts_that_are_too_old_say_so_once_and_take_part_when_their_cell_is_switched_back(caplog):
    cluster = town(4, cells=0, fleet={"protocols": Protocols(PROTOCOL, 2, NEXT_PROTOCOL)})
    cluster.run()
    assert [record.reason for record in cluster.ledger.records[:2]] == ["too_few_homes"] * 2
    assert outcomes(cluster)[2:] == [("fresh", set())] * 2 and warnings(cluster) == ""
    assert all(has_every_record(cluster, host) for host in cluster.hosts)
    assert caplog.text.count(f"sits out: its software, release {RELEASE}, is too old") == HOSTS + 1


def test_a_server_that_is_too_old_for_its_cell_runs_no_pass_and_is_named(later):
    later.update({Peer("host", host): (PROTOCOL, NEXT_PROTOCOL) for host in range(HOSTS + 1)})
    cluster = town(2, cells=0, fleet={"protocols": Protocols(NEXT_PROTOCOL, 1, PROTOCOL)})
    cluster.run()
    assert [record.reason for record in cluster.ledger.records] == [None, "too_few_homes"]
    assert "the leader does not: upgrade it" in warnings(cluster)
    assert not cluster.network.dropped["other_protocol"]


def test_the_operator_cannot_hold_hosts_to_a_protocol_that_their_roll_has_ended():
    def only_hosts_know(peer, membership):
        switched = dataclasses.replace(membership.fleet, protocols=Protocols(NEXT_PROTOCOL, 1, PROTOCOL))
        return dataclasses.replace(membership, fleet=switched) if peer.role == "host" else membership

    cluster = town(2, cells=0, membership=only_hosts_know)
    cluster.run()
    assert [record.status for record in cluster.ledger.records] == ["fresh", "stale"]
    assert cluster.network.dropped["other_protocol"] >= HOSTS + 1


@pytest.mark.slow
def test_homes_act_alike_on_records_whose_headers_have_gained_a_field():
    hashes = {None: None}
    """From each record's in the ledger to that of the record as the later servers would have written it."""

    def grown(body):
        record = parse_record(body)
        longer = replace(record, later_fields=(msgpack.encode(LATER),), prev_hash=hashes[record.prev_hash])
        longer = countersigned(
            sign_record(longer, 0, FixedMembership(usual.setup.fleet, 0)), FixedAuditorKeys()
        )
        hashes[record.hash] = longer.hash
        return longer.body

    def send(world, peer, message):
        is_commit = isinstance(message, m.Commit)
        world.send([peer], replace(message, records=[*map(grown, message.records)]) if is_commit else message)

    def acts(cluster):
        return [setpoints for interval in range(3) for setpoints in cluster.setpoints(interval)]

    usual, mixed = town(3, cells=0), town(3, cells=0, wrap=sending_through(LEADER, send))
    usual.run()
    mixed.run()
    assert len(acts(mixed)) == 3 * (HOSTS + 1) and not any(each.stale_for.any() for each in acts(mixed))
    assert {each.hash for each in acts(mixed)} == {hashes[record.hash] for record in mixed.ledger.records}
    assert [[*each.setpoint_kw] for each in acts(mixed)] == [[*each.setpoint_kw] for each in acts(usual)]
