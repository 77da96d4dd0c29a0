"""How the list of events may change from one record to the next.

The console and the leader make each change with `called` and `cancelled`. The auditor sees the two lists,
and `allows` the second if those same functions give it.

1. An event begins on the hour, lasts whole hours, and is an hour or more from any other.
2. A month, in UTC, has only so many. One that is cancelled still counts if a forecast may have had it, or
   the operator could shape the forecast at will by calling and cancelling.
3. Once it is called, only its cap and its guard can change. Neither is in the forecast.
"""

import math
from datetime import UTC, datetime
from typing import NamedTuple

from hushgrid.market.events import Call, Event, Programme
from hushgrid.market.outlook import DAY, HOUR
from hushgrid.market.price_lists import first_interval_priced
from hushgrid.market.timetable import NOMINAL_PERIOD_S, Timetable
from hushgrid.market.units import MAX_AGENT_KW

MOST_DAYS_AHEAD = 28
MOST_LISTED = 100

Events = tuple[Event, ...]


class EventRules(NamedTuple):
    """A method that changes the list raises `ValueError` with the reason if the change is not allowed."""

    programme: Programme | None = None
    timetable: Timetable = Timetable()

    @property
    def period_s(self) -> float:
        return self.timetable.period_s or NOMINAL_PERIOD_S

    def time_of(self, interval: int) -> float:
        return self.timetable.first_gate_at + interval * self.period_s

    def interval_from(self, wall_s: float) -> int:
        """Returns the interval of the first gate from that time on."""
        return first_interval_priced((wall_s - self.timetable.first_gate_at) / self.period_s)

    def month_of(self, interval: int) -> str:
        return f"{datetime.fromtimestamp(self.time_of(interval), UTC):%Y-%m}"

    def count_in_month_of(self, events: Events, interval: int) -> int:
        return sum(self.month_of(event.first) == self.month_of(interval) for event in events)

    def called(self, events: Events, call: Call, interval: int) -> Events:
        """Returns the list for that interval's record. Calling the same hours again sets the two limits."""
        if not 0 <= call.cap_kw <= call.guard_kw <= MAX_AGENT_KW:
            raise ValueError(
                f"the cap must be from 0 to the guard, and the guard at most {MAX_AGENT_KW:g} kW"
            )
        call = Call(call.first, call.end, float(call.cap_kw), float(call.guard_kw))  # a hash tells 1 from 1.0
        for event in events:
            if event.intervals and event[:2] == call[:2] and interval < event.guarded.stop:
                return _replaced(events, event, event._replace(cap_kw=call.cap_kw, guard_kw=call.guard_kw))
        kept = tuple(event for event in events if self._matters(event, interval))
        return (*kept, self._new(kept, call, interval))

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
        standing = {_identity(event) for event in after if event.cancelled_in is None}
        events = before
        try:
            for event in before:
                if event.cancelled_in is None and interval < event.end and _identity(event) not in standing:
                    events = self.cancelled(events, event.first, interval)
            for event in after:
                if event.called_in == interval:
                    events = (*events, self._new(events, Call(*event[:4]), interval))
        except ValueError:
            return False
        needed = {_identity(event) for event in events if self._matters(event, interval)}
        listed = set(map(_identity, after))
        has_limits = all(0 <= event.cap_kw <= event.guard_kw <= MAX_AGENT_KW for event in after)
        return has_limits and len(listed) == len(after) and needed <= listed <= set(map(_identity, events))

    def _matters(self, event: Event, interval: int) -> bool:
        """Returns whether it still has a guard to keep, or counts against a month that is not over."""
        return interval < event.guarded.stop or self.month_of(event.first) >= self.month_of(interval)

    def _new(self, events: Events, call: Call, interval: int) -> Event:
        if (programme := self.programme) is None:
            raise ValueError("the board has signed no programme of events")
        if not interval <= call.first <= interval + MOST_DAYS_AHEAD * DAY:
            raise ValueError(f"an event must start at a gate to come, within {MOST_DAYS_AHEAD} days")
        hours, rest = divmod(call.end - call.first, HOUR)
        if rest or not self._is_on_the_hour(call.first):
            raise ValueError("an event must start and end on the hour")
        if not 1 <= hours <= programme.most_hours:
            raise ValueError(f"the programme allows from 1 to {programme.most_hours} hours, not {hours}")
        others = (event.intervals for event in events if event.intervals)
        if any(other.start < call.end + HOUR and call.first < other.stop + HOUR for other in others):
            raise ValueError("there must be an hour between two events")
        if self.count_in_month_of(events, call.first) >= programme.events_a_month:
            month = self.month_of(call.first)
            raise ValueError(f"the programme allows {programme.events_a_month} a month, and {month} has them")
        if sum(self._matters(event, interval) for event in events) >= MOST_LISTED:
            raise ValueError(f"a record can list {MOST_LISTED} events at most")
        return Event(*call, float(programme.premium), interval)

    def _is_on_the_hour(self, interval: int) -> bool:
        """Either the clock's hours or the forecast's will do. The forecast's count from the first gate."""
        hour_s = HOUR * self.period_s
        on_the_clock = self.interval_from(math.ceil(self.timetable.first_gate_at / hour_s) * hour_s)
        return interval % HOUR in (0, on_the_clock % HOUR)


NO_EVENTS = EventRules()


def _identity(event: Event) -> Event:
    return event._replace(cap_kw=0.0, guard_kw=0.0)


def _replaced(events: Events, old: Event, new: Event) -> Events:
    return tuple(new if event == old else event for event in events)
