"""`hushgrid ledger`, as a user calls it."""

import csv
import json
import sqlite3
import sys
import zlib
from contextlib import closing

import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from hushgrid.cli.main import main
from hushgrid.ledger import backup
from hushgrid.ledger.export import csv_lines, write_parquet
from hushgrid.ledger.location import LedgerConfig, LedgerFile, open_ledger
from hushgrid.protocol.record import LateAct
from hushgrid.system.config import load_table, write_table
from hushgrid_etcd.config import MemberConfig
from tests.ledger.support import chain, contents, eventually, fill

RECORDS = chain(12)


@pytest.fixture
def run(tmp_path, monkeypatch, capsys):
    """In a folder that holds `source.db`. Returns the exit code and all that was printed."""
    monkeypatch.chdir(tmp_path)
    fill(LedgerConfig(path=tmp_path / "source.db"), RECORDS)

    def run(command):
        monkeypatch.setattr(sys, "argv", ["hushgrid", "ledger", *command.split()])
        return main(), "".join(capsys.readouterr())

    return run


@pytest.fixture
def target(config, tmp_path):
    write_table(tmp_path / "target.toml", LedgerFile(config))
    return config


def test_every_format_holds_every_field(run, tmp_path):
    for kind in ("jsonl", "csv", "parquet"):
        assert run(f"export source.db --out out.{kind}")[0] == 0
    rows = [record.to_json() for record in RECORDS]
    lines = [json.loads(line) for line in (tmp_path / "out.jsonl").read_text().splitlines()]
    assert lines == json.loads(json.dumps(rows))
    rows = [row | {"late_acts": []} for row in rows]
    table = pq.read_table(tmp_path / "out.parquet").to_pylist()
    assert [
        row | {name: dict(row[name]) for name in ("generators", "offers", "steps")} for row in table
    ] == rows
    cells = list(csv.DictReader((tmp_path / "out.csv").read_text().splitlines()))[3]
    assert cells.keys() == rows[3].keys()
    assert (float(cells["price"]), json.loads(cells["left_out"])) == (RECORDS[3].price, [0, 37, 74])


def test_a_table_has_the_late_receipts_that_members_are_paid_by(tmp_path):
    record = replace(RECORDS[3], late_acts=(LateAct(RECORDS[0].hash, (4, 6)),))
    write_parquet([record], tmp_path / "out.parquet")
    [cells] = csv.DictReader(line.decode() for line in csv_lines([record]))
    [row] = pq.read_table(tmp_path / "out.parquet").to_pylist()
    assert json.loads(cells["late_acts"]) == row["late_acts"]
    assert row["late_acts"] == [{"record_hash": RECORDS[0].hash, "bounds": [4, 6]}]


@pytest.mark.parametrize(
    ("change", "complaint"),
    [
        (lambda rows: rows[5].update(price=1.0), "record 5 does not match"),
        (lambda rows: rows[5].update(left_out=[]), "record 5 does not match"),
        (lambda rows: rows[5].update(left_out=[0, 0]), "record 5 does not match"),
        (lambda rows: rows[5].update(left_out=[2**40]), "line 6 is not a record"),
        (lambda rows: rows[5].update(chain(1, RECORDS[4], 1.0)[0].to_json()), "record 6 does not follow"),
        (lambda rows: rows.pop(5), "record 5 is missing"),
        (lambda rows: rows.pop(), "cut short"),
        (lambda rows: None, None),
    ],
)
def test_a_tampered_export_is_found_out(run, tmp_path, change, complaint):
    rows = [record.to_json() for record in RECORDS]
    change(rows)
    (tmp_path / "ledger.jsonl").write_text("".join(json.dumps(row) + "\n" for row in rows))
    code, said = run(f"verify ledger.jsonl --expect {RECORDS[-1].hash}")
    assert code == bool(complaint) and (complaint or "12 records") in said


