"""A coordinator learns whether a host holds records, though it refuses that host as unlisted."""

from contextlib import closing
from dataclasses import replace

import pytest

from hushgrid.fleet.directory.files import write_directory
from hushgrid.fleet.directory.splitting import publish
from tests.services.host.one_street import Street
from tests.transport.support import COORDINATOR, HOST_2, Brokered, Network, small_fleet


@pytest.mark.processes
@pytest.mark.parametrize("network", [Network, Brokered])
@pytest.mark.parametrize("holds_records", [False, True])
def test_it_does_from_the_handshake(tmp_path, network, holds_records):
    with closing(network(tmp_path)) as net:
        newest = net.made.directory
        listed = {"hosts": newest.hosts[:2], "exchange_keys": newest.exchange_keys[:64]}
        older = publish(replace(newest, fleet=small_fleet(hosts=2), **listed), net.made.authority.key)
        (tmp_path / "older").mkdir()
        write_directory(path := tmp_path / "older/directory.signed", older.signed_index, older.parts.get)
        membership = net.start(COORDINATOR, directory=path).membership
        host = net.start(HOST_2)
        host.membership.holds_records = holds_records
        net.until(
            lambda: (
                host.links.send(COORDINATOR, b"ping")
                or (membership.unlisted_caller, membership.unlisted_holds_records) == (2, holds_records)
            )
        )


def test_a_host_says_so_from_its_first_record_and_after_a_restart(monkeypatch):
    street = Street(monkeypatch)

    def says_so():
        return street.cluster.network.processes[street.host].node.device._membership.holds_records

    street.play_to(0.9)
    assert not says_so()
    street.play_through(0)
    assert says_so()
    street.lose_the_ledger()
    street.cluster.kill(street.host, down_s=0.1)
    street.play_through(1)
    assert says_so()
