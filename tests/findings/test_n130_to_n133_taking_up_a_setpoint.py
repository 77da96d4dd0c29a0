"""What a home lost at a restart or a new connection.

Its envelope (N131), a generator's zero (N132).
Also, a setpoint that had to be cut was called fresh (N133).
"""

import math
import time
from dataclasses import replace

import numpy as np
import pytest

from hushgrid.devices.adapters.settings import parse_device
from hushgrid.devices.household import Household
from hushgrid.market.terms import NO_TERMS
from tests.devices import test_holding
from tests.devices.homes import Agent, fresh

SOLAR = "[devices.solar]\npeak_kw = 6\n"
BATTERY = "[devices.battery]\ncapacity_kwh = 10\nmax_kw = 5\n"
CAR = "[devices.car]\n"
PLUGGED_IN = {"power_kw": 0, "needed_kwh": 10, "leaves_in_h": 8}
ENVELOPE = NO_TERMS.with_envelopes(np.array([2.0]), np.array([2.0]))


each_restart = pytest.mark.parametrize("when", ["acted on before", "the record comes later"])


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


@pytest.mark.parametrize("trouble", ["paused", "silent"])
def test_a_generator_that_is_out_keeps_its_zero_through_a_restart(trouble):
    home = test_holding.Home("generator")
    home.report()
    home.port.paused = trouble == "paused"
    home.port.fault = "silent" if trouble == "silent" else None
    home.clear(fresh=True, switched_off=(0,))
    for switched_off, command in ((0,), (0, False)), ((1,), None):
        port = parse_device("generator", home.settings, "test").port
        Household({"generator": port}, 300).resume(replace(home.saved, switched_off=switched_off), 100)
        assert (port.command and port.command[:2]) == command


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
