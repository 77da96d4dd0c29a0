"""What a charger has told us, turned into a car's readings. No I/O.

A session lasts from plugging in to unplugging, across reconnections. If we start in the middle of one, we
count its energy from then on: the car may get more than it asked for, never less.
"""

import math
from typing import Any

from hushgrid.devices.adapters.port import Port
from hushgrid.devices.adapters.settings import ChargerConfig
from hushgrid.devices.choices import next_time
from hushgrid.devices.models.model import METER_SLACK

_PLUGGED_IN = {"Preparing", "Charging", "SuspendedEV", "SuspendedEVSE"}
_ENERGY, _POWER = "Energy.Active.Import.Register", "Power.Active.Import"
_LEAST_SPAN_S = 20.0


class ChargingSession:
    def __init__(self, config: ChargerConfig, port: Port) -> None:
        self.status: str | None = None
        self._config, self._port = config, port
        self._leaves_at = 0.0
        self._first_kwh: float | None = None
        self._delivered_kwh = 0.0
        self._meters_power = False
        self._full_kw = port.ranges["power_kw"][1] / METER_SLACK
        self._average_kw = self._full_kw
        self._span_start: tuple[float, float] | None = None
        """The charger's time, and its register."""

    def set_status(self, status: str, wall_s: float) -> None:
        if status == "Available":
            self._leaves_at, self._first_kwh, self._delivered_kwh = 0.0, None, 0.0
        elif status in _PLUGGED_IN and not self._leaves_at:
            self._leaves_at = next_time(self._config.departure, wall_s)
        if status != self.status:
            self._span_start = None
        self.status = status

    def read_register(self, register_kwh: float) -> None:
        if self.status == "Available":
            return
        if self._first_kwh is None and math.isfinite(register_kwh):
            self._first_kwh = register_kwh
        delivered_kwh = math.nan if self._first_kwh is None else register_kwh - self._first_kwh
        self._delivered_kwh = delivered_kwh if delivered_kwh >= 0 else math.nan

    def read_meter(self, samples: list[dict[str, Any]], at_s: float) -> None:
        """`at_s` is by the charger's clock."""
        if (power_kw := _total(samples, _POWER)) is not None:
            self._meters_power = True
            self._port.report("power_kw", power_kw)
        if (register_kwh := _total(samples, _ENERGY)) is not None:
            self.read_register(register_kwh)
            if not self._meters_power and self.status == "Charging":
                self._average(register_kwh, at_s)
                self._port.report("power_kw", self._average_kw)

    def _average(self, register_kwh: float, at_s: float) -> None:
        """A register may count in coarse steps, so that a short span shows more than the charger can give."""
        if self._span_start is not None:
            from_s, from_kwh = self._span_start
            if at_s - from_s >= _LEAST_SPAN_S:
                self._average_kw = min(3600 * (register_kwh - from_kwh) / (at_s - from_s), self._full_kw)
            elif at_s >= from_s:
                return
        self._span_start = at_s, register_kwh

    def report(self, wall_s: float) -> None:
        """Call often while connected. A charger speaks only of changes, so its silence means none."""
        if self.status is None:
            return
        needed_kwh = self._config.energy_kwh - self._delivered_kwh if self.status in _PLUGGED_IN else 0.0
        self._port.report("needed_kwh", 0.0 if needed_kwh < 0 else needed_kwh)
        self._port.report("leaves_in_h", max(0.0, self._leaves_at - wall_s) / 3600)
        if self.status != "Charging":
            self._port.report("power_kw", 0.0)


def _total(samples: list[dict[str, Any]], measurand: str) -> float | None:
    """In kW or kWh. Chargers give a total, or each phase, or both."""
    wanted = [
        s for s in samples if s.get("measurand", _ENERGY) == measurand and s.get("format") != "SignedData"
    ]
    parts = [sample for sample in wanted if "phase" not in sample][:1] or wanted
    try:
        values = [float(s["value"]) / (1 if s.get("unit", "").startswith("k") else 1000) for s in parts]
    except ValueError:
        return math.nan
    return sum(values) if values else None
