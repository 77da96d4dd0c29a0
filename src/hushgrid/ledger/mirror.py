"""The auditor's mirror of a SQLite ledger, which would otherwise have its older records on one disk.

The auditor's log has only those that it has signed, for five weeks, and none from before a loss of its own.
So the coordinator offers its newest record, and then each earlier one that a replica wants. A replica takes a
record only if it is genuine, or if hashes lead to it from one that is. So nobody can fill it with false ones.
"""

import logging
import sqlite3
from collections.abc import Callable, Iterable, Iterator
from contextlib import closing, suppress
from pathlib import Path
from typing import Annotated

import msgspec

from hushgrid.fleet.directory import Directory
from hushgrid.ledger.sqlite_file import Schema, SqliteFile
from hushgrid.protocol.cell.lost_records import leading_to
from hushgrid.protocol.ledger import Damaged, LedgerReader, Unavailable
from hushgrid.protocol.messages import RECORDS_AT_ONCE, one_batch
from hushgrid.protocol.record import Record, hash_of
from hushgrid.protocol.signing import is_genuine
from hushgrid.transport.membership import ListedKeys

OFFER = b"records\n"
"""Begins a frame of records, newest first. Its answer lists the intervals and hashes that are wanted next."""

_MOST_WANTED = 16
_BODIES = msgspec.msgpack.Decoder(
    Annotated[list[bytes], msgspec.Meta(min_length=1, max_length=RECORDS_AT_ONCE)]
)
_WANTED = msgspec.msgpack.Decoder(list[tuple[Annotated[int, msgspec.Meta(ge=0)], str]])

log = logging.getLogger(__name__)


class Mirror:
    """A replica's side. Any thread may read it, and one at a time may write."""

    def __init__(self, data_dir: Path, directory: Callable[[], Directory]) -> None:
        self._data_dir = data_dir
        self._directory = directory
        self._problem = ""

    def take(self, offer: bytes) -> bytes:
        """Keeps the records of an offer, and returns its answer."""
        wanted = []
        with closing(self._file(_make_tables)) as file:
            try:
                bodies = _BODIES.decode(offer.removeprefix(OFFER))
                with file.snapshot() as database:
                    if (chain := leading_to(hash_of(bodies[0]), bodies)) and self._wants(database, chain[0]):
                        _insert(database, chain)
                    query = "SELECT interval, hash FROM wanted ORDER BY interval DESC LIMIT ?"
                    wanted = database.execute(query, (_MOST_WANTED,)).fetchall()
            except (Unavailable, msgspec.DecodeError) as error:
                if self._problem != str(error):
                    log.warning("the ledger's records can't be mirrored: %s", error)
                self._problem = str(error)
                if isinstance(error, Damaged):
                    with suppress(OSError):
                        file.path.unlink()
        return msgspec.msgpack.encode(wanted)

    def read(self, first: int, limit: int) -> dict[int, bytes]:
        """Returns those of so many records that it has, by interval. Whoever asks checks their hashes."""
        with (
            suppress(Unavailable, OverflowError),
            closing(self._file(None)) as file,
            file.snapshot() as database,
        ):
            query = "SELECT interval, CAST(body AS BLOB) FROM records WHERE interval >= ? AND interval < ?"
            return dict(database.execute(query, (first, first + limit)).fetchall())
        return {}

    def _wants(self, database: sqlite3.Connection, record: Record) -> bool:
        if database.execute("SELECT 1 FROM wanted WHERE hash = ?", (record.hash,)).fetchall():
            return True
        ((newest,),) = database.execute("SELECT coalesce(max(interval), -1) FROM records").fetchall()
        return record.interval > newest and is_genuine(record, ListedKeys(self._directory()))

    def _file(self, schema: Schema | None) -> SqliteFile:
        path = self._data_dir / f"ledger-mirror-{self._directory().charter.chain_number}.sqlite"
        return SqliteFile(path, "It is begun anew", schema)


def fill_mirrors(ledger: LedgerReader, call: Callable[[bytes], Iterable[bytes]]) -> Iterator[None]:
    """A coordinator's side. It yields after each offer, and `call` gives the replicas' answers to one."""
    head, tried = ledger.head(), set[tuple[int, str]]()
    wanted = {(head.interval, head.hash)} if head else set()
    while wanted:
        interval, name = max(wanted)
        tried.add((interval, name))
        with suppress(Damaged):
            count = 1 if len(tried) == 1 else min(RECORDS_AT_ONCE, interval + 1)
            records = ledger.read(interval + 1 - count, count)[::-1]
            if records and records[0].hash == name:
                for answer in call(OFFER + msgspec.msgpack.encode(one_batch(each.body for each in records))):
                    with suppress(msgspec.DecodeError):
                        wanted.update(_WANTED.decode(answer))
        wanted -= tried
        yield


def _make_tables(database: sqlite3.Connection) -> None:
    database.execute(
        "CREATE TABLE IF NOT EXISTS records (interval INTEGER PRIMARY KEY, hash TEXT, body BLOB)"
    )
    database.execute("CREATE TABLE IF NOT EXISTS wanted (interval INTEGER PRIMARY KEY, hash TEXT)")


def _insert(database: sqlite3.Connection, chain: list[Record]) -> None:
    """Adds these records, newest first, and wants the one before them unless it has that."""
    rows, oldest = [(each.interval, each.hash, each.body) for each in chain], chain[-1]
    database.executemany("REPLACE INTO records VALUES (?, ?, ?)", rows)
    database.execute(
        "DELETE FROM wanted WHERE interval BETWEEN ? AND ?", (oldest.interval, chain[0].interval)
    )
    before = oldest.interval - 1, oldest.prev_hash
    is_held = database.execute("SELECT 1 FROM records WHERE interval = ? AND hash = ?", before).fetchall()
    if oldest.prev_hash and not is_held:
        database.execute("REPLACE INTO wanted VALUES (?, ?)", before)
