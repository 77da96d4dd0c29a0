"""A member's data folder: one etcd data directory for each life, `life-1`, `life-2` and so on.

The most complete earlier life is kept until the present one has caught up, so there are at most two, and a
crash in the middle of a rejoin leaves the member knowing no less than before.
"""

import fcntl
import os
import shutil
import time
from dataclasses import dataclass
from pathlib import Path

from hushgrid.ledger.member.raft_log import RaftLog, read_log
from hushgrid.market.errors import BadInput
from hushgrid.wire.files import sync

_LOCK_WAIT_S = 10.0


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
        written = [life for life in lives if life.log.last > (0, 0)]
        return max(written, key=lambda life: life.log.last, default=None)

    def begin_life(self, keep: Life | None) -> Path:
        number = max(map(_number, self._lives()), default=0) + 1
        self.keep_only(keep.folder if keep else None)
        folder = self._folder / f"life-{number}"
        folder.mkdir(mode=0o700, parents=True)
        for parent in (folder, self._folder, self._folder.parent):
            sync(parent)
        return folder

    def keep_only(self, keep: Path | None) -> None:
        discarded = self._folder / "discarded"
        for folder in self._lives():
            if folder != keep:
                if keep is not None:  # etcd does not sync the names of its own folders
                    sync(keep)
                shutil.rmtree(discarded, ignore_errors=True)
                folder.rename(discarded)  # first, so that half a life is never taken for a whole one
        shutil.rmtree(discarded, ignore_errors=True)

    def _lives(self) -> list[Path]:
        self._folder.mkdir(parents=True, exist_ok=True)
        return sorted((folder for folder in self._folder.iterdir() if _number(folder)), key=_number)


def _number(folder: Path) -> int:
    kind, _, number = folder.name.partition("-")
    return int(number) if kind == "life" and number.isdigit() else 0
