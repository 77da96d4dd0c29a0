"""A cell's homes and whoever runs it meet at its first broker, and go back to that only when it is calm."""

from contextlib import closing

import pytest

from hushgrid.fleet.broker_access import beacon_subject
from hushgrid.fleet.names import Peer
from hushgrid.transport import broker_links
from hushgrid.transport.broker_links import BrokerLinks
from tests.transport.support import COORDINATOR, Brokered


@pytest.mark.processes
def test_they_leave_it_when_it_dies_and_go_back_between_gates(tmp_path, monkeypatch):
    monkeypatch.setattr(broker_links, "BEACON_EVERY_S", 0.05)
    monkeypatch.setattr("hushgrid.transport.beacon._GO_BACK_AFTER_S", 0.1)
    with closing(Brokered(tmp_path, hosts=12, agents=12, cell_hosts=5)) as net:
        other, first = (server.address for server in net.servers)
        cell, runner = net.made.directory.fleet.cell(2), net.start(COORDINATOR)
        runner.links.close()
        runner.links = BrokerLinks(net.loop, runner.links.config, runner.membership, runner, cells=[2])
        runner.links.leads = lambda: True
        homes = [net.start(Peer("host", cell.host_numbers[host])) for host in cell.carrying]

        def all_are_at(broker):
            return all(
                end.links._client.up and end.links._client.server == broker for end in (runner, *homes)
            )

        assert {end.links._client.server for end in (runner, *homes)} == {first}
        net.brokers[1].kill()
        net.brokers[1].wait()
        net.until(lambda: all_are_at(other))
        net.brokers[1] = net.start_broker(1)
        net.until(lambda: runner.links._beacons_sent[2] > 40)
        assert all_are_at(other)
        runner.links.is_calm = True
        net.until(lambda: all_are_at(first))
        net.reaches(runner, homes[0])


@pytest.mark.processes
def test_a_home_whose_cell_has_just_been_split_takes_a_beacon_that_comes_before_its_next_tick(tmp_path):
    with closing(Brokered(tmp_path, hosts=12, agents=12, cell_hosts=5)) as net:
        fleet = net.made.directory.fleet
        links, old_cell = net.start(Peer("host", fleet.cell(2).host_numbers[0])).links, len(fleet.cells)
        links._reviewed, links._cells = None, [old_cell]  # its new directory has no roll of that cell
        links.broker_message(beacon_subject(old_cell, "coordinator-0").encode(), b"")
        assert links._cells == [2]
