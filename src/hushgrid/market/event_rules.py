"""How the list of events may change from one record to the next.

The console and the leader make each change with `called`, `reshaped` and `cancelled`. The auditor sees the
two lists, and `allows` the second if those same functions give it.

1. An event begins at any gate, lasts whole hours, and is an hour or more from any other.
2. A month, in the board's zone, has only so many. One that is cancelled still counts if a forecast may
   have had it, or the operator could shape the forecast at will by calling and cancelling.
3. Its cap and its guard can always change, since neither is in the forecast.
4. Any of its intervals to come can be given up, and the parts that are left count as one. Only a running
   event can get further hours. A part that outgrows the whole counts by itself, or it could go on for ever.
"""

import math
from collections.abc import Mapping, Sequence
from itertools import pairwise
from typing import NamedTuple

from hushgrid.market.events import Call, Event, Programme, Split, to_come
from hushgrid.market.outlook import DAY, HOUR
from hushgrid.market.price_lists import first_interval_priced
from hushgrid.market.timetable import NOMINAL_PERIOD_S, Timetable
from hushgrid.market.units import MAX_AGENT_KW
from hushgrid.system.calendar import Calendar

MOST_DAYS_AHEAD = 28
MOST_LISTED = 100
_SLACK_PERIODS = 1 / 300
"""A second of five minutes. Some suppliers begin each hour a second past it."""
_QUARTER_S = 900

Events = tuple[Event, ...]


