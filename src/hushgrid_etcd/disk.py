"""A member's data folder: one etcd data directory for each life, `life-1`, `life-2` and so on.

Until the present life is verified, the oldest is kept, which was verified last. So is the most complete,
unless the other members are known to hold all that it does. A life that was found damaged
is renamed `damaged-life-N-TIME`, and only an operator deletes that.
"""

import errno
import fcntl
import os
import shutil
import time
import zlib
from dataclasses import dataclass
from pathlib import Path

import msgspec

from hushgrid.system.errors import BadInput
from hushgrid.system.files import replace_file, sync
from hushgrid_etcd.raft_log import BAD_SECTOR, RaftLog, read_log
from hushgrid_etcd.replica import Heads

_LOCK_WAIT_S = 10.0
_HEADS_FILE = "verified-heads"
_CHECKSUM_BYTES = 4


@dataclass(frozen=True)
class Life:
    folder: Path
    log: RaftLog


class Disk:
    def __init__(self, folder: Path) -> None:
        self._folder = folder

    def lock(self) -> int:
        """A descriptor for etcd to inherit, so that no supervisor reads a log that is still being written."""
        try:
            self._folder.mkdir(parents=True, exist_ok=True)
            descriptor = os.open(self._folder, os.O_RDONLY)
        except OSError as error:
            raise BadInput(f"`data_dir` {self._folder}: {error.strerror}") from error
        deadline = time.monotonic() + _LOCK_WAIT_S
        while time.monotonic() < deadline:
            try:
                fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                time.sleep(0.05)
            else:
                return descriptor
        raise BadInput(f"`data_dir` {self._folder} is in use: is this member already running?")

    def most_complete(self) -> Life | None:
        lives = [Life(folder, read_log(folder)) for folder in self._lives()]
        written = [life for life in lives if life.log.last > (0, 0) or life.log.damaged]
        return max(written, key=lambda life: life.log.last, default=None)

    def heads(self) -> Heads:
        """The newest records that have been verified here. A note that is itself damaged tells nothing."""
        heads: Heads = {}
        for file in (folder / _HEADS_FILE for folder in self._lives()):
            content = _read_note(file)
            note = content[_CHECKSUM_BYTES:]
            if note and content == _with_checksum(note):
                heads |= msgspec.json.decode(note, type=Heads)
        return heads

    def note_heads(self, life: Path, heads: Heads) -> None:
        replace_file(life / _HEADS_FILE, _with_checksum(msgspec.json.encode(heads)))

    def set_aside(self, life: Path) -> Path:
        aside = life.rename(self._folder / f"damaged-{life.name}-{time.time_ns()}")
        sync(self._folder)
        return aside

    def damaged_lives(self) -> list[Path]:
        return sorted(self._folder.glob("damaged-*"))

    def begin_life(self, keep: Life | None) -> Path:
        number = max(map(_number, self._lives()), default=0) + 1
        self.keep_only(*self._lives()[:1], *([keep.folder] if keep else []))
        folder = self._folder / f"life-{number}"
        folder.mkdir(mode=0o700, parents=True)
        for parent in (folder, self._folder, self._folder.parent):
            sync(parent)
        return folder

    def keep_only(self, *keep: Path) -> None:
        discarded = self._folder / "discarded"
        for kept in keep:  # etcd does not sync the names of its own folders
            sync(kept)
        for folder in self._lives():
            if folder not in keep:
                shutil.rmtree(discarded, ignore_errors=True)
                folder.rename(discarded)  # first, so that half a life is never taken for a whole one
        shutil.rmtree(discarded, ignore_errors=True)

    def _lives(self) -> list[Path]:
        self._folder.mkdir(parents=True, exist_ok=True)
        return sorted((folder for folder in self._folder.iterdir() if _number(folder)), key=_number)


def last_written_at(life: Path) -> int:
    """In nanoseconds. It is 0 at a moment when etcd renames a file."""
    try:
        return max((file.stat().st_mtime_ns for file in life.glob("member/*/*")), default=0)
    except FileNotFoundError:
        return 0


def _read_note(file: Path) -> bytes:
    try:
        return file.read_bytes()
    except OSError as error:
        if error.errno not in (errno.ENOENT, *BAD_SECTOR):
            raise
        return b""


def _with_checksum(note: bytes) -> bytes:
    return zlib.crc32(note).to_bytes(_CHECKSUM_BYTES) + note


def _number(folder: Path) -> int:
    kind, _, number = folder.name.partition("-")
    return int(number) if kind == "life" and number.isdigit() else 0
