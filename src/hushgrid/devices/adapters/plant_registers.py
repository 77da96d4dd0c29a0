"""A generator whose controller has plain Modbus TCP registers, at addresses that its owner gives.

Rules:
- Output is positive in a register, as on a data sheet.
- Each second its output is read, and its command is written. A new command is written at once.
- Without a valid command nothing is written. Its heartbeat then stops, and its controller takes over.
"""

import asyncio
import logging
import math
import struct
import time

from hushgrid.devices.adapters.modbus import Modbus, Refused
from hushgrid.devices.adapters.port import POLL_S, Command, uptime
from hushgrid.devices.adapters.settings import Device, ModbusConfig, PowerRegister
from hushgrid.devices.adapters.sunspec_models import in_short

_EVERY_S = 1.0
_BEATS = 1 << 15

log = logging.getLogger(__name__)


class PlantLink:
    def __init__(self, config: ModbusConfig, device: Device, modbus: Modbus) -> None:
        self._config, self._modbus = config, modbus
        self._name, self._port = device.name, device.port
        self._beat = 0
        self._failures = 0
        """In a row. One alone is no fault, since controllers drop connections and are busy at times."""
        self._port.fault = "silent: it has yet to answer"

    async def run(self, stop: asyncio.Event) -> None:
        served_at, served = -math.inf, None
        while not stop.is_set():
            command = self._command()
            if uptime() - served_at >= _EVERY_S or command != served:
                await asyncio.to_thread(self._serve)
                served_at, served = uptime(), command
            await asyncio.sleep(POLL_S)
        await asyncio.to_thread(self._modbus.close)

    def _command(self) -> Command | None:
        command = self._port.command
        return command if command and time.time() < command.valid_until else None

    def _serve(self) -> None:
        fault = self._port.fault
        try:
            self._read()
            if command := self._command():
                self._write(command)
            self._port.fault, self._failures = None, 0
        except Refused as refusal:
            self._port.fault = f"its controller refuses {refusal}. Check the modbus table"
        except Exception as error:  # the library has no one class for its errors
            self._failures += 1
            if self._failures > 1:
                self._port.lose_link(f"silent: {self._config.host}:{self._config.port}: {in_short(error)}")
        if self._port.fault not in (None, fault):
            log.warning("%s: %s", self._name, self._port.fault)

    def _read(self) -> None:
        register, asked_at = self._config.output, uptime()
        count = struct.calcsize(register.form) // 2
        try:
            data = self._modbus.read(self._config.unit, register.address, count, register.input)
        except Refused as error:
            raise Refused(f"to give register {register.address} ({error})") from error
        (value,) = struct.unpack(register.form, _in_order(data, register))
        self._port.report("power_kw", 0.0 - value * register.step_kw, uptime() - asked_at)

    def _write(self, command: Command) -> None:
        config, register = self._config, self._config.setpoint
        value = max(0.0, -command.setpoint_kw) / register.step_kw
        data = struct.pack(register.form, value if register.type == "float32" else round(value))
        self._put(register.address, _in_order(data, register))
        if config.run is not None:
            self._put(config.run, int(bool(command.run)).to_bytes(2))
        if config.heartbeat is not None:
            self._beat = (self._beat + 1) % _BEATS
            self._put(config.heartbeat, self._beat.to_bytes(2))

    def _put(self, address: int, data: bytes) -> None:
        try:
            self._modbus.write(self._config.unit, address, data)
        except Refused as error:
            raise Refused(f"a write to register {address} ({error})") from error


def _in_order(data: bytes, register: PowerRegister) -> bytes:
    return data[2:] + data[:2] if register.low_word_first else data
