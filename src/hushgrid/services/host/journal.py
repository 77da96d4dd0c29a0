"""A host's disk: for each interval its bids, its passes, the record, setpoints and own prices.
While a record is overdue, it also has what the devices hold meanwhile.

A save takes one fsync, because the market waits for it and a home's disk may need seconds for each. A new
file would take two: one for its contents and one for its name. So empty files, the *drafts*, are made ahead
of time. A save fills the next draft, syncs it, and links it under each entry's name. A power loss may undo
those links, and `prepare` makes them again.
"""

import errno
import os
import shutil
import tempfile
import time
from collections import deque
from collections.abc import Sequence
from contextlib import suppress
from functools import cache
from itertools import accumulate
from pathlib import Path
from typing import Literal, Protocol, get_args

import msgspec

from hushgrid.protocol.record import Record, parse_record
from hushgrid.services.host.journal_entry import Damaged, unwrap, wrap
from hushgrid.system.files import sync

Kind = Literal["bids", "passes", "record", "setpoints", "prices", "holds"]
Entry = tuple[Kind, int, bytes]
SET_ASIDE_FOLDER = "set-aside"
_ANY_NAME = "the file"  # it holds its entries' own names
_DRAFTS = 64
_DRAFTS_FOR_AN_INTERVAL = 16
_MOST_BYTES_IN_A_RUN = 4_000_000  # since a load reads the whole file
_UNREADABLE = (errno.EIO, errno.EISDIR, errno.EBADMSG)


def record_in(entry: bytes) -> Record:
    """Parses an entry of the kind "record". Raises `BadRecord`.

    Up to version 5 a record was saved together with its signer and a signature, which are no longer needed.
    """
    with suppress(msgspec.DecodeError):
        entry, _, _ = msgspec.msgpack.decode(entry, type=tuple[bytes, int, bytes])
    return parse_record(entry)


class Journal(Protocol):
    def prepare(self) -> None:
        """Slow work that would hold up a save. The owner calls it before it reads, and between intervals.

        Raises `OSError` only if a save can't be restored: what is read would then be an older state.
        """

    def save(self, kind: Kind, interval: int, data: bytes, bids: bytes | None = None) -> None:
        """Durably and atomically replace an entry. Raises `OSError` if the disk can't.

        With `bids`, the interval's bids are replaced too, and no later than the entry.
        """

    def save_run(self, entries: Sequence[Entry]) -> int:
        """Save the first, and as many of the next as one sync can take. Returns how many in all."""

    def time_a_sync(self) -> float:
        """Returns the seconds that a save would take, by a trial. Raises `OSError` if the disk can't."""

    def load(self, kind: Kind, interval: int) -> bytes | None:
        """Raises `Damaged` unless it is exactly what was saved."""

    def set_aside(self, kind: Kind, interval: int) -> None:
        """Take an entry out of the journal, but keep it for whoever looks into the damage."""

    def intervals(self, kind: Kind) -> list[int]:
        """Ascending."""


