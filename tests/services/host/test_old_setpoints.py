"""No old setpoint stays marked fresh after an error in the equipment, a full disk or a power cut."""

import asyncio
import csv
import errno
import inspect
import os
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

from hushgrid.market.setpoints import Setpoints
from hushgrid.market.timetable import Timetable
from hushgrid.protocol import messages as m
from hushgrid.services.host import timed_equipment
from hushgrid.services.host.bidding import Bidding
from hushgrid.services.host.file_gateway import FileGateway
from hushgrid.services.host.timed_equipment import TimedEquipment
from hushgrid_testbed.simulator.stores import VirtualJournal
from tests.protocol.support import LEADER, once_at, sending_through
from tests.services.host.one_street import GENERATOR, HOME, PERIOD_S, Street, failing, gate_s
from tests.services.host.support import setpoints_of
from tests.support import eventually

ERRORS = [OSError(errno.EIO, "no answer"), ValueError("502 Bad Gateway")]


@pytest.fixture
def street(monkeypatch) -> Street:
    street = Street(monkeypatch)
    street.play_through(0)
    return street


@pytest.mark.parametrize("records_come", [True, False])
def test_devices_learn_that_they_are_stale_whatever_reading_the_bids_raises(street, records_come):
    street.before_reading = failing(ValueError("502 Bad Gateway"))
    if not records_come:
        street.lose_the_ledger()
    street.play_through(2)
    assert [(each.interval, set(each.stale_for.tolist())) for each in street.acts] == [
        (n, {n}) for n in range(3)
    ]


@pytest.mark.parametrize("restart", [False, True])
@pytest.mark.parametrize("error", ERRORS, ids=repr)
def test_setpoints_that_the_equipment_refused_are_offered_again_while_they_are_fresh(street, error, restart):
    street.before_acting, street.load_kw = failing(error), 3.0
    street.play_to(gate_s(1) + 5)
    assert len(street.cluster.ledger.records) == 2 and len(street.acts) == 1
    if restart:
        street.cluster.kill(street.host, down_s=0.1)
    street.before_acting = lambda: None
    street.play_to(gate_s(1) + 8)
    assert (street.acts[-1].interval, street.stale_for(GENERATOR)) == (1, {0})
    assert street.told_kw(GENERATOR)["unit"] == pytest.approx(street.cluster.ledger.records[1].generators[0])
    street.play_through(2)
    assert not len(street.cluster.ledger.records[2].not_acted)
    # After a restart they are told on the auditor's head, and the same again when their record is sent.
    assert [each.interval for each in street.acts] == [0, *[1] * (1 + restart), 2]


def test_once_their_time_is_over_they_are_offered_as_stale(street):
    street.before_acting = failing(ERRORS[0])
    street.play_to(gate_s(1) + 5)
    street.lose_the_ledger()
    street.play_to(gate_s(2) + 1)
    street.before_acting = lambda: None
    street.play_to(gate_s(2) + 2)
    assert (street.acts[-1].interval, street.stale_for(HOME)) == (1, {1})


def test_a_stale_mark_that_the_equipment_refused_is_offered_again(street):
    street.lose_the_ledger()
    street.before_acting = failing(ERRORS[1])
    street.play_through(1)
    street.before_acting = lambda: None
    street.play_to(gate_s(1) + 15)
    assert (street.acts[-1].interval, street.stale_for(HOME)) == (1, {1})


def test_a_host_that_dies_before_acting_and_is_back_too_late_marks_the_older_setpoint_stale(street):
    def die(peer, moment):
        if (peer, moment) == (street.host, "before acting"):
            street.cluster.on_moment = lambda *_: None
            street.cluster.kill(peer, down_s=PERIOD_S)

    street.cluster.on_moment = die
    street.play_to(gate_s(2) - 1)
    for auditor in street.cluster.auditors:  # so that the next record is long in coming
        street.cluster.kill(auditor, down_s=100)
    street.play_to(gate_s(2) + 5)
    assert len(street.cluster.ledger.records) == 2
    assert (street.acts[-1].interval, street.stale_for(HOME)) == (1, {1})


def test_records_that_are_never_called_the_newest_do_not_keep_an_old_setpoint_fresh(monkeypatch):
    def send(world, peer, message):
        keeps_back = isinstance(message, m.Commit) and street.cluster.interval > 1
        world.send([peer], replace(message, newest=False) if keeps_back else message)

    street = Street(monkeypatch, wrap=sending_through(LEADER, send))
    for interval in range(3):
        street.play_through(interval)
        assert street.acts[-1].interval == interval
        assert street.acts[-1].stale_for.all() == bool(interval)


def unreadable(*_):
    raise OSError(errno.EMFILE, "Too many open files")


