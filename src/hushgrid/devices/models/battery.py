"""A battery: never below its reserve, never above full, and idle unless the price pays for its losses.

The emptier it is, the more it pays to charge and the more it asks to discharge. So it spreads its charge
over a peak, and a fleet of them does not run flat in the same interval. With a forecast, it plans: see
`planning`. The plan does not count on its home's own solar.
"""

import msgspec
import numpy as np

from hushgrid.devices.models.model import (
    METER_SLACK,
    USUAL_USE_KW,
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


class Battery(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    capacity_kwh: Positive
    max_kw: Positive
    reserve_percent: Percent = 20.0
    round_trip_percent: Percent = 90.0
    wear_price: NotNegative = 10.0
    """What cycling costs in battery life, per MWh."""
    grid_charge: bool = True
    """Otherwise it charges only from what its home would export."""
    export: bool = True
    """Otherwise it gives only what its home would import."""

    def __post_init__(self) -> None:
        if np.any(self.reserve_percent >= 100) or np.any(self.round_trip_percent <= 0):
            raise ValueError("reserve_percent must be below 100, and round_trip_percent above 0")

    @property
    def charges_from_grid(self) -> bool:
        return self.grid_charge

    @property
    def gives_to_grid(self) -> bool:
        return self.export

    def readings(self) -> Ranges:
        return {"power_kw": (-METER_SLACK * self.max_kw, METER_SLACK * self.max_kw), "soc_percent": (0, 100)}

    def bid(self, reading: Reading, outlook: Outlook) -> list[Segment]:
        charge_kw, discharge_kw = self._most_kw(reading, outlook)
        buys_below, sells_above = self._present_prices(reading, outlook)
        return [
            Segment(charge_kw, 0.0, buys_below - outlook.ramp, buys_below),
            Segment(0.0, -discharge_kw, sells_above, sells_above + outlook.ramp),
        ]

    def _most_kw(self, reading: Reading, outlook: Outlook, lag_h: float = 0.0) -> tuple[Numbers, Numbers]:
        """Returns the most that it may draw, and the most that it may give if it stops `lag_h` late."""
        room_kwh = (100 - reading["soc_percent"]) / 100 * self.capacity_kwh
        unseen_kwh = self.max_kw * outlook.age_h("soc_percent")
        may_take_kwh = room_kwh / np.sqrt(self.round_trip_percent / 100) - unseen_kwh
        may_give_kwh = self._may_give_kwh(reading["soc_percent"]) - unseen_kwh - self.max_kw * lag_h
        charge_kw = np.clip(may_take_kwh / outlook.interval_h, 0, self.max_kw)
        discharge_kw = np.clip(may_give_kwh / outlook.interval_h, 0, self.max_kw)
        return (
            charge_kw if self.charges_from_grid else np.minimum(charge_kw, outlook.surplus_kw),
            discharge_kw if self.gives_to_grid else np.minimum(discharge_kw, outlook.own_use_kw),
        )

    def _charge_within_kw(self, limit_kw: Numbers) -> Numbers:
        return np.minimum(self.max_kw, limit_kw)

    def _may_give_kwh(self, soc_percent: Numbers) -> Numbers:
        one_way: Numbers = np.sqrt(self.round_trip_percent / 100)
        return (soc_percent - self.reserve_percent) / 100 * self.capacity_kwh * one_way

    def _present_prices(self, reading: Reading, outlook: Outlook) -> tuple[Numbers, Numbers]:
        emptiness = (100 - reading["soc_percent"]) / (100 - self.reserve_percent)
        return self._prices(self._worth(emptiness, outlook))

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
        own_use_kw = np.minimum(self.max_kw, USUAL_USE_KW)  # only that much of its output saves the fee
        bought_kw = self._charge_within_kw(outlook.import_kw) * self.charges_from_grid
        sold_kw = (self.max_kw - own_use_kw) * self.gives_to_grid

        def course(worths: Numbers, hour: Hour) -> tuple[Numbers, Numbers]:
            buys_below, sells_above = self._prices(worths)
            import_price = hour.price + outlook.fee
            in_kw = bought_kw * share_taken(buys_below - import_price, outlook)
            out_kw = own_use_kw * share_taken(import_price - sells_above, outlook)
            out_kw += sold_kw * share_taken(hour.price - sells_above, outlook)
            return 1.0, (in_kw * one_way - out_kw / one_way) * (hour.lasts_h / usable_kwh)

        return planned_worth(outlook, 1 - emptiness, course)
