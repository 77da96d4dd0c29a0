"""Where a reading comes from over MQTT, and how to turn what is published there into our unit and sign."""

import math
from typing import Annotated, Literal

import msgspec

MAX_PAYLOAD_BYTES = 1 << 16

Topic = Annotated[str, msgspec.Meta(pattern=r"^[^#+\x00-\x1f]{1,256}\Z")]

UNITS: dict[str, dict[str, tuple[float, float]]] = {
    "kw": {"W": (1e-3, 0), "kW": (1, 0), "MW": (1e3, 0)},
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
    path: Annotated[str, msgspec.Meta(min_length=1, max_length=256)] | None = None
    """Keys and list positions in a JSON message, with dots between."""

    def check(self, reading: str) -> None:
        """Raises `ValueError`."""
        units = UNITS.get(_quantity(reading), {})
        if self.unit is None and _quantity(reading) in _NEVER_GUESSED:
            example = f'{{ topic = "{self.topic}", unit = "{next(iter(units))}" }}'
            raise ValueError(f"say which unit it is in, as in {example}")
        if self.unit is not None and self.unit not in units:
            raise ValueError(f"its unit must be {' or '.join(units) or 'left out'}, not {self.unit}")

    def value(self, reading: str, payload: bytes) -> float | None:
        """NaN if it is not a number. None if `path` is not in it."""
        if len(payload) > MAX_PAYLOAD_BYTES:
            return math.nan
        try:
            found = payload if self.path is None else _at(self.path, msgspec.json.decode(payload))
            number = math.nan if isinstance(found, bool) else float(found)  # type: ignore[arg-type]
        except LookupError:
            return None
        except (ValueError, TypeError, OverflowError, RecursionError, msgspec.DecodeError):
            return math.nan
        factor, offset = UNITS[_quantity(reading)][self.unit] if self.unit else (1, 0)
        return self.sign * number * factor + offset


PRESETS: dict[str, dict[str, list[tuple[str, Source]]]] = {
    "evcc": {
        "base": [("power_kw", Source("evcc/site/homePower", "W"))],
        "solar": [("power_kw", Source("evcc/site/pvPower", "W", -1))],
        "battery": [
            ("power_kw", Source("evcc/site/battery/power", "W", -1)),
            ("soc_percent", Source("evcc/site/battery/soc")),
            # Older releases:
            ("power_kw", Source("evcc/site/batteryPower", "W", -1)),
            ("soc_percent", Source("evcc/site/batterySoc")),
        ],
        "car": [("power_kw", Source("evcc/loadpoints/1/chargePower", "W"))],
    }
}
"""By preset and kind of device."""


def _quantity(reading: str) -> str:
    return reading.rpartition("_")[2]


def _at(path: str, found: object) -> object:
    for key in path.split("."):
        if isinstance(found, dict):
            found = found[key]
        elif isinstance(found, list):
            found = found[int(key)]
        else:
            raise TypeError("neither an object nor a list")
    return found
