"""A large directory takes long to arrive, and holds up the orders behind it. So each is sent only once."""

import dataclasses

import numpy as np
import pytest

from hushgrid.fleet.names import Peer
from hushgrid.market.timetable import Timetable
from hushgrid.protocol import messages as m
from hushgrid_testbed.simulator.machines import EPOCH
from tests.protocol.simulated.support import cluster_for
from tests.protocol.support import LEADER, play_until, sending_through, steady

CONCENTRATOR = Peer("concentrator", 0)


def losing_directories(sender: Peer, receiver: Peer):
    """Returns a running cluster, the sender's node, and the versions that it has sent. None arrives."""
    sent = []

    def send(world, peer, message):
        if peer == receiver and isinstance(message, m.NewDirectory):
            sent.append(node._membership.fleet.version)
        else:
            world.send([peer], message)

    cluster = cluster_for(
        market := steady(60, 2),
        fleet={"host_cell": np.array([0, 0, 1, 1], np.int32), "cell_versions": (1, 1)},
        host=np.arange(len(market.roles)) % 4,
        timetable=Timetable(60.0, EPOCH + 12, 50.0, 2),
        concentrators=1,
        wrap=sending_through(sender, send),
    )
    play_until(cluster, 30)
    node = cluster.network.processes[sender].node.node
    return cluster, node, sent


@pytest.mark.parametrize(("sender", "receiver"), [(LEADER, CONCENTRATOR), (CONCENTRATOR, LEADER)])
def test_each_is_sent_at_once_and_again_only_on_a_new_connection(sender, receiver):
    cluster, node, sent = losing_directories(sender, receiver)
    for version, until_s in (2, 32), (3, 55):
        fleet = dataclasses.replace(cluster.setup.fleet, version=version)
        object.__setattr__(node._membership, "fleet", fleet)
        play_until(cluster, until_s)
    assert sent == [2, 3]
    node.disconnected(receiver)
    node.connected(receiver)
    play_until(cluster, 58)
    assert sent == [2, 3, 3]
