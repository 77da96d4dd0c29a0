"""One spell as leader: take over, then close each gate, clear, commit and deliver, in order.

`phases.LEADER_MOVES` is its outline. Each phase has one method, which says whether the phase is over.
- A fresh record is countersigned by the auditor before anything else.
- A record goes into the ledger first. Only then is it signed and sent.
- Hosts hold signed records, so a ledger that has lost some is healed from them before anything is added.
  If the gap is more than they can fill, the leader refuses to serve, and says so.
- Every interval gets a record. One whose deadline has passed, for whatever reason, gets a stale one.
- Every wait has a limit that no one host can stretch.
"""

import logging
import math
from collections.abc import Callable
from functools import partial
from typing import ClassVar

import numpy as np

from hushgrid.protocol import messages as m
from hushgrid.protocol import timeouts
from hushgrid.protocol.coordinator.attendance import Attendance
from hushgrid.protocol.coordinator.clearing import Clearing
from hushgrid.protocol.coordinator.conduct import Conduct
from hushgrid.protocol.coordinator.delivery import Delivery, Standing
from hushgrid.protocol.coordinator.exchange import FromHost
from hushgrid.protocol.coordinator.handover import Doubt, StartOver
from hushgrid.protocol.coordinator.inheritance import Inheritance, has_begun
from hushgrid.protocol.coordinator.jobs import Append, ReadHead, Retried
from hushgrid.protocol.coordinator.lost_records import LostRecords
from hushgrid.protocol.coordinator.office import Office
from hushgrid.protocol.coordinator.roster import Roster
from hushgrid.protocol.coordinator.verdict import Gate, Verdict, record_of
from hushgrid.protocol.coordinator.waiting import Waiting
from hushgrid.protocol.phases import LEADER_MOVES, ClearingPhase, LeaderPhase, Phases
from hushgrid.protocol.record import Record
from hushgrid.system.errors import Rejected

log = logging.getLogger(__name__)

_TIMES_KEPT = 288


