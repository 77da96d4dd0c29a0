"""A host: it joins the passes that it may, and acts on the records that it can verify.

It refuses a pass that is not newer than the last one it saw, that has too few homes, or that asks again for
an exact total at a price already totalled. The journal keeps those refusals good across a restart. It acts
only on a record that a coordinator has signed, that extends its own chain, and that the leader says is the
ledger's newest. When no record comes in time, its devices mark themselves stale.
"""

import logging
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future
from functools import lru_cache, partial
from typing import Any

import numpy as np

from hushgrid.consensus.fleet import Fleet
from hushgrid.consensus.graph import draw_edges
from hushgrid.consensus.wiring import Wiring
from hushgrid.host.equipment import Equipment
from hushgrid.host.host_pass import HostPass
from hushgrid.host.journal import Journal
from hushgrid.host.keeper import Keeper
from hushgrid.host.market_clock import MarketClock
from hushgrid.ledger.signing import open_record
from hushgrid.market.units import Index
from hushgrid.wire import messages as m
from hushgrid.wire.timetable import Timetable
from hushgrid.wire.world import Membership, Peer, Rejected, World

log = logging.getLogger(__name__)

_IDLE_S = 0.5
_STALL_MEMORY_S = 10.0
_RECORD_SLACK_S = 2.0
_MAX_EARLY_FRAMES, _MAX_EARLY_FRAME_BYTES = 512, 1 << 19
_MAX_PASSES = 1000
_MAX_CHORES = 4096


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
        self._keeper = Keeper(journal, equipment, world.wall, membership.fleet.limits, expire_after)
        self._head, self._passes = self._keeper.recover()
        self._clock = MarketClock(world)
        self.current: HostPass | None = None
        self._exact_roll = b""
        self._dead_links: set[int] = set()
        self._down: Index = np.empty(0, np.int32)
        self._early: deque[tuple[int, m.Shares]] = deque(maxlen=_MAX_EARLY_FRAMES)
        self._chores: deque[tuple[Future[Any], Callable[[Any], None] | None]] = deque()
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
        return self._head.interval + 1 if self._head else 0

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
        if len(self._chores) > _MAX_CHORES:
            raise Rejected("disk_backlog")
        match peer.role, message:
            case "host", m.Shares() | m.Pulse():
                self._from_neighbour(peer.number, message)
            case "coordinator", m.Gone() | m.RollCall() | m.Recheck() | m.Ask() | m.Propose():
                if self.current and (self.current.leader, self.current.announce.pass_id) == (
                    peer,
                    message.pass_id,
                ):
                    self._from_leader(self.current, message)
            case "coordinator", m.Announce():
                self._join(peer, message)
            case "coordinator", m.Commit():
                self._follow(peer, message)
            case "coordinator", m.Summon():
                self._later(
                    partial(self._keeper.records_from, message.records_from), partial(self._hello, peer)
                )
            case "coordinator", m.Ping():
                self._world.send([peer], message)
            case "coordinator", m.NewDirectory():
                self._membership.adopt(message.signed)
                self._follow_directory()
            case _:
                raise Rejected("unexpected_message")

    def poll(self) -> float:
        now = self._world.now()
        # A stall about as long as the one remembered renews the memory.
        if 2 * (now - self._due_at) >= self._stall_s or now - self._stalled_at > _STALL_MEMORY_S:
            self._stall_s, self._stalled_at = max(0.0, now - self._due_at), now
        while self._chores and self._chores[0][0].done():
            future, then = self._chores.popleft()
            if error := future.exception():
                log.error("the equipment or the journal failed: %r", error)
            if then:
                then(None if error else future.result())
        self._follow_directory()
        self._hold_if_overdue()
        if self._keeper.behind and not self._chores and self._world.now() - self._retried_at >= _IDLE_S:
            self._retried_at = self._world.now()
            self._later(self._keeper.retry)
        due_s = min(_IDLE_S, self.current.poll()) if self.current else _IDLE_S
        self._due_at = self._world.now() + due_s
        return due_s

    def _follow_directory(self) -> None:
        fleet = self._membership.fleet
        if not self._fleets or fleet.version != self._fleets[-1].version:
            self._fleets.append(fleet)
            self._world.prepare(Peer("host", host) for host in self._wiring(fleet, ()).out.links)

    def _hello(self, leader: Peer, records: list[m.SignedRecord] | None) -> None:
        last = self._passes[-1] if self._passes else None
        hello = m.Hello(
            version=self._fleets[-1].version,
            next_interval=self.next_interval,
            head_hash=self._head.hash if self._head else None,
            records=records or [],
            pass_interval=last.interval if last else 0,
            pass_number=last.number if last else 0,
            gate_closed_at=last.gate_closed_at if last else 0.0,
            clock=self._world.wall(),
            exact_roll=self._exact_roll,
        )
        self._world.send([leader], hello)

    def _join(self, leader: Peer, announce: m.Announce) -> None:
        fleet = next((fleet for fleet in self._fleets if fleet.version == announce.version), None)
        if announce.version < self._fleets[-1].version:
            self._world.send([leader], m.NewDirectory(self._membership.signed))
        earlier = [other for other in self._passes if other.interval == announce.interval]
        reason = self._objection(announce, fleet, earlier) if fleet else "other_directory"
        if reason or not fleet:
            number = earlier[-1].number if earlier else 0
            self._world.send([leader], m.Refusal(announce.pass_id, reason or "", number))
            raise Rejected(reason)
        self._leave_pass()
        self._passes = [*earlier, announce]
        if not earlier:
            self._waiting_since, self._exact_roll = self._world.now(), b""
        wiring = self._wiring(fleet, tuple(announce.off_roster) if announce.standbys else ())
        frozen = self._later(partial(self._keeper.freeze, announce.interval, wiring.agents))
        noted = self._later(partial(self._keeper.note, self._passes))
        self.current = HostPass(self._world, leader, announce, fleet, wiring, frozen, noted, self._dead_links)
        self.lose(self._down)
        early = [(host, frame) for host, frame in self._early if frame.pass_id == announce.pass_id]
        self._early.clear()
        for host, frame in early:
            if host in wiring.into.links:
                self.current.from_neighbour(host, frame)

    def _objection(self, announce: m.Announce, fleet: Fleet, earlier: list[m.Announce]) -> str | None:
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
        if len(earlier) >= _MAX_PASSES:
            return "too_many_passes"
        if (
            fleet.host_homes.sum() - fleet.host_homes[np.unique(off_roster).astype(int)].sum()
            < fleet.min_homes
        ):
            return "too_few_homes"
        if announce.exact and any(other.exact and np.isin(probes, other.probes).any() for other in earlier):
            return "second_exact_total"
        return None

    def _from_neighbour(self, host: int, message: m.Shares | m.Pulse) -> None:
        self._dead_links.discard(host)
        if self.current and message.pass_id == self.current.announce.pass_id:
            self.current.from_neighbour(host, message)
        elif isinstance(message, m.Shares) and message.phase == "secret":
            new = all(message.pass_id != old.pass_id for old in self._passes)
            if new and len(message.edges) + len(message.totals) <= _MAX_EARLY_FRAME_BYTES:
                self._early.append((host, message))  # a neighbour may hear of a pass before we do

    def _from_leader(
        self, current: HostPass, message: m.Gone | m.RollCall | m.Recheck | m.Ask | m.Propose
    ) -> None:
        if isinstance(message, m.Gone) and self._number in message.hosts:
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
        try:
            for signed in commit.records:
                record = open_record(signed, self._membership)
                if record.interval < self.next_interval:
                    continue
                # With no chain of its own yet, a host starts from any record that is signed.
                if self._head and not record.follows(self._head):
                    raise Rejected("record_off_the_chain")
                newest = commit.newest and signed is commit.records[-1]
                self._later(partial(self._keeper.follow, record, signed, newest, self.agents, self._down))
                if newest and self.current:
                    self._clock.hear(record.committed_at)
                self._head, self._held_through, self._waiting_since = record, -1, self._world.now()
                self._leave_pass()
                self._early.clear()
        finally:
            self._later(lambda: None, partial(self._acted, leader, self.next_interval))

    def _acted(self, leader: Peer, next_interval: int, _: None) -> None:
        self._world.send([leader], m.Acted(next_interval, self._world.wall(), self._stall_s))

    def _hold_if_overdue(self) -> None:
        allowed_s = self._timetable.deadline_s + _RECORD_SLACK_S
        overdue = self._timetable.interval_at(self._clock.read() - allowed_s)
        if overdue is None:
            overdue = self.next_interval - 1 + int((self._world.now() - self._waiting_since) // allowed_s)
        if self._timetable.intervals is not None:
            overdue = min(overdue, self._timetable.intervals - 1)
        # Just after a start, give the leader a moment to bring us up to date.
        settled = self._world.now() - self._waiting_since > _RECORD_SLACK_S
        if settled and overdue >= self.next_interval and overdue != self._held_through:
            self._held_through = overdue
            log.warning("no record for interval %d: holding the last setpoints, marked stale", overdue)
            self._later(partial(self._keeper.hold, overdue, self.agents))

    def _later(self, work: Callable[[], Any], then: Callable[[Any], None] | None = None) -> Future[Any]:
        future = self._world.submit(work)
        self._chores.append((future, then))
        return future
