"""The peak events that a home knows of, and its owner's choice to opt out of one.

A home that has opted out bids as a paused one does, so it still counts towards `min_share`. It does not say
that it has acted, so the records list it in `not_acted`, and it earns no credit. The same goes for a home
that is paused in an event. An opt-out is for the event's hours, so it holds for any event that overlaps them.
"""

import threading
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import msgspec

from hushgrid.devices.choices import Choices, Span
from hushgrid.market.event_rules import EventRules
from hushgrid.market.events import Event, event_at, to_come
from hushgrid.market.outlook import DAY
from hushgrid.market.timetable import Timetable
from hushgrid.protocol.record import Record
from hushgrid.system.errors import BadInput


class HomeEvent(msgspec.Struct, frozen=True):
    starts_at: int
    ends_at: int
    """Both are Unix seconds."""
    is_running: bool
    opted_out: bool
    may_be_moved: bool = False
    """The home takes part, but its owner opted out of an event within a day of it that is now cancelled."""
    premium: float = 0.0
    """What it adds to the forecast, per MWh."""


class HomeEvents:
    """Any thread may call it."""

    def __init__(self, choices: Choices, timetable: Timetable, newest: Callable[[], Record | None]) -> None:
        self._choices = choices
        self._time_of = EventRules(timetable=timetable).time_of
        self._newest = newest
        self._choosing = threading.Lock()

    def to_come(self, wall_s: float) -> list[HomeEvent]:
        spans = {self._span(event): event.premium for event in to_come(self._listed(), 0)}
        cancelled = [each for each in self._choices.opt_outs if not any(map(each.overlaps, spans))]
        events = []
        for span, premium in spans.items():
            opted_out = self._has_opted_out(span)
            may_be_moved = not opted_out and any(map(self._with_a_day_around(span).overlaps, cancelled))
            events.append(HomeEvent(*span, span.starts_at <= wall_s, opted_out, may_be_moved, premium))
        return [event for event in events if wall_s < event.ends_at]

    def sits_out(self, interval: int) -> bool:
        event = event_at(self._listed(), interval)
        return event is not None and self._has_opted_out(self._span(event))

    def choose(self, starts_at: str, opts_out: bool) -> None:
        """Saves the choice for the event that has that `starts_at`, or raises `BadInput`.

        Every other event keeps its choice. Opt-outs that ended over a day ago are dropped.
        """
        spans = {self._span(event) for event in to_come(self._listed(), 0)}
        if (chosen := next((span for span in spans if str(span.starts_at) == starts_at), None)) is None:
            raise BadInput("this home knows of no such event")
        a_day_ago = self._time_of(record.interval - DAY) if (record := self._newest()) else 0.0
        with self._choosing:
            others = {*self._choices.opt_outs, *filter(self._has_opted_out, spans)}
            kept = [each for each in others if not each.overlaps(chosen) and each.ends_at > a_day_ago]
            self._choices.save_opt_outs(kept + [chosen] * opts_out)

    def _listed(self) -> tuple[Event, ...]:
        return record.events if (record := self._newest()) else ()

    def _span(self, event: Event) -> Span:
        return Span(round(self._time_of(event.first)), round(self._time_of(event.end)))

    def _with_a_day_around(self, span: Span) -> Span:
        day_s = round(self._time_of(DAY) - self._time_of(0))
        return Span(span.starts_at - day_s, span.ends_at + day_s)

    def _has_opted_out(self, span: Span) -> bool:
        return any(map(span.overlaps, self._choices.opt_outs))


def migrate_opt_outs(folder: Path, choices: Choices) -> None:
    """Release 0.3.0 kept each opt-out as an empty file that was named after the event's start."""
    with suppress(BadInput, OSError):  # on a full disk, the next start tries again
        for file in folder.glob("opt-out-*"):
            if (start := file.name.removeprefix("opt-out-")).isdecimal():
                choices.save_opt_outs([*choices.opt_outs, Span(int(start), int(start) + 1)])
                file.unlink()
