"""Keeps one SunSpec device on its setpoint, with as few writes as that takes. Every call may wait for it.

A device may keep its settings in flash, which wears. So only a change is written, or a renewal that is due,
or a setpoint that the device has dropped. After each write that fails, it is left alone for twice as long.
"""

import math
from contextlib import suppress
from typing import NamedTuple

from hushgrid.devices.adapters.port import DeviceProblem, uptime
from hushgrid.devices.adapters.sunspec_controls import Control
from hushgrid.devices.adapters.sunspec_models import in_short
from hushgrid.devices.adapters.sunspec_registers import Registers

_FIRST_RETRY_S = 1.0
_RESTORE_EVERY_S = 30.0
_MOST_RETRY_S = 3600.0
_RENEW_WITHIN_S = 10.0
_SAME_S = 1.0
_SAME_KW = 0.005


class Setting(NamedTuple):
    power_kw: float
    until: float
    """The uptime at which it lapses."""


HANDED_BACK = Setting(-math.inf, math.inf)


class _Failure(NamedTuple):
    problem: str
    at: float
    wait_s: float


class Steering:
    """What has been written to one device, and whether it can be steered."""

    def __init__(self, is_battery: bool) -> None:
        self.written = HANDED_BACK
        self._is_battery = is_battery
        self._control: Control | None = None
        self._has_passed = False
        """Its control has been tried out, and no write has failed since."""
        self._objects = True
        """It could not be steered, the last time that it was looked at."""
        self._failure: _Failure | None = None
        self._restored_at = -math.inf

    def forget_control(self) -> None:
        self._control = None

    def must_write(self, wanted: Setting) -> bool:
        if self._objects or wanted == self.written:
            return False
        later_s = wanted.until - self.written.until
        is_due = later_s > _SAME_S and self.written.until - uptime() < _RENEW_WITHIN_S
        return is_due or later_s < -_SAME_S or abs(wanted.power_kw - self.written.power_kw) > _SAME_KW

    def follow(self, registers: Registers, wanted: Setting) -> str | None:
        """Returns why it can't be steered, if it can't. Raises if it can't be read."""
        try:
            self._control = control = self._control or Control(registers, self._is_battery)
            control.check()
            if (failure := self._failure) and uptime() - failure.at < failure.wait_s:
                raise DeviceProblem(failure.problem)
            self._objects = False
            self._write(control, wanted, self._was_dropped(control))
        except DeviceProblem as problem:
            self.hand_back()
            return str(problem)
        return None

    def hand_back(self) -> None:
        """If that fails, its own timeout does the same."""
        self._objects = True
        if self._control and self.written != HANDED_BACK:
            with suppress(Exception):
                self._control.release()
        self.written = HANDED_BACK

    def _was_dropped(self, control: Control) -> bool:
        if self.written == HANDED_BACK or uptime() - self._restored_at < _RESTORE_EVERY_S or control.is_on():
            return False
        self._restored_at = uptime()
        return True

    def _write(self, control: Control, wanted: Setting, was_dropped: bool) -> None:
        try:
            if not self._has_passed:
                control.try_out()
                self._has_passed = True
            if not (was_dropped or self.must_write(wanted)):
                return
            if wanted == HANDED_BACK:
                control.release()
            else:
                self.written = wanted  # so that it is handed back if this fails half way
                control.steer(wanted.power_kw, wanted.until - uptime())
            self.written, self._failure = wanted, None
        except Exception as error:  # the library has no one class for its errors
            is_explained = isinstance(error, DeviceProblem)
            problem = str(error) if is_explained else f"it takes no setpoint: {in_short(error)}"
            wait_s = min(2 * self._failure.wait_s, _MOST_RETRY_S) if self._failure else _FIRST_RETRY_S
            self._has_passed, self._failure = False, _Failure(problem, uptime(), wait_s)
            raise DeviceProblem(problem) from error
