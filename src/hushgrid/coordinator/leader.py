"""One spell as leader: recover, then close each gate, clear, commit and deliver, in order.

- A record goes into the ledger first. Only then is it signed and sent.
- Hosts hold signed records, so a ledger that has lost some is healed from them before anything is added.
  If the gap is more than they can fill, the leader refuses to serve, and says so.
- Every interval gets a record. One whose deadline has passed, for whatever reason, gets a stale one.
- It is polled after every message, so no wait looks at all the hosts each time.
"""

import logging
from collections.abc import Callable, Collection
from functools import lru_cache, partial
from typing import Literal, TypeVar

import numpy as np
from msgspec.structs import replace

from hushgrid.consensus.fleet import Fleet
from hushgrid.consensus.wiring import Graph
from hushgrid.coordinator.clearing import Clearing, Gate, Verdict
from hushgrid.coordinator.coordinator_pass import CoordinatorPass, Steps
from hushgrid.coordinator.delivery import Delivery
from hushgrid.coordinator.tuning import Tuning
from hushgrid.coordinator.watch import Patience
from hushgrid.ledger.record import Record, pack_agents
from hushgrid.ledger.signing import open_record
from hushgrid.ledger.store import Conflict, Ledger, Unavailable
from hushgrid.wire import messages as m
from hushgrid.wire.timetable import Timetable
from hushgrid.wire.world import Membership, Peer, Rejected, World

log = logging.getLogger(__name__)

T = TypeVar("T")
Phase = Literal["recovering", "waiting", "clearing", "committing", "delivering"]

_RETRY_S = 0.2
_REDIAL_S = 10.0  # after a power loss, hosts take up to this long to notice that their link is dead
_PAUSE_S = 3.0
_SUMMON_EVERY_S = 3.0
_SUMMON_EVERY_S_A_HOST = 1e-3
_TIMES_KEPT = 288
_CLOCK_VOTE_S_A_HOST = 1e-4  # between two votes
_SILENCE_S_A_HOST = 1e-3  # at least: hosts pulse ten times in `silence_s`, and one thread hears them all


class StartOver(Exception):
    """What this leader knows of the ledger can no longer be trusted."""