def test_a_journal_that_cannot_be_read_does_not_keep_an_old_setpoint_fresh(street, monkeypatch):
    once_at(
        street.cluster, "after appending", 2, lambda: monkeypatch.setattr(VirtualJournal, "load", unreadable)
    )
    street.play_through(1)
    told, record = street.acts[-1], street.cluster.ledger.records[1]
    assert (told.interval, told.hash, told.price) == (1, record.hash, record.price)
    assert street.stale_for(HOME) == {0}  # its bids and its passes are still in memory


@pytest.mark.parametrize("has_its_bids", [True, False])
def test_nor_does_it_in_a_host_that_has_joined_no_pass(street, monkeypatch, has_its_bids):
    street.play_to(gate_s(1) - 1)
    monkeypatch.setattr(Bidding, "note" if has_its_bids else "freeze", lambda *_: None)
    once_at(
        street.cluster, "after appending", 2, lambda: monkeypatch.setattr(VirtualJournal, "load", unreadable)
    )
    street.play_through(1)
    assert (street.acts[-1].interval, street.acts[-1].hash) == (1, street.cluster.ledger.records[1].hash)
    assert 0 not in street.stale_for(HOME)


@pytest.mark.parametrize("error", [asyncio.CancelledError(), SystemExit(1)], ids=repr)
def test_a_read_that_ends_in_no_ordinary_exception_is_not_taken_to_hang_for_ever(error):
    equipment = TimedEquipment(mock.Mock(**{"bids.side_effect": error}), Timetable(60.0))
    for interval in range(20):
        with pytest.raises(RuntimeError, match=type(error).__name__):
            equipment.bids(interval, np.arange(3))


@pytest.mark.slow
def test_one_call_of_act_that_hangs_does_not_keep_later_setpoints_from_the_equipment():
    released, told = threading.Event(), threading.Event()
    source = mock.Mock(act=lambda setpoints: told.set() if setpoints.interval else released.wait())
    equipment = TimedEquipment(source, Timetable(1.0))
    with ThreadPoolExecutor(1) as worker:
        for interval in range(2):
            worker.submit(equipment.act, setpoints_of(interval))
        in_time = told.wait(4)
        released.set()
    assert in_time


@pytest.mark.parametrize("fails_once", [False, True])
def test_such_a_call_takes_no_further_step_and_the_newest_setpoints_follow_its_last(monkeypatch, fails_once):
    monkeypatch.setattr(timed_equipment, "_LEAST_LIMIT_S", 0.0)
    released, sent, failures = threading.Event(), [], [OSError("no answer")] * fails_once

    def act(setpoints):
        if released.is_set() and failures:
            raise failures.pop()
        for device in ("car", "battery"):
            if not setpoints.interval:
                released.wait()
            sent.append((setpoints.interval, device))

    equipment = TimedEquipment(mock.Mock(act=act), Timetable(0.05))
    with pytest.raises(TimeoutError, match="`act` took over"):
        equipment.act(setpoints_of(0))
    eventually(lambda: takes(equipment, setpoints_of(1)))
    released.set()
    eventually(lambda: len(sent) >= 4)
    assert sent == [(1, "car"), (1, "battery")] * 2


def takes(equipment: TimedEquipment, setpoints: Setpoints) -> bool:
    try:
        equipment.act(setpoints)
    except TimeoutError:
        return False
    return True


def test_a_call_that_is_only_slow_is_left_to_finish(monkeypatch):
    monkeypatch.setattr(timed_equipment, "_LEAST_LIMIT_S", 0.0)
    released = threading.Event()
    source = mock.Mock(**{"act.side_effect": lambda _: released.wait()})
    equipment = TimedEquipment(source, Timetable(0.05))
    assert not any(takes(equipment, setpoints_of(0)) for _ in range(20))
    released.set()
    eventually(lambda: takes(equipment, setpoints_of(0)))
    assert source.act.call_count == 1


@pytest.mark.parametrize(("period_s", "lasts_s"), [(300.0, 300), (100.0, 240), (None, 240)])
def test_a_fresh_row_says_when_its_time_is_over_in_case_its_host_is_down_by_then(tmp_path, period_s, lasts_s):
    before = time.time()
    FileGateway(tmp_path, timetable=Timetable(period_s, 1000.0)).act(setpoints_of(2))
    earliest, latest = (1000 + 2 * period_s,) * 2 if period_s else (before - 0.001, time.time() + 0.001)
    (row,) = csv.DictReader((tmp_path / "setpoints.csv").read_text().splitlines())
    assert earliest <= float(row["fresh_until"]) - lasts_s <= latest


