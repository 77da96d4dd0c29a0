"""N441: a jump of the wall clock restarts a leader or a concentrator, so one in every pass stops them."""

import pytest

from tests.findings.simulated import outcomes
from tests.findings.test_n340_to_n344_a_suspended_machine import EVERYONE, in_cells
from tests.findings.wrong_clocks import Clocks, gate_s

STILL_OPEN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="N441: no pass is ever finished")


@pytest.mark.parametrize("by_s", [0.5, pytest.param(30.0, marks=STILL_OPEN)])
@pytest.mark.parametrize("role", ["coordinator", "concentrator"])
def test_a_clock_that_is_set_to_and_fro_costs_nobody_an_interval(monkeypatch, role, by_s):
    clocks = Clocks(monkeypatch, 2, **({"coordinators": 2} if role == "coordinator" else in_cells()))
    roll_calls_at, struck = set(), []

    def in_each_pass(peer, moment):
        if (peer.role, moment) == (role, "sending RollCall") and struck in ([], [peer]):
            struck[:] = [peer]
            roll_calls_at.add(clocks.network.now)
            clocks.step([peer], by_s * (len(roll_calls_at) % 2))
            clocks.network.processes[peer].pause(0.1)  # so that it looks at its clock

    clocks.play_to(gate_s(0.9))
    clocks.cluster.on_moment = in_each_pass
    clocks.play_to(gate_s(1.95))
    assert struck and outcomes(clocks.cluster) == [EVERYONE] * 2
