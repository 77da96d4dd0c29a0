"""A card gives the reason for which the agent did what it did, in a real browser on a narrow phone."""

import re
from dataclasses import replace
from importlib.resources import files
from unittest import mock

import msgspec
import numpy as np
import pytest

from hushgrid.devices.adapters.charger import TAKES_NO_CHARGE
from hushgrid.market.dispatch import Schedule, dispatch
from hushgrid.market.outlook import FIRST_OUTLOOK
from hushgrid.market.rewriting import under_terms
from hushgrid.market.terms import NO_TERMS
from hushgrid.services.home.page import views
from tests.console.browser import open_browser
from tests.devices.homes import AGENT, BATTERY, PLUGGED_IN
from tests.pages.home_agent import CAR, agent_with, status_of

pytestmark = pytest.mark.processes
LIMITS, WIDTH = (-1000, 1000), 320
PUMP = "[devices.heat_pump]\nmax_kw = 3\n"


@pytest.fixture(scope="module")
def browser():
    with open_browser() as opened:
        screen = {"width": WIDTH, "height": 640, "deviceScaleFactor": 1, "mobile": False}
        opened.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", screen)
        opened.execute_cdp_cmd("Emulation.setScrollbarsHidden", {"hidden": True})
        yield opened


@pytest.fixture
def card(browser, tmp_path):
    """Returns what gives the text of one card. It also checks that the page fits."""

    def text(agent, name, **status):
        controls = [*agent.home._choices.controls.values()]
        html = views.home(status_of(agent, **status), controls, agent.ports)
        style = (files("hushgrid.services.web") / "static/page.css").read_text()
        html = re.sub(r"<script.*?</script>", "", html, flags=re.S) + f"<style>{style}</style>"
        (path := tmp_path / "page.html").write_text(html)
        browser.get(path.as_uri())
        assert browser.execute_script("return document.documentElement.scrollWidth") <= WIDTH
        return browser.find_element("id", name).text

    return text


def clear_at(agent, price, terms=NO_TERMS):
    """Returns the setpoints, by the real rule."""
    home = agent.home
    home.adapters, home._has_bid = mock.Mock(), True
    home._household.take_outlook(FIRST_OUTLOOK, terms)
    bids = under_terms(home.bids(0, AGENT), terms, AGENT[:0], LIMITS)
    setpoints = dispatch(bids, Schedule(0, "hash", price, (price, price)), AGENT[:0], None, LIMITS, 12)
    home.act(setpoints := replace(setpoints, acted_at=np.ones(len(setpoints.agent))))
    return setpoints


def go_stale(agent, setpoints):
    agent.home.act(replace(setpoints, hash=None, stale_for=setpoints.stale_for + 1))


def test_an_event_promises_no_saving_and_says_where_to_ask_for_the_credit(tmp_path, card):
    said = card(agent_with(tmp_path, BATTERY, has_an_event=True), "events")
    assert "saves" not in said and "may rise by less" in said and "Ask your cooperative's board" in said


def test_a_battery_that_the_car_leaves_no_room_says_so(tmp_path, card):
    agent = agent_with(tmp_path, CAR + BATTERY, "main_fuse = { amps = 20, phases = 3 }")
    agent.report("car", **PLUGGED_IN | {"leaves_in_h": 0.5, "power_kw": 11})
    agent.report("battery", power_kw=0, soc_percent=50)
    clear_at(agent, 5.0)
    assert "power limit leaves it no room" in card(agent, "device-battery")


def test_a_batterys_threshold_has_the_fee_while_its_home_needs_nothing(tmp_path, card):
    terms = replace(NO_TERMS, fee=150.0)
    agent = agent_with(tmp_path, BATTERY, terms=terms)
    agent.report("base", power_kw=0)
    agent.report("battery", power_kw=0, soc_percent=100)
    assert not clear_at(agent, 130.0, terms).setpoint_kw.any()
    said = card(agent, "device-battery", fee=150.0)
    threshold = float(re.search(r"costs over £(\d\.\d+)", said)[1])
    assert "needs nothing from it" in said and threshold > 0.28
    assert not clear_at(agent, 1000 * threshold - 151, terms).setpoint_kw.any()
    assert clear_at(agent, 1000 * threshold - 140, terms).setpoint_kw.min() < 0


def full_car_beside_a_pump(folder):
    agent = agent_with(folder, CAR + PUMP, "main_fuse_kw = 12")
    agent.report("heat_pump", power_kw=3, indoor_c=17, outdoor_c=0)
    agent.report("car", **PLUGGED_IN)
    agent.ports["car"].fault = TAKES_NO_CHARGE
    clear_at(agent, 300.0)
    return agent


def test_a_full_car_and_an_empty_charger_are_not_said_to_be_held_back(tmp_path, card):
    agent = full_car_beside_a_pump(tmp_path)
    said = card(agent, "device-car")
    assert "probably full" in said and "held back" not in said and "`" not in said
    agent.ports["car"].fault = None
    agent.report("car", needed_kwh=0)
    assert "unplugged" in (said := card(agent, "device-car")) and "held back" not in said


def test_a_car_that_follows_a_full_one_waits_for_the_next_price(tmp_path, card):
    agent = full_car_beside_a_pump(tmp_path)
    agent.ports["car"].fault = None
    agent.report("car", needed_kwh=0)
    agent.report("car", needed_kwh=20)
    said = card(agent, "device-car")
    assert "Needs 20.0 kWh" in said and "planned from the next" in said
    assert agent.ports["car"].command.setpoint_kw == 0


@pytest.mark.parametrize(
    ("choice", "name", "words"),
    [
        ({"car/charge_now": "on"}, "car", 'You chose "Charge now"'),
        ({"battery/reserve_percent": "80"}, "battery", 'new choice for "Always keep at least"'),
    ],
)
def test_a_choice_that_counts_in_an_outage_is_named(tmp_path, card, choice, name, words):
    agent = agent_with(tmp_path, CAR + BATTERY)
    agent.report("car", **PLUGGED_IN)
    agent.report("battery", power_kw=0, soc_percent=50)
    go_stale(agent, clear_at(agent, 400.0))
    agent.home._choices.choose(choice)
    agent.report("base", power_kw=1)
    assert words in (said := card(agent, f"device-{name}")) and "as before" not in said


def test_power_that_the_page_calls_expensive_is_not_called_cheap_enough(tmp_path, card):
    agent = agent_with(tmp_path, PUMP)
    agent.report("heat_pump", power_kw=1, indoor_c=20, outdoor_c=0)
    clear_at(agent, 90.0)
    assert "Expensive" in card(agent, "market", usual_price=20.0, spread=10.0)
    assert "worth that much" in card(agent, "device-heat_pump", usual_price=20.0, spread=10.0)


def test_sums_that_are_said_to_have_stopped_stay_still(tmp_path):
    agent, stopped = agent_with(tmp_path, ""), []
    clear_at(agent, 80.0)
    home = agent.home
    for second in range(240):
        if second % 10 == 5:
            agent.report("base", power_kw=1)
        household = msgspec.structs.replace(
            home._household.status(), stale_for=second // 120, interval=second // 180
        )
        home.world.wall = mock.Mock(return_value=43_200.0 + second)
        home._status = home._summing_up(msgspec.structs.replace(home._status, household=household))
        stopped += [home._status.costs] * (not home._status.is_counting)
    assert len(stopped) > 100 and len(set(stopped)) == 1 and stopped[0].today.cost > 0
