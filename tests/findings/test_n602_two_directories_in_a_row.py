"""A concentrator waited up to 5 s for a directory that closely followed another (N602)."""

import dataclasses

import numpy as np

from hushgrid.market.timetable import Timetable
from hushgrid.protocol import messages as m
from hushgrid_testbed.simulator.machines import EPOCH
from tests.findings.simulated import LEADER, play_until, sending_through
from tests.findings.test_n122_retired_at_the_host_first import AGENTS, MARKET
from tests.protocol.simulated.support import cluster_for


def test_each_is_sent_at_once_and_repeated_no_sooner_than_before():
    sent = []

    def send(world, peer, message):
        if peer.role == "concentrator" and isinstance(message, m.NewDirectory):
            sent.append(membership.fleet.version)
        world.send([peer], message)

    cluster = cluster_for(
        MARKET,
        host=AGENTS % 4,
        fleet={"host_cell": np.array([0, 0, 1, 1], np.int32), "cell_versions": (1, 1)},
        timetable=Timetable(60.0, EPOCH + 12, 50.0, 2),
        concentrators=1,
        wrap=sending_through(LEADER, send),
    )
    play_until(cluster, 40)
    membership = cluster.network.processes[LEADER].node.node._membership
    for version, until_s in (2, 42), (3, 44):
        object.__setattr__(membership, "fleet", dataclasses.replace(cluster.setup.fleet, version=version))
        play_until(cluster, until_s)
    assert sent == [2, 3]
