"""Loads what `protocol.device.steering` needs, saves what it decides, and hands that to the equipment.

After construction every method runs on the worker thread, in the order submitted. The order of saves:
- A hold or a record is saved before the equipment moves, so a restart never falls back to an older setpoint.
- But no device waits for the disk if it ends with the record's pass, which shows that they may have acted.
- A record's setpoints are saved once the equipment has taken them. So after a crash it is sent again.
- A record that is too late is saved after its setpoints, or it would seem one that may have been acted on.
- One that moves nothing waits for the next that is queued, so that a run of them takes one sync.
- A full disk does not keep a host from acting.
"""

import logging
from collections import deque
from contextlib import nullcontext
from dataclasses import replace

import numpy as np

from hushgrid.market.events import event_at
from hushgrid.market.outlook import HOUR
from hushgrid.market.setpoints import Setpoints
from hushgrid.market.timetable import Timetable
from hushgrid.market.units import Index
from hushgrid.protocol.device import steering
from hushgrid.protocol.device.frozen import Frozen
from hushgrid.protocol.device.jobs import Account, ConfirmHead, FollowRecord, Hold, Recovered
from hushgrid.protocol.device.judged import Judged, announcements, judge
from hushgrid.protocol.device.memory import (
    NOBODY,
    Memory,
    Rules,
    gates_since,
    steps_of,
    with_record,
    with_saved,
)
from hushgrid.protocol.device.steering import Offer, Offering, Silent, State
from hushgrid.protocol.late_acts import Owed, named_wrongly, still_owed
from hushgrid.protocol.messages import Announce, Summon, one_batch
from hushgrid.protocol.record import Record
from hushgrid.protocol.step import Senses
from hushgrid.protocol.world import Membership
from hushgrid.services.host.bidding import Bidding
from hushgrid.services.host.entries import Entries, reporting_a_full_disk
from hushgrid.services.host.equipment import Equipment
from hushgrid.services.host.journal import record_in
from hushgrid.services.host.last_told import LastTold

log = logging.getLogger(__name__)


