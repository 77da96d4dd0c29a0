"""The two relays of an SG-Ready heat pump. No I/O.

Rules, after the label's own:
- The pump stays on or off for `least_run_min`. Its model is told, so that it bids no other power meanwhile.
- A block lasts two hours at most, and there are three a day at most. Otherwise "off" is normal operation.
- Without a command, both relays are open, and the pump follows its own thermostat.
- They open by themselves after 30 s with no message, and a pump that was on then rests. It also rests if a
  relay reports that it has opened. After a leap of the clock, which may have been a suspension, such
  relays are told nothing until they have had time to report.
- State 4 without its second relay is a block. So a pump that draws nothing in it gets state 3 for that run.
- The home's limits come before the least run.
- A restart opens them too, so a pump that was on or resting then rests. No clock can be trusted to say
  how long ago the last block was, so our own start counts as one.
"""

import math

from hushgrid.devices.adapters.port import Port
from hushgrid.devices.adapters.settings import SgReadyConfig
from hushgrid.devices.following import is_near
from hushgrid.devices.models.heat_pump import SwitchedHeatPump
from hushgrid.devices.models.model import runs_at

_BLOCKED, _NORMAL, _ASKED = 1, 2, 3
_CONTACTS = {1: (True, False), 2: (False, False), 3: (False, True), 4: (True, True)}
_SYNONYMS = {"0": "off", "false": "off", "1": "on", "true": "on"}
_LONGEST_BLOCK_S = 2 * 3600
_BETWEEN_BLOCKS_S = 8 * 3600
_OPEN_AFTER_S = 30.0
_REPORTS_WITHIN_S = 3.0
_LEAP_S = 5.0
_STARTS_WITHIN_S = 600.0
_NEARLY_OVER_S = 30.0
"""A switch comes a little after a gate, so its time is up a little after another."""


class Relays:
    def __init__(self, config: SgReadyConfig, port: Port) -> None:
        self._config = config
        self._port = port
        self.state_topics = config.states or ()
        self._is_on = False
        self._free_at = -math.inf
        self._state = _NORMAL
        self._blocked_at = -math.inf
        self._has_started = False
        self.told_at = dict.fromkeys(config.relays, math.inf)
        """When each last had a message. Whoever sends them keeps this."""
        self._switched_at = self._quiet_until = -math.inf
        self._wall_offset_s = math.inf
        self._drew_at = -math.inf

    def hear(self, topic: str, payload: bytes, now_s: float) -> None:
        """Takes a relay's report of its state. One that comes just after a switch may be from before it."""
        said = _plain(payload.decode(errors="replace"))
        says_open = said in (_plain(self._config.open), "off") and said != _plain(self._config.closed)
        should_be_closed = dict(zip(self.state_topics, _CONTACTS[self._state], strict=False)).get(topic)
        if says_open and should_be_closed and self._is_on and now_s > self._switched_at + _REPORTS_WITHIN_S:
            self._state = _NORMAL
            self._switch(False, now_s, now_s + self._least_run_s)

    def messages(self, now_s: float, wall_s: float) -> dict[str, str]:
        """Call often. The payload for each relay's topic, in the order to send them: opening first."""
        config = self._config
        if config.states and wall_s - now_s > self._wall_offset_s + _LEAP_S:
            self._quiet_until = now_s + _REPORTS_WITHIN_S
        self._wall_offset_s = wall_s - now_s
        self._state = self._next_state(now_s, wall_s)
        if self._is_on and now_s < self._quiet_until:
            return {}
        self._port.kept["must_rest"] = float(self._is_on or now_s < self._free_at)
        is_held = now_s + _NEARLY_OVER_S < self._free_at
        self._port.report("held", (1 if self._is_on else -1) * is_held)
        contacts = sorted(zip(_CONTACTS[self._state], config.relays, strict=True))
        return {topic: config.closed if is_closed else config.open for is_closed, topic in contacts}

    @property
    def _pump(self) -> SwitchedHeatPump:
        assert isinstance(self._port.model, SwitchedHeatPump)
        return self._port.model

    @property
    def _least_run_s(self) -> float:
        return 60 * float(self._pump.least_run_min)

    def _next_state(self, now_s: float, wall_s: float) -> int:
        pump, least_run_s = self._pump, self._least_run_s
        free_at = now_s + least_run_s
        if (opened_at := min(self.told_at.values()) + _OPEN_AFTER_S) <= now_s:
            self._state = _NORMAL
            self._switch(False, now_s, opened_at + least_run_s)
        if not self._has_started:
            self._has_started, self._blocked_at = True, now_s
            self._free_at = free_at if self._port.kept.get("must_rest") else now_s
        command = self._port.command
        if command is None or wall_s >= command.valid_until:
            self._switch(False, now_s, free_at)
            return _NORMAL
        has_no_room = self._is_on and command.setpoint_kw + self._port.spare_kw < pump.max_kw
        if now_s >= self._free_at or has_no_room:
            self._switch(runs_at(command.setpoint_kw, pump.max_kw), now_s, free_at)
        if self._is_on:
            return self._on_state(now_s)
        if self._config.off_state == _BLOCKED and now_s >= self._blocked_at + _BETWEEN_BLOCKS_S:
            self._blocked_at = now_s
            return _BLOCKED
        goes_on = self._state == _BLOCKED and now_s < self._blocked_at + _LONGEST_BLOCK_S
        return _BLOCKED if goes_on else _NORMAL

    def _on_state(self, now_s: float) -> int:
        if not is_near(self._port.latest("power_kw") or 0.0, 0.0):
            self._drew_at = now_s
        may_be_blocked = now_s > max(self._switched_at, self._drew_at) + _STARTS_WITHIN_S
        return _ASKED if may_be_blocked or self._state == _ASKED else self._config.on_state

    def _switch(self, is_on: bool, now_s: float, free_at: float) -> None:
        if is_on != self._is_on:
            self._is_on = is_on
            self._switched_at, self._free_at = now_s, free_at


def _plain(state: str) -> str:
    """Returns one spelling for each state, since a relay may report in other words than it is told."""
    word = state.strip().lower()
    return _SYNONYMS.get(word, word)
