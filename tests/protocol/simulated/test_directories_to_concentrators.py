"""A large directory takes long to arrive, and holds up the orders behind it. So each is sent only once."""

import dataclasses

import numpy as np

from hushgrid.fleet.names import Peer
from hushgrid.market.timetable import Timetable
from hushgrid.protocol import messages as m
from hushgrid_testbed.simulator.machines import EPOCH
from tests.findings.simulated import LEADER, play_until, sending_through, steady
from tests.protocol.simulated.support import cluster_for


def test_each_is_sent_at_once_and_again_only_on_a_new_connection():
    sent = []

    def send(world, peer, message):
        if peer.role == "concentrator" and isinstance(message, m.NewDirectory):
            sent.append(membership.fleet.version)  # and it never arrives
        else:
            world.send([peer], message)

    cluster = cluster_for(
        market := steady(60, 2),
        fleet={"host_cell": np.array([0, 0, 1, 1], np.int32), "cell_versions": (1, 1)},
        host=np.arange(len(market.roles)) % 4,
        timetable=Timetable(60.0, EPOCH + 12, 50.0, 2),
        concentrators=1,
        wrap=sending_through(LEADER, send),
    )
    play_until(cluster, 30)
    leader = cluster.network.processes[LEADER].node.node
    membership = leader._membership
    for version, until_s in (2, 32), (3, 55):
        object.__setattr__(membership, "fleet", dataclasses.replace(cluster.setup.fleet, version=version))
        play_until(cluster, until_s)
    assert sent == [2, 3]
    leader.disconnected(Peer("concentrator", 0))
    leader.connected(Peer("concentrator", 0))
    play_until(cluster, 58)
    assert sent == [2, 3, 3]
