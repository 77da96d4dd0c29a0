"""A heat pump that warms a house, or cools it, within a comfort band.

The house is one thermal mass that leaks to the outside, so under steady power its temperature moves
exponentially, and one way only: if the interval ends in the band, it never left it. Outside the band, the
bid is whatever gets back soonest.

Cooling is worked out as heating, with every temperature negated.
"""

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

_MARGIN_C = 0.1
"""Kept inside the band, because no house is quite its model."""
_WORSE_WEATHER_C = 5.0
_SETBACK_C = 2.0

Celsius = Annotated[Numbers, msgspec.Meta(ge=5, le=35)]


class HeatPump(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    max_kw: Positive
    """Electrical."""
    min_c: Celsius = 19.0
    max_c: Celsius = 22.0
    cop: Positive = 3.0
    """Heat moved for each unit of electricity."""
    loss_kw_per_c: Positive = 0.2
    mass_kwh_per_c: Positive = 6.0
    cooling: bool = False

    def __post_init__(self) -> None:
        if np.any(self.max_c - self.min_c < 5 * _MARGIN_C):
            raise ValueError(f"max_c must be at least {5 * _MARGIN_C} above min_c")

    def readings(self) -> Ranges:
        return {"power_kw": (0, METER_SLACK * self.max_kw), "indoor_c": (-10, 50), "outdoor_c": (-60, 60)}

    def bid(self, reading: Reading, outlook: Outlook) -> list[Segment]:
        least_kw, most_kw = self._limits_kw(reading, outlook, outlook.interval_h)
        worth = self._worth(reading, outlook)
        return [Segment(most_kw, least_kw, worth - outlook.ramp, worth + outlook.ramp)]

    def may_need(self, reading: Reading, hours: float) -> tuple[float, float]:
        """Returns the steady power that it may need in that time, and the kWh flat out besides.

        That is if the weather worsens, and the rooms once fall out of their band.
        """
        _, outdoor_c, min_c, _ = self._as_heating_c(reading)
        gap_c = max(0.0, float(min_c - outdoor_c) + _WORSE_WEATHER_C)
        setback_kwh = min(gap_c, _SETBACK_C) * self.mass_kwh_per_c / self.cop
        return float(np.minimum(gap_c * self.loss_kw_per_c / self.cop, self.max_kw)), float(setback_kwh)

    def _worth(self, reading: Reading, outlook: Outlook) -> Numbers:
        """The weather is taken to stay as it is."""
        indoor_c, outdoor_c, min_c, max_c = self._as_heating_c(reading)
        if not outlook.forecast:
            return outlook.worth((max_c - indoor_c) / (max_c - min_c))
        leak_per_h = self.loss_kw_per_c / self.mass_kwh_per_c
        coldest_c, band_c = min_c + _MARGIN_C, max_c - min_c - 2 * _MARGIN_C
        unheated = (outdoor_c - coldest_c) / band_c
        flat_out = np.minimum(self.max_kw, outlook.import_kw) * self.cop / self.loss_kw_per_c / band_c

        def course(worths: Numbers, hour: Hour) -> tuple[Numbers, Numbers]:
            # Warmth leaks, so it takes more of it now to stand in for some that is bought later.
            later_worths = worths + np.abs(worths) * np.expm1(np.minimum(leak_per_h * hour.starts_in_h, 20))
            steady = unheated + flat_out * share_taken(later_worths - hour.price - outlook.fee, outlook)
            kept = np.exp(-np.minimum(leak_per_h * hour.lasts_h, 20))
            return kept, steady * (1 - kept)

        return planned_worth(outlook, (indoor_c - coldest_c) / band_c, course)

    def _limits_kw(self, reading: Reading, outlook: Outlook, hours: Numbers) -> tuple[Numbers, Numbers]:
        """Since the room was read, the pump may have been off, or flat out. If in doubt, keep it warm."""
        indoor_c, outdoor_c, min_c, max_c = self._as_heating_c(reading)
        moved = self._share_moved(outlook.age_h("indoor_c"))
        coldest_c = indoor_c + (outdoor_c - indoor_c) * moved
        warmest_c = coldest_c + self.max_kw * self.cop / self.loss_kw_per_c * moved
        least_kw = self._power_to_reach(min_c + _MARGIN_C, coldest_c, outdoor_c, hours)
        most_kw = self._power_to_reach(max_c - _MARGIN_C, warmest_c, outdoor_c, hours)
        return least_kw, np.maximum(least_kw, most_kw)

    def _as_heating_c(self, reading: Reading) -> tuple[Numbers, Numbers, Numbers, Numbers]:
        """Returns the temperature indoors and outdoors, and the band's lower and upper ends."""
        if self.cooling:
            return -reading["indoor_c"], -reading["outdoor_c"], -self.max_c, -self.min_c
        return reading["indoor_c"], reading["outdoor_c"], self.min_c, self.max_c

    def _share_moved(self, hours: Numbers) -> Numbers:
        """Of the way to the temperature at which the house would settle."""
        return -np.expm1(-hours * self.loss_kw_per_c / self.mass_kwh_per_c)

    def _power_to_reach(self, to_c: Numbers, from_c: Numbers, outdoor_c: Numbers, hours: Numbers) -> Numbers:
        steady_c = from_c + (to_c - from_c) / self._share_moved(hours)
        heat_kw = (steady_c - outdoor_c) * self.loss_kw_per_c
        power_kw: Numbers = np.clip(heat_kw / self.cop, 0, self.max_kw)
        return power_kw


class SwitchedHeatPump(HeatPump, frozen=True, forbid_unknown_fields=True):
    """It draws `max_kw` or nothing, and stays so for `least_run_min`, so it looks that far ahead.

    The choice is bid as a step. Only a pump on the margin lands within it, and that one stays off.
    """

    least_run_min: NotNegative = 10.0

    def readings(self) -> Ranges:
        """`held` is 1 while it must stay on, -1 while it must stay off, and otherwise 0."""
        return {**super().readings(), "held": (-1, 1)}

    def may_need(self, reading: Reading, hours: float) -> tuple[float, float]:
        steady_kw, setback_kwh = super().may_need(reading, hours)
        return 0.0, steady_kw * hours + setback_kwh

    def bid(self, reading: Reading, outlook: Outlook) -> list[Segment]:
        least_kw, most_kw = self._limits_kw(reading, outlook, outlook.interval_h + self.least_run_min / 60)
        gets_cold, gets_hot = least_kw > 0, most_kw < self.max_kw
        must_run = np.where(reading["held"] == 0, gets_cold, reading["held"] > 0)
        may_run = must_run | ((reading["held"] == 0) & np.logical_not(gets_hot))
        worth = self._worth(reading, outlook)
        return [
            Segment(np.where(may_run, self.max_kw, 0.0), np.where(must_run, self.max_kw, 0.0), worth, worth)
        ]
