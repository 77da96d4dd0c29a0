"""N441: a jump of the wall clock restarted a leader or a concentrator, so one in every pass stopped them."""

from functools import partial

import pytest

from tests.findings.simulated import LEADER, once_at, outcomes
from tests.findings.suspended import (
    EVERYONE,
    HOST,
    Machines,
    in_cells,
    play_a_suspension,
)
from tests.findings.wrong_clocks import Clocks, gate_s


@pytest.mark.parametrize("by_s", [0.5, 30.0, -30.0])
@pytest.mark.parametrize("role", ["coordinator", "concentrator"])
def test_a_clock_that_is_set_to_and_fro_costs_nobody_an_interval(monkeypatch, role, by_s):
    clocks = Clocks(monkeypatch, 2, **({"coordinators": 2} if role == "coordinator" else in_cells()))
    passes_at, struck = set(), []

    def in_each_pass(peer, moment):
        if (peer.role, moment) == (role, "sending Proofs") and struck in ([], [peer]):
            struck[:] = [peer]
            passes_at.add(clocks.network.now)
            clocks.step([peer], by_s * (len(passes_at) % 2))
            clocks.network.processes[peer].pause(0.1)  # so that it looks at its clock

    clocks.play_to(gate_s(0.9))
    clocks.cluster.on_moment = in_each_pass
    clocks.play_to(gate_s(1.95))
    assert struck and outcomes(clocks.cluster) == [EVERYONE] * 2


@pytest.mark.parametrize("every_s", [0.3, 1.0])
@pytest.mark.parametrize("who", ["the leader", "concentrators"])
def test_nor_does_one_that_never_rests(monkeypatch, who, every_s):
    machines = Machines(monkeypatch, 3, **in_cells())
    for jump in range(int(40 / every_s)):
        machines.play_to(gate_s(0.5) + jump * every_s)
        machines.step(machines.named(who), 30.0 * (jump % 2))
    machines.step(machines.named(who), 0.0)
    assert machines.finish() == []
    assert outcomes(machines.cluster) == [EVERYONE] * 3


@pytest.mark.parametrize("moment", ["sending Proofs", "sending Commit", 0.9])
@pytest.mark.parametrize(
    "who", ["the leader", "the servers and a host", "concentrators", "a concentrator and a host", "all"]
)
def test_a_clock_that_has_jumped_as_far_before_hides_no_suspension(monkeypatch, who, moment):
    machines = Machines(monkeypatch, 6, **in_cells())
    jumping = [LEADER, *machines.cluster.concentrators]
    for at, ahead_s in (0.2, 35.0), (0.4, 0.0):
        machines.network.after(gate_s(at), partial(machines.step, jumping, ahead_s))
    play_a_suspension(machines, who, moment, 35.0)


@pytest.mark.parametrize("earlier_jump_s", [0.0, 30.0])
def test_the_word_of_an_auditor_that_slept_too_is_not_taken(monkeypatch, earlier_jump_s):
    machines = Machines(monkeypatch, 4)
    for at, ahead_s in (0.2, earlier_jump_s), (0.4, 0.0):
        machines.network.after(gate_s(at), partial(machines.step, [LEADER], ahead_s))

    def strike():
        machines.suspend([LEADER, HOST, *machines.cluster.auditors], 35.0)
        machines.step(machines.cluster.auditors, -35.0)

    once_at(machines.cluster, "sending Commit", 2, lambda: machines.network.after(0, strike))
    machines.play_to(gate_s(3.5))
    assert machines.taken_too_late == []