class Store:
    def __init__(
        self,
        entries: Entries,
        bidding: Bidding,
        equipment: Equipment,
        last_told: LastTold,
        senses: Senses,
        membership: Membership,
        expire_after: int,
    ) -> None:
        self.state: State = Silent(Memory())
        """Any thread may read this, and `missed`."""
        self.missed = 0
        """Of the last hour's worth of fresh records that it had bids for, those that no device followed."""
        self._missed: deque[bool] = deque(maxlen=HOUR)
        self._owed: Owed = {}
        self._acted_at = senses.now()
        self._entries = entries
        self._bidding = bidding
        self._equipment = equipment
        self._last_told = last_told
        self._senses = senses
        self._membership = membership
        self._expire_after = expire_after

    @property
    def _rules(self) -> Rules:
        return Rules(self._membership.fleet, self._expire_after)

    # Starting.

    def recover(self, generators: Index, timetable: Timetable) -> Recovered:
        """Reads the journal back, and asks the other sources what the devices were told."""
        self._entries.journal.prepare()
        memory = self._replayed()
        head = memory.head
        self._membership.holds_records = head is not None
        self._owed = self._owed_by_the_journal(head) if head and head.events else {}
        if head and not self._saved_setpoints(head.interval):
            head = self._newest_record(before=head.interval)  # so that it is sent again
        acted_through = memory.settled.interval if memory.settled and memory.settled.hash else -1
        # Only the newest is needed, but damage to any recent entry is reported.
        recent = {at: self._bidding.passes(at) for at in self._recent(self._entries.intervals("passes"))}
        noted = max((at for at, notes in recent.items() if notes), default=None)
        passes = next(filter(None, map(announcements, reversed(recent.values()))), list[Announce]())
        self._entries.journal.prepare()  # again, since setting an entry aside uses up its drafts
        journal, told = steering.from_the_journal(memory, noted), self._last_told.recall()
        self.state = steering.start(journal, told, generators, timetable, self._senses, self._rules)
        self._save_an_act(self.state.memory.settled)
        if isinstance(self.state, Silent) and self.state.memory.settled:
            log.info("the journal may be an old copy, so devices are told nothing until that is settled")
        return Recovered(head, passes, acted_through, is_silent=isinstance(self.state, Silent))

    def recall(self, copy: Setpoints) -> None:
        self.state = steering.recall(self.state, copy)

    def confirm(self, job: ConfirmHead) -> bool:
        """Returns whether that has ended the host's silence."""
        before, self.state = self.state, steering.confirm(self.state, job, self._senses)
        if self.state is before:
            return False
        try:
            self.offer()
        except Exception as error:  # it is offered again
            log.error("the equipment failed: %r", error)
        return True

    def to_take_up(self, agents: Index, interval: int | None) -> Setpoints | None:
        memory = self.state.memory
        interval = (memory.interval or 0) if interval is None else interval
        gates = self._gates_since(interval)
        setpoints = steering.to_take_up(self.state, interval, agents, gates, self._senses, self._rules)
        return setpoints and replace(setpoints, acted_at=np.full(len(setpoints.agent), self._senses.wall()))

    def _replayed(self) -> Memory:
        """Goes through the recent records again. One that has no setpoints may have been acted on."""
        memory = Memory(head=self._newest_record(before=np.inf))
        intervals = self._recent([*self._entries.intervals("record"), *self._entries.intervals("setpoints")])
        keys = [at for at in self._entries.intervals("holds") if intervals and at >= intervals[0]]
        holds = [hold for at in keys if (hold := self._entries.load("holds", at, Setpoints.from_bytes))]
        for interval in intervals:
            record, setpoints = self._saved_record(interval), self._saved_setpoints(interval)
            if setpoints:
                memory = with_saved(memory, record, setpoints, self._rules)
            elif record:
                judged = self._judge(record)
                memory, _ = with_record(memory, judged, judged.frozen, True, self._rules)
            since = [replace(hold, hash=None) for hold in holds if record and hold.hash == record.hash]
            ordered = sorted([*memory.holds, *since], key=lambda hold: hold.interval)
            memory = replace(memory, holds=tuple(ordered))
        return self._with_its_account(memory)

    def _with_its_account(self, memory: Memory) -> Memory:
        """Adds who followed the newest record."""
        if memory.head is None:
            return memory
        judged = self._judge(memory.head)
        return replace(memory, fault=judged.fault, followed=self._followed(judged, memory.followed))

    def _followed(self, judged: Judged, known: Index) -> Index:
        """Returns who followed a saved record."""
        saved = self._saved_setpoints(judged.record.interval)
        return judged.followers(saved, self._membership.fleet.agent_numbers) if saved else known

    def _claims(self, memory: Memory) -> Index:
        """Returns who followed the newest record. If that came after a hold, only the journal may know."""
        if memory.head is None or len(memory.followed) or not memory.head.event:
            return memory.followed
        return self._followed(self._judge(memory.head), NOBODY)

    def _owed_by_the_journal(self, head: Record) -> Owed:
        """Goes through the records of peak events again, and through any after those that may credit them."""
        owed: Owed = {}
        for interval in self._entries.intervals("record"):
            before = self._saved_record(interval - 1) if event_at(head.events, interval - 1) else None
            if (before or owed) and (record := self._saved_record(interval)):
                if before and named_wrongly(before, record, self._membership.fleet.agent_numbers):
                    followed = self._followed(self._judge(before), NOBODY)
                    owed = {**owed, **named_wrongly(before, record, followed)}
                owed = still_owed(owed, record)
        return owed

    # Records and holds.

    def follow(self, job: FollowRecord, is_last_queued: bool) -> None:
        record, memory = job.record, self.state.memory
        self._membership.holds_records = True
        named = named_wrongly(memory.head, record, self._claims(memory)) if memory.head else {}
        self._owed = still_owed({**self._owed, **named}, record)
        with self._entries.put_off(not is_last_queued and not job.is_for_devices):
            self._save_what_was_not_taken()
            judged = self._judge(record)
            if not self._membership.was_counted:
                self._membership.was_counted = judged.counts_any_of(job.agents)
            if job.fresh_until.has_passed(self._senses):
                with self._entries.together():
                    try:
                        self._follow(job, judged)
                    finally:
                        self._entries.save("record", record.interval, record.body)
            else:
                with (
                    self._entries.together()
                    if judged.joined and not self.state.memory.holds
                    else nullcontext()
                ):
                    self._entries.save("record", record.interval, record.body)
                    self._follow(job, judged)
        self._entries.journal.prepare()

    def _follow(self, job: FollowRecord, judged: Judged) -> None:
        record = job.record
        if judged.fault:
            log.error("the record of interval %d is refused (%s): holding", record.interval, judged.fault)
        elif record.status == "fresh" and judged.frozen and job.fresh_until.has_passed(self._senses):
            log.warning("the record of interval %d came too late: holding, marked stale", record.interval)
        read = judged.frozen
        if read is None and job.newest:
            read = self._bidding.read_for_holding(record.interval, job.agents, record)
        self.state, untold = steering.follow(self.state, job, judged, read, self._senses, self._rules)
        if untold and not self._saved_setpoints(record.interval):
            self._save_setpoints(judged, untold)
        if job.is_for_devices:
            self.offer()

    def hold(self, job: Hold) -> None:
        interval = steering.interval_to_hold(self.state, job.interval, self._senses)
        if interval is None:
            return
        if self.state.memory.hash_of(interval) is None:
            log.warning("no record for interval %d: holding the last setpoints, marked stale", interval)
        self._save_what_was_not_taken()
        now = self._bidding.read_for_holding(interval, job.agents, self.state.memory.head)
        gates = self._gates_since(interval)
        self.state = steering.hold(self.state, replace(job, interval=interval), gates, now, self._rules)
        self._save_hold(self.state.memory)
        self.offer()

    def end_freshness(self) -> None:
        self.state = steering.end_freshness(self.state)
        self.offer()

    def offer(self) -> bool:
        """Hands the equipment what it has yet to take, and returns whether there was any. It may raise."""
        state = self.state
        if not isinstance(state, Offering):
            return False
        told = self._as_of_now(state.offer)
        is_in_time = not state.offer.fresh_until.has_passed(self._senses)
        self._last_told.keep(told, state.offer.fresh_until.at, "offered")
        self._equipment.act(told)
        self._acted_at = self._senses.now()
        self.state, acted_on = steering.taken(state, told, is_in_time)
        self._last_told.keep(told, state.offer.fresh_until.at, "taken")
        if state.unsaved and acted_on:
            self._save_setpoints(state.unsaved.judged, acted_on)
        return True

    def mark_stale(self) -> None:
        """The host is stopping, and will not be there to say when their time is over."""
        offer = steering.newest_offer(self.state)
        if offer and offer.setpoints.has_fresh_rows:
            self._last_told.keep(offer.setpoints, offer.fresh_until.at, "marked stale")
            self._equipment.act(self._as_of_now(Offer(offer.setpoints)))

    def steps(self, interval: int, is_short: bool) -> dict[int, float]:
        read = self._saved_bids(interval)
        return steps_of(self.state.memory, read, is_short, self._rules) if read else {}

    def account(self, summons: Summon | None) -> Account:
        memory, offer = self.state.memory, steering.newest_offer(self.state)
        told = offer.setpoints if offer and offer.setpoints.hash else None
        records = self._records_for(summons) if summons else []
        damaged = self._entries.damaged
        return Account(memory.followed, memory.fault, damaged, records, told, self._owed, self._acted_at)

    def _as_of_now(self, offer: Offer) -> Setpoints:
        newest_gate = self._bidding.newest_gate
        return steering.as_of_now(self.state.memory, offer, newest_gate, self._senses, self._rules)

    # Saving.

    def _save_what_was_not_taken(self) -> None:
        self.state, unsaved = steering.overtaken(self.state)
        if unsaved:
            self._save_setpoints(unsaved.judged, unsaved.setpoints)

    def _save_setpoints(self, judged: Judged, setpoints: Setpoints) -> None:
        if judged.record.status == "fresh" and judged.frozen:
            self._missed.append(not setpoints.were_followed.any())
            self.missed = sum(self._missed)
        self._entries.save("setpoints", setpoints.interval, setpoints.to_bytes())

    def _save_an_act(self, told: Setpoints | None) -> None:
        """Saves an act that only the note or the equipment shows, since a hold will replace those."""
        head = self.state.memory.head
        if not (told and told.hash and told.were_followed.any() and head and head.events):
            return
        if self._saved_bids(told.interval) and not self._saved_setpoints(told.interval):
            with reporting_a_full_disk():
                self._entries.save_now("setpoints", told.interval, told.to_bytes())

    def _save_hold(self, memory: Memory) -> None:
        """Saves the newest hold, with the hash of the record that it came after.

        Those that come once everything has expired share one entry, since a wrong clock may be years ahead.
        None is saved while the journal is behind the setpoints, or it would seem to stem from older ones.
        """
        if (head := memory.head) is not None and head.interval == memory.interval:
            held = replace(memory.holds[-1], hash=head.hash)
            key = min(held.interval, head.interval + self._expire_after + 2)
            with reporting_a_full_disk():
                self._entries.save_now("holds", key, held.to_bytes())

    # Loading.

    def _recent(self, intervals: list[int]) -> list[int]:
        return sorted({*intervals})[-self._expire_after - 1 :]

    def _judge(self, record: Record) -> Judged:
        """A disk that fails must not leave devices untold."""
        frozen = self._saved_bids(record.interval)
        try:
            passes = self._bidding.passes(record.interval) if frozen else []
        except OSError as error:
            log.error("the journal can't be read: %s", error)
            frozen, passes = None, []
        return judge(record, frozen, passes, self._membership.fleet)

    def _gates_since(self, interval: int) -> list[Frozen]:
        gates = gates_since(self.state.memory, interval, self._expire_after)
        return [frozen for gate in gates if (frozen := self._saved_bids(gate))]

    def _saved_bids(self, interval: int) -> Frozen | None:
        try:
            return self._bidding.saved(interval)
        except OSError as error:
            log.error("the journal can't be read: %s", error)
            return None

    def _records_for(self, summons: Summon) -> list[bytes]:
        """Returns those that the ledger lacks, as a `Hello` shows them."""
        if summons.records_through is None:
            head = self.state.memory.head
            return [head.body] if head and head.interval >= summons.next_interval else []
        held = reversed(self._entries.intervals("record"))
        wanted = (each for each in held if summons.next_interval <= each <= summons.records_through)
        return one_batch(record.body for record in map(self._saved_record, wanted) if record)

    def _newest_record(self, before: float) -> Record | None:
        older = (interval for interval in reversed(self._entries.intervals("record")) if interval < before)
        return next(filter(None, map(self._saved_record, older)), None)

    def _saved_record(self, interval: int) -> Record | None:
        return self._entries.load("record", interval, record_in)

    def _saved_setpoints(self, interval: int) -> Setpoints | None:
        return self._entries.load("setpoints", interval, Setpoints.from_bytes)
