"""A tank of hot water with an element that is on or off.

Nobody knows when the next shower comes. So the element runs at any price until the tank could give
`draw_litres` and still be at `min_c`. The heat between there and `max_c` is bought when it is cheap.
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

_KWH_PER_LITRE_C = 4.186 / 3600
_TAP_RISE_C = 30.0
"""From the cold main to a warm shower."""
_MARGIN_C = 0.5
"""Kept inside the limits, for the heat that a tank loses as it stands."""
_LEAST_BAND_C = 5

Celsius = Annotated[Numbers, msgspec.Meta(ge=35, le=85)]


class WaterHeater(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    max_kw: Positive
    litres: Positive
    min_c: Celsius = 45.0
    max_c: Celsius = 60.0
    draw_litres: NotNegative = 50.0
    """The most warm water that the home uses in one go."""
    daily_kwh: NotNegative = 6.0
    """What its plan counts on the tank to use."""

    def __post_init__(self) -> None:
        if np.any(self.max_c - self.min_c < _LEAST_BAND_C):
            raise ValueError(f"max_c must be at least {_LEAST_BAND_C} above min_c")

    @property
    def kwh_per_c(self) -> Numbers:
        return self.litres * _KWH_PER_LITRE_C

    def readings(self) -> Ranges:
        return {"power_kw": (0, METER_SLACK * self.max_kw), "water_c": (0, 100)}

    def bid(self, reading: Reading, outlook: Outlook) -> list[Segment]:
        """A tank too small for a whole interval's heat waits until it must run, and then bids what fits."""
        water_c = reading["water_c"]
        rise_c = self.max_kw * (outlook.interval_h + outlook.age_h("water_c")) / self.kwh_per_c
        full_c = np.maximum(self.max_c - rise_c, self.min_c + _MARGIN_C)
        empty_c = np.minimum(self.min_c + _MARGIN_C + _TAP_RISE_C * self.draw_litres / self.litres, full_c)
        band_c = np.maximum(full_c - empty_c, _MARGIN_C)
        worth = self._worth((water_c - empty_c) / band_c, band_c * self.kwh_per_c, outlook)
        on_kw = np.minimum(self.max_kw, (self.max_c - water_c) * self.kwh_per_c / outlook.interval_h)
        most_kw, least_kw = (np.where(water_c < below_c, on_kw, 0.0) for below_c in (full_c, empty_c))
        return [Segment(most_kw, least_kw, worth, worth)]

    def may_need(self, reading: Reading, hours: float) -> tuple[float, float]:
        """Returns no steady power, and the kWh that it needs if a whole day's water is drawn in that time."""
        return 0.0, float(self.daily_kwh) * max(1.0, hours / 24)

    def _worth(self, level: Numbers, store_kwh: Numbers, outlook: Outlook) -> Numbers:
        if not outlook.forecast:
            return outlook.worth(1 - np.clip(level, 0, 1))

        def course(worths: Numbers, hour: Hour) -> tuple[Numbers, Numbers]:
            in_kw = self.max_kw * share_taken(worths - hour.price - outlook.fee, outlook)
            return 1.0, (in_kw - self.daily_kwh / 24) * hour.lasts_h / store_kwh

        return planned_worth(outlook, level, course)
