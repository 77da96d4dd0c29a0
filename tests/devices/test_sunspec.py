"""The SunSpec adapter, against simulated devices that share no code with it."""

import contextlib
import socket
import subprocess
import sys
import time

import pytest

from hushgrid.devices.adapters import sunspec
from hushgrid.devices.adapters.adapters import Adapters
from hushgrid.devices.adapters.port import Command
from hushgrid.devices.adapters.settings import OcppConfig, SunSpecConfig, parse_device
from hushgrid.devices.adapters.sunspec_registers import Registers
from hushgrid.system.errors import BadInput
from hushgrid_testbed.sunspec import SimulatedBattery, SimulatedInverter
from tests.devices.test_adapters import command, problem, reading
from tests.support import eventually, free_port

each_series = pytest.mark.parametrize("series", [700, 100])


@pytest.fixture(autouse=True)
def hurry(monkeypatch):
    for name in ("_READ_EVERY_S", "_REDIAL_S", "_RETRY_S"):
        monkeypatch.setattr(sunspec, name, 0.1)


@contextlib.contextmanager
def connected(port, table=None):
    device = parse_device("it", table or sunspec.describe(SunSpecConfig("127.0.0.1", port)), "test")
    adapters = Adapters(None, OcppConfig(), [device], bytes)
    adapters.start()
    try:
        yield device
    finally:
        device.port.command = None
        adapters.close()
    assert not adapters.failed


def reads(device, name, value):
    eventually(lambda: (reading(device) or {}).get(name) == pytest.approx(value, abs=0.02))


@each_series
def test_a_battery_follows_setpoints_and_is_handed_back(series):
    with SimulatedBattery(soc_percent=61.5, series=series) as battery:
        with connected(battery.port) as device:
            assert (device.port.model.capacity_kwh, device.port.model.max_kw) == (13.5, 5)
            reads(device, "soc_percent", 61.5)
            for setpoint_kw in (2.5, -3.21, 0.0):
                device.port.command = sent = command(setpoint_kw)
                eventually(lambda kw=setpoint_kw: battery.setpoint_kw == pytest.approx(kw))
                reads(device, "power_kw", setpoint_kw)
                assert sent.valid_until - time.time() <= battery.timeout_s <= 320
            battery.forget()
            eventually(lambda: battery.setpoint_kw == 0)
        assert battery.setpoint_kw is None
        assert {kw for _, kw in battery.followed} == {2.5, -3.21, 0.0, None}


@each_series
@pytest.mark.parametrize("simulated", [SimulatedBattery, SimulatedInverter])
def test_a_setpoint_ends_without_us(simulated, series):
    with simulated(series=series) as device:
        with contextlib.closing(Registers(SunSpecConfig("127.0.0.1", device.port))) as registers:
            registers.open()
            registers.steer(simulated is SimulatedBattery, -1.5, for_s=3)
            assert device.timeout_s == 3
            registers.steer(simulated is SimulatedBattery, -1.5, for_s=-0.1)
            assert device.timeout_s == 1
        assert -1.5 in [kw for _, kw in device.followed]
        eventually(lambda: device.setpoint_kw is None)


@each_series
def test_a_battery_that_keeps_no_timeout_is_never_steered(series):
    with SimulatedBattery(series=series) as battery:
        with connected(battery.port) as device:
            eventually(lambda: reading(device))
            battery.has_timeout = False
            device.port.command = command(2.5)
            eventually(lambda: "does not keep the timeout" in problem(device))
        with connected(battery.port) as device:
            eventually(lambda: "does not keep the timeout" in problem(device))
        assert battery.followed == []


def test_a_command_that_has_lapsed_is_not_sent():
    with SimulatedBattery() as battery, connected(battery.port) as device:
        device.port.command = command(1.0)
        eventually(lambda: battery.setpoint_kw == 1)
        device.port.command = Command(2.5, False, time.time() - 21, time.time() - 1)
        eventually(lambda: battery.setpoint_kw is None)
        assert 2.5 not in [kw for _, kw in battery.followed]


@each_series
def test_solar_is_limited_only_when_it_is_curtailed_and_remembers_its_sun(series):
    with SimulatedInverter(sun_kw=4, series=series) as inverter, connected(inverter.port) as device:
        reads(device, "available_kw", 4)
        for setpoint_kw in (-1.5, 0.0):
            device.port.command = command(setpoint_kw)
            reads(device, "power_kw", setpoint_kw)
            reads(device, "available_kw", 4)
        device.port.command = command(-4)
        reads(device, "power_kw", -4)
        inverter.sun_kw = 5.5
        reads(device, "available_kw", 5.5)
        device.port.command = command(-3)
        reads(device, "power_kw", -3)
        inverter.sun_kw = 1
        reads(device, "available_kw", 1)


def test_trouble_is_reported_and_ends_by_itself():
    port = free_port()
    table = {
        "kind": "battery",
        "capacity_kwh": 10,
        "max_kw": 5,
        "sunspec": {"host": "127.0.0.1", "port": port},
    }
    with connected(port, table) as device:
        eventually(lambda: "refused" in problem(device))
        with SimulatedInverter(port, series=100):
            eventually(lambda: "neither model 704 nor 124" in problem(device))
        with SimulatedBattery(port, series=100) as battery:
            battery.charges_from_grid = False
            eventually(lambda: "may not charge from the grid" in problem(device))
            battery.charges_from_grid = True
            battery.soc_percent = 250
            eventually(lambda: "nonsense: soc_percent is 250" in problem(device))
        eventually(lambda: "silent" in problem(device))
        device.port.command = command(1.0)
        with SimulatedBattery(port) as battery:
            eventually(lambda: reading(device) and battery.setpoint_kw == 1)


def test_what_is_not_a_sunspec_device_gets_a_clear_error():
    with pytest.raises(BadInput, match=r"refused.*turn on Modbus TCP"):
        sunspec.describe(SunSpecConfig("127.0.0.1", free_port()))
    with socket.create_server(("127.0.0.1", 0)) as mute, pytest.raises(BadInput, match="no SunSpec device"):
        sunspec.describe(SunSpecConfig(*mute.getsockname()))
    with pytest.raises(BadInput, match="can have a sunspec table"):
        parse_device("car", {"sunspec": {"host": "somewhere"}}, "test")


def test_the_simulator_runs_on_the_standard_library_alone():
    program = [sys.executable, "-S", sys.modules[SimulatedBattery.__module__].__file__, "--port", "0"]
    with subprocess.Popen(program, stdout=subprocess.PIPE, text=True) as process:
        try:
            with connected(int(process.stdout.readline().rpartition(":")[2])) as device:
                assert process.stdout.readline() == "on its own\n"
                device.port.command = command(2.5)
                assert process.stdout.readline() == "follows +2.500 kW\n"
        finally:
            process.kill()
