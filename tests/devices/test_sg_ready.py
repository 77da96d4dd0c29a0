"""A heat pump that is only on or off, steered through two relays."""

import itertools

import numpy as np
import pytest

from hushgrid.devices.adapters.port import Command
from hushgrid.devices.adapters.settings import parse_device
from hushgrid.devices.adapters.sg_ready import Relays
from hushgrid.devices.models.model import Outlook, limits_kw
from tests.devices.support import MqttPeer, mosquitto
from tests.devices.test_adapters import command, reading, running
from tests.support import eventually, free_port

STATES = {("on", "off"): 1, ("off", "off"): 2, ("off", "on"): 3, ("on", "on"): 4}
STEP_S = 10


def pump(**how):
    return parse_device("heat_pump", {"max_kw": 3, "sg_ready": {"relays": ["one", "two"], **how}}, "test")


def two_days(device, outdoor_c, pick):
    """Each step's state, room temperature and setpoint. The pump runs when asked to, and at no other time."""
    port = device.port
    relays = Relays(device.wiring.sg_ready, port)
    indoor_c = 20.5
    for now_s in range(0, 48 * 3600, STEP_S):
        if now_s % 300 == STEP_S:
            port.report("power_kw", 0)
            port.report("indoor_c", indoor_c)
            port.report("outdoor_c", outdoor_c)
            least_kw, most_kw = limits_kw(port.model.bid(port.reading(), Outlook(1 / 12, 100, 100)))
            port.command = Command(float(pick(least_kw, most_kw)), False, now_s + 300, now_s + 320)
        sent = relays.messages(now_s, now_s)
        state = STATES[sent["one"], sent["two"]]
        indoor_c += (9 * (state > 2) - 0.2 * (indoor_c - outdoor_c)) / 6 * STEP_S / 3600
        yield state, indoor_c, port.command.setpoint_kw if port.command else 0.0


def spells(values):
    return [(value, STEP_S * len(list(same))) for value, same in itertools.groupby(values)]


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


def test_a_lapsed_command_opens_both_relays():
    device = pump(on_state=4)
    relays = Relays(device.wiring.sg_ready, device.port)
    device.port.command = Command(3, False, 300, 320)
    assert relays.messages(0, 0) == {"one": "on", "two": "on"}
    assert relays.messages(320, 320) == {"one": "off", "two": "off"}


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
