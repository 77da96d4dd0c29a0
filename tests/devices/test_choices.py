"""An owner's choices, and the plans and costs that they are shown."""

import json
import math

import numpy as np
import pytest

from hushgrid.devices.adapters.adapters import Adapters
from hushgrid.devices.adapters.charging_session import ChargingSession
from hushgrid.devices.adapters.settings import MqttConfig, OcppConfig, parse_device
from hushgrid.market.outlook import FIRST_OUTLOOK, SignedOutlook
from hushgrid.market.terms import NO_TERMS
from hushgrid.services.home.costs import Costs, Spent
from hushgrid.system.errors import BadInput
from hushgrid_testbed.mqtt_peer import MqttPeer
from tests.devices.owner import AGENT, CHARGER, EVENING, TABLES, Home
from tests.devices.support import mosquitto
from tests.support import eventually, free_port


@pytest.fixture
def home(tmp_path):
    home = Home(tmp_path)
    assert home.must_kw() == {"base": 1, "car": 0, "battery": -5, "heat_pump": 0}
    return home


@pytest.mark.parametrize(
    ("key", "text", "must_kw"),
    [
        ("car/charge_now", "ON", 7.36),
        ("car/departure", "22:30", 7.36),
        ("battery/reserve_percent", "50", 0),
        ("heat_pump/min_c", "21", 3),
    ],
)
def test_a_choice_changes_the_next_bid_survives_a_restart_and_can_be_undone(
    home, tmp_path, key, text, must_kw
):
    before = home.must_kw()
    home.choices.choose({key: text})
    assert home.must_kw() == Home(tmp_path).must_kw() == before | {key.partition("/")[0]: must_kw}
    home.choices.choose({key: ""})
    assert home.must_kw() == Home(tmp_path).must_kw() == before


def test_a_pause_lets_devices_go_at_the_next_bid_and_the_home_still_bids(home, tmp_path):
    home.act(-3.0)
    home.choices.choose({"pause": "on"})
    home.household.tick()
    assert home.ports["battery"].command.setpoint_kw == -3
    assert home.must_kw() == Home(tmp_path).must_kw() == dict.fromkeys(TABLES, 1)
    home.act(-3.0)
    assert home.ports["battery"].command is None
    assert not len(home.household.bids(0, AGENT).unsound_agents())


def test_charge_now_keeps_within_the_fuse_and_ends_with_the_stay(tmp_path):
    home = Home(tmp_path, main_fuse_kw=5)
    home.choices.choose({"car/charge_now": "on"})
    assert home.must_kw()["car"] == 4
    home.ports["car"].report("needed_kwh", 0)
    home.choices.tick(EVENING)
    assert Home(tmp_path).must_kw()["car"] == 0
    with pytest.raises(BadInput, match="not plugged in"):
        home.choices.choose({"car/charge_now": "on"})


def test_a_departure_that_is_missed_stays_missed_until_the_next_stay(home):
    home.choices.choose({"car/departure": "7:00"})
    noon = EVENING + 16 * 3600
    assert (home.must_kw()["car"], home.must_kw(noon)["car"]) == (0, 7.36)
    home.ports["car"].report("needed_kwh", 0)
    home.choices.tick(noon)
    home.ports["car"].report("needed_kwh", 20)
    assert home.must_kw(noon)["car"] == 0


@pytest.mark.parametrize(
    ("key", "text", "said"),
    [
        ("battery/reserve_percent", "nan", "from 0 to 99"),
        ("heat_pump/min_c", "22", '"Warmest" must be at least 0.5 above "Coolest"'),
        ("car/departure", "25:00", "such as 07:30"),
        ("car/charge_now", "yes", "on or off"),
        ("battery/max_kw", "50", "no control called"),
    ],
)
def test_a_bad_choice_changes_nothing(home, tmp_path, key, text, said):
    before = home.must_kw()
    with pytest.raises(BadInput, match=said):
        home.choices.choose({"pause": "on", key: text})
    assert home.must_kw() == Home(tmp_path).must_kw() == before


def test_a_choice_that_cannot_be_saved_does_not_count(tmp_path):
    home = Home(tmp_path / "missing")
    with pytest.raises(BadInput, match="can't be saved"):
        home.choices.choose({"pause": "on"})
    assert home.must_kw()["battery"] == -5


def test_choices_that_no_longer_fit_or_are_damaged_do_not_stop_the_home(home, tmp_path):
    home.choices.choose({"heat_pump/min_c": "21", "car/charge_now": "on", "battery/reserve_percent": "50"})
    changed = {"battery": TABLES["battery"], "heat_pump": {"max_kw": 3, "max_c": 21}}
    assert Home(tmp_path, changed).must_kw() == {"battery": 0, "heat_pump": 0}
    (tmp_path / "choices.json").write_text("{")
    damaged = Home(tmp_path)
    assert damaged.choices.values()["pause"] and damaged.must_kw()["battery"] != -5
    damaged.choices.choose({"pause": "off"})
    assert damaged.must_kw()["battery"] == -5


