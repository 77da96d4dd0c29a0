"""A ledger in one SQLite file, for one machine.

- An append returns only after the write-ahead log is synced.
- The leader is whoever holds an exclusive lock on `<file>.lock`. The kernel frees it when its holder dies.
  A paused holder keeps it, so the others wait: there is never a second writer to fence off.
- Readers open the file read-only, see a snapshot, and never make the writer wait.
- After any error the connection is dropped and the next call opens a new one, so a disk that was full
  needs no restart. The same happens when the file is replaced: writes to an unlinked file would be lost.
"""

import fcntl
import os
import sqlite3
import threading
from collections.abc import Iterable, Iterator
from contextlib import closing, contextmanager, suppress
from pathlib import Path

from hushgrid.ledger.record import BadRecord, Record, parse_record
from hushgrid.ledger.store import Conflict, Unavailable
from hushgrid.wire.files import replace_file, sync

_SCHEMA = "CREATE TABLE IF NOT EXISTS records (interval INTEGER PRIMARY KEY, body BLOB NOT NULL)"
_BUSY_TIMEOUT_S = 2.0
_LAST_INTERVAL = (1 << 63) - 1


class SqliteReader:
    def __init__(self, path: Path) -> None:
        self._path = path.absolute()
        self._mutex = threading.RLock()
        self._connection: sqlite3.Connection | None = None
        self._inode: int | None = None

    def head(self) -> Record | None:
        records = self._select("ORDER BY interval DESC LIMIT 1")
        return records[0] if records else None

    def read(self, first: int, limit: int) -> list[Record]:
        bounds = (min(max(bound, 0), _LAST_INTERVAL) for bound in (first, limit))
        return self._select("WHERE interval >= ? ORDER BY interval LIMIT ?", *bounds)

    def close(self) -> None:
        self._disconnect()

    def _select(self, clause: str, *parameters: int) -> list[Record]:
        with self._database() as database:
            rows = database.execute(f"SELECT interval, body FROM records {clause}", parameters).fetchall()
        records = []
        for interval, body in rows:
            try:
                records.append(parse_record(body))
            except (BadRecord, TypeError) as error:
                raise Unavailable(f"{self._path}: record {interval} is damaged: {error}") from error
        return records

    @contextmanager
    def _database(self) -> Iterator[sqlite3.Connection]:
        with self._mutex:
            try:
                if self._connection is None or self._inode != _inode(self._path):
                    self._disconnect()
                    self._connection = self._connect()
                    self._prepare(self._connection)
                    self._inode = _inode(self._path)
                    # A writer killed between its write and its sync leaves a record that opening the file
                    # brings back from the page cache. It must be on disk before anyone is told of it.
                    with suppress(FileNotFoundError):
                        sync(Path(f"{self._path.resolve()}-wal"))
                yield self._connection
            except (sqlite3.Error, OSError) as error:
                self._disconnect()
                raise Unavailable(f"{self._path}: {error}") from error

    def _connect(self) -> sqlite3.Connection:
        return _open(self._path, "ro")

    def _prepare(self, connection: sqlite3.Connection) -> None:
        connection.execute("SELECT 1 FROM records LIMIT 1").fetchall()

    def _disconnect(self) -> None:
        with self._mutex:
            if self._connection is not None:
                self._connection.close()
                self._connection = None


class SqliteLedger(SqliteReader):
    def __init__(self, path: Path) -> None:
        super().__init__(path)
        self._lock_path = Path(f"{path.resolve()}.lock")
        self._notice_path = Path(f"{path.resolve()}.notice")
        self._lock: int | None = None

    def lead(self) -> bool:
        if self._leads():
            return True
        self.resign()
        with self._database():
            lock = os.open(self._lock_path, os.O_RDWR | os.O_CREAT, 0o600)
            try:
                fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except OSError as error:
                os.close(lock)
                if isinstance(error, BlockingIOError):
                    return False
                raise
        self._lock = lock
        return True

    def resign(self) -> None:
        if self._lock is not None:
            os.close(self._lock)
            self._lock = None

    def post(self, notice: bytes) -> None:
        with suppress(OSError):
            replace_file(self._notice_path, notice, durable=False)

    def notice(self) -> bytes:
        try:
            return self._notice_path.read_bytes()
        except OSError:
            return b""

    def append(self, record: Record) -> None:
        parse_record(record.body)  # a record that could not be read back would end the ledger
        if not self._leads():
            raise Conflict("this coordinator does not lead")
        with self._database() as database, database:
            database.execute("BEGIN IMMEDIATE")
            head = self.head()
            if head is not None and head.hash == record.hash:
                return
            if not record.follows(head):
                raise Conflict(f"record {record.interval} does not follow the head")
            database.execute("INSERT INTO records VALUES (?, ?)", (record.interval, record.body))

    def close(self) -> None:
        super().close()
        self.resign()

    def _leads(self) -> bool:
        """A lock on a file that has been deleted keeps nobody out."""
        return self._lock is not None and os.fstat(self._lock).st_ino == _inode(self._lock_path)

    def _connect(self) -> sqlite3.Connection:
        self._path.parent.mkdir(parents=True, exist_ok=True)
        return _open(self._path, "rwc")

    def _prepare(self, connection: sqlite3.Connection) -> None:
        connection.execute("PRAGMA journal_mode = WAL").fetchall()
        connection.execute("PRAGMA synchronous = FULL")
        connection.execute(_SCHEMA)
        for folder in self._path.parents[:2]:  # the file's name, and its folder's, may both be new
            with suppress(PermissionError):
                sync(folder)


def write_database(path: Path, records: Iterable[Record]) -> None:
    """A new ledger file in one go, with no log beside it. The caller syncs it, or discards it on failure."""
    try:
        with closing(_open(path, "rwc")) as database:
            database.executescript(f"PRAGMA journal_mode = OFF; {_SCHEMA}; BEGIN")
            database.executemany("INSERT INTO records VALUES (?, ?)", ((r.interval, r.body) for r in records))
            database.execute("COMMIT")
    except sqlite3.Error as error:
        raise Unavailable(f"{path}: {error}") from error


def _open(path: Path, mode: str) -> sqlite3.Connection:
    return sqlite3.connect(
        f"{path.absolute().as_uri()}?mode={mode}",
        uri=True,
        timeout=_BUSY_TIMEOUT_S,
        isolation_level=None,
        check_same_thread=False,
    )


def _inode(path: Path) -> int | None:
    try:
        return path.stat().st_ino
    except OSError:
        return None
