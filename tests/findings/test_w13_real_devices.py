"""W13, in a home: a wrong clock passed an old setpoint off as fresh, and a redial renewed one."""

import pytest

from hushgrid.devices.adapters.sunspec_controls import Control
from hushgrid.devices.adapters.sunspec_registers import Registers
from hushgrid_testbed.sunspec import SimulatedBattery
from tests.devices import test_time
from tests.devices.support import MqttPeer, mosquitto
from tests.devices.test_adapters import POWER, SETPOINT, command, running
from tests.devices.test_sunspec import connected, each_series, hurry  # noqa: F401
from tests.support import eventually, free_port


@each_series
@pytest.mark.parametrize("fails", [(Control, "steer"), (Registers, "soc_percent")], ids=["steer", "read"])
def test_redialling_a_sunspec_device_does_not_renew_its_old_setpoint(monkeypatch, series, fails):
    def refuse(*_):
        refused.append(True)
        raise OSError("Modbus exception 4")

    refused = []
    with SimulatedBattery(series=series) as battery, connected(battery.port) as device:
        device.port.command = command(2.5)
        eventually(lambda: battery.setpoint_kw == 2.5)
        lapses_at = battery._reverts_at
        monkeypatch.setattr(*fails, refuse)
        device.port.command = command(-1.0)
        eventually(lambda: len(refused) >= 3)
        assert battery.setpoint_kw != 2.5 or battery._reverts_at == lapses_at
        assert device.port.fault


def test_a_new_connection_to_the_broker_is_not_told_that_a_setpoint_past_its_period_is_fresh(tmp_path):
    """As when the home wakes from a pause, and dials before it has marked its commands stale."""
    port, device = free_port(), test_time.battery()
    device.port.command = command(2.5, lasts_s=-1)
    with mosquitto(tmp_path, port), MqttPeer(port, {POWER: 0}) as peer:
        eventually(lambda: peer.last(POWER))
        with running(device, port):
            assert eventually(lambda: peer.last_json(SETPOINT))["stale"]
