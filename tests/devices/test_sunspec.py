"""The SunSpec adapter, against simulated devices that share no code with it."""

import contextlib
import math
import socket
import subprocess
import sys
import time
from unittest import mock

import numpy as np
import pytest

from hushgrid.devices.adapters import sunspec, sunspec_steering
from hushgrid.devices.adapters.modbus import Modbus
from hushgrid.devices.adapters.port import Command
from hushgrid.devices.adapters.settings import SunSpecConfig, parse_device
from hushgrid.devices.adapters.sunspec_controls import Control
from hushgrid.devices.adapters.sunspec_models import Models
from hushgrid.devices.adapters.sunspec_registers import Registers
from hushgrid.devices.household import Household
from hushgrid.market.outlook import FIRST_OUTLOOK
from hushgrid.market.setpoints import Setpoints
from hushgrid.market.terms import NO_TERMS
from hushgrid.system.errors import BadInput
from hushgrid_testbed.sunspec import SimulatedBattery, SimulatedHybrid, SimulatedInverter
from tests.devices.adapters import command, problem, reading
from tests.devices.inverters import all_connected, connected, described, each_series, reads
from tests.support import eventually, free_port

pytestmark = pytest.mark.usefixtures("hurry")


def draws(device, power_kw):
    """As it would be bid if it could not be steered."""
    eventually(lambda: device.port.latest("power_kw") == pytest.approx(power_kw, abs=0.02))
    assert device.port.fixed_kw() == pytest.approx(power_kw, abs=0.02)


def after_more_readings(device):
    for _ in range(3):
        read_at = device.port.read_at().get("power_kw")
        eventually(lambda read_at=read_at: device.port.read_at().get("power_kw") != read_at)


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
        with contextlib.closing(Modbus("127.0.0.1", device.port)) as modbus:
            control = Control(Registers(Models(modbus, 1)), is_battery=simulated is SimulatedBattery)
            control.steer(-1.5, for_s=3)
            assert device.timeout_s == 3
            control.steer(-1.5, for_s=-0.1)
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


@pytest.mark.slow
@each_series
def test_solar_is_limited_only_when_it_is_curtailed_and_remembers_its_sun(series):
    with SimulatedInverter(sun_kw=4, series=series) as inverter, connected(inverter.port) as device:
        reads(device, "available_kw", 4)
        for setpoint_kw in (-1.5, 0.0):
            device.port.command = command(setpoint_kw)
            reads(device, "power_kw", setpoint_kw)
            reads(device, "available_kw", 4)
        device.port.spare_kw, device.port.command = math.inf, command(-4)
        reads(device, "power_kw", -4)
        inverter.sun_kw = 5.5
        reads(device, "available_kw", 5.5)
        device.port.spare_kw, device.port.command = 0.0, command(-3)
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
            eventually(lambda: "does not report SoC" in problem(device))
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


@pytest.mark.slow
def test_what_is_not_a_sunspec_device_gets_a_clear_error(monkeypatch):
    monkeypatch.setattr("hushgrid.devices.adapters.modbus._TIMEOUT_S", 1.0)
    with pytest.raises(BadInput, match=r"refused.*turn on Modbus TCP"):
        sunspec.describe(SunSpecConfig("127.0.0.1", free_port()))
    with socket.create_server(("127.0.0.1", 0)) as mute, pytest.raises(BadInput, match="no SunSpec device"):
        sunspec.describe(SunSpecConfig(*mute.getsockname()))
    with pytest.raises(BadInput, match="can have a sunspec table"):
        parse_device("car", {"sunspec": {"host": "somewhere"}}, "test")


@pytest.mark.processes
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


def unsteerable(how):
    device = SimulatedInverter(sun_kw=4, series=100)
    if how == "no model 123":
        device.refused_models = {123}
    elif how == "no timeout":
        device.has_timeout = False
    else:
        setattr(device, how, {6, 16})
    return device


@pytest.mark.parametrize("how", ["no model 123", "no timeout", "refused_functions", "ignored_functions"])
def test_an_inverter_that_cannot_be_steered_is_still_read(how, monkeypatch):
    monkeypatch.setattr(
        "hushgrid.devices.adapters.modbus._TIMEOUT_S", 2.0 if how == "ignored_functions" else 60.0
    )
    with unsteerable(how) as inverter, connected(inverter.port) as device:
        device.port.command = command(-1.0)
        eventually(lambda: not problem(device).startswith("silent"))
        assert problem(device)
        for inverter.sun_kw in (4, 2.5):
            draws(device, -inverter.sun_kw)


def test_so_is_a_battery_that_may_not_charge_from_the_grid_and_nothing_is_written_to_it():
    with SimulatedHybrid(sun_kw=0) as battery:
        battery.charges_from_grid = False
        with connected(battery.port, described(battery.port)[0]) as device:
            eventually(lambda: "may not charge from the grid" in problem(device))
            device.port.command = command(1.0)
            after_more_readings(device)
            draws(device, 0)
        assert battery.writes == 0


