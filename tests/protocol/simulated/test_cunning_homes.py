"""Lies that need more than one altered message, and rare pairs of honest faults."""

import numpy as np
import pytest
from msgspec.structs import replace

from hushgrid.fleet.names import Peer
from hushgrid.fleet.wiring import Wiring
from hushgrid.market.setpoints import Setpoints
from hushgrid.market.timetable import Timetable
from hushgrid.protocol import messages as m
from hushgrid.protocol.coordinator.tuning import Tuning
from hushgrid_testbed.faults.injection import Faults
from hushgrid_testbed.faults.misdeeds import Misbehaving, misbehaving
from hushgrid_testbed.simulator.audit import audit
from hushgrid_testbed.simulator.machines import EPOCH
from tests.protocol.simulated.support import cluster_for
from tests.protocol.support import health, once_at, outcomes, play_until, sending_through, steady

LIAR = Peer("host", 4)


def start(send, homes=20, hosts=21, intervals=2, **setup):
    box = []
    wrap = sending_through(LIAR, lambda world, peer, message: send(box[0], world, peer, message))
    box.append(cluster_for(steady(homes, intervals), hosts, wrap=wrap, **setup))
    return box[0]


def assert_fine(cluster):
    assert all(why == "fresh" and out <= {LIAR.number} for why, out in outcomes(cluster)), outcomes(cluster)


@pytest.mark.parametrize("hosts", [lambda own: own[:1], lambda own: [*own, *range(21)], lambda own: own * 2])
def test_a_branch_that_names_other_hosts_than_it_holds(hosts):
    """Each home lies in turn."""
    for liar in range(3, 9):

        def send(world, peer, message):
            if isinstance(message, m.HandIn):
                message = replace(
                    message, branches=[replace(b, hosts=hosts(b.hosts)) for b in message.branches]
                )
            world.send(
                [peer],
                replace(message, hosts=hosts(message.hosts)) if isinstance(message, m.Branch) else message,
            )

        cluster = cluster_for(steady(6, 1), 9, liar, wrap=sending_through(Peer("host", liar), send))
        cluster.run(200)
        assert outcomes(cluster) in ([("fresh", set())], [("fresh", {liar})])


def test_a_hello_that_invents_an_earlier_pass():
    def send(cluster, world, peer, message):
        if isinstance(message, m.Hello):
            at = message.standing.next_interval
            message = replace(message, pass_interval=at, pass_number=1)
        world.send([peer], message)

    cluster = start(send, fleet={"min_homes": 10})
    cluster.run(200)
    assert_fine(cluster)


@pytest.mark.slow
@pytest.mark.parametrize("stall", [False, True])
def test_one_stall_and_one_silent_link_do_not_leave_an_honest_home_out_for_good(stall):
    """Nobody lies: the link from host 4 to one neighbour carries nothing, from interval 1 on."""
    victim = []

    def send(cluster, world, peer, message):
        if peer.role == "host" and not victim and peer.number > 5:
            victim.append(peer)
        if not (victim and peer == victim[0] and cluster.interval >= 1):
            world.send([peer], message)

    cluster = start(send, intervals=12, timetable=Timetable(30.0, EPOCH + 1, 25.0, 12))
    if stall:
        cluster.network.after(27.0, lambda: cluster.network.processes[victim[0]].pause(8.0))
    cluster.run(400)
    assert sum(victim[0].number in out for _, out in outcomes(cluster)) <= 2


@pytest.mark.parametrize("clock_s", [0.0, -40.0])
def test_a_slow_clock_and_a_late_commit(clock_s):
    """Period 30 s. The host is paused for 45 s as the Commit is sent."""
    cluster = cluster_for(steady(20, 2), 4, timetable=Timetable(30.0, EPOCH + 1, 25.0, 2))
    host = Peer("host", 0)
    cluster.clock_offsets_s[host] = clock_s
    once_at(cluster, "sending Commit", 2, lambda: cluster.network.processes[host].pause(45.0))
    play_until(cluster, 100)
    got = Setpoints.from_bytes(cluster.disks[host].read("setpoints", 1))
    age_s = np.nanmax(got.acted_at) - clock_s - cluster.ledger.records[1].gate_closed_at
    assert age_s > 40 and (got.stale_for > 0).all(), age_s


@pytest.mark.slow
def test_two_homes_cannot_frame_a_third():
    cluster = cluster_for(steady(20, 1), 21)
    liars = [host for host in Wiring(cluster.setup.fleet, 7).into if host > 2][:2]

    def wrap(peer, world, build):
        is_a_liar = peer.role == "host" and peer.number in liars
        return build(Misbehaving(world, "false_edge") if is_a_liar else world)

    cluster = cluster_for(steady(20, 1), 21, wrap=wrap)
    cluster.run(200)
    assert outcomes(cluster) == [("fresh", {*liars})]
    assert {host.host for host in health(cluster).hosts if host.complaint} == {*liars}


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(3))
def test_homes_that_crash_beside_a_liar_are_not_held_against_their_hosts(seed):
    faults = Faults(seed, agent_churn=0.1)
    wrap = misbehaving(LIAR, "false_row")
    cluster = cluster_for(steady(600, 3), 8, seed, wrap=wrap, faults=faults, tuning=Tuning("gossip"))
    cluster.run()
    cluster.notes.append(
        {
            "interval": 0,
            "until": 3,
            "kind": "misbehaving",
            "agents": cluster.setup.fleet.agents_of(LIAR.number).tolist(),
        }
    )
    assert [record.status for record in cluster.ledger.records] == ["fresh"] * 3
    assert audit(cluster) == []


def test_one_hiccup_does_not_keep_a_slowish_host_out_for_good():
    """It always needs more than the short timeout that it then gets."""

    def send(cluster, world, peer, message):
        delay_s = (7.0 if cluster.interval == 1 else 1.0) * isinstance(message, m.HandIn)
        cluster.network.after(delay_s, lambda: world.send([peer], message))

    cluster = start(send, homes=100, hosts=5, intervals=6, timetable=Timetable(20.0, EPOCH + 1, 15.0, 6))
    cluster.run()
    left_out = [interval for interval, (_, hosts) in enumerate(outcomes(cluster)) if hosts]
    assert left_out[0] == 1 and left_out[-1] <= 3
