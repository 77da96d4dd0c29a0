"""The journals of an emulator's homes, in one file that only grows, so that one fsync serves many homes.

A save returns only once its entry is on disk. It waits without a thread: a home's jobs run on a greenlet,
which hands the event loop back meanwhile.
"""

import asyncio
import mmap
import os
import struct
from array import array
from collections import defaultdict
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple, get_args

import google_crc32c
from greenlet import getcurrent, greenlet

from hushgrid.services.host.journal import Entry, Kind
from hushgrid.services.host.journal_entry import unwrap, wrap
from hushgrid.system.files import sync

JOURNALS_FILE = "journals"

_KINDS: tuple[Kind, ...] = get_args(Kind)
_MARK = b"\xf7hg\xf7"
_LABEL = struct.Struct("<4sIBII")  # the mark, home, kind, interval and size
_HEADER_BYTES = _LABEL.size + 4  # with the label's checksum
_SIZE_BITS = 24
_NOTHING = 0
_GATHER_S = 0.005  # each write wakes a thread, which then contends for the interpreter


class Journals:
    """For reading. It sees what the file held at the last `catch_up`."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._file = -1
        self._end = 0
        self._places: defaultdict[tuple[int, Kind], array[int]] = defaultdict(lambda: array("q"))
        """By interval: where the entry starts and its size, in one number."""

    def catch_up(self) -> None:
        """An entry whose header is damaged is stepped over. One that was cut short ends the file."""
        self._open()
        size = os.fstat(self._file).st_size
        if size <= self._end:
            return
        with mmap.mmap(self._file, size, prot=mmap.PROT_READ) as data:
            while 0 <= (at := data.find(_MARK, self._end)) <= size - _HEADER_BYTES:
                header = data[at : at + _HEADER_BYTES]
                if header != _checked(header[: _LABEL.size]):
                    self._end = at + 1
                    continue
                _, home, kind, interval, entry_bytes = _LABEL.unpack_from(header)
                if at + _HEADER_BYTES + entry_bytes > size:
                    return
                self._end = at
                self._note(home, _KINDS[kind], interval, entry_bytes)

    def close(self) -> None:
        if self._file >= 0:
            os.close(self._file)
        self._file = -1

    def load(self, home: int, kind: Kind, interval: int) -> bytes | None:
        """Raises `Damaged` unless it is exactly what was saved."""
        places = self._places[home, kind]
        if not 0 <= interval < len(places) or places[interval] == _NOTHING:
            return None
        start, size = divmod(places[interval], 1 << _SIZE_BITS)
        return unwrap(_name(home, kind, interval), os.pread(self._file, size, start))

    def intervals(self, home: int, kind: Kind) -> list[int]:
        return [interval for interval, place in enumerate(self._places[home, kind]) if place != _NOTHING]

    def set_aside(self, home: int, kind: Kind, interval: int) -> None:
        """It stays in the file, and is set aside again after a restart."""
        self._places[home, kind][interval] = _NOTHING

    def _open(self) -> None:
        """Afresh if the disk was wiped or rolled back."""
        if self._file >= 0:
            found = os.fstat(self._file)
            if found.st_nlink and found.st_size >= self._end:
                return
        self.close()
        self._end = 0
        self._places.clear()
        self._file = os.open(self._path, os.O_RDONLY)

    def _note(self, home: int, kind: Kind, interval: int, size: int) -> None:
        """Of the entry that comes next in the file."""
        places = self._places[home, kind]
        places.extend([_NOTHING] * (interval + 1 - len(places)))
        places[interval] = (self._end + _HEADER_BYTES) << _SIZE_BITS | size
        self._end += _HEADER_BYTES + size


class _Save(NamedTuple):
    home: int
    kind: Kind
    interval: int
    entry: bytes
    waiting: greenlet | None
    """Only the last of a run has it."""


class SharedDisk(Journals):
    """For the emulator itself. Saves that come during one fsync share the next."""

    def __init__(
        self,
        path: Path,
        loop: asyncio.AbstractEventLoop,
        resume: Callable[[greenlet], object] = greenlet.switch,
    ) -> None:
        super().__init__(path)
        self._resume_job = resume
        self._loop = loop
        self._writer = ThreadPoolExecutor(1, "disk")
        self._unsaved: list[_Save] = []
        self._writing = False
        self._file = os.open(path, os.O_RDWR | os.O_CREAT, 0o600)
        sync(path.parent)
        self.catch_up()
        os.ftruncate(self._file, self._end)

    def save(self, home: int, run: Sequence[Entry]) -> None:
        """From a greenlet that the event loop has started."""
        saves = [_Save(home, kind, at, wrap(_name(home, kind, at), data), None) for kind, at, data in run]
        if (size := max(len(save.entry) for save in saves)) >> _SIZE_BITS:
            raise OSError(f"an entry of {size} bytes is too large for a home's journal")
        waiting = getcurrent()
        assert waiting.parent is not None
        self._unsaved += [*saves[:-1], saves[-1]._replace(waiting=waiting)]
        if not self._writing:
            self._writing = True
            self._loop.call_later(_GATHER_S, self._write_unsaved)
        waiting.parent.switch()

    def close(self) -> None:
        self._writer.shutdown()
        super().close()

    def _write_unsaved(self) -> None:
        saves, self._unsaved = self._unsaved, []
        self._writing = bool(saves)
        if saves:
            self._writer.submit(self._write, saves, b"".join(map(_with_header, saves)), self._end)

    def _write(self, saves: list[_Save], data: bytes, at: int) -> None:
        failure = None
        try:
            if os.pwritev(self._file, [data], at, os.RWF_DSYNC) < len(data):
                os.ftruncate(self._file, at)
                failure = OSError("the disk is full")
        except OSError as error:
            failure = error
        self._loop.call_soon_threadsafe(self._resume, saves, failure)

    def _resume(self, saves: list[_Save], failure: OSError | None) -> None:
        for save in saves:
            if not failure:
                self._note(save.home, save.kind, save.interval, len(save.entry))
            if save.waiting is not None and failure:
                save.waiting.throw(failure)
            elif save.waiting is not None:
                self._resume_job(save.waiting)
        self._loop.call_later(_GATHER_S, self._write_unsaved)


class Crashed(BaseException):
    """Ends the job of a home that has crashed."""


class HomeJournal:
    """One home's `Journal`, from one start to the next crash."""

    def __init__(self, disk: SharedDisk, home: int) -> None:
        self._disk = disk
        self._home = home
        self.crashed = False

    def prepare(self) -> None:
        """It has no drafts."""

    def save(self, kind: Kind, interval: int, data: bytes, bids: bytes | None = None) -> None:
        entry = kind, interval, data
        self.save_run([entry] if bids is None else [("bids", interval, bids), entry])

    def save_run(self, entries: Sequence[Entry]) -> int:
        if not self.crashed:
            self._disk.save(self._home, entries)
        if self.crashed:
            raise Crashed
        return len(entries)

    def time_a_sync(self) -> float:
        """It stands for a prompt disk. The shared file's time would be that of all the homes that start."""
        return 0.0

    def load(self, kind: Kind, interval: int) -> bytes | None:
        return self._disk.load(self._home, kind, interval)

    def set_aside(self, kind: Kind, interval: int) -> None:
        self._disk.set_aside(self._home, kind, interval)

    def intervals(self, kind: Kind) -> list[int]:
        return self._disk.intervals(self._home, kind)


def _name(home: int, kind: Kind, interval: int) -> str:
    return f"{home}/{kind}/{interval}"


def _with_header(save: _Save) -> bytes:
    label = _LABEL.pack(_MARK, save.home, _KINDS.index(save.kind), save.interval, len(save.entry))
    return _checked(label) + save.entry


def _checked(label: bytes) -> bytes:
    checksum: int = google_crc32c.value(label)
    return label + checksum.to_bytes(4)
