"""Carries out a device's jobs: it freezes bids, keeps the journal and moves the equipment.

After construction every method runs on the worker thread, in the order submitted. The rules:
- Bids and the note of a pass are on disk before the host answers that pass's roll call. They go in one save.
- If no pass soon follows a gate, the bids go on disk alone, but only if the market has confirmed their clock.
  Otherwise an empty list of passes does, to show that the host was there.
- A home follows a record only if the journal shows that its saved bid was sound, and went into the record's
  pass. Otherwise it keeps what it was told on that record, or gets no setpoint: any other would contradict
  the record. A generator takes its line.
- An agent that was retired before that pass gets none either, although its bid may have been frozen.
- One that the host's directory lacked at the gate has its bid frozen with the first pass that it is in.
- Unless the host is exempt, its bids come from the signed outlook, which is frozen with them.
- Every home's bid is rewritten for the board's fee and its envelope, whose version is frozen with it.
- A record or a hold is saved before the equipment moves, so a restart never falls back to an older setpoint.
- One that moves nothing waits for the next that is queued, so that a run of them takes one sync.
- A record's age is judged at the last moment. One that is too old is never fresh: its devices hold.
- If only a wall clock that has jumped says so, the record waits a moment for a leader to tell the time.
- Devices also hold if the record contradicts itself or what they bid.
- Whatever is held is cut to the limits that the host knows, and stays cut: see `limits`.
- Setpoints are offered to the equipment until it takes them or newer ones come, and saved only then. So after
  a crash their record is sent again. Once their time is over they are offered as stale.
- After a start, the journal may be an old copy. What the devices were told since outranks it: see
  `last_told`. If that is not known for certain, and the journal lacks a gate before that start, devices have
  nothing to hold until the leader has brought the host up to date.
- A full disk keeps a host out of new passes, but not from acting on one it was part of.
- An entry that is damaged is set aside, and the host carries on as if it had never been saved.
"""

import logging
import math
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from dataclasses import replace
from functools import partial
from typing import NamedTuple, TypeVar

import msgspec
import numpy as np

from hushgrid.fleet.fleet import Fleet
from hushgrid.market.bids import Bids
from hushgrid.market.dispatch import Schedule, cut_to, dispatch
from hushgrid.market.outlook import HOUR, SignedOutlook
from hushgrid.market.own_prices import OwnPrices
from hushgrid.market.rewriting import under_terms
from hushgrid.market.setpoints import Setpoints
from hushgrid.market.timetable import Timetable
from hushgrid.market.units import Index, among
from hushgrid.protocol.clocks import NO_DEADLINE, Deadline
from hushgrid.protocol.contradiction import contradiction
from hushgrid.protocol.device.jobs import Account, FollowRecord, FrozenBids, Hold, Recovered
from hushgrid.protocol.messages import Announce, Contradiction, Summon, one_batch
from hushgrid.protocol.record import BadRecord, Record
from hushgrid.protocol.signing import outlook_for
from hushgrid.protocol.step import Senses
from hushgrid.protocol.timeouts import CLOCK_SLACK_S, RECORD_SLACK_S
from hushgrid.protocol.world import Membership
from hushgrid.services.host.equipment import Equipment, TakeOutlook
from hushgrid.services.host.frozen import Frozen
from hushgrid.services.host.generator_lines import at_its_prices, nearest_to_its_line, on_their_lines
from hushgrid.services.host.journal import Entry, Journal, Kind, record_in
from hushgrid.services.host.journal_entry import Damaged
from hushgrid.services.host.last_told import LastTold
from hushgrid.services.host.limits import known_limits

log = logging.getLogger(__name__)

T = TypeVar("T")

_PASS_COMES_WITHIN_S = 0.75  # of the gate. A save that began sooner would hold it up
_MAX_UNSAVED = 64
_MAX_UNCONFIRMED = 16
_REPORT_DAMAGE_FOR_S = 86_400.0
_DISK_FULL = "the journal can't be written; free some disk space: %s"
_NOBODY: Index = np.empty(0, np.int32)
_NO_PASSES = msgspec.msgpack.encode([])
_OTHER_OUTLOOK = (
    "its bid came from another outlook, fee or envelope than the one announced. That happens once if it has "
    "had no record for an hour; if it goes on, tell the board"
)


class NotedPass(NamedTuple):
    announce: Announce
    retired: list[int]
    """Agents whose bids are frozen, but which are no longer in this pass's directory."""
    enrolled_below: int
    """Later ones were not yet in it."""

    def without_outsiders(self, bids: Bids) -> Bids:
        if not self.retired and _past(bids.agent) <= self.enrolled_below:
            return bids
        return bids.select(~np.isin(bids.agent, self.retired) & (bids.agent < self.enrolled_below))


class Judged(NamedTuple):
    """A record, with what the journal says of it."""

    record: Record
    frozen: Frozen | None
    joined: NotedPass | None
    """The record's pass, if the journal holds it and the bids that went into it."""
    fresh: bool
    fault: Contradiction | None


class Undelivered(NamedTuple):
    """Setpoints that the equipment has yet to take."""

    setpoints: Setpoints
    source: tuple[FollowRecord, Judged] | None
    """None for a hold, and for those of an earlier start."""
    fresh_until: float = math.inf
    waits_until: float = -math.inf
    """For the time, after a jump of the wall clock."""


class ToDispatch(NamedTuple):
    """A record whose age has yet to be judged, so its devices have been told nothing."""

    job: FollowRecord
    judged: Judged
    bids: Bids
    told: Setpoints | None
    waits_until: float


