"""A directory that comes just after the gate costs no interval, however many boxes it replaces."""

import dataclasses

import numpy as np
import pytest

from hushgrid.market.timetable import Timetable
from hushgrid.protocol.device.jobs import NotePass
from hushgrid_testbed.simulator.machines import EPOCH
from tests.protocol.simulated.support import cluster_for, publishing
from tests.protocol.street import GENERATORS, Street
from tests.protocol.support import LEADER, once_at, outcomes, steady


def market(monkeypatch):
    setup = {"timetable": Timetable(60.0, EPOCH + 3, 50.0, 2), "fleet": {"min_share": 0.75}}
    return publishing(monkeypatch, lambda: cluster_for(steady(48, 2), 12, **setup))


@pytest.mark.parametrize("boxes", [4, 8])
def test_a_pass_that_new_boxes_cannot_join_is_begun_again_under_their_directory(monkeypatch, boxes):
    cluster, publish = market(monkeypatch)
    replaced = cluster.hosts[-boxes:]
    cluster.network.after(62.9, lambda: cluster.network.cut([(LEADER, host) for host in replaced], 1.2))

    def replace():
        publish()
        for host in replaced:
            cluster.kill(host, down_s=0.1)

    cluster.network.after(64.0, replace)
    cluster.run()
    assert outcomes(cluster) == [("fresh", set())] * 2


def test_hosts_are_sent_no_directory_while_they_bid_under_the_one_before(monkeypatch):
    cluster, _ = market(monkeypatch)
    moments = []

    def adopt():
        membership = cluster.network.processes[LEADER].node.node.concentrator._membership
        object.__setattr__(membership, "fleet", dataclasses.replace(membership.fleet, version=2))
        cluster.network.processes[cluster.hosts[-1]].pause(1.0)
        cluster.on_moment = lambda peer, moment: moments.append(moment) if peer == LEADER else None

    once_at(cluster, "sending Begin", 0, adopt)
    cluster.network.run_until(lambda: "sending AskOpening" in moments, 60)
    assert "sending AskOpening" in moments and "sending NewDirectory" not in moments


def test_a_pass_that_only_runs_out_of_time_is_not_said_to_lack_homes():
    street = Street(homes=12, deadline_s=8.0, fleet={"active": np.arange(GENERATORS + 12) >= GENERATORS})
    for host in range(street.fleet.hosts):
        street.slow_job(host, NotePass, 9.0)
    assert street.record.reason == "deadline" and street.struck


@pytest.mark.parametrize("at_s", [62.0, 62.5, 62.8])
def test_a_host_with_a_slow_disk_has_the_time_to_adopt_one_that_comes_just_before_the_gate(monkeypatch, at_s):
    """A pause stands for two syncs of 1.5 s."""
    cluster, publish = market(monkeypatch)
    cluster.network.after(at_s, publish)
    cluster.network.after(at_s, lambda: cluster.network.processes[cluster.hosts[-1]].pause(3.0))
    cluster.run()
    assert outcomes(cluster) == [("fresh", set())] * 2
