"""The cooperative's hours, days and months. They go by the zone that the board has signed.

A zone's rules come from the `tzdata` package, and not from the operating system. So a leader and an auditor
of one release agree on them, however their machines are set.
"""

from dataclasses import dataclass
from datetime import date, datetime, time, timedelta
from functools import cache
from importlib import resources
from typing import NamedTuple, Self
from zoneinfo import ZoneInfo


class Month(NamedTuple):
    """A month's first moment and the next month's, in Unix seconds."""

    starts_at: float
    ends_at: float


@dataclass(frozen=True)
class Calendar:
    """Converts between Unix seconds and the local time of one zone."""

    zone: str = "UTC"

    @classmethod
    def named(cls, zone: str) -> Self:
        """Takes a zone's name in any case. Raises `ValueError` if there is no such zone."""
        if (name := _zone_names().get(zone.strip().casefold())) is None:
            raise ValueError(f"{zone[:40]!r} is not a zone such as Europe/Berlin")
        return cls(name)

    def local(self, at: float) -> datetime:
        return datetime.fromtimestamp(at, _rules(self.zone))

    def offset_s(self, at: float) -> float:
        """Returns how far the local clock is ahead of UTC at that moment."""
        return (self.local(at).utcoffset() or timedelta()).total_seconds()

    def day_of(self, at: float) -> date:
        return self.local(at).date()

    def start_of(self, day: date) -> float:
        """Returns the day's first moment, even if the clocks skip or repeat its midnight."""
        return datetime.combine(day, time(), _rules(self.zone)).timestamp()

    def month_of(self, at: float) -> str:
        """Returns the month as YYYY-MM."""
        return f"{self.local(at):%Y-%m}"

    def month(self, name: str) -> Month:
        """Takes the month as YYYY-MM."""
        first = date.fromisoformat(f"{name}-01")
        return Month(self.start_of(first), self.start_of((first + timedelta(days=31)).replace(day=1)))

    def spelled(self, at: float) -> str:
        """Returns the moment as a report gives it."""
        return f"{self.local(at):%Y-%m-%d %H:%M %Z}"


@cache
def _zone_names() -> dict[str, str]:
    names = resources.files("tzdata").joinpath("zones").read_text("utf-8").split()
    return {name.casefold(): name for name in names}


@cache
def _rules(zone: str) -> ZoneInfo:
    with resources.files("tzdata.zoneinfo").joinpath(Calendar.named(zone).zone).open("rb") as file:
        return ZoneInfo.from_file(file, zone)
