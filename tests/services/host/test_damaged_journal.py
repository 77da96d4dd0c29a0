"""A host believes nothing in its journal that is damaged."""

import struct
from unittest import mock

import msgspec
import numpy as np
import pytest

from hushgrid.market.timetable import Timetable
from hushgrid.services.host.journal import FileJournal
from hushgrid_testbed.simulator.audit import audit
from hushgrid_testbed.simulator.machines import EPOCH
from tests.protocol.simulated.support import cluster_for
from tests.protocol.support import health, once_at, outcomes, play_until, steady
from tests.services.host.support import worker_of


def flipped(data: bytes, at: int, bit: int = 0) -> bytes:
    return data[:at] + bytes([data[at] ^ 1 << bit]) + data[at + 1 :]


def damage(cluster, key, spoil) -> None:
    host, disk = cluster.hosts[0], cluster.disks[cluster.hosts[0]]
    cluster.kill(host, down_s=0.5)
    disk.become(disk.entries | {key: spoil(disk.entries[key])})
    agents = cluster.setup.fleet.agents_of(0).tolist()
    cluster.notes.append({"interval": key[1], "kind": "disk_rollback", "agents": agents})


def test_a_flipped_bit_in_the_saved_bids_gives_no_setpoint_rather_than_a_wrong_one():
    market = steady(10, 2)
    cluster = cluster_for(market, timetable=Timetable(20.0, EPOCH + 1, 10.0, 2))
    bids = market.bids(0)
    least_kw = struct.pack("<d", bids.p_min_kw[bids.agent == 0][0])

    def halve_or_double(entry: bytes) -> bytes:
        return flipped(entry, entry.index(least_kw) + 6, bit=4)

    once_at(cluster, "before appending", 0, lambda: damage(cluster, ("bids", 0), halve_or_double))
    cluster.run()
    assert audit(cluster) == []
    first, second = (act.setpoints for act in cluster.acts if act.host == 0)
    assert (first.interval, first.agent.tolist(), second.interval) == (0, [0], 1)
    assert first.setpoint_kw[0] == pytest.approx(cluster.ledger.records[0].generators[0], abs=1e-6)
    assert set(second.agent.tolist()) == set(cluster.setup.fleet.agents_of(0).tolist())


@pytest.mark.parametrize("kind", ["passes", "record", "setpoints"])
@pytest.mark.parametrize(
    "spoil", [lambda e: e[: len(e) // 2], lambda e: flipped(e, len(e) - 80)], ids=["cut", "flip"]
)
def test_a_damaged_entry_is_set_aside_and_reported_and_the_host_catches_up(kind, spoil):
    cluster = cluster_for(steady(10, 3), timetable=Timetable(20.0, EPOCH + 1, 10.0, 3))
    play_until(cluster, 25)
    damage(cluster, (kind, 1), spoil)
    cluster.run(limit_s=100)
    assert outcomes(cluster) == [("fresh", set())] * 3
    assert audit(cluster) == []
    assert [getattr(host, "damaged", None) for host in health(cluster).hosts] == [1, 0, 0, 0]


def test_no_flipped_bit_or_lost_end_of_a_real_file_is_believed(tmp_path):
    journal, path = FileJournal(tmp_path, None), tmp_path / "bids" / "7"
    journal.save("bids", 7, b"the bids")
    whole = path.read_bytes()
    flips = [flipped(whole, at, bit) for at in range(len(whole)) for bit in range(8)]
    for spoiled in flips + [whole[:at] for at in range(len(whole))]:
        path.write_bytes(spoiled)
        with pytest.raises(Exception, match="bids/7"):
            journal.load("bids", 7)


def test_devices_whose_newest_setpoints_are_lost_do_not_go_back_to_older_ones():
    cluster = cluster_for(steady(10, 4), timetable=Timetable(20.0, EPOCH + 1, 10.0, 4))
    play_until(cluster, 25)
    cluster.ledger.down_until = 100
    cluster.kill(cluster.coordinators[0], down_s=0.1)  # and with it the cell's copy
    for kind in ("bids", "setpoints"):
        damage(cluster, (kind, 1), lambda entry: entry[:9])
    play_until(cluster, 60)
    held = [act.setpoints for act in cluster.acts if act.host == 0][-1]
    assert held.expired[held.agent != 0].all()
    assert held.stale_for[held.agent == 0].tolist() == [held.interval - 1]  # the generator's line in record 1
    assert held.setpoint_kw[0] == pytest.approx(cluster.ledger.records[1].generators[0], abs=1e-6)


def test_a_damaged_pass_is_reported_although_a_newer_one_comes_back_from_its_draft(tmp_path, caplog):
    """The host is killed in the sync of its next save, which has no name in the journal until it restarts."""
    journal, no_passes = FileJournal(tmp_path, None), msgspec.msgpack.encode([])
    journal.save("passes", 4, no_passes)
    with mock.patch.object(FileJournal, "_link"):
        journal.save("passes", 5, no_passes)
    assert journal.intervals("passes") == [4]
    (tmp_path / "passes/4").write_bytes(flipped((tmp_path / "passes/4").read_bytes(), 30))

    _, store = worker_of(FileJournal(tmp_path, None), mock.Mock(), mock.Mock())
    store.recover(np.empty(0, np.int32), Timetable())
    assert "passes/4 is damaged" in caplog.text
    assert journal.intervals("passes") == [5]
