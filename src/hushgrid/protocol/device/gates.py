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
from hushgrid.protocol.messages import RefusalReason
from hushgrid.protocol.step import Context


class Gates:
    def __init__(self, context: Context, timetable: Timetable, clock: MarketClock) -> None:
        self._context = context
        self._timetable = timetable
        self._clock = clock
        self._started_at = context.now()
        self._closed = timetable.interval_at(clock.own())
        """The newest gate that had closed when it last looked."""

    def tick(self, agents: Index, next_interval: int) -> float:
        """Returns the seconds until the next gate."""
        now = self._clock.own()
        before, closed = self._closed, self._timetable.interval_at(now)
        self._closed = closed
        if before is None or closed is None:
            return math.inf
        last = math.inf if self._timetable.intervals is None else self._timetable.intervals - 1
        if before < closed and next_interval <= closed <= last:
            self._context.save(CloseGate(closed, agents, self.read_by(closed)))
        return (self._timetable.gate_at(closed + 1) or math.inf) - now

    def objection(self, interval: int) -> RefusalReason | None:
        """It joins only between a gate and its deadline, give or take what honest clocks differ by."""
        if self._age_s(interval) is not None or self._timetable.period_s is None:
            return None
        early = (self._timetable.interval_at(self._clock.own()) or 0) < interval
        return "gate_not_closed" if early else "missed_the_gate"

    def read_by(self, interval: int) -> float:
        """The last moment to read its bids. That is a job, and the operator can queue others first."""
        age_s, period_s = self._age_s(interval), self._timetable.period_s
        if period_s is None:
            return math.inf
        closed_at = -math.inf if age_s is None else self._context.now() - age_s
        if closed_at < self._started_at:
            return -math.inf
        return closed_at + min(
            max(timeouts.FREEZE_SHARE * period_s, timeouts.LEAST_TO_FREEZE_S), timeouts.MOST_TO_FREEZE_S
        )

    def _age_s(self, interval: int) -> float | None:
        """Of an interval that is under way. A wall clock that has just been put right counts too."""
        gate_at, period_s = self._timetable.gate_at(interval), self._timetable.period_s
        if gate_at is None or period_s is None:
            return None
        earliest_s = -min(timeouts.CLOCK_SLACK_S, timeouts.FREEZE_SHARE * period_s)
        latest_s = self._timetable.deadline_s + timeouts.CLOCK_SLACK_S
        ages_s = (now - gate_at for now in (self._clock.own(), self._context.wall()))
        return next((age_s for age_s in ages_s if earliest_s <= age_s <= latest_s), None)
