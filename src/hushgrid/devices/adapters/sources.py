"""Where a reading comes from over MQTT, and how to turn what is published there into our unit and sign."""

import math
from collections.abc import Container, Sequence
from typing import Literal

import msgspec

from hushgrid.devices.trace import Sample
from hushgrid.system.mqtt_readings import FieldPath, Heard, Topic, read

UNITS: dict[str, dict[str, tuple[float, float]]] = {
    "kw": {"W": (1e-3, 0), "kW": (1, 0), "MW": (1e3, 0)},
    "amps": {"A": (1, 0), "mA": (1e-3, 0)},
    "kwh": {"Wh": (1e-3, 0), "kWh": (1, 0)},
    "percent": {"%": (1, 0), "fraction": (100, 0)},
    "c": {"C": (1, 0), "F": (5 / 9, -160 / 9), "K": (1, -273.15)},
    "h": {"s": (1 / 3600, 0), "min": (1 / 60, 0), "h": (1, 0)},
}
"""By the last word of a reading's name: what to multiply by, and what then to add."""
_NEVER_GUESSED = ("kw", "kwh")


class Source(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    topic: Topic
    unit: str | None = None
    sign: Literal[1, -1] = 1
    path: FieldPath | None = None
    time: FieldPath | None = None
    """Where the message says when the reading was taken."""

    def check(self, reading: str) -> None:
        """Raises `ValueError`."""
        units = UNITS.get(_quantity(reading), {})
        if self.unit is None and _quantity(reading) in _NEVER_GUESSED:
            example = f'{{ topic = "{self.topic}", unit = "{next(iter(units))}" }}'
            raise ValueError(f"say which unit it is in, as in {example}")
        if self.unit is not None and self.unit not in units:
            raise ValueError(f"its unit must be {' or '.join(units) or 'left out'}, not {self.unit}")

    def read(self, reading: str, payload: bytes) -> Heard | None:
        """In our unit and sign. None if the message is about something else."""
        if (heard := read(payload, self.path, self.time, self.unit or "")) is None:
            return None
        factor, offset = UNITS[_quantity(reading)][self.unit] if self.unit else (1, 0)
        return heard._replace(value=self.sign * heard.value * factor + offset)

    @property
    def part(self) -> "Source":
        """Returns the source whose place it takes in a sum. That is its own, unless it is an `Alias`."""
        return self


class Alias(Source, frozen=True, kw_only=True):
    """Another topic for what `of` gives. Some publishers use both."""

    of: Source

    @property
    def part(self) -> Source:
        return self.of


class Output(Source, frozen=True):
    """A power of which only what is given counts, since what is drawn is in another reading too."""

    def read(self, reading: str, payload: bytes) -> Heard | None:
        heard = super().read(reading, payload)
        return heard._replace(value=0.0) if heard and heard.value > 0 else heard


def check_parts(parts: Sequence[Source], reading: str) -> None:
    """Raises `ValueError`."""
    for part in parts:
        part.check(reading)
    if len(parts) > 1 and _quantity(reading) not in _NEVER_GUESSED:
        raise ValueError("only a power or an energy can be a list of parts to add up")
    if len({(part.topic, part.path) for part in parts}) < len(parts):
        raise ValueError("two of its parts have the same topic and path")


class Sum:
    """A reading that a device gives in parts, such as one for each phase, or its import and its export."""

    def __init__(self, parts: int = 1, optional: Container[Source] = (), kept_s: float = math.inf) -> None:
        """The `optional` parts are never waited for. Each counts for `kept_s`, if it is a number."""
        self._parts = parts
        self._optional = optional
        self._kept_s = kept_s
        self._latest: dict[Source, Sample] = {}
        self._extras: dict[Source, Sample] = {}

    def hear(self, part: Source, sample: Sample) -> Sample | None:
        """Returns the sum, once every part has been heard. It is as old as its oldest part."""
        (self._extras if part in self._optional else self._latest)[part.part] = sample
        if len(self._latest) < self._parts:
            return None
        values, times = zip(*self._latest.values(), strict=True)
        extras = (each.value for each in self._extras.values() if each.at >= max(times) - self._kept_s)
        return Sample(sum(values) + sum(filter(math.isfinite, extras)), min(times))


def evcc_sources(root: str) -> dict[str, list[tuple[str, Source]]]:
    """Returns them by kind of device."""
    return {
        "base": [("power_kw", Source(f"{root}/site/homePower", "W"))],
        "solar": [("power_kw", Source(f"{root}/site/pvPower", "W", -1))],
        "battery": [
            ("power_kw", Source(f"{root}/site/battery/power", "W", -1)),
            ("soc_percent", Source(f"{root}/site/battery/soc")),
            # Older releases:
            ("power_kw", Source(f"{root}/site/batteryPower", "W", -1)),
            ("soc_percent", Source(f"{root}/site/batterySoc")),
        ],
        "car": [("power_kw", evcc_load_point(root, 1))],
    }


def evcc_load_point(root: str, number: int) -> Source:
    return Source(f"{root}/loadpoints/{number}/chargePower", "W")


def _quantity(reading: str) -> str:
    return reading.rpartition("_")[2]
