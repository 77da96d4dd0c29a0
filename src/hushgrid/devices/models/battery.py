"""A battery: never below its reserve, never above full, and idle unless the price pays for its losses.

The emptier it is, the more it pays to charge and the more it asks to discharge. So it spreads its charge
over a peak, and a fleet of them does not run flat in the same interval.
"""

import msgspec
import numpy as np

from hushgrid.devices.models.model import (
    METER_SLACK,
    NotNegative,
    Outlook,
    Percent,
    Positive,
    Ranges,
    Reading,
    Segment,
)


class Battery(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    capacity_kwh: Positive
    max_kw: Positive
    reserve_percent: Percent = 20.0
    round_trip_percent: Percent = 90.0
    wear_price: NotNegative = 10.0
    """What cycling costs in battery life, per MWh."""

    def __post_init__(self) -> None:
        if np.any(self.reserve_percent >= 100) or np.any(self.round_trip_percent <= 0):
            raise ValueError("reserve_percent must be below 100, and round_trip_percent above 0")

    def readings(self) -> Ranges:
        return {"power_kw": (-METER_SLACK * self.max_kw, METER_SLACK * self.max_kw), "soc_percent": (0, 100)}

    def bid(self, reading: Reading, outlook: Outlook) -> list[Segment]:
        one_way = np.sqrt(self.round_trip_percent / 100)
        room_kwh = (100 - reading["soc_percent"]) / 100 * self.capacity_kwh
        usable_kwh = (100 - self.reserve_percent) / 100 * self.capacity_kwh
        charge_kw = np.clip(room_kwh / one_way / outlook.interval_h, 0, self.max_kw)
        discharge_kw = np.clip((usable_kwh - room_kwh) * one_way / outlook.interval_h, 0, self.max_kw)
        worth = outlook.worth(room_kwh / usable_kwh)
        buys_below = worth - np.abs(worth) * (1 - one_way) - self.wear_price / 2
        sells_above = worth + np.abs(worth) * (1 / one_way - 1) + self.wear_price / 2
        return [
            Segment(charge_kw, 0.0, buys_below - outlook.ramp, buys_below),
            Segment(0.0, -discharge_kw, sells_above, sells_above + outlook.ramp),
        ]
