"""A heat pump that is only on or off, steered through two relays."""

import asyncio
from unittest import mock

import numpy as np
import pytest

from hushgrid.devices.adapters import mqtt
from hushgrid.devices.adapters.port import Command
from hushgrid.devices.adapters.settings import MqttConfig
from hushgrid.devices.adapters.sg_ready import Relays
from hushgrid.devices.models.model import Outlook, limits_kw
from hushgrid_testbed.mqtt_peer import MqttPeer
from tests.devices.adapters import command, reading, running
from tests.devices.pumps import STATES, STEP_S, pump, spells
from tests.devices.support import mosquitto
from tests.support import eventually, free_port


def two_days(device, outdoor_c, pick):
    """Each step's state, room temperature and setpoint. The pump runs when asked to, and at no other time."""
    port = device.port
    relays = Relays(device.wiring.sg_ready, port)
    indoor_c, state = 20.5, 2
    for now_s in range(0, 48 * 3600, STEP_S):
        if now_s % 300 == STEP_S:
            port.report("power_kw", 3 * (state > 2))
            port.report("indoor_c", indoor_c)
            port.report("outdoor_c", outdoor_c)
            least_kw, most_kw = limits_kw(port.model.bid(port.reading(), Outlook(1 / 12, 100, 100)))
            port.command = Command(float(pick(least_kw, most_kw)), False, now_s + 300, now_s + 320)
        sent = relays.messages(now_s, now_s)
        state = STATES[sent["one"], sent["two"]]
        indoor_c += (9 * (state > 2) - 0.2 * (indoor_c - outdoor_c)) / 6 * STEP_S / 3600
        yield state, indoor_c, port.command.setpoint_kw if port.command else 0.0


@pytest.mark.parametrize("outdoor_c", [-15, 10])
@pytest.mark.parametrize("market", ["dear", "cheap", "fickle"])
def test_any_setpoint_keeps_the_band_and_spares_the_compressor(outdoor_c, market):
    random = np.random.default_rng(0)
    pick = {"dear": min, "cheap": max, "fickle": lambda *ends: random.choice([*ends, np.mean(ends)])}[market]
    states, indoor_c, setpoints_kw = zip(*two_days(pump(), outdoor_c, pick), strict=True)
    assert min(indoor_c) >= 19 and max(indoor_c) <= 22
    assert set(states) == {2, 3}
    assert min(lasts_s for _, lasts_s in spells(states)[1:-1]) >= 600
    assert [state == 3 for state in states] == [setpoint_kw == 3 for setpoint_kw in setpoints_kw]


@pytest.mark.parametrize("outdoor_c", [0, 20])
def test_it_is_blocked_for_two_hours_and_three_times_a_day_at_most(outdoor_c):
    states = [state for state, _, _ in two_days(pump(off_state=1, on_state=4), outdoor_c, min)]
    blocks_s = [lasts_s for state, lasts_s in spells(states) if state == 1]
    assert 2 <= len(blocks_s) <= 6 and max(blocks_s) <= 7200
    assert 3 not in states


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a lost disk looks like a first start")
def test_a_pump_that_was_on_rests_after_a_restart_on_an_empty_disk():
    device = pump()
    device.port.command = Command(3.0, False, 300, 320)
    Relays(device.wiring.sg_ready, device.port).messages(0, 0)
    device.port.kept.clear()
    sent = Relays(device.wiring.sg_ready, device.port).messages(60, 60)
    assert STATES[sent["one"], sent["two"]] == 2


def test_a_second_relay_that_is_offline_does_not_leave_the_pump_blocked():
    device = pump(on_state=4)
    relays, states = Relays(device.wiring.sg_ready, device.port), []
    for now_s in range(0, 3 * 3600, STEP_S):
        device.port.command = Command(3, False, now_s + 300, now_s + 320)
        states.append(STATES[relays.messages(now_s, now_s)["one"], "off"])
        device.port.report("power_kw", 3 * (states[-1] == 2))
    blocked, normal = spells(states)
    assert blocked[0] == 1 and blocked[1] <= 15 * 60 and normal[0] == 2


def test_a_lapsed_command_opens_both_relays():
    device = pump(on_state=4)
    relays = Relays(device.wiring.sg_ready, device.port)
    device.port.command = Command(3, False, 300, 320)
    assert relays.messages(0, 0) == {"one": "on", "two": "on"}
    assert relays.messages(320, 320) == {"one": "off", "two": "off"}


def running_pump(**how):
    """Switched on at time zero, and told so every ten seconds until 20."""
    device = pump(**how)
    relays = Relays(device.wiring.sg_ready, device.port)
    device.port.command = Command(3, False, 3000, 3020)
    for now_s in 0, 10, 20:
        assert relays.messages(now_s, now_s)["two"] == "on"
    return device.port, relays


@pytest.mark.parametrize(
    ("topic", "says", "then"), [("s2", b"OFF", "off"), ("s2", b"on", "on"), ("s1", b"off", "on")]
)
def test_a_pump_rests_if_its_relay_reports_that_it_has_opened(topic, says, then):
    _, relays = running_pump(states=["s1", "s2"])
    relays.hear(topic, says, 25)
    assert [relays.messages(now_s, now_s)["two"] for now_s in (26, 620, 630)] == [then, then, "on"]


