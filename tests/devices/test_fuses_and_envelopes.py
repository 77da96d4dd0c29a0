"""No extreme price, lasting shortage or rising sun takes a home past its fuse or its envelope."""

import math
from dataclasses import replace

import numpy as np
import pytest

from hushgrid.market.outlook import FIRST_OUTLOOK
from hushgrid.market.terms import NO_TERMS
from tests.devices.homes import AGENT, Agent, Home, base, battery, car, envelope, fresh, solar

AFTER_A_SPIKE = FIRST_OUTLOOK._replace(spread=15_000.0)


@pytest.mark.parametrize("device", [solar(10), battery(95)], ids=["solar", "battery"])
def test_after_a_spike_a_home_keeps_its_envelope_and_gives_nothing_at_the_floor(device):
    home = Home(outlook=AFTER_A_SPIKE, terms=envelope(2.0), own=device)
    assert home.power_kw(100) == pytest.approx(-2)
    assert home.power_kw(-math.inf) >= 0


def test_a_car_that_can_wait_keeps_its_envelope_and_takes_nothing_at_the_cap():
    home = Home(outlook=AFTER_A_SPIKE._replace(usual_price=15_000.0), terms=envelope(4.2), car=car(40))
    assert home.power_kw(100) == pytest.approx(4.2)
    assert home.power_kw(math.inf) == 0


def test_a_low_cap_and_a_fee_take_no_battery_past_the_fuse():
    home = Home(9, (-1000, 300), terms=replace(NO_TERMS, fee=200.0), base=base(7), battery=battery(10))
    assert home.power_kw(40) == pytest.approx(9)


def test_nor_do_panels_that_take_any_price():
    home = Home(6, base=base(7), solar=solar(15, curtail_below_price=-1000))
    assert home.power_kw(40) == pytest.approx(-6)


def test_a_solar_plant_that_is_out_stays_at_zero_when_the_sun_comes():
    home = Home(solar=solar(0))
    home.power_kw(80)
    home.household.act(replace(fresh(solar=0), switched_off=(0,)))
    assert home.devices["solar"].port.most_given_kw == 0


UNIT = "[devices.generator]\nmax_kw = 80\nramp_kw_per_min = 150\nbands = [{ up_to_kw = 80, price = 30 }]\n"
EXPORT_20_KW = NO_TERMS.with_envelopes(np.array([20.0]), np.array([20.0]))


def test_a_home_with_only_a_generator_keeps_its_envelope_when_a_shortage_outlasts_its_hold(tmp_path):
    agent = Agent(tmp_path, UNIT.replace("150", "3"), EXPORT_20_KW)
    held, power_kw = fresh(generator=-20), -10.0
    expired = replace(held, stale_for=held.stale_for + 13, expired=~held.expired, imbalance_kw=900.0)
    for interval in range(10):
        agent.report("generator", power_kw=power_kw)
        agent.home.bids(interval, AGENT)
        agent.home.act(replace(expired, interval=interval))
        if told := agent.ports["generator"].command:
            power_kw = told.setpoint_kw
    assert power_kw == pytest.approx(-20)


def test_and_when_it_takes_up_a_setpoint(tmp_path):
    agent = Agent(tmp_path, UNIT, EXPORT_20_KW)
    agent.home.resume_saved(fresh(generator=-50))
    agent.report("generator", power_kw=-20)
    assert agent.ports["generator"].command[:2] == (pytest.approx(-20), True)
