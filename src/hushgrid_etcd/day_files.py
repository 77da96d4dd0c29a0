"""A member's archive: a file of whole records for each day, which is never changed or deleted.

A file is a SQLite ledger of that day alone. Its name has the first interval and the last record's hash. So
it can be verified by itself, and two ledgers or two histories never share a name.
"""

import re
import time
from collections.abc import Iterable
from contextlib import closing, suppress
from pathlib import Path
from typing import NamedTuple

from hushgrid.ledger.archive import DAY_RECORDS
from hushgrid.ledger.sqlite import SqliteReader, write_database
from hushgrid.ledger.sqlite_file import SET_ASIDE
from hushgrid.protocol.ledger import Unavailable
from hushgrid.protocol.record import Record, hash_of
from hushgrid.system.files import sync

_RECORDS = re.compile(r"/archive/records/(\d{1,12})/(\d{1,12})/([0-9a-f]{64})")
_VERIFIED = re.compile(r"/archive/verified/(\d{1,12})/([0-9a-f]{64})")
_RECORDS_AT_ONCE = 48


class Day(NamedTuple):
    first: int
    last_hash: str

    @property
    def question(self) -> str:
        """The path at which a member says whether it has this day intact."""
        return f"/archive/verified/{self.first}/{self.last_hash}"


class DayFiles:
    """Any thread may read them, and one at a time may write."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder

    def has(self, day: Day) -> bool:
        return self._path(day).exists()

    def is_intact(self, day: Day) -> bool:
        return _is_intact(self._path(day), day)

    def write(self, day: Day, records: Iterable[Record]) -> None:
        """The file gets its name once it is synced and read back. A damaged one is then set aside."""
        path, draft = self._path(day), self._folder / "draft"
        self._folder.mkdir(mode=0o700, exist_ok=True)
        draft.unlink(missing_ok=True)
        try:
            write_database(draft, records, b"")
            sync(draft)
            if not _is_intact(draft, day):
                raise Unavailable(f"{path} did not read back as it was written")
            if path.exists():
                path.rename(f"{path}{SET_ASIDE}{time.time_ns()}")
            draft.rename(path)
        finally:
            draft.unlink(missing_ok=True)
        sync(self._folder)
        sync(self._folder.parent)

    def set_aside(self) -> list[Path]:
        return sorted(self._folder.glob(f"*{SET_ASIDE}*"))

    def answer(self, path: str) -> list[bytes] | bool | None:
        """Returns what a request for that path asks, or None if it is not about the archive."""
        if asked := _VERIFIED.fullmatch(path):
            return self.is_intact(Day(int(asked[1]), asked[2]))
        if asked := _RECORDS.fullmatch(path):
            return self._bodies(int(asked[1]), int(asked[2]), asked[3])
        return None

    def _bodies(self, first: int, last: int, last_hash: str) -> list[bytes]:
        for path in self._folder.glob(f"{first - first % DAY_RECORDS:012d}-*.db"):
            with suppress(Unavailable), closing(SqliteReader(path)) as reader:
                if [*map(hash_of, reader.bodies(last, last + 1))] == [last_hash]:
                    return reader.bodies(first, last + 1)
        return []

    def _path(self, day: Day) -> Path:
        return self._folder / f"{day.first:012d}-{day.last_hash}.db"


def _is_intact(path: Path, day: Day) -> bool:
    """Reading checks each record against the next, and its lists against its root."""
    with suppress(Unavailable), closing(SqliteReader(path)) as reader:
        firsts = range(day.first, day.first + DAY_RECORDS, _RECORDS_AT_ONCE)
        hashes = [record.hash for first in firsts for record in reader.read(first, _RECORDS_AT_ONCE)]
        return hashes[DAY_RECORDS - 1 :] == [day.last_hash]
    return False