def _past(agents: Index) -> int:
    """Numbers are never reused, so any agent that is enrolled later has at least this one."""
    return int(agents.max(initial=-1)) + 1


class Store:
    def __init__(
        self,
        journal: Journal,
        equipment: Equipment,
        senses: Senses,
        membership: Membership,
        expire_after: int,
        take_outlook: TakeOutlook | None = None,
        last_told: LastTold | None = None,
    ) -> None:
        self.outlook_problem: str | None = None
        """Why it sat out the newest pass. Any thread may read this, and `missed`."""
        self.missed = 0
        """Of the last hour's worth of fresh records that it had bids for, those that no device followed."""
        self._missed: deque[bool] = deque(maxlen=HOUR)
        self._take_outlook = take_outlook
        self._head: Record | None = None
        self._journal = journal
        self._equipment = equipment
        self._last_told = last_told or LastTold()
        self._senses = senses
        self._membership = membership
        self._limits = membership.fleet.limits
        self._expire_after = expire_after
        self._frozen: Frozen | None = None
        self._of_newest_gate: Frozen | None = None
        """Where the deadline is longer than the period, a pass may come for an earlier one."""
        self._on_disk: Frozen | None = None
        self._unconfirmed: deque[Frozen] = deque(maxlen=_MAX_UNCONFIRMED)
        """Read by a clock that the market had not confirmed."""
        self._awaiting_pass: tuple[Frozen, float] | None = None
        """The newest gate's, and when to save that gate if no pass has."""
        self._unsaved: deque[Entry] = deque()
        self._is_catching_up = False
        """The record at hand moves no device, and a later one is queued."""
        self._set_aside_at: list[float] = []
        self._last: Setpoints | None = None
        """What the devices hold."""
        self._unfinished: Setpoints | None = None
        """Of a record that was saved just before a crash. It may or may not have been acted on."""
        self._held: Setpoints | None = None
        """For want of records, until those catch up. They may be cut to limits that no gate's bids have."""
        self._undelivered: Undelivered | None = None
        self._in_doubt: ToDispatch | None = None
        """It is saved, and too old by the wall clock alone."""
        self._offered: Undelivered | None = None
        """The newest, taken or not."""
        self._told: Setpoints | None = None
        """Before this start, and newer than the journal's. Until the records have caught up with them."""
        self._told_is_newest = self._told_is_noted = False
        self._told_is_of_this_chain = False
        """The note and the journal each belong to one chain, but equipment outlives it."""
        self._told_stands_until = -math.inf
        self._taken_up_in: int | None = None
        """Until the first hold: the interval by whose gate `to_take_up` has cut the setpoints."""
        self._wall_offset_s = senses.wall() - senses.now()
        """When the newest `fresh_until` was worked out."""
        self._known = Bids.from_rows([])
        """The devices' limits, as of the newest read."""
        self._lines: dict[int, Record] = {}
        """By generator: the newest fresh record that has a line for it, if the journal lacks that pass."""
        self._complete_through = -math.inf
        """Up to this interval, no device can have had a setpoint that the journal lacks."""
        self._followed: Index = _NOBODY
        """The agents that moved to a fresh setpoint on the newest record."""
        self._contradiction: Contradiction | None = None
        """Why none did, if the record is at fault."""

    @property
    def retry_in_s(self) -> float:
        awaiting = self._awaiting_pass  # the worker may clear it meanwhile
        if self._unsaved or self._undelivered or self._in_doubt:
            return 0.0
        return awaiting[1] - self._senses.now() if awaiting else math.inf

    @property
    def newest(self) -> tuple[Record | None, Contradiction | None]:
        return self._head, self._contradiction

    def account(self, summons: Summon | None) -> Account:
        records = self._records_for(summons) if summons else []
        damaged = sum(at > self._senses.now() - _REPORT_DAMAGE_FOR_S for at in self._set_aside_at)
        return Account(self._followed, self._contradiction, damaged, records)

    def recover(self) -> Recovered:
        with suppress(OSError):
            self._flush()
        self._journal.prepare()
        self._stop_delivering()
        self._last = self._unfinished = self._held = None
        acted_through = -1
        self._lines.clear()
        head = self._newest_record()
        self._head = head
        saved = sorted({*self._journal.intervals("record"), *self._journal.intervals("setpoints")})
        for interval in saved[-self._expire_after - 1 :]:
            record = self._saved_record(interval)
            data = self._load("setpoints", interval)
            if record and record.status == "fresh":
                self._forget_participants(record)
                if data is None:
                    self._note_lines(self._judge(record))
            if data is not None:
                setpoints = Setpoints.from_bytes(data)
                self._last = setpoints.remembering(self._last)
                if not len(setpoints.agent) or not np.isnan(setpoints.acted_at).all():
                    acted_through = interval
        self._held = self._saved_hold()
        self._read_on_from(max(head.interval if head else -1, self._last.interval if self._last else -1))
        if head and (self._last is None or self._last.interval < head.interval):
            judged = self._judge(head)
            if judged.frozen:
                self._unfinished = self._dispatch(judged.frozen.sound, judged, in_time=True)
                self._remember(judged, self._unfinished)
            head = self._newest_record(before=head.interval)  # so that it is sent again
        self._followed = _NOBODY
        self._contradiction = self._judge(head).fault if head else None
        if head and self._last and self._last.hash == head.hash:
            self._followed = self._last.agent[(self._last.stale_for == 0) & ~np.isnan(self._last.acted_at)]
            if len(self._followed) or not len(self._last.agent):  # or else the record came too late
                self._followed = np.union1d(self._followed, self._with_no_device(self._judge(head)))
        # Only the newest is needed, but damage to any recent entry is reported.
        recent = [self._passes(at) for at in self._journal.intervals("passes")[-self._expire_after - 1 :]]
        passes = [noted.announce for noted in next(filter(None, reversed(recent)), list[NotedPass]())]
        self._journal.prepare()  # again, since setting an entry aside uses up its drafts
        return Recovered(head, passes, acted_through=acted_through)

    def _with_no_device(self, judged: Judged) -> Index:
        """They have no setpoint to show that they acted. Other hosts' agents are among them."""
        if not (judged.fresh and judged.joined and judged.frozen) or judged.fault:
            return _NOBODY
        agents, frozen = self._membership.fleet.agent_numbers, judged.frozen
        with_bids = np.concatenate([frozen.whole.agent, frozen.unsound])
        return agents[(agents < frozen.enrolled_below) & ~among(agents, with_bids)]

    @property
    def holds_an_old_chains(self) -> bool:
        """Whether the devices' setpoints are an earlier chain's, if the first gate is still to come."""
        told = self._told
        if told is None or (self._told_is_of_this_chain and told.interval >= 0):
            return False
        return not (told.acted_at > self._senses.wall() + CLOCK_SLACK_S).any()  # or this clock is wrong

    def recall(self, timetable: Timetable) -> None:
        """Once, after the first `recover`."""
        if (told := self._last_told.recall()) is None:
            return
        setpoints, last = told.setpoints, self._last
        if (gate_at := timetable.gate_at(setpoints.interval)) is not None:  # the note's clock may have slept
            over_at = gate_at + timetable.fresh_for_s - self._wall_offset_s
            told = told._replace(fresh_until=min(told.fresh_until, over_at))
        if last and last.interval >= setpoints.interval and last.hash != setpoints.hash:
            return
        self._offered = Undelivered(setpoints, None, told.fresh_until)
        # A host is taken off a fork by a stop, and the removal of its journal.
        has_the_record = self._head is not None and self._head.hash == setpoints.hash
        is_due = told.progress == "offered" or (told.progress == "marked stale" and has_the_record)
        if is_due and not setpoints.stale_for.all() and self._is_in_time(told.fresh_until):
            self._undelivered = self._offered
        self._told_is_newest, self._told_is_noted = told.is_newest, told.is_noted
        if last and last.interval >= setpoints.interval:
            return
        self._told, self._told_is_of_this_chain = setpoints, told.is_noted or last is not None
        self._held = None
        if setpoints.hash is not None:
            self._complete_through = max(self._complete_through, setpoints.interval)
            if told.progress != "offered" or self._undelivered:
                self._told_stands_until = told.fresh_until

    def to_take_up(self, agents: Index, started_in: int | None) -> Setpoints | None:
        """After `recall`, for equipment whose devices lose their setpoints whenever the host stops.

        They are held by the rules of `hold`, unless the journal has them for the interval under way.
        """
        if (last := self._to_hold(math.inf)) is None:
            return None
        interval = last.interval if started_in is None else started_in
        was_acted_on = self._told is None and last.hash is not None and not np.isnan(last.acted_at).any()
        if was_acted_on and last.interval == started_in:
            return last
        is_doubtful = self._may_be_old(math.inf if started_in is None else interval)
        is_doubtful |= last.interval > interval  # the clock is behind, so their age is not known
        schedule = Schedule(interval, None, last.price, switched_off=self._switched_off_now())
        if is_doubtful and not schedule.switched_off:
            return None
        last = self._cut_at_each_gate(last, schedule, agents) or last
        last = last.select(among(last.agent, agents))
        self._taken_up_in = started_in if len(last.agent) else None
        stale_for = np.maximum(1, last.stale_for + np.int32(interval - last.interval))
        expired = last.expired | (stale_for > self._expire_after) | is_doubtful
        held = replace(last, interval=interval, hash=None, stale_for=stale_for, expired=expired)
        return self._as_of_now(replace(held, switched_off=schedule.switched_off), in_time=False)

    def mark_stale(self) -> None:
        """The host is stopping, and will not be there to say when their time is over."""
        if (offered := self._offered) and not offered.setpoints.stale_for.all():
            if offered.fresh_until < math.inf:  # or they are only the equipment's word
                self._last_told.keep(offered.setpoints, offered.fresh_until, "marked stale")
            self._equipment.act(self._as_of_now(offered.setpoints, in_time=False))

    def _read_on_from(self, newest: int) -> None:
        """What the journal has of the gates after its newest record. A pass may have led to a later one."""
        complete_through = newest
        later = [interval for interval in self._journal.intervals("bids") if interval > newest]
        gates = {*later, *self._journal.intervals("passes")}
        while complete_through + 1 in gates and not self._may_have_a_pass(complete_through + 1):
            complete_through += 1
        self._complete_through = max(self._complete_through, complete_through)
        for interval in later[: self._expire_after + 1]:
            if frozen := self._saved_bids(interval):
                self._known = self._limits_of(frozen)

    def _may_have_a_pass(self, interval: int) -> bool:
        return interval in self._journal.intervals("passes") and self._load("passes", interval) != _NO_PASSES

    def close_gate(self, interval: int, agents: Index, read_by: Deadline, confirmed: bool) -> None:
        self._stop_awaiting_pass()
        if self.freeze(interval, agents, read_by) is None:
            return
        assert self._frozen
        self._of_newest_gate = self._frozen
        if not confirmed:
            self._unconfirmed.append(self._frozen)
        if self._on_disk is not self._frozen:
            self._awaiting_pass = self._frozen, self._senses.now() + _PASS_COMES_WITHIN_S

    def forget_bids(self, first_to_come: int) -> None:
        self._stop_awaiting_pass()
        self._frozen = self._of_newest_gate = None
        self._unconfirmed.clear()
        for interval in self._journal.intervals("bids"):
            if interval >= first_to_come and not self._passes(interval):
                log.warning("the bids of interval %d were read before its gate; setting them aside", interval)
                self._journal.set_aside("bids", interval)
        for interval in self._journal.intervals("passes"):
            if interval >= first_to_come and self._load("passes", interval) == _NO_PASSES:
                self._journal.set_aside("passes", interval)

    def freeze(self, interval: int, agents: Index, read_by: Deadline = NO_DEADLINE) -> FrozenBids | None:
        frozen = self._saved_bids(interval)
        if frozen is None:
            if read_by.has_passed(self._senses):
                return None
            if self._passes(interval):
                raise OSError("the bids that went into an earlier pass are lost")
            frozen = self._read_bids(interval, agents, self._outlook_for(interval))
            self._known = self._limits_of(frozen)
        elif len(newcomers := self._not_read(agents, frozen)):
            bids = frozen.whole.joined(self._read_bids(interval, newcomers, frozen.outlook).whole)
            enrolled_below = max(frozen.enrolled_below, _past(agents))
            frozen = Frozen.of(interval, bids, enrolled_below, frozen.outlook, frozen.terms)
            self._known = self._limits_of(frozen)
        self._frozen = frozen
        if not self._of_newest_gate or self._of_newest_gate.interval <= interval:
            self._of_newest_gate = frozen
        enrolled = among(frozen.sound.agent, agents)
        sound = frozen.sound if enrolled.all() else frozen.sound.select(enrolled)
        return frozen.for_a_pass(sound)

    def _not_read(self, agents: Index, frozen: Frozen) -> Index:
        """Those that the directory lacked at the gate: they are newer, or this host had seen them retired."""
        fleet = self._membership.fleet
        is_new = agents >= frozen.enrolled_below
        retired = agents[~is_new & ~among(agents, fleet.agent_numbers[fleet.active])]
        return np.concatenate([retired[~among(retired, frozen.whole.agent)], agents[is_new]])

    def note(self, announce: Announce, agents: Index, fleet: Fleet) -> bool:
        interval = announce.interval
        if (frozen := self._saved_bids(interval)) is None:
            return False
        if not frozen.for_a_pass(frozen.sound).came_from(announce, fleet):
            self.outlook_problem = _OTHER_OUTLOOK
            log.warning("this host sits out interval %d: %s", interval, _OTHER_OUTLOOK)
            return False
        self.outlook_problem = None
        self._flush()
        frozen = self._frozen
        if frozen is None or frozen.interval != interval:
            raise OSError("the bids could not be read")
        bidders = frozen.whole.agent
        earlier = self._passes(interval)
        if any(noted.announce.token != announce.token for noted in earlier):
            raise OSError("these bids have gone into a pass under another token")
        retired = sorted(set(bidders[~among(bidders, agents)].tolist()))
        passes = msgspec.msgpack.encode([*earlier, NotedPass(announce, retired, _past(agents))])
        # Bids that were loaded are saved again, since whoever wrote them may have died before the sync.
        self._journal.save("passes", interval, passes, None if self._on_disk is frozen else frozen.to_bytes())
        self._on_disk = frozen
        if self._awaiting_pass and self._awaiting_pass[0].interval == interval:
            self._awaiting_pass = None
        return True

    def follow(self, job: FollowRecord, is_last_queued: bool = True) -> None:
        self._is_catching_up = not is_last_queued and (job.superseded or not job.newest)
        try:
            self._follow(job)
        finally:
            self._is_catching_up = False

    def _follow(self, job: FollowRecord) -> None:
        record, entry = job.record, job.record.body
        self._stop_delivering()
        self._head, self._wall_offset_s = record, job.wall_offset_s
        self._followed = _NOBODY
        if job.newest:
            self._complete_through = math.inf
        judged = self._judge(record)
        self._contradiction = judged.fault
        if self._contradiction:
            log.error(
                "the record of interval %d is refused (%s): holding", record.interval, self._contradiction
            )
        if self._dealt_with(record):
            self._save("record", record.interval, entry)
            self._deliver_again(job, judged)
        elif self._is_in_time(job.fresh_until) or self._may_be_in_time(job, judged):
            self._save("record", record.interval, entry)
            self._apply(job, judged)
        else:  # a record saved without its setpoints would be taken for one that may have been acted on
            try:
                self._apply(job, judged)
            finally:
                self._save("record", record.interval, entry)
        self._journal.prepare()

    def judge_age(self, fresh_until: float, wall_offset_s: float) -> None:
        if doubt := self._in_doubt:
            self._wall_offset_s = wall_offset_s
            job = replace(doubt.job, fresh_until=min(doubt.job.fresh_until, fresh_until))
            self._conclude(doubt._replace(job=job))
        elif (undelivered := self._undelivered) and undelivered.source:
            self._wall_offset_s = wall_offset_s
            self._deliver(undelivered._replace(fresh_until=min(undelivered.fresh_until, fresh_until)))

    def _may_be_in_time(self, job: FollowRecord, judged: Judged) -> bool:
        """If the wall clock has only been set, and the machine was not suspended."""
        return job.newest and not job.superseded and judged.fresh and self._senses.now() <= job.fresh_until

    def hold(self, job: Hold) -> None:
        taken_up_in, self._taken_up_in = self._taken_up_in, None
        if job.interval < job.started_in == taken_up_in:
            return  # the devices already hold, within the limits of a later gate
        if (told := self._told) and job.interval < 0 and not self._told_is_of_this_chain:
            ages_s = np.nan_to_num(self._senses.wall() - told.acted_at)
            age = min(int(ages_s.max(initial=0.0) // job.period_s), self._expire_after + 1)
            self._told = replace(told, interval=job.interval - age, hash=None)
            self._told_is_of_this_chain = True
        elif told and job.interval <= told.interval:
            if told.interval <= job.started_in < math.inf:
                if self._is_in_time(self._told_stands_until):
                    return  # the devices have had that record, which only the journal lacks
                job = replace(job, interval=told.interval)
            elif job.interval < told.interval:  # by a clock that is behind, or on another chain
                as_if_now = replace(told, interval=job.interval, hash=None)
                self._told = as_if_now if self._told_is_of_this_chain else None
        self._stop_delivering()
        newest = self._told or self._last
        price = newest.price if newest else None
        schedule = Schedule(job.interval, None, price, switched_off=self._switched_off_now())
        now = self._bids_now(job.interval, job.agents)
        self._take_lines(now)
        last = self._to_hold(job.interval)
        fresh = last.agent[last.stale_for <= last.interval - job.interval] if last else _NOBODY
        last = self._cut_at_each_gate(last, schedule, job.agents)
        held = dispatch(now, schedule, job.agents, last, self._limits, self._expire_after)
        if last and job.interval <= job.started_in < math.inf:  # a device with no row may have yet to report
            stale_for = np.maximum(1, last.stale_for + np.int32(job.interval - last.interval))
            last = cut_to(now, replace(last, interval=job.interval, stale_for=stale_for), self._limits)
        else:
            last = held.remembering(last)
        if self._may_be_old(job.started_in) and self._remembered():
            log.warning("the journal may be an old copy, so devices have no setpoint until a record comes")
            held = held.select(held.expired | np.isin(held.agent, held.switched_off))
        else:  # one that was fresh in this very interval is no older for being held
            self._held = replace(last, stale_for=last.stale_for * ~among(last.agent, fresh))
            self._save_hold(self._held)
        self._deliver(Undelivered(held, None))

    def _to_hold(self, interval: float) -> Setpoints | None:
        # A device that the newer setpoints lack must not go back to the journal's.
        last = self._told if self._told and self._complete_through < math.inf else self._remembered()
        return self._held.remembering(last) if self._held and self._held.interval <= interval else last

    def _may_be_old(self, started_in: float) -> bool:
        """Whether the devices may have had setpoints that this host knows nothing of."""
        return started_in > self._complete_through and not self._told_is_newest

    def _cut_at_each_gate(self, last: Setpoints | None, hold: Schedule, agents: Index) -> Setpoints | None:
        """At the gate of that hold, and at those since `last`."""
        interval = hold.interval
        missed = interval - last.interval - 1 if last else 0
        for gate in range(interval - missed if 0 < missed < self._expire_after else interval, interval + 1):
            if frozen := self._saved_pass(gate, None)[0]:
                bids = self._limits_of(frozen)
                last = dispatch(bids, hold, agents, last, self._limits, self._expire_after).remembering(last)
        return last

    def _save_hold(self, held: Setpoints) -> None:
        """Under the interval of the record that is awaited, and with the hash of the one before."""
        if (head := self._head) is not None:
            try:
                self._flush()
                self._journal.save("holds", head.interval + 1, replace(held, hash=head.hash).to_bytes())
            except OSError as error:
                log.error(_DISK_FULL, error)

    def _saved_hold(self) -> Setpoints | None:
        """Unless a record has come since."""
        newest, head = self._journal.intervals("holds")[-1:], self._head
        data = self._load("holds", newest[0]) if newest else None
        if data is None or head is None or (self._last and self._last.interval > head.interval):
            return None
        held = Setpoints.from_bytes(data)
        return replace(held, hash=None) if held.hash == head.hash else None

    def save_prices(self, prices: OwnPrices) -> None:
        self._save("prices", prices.interval, prices.to_bytes())

    def _records_for(self, summons: Summon) -> list[bytes]:
        """Returns those that the ledger lacks, as a `Hello` shows them."""
        if summons.records_through is None:
            head = self._head
            return [head.body] if head and head.interval >= summons.next_interval else []
        unsaved = {interval: data for kind, interval, data in self._unsaved if kind == "record"}
        held = sorted({*self._journal.intervals("record"), *unsaved}, reverse=True)
        wanted = (each for each in held if summons.next_interval <= each <= summons.records_through)
        records = (
            record_in(unsaved[each]) if each in unsaved else self._saved_record(each) for each in wanted
        )
        return one_batch(record.body for record in records if record)

    def retry(self) -> bool:
        """Offer again what the disk or the equipment refused. Returns whether a record has been acted on."""
        self._save_what_is_due()
        if self._in_doubt:
            self._conclude(self._in_doubt)
            return self._in_doubt is None
        undelivered = self._undelivered
        if undelivered:
            self._deliver(undelivered)
        return bool(undelivered and undelivered.source and not self._undelivered)

    def _save_what_is_due(self) -> None:
        """What a full disk refused, and bids that no pass has come for."""
        if self._awaiting_pass and self._senses.now() >= self._awaiting_pass[1]:
            self._stop_awaiting_pass()
        try:
            self._flush()
        except OSError as error:
            log.error(_DISK_FULL, error)

    def _stop_awaiting_pass(self) -> None:
        if self._awaiting_pass is None:
            return
        (frozen, _), self._awaiting_pass = self._awaiting_pass, None
        try:
            self._flush()  # or the journal would seem complete up to this gate
            if frozen not in self._unconfirmed:
                self._journal.save("bids", frozen.interval, frozen.to_bytes())
                self._on_disk = frozen
            elif frozen.interval not in self._journal.intervals("passes"):
                self._journal.save("passes", frozen.interval, _NO_PASSES)
        except OSError as error:
            log.error(_DISK_FULL, error)

    def _dealt_with(self, record: Record) -> bool:
        """Whether only the record itself was lost, and the devices have its setpoints or later ones."""
        last = self._last
        if last is None or (self._unfinished and self._unfinished.hash == record.hash):
            return False
        return record.interval < last.interval or record.hash == last.hash

    def _deliver_again(self, job: FollowRecord, judged: Judged) -> None:
        """If it still stands. While the record was missing, its setpoints may have been marked stale."""
        stands = job.newest and not job.superseded and self._is_in_time(job.fresh_until)
        if not stands or judged.fault or self._told or self._held:
            return
        data = self._load("setpoints", job.record.interval)
        if data and (setpoints := Setpoints.from_bytes(data)).hash == job.record.hash:
            self._deliver(Undelivered(setpoints, (job, judged), job.fresh_until))

    def _apply(self, job: FollowRecord, judged: Judged) -> None:
        record = job.record
        is_for_devices = job.newest and not job.superseded
        told = self._told if self._told and self._told.interval <= record.interval else None
        if told:
            self._told = None
            if told.interval < record.interval or told.hash is None:
                self._last = told.remembering(self._last)
        if self._held and self._held.interval <= record.interval:
            self._last, self._held = self._held.remembering(self._last), None
        elif is_for_devices or self._is_in_time(job.fresh_until):
            self._held = None  # it was for an interval that has not come
        if judged.fresh and not judged.joined:
            self._forget_participants(record)
            if self._held:
                self._held = self._held.select(among(self._held.agent, record.left_out))
            self._note_lines(judged)
        if told and told.hash == record.hash:
            self._last = told.remembering(self._last)
        else:
            told = None
        if judged.frozen is None and not job.newest:
            return
        bids = (
            self._limits_of(judged.frozen) if judged.frozen else self._bids_now(record.interval, job.agents)
        )
        waits_until = min(self._senses.now() + RECORD_SLACK_S, job.fresh_until)
        self._conclude(ToDispatch(job, judged, bids, told, waits_until))

    def _conclude(self, pending: ToDispatch) -> None:
        job, judged, bids, told, waits_until = pending
        record, self._in_doubt = job.record, None
        if not self._may_be_in_time(job, judged):
            waits_until = -math.inf
        unfinished = self._unfinished is not None and self._unfinished.hash == record.hash
        setpoints = self._dispatch(bids, judged, in_time=True, told=told)
        in_time = self._is_in_time(job.fresh_until)
        if not in_time and self._senses.now() < waits_until:
            self._in_doubt = pending
            return
        if record.status == "fresh" and not in_time and not unfinished:
            log.warning("the record of interval %d came too late: holding, marked stale", record.interval)
            setpoints = self._dispatch(bids, judged, in_time=False, told=told)
        self._remember(judged, setpoints)
        if record.imbalance_kw and not among(job.agents, record.left_out).all():
            setpoints = replace(setpoints, imbalance_kw=record.imbalance_kw)
        self._unfinished = None
        if job.newest and not job.superseded:
            self._told = None
            self._deliver(Undelivered(setpoints, (job, judged), job.fresh_until, waits_until))
        else:
            self._finish(judged, setpoints)

    def _deliver(self, undelivered: Undelivered) -> None:
        """Whatever the equipment raises, they stay undelivered."""
        self._undelivered = self._offered = undelivered
        setpoints, source, fresh_until, waits_until = undelivered
        in_time = self._is_in_time(fresh_until)
        if not in_time and self._senses.now() < min(waits_until, fresh_until):
            return
        acting = ~among(setpoints.agent, source[0].down if source else _NOBODY)
        present = self._as_of_now(setpoints, in_time)
        told = present if acting.all() else present.select(acting)
        self._last_told.keep(told, fresh_until, "offered")
        self._equipment.act(told)
        self._undelivered = None
        self._last_told.keep(told, fresh_until, "taken")
        if source is None:
            return
        (job, judged), stale_for = source, present.stale_for
        self._followed = np.unique(setpoints.agent[acting & (stale_for == 0)])
        if in_time and judged.joined and judged.frozen and not judged.fault:  # some may have no device
            sound = job.agents[~among(job.agents, np.concatenate([job.down, judged.frozen.unsound]))]
            self._followed = np.union1d(self._followed, sound)
        acted_at = np.where(acting & (stale_for == setpoints.stale_for), present.acted_at, np.nan)
        self._finish(judged, replace(setpoints, acted_at=acted_at))

    def _is_in_time(self, fresh_until: float) -> bool:
        return not Deadline(fresh_until, self._wall_offset_s).has_passed(self._senses)

    def _as_of_now(self, setpoints: Setpoints, in_time: bool) -> Setpoints:
        """If a later gate has closed meanwhile, whatever is held keeps to the limits read there too."""
        stale_for = setpoints.stale_for if in_time else np.maximum(setpoints.stale_for, 1)
        acted_at = np.full(len(stale_for), self._senses.wall())
        setpoints = replace(setpoints, stale_for=stale_for, acted_at=acted_at)
        if (newest := self._of_newest_gate) and newest.interval > setpoints.interval and stale_for.any():
            return cut_to(self._limits_of(newest), setpoints, self._limits)
        return setpoints

    def _remembered(self) -> Setpoints | None:
        return self._told.remembering(self._last) if self._told else self._last

    def _stop_delivering(self) -> None:
        if doubt := self._in_doubt:
            self._conclude(doubt._replace(job=replace(doubt.job, fresh_until=-math.inf, superseded=True)))
        undelivered, self._undelivered = self._undelivered, None
        if undelivered and undelivered.source:
            self._finish(undelivered.source[1], undelivered.setpoints)

    def _finish(self, judged: Judged, setpoints: Setpoints) -> None:
        if judged.fresh and judged.frozen:
            followed = (setpoints.stale_for == 0) & ~np.isnan(setpoints.acted_at)
            self._missed.append(not followed.any())
            self.missed = sum(self._missed)
        self._save("setpoints", setpoints.interval, setpoints.to_bytes())

    def _remember(self, judged: Judged, setpoints: Setpoints) -> None:
        if judged.fresh and judged.joined:
            self._forget_participants(judged.record)
        self._last = setpoints.remembering(self._last)

    def _forget_participants(self, record: Record) -> None:
        """A participant may have acted on a fresh record, so it must never go back to what it held before."""
        if self._last:
            self._last = self._last.select(among(self._last.agent, record.left_out))
        self._lines = {agent: older for agent, older in self._lines.items() if agent not in record.generators}

    def _note_lines(self, judged: Judged) -> None:
        """Of a fresh record. They become setpoints once a read shows what devices each generator has."""
        record = judged.record
        if (
            judged.joined
            or judged.fault
            or not record.generators
            or contradiction(record, None, self._limits)
        ):
            return
        named = np.array(list(record.generators), np.int32)
        excluded = np.concatenate([record.left_out, judged.frozen.unsound if judged.frozen else _NOBODY])
        self._lines |= dict.fromkeys(named[~among(named, excluded)].tolist(), record)

    def _take_lines(self, bids: Bids) -> None:
        named = np.array(list(self._lines), np.int32)
        for generator in named[among(named, bids.agent)].tolist():
            line = nearest_to_its_line(bids, self._lines[generator], generator, self._limits)
            self._last = self._last.remembering(line) if self._last else line

    def _dispatch(
        self, bids: Bids, judged: Judged, in_time: bool, told: Setpoints | None = None
    ) -> Setpoints:
        """`told` on this very record, before the journal lost that."""
        record, frozen, joined = judged.record, judged.frozen, judged.joined
        self._take_lines(bids)
        price = (self._last.price if self._last else None) if judged.fault else record.price
        schedule = Schedule(record.interval, record.hash, price, switched_off=self._switched_off(record))
        schedule = replace(schedule, imbalance_kw=record.imbalance_kw or 0.0)
        by_line = np.array([agent for agent, named in self._lines.items() if named is record], np.int32)
        holding = record.left_out
        if judged.fresh and joined and frozen:
            bids = joined.without_outsiders(bids)
            holding = np.concatenate([holding, frozen.unsound])  # whatever the record says of them
            if in_time and not judged.fault:
                assert record.price_lo is not None and record.price_hi is not None
                prices = record.price_lo, record.price_hi
                schedule = replace(schedule, prices=prices, fill=record.fill or 0.0)
        elif judged.fresh:
            known = np.concatenate([holding, by_line, told.agent if told else _NOBODY])
            bids = bids.select(among(bids.agent, known))
        setpoints = dispatch(bids, schedule, holding, self._last, self._limits, self._expire_after)
        if in_time and len(by_line):
            fresh = among(setpoints.agent, on_their_lines(setpoints, record, by_line))
            setpoints = replace(setpoints, stale_for=setpoints.stale_for * ~fresh)
        if in_time and told and judged.fresh and not joined and not judged.fault:
            kept = told.select((told.stale_for == 0) & ~among(told.agent, holding))
            setpoints = setpoints.select(~among(setpoints.agent, kept.agent)).joined(kept)
        return setpoints

    def _switched_off_now(self) -> tuple[int, ...]:
        told, head = self._told if self._complete_through < math.inf else None, self._head
        if told and self._told_is_noted:
            return told.switched_off
        out = self._switched_off(head)
        if self._last and self._last.interval > (head.interval if head else -1):  # its record was set aside
            out = self._last.switched_off
        if told is None or (head and head.interval > told.interval):
            return out
        # Equipment may leave that list empty, but a generator that has been told to run is not out.
        running = told.agent[told.setpoint_kw != 0].tolist()
        return tuple(sorted({*told.switched_off, *out}.difference(running)))

    def _switched_off(self, record: Record | None) -> tuple[int, ...]:
        """The generators that are out, once a schedule lacks them. No record can do that to a home."""
        if record is None or record.controls is None:
            return ()
        out = [agent for agent in record.controls.generators_out if agent not in record.generators]
        is_out = np.isin(self._membership.fleet.generator_numbers, out)
        return tuple(self._membership.fleet.generator_numbers[is_out].tolist())

    def _judge(self, record: Record) -> Judged:
        frozen, joined = self._saved_pass(record.interval, record.pass_id)
        fresh = record.status == "fresh"
        fault = None
        if fresh and joined:
            fault = contradiction(record, joined.announce, self._limits)
        if fresh and frozen and not fault and not self._lines_are_true(record, frozen, joined):
            fault = "wrong_generator"
        return Judged(record, frozen, joined, fresh, fault)

    def _lines_are_true(self, record: Record, frozen: Frozen, joined: NotedPass | None) -> bool:
        """Whether each of this host's generators that took part has the line that its own bid gives."""
        bids = joined.without_outsiders(frozen.sound) if joined else frozen.sound
        generators = self._membership.fleet.generator_numbers
        own = generators[among(generators, bids.agent) & ~among(generators, record.left_out)]
        if not joined:  # the pass's directory may have lacked one, or retired it
            own = own[np.isin(own, list(record.generators))]
        if not len(own):
            return True
        if record.bracket is None:
            return False
        return len(on_their_lines(at_its_prices(bids, record, own, self._limits), record, own)) == len(own)

    def _saved_pass(self, interval: int, pass_id: int | None) -> tuple[Frozen | None, NotedPass | None]:
        """An interval's bids and one of its passes. A disk that fails must not leave devices untold."""
        try:
            frozen = self._saved_bids(interval)
            passes = self._passes(interval) if frozen else []
        except OSError as error:
            log.error("the journal can't be read: %s", error)
            return None, None
        return frozen, next((noted for noted in passes if noted.announce.pass_id == pass_id), None)

    def _limits_of(self, read: Frozen) -> Bids:
        generators = np.array(list(self._lines), np.int32)
        fleet = self._membership.fleet
        return known_limits(read, self._known, self._remembered(), generators, fleet, self._expire_after)

    def _bids_now(self, interval: int, agents: Index) -> Bids:
        """For holding, which must go on even if the equipment can't say what its limits are.

        Equipment that plans by the outlook must not be sent back to an earlier one, so a later gate's serve.
        """
        if self._take_outlook and (newest := self._of_newest_gate) and newest.interval > interval:
            return self._limits_of(newest)
        gate = max(0, interval)
        try:
            read = replace(self._read_bids(gate, agents, self._outlook_for(gate)), interval=interval)
        except Exception as error:  # equipment can be anyone's code
            log.error("the bids can't be read, so setpoints are held within the last known limits: %r", error)
            read = Frozen(interval, Bids.from_rows([]), Bids.from_rows([]), agents, _past(agents))
        self._known = self._limits_of(read)
        return self._known

    def _outlook_for(self, interval: int) -> SignedOutlook | None:
        return outlook_for(interval, self._head, self._membership) if self._take_outlook else None

    def _read_bids(self, interval: int, agents: Index, outlook: SignedOutlook | None) -> Frozen:
        """They are worked out twice, since until they are frozen nothing else shows a fault in memory."""
        fleet = self._membership.fleet
        terms = fleet.terms_at(interval)
        if outlook and self._take_outlook:
            self._take_outlook(outlook, terms)
        read = self._equipment.bids(interval, agents)
        checksum = read.checksum()

        def rewritten() -> Bids:
            """A bid that is too long or beyond its rating is made nonsense, so that it stays refused."""
            bids = read.refusing(read.agents_with_too_many_rows())
            if fleet.rating_kw is not None:
                bids = bids.refusing(bids.unsound_agents(fleet.rating_of))
            return under_terms(bids, terms, fleet.generator_numbers, self._limits)

        frozen, again = Frozen.of(interval, rewritten(), _past(agents), outlook, terms.version), rewritten()
        sound = again.select(~among(again.agent, frozen.unsound))
        if (read.checksum(), sound.checksum()) != (checksum, frozen.checksum):
            raise OSError("two workings of the same bids differ; test this machine's memory")
        return frozen

    def _saved_bids(self, interval: int) -> Frozen | None:
        if self._frozen and self._frozen.interval == interval:
            return self._frozen
        if self._awaiting_pass and self._awaiting_pass[0].interval == interval:
            return self._awaiting_pass[0]
        unconfirmed = next((each for each in self._unconfirmed if each.interval == interval), None)
        return self._parsed("bids", interval, partial(Frozen.from_bytes, interval)) or unconfirmed

    def _passes(self, interval: int) -> list[NotedPass]:
        return self._parsed("passes", interval, partial(msgspec.msgpack.decode, type=list[NotedPass])) or []

    def _parsed(self, kind: Kind, interval: int, parse: Callable[[bytes], T]) -> T | None:
        data = self._load(kind, interval)
        try:
            return None if data is None else parse(data)
        except (msgspec.DecodeError, BadRecord):
            self._set_aside(kind, interval, f"{kind}/{interval} is from another release")
            return None

    def _newest_record(self, before: float = np.inf) -> Record | None:
        older = (interval for interval in reversed(self._journal.intervals("record")) if interval < before)
        return next(filter(None, map(self._saved_record, older)), None)

    def _saved_record(self, interval: int) -> Record | None:
        return self._parsed("record", interval, record_in)

    def _load(self, kind: Kind, interval: int) -> bytes | None:
        try:
            return self._journal.load(kind, interval)
        except Damaged as error:
            self._set_aside(kind, interval, str(error))
            return None

    def _set_aside(self, kind: Kind, interval: int, why: str) -> None:
        log.error("the journal's %s; setting it aside. If this goes on, replace the disk", why)
        self._set_aside_at = [*self._set_aside_at[-9999:], self._senses.now()]
        try:
            self._journal.set_aside(kind, interval)
        except OSError as error:
            log.error("it can't be moved, and is ignored where it is: %s", error)

    def _save(self, kind: Kind, interval: int, data: bytes) -> None:
        if len(self._unsaved) >= _MAX_UNSAVED:
            del self._unsaved[_MAX_UNSAVED // 2]  # the oldest are of the last interval that it took part in
        self._unsaved.append((kind, interval, data))
        if not self._is_catching_up or len(self._unsaved) >= _MAX_UNSAVED:
            self._save_what_is_due()

    def _flush(self) -> None:
        while self._unsaved:
            for _ in range(self._journal.save_run(list(self._unsaved))):
                self._unsaved.popleft()
