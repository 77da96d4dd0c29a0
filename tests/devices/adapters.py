"""A home's real adapters, run by a test that gives their commands and waits for their readings."""

import contextlib
import time

from hushgrid.devices.adapters.adapters import Adapters
from hushgrid.devices.adapters.port import Command, DeviceProblem
from hushgrid.devices.adapters.settings import MqttConfig, OcppConfig

PASSWORD = "correct horse battery"
SOC, POWER = "inverter/soc", "hushgrid/home/battery/power_kw"
SETPOINT, AVAILABILITY = "hushgrid/home/battery/setpoint", "hushgrid/home/availability"


@contextlib.contextmanager
def running(device, port, tick=lambda: b"{}"):
    mqtt = None if device.wiring.ocpp else MqttConfig(port=port)
    adapters = Adapters(mqtt, OcppConfig(port=port), [device], tick)
    adapters.start()
    try:
        yield adapters
    finally:
        adapters.close()
    assert not adapters.failed


def reading(device):
    with contextlib.suppress(DeviceProblem):
        return device.port.reading()


def problem(device):
    try:
        device.port.reading()
    except DeviceProblem as found:
        return str(found)
    return ""


def command(power_kw, lasts_s=300):
    return Command(power_kw, False, time.time() + lasts_s, time.time() + lasts_s + 20)
