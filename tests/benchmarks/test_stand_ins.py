"""The benchmark with stand-ins still runs against the real servers."""

import json
import subprocess
import sys

import pytest


@pytest.mark.processes
def test_stand_ins_are_cleared_while_homes_join_and_renew_and_workers_are_killed_and_paused(tmp_path):
    options = "--homes 360 --cell-hosts 30 --intervals 3 --period-s 10 --start-s 18 --stand-ins 1"
    options += " --workers 2 --lose-workers"
    command = [sys.executable, "-m", "benchmarks.stand_ins", "--out", tmp_path / "run", *options.split()]
    done = subprocess.run(command, capture_output=True, text=True, check=False)
    assert done.returncode == 0, done.stdout + done.stderr
    figures = json.loads(done.stdout)
    assert (figures["fresh"], figures["joins"], figures["renewals"]) == (3, 3, 3)
    assert figures["workers_lost"] >= 2
    assert len(figures["planted"]) == 2 and all(figures["planted"].values())
