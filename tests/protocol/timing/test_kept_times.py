"""Every interval keeps its times, and they say why it was slow. Times are virtual."""

from types import SimpleNamespace

import msgspec
import pytest

from hushgrid.console.waterfall import STEPS, Waterfall
from hushgrid.fleet.names import Peer
from hushgrid.market.bids import Bids, Row
from hushgrid.protocol import messages as m
from hushgrid.protocol.coordinator.stopwatch import MOST_STEPS, Stopwatch
from hushgrid.protocol.device.jobs import FreezeBids
from hushgrid.protocol.messages.times import CellTimes, Waited
from hushgrid.protocol.phases import ClearingPhase
from hushgrid_testbed.faults.injection import Faults
from tests.protocol.street import A_HOME, ALL_IN, AUDITOR, LEADER, Street, usual_rows
from tests.protocol.support import health, once_at, play_until

STALL_S = 1.3


def a_street(form="tree", **setup) -> Street:
    return Street(form, first_gate_s=20.0, faults=Faults(delay_ms=10), **setup)


def times_of(street: Street, leader: Peer = LEADER):
    return street.play().cluster.network.processes[leader].node.node.machine.stopwatch.recent


def step_of(times, name):
    return next(step for step in times.steps if step.name == name)


def stall(street: Street, host: int, interval: int) -> None:
    """What the host sends waits until `STALL_S` after that gate."""
    timetable, network = street.cluster.setup.timetable, street.cluster.network
    gate_s = timetable.gate_at(interval) - timetable.gate_at(0) + 20.0
    street.delay(host, lambda _: max(0.0, gate_s + STALL_S - network.now) * (network.now >= gate_s))


def test_the_steps_follow_each_other_from_the_gate_to_the_last_act():
    street = a_street(intervals=2)
    times = times_of(street)[1]
    assert [step.name for step in times.steps] == [
        "starting", "controls", "consulting", "summing", "checking", "saving", "opening", "countersigning",
        "appending", "delivering",
    ]  # fmt: skip
    assert sum(step.took_s for step in times.steps) == pytest.approx(times.clearing_s, abs=0.001)
    assert street.clearing_s[1] < times.clearing_s == health(street.cluster).clearing_s[1] < 1
    assert step_of(times, "opening").auditor_requests >= 2
    assert {phase.name.lower() for phase in ClearingPhase} - {"decided"} <= STEPS.keys()


@pytest.mark.parametrize("form", ["tree", "cells"])
def test_they_name_a_host_that_stalls(form):
    street = a_street(form, intervals=2)
    stall(street, A_HOME, 1)
    assert street.outcomes == [ALL_IN] * 2 and street.struck
    times, cell = times_of(street)[1], street.fleet.cell_of(A_HOME)
    cells = step_of(times, "summing").cells
    wait = cells.slowest.times.waits[0]
    assert (cells.slowest.cell, wait.host, wait.owed, wait.outcome) == (cell, A_HOME, "bid", "paid")
    assert wait.until_s == pytest.approx(STALL_S, abs=0.1) and wait.silent_s > 1
    assert cells.slowest.times.most_bids_s < 0.3 and cells.slowest.times.all_bids_s >= STALL_S
    assert form == "tree" or cells.median.times.ended_s < 0.5
    assert f"s for the bid of host {A_HOME}, which came" in Waterfall.of(times, {}).why


def test_they_tell_a_slow_disk_from_silence():
    street = a_street()
    street.slow_job(A_HOME, FreezeBids, STALL_S)
    wait = step_of(times_of(street)[0], "summing").cells.slowest.times.waits[0]
    assert (wait.host, wait.outcome) == (A_HOME, "paid") and wait.silent_s < 0.2 < STALL_S < wait.until_s


