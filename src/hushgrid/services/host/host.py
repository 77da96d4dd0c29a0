"""A host: it joins the passes that it may, and acts on the records that it can verify.

It refuses a pass that is not newer than the last one it saw, that has too few homes, or that asks again for
an exact total at a price already totalled. The journal keeps those refusals good across a restart. It acts
only on a record that a coordinator has signed, that extends its own chain, and that the leader says is the
ledger's newest. It judges the record's age itself. When no record comes in time, its devices mark themselves
stale.
"""

import logging
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import suppress
from functools import lru_cache, partial
from typing import Any

import numpy as np

from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.graph import draw_edges
from hushgrid.fleet.names import Peer
from hushgrid.fleet.wiring import Wiring
from hushgrid.market.timetable import Timetable
from hushgrid.market.units import Index
from hushgrid.protocol import messages as m
from hushgrid.protocol.device.device_pass import HostPass
from hushgrid.protocol.device.early_frames import EarlyFrames
from hushgrid.protocol.device.market_clock import MarketClock
from hushgrid.protocol.device.neighbours import LinkHistory
from hushgrid.protocol.record import Record, parse_record
from hushgrid.protocol.signing import open_record
from hushgrid.protocol.world import Membership, World
from hushgrid.services.host.equipment import Equipment
from hushgrid.services.host.journal import Journal
from hushgrid.services.host.store import Arrival, Store
from hushgrid.system.errors import Rejected

log = logging.getLogger(__name__)

_IDLE_S = 0.5
_STALL_MEMORY_S = 10.0
_RECORD_SLACK_S = 2.0
_MAX_JOBS = 4096


