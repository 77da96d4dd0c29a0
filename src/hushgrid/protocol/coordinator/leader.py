"""One spell as leader: recover, then close each gate, clear, commit and deliver, in order.

- A record goes into the ledger first. Only then is it signed and sent.
- Hosts hold signed records, so a ledger that has lost some is healed from them before anything is added.
  If the gap is more than they can fill, the leader refuses to serve, and says so.
- Every interval gets a record. One whose deadline has passed, for whatever reason, gets a stale one.
- It is polled after every message, so no wait looks at all the hosts each time.
- Every wait has a limit that no one host can stretch.
"""

import logging
from collections.abc import Callable, Collection, Iterable
from functools import lru_cache, partial
from typing import Literal, NamedTuple, TypeVar

import numpy as np
from msgspec.structs import replace

from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.names import Peer
from hushgrid.fleet.wiring import Graph
from hushgrid.market.timetable import Timetable
from hushgrid.protocol import messages as m
from hushgrid.protocol.coordinator.clearing import Clearing, Gate, Verdict
from hushgrid.protocol.coordinator.coordinator_pass import CoordinatorPass
from hushgrid.protocol.coordinator.delivery import Delivery
from hushgrid.protocol.coordinator.exchange import Steps
from hushgrid.protocol.coordinator.failure_detector import Timeouts
from hushgrid.protocol.coordinator.health import Complaint
from hushgrid.protocol.coordinator.lost_records import LostRecords
from hushgrid.protocol.coordinator.resend import Resend
from hushgrid.protocol.coordinator.tuning import Tuning
from hushgrid.protocol.ledger import Conflict, Ledger, Unavailable
from hushgrid.protocol.record import Record, pack_agents
from hushgrid.protocol.world import Membership, World
from hushgrid.system.errors import Rejected

log = logging.getLogger(__name__)

T = TypeVar("T")
Phase = Literal["recovering", "waiting", "clearing", "committing", "delivering"]

_RETRY_S = 0.2
_REDIAL_S = 10.0  # after a power loss, hosts take up to this long to notice that their link is dead
_PAUSE_S = 3.0
_SUMMON_EVERY_S = 3.0
_SUMMON_EVERY_S_A_HOST = 1e-3
_PROMPT_HELLO_S = 8.0
_TIMES_KEPT = 288
_GUILTY_NAMED = 100
_ACTS_WITHIN_S = 2.0
_KEEPS_OTHERS_WAITING = ("overdue", "slow_to_send", "bids_or_disk_hang")
_CLOCK_VOTE_S_A_HOST = 1e-4  # between two votes
_SILENCE_S_A_HOST = 1e-3  # at least: hosts heartbeat ten times in `silence_s`, and one thread hears them all


