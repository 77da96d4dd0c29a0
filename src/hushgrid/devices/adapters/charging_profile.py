"""A limit on a charger's current as an OCPP charging profile, in each form that a charger may want. No I/O.

A profile carries its own end, so a charger that hears no more from us goes back to its own default.
"""

import itertools
import math
from enum import Enum, auto
from typing import NamedTuple

from hushgrid.devices.adapters.charger_clock import MOST_ERROR_S, Dial
from hushgrid.devices.adapters.ocpp_fields import Fields, whole_number
from hushgrid.devices.models.car import Car

DEFAULT_ID, TRANSACTION_ID = 4847, 4848
"""Of our two profiles. Each replaces the last one with its id."""
_UNITS_KEY, _LEVEL_KEY = "ChargingScheduleAllowedChargingRateUnit", "ChargeProfileMaxStackLevel"
_CONNECTORS_KEY = "NumberOfConnectors"
_SET_RIGHT_WITHIN_S = 60.0
CONFIGURATION_KEYS = [_UNITS_KEY, _LEVEL_KEY, _CONNECTORS_KEY]


class Limit(NamedTuple):
    """So many amps and then none. Its times are Unix seconds, by our clock."""

    amps: float
    made_at: float
    on_s: float
    valid_until: float


class Kind(Enum):
    ABSOLUTE = auto()
    RELATIVE = auto()
    """Its schedule counts from the transaction's start, so it has one period, and only `validTo` ends it."""
    STATION = auto()
    """Absolute, and a limit on the whole station."""


class Form(NamedTuple):
    kind: Kind
    unit: str
    stack_level: int
    is_plain: bool
    """In whole amps, with no number of phases, and no gap for a slow clock."""


def connectors(configuration: dict[str, str]) -> int | None:
    """Returns how many the station has, if it says."""
    return whole_number(configuration, _CONNECTORS_KEY.lower())


def forms(configuration: dict[str, str], connector: int) -> list[Form]:
    """In the order to try them, given the charger's configuration, which may be empty or wrong.

    The highest level outranks what another system has left behind, and keeps the owner's own profile beneath.
    A station is not limited as a whole if it is known to have another connector.
    """
    units = "WA" if configuration.get(_UNITS_KEY.lower()) in ("power", "w") else "AW"
    top = whole_number(configuration, _LEVEL_KEY.lower())
    levels = sorted({1, 0} if top is None or top < 0 else {top, min(top, 1), 0}, reverse=True)
    is_alone = max(connector, connectors(configuration) or 1) == 1
    return [
        Form(kind, unit, level, is_plain)
        for kind, unit, is_plain, level in itertools.product(Kind, units, (False, True), levels)
        if is_alone or kind != Kind.STATION
    ]


def profile(limit: Limit, car: Car, form: Form, dial: Dial, transaction: int | None) -> Fields:
    """For that transaction, or else the default for every transaction."""
    start_s = math.floor(limit.made_at) - MOST_ERROR_S
    rates = {0: _rate(limit.amps, car, form) if limit.on_s > 0 else 0}
    is_absolute = form.kind != Kind.RELATIVE
    if is_absolute and 0 < limit.on_s < math.inf:
        rates[math.ceil(limit.made_at + limit.on_s) - start_s] = 0
    gap = limit.valid_until - dial.slow_s, limit.made_at - _SET_RIGHT_WITHIN_S
    if (
        is_absolute
        and not form.is_plain
        and limit.made_at < limit.valid_until
        and start_s < gap[0] < gap[1] - 1
    ):
        free_s, held_s = (math.ceil(at - start_s) for at in gap)
        rates |= {free_s: _rate(float(car.max_amps), car, form), held_s: rates[0]}
    phases = {} if form.is_plain else {"numberPhases": int(car.phases)}
    purpose: Fields = {"chargingProfileId": DEFAULT_ID, "chargingProfilePurpose": "TxDefaultProfile"}
    if form.kind == Kind.STATION:
        purpose["chargingProfilePurpose"] = "ChargePointMaxProfile"
    elif transaction is not None:
        purpose = {"chargingProfileId": TRANSACTION_ID, "chargingProfilePurpose": "TxProfile"}
        purpose["transactionId"] = transaction
    span = {"startSchedule": dial.stamp(start_s), "duration": max(1, math.ceil(limit.valid_until - start_s))}
    return purpose | {
        "stackLevel": form.stack_level,
        "chargingProfileKind": "Absolute" if is_absolute else "Relative",
        "validTo": dial.stamp(limit.valid_until),
        "chargingSchedule": {
            **(span if is_absolute else {}),
            "chargingRateUnit": form.unit,
            "chargingSchedulePeriod": [
                {"startPeriod": after_s, "limit": rate, **phases} for after_s, rate in sorted(rates.items())
            ],
        },
    }


def _rate(amps: float, car: Car, form: Form) -> float:
    """Whole amps are rounded down, so that they pass no limit, but never to less than the car can take."""
    if form.unit == "W":
        return math.ceil(round(1000 * amps * float(car.kw_per_amp), 3))
    amps = round(amps, 1)
    if form.is_plain:
        return max(math.floor(amps), math.ceil(car.min_amps))
    return int(amps) if amps.is_integer() else amps
