"""What a whole agent's page says while its last price no longer explains what happens in the house."""

import re
import time
from unittest import mock

import msgspec
import pytest

from hushgrid.devices.adapters.charger import TAKES_NO_CHARGE
from hushgrid.devices.choices import PAUSE
from hushgrid.services.home.page import views
from hushgrid.services.home.status import ForecastHour
from tests.devices.homes import BATTERY, PLUGGED_IN, each_restart, fresh
from tests.pages.home_agent import CAR, agent_with, clear, opt_out, page_of, status_of


@pytest.mark.parametrize(("needed_kwh", "fuse_kw", "said"), [(0, 40, "needed no"), (10, 2, "power limit")])
def test_a_car_is_said_to_lack_power_only_if_it_asked_for_some(tmp_path, needed_kwh, fuse_kw, said):
    agent = agent_with(tmp_path, CAR, f"main_fuse_kw = {fuse_kw}")
    agent.report("car", **PLUGGED_IN | {"needed_kwh": needed_kwh})
    clear(agent, car=0)
    agent.report("car", **PLUGGED_IN)
    assert [each for each in ("needed no", "power limit") if each in page_of(agent)] == [said]


@each_restart
def test_an_opt_out_is_shown_as_such_after_a_restart(tmp_path, when):
    agent = agent_with(tmp_path, BATTERY, has_an_event=True)
    opt_out(agent)
    agent.take_up(fresh(base=1), when)
    agent.report("battery", power_kw=0, soc_percent=50)
    page = page_of(agent)
    assert "off for this peak event" in page and "opted out of this peak event, so it follows" in page
    assert "is paused, so" not in page and "change over" not in page


@each_restart
@pytest.mark.parametrize(("told_kw", "said"), [(11, 'You chose "Charge now"'), (0, "from the next price")])
def test_charge_now_is_still_the_reason_after_a_restart(tmp_path, when, told_kw, said):
    before = agent_with(tmp_path, CAR)
    before.report("car", **PLUGGED_IN)
    before.home._choices.choose({"car/charge_now": "on"})
    agent = agent_with(tmp_path, CAR)
    agent.take_up(fresh(base=1, car=told_kw), when)
    agent.report("car", **PLUGGED_IN | {"power_kw": told_kw})
    assert said in page_of(agent)


def test_a_car_that_takes_no_charge_is_no_fault_but_a_broken_charger_is(tmp_path):
    agent = agent_with(tmp_path, CAR)
    agent.report("car", **PLUGGED_IN | {"leaves_in_h": 0.1})
    agent.ports["car"].fault = TAKES_NO_CHARGE
    clear(agent)
    page = page_of(agent)
    assert "probably full" in page
    assert not any(each in page for each in ("Needs your attention", "can't steer", "Waiting to charge"))
    agent.ports["car"].fault = "the charger says that it is faulted"
    assert "Car has a problem" in page_of(agent)


def test_a_device_that_is_back_is_not_said_to_be_silent_until_the_next_price(tmp_path):
    agent = agent_with(tmp_path, BATTERY)
    agent.home._has_bid = True
    clear(agent)
    agent.report("battery", power_kw=0)
    assert "Battery is not answering" in page_of(agent)
    agent.report("battery", soc_percent=50)
    assert "not answering" not in page_of(agent) and "until your home gets a new price" in page_of(agent)


def test_a_battery_below_its_reserve_does_not_claim_to_keep_it(tmp_path):
    agent = agent_with(tmp_path, f"{BATTERY}reserve_percent = 80\n")
    agent.report("battery", power_kw=0, soc_percent=51)
    clear(agent, battery=0)
    assert "below your reserve of 80%" in page_of(agent) and "keeping your reserve" not in page_of(agent)


def test_an_event_says_what_it_pays_and_that_a_pause_forfeits_that(tmp_path):
    agent = agent_with(tmp_path, BATTERY, has_an_event=True)
    assert all(each in page_of(agent) for each in ("£0.400 more per kWh", "enrolled kW", "need do nothing"))
    agent.home._choices.choose({"pause": "on"})
    assert "counts as opting out" in page_of(agent) and "need do nothing" not in page_of(agent)


@pytest.mark.parametrize("starts_in_s", [-10, 1800])
def test_the_price_is_held_only_against_an_hour_that_has_begun(tmp_path, starts_in_s):
    agent = agent_with(tmp_path, "")
    clear(agent)
    status = status_of(agent, forecast=[ForecastHour(time.time() + starts_in_s, 900.0)])
    assert ("that was expected" in views.home(status, [PAUSE], agent.ports)) == (starts_in_s < 0)


def test_the_page_says_what_the_operator_and_the_auditor_learn(tmp_path):
    page = page_of(agent_with(tmp_path, BATTERY))
    assert re.search(r"operator learns, by your home's number,[^.]* opted out", page)
    assert re.search(r"auditor[^.]* which kinds of device", page)


@pytest.mark.parametrize(
    ("stale_for", "market_price", "kwh"), [(0, None, 1), (1, 80.0, 1), (1, None, 0), (9, None, 0)]
)
def test_only_time_with_a_price_adds_cost(tmp_path, stale_for, market_price, kwh):
    agent = agent_with(tmp_path, "")
    clear(agent)
    status = status_of(agent, market_price=market_price)
    household = msgspec.structs.replace(status.household, stale_for=stale_for)
    for wall_s in range(0, 3601, 10):
        agent.report("base", power_kw=1)
        agent.home.world.wall = mock.Mock(return_value=43_200.0 + wall_s)
        agent.home._summing_up(msgspec.structs.replace(status, household=household))
    today = agent.home._costs.so_far(43_200.0).today
    assert (today.imported_kwh, today.cost) == pytest.approx((kwh, 0.08 * kwh))
    assert agent.home._costs.is_counting == bool(kwh)
