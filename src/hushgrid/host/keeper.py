"""The part of a host that blocks: it freezes bids, keeps the journal and moves the equipment.

After construction every method runs on the worker thread, in the order submitted. The rules:
- Bids and the note of a pass are on disk before the host answers that pass's roll call.
- A device follows a record only if the journal shows that its saved bid went into the record's pass.
- The record is saved before the equipment moves, so a restart never falls back to an older setpoint.
- A participant whose bid was lost with the disk gets no setpoint: any would contradict the record.
- A full disk keeps a host out of new passes, but not from acting on one it was part of.
"""

import logging
from collections import deque
from collections.abc import Callable
from dataclasses import replace

import msgspec
import numpy as np

from hushgrid.host.equipment import Equipment
from hushgrid.host.journal import Journal, Kind
from hushgrid.ledger.record import Record, parse_record
from hushgrid.market.bids import Bids, Limits
from hushgrid.market.dispatch import Schedule, dispatch
from hushgrid.market.setpoints import Setpoints
from hushgrid.market.units import Floats, Index
from hushgrid.wire.messages import Announce, SignedRecord

log = logging.getLogger(__name__)

_MAX_UNSAVED = 64
_RECORDS_AT_ONCE = 64


class Keeper:
    def __init__(
        self,
        journal: Journal,
        equipment: Equipment,
        wall: Callable[[], float],
        limits: Limits,
        expire_after: int,
    ) -> None:
        self._journal, self._equipment, self._wall, self._expire_after = (
            journal,
            equipment,
            wall,
            expire_after,
        )
        self._limits = limits
        self._frozen: tuple[int, Bids] | None = None
        self._unsaved: deque[tuple[Kind, int, bytes]] = deque(maxlen=_MAX_UNSAVED)
        self._last: Setpoints | None = None
        for interval in journal.intervals("setpoints")[-1:]:
            self._last = Setpoints.from_bytes(journal.load("setpoints", interval) or b"")

    def recover(self) -> tuple[Record | None, list[Announce]]:
        """The newest record that has been dealt with, and the passes of the newest interval."""
        newest = [self._record(interval) for interval in self._journal.intervals("record")[-2:]]
        unfinished = newest and (self._last is None or self._last.interval < newest[-1].interval)
        if unfinished and (bids := self._saved_bids(newest[-1].interval)) is not None:
            # It may or may not have been acted on. Hold its setpoints, and ask to be sent it again.
            self._last = self._dispatch(bids, newest.pop())
        passes = [self._passes(interval) for interval in self._journal.intervals("passes")[-1:]]
        return newest[-1] if newest else None, passes[0] if passes else []

    def freeze(self, interval: int, agents: Index, rating_kw: Floats | None) -> tuple[Bids, Index]:
        """The interval's bids, which never change once asked for, and the agents that bid nonsense."""
        bids = self._saved_bids(interval)
        if bids is None:
            bids = self._equipment.bids(interval, agents)
            unsound = np.isin(bids.agent, bids.unsound_agents(rating_kw))
            bids = replace(bids, p_max_kw=np.where(unsound, np.nan, bids.p_max_kw))
        self._frozen = interval, bids
        return self._sound(bids, agents)

    def note(self, passes: list[Announce]) -> None:
        interval = passes[-1].interval
        self._flush()
        if not self._passes(interval):
            if self._frozen is None or self._frozen[0] != interval:
                raise OSError("the bids could not be read")
            self._journal.save("bids", interval, self._frozen[1].to_bytes())
        self._journal.save("passes", interval, msgspec.msgpack.encode(passes))

    def follow(self, record: Record, signed: SignedRecord, newest: bool, agents: Index, down: Index) -> None:
        """Work out a committed record's setpoints. Act on them if it is the newest, except those `down`."""
        self._save("record", record.interval, msgspec.msgpack.encode(signed))
        bids = self._saved_bids(record.interval)
        if bids is None and newest:
            bids = self._equipment.bids(record.interval, agents)
            if record.status == "fresh":
                bids = bids.select(np.isin(bids.agent, record.left_out))
        if bids is None:
            return
        self._last = setpoints = self._dispatch(bids, record)
        try:
            if newest:
                acting = ~np.isin(setpoints.agent, down)
                setpoints.acted_at[acting] = self._wall()
                self._equipment.act(setpoints.select(acting))
        finally:
            self._save("setpoints", record.interval, setpoints.to_bytes())

    def hold(self, interval: int, agents: Index) -> None:
        """No record came in time: the devices mark their last setpoint stale themselves."""
        bids, _ = self._sound(self._equipment.bids(interval, agents), agents)
        schedule = Schedule(interval, None, self._last.price if self._last else None)
        held = dispatch(bids, schedule, agents, self._last, self._limits, self._expire_after)
        self._equipment.act(replace(held, acted_at=np.full(len(held.agent), self._wall())))

    def records_from(self, first: int) -> list[SignedRecord]:
        unsaved = {interval: data for kind, interval, data in self._unsaved if kind == "record"}
        held = sorted(i for i in {*self._journal.intervals("record"), *unsaved} if i >= first)
        entries = (unsaved.get(i) or self._journal.load("record", i) for i in held[:_RECORDS_AT_ONCE])
        return [msgspec.msgpack.decode(entry, type=SignedRecord) for entry in entries if entry]

    def retry(self) -> None:
        """Try again to save what a full disk refused."""
        try:
            self._flush()
        except OSError as error:
            log.error("the journal can't be written; free some disk space: %s", error)

    @property
    def behind(self) -> bool:
        return bool(self._unsaved)

    def _dispatch(self, bids: Bids, record: Record) -> Setpoints:
        schedule = Schedule(record.interval, record.hash, record.price)
        joined = any(announce.pass_id == record.pass_id for announce in self._passes(record.interval))
        if joined and record.price_lo is not None and record.price_hi is not None:
            schedule = replace(schedule, prices=(record.price_lo, record.price_hi), fill=record.fill or 0.0)
        return dispatch(
            self._sound(bids)[0], schedule, record.left_out, self._last, self._limits, self._expire_after
        )

    def _sound(self, bids: Bids, agents: Index | None = None) -> tuple[Bids, Index]:
        unsound = bids.unsound_agents()
        if len(unsound):
            log.warning("%d agents bid nonsense and are left out, such as %d", len(unsound), unsound[0])
        keep = ~np.isin(bids.agent, unsound)
        if agents is not None:
            keep &= np.isin(bids.agent, agents)
        return bids if keep.all() else bids.select(keep), unsound

    def _saved_bids(self, interval: int) -> Bids | None:
        if self._frozen and self._frozen[0] == interval:
            return self._frozen[1]
        data = self._journal.load("bids", interval)
        return None if data is None else Bids.from_bytes(data)

    def _passes(self, interval: int) -> list[Announce]:
        data = self._journal.load("passes", interval)
        return [] if data is None else msgspec.msgpack.decode(data, type=list[Announce])

    def _record(self, interval: int) -> Record:
        entry = self._journal.load("record", interval) or b""
        return parse_record(msgspec.msgpack.decode(entry, type=SignedRecord).body)

    def _save(self, kind: Kind, interval: int, data: bytes) -> None:
        self._unsaved.append((kind, interval, data))
        self.retry()

    def _flush(self) -> None:
        while self._unsaved:
            self._journal.save(*self._unsaved[0])
            self._unsaved.popleft()
