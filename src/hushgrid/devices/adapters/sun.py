"""How far to limit solar panels, and how much sun they have while they are limited. No I/O.

Rules:
- Solar that is to give all it can is limited only by its home's envelope and fuse, because the sun may grow.
  At a price at which it would give nothing, the household leaves it no such room.
  While a limit binds, the panels are taken to have what they last had or were bid at: no register says so.
  But an inverter that says that it sleeps has no sun.
- A reading may be low for a moment, under a cloud or as a limit ends. So the bid counts too.
  Our own start may have ended a limit, so for a while the panels are taken to have what they were bid at.
"""

import math

from hushgrid.devices.adapters.port import Command, Port, uptime

_RISES_WITHIN_S = 10.0
_NEARLY = 0.95
"""The sun moves between a bid and its setpoint, and an inverter runs a little under its limit."""


class Sun:
    def __init__(self, port: Port) -> None:
        self._port = port
        self._available_kw = 0.0
        self._started_at = uptime()
        self._chosen_for: tuple[Command, float] | None = None
        self._limit_kw = -math.inf

    def limit_kw(self, command: Command) -> float:
        """The power to hold the inverter to, which is minus infinity if it needs no limit.

        It is chosen once for each command, so that it does not follow the readings.
        """
        if self._chosen_for != (command, self._port.spare_kw):
            self._chosen_for = command, self._port.spare_kw
            self._limit_kw = self._choose_kw(command)
        return self._limit_kw

    def _choose_kw(self, command: Command) -> float:
        available_kw = self._port.latest("available_kw")
        if available_kw is None or -command.setpoint_kw < _NEARLY * max(available_kw, self._port.offered_kw):
            return command.setpoint_kw
        most_kw = self._port.spare_kw - command.setpoint_kw
        return -most_kw if most_kw < -self._port.ranges["power_kw"][0] else -math.inf

    def available_kw(self, power_kw: float, limit_kw: float, is_asleep: bool) -> float:
        """What the panels could give, by a reading that was taken under that limit."""
        is_at_limit = -power_kw >= _NEARLY * -limit_kw - 0.05  # even one that has just been dropped
        at_least_kw = max(self._available_kw, self._port.offered_kw) if is_at_limit and not is_asleep else 0.0
        if uptime() - self._started_at < _RISES_WITHIN_S:
            at_least_kw = max(at_least_kw, self._port.offered_before_kw)
        self._available_kw = max(-power_kw, at_least_kw)
        return self._available_kw
