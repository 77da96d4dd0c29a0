"""A battery or a solar inverter over SunSpec Modbus TCP.

Rules:
- Every setpoint goes with the device's own timeout, so it ends without us. One that keeps no timeout is
  handed back and reported.
- A device that has dropped its setpoint, as after a restart, is given it again.
- Solar that is to give all it can is limited only by its home's envelope and fuse, because the sun may grow.
  At a price at which it would give nothing, the household leaves it no such room.
  While a limit binds, the panels are taken to have what they last had or were bid at: no register says so.
  But an inverter that says that it sleeps has no sun.
- A reading may be low for a moment, under a cloud or as a limit ends. So the bid counts too.
  Our own start may have ended a limit, so for a while the panels are taken to have what they were bid at.
"""

import asyncio
import logging
import math
import time
from contextlib import closing, suppress
from typing import Any

import msgspec

from hushgrid.devices.adapters.port import POLL_S, Command, DeviceProblem, uptime
from hushgrid.devices.adapters.settings import Device, SunSpecConfig
from hushgrid.devices.adapters.sunspec_registers import Registers
from hushgrid.devices.models.battery import Battery
from hushgrid.system.errors import BadInput

_READ_EVERY_S = 1.0
_REDIAL_S = 2.0
_RETRY_S = 30.0
_RISES_WITHIN_S = 10.0
_NEARLY = 0.95
"""The sun moves between a bid and its setpoint, and an inverter runs a little under its limit."""

log = logging.getLogger(__name__)


def describe(config: SunSpecConfig) -> dict[str, Any]:
    """The device's table for a home's file, from its nameplate. Raises `BadInput`."""
    where = f"SunSpec device at {config.host}:{config.port}"
    table: dict[str, Any]
    try:
        with closing(Registers(config)) as registers:
            registers.open()
            if registers.has_battery():
                table = {"kind": "battery", "capacity_kwh": registers.capacity_kwh()}
                table["max_kw"] = registers.most_kw(battery=True)
            else:
                table = {"kind": "solar", "peak_kw": registers.most_kw(battery=False)}
    except DeviceProblem as problem:
        raise BadInput(f"{where}: {problem}") from problem
    except Exception as error:  # the library has no one class for its errors
        raise BadInput(
            f"no {where}: {_in_short(error)}. Check its address, and turn on Modbus TCP"
        ) from error
    return table | {"sunspec": msgspec.to_builtins(config)}


class SunSpecLink:
    def __init__(self, config: SunSpecConfig, device: Device) -> None:
        self._config = config
        self._name = device.name
        self._port = device.port
        self._over_mqtt = {reading for reading, _ in device.sources}
        self._is_battery = isinstance(device.port.model, Battery)
        self._sent: Command | None = None
        self._sent_spare_kw = math.inf
        self._told_kw = -math.inf
        """What it was last steered to, which is infinite if it was let go."""
        self._available_kw = 0.0
        self._started_at = uptime()

    async def run(self, stop: asyncio.Event) -> None:
        """Serve until `stop`, then give the device its last command."""
        while not stop.is_set():
            with closing(Registers(self._config)) as registers:
                wait_s = await self._serve_until_it_fails(registers, stop)
            with suppress(TimeoutError):
                await asyncio.wait_for(stop.wait(), wait_s)

    async def _serve_until_it_fails(self, registers: Registers, stop: asyncio.Event) -> float:
        """Returns how long to leave it alone."""
        try:
            await asyncio.to_thread(registers.open)
            await self._serve(registers, stop)
        except DeviceProblem as problem:
            with suppress(Exception):
                await asyncio.to_thread(registers.release, self._is_battery)
            self._complain(str(problem))
            return _RETRY_S
        except Exception as error:  # the library has no one class for its errors
            self._complain(f"silent: {self._config.host}:{self._config.port}: {_in_short(error)}")
        return _REDIAL_S

    async def _serve(self, registers: Registers, stop: asyncio.Event) -> None:
        await asyncio.to_thread(registers.try_timeout, self._is_battery)
        await asyncio.to_thread(self._read, registers)
        await asyncio.to_thread(self._follow, registers)
        self._port.fault = None
        read_at = time.monotonic()
        stopping = False
        while not stopping:
            await asyncio.sleep(POLL_S)
            stopping = stop.is_set()
            if (self._command(), self._port.spare_kw) != (self._sent, self._sent_spare_kw):
                await asyncio.to_thread(self._follow, registers)
            if time.monotonic() - read_at >= _READ_EVERY_S and not stopping:
                read_at = time.monotonic()
                await asyncio.to_thread(self._read, registers)

    def _command(self) -> Command | None:
        command = self._port.command
        return command if command is not None and time.time() < command.valid_until else None

    def _follow(self, registers: Registers) -> None:
        command, self._sent_spare_kw = self._command(), self._port.spare_kw
        told_kw = -math.inf if command is None else self._power_to_tell_kw(command)
        if command is not None and math.isfinite(told_kw):
            registers.steer(self._is_battery, told_kw, command.valid_until - time.time())
        else:
            registers.release(self._is_battery)
        self._sent, self._told_kw = command, told_kw

    def _power_to_tell_kw(self, command: Command) -> float:
        if self._is_battery:
            return command.setpoint_kw
        available_kw = self._port.latest("available_kw")
        if available_kw is None or -command.setpoint_kw < _NEARLY * max(available_kw, self._port.offered_kw):
            return command.setpoint_kw
        most_kw = self._port.spare_kw - command.setpoint_kw
        return -most_kw if most_kw < -self._port.ranges["power_kw"][0] else -math.inf

    def _read(self, registers: Registers) -> None:
        asked_at = uptime()
        is_steered = registers.is_steered(self._is_battery)
        power_kw = registers.power_kw(self._is_battery)
        self._report("power_kw", power_kw, asked_at)
        if self._is_battery:
            self._report("soc_percent", registers.soc_percent(), asked_at)
        else:
            is_at_limit = -power_kw >= _NEARLY * -self._told_kw - 0.05  # even one that has just been dropped
            may_have_more = is_at_limit and not registers.is_asleep()
            at_least_kw = max(self._available_kw, self._port.offered_kw) if may_have_more else 0.0
            if asked_at - self._started_at < _RISES_WITHIN_S:
                at_least_kw = max(at_least_kw, self._port.offered_before_kw)
            self._available_kw = max(-power_kw, at_least_kw)
            self._report("available_kw", self._available_kw, asked_at)
        if math.isfinite(self._told_kw) and not is_steered:
            self._follow(registers)

    def _report(self, reading: str, value: float, asked_at: float) -> None:
        """We may have been paused since we asked."""
        if reading not in self._over_mqtt:
            self._port.report(reading, value, uptime() - asked_at)

    def _complain(self, problem: str) -> None:
        if problem != self._port.fault:
            log.warning("%s: %s", self._name, problem)
        self._port.fault = problem


def _in_short(error: Exception) -> str:
    return str(error).partition("\n")[0].strip(". ") or type(error).__name__
