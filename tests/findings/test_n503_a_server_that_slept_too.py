"""N445 and N503: a server that had slept, and did not know it, told a host that the old time was right."""

from functools import partial

import pytest

from hushgrid.protocol import messages as m
from tests.findings.simulated import LEADER, once_at, outcomes, sending_through
from tests.findings.test_n340_to_n344_a_suspended_machine import EVERYONE, HOST, Machines, in_cells
from tests.findings.wrong_clocks import gate_s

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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="N344: two of the three clocks are behind")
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


def test_a_concentrator_cannot_flood_the_auditor_with_questions(monkeypatch):
    asked = []

    def send(world, peer, message):
        asked.append(isinstance(message, m.AskTime))
        world.send([peer], message)

    machines = Machines(monkeypatch, 2, wrap=sending_through(LEADER, send), **in_cells())
    machines.play_to(gate_s(0.5))
    asked.clear()
    for number in range(100):
        machines.network.processes[LEADER].node.receive(machines.cluster.concentrators[0], m.AskTime(number))
    assert sum(asked) == 1
