"""How the authority's key and its register lie on the disk. The register is one SQLite file.

Who is enrolled is kept only as the signed parts of the directory, so damage to that shows. The row of each
certificate and account has a checksum. The other tables say which part to open, and can be made again.
"""

import contextlib
import sqlite3
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from typing import Any, Literal, Self

from hushgrid.fleet.authority import Authority, certificate_pem, key_pem
from hushgrid.fleet.directory.bundle import Bundle
from hushgrid.fleet.directory.index import unchecked_index
from hushgrid.fleet.directory.parts import BadDirectory, hash_of
from hushgrid.fleet.identity import AUTHORITY_FILE, read_authority, read_key_of
from hushgrid.system.errors import BadInput
from hushgrid.system.files import replace_file, write_key

AUTHORITY_KEY_FILE = "authority.key"
REGISTER_FILE = "register.db"
LOCK_WAIT_S = 60.0

Fact = Literal[
    "index", "handed_over", "in_force", "last_command", "held_back", "was_served", "was_recovered",
    "accounts_lack_from", "confirmed_version", "pending_accounts",
    "whole_accounts", "backed_up_version", "backed_up_at", "settled_months", "later_fields", "key_placed_at",
]  # fmt: skip
"""The newest signed index; the one that coordinators may still be fetching; the mark of the last command that
was saved; the newest version that must wait for steps of the board's; whether the enrolment service has ever
run, and whether `recover` has; the time from which that could not get back the accounts, and those that it
got back whole even so; a backup's version, until a node has shown that it lacks nothing;
when that backup was taken; the ends of each month that has been settled; the newest version that a node is
known to hold; and the keys of the accounts that have changed since a node last held the newest.
`later_fields.py` explains the last two."""

_SCHEMA_VERSION = 3
"""Version 1 had no accounts. Those of version 2 are read as they are."""
_ACCOUNTS = "create table if not exists accounts(key text primary key, account blob)"
_LATER_TABLES = """
    create table if not exists rated_invitations(number integer primary key, key text);
    create table if not exists later_columns(cell integer primary key, agents integer, columns blob);
"""
"""They need no new version of the schema, since releases that don't know of them leave them alone."""
_SCHEMA = f"""
    pragma user_version = {_SCHEMA_VERSION};
    create table facts(name text primary key, value);
    create table parts(hash blob primary key, part blob);
    create table versions(version integer primary key, hash blob);
    create table hosts(host integer primary key, cell integer, address text);
    create index hosts_by_address on hosts(address) where address is not null;
    create table agents(agent integer primary key, host integer, active integer);
    {_ACCOUNTS};
    {_LATER_TABLES}
    create table revoked(serial integer primary key);
    create table certificates(
        role text, number integer, place integer, serial integer, key blob, expires_at real,
        exchange_key blob, signed_at integer, counter integer, checksum integer,
        primary key(role, number, place)
    ) without rowid;
    create index certificates_by_serial on certificates(serial);
    create index certificates_by_key on certificates(key);
    create index certificates_without_exchange_key on certificates(role) where exchange_key = x'';
"""
_SETTINGS = "pragma synchronous = extra; pragma secure_delete = off; pragma cache_size = -262144"
_MOST_BYTES_ALWAYS_CHECKED = 1 << 20


