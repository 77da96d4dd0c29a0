"""The two relays of an SG-Ready heat pump. No I/O.

Rules, after the label's own:
- The pump stays on or off for `least_run_min`. Its model is told, so that it bids no other power meanwhile.
- A block lasts two hours at most, and there are three a day at most. Otherwise "off" is normal operation.
- Without a command, both relays are open, and the pump follows its own thermostat.
- They open by themselves after 30 s with no message, and a pump that was on then rests.
- A restart opens them too, so a pump that was on or resting then rests. No clock can be trusted to say
  how long ago the last block was, so our own start counts as one.
"""

import math

from hushgrid.devices.adapters.port import Port
from hushgrid.devices.adapters.settings import SgReadyConfig
from hushgrid.devices.models.heat_pump import SwitchedHeatPump

_BLOCKED, _NORMAL = 1, 2
_CONTACTS = {1: (True, False), 2: (False, False), 3: (False, True), 4: (True, True)}
_LONGEST_BLOCK_S = 2 * 3600
_BETWEEN_BLOCKS_S = 8 * 3600
_OPEN_AFTER_S = 30.0
_NEARLY_OVER_S = 30.0
"""A switch comes a little after a gate, so its time is up a little after another."""


class Relays:
    def __init__(self, config: SgReadyConfig, port: Port) -> None:
        self._config = config
        self._port = port
        self._is_on = False
        self._free_at = -math.inf
        self._state = _NORMAL
        self._blocked_at = -math.inf
        self._has_started = False
        self.told_at = dict.fromkeys(config.relays, math.inf)
        """When each last had a message. Whoever sends them keeps this."""

    def messages(self, now_s: float, wall_s: float) -> dict[str, str]:
        """Call often. The payload for each relay's topic, in the order to send them: opening first."""
        config = self._config
        self._state = self._next_state(now_s, wall_s)
        self._port.kept["must_rest"] = float(self._is_on or now_s < self._free_at)
        is_held = now_s + _NEARLY_OVER_S < self._free_at
        self._port.report("held", (1 if self._is_on else -1) * is_held)
        contacts = sorted(zip(_CONTACTS[self._state], config.relays, strict=True))
        return {topic: config.closed if is_closed else config.open for is_closed, topic in contacts}

    def _next_state(self, now_s: float, wall_s: float) -> int:
        pump = self._port.model
        assert isinstance(pump, SwitchedHeatPump)
        least_run_s = 60 * float(pump.least_run_min)
        free_at = now_s + least_run_s
        if (opened_at := min(self.told_at.values()) + _OPEN_AFTER_S) <= now_s:
            self._state = _NORMAL
            self._switch(False, opened_at + least_run_s)
        if not self._has_started:
            self._has_started, self._blocked_at = True, now_s
            self._free_at = free_at if self._port.kept.get("must_rest") else now_s
        command = self._port.command
        if command is None or wall_s >= command.valid_until:
            self._switch(False, free_at)
            return _NORMAL
        if now_s >= self._free_at:
            self._switch(pump.runs_at(command.setpoint_kw), free_at)
        if self._is_on:
            return self._config.on_state
        if self._config.off_state == _BLOCKED and now_s >= self._blocked_at + _BETWEEN_BLOCKS_S:
            self._blocked_at = now_s
            return _BLOCKED
        goes_on = self._state == _BLOCKED and now_s < self._blocked_at + _LONGEST_BLOCK_S
        return _BLOCKED if goes_on else _NORMAL

    def _switch(self, is_on: bool, free_at: float) -> None:
        if is_on != self._is_on:
            self._is_on = is_on
            self._free_at = free_at