class EventRules(NamedTuple):
    """A method that changes the list raises `ValueError` with the reason if the change is not allowed."""

    programme: Programme | None = None
    timetable: Timetable = Timetable()
    calendar: Calendar = Calendar()
    reliefs: tuple[int, ...] = ()
    """The first interval of each relief of a substation, which counts as an event of its month."""
    barred: Mapping[int, str] = {}
    """The substations that can't be relieved under the directory in force, each with the reason."""
    splits: tuple[Split, ...] = ()
    """Those of the record before."""

    @property
    def period_s(self) -> float:
        return self.timetable.period_s or NOMINAL_PERIOD_S

    def time_of(self, interval: int) -> float:
        return self.timetable.first_gate_at + interval * self.period_s

    def interval_from(self, wall_s: float) -> int:
        """Returns the first interval of a day or a period that starts then, or just after that gate."""
        return first_interval_priced((wall_s - self.timetable.first_gate_at) / self.period_s)

    def gate_from(self, wall_s: float) -> int:
        """Returns the interval of the first gate from that time on. Events and reliefs go by this."""
        return math.ceil(round((wall_s - self.timetable.first_gate_at) / self.period_s - _SLACK_PERIODS, 6))

    def clock_shift(self, interval: int, since: int) -> int:
        """Returns by how many intervals the board's clocks were put forward between those two gates."""
        now_s, then_s = (self.calendar.offset_s(self.time_of(at)) for at in (interval, since))
        return round((now_s - then_s) / self.period_s)

    def quarter_of(self, interval: int) -> range:
        """Returns the intervals of the clock's quarter hour in which that one begins.

        With a period of under a minute, as in a trial, a quarter hour is three intervals.
        """
        count = max(round(_QUARTER_S / self.period_s), 1) if self.period_s >= 60 else HOUR // 4
        midnight = self.interval_from(self.calendar.start_of(self.calendar.day_of(self.time_of(interval))))
        first = interval - (interval - midnight) % count
        return range(first, first + count)

    def month_of(self, interval: int) -> str:
        return self.calendar.month_of(self.time_of(interval))

    def count_in_month_of(self, events: Events, interval: int) -> int:
        month, before = self.month_of(interval), self.programme.used_before if self.programme else None
        in_earlier_chains = before[1] if before and before[0] == month else 0
        own = [event for event in events if self.month_of(event.first) == month]
        wholes = {
            next((split for split in self.splits if split.covers(event)), place)
            for place, event in enumerate(own)
        }
        return in_earlier_chains + len(wholes) + sum(self.month_of(first) == month for first in self.reliefs)

    def check_month(self, others: Events, first: int) -> None:
        """Rule 2."""
        if self.count_in_month_of(others, first) >= (most := self.signed().events_a_month):
            raise ValueError(f"the programme allows {most} a month, and {self.month_of(first)} has them")

    def called(self, events: Events, call: Call, interval: int) -> Events:
        """Returns the list for that interval's record. Calling the same hours again sets the two limits."""
        call = _with_limits(call)
        for event in reversed(events):
            if event.intervals and event[:2] == call[:2] and interval < event.guarded.stop:
                if event.cancelled_in is not None and interval < event.end:
                    raise ValueError("that event was cancelled while it ran, and can't run again")
                return _replaced(events, event, event._replace(cap_kw=call.cap_kw, guard_kw=call.guard_kw))
        if any(event.first == call.first for event in to_come(events, interval)):
            raise ValueError("an event of another length starts then, so cancel it first")
        kept = self._kept(events, interval)
        return (*kept, self._new(kept, call, interval))

    def reshaped(self, events: Events, event: Event, parts: Sequence[Call], interval: int) -> Events:
        """Returns the list in which a standing event has only the hours of these sorted parts."""
        if not parts:
            return self.cancelled(events, event.first, interval)
        events = self._kept(events, interval)
        head, *rest = pieces = [Event(*_with_limits(part), event.premium, event.called_in) for part in parts]
        for piece in pieces:
            starts_within = piece.first == event.first or piece.first in event.left_at(interval)
            if not (starts_within and piece.left_at(interval)):
                raise ValueError("the hours that have run can't change, and an event can't start earlier")
            if piece.end > event.end:
                self._check_longer(events, event, piece, interval)
        if any(earlier.end >= later.first for earlier, later in pairwise(pieces)):
            raise ValueError("the parts of an event must not touch")
        if head.first == event.first or self._counts_for(head, event, interval):
            events = (*_replaced(events, event, head), *rest)
        else:
            events = (*self.cancelled(events, event.first, interval), *pieces)
        _check_room(len(events))
        return events

    def cancelled(self, events: Events, first: int, interval: int) -> Events:
        """Returns the list for that interval's record. Cancelling an event again changes nothing."""
        for event in events:
            if event.first == first and event.cancelled_in is None:
                if event.end <= interval:
                    raise ValueError("that event is over")
                if event.is_announced_by(interval - 1) or event.first < interval:
                    return _replaced(events, event, event._replace(cancelled_in=interval))
                return tuple(other for other in events if other != event)
        return events

    def allows(self, before: Events, after: Events, interval: int) -> bool:
        """Returns whether orders at that interval's gate could have turned the one list into the other."""
        if before == after:
            return True
        try:
            events = self._replayed(before, after, interval)
        except ValueError:
            return False
        needed = set(map(_identity, self._kept(events, interval)))
        listed = set(map(_identity, after))
        has_limits = all(0 <= event.cap_kw <= event.guard_kw <= MAX_AGENT_KW for event in after)
        return has_limits and len(listed) == len(after) and needed <= listed <= set(map(_identity, events))

    def check_one_gate(self, recorded: Events, events: Events, interval: int) -> None:
        """Refuses a change that is allowed by itself, if the auditor could not retrace it."""
        if not self.allows(recorded, events, interval):
            raise ValueError("its hours have already changed at this gate, so this must wait for the next")

    def _replayed(self, before: Events, after: Events, interval: int) -> Events:
        """Returns what the changes that the second list seems to show would make of the first."""
        known = set(map(_identity, before))
        standing = {_identity(event) for event in after if event.cancelled_in is None}
        fresh = [each for each in after if known.isdisjoint({_identity(each), _identity(Event(*each[:6]))})]
        events = before
        for event in reversed(to_come(before, interval - 1)):
            parts = [
                each for each in fresh if each.called_in == event.called_in and each.first in event.intervals
            ]
            if _identity(event) not in standing:
                events = self.reshaped(events, event, sorted(Call(*part[:4]) for part in parts), interval)
                for part in parts:
                    if part.cancelled_in is not None:
                        events = self.cancelled(events, part.first, interval)
        for event in after:
            if event.called_in == interval:
                events = (*events, self._new(events, Call(*event[:4]), interval))
        return events

    def _kept(self, events: Events, interval: int) -> Events:
        return tuple(event for event in events if self._matters(event, interval))

    def _counts_for(self, later: Event, event: Event, interval: int) -> bool:
        """Returns whether a later part can take the event's place, with no count or past hour lost."""
        is_announced_alike = later.is_announced_by(interval - 1) == event.is_announced_by(interval - 1)
        is_same_month = self.month_of(later.first) == self.month_of(event.first)
        return interval <= event.first and is_announced_alike and is_same_month

    def _matters(self, event: Event, interval: int) -> bool:
        """Returns whether it still has a guard to keep, or counts against a month that is not over."""
        return interval < event.guarded.stop or self.month_of(event.first) >= self.month_of(interval)

    def _new(self, events: Events, call: Call, interval: int) -> Event:
        programme = self.signed()
        if not interval <= call.first <= interval + MOST_DAYS_AHEAD * DAY:
            raise ValueError(f"an event must start at a gate to come, within {MOST_DAYS_AHEAD} days")
        event = Event(*call, float(programme.premium), interval)
        self._check_among(events, event)
        _check_room(len(self._kept(events, interval)) + 1)
        return event

    def _check_longer(self, events: Events, event: Event, longer: Event, interval: int) -> None:
        if longer.first != event.first or interval < event.first:
            raise ValueError("only a running event can get further hours")
        self._check_among(tuple(other for other in events if other != event), longer)

    def _check_among(self, others: Events, event: Event) -> None:
        """Rules 1 and 2."""
        programme = self.signed()
        hours, rest = divmod(event.end - event.first, HOUR)
        if rest:
            raise ValueError("an event must last whole hours")
        if not 1 <= hours <= programme.most_hours:
            raise ValueError(f"the programme allows from 1 to {programme.most_hours} hours, not {hours}")
        taken = (other.intervals for other in others if other.intervals)
        if any(other.start < event.end + HOUR and event.first < other.stop + HOUR for other in taken):
            raise ValueError("there must be an hour between two events")
        self.check_month(others, event.first)

    def signed(self) -> Programme:
        if self.programme is None:
            raise ValueError("the board has signed no programme of events")
        return self.programme


NO_EVENTS = EventRules()


def _with_limits(call: Call) -> Call:
    if not 0 <= call.cap_kw <= call.guard_kw <= MAX_AGENT_KW:
        raise ValueError(
            f"the cap must be from 0 to the guard, and the guard at most {MAX_AGENT_KW:,.12g} kW"
        )
    return Call(call.first, call.end, float(call.cap_kw), float(call.guard_kw))  # a hash tells 1 from 1.0


def _check_room(listed: int) -> None:
    if listed > MOST_LISTED:
        raise ValueError(f"a record can list {MOST_LISTED} events at most")


def _identity(event: Event) -> Event:
    return event._replace(cap_kw=0.0, guard_kw=0.0)


def _replaced(events: Events, old: Event, new: Event) -> Events:
    return tuple(new if event == old else event for event in events)
