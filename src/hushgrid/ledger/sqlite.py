"""A ledger in one SQLite file, for one machine.

- The leader is whoever holds the lease on `<file>.lock`. A deposed leader's late append replaces nothing,
  since an interval has one row.
- SQLite keeps no checksums. So each row holds its record's hash, and the head is read from an index of those:
  a second copy, which also shows when rows have dropped off the table's end.
"""

import logging
import sqlite3
import time
from collections.abc import Callable, Iterable
from contextlib import closing, suppress
from functools import partial
from pathlib import Path
from typing import TypeVar

from hushgrid.ledger.file_lease import FileLease
from hushgrid.ledger.sqlite_file import SET_ASIDE, Schema, SqliteFile, connect
from hushgrid.ledger.stored import EMPTY, Fetch, Head, parse_whole, read_checked, read_newest
from hushgrid.protocol.ledger import Conflict, Damaged, Topic, Unavailable
from hushgrid.protocol.record import Record
from hushgrid.system.files import replace_file, sync

log = logging.getLogger(__name__)

T = TypeVar("T")

_INSERT = "INSERT INTO records VALUES (?, ?, ?)"
_REMEDY = "Stop the coordinators, move the file aside, and restore a backup; hosts supply the newer records"
_LAST_INTERVAL = (1 << 63) - 1
_HOLDS_POSTS = 3
"""The `user_version` of such a backup, which shows if they go missing. No flipped bit makes it 0."""


class SqliteReader:
    def __init__(self, path: Path, schema: Schema | None = None) -> None:
        self._file = SqliteFile(path, _REMEDY, schema)

    def head(self) -> Record | None:
        return self._checked(read_newest)

    def read(self, first: int, limit: int) -> list[Record]:
        return self._checked(partial(read_checked, first=first, limit=limit))

    def read_headers(self, first: int, limit: int) -> list[Record]:
        return self.read(first, limit)

    def bodies(self, first: int, end: int) -> list[bytes]:
        """Returns them unchecked, for another reader."""
        with self._file.snapshot() as database:
            return _fetch(database, first, end)

    def backed_up_posts(self) -> bytes:
        """What was posted beside the ledger when this backup was made. Empty if the file holds none."""
        with self._file.snapshot() as database:
            has_table = database.execute("SELECT 1 FROM sqlite_master WHERE name = 'posted'").fetchall()
            rows = database.execute("SELECT CAST(data AS BLOB) FROM posted") if has_table else ()
            posts = b"".join(data or b"" for (data,) in rows)
            if not posts and _user_version(database) == _HOLDS_POSTS:
                raise Damaged("its posts are missing")
            return posts

    def reports(self) -> list[str]:
        return [f"a damaged ledger was set aside as {copy}" for copy in self._file.copies_set_aside()]

    def close(self) -> None:
        self._file.close()

    def _checked(self, read: Callable[[Head, Fetch], T]) -> T:
        with self._file.snapshot() as database:
            return read(_head(database), partial(_fetch, database))


