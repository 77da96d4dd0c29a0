"""The registers by which a SunSpec battery or inverter is steered. Every call waits for the device.

A control is never switched on before its timeout has been written and read back, so it ends without us.
"""

import math
from typing import NamedTuple

from hushgrid.devices.adapters.port import DeviceProblem
from hushgrid.devices.adapters.sunspec_registers import Registers

_MAX_REVERT_S = 28_800
_TRIAL_S = 10
_CHARGE_AND_DISCHARGE = 3
_IN_WATTS = 1


class _Points(NamedTuple):
    model: int
    switch: str
    timeout: str
    setting: str
    switch_afterwards: str | None = None
    """What the switch becomes at the timeout. A device need not have it."""


_SET_POWER = _Points(704, "WSetEna", "WSetRvrtTms", "WSet", "WSetEnaRvrt")
_SET_RATES = _Points(124, "StorCtl_Mod", "InOutWRte_RvrtTms", "OutWRte")
_LIMIT = _Points(704, "WMaxLimPctEna", "WMaxLimPctRvrtTms", "WMaxLimPct", "WMaxLimPctEnaRvrt")
_OLD_LIMIT = _Points(123, "WMaxLim_Ena", "WMaxLimPct_RvrtTms", "WMaxLimPct")


class Control:
    """A device's best control. Making or using it raises `DeviceProblem` if the device can't be steered."""

    def __init__(self, registers: Registers, is_battery: bool) -> None:
        self._registers, self._models = registers, registers.models
        choices = [_SET_POWER, _SET_RATES] if is_battery else [_LIMIT, _OLD_LIMIT]
        if registers.is_hybrid():
            if not is_battery:
                raise DeviceProblem("a hybrid's panels can't be limited without limiting its battery")
            choices = [_SET_RATES]
        usable = [each for each in choices if self._has(each, each.switch)]
        if not usable:
            models = " or ".join(str(each.model) for each in choices)
            raise DeviceProblem(f"it has no model {models}; turn on control over Modbus in its settings")
        self._points = max(usable, key=lambda each: self._has(each, each.timeout, each.setting))

    def check(self) -> None:
        """Raises if reading alone shows that it can't be steered."""
        points = self._points
        if not self._has(points, points.timeout):
            raise self._keeps_no_timeout()
        if points == _SET_RATES and self._read("ChaGriSet") == 0:
            raise DeviceProblem("it may not charge from the grid; allow that in its own settings")
        if points == _SET_POWER and not self._has(points, points.setting):
            raise DeviceProblem("it takes no setpoint in watts: model 704 has no WSet")

    def is_on(self) -> bool:
        return self._read(self._points.switch) > 0

    def try_out(self) -> None:
        """So that a device which we would not steer is not bid as if we would.

        It is handed back first, since writing the timeout would renew whatever setpoint it still has.
        """
        self.release()
        self._settings(0.0)
        self._write_with_timeout({}, _TRIAL_S)

    def steer(self, setpoint_kw: float, for_s: float) -> None:
        """The switch is written even if it is on, since some devices take up a new setting only then."""
        points = self._points
        self._write_with_timeout(self._settings(setpoint_kw), for_s)
        on = _CHARGE_AND_DISCHARGE if points == _SET_RATES else 1
        self._models.write(points.model, {points.switch: on}, even_if_same=[points.switch])

    def release(self) -> None:
        self._models.write(self._points.model, {self._points.switch: 0})

    def _settings(self, setpoint_kw: float) -> dict[str, float]:
        points = self._points
        settings: dict[str, float]
        if points == _SET_POWER:
            settings = {"WSetMod": _IN_WATTS, points.setting: -1000 * setpoint_kw}
        elif points == _SET_RATES:  # the two limits meet, which leaves one power
            percent = min(max(100 * setpoint_kw / self._registers.full_rate_kw(), -100), 100)
            settings = {"OutWRte": -percent, "InWRte": percent}
        else:
            settings = {
                points.setting: min(max(-100 * setpoint_kw / self._registers.most_output_kw(), 0), 100)
            }
        if points.switch_afterwards and self._has(points, points.switch_afterwards):
            settings[points.switch_afterwards] = 0
        return settings

    def _write_with_timeout(self, settings: dict[str, float], for_s: float) -> None:
        timeout = self._points.timeout
        timeout_s = min(max(1, math.ceil(for_s)), _MAX_REVERT_S)  # 0 would mean never
        self._models.write(self._points.model, settings | {timeout: timeout_s}, even_if_same=[timeout])
        if not 0 < self._read(timeout) <= timeout_s:  # some count it down
            raise self._keeps_no_timeout()

    def _keeps_no_timeout(self) -> DeviceProblem:
        return DeviceProblem(f"it does not keep the timeout {self._points.timeout}, so it is not steered")

    def _has(self, points: _Points, *names: str) -> bool:
        values = self._models.read(points.model, *names)
        return not any(math.isnan(values.get(name, math.nan)) for name in names)

    def _read(self, name: str) -> float:
        return float(self._models.read(self._points.model, name).get(name, math.nan))
