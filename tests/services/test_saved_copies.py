"""The copies that hosts leave with their cell outlast its process."""

from contextlib import closing

import pytest

from hushgrid.protocol.cell.copies import Copies
from hushgrid.services.saved_copies import COPIES_FILE, SavedCopies
from tests.protocol.support import LEADER
from tests.services.host.one_street import HOME, Street, gate_s, restart_with


def test_a_home_that_loses_its_disk_as_the_leader_restarts_keeps_its_setpoints(monkeypatch, tmp_path):
    street = Street(monkeypatch)

    def on_the_leaders_disk() -> SavedCopies:
        return SavedCopies(street.cluster.network.processes[LEADER].node.node.concentrator.copies, tmp_path)

    street.play_to(gate_s(1) + 5)
    told_kw = street.told_kw(HOME)
    with closing(on_the_leaders_disk()) as saved:
        saved.save()
    street.cluster.kill(LEADER, down_s=0.1)
    street.cluster.network.after(0.1, lambda: on_the_leaders_disk().close())
    before = restart_with(street, {})
    street.play_through(1)
    assert len(street.acts) > before
    assert told_kw and (street.told_kw(HOME), street.stale_for(HOME)) == (told_kw, {0})


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the copy is on one machine")
def test_so_does_one_whose_cell_has_moved_to_another_machine(monkeypatch):
    street = Street(monkeypatch)
    street.play_to(gate_s(1) + 5)
    told_kw = street.told_kw(HOME)
    street.cluster.kill(LEADER, down_s=0.1)
    restart_with(street, {})
    street.play_through(1)
    assert street.told_kw(HOME) == told_kw


@pytest.mark.parametrize("damaged", [b"", b"\x81\x01", b"\x81\xa1\xff\x01"])
def test_a_damaged_file_stops_no_node(tmp_path, damaged):
    (tmp_path / COPIES_FILE).write_bytes(damaged)
    SavedCopies(copies := Copies(), tmp_path).close()
    assert copies.by_host == {}