class SqliteLedger(SqliteReader):
    def __init__(self, path: Path) -> None:
        super().__init__(path, _update_schema)
        self._lease = FileLease(Path(f"{path.resolve()}.lock"))
        self._notices_beside = path.resolve()

    def head(self) -> Record | None:
        try:
            return super().head()
        except Damaged:
            if not (self._lease.keep() and self._give_up_newest()):
                raise
        return super().head()

    def lead(self) -> bool:
        if self._lease.keep():
            return True
        with self._file.connection():
            return self._lease.take()

    def resign(self) -> None:
        self._lease.drop()

    def post(self, notice: bytes, topic: Topic = "notice") -> bool:
        if topic == "sealed_totals" and not self._lease.keep():  # its successor's may be there
            return False
        with suppress(OSError):
            replace_file(Path(f"{self._notices_beside}.{topic}"), notice, durable=topic != "notice")
            return True
        return False

    def notice(self, topic: Topic = "notice") -> bytes:
        try:
            return Path(f"{self._notices_beside}.{topic}").read_bytes()
        except OSError as error:
            if topic == "grid" and not isinstance(error, FileNotFoundError):  # or the price would be wrong
                raise Unavailable(str(error)) from error
            return b""

    def append(self, record: Record) -> None:
        parse_whole(record.body)  # a record that could not be read back would end the ledger
        if not self._lease.keep():
            raise Conflict("this coordinator does not lead")
        head = self.head()
        if head is not None and head.hash == record.hash:
            return
        if not record.follows(head):
            raise Conflict(f"record {record.interval} does not follow the head")
        with self._file.connection() as database:
            database.execute(_INSERT, _row(record))

    def close(self) -> None:
        super().close()
        self.resign()

    def _give_up_newest(self) -> bool:
        """Only if its own bytes are damaged, so nothing intact is lost. A host gives it back."""
        with self._file.connection() as database:
            head = _head(database)
            query = "SELECT CAST(body AS BLOB) FROM records NOT INDEXED WHERE interval >= ? AND hash = ?"
            rows = database.execute(query, head).fetchall()
            if len(rows) != 1 or not head.shows_damage_to(rows[0][0] or b""):
                return False
            copy = Path(f"{self._file.path}{SET_ASIDE}{head.interval}-{time.time_ns()}")
            with closing(connect(copy, "rwc")) as aside:
                database.backup(aside)
            sync(copy.parent)
            database.execute("DELETE FROM records WHERE interval = ?", (head.interval,))
        log.error("record %d is damaged; the ledger as it was is set aside as %s", head.interval, copy)
        return True


def write_database(path: Path, records: Iterable[Record], posts: bytes) -> None:
    """A new ledger file in one go, with no log beside it. The caller syncs it, or discards it on failure."""
    try:
        with closing(connect(path, "rwc")) as database:
            database.execute("PRAGMA journal_mode = OFF").fetchall()
            _update_schema(database)
            database.execute("BEGIN")
            database.executemany(_INSERT, map(_row, records))
            database.execute("CREATE TABLE posted (data BLOB NOT NULL)")
            database.execute("INSERT INTO posted VALUES (?)", (posts,))
            if posts:
                database.execute(f"PRAGMA user_version = {_HOLDS_POSTS}")
            database.execute("COMMIT")
    except sqlite3.Error as error:
        raise Unavailable(f"{path}: {error}") from error


def _update_schema(database: sqlite3.Connection) -> None:
    """Version 0 had no hashes. Its newest record gets one; the chain covers the others."""
    if _has_hashes(database):
        return
    with database:
        database.execute("BEGIN IMMEDIATE")
        if _has_hashes(database):  # another coordinator was quicker
            return
        database.execute(
            "CREATE TABLE IF NOT EXISTS records (interval INTEGER PRIMARY KEY, body BLOB NOT NULL)"
        )
        newest = read_newest(_head(database), partial(_fetch, database))
        database.execute("ALTER TABLE records ADD COLUMN hash TEXT")
        if newest is not None:
            database.execute("UPDATE records SET hash = ? WHERE interval = ?", (newest.hash, newest.interval))
        database.execute("CREATE INDEX heads ON records (interval, hash)")
        database.execute("PRAGMA user_version = 1")


def _has_hashes(database: sqlite3.Connection) -> bool:
    return bool(_user_version(database))


def _user_version(database: sqlite3.Connection) -> int:
    return int(database.execute("PRAGMA user_version").fetchone()[0])


def _head(database: sqlite3.Connection) -> Head:
    source = "hash FROM records INDEXED BY heads" if _has_hashes(database) else "NULL FROM records"
    rows = database.execute(f"SELECT interval, {source} ORDER BY interval DESC LIMIT 1").fetchall()
    head = Head(*rows[0]) if rows else EMPTY
    if not isinstance(head.interval, int) or not isinstance(head.hash, str | None):
        raise Damaged("its index of hashes is altered")
    return head


def _fetch(database: sqlite3.Connection, first: int, end: int) -> list[bytes]:
    query = "SELECT CAST(body AS BLOB) FROM records NOT INDEXED WHERE interval >= ? ORDER BY interval LIMIT ?"
    bounds = [min(bound, _LAST_INTERVAL) for bound in (first, end - first)]
    return [body or b"" for (body,) in database.execute(query, bounds).fetchall()]


def _row(record: Record) -> tuple[int, bytes, str]:
    return record.interval, record.body, record.hash
