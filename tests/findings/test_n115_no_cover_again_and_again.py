"""N115: a pass was not run again for a few homes that lack cover, even if they were the same every time."""

import numpy as np
import pytest

from hushgrid.fleet.graph import draw_edges
from tests.findings.simulated import steady
from tests.protocol.simulated.support import cluster_for


def without_its_neighbours(intervals):
    cluster = cluster_for(steady(600, intervals), host=np.arange(603) % 150)
    fleet, home = cluster.setup.fleet, 50
    edges = draw_edges(fleet)
    neighbours = np.union1d(edges.src[edges.dst == home], edges.dst[edges.src == home])
    for host in fleet.host[neighbours[fleet.homes[neighbours]]]:
        cluster.kill(cluster.hosts[host], down_s=1000)
    cluster.network.run_until(lambda: cluster.interval == intervals, 600)
    return cluster, home


def test_a_home_whose_neighbours_stay_down_is_not_left_out_three_times_running():
    cluster, home = without_its_neighbours(3)
    later = [(record.status, record.passes, home in record.left_out) for record in cluster.ledger.records[1:]]
    assert later == [("fresh", 2, False)] * 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="N115: one home in 500 may sit out once")
def test_nor_once_which_is_too_much_if_under_200_homes_stay_healthy():
    cluster, home = without_its_neighbours(1)
    assert home not in cluster.ledger.records[0].left_out
