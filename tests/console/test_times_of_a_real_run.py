"""The times of a stalled interval on real processes, read after its leader has gone."""

import os
import signal
import time
from pathlib import Path

import pytest

from hushgrid.console.waterfall import Waterfall
from hushgrid_testbed.cluster.launcher import Launcher
from hushgrid_testbed.cluster.prepare import Options
from hushgrid_testbed.scenario.scenario import load_scenario
from tests.support import eventually
from tests.testbed.cluster.runs import hushgrid, made

STALL_S, PERIOD_S, HOST = 1.3, 6.0, 3


@pytest.mark.processes(minutes=1)
def test_another_coordinator_says_which_host_stalled(tmp_path: Path) -> None:
    scenario, out = made(tmp_path, 3)
    options = Options(coordinators=2, ledger="etcd", period_s=PERIOD_S, deadline_s=PERIOD_S - 0.5)
    with Launcher(load_scenario(scenario), out, options) as launcher:

        def times(coordinator: int, interval: int) -> Waterfall | None:
            config = launcher.run.config(f"coordinator-{coordinator}")
            said = hushgrid("status", config, "--times", interval, "--json").stdout
            found = Waterfall.model_validate_json(said) if said else None
            return found if found and found.clearing_s else None

        launcher.start()
        gate_at, pid = launcher.wait_for(0).gate_closed_at + PERIOD_S, launcher.nodes.pid(f"host-{HOST}")
        assert pid
        time.sleep(max(0.0, gate_at - 0.2 - time.time()))
        os.kill(pid, signal.SIGSTOP)
        time.sleep(max(0.0, gate_at + STALL_S - time.time()))
        os.kill(pid, signal.SIGCONT)
        leader = eventually(lambda: times(0, 1)).coordinator
        launcher.nodes.kill(f"coordinator-{leader}", hold=True)
        stalled = eventually(lambda: times(1 - leader, 1))
        eventually(lambda: times(1 - leader, 2))
    cells = next(step.cells for step in stalled.steps if step.cells)
    assert cells.slowest and f"for the bid of host {HOST}, which came" in " ".join(stalled.lines())
    wait = next(wait for wait in cells.slowest.waits if wait.host == HOST)
    assert wait.until_s > STALL_S - 0.1
