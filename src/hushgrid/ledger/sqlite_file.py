"""One SQLite file that may be away, full, replaced or damaged.

- A write returns only after the write-ahead log is synced.
- Readers open the file read-only, see a snapshot, and never make the writer wait.
- After any error the connection is dropped and the next call opens a new one, so a disk that was full
  needs no restart. The same happens when the file is replaced: writes to an unlinked file would be lost.
"""

import glob
import sqlite3
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from hushgrid.protocol.ledger import Damaged, Unavailable
from hushgrid.system.files import sync

SET_ASIDE = ".damaged-"
"""In the name of a copy, between the file's name and a number."""

_DAMAGE_CODES = (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB)
_BUSY_TIMEOUT_S = 2.0
_WRITE_VERSION_AT = 18
_NEWEST_WRITE_VERSION = b"\2"

Schema = Callable[[sqlite3.Connection], None]


class SqliteFile:
    """Safe to share between threads."""

    def __init__(self, path: Path, remedy: str, schema: Schema | None) -> None:
        """`schema` makes any tables that are missing. Without one, the file is only read."""
        self.path = path.absolute()
        self._remedy = remedy
        self._schema = schema
        self._mutex = threading.RLock()
        self._connection: sqlite3.Connection | None = None
        self._inode: int | None = None

    @contextmanager
    def connection(self) -> Iterator[sqlite3.Connection]:
        """Raises `Unavailable` or `Damaged`, also for what goes wrong in the block."""
        with self._mutex:
            try:
                if self._connection is None or self._inode != inode(self.path):
                    self.close()
                    self._connection = self._connect()
                    self._prepare(self._connection)
                yield self._connection
            except (sqlite3.Error, OSError, UnicodeDecodeError, Damaged) as error:
                self.close()
                if _is_damage(error, self.path):
                    raise Damaged(f"{self.path} is damaged: {error}. {self._remedy}") from error
                raise Unavailable(f"{self.path}: {error}") from error

    @contextmanager
    def snapshot(self) -> Iterator[sqlite3.Connection]:
        with self.connection() as database, database:
            database.execute("BEGIN")
            yield database

    def copies_set_aside(self) -> list[Path]:
        return sorted(self.path.parent.glob(f"{glob.escape(self.path.name)}{SET_ASIDE}*[0-9]"))

    def close(self) -> None:
        with self._mutex:
            if self._connection is not None:
                self._connection.close()
                self._connection = None

    def _connect(self) -> sqlite3.Connection:
        if self._schema is None:
            return connect(self.path, "ro")
        self.path.parent.mkdir(parents=True, exist_ok=True)
        return connect(self.path, "rwc")

    def _prepare(self, connection: sqlite3.Connection) -> None:
        if self._schema is None:
            connection.execute("SELECT 1 FROM sqlite_master LIMIT 1").fetchall()
        else:
            _make_durable(connection)
            self._schema(connection)
            for folder in self.path.parents[:2]:  # the file's name, and its folder's, may both be new
                with suppress(PermissionError):
                    sync(folder)
        self._inode = inode(self.path)
        # A writer killed between its write and its sync leaves a row that opening the file
        # brings back from the page cache. It must be on disk before anyone is told of it.
        with suppress(FileNotFoundError):
            sync(Path(f"{self.path.resolve()}-wal"))


def connect(path: Path, mode: str) -> sqlite3.Connection:
    return sqlite3.connect(
        f"{path.absolute().as_uri()}?mode={mode}",
        uri=True,
        timeout=_BUSY_TIMEOUT_S,
        isolation_level=None,
        check_same_thread=False,
    )


def inode(path: Path) -> int | None:
    try:
        return path.stat().st_ino
    except OSError:
        return None


def _make_durable(connection: sqlite3.Connection) -> None:
    connection.execute("PRAGMA journal_mode = WAL").fetchall()
    connection.execute("PRAGMA synchronous = FULL")
    # SQLite drops a damaged log without a word, so a row does not stay in the log alone.
    connection.execute("PRAGMA wal_autocheckpoint = 1").fetchall()


def _is_damage(error: Exception, path: Path) -> bool:
    """A `UnicodeDecodeError` comes from SQLite's complaint about a damaged schema, which quotes it."""
    code = getattr(error, "sqlite_errorcode", 0) & 0xFF
    if code == sqlite3.SQLITE_READONLY:
        return _header_forbids_writing(path)
    if code == sqlite3.SQLITE_ERROR:
        return str(error) == "unsupported file format"
    return code in _DAMAGE_CODES or isinstance(error, Damaged | UnicodeDecodeError)


def _header_forbids_writing(path: Path) -> bool:
    """SQLite gives the same error for a file that is intact, and that we have no right to write."""
    with suppress(OSError), path.open("rb") as file:
        file.seek(_WRITE_VERSION_AT)
        return file.read(1) > _NEWEST_WRITE_VERSION
    return False
