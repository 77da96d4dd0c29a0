"""A virtual machine that is suspended takes nothing old as fresh, although its monotonic clocks stood."""

import csv
from functools import partial
from types import SimpleNamespace

import numpy as np
import pytest

from hushgrid.console import clock as consoles
from hushgrid.devices.adapters.settings import parse_device
from hushgrid.devices.household import Household
from hushgrid.fleet.names import Peer
from hushgrid.market.setpoints import Setpoints
from hushgrid.protocol import messages as m
from hushgrid.protocol.clocks import WallClock
from hushgrid.services.host.setpoints_file import SETPOINTS_FILE, SetpointsFile
from hushgrid_testbed.simulator.machines import EPOCH
from tests.protocol.clocks.suspended import EVERYONE, HOST, Machines, in_cells, play_a_suspension
from tests.protocol.clocks.wrong_clocks import PERIOD_S, YEAR_S, gate_s
from tests.protocol.support import LEADER, once_at, outcomes, sending_through
from tests.services.host import one_street
from tests.services.host.moments import alone_from_the_save, before_it_acts


@pytest.mark.slow
@pytest.mark.parametrize("moment", ["sending Begin", "sending Branch", "sending Commit", 0.9])
@pytest.mark.parametrize(
    "who",
    ["a host", "hosts", "the leader", "auditors", "the leader and a host", "the servers and a host", "all"],
)
def test_nothing_old_is_fresh_and_the_next_gate_has_everyone(monkeypatch, who, moment):
    play_a_suspension(Machines(monkeypatch, 6), who, moment, 35.0)


@pytest.mark.parametrize("who", ["a host", "the leader", "all"])
def test_so_it_is_after_a_short_one(monkeypatch, who):
    play_a_suspension(Machines(monkeypatch, 6), who, 0.9, 7.0)


def after_a_suspension_that_no_clock_shows(monkeypatch) -> Machines:
    machines = Machines(monkeypatch, 4)

    def strike():
        machines.suspend([HOST], 35.0)
        machines.step([HOST], -35.0)

    once_at(machines.cluster, "sending Commit", 2, strike)
    machines.play_to(gate_s(3.9))
    return machines


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing tells it that it has slept")
def test_even_a_suspension_that_no_clock_shows_makes_no_old_record_fresh(monkeypatch):
    assert after_a_suspension_that_no_clock_shows(monkeypatch).taken_too_late == []


def test_if_no_clock_shows_the_suspension_only_the_time_in_the_file_tells_a_device(monkeypatch, tmp_path):
    """The host is as it would be had it not slept, so it acts. Its rows say that they have run out."""
    machines = after_a_suspension_that_no_clock_shows(monkeypatch)
    assert machines.taken_too_late == [(HOST.number, 1)]
    assert machines.last_told(HOST).stale_for.all()

    (late,) = (
        act.setpoints
        for act in machines.cluster.acts
        if act.host == HOST.number and act.setpoints.interval == 1
    )
    monkeypatch.setattr("time.time", lambda: late.acted_at[0])
    SetpointsFile(tmp_path, machines.cluster.setup.timetable).write(late)
    rows = csv.DictReader((tmp_path / SETPOINTS_FILE).read_text().splitlines())
    assert {float(row["fresh_until"]) for row in rows} == {EPOCH + gate_s(2)}


@pytest.mark.parametrize("moment", ["sending Commit", 0.9])
@pytest.mark.parametrize("who", ["concentrators", "a concentrator and a host", "the leader", "all"])
def test_so_it_is_with_cells(monkeypatch, who, moment):
    play_a_suspension(Machines(monkeypatch, 6, **in_cells()), who, moment, 35.0)


def test_setpoints_go_stale_if_the_machine_slept_while_their_record_was_saved(monkeypatch):
    machines = Machines(monkeypatch, 3)
    told = alone_from_the_save(machines, HOST, lambda: machines.suspend_in_a_job(HOST, 35.0))
    machines.play_to(gate_s(1.5) + 35.0)
    assert {is_fresh for _, is_fresh in told()} == {False} and machines.taken_too_late == []


def test_a_record_is_not_fresh_if_the_machine_slept_just_before_it_acted(monkeypatch):
    machines = Machines(monkeypatch, 3)
    before_it_acts(monkeypatch, machines.cluster, HOST, 1, lambda: machines.suspend_in_a_job(HOST, 35.0))
    machines.play_to(gate_s(1.5) + 35.0)
    told = [act.setpoints for act in machines.cluster.acts if act.host == HOST.number]
    assert {bool(each.stale_for.all()) for each in told if each.interval == 1} == {True}


