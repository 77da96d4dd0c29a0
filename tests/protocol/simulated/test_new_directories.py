"""Nodes learn of a new directory at different moments, and no order of those costs a home its place."""

import dataclasses

import numpy as np
import pytest

from benchmarks.clearing.never_stale import Updated
from hushgrid.market.timetable import Timetable
from hushgrid.protocol import messages as m
from hushgrid.protocol.cell import lasting_seeds
from hushgrid_testbed.faults.injection import Faults, Relay
from hushgrid_testbed.scenario.markets import HARD_MARKETS, one_after_another
from hushgrid_testbed.simulator.audit import audit
from hushgrid_testbed.simulator.machines import EPOCH
from hushgrid_testbed.simulator.stores import FixedMembership
from tests.protocol.simulated.support import cluster_for, leader_of, publishing
from tests.protocol.support import once_at, play_until, steady

_HOSTS = 12
_COORDINATOR = [1]
_FIRST_HOST = [2]
_EVERYONE = range(2 + _HOSTS)  # the auditor starts first

_STORIES = {
    # As with a key's renewal and its revocation. A host keeps only its newest two.
    "two in one clearing": [
        ("sending Begin", 2, _COORDINATOR + _FIRST_HOST),
        ("sending Proofs", 3, _EVERYONE),
    ],
    "a host has it first": [("sending Commit", 2, _FIRST_HOST), ("before appending", 2, _EVERYONE)],
}


@pytest.mark.parametrize("story", _STORIES)
def test_every_home_takes_part(monkeypatch, story):
    """Each step is a coordinator's moment, a version, and the nodes that adopt it then."""
    steps = list(_STORIES[story])
    memberships = []

    def remembered(*arguments, **named):
        memberships.append(FixedMembership(*arguments, **named))
        return memberships[-1]

    def publish(_, moment):
        if steps and moment == steps[0][0]:
            _, version, nodes = steps.pop(0)
            fleet = dataclasses.replace(cluster.setup.fleet, version=version)
            for node in nodes:
                object.__setattr__(memberships[node], "fleet", fleet)

    monkeypatch.setattr("hushgrid_testbed.simulator.cluster.FixedMembership", remembered)
    cluster = cluster_for(one_after_another([HARD_MARKETS["negative_price"](120)] * 3), hosts=_HOSTS)
    cluster.on_moment = publish
    cluster.run()
    assert not steps
    assert [(record.status, len(record.left_out)) for record in cluster.ledger.records] == [("fresh", 0)] * 3


def test_agents_that_are_retired_after_their_bids_were_frozen_get_no_setpoint(monkeypatch):
    cluster, publish = publishing(monkeypatch, lambda: cluster_for(steady(120, 1), coordinators=2))
    retired = np.arange(40, 60)

    def kill_the_leader_and_retire():
        publish(active=~np.isin(np.arange(cluster.setup.fleet.agents), retired))
        cluster.kill(leader_of(cluster), down_s=60)

    once_at(cluster, "sending Proofs", 0, kill_the_leader_and_retire)
    cluster.run()
    assert cluster.ledger.records[0].status == "fresh"
    assert not any(np.isin(act.setpoints.agent, retired).any() for act in cluster.acts)
    assert sum(act.setpoints.setpoint_kw.sum() for act in cluster.acts) == pytest.approx(0, abs=1e-3)


def test_agents_that_are_enrolled_after_the_bids_were_frozen_take_part_with_their_own(monkeypatch):
    market = steady(120, 1)
    newcomers = np.arange(len(market.roles)) >= 100
    cluster, publish = publishing(
        monkeypatch, lambda: cluster_for(market, coordinators=2, fleet={"active": ~newcomers})
    )

    def kill_the_leader_and_enrol():
        publish(active=np.ones_like(newcomers))
        cluster.kill(leader_of(cluster), down_s=60)

    once_at(cluster, "sending Proofs", 0, kill_the_leader_and_enrol)
    cluster.run()
    assert (cluster.ledger.records[0].homes, audit(cluster)) == (120, [])