ODDITIES = {
    "ends in one zero": lambda device: device._registers.__setitem__(slice(-4, None), bytes(2)),
    "has no end": lambda device: device._registers.__delitem__(slice(-4, None)),
    "refuses its first models": lambda device: device.refused_models.update({1, 121}),
    "has a model that nobody knows": lambda device: device._put(121, 0, "H", 64_999),
    "starts at 0": lambda device: setattr(device, "base", 0),
    "starts at 50000": lambda device: setattr(device, "base", 50_000),
    "gives two registers at a time": lambda device: setattr(device, "most_registers", 2),
    "ignores function 6": lambda device: device.ignored_functions.add(6),
    "refuses function 16": lambda device: device.refused_functions.add(16),
}


@pytest.mark.parametrize("oddity", ODDITIES)
def test_an_odd_inverter_is_read_and_steered(oddity):
    with SimulatedInverter(sun_kw=4, series=100) as inverter:
        ODDITIES[oddity](inverter)
        with connected(inverter.port) as device:
            reads(device, "power_kw", -4)
            device.port.command = command(-1.5)
            reads(device, "power_kw", -1.5)
        assert inverter.setpoint_kw is None


def test_a_device_that_is_busy_for_a_moment_keeps_its_setpoint_and_is_not_read_as_idle(caplog):
    with SimulatedBattery() as battery, connected(battery.port) as device:
        device.port.command = command(2.5)
        reads(device, "power_kw", 2.5)
        with mock.patch.object(device.port, "report", wraps=device.port.report) as report:
            battery.busy_for = 1
            after_more_readings(device)
        assert {call.args[1] for call in report.call_args_list if call.args[0] == "power_kw"} == {2.5}
        assert [kw for _, kw in battery.followed] == [2.5] and not caplog.records


@pytest.mark.parametrize("offset", [14, 15], ids=["W", "W_SF"])
def test_a_power_that_is_not_a_number_at_night_is_nothing(offset):
    with SimulatedInverter(sun_kw=0.4, series=100) as inverter, connected(inverter.port) as device:
        reads(device, "power_kw", -0.4)
        inverter._put_output = lambda _: inverter._put(103, offset, "h", -32768)
        eventually(lambda: reading(device) == {"power_kw": 0, "available_kw": 0})


@pytest.mark.parametrize("meters_battery", [True, False])
def test_a_hybrids_battery_panels_and_meter_are_read_apart_on_one_connection(meters_battery):
    with SimulatedHybrid(sun_kw=4, house_kw=0.5, meters_battery=meters_battery) as hybrid:
        tables = described(hybrid.port)
        assert [table["kind"] for table in tables] == ["battery", "solar", "base"]
        with all_connected(tables) as (battery, panels, meter):
            for battery_kw in (0.0, 3.0, -2.0):
                battery.port.command = command(battery_kw)
                reads(battery, "power_kw", battery_kw)
                draws(panels, -4)
                reads(meter, "power_kw", 0.5 - 4 + battery_kw)
            assert "hybrid's panels" in problem(panels)
            assert len(hybrid._connections) == 1


@pytest.mark.parametrize(
    ("maker", "sign", "power_kw"),
    [
        (b"Fronius", {}, 1.5),
        (b"SolarEdge ", {}, -1.5),
        (b"SolarEdge", {"sign": 1}, 1.5),
        (b"", {"sign": -1}, -1.5),
    ],
)
def test_a_meters_sign_goes_by_its_maker_unless_the_file_gives_it(maker, sign, power_kw):
    with SimulatedBattery(more_models=(213,)) as meter:
        meter._put(1, 2, "32s", maker)
        meter._put(213, 28, "f", 1500.0)
        table = {"kind": "base", "sunspec": {"host": "127.0.0.1", "port": meter.port, **sign}}
        with connected(meter.port, table) as device:
            reads(device, "power_kw", power_kw)
        assert meter.writes == 0


def test_a_batterys_size_is_its_nameplates_and_its_rates_are_shares_of_wchamax():
    with SimulatedBattery(max_kw=25.6, series=100) as battery:
        battery._put(120, 3, "H", 5000)  # WRtg
        with connected(battery.port) as device:
            assert device.port.model.max_kw == 5
            device.port.command = command(2.56)
            eventually(lambda: battery.setpoint_kw == pytest.approx(2.56))


def test_an_inverter_whose_battery_has_yet_to_be_fitted_is_solar():
    with SimulatedHybrid() as hybrid:
        hybrid.soc_percent = 0
        hybrid._put(124, 2, "H", 0)  # WChaMax
        assert [table["kind"] for table in described(hybrid.port)] == ["solar", "base"]


