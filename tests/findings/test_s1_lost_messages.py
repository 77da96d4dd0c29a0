"""S1: one lost message between a host and its leader stranded the host, or cost it the interval."""

import pytest

from hushgrid.fleet.names import Peer
from hushgrid.market.timetable import Timetable
from hushgrid.protocol import messages as m
from hushgrid_testbed.faults.injection import Faults
from hushgrid_testbed.simulator.audit import audit
from hushgrid_testbed.simulator.machines import EPOCH
from tests.findings.simulated import LEADER, outcomes, sending_through, steady
from tests.protocol.simulated.support import cluster_for

HOST = Peer("host", 0)
TO_THE_HOST = ["Summon", "Announce", "RollCall", "RecoveryRequest", "Commit"]
TO_THE_LEADER = ["Hello", "Present", "Report", "RecoveryReply", "Acted"]


@pytest.mark.parametrize("times", [1, 3])
@pytest.mark.parametrize("kind", TO_THE_HOST + TO_THE_LEADER)
def test_a_message_that_is_lost_costs_nobody_its_place(kind, times):
    sender, receiver = (LEADER, HOST) if kind in TO_THE_HOST else (HOST, LEADER)
    lost = []

    def send(world, peer, message):
        if peer == receiver and type(message).__name__ == kind and len(lost) < times:
            lost.append(message)
        else:
            world.send([peer], message)

    faults = Faults(seed=1, loss=0.2)  # so that the recovery has something to ask of every host
    cluster = cluster_for(steady(200, 3), faults=faults, wrap=sending_through(sender, send))
    cluster.run(limit_s=9)
    assert outcomes(cluster) == [("fresh", set())] * 3
    assert audit(cluster) == []
    assert len(lost) == times


def test_a_host_that_loses_the_very_first_record_does_not_start_from_the_second():
    def send(world, peer, message):
        first_record = isinstance(message, m.Commit) and peer == Peer("host", 1) and cluster.interval == 1
        if not first_record:
            world.send([peer], message)

    timetable = Timetable(20.0, EPOCH + 1, 10.0, 3)
    cluster = cluster_for(steady(12, 3), timetable=timetable, wrap=sending_through(LEADER, send))
    cluster.run()
    assert cluster.disks[Peer("host", 1)].read("setpoints", 0)
