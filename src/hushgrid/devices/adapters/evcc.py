"""Sets a battery's mode through evcc's MQTT interface, and makes a meter of its `homePower`. No I/O.

evcc takes a mode on `site/batteryMode/set`, and applies it to all its batteries at its next update. It
forgets the mode after a minute with no message, which is what lets the battery go if this agent dies.

Its releases differ in their name for holding, and it ignores a name that it does not know. So the names are
tried in turn, until `site/batteryModeExternal` shows that it has taken one.
"""

import logging
import math
import re
from collections.abc import Sequence
from dataclasses import replace

import msgspec

from hushgrid.devices.adapters.port import Port
from hushgrid.devices.adapters.settings import Device, EvccConfig
from hushgrid.devices.adapters.sources import evcc_load_point

_HOLDS = "holddischarge", "hold"
_RELEASE, _RELEASED = "none", "unknown"
_ANSWERS_WITHIN_S = 2.0
_FORGETS_AFTER_S = 60.0
_MOST_LOAD_POINTS = 16

log = logging.getLogger(__name__)


def as_a_whole_meter(device: Device, devices: Sequence[Device]) -> Device:
    """Returns the device, mended if it is a meter that reads `homePower`.

    That is the house's power less evcc's panels, batteries and load points. So it includes no device that is
    read from evcc, and it lacks the load points that the file does not describe. A car that is read from
    other topics is taken to be the first of those, unless the meter includes it.
    """
    wiring = device.wiring
    if wiring.kind != "base" or not (wiring.preset or wiring.evcc) or "power_kw" in wiring.topics:
        return device
    root = (wiring.evcc or EvccConfig()).topic
    readers = {
        source.topic: each.name
        for each in devices
        for reading, source in each.sources
        if reading == "power_kw"
        and re.match(rf"{re.escape(root)}/(loadpoints/|site/(pv|battery))", source.topic)
    }
    if wiring.includes:
        includes = tuple(name for name in wiring.includes if name not in readers.values())
        wiring = msgspec.structs.replace(wiring, includes=includes)
    placed = {*readers.values(), *(wiring.includes or ())}
    other_cars = sum(
        each.wiring.kind == "car" and not each.wiring.ocpp and each.name not in placed for each in devices
    )
    load_points = [evcc_load_point(root, number) for number in range(1, _MOST_LOAD_POINTS + 1)]
    unread = [source for source in load_points if source.topic not in readers]
    return replace(device, wiring=wiring, more_power=tuple(unread[other_cars:]))


class EvccModes:
    def __init__(self, config: EvccConfig, port: Port) -> None:
        self._port = port
        self._topic = config.mode_topic
        self.state_topics = (f"{config.topic}/site/batteryModeExternal",)
        self.told_at: dict[str, float] = {}
        self._holds = list(_HOLDS)
        self._asked, self._asked_at = _RELEASE, -math.inf
        self._taken = _RELEASED
        self._unanswered_since = math.inf
        self._has_warned = False

    def hear(self, topic: str, payload: bytes, now_s: float) -> None:
        self._taken = payload.decode(errors="replace")

    def messages(self, now_s: float, wall_s: float) -> dict[str, str]:
        """Call often. Once the battery is let go it says nothing, so that others can steer it."""
        command = self._port.command
        mode = command.mode if command and wall_s < command.valid_until else None
        is_ignored = self._taken != self._asked and now_s > self._asked_at + _ANSWERS_WITHIN_S
        if is_ignored and self._asked in _HOLDS:
            self._holds.reverse()
        if (wanted := self._holds[0] if mode == "hold" else mode or _RELEASE) != self._asked:
            self._asked, self._asked_at = wanted, now_s
        self._warn_if_ignored(mode is not None and self._taken != wanted, now_s)
        is_let_go = mode is None and (self._taken == _RELEASED or now_s > self._asked_at + _FORGETS_AFTER_S)
        return {} if is_let_go else {self._topic: wanted}

    def _warn_if_ignored(self, is_unanswered: bool, now_s: float) -> None:
        self._unanswered_since = min(self._unanswered_since, now_s) if is_unanswered else math.inf
        is_ignored = now_s > self._unanswered_since + _FORGETS_AFTER_S
        if is_ignored and not self._has_warned:
            log.warning(
                "evcc takes no mode on %s. Check that it runs, and can control the battery", self._topic
            )
        self._has_warned = is_ignored