class Store:
    """Everything up to `commit` is one transaction. A new one is in memory until it is first saved."""

    def __init__(self, db: sqlite3.Connection, path: Path | None) -> None:
        self._db = db
        self.path = path

    @classmethod
    def new(cls) -> Self:
        db = sqlite3.connect(":memory:")
        db.executescript(_SCHEMA)
        return cls(db, None)

    @classmethod
    def open(cls, folder: Path) -> Self:
        """A small register is checked whole. That takes too long for a large one, whose backups are."""
        path = folder / REGISTER_FILE
        with _naming(path):
            db = sqlite3.connect(f"{path.absolute().as_uri()}?mode=rw", LOCK_WAIT_S, uri=True)
            db.executescript(_SETTINGS)
            if db.execute("pragma user_version").fetchall() in ([(1,)], [(2,)]):
                db.executescript(
                    f"begin immediate; {_ACCOUNTS}; pragma user_version = {_SCHEMA_VERSION}; commit"
                )
        store = cls(db, path)
        if store.value("pragma user_version") != _SCHEMA_VERSION:
            raise BadInput(f"{path}: it is from a later release, or damaged; upgrade hushgrid, or restore it")
        if path.stat().st_size <= _MOST_BYTES_ALWAYS_CHECKED:
            store.check()
        with _naming(path):
            db.executescript(_LATER_TABLES)
        return store

    def close(self) -> None:
        """Drops whatever was not committed."""
        self._db.close()

    def naming_damage(self) -> contextlib.AbstractContextManager[None]:
        return _naming(self.path)

    def damaged(self, what: str) -> BadInput:
        return _damaged(self.path, what)

    def check(self) -> None:
        if (found := self.value("pragma integrity_check(1)")) != "ok":
            raise self.damaged(found)

    def rows(self, sql: str, *values: object) -> list[Any]:
        with _naming(self.path):
            return self._db.execute(sql, values).fetchall()

    def value(self, sql: str, *values: object) -> Any:
        """Returns the first column of the first row, or None."""
        return next((row[0] for row in self.rows(sql, *values)), None)

    def for_each(self, sql: str, rows: Iterable[Sequence[object]]) -> None:
        with _naming(self.path):
            self._db.executemany(sql, rows)

    def fact(self, name: Fact) -> Any:
        return self.value("select value from facts where name = ?", name)

    def note(self, name: Fact, value: bytes | int | None) -> None:
        self.rows("replace into facts values(?, ?)", name, value)

    def part(self, name: bytes) -> bytes | None:
        part: bytes | None = self.value("select cast(part as blob) from parts where hash = ?", name)
        if part is not None and hash_of(part) != name:
            raise self.damaged("a part of its directory is damaged")
        return part

    def put(self, bundle: Bundle) -> None:
        """Makes that the newest index. Only its parts are kept, and those of the one that was handed over."""
        index = unchecked_index(bundle.index)
        named = set(index.hashes)
        if handed_over := self.fact("handed_over"):
            with _naming(self.path):
                named.update(unchecked_index(handed_over).hashes)
        unnamed = [row for row in self.rows("select hash from parts") if row[0] not in named]
        self.for_each("replace into parts values(?, ?)", bundle.by_hash().items())
        self.for_each("delete from parts where hash = ?", unnamed)  # last, or their pages go to the journal
        self.rows("replace into versions values(?, ?)", index.version, hash_of(bundle.index))
        self.note("index", bundle.index)

    def hash_of_version(self, version: int) -> bytes | None:
        """Returns that of the index which this register signed as that version, if it signed one."""
        found: bytes | None = self.value("select hash from versions where version = ?", version)
        return found

    @contextlib.contextmanager
    def unchanging(self) -> Iterator[None]:
        """No other process commits between the reads that are made within it."""
        self.rows("savepoint reading")
        try:
            yield
        finally:
            self.rows("release reading")

    def commit(self, folder: Path) -> None:
        with _naming(self.path):
            self._db.commit()
        if self.path is None:
            replace_file(folder / REGISTER_FILE, self._db.serialize())

    def copy_to(self, folder: Path) -> None:
        with _naming(self.path), contextlib.closing(sqlite3.connect(folder / REGISTER_FILE)) as copy:
            self._db.backup(copy)


def load_authority(folder: Path) -> Authority:
    certificate = read_authority(folder)
    return Authority(read_key_of(certificate, folder / AUTHORITY_KEY_FILE), certificate)


def save_authority(folder: Path, authority: Authority) -> None:
    write_key(folder / AUTHORITY_KEY_FILE, key_pem(authority.key))
    replace_file(folder / AUTHORITY_FILE, certificate_pem(authority.certificate))


@contextlib.contextmanager
def _naming(path: Path | None) -> Iterator[None]:
    try:
        yield
    except (sqlite3.Error, BadDirectory, UnicodeDecodeError) as error:
        code = getattr(error, "sqlite_errorcode", sqlite3.SQLITE_ERROR)
        if isinstance(error, sqlite3.OperationalError) and code != sqlite3.SQLITE_ERROR:
            raise BadInput(f"{path}: {error}. Nothing was changed: fix that, and try again") from error
        raise _damaged(path, str(error)) from error


def _damaged(path: Path | None, what: str) -> BadInput:
    return BadInput(f"{path}: {what}; restore it from a backup")
