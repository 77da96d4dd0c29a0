"""When a host freezes its bids: at each gate, by its own clock.

An operator that chose the moment could give two intervals almost the same bids, and compare their totals. And
a host that had lost its bid could put another under the same seal. So it freezes and saves its bids whether
or not a pass is announced, and joins a gate that closed before it started only with the bids that it saved.
"""

import math

from hushgrid.market.timetable import Timetable
from hushgrid.market.units import Index
from hushgrid.protocol import timeouts
from hushgrid.protocol.device.jobs import CloseGate
from hushgrid.protocol.device.market_clock import MarketClock
from hushgrid.protocol.step import Context


class Gates:
    def __init__(self, context: Context, timetable: Timetable, clock: MarketClock) -> None:
        self._context = context
        self._timetable = timetable
        self._clock = clock
        self._started_at = context.now()
        self._closed: int | None = None
        """The newest gate that had closed when it last looked."""

    def tick(self, agents: Index, next_interval: int) -> float:
        """Returns the seconds until the next gate.

        A wall clock that has never agreed with the market's may be hours ahead, so it closes only the gate
        that is due next.
        """
        own = self._clock.own()
        now = self._context.wall() if own is None else own
        before, closed = self._closed, self._timetable.interval_at(now)
        self._closed = closed
        if closed is None:
            return math.inf
        last = math.inf if self._timetable.intervals is None else self._timetable.intervals - 1
        due = closed == next_interval or (closed > next_interval and own is not None)
        if before is not None and before < closed <= last and due:
            self._context.save(CloseGate(closed, agents))
        return (self._timetable.gate_at(closed + 1) or math.inf) - now

    def is_still_open(self, interval: int) -> bool:
        """By more than honest clocks differ."""
        now, gate_at = self._clock.own(), self._timetable.gate_at(interval)
        return now is not None and gate_at is not None and now < gate_at - timeouts.CLOCK_SLACK_S

    def closed_before_the_start(self, interval: int) -> bool:
        """A clock by which even its deadline is long past must be wrong, since it has been announced."""
        gate_at = self._timetable.gate_at(interval)
        if gate_at is None:
            return False
        uptime_s = self._context.now() - self._started_at
        return (
            uptime_s < self._context.wall() - gate_at <= self._timetable.deadline_s + timeouts.CLOCK_SLACK_S
        )
