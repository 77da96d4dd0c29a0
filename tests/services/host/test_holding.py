"""While no record comes, devices hold. What is cut stays cut, and what is too old expires."""

import os
from dataclasses import replace
from unittest import mock

import numpy as np
import pytest

from hushgrid.market.bids import Bids, Row
from hushgrid.market.setpoints import Setpoints
from hushgrid.market.terms import NO_TERMS
from hushgrid.protocol.clocks import NO_DEADLINE
from hushgrid.protocol.device.jobs import CloseGate, Hold
from hushgrid.services.host.file_gateway import FileGateway
from hushgrid.services.host.journal import FileJournal
from hushgrid.services.host.setpoints_file import SETPOINTS_FILE
from hushgrid_testbed.scenario.markets import Market
from hushgrid_testbed.simulator.machines import EPOCH
from tests.protocol.support import LEADER, once_at
from tests.services.host import one_street
from tests.services.host.one_street import (
    AS_AT_FIRST,
    BASE,
    CUT,
    GENERATOR,
    HOME,
    PERIOD_S,
    UNIT,
    Street,
    gate_s,
    output_kw,
    restart_with,
)
from tests.services.host.support import worker_of
from tests.testbed.check.correct_run import correct_run
from tests.testbed.check.support import ROLES, assert_breaks, assert_clean, bids


def outputs_kw(street: Street, since: int) -> set[float]:
    return {-street.told_kw(GENERATOR, each)["unit"] for each in street.acts[since:]}


@pytest.mark.parametrize("cut", ["at the gate", "after the gate"])
@pytest.mark.parametrize("then", ["nothing", "a restart", "the leader is back"])
def test_a_hold_that_was_cut_stays_cut(monkeypatch, tmp_path, cut, then):
    street = Street(monkeypatch, note=tmp_path / "note")
    street.play_through(0)
    street.cluster.kill(
        LEADER, down_s=gate_s(3) - 3 - street.cluster.network.now if "leader" in then else 1000
    )
    street.run_short()
    street.play_to(gate_s(2) + (3 if cut == "after the gate" else -1))
    street.rows = CUT
    street.play_through(2)
    since, street.rows = len(street.acts) - 1, AS_AT_FIRST
    if then == "a restart":
        restart_with(street, dict(street.disk.entries))
    street.play_through(5)
    assert (street.acts[-1].hash is not None) == ("leader" in then)
    assert (outputs_kw(street, since), street.stale_for(GENERATOR)) == ({5}, {5})
    assert street.told_kw(HOME) == {"base": 1, "car": 0, "battery": -5}


def test_a_host_that_has_booted_cuts_it_at_each_gate_that_it_saved(monkeypatch):
    street = Street(monkeypatch)
    street.play_through(0)
    street.lose_the_ledger()
    street.rows = CUT
    street.play_through(1)
    street.rows = AS_AT_FIRST
    street.play_through(2)
    since = restart_with(street, dict(street.disk.entries))
    street.play_through(3)
    assert (outputs_kw(street, since), street.stale_for(GENERATOR)) == ({5}, {3})


def test_and_repeats_a_cut_that_was_made_between_two_gates(monkeypatch):
    street = Street(monkeypatch)
    street.play_through(0)
    street.lose_the_ledger()
    street.play_to(gate_s(1) + 3)
    street.rows = CUT
    street.play_through(1)
    street.rows = AS_AT_FIRST
    street.play_through(2)
    before_kw = output_kw(street)
    since = restart_with(street, dict(street.disk.entries))
    street.play_through(3)
    assert outputs_kw(street, since) == {before_kw}


def test_a_saved_hold_ends_with_the_next_record(monkeypatch):
    street = Street(monkeypatch)
    street.play_through(0)
    street.cluster.kill(LEADER, down_s=gate_s(2) - 3 - street.cluster.network.now)
    street.play_through(1)
    street.load_kw = 3.0
    street.play_through(2)
    street.lose_the_ledger()
    street.play_to(gate_s(3) + 1)
    since = restart_with(street, dict(street.disk.entries))
    street.play_through(3)
    assert (outputs_kw(street, since), street.stale_for(GENERATOR)) == ({36}, {1})