@pytest.mark.processes
def test_home_assistant_is_offered_each_control_and_a_retained_command_is_ignored(home, tmp_path):
    port, announced = free_port(), "homeassistant/number/hushgrid_home/battery_reserve_percent/config"
    adapters = Adapters(MqttConfig(port=port), OcppConfig(), home.devices, bytes, home.choices)
    with mosquitto(tmp_path, port), MqttPeer(port, {"here": 1}) as peer:
        eventually(lambda: peer.last("here"))
        peer.client.publish("hushgrid/home/pause/set", "ON", qos=1, retain=True).wait_for_publish(30)
        adapters.start()
        topic = eventually(lambda: peer.last_json(announced))["command_topic"]
        peer.client.publish(topic, "35.0")
        peer.client.publish(topic, b"", retain=True)
        peer.client.publish(topic, b"\xff")
        assert b"from 0 to 99" in eventually(lambda: peer.last("hushgrid/home/refused"))
        offered = {
            json.loads(got[-1]).get("command_topic") for t, got in peer.heard.items() if "/config" in t
        }
        adapters.close()
    assert (home.ports["battery"].model.reserve_percent, home.choices.values()["pause"]) == (35, False)
    assert offered - {None} == {f"hushgrid/home/{key}/set" for key in home.choices.values()}


def test_plans_use_the_cheap_hours_and_keep_their_duties(home):
    forecast = (200,) * 4 + (40,) * 4 + (120,) * 8 + (220,) * 4 + (120,) * 4
    home.household.take_outlook(SignedOutlook(0, 120.0, 100.0, "", forecast), NO_TERMS)
    plans = home.household.plans()[1]
    assert sum(plans["car"][:12]) == sum(plans["car"]) == pytest.approx(20, abs=0.05)
    assert sum(plans["car"][:4]) == 0 and sum(plans["car"][4:8]) > 15
    soc_percent = 50 - 10 * np.cumsum([-kw * 0.9 ** (0.5 if kw > 0 else -0.5) for kw in plans["battery"]])
    assert soc_percent.min() > 19.5 and soc_percent.max() < 100.5
    assert sum(plans["battery"][4:8]) > 5 and sum(plans["battery"][16:20]) < -5
    assert sum(plans["heat_pump"][4:8]) > 2 * sum(plans["heat_pump"][16:20]) and plans["base"] == []


def test_costs_add_the_fee_to_imports_only_and_start_afresh_each_day_and_month(tmp_path):
    costs = Costs(tmp_path / "costs.json")
    for minute in range(5 * 60 + 1):
        costs.count(EVENING + 60 * minute - 1, 2.0 if minute <= 60 else -1.0, 100.0, fee=50.0)
    costs.count(EVENING + 9 * 3600, 9.0, 100.0, 50.0)
    costs.save().result()
    costs = Costs(tmp_path / "costs.json")
    january, february = costs.so_far(EVENING).month, costs.so_far(EVENING + 2 * 86_400)
    assert (january.cost, january.imported_kwh, january.exported_kwh) == pytest.approx((0.3 - 0.3, 2, 3))
    assert february.today == Spent() and february.month.cost == pytest.approx(-0.1)


@pytest.mark.parametrize(
    ("tables", "envelope_kw", "fuse_kw", "base_kw", "must_kw"),
    [
        ({"car": {"phases": 3}}, 2.5, math.inf, 1, {"car": 0}),  # its least current is 4.14 kW
        ({"car": {"phases": 3}}, 4.5, math.inf, 1, {"car": 4.5}),
        ({"car": {}, "van": {"kind": "car"}}, math.inf, 11, 1, {"car": 7.36, "van": 2.64}),
        ({"car": {}, "van": {"kind": "car"}}, 9, math.inf, 1, {"car": 7.36, "van": 1.64}),
        ({"car": {}}, math.inf, 11, 8, {"car": 3}),
        ({"car": {}, "heat_pump": {"max_kw": 3, "min_c": 21}}, 5, math.inf, 1, {"car": 2, "heat_pump": 3}),
    ],
)
def test_charge_now_takes_only_the_room_that_is_left(
    tmp_path, tables, envelope_kw, fuse_kw, base_kw, must_kw
):
    home = Home(tmp_path, {"base": {}} | tables, fuse_kw)
    home.ports["base"].report("power_kw", base_kw)
    terms = NO_TERMS.with_envelopes(np.array([envelope_kw]), np.array([np.inf]))
    home.household.take_outlook(FIRST_OUTLOOK, terms)
    home.choices.choose({key: "on" for key in home.choices.controls if key.endswith("charge_now")})
    assert home.must_kw() == {"base": base_kw} | must_kw


def test_charge_now_outlasts_a_chargers_fault(tmp_path):
    home = Home(tmp_path, {"base": {}, "car": {"ocpp": CHARGER}})
    session = ChargingSession(home.devices[1].wiring.ocpp, home.ports["car"])
    home.choices.choose({"car/charge_now": "on"})
    for status in ("Charging", "Faulted", "Unavailable", "Preparing", "Available"):
        session.set_status(status, EVENING)
        session.report(EVENING)
        home.choices.tick(EVENING)
        assert home.choices.values()["car/charge_now"] == (status != "Available"), status


def test_a_departure_is_not_put_off_by_a_clock_that_was_fast(home):
    home.choices.choose({"car/departure": "22:30"})
    home.choices.tick(EVENING + 3 * 3600)
    assert home.must_kw()["car"] == 7.36


def test_nor_is_the_departure_in_a_chargers_table(tmp_path):
    home = Home(tmp_path, {"car": {"ocpp": CHARGER}})
    session = ChargingSession(home.devices[0].wiring.ocpp, home.ports["car"])
    session.set_status("Preparing", EVENING + 12 * 3600)
    session.report(EVENING)
    assert home.ports["car"].latest("leaves_in_h") == 11


def test_only_metered_load_can_have_the_name_that_envelopes_do_not_count():
    with pytest.raises(BadInput, match="another name"):
        parse_device("base", {"kind": "battery"} | TABLES["battery"], "test")