def test_bids_that_were_read_by_the_clock_that_stood_still_are_not_used(monkeypatch):
    """The leader is away until the host has reached the gate by that clock, and has restarted."""
    machines = Machines(monkeypatch, 3)
    machines.play_to(gate_s(1) - 1)
    machines.restart([LEADER], down_s=11)
    machines.suspend([HOST], 7)
    machines.play_to(gate_s(1) + 9)
    machines.restart([HOST])
    assert machines.finish() == []
    assert outcomes(machines.cluster) == [EVERYONE, ("fresh", {HOST.number}), EVERYONE]


def test_nor_are_they_read_after_a_suspension_that_came_just_after_the_gate(monkeypatch):
    machines = Machines(monkeypatch, 3)
    machines.play_to(gate_s(1) - 1)
    machines.network.processes[HOST]._worker_free_at = gate_s(1) + 1
    machines.restart([LEADER], down_s=10)
    machines.play_to(gate_s(1) + 0.5)
    machines.suspend([HOST], 7)
    assert machines.finish() == []
    assert outcomes(machines.cluster) == [EVERYONE, ("fresh", {HOST.number}), EVERYONE]


@pytest.mark.slow
@pytest.mark.parametrize("who", ["a host", "a concentrator and a host"])
def test_a_fast_clock_that_is_set_right_at_the_resume_hides_no_suspension(monkeypatch, who):
    machines = Machines(monkeypatch, 6, **in_cells())
    machines.play_to(gate_s(0.2))
    machines.step(machines.named(who), 3600)
    machines.network.after(PERIOD_S, lambda: machines.step(machines.named(who), 0))
    play_a_suspension(machines, who, "sending Commit", 35.0)


@pytest.mark.parametrize("seconds", [35.0, YEAR_S])
def test_with_no_leader_to_ask_setpoints_turn_stale_but_do_not_expire(monkeypatch, seconds):
    machines = Machines(monkeypatch, 30)
    machines.play_to(gate_s(0.2))
    machines.restart([LEADER], down_s=1000)
    machines.step([HOST], seconds)
    machines.play_to(gate_s(0.2) + 4)
    assert set(machines.last_told(HOST).stale_for.tolist()) == {1}


def test_a_restart_does_not_offer_them_as_fresh_again(monkeypatch, tmp_path):
    street = one_street.Street(monkeypatch, tmp_path / "note")
    street.play_to(one_street.gate_s(1) + 2)
    street.cluster.kill(LEADER, 1000)
    street.cluster.network.processes[street.host].node.host.mark_stale()
    street.play_to(one_street.gate_s(1) + 3)
    street.cluster.kill(street.host, 0.1)
    street.cluster.clock_offsets_s[street.host], before = 35.0, len(street.acts)
    street.play_to(one_street.gate_s(1) + 9)
    assert all(told.stale_for.all() for told in street.acts[before:])


def test_a_clock_that_is_set_between_two_gates_costs_no_interval_although_an_answer_is_lost(monkeypatch):
    lost = []

    def send(world, peer, message):
        if isinstance(message, m.Commit) and message.jump and not lost:
            lost.append(message)
        else:
            world.send([peer], message)

    machines = Machines(monkeypatch, 3, wrap=sending_through(LEADER, send))
    machines.play_to(gate_s(0.2))
    machines.step([HOST], 3600)
    assert machines.finish() == []
    assert lost and outcomes(machines.cluster) == [EVERYONE] * 3


@pytest.mark.parametrize("held_up_at", range(8))
def test_a_pause_between_two_readings_is_no_jump(held_up_at):
    readings = iter([100.0 * (at > held_up_at) for at in range(12)])
    clock = WallClock(SimpleNamespace(now=lambda: next(readings), wall=lambda: 5000 + next(readings)))
    assert not any(clock.has_jumped(1.0) for _ in range(3))


@pytest.mark.parametrize("hosts_time_leaps", [True, False])
def test_a_homes_setpoints_and_readings_age_if_its_host_finds_that_it_slept(hosts_time_leaps):
    port, agent = (
        parse_device("battery", {"capacity_kwh": 10, "max_kw": 5}, "test").port,
        np.zeros(1, np.int32),
    )
    port.report("power_kw", 0)
    port.report("soc_percent", 50)
    wall_s = [1000.0]
    household = Household(
        {"battery": port},
        300,
        now=lambda: 0.0,
        wall=lambda: wall_s[0],
        hosts_time=lambda: wall_s[0] if hosts_time_leaps else 1000.0,
    )
    household.bids(0, agent)
    household.act(
        Setpoints(0, "hash", 80.0, ("battery",), agent, *map(np.array, ([0], [2.0], [0], [False], [0.0])))
    )
    wall_s[0] += 301
    household.tick()
    assert port.command.stale == bool(household.status().stale_for) == hosts_time_leaps
    wall_s[0] += 301
    household.bids(2, agent)
    assert ("silent" in str(household.status().devices["battery"].problem)) == hosts_time_leaps


