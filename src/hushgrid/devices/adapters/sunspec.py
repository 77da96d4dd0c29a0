"""A battery, solar panels or a meter over SunSpec Modbus TCP.

Rules:
- Reading comes first, and goes on whatever becomes of steering. A device that can't be steered is handed back
  and reported, and so is bid at what it does.
- Every setpoint goes with the device's own timeout, so it ends without us.
"""

import asyncio
import logging
import math
import time
from collections.abc import Sequence
from contextlib import closing, suppress
from functools import cache
from typing import Any, NamedTuple

import msgspec

from hushgrid.devices.adapters.modbus import Modbus
from hushgrid.devices.adapters.plant_registers import PlantLink
from hushgrid.devices.adapters.port import PHASE_AMPS, POLL_S, DeviceProblem, uptime
from hushgrid.devices.adapters.settings import Device, SunSpecConfig
from hushgrid.devices.adapters.sunspec_models import Models, in_short
from hushgrid.devices.adapters.sunspec_registers import Registers
from hushgrid.devices.adapters.sunspec_steering import HANDED_BACK, Setting, Steering
from hushgrid.system.errors import BadInput

_STEP_AMPS = 2.0
_READ_EVERY_S = 1.0
_SCAN_EVERY_S = 30.0
_SILENT_FOR_S = 15.0
"""A unit that holds up others at its address is left alone for this long after each try."""

log = logging.getLogger(__name__)


def describe(config: SunSpecConfig) -> list[dict[str, Any]]:
    """A table of a home's file for each device at that address, from its nameplate. Raises `BadInput`."""
    where = f"SunSpec device at {config.host}:{config.port}"
    try:
        with closing(Modbus(config.host, config.port)) as modbus:
            tables = _tables(Registers(Models(modbus, config.unit)))
    except DeviceProblem as problem:
        raise BadInput(f"{where}: {problem}") from problem
    except Exception as error:  # the library has no one class for its errors
        raise BadInput(f"no {where}: {in_short(error)}. Check its address, and turn on Modbus TCP") from error
    address = {key: value for key, value in msgspec.to_builtins(config).items() if value is not None}
    return [table | {"sunspec": address} for table in tables]


def _tables(registers: Registers) -> list[dict[str, Any]]:
    tables: list[dict[str, Any]] = []
    if registers.has_battery():
        size = {"capacity_kwh": registers.capacity_kwh(), "max_kw": registers.most_battery_kw()}
        tables.append({"kind": "battery", **size})
    if registers.is_hybrid() or (registers.has_inverter() and not tables):
        tables.append({"kind": "solar", "peak_kw": registers.most_output_kw()})
    if registers.has_meter():
        tables.append({"kind": "base"})
    if not tables:
        raise DeviceProblem("it has no model of a battery, an inverter or a meter; try another unit")
    return tables


def links_to(devices: Sequence[Device]) -> list["SunSpecLink | PlantLink"]:
    """One for each Modbus device among those. Those at one address share a connection."""
    connection = cache(Modbus)
    links: list[SunSpecLink | PlantLink] = []
    for device in devices:
        if config := device.wiring.sunspec:
            links.append(SunSpecLink(config, device, connection(config.host, config.port)))
        if plant := device.wiring.modbus:
            links.append(PlantLink(plant, device, connection(plant.host, plant.port)))
    return links


class _Scanned(NamedTuple):
    registers: Registers
    at: float


