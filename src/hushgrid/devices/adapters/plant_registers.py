"""A generator whose controller has plain Modbus TCP registers, at addresses that its owner gives.

Rules:
- Output is positive in a register, as on a data sheet.
- Each second its output is read, and its heartbeat is written. A new command is written at once.
- The other registers are written only when they must change, since a controller may keep them in EEPROM.
- An order to stop is written first, and whatever else fails. An order to run is written only after a reading,
  and once the setpoint has been taken.
- If an order to stop is refused all the same, the heartbeat ends, so that the controller takes over.
- A controller that takes no setpoint below the unit's least output is given that least.
- Without a valid command nothing is written. Its heartbeat then stops, and its controller takes over.
"""

import asyncio
import logging
import math
import struct
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import NamedTuple

from hushgrid.devices.adapters.modbus import Modbus, Refused
from hushgrid.devices.adapters.port import POLL_S, Command, uptime
from hushgrid.devices.adapters.settings import Device, ModbusConfig, PowerRegister
from hushgrid.devices.adapters.sunspec_models import in_short
from hushgrid.devices.models.generator import Generator

_EVERY_S = 1.0
_BEATS = 1 << 15

log = logging.getLogger(__name__)


class _Written(NamedTuple):
    data: bytes
    read_back: bytes | None
    """What the register then held, which a controller may have rounded. None if it can't be read."""
    ends_at: float
    """Of the command."""


class PlantLink:
    def __init__(self, config: ModbusConfig, device: Device, modbus: Modbus) -> None:
        self._config, self._modbus = config, modbus
        self._name, self._port = device.name, device.port
        self._beat = 0
        self._written: dict[int, _Written] = {}
        """By address, since the link last failed."""
        self._refused: tuple[bytes, float] | None = None
        """A setpoint below the unit's least, and the end of its command."""
        self._failures = 0
        """In a row. One alone is no fault, since controllers drop connections and are busy at times."""
        self._port.fault = "silent: it has yet to answer"
        modbus.beating.add(config.unit)

    async def run(self, stop: asyncio.Event) -> None:
        served_at, served = -math.inf, None
        while not stop.is_set():
            command = self._command()
            is_due = uptime() - served_at >= _EVERY_S or command != served
            if is_due and self._modbus.takes_its_turn(self._config.unit):
                await asyncio.to_thread(self._serve)
                served_at, served = uptime(), command
            await asyncio.sleep(POLL_S)
        await asyncio.to_thread(self._modbus.close)

    def _command(self) -> Command | None:
        command = self._port.ceiling_and_left_s()[0]
        return command if command and time.time() < command.valid_until else None

    def _serve(self) -> None:
        fault = self._port.fault
        try:
            self._read_and_write()
            self._port.fault, self._failures = None, 0
        except Refused as refusal:
            self._port.fault = f"its controller refuses {refusal}. Check the modbus table"
        except Exception as error:  # the library has no one class for its errors
            self._written.clear()
            self._failures += 1
            if self._failures > 1:
                self._port.lose_link(f"silent: {self._config.host}:{self._config.port}: {in_short(error)}")
        if self._port.fault not in (None, fault):
            log.warning("%s: %s", self._name, self._port.fault)

    def _read_and_write(self) -> None:
        """Raises the first refusal, once everything that does not depend on it has been tried."""
        refusals: list[Refused] = []

        def is_taken(request: Callable[[], None]) -> bool:
            try:
                request()
            except Refused as refusal:
                refusals.append(refusal)
                return False
            return True

        if (command := self._command()) and command.run is False:
            is_taken(partial(self._write_run, command))
        is_read = is_taken(self._read)
        if command := self._command():  # the reading may have changed it
            is_set = is_taken(partial(self._write_setpoint, command))
            is_told = (not command.run or (is_read and is_set)) and is_taken(
                partial(self._write_run, command)
            )
            is_a_stop = not command.setpoint_kw if command.run is None else not command.run
            if not is_a_stop or (is_set if command.run is None else is_told):
                is_taken(self._write_heartbeat)
        if refusals:
            raise refusals[0]

    def _read(self) -> None:
        register, asked_at = self._config.output, uptime()
        count = struct.calcsize(register.form) // 2
        try:
            data = self._modbus.read(self._config.unit, register.address, count, register.input)
        except Refused as error:
            raise Refused(f"to give register {register.address} ({error})") from error
        (value,) = struct.unpack(register.form, _in_order(data, register))
        self._port.report("power_kw", 0.0 - value * register.step_kw, uptime() - asked_at)

    def _write_setpoint(self, command: Command) -> None:
        model, output_kw = self._port.model, max(0.0, -command.setpoint_kw)
        assert isinstance(model, Generator)
        address, data = self._config.setpoint.address, self._encoded(output_kw)
        if self._refused != (data, command.ends_at):
            try:
                return self._keep_at(address, data, command)
            except Refused:
                if output_kw >= model.min_kw:
                    raise
                self._refused = data, command.ends_at
        self._keep_at(address, self._encoded(float(model.min_kw)), command)
        if not output_kw and command.run is None:
            raise Refused(f"a setpoint of zero in register {address}")
        return None

    def _encoded(self, output_kw: float) -> bytes:
        register = self._config.setpoint
        value = output_kw / register.step_kw
        data = struct.pack(register.form, value if register.type == "float32" else round(value))
        return _in_order(data, register)

    def _write_run(self, command: Command) -> None:
        if self._config.run is not None:
            self._keep_at(self._config.run, int(bool(command.run)).to_bytes(2), command)

    def _write_heartbeat(self) -> None:
        if self._config.heartbeat is not None:
            self._beat = (self._beat + 1) % _BEATS
            self._put(self._config.heartbeat, self._beat.to_bytes(2))

    def _keep_at(self, address: int, data: bytes, command: Command) -> None:
        """Writes unless the register still holds that. One that can't be read is renewed each interval."""
        if (last := self._written.get(address)) and last.data == data:
            if last.read_back is None and abs(command.ends_at - last.ends_at) < _EVERY_S:
                return
            if last.read_back is not None and self._read_back(address, data) in (last.read_back, data):
                return
        self._written.pop(address, None)
        self._put(address, data)
        self._written[address] = _Written(data, self._read_back(address, data), command.ends_at)

    def _read_back(self, address: int, data: bytes) -> bytes | None:
        with suppress(Refused):
            return self._modbus.read(self._config.unit, address, len(data) // 2)
        return None

    def _put(self, address: int, data: bytes) -> None:
        try:
            self._modbus.write(self._config.unit, address, data)
        except Refused as error:
            raise Refused(f"a write to register {address} ({error})") from error


def _in_order(data: bytes, register: PowerRegister) -> bytes:
    return data[2:] + data[:2] if register.low_word_first else data