class FileJournal:
    """A file a save, readable only by its owner. Keeps the newest `keep` entries of each kind, or all."""

    def __init__(self, folder: Path, keep: int | None) -> None:
        self._folder, self._keep = folder, keep
        self._drafts = folder / "drafts"
        self._empty: deque[Path] | None = None
        """The drafts still to be used, once the others have been looked at."""

    def prepare(self) -> None:
        if len(self._empty_drafts()) < _DRAFTS_FOR_AN_INTERVAL:
            with suppress(OSError):  # the save that lacks a draft tries again, and reports it
                self._renew_drafts()

    def save(self, kind: Kind, interval: int, data: bytes, bids: bytes | None = None) -> None:
        entries: dict[Kind, bytes] = {kind: data} if bids is None else {"bids": bids, kind: data}
        self._write([(each, interval) for each in entries], (interval, entries))

    def save_run(self, entries: Sequence[Entry]) -> int:
        sizes = accumulate(len(data) for *_, data in entries)
        run = entries[: sum(size <= _MOST_BYTES_IN_A_RUN for size in sizes)]
        if len(run) < 2:
            self.save(*entries[0])
            return 1
        by_interval: dict[int, dict[Kind, bytes]] = {}
        for kind, interval, data in run:
            by_interval.setdefault(interval, {})[kind] = data
        self._write([(kind, interval) for kind, interval, _ in run], by_interval)
        return len(run)

    def time_a_sync(self) -> float:
        with tempfile.TemporaryFile(dir=self._folder, buffering=0) as file:
            began_at = time.monotonic()
            file.write(b"\0")
            os.fsync(file.fileno())
            return time.monotonic() - began_at

    def load(self, kind: Kind, interval: int) -> bytes | None:
        name = f"{kind}/{interval}"
        try:
            entries = _read(self._folder / name)
        except FileNotFoundError:
            return None
        except Damaged as error:
            raise Damaged(f"{name} is damaged: {error}") from error
        if (kind, interval) not in entries:
            raise Damaged(f"{name} holds another entry")
        return entries[kind, interval]

    def set_aside(self, kind: Kind, interval: int) -> None:
        self._retire_drafts()  # or its draft would bring it back
        folder = self._folder / SET_ASIDE_FOLDER
        folder.mkdir(mode=0o700, exist_ok=True)
        (self._folder / kind / str(interval)).replace(folder / f"{kind}-{interval}")
        sync(self._folder / kind)

    def intervals(self, kind: Kind) -> list[int]:
        return _numbers_in(self._folder / kind)

    def _write(self, names: list[tuple[Kind, int]], contents: object) -> None:
        empty = self._empty_drafts()
        if not empty or not empty[0].exists():
            self._renew_drafts()
        for kind, interval in dict(names).items():
            self._make_room(kind, interval)
        with empty[0].open("wb") as file:
            file.write(wrap(_ANY_NAME, msgspec.msgpack.encode(contents)))
            file.flush()
            os.fsync(file.fileno())
        draft = empty.popleft()
        for kind, interval in dict.fromkeys(names):
            self._link(draft, kind, interval)

    def _make_room(self, kind: Kind, interval: int) -> None:
        if self._keep is not None:
            others = [old for old in self.intervals(kind) if old != interval]
            for old in others[: max(0, len(others) - max(1, self._keep - 1))]:
                (self._folder / kind / str(old)).unlink()

    def _link(self, draft: Path, kind: Kind, interval: int) -> None:
        link = self._folder / kind / "link"
        link.unlink(missing_ok=True)
        link.hardlink_to(draft)
        link.replace(link.with_name(str(interval)))

    def _empty_drafts(self) -> deque[Path]:
        if self._empty is None:
            drafts = [self._drafts / str(number) for number in _numbers_in(self._drafts)]
            used = max((at + 1 for at, draft in enumerate(drafts) if draft.stat().st_size), default=0)
            if self._drafts.exists():  # an earlier release had fewer folders
                for kind in get_args(Kind):
                    (self._folder / kind).mkdir(mode=0o700, exist_ok=True)
            if drafts:  # their last owner may have died before it synced them
                sync(self._folder)
            self._link_again(drafts[:used])
            self._empty = deque(drafts[used:])
        return self._empty

    def _link_again(self, drafts: list[Path]) -> None:
        """A draft that is not whole was never saved. An entry that is damaged is left to be reported."""
        newest: dict[tuple[Kind, int], tuple[Path, bytes]] = {}
        for draft in drafts:
            with suppress(Damaged):
                newest |= {name: (draft, data) for name, data in _read(draft).items()}
        sync_once = cache(sync)  # a run has dozens of entries
        for (kind, interval), (draft, data) in newest.items():
            with suppress(Damaged):
                if self.load(kind, interval) != data:
                    sync_once(draft)
                    self._link(draft, kind, interval)

    def _retire_drafts(self) -> None:
        """All at once, since an older one that was left behind would undo a later save."""
        self._empty_drafts().clear()
        if self._drafts.exists():
            for kind in get_args(Kind):
                sync(self._folder / kind)
            shutil.rmtree(self._folder / "used", ignore_errors=True)
            self._drafts.replace(self._folder / "used")
            sync(self._folder)

    def _renew_drafts(self) -> None:
        self._retire_drafts()
        new = self._folder / "new"
        self._folder.mkdir(mode=0o700, parents=True, exist_ok=True)
        for folder in (new, *(self._folder / kind for kind in get_args(Kind))):
            folder.mkdir(mode=0o700, exist_ok=True)
        sync(self._folder.parent)
        sync(self._folder)
        for number in range(_DRAFTS):
            (new / str(number)).touch(0o600)
        sync(new)
        new.replace(self._drafts)
        sync(self._folder)
        shutil.rmtree(self._folder / "used", ignore_errors=True)
        self._empty_drafts().extend(self._drafts / str(number) for number in range(_DRAFTS))


def _read(path: Path) -> dict[tuple[Kind, int], bytes]:
    """A file holds the entries of one interval, or a run of them by interval."""
    try:
        data = unwrap(_ANY_NAME, path.read_bytes())
    except OSError as error:
        if error.errno not in _UNREADABLE:
            raise
        raise Damaged(f"the file can't be read ({error.strerror})") from error
    held = msgspec.msgpack.decode(data, type=tuple[int, dict[str, bytes]] | dict[int, dict[str, bytes]])
    run = [held] if isinstance(held, tuple) else held.items()
    kinds: tuple[Kind, ...] = get_args(Kind)  # an earlier release saved grants too, which are ignored
    return {(kind, interval): entries[kind] for interval, entries in run for kind in kinds if kind in entries}


def _numbers_in(folder: Path) -> list[int]:
    try:
        return sorted(int(path.name) for path in folder.iterdir() if path.name.isdigit())
    except FileNotFoundError:
        return []
