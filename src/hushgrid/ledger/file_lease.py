"""Who leads a ledger in a file: whoever holds the lock beside it, and shows that it is still running.

The kernel frees the lock when its holder dies, but not when it is paused. So the holder keeps writing a
*beat* into the file, and a rival deletes one whose beat has stopped. A lock on that keeps nobody out.

As with etcd's lease, that decides only how soon a leader is replaced. Safety never rests on it.
"""

import fcntl
import os
import secrets
import time
from contextlib import suppress
from functools import partial
from pathlib import Path

from hushgrid.ledger.renewal import GRACE_S, TTL_S, Renewal
from hushgrid.ledger.sqlite_file import inode

_BEAT_BYTES = 8
_LONGEST_LOOK_S = 0.5
"""No more of a gap between two looks counts, since the rival may have been held up along with the holder."""


class FileLease:
    """Its calls may raise `OSError`."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._held: tuple[int, Renewal] | None = None
        self._last_look = b"", 0.0
        """The holder's beat, and when it was read."""
        self._silent_s = 0.0

    def keep(self) -> bool:
        """Returns whether this process has the lease. If so, it goes on renewing it."""
        if self._held is None:
            return False
        lock, renewal = self._held
        renewal.still_wanted()
        return os.fstat(lock).st_ino == inode(self._path)

    def take(self) -> bool:
        """Takes the lease if it is free. One whose holder has fallen silent is freed for the next call."""
        self.drop()
        with open(self._path, "r+b", buffering=0, opener=_open_or_make) as file:
            try:
                fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                if self._has_stopped(file.read()) and os.fstat(file.fileno()).st_ino == inode(self._path):
                    self._path.unlink(missing_ok=True)
                return False
            lock = os.dup(file.fileno())
        _beat(lock)
        self._held = lock, Renewal(partial(_beat, lock))
        return True

    def drop(self) -> None:
        if self._held is not None:
            lock, renewal = self._held
            renewal.drop()
            os.close(lock)
            self._held = None

    def _has_stopped(self, beat: bytes) -> bool:
        """A holder that has never written a beat, as on a full disk, is left alone."""
        (last, looked_at), now = self._last_look, time.monotonic()
        self._last_look = beat, now
        is_silent = beat and beat == last
        self._silent_s = self._silent_s + min(now - looked_at, _LONGEST_LOOK_S) if is_silent else 0.0
        return self._silent_s >= TTL_S + GRACE_S


def _open_or_make(path: str, flags: int) -> int:
    return os.open(path, flags | os.O_CREAT, 0o600)


def _beat(lock: int) -> None:
    with suppress(OSError):
        os.pwrite(lock, secrets.token_bytes(_BEAT_BYTES), 0)
