"""The tests' wall clock does not jump when their machine is suspended."""

import os
import subprocess
import sys
import time
from pathlib import Path

import pytest

from benchmarks.clearing.wrong_clocks import faked_clock
from tests.steady_clock.sitecustomize import SteadyClock

_BOTH_CLOCKS = "import time, hushgrid_testbed.chaos.witness as w; print(time.time(), w.true_time())"


@pytest.mark.parametrize(("jump_s", "seen_s"), [(35.0, 0.0), (-35.0, 0.0), (0.25, 0.25)])
def test_a_jump_is_left_out_and_nothing_else(jump_s: float, seen_s: float) -> None:
    clocks = {time.CLOCK_REALTIME: 1000.0, time.CLOCK_MONOTONIC: 10.0}
    steady = SteadyClock(clocks.__getitem__)
    clocks.update({time.CLOCK_REALTIME: 1005.0 + jump_s, time.CLOCK_MONOTONIC: 15.0})
    assert steady.time() == steady.clock_gettime(time.CLOCK_REALTIME) == 1005.0 + seen_s
    assert steady.clock_gettime(time.CLOCK_MONOTONIC) == 15.0


@pytest.mark.processes
@pytest.mark.parametrize(("how", "seen_s"), [("by the machine", 0), ("by the test", 3600)])
def test_a_process_sees_only_the_jumps_that_its_test_makes(tmp_path: Path, how: str, seen_s: int) -> None:
    (tmp_path / "faketime").write_text("+3600\n")
    try:
        env = os.environ | faked_clock(tmp_path / "faketime")
    except FileNotFoundError as missing:
        pytest.skip(str(missing))
    if how == "by the machine":
        env["FAKETIME"] = Path(env.pop("FAKETIME_TIMESTAMP_FILE")).read_text().strip()
    began_at = time.time()
    printed = subprocess.check_output([sys.executable, "-c", _BOTH_CLOCKS], env=env)
    assert [round((float(at) - began_at) / 3600) * 3600 for at in printed.split()] == [seen_s, seen_s]
