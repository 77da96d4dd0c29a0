"""What the home's metered power has cost at the market's prices, and what its timing saved, by local day.

The saving is what the devices that store energy would have cost at the day's mean price, less what they added
to the home's cost. Both figures are estimates, and no bill.

A reading counts until the next, and only once that has come in good time. So a silent meter adds nothing.
"""

import datetime
import math
from collections.abc import Iterable, Mapping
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
OLD_AFTER_S = 75.0
"""A device should report every minute. The agent bids on older readings, but shows none as live."""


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


def metered_at(ports: Mapping[str, Port]) -> float:
    """Returns when the oldest reading behind the home's power was taken. It is infinite if one is missing.

    Those are the house's meters' readings or, with no meter, those of the devices that are heard.
    """
    meters = [port for port in ports.values() if isinstance(port.model, BaseLoad)]
    heard = [port for port in ports.values() if port.latest("power_kw") is not None]
    needed = [ports["base"]] if "base" in ports else meters or heard
    times = (port.read_at()["power_kw"] if port in heard else -math.inf for port in needed)
    return min(times, default=-math.inf)


class _Stretch(NamedTuple):
    """The time since a reading came."""

    read_at: float = -math.inf
    began_at: float = -math.inf
    may_last_s: float = OLD_AFTER_S
    spent: Spent = Spent()

    def is_metered(self, wall_s: float) -> bool:
        return math.isfinite(self.read_at) and wall_s - self.began_at <= self.may_last_s

    def followed_by(self, read_at: float, wall_s: float) -> "_Stretch":
        """A meter that always reports seldom gets twice the time that it took last."""
        lasted_s = wall_s - self.began_at if math.isfinite(self.read_at) else 0.0
        return _Stretch(read_at, wall_s, max(OLD_AFTER_S, 2 * lasted_s))


class Costs:
    def __init__(self, path: Path) -> None:
        self._file = KeptFile(path, private=True)
        self._writer = ThreadPoolExecutor(1, "costs")
        self._days = self._file.load(_read) or {}
        self._counted_to: float | None = None
        self._stretch = _Stretch()
        self.is_counting = False

    def count(
        self,
        wall_s: float,
        net_kw: float,
        price: float | None,
        fee: float,
        timed: Timed = _NOTHING_TIMED,
        read_at: float | None = None,
    ) -> None:
        """Counts the time since the last call. `read_at` is from `metered_at`, unless the power is new."""
        seconds = 0.0 if self._counted_to is None else wall_s - self._counted_to
        self._counted_to = wall_s
        stretch = self._stretch
        if price is not None and 0 < seconds <= _LONGEST_STEP_S:
            stretch = stretch._replace(
                spent=stretch.spent + _spent(seconds / 3600, net_kw, price, fee, timed)
            )
        if read_at != stretch.read_at:
            if stretch.is_metered(wall_s) and stretch.spent.hours:
                day = datetime.date.fromtimestamp(wall_s)
                self._days[day] = self._days.get(day, Spent()) + stretch.spent
            stretch = stretch.followed_by(wall_s if read_at is None else read_at, wall_s)
        self._stretch = stretch
        has_more_to_add = price is not None or stretch.spent.hours > 0
        self.is_counting = has_more_to_add and stretch.is_metered(wall_s)

    def so_far(self, wall_s: float) -> CostsSoFar:
        date = datetime.date.fromtimestamp(wall_s)
        today = self._days.get(date, Spent())
        month = [spent for day, spent in self._days.items() if date.replace(day=1) <= day <= date]
        return CostsSoFar(today, sum(month, Spent()), today.saved, sum(spent.saved for spent in month))

    def save(self) -> Future[None]:
        """On a thread of its own, so that a slow disk delays no setpoint."""
        newest = dict(list(self._days.items())[-_DAYS_KEPT:])
        return self._writer.submit(self._file.save, msgspec.json.encode(newest))


def _spent(hours: float, net_kw: float, price: float, fee: float, timed: Timed) -> Spent:
    """Returns what so many hours at that power come to. Imports pay the fee too."""

    def cost_of(power_kw: float) -> float:
        return power_kw * hours * (price + fee if power_kw > 0 else price) / 1000

    return Spent(
        cost=cost_of(net_kw),
        imported_kwh=max(net_kw, 0.0) * hours,
        exported_kwh=max(-net_kw, 0.0) * hours,
        timed_kwh=timed.useful_kw * hours,
        timed_cost=cost_of(net_kw) - cost_of(net_kw - timed.drawn_kw),
        hours=hours,
        cost_of_a_kw=cost_of(1.0),
    )


def _read(path: Path) -> dict[datetime.date, Spent]:
    try:
        return msgspec.json.decode(path.read_bytes(), type=dict[datetime.date, Spent])
    except msgspec.DecodeError as error:
        raise BadInput(str(error)) from error
