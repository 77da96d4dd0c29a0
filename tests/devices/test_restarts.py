"""What a home takes up after a restart keeps its envelope, and is stale if it had to be cut."""

import math
import time
from dataclasses import replace

import numpy as np
import pytest

from hushgrid.market.terms import NO_TERMS
from hushgrid.market.timetable import Timetable
from tests.devices.homes import AGENT, BATTERY, ENVELOPE, PLUGGED_IN, SOLAR, Agent, each_restart, fresh

CAR = "[devices.car]\n"


@each_restart
@pytest.mark.parametrize(("terms", "spare_kw"), [(ENVELOPE, 0.5), (NO_TERMS, math.inf)])
def test_solar_keeps_its_envelope_after_a_restart(tmp_path, when, terms, spare_kw):
    agent = Agent(tmp_path, SOLAR, terms)
    agent.take_up(fresh(solar=-1.5), when)
    agent.report("solar", power_kw=-1.5, available_kw=1.5)
    assert (agent.ports["solar"].command[:2], agent.ports["solar"].spare_kw) == ((-1.5, False), spare_kw)


@each_restart
def test_a_car_keeps_the_envelope_until_the_battery_that_it_leant_on_is_back(tmp_path, when):
    agent = Agent(tmp_path, CAR + BATTERY, ENVELOPE)
    agent.take_up(fresh(car=7, battery=-5), when)
    agent.report("car", **PLUGGED_IN)
    assert (agent.ports["car"].command[:2], agent.stale_for) == ((pytest.approx(2), True), 1)
    agent.report("battery", power_kw=0, soc_percent=80)
    assert (agent.ports["car"].command[:2], agent.stale_for) == ((pytest.approx(7), False), 0)


@each_restart
def test_only_a_setpoint_that_has_to_be_cut_is_stale(tmp_path, when):
    agent = Agent(tmp_path, CAR + BATTERY + "[devices.base]\n")
    agent.take_up(fresh(car=4, battery=-5, base=1), when)
    agent.report("base", power_kw=1.3)
    agent.report("car", **PLUGGED_IN)
    assert agent.stale_for == 0
    agent.report("battery", power_kw=0, soc_percent=21)
    car, battery = agent.ports["car"].command, agent.ports["battery"].command
    assert battery.setpoint_kw > -2 and battery.stale and agent.stale_for == 1
    assert car[:2] == (4, False)


def test_after_a_restart_a_device_has_the_same_setpoint_or_none(tmp_path):
    agent = Agent(tmp_path, CAR)
    agent.take_up(fresh(car=4), "acted on before")
    agent.report("car", **PLUGGED_IN | {"needed_kwh": 0.3})
    command = agent.ports["car"].command
    assert command is None or command.setpoint_kw == 4


@each_restart
def test_so_do_panels_that_have_less_sun_by_now(tmp_path, when):
    agent = Agent(tmp_path, SOLAR)
    agent.take_up(fresh(solar=-4), when)
    agent.report("solar", power_kw=-1, available_kw=1)
    assert (agent.ports["solar"].command[:2], agent.stale_for) == ((-4, False), 0)


def test_but_one_that_is_only_held_keeps_to_what_the_car_needs(tmp_path):
    agent = Agent(tmp_path, CAR)
    agent.home.resume_saved(replace(fresh(car=4), stale_for=np.ones(1, np.int32)))
    agent.report("car", **PLUGGED_IN | {"needed_kwh": 0})
    assert agent.ports["car"].command[:2] == (0, True)


@each_restart
@pytest.mark.parametrize(("soc_percent", "is_cut"), [(21, True), (20, True), (50, False)])
def test_a_setpoint_that_is_taken_up_is_the_same_or_else_cut_to_the_reserve_and_stale(
    tmp_path, when, soc_percent, is_cut
):
    agent = Agent(tmp_path, BATTERY)
    agent.take_up(fresh(battery=-5), when)
    agent.report("battery", power_kw=0, soc_percent=soc_percent)
    command = agent.ports["battery"].command
    above_reserve_kwh = (soc_percent - 20) / 100 * 10 * math.sqrt(0.9)
    most_kw = min(5, above_reserve_kwh * 3600 / (command.ends_at - time.time()))
    assert command.setpoint_kw == pytest.approx(-most_kw, rel=0.05)
    assert (command.stale, agent.stale_for) == (is_cut, is_cut)


WITH_A_METER = SOLAR + "[devices.base]\n"
HELD = replace(fresh(solar=-2), stale_for=np.ones(1, np.int32))


def solar_kw(agent, available_kw=6):
    agent.report("solar", power_kw=0, available_kw=available_kw)
    command = agent.ports["solar"].command
    return command and command.setpoint_kw


def sit_out(folder):
    agent = Agent(folder, WITH_A_METER)
    solar_kw(agent)
    agent.home.bids(0, AGENT)
    agent.home._has_bid = True
    agent.home.act(HELD)
    assert solar_kw(agent) is None


@pytest.mark.parametrize("when", ["acted on before", "the record comes later"])
def test_a_home_that_sat_out_takes_up_nothing_that_it_had_let_go(tmp_path, when):
    sit_out(tmp_path)
    for _ in range(2):
        agent = Agent(tmp_path, WITH_A_METER)
        agent.take_up(HELD, when)
        assert solar_kw(agent) is None


def test_that_ends_with_its_next_fresh_setpoint(tmp_path):
    sit_out(tmp_path)
    for setpoints in (fresh(solar=-2), HELD):
        agent = Agent(tmp_path, WITH_A_METER)
        agent.home.act(setpoints)
        assert solar_kw(agent) == -2


LATE = replace(fresh(solar=-1.5), stale_for=np.ones(1, np.int32))


def a_gate_later(folder):
    agent = Agent(folder, SOLAR, ENVELOPE)
    agent.home._timetable = Timetable(first_gate_at=agent.home._timetable.first_gate_at - 300, period_s=300)
    return agent


@pytest.mark.parametrize("setpoints", [LATE, fresh(solar=-1.5)], ids=["late", "by a wrong clock"])
def test_a_first_record_of_another_interval_keeps_the_envelope(tmp_path, setpoints):
    agent = a_gate_later(tmp_path)
    agent.report("solar", power_kw=-1.5, available_kw=1.5)
    agent.home.act(setpoints)
    assert (agent.ports["solar"].command.setpoint_kw, agent.ports["solar"].spare_kw) == (-1.5, 0.5)


def test_a_device_that_reports_after_a_late_record_takes_it_up_as_stale_until_the_next_gate(tmp_path):
    agent = a_gate_later(tmp_path)
    agent.home.act(LATE)
    agent.report("solar", power_kw=-1.5, available_kw=1.5)
    port = agent.ports["solar"]
    assert port.command and (port.command[:2], port.spare_kw) == ((-1.5, True), 0.5)
    assert port.command.ends_at == pytest.approx(agent.home._timetable.gate_at(2), abs=1)


def test_but_not_if_its_home_has_been_paused_since(tmp_path):
    agent = a_gate_later(tmp_path)
    agent.ports["solar"].paused = True
    agent.home.act(LATE)
    agent.report("solar", power_kw=-1.5, available_kw=1.5)
    assert agent.ports["solar"].command is None


@each_restart
def test_base_keeps_its_setpoint_whatever_it_reads_now(tmp_path, when):
    agent = Agent(tmp_path, BATTERY + "[devices.base]\n")
    agent.take_up(fresh(battery=-5, base=0.5), when)
    agent.report("base", power_kw=3)
    assert agent.ports["base"].command[:2] == (0.5, False)
