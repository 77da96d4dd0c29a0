"""A concentrator whose clock jumped began a new life, and the pass went on without its cells (N541)."""

import numpy as np

from hushgrid.market.timetable import Timetable
from hushgrid_testbed.simulator.cluster import Cluster, Setup, make_fleet
from tests.findings.simulated import outcomes
from tests.findings.test_l1_false_power import AGENTS, BIDS, GENERATORS, LIMITS


def test_its_homes_are_in_the_record():
    """Each of three concentrators runs a cell."""
    cell = np.where(AGENTS < GENERATORS, 0, 1 + AGENTS % 3).astype(np.int32)
    cells = {"host_cell": cell, "cell_versions": (1,) * 4}
    fleet = make_fleet(AGENTS < GENERATORS, AGENTS, *LIMITS, min_share=0.5, **cells)
    cluster = Cluster(Setup(fleet, lambda _: BIDS, Timetable(None, intervals=1), concentrators=3), 0)

    def jump(peer, moment):
        if (peer.role, moment) == ("concentrator", "sending RollCall"):
            cluster.on_moment = lambda *_: None
            cluster.clock_offsets_s[peer] = 30.0
            cluster.network.processes[peer].pause(0.1)  # so that it looks at its clock

    cluster.on_moment = jump
    cluster.run()
    assert outcomes(cluster) == [("fresh", set())]