class Leader:
    def __init__(
        self,
        world: World,
        number: int,
        membership: Membership,
        timetable: Timetable,
        ledger: Ledger,
        tuning: Tuning,
        graphs: Callable[[Fleet, tuple[int, ...]], Graph],
        connected: set[int],
        listening_since: float,
        clear: Callable[[Clearing, float], Steps[Verdict]],
    ) -> None:
        self._clear = clear
        self._world, self._membership, self._timetable = world, membership, timetable
        self._ledger, self._tuning, self._graphs, self._connected = ledger, tuning, graphs, connected
        self.delivery = Delivery(world, number, membership, ledger)
        self.clearing: Clearing | None = None
        self.head: Record | None = None
        self.phase: Phase = "recovering"
        self.problem: str | None = None
        self.slow: set[int] = set()
        self.clearing_s: dict[int, float] = {}
        self.wake_at = np.inf
        self._awake_since = self._polled_at = self._tended_at = world.now()
        self._redialled_at = listening_since + _REDIAL_S
        self._summoned_at: float | None = None
        self._left_at: dict[int, float] = {}
        self._newest_begun = -1
        self._lost_records: dict[int, Record] = {}
        self.steps = self._lead()

    @property
    def next_interval(self) -> int:
        return self.head.interval + 1 if self.head else 0

    @property
    def current_pass(self) -> CoordinatorPass | None:
        return self.clearing.current if self.clearing else None

    def summon(self, hosts: list[int]) -> None:
        if self._summoned_at is not None:
            self._world.send([Peer("host", host) for host in hosts], m.Summon(self.next_interval))

    def hello(self, host: int, hello: m.Hello) -> None:
        records = [open_record(signed, self._membership) for signed in hello.records]
        self._lost_records |= {r.interval: r for r in records if r.interval >= self.next_interval}
        if self.head and hello.next_interval == self.next_interval and hello.head_hash != self.head.hash:
            self.delivery.forked.add(host)
            raise Rejected("other_chain")
        self.delivery.greet(host, hello, self.next_interval)
        if hello.pass_number:
            self._newest_begun = max(self._newest_begun, hello.pass_interval)

    def left(self, host: int) -> None:
        self.delivery.hosts.pop(host, None)
        self.delivery.forked.discard(host)
        self.slow.discard(host)
        self._left_at[host] = self._world.now()
        if self.current_pass:
            self.current_pass.lose(host)

    def tend(self) -> None:
        """Keep hosts up to date, whatever else is going on."""
        if self._world.now() - self._polled_at > _PAUSE_S:  # no host could dial us meanwhile
            self._awake_since = self._world.now()
        self._polled_at = self._world.now()
        if self.phase == "recovering" or self._world.now() - self._tended_at < _RETRY_S / 4:
            return
        self._tended_at = self._world.now()
        if self.phase != "committing" and max(self._lost_records, default=-1) >= self.next_interval:
            raise StartOver
        self.delivery.spread_directory()
        self.delivery.catch_up(self.next_interval)

    def _lead(self) -> Steps[None]:
        yield from self._recover()
        while True:
            self.phase = "waiting"
            gate = yield from self._close_gate()
            fleet = self._membership.fleet
            self.phase = "clearing"
            self.delivery.spread_directory()
            began_at = self._world.now() - max(0.0, self.delivery.clock()[0] - gate.closed_at)
            silence_s = max(self._tuning.silence_s, _SILENCE_S_A_HOST * len(_carrying(fleet)))
            self.clearing = clearing = Clearing(
                self._world,
                fleet,
                self._graphs,
                partial(self.delivery.ready, gate.interval, fleet.version),
                replace(self._tuning, silence_s=silence_s),
                gate,
            )
            verdict = yield from self._by_deadline(clearing, began_at + self._timetable.deadline_s)
            lost = clearing.dropped | (clearing.current.gone if clearing.current else set())
            self.slow = {host for host in lost if self._left_at.get(host, -np.inf) < began_at}
            self.clearing = None
            yield from self._commit(self._record(gate, fleet, clearing, verdict), began_at)

    def _recover(self) -> Steps[None]:
        self.head = yield from self._with_ledger(self._ledger.head)
        self._summon_all()
        while True:
            while not self._heard_enough():
                yield
            if max(self._lost_records, default=-1) < self.next_interval:
                self.problem = None
                return
            lost = self._lost_records.get(self.next_interval)
            if lost and lost.follows(self.head):
                log.warning("the ledger had lost interval %d; restoring it from a host", lost.interval)
                yield from self._append(lost)
                if self.next_interval not in self._lost_records:
                    self._summon_all()
                continue
            self.problem = (
                f"hosts hold newer records than the ledger, but not {self.next_interval}; restore a backup"
            )
            if self._world.now() - (self._summoned_at or 0) > _SUMMON_EVERY_S:
                log.error(self.problem)
                self.head = yield from self._with_ledger(self._ledger.head)
                self._summon_all()
            yield

    def _summon_all(self) -> None:
        self._summoned_at = self.delivery.greeted_at = self._world.now()
        if self.phase == "recovering":
            self.delivery.hosts.clear()
        self.summon(sorted(self._connected))

    def _heard_enough(self) -> bool:
        hosts, heard = _carrying(self._membership.fleet), len(self.delivery.hosts)
        if self.delivery.hosts.keys() >= hosts:
            return True
        if self._world.now() < self._redialled_at:
            return False
        if 2 * heard > len(hosts) and heard >= len(self._connected):
            return True  # we have long been listening, so the rest are down, and not just slow to dial
        wait_s = self._tuning.takeover_s if 2 * heard > len(hosts) else self._tuning.rejoin_s
        return heard > 0 and self._world.now() - self.delivery.greeted_at >= wait_s

    def _close_gate(self) -> Steps[Gate]:
        interval, last_price = self.next_interval, self.head.price if self.head else None
        while self._timetable.intervals is not None and interval >= self._timetable.intervals:
            yield
        closed_at = self._timetable.gate_at(interval)
        if closed_at is not None:
            yield from self._until(closed_at)
        else:
            yield from _while_any(self._expected_back, lambda: _carrying(self._membership.fleet))
        # Hosts that are a few records behind are a moment from being ready.
        hosts, patience_at = self.delivery.hosts, self._world.now() + self._tuning.takeover_s
        yield from _while_any(
            lambda h: h in hosts and hosts[h].told < interval and self._world.now() < patience_at, hosts.keys
        )
        begun = self._begun()
        if closed_at is None:
            closed_at = min(
                (hello.gate_closed_at for hello in begun.values()), default=self.delivery.clock()[0]
            )
        passes_before = max((hello.pass_number for hello in begun.values()), default=0)
        exact_rolls = {host: hello.exact_roll for host, hello in begun.items()}
        return Gate(interval, closed_at, passes_before, exact_rolls, last_price, self._on_probation())

    def _on_probation(self) -> frozenset[int]:
        standings = ((host, self.delivery.hosts.get(host)) for host in self.slow)
        return frozenset(
            host
            for host, at in standings
            if at and (at.acted < at.told or Patience.is_stall(at.stall_s, self._tuning.silence_s))
        )

    def _begun(self) -> dict[int, m.Hello]:
        """From hosts that had joined this interval under an earlier leader."""
        hellos = ((host, standing.hello) for host, standing in self.delivery.hosts.items())
        return {
            h: hello for h, hello in hellos if hello.pass_number and hello.pass_interval == self.next_interval
        }

    def _expected_back(self, host: int) -> bool:
        if host in self.delivery.hosts or self._newest_begun >= self.next_interval:
            return False
        wait_s = self._tuning.rejoin_s if self.head else self._tuning.start_s
        recent = self._world.now() - max(self._left_at.get(host, 0.0), self._awake_since) < wait_s
        return recent and host in _carrying(self._membership.fleet)

    def _until(self, gate_at: float) -> Steps[None]:
        while True:
            clock, own = self.delivery.clock()
            self.problem = None if own else "this machine's clock disagrees with the hosts'; using theirs"
            every_s = max(_SUMMON_EVERY_S, _SUMMON_EVERY_S_A_HOST * len(self._connected))
            if not own and self._world.now() - (self._summoned_at or 0) > every_s:
                self._summon_all()  # or their clocks have been set since they last spoke
            if clock >= gate_at:
                return
            self.wake_at = self._world.now() + gate_at - clock
            vote_at = min(self.wake_at, self._world.now() + _CLOCK_VOTE_S_A_HOST * len(self.delivery.hosts))
            yield
            while self._world.now() < vote_at:
                yield

    def _by_deadline(self, clearing: Clearing, deadline_at: float) -> Steps[Verdict]:
        steps, self.wake_at = self._clear(clearing, deadline_at), deadline_at
        clearing.hurry_at = deadline_at - 0.8 * self._timetable.deadline_s
        try:
            while self._world.now() < deadline_at:
                next(steps)
                yield
        except StopIteration as end:
            verdict: Verdict = end.value
            if self._world.now() < deadline_at:
                return verdict
        return Verdict(clearing.refusal)

    def _record(self, gate: Gate, fleet: Fleet, clearing: Clearing, verdict: Verdict) -> Record:
        head, taking_part, bracket = self.head, verdict.participants, verdict.bracket
        record = Record(
            interval=gate.interval,
            status="stale",
            reason=verdict.reason,
            price=head.price if head else None,
            homes_kw=head.homes_kw if head else 0.0,
            generators=head.generators if head else {},
            imbalance_kw=verdict.imbalance_kw,
            passes=clearing.passes,
            rounds=clearing.rounds,
            gate_closed_at=float(gate.closed_at),
            committed_at=float(self.delivery.clock()[0]),
            prev_hash=head.hash if head else None,
            homes_enrolled=int(fleet.homes.sum()),
        )
        if taking_part is not None:
            left_out = pack_agents(np.flatnonzero(fleet.active & ~taking_part).astype(np.int32))
            record = replace(record, packed_left_out=left_out, homes=int((taking_part & fleet.homes).sum()))
        if bracket is None:
            return record
        return replace(
            record,
            status="fresh",
            price=float(bracket.price),
            homes_kw=0.0 - sum(verdict.generators.values()),
            generators=verdict.generators,
            price_lo=bracket.price_lo,
            price_hi=bracket.price_hi,
            fill=bracket.fill,
            pass_id=verdict.pass_id,
        )

    def _commit(self, record: Record, began_at: float) -> Steps[None]:
        self.phase, audience = "committing", dict(self.delivery.hosts)
        yield from self._append(record)
        self.phase = "delivering"
        self.delivery.broadcast(record, audience, newest=not self._overdue(record.interval + 1))
        fields = {"interval": record.interval, "status": record.status, "reason": record.reason}
        log.info("committed", extra={"fields": fields | {"price": record.price, "passes": record.passes}})
        owing = [(h, at) for h, at in audience.items() if at.told > record.interval and h not in self.slow]
        give_up_at = self._world.now() + self._tuning.delivery_s
        while owing and self._world.now() < give_up_at:
            host, standing = owing[-1]
            if standing.acted > record.interval or self.delivery.hosts.get(host) is not standing:
                owing.pop()
            else:
                yield
        self.clearing_s[record.interval] = self._world.now() - began_at
        self.clearing_s.pop(record.interval - _TIMES_KEPT, None)

    def _overdue(self, interval: int) -> bool:
        gate_at, intervals = self._timetable.gate_at(interval), self._timetable.intervals
        if gate_at is None or (intervals is not None and interval >= intervals):
            return False
        return self.delivery.clock()[0] > gate_at + self._timetable.deadline_s

    def _append(self, record: Record) -> Steps[None]:
        def append() -> bool:
            try:
                self._ledger.append(record)
            except Conflict:  # perhaps with our own earlier try
                return self._ledger.head() == record
            return True

        if not (yield from self._with_ledger(append)):
            raise StartOver
        self.head = record
        self._lost_records.pop(record.interval, None)

    def _with_ledger(self, work: Callable[[], T]) -> Steps[T]:
        while True:
            future = self._world.submit(work)
            while not future.done():
                yield
            try:
                result = future.result()
            except Unavailable as error:
                self.problem, retry_at = f"the ledger is unavailable: {error}", self._world.now() + _RETRY_S
                while self._world.now() < retry_at:
                    yield
            else:
                self.problem = None
                return result


@lru_cache(maxsize=2)
def _carrying(fleet: Fleet) -> frozenset[int]:
    return frozenset(np.flatnonzero(fleet.host_sizes).tolist())


def _while_any(awaited: Callable[[int], bool], hosts: Callable[[], Collection[int]]) -> Steps[None]:
    """Wait until no host is `awaited`. While one still is, a step looks at that one alone."""
    while waiting := [host for host in hosts() if awaited(host)]:
        for host in waiting:
            while awaited(host):
                yield
