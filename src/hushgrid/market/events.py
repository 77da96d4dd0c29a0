"""Peak events: a few announced hours in which the grid connection's import is held to a cap.

The board signs a `Programme`, and the operator calls each `Event` within it. Events are among the controls,
so every record lists them. The auditor adds the premium to the forecast, and homes store energy ahead.
That would set a new peak, so a second limit, the guard, holds for a day before and after.

An hour is 12 intervals here, as in the outlook.
"""

import math
from collections.abc import Iterable, Sequence
from typing import Annotated, NamedTuple

import msgspec

from hushgrid.market.connection import Ceiling, Terms
from hushgrid.market.outlook import DAY, HOUR
from hushgrid.market.units import MAX_AGENT_KW, MAX_PRICE

HALF_HOUR = HOUR // 2
MOST_HOURS = 4
MOST_A_MONTH = 31
_WATT_KW = 0.001
SHED_MARGIN = 0.02
"""Of the plan. The residual is an interval old, so a load that rises passes a cap by up to this much."""
_OUTLOOK_LAG = 2 * HOUR
"""An outlook applies at most this long after the start of the hour in which it is signed."""


class Programme(msgspec.Struct, frozen=True, array_like=True):
    """The events that the board allows."""

    premium: float
    """It is added to the forecast for each hour of an event, per MWh."""
    events_a_month: int
    most_hours: int = MOST_HOURS
    used_before: tuple[str, int] | None = None
    """The month in which this chain began, and how many of its events earlier chains had."""

    def __post_init__(self) -> None:
        if not 0 < self.premium <= MAX_PRICE:
            raise ValueError(f"the premium must be above 0 and at most {MAX_PRICE:g}, not {self.premium:g}")
        if not 1 <= self.events_a_month <= MOST_A_MONTH:
            raise ValueError(f"a month may have from 1 to {MOST_A_MONTH} events, not {self.events_a_month}")
        if not 1 <= self.most_hours <= MOST_HOURS:
            raise ValueError(f"an event may last from 1 to {MOST_HOURS} hours, not {self.most_hours}")


class Call(NamedTuple):
    """What the operator chooses of an event."""

    first: int
    end: int
    cap_kw: float
    guard_kw: float

    def describe(self) -> str:
        limits = f"a cap of {self.cap_kw:.12g} kW and a guard of {self.guard_kw:.12g} kW"
        return f"event {self.first}, through interval {self.end - 1}, with {limits}"


class Event(NamedTuple):
    """It runs from interval `first` up to, but not including, `end`."""

    first: int
    end: int
    cap_kw: float
    guard_kw: float
    premium: float
    called_in: int
    """The interval of the first record that listed it."""
    cancelled_in: int | None = None
    """The interval from which it no longer runs."""

    @property
    def intervals(self) -> range:
        """Returns those in which the cap holds."""
        return range(self.first, self.end if self.cancelled_in is None else self.cancelled_in)

    @property
    def guarded(self) -> range:
        """Returns the intervals in which homes may be charging ahead of it, or catching up after it."""
        after = DAY if self.intervals else _OUTLOOK_LAG
        return range(max(self.called_in, self.first - DAY), self.intervals.stop + after)

    def left_at(self, interval: int) -> range:
        """Returns those of its intervals that are that one or later."""
        return range(max(self.first, interval), self.intervals.stop)

    def most_kw(self, interval: int) -> float:
        """Returns the cap or the guard, whichever holds in that interval. It is infinite if neither does."""
        if interval in self.intervals:
            return self.cap_kw
        return self.guard_kw if interval in self.guarded else math.inf

    def is_announced_by(self, interval: int) -> bool:
        """Returns whether an outlook that is signed with that interval's record may have its premium."""
        hour_began = interval - interval % HOUR
        return self.called_in <= hour_began and self.first < hour_began + _OUTLOOK_LAG + DAY


class Split(NamedTuple):
    """The hours that an event had when it was split. Its parts count as one event of their month."""

    first: int
    end: int
    called_in: int

    def covers(self, event: Event) -> bool:
        return self.called_in == event.called_in and self.first <= event.first and event.end <= self.end


