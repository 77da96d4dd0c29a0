"""The directory that the authority has offered to the auditor, and that it has yet to adopt.

The leader usually passes the same one on soon, and between two intervals, where it costs nothing. If it has
not done so in a day, the auditor adopts the offer. Meanwhile it serves no coordinator that the offer revokes.
"""

import contextlib
import math
import os
import time
from collections.abc import Callable
from pathlib import Path

from hushgrid.fleet.directory import Directory
from hushgrid.fleet.directory.files import write_directory
from hushgrid.system.errors import Rejected

OFFER_FILE = "offered-directory.signed"
OFFER_DUE_AFTER_S = 86_400.0


class Offer:
    def __init__(self, data_dir: Path, read: Callable[[Path], Directory]) -> None:
        self.directory: Directory | None = None
        self._path = data_dir / OFFER_FILE
        self._made_at = math.inf
        """Unix seconds, of the first offer that is still waiting. Its file has that as its time."""
        with contextlib.suppress(OSError, Rejected):
            self._made_at = self._path.stat().st_mtime
            self.directory = read(self._path)

    def is_due(self, held: Directory) -> bool:
        """It is due at once if it revokes every coordinator that could pass it on."""
        if self.directory is None:
            return False
        keys = {key.public for own in held.record_keys for key in own} - held.revoked_keys
        return (
            bool(keys and keys <= self.directory.charter.stolen_keys)
            or time.time() > self._made_at + OFFER_DUE_AFTER_S
        )

    def revokes(self, coordinator: int, held: Directory) -> bool:
        """Returns whether it calls stolen the key with which that coordinator signs under `held`."""
        if self.directory is None or coordinator >= len(held.record_keys):
            return False
        return any(
            key.public in self.directory.charter.stolen_keys for key in held.record_keys[coordinator][-1:]
        )

    def take(self, directory: Directory) -> None:
        """A newer one takes the place of one that waits, and is due when that was. An older one does not."""
        if self.directory is None or directory.fleet.version > self.directory.fleet.version:
            made_at = min(self._made_at, time.time())
            write_directory(self._path, directory.signed_index, directory.parts.get)
            os.utime(self._path, (made_at, made_at))
            self.directory, self._made_at = directory, made_at

    def forget(self) -> None:
        self.directory, self._made_at = None, math.inf
        with contextlib.suppress(OSError):
            self._path.unlink(missing_ok=True)
