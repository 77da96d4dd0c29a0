import fcntl
import itertools
import resource
import shutil
import signal
import sqlite3
import subprocess
import sys
from contextlib import closing
from unittest.mock import Mock

import pytest

from hushgrid.ledger.location import LedgerConfig
from hushgrid.ledger.sqlite import SqliteLedger, SqliteReader
from hushgrid.protocol.ledger import Conflict, Damaged, Unavailable
from tests.ledger.support import chain, commit, fill
from tests.support import eventually


def test_a_reader_creates_nothing_and_waits_for_the_file(tmp_path):
    path = tmp_path / "ledger.db"
    with closing(SqliteReader(path)) as reader, closing(SqliteLedger(path)) as ledger:
        with pytest.raises(Unavailable):
            reader.head()
        assert list(tmp_path.iterdir()) == []
        commit(ledger, chain(1)[0])
        assert reader.head() == chain(1)[0]


def test_a_reader_in_mid_read_does_not_hold_up_the_writer(tmp_path):
    path, records = tmp_path / "ledger.db", chain(3)
    with closing(SqliteLedger(path)) as ledger:
        commit(ledger, records[0])
        with closing(sqlite3.connect(path)) as slow:
            slow.execute("BEGIN").execute("SELECT * FROM records").fetchone()
            ledger.append(records[1])


def test_every_commit_is_synced(tmp_path):
    with closing(SqliteLedger(tmp_path / "ledger.db")) as ledger, ledger._file.connection() as database:
        assert database.execute("PRAGMA synchronous").fetchone() == (2,)


def test_a_full_disk_is_unavailable_until_there_is_space(tmp_path):
    path, records = tmp_path / "ledger.db", chain(3)
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    with closing(SqliteLedger(path)) as ledger:
        commit(ledger, records[0])
        resource.setrlimit(resource.RLIMIT_FSIZE, (1, limits[1]))
        try:
            for _ in range(2):  # on the open connection, and then on a new one
                with pytest.raises(Unavailable):
                    ledger.append(records[1])
        finally:
            resource.setrlimit(resource.RLIMIT_FSIZE, limits)
        assert ledger.head() == records[0]
        ledger.append(records[1])
        assert ledger.read(0, 9) == records[:2]


def test_nothing_is_confirmed_into_a_file_that_was_deleted(tmp_path):
    path, records = tmp_path / "disk" / "ledger.db", chain(2)
    with closing(SqliteLedger(path)) as ledger:
        commit(ledger, records[0])
        shutil.rmtree(path.parent)
        with pytest.raises(Conflict):
            ledger.append(records[1])
        assert ledger.lead() and ledger.head() is None


def test_a_file_that_is_not_a_ledger_is_left_alone(tmp_path):
    path = tmp_path / "notes.txt"
    path.write_text("not a database " * 100)
    with closing(SqliteLedger(path)) as ledger, pytest.raises(Unavailable, match=r"notes\.txt"):
        ledger.lead()
    assert path.read_text() == "not a database " * 100


@pytest.mark.processes
def test_sqlite_needs_neither_httpx_nor_pyarrow():
    program = (
        "import sys, hushgrid.ledger.export; from hushgrid.ledger.location import *;"
        "open_ledger(LedgerConfig(), 0); sys.exit(bool({'httpx', 'pyarrow'} & set(sys.modules)))"
    )
    subprocess.run([sys.executable, "-c", program], check=True)


def test_a_file_from_before_hashes_were_kept_is_read_and_continued(tmp_path):
    path, records = tmp_path / "ledger.db", chain(4)
    with closing(sqlite3.connect(path)) as database, database:
        database.execute("CREATE TABLE records (interval INTEGER PRIMARY KEY, body BLOB NOT NULL)")
        database.executemany("INSERT INTO records VALUES (?, ?)", [(r.interval, r.body) for r in records[:3]])
    with closing(SqliteReader(path)) as reader, closing(SqliteLedger(path)) as ledger:
        assert reader.read(0, 9) == records[:3]
        commit(ledger, records[3])
        assert reader.read(0, 9) == records


def test_a_truncated_file_is_left_alone_and_the_error_says_what_to_do(tmp_path):
    path = tmp_path / "ledger.db"
    fill(LedgerConfig(path=path), chain(60))
    truncated = path.read_bytes()[:-4096]
    path.write_bytes(truncated)
    with closing(SqliteLedger(path)) as ledger, pytest.raises(Damaged, match="restore a backup"):
        ledger.lead()
        ledger.head()
    assert path.read_bytes() == truncated


_LEADER = """
import sys
from pathlib import Path
from hushgrid.ledger.sqlite import SqliteLedger
ledger = SqliteLedger(Path(sys.argv[1]))
print(ledger.lead(), flush=True)
input()
print(ledger.post(b"late", "sealed_totals"), ledger.lead())
"""


@pytest.mark.processes
def test_a_paused_leader_is_replaced_and_finds_that_out_when_it_wakes(tmp_path):
    path = tmp_path / "ledger.db"
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with (
        subprocess.Popen([sys.executable, "-c", _LEADER, path], **pipes) as leader,
        closing(SqliteLedger(path)) as rival,
    ):
        assert leader.stdout.readline() == "True\n"
        assert not rival.lead()
        leader.send_signal(signal.SIGSTOP)
        try:
            eventually(rival.lead)
        finally:
            leader.send_signal(signal.SIGCONT)
        assert leader.communicate("\n")[0] == "False False\n"
        assert leader.returncode == 0
        rival.append(chain(1)[0])


@pytest.mark.xfail(strict=True, raises=Unavailable, reason="a paused writer keeps the file's lock")
def test_the_successor_of_a_leader_that_is_paused_in_mid_write_can_append(tmp_path, monkeypatch):
    monkeypatch.setattr("hushgrid.ledger.sqlite_file._BUSY_TIMEOUT_S", 0.0)
    path, records = tmp_path / "ledger.db", chain(2)
    with closing(SqliteLedger(path)) as successor, closing(sqlite3.connect(path)) as paused:
        commit(successor, records[0])
        paused.execute("BEGIN IMMEDIATE")
        successor.append(records[1])
        assert successor.head() == records[1]


def test_a_holder_that_has_never_beaten_keeps_the_lead(tmp_path, monkeypatch):
    """That of 0.3.0 writes no beat, and a restore must not take the ledger from it."""
    monkeypatch.setattr("hushgrid.ledger.file_lease.time", Mock(monotonic=itertools.count().__next__))
    with (
        (tmp_path / "ledger.db.lock").open("w") as lock,
        closing(SqliteLedger(tmp_path / "ledger.db")) as rival,
    ):
        fcntl.flock(lock, fcntl.LOCK_EX)
        assert not any(rival.lead() for _ in range(100))