class Leader:
    _clearing: Clearing
    """From the first `CLEARING` on."""
    _waiting: Waiting
    """In `AWAITING_HOSTS` and `DELIVERING`."""
    _doubt: Doubt
    """In `DOUBTING`."""

    def __init__(self, office: Office) -> None:
        self.phase = Phases(LEADER_MOVES)
        self._office = office
        self._context = context = office.context
        self._timetable = office.timetable
        self._tuning = office.tuning
        self._attendance = Attendance(
            context, office.membership, office.tuning, office.connected, office.listening_since
        )
        self._lost_records = LostRecords(office.membership)
        self.delivery = Delivery(context, office.number, office.membership)
        self.conduct = Conduct(self.delivery, office.tuning)
        self.head: Record | None = None
        self.clearing_s: dict[int, float] = {}
        self._ledger = Retried(context, lambda: context.do(ReadHead()))
        """What it is waiting for the ledger to do, or last was."""
        self._tried: list[Record] = []
        """The records that it has tried to append as the next."""
        self._audience: dict[int, Standing] = {}
        self._problem: str | None = None
        self._inherits = True
        """Until it has cleared an interval itself, an earlier leader may have begun the next."""
        self._gate_due_at = math.inf
        self._vote_at = self._tended_at = self._committed_at = context.now()

    @property
    def next_interval(self) -> int:
        return self.head.interval + 1 if self.head else 0

    @property
    def problem(self) -> str | None:
        waits_for_ledger = self.phase.now in (
            LeaderPhase.READING_HEAD,
            LeaderPhase.HEALING,
            LeaderPhase.COMMITTING,
        )
        return (self._ledger.problem if waits_for_ledger else None) or self._problem

    def idle_generators(self) -> list[int]:
        """Those in the newest schedule that have had time to say that they acted on it, and have not."""
        too_soon = self._context.now() < self._committed_at + timeouts.ACTS_WITHIN_S
        if self.head is None or self.phase.before(LeaderPhase.AWAITING_GATE) or too_soon:
            return []
        idle = self.delivery.not_acted(self.head) & self._office.membership.fleet.generator
        return [agent for agent in np.flatnonzero(idle).tolist() if agent in self.head.generators]

    def tick(self) -> float:
        """Returns the seconds until the next is due. Raises `StartOver`."""
        self._attendance.tick()
        if self._context.now() - self._tended_at >= timeouts.LEADER_TICK_S:
            self._tended_at = self._context.now()
            self._tend()
        while self._WORK[self.phase.now](self):
            pass
        until_gate_s = self._gate_due_at - self._context.now()
        return until_gate_s if 0 < until_gate_s < timeouts.LEADER_TICK_S else timeouts.LEADER_TICK_S

    def _tend(self) -> None:
        """Keep hosts up to date, whatever else is going on."""
        self._attendance.summon_again()
        if self.phase.before(LeaderPhase.AWAITING_GATE):
            return
        if self.phase.now is not LeaderPhase.COMMITTING and self._lost_records.from_interval(
            self.next_interval
        ):
            raise StartOver("a host holds records that the ledger has lost")
        self.delivery.spread_directory()
        self.delivery.catch_up(self.next_interval)
        self.delivery.ask_for_price_checks()
        if self.phase.now in (LeaderPhase.DELIVERING, LeaderPhase.AWAITING_GATE) and not self._inherits:
            self._office.auditor.spread_directory()

    # Hosts.

    def connected(self, host: int) -> None:
        if self.phase.now is not LeaderPhase.READING_HEAD:
            self._attendance.summon([host], self.next_interval)

    def disconnected(self, host: int) -> None:
        self.delivery.forget(host)
        self._attendance.left(host)
        self.conduct.forget(host)
        if self.phase.now is LeaderPhase.CLEARING and self._clearing.current:
            self._clearing.current.exchange.lose(host, "disconnected")

    def receive(self, host: int, message: FromHost | m.Dispatch | m.Hello | m.Acted) -> None:
        if isinstance(message, m.Hello):
            self._greet(host, message)
        elif isinstance(message, m.Acted):
            self._acted(host, message)
        elif self.phase.now is LeaderPhase.CLEARING:
            self._clearing.receive(host, message)

    def _greet(self, host: int, hello: m.Hello) -> None:
        if not self._attendance.awaits(host, hello.nonce):
            return  # a duplicate, or the answer to an earlier summons
        self._lost_records.offer(host, hello.records)
        if not self._attendance.answered_promptly(host):
            return self._attendance.summon([host], self.next_interval)
        if (
            self.head
            and hello.standing.next_interval == self.next_interval
            and hello.head_hash != self.head.hash
        ):
            self.delivery.forked.add(host)
            raise Rejected("other_chain")
        self.delivery.greet(host, hello, self.next_interval)

    def _acted(self, host: int, acted: m.Acted) -> None:
        standing = self.delivery.hosts.get(host)
        if standing and standing.said.life == acted.life:
            self.delivery.acted(host, acted)
            self.conduct.reconsider(host)
        elif not self._attendance.awaits(host):
            self.connected(host)

    # The phases of taking over.

    def _read_head(self) -> bool:
        if not self._ledger.succeeded():
            return False
        self.head = self._ledger.result()
        self._summon_all()
        return self._enter(LeaderPhase.SUMMONING)

    def _hear_hosts(self) -> bool:
        if not self._attendance.is_enough(self.delivery.hosts.keys()):
            return False
        lost_records = self._lost_records.from_interval(self.next_interval)
        if not lost_records:
            self._problem = None
            self._committed_at = self._context.now()
            return self._enter(LeaderPhase.AWAITING_GATE)
        lost = lost_records.get(self.next_interval)
        if lost and lost.follows(self.head):
            log.warning("the ledger had lost interval %d; restoring it from a host", lost.interval)
            self._append(lambda: lost)
            return self._enter(LeaderPhase.HEALING)
        self._problem = (
            f"hosts hold newer records than the ledger, but not {self.next_interval}; restore a backup"
        )
        if self._context.now() - self._attendance.summoned_all_at <= timeouts.SUMMON_EVERY_S:
            return False
        log.error(self._problem)
        self._ledger = Retried(self._context, lambda: self._context.do(ReadHead()))
        return self._enter(LeaderPhase.READING_HEAD)

    def _heal(self) -> bool:
        if not self._appended():
            return False
        if self.next_interval not in self._lost_records.from_interval(self.next_interval):
            self._summon_all()
        return self._enter(LeaderPhase.SUMMONING)

    # The phases of an interval.

    def _await_gate(self) -> bool:
        if self._timetable.intervals is not None and self.next_interval >= self._timetable.intervals:
            return False
        if self._timetable.period_s is not None and not self._gate_has_closed():
            return False
        self._waiting = Waiting(lambda: self._office.membership.fleet.carrying, self._worth_waiting_for())
        return self._enter(LeaderPhase.AWAITING_HOSTS)

    def _await_hosts(self) -> bool:
        if not self._waiting.is_over():
            return False
        self.delivery.spread_directory()
        gate = self._gate()
        roster = Roster(gate, partial(self.delivery.ready, gate.interval, gate.fleet.version))
        self._clearing = Clearing(self._office, gate, roster, self._is_expected_back, self._record_of)
        return self._enter(LeaderPhase.CLEARING)

    def _clear(self) -> bool:
        clearing = self._clearing
        if clearing.is_outdated(self._office.membership.fleet):
            raise StartOver("starting the interval again, with the new directory")
        if self._is_better_skipped():
            return self._begin_commit()
        if not self._past_the_deadline():
            clearing.advance()
        if clearing.phase.now is not ClearingPhase.DECIDED:
            if not self._past_the_deadline():
                return False
            clearing.give_up()
        elif doubt := clearing.doubt():
            self._doubt = doubt
            return self._enter(LeaderPhase.DOUBTING)
        return self._begin_commit()

    def _await_offers(self) -> bool:
        return self._doubt.is_over() and self._begin_commit()

    def _commit(self) -> bool:
        if not self._appended():
            return False
        assert self.head
        self._committed_at = self._context.now()
        self.delivery.spread_directory()  # it may name the key that is about to sign
        until_next_gate_s = self._until_gate_s()
        self.delivery.broadcast(
            self.head, self._audience, newest=until_next_gate_s >= -self._timetable.deadline_s
        )
        fields = {
            name: getattr(self.head, name) for name in ("interval", "status", "reason", "price", "passes")
        }
        log.info("committed", extra={"fields": fields})
        give_up_at = self._context.now() + min(self._tuning.delivery_s, until_next_gate_s)
        self._waiting = Waiting(self._audience.keys, partial(self._owes_an_acknowledgement, give_up_at))
        return self._enter(LeaderPhase.DELIVERING)

    def _deliver(self) -> bool:
        if not self._waiting.is_over():
            return False
        gate = self._clearing.gate
        self.clearing_s[gate.interval] = self._context.now() - gate.began_at
        self.clearing_s.pop(gate.interval - _TIMES_KEPT, None)
        return self._enter(LeaderPhase.AWAITING_GATE)

    _WORK: ClassVar[dict[LeaderPhase, Callable[["Leader"], bool]]] = {
        LeaderPhase.READING_HEAD: _read_head,
        LeaderPhase.SUMMONING: _hear_hosts,
        LeaderPhase.HEALING: _heal,
        LeaderPhase.AWAITING_GATE: _await_gate,
        LeaderPhase.AWAITING_HOSTS: _await_hosts,
        LeaderPhase.CLEARING: _clear,
        LeaderPhase.DOUBTING: _await_offers,
        LeaderPhase.COMMITTING: _commit,
        LeaderPhase.DELIVERING: _deliver,
    }

    def _enter(self, phase: LeaderPhase) -> bool:
        self.phase.enter(phase)
        return True

    def _summon_all(self) -> None:
        self.delivery.hosts.clear()
        self._attendance.summon_all(self.next_interval)

    # The gate.

    def _gate_has_closed(self) -> bool:
        now = self._context.now()
        if now < self._vote_at:
            return False
        _, own = self.delivery.clock()
        self._problem = None if own else "this machine's clock disagrees with the hosts'; using theirs"
        every_s = max(timeouts.SUMMON_EVERY_S, timeouts.SUMMON_EVERY_S_A_HOST * len(self._office.connected))
        if not own and now - self._attendance.summoned_all_at > every_s:
            self._attendance.summon_all(
                self.next_interval
            )  # or their clocks have been set since they last spoke
        self._gate_due_at = now + self._until_gate_s()
        self._vote_at = min(self._gate_due_at, now + timeouts.CLOCK_VOTE_S_A_HOST * len(self.delivery.hosts))
        return self._gate_due_at <= now

    def _until_gate_s(self) -> float:
        """Of the next interval. Infinite if no clock closes it."""
        gate_at = self._timetable.gate_at(self.next_interval)
        intervals = self._timetable.intervals
        if gate_at is None or (intervals is not None and self.next_interval >= intervals):
            return math.inf
        return gate_at - self.delivery.clock()[0]

    def _worth_waiting_for(self) -> Callable[[int], bool]:
        """With intervals back to back, that includes hosts that have only just gone, or have yet to start."""
        began_at = self._context.now()
        rejoin_s = self._tuning.rejoin_s if self.head else self._tuning.start_s
        begun = any(has_begun(hello, self.next_interval) for hello in self._inherited_hellos().values())
        behind_since: dict[int, float] = {}

        def worth_waiting_for(host: int) -> bool:
            if standing := self.delivery.hosts.get(
                host
            ):  # a few records behind, it is a moment from being ready
                behind = standing.told < self.next_interval
                if behind and self.delivery.cannot_read and self._context.now() < began_at + rejoin_s:
                    behind_since[host] = self._context.now()  # it is not the host's fault
                return (
                    behind
                    and self._context.now()
                    < behind_since.setdefault(host, self._context.now()) + self._tuning.takeover_s
                )
            if self._timetable.period_s is not None:
                return self._attendance.may_be_dialling(host)
            return not begun and self._attendance.has_just_gone(host, rejoin_s, began_at)

        return worth_waiting_for

    def _is_expected_back(self, host: int) -> bool:
        """With intervals back to back, the gate would have waited for one that went before the first pass."""
        gate = self._clearing.gate
        went_at_the_gate = (
            self._timetable.period_s is None
            and self._clearing.summing.passes == gate.passes_before
            and self._attendance.left_since(host, gate.began_at)
            and self._context.now() < gate.began_at + self._tuning.takeover_s
        )
        return went_at_the_gate or self._attendance.may_be_dialling(host)

    def _inherited_hellos(self) -> dict[int, m.Hello]:
        return (
            {host: standing.hello for host, standing in self.delivery.hosts.items()} if self._inherits else {}
        )

    def _gate(self) -> Gate:
        fleet = self._office.membership.fleet
        inheritance = Inheritance(self._inherited_hellos(), self.next_interval)
        self._inherits = False
        clock, _ = self.delivery.clock()
        closed_at = self._timetable.gate_at(self.next_interval)
        if closed_at is None:
            closed_at = inheritance.gate_closed_at(clock, len(fleet.carrying))
        return Gate(
            interval=self.next_interval,
            fleet=fleet,
            previous=self.head,
            closed_at=closed_at,
            began_at=self._context.now() - max(0.0, clock - closed_at),
            deadline_s=self._timetable.deadline_s,
            passes_before=inheritance.passes(self._tuning.max_passes),
            suspected=self.conduct.suspect(),
        )

    def _is_better_skipped(self) -> bool:
        """After an outage, if deadlines overlap. Trying each interval at its end would never catch up."""
        gate = self._clearing.gate
        if self._clearing.phase.now is not ClearingPhase.BEGINNING or gate.previous is None:
            return False
        period_s, age_s = self._timetable.period_s, self._context.now() - gate.began_at
        is_last = gate.interval + 1 == self._timetable.intervals
        behind = period_s is not None and age_s > max(period_s, gate.deadline_s / 2)
        return behind and gate.previous.reason == "deadline" and not is_last

    def _past_the_deadline(self) -> bool:
        return self._context.now() >= self._clearing.gate.deadline_at

    # The commit.

    def _begin_commit(self) -> bool:
        began_at = self._clearing.gate.began_at
        self.conduct.note(self._clearing, restarted=lambda host: self._attendance.left_since(host, began_at))
        self._audience = dict(self.delivery.hosts)
        self._append(self._record_to_try)
        return self._enter(LeaderPhase.COMMITTING)

    def _record_to_try(self) -> Record:
        """If the ledger is away until after the deadline, the answer that waited for it is no longer one."""
        verdict = self._clearing.verdict
        if (record := verdict.countersigned) and (self._past_the_deadline() or self._is_too_old(record)):
            verdict = Verdict("deadline")
        if self._tried and (self._tried[-1].reason == verdict.reason):
            return self._tried[-1]
        return self._record_of(verdict)

    def _is_too_old(self, record: Record) -> bool:
        """With no period, an earlier leader's record may know of an earlier gate than this leader does."""
        return self.delivery.clock()[0] - record.gate_closed_at >= self._timetable.deadline_s

    def _record_of(self, verdict: Verdict) -> Record:
        clearing = self._clearing
        not_acted = self.delivery.not_acted(self.head)
        return record_of(
            clearing.gate,
            verdict,
            clearing.summing.passes,
            clearing.summing.rounds,
            not_acted,
            self.delivery.clock()[0],
        )

    def _append(self, record: Callable[[], Record]) -> None:
        def start() -> Append:
            if (chosen := record()) not in self._tried:
                self._tried.append(chosen)
            return self._context.save(Append(chosen))

        self._tried = []
        self._ledger = Retried(self._context, start)

    def _appended(self) -> bool:
        """A refusal may be because of our own earlier try, whose answer was lost."""
        if not self._ledger.succeeded():
            return False
        if self._ledger.result() not in self._tried:
            raise StartOver("the ledger is not as this leader left it")
        self.head = self._ledger.result()
        return True

    def _owes_an_acknowledgement(self, give_up_at: float, host: int) -> bool:
        standing = self._audience[host]
        stayed = self.delivery.hosts.get(host) is standing and host not in self.conduct.complaints
        return (
            stayed
            and standing.acted < self.next_interval <= standing.told
            and self._context.now() < give_up_at
        )