class _Summons(NamedTuple):
    message: m.Summon
    first_sent_at: float
    resend: Resend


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
        self.complaints: dict[int, Complaint] = {}
        """From the latest interval, against hosts that stayed connected."""
        self.guilty: list[int] = []
        self.clearing_s: dict[int, float] = {}
        self.wake_at = np.inf
        self._awake_since = self._polled_at = self._tended_at = world.now()
        self._redialled_at = listening_since + _REDIAL_S
        self._summoned_at: float | None = None
        self._left_at: dict[int, float] = {}
        self._newest_begun = -1
        self._lost_records = LostRecords(membership)
        self._summonses: dict[int, _Summons] = {}
        """Those that are not answered yet."""
        self._greeted: set[int] = set()
        self._greeted_at = world.now()
        """When a host last answered for the first time since all were summoned."""
        self._has_cleared = False
        self._woke_at = -np.inf
        self._suspected: set[int] = set()
        """Shared with the clearing, since a host's word that it runs freely may come after the gate."""
        self._idle_judged_from = -np.inf
        self.steps = self._lead()

    @property
    def next_interval(self) -> int:
        return self.head.interval + 1 if self.head else 0

    @property
    def current_pass(self) -> CoordinatorPass | None:
        return self.clearing.current if self.clearing else None

    def idle_generators(self) -> list[int]:
        """Those in the newest schedule that have had time to say that they acted on it, and have not."""
        if self.head is None or self.phase == "recovering" or self._world.now() < self._idle_judged_from:
            return []
        idle = self.delivery.not_acted(self.head) & self._membership.fleet.generator
        return [agent for agent in np.flatnonzero(idle).tolist() if agent in self.head.generators]

    def summon(self, hosts: list[int]) -> None:
        if self._summoned_at is not None:
            summons = m.Summon(self.next_interval, int.from_bytes(self._world.entropy(8)) >> 1)
            self._summonses |= {host: _Summons(summons, self._world.now(), Resend()) for host in hosts}
            self._send_summonses(hosts)

    def hello(self, host: int, hello: m.Hello) -> None:
        if host not in self._summonses or hello.nonce != self._summonses[host].message.nonce:
            return  # a duplicate, or the answer to an earlier summons
        self._lost_records.offer(host, hello.records)
        if self._world.now() - self._summonses.pop(host).first_sent_at > _PROMPT_HELLO_S:
            self.summon([host])  # its reading of the clock may be that old
            return
        if host not in self._greeted:
            self._greeted.add(host)
            self._greeted_at = self._world.now()
        at_head = self.head and hello.standing.next_interval == self.next_interval
        if self.head and at_head and hello.head_hash != self.head.hash:
            self.delivery.forked.add(host)
            raise Rejected("other_chain")
        self.delivery.forked.discard(host)
        self.delivery.greet(host, hello, self.next_interval)
        if hello.pass_number and not self._has_cleared:
            self._newest_begun = max(self._newest_begun, hello.pass_interval)

    def acted(self, host: int, acted: m.Acted) -> None:
        standing = self.delivery.hosts.get(host)
        if standing and standing.said.life == acted.life:
            self.delivery.acted(host, acted)
            if host in self._suspected and not self._likely_to_stall(host):
                self._suspected.discard(host)
        elif host not in self._summonses:
            self.summon([host])

    def left(self, host: int) -> None:
        self.delivery.hosts.pop(host, None)
        self.delivery.forked.discard(host)
        self._summonses.pop(host, None)
        self.complaints.pop(host, None)
        self._left_at[host] = self._world.now()
        if self.current_pass:
            self.current_pass.exchange.lose(host, "disconnected")

    def tend(self) -> None:
        """Keep hosts up to date, whatever else is going on."""
        if self._world.now() - self._polled_at > _PAUSE_S:  # no host could dial us meanwhile
            self._awake_since = self._woke_at = self._world.now()
        self._polled_at = self._world.now()
        if self._world.now() - self._tended_at < _RETRY_S / 4:
            return
        self._tended_at = self._world.now()
        self._send_summonses(self._summonses)
        if self.phase == "recovering":
            return
        if self.phase != "committing" and self._lost_records.from_interval(self.next_interval):
            raise StartOver
        self.delivery.spread_directory()
        self.delivery.catch_up(self.next_interval)

    def _send_summonses(self, hosts: Iterable[int]) -> None:
        for host in hosts:
            summons, _, resend = self._summonses[host]
            if self._world.now() >= resend.due_at:
                resend.sent(self._world.now())
                self._world.send([Peer("host", host)], summons)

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
            self.complaints = {
                host: complaint
                for host, complaint in clearing.complaints.items()
                if self._left_at.get(host, -np.inf) < began_at or host in clearing.offenders.complaints
            }
            self.guilty = np.flatnonzero(clearing.offenders.guilty)[:_GUILTY_NAMED].tolist()
            self.clearing, self._has_cleared = None, True
            yield from self._commit(partial(self._record, gate, fleet, clearing), verdict, began_at)

    def _recover(self) -> Steps[None]:
        self.head = yield from self._with_ledger(self._ledger.head)
        self._summon_all()
        while True:
            while not self._heard_enough():
                yield
            lost_records = self._lost_records.from_interval(self.next_interval)
            if not lost_records:
                self.problem, self._idle_judged_from = None, self._world.now() + _ACTS_WITHIN_S
                return
            lost = lost_records.get(self.next_interval)
            if lost and lost.follows(self.head):
                log.warning("the ledger had lost interval %d; restoring it from a host", lost.interval)
                yield from self._append(lost)
                if self.next_interval not in lost_records:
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
        self._summoned_at = self._greeted_at = self._world.now()
        self._greeted.clear()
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
        return heard > 0 and self._world.now() - self._greeted_at >= wait_s

    def _close_gate(self) -> Steps[Gate]:
        interval, last_price = self.next_interval, self.head.price if self.head else None
        while self._timetable.intervals is not None and interval >= self._timetable.intervals:
            yield
        closed_at = self._timetable.gate_at(interval)
        if closed_at is not None:
            yield from self._until(closed_at)
            yield from _while_any(self._may_be_dialling, lambda: _carrying(self._membership.fleet))
        else:
            yield from self._await_absent_hosts()
        # Hosts that are a few records behind are a moment from being ready.
        hosts, give_up_at = self.delivery.hosts, self._world.now() + self._tuning.takeover_s
        yield from _while_any(
            lambda h: h in hosts and hosts[h].told < interval and self._world.now() < give_up_at, hosts.keys
        )
        begun = self._begun()
        if closed_at is None:
            closed_at = self._inherited_gate([hello.gate_closed_at for hello in begun.values()])
        *_, second, highest = sorted([0, 0, *(hello.pass_number for hello in begun.values())])
        passes_before = min(highest, second + self._tuning.max_passes)  # or one host could use them all up
        exact_rolls = {host: hello.exact_roll for host, hello in begun.items()}
        self._suspected = {host for host in self.complaints if self._likely_to_stall(host)}
        return Gate(interval, closed_at, passes_before, exact_rolls, last_price, self._suspected)

    def _may_be_dialling(self, host: int) -> bool:
        return self._world.now() < self._woke_at + self._tuning.takeover_s and host not in self.delivery.hosts

    def _inherited_gate(self, claims: list[float]) -> float:
        """The second earliest of the hosts' claims and the present, so that no one host can date it back."""
        times = sorted([*(at for at in claims if at < self.delivery.clock()[0]), self.delivery.clock()[0]])
        return times[min(1, len(times) - 1, len(_carrying(self._membership.fleet)) - 1)]

    def _likely_to_stall(self, host: int) -> bool:
        standing = self.delivery.hosts.get(host)
        return standing is not None and (
            self.complaints.get(host) in _KEEPS_OTHERS_WAITING
            or standing.acted < standing.told
            or Timeouts.is_stall(standing.said.stall_s, self._tuning.silence_s)
        )

    def _begun(self) -> dict[int, m.Hello]:
        """From hosts that had joined this interval under an earlier leader."""
        if self._has_cleared:
            return {}
        hellos = ((host, standing.hello) for host, standing in self.delivery.hosts.items())
        return {
            h: hello for h, hello in hellos if hello.pass_number and hello.pass_interval == self.next_interval
        }

    def _await_absent_hosts(self) -> Steps[None]:
        """With intervals back to back, wait for hosts that have only just gone, or have yet to start."""
        wait_s = self._tuning.rejoin_s if self.head else self._tuning.start_s
        began_at = self._world.now()

        def expected(host: int) -> bool:
            if host in self.delivery.hosts or self._newest_begun >= self.next_interval:
                return False
            left_at = min(self._left_at.get(host, 0.0), began_at + wait_s)  # however often it comes and goes
            recent = self._world.now() - max(left_at, self._awake_since) < wait_s
            return recent and host in _carrying(self._membership.fleet)

        yield from _while_any(expected, lambda: _carrying(self._membership.fleet))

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
        if head:
            not_acted = np.flatnonzero(self.delivery.not_acted(head)).astype(np.int32)
            record = replace(record, packed_not_acted=pack_agents(not_acted))
        if taking_part is not None:
            left_out = pack_agents(np.flatnonzero(fleet.active & ~taking_part).astype(np.int32))
            record = replace(record, packed_left_out=left_out, homes=int((taking_part & fleet.homes).sum()))
        if bracket is None:
            return record
        return replace(
            record,
            status="fresh",
            price=float(bracket.price),
            homes_kw=bracket.net_kw - sum(verdict.generators.values()),
            generators=verdict.generators,
            price_lo=bracket.price_lo,
            price_hi=bracket.price_hi,
            fill=bracket.fill,
            pass_id=verdict.pass_id,
            total_lo_kw=bracket.total_lo_kw,
            total_hi_kw=bracket.total_hi_kw,
            bound_kw=verdict.bound_kw,
        )

    def _commit(
        self, record_of: Callable[[Verdict], Record], verdict: Verdict, began_at: float
    ) -> Steps[None]:
        self.phase, audience = "committing", dict(self.delivery.hosts)
        # If the ledger is away until after the deadline, the answer that waited for it is no longer one.
        deadline_at = began_at + self._timetable.deadline_s if verdict.bracket else np.inf
        yield from self._append(record_of(verdict), (deadline_at, lambda: record_of(Verdict("deadline"))))
        assert self.head
        record = self.head
        self._idle_judged_from = self._world.now() + _ACTS_WITHIN_S
        self.phase = "delivering"
        self.delivery.spread_directory()  # it may name the key that is about to sign
        next_overdue = self._until_gate_s(record.interval + 1) < -self._timetable.deadline_s
        self.delivery.broadcast(record, audience, newest=not next_overdue)
        fields = {"interval": record.interval, "status": record.status, "reason": record.reason}
        log.info("committed", extra={"fields": fields | {"price": record.price, "passes": record.passes}})
        owing = [
            (h, at) for h, at in audience.items() if at.told > record.interval and h not in self.complaints
        ]
        give_up_at = self._world.now() + min(self._tuning.delivery_s, self._until_gate_s(record.interval + 1))
        while owing and self._world.now() < give_up_at:
            host, standing = owing[-1]
            if standing.acted > record.interval or self.delivery.hosts.get(host) is not standing:
                owing.pop()
            else:
                yield
        self.clearing_s[record.interval] = self._world.now() - began_at
        self.clearing_s.pop(record.interval - _TIMES_KEPT, None)

    def _until_gate_s(self, interval: int) -> float:
        """Infinite if no clock closes that gate."""
        gate_at, intervals = self._timetable.gate_at(interval), self._timetable.intervals
        if gate_at is None or (intervals is not None and interval >= intervals):
            return np.inf
        return gate_at - self.delivery.clock()[0]

    def _append(
        self, record: Record, instead: tuple[float, Callable[[], Record]] | None = None
    ) -> Steps[None]:
        """`instead` is a time after which to try another record, and how to make that."""
        tried = [record]

        def append() -> Record | None:
            try:
                self._ledger.append(tried[-1])
            except Conflict:  # perhaps with our own earlier try
                return self._ledger.head()
            return tried[-1]

        def reconsider() -> None:
            if instead and len(tried) == 1 and self._world.now() > instead[0]:
                tried.append(instead[1]())

        head = yield from self._with_ledger(append, reconsider)
        if head not in tried:
            raise StartOver
        self.head = head

    def _with_ledger(
        self, work: Callable[[], T], before_each_try: Callable[[], None] = lambda: None
    ) -> Steps[T]:
        while True:
            before_each_try()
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
