"""Healthy homes that lose their neighbours, by chance or beside a bad host, still take part."""

import dataclasses
from collections import Counter

import numpy as np
import pytest

from hushgrid.fleet.graph import draw_edges
from hushgrid.fleet.names import Peer
from hushgrid.market.timetable import Timetable
from hushgrid.protocol import messages as m
from hushgrid_testbed.faults.injection import Faults, Relay
from hushgrid_testbed.faults.misdeeds import Misbehaving, misbehaving
from hushgrid_testbed.scenario.markets import HARD_MARKETS
from hushgrid_testbed.simulator.audit import audit
from hushgrid_testbed.simulator.machines import EPOCH
from hushgrid_testbed.simulator.nemesis import Nemesis
from tests.protocol.simulated.support import cluster_for
from tests.protocol.support import LEADER, outcomes, play_until, sending_through, steady

GENERATORS = 3


def solar(homes):
    """One interval that clears without any of its agents, since each home has panels."""
    market = HARD_MARKETS["zero_price"](homes)
    return dataclasses.replace(market, rows=market.rows[:1])


def one_to_a_host(homes):
    """The generators share host 0."""
    return np.arange(1 - GENERATORS, homes + 1).clip(0)


def in_cells(*sizes):
    """For `one_to_a_host`."""
    host_cell = np.repeat(np.arange(len(sizes) + 1, dtype=np.int32), [1, *sizes])
    return {"host_cell": host_cell, "cell_versions": (1,) * (len(sizes) + 1)}


def losing(is_lost):
    """For `Setup.wrap`. `is_lost` is given the sender, the receiver and the message."""

    class Losing(Relay):
        def send(self, peers, message):
            self.world.send([peer for peer in peers if not is_lost(self.sender, peer, message)], message)

    def wrap(peer, world, build):
        relay = Losing(world)
        relay.sender = peer
        return build(relay)

    return wrap


def excuse(cluster, host):
    agents = cluster.setup.fleet.agents_of(host.number).tolist()
    cluster.notes.append({"interval": 0, "until": 9, "kind": "misbehaving", "agents": agents})


@pytest.mark.parametrize("home", [9, 20])
def test_a_home_with_few_edges_that_loses_them_gets_backup_neighbours(home):
    """All its neighbours but two have crashed, and nothing ever passes between it and those two."""
    unlucky, lost_in = Peer("host", home), set()

    def is_lost(sender, receiver, message):
        if isinstance(message, m.Seed) and {sender, receiver} in [{unlucky, each} for each in last_two]:
            lost_in.add(message.preparation)
            return True
        return False

    cluster = cluster_for(solar(30), host=np.arange(33), wrap=losing(is_lost))
    edges = draw_edges(cluster.setup.fleet)
    near = np.union1d(edges.src[edges.dst == unlucky.number], edges.dst[edges.src == unlucky.number])
    last_two, crashed = [Peer("host", each) for each in near[-2:].tolist()], near[:-2]
    for host in cluster.hosts:
        cluster.network.processes[host].node.device.lose(crashed)
    cluster.notes.append({"interval": 0, "kind": "agent_crash", "agents": crashed.tolist()})
    cluster.run()
    assert lost_in
    assert (outcomes(cluster), audit(cluster)) == ([("fresh", set(crashed.tolist()))], [])


@pytest.mark.parametrize("its_homes", [20, 30])
def test_the_neighbours_of_a_large_host_that_cuts_itself_off_are_not_left_out(its_homes):
    """Of 60 homes. The others have a host each."""
    bad, hits = Peer("host", 61 - its_homes), Counter()

    def wrap(peer, world, build):
        return build(Misbehaving(world, "cuts_itself_off", hits) if peer == bad else world)

    cluster = cluster_for(solar(60), host=one_to_a_host(60).clip(max=bad.number), wrap=wrap)
    excuse(cluster, bad)
    cluster.run()
    if not hits:
        raise RuntimeError("the fault did not strike")
    assert (outcomes(cluster), audit(cluster)) == ([("fresh", set())], [])


