"""When a host freezes its bids: at each gate, by its own clock.

An operator that chose the moment could give two intervals almost the same bids, and compare their totals. And
a host that had lost its bid could put another under the same seal. So it freezes its bids whether or not a
pass is announced, and joins a gate that closed before it started only with the bids that it saved.

Bids are only as good as the clock that they were read by. So they outlast that clock, when the host restarts
or its clock is set, only if the market had confirmed it and their gate is past. The leader, for its part,
invites no host whose own clock is wrong.
"""

import math

from hushgrid.market.timetable import Timetable
from hushgrid.market.units import Index
from hushgrid.protocol import timeouts
from hushgrid.protocol.clocks import NO_DEADLINE, Deadline
from hushgrid.protocol.device.disk_speed import DiskSpeed
from hushgrid.protocol.device.jobs import CloseGate, ForgetBids
from hushgrid.protocol.device.market_clock import MarketClock
from hushgrid.protocol.messages import RefusalReason
from hushgrid.protocol.step import Context


class Gates:
    def __init__(self, context: Context, timetable: Timetable, clock: MarketClock, disk: DiskSpeed) -> None:
        self._context = context
        self._timetable = timetable
        self._clock = clock
        self._disk = disk
        self._slack_s = timeouts.clock_slack_s(timetable.period_s)
        self._started_at = context.now()
        self._closed = timetable.interval_at(clock.own())
        """The newest gate that had closed when it last looked."""
        self._offset_s = math.inf
        """Of the clock that it has been going by."""
        self._joined_early: int | None = None
        """An interval whose bids went into a pass before its gate. No others may, so it sits that one out."""

    def tick(self, agents: Index, next_interval: int, joined: int | None) -> float:
        """`joined` is the interval of the host's newest pass. Returns the seconds until the next gate."""
        now = self._clock.own()
        before, closed = self._closed, self._timetable.interval_at(now)
        if before is None or closed is None:
            return math.inf
        self._closed = closed
        if abs(self._clock.own_offset_s - self._offset_s) > self._slack_s:
            self._offset_s = self._clock.own_offset_s
            self._context.save(ForgetBids(max(closed + 1, next_interval)))
            if joined is not None and self._age_s(joined) < -self._slack_s:
                self._joined_early = joined
        last = math.inf if self._timetable.intervals is None else self._timetable.intervals - 1
        if before < closed and next_interval <= closed <= last:
            self._close(closed, agents, self._clock.is_confirmed and not self._clock.jump)
        return (self._timetable.gate_at(closed + 1) or math.inf) - now

    def hear_that_it_has_closed(self, interval: int, agents: Index) -> None:
        """With no period, a host has only its cell's word for that."""
        if self._timetable.period_s is None and self._disk.is_slow and interval != self._closed:
            self._closed = interval
            self._close(interval, agents, is_confirmed=True)

    def objection(self, interval: int) -> RefusalReason | None:
        """It joins only between a gate and its deadline, give or take what honest clocks differ by."""
        if self._age_s(interval) < -self._slack_s:
            return "gate_not_closed"
        is_over = self._age_s(interval) > self._timetable.deadline_s + timeouts.CLOCK_SLACK_S
        return "missed_the_gate" if is_over or interval == self._joined_early else None

    def read_by(self, interval: int) -> Deadline:
        """The last moment to read its bids. That is a job, and the operator can queue others first."""
        period_s = self._timetable.period_s
        if period_s is None:
            return NO_DEADLINE
        closed_at = self._context.now() - self._age_s(interval)
        if closed_at < self._started_at:
            return Deadline(-math.inf)
        within_s = min(
            max(timeouts.FREEZE_SHARE * period_s, timeouts.LEAST_TO_FREEZE_S), timeouts.MOST_TO_FREEZE_S
        )
        return Deadline(closed_at + within_s, self._clock.wall_offset_s)

    def _close(self, interval: int, agents: Index, is_confirmed: bool) -> None:
        read_by, now = self.read_by(interval), self._context.now()
        self._context.save(CloseGate(interval, agents, read_by, is_confirmed, self._disk.is_slow, now))

    def _age_s(self, interval: int) -> float:
        """With no period, a gate closes when it is announced."""
        gate_at = self._timetable.gate_at(interval)
        return 0.0 if gate_at is None else self._clock.own() - gate_at
