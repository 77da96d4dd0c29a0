"""A host that keeps saying that it has restarted can't keep a new host from catching up."""

import numpy as np
import pytest
from msgspec.structs import replace

from hushgrid.fleet.names import Peer
from hushgrid.market.bids import Bids, Row
from hushgrid.market.timetable import Timetable
from hushgrid.protocol import messages as m
from hushgrid.protocol.cell.delivery import BATCH
from hushgrid_testbed.simulator.cluster import Cluster, Setup, make_fleet
from hushgrid_testbed.simulator.machines import EPOCH
from tests.protocol.support import LEADER, named, outcomes, play_until, sending_through

BAD = Peer("host", 0)


def cluster_with(send, homes, hosts, timetable):
    """Each honest host has a generator and as many homes. The bad one has one home."""
    host = np.append(1 + np.arange(hosts + homes - 1) % hosts, BAD.number)
    is_generator = np.arange(len(host)) < hosts
    unit, base = ("unit", 0.0, -1.6 * homes / hosts, 40.0, 80.0), ("base", 1.0, 1.0, 0.0, 0.0)
    bids = Bids.from_rows([Row(agent, *(unit if each else base)) for agent, each in enumerate(is_generator)])
    fleet = make_fleet(is_generator, host, 30.0, 300.0, min_share=0.5)
    return Cluster(Setup(fleet, lambda _: bids, timetable, wrap=sending_through(BAD, send)), 0)


@pytest.mark.slow
@pytest.mark.parametrize("claim", ["one behind", "just behind the new host"])
def test_a_host_that_keeps_claiming_a_restart_is_named_and_a_wiped_host_catches_up(claim):
    wiped, claimed, records = Peer("host", 2), [], 200

    def send(world, peer, message):
        if isinstance(message, m.Hello) and cluster.interval >= records:
            place = cluster.interval - 1
            if claim == "just behind the new host" and (process := cluster.network.processes.get(wiped)):
                place = max(1, process.node.device.next_interval - BATCH + 1)
            standing = replace(message.standing, next_interval=place)
            message = replace(message, standing=standing, head_hash=cluster.ledger.records[place - 1].hash)
        if isinstance(message, m.Acted):
            claimed[:] = [replace(message, life=0)]
        world.send([peer], message)

    def nag():
        cluster.network.processes[BAD].send([LEADER], claimed[0])
        cluster.network.after(0.02, nag)

    cluster = cluster_with(send, 120, 4, timetable=Timetable(10.0, EPOCH + 30 - 10.0 * records, 9.0, None))
    cluster.network.run_until(lambda: cluster.interval > records, 100)
    nag()
    play_until(cluster, cluster.network.now + 2)
    cluster.kill(wiped, down_s=0.1)
    cluster.disks[wiped].become({})
    first = cluster.interval
    cluster.network.run_until(lambda: cluster.interval == first + 2, 200)
    assert [(why, out - {BAD.number}) for why, out in outcomes(cluster)[first:]] == [("fresh", set())] * 2
    assert named(cluster) == {BAD.number: "keeps_restarting"}
