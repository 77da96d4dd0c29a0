"""Passes in which healthy homes lack neighbours, or which lack much of the fleet."""

import numpy as np
import pytest

from hushgrid.consensus import cover
from hushgrid.fleet.graph import draw_edges
from hushgrid.market.connection import Terms
from hushgrid.market.controls import Order, Posted
from hushgrid.market.timetable import Timetable
from hushgrid.protocol import messages as m
from hushgrid_testbed.faults.injection import Faults
from hushgrid_testbed.scenario.grid import Grid
from hushgrid_testbed.simulator.audit import audit
from tests.protocol.simulated.support import cluster_for
from tests.protocol.support import LEADER, outcomes, sending_through, steady


@pytest.mark.parametrize("seed", range(3))
def test_a_home_whose_neighbours_have_all_crashed_on_live_hosts_takes_part(seed):
    cluster = cluster_for(steady(100, 1), seed=seed)
    fleet, home = cluster.setup.fleet, 50
    edges = draw_edges(fleet)
    neighbours = np.union1d(edges.src[edges.dst == home], edges.dst[edges.src == home])
    crashed = neighbours[fleet.homes[neighbours]]
    for host in cluster.hosts:
        cluster.network.processes[host].node.device.lose(crashed)
    cluster.run()
    (record,) = cluster.ledger.records
    assert (record.status, record.left_out.tolist()) == ("fresh", crashed.tolist())


def test_a_plan_that_wrongly_finds_too_little_cover_does_not_excuse_itself(monkeypatch):
    monkeypatch.setattr(cover.Cover, "needed", lambda _, homes, host=None: 13 * (homes == 1))
    cluster = cluster_for(steady(20, 1), hosts=23, deadline_s=10.0)
    cluster.run()
    assert cluster.ledger.records[0].reason == "too_little_cover"
    assert any("no fault to explain it" in finding for finding in audit(cluster))


@pytest.mark.parametrize("seed", range(3))
def test_seeds_that_are_sent_again_keep_the_promises_when_most_are_lost(seed):
    cluster = cluster_for(steady(200, 1), hosts=40, seed=seed, faults=Faults(seed, loss=0.65))
    cluster.run()
    assert (cluster.ledger.records[0].status, audit(cluster)) == ("fresh", [])


def test_a_thin_pass_is_opened_if_the_hosts_that_came_back_spoil_the_next():
    def send(world, peer, message):
        """Half of the hosts answer pings and prepare, and never hear of a pass."""
        if not (isinstance(message, m.Begin | m.Ask) and peer.number % 2):
            world.send([peer], message)

    cluster = cluster_for(steady(200, 1), hosts=4, wrap=sending_through(LEADER, send))
    cluster.run()
    assert (outcomes(cluster), cluster.ledger.records[0].passes) == ([("fresh", {1, 3})], 1)


def test_a_fresh_record_that_is_committed_at_the_last_moment_is_acted_on():
    """There is no period, and messages take 0.2 s."""

    def played(deadline_s):
        timetable = Timetable(None, deadline_s=deadline_s, intervals=1)
        cluster = cluster_for(steady(40, 1), timetable=timetable, faults=Faults(delay_ms=200))
        cluster.run()
        return cluster

    first = played(25.0).ledger.records[0]
    for spare_s in np.arange(0.05, 1.0, 0.1).tolist():
        cluster = played(first.committed_at - first.gate_closed_at + spare_s)
        if cluster.ledger.records[0].status == "fresh":
            assert not any(setpoints.stale_for.any() for setpoints in cluster.setpoints(0))


def with_generators_out(out, homes, **setup):
    grid = Grid(Terms(100.0, 100.0), np.full(1, 50.0), np.zeros(1))
    cluster = cluster_for(steady(homes, 1), grid=grid, **setup)
    order = Order("the operator", 0.0, dict.fromkeys(out, True), {})
    cluster.ledger.notices["grid"] = Posted.from_bytes(b"").with_order(order, None).to_bytes()
    cluster.run()
    (record,) = cluster.ledger.records
    assert (record.status, record.left_out.tolist(), audit(cluster)) == ("fresh", out, [])
    return cluster.setup.fleet, draw_edges(cluster.setup.fleet)


def test_two_homes_cover_each_other_when_the_generators_between_them_are_taken_out():
    cohort = np.array([0, 0, 0, 1, 1], np.int32)
    host = np.array([1, 3, 2, 2, 0])
    fleet, edges = with_generators_out([0, 1, 2], 2, host=host, fleet={"cohort": cohort}, seed=8200160)
    assert (fleet.homes[edges.src] & fleet.homes[edges.dst]).sum() < 2


def test_so_do_homes_whose_only_link_is_to_the_host_of_a_generator_that_is_out():
    rules = {"links": np.array([[0, 1], [1, 0]], np.int32), "cohort": (np.arange(8) >= 3).astype(np.int32)}
    with_generators_out([2], 5, host=(np.arange(8) == 2).astype(np.int32), fleet=rules, seed=8240012)