@pytest.mark.parametrize("restarts", [False, True])
def test_the_rows_that_are_saved_for_late_records_are_what_was_told_at_each_deadline(
    monkeypatch, tmp_path, restarts
):
    """A fresh record waits three intervals for the ledger, and the generator's limits change meanwhile."""
    street = Street(monkeypatch, note=tmp_path / "note")
    street.play_through(0)
    once_at(street.cluster, "before appending", 1, street.lose_the_ledger)
    for interval, most_kw in (1, 12), (2, 9), (3, 5):
        street.play_to(gate_s(interval) + 3)
        street.rows = [UNIT._replace(p_min_kw=-most_kw), BASE]
        street.play_through(interval)
        street.rows = AS_AT_FIRST
        street.run_short()
    if restarts:
        restart_with(street, street.disk.entries)
    street.cluster.ledger.down_until = gate_s(4) + 3
    street.play_through(5)
    saved = [Setpoints.from_bytes(street.disk.read("setpoints", interval)) for interval in range(1, 6)]
    assert street.cluster.ledger.records[1].status == "fresh"
    assert [-street.told_kw(GENERATOR, each)["unit"] for each in saved] == [12, 9, 5, 5, 5]
    assert output_kw(street) == 5


def test_one_on_an_old_disk_does_not_outrank_the_note(monkeypatch, tmp_path):
    street = Street(monkeypatch, note=tmp_path / "note")
    street.play_through(0)
    street.cluster.kill(LEADER, down_s=gate_s(2) - 3 - street.cluster.network.now)
    street.play_through(1)
    copy, street.load_kw = dict(street.disk.entries), 3.0
    street.play_through(2)
    street.cluster.kill(LEADER, down_s=1000)
    since = restart_with(street, copy)
    street.play_through(3)
    assert (outputs_kw(street, since), street.stale_for(GENERATOR)) == ({36}, {1})


def test_a_device_that_has_yet_to_report_after_a_restart_keeps_its_hold(monkeypatch, tmp_path):
    street = Street(monkeypatch, note=tmp_path / "note")
    street.play_through(0)
    street.cluster.kill(LEADER, down_s=1000)
    street.play_through(1)
    street.rows = CUT
    restart_with(street, dict(street.disk.entries))
    street.play_to(gate_s(2) - 1)
    street.rows = AS_AT_FIRST
    street.play_through(2)
    assert (output_kw(street), street.told_kw(HOME)["car"], street.stale_for(HOME)) == (5, 7, {2})


def on_a_new_chain(monkeypatch, tmp_path, first_gate_in: int, stopped_for: float = 0) -> Street:
    """Both are in periods. The gateway's file has the old chain's 14 kW, as the host's stop left them."""
    with monkeypatch.context() as patch:
        old = Street(patch)
        old.play_through(0)
    gateway, last = FileGateway(tmp_path), old.acts[-1]
    gateway.act(replace(last, interval=3, stale_for=last.stale_for + 1))
    os.utime(tmp_path / SETPOINTS_FILE, (EPOCH - stopped_for * PERIOD_S,) * 2)
    monkeypatch.setattr(one_street, "gate_s", lambda interval: gate_s(first_gate_in + interval))
    street = Street(monkeypatch, note=tmp_path / "note")
    street.ask_the_equipment = gateway.told
    street.play_to(0.5)
    restart_with(street, {})
    street.ask_the_equipment = lambda: street.acts[-1] if street.acts else gateway.told()
    return street


@pytest.mark.slow
@pytest.mark.parametrize("restarts", [False, True])
def test_the_old_chains_setpoints_are_held_and_cut_until_they_expire(monkeypatch, tmp_path, restarts):
    street = on_a_new_chain(monkeypatch, tmp_path, first_gate_in=25)
    street.play_through(-24)
    assert (output_kw(street), street.stale_for(GENERATOR)) == (pytest.approx(14), {3})
    if restarts:
        restart_with(street, {})
    street.rows = CUT
    street.play_through(-15)
    assert (output_kw(street), street.stale_for(GENERATOR)) == (5, {12})
    street.play_through(-14)
    assert street.acts[-1].expired.all() and output_kw(street) == 0
    street.rows = AS_AT_FIRST
    street.play_through(0)
    assert (street.acts[-1].interval, street.stale_for(GENERATOR)) == (0, {0})


