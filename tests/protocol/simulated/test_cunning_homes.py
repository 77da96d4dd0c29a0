"""Lies that need more than one altered message, and rare pairs of honest faults."""

import numpy as np
import pytest
from msgspec.structs import replace

from hushgrid.consensus.recovery import Fact
from hushgrid.fleet.names import Peer
from hushgrid.market.setpoints import Setpoints
from hushgrid.market.timetable import Timetable
from hushgrid.protocol import messages as m
from hushgrid.protocol.coordinator.tuning import Tuning
from hushgrid_testbed.faults.injection import Faults, Relay
from hushgrid_testbed.faults.misdeeds import misbehaving
from hushgrid_testbed.simulator.audit import audit
from hushgrid_testbed.simulator.machines import EPOCH
from hushgrid_testbed.transcripts.cells import graph_of
from tests.findings.simulated import health, once_at, outcomes, play_until, sending_through, steady
from tests.protocol.simulated.support import cluster_for

LIAR = Peer("host", 4)


def start(send, homes=20, hosts=21, intervals=2, **setup):
    box = []
    wrap = sending_through(LIAR, lambda world, peer, message: send(box[0], world, peer, message))
    box.append(cluster_for(steady(homes, intervals), hosts, wrap=wrap, **setup))
    return box[0]


def pass_of(cluster, peer):
    return cluster.network.processes[peer].node.device.current


def assert_fine(cluster):
    assert all(why == "fresh" and out <= {LIAR.number} for why, out in outcomes(cluster)), outcomes(cluster)


@pytest.mark.parametrize("lie", [False, True])
def test_a_running_sum_on_a_void_edge(lie):
    """It keeps one link void, then claims to have sent mass on it."""

    def send(cluster, world, peer, message):
        own = pass_of(cluster, LIAR)
        if own:
            victim, edges = next(iter(own.wiring.out.links.items()))
            if isinstance(message, m.Shares) and peer.number == victim:
                return
            if isinstance(message, m.Report) and lie:
                own.open.rounds.sent[np.array([edges.start])] = 1 << 40
                sent = m.view(message.sent, np.int16).copy()
                sent[edges.start] = 0
                message = replace(message, sent=m.pack(sent))
        world.send([peer], message)

    cluster = start(send)
    cluster.run(200)
    assert_fine(cluster)


def test_balanced_running_sums_with_a_negative_weight():
    """It holds weight -X, and says that +X is still on an edge."""

    def send(cluster, world, peer, message):
        if isinstance(message, m.Report):
            rounds = pass_of(cluster, LIAR).open.rounds
            (place,) = rounds.sent.places(np.array([0]))
            rounds.sent.stored[place, -1] += 1 << 62
            rounds.mass[0, -1] -= 1 << 62
            sent = m.view(message.sent, np.int16).copy()
            sent[0] = 999
            message = replace(message, sent=m.pack(sent), holding=m.pack(np.ones(1, np.bool_)))
        world.send([peer], message)

    cluster = start(send)
    cluster.run(200)
    assert_fine(cluster)


@pytest.mark.parametrize("min_homes", [1, 10])
def test_spoil_one_link_and_then_sit_out(min_homes):
    spoiled = {}

    def send(cluster, world, peer, message):
        own = pass_of(cluster, LIAR)
        secret = own and isinstance(message, m.Shares) and message.phase == "secret"
        if secret and spoiled.setdefault(own.announce.interval, (message.pass_id, peer)) == (
            message.pass_id,
            peer,
        ):
            message = replace(message, totals=m.pack(m.view(message.totals, np.int64) + (1 << 40)))
        if (
            isinstance(message, m.Present)
            and spoiled.get(own.announce.interval, [message.pass_id])[0] != message.pass_id
        ):
            message = replace(message, alive=m.pack(np.zeros(1, np.bool_)))
        world.send([peer], message)

    cluster = start(send, fleet={"min_homes": min_homes})
    cluster.run(200)
    assert_fine(cluster)


def test_a_hello_that_invents_an_earlier_pass():
    def send(cluster, world, peer, message):
        if isinstance(message, m.Hello):
            at = message.standing.next_interval
            message = replace(message, pass_interval=at, pass_number=1)
        world.send([peer], message)

    cluster = start(send, fleet={"min_homes": 10})
    cluster.run(200)
    assert_fine(cluster)


def test_a_forged_masked_input_of_a_crashed_neighbour():
    def send(cluster, world, peer, message):
        if isinstance(message, m.RecoveryReply):
            rows = list(message.rows)
            rows[Fact.MASKED_INPUT] = m.pack(m.view(rows[Fact.MASKED_INPUT], np.int64) + (1 << 40))
            message = replace(message, rows=rows)
        if isinstance(message, m.Report):
            message = replace(message, masked_inputs=m.pack(np.ones(len(message.masked_inputs), np.bool_)))
        world.send([peer], message)

    blamed = []
    cluster = start(send, homes=2000, hosts=8, intervals=6, faults=Faults(1, agent_churn=0.02))
    for interval in range(2):
        cluster.network.run_until(lambda interval=interval: cluster.interval > interval, 600)
        blamed.append({h.host for h in health(cluster).hosts if h.complaint == "spoiled_the_total"})
    assert set().union(*blamed) <= {LIAR.number}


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


def test_two_homes_cannot_frame_a_third():
    cluster = cluster_for(steady(20, 1), 21)
    graph = graph_of(cluster.setup.fleet, ())
    victim = Peer("host", 7)
    liars = sorted(set(graph.src[graph.dst == victim.number].tolist()) - {0})[:2]

    class Spoiling(Relay):
        def send(self, peers, message):
            if peers == [victim] and isinstance(message, m.Shares) and message.phase == "secret":
                message = replace(message, totals=m.pack(m.view(message.totals, np.int64) + (1 << 40)))
            super().send(peers, message)

    def wrap(peer, world, build):
        return build(Spoiling(world) if peer.role == "host" and peer.number in liars else world)

    cluster = cluster_for(steady(20, 1), 21, wrap=wrap)
    cluster.run(200)
    assert outcomes(cluster) == [("fresh", set())]
    assert {host.host for host in health(cluster).hosts if host.complaint} == {victim.number, *liars}


@pytest.mark.parametrize("seed", range(3))
def test_homes_that_crash_beside_a_liar_are_not_held_against_their_hosts(seed):
    """Their masked inputs hold its spoiled flow, so they look false, and so do those that hand them in."""
    faults = Faults(seed, agent_churn=0.1)
    wrap = misbehaving(LIAR, "spoils_every_edge")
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
        delay_s = (7.0 if cluster.interval == 1 else 1.0) * isinstance(message, m.Present)
        cluster.network.after(delay_s, lambda: world.send([peer], message))

    cluster = start(send, homes=100, hosts=5, intervals=6, timetable=Timetable(20.0, EPOCH + 1, 15.0, 6))
    cluster.run()
    left_out = [interval for interval, (_, hosts) in enumerate(outcomes(cluster)) if hosts]
    assert left_out[0] == 1 and left_out[-1] <= 3
