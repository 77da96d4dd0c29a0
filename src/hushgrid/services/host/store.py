"""Carries out a device's jobs: it freezes bids, keeps the journal and moves the equipment.

After construction every method runs on the worker thread, in the order submitted. The rules:
- Bids and the note of a pass are on disk before the host answers that pass's roll call.
- A device follows a record only if the journal shows that its saved bid went into the record's pass.
  A participant that can't show it gets no setpoint: any would contradict the record.
- An agent that was retired before that pass gets none either, although its bid may have been frozen.
- One that is enrolled after the gate has its bid frozen with the first pass that it is in.
- The record is saved before the equipment moves, so a restart never falls back to an older setpoint.
- A record's age is judged at the last moment. One that is too old is never fresh: its devices hold.
- Devices also hold if the record is not countersigned, or contradicts itself or the ladder that they bid on.
- A full disk keeps a host out of new passes, but not from acting on one it was part of.
- An entry that is damaged is set aside, and the host carries on as if it had never been saved.
"""

import logging
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import partial
from typing import NamedTuple, TypeVar

import msgspec
import numpy as np

from hushgrid.market.bids import Bids
from hushgrid.market.dispatch import Schedule, dispatch, row_setpoints_kw
from hushgrid.market.own_prices import OwnPrices
from hushgrid.market.setpoints import Setpoints
from hushgrid.market.units import Index
from hushgrid.protocol.device.jobs import Account, FollowRecord, FrozenBids, Recovered
from hushgrid.protocol.device.record_check import contradiction
from hushgrid.protocol.messages import Announce, Contradiction, Propose, SignedRecord
from hushgrid.protocol.record import Record
from hushgrid.protocol.signing import is_countersigned, open_record
from hushgrid.protocol.step import Senses
from hushgrid.protocol.world import Membership
from hushgrid.services.host.equipment import Equipment
from hushgrid.services.host.journal import Journal, Kind
from hushgrid.services.host.journal_entry import Damaged
from hushgrid.system.errors import Rejected

log = logging.getLogger(__name__)

T = TypeVar("T")

_MAX_UNSAVED = 64
_RECORDS_AT_ONCE = 64
_REPORT_DAMAGE_FOR_S = 86_400.0
_NOBODY: Index = np.empty(0, np.int32)


@dataclass(frozen=True, eq=False)
class Frozen:
    """An interval's bids, as they stood at gate closure."""

    interval: int
    whole: Bids
    sound: Bids
    unsound: Index
    """Agents that bid nonsense, and take no part."""
    enrolled_below: int
    """Agents from this number on were enrolled after the bids were read."""

    @classmethod
    def of(cls, interval: int, bids: Bids, enrolled_below: int) -> "Frozen":
        unsound = bids.unsound_agents()
        if not len(unsound):
            return cls(interval, bids, bids, unsound, enrolled_below)
        log.warning("%d agents have no sound bid and are left out, such as %d", len(unsound), unsound[0])
        return cls(interval, bids, bids.select(~np.isin(bids.agent, unsound)), unsound, enrolled_below)

    @classmethod
    def from_bytes(cls, interval: int, data: bytes) -> "Frozen":
        enrolled_below, bids = msgspec.msgpack.decode(data, type=tuple[int, bytes])
        return cls.of(interval, Bids.from_bytes(bids), enrolled_below)

    def to_bytes(self) -> bytes:
        return msgspec.msgpack.encode([self.enrolled_below, self.whole.to_bytes()])


