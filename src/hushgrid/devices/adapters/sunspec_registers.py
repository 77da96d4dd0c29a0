"""What SunSpec's registers mean, for a battery and for a solar inverter. Every call waits for the device.

There are two series of models: 700, for IEEE 1547-2018, and the older 100. We use the newer if a device has
both. SunSpec counts output as positive, where we count consumption.
"""

import math
from typing import Any, NamedTuple

from sunspec2.modbus.client import SunSpecModbusClientDeviceTCP

from hushgrid.devices.adapters.port import DeviceProblem
from hushgrid.devices.adapters.settings import SunSpecConfig

_TIMEOUT_S = 2.0
_MAX_MODELS = 64
_MAX_REVERT_S = 28_800
_TRIAL_S = 10
_CHARGE_AND_DISCHARGE = 3

Point = tuple[int, str]
"""A model's number, and a name in it."""

_AC_OUTPUT = [(701, "W"), (101, "W"), (102, "W"), (103, "W"), (111, "W"), (112, "W"), (113, "W")]
_SLEEPING = {"InvSt": 1, "St": 2}
"""The state of an inverter that has too little light to run: in model 701, and in the older ones."""
_BATTERY_OUTPUT = [(802, "W"), *_AC_OUTPUT]
_CHARGE = [(713, "SoC"), (124, "ChaState"), (802, "SoC")]
_CAPACITY = [(713, "WHRtg"), (802, "WHRtg"), (120, "WHRtg")]
_MOST_OUTPUT = [(702, "WMax"), (702, "WMaxRtg"), (121, "WMax"), (120, "WRtg")]
_MOST_CHARGE = [(124, "WChaMax"), (702, "WChaRteMaxRtg"), *_MOST_OUTPUT]


class _Control(NamedTuple):
    model: int
    switch: str
    timeout: str


_SET_POWER = _Control(704, "WSetEna", "WSetRvrtTms")
_SET_RATES = _Control(124, "StorCtl_Mod", "InOutWRte_RvrtTms")
_LIMIT = _Control(704, "WMaxLimPctEna", "WMaxLimPctRvrtTms")
_OLD_LIMIT = _Control(123, "WMaxLim_Ena", "WMaxLimPct_RvrtTms")


class Registers:
    """One connection. Raises `DeviceProblem` for what the owner can mend, or else the library's errors."""

    def __init__(self, config: SunSpecConfig) -> None:
        self._client = SunSpecModbusClientDeviceTCP(config.unit, config.host, config.port, _TIMEOUT_S)

    def open(self) -> None:
        self._client.connect()
        self._client.scan(lambda _: len(self._client.model_list) < _MAX_MODELS, connect=False)

    def close(self) -> None:
        self._client.disconnect()

    def has_battery(self) -> bool:
        return any(self._point(point) is not None for point in _CHARGE)

    def capacity_kwh(self) -> float:
        return self._read(_CAPACITY) / 1000

    def most_kw(self, battery: bool) -> float:
        most_kw = self._read(_MOST_CHARGE if battery else _MOST_OUTPUT) / 1000
        if not most_kw > 0:
            raise DeviceProblem("it gives its greatest power as 0")
        return most_kw

    def power_kw(self, battery: bool) -> float:
        return 0.0 - self._read(_BATTERY_OUTPUT if battery else _AC_OUTPUT) / 1000

    def is_asleep(self) -> bool:
        """As of the latest `power_kw`. Off and standby don't count, since a limit of zero may cause them."""
        number = next(point[0] for point in _AC_OUTPUT if self._point(point) is not None)
        state = "InvSt" if number == 701 else "St"
        return bool(self._point((number, state)) == _SLEEPING[state])

    def soc_percent(self) -> float:
        return self._read(_CHARGE)

    def is_steered(self, battery: bool) -> bool:
        """Raises unless it could be."""
        control = self._control(battery)
        model = self._model(control.model)
        model.read()
        if control == _SET_RATES and model.ChaGriSet.value == 0:
            raise DeviceProblem("it may not charge from the grid; allow that in its own settings")
        if control == _SET_POWER and model.WSet.value is None:
            raise DeviceProblem("it takes no setpoint in watts: model 704 has no WSet")
        return bool(model.points[control.switch].value)

    def steer(self, battery: bool, setpoint_kw: float, for_s: float) -> None:
        """The timeout is written with the setpoint and read back before the control is switched on."""
        control = self._control(battery)
        self._write_with_timeout(control, self._values(control, setpoint_kw), for_s)
        self._write(control, {control.switch: _CHARGE_AND_DISCHARGE if control == _SET_RATES else 1})

    def try_timeout(self, battery: bool) -> None:
        """So that a device which we would not steer is not bid as if we would.

        It is handed back first, since writing the timeout would renew whatever setpoint it still has.
        """
        self.release(battery)
        self._write_with_timeout(self._control(battery), {}, _TRIAL_S)

    def release(self, battery: bool) -> None:
        control = self._control(battery)
        self._write(control, {control.switch: 0})

    def _values(self, control: _Control, setpoint_kw: float) -> dict[str, float]:
        if control == _SET_POWER:
            return {"WSetMod": 1, "WSet": -1000 * setpoint_kw, "WSetEnaRvrt": 0}
        percent = min(max(100 * setpoint_kw / self.most_kw(control == _SET_RATES), -100), 100)
        if control == _SET_RATES:  # the two limits meet, which leaves one power
            return {"OutWRte": -percent, "InWRte": percent}
        limit: dict[str, float] = {"WMaxLimPct": max(0.0, -percent)}
        return limit | {"WMaxLimPctEnaRvrt": 0} if control == _LIMIT else limit

    def _control(self, battery: bool) -> _Control:
        controls = [_SET_POWER, _SET_RATES] if battery else [_LIMIT, _OLD_LIMIT]
        for control in controls:
            if self._point((control.model, control.switch)) is not None:
                return control
        models = " nor ".join(str(control.model) for control in controls)
        raise DeviceProblem(f"it has neither model {models}; turn on control over Modbus in its settings")

    def _write_with_timeout(self, control: _Control, values: dict[str, float], for_s: float) -> None:
        timeout_s = min(max(1, math.ceil(for_s)), _MAX_REVERT_S)  # 0 would mean never
        self._write(control, values | {control.timeout: timeout_s})
        model = self._model(control.model)
        model.read()
        if model.points[control.timeout].value != timeout_s:
            raise DeviceProblem(f"it does not keep the timeout {control.timeout}, so it is not steered")

    def _write(self, control: _Control, values: dict[str, float]) -> None:
        """Neighbouring registers go in one request. What to do after the timeout is optional in SunSpec."""
        model = self._model(control.model)
        for name, value in values.items():
            if model.points[name].value is not None or not name.endswith("EnaRvrt"):
                model.points[name].cvalue = value
        model.write()

    def _read(self, points: list[Point]) -> float:
        """The first that the device has. Its whole model is read, since a scale factor may change."""
        for number, name in points:
            if (model := self._model(number)) is not None:
                model.read()
                if (value := model.points[name].cvalue) is not None:
                    return float(value)
        number, name = points[0]
        raise DeviceProblem(f"it does not report {name}, of model {number} or its like")

    def _point(self, point: Point) -> Any:
        model = self._model(point[0])
        return None if model is None else model.points[point[1]].value

    def _model(self, number: int) -> Any:
        return self._client.models.get(number, [None])[0]
