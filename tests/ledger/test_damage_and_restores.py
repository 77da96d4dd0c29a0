"""What `verify`, `restore` and a SQLite leader made of altered records and backups."""

import json
import sqlite3
import zlib
from contextlib import closing, suppress
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

from hushgrid.ledger.backup import back_up
from hushgrid.ledger.export import jsonl_lines
from hushgrid.ledger.location import LedgerConfig, open_ledger
from hushgrid.ledger.source import posts_at
from hushgrid.ledger.sqlite import SqliteLedger, write_database
from hushgrid.ledger.stored_posts import Stored
from hushgrid.market.controls import Posted, Span
from hushgrid.protocol.ledger import Damaged
from hushgrid.protocol.record import BadRecord, Record, parse_record
from tests.authority.enrolled import hushgrid
from tests.ledger.support import chain, commit, contents, fill
from tests.records import with_lists


def in_cells(count: int) -> list[Record]:
    records: list[Record] = []
    for _ in range(count):
        (record,) = chain(1, records[-1] if records else None)
        records.append(
            with_lists(replace(record, lists_root=None, packed_leaves=b""), record.left_out, (), range(5000))
        )
    return records


RECORDS = in_cells(4)
EMPTIED = RECORDS[2].excerpt_for(1)
"""It has the true hash, and leaves nobody out."""


@pytest.fixture(autouse=True)
def folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def alter(path: str, statement: str, *values: object) -> None:
    with closing(sqlite3.connect(path)) as database, database:
        database.execute(statement, values)


def store(path: str, interval: int, body: bytes) -> None:
    alter(path, "UPDATE records SET body = ? WHERE interval = ?", body, interval)


@pytest.mark.parametrize("source", ["forged.jsonl", "forged.db"])
def test_an_excerpt_does_not_pass_for_a_record(source):
    lines = [json.loads(line) for line in jsonl_lines(RECORDS)]
    lines[2] = json.loads(json.dumps(EMPTIED.to_json() | {"excerpt": msgspec.to_builtins(EMPTIED.excerpt)}))
    Path("forged.jsonl").write_text("".join(json.dumps(line) + "\n" for line in lines))
    write_database(Path("forged.db"), [*RECORDS[:2], EMPTIED, RECORDS[3]], b"")
    commands = (
        ("verify", "--expect", RECORDS[3].hash),
        ("backup", "--out", "b.db"),
        ("restore", "--into", "new.db"),
    )
    for action, *options in commands:
        code, said = hushgrid("ledger", action, source, *options)
        assert code == 1 and ("excerpt" if source.endswith("db") else "line 3 is not a record") in said


@pytest.mark.parametrize("kind", ["sqlite", pytest.param("etcd", marks=pytest.mark.processes)])
def test_no_store_takes_an_excerpt(request, kind):
    config = request.getfixturevalue("cluster").ledger if kind == "etcd" else LedgerConfig(path=Path("l.db"))
    fill(config, RECORDS[:2])
    with closing(open_ledger(config, 0)) as ledger, pytest.raises(BadRecord):
        commit(ledger, EMPTIED)
    assert contents(config) == RECORDS[:2]


def test_the_leader_gives_up_a_newest_record_whose_lists_are_damaged():
    """One bit of each byte beside the header. A flip that alters no list costs nothing."""
    newest = RECORDS[3]
    for at in range(newest.body.index(newest.header) + len(newest.header), len(newest.body)):
        flipped = bytearray(newest.body)
        flipped[at] ^= 4
        with suppress(BadRecord):
            assert parse_record(bytes(flipped)).left_out.tolist() == newest.left_out.tolist()
            continue
        write_database(path := Path(f"{at}.db"), RECORDS, b"")
        store(str(path), 3, bytes(flipped))
        with closing(SqliteLedger(path)) as ledger:
            assert ledger.lead() and ledger.head() == RECORDS[2] and len(ledger.reports()) == 1
            ledger.append(newest)


@pytest.mark.parametrize("newest", [replace(RECORDS[3], status="other"), RECORDS[3].excerpt_for(1)])
def test_the_leader_keeps_a_newest_record_that_is_as_it_was_written(newest):
    """Or it would drop such records one after another."""
    write_database(path := Path("ledger.db"), [*RECORDS[:3], newest], b"")
    with closing(SqliteLedger(path)) as ledger:
        with pytest.raises(Damaged):
            ledger.lead() and ledger.head()
        assert not ledger.reports()


@pytest.mark.parametrize("held", [4, 6, 8])
def test_a_restore_into_a_damaged_ledger_fails_and_says_what_to_do(held):
    records = in_cells(8)
    back_up(records[:6], Path("backup.db"))
    write_database(Path("ledger.db"), records[:held], b"")
    store("ledger.db", 1, replace(records[1], price=1.0).body)
    code, said = hushgrid("ledger", "restore", "backup.db", "--into", "ledger.db")
    assert code == 1 and "Restore into an empty ledger" in said
    with closing(SqliteLedger(Path("ledger.db"))) as ledger:
        assert ledger.head() == records[held - 1]


def test_a_restore_from_an_export_goes_on_where_zlib_packs_differently(monkeypatch):
    Path("out.jsonl").write_bytes(b"".join(jsonl_lines(RECORDS)))
    write_database(Path("ledger.db"), RECORDS[:3], b"")
    monkeypatch.setattr(zlib, "compress", lambda data, _level, compress=zlib.compress: compress(data, 0))
    code, said = hushgrid("ledger", "restore", "out.jsonl", "--into", "ledger.db")
    assert code == 0 and "Added 1 records" in said


@pytest.mark.parametrize("loss", ["DROP TABLE posted", "DELETE FROM posted", "UPDATE posted SET data = ''"])
@pytest.mark.parametrize(
    "posts", [b"", Posted(wholesale=(Span(1, 9, 55.0),)).to_bytes()], ids=["none", "some"]
)
def test_a_backup_that_has_lost_its_posts_says_so(loss, posts):
    """One flipped bit can do each of these."""
    back_up(RECORDS, Path("backup.db"), posts)
    alter("backup.db", loss)
    assert Stored.from_bytes(posts_at(Path("backup.db"))).was_damaged == bool(posts)
