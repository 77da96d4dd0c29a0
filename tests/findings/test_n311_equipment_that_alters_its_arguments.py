"""N311: custom equipment that altered its arguments in place changed what the host held and saved."""

from unittest import mock

import numpy as np
import pytest

from hushgrid.market.bids import Bids, Row
from hushgrid.market.outlook import FIRST_OUTLOOK
from hushgrid.market.terms import NO_TERMS
from hushgrid.market.timetable import Timetable
from hushgrid.services.host.timed_equipment import TimedEquipment
from hushgrid_testbed.simulator.stores import VirtualEquipment
from tests.findings.one_street import GENERATOR, Street
from tests.findings.simulated import LEADER
from tests.findings.test_n130_to_n133_taking_up_a_setpoint import fresh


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
