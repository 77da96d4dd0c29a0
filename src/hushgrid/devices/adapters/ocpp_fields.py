"""Takes the fields that we need from a charger's messages, however it spells them. No I/O.

A field that is missing or makes no sense is absent, and costs nothing else in its message.
"""

import math
from contextlib import suppress
from typing import Any, NamedTuple

ENERGY, POWER, CURRENT = "energy.active.import.register", "power.active.import", "current.import"
_PHASES = ("", "l1", "l2", "l3")

Fields = dict[str, Any]


class Meter(NamedTuple):
    location: str
    phase: str
    """Empty for the total of all phases."""

    @property
    def group(self) -> tuple[str, bool]:
        """The meters of a group add up to all that the car takes."""
        return self.location, bool(self.phase)


OUTLET = Meter("outlet", "")


def text(fields: Fields, key: str) -> str:
    value = fields.get(key)
    return value.strip() if isinstance(value, str) else ""


def word(fields: Fields, key: str) -> str:
    """One of OCPP's names, in lower case."""
    return text(fields, key).lower()


def number(fields: Fields, key: str) -> float | None:
    with suppress(ValueError):
        if math.isfinite(value := float(str(fields.get(key)).replace(",", "."))):
            return value
    return None


def whole_number(fields: Fields, key: str) -> int | None:
    value = number(fields, key)
    return None if value is None else int(value)


def tables(fields: Fields, key: str) -> list[Fields]:
    """A list of one may come as that one alone."""
    value = fields.get(key)
    return [each for each in (value if isinstance(value, list) else [value]) if isinstance(each, dict)]


def configuration(answer: Fields) -> dict[str, str]:
    """The keys and values in the answer to `GetConfiguration`, in lower case."""
    return {
        word(each, "key"): str(each.get("value")).strip().lower()
        for each in tables(answer, "configurationKey")
    }


def samples_by_stamp(meter_values: Fields) -> dict[str, list[Fields]]:
    """Those with one timestamp are one reading: each phase may come apart."""
    by_stamp: dict[str, list[Fields]] = {}
    for sampled in tables(meter_values, "meterValue"):
        by_stamp.setdefault(text(sampled, "timestamp"), []).extend(tables(sampled, "sampledValue"))
    return by_stamp


def measured(samples: list[Fields], measurand: str) -> dict[Meter, float]:
    """In kW, kWh or A, at one location. Chargers give a total, or each phase, or both.

    An inlet may be the whole house's connection to the grid, so it says nothing of the car.
    A total of zero gives way to the phases, and a value from the transaction's start to a later one.
    """
    values: dict[Meter, float] = {}
    for sample in sorted(samples, key=lambda sample: word(sample, "context") == "transaction.begin"):
        meter = Meter(word(sample, "location") or OUTLET.location, word(sample, "phase").removesuffix("-n"))
        is_wanted = (word(sample, "measurand") or ENERGY) == measurand and meter.phase in _PHASES
        is_of_use = meter.location != "inlet" and word(sample, "format") != "signeddata"
        if is_wanted and is_of_use and (value := number(sample, "value")) is not None:
            is_in_our_unit = measurand == CURRENT or word(sample, "unit").startswith("k")
            values.setdefault(meter, value if is_in_our_unit else value / 1000)

    def rank(meter: Meter) -> tuple[bool, bool, str]:
        return meter.location != OUTLET.location, values[meter] == 0, meter.phase

    best = min(values, key=rank, default=OUTLET)
    return {meter: value for meter, value in values.items() if meter.group == best.group}
