"""Only one pass an interval is opened exactly, so a leader that has lost its totals has lost the interval."""

import os
from contextlib import closing

from hushgrid.ledger.sqlite import SqliteLedger
from tests.power_loss import Disk


def test_sealed_totals_beside_an_sqlite_ledger_survive_a_power_cut(tmp_path, monkeypatch):
    disk = Disk(tmp_path)
    with closing(SqliteLedger(disk.root / "ledger.db")) as ledger:
        monkeypatch.setattr(os, "fsync", disk.fsync)
        ledger.post(b"the totals", "sealed_totals")
    left = disk.after_power_loss()
    for descriptor in disk.held_open:
        os.close(descriptor)
    assert (left / "ledger.db.sealed_totals").read_bytes() == b"the totals"
