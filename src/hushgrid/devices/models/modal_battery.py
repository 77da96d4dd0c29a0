"""A battery that takes no setpoint, but only a mode.

    charge      it charges at full power, from the grid if need be
    hold        it gives nothing, and takes only the home's surplus
    normal      it takes the surplus, and supplies the house
    discharge   it gives its full power, to the grid if need be

It bids a step from each mode's power to the next, so its setpoint is nearly always one of them. For any
other, `devices.modes` alternates between two.
"""

from typing import Literal

import numpy as np

from hushgrid.devices.models.battery import Battery
from hushgrid.devices.models.model import Outlook, Reading, Segment

Mode = Literal["normal", "hold", "charge", "discharge"]
"""Of two that have the same power, the earlier is chosen."""

_LAG_H = 60 / 3600
"""A mode may go on for so long after a reading: evcc reads a battery and sets its mode every 30 s."""


class ModalBattery(Battery, frozen=True, forbid_unknown_fields=True):
    modes: tuple[Mode, ...] = ("charge", "hold", "normal")
    """Most such batteries can't be told to discharge."""

    def __post_init__(self) -> None:
        super().__post_init__()
        if not {"hold", "normal"} <= set(self.modes):
            raise ValueError("modes must include hold and normal")

    @property
    def charges_from_grid(self) -> bool:
        return self.grid_charge and "charge" in self.modes

    @property
    def gives_to_grid(self) -> bool:
        return self.export and "discharge" in self.modes

    def bid(self, reading: Reading, outlook: Outlook) -> list[Segment]:
        charge_kw, discharge_kw = self._most_kw(reading, outlook, _LAG_H)
        stored_kw = np.minimum(charge_kw, outlook.surplus_kw)
        supplied_kw = np.minimum(discharge_kw, outlook.own_use_kw)
        buys_below, sells_above = self._present_prices(reading, outlook)
        charges_below, discharges_above = buys_below - outlook.ramp / 2, sells_above + outlook.ramp / 2
        return [
            Segment(charge_kw, stored_kw, charges_below, charges_below),
            Segment(0.0, -supplied_kw, sells_above, sells_above),
            Segment(0.0, supplied_kw - discharge_kw, discharges_above, discharges_above),
        ]

    def powers_kw(self, house_kw: float, soc_percent: float) -> dict[Mode, float]:
        """Returns its power in each mode that it may use, while the rest of its home draws `house_kw`."""
        most_kw = float(self.max_kw)
        normal_kw = min(max(-house_kw, -most_kw), most_kw)
        powers_kw: dict[Mode, float] = {"normal": normal_kw, "hold": max(normal_kw, 0.0)}
        if self.charges_from_grid:
            powers_kw["charge"] = most_kw
        if self.gives_to_grid:
            powers_kw["discharge"] = -most_kw
        if self._may_give_kwh(soc_percent) < most_kw * _LAG_H:
            return {mode: kw for mode, kw in powers_kw.items() if mode in ("hold", "charge")}
        return powers_kw
