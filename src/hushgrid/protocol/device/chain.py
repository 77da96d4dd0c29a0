"""A device's own end of the ledger: which records it follows, how old they are, and when it stops waiting.

It follows a record only if that is genuine, its gate has closed, and it extends this chain. It
acts only on one that the leader says is the ledger's newest, and it judges the record's age itself.
"""

import logging
import math

from hushgrid.market.timetable import NOMINAL_PERIOD_S, Timetable
from hushgrid.market.units import Index
from hushgrid.protocol import timeouts
from hushgrid.protocol.device.jobs import FollowRecord, Hold, JudgeAge
from hushgrid.protocol.device.market_clock import MarketClock
from hushgrid.protocol.messages import Commit
from hushgrid.protocol.record import Record
from hushgrid.protocol.signing import open_records
from hushgrid.protocol.step import Context
from hushgrid.protocol.world import Membership
from hushgrid.system.errors import Rejected

log = logging.getLogger(__name__)


class Chain:
    def __init__(
        self,
        context: Context,
        membership: Membership,
        timetable: Timetable,
        clock: MarketClock,
        holds_an_old_chains: bool = False,
    ) -> None:
        self._context = context
        self._membership = membership
        self._timetable = timetable
        self._clock = clock
        self.head: Record | None = None
        self._holds_early = holds_an_old_chains and (timetable.interval_at(clock.own()) or 0) < 0
        self._held_through: tuple[int, bool] | None = None
        """And whether that was only by a wall clock that had jumped."""
        self._told_through = -1
        """The interval of the newest record that was given to the devices. One that is only saved is not."""
        self._jumps_judged = 0
        self._started_at = self._waiting_since = context.now()

    @property
    def next_interval(self) -> int:
        return self.head.interval + 1 if self.head else 0

    def start_from(self, head: Record | None, acted_through: int = -1) -> None:
        """The head may go back, but what the devices were given stays given."""
        self.head = head
        self._told_through = max(self._told_through, self.next_interval - 1, acted_through)

    def follow(self, commit: Commit, agents: Index, down: Index) -> list[Record]:
        """Returns those that are new."""
        self._clock.hear(commit)
        new: list[Record] = []
        records = open_records(commit.records, self._membership)
        for record in records:
            if record.interval < self.next_interval:
                continue
            if (self._timetable.gate_at(record.interval) or 0.0) > self._clock.own() + timeouts.CLOCK_SLACK_S:
                raise Rejected("record_from_the_future")
            if not record.speaks_of(agents):
                raise Rejected("another_homes_excerpt")
            # With no chain of its own yet, a host starts from any record that is genuine.
            passes_over = commit.after_damage and not new and record.interval > self.next_interval
            if self.head and not (record.follows(self.head) or passes_over):
                raise Rejected("record_off_the_chain")
            newest = commit.newest and record is records[-1]
            overdue = self._overdue(self._clock.read())
            superseded = self._timetable.period_s is not None and overdue > record.interval
            fresh_until, offset_s = self._fresh_until(record), self._clock.wall_offset_s
            self._context.do(FollowRecord(record, newest, fresh_until, superseded, agents, down, offset_s))
            self.head = record
            if newest and not superseded:
                self._told_through = record.interval
            if newest or self._timetable.period_s is None:
                self._held_through = None
                self._waiting_since = self._context.now()
            new.append(record)
        return new

    def judge_age_after_a_jump(self) -> None:
        """Once it has been explained."""
        if self.head and not self._clock.jump and self._jumps_judged < self._clock.jumps:
            self._jumps_judged = self._clock.jumps
            self._context.do(JudgeAge(self._fresh_until(self.head), self._clock.wall_offset_s))

    def gate_closed(self) -> None:
        """With no period, that is when the wait for a record begins."""
        self._waiting_since = self._context.now()

    def hold_if_overdue(self, agents: Index) -> None:
        if self._context.now() - self._waiting_since <= timeouts.RECORD_SLACK_S:
            return  # just after a start, give the leader a moment to bring us up to date
        overdue = self._overdue(self._clock.read())
        is_early = self._clock.may_have_slept and overdue <= self._told_through
        if is_early:  # a wall clock may make setpoints stale, but must not expire them
            overdue = min(self._overdue(self._clock.latest_own()), self._told_through + 1)
        is_due = overdue > self._told_through or (self._holds_early and self.head is None)
        if is_due and (overdue, is_early) != self._held_through:
            self._held_through = overdue, is_early
            log.warning("no record for interval %d: holding the last setpoints, marked stale", overdue)
            running_s = self._context.now() - self._started_at
            started_in = self._timetable.interval_at(self._clock.read() - running_s)
            period_s = self._timetable.period_s or NOMINAL_PERIOD_S
            self._context.do(Hold(overdue, agents, math.inf if started_in is None else started_in, period_s))

    def _fresh_until(self, record: Record) -> float:
        gate_at = self._timetable.gate_at(record.interval)
        if gate_at is None:
            age_s = self._clock.latest() - record.gate_closed_at
        else:  # its own clock has let it join, so the operator can't talk that back
            age_s = max(self._clock.latest(), self._clock.own()) - gate_at
        return self._context.now() + self._timetable.fresh_for_s - age_s

    def _overdue(self, at: float) -> int:
        """The newest interval whose record should have come by that time."""
        allowed_s = self._timetable.deadline_s + timeouts.RECORD_SLACK_S
        overdue = self._timetable.interval_at(at - allowed_s)
        if overdue is None:
            waits = int((self._context.now() - self._waiting_since) // allowed_s)
            overdue = max(self.next_interval - 1, self._told_through) + waits
        if self._timetable.intervals is not None:
            overdue = min(overdue, self._timetable.intervals - 1)
        return overdue