@pytest.mark.parametrize(
    "moment",
    [
        "Prepare",
        "Seed",
        "Ready",
        "Begin",
        "HandIn",
        "Branch",
        "Proofs",
        "AskSeals",
        "AskCellSums",
        "AskOpening",
    ],
)
def test_a_directory_that_resets_links_in_mid_clearing_costs_nobody_its_place(monkeypatch, moment):
    """As one that revokes the leader's old certificate does."""
    if moment == "Seed":
        monkeypatch.setattr(lasting_seeds, "MOST_RENEWALS", 1)
    timetable = Timetable(10.0, EPOCH + 1, 9.0, 2)
    cluster, publish = publishing(
        monkeypatch, lambda: cluster_for(steady(120, 2), _HOSTS, timetable=timetable)
    )

    revoked = []

    def revoke():
        publish()
        revoked.append(moment)
        for host in cluster.hosts[5:7]:
            cluster.network.reset(host, cluster.coordinators[0], redial_after_s=0.3)

    once_at(cluster, f"sending {moment}", 1, revoke)
    cluster.run()
    assert revoked
    assert [(record.status, len(record.left_out)) for record in cluster.ledger.records] == [("fresh", 0)] * 2


@pytest.mark.parametrize("leader_dies", [False, True])
def test_a_directory_that_comes_after_the_only_set_is_opened_does_not_cost_it(monkeypatch, leader_dies):
    cluster, publish = publishing(
        monkeypatch, lambda: cluster_for(steady(120, 1), coordinators=2, faults=Faults(1, agent_churn=0.1))
    )

    def retire():
        publish(active=np.arange(cluster.setup.fleet.agents) != 50)
        if leader_dies:
            cluster.kill(leader_of(cluster), down_s=60)

    once_at(cluster, "sending Opening", 0, retire)
    cluster.run()
    assert [(record.status, record.passes) for record in cluster.ledger.records] == [("fresh", 1)]


@pytest.mark.parametrize("moment", ["AskOpening", "AskSealsShown", "AskCountersignature"])
def test_a_successor_that_lacks_the_directory_of_the_exact_pass_still_finishes_it(monkeypatch, moment):
    published, memberships = [], []

    def remembered(*arguments, **named):
        memberships.append(Updated(published, *arguments, **named))
        return memberships[-1]

    monkeypatch.setattr("hushgrid_testbed.simulator.cluster.FixedMembership", remembered)
    cluster = cluster_for(steady(120, 2), coordinators=2, timetable=Timetable(30.0, EPOCH + 1, 25.0, 2))
    published += [cluster.setup.fleet, dataclasses.replace(cluster.setup.fleet, version=2)]
    play_until(cluster, 20)
    leader = leader_of(cluster)
    memberships[cluster.nodes.index(leader)].adopt((2).to_bytes())
    once_at(cluster, f"sending {moment}", 1, lambda: cluster.kill(leader, down_s=100))
    play_until(cluster, 60)
    assert leader not in cluster.network.processes
    assert ([record.status for record in cluster.ledger.records], audit(cluster)) == (["fresh"] * 2, [])


def test_replicas_that_are_never_asked_get_a_new_directory_too(monkeypatch):
    """It may revoke a coordinator."""
    told = []

    class Watched(Relay):
        def send(self, peers, message):
            told.extend(peer for peer in peers if isinstance(message, m.NewDirectory))
            self.world.send(peers, message)

    def cluster_of():
        timetable = Timetable(10.0, EPOCH + 1, 9.0, 2)
        return cluster_for(
            steady(20, 2), auditors=3, timetable=timetable, wrap=lambda _, w, build: build(Watched(w))
        )

    cluster, publish = publishing(monkeypatch, cluster_of)
    play_until(cluster, 5)
    told.clear()
    publish()
    play_until(cluster, 6)
    assert set(cluster.auditors) <= set(told)
