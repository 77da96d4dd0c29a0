"""A standby makes its sessions with a cell's hosts between gates, so that it can take the cell at once."""

from contextlib import closing
from types import SimpleNamespace

import pytest

from hushgrid.fleet.names import Peer
from hushgrid.transport.pairs import Pairs
from hushgrid.transport.standby import Standby
from tests.transport.support import Brokered

ME = Peer("concentrator", 0)
FLEET = SimpleNamespace(cell_concentrators=[(), (0, 1), (1, 0), (2, 0), (1, 2)])


def test_it_takes_on_one_more_of_its_cells_each_time_that_it_falls_idle_and_seldom_knocks_again():
    standby, due = Standby(ME), []
    for now in range(0, 1500, 100):
        due.append(standby.review(FLEET, [1], now % 300 > 0, now))
    assert due == [None, 2, None, None, 3, *[None] * 5, 2, None, None, 3, None]
    assert standby.cells == [2, 3]


def test_it_keeps_the_hosts_of_a_cell_that_leaves_only_if_the_index_names_it():
    standby = Standby(ME)
    standby.review(FLEET, [1, 2, 4], False, 0.0)
    standby.review(FLEET, [1], False, 1.0)
    assert standby.cells == [2]


def test_a_coordinator_stands_by_for_nothing():
    standby = Standby(Peer("coordinator", 0))
    assert standby.review(FLEET, [0], True, 0.0) is None and not standby.cells


@pytest.mark.processes
def test_its_node_hears_of_the_hosts_only_while_it_runs_their_cell_and_needs_no_handshake(tmp_path):
    with closing(Brokered(tmp_path, hosts=12, agents=12, cell_hosts=5, concentrators=2)) as net:
        cell, server = net.made.directory.fleet.cell(1), net.start(ME)
        config = server.links.config
        server.links.close()
        server.links = pairs = Pairs(net.loop, config, server.membership, server)
        pairs.leads = lambda: True
        peers = sorted(Peer("host", cell.host_numbers[host]) for host in cell.carrying)
        homes = [net.start(peer) for peer in peers]
        pairs.serve([], idle_until=1.0)
        net.until(lambda: sorted(pairs._pair_of) == peers)
        assert server.events == [] and not any(home.links.reach().hears_the_market for home in homes)

        pairs.serve([1])
        assert sorted(server.events) == [("up", peer) for peer in peers]
        net.until(lambda: all(home.links.reach().hears_the_market for home in homes))
        server.events.clear()
        pairs.serve([])
        assert sorted(server.events) == [("down", peer) for peer in peers]
        pairs.serve([1])
        net.reaches(server, homes[0])
        assert all(home.events == [("up", ME)] for home in homes)
