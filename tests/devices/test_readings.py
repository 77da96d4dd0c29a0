"""Readings in other units, signs and messages than ours, and those that can't be true."""

import json
import math
import time

import numpy as np
import pytest

from hushgrid.devices.adapters.settings import parse_device
from hushgrid.devices.adapters.sources import Source
from hushgrid.devices.household import Household
from hushgrid.system.errors import BadInput
from hushgrid_testbed.mqtt_peer import MqttPeer
from tests.devices.adapters import problem, reading, running
from tests.devices.support import mosquitto, refusing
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
        ("soc_percent", {}, b'\xef\xbb\xbf "55"\r\n\0', 55),
        ("soc_percent", {}, b'{"value": 55}', 55),
        ("soc_percent", {"path": "p"}, b'{"t": nan, "u": -inf, "v": NaN, "w": 1e999, "p": 55}', 55),
        ("soc_percent", {"path": "nan"}, b'{"name": "K\xfcche\t\\" nan", "nan": 55}', 55),
        ("soc_percent", {"path": "16.7.0"}, b'{"16": 1, "16.7.0": "55"}', 55),
        ("soc_percent", {"path": "a.1-0:1.7.0.value"}, b'{"a": {"1-0:1.7.0": {"value": 55}}}', 55),
    ],
)
def test_a_reading_is_turned_into_our_unit_and_sign(name, how, payload, expected):
    assert Source("t", **how).read(name, payload).value == pytest.approx(expected)


@pytest.mark.parametrize(
    "payload",
    [
        b"",
        b"7",
        b"\xff",
        b'{"p": nan}',
        b'"' + b'\\"' * 30_000,
        b'{"p": null}',
        b'{"p": true}',
        b'{"p": {}}',
        b'{"p": 1e999}',
        b"[" * 60_000,
    ],
    ids=lambda payload: repr(payload[:12]),
)
def test_what_is_not_a_number_is_nonsense(payload):
    assert math.isnan(Source("t", path="p").read("soc_percent", payload).value)


@pytest.mark.parametrize("payload", [b'{"q": 1}', b'{"p": null}', b'{"p": "idle"}', b'{"p": [1]}', b"[]"])
def test_a_message_about_something_else_is_no_reading(payload):
    assert Source("t", path="p.q").read("soc_percent", payload) is None


@pytest.mark.parametrize("at", ["1799000000", "1799000000000", '"1799000000"', '"2027-01-03T19:13:20+01:00"'])
def test_a_reading_can_say_when_it_was_taken(at):
    assert Source("t").read("soc_percent", b'{"value": 5, "at": %b}' % at.encode()) == (5, 1799000000)
    assert Source("t", path="p", time="t.u").read(
        "soc_percent", b'{"p": 5, "t": {"u": %b}}' % at.encode()
    ) == (5, 1799000000)


@pytest.mark.processes
def test_a_reading_is_as_old_as_it_says_even_if_it_is_retained_or_repeated(tmp_path):
    port, meter, topic = free_port(), parse_device("base", {}, "test"), "hushgrid/home/base/power_kw"

    def send(power_kw, age_s, **how):
        payload = json.dumps({"value": power_kw, "at": time.time() - age_s})
        peer.client.publish(topic, payload, qos=1, **how).wait_for_publish()

    with mosquitto(tmp_path, port), MqttPeer(port) as peer:
        eventually(peer.client.is_connected)
        send(1, 700, retain=True)
        with running(meter, port):
            eventually(lambda: "no power_kw reading for over 600 s" in problem(meter))
            for power_kw, age_s in (2, 100), (3, 200), (4, 0):
                send(power_kw, age_s)
            eventually(lambda: reading(meter) == {"power_kw": 4})
    assert [sample.value for sample in meter.port.powers.after(-math.inf)] == [1, 2, 4]


@pytest.mark.processes
def test_a_subscription_that_is_refused_is_reported_until_it_is_granted(tmp_path, monkeypatch, caplog):
    monkeypatch.setattr("hushgrid.devices.adapters.mqtt._REPEAT_S", 0.2)
    port, meter, topic = free_port(), parse_device("base", {}, "test"), "hushgrid/home/base/power_kw"
    with mosquitto(tmp_path, port), MqttPeer(port, {topic: 1}), refusing(monkeypatch) as refused:
        refused.add(topic)
        with running(meter, port) as adapters:
            eventually(lambda: f"refuses a subscription to {topic}." in adapters.broker_problem)
            assert "refuses a subscription" in caplog.text and not reading(meter)
            refused.clear()
            eventually(lambda: reading(meter) and adapters.broker_problem is None)


@pytest.mark.parametrize(("power_kw", "is_zero"), [(-0.002, True), (-0.05, True), (-2, False)])
def test_a_meter_that_shows_a_little_below_zero_at_rest_shows_nothing(power_kw, is_zero):
    port = parse_device("heat_pump", {"max_kw": 3}, "test").port
    port.report("power_kw", power_kw)
    assert port.latest("power_kw") == (0 if is_zero else None)


@pytest.mark.parametrize(
    ("name", "table", "said"),
    [
        ("battery", BATTERY | {"capacity_kwh": 13500}, "capacity_kwh = 13500 .* Wh. Did you mean 13.5"),
        ("battery", BATTERY | {"max_kw": 5000}, "max_kw = 5000 .* watts. Did you mean 5"),
        ("battery", BATTERY | {"reserve_percent": 0.3}, "reserve_percent = 0.3 .* fraction. Did you mean 30"),
        ("battery", BATTERY | {"round_trip_percent": 0.9}, "round_trip_percent = 0.9 .* Did you mean 90"),
        ("car", {"phases": 3, "volts": 400}, "volts = 400 is of one phase.* Did you mean 231"),
        ("car", {"max_amps": 16000}, "max_amps = 16000 looks like mA"),
        ("heat_pump", {"max_kw": 3, "cop": 350}, "cop = 350 .* Did you mean 3.5"),
        ("heat_pump", {"max_kw": 3, "loss_kw_per_c": 200}, "loss_kw_per_c = 200 .* watts"),
        ("base", {"fallback_kw": 400}, "fallback_kw .* watts"),
        ("car", {"includes": ["base"]}, "only a meter"),
    ],
)
def test_a_setting_that_no_device_has_is_refused_with_its_likely_cause(name, table, said):
    with pytest.raises(BadInput, match=said):
        parse_device(name, table, "test")


@pytest.mark.parametrize(
    ("name", "table", "said"),
    [
        ("battery", {"capacity_kwh": 13500, "max_kw": 5000}, "max_kw = 5000 is in kW, and looks like watts"),
        ("battery", BATTERY | {"wear_price": 0.02}, "wear_price = 0.02 is per MWh"),
        ("solar", {"peak_kw": 6000}, "peak_kw = 6000 is in kW"),
        ("heat_pump", {"max_kw": 3000}, "max_kw = 3000 is in kW"),
        ("car", {"spare_h": 15}, "spare_h = 15 is in hours"),
        ("generator", {"max_kw": 5000, "ramp_kw_per_min": 90, "cost": {"a": 0, "b": 0.06}}, "cost.b = 0.06"),
    ],
)
def test_one_that_few_have_gets_a_warning(name, table, said, caplog):
    parse_device(name, table, "test")
    assert said in caplog.text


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


@pytest.mark.processes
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