def test_they_are_held_if_no_bids_can_be_read_yet(monkeypatch, tmp_path):
    street = on_a_new_chain(monkeypatch, tmp_path, first_gate_in=25)
    street.before_reading = one_street.failing(OSError("no bids"))
    street.play_through(-24)
    assert output_kw(street) == pytest.approx(14)


def test_the_time_for_which_the_host_was_stopped_counts(monkeypatch, tmp_path):
    street = on_a_new_chain(monkeypatch, tmp_path, first_gate_in=5, stopped_for=12)
    street.play_through(-4)
    assert street.acts and all(each.expired.all() for each in street.acts)


def test_a_clock_that_is_behind_the_rows_takes_none_of_them_away(monkeypatch, tmp_path):
    street = on_a_new_chain(monkeypatch, tmp_path, first_gate_in=5, stopped_for=-100)
    street.play_through(-2)
    assert not street.acts


def test_the_judge_lets_no_cut_be_undone():
    run = correct_run(Market(ROLES, [bids(1), bids(1, battery_kw=1.5), bids(1)]), late=range(1, 3))
    assert [run.row(interval, 2, "battery")["setpoint_kw"] for interval in range(3)] == [2, 1.5, 1.5]
    assert_clean(run)
    run.row(2, 2, "battery")["setpoint_kw"] = 2.0
    assert_breaks(run, 4, 2, "neither holds")


@pytest.mark.parametrize(
    ("cuts_kw", "may_hold_kw", "wrong_kw"),
    [([1.0], [1.0, 2.0], 1.5), ([1.0, 1.0], [1.0, 2.0], 1.5), ([1.5, 1.0], [1.0, 1.5, 2.0], 0.5)],
)
def test_the_judge_allows_only_the_cuts_that_a_device_may_have_missed(cuts_kw, may_hold_kw, wrong_kw):
    last = len(cuts_kw) + 1
    market = Market(ROLES, [bids(1), *(bids(1, battery_kw=kw) for kw in cuts_kw), bids(1)])
    run = correct_run(market, late=range(1, last + 1))
    for interval in range(1, last):
        run.row(interval, 2, "battery")["acted_at"] = None
    for power_kw in may_hold_kw:
        run.row(last, 2, "battery")["setpoint_kw"] = power_kw
        assert_clean(run)
    run.row(last, 2, "battery")["setpoint_kw"] = wrong_kw
    assert_breaks(run, 4, last, "neither holds")


@pytest.mark.parametrize("frozen", [(47, 48), (47, 48, 47)], ids=["two gates", "then a late pass"])
def test_equipment_that_has_bid_for_a_gate_is_not_asked_to_bid_for_the_one_before(tmp_path, frozen):
    agents = np.array([1], np.int32)
    equipment = mock.Mock(**{"bids.return_value": Bids.from_rows([Row(1, "battery", 5, 0, 0, 10)])})
    fleet = mock.Mock(
        limits=(-10, 100), rating_kw=None, generator_numbers=agents[:0], active=np.ones(2, bool)
    )
    fleet.agent_numbers, fleet.terms_at.return_value = np.arange(2), NO_TERMS
    bidding, store = worker_of(FileJournal(tmp_path, None), equipment, fleet, equipment.take_outlook)
    for interval in frozen[:2]:
        bidding.close_gate(CloseGate(interval, agents, NO_DEADLINE, confirmed=True), None)
    for interval in frozen[2:]:
        bidding.freeze(interval, agents, NO_DEADLINE, None)
    store.hold(Hold(47, agents, 0))
    asked = [call.args[0] for call in equipment.bids.call_args_list]
    assert asked == [47, 48] and equipment.act.called
