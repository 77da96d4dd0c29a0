"""A battery: never below its reserve, never above full, and idle unless the price pays for its losses.

The emptier it is, the more it pays to charge and the more it asks to discharge. So it spreads its charge
over a peak, and a fleet of them does not run flat in the same interval. With a forecast, it plans: see
`planning`. The plan does not count on its home's own solar.
"""

import msgspec
import numpy as np

from hushgrid.devices.models.model import (
    METER_SLACK,
    Hour,
    NotNegative,
    Numbers,
    Outlook,
    Percent,
    Positive,
    Ranges,
    Reading,
    Segment,
)
from hushgrid.devices.models.planning import planned_worth, share_taken

_OWN_USE_KW = 0.7
"""What it counts on its home to use. Only that much of its output saves the fee."""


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
        unseen_kwh = self.max_kw * outlook.age_h("soc_percent")
        may_take_kwh = room_kwh / one_way - unseen_kwh
        may_give_kwh = (usable_kwh - room_kwh) * one_way - unseen_kwh
        charge_kw = np.clip(may_take_kwh / outlook.interval_h, 0, self.max_kw)
        discharge_kw = np.clip(may_give_kwh / outlook.interval_h, 0, self.max_kw)
        buys_below, sells_above = self._prices(self._worth(room_kwh / usable_kwh, outlook))
        return [
            Segment(charge_kw, 0.0, buys_below - outlook.ramp, buys_below),
            Segment(0.0, -discharge_kw, sells_above, sells_above + outlook.ramp),
        ]

    def _prices(self, worth: Numbers) -> tuple[Numbers, Numbers]:
        """Below which it pays to charge, and above which to discharge."""
        one_way = np.sqrt(self.round_trip_percent / 100)
        buys_below = worth - np.abs(worth) * (1 - one_way) - self.wear_price / 2
        return buys_below, worth + np.abs(worth) * (1 / one_way - 1) + self.wear_price / 2

    def _worth(self, emptiness: Numbers, outlook: Outlook) -> Numbers:
        if not outlook.forecast:
            return outlook.worth(emptiness)
        one_way = np.sqrt(self.round_trip_percent / 100)
        usable_kwh = (100 - self.reserve_percent) / 100 * self.capacity_kwh
        own_use_kw = np.minimum(self.max_kw, _OWN_USE_KW)

        def course(worths: Numbers, hour: Hour) -> tuple[Numbers, Numbers]:
            buys_below, sells_above = self._prices(worths)
            import_price = hour.price + outlook.fee
            in_kw = np.minimum(self.max_kw, outlook.import_kw) * share_taken(
                buys_below - import_price, outlook
            )
            out_kw = own_use_kw * share_taken(import_price - sells_above, outlook)
            out_kw += (self.max_kw - own_use_kw) * share_taken(hour.price - sells_above, outlook)
            return 1.0, (in_kw * one_way - out_kw / one_way) * (hour.lasts_h / usable_kwh)

        return planned_worth(outlook, 1 - emptiness, course)
