import os
import time

from hushgrid.services.host.journal import FileJournal


def test_a_bounded_journal_keeps_the_newest(tmp_path):
    journal = FileJournal(tmp_path / "journal", keep=3)
    for interval in range(12):
        journal.save("bids", interval, b"%d" % interval)
    journal.save("bids", 11, b"again")
    reopened = FileJournal(tmp_path / "journal", keep=3)
    assert reopened.intervals("bids") == [9, 10, 11]
    assert [reopened.load("bids", interval) for interval in (8, 9, 11)] == [None, b"9", b"again"]


def test_a_half_written_entry_is_not_seen(tmp_path):
    journal = FileJournal(tmp_path, keep=None)
    journal.save("record", 0, b"whole")
    journal.save("record", 1, b"half")
    (tmp_path / "record" / "1").unlink()
    draft = tmp_path / "drafts" / "1"
    draft.write_bytes(draft.read_bytes()[:-2])
    journal = FileJournal(tmp_path, keep=None)
    journal.prepare()
    assert journal.intervals("record") == [0]
    assert journal.load("record", 0) == b"whole"


def test_a_journal_from_before_holds_were_kept_takes_one(tmp_path):
    FileJournal(tmp_path, keep=None).save("record", 0, b"old")
    (tmp_path / "holds").rmdir()
    journal = FileJournal(tmp_path, keep=None)
    for interval in range(70):  # more than its drafts
        journal.save("holds", interval, b"new")
    assert (journal.load("record", 0), journal.load("holds", 0)) == (b"old", b"new")


def test_a_trial_of_the_disk_times_one_sync_and_leaves_no_file(tmp_path, monkeypatch):
    journal, syncs = FileJournal(tmp_path, keep=None), []
    journal.prepare()
    before = {*tmp_path.rglob("*")}
    monkeypatch.setattr(os, "fsync", lambda _: syncs.append(time.sleep(0.05)))
    assert journal.time_a_sync() >= 0.05
    assert len(syncs) == 1 and {*tmp_path.rglob("*")} == before
