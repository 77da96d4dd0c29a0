"""`hushgrid check` on folders: any layout of sound files passes, and damage is named."""

import json
import random
import shutil

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from hushgrid_testbed.check import setpoint_files
from hushgrid_testbed.check.files import check_run
from hushgrid_testbed.scenario.markets import hundredfold_jump, no_bids, one_after_another, shortage
from tests.testbed.check.correct_run import correct_run, write_market
from tests.testbed.cluster.runs import hushgrid

MARKET = one_after_another([shortage(6), no_bids(6), hundredfold_jump(6)])


@pytest.fixture
def run():
    return correct_run(MARKET, left_out={4: [5]})


@pytest.fixture
def scenario(tmp_path):
    return write_market(tmp_path / "scenario", MARKET)


@pytest.mark.processes
def test_a_correct_run_exits_0_with_its_figures(run, scenario, tmp_path):
    result = hushgrid("check", scenario, run.write(tmp_path / "run"))
    assert result.returncode == 0, result.stdout + result.stderr
    assert "6 fresh, 3 stale (3 shortage)" in result.stdout
    assert "worst 10.50 s" in result.stdout


@pytest.mark.processes
def test_a_broken_promise_exits_1_and_is_named(run, scenario, tmp_path):
    run.faults.clear()
    text, machine = (
        hushgrid("check", scenario, run.write(tmp_path / "run")),
        hushgrid("check", scenario, tmp_path / "run", "--json"),
    )
    assert (text.returncode, machine.returncode) == (1, 1)
    assert "BROKEN  promise 5: participation\n          interval 4: 1 of the 6 homes" in text.stdout
    assert [(f["promise"], f["interval"]) for f in json.loads(machine.stdout)["findings"]] == [(5, 4)] * 2
    assert "only because healthy agents were left out" in text.stdout


@pytest.mark.parametrize(("deadline_s", "broken"), [(240.0, {}), (0.001, {4: 6})])
def test_fresh_records_are_held_to_the_deadline_in_the_summary(run, scenario, tmp_path, deadline_s, broken):
    (run.write(tmp_path / "run") / "summary.json").write_text(
        json.dumps({"deadline_s": deadline_s, "period_s": 300.0})
    )
    assert check_run(scenario, tmp_path / "run").broken == broken


@pytest.mark.processes
def test_a_run_that_does_not_exist_is_bad_input(scenario, tmp_path):
    result = hushgrid("check", scenario, tmp_path / "nowhere")
    assert result.returncode == 2
    assert "nowhere: no such folder" in result.stderr and "Traceback" not in result.stderr


@pytest.mark.parametrize("window_rows", [1, 20, 1000])
@pytest.mark.parametrize("shuffled", [False, True])
def test_the_layout_of_the_rows_does_not_matter(run, scenario, tmp_path, monkeypatch, window_rows, shuffled):
    monkeypatch.setattr(setpoint_files, "WINDOW_ROWS", window_rows)
    run.row(1, 4, "base")["acted_at"] = None
    run.row(7, 4, "base")["setpoint_kw"] += 1
    if shuffled:
        random.Random(0).shuffle(run.rows)
    folder = run.write(tmp_path / "run")
    for path in (folder / "setpoints").iterdir():
        pq.write_table(pq.read_table(path), path, row_group_size=4)
    pq.write_table(pq.read_table(path).slice(0, 0), folder / "setpoints/empty.parquet")
    assert check_run(scenario, folder) == run.judge()


def cut_short(path):
    path.write_bytes(path.read_bytes()[:-20])


def replace_column(name, value):
    def damage(path):
        table = pq.read_table(path).drop_columns(name)
        pq.write_table(table.append_column(name, pa.array([value] * len(table))), path)

    return damage


@pytest.mark.parametrize(
    ("name", "damage", "words"),
    [
        ("ledger.jsonl", lambda path: path.unlink(), "ledger.jsonl can't be read"),
        ("ledger.jsonl", cut_short, "ledger.jsonl line 9 is damaged"),
        ("ledger.jsonl", lambda path: path.write_bytes(b'{"a": "\xff"}\n[]'), "line 1 is damaged"),
        ("ledger.jsonl", lambda path: path.write_text('{"interval": 0}'), "missing required field"),
        ("faults.jsonl", cut_short, "faults.jsonl line 1 is damaged"),
        ("faults.jsonl", lambda path: path.unlink(), "were left out"),
        ("openings.jsonl", lambda path: path.unlink(), "openings.jsonl can't be read"),
        ("openings.jsonl", cut_short, "openings.jsonl line 12 is damaged"),
        ("summary.json", lambda path: path.write_text("{"), "summary.json is damaged"),
        ("setpoints", shutil.rmtree, "setpoints is missing"),
        ("setpoints/0.parquet", lambda path: path.unlink(), "has no row"),
        ("setpoints/0.parquet", cut_short, "0.parquet can't be read"),
        (
            "setpoints/0.parquet",
            lambda path: pq.write_table(pa.table({"interval": [0]}), path),
            "agent is missing",
        ),
        ("setpoints/0.parquet", replace_column("interval", 99), "an interval that the scenario lacks"),
        ("setpoints/0.parquet", replace_column("stale", None), "stale has nulls"),
        ("setpoints/0.parquet", replace_column("agent", "seven"), "0.parquet can't be read"),
        ("setpoints/0.parquet", replace_column("hash", None), "not the committed one"),
        ("setpoints/0.parquet", replace_column("setpoint_kw", None), "not a finite number"),
    ],
)
def test_a_missing_or_damaged_file_is_a_finding(run, scenario, tmp_path, name, damage, words):
    damage(run.write(tmp_path / "run") / name)
    findings = [str(finding) for finding in check_run(scenario, tmp_path / "run").findings]
    assert any(words in finding for finding in findings), findings
