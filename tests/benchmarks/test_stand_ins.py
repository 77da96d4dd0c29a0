"""The benchmark with stand-ins still runs against the real servers."""

import json
import subprocess
import sys


def test_real_servers_clear_a_fleet_of_stand_ins_while_homes_join_and_renew(tmp_path):
    options = "--homes 360 --cell-hosts 30 --intervals 2 --period-s 12 --start-s 35 --stand-ins 1"
    command = [sys.executable, "-m", "benchmarks.stand_ins", "--out", tmp_path / "run", *options.split()]
    done = subprocess.run(command, capture_output=True, text=True, check=False)
    assert done.returncode == 0, done.stdout + done.stderr
    figures = json.loads(done.stdout)
    assert (figures["fresh"], figures["joins"], figures["renewals"]) == (2, 2, 2)
    assert len(figures["planted"]) == 2 and all(figures["planted"].values())
