"""The auditor's log in one SQLite file, for an auditor without replicas."""

import sqlite3
import time
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import TypeVar

from hushgrid.ledger.audit.store import Fetch, Page
from hushgrid.ledger.sqlite_file import SET_ASIDE, SqliteFile
from hushgrid.protocol.ledger import Damaged, Unavailable

T = TypeVar("T")

_REMEDY = "A running auditor sets it aside, and begins a new log"
_TABLES = {
    "head": "CREATE TABLE head (one INTEGER PRIMARY KEY, data BLOB NOT NULL)",
    "pages": "CREATE TABLE pages (interval INTEGER PRIMARY KEY, data BLOB NOT NULL)",
}
_LAST_INTERVAL = (1 << 63) - 1


class SqliteStore:
    def __init__(self, path: Path, *, read_only: bool) -> None:
        self._file = SqliteFile(path, _REMEDY, None if read_only else _make_tables)

    def snapshot(self, read: Callable[[bytes, Fetch], T]) -> T:
        with self._file.snapshot() as database:
            return read(_head(database), partial(_fetch, database))

    def swap(self, before: bytes, head: bytes, page: Page | None = None, first_kept: int = 0) -> bool:
        with self._file.connection() as database, database:
            database.execute("BEGIN IMMEDIATE")
            if _head(database) != before:
                return False
            database.execute("REPLACE INTO head VALUES (0, ?)", (head,))
            if page:
                database.execute("REPLACE INTO pages VALUES (?, ?)", (page.interval, page.data))
                database.execute("DELETE FROM pages WHERE interval < ?", (first_kept,))
        return True

    def trace(self) -> list[bytes]:
        return []

    def heads_since(self, since: float) -> Iterator[bytes]:
        return iter(())

    def set_aside(self) -> bytes:
        self._file.close()
        path = self._file.path
        aside = f"{path}{SET_ASIDE}{time.time_ns()}"
        try:
            for suffix in ("", "-wal", "-shm"):  # the file first: without its -wal it might be an older log
                with suppress(FileNotFoundError):
                    Path(f"{path}{suffix}").rename(aside + suffix)
        except OSError as error:
            raise Unavailable(f"{path} is damaged, and can't be set aside: {error}") from error
        return b""

    def reports(self) -> list[str]:
        return [f"a damaged log was set aside as {copy}" for copy in self._file.copies_set_aside()]

    def close(self) -> None:
        self._file.close()


def _make_tables(database: sqlite3.Connection) -> None:
    with database:
        database.execute("BEGIN IMMEDIATE")
        found = dict(database.execute("SELECT CAST(name AS BLOB), CAST(sql AS BLOB) FROM sqlite_master"))
        if b"records" in found:
            raise Unavailable("the auditor's `log.path` names a ledger: give it a file of its own")
        if not found:
            for statement in _TABLES.values():
                database.execute(statement)
        elif found != {name.encode(): statement.encode() for name, statement in _TABLES.items()}:
            raise Damaged("its tables are altered")


def _head(database: sqlite3.Connection) -> bytes:
    rows = database.execute("SELECT CAST(data AS BLOB) FROM head").fetchall()
    return b"".join(data or b"" for (data,) in rows)


def _fetch(database: sqlite3.Connection, first: int, limit: int) -> list[Page]:
    query = "SELECT interval, CAST(data AS BLOB) FROM pages WHERE interval >= ? ORDER BY interval LIMIT ?"
    rows = database.execute(query, [min(bound, _LAST_INTERVAL) for bound in (first, limit)]).fetchall()
    return [Page(interval, data or b"") for interval, data in rows]
