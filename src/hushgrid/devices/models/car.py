"""A car on a charger: ready by its departure, as cheaply as that allows.

The part of the bid that is needed to finish in time is fixed, at any price. The rest is worth more as the
slack shrinks, and as the hours that are left are forecast to be dearer. A car counts on no more of its
charger than its home's envelope allows, so it starts earlier. Its household cuts what would still pass that.

A charger can't run between zero and its least current. That gap is bid as a step, so that only a car on the
margin lands in it; such a car charges at the least current for part of the interval (see `current`).
"""

import math
from typing import Annotated

import msgspec
import numpy as np

from hushgrid.devices.models.model import (
    METER_SLACK,
    Hour,
    NotNegative,
    Numbers,
    Outlook,
    Positive,
    Ranges,
    Reading,
    Segment,
)
from hushgrid.devices.models.planning import planned_worth, share_taken


class Car(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    max_amps: Positive = 32.0
    min_amps: Positive = 6.0
    volts: Positive = 230.0
    phases: Annotated[int, msgspec.Meta(ge=1, le=3)] = 1
    spare_h: NotNegative = 0.25
    """Aim to be ready this long before leaving."""
    # Gains: the car is full soonest (not measured). Off because it then ignores the price. The owner turns it
    # on when the car is needed early. See journal/design/home-page.md.
    charge_now: bool = False
    """Take all that the home's limits allow, at any price."""

    def __post_init__(self) -> None:
        if np.any(self.min_amps > self.max_amps):
            raise ValueError("min_amps must not be above max_amps")

    @property
    def kw_per_amp(self) -> Numbers:
        return self.volts * self.phases / 1000

    def readings(self) -> Ranges:
        most_kw = METER_SLACK * self.max_amps * self.kw_per_amp
        return {"power_kw": (0, most_kw), "needed_kwh": (0, 1000), "leaves_in_h": (-1e4, 1e4)}

    def bid(self, reading: Reading, outlook: Outlook) -> list[Segment]:
        needed_kwh, full_kw = reading["needed_kwh"], self.max_amps * self.kw_per_amp
        spare_h = self.spare_h + outlook.crowded_h
        left_h = np.maximum(reading["leaves_in_h"] - outlook.age_h("leaves_in_h") - spare_h, 1e-9)
        now_h = np.minimum(outlook.interval_h, left_h)
        most_kw = np.minimum(full_kw, needed_kwh / now_h)
        lowest_on_kw = np.minimum(self.min_amps * self.kw_per_amp, most_kw)
        later_kw = np.minimum(np.maximum(outlook.import_kw, needed_kwh / left_h), full_kw)
        must_kw = (needed_kwh - later_kw * (left_h - now_h)) / now_h
        must_kw = np.where(must_kw > 0, np.clip(must_kw, lowest_on_kw, most_kw), 0.0)
        wished_kw = np.clip(must_kw + outlook.room_kw, lowest_on_kw, most_kw)
        must_kw = np.where(self.charge_now & (outlook.room_kw > 0), wished_kw, must_kw)
        step_kw = np.maximum(must_kw, lowest_on_kw)
        worth = self._worth(needed_kwh, later_kw, left_h, outlook)
        return [
            Segment(step_kw, must_kw, worth, worth),
            Segment(most_kw - step_kw, 0.0, worth - outlook.ramp, worth),
        ]

    @staticmethod
    def _worth(needed_kwh: Numbers, later_kw: Numbers, left_h: Numbers, outlook: Outlook) -> Numbers:
        possible_kwh = np.maximum(later_kw * left_h, 1e-9)
        urgency = np.minimum(needed_kwh / possible_kwh, 1.0)
        if not outlook.forecast:
            return outlook.worth(urgency)

        def course(worths: Numbers, hour: Hour) -> tuple[Numbers, Numbers]:
            share_of_stay: Numbers = np.clip(left_h - hour.starts_in_h, 0.0, hour.lasts_h) / left_h
            return 1.0, share_of_stay * share_taken(worths - hour.price - outlook.fee, outlook)

        return planned_worth(outlook, 1 - urgency, course, must_end_full=True)

    def current(self, power_kw: Numbers, spare_kw: float = math.inf) -> tuple[Numbers, Numbers]:
        """Amps, and the share of the interval to draw them for, that average at least `power_kw`.

        Rounded up to the tenth of an amp that chargers take, so that rounding never makes a car late.
        It is rounded down if that would take more than `spare_kw`, which is what the home's limits leave.
        """
        wanted_amps = np.maximum(power_kw / self.kw_per_amp, 0.0)
        allowed_amps = wanted_amps + min(spare_kw, 1.0) / self.kw_per_amp
        tenths = np.minimum(np.ceil(np.round(wanted_amps * 10, 6)), np.floor(np.round(allowed_amps * 10, 6)))
        amps = np.clip(tenths / 10, self.min_amps, self.max_amps)
        return amps, np.minimum(wanted_amps / self.min_amps, 1.0)
