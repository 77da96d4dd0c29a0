"""A host whose clock jumps between a record's arrival and the act held, marked stale (N542)."""

import pytest

from hushgrid.services.host.store import Store
from tests.findings.simulated import LEADER, outcomes
from tests.findings.test_n340_to_n344_a_suspended_machine import EVERYONE, HOST, Machines, in_cells
from tests.findings.wrong_clocks import Clocks, gate_s


def test_it_takes_its_setpoints_once_it_knows_the_time(monkeypatch):
    clocks = Clocks(monkeypatch, 1)
    cluster, host = clocks.cluster, clocks.cluster.hosts[2]

    def jump(peer, moment):
        if (peer, moment) == (host, "after saving record"):
            clocks.step([host], 3600.0)

    cluster.on_moment = jump
    clocks.play_to(gate_s(0.9))
    assert [act for act in cluster.acts if act.host == host.number and not act.setpoints.stale_for.any()]


def in_the_save(machines, strike):
    """Of interval 1's record. Returns what the host's devices are told from then on."""
    cluster, before = machines.cluster, []

    def watch(peer, moment):
        if (peer, moment, cluster.interval) == (HOST, "after saving record", 2) and not before:
            before.append(len(cluster.acts))
            strike()

    cluster.on_moment = watch
    return lambda: [
        (act.setpoints.interval, "stale" if act.setpoints.stale_for.all() else "fresh")
        for act in cluster.acts[before[0] :]
        if act.host == HOST.number
    ]


@pytest.mark.parametrize("setup", [dict, in_cells])
@pytest.mark.parametrize(("from_s", "to_s"), [(0.0, 30.0), (-3600.0, 0.0)])
def test_so_it_does_if_the_clock_is_set_right_and_in_a_cell(monkeypatch, setup, from_s, to_s):
    machines = Machines(monkeypatch, 3, **setup())
    machines.play_to(gate_s(0.2))
    machines.step([HOST], from_s)
    told = in_the_save(machines, lambda: machines.step([HOST], to_s))
    assert machines.finish() == []
    assert told()[:2] == [(1, "fresh"), (2, "fresh")]
    assert outcomes(machines.cluster) == [EVERYONE] * 3


def test_with_nobody_to_ask_its_devices_soon_hold(monkeypatch):
    machines = Machines(monkeypatch, 3)

    def strike():
        machines.step([HOST], 30.0)
        machines.network.after(0, lambda: machines.restart([LEADER], down_s=1000))

    told = in_the_save(machines, strike)
    machines.play_to(gate_s(1) + 4)
    assert told() == [(1, "stale")]


@pytest.mark.parametrize("leader_slept_too", [False, True])
def test_after_a_real_suspension_the_record_is_not_fresh(monkeypatch, leader_slept_too):
    """That leader resumes with its wall clock where it stopped."""
    machines = Machines(monkeypatch, 6)

    def strike():
        machines.suspend_in_a_job(HOST, 35.0)
        if leader_slept_too:
            machines.suspend([LEADER], 35.0)
            machines.step([LEADER], -35.0)

    told = in_the_save(machines, strike)
    machines.play_to(gate_s(5.9))
    assert machines.taken_too_late == []
    assert told()[0][1] == "stale" and told()[-1] == (5, "fresh")


@pytest.mark.parametrize("slept_s", [0.0, 35.0])
def test_a_crash_while_it_waits_breaks_no_promise(monkeypatch, slept_s):
    machines = Machines(monkeypatch, 5)

    def strike():
        machines.step([HOST], 30.0)
        machines.network.after(0, lambda: machines.restart([HOST], down_s=slept_s + 0.1))

    told = in_the_save(machines, strike)
    assert machines.finish() == []
    assert machines.taken_too_late == [] and ((1, "fresh") in told()) == (slept_s == 0)


@pytest.mark.parametrize("has_slept", [False, True])
def test_so_it_is_with_a_jump_after_the_setpoints_are_worked_out(monkeypatch, has_slept):
    machines, remember = Machines(monkeypatch, 5), Store._remember
    process = machines.network.processes[HOST]

    def and_strike(self, judged, setpoints):
        remember(self, judged, setpoints)
        if self is process.node.host._store and setpoints.interval == 1:
            machines.suspend_in_a_job(HOST, 35.0) if has_slept else machines.step([HOST], 35.0)

    monkeypatch.setattr(Store, "_remember", and_strike)
    told = in_the_save(machines, lambda: None)
    assert machines.finish() == []
    assert told()[0] == (1, "stale" if has_slept else "fresh")
    assert machines.taken_too_late == []