@pytest.mark.parametrize(
    ("closed", "opened", "says_closed", "says_open"),
    [
        ("off", "on", "off", "on"),
        ("0", "1", "0", "1"),
        ("OFF", "ON", "false", "true"),
        ("1", "0", "On", "Off"),
    ],
)
def test_a_relay_is_heard_in_its_own_sense_even_if_that_is_inverted(closed, opened, says_closed, says_open):
    device = pump(closed=closed, open=opened, states=["s1", "s2"])
    relays = Relays(device.wiring.sg_ready, device.port)
    device.port.command = Command(3, False, 3000, 3020)
    for now_s in range(0, 600, 10):
        assert relays.messages(now_s, now_s)["two"] == closed
        relays.hear("s1", says_open.encode(), now_s)
        relays.hear("s2", says_closed.encode(), now_s)
    relays.hear("s2", says_open.encode(), 595)
    assert relays.messages(600, 600)["two"] == opened


@pytest.mark.parametrize(
    ("says", "then"), [(b"off", "off"), (None, "on")], ids=["it slept", "the clock was set"]
)
def test_after_a_leap_of_the_clock_relays_that_report_are_heard_first(says, then):
    _, relays = running_pump(states=["s1", "s2"])
    assert relays.messages(20.1, 55) == {}
    if says:
        relays.hear("s2", says, 20.2)
    assert relays.messages(24, 59)["two"] == then


@pytest.mark.parametrize(("spare_kw", "then"), [(2.9, "off"), (3, "on")])
def test_only_the_homes_limits_end_a_run_early(spare_kw, then):
    port, relays = running_pump()
    port.spare_kw, port.command = spare_kw, Command(0, True, 3000, 3020)
    assert relays.messages(30, 30)["two"] == then


@pytest.mark.processes
def test_the_relays_are_switched_repeated_and_opened_over_mqtt(tmp_path, monkeypatch):
    monkeypatch.setattr("hushgrid.devices.adapters.mqtt._REPEAT_S", 0.2)
    port = free_port()
    device = pump(closed="ON", open="OFF")
    readings = {"power_kw": 0, "indoor_c": 20, "outdoor_c": 3}
    published = {f"hushgrid/home/heat_pump/{name}": value for name, value in readings.items()}
    with mosquitto(tmp_path, port), MqttPeer(port, published) as peer:
        with running(device, port):
            assert eventually(lambda: reading(device)) == readings | {"held": 0}
            device.port.command = command(3)
            eventually(lambda: peer.heard.get("two", []).count(b"ON") > 2)
            assert reading(device)["held"] == 1
            device.port.command = None
        eventually(lambda: peer.last("two") == b"OFF")
        assert set(peer.heard["one"]) == {b"OFF"}


@pytest.mark.processes
def test_a_relays_report_comes_over_mqtt(tmp_path, monkeypatch):
    monkeypatch.setattr("hushgrid.devices.adapters.sg_ready._REPORTS_WITHIN_S", 0)
    port, device = free_port(), pump(states=["s1", "s2"])
    with mosquitto(tmp_path, port), MqttPeer(port) as peer, running(device, port):
        eventually(peer.client.is_connected)
        device.port.command = command(3)
        eventually(lambda: peer.last("two") == b"on")
        peer.readings["s2"] = "off"
        eventually(lambda: peer.last("two") == b"off" and device.port.latest("held") == -1)


def is_on_after(monkeypatch, boot_clock_s, wall_s):
    """It was on when all three clocks read zero. The monotonic one has stood still since."""
    clock, device = mock.Mock(), pump()
    monkeypatch.setattr(mqtt, "time", clock)
    monkeypatch.setattr(mqtt, "uptime", clock.uptime)
    bridge, states = mqtt.Bridge(MqttConfig(), [device], bytes), []
    clock.monotonic.return_value = 0
    device.port.command = Command(3, False, 300, 320)
    for clock.uptime.return_value, clock.time.return_value in (0, 0), (boot_clock_s, wall_s):
        asyncio.run(bridge._switch(mock.AsyncMock(), switched := {}))
        states.append(switched["two"] == "on")
    assert states[0]
    return states[1]


def test_it_rests_after_a_sleep(monkeypatch):
    assert not is_on_after(monkeypatch, 35, 35)


def test_it_runs_on_if_the_clock_is_only_set_forward(monkeypatch):
    assert is_on_after(monkeypatch, 0, 35)


@pytest.mark.parametrize(("outage_s", "stays_on"), [(15, True), (35, False), (700, True)])
def test_a_pump_whose_relays_opened_for_want_of_a_broker_has_its_rest(monkeypatch, outage_s, stays_on):
    clock = mock.Mock()
    monkeypatch.setattr(mqtt, "time", clock)
    monkeypatch.setattr(mqtt, "uptime", clock.monotonic)
    device, client = pump(), mock.AsyncMock()
    bridge = mqtt.Bridge(MqttConfig(), [device], bytes)

    def is_on_at(now_s):
        clock.monotonic.return_value = clock.time.return_value = now_s
        device.port.command = Command(3, False, now_s + 300, now_s + 320)
        asyncio.run(bridge._switch(client, switched := {}))
        return switched["two"] == "on"

    assert is_on_at(0) and is_on_at(10)
    assert is_on_at(10 + outage_s) == stays_on
    if not stays_on:
        assert [is_on_at(now_s) for now_s in range(50, 660, 10)] == [False] * 59 + [True] * 2