class SunSpecLink:
    def __init__(self, config: SunSpecConfig, device: Device, modbus: Modbus) -> None:
        self._config, self._modbus = config, modbus
        self._name, self._kind, self._port = device.name, device.wiring.kind, device.port
        self._over_mqtt = {reading for reading, _ in device.sources}
        self._steering = Steering(is_battery=self._kind == "battery")
        self._scanned: _Scanned | None = None
        self._is_hybrid = False
        self._amps: list[float] = []
        """A meter's last currents."""
        self._failures = 0
        """In a row. One alone is no fault, since devices drop connections and are busy at times."""
        self._port.fault = "silent: it has yet to answer"

    async def run(self, stop: asyncio.Event) -> None:
        """Serve until `stop`, then give the device its last command."""
        read_at = -math.inf
        while not stop.is_set():
            must_rest = self._failures > 1 and self._modbus.holds_up_others(self._config.unit)
            if uptime() - read_at >= (_SILENT_FOR_S if must_rest else _READ_EVERY_S):
                await asyncio.to_thread(self._read_and_steer)
                read_at = uptime()
            await asyncio.sleep(POLL_S)
            if self._scanned and self._steering.must_write(self._wanted()):
                await asyncio.to_thread(self._read_and_steer, is_reading_due=False)
        if self._wanted() == HANDED_BACK:
            await asyncio.to_thread(self._steering.hand_back)
        await asyncio.to_thread(self._modbus.close)

    def _read_and_steer(self, is_reading_due: bool = True) -> None:
        try:
            scanned, wanted = self._scan(), self._wanted()
            if is_reading_due:
                self._read(scanned)
            is_steered = self._kind != "base"
            self._complain(self._steering.follow(scanned.registers, wanted) if is_steered else None)
            self._failures = 0
        except DeviceProblem as problem:
            self._steering.hand_back()
            self._complain(str(problem))
        except Exception as error:  # the library has no one class for its errors
            self._scanned = None
            self._failures += 1
            if self._failures > 1:
                self._lose_link(f"silent: {self._config.host}:{self._config.port}: {in_short(error)}")

    def _scan(self) -> _Scanned:
        """It is scanned again while it has a fault, since turning control on adds models."""
        scanned = self._scanned
        may_have_more = scanned and (self._port.fault or scanned.registers.models.may_be_more)
        is_due = scanned and may_have_more and uptime() - scanned.at > _SCAN_EVERY_S
        if scanned is None or is_due or scanned.registers.models.have_moved():
            self._steering.forget_control()
            registers = Registers(Models(self._modbus, self._config.unit), self._is_hybrid)
            self._scanned = scanned = _Scanned(registers, uptime())
        if self._kind != "base" and not self._is_hybrid and scanned.registers.is_hybrid():
            self._take_as_hybrid(scanned.registers)
        return scanned

    def _take_as_hybrid(self, registers: Registers) -> None:
        """Ends any control of its whole output. Its panels can give that output, and charge its battery."""
        self._steering.hand_back()
        self._steering.forget_control()
        if self._kind == "solar":
            with suppress(DeviceProblem):
                self._port.believe_more_sun(registers.most_battery_kw())
        self._is_hybrid = True

    def _read(self, scanned: _Scanned) -> None:
        registers, asked_at = scanned.registers, uptime()

        def report(reading: str, value: float) -> None:
            if reading not in self._over_mqtt:
                self._port.report(reading, value, uptime() - asked_at)  # we may have been paused since

        if self._kind == "base":
            power_kw, phases_amps = registers.metered_kw(), registers.metered_amps()
            if any(abs(new - old) > _STEP_AMPS for new, old in zip(phases_amps, self._amps, strict=False)):
                power_kw = registers.metered_kw()  # the step may have come between the two requests
            self._amps = phases_amps
            power_kw *= self._config.sign or registers.meter_sign()
            for reading, amps in zip(PHASE_AMPS, phases_amps, strict=True):
                report(reading, amps)
            report("power_kw", power_kw)
        elif self._kind == "battery":
            report("power_kw", registers.hybrids_battery_kw() if self._is_hybrid else registers.battery_kw())
            if "soc_percent" not in self._over_mqtt:
                report("soc_percent", registers.soc_percent())
        else:
            if self._port.sun and registers.is_asleep():
                self._port.sun.sleeps()
            report("power_kw", registers.panels_kw(self._is_hybrid))

    def _wanted(self) -> Setting:
        command = self._port.command
        if self._kind == "base" or command is None or (left_s := command.valid_until - time.time()) <= 0:
            return HANDED_BACK
        power_kw = command.setpoint_kw if self._kind == "battery" else -self._port.most_given_kw
        return Setting(power_kw, uptime() + left_s) if math.isfinite(power_kw) else HANDED_BACK

    def _complain(self, problem: str | None) -> None:
        self._log_if_new(problem)
        self._port.fault = problem

    def _lose_link(self, problem: str) -> None:
        self._log_if_new(problem)
        self._port.lose_link(problem)

    def _log_if_new(self, problem: str | None) -> None:
        if problem and problem != self._port.fault:
            log.warning("%s: %s", self._name, problem)