@pytest.mark.parametrize("cells", [{}, in_cells(10, 10)], ids=["one cell", "cells"])
@pytest.mark.parametrize("repeat", ["fails", "is too slow"])
def test_a_thin_total_is_opened_if_the_pass_that_was_to_better_it_comes_to_nothing(repeat, cells):
    """Half of the homes never hear of the pass, yet seem to be back. Then nobody hears of a later plan."""
    first_plans = {}

    def send(world, peer, message):
        if isinstance(message, m.Begin | m.Ask):
            is_later = first_plans.setdefault(peer, message.plan) != message.plan
            if is_later and repeat == "is too slow":
                cluster.network.processes[peer].pause(60.0)
            if peer.number % 2 or is_later:
                return
        world.send([peer], message)

    deadline_s = 25.0 if repeat == "is too slow" else 60.0
    cluster = cluster_for(
        steady(20, 1),
        deadline_s=deadline_s,
        host=one_to_a_host(20),
        fleet=cells,
        wrap=sending_through(LEADER, send),
    )
    cluster.network.run_until(lambda: cluster.interval > 0, 100)
    assert outcomes(cluster) == [("fresh", set(range(1, 21, 2)))]


def test_the_last_home_of_a_cell_does_not_hold_up_the_fleet_if_it_has_just_restarted():
    cluster = cluster_for(
        steady(15, 1),
        host=one_to_a_host(15),
        fleet=in_cells(5, 10),
        timetable=Timetable(40.0, EPOCH + 5, 39.0, 1),
    )
    nemesis, last = Nemesis(cluster), Peer("host", 5)
    play_until(cluster, 4.999)
    for host in range(1, 5):
        cluster.network.processes[Peer("host", host)].node.device.lose(cluster.setup.fleet.agents_of(host))
    cluster.notes.append({"interval": 0, "kind": "agent_crash", "agents": [3, 4, 5, 6]})

    def restart(peer, moment):
        if (peer, moment) == (last, "sending Branch") and not nemesis.blows:
            nemesis.deal(nemesis.kill, last, 0.3)

    cluster.on_moment = restart
    cluster.run()
    assert [blow.kind for blow in nemesis.blows] == ["kill"]
    assert (outcomes(cluster), audit(cluster)) == ([("fresh", {1, 2, 3, 4, 5})], [])


def test_the_last_two_homes_of_a_cell_get_backup_neighbours():
    """They are not each other's neighbours. The other three have crashed on hosts that stay up."""
    host = np.array([15, 16, 17, 0, 4, 7, 11, 9, 8, 1, 12, 13, 2, 6, 10, 14, 5, 3])
    fleet = {
        "host_cell": np.append(1 + np.arange(15) % 3, [0] * 3).astype(np.int32),
        "cell_versions": (1,) * 4,
        "cohort": (np.arange(18) >= 9).astype(np.int32),
    }
    cluster = cluster_for(steady(15, 1), deadline_s=15.0, host=host, fleet=fleet, seed=8510274)
    cell = cluster.setup.fleet.cell(2)
    edges, last_two = draw_edges(cell), np.isin(cell.host_numbers, [4, 7])[cell.host]
    assert not (last_two[edges.src] & last_two[edges.dst]).any()
    for crashed in 1, 10, 13:
        cluster.network.processes[Peer("host", crashed)].node.device.lose(np.flatnonzero(host == crashed))
    cluster.network.run_until(lambda: cluster.interval > 0, 60)
    assert (outcomes(cluster), cluster.ledger.records[0].passes) == ([("fresh", {1, 10, 13})], 1)


def tiny_cells_under_heavy_faults(timing):
    """Each `timing` draws other delays, as any change of the protocol does."""
    bad = Peer("host", 3)
    faults = Faults(timing, agent_churn=0.3, host_churn=0.15, loss=0.2, reorder=0.1, control_loss=0.1)
    cluster = cluster_for(
        steady(15, 5),
        seed=timing,
        host=one_to_a_host(15),
        fleet=in_cells(5, 5, 5),
        timetable=Timetable(20.0, EPOCH + 3, 15.0, 5),
        faults=faults,
        wrap=misbehaving(bad, "cuts_itself_off"),
    )
    excuse(cluster, bad)
    cluster.run(limit_s=200)
    assert {"agent_crash", "host_kill"} <= {note["kind"] for note in cluster.notes}
    return audit(cluster)


@pytest.mark.slow
@pytest.mark.parametrize("timing", [*range(3), *range(12, 19)])
def test_tiny_cells_clear_under_heavy_faults_however_their_messages_are_timed(timing):
    assert tiny_cells_under_heavy_faults(timing) == []
