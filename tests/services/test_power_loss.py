"""The real journal on real files, of which a power loss leaves only what was synced."""

import os
import tempfile
from collections.abc import Iterator
from pathlib import Path

import pytest

from hushgrid.services.host.journal import FileJournal


class Disk:
    """Watches `fsync`. Syncing a file keeps its contents, and syncing a folder keeps the names in it."""

    def __init__(self, folder: Path) -> None:
        self.root = folder / "disk"
        self.root.mkdir()
        self.before_sync = lambda: None
        self._contents: dict[int, bytes] = {}
        self._names: dict[int, dict[str, tuple[int, bool]]] = {}
        self.held_open: list[int] = []
        """So that no later file gets the inode number of a synced one."""

    def fsync(self, descriptor: int) -> None:
        self.before_sync()
        self.held_open.append(os.dup(descriptor))
        path, inode = Path(f"/proc/self/fd/{descriptor}"), os.fstat(descriptor).st_ino
        if path.is_dir():
            self._names[inode] = _names_in(path)
        else:
            self._contents[inode] = path.read_bytes()

    def after_power_loss(self, *, names_got_there_first: bool = False) -> Path:
        """A copy of what is left. A file system may write a new name before the file's contents."""
        names = self._names
        if names_got_there_first:
            folders = [self.root, *filter(Path.is_dir, self.root.rglob("*"))]
            names = {folder.stat().st_ino: _names_in(folder) for folder in folders}

        def restore(folder: int, target: Path) -> None:
            for name, (inode, is_folder) in names.get(folder, {}).items():
                if is_folder:
                    (target / name).mkdir()
                    restore(inode, target / name)
                else:
                    (target / name).write_bytes(self._contents.get(inode, b""))

        copy = Path(tempfile.mkdtemp(dir=self.root.parent))
        restore(self.root.stat().st_ino, copy)
        return copy


def _names_in(folder: Path) -> dict[str, tuple[int, bool]]:
    return {path.name: (path.stat().st_ino, path.is_dir()) for path in folder.iterdir()}


def journal_on(root: Path) -> FileJournal:
    return FileJournal(root / "journal", keep=3)


@pytest.fixture
def disk(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[Disk]:
    disk = Disk(tmp_path)
    monkeypatch.setattr(os, "fsync", disk.fsync)
    yield disk
    for descriptor in disk.held_open:
        os.close(descriptor)


@pytest.mark.parametrize("kind", ["bids", "passes", "record", "setpoints"])
def test_an_entry_outlives_a_power_loss_as_soon_as_it_is_saved(disk, kind):
    journal = journal_on(disk.root)
    for interval in range(5):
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
