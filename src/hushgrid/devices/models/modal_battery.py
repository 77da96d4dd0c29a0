"""A battery that takes no setpoint, but only a mode.

    charge      it charges at one fixed power, from the grid if need be
    hold        it gives nothing, and takes only the home's surplus
    normal      it takes the surplus, and supplies the house
    discharge   it gives its full power, to the grid if need be

It bids a step from each mode's power to the next, so its setpoint is nearly always one of them. For any
other, `devices.modes` alternates between two.
"""

from typing import Literal

import numpy as np

from hushgrid.devices.models.battery import Battery
from hushgrid.devices.models.model import Numbers, Outlook, Positive, Reading, Segment

Mode = Literal["normal", "hold", "charge", "discharge"]
"""Of two that have the same power, the earlier is chosen."""

_LAG_H = 60 / 3600
"""A mode may go on for so long after a reading: evcc reads a battery and sets its mode every 30 s."""


class ModalBattery(Battery, frozen=True, forbid_unknown_fields=True):
    modes: tuple[Mode, ...] = ("charge", "hold", "normal")
    """Most such batteries can't be told to discharge."""
    charge_kw: Positive | None = None
    """What it draws in `charge`, if the inverter is set to less than `max_kw`, such as to fit an envelope."""

    def __post_init__(self) -> None:
        super().__post_init__()
        if not {"hold", "normal"} <= set(self.modes):
            raise ValueError("modes must include hold and normal")
        if np.any(self.forced_kw > self.max_kw):
            raise ValueError("charge_kw must not be above max_kw")

    @property
    def forced_kw(self) -> Numbers:
        """Returns what it draws in `charge`."""
        return self.max_kw if self.charge_kw is None else self.charge_kw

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
            Segment(np.clip(self.forced_kw, stored_kw, charge_kw), stored_kw, charges_below, charges_below),
            Segment(0.0, -supplied_kw, sells_above, sells_above),
            Segment(0.0, supplied_kw - discharge_kw, discharges_above, discharges_above),
        ]

    def _charge_within_kw(self, limit_kw: Numbers) -> Numbers:
        """Limits hold at every instant, so it can't charge under a lower one by alternating."""
        return np.where(self.forced_kw <= limit_kw, self.forced_kw, 0.0)

    def powers_kw(self, house_kw: float, soc_percent: float) -> dict[Mode, float]:
        """Returns its power in each mode that it may use, while the rest of its home draws `house_kw`."""
        most_kw = float(self.max_kw)
        normal_kw = min(max(-house_kw, -most_kw), most_kw)
        powers_kw: dict[Mode, float] = {"normal": normal_kw, "hold": max(normal_kw, 0.0)}
        if self.charges_from_grid:
            powers_kw["charge"] = float(self.forced_kw)
        if self.gives_to_grid:
            powers_kw["discharge"] = -most_kw
        if self._may_give_kwh(soc_percent) < most_kw * _LAG_H:
            return {mode: kw for mode, kw in powers_kw.items() if mode in ("hold", "charge")}
        return powers_kw
