"""A device's own end of the ledger: which records it follows, how old they are, and when it stops waiting.

It follows a record only if a coordinator has signed it, its gate has closed, and it extends this chain. It
acts only on one that the leader says is the ledger's newest, and it judges the record's age itself.
"""

import logging
import math
from collections import deque

from hushgrid.market.timetable import NOMINAL_PERIOD_S, Timetable
from hushgrid.market.units import Index
from hushgrid.protocol import timeouts
from hushgrid.protocol.device.jobs import FollowRecord, Hold, JudgeAge
from hushgrid.protocol.device.market_clock import MarketClock
from hushgrid.protocol.messages import AskGrant, Claim, Commit, Grant, SignedRecord, Summon
from hushgrid.protocol.record import Record, parse_record
from hushgrid.protocol.signing import claimed_record, is_rival, open_held_record, open_record, record_digest
from hushgrid.protocol.step import Context
from hushgrid.protocol.world import Membership
from hushgrid.system.errors import Rejected

log = logging.getLogger(__name__)

_SPELLS_KEPT = 8


class Chain:
    def __init__(
        self,
        context: Context,
        membership: Membership,
        timetable: Timetable,
        clock: MarketClock,
        granted: Claim | None = None,
        holds_an_old_chains: bool = False,
    ) -> None:
        self._context = context
        self._membership = membership
        self._timetable = timetable
        self._clock = clock
        self.head: Record | None = None
        self._signed_head: SignedRecord | None = None
        self.has_followed = False
        """Its head came from a leader, and not from its journal."""
        self._granted = granted
        """The last claim. It lapses only for a leader that was told of it as it took over."""
        self._lapses_at = -math.inf
        self._told: deque[int] = deque(maxlen=_SPELLS_KEPT)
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

    @property
    def reached(self) -> int:
        """`next_interval`, as it was before any record was set aside."""
        return max(self.next_interval, self._told_through + 1)

    def start_from(self, signed: SignedRecord | None, acted_through: int = -1) -> None:
        """The head may go back, but what the devices were given stays given."""
        self._signed_head, self.has_followed = signed, False
        self.head = parse_record(signed.body) if signed else None
        self._told_through = max(self._told_through, self.next_interval - 1, acted_through)

    def head_is_genuine(self) -> bool:
        """A new directory may have revoked the key that signed it."""
        try:
            if self._signed_head:
                open_held_record(self._signed_head, self._membership)
        except Rejected:
            return False
        return True

    def follow(self, commit: Commit, agents: Index, down: Index) -> list[Record]:
        """Returns those that are new."""
        self._clock.hear(commit)
        new: list[Record] = []
        for signed in commit.records:
            record = open_record(signed, self._membership)
            if record.interval < self.next_interval:
                continue
            if (self._timetable.gate_at(record.interval) or 0.0) > self._clock.own() + timeouts.CLOCK_SLACK_S:
                raise Rejected("record_from_the_future")
            if not record.speaks_of(agents):
                raise Rejected("another_homes_excerpt")
            # With no chain of its own yet, a host starts from any record that is signed.
            passes_over = commit.after_damage and not new and record.interval > self.next_interval
            if self.head and not (record.follows(self.head) or passes_over):
                raise Rejected("record_off_the_chain")
            newest = commit.newest and signed is commit.records[-1]
            overdue = self._overdue(self._clock.read())
            superseded = self._timetable.period_s is not None and overdue > record.interval
            fresh_until, offset_s = self._fresh_until(record), self._clock.wall_offset_s
            self._context.do(
                FollowRecord(record, signed, newest, fresh_until, superseded, agents, down, offset_s)
            )
            self.head = record
            self._signed_head, self.has_followed = signed, True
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

    def grant(self, request: AskGrant) -> Grant:
        """To one record at a time, so that two leaders on different stores can't both have most hosts."""
        claim, held = request.claim, self._granted
        if claim.interval < self.next_interval:
            return Grant(claim.name, False, head=self._signed_head)
        is_earlier = held and held.term == claim.term and held.attempt > claim.attempt
        if held and is_earlier and claimed_record(held, self._membership):
            return Grant(claim.name, False)  # it is late, or has been played again
        # A concentrator can repeat a summons, and keep the answer from its leader.
        is_told = held and request.spell in self._told and record_digest(held.record) in request.seen
        stands = self._context.now() < self._lapses_at or not is_told
        if held and stands and is_rival(held, claim, self._membership) and not _gives_way(held, request):
            return Grant(claim.name, False, rival=held)
        self._granted = claim
        self._told.clear()
        self._lapses_at = self._context.now() + timeouts.GRANT_STANDS_S
        return Grant(claim.name, True)

    def tell_of_grant(self, summons: Summon) -> Claim | None:
        if summons.spell is not None and summons.spell not in self._told:
            self._told.append(summons.spell)
        first = summons.records_from - summons.wants_last_claim
        return self._granted if self._granted and self._granted.interval >= first else None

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


def _gives_way(held: Claim, request: AskGrant) -> bool:
    """To a leader whose store has the record's pass. That is the same store, and it lacks the record."""
    is_open = held.is_pass_saved and not held.is_appended
    return is_open and parse_record(held.record).pass_id == request.saved_pass
