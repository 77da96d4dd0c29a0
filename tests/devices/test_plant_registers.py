"""A generator on plain Modbus registers, against a controller that shares no code with the adapter."""

import contextlib
import struct
import time
from unittest import mock

import pytest

from hushgrid.devices.adapters.adapters import Adapters
from hushgrid.devices.adapters.modbus import Modbus, Refused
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


class Registers:
    """A controller that refuses a setpoint under `least_kw`, as its adapter's connection sees it."""

    def __init__(self, output_kw, least_kw=0, is_readable=True, table=ENGINE):
        self.output_kw, self.least_kw, self.is_readable = output_kw, least_kw, is_readable
        self.held, self.writes, self.beating = {200: output_kw, 201: int(output_kw > 0)}, [], set()
        modbus = registers(502) | ({} if table is ENGINE else {"run": None})
        device = parse_device("it", table | {"modbus": modbus}, "test")
        self.port, self._link = device.port, PlantLink(device.wiring.modbus, device, self)

    def read(self, unit, address, count, is_input=False):
        if self.output_kw is None if is_input else not self.is_readable:
            raise Refused("Modbus exception 2")
        return (1000 * self.output_kw).to_bytes(4) if is_input else self.held[address].to_bytes(2)

    def write(self, unit, address, data):
        if address == 200 and int.from_bytes(data) < self.least_kw:
            raise Refused("Modbus exception 3")
        self.held[address] = int.from_bytes(data)
        self.writes.append(address)

    def serve(self, command, seconds=1):
        self.port.command = command
        for _ in range(seconds):
            self._link._serve()
        return self.held[200], self.held[201]


@pytest.mark.parametrize(("least_kw", "gives_output"), [(2000, True), (9000, True), (0, False)])
def test_an_order_to_stop_gets_through_whatever_else_is_refused(least_kw, gives_output):
    plant = Registers(5000, least_kw)
    plant.output_kw = 5000 if gives_output else None
    assert plant.serve(told(0.0, run=False))[1] == 0 and plant.writes[0] == 201 and 202 in plant.writes


def test_a_controller_that_takes_no_setpoint_below_the_least_output_is_given_that_least():
    plant = Registers(5000, least_kw=2000)
    assert plant.serve(told(-500.0), 5) == (2000, 1) and plant.port.fault is None
    assert plant.writes.count(200) == 1


def test_a_unit_that_has_no_run_and_refuses_zero_is_turned_down_reported_and_left_to_its_controller():
    plant = Registers(5000, least_kw=2000, table=MUST_RUN)
    assert plant.serve(told(0.0, run=None), 3)[0] == 2000 and 202 not in plant.writes
    assert "refuses a setpoint of zero" in plant.port.fault


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its setpoint's register must hold something")
def test_an_engine_that_is_starting_is_told_no_load_although_its_controller_refuses_zero():
    assert Registers(0, least_kw=2000).serve(told(0.0)) == (0, 1)


def test_no_engine_is_started_while_its_setpoint_is_refused():
    plant = Registers(0, least_kw=9000)
    assert plant.serve(told(-2000.0))[1] == 0 and "refuses a write to register 200" in plant.port.fault


@pytest.mark.parametrize("is_readable", [True, False])
def test_only_the_heartbeat_is_written_again_while_nothing_changes(is_readable):
    plant = Registers(3000, is_readable=is_readable)
    plant.serve(command := told(-4000.0), 10)
    assert sorted(plant.writes) == [200, 201, *[202] * 10]
    plant.held[200] = 0
    assert plant.serve(command if is_readable else command._replace(ends_at=command.ends_at + 300)) == (
        4000,
        1,
    )


def test_an_engine_that_has_stopped_is_not_told_to_go_on():
    assert Registers(0).serve(told(-4000.0)._replace(only_goes_on=True)) == (0, 0)


def test_a_value_that_is_refused_is_not_written_word_by_word():
    modbus = Modbus("127.0.0.1", 502)
    request = modbus._request = mock.Mock(side_effect=Refused("Modbus exception: 3"))
    with pytest.raises(Refused):
        modbus.write(1, 200, bytes(4))
    assert request.call_count == 1


def test_silent_units_leave_the_gateway_free_for_a_heartbeat():
    modbus, waits_s = Modbus("127.0.0.1", 502), []
    modbus.beating |= {1, 2, 3}
    modbus._client = mock.Mock(**{"socket.settimeout": waits_s.append, "read.return_value": bytes(2)})
    for unit in 1, 2, 3:
        modbus.read(unit, 0, 1)
    modbus._client.read.side_effect = TimeoutError
    for unit in [2, 3] * 25:
        with pytest.raises(TimeoutError):
            modbus.read(unit, 0, 1)
    assert max(waits_s) <= 3 and waits_s[3:5] == [1, 1]
    assert [modbus.takes_its_turn(unit) for unit in (2, 3, 1)] == [True, False, True]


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