@pytest.mark.parametrize("off_by_s", [0, 60])
def test_a_backup_of_another_chain_is_not_restored(run, tmp_path, target, off_by_s):
    """It filled an empty ledger, which then took no backup of its own chain."""
    write_table(tmp_path / "plain.toml", LedgerFile(target))
    first_gate_at = RECORDS[-1].gate_closed_at - 300 * RECORDS[-1].interval + off_by_s
    with (tmp_path / "target.toml").open("a") as config:
        config.write(f"\n[timetable]\nfirst_gate_at = {first_gate_at}\n")
    code, printed = run("restore source.db --into target.toml")
    assert (code, "another chain" in printed) == ((1, True) if off_by_s else (0, False))
    assert f"Added {len(RECORDS) if off_by_s else 0} " in run("restore source.db --into plain.toml")[1]


def test_a_damaged_ledger_gives_no_backup_and_restores_nothing(run, tmp_path):
    with closing(sqlite3.connect("source.db")) as database, database:
        database.execute("DELETE FROM records WHERE interval = 7")
    for command in ("verify source.db", "backup source.db --out copy.db", "restore source.db --into new.db"):
        code, said = run(command)
        assert code == 1 and "record 7 is missing" in said
    assert all(path.name.startswith("source.db") for path in tmp_path.iterdir())


def test_restore_resumes_and_a_ledger_in_use_can_be_backed_up(run, target, tmp_path):
    fill(target, RECORDS[:5])
    assert "Added 7 records" in run("restore source.db --into target.toml")[1]
    assert "Added 0 records" in run("restore source.db --into target.toml")[1]
    with closing(open_ledger(target, 0)) as coordinator:
        eventually(coordinator.lead)
        assert run("backup target.toml --out copy.db")[0] == 0
    assert contents(LedgerConfig(path=tmp_path / "copy.db")) == RECORDS


@pytest.mark.parametrize("length", [5, 15])
def test_restore_never_forks(run, target, length):
    other = RECORDS[:3] + chain(length - 3, RECORDS[2], price=1.0)
    fill(target, other)
    code, said = run("restore source.db --into target.toml")
    assert code == 1 and "histories differ" in said and contents(target) == other


def test_restore_does_not_race_a_coordinator(run, target, monkeypatch):
    monkeypatch.setattr(backup, "_LEAD_WAIT_S", 0.0)
    with closing(open_ledger(target, 0)) as coordinator:
        eventually(coordinator.lead)
        assert "stop all coordinators" in run("restore source.db --into target.toml")[1]
    assert contents(target) == []


@pytest.mark.parametrize(
    ("command", "complaint"),
    [
        ("verify nowhere.db", "nowhere.db: can't be read"),
        ("verify source.db.lock", "is not a config"),
        ("backup source.db --out source.db", "exists already"),
        ("export source.db --out out.xls", "must end in"),
        ("export source.db --out no/folder.csv", "can't be written"),
        ("init . a:1 b:1 c:1", "not empty"),
        ("init new a:1 a:2 c:1", "a port twice"),
    ],
)
def test_mistakes_are_named(run, command, complaint):
    code, said = run(command)
    assert code == 2 and complaint in said


def test_each_folder_from_init_can_be_moved_to_its_machine(run, tmp_path):
    assert run("init new one.example:2379 10.0.0.2:2379 [fd00::3]:2379")[0] == 0
    moved = (tmp_path / "new" / "member-1").rename(tmp_path / "elsewhere")
    member = load_table(moved / "member.toml", MemberConfig)
    assert member.data_dir == moved / "data" and member.key_file.stat().st_mode & 0o077 == 0
    ledger = load_table(tmp_path / "new" / "client" / "ledger.toml", LedgerFile).ledger
    assert ledger.endpoints[2] == "https://[fd00::3]:2379" and ledger.cert_file.exists()


def test_an_export_is_verified_and_restored_where_zlib_packs_differently(run, tmp_path, monkeypatch):
    """As zlib-ng does."""
    assert run("export source.db --out out.jsonl")[0] == 0
    monkeypatch.setattr(zlib, "compress", lambda data, _level, compress=zlib.compress: compress(data, 0))
    assert run(f"verify out.jsonl --expect {RECORDS[-1].hash}")[0] == 0
    assert run("restore out.jsonl --into restored.db")[0] == 0
    restored = contents(LedgerConfig(path=tmp_path / "restored.db"))
    assert [each.to_json() for each in restored] == [each.to_json() for each in RECORDS]
