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
from msgspec.structs import astuple

from hushgrid.devices.adapters.port import Port
from hushgrid.devices.adapters.settings import Device, EvccConfig
from hushgrid.devices.adapters.sources import Alias, Output, Source, evcc_load_point, evcc_sources

_HOLDS = "holddischarge", "hold"
_RELEASE, _RELEASED = "none", "unknown"
_ANSWERS_WITHIN_S = 2.0
_FORGETS_AFTER_S = 60.0
_MOST_LOAD_POINTS = 16
_PARTS = {"solar": "/site/pv/", "battery": "/site/battery/"}
"""By kind of device: how the topics of a single one of them begin."""

log = logging.getLogger(__name__)


def with_whole_meters(devices: Sequence[Device]) -> list[Device]:
    """Returns the devices, mended so that each power counts once beside a meter that reads `homePower`.

    That is the house's power less evcc's load points, its batteries, and what its panels give. What an
    inverter draws stays in it.
    """
    outputs = {_totals(root)["solar"][0].topic for device in devices if (root := _root_of_meter(device))}
    mended = []
    for device in devices:
        sources = tuple(
            (
                reading,
                Output(*astuple(source)) if reading == "power_kw" and source.topic in outputs else source,
            )
            for reading, source in device.sources
        )
        mended.append(replace(as_a_whole_meter(device, devices), sources=sources))
    return mended


def as_a_whole_meter(device: Device, devices: Sequence[Device]) -> Device:
    """Returns the device. If it reads `homePower`, then all of evcc's that the file lacks is put back.

    A car, panels or a battery that is read from other topics is taken to be evcc's, unless the meter includes
    it. Whether it includes a device that is read from evcc is known, whatever the file says.
    """
    if (root := _root_of_meter(device)) is None:
        return device
    readers = {
        source.topic: each.name
        for each in devices
        for reading, source in each.sources
        if reading == "power_kw"
        and re.match(rf"{re.escape(root)}/(loadpoints/|site/(pv|battery))", source.topic)
    }
    others = [each for each in devices if each is not device and each.name not in readers.values()]
    includes = [name for name in device.wiring.includes or () if name not in readers.values()]
    beside = [each.wiring for each in others if each.name not in includes]
    other_cars = sum(wiring.kind == "car" and not wiring.ocpp for wiring in beside)
    load_points = [evcc_load_point(root, number) for number in range(1, _MOST_LOAD_POINTS + 1)]
    lacking = [source for source in load_points if source.topic not in readers][other_cars:]
    for kind, total in _totals(root).items():
        is_read = any(source.topic in readers for source in total)
        if not is_read and all(wiring.kind != kind for wiring in beside):
            lacking += total
            includes += [name for topic, name in readers.items() if topic.startswith(root + _PARTS[kind])]
    is_known = device.wiring.includes is not None or not others
    wiring = msgspec.structs.replace(
        device.wiring, includes=(*dict.fromkeys(includes),) if is_known else None
    )
    return replace(device, wiring=wiring, more_power=tuple(lacking))


def _root_of_meter(device: Device) -> str | None:
    """Returns the root of evcc's topics, if the device is a meter that reads `homePower`."""
    wiring = device.wiring
    if wiring.kind != "base" or not (wiring.preset or wiring.evcc) or "power_kw" in wiring.topics:
        return None
    return (wiring.evcc or EvccConfig()).topic


def _totals(root: str) -> dict[str, list[Source]]:
    """Returns the sources of what evcc has taken off `homePower` for all its panels, and its batteries."""
    (panels,), (battery, older) = (
        [source for reading, source in evcc_sources(root)[kind] if reading == "power_kw"] for kind in _PARTS
    )
    return {"solar": [Output(*astuple(panels))], "battery": [battery, Alias(*astuple(older), of=battery)]}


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