def test_they_name_a_dead_host_and_then_the_neighbour_whose_keys_came_last():
    street = a_street()
    street.silence_at_the_gate(A_HOME)
    cell = step_of(times_of(street)[0], "summing").cells.slowest.times
    dead, last = cell.waits[0], cell.waits[-1]
    assert (dead.host, dead.outcome, last.owed, last.outcome) == (A_HOME, "left_out", "keys", "paid")
    assert (cell.plans, cell.repairs, cell.left_out) == (1, 1, 1)
    assert cell.most_bids_s < cell.all_bids_s < cell.all_rows_s <= cell.seals_s <= cell.ended_s


@pytest.mark.parametrize(("seals_take_s", "after_the_keys_s"), [(0.04, 0.0), (0.14, 0.04)])
def test_the_seals_are_asked_for_beside_the_keys(seals_take_s, after_the_keys_s):
    street = a_street()
    street.silence_at_the_gate(A_HOME)
    street.delay("host", 0.1, m.HandIn)
    street.delay(AUDITOR, seals_take_s, m.Seals)
    cell = step_of(times_of(street)[0], "summing").cells.slowest.times
    assert cell.seals_s - cell.all_rows_s == pytest.approx(after_the_keys_s, abs=0.025)


def test_a_slow_auditor_shows_in_the_step_that_waited_for_it():
    street = a_street()
    street.delay(AUDITOR, 0.4, m.Opening)
    waterfall = Waterfall.of(times_of(street)[0], {})
    assert street.struck and waterfall.why.startswith("The longest step was 'openings (")


def test_a_stale_interval_names_the_cell_that_never_answered():
    street = a_street("cells", deadline_s=29.0)
    street.alter(AUDITOR, m.Seals, lambda _: None)
    waterfall = Waterfall.of(times_of(street)[0], {})
    assert street.record.status == "stale" and waterfall.steps[-3].name == "committing"
    assert "3 of 3 cells had not answered: 0, 1, 2." in waterfall.why


def test_a_leader_that_takes_over_counts_from_the_gate():
    street = a_street(coordinators=2, intervals=2)
    play_until(street.cluster, 30.0)
    first = Peer("coordinator", 0 if health(street.cluster).leading else 1)
    once_at(street.cluster, "sending Begin", 1, lambda: street.cluster.kill(first, 1000.0))
    times = times_of(street, Peer("coordinator", 1 - first.number))[1]
    assert times.steps[0].name == "taking_over" and times.steps[0].took_s > 0.5
    assert street.clearing_s[1] < times.clearing_s < street.clearing_s[1] + 0.2


def test_they_are_the_same_whatever_a_home_uses():
    rows = usual_rows()
    swapped = [
        *rows[:-2],
        Row(rows[-2].agent, "base", 0.25, 0.25, 0.0, 0.0),
        Row(rows[-1].agent, "base", 1.75, 1.75, 0.0, 0.0),
    ]
    one, other = (times_of(a_street(bids=Bids.from_rows(each))) for each in (rows, swapped))
    assert one == other


def test_they_stay_small_with_800_cells_and_endless_tries():
    waits = (Waited(1 << 20, "evidence", "left_out", 0.1, 1.1, 1.0),) * 4
    summed = {
        cell: m.Summed(None, None, times=CellTimes(0.1, 1 + cell / 1000, *[0.5] * 5, waits=waits))
        for cell in range(700)
    }
    cells = SimpleNamespace(asked=dict.fromkeys(range(800)), runners={}, replies=lambda _: summed)
    clock = iter(range(10_000))
    stopwatch = Stopwatch(SimpleNamespace(now=lambda: next(clock)), 0, SimpleNamespace(requests=0))
    stopwatch.start("starting", cells)
    for name in ["summing", "checking"] * 500:
        stopwatch.begin(name)
    stopwatch.keep(0)
    times = stopwatch.recent[0]
    assert len(times.steps) < MOST_STEPS and sum(step.took_s for step in times.steps) == 1000
    assert len(msgspec.msgpack.encode(times)) < 14_000
    found = times.steps[-1].cells
    assert (found.slowest.cell, found.median.cell, found.unanswered) == (699, 349, 100)
