"""N115: a pass was not run again for a few homes that lack cover, even if they were the same every time."""

import numpy as np

from hushgrid.fleet.graph import draw_edges
from hushgrid.protocol.coordinator.tuning import Tuning
from tests.findings.simulated import once_at, steady
from tests.protocol.simulated.support import cluster_for


def without_its_neighbours(intervals, slow_in=None):
    cluster = cluster_for(steady(600, intervals), host=np.arange(603) % 150)
    fleet, home = cluster.setup.fleet, 50
    edges = draw_edges(fleet)
    neighbours = np.union1d(edges.src[edges.dst == home], edges.dst[edges.src == home])
    for host in fleet.host[neighbours[fleet.homes[neighbours]]]:
        cluster.kill(cluster.hosts[host], down_s=1000)
    if slow_in is not None:  # half of the hosts stall through that interval's first pass
        stalled = [
            peer
            for peer in cluster.hosts[::2]
            if peer in cluster.network.processes and peer.number != fleet.host[home]
        ]
        once_at(
            cluster,
            "sending Announce",
            slow_in,
            lambda: [cluster.network.processes[peer].pause(6.0) for peer in stalled],
        )
    cluster.network.run_until(lambda: cluster.interval == intervals, 600)
    return cluster, home


def test_a_home_whose_neighbours_stay_down_is_not_left_out_three_times_running():
    cluster, home = without_its_neighbours(3)
    later = [(record.status, record.passes, home in record.left_out) for record in cluster.ledger.records[1:]]
    assert later == [("fresh", 2, False)] * 2


def test_nor_once_which_is_too_much_if_under_200_homes_stay_healthy():
    cluster, home = without_its_neighbours(1)
    assert home not in cluster.ledger.records[0].left_out


def test_homes_that_lack_cover_in_many_cells_cost_one_pass_between_them():
    """N180. Each cell has two homes, of which one is down, and the cells begin one after another."""
    market, cells = steady(2600, 3), 4
    host = np.arange(len(market.roles)) % 2
    host[-2 * cells :] = 2 + np.arange(2 * cells)
    fleet = {"host_cell": np.arange(2 + 2 * cells, dtype=np.int32) // 2, "cell_versions": (1,) * (cells + 1)}
    cluster = cluster_for(market, host=host, fleet=fleet, tuning=Tuning(spread_s=4.0))
    for down in cluster.hosts[2::2]:
        cluster.kill(down, down_s=1000)
    cluster.network.run_until(lambda: cluster.interval == 3, 600)
    assert [(record.status, record.passes) for record in cluster.ledger.records[1:]] == [("fresh", 2)] * 2


def test_nor_if_the_pass_has_just_been_repeated_for_a_slow_host():
    cluster, home = without_its_neighbours(2, slow_in=1)
    later = [(record.status, home in record.left_out) for record in cluster.ledger.records[1:]]
    assert later == [("fresh", False)] and cluster.ledger.records[1].passes > 2