def splits_after(
    splits: Iterable[Split], before: Sequence[Event], after: Sequence[Event]
) -> tuple[Split, ...]:
    """Returns the splits that a record may list, given those of the record before and the events of both."""
    known, found = {(event.first, event.called_in) for event in before}, [*splits]
    new = [event for event in after if (event.first, event.called_in) not in known]
    for event in (each for each in before if each.cancelled_in is None):
        own = Split(event.first, event.end, event.called_in)
        if any(map(own.covers, new)) and not any(each.covers(event) for each in found):
            found.append(own)
    return tuple(each for each in found if sum(map(each.covers, after)) > 1)


_WholeKw = Annotated[int, msgspec.Meta(ge=0, le=int(MAX_AGENT_KW))]


class Shed(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """Makes an event one of shedding so much against the plan. Its cap then changes with each half hour."""

    first: int
    end: int
    """Both are the event's."""
    shed_kw: Annotated[float, msgspec.Meta(gt=0, le=MAX_AGENT_KW)]
    planned_from: int
    planned_kw: Annotated[tuple[_WholeKw, ...], msgspec.Meta(min_length=1, max_length=2 * MOST_HOURS + 1)]
    """The plan's half hours, from the one that starts with that interval."""

    def __post_init__(self) -> None:
        if (
            not self.planned_from
            <= self.first
            < self.end
            <= self.planned_from + HALF_HOUR * len(self.planned_kw)
        ):
            raise ValueError("the plan must cover the event")

    def planned_at(self, interval: int) -> int:
        return self.planned_kw[(interval - self.planned_from) // HALF_HOUR]

    def cap_at(self, interval: int) -> float:
        return max((1 - SHED_MARGIN) * self.planned_at(interval) - self.shed_kw, 0.0)

    def call(self, guard_kw: float) -> Call:
        """The event's own cap is the highest of them."""
        return Call(self.first, self.end, max(map(self.cap_at, range(self.first, self.end))), guard_kw)

    def is_of(self, event: Event) -> bool:
        """Returns False once the event has been given another cap, or other hours."""
        return event[:2] == (self.first, self.end) and event[:4] == self.call(event.guard_kw)


def event_at(events: Iterable[Event], interval: int) -> Event | None:
    """Returns the event that runs in that interval. No two overlap."""
    return next((event for event in events if interval in event.intervals), None)


def to_come(events: Iterable[Event], interval: int) -> list[Event]:
    """Returns the events that run in that interval or a later one, the soonest first."""
    return sorted(event for event in events if event.cancelled_in is None and interval < event.end)


def terms_under(terms: Terms, events: Iterable[Event], interval: int) -> Terms:
    """Returns the terms with any lower cap or guard as their target, and at least the premium above it."""
    own_kw = terms.target_kw
    for event in events:
        if (most_kw := event.most_kw(interval)) <= own_kw and most_kw < terms.limit_kw:
            target_kw, peak_price = min(terms.target_kw, most_kw), max(terms.peak_price, event.premium)
            terms = msgspec.structs.replace(terms, target_kw=target_kw, peak_price=peak_price)
    return terms


def ceiling_over(terms: Terms, events: Iterable[Event], interval: int) -> Ceiling | None:
    """Returns the lowest cap or guard that is above the target, if its premium is above the peak price."""
    found = [
        Ceiling(event.most_kw(interval), event.premium)
        for event in events
        if terms.target_kw < event.most_kw(interval) < terms.limit_kw and event.premium > terms.peak_price
    ]
    return min(found, key=lambda each: each.import_kw, default=None)


def sets_the_price(events: Iterable[Event], interval: int, import_kw: float | None) -> bool:
    """Returns whether the import has reached a cap or a guard.

    Such a price is kept out of the usual day. Otherwise the event would come back in the forecasts of the
    next days, and homes would charge ahead of it with no guard.
    """
    return import_kw is not None and any(import_kw > event.most_kw(interval) - _WATT_KW for event in events)


def premiums(events: Iterable[Event], signed_in: int) -> dict[int, float]:
    """Returns what to add to a forecast that is signed in that interval, by each hour's first interval.

    If the forecast's hours are not the clock's, an event covers two of them only in part.
    """
    added: dict[int, float] = {}
    for event in events:
        for interval in event.intervals if event.is_announced_by(signed_in) else ():
            hour = interval - interval % HOUR
            added[hour] = added.get(hour, 0.0) + event.premium / HOUR
    return added
