"""The auditor as real processes, which an outsider kills, pauses and wipes."""

import json
from pathlib import Path

import pytest

from tests.support import PATIENCE_S
from tests.testbed.cluster.runs import (
    assert_checks_clean,
    hushgrid,
    lines,
    made,
    running,
    wipe_and_kill,
)

pytestmark = pytest.mark.processes


def test_every_opening_is_in_the_runs_files(tmp_path: Path) -> None:
    scenario, out = made(tmp_path, 3, hosts=3)
    assert hushgrid("run", scenario, "--out", out).returncode == 0
    assert_checks_clean(scenario, out)
    intervals = [line["interval"] for line in lines(out / "openings.jsonl")]
    counts = json.loads((out / "summary.json").read_text())["openings"]
    assert counts == [intervals.count(interval) for interval in range(3)]
    assert min(counts) >= 2


def test_a_run_needs_an_auditor(tmp_path: Path) -> None:
    result = hushgrid("run", tmp_path, "--out", tmp_path / "run", "--auditors", 0)
    assert result.returncode == 2
    assert "only an auditor can open a total" in result.stderr


def test_an_auditor_that_an_outsider_wipes_and_kills_comes_back_and_serves(tmp_path: Path) -> None:
    scenario, out = made(tmp_path, 12, hosts=3)
    with running(scenario, out, "--deadline-s", 60) as launcher:
        wipe_and_kill(out, "auditor-0")
        assert launcher.wait(2 * PATIENCE_S) == 0
    assert_checks_clean(scenario, out)
    kinds = {fault["kind"] for fault in lines(out / "faults.jsonl")}
    assert kinds - {"auditor_stall"} == {"auditor_kill", "auditor_wipe"}  # it is paused while it is wiped
    assert [record["status"] for record in lines(out / "ledger.jsonl")].count("stale") <= 1
    assert lines(out / "openings.jsonl")[0]["interval"] == 0
