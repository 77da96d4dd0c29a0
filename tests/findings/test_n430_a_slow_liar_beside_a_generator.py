"""N430: a cell with a generator waited so long for one host that the leader went on without the cell."""

import numpy as np

from hushgrid.fleet.names import Peer
from hushgrid.market.bids import Row
from hushgrid.market.timetable import Timetable
from hushgrid.protocol import messages as m
from hushgrid_testbed.faults.misdeeds import misbehaving
from hushgrid_testbed.scenario.markets import Market
from hushgrid_testbed.simulator.machines import EPOCH
from tests.findings.simulated import outcomes, play_until, sending_through
from tests.protocol.simulated.support import cluster_for

FARM, LIAR, LONE, DEAD = 1, 3, 13, 14


def test_it_costs_the_other_homes_of_its_cell_nothing():
    """The lone home lacks cover, so passes are run again with ever more patience."""

    def six_seconds_late(world, peer, message):
        if isinstance(message, m.Present | m.Report | m.RecoveryReply | m.RepairReply):
            cluster.network.after(6, lambda: world.send([peer], message))
        else:
            world.send([peer], message)

    liar = Peer("host", LIAR)
    slow, lying = sending_through(liar, six_seconds_late), misbehaving(liar, "spoils_every_edge")
    home_host = np.repeat(range(1, 15), [2, *[8] * 6, *[80] * 5, 1, 1])
    rows = [Row(agent, "unit", 0.0, -1000.0, 20.0, 120.0) for agent in range(2)]
    rows += [Row(2 + home, "base", 1.0, 1.0, 0.0, 0.0) for home in range(len(home_host))]
    cluster = cluster_for(
        Market(("generator",) * 2 + ("home",) * len(home_host), [rows]),
        host=np.concatenate([[0, FARM], home_host]),
        fleet={"host_cell": np.repeat(np.arange(4, dtype=np.int32), [1, 7, 5, 2]), "cell_versions": (1,) * 4},
        timetable=Timetable(300.0, EPOCH + 15, 240.0, 1),
        wrap=lambda peer, world, build: slow(peer, world, lambda world: lying(peer, world, build)),
    )
    play_until(cluster, 13)
    cluster.kill(cluster.hosts[DEAD], down_s=1e6)
    cluster.network.run_until(lambda: len(cluster.ledger.records) == 1, 300)
    assert outcomes(cluster) == [("fresh", {LIAR, LONE, DEAD})]