class Host:
    def __init__(
        self,
        world: World,
        number: int,
        membership: Membership,
        timetable: Timetable,
        journal: Journal,
        equipment: Equipment,
        expire_after: int = 12,
    ) -> None:
        self._world, self._number, self._membership, self._timetable = world, number, membership, timetable
        self._store = Store(journal, equipment, world, membership, expire_after)
        self._life = self._new_life()
        signed, self._passes = self._store.recover()
        self._head: tuple[Record, m.SignedRecord] | None = None
        self._take_head(signed)
        self._clock = MarketClock(world)
        self._last_commit: m.Commit | None = None
        self.current: HostPass | None = None
        self._exact_roll = b""
        self._links = LinkHistory()
        self._down: Index = np.empty(0, np.int32)
        self._early = EarlyFrames()
        self._jobs: deque[tuple[Future[Any], Callable[[Any], None] | None]] = deque()
        self._held_through, self._waiting_since = -1, world.now()
        self._retried_at = self._due_at = world.now()
        self._stall_s = self._stalled_at = 0.0
        self._fleets: deque[Fleet] = deque(maxlen=2)
        self._wiring = lru_cache(maxsize=3)(
            lambda fleet, absent: Wiring(fleet, draw_edges(fleet, absent), number)
        )
        self._follow_directory()

    @property
    def next_interval(self) -> int:
        return self._head[0].interval + 1 if self._head else 0

    @property
    def agents(self) -> Index:
        return self._fleets[-1].agents_of(self._number)

    def lose(self, agents: Index) -> None:
        """These agents have crashed. Nobody is told, and they do nothing until `regain`."""
        self._down = np.union1d(self._down, agents)
        if self.current:
            self.current.alive &= ~np.isin(self.current.wiring.agents, agents)

    def regain(self) -> None:
        self._down = self._down[:0]

    def connected(self, peer: Peer) -> None:
        """A leader will summon us."""

    def disconnected(self, peer: Peer) -> None:
        if self.current and self.current.leader == peer:
            self._leave_pass()

    def receive(self, peer: Peer, message: m.Message) -> None:
        self._due_at = min(self._due_at, self._world.now())
        if len(self._jobs) > _MAX_JOBS:
            raise Rejected("disk_backlog")
        match peer.role, message:
            case "host", m.Shares() | m.Heartbeat():
                self._from_neighbour(peer.number, message)
            case "coordinator", m.Announce():
                self._join(peer, message)
            case "coordinator", m.InPass():
                self._from_leader(peer, message)
            case "coordinator", m.Commit():
                self._follow(peer, message)
            case "coordinator", m.Summon():
                records = partial(self._store.records_from, message.records_from)
                self._later(records, partial(self._hello, peer, message.nonce))
            case "coordinator", m.Ping():
                self._world.send([peer], message)
            case "coordinator", m.NewDirectory():
                self._membership.adopt(message.signed)
                self._follow_directory()
                self._acknowledge(peer)
            case _:
                raise Rejected("unexpected_message")

    def poll(self) -> float:
        now = self._world.now()
        # A stall about as long as the one remembered renews the memory.
        if 2 * (now - self._due_at) >= self._stall_s or now - self._stalled_at > _STALL_MEMORY_S:
            self._stall_s, self._stalled_at = max(0.0, now - self._due_at), now
        while self._jobs and self._jobs[0][0].done():
            future, then = self._jobs.popleft()
            if error := future.exception():
                log.error("the equipment or the journal failed: %r", error)
            if then:
                then(None if error else future.result())
        self._follow_directory()
        self._hold_if_overdue()
        if self._store.behind and not self._jobs and self._world.now() - self._retried_at >= _IDLE_S:
            self._retried_at = self._world.now()
            self._later(self._store.retry)
        due_s = min(_IDLE_S, self.current.poll()) if self.current else _IDLE_S
        self._due_at = self._world.now() + due_s
        return due_s

    def _follow_directory(self) -> None:
        fleet = self._membership.fleet
        if not self._fleets or fleet.version != self._fleets[-1].version:
            self._fleets.append(fleet)
            self._check_head()
            self._world.prepare(Peer("host", host) for host in self._wiring(fleet, ()).out.links)

    def _check_head(self) -> None:
        """A new directory may have revoked the key that signed the newest records."""
        try:
            if self._head:
                open_record(self._head[1], self._membership)
        except Rejected:
            self._head, self._life = None, self._new_life()
            self._later(lambda: self._store.recover()[0], self._take_head)

    def _take_head(self, signed: m.SignedRecord | None) -> None:
        self._head = (parse_record(signed.body), signed) if signed else None

    def _new_life(self) -> int:
        return int.from_bytes(self._world.entropy(8)) >> 1

    def _standing(self, next_interval: int, followed: Index) -> m.Acted:
        return m.Acted(
            life=self._life,
            uptime_s=self._world.now(),
            clock=self._world.wall(),
            version=self._fleets[-1].version,
            next_interval=next_interval,
            idle=self.agents[~np.isin(self.agents, followed)].tobytes(),
            stall_s=self._stall_s,
            damaged=self._store.damaged,
        )

    def _acknowledge(self, leader: Peer) -> None:
        """Say where this host stands, once the worker has done all that it has been given so far."""
        next_interval = self.next_interval

        def send(followed: Index) -> None:
            self._world.send([leader], self._standing(min(next_interval, self.next_interval), followed))

        self._later(lambda: self._store.followed, send)

    def _hello(self, leader: Peer, nonce: int, records: list[m.SignedRecord] | None) -> None:
        last = self._passes[-1] if self._passes else None
        hello = m.Hello(
            nonce=nonce,
            standing=self._standing(self.next_interval, self._store.followed),
            head_hash=self._head[0].hash if self._head else None,
            records=records or [],
            pass_interval=last.interval if last else 0,
            pass_number=last.number if last else 0,
            gate_closed_at=last.gate_closed_at if last else 0.0,
            exact_roll=self._exact_roll,
        )
        self._world.send([leader], hello)

    def _join(self, leader: Peer, announce: m.Announce) -> None:
        if self._current_pass(leader, announce.pass_id):
            raise Rejected("replayed_announcement")  # only a duplicate, so the leader need not be told
        fleet = next((fleet for fleet in self._fleets if fleet.version == announce.version), None)
        if announce.version < self._fleets[-1].version:
            self._world.send([leader], m.NewDirectory(self._membership.signed))
        earlier = [other for other in self._passes if other.interval == announce.interval]
        reason = self._objection(announce, fleet, earlier) if fleet else "other_directory"
        if reason:
            number = earlier[-1].number if earlier else 0
            self._world.send([leader], m.Refusal(announce.pass_id, reason, number))
            raise Rejected(reason)
        assert fleet
        self._leave_pass()
        self._passes = [*earlier, announce]
        if not earlier:
            self._waiting_since, self._exact_roll = self._world.now(), b""
        wiring = self._wiring(fleet, tuple(announce.off_roster) if announce.backups else ())
        frozen = self._later(partial(self._store.freeze, announce.interval, wiring.agents))
        noted = self._later(partial(self._store.note, self._passes))
        self.current = HostPass(self._world, leader, announce, fleet, wiring, frozen, noted, self._links)
        self.lose(self._down)
        for host, frame in self._early.take(announce.pass_id):
            if host in wiring.into.links:
                with suppress(Rejected, m.Malformed):  # as good as lost
                    self.current.from_neighbour(host, frame)

    def _current_pass(self, leader: Peer, pass_id: int) -> HostPass | None:
        current = self.current
        return (
            current if current and (current.leader, current.announce.pass_id) == (leader, pass_id) else None
        )

    def _objection(
        self, announce: m.Announce, fleet: Fleet, earlier: list[m.Announce]
    ) -> m.RefusalReason | None:
        probes, off_roster = np.array(announce.probes), announce.off_roster
        if announce.interval < self.next_interval or (earlier and announce.number <= earlier[-1].number):
            return "replayed_announcement"
        if announce.interval > self.next_interval:
            return "not_caught_up"
        if (
            (np.diff(probes) <= 0).any()
            or max(off_roster, default=0) >= fleet.hosts
            or self._number in off_roster
        ):
            return "impossible_announcement"
        if announce.number > m.MAX_PASSES:
            return "too_many_passes"
        if (
            fleet.host_homes.sum() - fleet.host_homes[np.unique(off_roster).astype(int)].sum()
            < fleet.fewest_homes
        ):
            return "too_few_homes"
        if announce.exact and any(other.exact and np.isin(probes, other.probes).any() for other in earlier):
            return "second_exact_total"
        return None

    def _from_neighbour(self, host: int, message: m.Shares | m.Heartbeat) -> None:
        self._links.dead.discard(host)
        if self.current and message.pass_id == self.current.announce.pass_id:
            self.current.from_neighbour(host, message)
        elif (
            isinstance(message, m.Shares) and message.phase == "secret" and not self._joined(message.pass_id)
        ):
            self._early.keep(host, message)

    def _joined(self, pass_id: int) -> bool:
        return any(announce.pass_id == pass_id for announce in self._passes)

    def _from_leader(self, leader: Peer, message: m.InPass) -> None:
        current = self._current_pass(leader, message.pass_id)
        if current is None:
            if isinstance(message, m.Poll):
                left = m.Refusal(message.pass_id, "left_the_pass", 0)
                missing = m.Progress(message.pass_id, message.turn, "missing")
                self._world.send([leader], left if self._joined(message.pass_id) else missing)
        elif isinstance(message, m.Gone) and self._number in message.hosts:
            self._leave_pass()
        else:
            current.from_leader(message)
            if isinstance(message, m.RollCall) and current.announce.exact:
                self._exact_roll = bytes(message.present)

    def _leave_pass(self) -> None:
        if self.current:
            self.current.close()
        self.current = None

    def _follow(self, leader: Peer, commit: m.Commit) -> None:
        if commit == self._last_commit:
            return  # the second copy
        self._last_commit = commit
        try:
            if commit.life != self._life:
                raise Rejected("commit_to_an_earlier_life")
            for signed in commit.records:
                record = open_record(signed, self._membership)
                if record.interval < self.next_interval:
                    continue
                # With no chain of its own yet, a host starts from any record that is signed.
                if self._head and not record.follows(self._head[0]):
                    raise Rejected("record_off_the_chain")
                self._clock.hear(commit)
                arrival = self._arrival(record, signed, commit.newest and signed is commit.records[-1])
                self._later(partial(self._store.follow, arrival, self.agents, self._down))
                self._head = record, signed
                self._held_through, self._waiting_since = -1, self._world.now()
                self._leave_pass()
        finally:
            self._acknowledge(leader)

    def _arrival(self, record: Record, signed: m.SignedRecord, newest: bool) -> Arrival:
        gate_at = self._timetable.gate_at(record.interval)
        age_s = self._clock.latest() - (record.gate_closed_at if gate_at is None else gate_at)
        fresh_until = self._world.now() + self._timetable.fresh_for_s - age_s
        superseded = gate_at is not None and self._overdue() > record.interval
        return Arrival(record, signed, newest, fresh_until, superseded)

    def _overdue(self) -> int:
        """The newest interval whose record should have come by now."""
        allowed_s = self._timetable.deadline_s + _RECORD_SLACK_S
        overdue = self._timetable.interval_at(self._clock.read() - allowed_s)
        if overdue is None:
            overdue = self.next_interval - 1 + int((self._world.now() - self._waiting_since) // allowed_s)
        if self._timetable.intervals is not None:
            overdue = min(overdue, self._timetable.intervals - 1)
        return overdue

    def _hold_if_overdue(self) -> None:
        overdue = self._overdue()
        # Just after a start, give the leader a moment to bring us up to date.
        settled = self._world.now() - self._waiting_since > _RECORD_SLACK_S
        if settled and overdue >= self.next_interval and overdue != self._held_through:
            self._held_through = overdue
            log.warning("no record for interval %d: holding the last setpoints, marked stale", overdue)
            self._later(partial(self._store.hold, overdue, self.agents))

    def _later(self, work: Callable[[], Any], then: Callable[[Any], None] | None = None) -> Future[Any]:
        future = self._world.submit(work)
        self._jobs.append((future, then))
        return future
