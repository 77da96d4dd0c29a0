"""Readings in other units, signs and messages than ours, and those that can't be true."""

import math

import numpy as np
import pytest

from hushgrid.devices.adapters.settings import parse_device
from hushgrid.devices.adapters.sources import Source
from hushgrid.devices.household import Household
from hushgrid.system.errors import BadInput
from tests.devices.support import MqttPeer, mosquitto
from tests.devices.test_adapters import reading, running
from tests.support import eventually, free_port

BATTERY = {"capacity_kwh": 10, "max_kw": 5}


@pytest.mark.parametrize(
    ("name", "how", "payload", "expected"),
    [
        ("power_kw", {"unit": "W"}, b"42", 0.042),
        ("power_kw", {"unit": "W", "sign": -1, "path": "a.1.p"}, b'{"a": [0, {"p": "1500"}]}', -1.5),
        ("needed_kwh", {"unit": "Wh"}, b"1.6e4", 16),
        ("soc_percent", {"unit": "fraction"}, b"0.55", 55),
        ("indoor_c", {"unit": "F"}, b"68", 20),
        ("leaves_in_h", {"unit": "min"}, b"90", 1.5),
    ],
)
def test_a_reading_is_turned_into_our_unit_and_sign(name, how, payload, expected):
    assert Source("t", **how).value(name, payload) == pytest.approx(expected)


@pytest.mark.parametrize(
    "payload",
    [b"", b"7", b"\xff", b'{"p": null}', b'{"p": true}', b'{"p": {}}', b'{"p": 1e999}', b"[" * 60_000],
    ids=lambda payload: repr(payload[:12]),
)
def test_what_is_not_a_number_is_nonsense(payload):
    assert math.isnan(Source("t", path="p").value("soc_percent", payload))


def test_a_message_about_something_else_is_no_reading():
    assert Source("t", path="p").value("soc_percent", b'{"q": 1}') is None


@pytest.mark.parametrize(
    ("table", "said"),
    [
        ({"topics": {"power_kw": "meter"}}, 'say which unit it is in, as in { topic = "meter", unit = "W" }'),
        ({"topics": {"power_kw": {"topic": "meter", "unit": "kWh"}}}, "must be W or kW or MW, not kWh"),
        ({"topics": {"power_kw": {"topic": "meter", "unit": "W", "sign": 2}}}, "sign"),
        ({"preset": "other"}, "preset must be evcc"),
        ({"kind": "heat_pump", "max_kw": 3, "preset": "evcc"}, "only for base, solar"),
    ],
)
def test_a_source_that_could_be_misread_is_refused(table, said):
    with pytest.raises(BadInput, match=said):
        parse_device("base", table, "test")


@pytest.mark.parametrize("topics", [("battery/power", "battery/soc"), ("batteryPower", "batterySoc")])
def test_a_battery_that_evcc_shows_discharging_is_read_so(tmp_path, topics):
    port = free_port()
    battery = parse_device("battery", BATTERY | {"preset": "evcc"}, "test")
    published = {f"evcc/site/{topics[0]}": 1500, f"evcc/site/{topics[1]}": 57}
    with mosquitto(tmp_path, port), MqttPeer(port, published), running(battery, port):
        assert eventually(lambda: reading(battery)) == {"power_kw": -1.5, "soc_percent": 57}


def test_watts_taken_for_kilowatts_are_flagged_and_never_bid():
    meter = parse_device("base", {}, "test").port
    household = Household({"base": meter}, 300)
    agents = np.zeros(1, np.int32)
    meter.report("power_kw", 42)
    assert len(household.bids(0, agents).unsound_agents()) == 1  # so the home sits out
    meter.report("power_kw", 0.4)
    meter.report("power_kw", 42)
    assert household.bids(1, agents).p_max_kw.tolist() == [0.4]
    assert "power_kw is 42" in household.status().devices["base"].problem
    assert "check its unit" in household.status().devices["base"].problem
    meter.believe_at_most(10)
    meter.report("power_kw", 12)
    assert household.bids(2, agents).p_max_kw.tolist() == [0.4]