def test_a_console_has_the_time_again_with_the_first_record(monkeypatch):
    clocks = SimpleNamespace(monotonic=0.0, wall=0.0)
    monkeypatch.setattr(
        consoles, "time", SimpleNamespace(monotonic=lambda: clocks.monotonic, time=lambda: clocks.wall)
    )
    clock = consoles.Clock(lambda: None)
    for clocks.monotonic, clocks.wall in (0.0, 1000.0), (300.0, 1300.0), (301.0, 1900.0):
        clock.see(SimpleNamespace(committed_at=clocks.wall, status="fresh"))
    assert clock.now() == 1900.0


SETUPS = {"one cell": dict, "own cells": lambda: in_cells() | {"concentrators": 0}, "cells": in_cells}


def sleep_through_a_commit(machines, asleep, behind, earlier_jump_s):
    """Those that are `behind` resume with their wall clocks where they stopped."""
    cluster = machines.cluster

    def peers(roles):
        return [peer for peer in cluster.nodes if peer.role in roles]

    def strike():
        machines.suspend([HOST, *peers(asleep)], 35.0)
        machines.step(peers(behind), -35.0)

    for at, ahead_s in (0.2, earlier_jump_s), (0.4, 0.0):
        machines.network.after(gate_s(at), partial(machines.step, [LEADER, *cluster.concentrators], ahead_s))
    once_at(cluster, "sending Commit", 2, lambda: machines.network.after(0, strike))
    machines.play_to(gate_s(4.5))
    machines.step(cluster.auditors, 0.0)  # one that is behind refuses every pass
    machines.play_to(gate_s(5.9))
    assert machines.taken_too_late == []
    assert outcomes(cluster)[5] == EVERYONE


@pytest.mark.slow
@pytest.mark.parametrize("earlier_jump_s", [0.0, 30.0])
@pytest.mark.parametrize(
    ("setup", "asleep", "behind"),
    [
        ("one cell", "coordinator", "coordinator"),
        ("own cells", "coordinator", "coordinator"),
        ("own cells", "coordinator auditor", "auditor"),
        ("cells", "coordinator concentrator", "coordinator"),
        ("cells", "coordinator concentrator", "concentrator"),
        ("cells", "coordinator concentrator", "coordinator concentrator"),
        ("cells", "coordinator concentrator auditor", "auditor concentrator"),
        ("cells", "concentrator", "concentrator"),
    ],
)
def test_a_host_that_saw_its_clock_jump_takes_no_old_record(
    monkeypatch, setup, asleep, behind, earlier_jump_s
):
    machines = Machines(monkeypatch, 6, **SETUPS[setup]())
    sleep_through_a_commit(machines, asleep.split(), behind.split(), earlier_jump_s)


def test_nor_if_the_leader_and_the_auditor_are_both_behind(monkeypatch):
    both = ["coordinator", "auditor"]
    sleep_through_a_commit(Machines(monkeypatch, 6), both, both, 0.0)


@pytest.mark.parametrize("auditor_ahead_s", [0.0, 3.0, -3600.0])
@pytest.mark.parametrize("setup", ["one cell", "cells"])
def test_a_host_whose_clock_is_only_wrong_is_still_told_so(monkeypatch, setup, auditor_ahead_s):
    machines = Machines(monkeypatch, 2, **SETUPS[setup]())
    machines.play_to(gate_s(0.5))
    machines.step([HOST], 3600.0)
    machines.step(machines.cluster.auditors, auditor_ahead_s)
    machines.play_to(gate_s(0.6))
    assert machines.network.processes[HOST].node.device.clock.jump == 0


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
@pytest.mark.parametrize("behind_s", [0.0, 3600.0, 35.0])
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
    concentrator, jumps_at = machines.cluster.concentrators[0], set()

    def in_each_pass(peer, moment):
        if (peer, moment) == (concentrator, "sending Proofs"):
            jumps_at.add(machines.network.now)
            machines.step([peer], 30.0 * (len(jumps_at) % 2))
            machines.network.processes[peer].pause(0.1)  # so that it looks at its clock

    machines.play_to(gate_s(0.9))
    machines.cluster.on_moment = in_each_pass
    assert machines.finish() == [] and len(jumps_at) >= 2
    assert outcomes(machines.cluster) == [EVERYONE] * 3


@pytest.mark.slow
@pytest.mark.parametrize("behind_s", [0.0, 3600.0, 35.0])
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
