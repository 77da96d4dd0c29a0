"""N115: a pass was not run again for a few homes that lack cover, even if they were the same every time."""

import numpy as np

from hushgrid.fleet.graph import draw_edges
from tests.findings.simulated import steady
from tests.protocol.simulated.support import cluster_for


def test_a_home_whose_neighbours_stay_down_is_not_left_out_three_times_running():
    cluster = cluster_for(steady(600, 3), host=np.arange(603) % 150)
    fleet, home = cluster.setup.fleet, 50
    edges = draw_edges(fleet)
    neighbours = np.union1d(edges.src[edges.dst == home], edges.dst[edges.src == home])
    for host in fleet.host[neighbours[fleet.homes[neighbours]]]:
        cluster.kill(cluster.hosts[host], down_s=1000)
    cluster.network.run_until(lambda: cluster.interval == 3, 600)
    later = [(record.status, record.passes, home in record.left_out) for record in cluster.ledger.records[1:]]
    assert later == [("fresh", 2, False)] * 2
