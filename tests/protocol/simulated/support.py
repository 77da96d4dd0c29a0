import dataclasses

import numpy as np

from hushgrid.market.timetable import Timetable
from hushgrid.protocol.coordinator.tuning import Tuning
from hushgrid_testbed.faults.injection import Faults
from hushgrid_testbed.scenario.markets import Market
from hushgrid_testbed.simulator.cluster import Cluster, Setup, make_fleet
from hushgrid_testbed.simulator.stores import FixedMembership

STANDARD = Faults(1, agent_churn=0.02, loss=0.01, duplicate=0.01, reorder=0.01)
TUNINGS = {"tree": Tuning(), "gossip": Tuning("gossip"), "wide gossip": Tuning("gossip", fanout=4)}


def cluster_for(market: Market, hosts: int = 4, seed: int = 0, deadline_s: float = 60.0, **setup) -> Cluster:
    generator = np.array(market.roles) == "generator"
    host = setup.pop("host", np.arange(len(generator)) % hosts)
    fleet = make_fleet(generator, host, market.price_floor, market.price_cap, seed, **setup.pop("fleet", {}))
    timetable = setup.pop("timetable", Timetable(None, 0.0, deadline_s, len(market.rows)))
    return Cluster(Setup(fleet, market.bids, timetable, **setup), seed)


def publishing(monkeypatch, cluster_of):
    """A cluster, and a way to give all its nodes, present and future, another fleet."""
    memberships, newest = [], []

    def remembered(fleet, number, **named):
        memberships.append(FixedMembership(newest[-1] if newest else fleet, number, **named))
        return memberships[-1]

    def publish(**changes):
        newest.append(dataclasses.replace(cluster.setup.fleet, version=2, **changes))
        for membership in memberships:
            object.__setattr__(membership, "fleet", newest[-1])

    monkeypatch.setattr("hushgrid_testbed.simulator.cluster.FixedMembership", remembered)
    cluster = cluster_of()
    return cluster, publish


def leader_of(cluster):
    return next(
        peer for peer in cluster.coordinators if cluster.network.processes[peer].node.node.health().leading
    )
