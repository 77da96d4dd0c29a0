"""The real journal on real files, of which a power loss leaves only what was synced."""

import errno
import os
import random
from contextlib import nullcontext
from pathlib import Path
from unittest import mock

import pytest

from hushgrid.services.host import journal as journal_module
from hushgrid.services.host.journal import FileJournal


class _Crash(Exception):
    """Of the process alone: what it wrote stays in the cache."""


def journal_on(root: Path) -> FileJournal:
    journal = FileJournal(root / "journal", keep=3)
    with mock.patch.object(os, "fsync") if root.name != "disk" else nullcontext():  # copies are not watched
        journal.prepare()
    return journal


@pytest.mark.parametrize("kind", ["bids", "passes", "record", "setpoints"])
def test_an_entry_outlives_a_power_loss_as_soon_as_it_is_saved(disk, kind):
    journal = journal_on(disk.root)
    for interval in range(40):  # more than there are drafts
        for data in (b"first", b"second"):
            journal.save(kind, interval, data)
            assert journal_on(disk.after_power_loss()).load(kind, interval) == data


def test_a_power_loss_while_saving_leaves_the_old_entry_or_the_new(disk):
    journal = journal_on(disk.root)
    journal.save("passes", 0, b"old")
    copies = []
    disk.before_sync = lambda: copies.append(disk.after_power_loss(names_got_there_first=True))
    journal.save("passes", 0, b"new")
    assert copies
    assert {journal_on(copy).load("passes", 0) for copy in copies} <= {b"old", b"new"}


def test_bids_and_the_note_of_a_pass_share_one_sync(disk):
    journal, syncs = journal_on(disk.root), []
    for interval in range(40):
        syncs.clear()
        disk.before_sync = lambda: syncs.append(None)
        journal.save("passes", interval, b"one", bids=b"bids")
        journal.save("passes", interval, b"one, two")
        assert len(syncs) == 2
        found = journal_on(disk.after_power_loss())
        assert [found.load(kind, interval) for kind in ("bids", "passes")] == [b"bids", b"one, two"]
        journal.prepare()


@pytest.mark.parametrize("names_first", [False, True])
def test_a_power_loss_while_new_drafts_are_made_undoes_no_save(disk, names_first):
    journal, saved = journal_on(disk.root), [None]

    def check() -> None:
        found = journal_on(disk.after_power_loss(names_got_there_first=names_first))
        assert found.load("passes", 0) in saved[-2:]

    for number in range(70):
        saved.append(b"%d" % number)
        disk.before_sync = check if number > 60 else lambda: None
        journal.save("passes", 0, saved[-1])
        saved.append(saved[-1])
    check()


def test_an_entry_that_was_set_aside_does_not_come_back_from_its_draft(disk):
    journal = journal_on(disk.root)
    journal.save("bids", 0, b"read by a wrong clock")
    journal.set_aside("bids", 0)
    assert journal_on(disk.root).load("bids", 0) is None


@pytest.mark.parametrize("seed", range(20))
def test_whatever_returned_outlives_any_crashes_and_a_power_loss_at_any_sync(disk, seed, monkeypatch):
    monkeypatch.setattr(journal_module, "_DRAFTS", 4)
    monkeypatch.setattr(journal_module, "_DRAFTS_FOR_AN_INTERVAL", 2)
    draw = random.Random(seed)
    possible = {(kind, interval): {None} for kind in ("bids", "passes") for interval in (0, 1)}

    def lose_power_or_crash() -> None:
        found = journal_on(disk.after_power_loss(names_got_there_first=draw.random() < 0.5, draw=draw))
        assert [entry for entry in possible if found.load(*entry) not in possible[entry]] == []
        if draw.random() < 0.05:
            raise _Crash

    journal, disk.before_sync = None, lose_power_or_crash
    for step in range(40):
        interval, data, move = draw.randrange(2), b"%d" % step, draw.choice(["pass", "pass", "bids", "aside"])
        changes = {("bids", interval): None if move == "aside" else data}
        if move == "pass":
            changes["passes", interval] = data
        try:
            journal = journal or journal_on(disk.root)
            if move == "aside" and journal.load("bids", interval) is None:
                continue
            possible |= {entry: possible[entry] | {new} for entry, new in changes.items()}
            if move == "aside":
                journal.set_aside("bids", interval)
            else:
                journal.save("passes" if move == "pass" else "bids", interval, data, bids=data)
            possible |= {entry: {new} for entry, new in changes.items()}
            lose_power_or_crash()
            if draw.random() < 0.3:
                journal.prepare()
        except _Crash:
            journal = None


def test_a_journal_that_cant_restore_a_save_says_so_and_one_that_only_lacks_drafts_does_not(disk):
    journal_on(disk.root).save("record", 0, b"acted on")
    copy, full = disk.after_power_loss(), OSError(errno.ENOSPC, "No space left on device")
    with mock.patch.object(Path, "hardlink_to", side_effect=full), pytest.raises(OSError, match="No space"):
        journal_on(copy)
    with mock.patch.object(Path, "touch", side_effect=full):
        assert journal_on(copy / "new").intervals("record") == []
