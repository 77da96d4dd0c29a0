"""The contract of `store.Ledger`, for both kinds."""

import os
import subprocess
import sys
from contextlib import closing

import msgspec
import pytest

from hushgrid.ledger.location import LedgerFile, open_ledger, open_reader
from hushgrid.ledger.sqlite import SqliteLedger
from hushgrid.protocol.ledger import Conflict
from hushgrid.protocol.record import BadRecord
from hushgrid.system.config import write_table
from tests.ledger.support import chain, commit, contents, eventually, fill
from tests.power_loss import Disk

_LEADER = """
import sys, time, pathlib
from hushgrid.ledger.location import LedgerFile, open_ledger
from hushgrid.transport.config import load_table
from tests.ledger.support import chain, commit
ledger = open_ledger(load_table(pathlib.Path(sys.argv[1]), LedgerFile).ledger, 0)
for record in chain(2000):
    commit(ledger, record)
    print(record.interval, flush=True)
"""


def test_records_come_back_in_order_and_in_any_slice(config):
    records = chain(70)
    with closing(open_ledger(config, 0)) as ledger:
        assert (ledger.head(), ledger.read(0, 10)) == (None, [])
    fill(config, records)
    with closing(open_reader(config)) as reader:
        assert reader.head() == records[-1]
        assert reader.read(0, 10**30) == records
        assert reader.read(3, 65) == records[3:68]
        assert reader.read(69, 5) == records[69:]
        assert reader.read(70, 5) == reader.read(10**30, 5) == reader.read(0, 0) == []


def test_only_the_next_record_is_accepted(config):
    records, other = chain(4), chain(3, price=99.0)
    with closing(open_ledger(config, 0)) as ledger:
        eventually(ledger.lead)
        with pytest.raises(Conflict):
            ledger.append(records[1])
        commit(ledger, records[0])
        commit(ledger, records[1])
        skips = msgspec.structs.replace(records[2], interval=3)
        for wrong in (records[0], records[3], skips, *other):
            with pytest.raises(Conflict):
                ledger.append(wrong)
        with pytest.raises(BadRecord):
            ledger.append(msgspec.structs.replace(records[2], homes_kw=0))
        commit(ledger, records[1])  # a retry of the head
    assert contents(config) == records[:2]


def test_one_leads_until_it_leaves(config):
    records = chain(2)
    with closing(open_ledger(config, 1)) as second:
        with closing(open_ledger(config, 0)) as first:
            commit(first, records[0])
            assert not second.lead()
            with pytest.raises(Conflict):
                second.append(records[1])
            assert second.head() == records[0]
        commit(second, records[1])
    assert contents(config) == records


def test_any_coordinator_reads_the_last_notice_that_any_posted(config):
    with closing(open_ledger(config, 0)) as leader, closing(open_ledger(config, 1)) as follower:
        eventually(leader.lead)
        assert follower.notice() == b""
        for writer, reader, notice in ((leader, follower, b"first"), (follower, leader, b"second")):
            eventually(lambda: writer.post(notice) or reader.notice() == notice)  # noqa: B023
        assert leader.lead()
    assert contents(config) == []


@pytest.mark.processes
def test_a_killed_leader_is_replaced_and_what_it_confirmed_is_there(config, tmp_path, pytestconfig):
    write_table(tmp_path / "ledger.toml", LedgerFile(config))
    command = [sys.executable, "-c", _LEADER, tmp_path / "ledger.toml"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, cwd=pytestconfig.rootpath) as leader:
        for _ in range(20):
            assert leader.stdout.readline()
        leader.kill()
        confirmed = 20 + len(leader.stdout.readlines())
    with closing(open_ledger(config, 1)) as successor:
        eventually(successor.lead)
        kept = contents(config)
        assert kept == chain(len(kept)) and len(kept) - confirmed in (0, 1)
        commit(successor, chain(1, kept[-1])[0])


def test_the_sealed_rows_of_200_generators_on_the_whole_grid_reach_a_successor(config):
    """That is twice what etcd takes in one request by default."""
    sealed_totals = bytes(range(256)) * (200 * 1924 * 8 // 256)
    with closing(open_ledger(config, 0)) as leader, closing(open_ledger(config, 1)) as successor:
        eventually(leader.lead)
        eventually(
            lambda: (
                leader.post(sealed_totals, "sealed_totals")
                or successor.notice("sealed_totals") == sealed_totals
            )
        )


def test_sealed_totals_beside_an_sqlite_ledger_survive_a_power_cut(tmp_path, monkeypatch):
    disk = Disk(tmp_path)
    with closing(SqliteLedger(disk.root / "ledger.db")) as ledger:
        assert ledger.lead()
        monkeypatch.setattr(os, "fsync", disk.fsync)
        ledger.post(b"the totals", "sealed_totals")
    left = disk.after_power_loss()
    for descriptor in disk.held_open:
        os.close(descriptor)
    assert (left / "ledger.db.sealed_totals").read_bytes() == b"the totals"