@pytest.mark.parametrize(("down_s", "stale_for"), [(2, 0), (PERIOD_S, 1)])
def test_a_host_that_stops_marks_its_setpoints_stale_until_it_is_back_in_time(
    monkeypatch, tmp_path, down_s, stale_for
):
    street = Street(monkeypatch, note=tmp_path / "note")
    street.play_to(gate_s(0) + 5)
    street.lose_the_ledger()
    fresh_kw = street.told_kw(HOME)
    street.cluster.network.processes[street.host].node.host.mark_stale()
    street.play_to(gate_s(0) + 6)
    assert (street.told_kw(HOME), street.stale_for(HOME)) == (fresh_kw, {1})
    street.cluster.kill(street.host, down_s=down_s)
    street.play_to(gate_s(0) + 8 + down_s)
    assert (street.told_kw(HOME), street.stale_for(HOME)) == (fresh_kw, {stale_for})


def intervals_in(folder: Path) -> list[str]:
    path = folder / "setpoints.csv"
    return [line.split(",")[0] for line in path.read_text().splitlines()[1:]] if path.exists() else []


def test_a_power_cut_brings_back_neither_an_older_file_nor_an_empty_one(disk):
    gateway, copies = FileGateway(disk.root), []
    for interval in range(3):
        gateway.act(setpoints_of(interval))
        for names_first in (False, True):
            assert intervals_in(disk.after_power_loss(names_got_there_first=names_first)) == [str(interval)]
        disk.before_sync = lambda: copies.append(disk.after_power_loss(names_got_there_first=True))
    assert all(map(intervals_in, copies))


@pytest.mark.parametrize("frees_room", [True, False])
def test_a_full_disk_leaves_no_old_rows(tmp_path, monkeypatch, frees_room):
    gateway, fdopen = FileGateway(tmp_path), os.fdopen
    gateway.act(setpoints_of(0))

    def full(descriptor, mode):
        if frees_room and not intervals_in(tmp_path):
            return fdopen(descriptor, mode)
        os.close(descriptor)
        raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr(os, "fdopen", full)
    if frees_room:
        gateway.act(setpoints_of(1))
    else:
        with pytest.raises(OSError, match="No space"):
            gateway.act(setpoints_of(1))
    assert intervals_in(tmp_path) == ["1"] * frees_room


def test_a_record_that_the_equipment_had_not_taken_at_the_stop_is_sent_again_after_a_boot(street):
    street.before_acting, street.load_kw = failing(ERRORS[0]), 3.0
    street.play_to(gate_s(1) + 3.1)
    street.cluster.network.processes[street.host].node.host.mark_stale()
    street.play_to(gate_s(1) + 3.11)
    street.cluster.kill(street.host, down_s=1)
    street.before_acting = lambda: None
    street.play_to(gate_s(1) + 8)
    assert (street.acts[-1].interval, street.stale_for(GENERATOR)) == (1, {0})


@pytest.mark.parametrize("back_in_s", [PERIOD_S - 2, 1000])
@pytest.mark.parametrize("taken", [True, False])
def test_a_host_that_stops_is_said_to_have_acted_only_if_its_devices_took_fresh_setpoints(
    monkeypatch, tmp_path, taken, back_in_s
):
    street = Street(monkeypatch, note=tmp_path / "note")
    street.play_through(0)
    if not taken:
        street.before_acting = failing(ERRORS[0])
    street.play_to(gate_s(1) + 3)
    street.before_acting = lambda: None
    street.cluster.network.processes[street.host].node.host.mark_stale()
    street.play_to(gate_s(1) + 3.01)
    street.cluster.kill(street.host, down_s=back_in_s)
    street.play_to(gate_s(3))
    assert next(act.stale_for.all() for act in street.acts if act.interval == 1) != taken
    assert (GENERATOR not in street.cluster.ledger.records[2].not_acted) == taken


@pytest.mark.parametrize("guard", ["a lock", "a condition"])
def test_ending_a_call_that_waits_for_a_lock_leaves_no_lock_taken_for_ever(monkeypatch, guard):
    monkeypatch.setattr(timed_equipment, "_LEAST_LIMIT_S", 0.0)
    bus, callers, sent = threading.Lock(), [], []

    def act(setpoints):
        callers.append(threading.get_ident())
        if guard == "a condition":
            with threading.Condition(bus):
                return sent.append(setpoints.interval)
        bus.acquire()
        try:
            sent.append(setpoints.interval)
        finally:
            bus.release()

    def is_waiting() -> bool:
        frame = callers and sys._current_frames()[callers[0]]
        return bool(frame) and any(call in inspect.getframeinfo(frame).code_context[0] for call in waits)

    waits = "bus.acquire()", "self._lock.__enter__()"
    equipment = TimedEquipment(mock.Mock(act=act), Timetable(0.05))
    with bus:  # as a read of the bids that hangs would hold it
        assert not takes(equipment, setpoints_of(0))
        eventually(is_waiting)
        assert not takes(equipment, setpoints_of(1))
    eventually(lambda: sent.count(1) == 2)
    assert sent[-1] == 1
