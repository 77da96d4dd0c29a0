"""N504: a pump's relays open by themselves while its agent's machine sleeps, and the pump must then rest."""

import asyncio
from unittest import mock

import pytest

from hushgrid.devices.adapters import mqtt
from hushgrid.devices.adapters.port import Command
from hushgrid.devices.adapters.settings import MqttConfig
from tests.devices.test_sg_ready import pump

UNSEEN = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="N504: it looks like a clock that is set"
)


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


@pytest.mark.parametrize("boot_clock_s", [35, pytest.param(0, marks=UNSEEN)])
def test_it_rests_after_a_sleep(monkeypatch, boot_clock_s):
    assert not is_on_after(monkeypatch, boot_clock_s, 35)


def test_it_runs_on_if_the_clock_is_only_set_forward(monkeypatch):
    assert is_on_after(monkeypatch, 0, 35)
