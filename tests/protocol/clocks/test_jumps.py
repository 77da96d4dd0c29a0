"""Wall clocks that jump, once or again and again, stop no leader, concentrator or host."""

from functools import partial

import pytest
from msgspec.structs import replace

from hushgrid.protocol import messages as m
from tests.protocol.clocks.suspended import (
    CONCENTRATOR,
    EVERYONE,
    HOST,
    Machines,
    in_cells,
    in_its_second_pass,
    play_a_suspension,
    two_concentrators,
)
from tests.protocol.clocks.wrong_clocks import Clocks, gate_s
from tests.protocol.street import ALL_IN, Street
from tests.protocol.support import LEADER, once_at, outcomes, sending_through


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


@pytest.mark.parametrize("questions_lost", [0, 2])
@pytest.mark.parametrize("by_s", [30.0, -30.0])
def test_a_jump_of_a_concentrators_clock_costs_its_cell_nothing(monkeypatch, by_s, questions_lost):
    lost = []

    def send(world, peer, message):
        if isinstance(message, m.AskTime) and len(lost) < questions_lost:
            lost.append(message)
        else:
            world.send([peer], message)

    machines = two_concentrators(monkeypatch, wrap=sending_through(CONCENTRATOR, send))
    assert in_its_second_pass(machines, lambda: machines.step([CONCENTRATOR], by_s)) == ([EVERYONE] * 3, 1)


def test_its_homes_are_in_the_record():
    street = Street("cells")
    cluster = street.cluster

    def jump(peer, moment):
        if (peer.role, moment) == ("concentrator", "sending Proofs"):
            cluster.on_moment = lambda *_: None
            cluster.clock_offsets_s[peer] = 30.0
            cluster.network.processes[peer].pause(0.1)  # so that it looks at its clock

    cluster.on_moment = jump
    assert street.outcomes == [ALL_IN] and cluster.clock_offsets_s


def test_it_catches_up_as_soon_as_its_cell_has_the_right_time(monkeypatch):
    def send(world, peer, message):
        """As from a leader that wakes from a pause, and takes an old reading of the concentrator's clock."""
        if isinstance(message, m.Orders) and gate_s(0.75) < world.now() < gate_s(0.85):
            message = replace(message, offset_s=message.offset_s + 65, catch_up=None)
        world.send([peer], message)

    machines = Machines(monkeypatch, 2, wrap=sending_through(LEADER, send), **in_cells())
    machines.play_to(gate_s(0) - 1)
    machines.restart([HOST], down_s=17)
    machines.play_to(gate_s(1.9))
    assert outcomes(machines.cluster)[1] == EVERYONE


@pytest.mark.slow
@pytest.mark.parametrize("other", ["behind too", "down"])
@pytest.mark.parametrize("jump_s", [60.0, -60.0])
def test_the_host_takes_part_again(monkeypatch, other, jump_s):
    machines = Machines(monkeypatch, 4, auditors=2)
    machines.step(machines.cluster.auditors, -12.0)
    if other == "down":
        machines.cluster.kill(machines.cluster.auditors[1], 1e6)
    machines.play_to(gate_s(1.7))
    machines.step([HOST], jump_s)
    machines.play_to(gate_s(3.95))
    assert outcomes(machines.cluster)[2:] == [EVERYONE] * 2


def test_but_the_other_replicas_get_a_moment_to_come_back(monkeypatch):
    """A host has slept, and the first replica of the auditor to be reached has a clock that is behind."""
    machines = Machines(monkeypatch, 4, auditors=3)
    machines.step(machines.cluster.auditors[2:], -3600.0)

    def strike():
        machines.suspend([HOST, LEADER], 35.0)
        machines.step([LEADER], -35.0)
        machines.restart(machines.cluster.auditors[:2], down_s=37.0)

    once_at(machines.cluster, "sending Commit", 2, lambda: machines.network.after(0, strike))
    machines.play_to(gate_s(3.9))
    assert machines.taken_too_late == []
