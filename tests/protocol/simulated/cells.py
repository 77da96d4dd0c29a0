"""A simulated fleet with its generators in cell 0, and its homes in three cells on two concentrators."""

import numpy as np

from hushgrid.fleet.names import Peer
from hushgrid.market.timetable import Timetable
from hushgrid_testbed.faults.injection import Relay
from hushgrid_testbed.simulator.machines import EPOCH
from tests.protocol.simulated.support import cluster_for
from tests.protocol.support import steady

HOSTS = 24
"""Of homes. Host 0 has the generators."""
PERIOD_S = 30.0
FRESH = "fresh", set()


def cluster_of(
    intervals, homes=HOSTS, concentrators=2, timetable=None, empty_cells=0, min_share=0.25, **setup
):
    market = steady(homes, intervals)
    generators = len(market.roles) - homes
    host = np.concatenate([np.zeros(generators, int), 1 + np.arange(homes) * HOSTS // homes])
    fleet = {
        "host_cell": np.concatenate([[0], 1 + np.arange(HOSTS) % 3]).astype(np.int32),
        "cell_versions": (1,) * (4 + empty_cells),
        "min_share": min_share,
    }
    timetable = timetable or Timetable(PERIOD_S, EPOCH + 5, PERIOD_S - 5, intervals)
    return cluster_for(
        market, host=host, fleet=fleet, timetable=timetable, concentrators=concentrators, **setup
    )


def altering(alter):
    """For `Setup.wrap`: every message is replaced by `alter(receiver, message)`."""

    class Altered(Relay):
        def send(self, peers, message):
            for peer in peers:
                self.world.send([peer], alter(peer, message))

    return lambda _, world, build: build(Altered(world))


def cut_from_hosts(cluster, concentrator, at_s):
    cut_off = Peer("concentrator", concentrator)
    paths = [path for host in cluster.hosts for path in ((host, cut_off), (cut_off, host))]
    cluster.network.after(at_s, lambda: cluster.network.cut(paths, 1e6))
