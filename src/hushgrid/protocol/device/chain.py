"""A device's own end of the ledger: which records it follows, how old they are, and when it stops waiting.

It follows a record only if that is genuine, its gate has closed, and it extends this chain. It
acts only on one that the leader says is the ledger's newest, and it judges the record's age itself.
While its time is in doubt, after a jump of its wall clock, every record is too old.
"""

import math

from hushgrid.market.timetable import Timetable
from hushgrid.market.units import Index
from hushgrid.protocol import timeouts
from hushgrid.protocol.clocks import Deadline
from hushgrid.protocol.device.jobs import ConfirmHead, FollowRecord, Hold, Recovered
from hushgrid.protocol.device.market_clock import MarketClock
from hushgrid.protocol.messages import Commit, SignedHead
from hushgrid.protocol.record import Record
from hushgrid.protocol.signing import open_records
from hushgrid.protocol.step import Context
from hushgrid.protocol.world import Membership
from hushgrid.system.errors import Rejected


class Chain:
    def __init__(
        self,
        context: Context,
        membership: Membership,
        timetable: Timetable,
        clock: MarketClock,
        recovered: Recovered,
    ) -> None:
        self._context = context
        self._membership = membership
        self._timetable = timetable
        self._clock = clock
        self.head: Record | None = recovered.head
        self._held_through: int | None = None
        self._told_through: int | None = self.head.interval if self.head else None
        """The interval of the newest record that was given to the devices. None if any hold is due."""
        self._acted_through = recovered.acted_through
        self._started_at = self._waiting_since = context.now()

    @property
    def next_interval(self) -> int:
        return self.head.interval + 1 if self.head else 0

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
            superseded |= record.interval < self._acted_through
            fresh_until = self._fresh_until(record.interval, record.gate_closed_at, self._clock.latest())
            self._context.do(FollowRecord(record, newest, fresh_until, superseded, agents, down))
            self.head = record
            if newest and not superseded:
                self._told_through = record.interval
            if newest or self._timetable.period_s is None:
                self._held_through = None
                self._waiting_since = self._context.now()
            new.append(record)
        return new

    def confirm(self, head: SignedHead, asked_at: float, agents: Index) -> None:
        """Has the store hold the journal against the auditor's head."""
        closed_at = self.head.gate_closed_at if self.head and self.head.hash == head.hash else -math.inf
        latest = head.at + self._context.now() - asked_at
        fresh_until = self._fresh_until(head.next_interval - 1, closed_at, latest)
        self._context.do(ConfirmHead(head.hash, fresh_until, agents))

    def resume_holding(self) -> None:
        """The host has been silent until now, so its devices may lack what they are to hold."""
        self._told_through = self._held_through = None

    def gate_closed(self) -> None:
        """The host joins an interval's first pass. With no period, the wait for a record begins then."""
        self._waiting_since = self._context.now()

    def hold_if_overdue(self, agents: Index) -> None:
        if self._context.now() - self._waiting_since <= timeouts.RECORD_SLACK_S:
            return  # just after a start, give the leader a moment to bring us up to date
        overdue = self._overdue(self._clock.read())
        is_due = self._told_through is None or overdue > self._told_through
        if is_due and overdue != self._held_through:
            self._held_through = overdue
            running_s = self._context.now() - self._started_at
            started_in = self._timetable.interval_at(self._clock.read() - running_s)
            self._context.do(Hold(overdue, agents, started_in))

    def _fresh_until(self, interval: int, gate_closed_at: float, latest: float) -> Deadline:
        """`latest` is what the market's time may have reached by now."""
        if self._clock.is_in_doubt:
            return Deadline(-math.inf)
        gate_at = self._timetable.gate_at(interval)
        # Its own clock has let it join, so the operator can't talk that back.
        age_s = latest - gate_closed_at if gate_at is None else max(latest, self._clock.own()) - gate_at
        return Deadline(self._context.now() + self._timetable.fresh_for_s - age_s, self._clock.wall_offset_s)

    def _overdue(self, at: float) -> int:
        """The newest interval whose record should have come by that time."""
        allowed_s = self._timetable.deadline_s + timeouts.RECORD_SLACK_S
        overdue = self._timetable.interval_at(at - allowed_s)
        if overdue is None:
            waits = int((self._context.now() - self._waiting_since) // allowed_s)
            overdue = max(self.next_interval - 1, self._acted_through) + waits
        if self._timetable.intervals is not None:
            overdue = min(overdue, self._timetable.intervals - 1)
        return overdue
