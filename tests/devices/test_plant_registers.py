"""A generator on plain Modbus registers, against a controller that shares no code with the adapter."""

import contextlib
import struct
import time
from unittest import mock

import pytest

from hushgrid.devices.adapters.adapters import Adapters
from hushgrid.devices.adapters.plant_registers import PlantLink
from hushgrid.devices.adapters.port import Command
from hushgrid.devices.adapters.settings import OcppConfig, parse_device
from hushgrid.system.errors import BadInput
from hushgrid_testbed.engine import Controller, Machine
from tests.devices.engines import ENGINE, MUST_RUN, registers
from tests.support import eventually


def told(power_kw, run=True):
    return Command(power_kw, False, time.time() + 300, time.time() + 320, run=run)


@contextlib.contextmanager
def linked(plant, **changes):
    device = parse_device("it", ENGINE | {"modbus": registers(plant.port) | changes}, "test")
    adapters = Adapters(None, OcppConfig(), [device], bytes)
    adapters.start()
    with contextlib.closing(adapters):
        yield device.port


def test_it_starts_loads_and_stops_the_machine_and_leaves_it_to_its_watchdog_without_a_command():
    with Controller(Machine(1e6, 1e6), watchdog_s=2) as plant, linked(plant) as port:
        eventually(lambda: port.latest("power_kw") == 0)
        port.command = told(0.0)
        eventually(lambda: plant.machine.is_turning)
        port.command = told(-3210.4)
        eventually(lambda: port.latest("power_kw") == -3210)
        port.command = told(0.0, run=False)
        eventually(lambda: not plant.machine.is_turning)
        port.command = told(-2000.0)
        eventually(lambda: plant.machine.output_kw == 2000)
        port.command = None
        eventually(lambda: not plant.machine.is_turning)
        assert plant.run == 1 and port.fault is None


def test_a_wrong_address_is_named_and_a_lost_controller_is_silent():
    with contextlib.ExitStack() as stack:
        with Controller(Machine(1e6, 1e6)) as plant:
            port = stack.enter_context(linked(plant, run=7))
            port.command = told(0.0)
            eventually(lambda: "refuses a write to register 7" in (port.fault or ""))
            port.command = None
            eventually(lambda: port.fault is None)
        eventually(lambda: port.lost_link)


@pytest.mark.parametrize(
    ("form", "data"),
    [
        ({"type": "uint16", "unit": "kW", "scale": 0.1}, (25_000).to_bytes(2)),
        ({"type": "int32", "unit": "W", "low_word_first": True}, bytes.fromhex("25a0 0026")),
        ({"type": "float32", "unit": "MW"}, struct.pack(">f", 2.5)),
    ],
)
def test_each_form_of_register_is_read_and_written_as_the_same_power(form, data):
    table = {"host": "plant", "output": form | {"address": 0}, "setpoint": form | {"address": 2}}
    device, modbus = parse_device("it", MUST_RUN | {"modbus": table}, ""), mock.Mock(read=lambda *_: data)
    device.port.command = told(-2500.0, run=None)
    PlantLink(device.wiring.modbus, device, modbus)._serve()
    assert device.port.reading() == {"power_kw": pytest.approx(-2500)}
    modbus.write.assert_called_once_with(1, 2, data)


@pytest.mark.parametrize(
    ("table", "changes", "said"),
    [
        (ENGINE, {"run": None}, "give modbus.run"),
        (MUST_RUN, {}, "remove modbus.run"),
        (ENGINE, {"heartbeat": 200}, "registers of their own"),
        (ENGINE, {"setpoint": {"address": 200, "type": "uint16", "unit": "W"}}, "holds up to 65.535 kW"),
        (ENGINE, {"setpoint": {"address": 200, "type": "uint16", "unit": "MW"}}, "steps of 1000"),
        (ENGINE, {"setpoint": {"address": 200, "type": "uint16"}}, "required field `unit`"),
        (ENGINE, {"setpoint": {"address": 9, "type": "int16", "unit": "kW", "input": True}}, "holding"),
        (ENGINE | {"preset": "evcc"}, {}, "remove topics and preset"),
        ({"kind": "solar", "peak_kw": 5}, {}, 'only kind = "generator"'),
    ],
)
def test_a_bad_table_is_refused_by_name(table, changes, said):
    with pytest.raises(BadInput, match=said):
        parse_device("it", table | {"modbus": registers(502) | changes}, "file")
