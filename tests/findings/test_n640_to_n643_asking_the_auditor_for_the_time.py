"""N640 to N643: the auditor was asked for the time too often or too seldom, or the wrong replica believed."""

from functools import partial

import pytest

from hushgrid.fleet.names import Peer
from hushgrid.protocol import messages as m
from tests.findings.simulated import LEADER, once_at, outcomes, sending_through
from tests.findings.test_n340_to_n344_a_suspended_machine import EVERYONE, HOST, Machines, in_cells
from tests.findings.test_n503_a_server_that_slept_too import SETUPS
from tests.findings.wrong_clocks import gate_s

AS_FAR = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="N344: its clock bears the old time out"
)


@pytest.mark.parametrize("setup", SETUPS)
@pytest.mark.parametrize("wrong", ["auditor", "leader"])
def test_one_fast_clock_keeps_out_no_host_that_slept(monkeypatch, setup, wrong):
    """The host's is 2 s ahead, which is within the slack."""
    machines = Machines(monkeypatch, 4, **SETUPS[setup]())
    machines.step([HOST], 2.0)
    for at, ahead_s in (0.2, -8.0), (0.4, 8.0):
        machines.play_to(gate_s(at))
        machines.step([LEADER] if wrong == "leader" else machines.cluster.auditors, ahead_s)
    machines.play_to(gate_s(1.2))
    machines.suspend([HOST], 7.0)
    assert machines.finish() == []
    assert outcomes(machines.cluster) == [EVERYONE] * 4


@pytest.mark.parametrize("setup", SETUPS)
@pytest.mark.parametrize("behind_s", [0.0, 3600.0, pytest.param(35.0, marks=AS_FAR)])
def test_a_host_whose_clock_is_far_behind_takes_no_old_record(monkeypatch, setup, behind_s):
    """It sleeps with its leader, which resumes with its wall clock where it stopped."""
    machines = Machines(monkeypatch, 6, **SETUPS[setup]())
    servers = [LEADER, *machines.cluster.concentrators]
    machines.play_to(gate_s(0.2))
    machines.step([HOST], -behind_s)

    def strike():
        machines.suspend([HOST, *servers], 35.0)
        machines.step(servers, -35.0)

    once_at(machines.cluster, "sending Commit", 2, lambda: machines.network.after(0, strike))
    machines.play_to(gate_s(4.2))
    machines.step([HOST], 0.0)
    machines.play_to(gate_s(5.9))
    assert machines.taken_too_late == []
    assert outcomes(machines.cluster)[5] == EVERYONE


@pytest.mark.parametrize("late_s", [0.0, 0.6, 1.5])
def test_a_slow_auditor_costs_a_concentrator_whose_clock_jumps_no_pass(monkeypatch, late_s):
    def send(world, peer, message):
        if isinstance(message, m.Time):
            machines.network.after(late_s, partial(world.send, [peer], message))
        else:
            world.send([peer], message)

    machines = Machines(monkeypatch, 3, wrap=sending_through(Peer("auditor", 0), send), **in_cells())
    concentrator, roll_calls_at = machines.cluster.concentrators[0], set()

    def in_each_pass(peer, moment):
        if (peer, moment) == (concentrator, "sending RollCall"):
            roll_calls_at.add(machines.network.now)
            machines.step([peer], 30.0 * (len(roll_calls_at) % 2))
            machines.network.processes[peer].pause(0.1)  # so that it looks at its clock

    machines.play_to(gate_s(0.9))
    machines.cluster.on_moment = in_each_pass
    assert machines.finish() == []
    assert outcomes(machines.cluster) == [EVERYONE] * 3


@pytest.mark.parametrize("behind_s", [0.0, 3600.0, pytest.param(35.0, marks=AS_FAR)])
def test_one_replica_that_is_behind_hides_no_suspension(monkeypatch, behind_s):
    machines = Machines(monkeypatch, 6, auditors=3)
    machines.step(machines.cluster.auditors[2:], -behind_s)

    def strike():
        machines.suspend([HOST, LEADER], 35.0)
        machines.step([LEADER], -35.0)

    once_at(machines.cluster, "sending Commit", 2, lambda: machines.network.after(0, strike))
    machines.play_to(gate_s(5.9))
    assert machines.taken_too_late == []
    assert outcomes(machines.cluster)[5] == EVERYONE
