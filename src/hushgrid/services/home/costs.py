"""What the home's metered power has cost at the market's prices, by local day. An estimate, not a bill."""

import datetime
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

import msgspec

from hushgrid.system.errors import BadInput
from hushgrid.system.kept_file import KeptFile

_DAYS_KEPT = 62
_LONGEST_STEP_S = 60.0
"""A longer one is a pause or a jump of the clock, in which nothing was metered."""


class Spent(msgspec.Struct, frozen=True):
    cost: float = 0.0
    imported_kwh: float = 0.0
    exported_kwh: float = 0.0

    def __add__(self, other: "Spent") -> "Spent":
        return Spent(
            self.cost + other.cost,
            self.imported_kwh + other.imported_kwh,
            self.exported_kwh + other.exported_kwh,
        )


class CostsSoFar(msgspec.Struct, frozen=True):
    today: Spent = Spent()
    month: Spent = Spent()


class Costs:
    def __init__(self, path: Path) -> None:
        self._file = KeptFile(path, private=True)
        self._writer = ThreadPoolExecutor(1, "costs")
        self._days = self._file.load(_read) or {}
        self._counted_to: float | None = None

    def count(self, wall_s: float, net_kw: float, price: float | None, fee: float) -> None:
        """For the time since the last call. Imports pay the fee too."""
        seconds = 0.0 if self._counted_to is None else wall_s - self._counted_to
        self._counted_to = wall_s
        if price is None or not 0 < seconds <= _LONGEST_STEP_S:
            return
        net_kwh, day = net_kw * seconds / 3600, datetime.date.fromtimestamp(wall_s)
        cost = net_kwh * (price + fee if net_kwh > 0 else price) / 1000
        self._days[day] = self._days.get(day, Spent()) + Spent(cost, max(net_kwh, 0.0), max(-net_kwh, 0.0))

    def so_far(self, wall_s: float) -> CostsSoFar:
        today = datetime.date.fromtimestamp(wall_s)
        month = (spent for day, spent in self._days.items() if today.replace(day=1) <= day <= today)
        return CostsSoFar(self._days.get(today, Spent()), sum(month, Spent()))

    def save(self) -> Future[None]:
        """On a thread of its own, so that a slow disk delays no setpoint."""
        newest = dict(list(self._days.items())[-_DAYS_KEPT:])
        return self._writer.submit(self._file.save, msgspec.json.encode(newest))


def _read(path: Path) -> dict[datetime.date, Spent]:
    try:
        return msgspec.json.decode(path.read_bytes(), type=dict[datetime.date, Spent])
    except msgspec.DecodeError as error:
        raise BadInput(str(error)) from error
