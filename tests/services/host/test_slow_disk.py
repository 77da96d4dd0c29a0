"""After a long outage, a host with a slow disk catches up with few syncs."""

import os
import shutil

import pytest

from hushgrid.fleet.names import Peer
from hushgrid.market.timetable import Timetable
from hushgrid.services.host import journal as journals
from hushgrid.services.host.journal import FileJournal
from hushgrid.services.host.journal_entry import Damaged
from hushgrid_testbed.simulator import cluster as clusters
from hushgrid_testbed.simulator.machines import EPOCH
from tests.protocol.simulated.support import cluster_for
from tests.protocol.slow_worker import SlowWorker
from tests.protocol.support import LEADER, outcomes, play_until, steady

SLOW = Peer("host", 3)
PERIOD_S = 60.0
RUN = [(kind, n, f"{kind} {n}".encode()) for n in range(5) for kind in ("setpoints", "record")]


@pytest.mark.slow
@pytest.mark.parametrize("away", [LEADER, SLOW])
def test_a_host_with_a_slow_disk_is_soon_back(monkeypatch, tmp_path, away):
    workers, virtual, journal = {}, clusters.VirtualJournal, FileJournal(tmp_path, None)

    def wrap(peer, world, build):
        if peer != SLOW:
            return build(world)
        workers[peer] = SlowWorker(world)
        return build(workers[peer])

    def journal_for(disk, now, *rest):
        return FileJournal(tmp_path, None) if now.__self__.peer == SLOW else virtual(disk, now, *rest)

    def fsync(_):
        workers[SLOW].busy_s += 1.5

    monkeypatch.setattr(clusters, "VirtualJournal", journal_for)
    monkeypatch.setattr(os, "fsync", fsync)
    cluster = cluster_for(steady(12, 106), timetable=Timetable(PERIOD_S, EPOCH + 30, 40.0, 106), wrap=wrap)
    play_until(cluster, 2 * PERIOD_S)
    cluster.kill(away, 100 * PERIOD_S - 25)
    play_until(cluster, 107 * PERIOD_S)

    assert outcomes(cluster)[102:] == [("fresh", set())] * 4
    assert journal.intervals("record") == list(range(106))


def test_a_run_takes_one_sync_and_outlasts_a_power_loss(monkeypatch, tmp_path):
    journal, syncs = FileJournal(tmp_path, None), []
    journal.prepare()
    monkeypatch.setattr(os, "fsync", syncs.append)
    assert (journal.save_run(RUN), len(syncs)) == (len(RUN), 1)

    journal.save("record", 2, b"newer")
    for kind in ("setpoints", "record"):
        shutil.rmtree(tmp_path / kind)
    journal = FileJournal(tmp_path, None)
    journal.prepare()
    expected = {(kind, n): data for kind, n, data in RUN} | {("record", 2): b"newer"}
    assert {name: journal.load(*name) for name in expected} == expected

    (tmp_path / "record/4").replace(tmp_path / "record/5")
    with pytest.raises(Damaged):
        journal.load("record", 5)


@pytest.mark.parametrize("keep", [2, None], ids=["some were pruned", "power was lost"])
def test_a_restart_takes_no_sync_for_each_entry_of_a_run(monkeypatch, tmp_path, keep):
    journal, syncs = FileJournal(tmp_path, keep), []
    journal.save_run(RUN)
    journal.save("record", 5, b"newest")
    if keep is None:
        shutil.rmtree(tmp_path / "setpoints")
    monkeypatch.setattr(os, "fsync", syncs.append)
    journal = FileJournal(tmp_path, keep)
    journal.prepare()

    assert len(syncs) == 2  # the folder and the run
    assert [journal.load(kind, 4) for kind in ("setpoints", "record")] == [b"setpoints 4", b"record 4"]


@pytest.mark.parametrize(("most_bytes", "saved"), [(1, 1), (30, 3)])
def test_a_run_is_cut_short_if_it_is_large(monkeypatch, tmp_path, most_bytes, saved):
    monkeypatch.setattr(journals, "_MOST_BYTES_IN_A_RUN", most_bytes)
    journal = FileJournal(tmp_path, None)
    assert journal.save_run(RUN) == saved
    assert [data for kind, n, data in RUN if journal.load(kind, n)] == [data for *_, data in RUN[:saved]]
