"""The peak events that a home knows of, and its owner's choice to opt out of one.

A home that has opted out sits out the event's intervals, so the records list it as left out. Nothing else
leaves the house. Each choice is an empty file that is named after the event's start, so it can't be damaged.
"""

import os
from collections.abc import Callable
from pathlib import Path

import msgspec

from hushgrid.market.event_rules import EventRules
from hushgrid.market.events import Event, event_at, to_come
from hushgrid.market.outlook import HOUR
from hushgrid.market.timetable import Timetable
from hushgrid.protocol.record import Record
from hushgrid.system.errors import BadInput
from hushgrid.system.files import replace_file

OPTED_OUT = "you have opted out of this peak event"


class HomeEvent(msgspec.Struct, frozen=True):
    starts_at: int
    ends_at: int
    """Both are Unix seconds."""
    is_running: bool
    opted_out: bool


class HomeEvents:
    """Any thread may call it."""

    def __init__(self, folder: Path, timetable: Timetable, newest: Callable[[], Record | None]) -> None:
        self._folder = folder
        self._time_of = EventRules(timetable=timetable).time_of
        self._newest = newest

    def to_come(self, wall_s: float) -> list[HomeEvent]:
        times = (
            (event, self._time_of(event.first), self._time_of(event.end))
            for event in to_come(self._listed(), 0)
        )
        return [
            HomeEvent(round(starts_at), round(ends_at), starts_at <= wall_s, self._has_opted_out(event))
            for event, starts_at, ends_at in times
            if wall_s < ends_at
        ]

    def sits_out(self, interval: int) -> bool:
        event = event_at(self._listed(), interval)
        return event is not None and self._has_opted_out(event)

    def has_sat_out_lately(self, interval: int) -> bool:
        """Returns whether an opt-out explains prices that it missed in the hour up to that interval."""
        lately = (
            event
            for event in self._listed()
            if event.intervals and event.first <= interval < event.intervals.stop + HOUR
        )
        return any(map(self._has_opted_out, lately))

    def choose(self, starts_at: str, opts_out: bool) -> None:
        """Saves the choice for the event that has that `starts_at`, or raises `BadInput`."""
        listed = {self._file(event) for event in self._listed()}
        if (file := self._folder / f"opt-out-{starts_at}") not in listed:
            raise BadInput("this home knows of no such event")
        try:
            for other in set(self._folder.glob("opt-out-*")) - listed:
                other.unlink(missing_ok=True)
            if opts_out:
                replace_file(file, b"", private=True)
            else:
                file.unlink(missing_ok=True)
        except OSError as error:
            raise BadInput(f"it can't be saved in {self._folder}: {error.strerror}") from error

    def _listed(self) -> tuple[Event, ...]:
        return record.events if (record := self._newest()) else ()

    def _has_opted_out(self, event: Event) -> bool:
        return os.path.exists(self._file(event))  # noqa: PTH110, since `Path.exists` raises on a failing disk

    def _file(self, event: Event) -> Path:
        return self._folder / f"opt-out-{round(self._time_of(event.first))}"