class NotedPass(NamedTuple):
    announce: Announce
    retired: list[int]
    """Agents whose bids are frozen, but which are no longer in this pass's directory."""
    enrolled_below: int
    """Later ones were not yet in it."""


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
    ) -> None:
        self._journal = journal
        self._equipment = equipment
        self._senses = senses
        self._membership = membership
        self._limits = membership.fleet.limits
        self._expire_after = expire_after
        self._frozen: Frozen | None = None
        self._on_disk: Frozen | None = None
        self._unsaved: deque[tuple[Kind, int, bytes]] = deque(maxlen=_MAX_UNSAVED)
        self._set_aside_at: list[float] = []
        self._last: Setpoints | None = None
        """What the devices hold."""
        self._unfinished: Setpoints | None = None
        """Of a record that was saved just before a crash. It may or may not have been acted on."""
        self._followed: Index = _NOBODY
        """The agents that moved to a fresh setpoint on the newest record."""
        self._contradiction: Contradiction | None = None
        """Why none did, if the record is at fault."""

    @property
    def behind(self) -> bool:
        return bool(self._unsaved)

    def account(self, records_from: int | None) -> Account:
        records = [] if records_from is None else self._records_from(records_from)
        damaged = sum(at > self._senses.now() - _REPORT_DAMAGE_FOR_S for at in self._set_aside_at)
        return Account(self._followed, self._contradiction, damaged, records)

    def recover(self) -> Recovered:
        self._last = self._unfinished = None
        head = self._newest_record()
        saved = sorted({*self._journal.intervals("record"), *self._journal.intervals("setpoints")})
        for interval in saved[-self._expire_after - 1 :]:
            record = self._saved_record(interval)
            if (data := self._load("setpoints", interval)) is not None:
                self._remember(record, Setpoints.from_bytes(data))
            else:
                self._remember(record, None)
        if head and (self._last is None or self._last.interval < head[0].interval):
            record = head[0]
            if frozen := self._saved_bids(record.interval):
                self._unfinished = self._dispatch(frozen.sound, record, in_time=True)
                self._remember(record, self._unfinished)
                head = self._newest_record(before=record.interval)  # so that it is sent again
        self._followed = _NOBODY
        self._contradiction = self._fault_in(head[0]) if head else None
        if head and self._last and self._last.hash == head[0].hash:
            self._followed = self._last.agent[(self._last.stale_for == 0) & ~np.isnan(self._last.acted_at)]
        newest = self._journal.intervals("passes")[-1:]
        passes = [noted.announce for interval in newest for noted in self._passes(interval)]
        return Recovered(head[1] if head else None, passes)

    def close_gate(self, interval: int, agents: Index) -> None:
        self.freeze(interval, agents)
        self._save_bids(interval)

    def freeze(self, interval: int, agents: Index, only_if_saved: bool = False) -> FrozenBids | None:
        frozen = self._saved_bids(interval)
        if frozen is None:
            if only_if_saved:
                return None
            if self._passes(interval):
                raise OSError("the bids that went into an earlier pass are lost")
            frozen = self._read_bids(interval, agents)
        elif len(newcomers := agents[agents >= frozen.enrolled_below]):
            bids = frozen.whole.joined(self._read_bids(interval, newcomers).whole)
            frozen = Frozen.of(interval, bids, _past(agents))
        self._frozen = frozen
        enrolled = np.isin(frozen.sound.agent, agents)
        return FrozenBids(frozen.sound if enrolled.all() else frozen.sound.select(enrolled), frozen.unsound)

    def note(self, announce: Announce, agents: Index) -> None:
        interval = announce.interval
        if self._saved_bids(interval) is None:
            return  # so the host refuses this pass
        bidders = self._save_bids(interval).whole.agent
        earlier = self._passes(interval)
        if any(noted.announce.token != announce.token for noted in earlier):
            raise OSError("these bids have gone into a pass under another token")
        retired = np.unique(bidders[~np.isin(bidders, agents)]).tolist()
        self._journal.save(
            "passes",
            interval,
            msgspec.msgpack.encode([*earlier, NotedPass(announce, retired, _past(agents))]),
        )

    def quote(self, interval: int, propose: Propose, generators: Index) -> dict[int, float]:
        frozen = self._saved_bids(interval)
        if frozen is None or self._joined(interval, propose.pass_id) is None:
            return {}
        bids = frozen.sound.select(np.isin(frozen.sound.agent, generators))
        rows_kw = row_setpoints_kw(bids, propose.price_lo, propose.price_hi, propose.fill, self._limits)
        setpoints_kw = np.bincount(np.searchsorted(generators, bids.agent), rows_kw, len(generators))
        return dict(zip(generators.tolist(), map(float, setpoints_kw), strict=True))

    def follow(self, job: FollowRecord) -> None:
        record, entry = job.record, msgspec.msgpack.encode(job.signed)
        self._followed = _NOBODY
        self._contradiction = self._fault_in(record)
        if self._contradiction:
            log.error(
                "the record of interval %d is refused (%s): holding", record.interval, self._contradiction
            )
        if self._dealt_with(record):
            self._save("record", record.interval, entry)
        elif self._senses.now() <= job.fresh_until:
            self._save("record", record.interval, entry)
            self._apply(job)
        else:  # a record saved without its setpoints would be taken for one that may have been acted on
            try:
                self._apply(job)
            finally:
                self._save("record", record.interval, entry)

    def hold(self, interval: int, agents: Index) -> None:
        bids = self._limits_of(self._bids_now(interval, agents))
        schedule = Schedule(interval, None, self._last.price if self._last else None)
        held = dispatch(bids, schedule, agents, self._last, self._limits, self._expire_after)
        self._equipment.act(replace(held, acted_at=np.full(len(held.agent), self._senses.wall())))

    def save_prices(self, prices: OwnPrices) -> None:
        self._save("prices", prices.interval, prices.to_bytes())

    def _records_from(self, first: int) -> list[SignedRecord]:
        unsaved = {interval: data for kind, interval, data in self._unsaved if kind == "record"}
        held = sorted(i for i in {*self._journal.intervals("record"), *unsaved} if i >= first)
        entries = (unsaved.get(i) or self._load("record", i) for i in held[:_RECORDS_AT_ONCE])
        return [msgspec.msgpack.decode(entry, type=SignedRecord) for entry in entries if entry]

    def retry(self) -> None:
        """Try again to save what a full disk refused."""
        try:
            self._flush()
        except OSError as error:
            log.error("the journal can't be written; free some disk space: %s", error)

    def _save_bids(self, interval: int) -> Frozen:
        self._flush()
        if self._frozen is None or self._frozen.interval != interval:
            raise OSError("the bids could not be read")
        if self._on_disk is not self._frozen:
            self._journal.save("bids", interval, self._frozen.to_bytes())
            self._on_disk = self._frozen
        return self._frozen

    def _dealt_with(self, record: Record) -> bool:
        """Whether only the record itself was lost, and the devices have its setpoints or later ones."""
        last = self._last
        if last is None or (self._unfinished and self._unfinished.hash == record.hash):
            return False
        return record.interval < last.interval or record.hash == last.hash

    def _apply(self, job: FollowRecord) -> None:
        record = job.record
        frozen = self._saved_bids(record.interval)
        if frozen is None and not job.newest:
            return self._remember(record, None)
        bids = self._limits_of(frozen or self._bids_now(record.interval, job.agents))
        unfinished = self._unfinished is not None and self._unfinished.hash == record.hash
        setpoints = self._dispatch(bids, record, in_time=True)
        acted_at = self._senses.wall()
        late = record.status == "fresh" and self._senses.now() > job.fresh_until
        if late and not unfinished:
            log.warning("the record of interval %d came too late: holding, marked stale", record.interval)
            setpoints = self._dispatch(bids, record, in_time=False)
        try:
            if job.newest and not job.superseded and not (late and unfinished):
                acting = ~np.isin(setpoints.agent, job.down)
                moved = replace(setpoints, acted_at=np.where(acting, acted_at, np.nan))
                self._equipment.act(moved.select(acting))
                setpoints = moved
                if not late and not self._contradiction and self._joined(record.interval, record.pass_id):
                    self._followed = job.agents[~np.isin(job.agents, job.down)]
        finally:
            self._remember(record, setpoints)
            self._unfinished = None
            self._save("setpoints", record.interval, setpoints.to_bytes())

    def _remember(self, record: Record | None, setpoints: Setpoints | None) -> None:
        """A participant may have acted on a fresh record, so it must never go back to what it held before."""
        if record and self._is_fresh(record) and self._last:
            self._last = self._last.select(np.isin(self._last.agent, record.left_out))
        if setpoints:
            self._last = setpoints.remembering(self._last)

    def _dispatch(self, bids: Bids, record: Record, in_time: bool) -> Setpoints:
        schedule = Schedule(record.interval, record.hash, record.price)
        if fault := self._fault_in(record):
            schedule = replace(schedule, price=self._last.price if self._last else None)
        if self._is_fresh(record):
            joined = self._joined(record.interval, record.pass_id)
            if joined is None:
                bids = bids.select(np.isin(bids.agent, record.left_out))
            elif joined.retired or _past(bids.agent) > joined.enrolled_below:
                bids = bids.select(
                    ~np.isin(bids.agent, joined.retired) & (bids.agent < joined.enrolled_below)
                )
            if joined and in_time and not fault:
                assert record.price_lo is not None and record.price_hi is not None
                schedule = replace(
                    schedule, prices=(record.price_lo, record.price_hi), fill=record.fill or 0.0
                )
        return dispatch(bids, schedule, record.left_out, self._last, self._limits, self._expire_after)

    def _is_fresh(self, record: Record) -> bool:
        return record.status == "fresh" and is_countersigned(record, self._membership)

    def _fault_in(self, record: Record) -> Contradiction | None:
        """A record from before there was an auditor is at fault only if it claims a pass of this release."""
        if record.status != "fresh":
            return None
        joined = self._joined(record.interval, record.pass_id)
        if joined and (fault := contradiction(record, joined.announce, self._limits)):
            return fault
        excused = self._is_fresh(record) or not (joined or record.takes_a_countersignature)
        return None if excused else "not_countersigned"

    def _joined(self, interval: int, pass_id: int | None) -> NotedPass | None:
        """That pass, if the journal holds it and the bids that went into it."""
        noted = (noted for noted in self._passes(interval) if noted.announce.pass_id == pass_id)
        return next(noted, None) if self._saved_bids(interval) else None

    def _limits_of(self, frozen: Frozen) -> Bids:
        """The sound bids. A device with no sound bid has no known limits, but is still told what to hold."""
        if self._last is None or not len(frozen.unsound):
            return frozen.sound
        held = self._last.select(np.isin(self._last.agent, frozen.unsound))
        return frozen.sound.joined(Bids.unlimited(held.names, held.agent, held.device))

    def _bids_now(self, interval: int, agents: Index) -> Frozen:
        """For holding, which must go on even if the equipment can't say what its limits are."""
        try:
            return self._read_bids(interval, agents)
        except OSError as error:
            log.error("the bids can't be read, so setpoints are held without limits: %s", error)
            return Frozen(interval, Bids.from_rows([]), Bids.from_rows([]), agents, _past(agents))

    def _read_bids(self, interval: int, agents: Index) -> Frozen:
        """A bid beyond its rating is made nonsense, so that it stays refused if the rating changes."""
        bids = self._equipment.bids(interval, agents)
        if (rating_kw := self._membership.fleet.rating_kw) is not None:
            refused = np.isin(bids.agent, bids.unsound_agents(rating_kw))
            bids = replace(bids, p_max_kw=np.where(refused, np.nan, bids.p_max_kw))
        return Frozen.of(interval, bids, _past(agents))

    def _saved_bids(self, interval: int) -> Frozen | None:
        if self._frozen and self._frozen.interval == interval:
            return self._frozen
        return self._parsed("bids", interval, partial(Frozen.from_bytes, interval))

    def _passes(self, interval: int) -> list[NotedPass]:
        return self._parsed("passes", interval, partial(msgspec.msgpack.decode, type=list[NotedPass])) or []

    def _parsed(self, kind: Kind, interval: int, parse: Callable[[bytes], T]) -> T | None:
        data = self._load(kind, interval)
        try:
            return None if data is None else parse(data)
        except msgspec.DecodeError:
            self._set_aside(kind, interval, f"{kind}/{interval} is from another release")
            return None

    def _newest_record(self, before: float = np.inf) -> tuple[Record, SignedRecord] | None:
        older = (interval for interval in reversed(self._journal.intervals("record")) if interval < before)
        return next(filter(None, map(self._genuine_record, older)), None)

    def _saved_record(self, interval: int) -> Record | None:
        genuine = self._genuine_record(interval)
        return genuine[0] if genuine else None

    def _genuine_record(self, interval: int) -> tuple[Record, SignedRecord] | None:
        """If it is signed by a key which the directory vouches for."""
        entry = self._load("record", interval)
        if entry is None:
            return None
        try:
            signed = msgspec.msgpack.decode(entry, type=SignedRecord)
            return open_record(signed, self._membership), signed
        except (Rejected, msgspec.DecodeError) as error:
            self._set_aside("record", interval, f"record/{interval} is not genuine ({error})")
            return None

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
        self._unsaved.append((kind, interval, data))
        self.retry()

    def _flush(self) -> None:
        while self._unsaved:
            self._journal.save(*self._unsaved[0])
            self._unsaved.popleft()
