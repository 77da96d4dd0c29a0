"""What the home's metered power has cost at the market's prices, and what its timing saved, by local day.

The saving is what the devices that store energy would have cost at the day's mean price, less what they added
to the home's cost. Both figures are estimates, and no bill.
"""

import datetime
import math
from collections.abc import Iterable
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

import msgspec

from hushgrid.devices.adapters.port import Port
from hushgrid.devices.models.base_load import BaseLoad
from hushgrid.devices.models.battery import Battery
from hushgrid.devices.models.generator import Generator
from hushgrid.devices.models.solar import Solar
from hushgrid.system.errors import BadInput
from hushgrid.system.kept_file import KeptFile

_DAYS_KEPT = 62
_LONGEST_STEP_S = 60.0
"""A longer one is a pause or a jump of the clock, in which nothing was metered."""


class Timed(NamedTuple):
    """The power of the devices whose timing the agent chooses."""

    drawn_kw: float = 0.0
    useful_kw: float = 0.0
    """That, less batteries' losses."""


_NOTHING_TIMED = Timed()


class Spent(msgspec.Struct, frozen=True):
    cost: float = 0.0
    imported_kwh: float = 0.0
    exported_kwh: float = 0.0
    timed_kwh: float = 0.0
    """The useful energy of the `Timed` devices."""
    timed_cost: float = 0.0
    """What they added to `cost`."""
    hours: float = 0.0
    cost_of_a_kw: float = 0.0
    """What a steady import of 1 kW would have cost in those hours."""

    def __add__(self, other: "Spent") -> "Spent":
        return Spent(
            *map(sum, zip(msgspec.structs.astuple(self), msgspec.structs.astuple(other), strict=True))
        )

    @property
    def saved(self) -> float:
        return self.timed_kwh * self.cost_of_a_kw / self.hours - self.timed_cost if self.hours else 0.0


class CostsSoFar(msgspec.Struct, frozen=True):
    today: Spent = Spent()
    month: Spent = Spent()
    saved_today: float = 0.0
    saved_this_month: float = 0.0


def timed_of(ports: Iterable[Port]) -> Timed:
    """Only a device that is being steered counts."""
    drawn_kw = lost_kw = 0.0
    for port in ports:
        power_kw, model = port.latest("power_kw"), port.model
        if not power_kw or port.command is None or isinstance(model, BaseLoad | Solar | Generator):
            continue
        drawn_kw += power_kw
        if isinstance(model, Battery):
            one_way = math.sqrt(model.round_trip_percent / 100)
            lost_kw += power_kw * (1 - one_way if power_kw > 0 else 1 - 1 / one_way)
    return Timed(drawn_kw, drawn_kw - lost_kw)


class Costs:
    def __init__(self, path: Path) -> None:
        self._file = KeptFile(path, private=True)
        self._writer = ThreadPoolExecutor(1, "costs")
        self._days = self._file.load(_read) or {}
        self._counted_to: float | None = None

    def count(
        self, wall_s: float, net_kw: float, price: float | None, fee: float, timed: Timed = _NOTHING_TIMED
    ) -> None:
        """Counts the time since the last call. Imports pay the fee too."""
        seconds = 0.0 if self._counted_to is None else wall_s - self._counted_to
        self._counted_to = wall_s
        if price is None or not 0 < seconds <= _LONGEST_STEP_S:
            return
        hours, day = seconds / 3600, datetime.date.fromtimestamp(wall_s)

        def cost_of(power_kw: float) -> float:
            return power_kw * hours * (price + fee if power_kw > 0 else price) / 1000

        self._days[day] = self._days.get(day, Spent()) + Spent(
            cost=cost_of(net_kw),
            imported_kwh=max(net_kw, 0.0) * hours,
            exported_kwh=max(-net_kw, 0.0) * hours,
            timed_kwh=timed.useful_kw * hours,
            timed_cost=cost_of(net_kw) - cost_of(net_kw - timed.drawn_kw),
            hours=hours,
            cost_of_a_kw=cost_of(1.0),
        )

    def so_far(self, wall_s: float) -> CostsSoFar:
        date = datetime.date.fromtimestamp(wall_s)
        today = self._days.get(date, Spent())
        month = [spent for day, spent in self._days.items() if date.replace(day=1) <= day <= date]
        return CostsSoFar(today, sum(month, Spent()), today.saved, sum(spent.saved for spent in month))

    def save(self) -> Future[None]:
        """On a thread of its own, so that a slow disk delays no setpoint."""
        newest = dict(list(self._days.items())[-_DAYS_KEPT:])
        return self._writer.submit(self._file.save, msgspec.json.encode(newest))


def _read(path: Path) -> dict[datetime.date, Spent]:
    try:
        return msgspec.json.decode(path.read_bytes(), type=dict[datetime.date, Spent])
    except msgspec.DecodeError as error:
        raise BadInput(str(error)) from error
