"""Custom equipment may use other types of number, alter its arguments or hang, and its host stays right."""

import threading
import time
from dataclasses import replace
from unittest import mock

import numpy as np
import pytest

from hushgrid.cli import host as command
from hushgrid.market.bids import NO_LIMITS, Bids, Row
from hushgrid.market.dispatch import Schedule, dispatch
from hushgrid.market.outlook import FIRST_OUTLOOK
from hushgrid.market.setpoints import Setpoints
from hushgrid.market.terms import NO_TERMS
from hushgrid.market.timetable import Timetable
from hushgrid.market.units import Limits
from hushgrid.protocol.device.frozen import Frozen
from hushgrid.services.host import timed_equipment
from hushgrid.services.host.timed_equipment import TimedEquipment
from hushgrid.transport.membership import FileMembership
from hushgrid_testbed.simulator.stores import VirtualEquipment
from tests.devices.homes import fresh
from tests.protocol.support import LEADER
from tests.services.host.one_street import GENERATOR, Street

BIDS = Bids.from_rows(Row(agent, "car", 5, 0, 100, 200) for agent in range(3))
BIDS = replace(BIDS, physical_kw=np.array([[0.0, 7.0]] * 3))
COLUMNS = ["agent", "device", "p_max_kw", "p_min_kw", "price_lo", "price_hi", "physical_kw"]


def read(bids):
    source = mock.Mock(bids=lambda *_: bids)
    return timed_equipment.TimedEquipment(source, Timetable(3.0)).bids(0, np.arange(3, dtype=np.int32))


@pytest.mark.parametrize("kind", [np.int64, np.float32, np.uint8, ">f8"])
@pytest.mark.parametrize("name", COLUMNS)
def test_a_bid_comes_back_from_the_journal_as_it_was_made(name, kind):
    bids = read(replace(BIDS, **{name: getattr(BIDS, name).astype(kind)}))
    saved = Frozen.from_bytes(0, Frozen.of(0, bids, 3, None, 0).to_bytes()).whole
    assert all(np.array_equal(getattr(saved, each), getattr(BIDS, each)) for each in COLUMNS)


@pytest.mark.parametrize(
    ("name", "column"),
    [("agent", [0, 1, 2.5]), ("agent", [0, 1, 2**32 + 2]), ("p_max_kw", [5, 5]), ("price_lo", ["1"] * 3)],
)
def test_a_column_that_cannot_be_converted_is_refused_by_name(name, column):
    with pytest.raises(ValueError, match=f"`{name}` must be"):
        read(replace(BIDS, **{name: np.array(column)}))


def test_an_outlook_that_hangs_holds_up_no_host_and_does_not_land_later(monkeypatch, tmp_path):
    released, taken, threads = threading.Event(), [], []

    def take_outlook(outlook, terms):
        threads.append(threading.current_thread())
        if outlook == "old":
            released.wait(20)
        taken.append(outlook)

    config = mock.Mock(timetable=Timetable(3.0), uses_outlook=True, keep_intervals=9)
    config.journal_folder.return_value = tmp_path
    membership = mock.Mock(FileMembership, directory=mock.Mock())
    host = mock.Mock()
    monkeypatch.setattr(timed_equipment, "_LEAST_LIMIT_S", 0.0)
    monkeypatch.setattr(command, "load_config", lambda *_: config)
    monkeypatch.setattr(command, "_equipment", lambda *_: mock.Mock(take_outlook=take_outlook))
    monkeypatch.setattr(command, "note_for", lambda *_: None)
    monkeypatch.setattr(command, "serve", lambda _, build, stopping: build(None, membership))
    monkeypatch.setattr(command, "Host", host)
    command.main(mock.Mock())
    take = host.call_args.args[7]
    with pytest.raises(TimeoutError, match="`take_outlook` took over 1 s"):
        take("old", None)
    take("new", None)
    released.set()
    threads[0].join()
    assert taken == ["new"]


def test_devices_hold_though_their_names_repeat():
    agents = np.arange(3, dtype=np.int32)
    bids = read(Bids(("load",) * 3, agents, agents, *np.tile([[5.0], [0.0], [200.0], [300.0]], 3)))
    fresh = dispatch(bids, Schedule(0, "hash", 80.0, (80.0, 80.0)), agents[:0], None, NO_LIMITS, 12)
    held = dispatch(bids, Schedule(1, "hash", 80.0), agents[:0], fresh, NO_LIMITS, 12)
    assert held.setpoint_kw.tolist() == [5, 5, 5] and not held.expired.any()


