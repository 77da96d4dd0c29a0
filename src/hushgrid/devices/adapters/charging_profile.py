"""A limit on a charger's current as an OCPP charging profile, in each form that a charger may want. No I/O.

A profile carries its own end, so a charger that hears no more from us goes back to its own default.
"""

import math
from typing import NamedTuple

from hushgrid.devices.adapters.charger_clock import MOST_ERROR_S, Dial
from hushgrid.devices.adapters.ocpp_fields import Fields, whole_number
from hushgrid.devices.models.car import Car

DEFAULT_ID, TRANSACTION_ID = 4847, 4848
"""Of our two profiles. Each replaces the last one with its id."""
_UNITS_KEY, _LEVEL_KEY = "ChargingScheduleAllowedChargingRateUnit", "ChargeProfileMaxStackLevel"
CONFIGURATION_KEYS = [_UNITS_KEY, _LEVEL_KEY]


class Limit(NamedTuple):
    """So many amps and then none. Its times are Unix seconds, by our clock."""

    amps: float
    made_at: float
    on_s: float
    valid_until: float


class Form(NamedTuple):
    unit: str
    stack_level: int
    is_plain: bool
    """In whole amps, and with no number of phases."""


def forms(configuration: dict[str, str]) -> list[Form]:
    """In the order to try them, given the charger's configuration, which may be empty or wrong.

    The highest level outranks what another system has left behind, and keeps the owner's own profile beneath.
    """
    units = "WA" if configuration.get(_UNITS_KEY.lower()) in ("power", "w") else "AW"
    top = whole_number(configuration, _LEVEL_KEY.lower())
    levels = sorted({1, 0} if top is None or top < 0 else {top, min(top, 1), 0}, reverse=True)
    return [Form(unit, level, is_plain) for unit in units for is_plain in (False, True) for level in levels]


def profile(limit: Limit, car: Car, form: Form, dial: Dial, transaction: int | None) -> Fields:
    """For that transaction, or else the default for every transaction."""
    start_s = math.floor(limit.made_at) - MOST_ERROR_S
    rates = {0: _rate(limit.amps, car, form) if limit.on_s > 0 else 0}
    if 0 < limit.on_s < math.inf:
        rates[math.ceil(limit.made_at + limit.on_s) - start_s] = 0
    phases = {} if form.is_plain else {"numberPhases": int(car.phases)}
    purpose: Fields = {"chargingProfileId": DEFAULT_ID, "chargingProfilePurpose": "TxDefaultProfile"}
    if transaction is not None:
        purpose = {"chargingProfileId": TRANSACTION_ID, "chargingProfilePurpose": "TxProfile"}
        purpose["transactionId"] = transaction
    return purpose | {
        "stackLevel": form.stack_level,
        "chargingProfileKind": "Absolute",
        "validTo": dial.stamp(limit.valid_until),
        "chargingSchedule": {
            "startSchedule": dial.stamp(start_s),
            "duration": max(1, math.ceil(limit.valid_until - start_s)),
            "chargingRateUnit": form.unit,
            "chargingSchedulePeriod": [
                {"startPeriod": after_s, "limit": rate, **phases} for after_s, rate in rates.items()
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