@pytest.mark.parametrize("unused", [701, 713, 802])
def test_a_model_that_is_listed_and_holds_only_zeros_hides_no_reading(unused):
    battery = SimulatedBattery(soc_percent=61.5, series=100, more_models=(unused,))
    with battery, connected(battery.port) as device:
        device.port.command = command(2.5)
        reads(device, "power_kw", 2.5)
        assert reading(device)["soc_percent"] == pytest.approx(61.5, abs=1)


def test_a_timeout_that_reads_as_it_counts_down_is_a_timeout():
    with SimulatedBattery() as battery:
        measure = battery._measure

        def count_down():
            if battery.timeout_s > 100:
                battery._put(*battery._timeout_at(), 100)
            measure()

        battery._measure = count_down
        with connected(battery.port) as device:
            device.port.command = command(2.5)
            reads(device, "power_kw", 2.5)


def test_an_inverter_that_follows_the_sun_is_not_written_to():
    with SimulatedInverter(sun_kw=4) as inverter, connected(inverter.port) as device:
        reads(device, "available_kw", 4)
        writes = inverter.writes
        for _ in range(3):
            device.port.spare_kw, device.port.command = math.inf, command(-4.0)
            after_more_readings(device)
        assert inverter.writes == writes


def test_a_setpoint_is_written_again_only_if_it_ends_sooner_or_is_about_to_lapse(monkeypatch):
    with SimulatedBattery() as battery, connected(battery.port) as device:
        device.port.command = command(2.5, lasts_s=1000)
        reads(device, "power_kw", 2.5)
        writes = battery.writes
        device.port.command = command(2.5, lasts_s=2000)
        after_more_readings(device)
        assert battery.writes == writes
        monkeypatch.setattr(sunspec_steering, "_RENEW_WITHIN_S", 1100)
        eventually(lambda: battery.timeout_s > 1100)
        device.port.command = command(2.5, lasts_s=300)
        eventually(lambda: battery.timeout_s <= 320)


def test_a_device_that_does_not_keep_what_is_written_is_tried_ever_more_seldom(monkeypatch):
    now_s = 0.0
    monkeypatch.setattr(sunspec_steering, "uptime", lambda: now_s)
    with SimulatedBattery() as battery, contextlib.closing(Modbus("127.0.0.1", battery.port)) as modbus:
        battery._measure = lambda: battery._put(*battery._timeout_at(), 0)
        registers, steering = Registers(Models(modbus, 1)), sunspec_steering.Steering(is_battery=True)
        for now_s in range(0, 86_400, 300):  # noqa: B007
            assert "does not keep the timeout" in steering.follow(registers, sunspec_steering.HANDED_BACK)
        assert 24 <= battery.writes < 40


@each_series
@pytest.mark.parametrize("sun_kw", [0, 5])
def test_an_inverter_that_is_held_at_zero_offers_its_sun_until_it_sleeps(series, sun_kw):
    with SimulatedInverter(sun_kw=5, series=series) as inverter, connected(inverter.port) as device:
        reads(device, "available_kw", 5)
        device.port.command = command(0.0)
        reads(device, "power_kw", 0)
        inverter.sun_kw = sun_kw
        after_more_readings(device)
        assert (device.port.latest("available_kw"), inverter.setpoint_kw) == (sun_kw, 0)


def test_an_inverter_gives_up_the_room_that_a_battery_takes_back():
    with SimulatedInverter(sun_kw=0.8) as inverter, connected(inverter.port) as device:
        reads(device, "available_kw", 0.8)
        device.port.spare_kw, device.port.command = 3.2, command(-0.8)
        eventually(lambda: inverter.setpoint_kw == pytest.approx(-4, abs=0.02))
        device.port.spare_kw = 0.2
        eventually(lambda: inverter.setpoint_kw == pytest.approx(-1, abs=0.02))


@pytest.mark.slow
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


AGENT = np.zeros(1, np.int32)


def envelope(import_kw=math.inf, export_kw=math.inf):
    return NO_TERMS.with_envelopes(np.array([import_kw]), np.array([export_kw]))


@pytest.mark.parametrize("series", [700, 100])
@pytest.mark.parametrize("sun_kw", [1.0, 2.05])
def test_an_inverter_keeps_its_envelope_when_the_sun_comes_out(series, sun_kw):
    with SimulatedInverter(sun_kw=sun_kw, series=series) as inverter, connected(inverter.port) as device:
        reads(device, "available_kw", sun_kw)
        household = Household({"solar": device.port}, 300)
        household.take_outlook(FIRST_OUTLOOK, envelope(export_kw=2.0))
        columns = [0], [household.bids(0, AGENT).p_min_kw.sum()], [0], [False], [1.0]
        household.act(Setpoints(0, "hash", 80.0, ("solar",), AGENT, *map(np.array, columns)))
        inverter.sun_kw = 6
        eventually(lambda: inverter.setpoint_kw is not None)
        assert inverter.setpoint_kw == pytest.approx(-2, abs=0.001)
        reads(device, "power_kw", -2)