_ROWS = np.array([31, 32]), np.array([0, 0]), np.array([4, 5]), np.array([0, 1]), np.array([0, 0])
TOLD = Setpoints(np.int64(2), "ab", np.float32(50), (np.str_("car"),), *_ROWS, np.array([9, 9]))


def told(answer):
    return TimedEquipment(mock.Mock(told=lambda: answer), Timetable(3.0)).told()


def test_what_equipment_says_that_it_was_told_comes_back_from_the_journal_as_it_was():
    saved = Setpoints.from_bytes(told(replace(TOLD, interval=2, price=50.0, names=("car",))).to_bytes())
    assert (saved.agent.tolist(), saved.setpoint_kw.tolist()) == ([31, 32], [4.0, 5.0])
    assert (saved.stale_for.tolist(), saved.expired.tolist()) == ([0, 1], [False, False])
    assert told(TOLD).to_bytes() == saved.to_bytes()


@pytest.mark.parametrize(
    "wrong", [{"agent": [31, 31.5]}, {"stale_for": [0]}, {"device": [0, 1]}, {"setpoint_kw": [4, np.nan]}]
)
def test_an_answer_that_makes_no_sense_is_refused(wrong):
    with pytest.raises(ValueError, match="must"):
        told(replace(TOLD, **wrong))


@pytest.mark.parametrize("twice", [{}, {"names": ("car", "car"), "device": [0, 1]}])
def test_an_answer_that_names_a_device_twice_is_refused(twice):
    with pytest.raises(ValueError, match="only one row"):
        told(replace(TOLD, agent=[31, 31], **twice))


def test_equipment_that_turns_its_setpoints_into_watts_changes_no_hold(monkeypatch):
    def into_watts(setpoints):
        np.multiply(setpoints.setpoint_kw, 1000, out=setpoints.setpoint_kw)

    street = Street(monkeypatch)
    timed, record = TimedEquipment(mock.Mock(act=into_watts), Timetable()), VirtualEquipment.act

    def act(equipment, setpoints):
        record(equipment, setpoints.select(setpoints.agent >= 0))
        timed.act(setpoints)

    monkeypatch.setattr(VirtualEquipment, "act", act)
    street.play_through(0)
    street.cluster.kill(LEADER, down_s=1000)
    street.play_through(2)
    assert [street.told_kw(GENERATOR, each)["unit"] for each in street.acts] == pytest.approx([-14] * 3)


def test_nor_does_it_share_the_agents_or_its_bids():
    bids = Bids.from_rows([Row(1, "base", 2, 2, 0, 0)])
    agents = np.ones(1, np.int32)
    timed = TimedEquipment(mock.Mock(bids=lambda _, given: given.fill(0) or bids), Timetable())
    read = timed.bids(0, agents)
    bids.p_max_kw.fill(9)
    assert (agents.tolist(), read.p_max_kw.tolist()) == ([1], [2])


def test_nor_the_envelopes():
    terms = NO_TERMS.with_envelopes(np.array([2.0]), np.array([2.0]))
    take = TimedEquipment(mock.Mock(), Timetable()).timed(lambda _, given: given.import_kw.fill(2000))
    take(FIRST_OUTLOOK, terms)
    assert terms.import_kw.tolist() == [2]


def test_nor_what_it_says_that_it_was_told():
    own = fresh(unit=-14)
    told = TimedEquipment(mock.Mock(told=lambda: own), Timetable()).told()
    own.setpoint_kw.fill(0)
    assert told.setpoint_kw.tolist() == [-14]


def test_a_pause_of_the_whole_process_does_not_make_an_act_seem_hung(monkeypatch):
    woken, taken = threading.Event(), []

    def join(call, limit_s=None):
        """The first wait runs out while the call stands still."""
        if woken.is_set():
            threading.Thread.join(call, limit_s)
        woken.set()

    def act(setpoints):
        woken.wait()
        time.sleep(0.1)
        taken.append(setpoints.interval)

    monkeypatch.setattr(timed_equipment._Call, "join", join)
    setpoints = dispatch(BIDS, Schedule(7, None, None), BIDS.agent, None, Limits(), 12)
    TimedEquipment(mock.Mock(act=act), Timetable(300.0)).act(setpoints)
    assert taken == [7]
