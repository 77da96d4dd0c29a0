"""The benchmark of the authority, on a street."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

from hushgrid.authority.register import Register
from hushgrid.fleet.names import Peer


@pytest.mark.processes
def test_it_leaves_a_deployment_with_the_homes_those_that_joined_and_one_revoked(tmp_path):
    command = [
        sys.executable,
        "-m",
        "benchmarks.authority",
        "--homes",
        "30",
        "--seconds",
        "1",
        "--out",
        tmp_path / "grid",
    ]
    result = subprocess.run(
        command, cwd=Path(__file__).parents[2], capture_output=True, text=True, check=False
    )
    assert result.returncode == 0, result.stderr
    assert {"make_s", "join_s", "rush_worst_s", "revoke_s"} <= json.loads(result.stdout).keys()
    register = Register.load(tmp_path / "grid/authority")
    assert register.directory.fleet.home_count == register.hosts.count == 132
    assert register.directory.revoked == {register.certificates(Peer("host", 0))[0].serial}
