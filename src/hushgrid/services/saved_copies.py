"""Keeps the hosts' encrypted copies of their setpoints on disk, so that they outlast their cell's process.

One power cut can restart that process and cost a host its disk. Nothing waits for this file, and a node goes
on without it if it is damaged or can't be written.
"""

from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import msgspec

from hushgrid.protocol.cell.copies import Copies
from hushgrid.system.files import replace_file

COPIES_FILE = "setpoint-copies"
SAVE_EVERY_S = 5.0


class SavedCopies:
    def __init__(self, copies: Copies, data_dir: Path) -> None:
        """Takes back those that an earlier process saved."""
        self._copies = copies
        self._path = data_dir / COPIES_FILE
        self._saved: dict[int, bytes] = {}
        with suppress(OSError, msgspec.DecodeError):
            self._saved = msgspec.msgpack.decode(self._path.read_bytes(), type=dict[int, bytes])
        copies.recall(self._saved)
        self._writer = ThreadPoolExecutor(1, "copies")
        self._writing = self._writer.submit(lambda: None)

    def save(self) -> None:
        """Begins to write them on a thread of its own, if they have changed."""
        if self._writing.done() and self._copies.by_host != self._saved:
            self._writing = self._writer.submit(self._write, dict(self._copies.by_host))

    def close(self) -> None:
        self._writer.shutdown()

    def _write(self, copies: dict[int, bytes]) -> None:
        with suppress(OSError):
            replace_file(self._path, msgspec.msgpack.encode(copies))
            self._saved = copies
