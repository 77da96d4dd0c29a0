"""The benchmark of a town, on a street."""

import json
import subprocess
import sys
from pathlib import Path

import pytest


@pytest.mark.processes
def test_a_real_home_takes_part_and_the_brokers_count_what_homes_send(tmp_path: Path) -> None:
    street = "--homes 24 --generators 6 --intervals 2 --emulators 2 --slow-hosts 0 --far-homes 0 --idle-s 0"
    command = [sys.executable, "-m", "benchmarks.field", *street.split(), "--save", tmp_path / "figures"]
    result = subprocess.run(
        command, cwd=Path(__file__).parents[2], capture_output=True, text=True, check=False
    )
    assert result.returncode == 0, result.stdout + result.stderr
    figures = json.loads((tmp_path / "figures").read_text())
    assert figures["real_home_took_part"] == [2, 2]
    assert figures["sent_by_interval"][1] > 6
    assert figures["real_home_clearing_ms"] > 0
    slowest = figures["waterfalls"]["slowest"]
    assert f"Interval {slowest['interval']} took" in result.stdout
    assert {"summing", "opening", "delivering"} <= {step["name"] for step in slowest["steps"]}
