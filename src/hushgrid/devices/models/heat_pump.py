"""A modulating heat pump that warms a house within a comfort band.

The house is one thermal mass that leaks to the outside, so under steady power its temperature moves
exponentially, and one way only: if the interval ends in the band, it never left it. Outside the band, the
bid is whatever gets back soonest.
"""

from typing import Annotated

import msgspec
import numpy as np

from hushgrid.devices.models.model import METER_SLACK, Numbers, Outlook, Positive, Ranges, Reading, Segment

_MARGIN_C = 0.1
"""Kept inside the band, because no house is quite its model."""

Celsius = Annotated[Numbers, msgspec.Meta(ge=5, le=35)]


class HeatPump(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    max_kw: Positive
    """Electrical."""
    min_c: Celsius = 19.0
    max_c: Celsius = 22.0
    cop: Positive = 3.0
    """Heat delivered for each unit of electricity."""
    loss_kw_per_c: Positive = 0.2
    mass_kwh_per_c: Positive = 6.0

    def __post_init__(self) -> None:
        if np.any(self.max_c - self.min_c < 5 * _MARGIN_C):
            raise ValueError(f"max_c must be at least {5 * _MARGIN_C} above min_c")

    def readings(self) -> Ranges:
        return {"power_kw": (0, METER_SLACK * self.max_kw), "indoor_c": (-10, 50), "outdoor_c": (-60, 60)}

    def bid(self, reading: Reading, outlook: Outlook) -> list[Segment]:
        least_kw = self._power_to_reach(self.min_c + _MARGIN_C, reading, outlook.interval_h)
        most_kw = self._power_to_reach(self.max_c - _MARGIN_C, reading, outlook.interval_h)
        worth = outlook.worth((self.max_c - reading["indoor_c"]) / (self.max_c - self.min_c))
        return [Segment(most_kw, least_kw, worth - outlook.ramp, worth + outlook.ramp)]

    def _power_to_reach(self, target_c: Numbers, reading: Reading, interval_h: float) -> Numbers:
        moved = -np.expm1(-interval_h * self.loss_kw_per_c / self.mass_kwh_per_c)
        steady_c = reading["indoor_c"] + (target_c - reading["indoor_c"]) / moved
        heat_kw = (steady_c - reading["outdoor_c"]) * self.loss_kw_per_c
        power_kw: Numbers = np.clip(heat_kw / self.cop, 0, self.max_kw)
        return power_kw
