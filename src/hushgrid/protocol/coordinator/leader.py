"""One term as leader: take over, then close each gate, clear, commit and deliver, in order.

`phases.LEADER_MOVES` is its outline. Each phase has one method, which returns the next phase.
- A fresh record is countersigned by the auditor before anything else.
- A record is claimed, and then goes into the ledger: see `claims`. Only then is it signed and sent.
- Nothing is added to the ledger until it is known to be whole: see `ledger_check`. Hosts hold signed
  records, so one that has lost some is first healed from them.
- Every interval gets a record. One whose deadline has passed, for whatever reason, gets a stale one.
- No one host can stretch a wait.
"""

import logging
import math
from collections import defaultdict, deque
from collections.abc import Callable
from typing import ClassVar

import numpy as np

from hushgrid.fleet.names import Peer
from hushgrid.market.controls import AtGate
from hushgrid.protocol import messages as m
from hushgrid.protocol import timeouts
from hushgrid.protocol.coordinator.cells import Cells
from hushgrid.protocol.coordinator.claims import Claims, Overtaken
from hushgrid.protocol.coordinator.clearing import Clearing
from hushgrid.protocol.coordinator.jobs import (
    Append,
    ReadControls,
    ReadHead,
    ReadSealedTotals,
    T,
    Work,
    result_of,
    sleep,
    until,
)
from hushgrid.protocol.coordinator.ledger_check import LedgerCheck
from hushgrid.protocol.coordinator.resources import Resources, StartOver
from hushgrid.protocol.coordinator.sealed_totals import SealedTotals
from hushgrid.protocol.coordinator.verdict import Gate, Verdict, record_of
from hushgrid.protocol.ledger import Unavailable
from hushgrid.protocol.phases import LEADER_MOVES, LeaderPhase, Phases
from hushgrid.protocol.record import Record

log = logging.getLogger(__name__)

_TIMES_KEPT = 288
_QUESTIONS_KEPT = 64


class Leader:
    _cells: Cells
    _check: LedgerCheck
    _clearing: Clearing
    """Each is there from the phase that makes it."""

    def __init__(self, resources: Resources, overtaken: Overtaken | None = None) -> None:
        """`overtaken` is how this coordinator's last term ended, if so."""
        self.phase = Phases(LEADER_MOVES)
        self._resources = resources
        self._context = resources.context
        self._timetable = resources.timetable
        self.time = resources.time
        self.time.begin_term()
        self._sleep = resources.sleep
        self._sleep.begin()
        self._questions: dict[Peer, deque[tuple[float, float]]] = defaultdict(
            lambda: deque(maxlen=_QUESTIONS_KEPT)
        )
        """By concentrator: when it asked for the time, by this node's monotonic clock and by its own."""
        self._claims = Claims(resources, overtaken)
        self._overtaken = overtaken
        self._claimed: Record | None = None
        """By an earlier leader, for the first interval of this term."""
        self.cells: Cells | None = None
        self.clearing_s: dict[int, float] = {}
        self._ledger_problem: str | None = None
        self._has_cleared = False
        """Until it has, an earlier leader may have begun the next interval."""
        self._head_start_s = 0.0
        """A store that lacked records may be a stray one, and then the leader that wrote them should win."""
        self._took_over_at = math.inf
        """By the market's time."""
        self._tended_at = self._committed_at = self._context.now()
        self._work = self._run()

    def problem(self) -> str | None:
        clock_problem = self.time.problem if self._timetable.period_s else None
        check_problem = self._check.problem if self.cells else None
        return self._ledger_problem or self._claims.problem or check_problem or clock_problem

    def idle_generators(self, healths: dict[int, m.HostsHealth]) -> list[int]:
        """Those in the newest schedule that have had time to say that they acted on it, and have not."""
        too_soon = self._context.now() < self._committed_at + timeouts.ACTS_WITHIN_S
        if self.phase.now is LeaderPhase.RECOVERING or too_soon or (head := self._cells.head) is None:
            return []
        idle = self._cells.not_acted(healths) & self._resources.membership.fleet.generator
        return [agent for agent in np.flatnonzero(idle).tolist() if agent in head.generators]

    def tell_the_time(self, concentrator: Peer, question: m.AskTime) -> None:
        """For a host it asks the auditor first, since this node may have slept too, and not know it.

        It asks once a tick at most, against a flood.
        """
        now, questions = self._context.now(), self._questions[concentrator]
        if question.for_itself:
            self._context.send([concentrator], m.Time(question.asked_at, self.time.read(), for_itself=True))
        elif not questions or now >= questions[-1][0] + timeouts.LEADER_TICK_S:
            questions.append((now, question.asked_at))
            self._context.send(self.time.auditors, m.AskTime(now))

    def hear_auditor(self, replica: int, time: m.Time) -> None:
        """Whoever runs cells is told the market's time, or a clock's that says that it is later."""
        self.time.hear_auditor(replica, time)
        self._sleep.hear(time)
        now, offset_s = self._context.now(), time.clock - time.asked_at
        if self.time.awaits_another_replica(offset_s):
            return
        if self._sleep.relies_on_another:
            offset_s = max(offset_s, self._context.wall() - now)
        is_ahead = offset_s > self.time.offset_s + timeouts.clock_slack_s(self._timetable.period_s)
        latest = now + offset_s if is_ahead else self.time.read()
        self._resources.concentrator.hear_time(m.Time(time.asked_at, latest))
        for concentrator, questions in self._questions.items():
            for ours, theirs in questions:
                if ours == time.asked_at:
                    self._context.send([concentrator], m.Time(theirs, latest))

    def tick(self) -> float:
        """Returns the seconds until the next is due. Raises `StartOver`."""
        if self._sleep.may_have_slept(self.time.auditors, self.time.offset_s):
            raise StartOver("this machine's clock has jumped, so it may have been suspended")
        if self._sleep.is_waiting:
            self.time.is_agreed = False
            return timeouts.LEADER_TICK_S
        self.time.tick()
        if self.cells and self._context.now() - self._tended_at >= timeouts.LEADER_TICK_S:
            self._tend()
        next(self._work)
        until_gate_s = self._until_gate_s() if self.cells else 0.0
        return until_gate_s if 0 < until_gate_s < timeouts.LEADER_TICK_S else timeouts.LEADER_TICK_S

    def _run(self) -> Work[None]:
        while True:
            self.phase.enter((yield from self._WORK[self.phase.now](self)))

    def _tend(self) -> None:
        """Keep the cells going, whatever else is going on."""
        self._tended_at = self._context.now()
        if self._cells.numbers != self._resources.membership.fleet.cells:
            raise StartOver("the fleet has gained a cell")
        if self.phase.now is not LeaderPhase.CLEARING:
            self._resources.auditor.spread_directory()
        self._cells.tend(between_intervals=self.phase.before(LeaderPhase.CLEARING))
        self._resources.concentrator.ask_the_time(self.time.auditors)
        self.time.hosts_offset_s = self._cells.offset_s(lambda state: state.clock_offset_s)
        self.time.fleets_offset_s = self._cells.offset_s(lambda state: state.fleets_offset_s)
        self.time.hear_hosts(self._cells.offsets_s(lambda state: state.latest_offset_s).values())
        self.time.tick()
        is_appending = self.phase.now in (LeaderPhase.RECOVERING, LeaderPhase.COMMITTING)
        if is_appending:
            self._cells.pass_on_the_unheard()
        elif self._check.finds_a_loss():
            if (lost := self._check.next_lost()) and lost.committed_at > self._took_over_at:
                raise Overtaken(lost.interval, 0.0)
            raise StartOver("a host holds records that the ledger has lost")

    # The phases.

    def _recover(self) -> Work[LeaderPhase]:
        overtaken, self._overtaken = self._overtaken, None
        yield from sleep(self._context, overtaken.pause_s if overtaken else 0.0)
        head = yield from self._use_ledger(lambda: result_of(self._context.do(ReadHead())))
        reading = self._context.do(ReadSealedTotals())
        yield from until(lambda: reading.done)
        self._resources.saved_passes.clear()
        if sealed := None if reading.error else SealedTotals.from_bytes(reading.result()):
            self._resources.took_part.update(sealed.took_part)
            self._resources.saved_passes.add(sealed.announce.pass_id)
        knows_its_pass = sealed is not None or not (reading.error or reading.result())
        self.cells = self._cells = cells = Cells(self._resources, self.time, head)
        self._check = LedgerCheck(self._resources, cells, self.time)
        yield from self._check.run()
        self._tend()  # the clocks of the hosts that have just answered count
        if overtaken and overtaken.interval == cells.next_interval and self._check.next_lost():
            self.cells = None
            self._resources.concentrator.stand_down()
            yield from self._claims.stand_aside()
            return LeaderPhase.RECOVERING
        while lost := self._check.next_lost():
            log.warning("the ledger had lost interval %d; restoring it from a host", lost.interval)
            yield from self._append(lambda: lost)
        if cells.head is not head:
            self._head_start_s = min(
                timeouts.HEAD_START_S, timeouts.HEAD_START_SHARE * self._timetable.deadline_s
            )
            return LeaderPhase.RECOVERING  # the hosts may hold more
        claim, claimed = self._check.claim_to_finish() or (self._check.claim, self._check.claimed)
        known, self._claimed = self._claimed, claimed if claimed and claimed.follows(head) else None
        cells.claims_seen = self._check.claims_seen()
        self._claims.take_over(self._check.claim, self._check.is_overridden)
        if claim and claimed:
            lacks_the_pass = knows_its_pass and claimed.pass_id not in self._resources.saved_passes
            self._claims.inherit(claim, claimed, lacks_the_pass)
        if (
            self._check.claim_came_late
            and self._claimed not in (None, known)
            and not self._check.is_overridden
        ):
            return LeaderPhase.RECOVERING
        self._resources.took_part.update(self._check.took_part() | self._resources.took_part)
        self._committed_at = self._context.now()
        self._took_over_at, cells.is_serving = self.time.read(), True
        return LeaderPhase.WAITING

    def _wait(self) -> Work[LeaderPhase]:
        while not self._gate_is_due() or self._until_gate_s(-math.inf) > -self._head_start_s:
            self._resources.concentrator.draw_graphs()
            yield
        self._cells.assign(between_intervals=True)
        self._cells.ask(dict.fromkeys(self._cells.numbers, m.AwaitHosts(not self._has_cleared)))
        operator = yield from self._use_ledger(
            lambda: result_of(self._context.do(ReadControls(self._cells.head)))
        )
        yield from until(self._cells.have_replied)
        self._tend()
        self._clearing = Clearing(self._resources, self._cells, self._gate(operator), self._record_of)
        return LeaderPhase.CLEARING

    def _clear(self) -> Work[LeaderPhase]:
        if not self._claimed and not self._is_better_skipped(self._clearing.gate):
            yield from until(self._clearing.advance)
        self._has_cleared, self._head_start_s = True, 0.0
        return LeaderPhase.COMMITTING

    def _commit(self) -> Work[LeaderPhase]:
        countersigned = self._clearing.verdict.countersigned
        ratios = self._clearing.summing.cell_ratios(countersigned.pass_id if countersigned else None)
        audience = self._cells.audience()
        record = yield from self._append(self._record_to_try, needs_a_claim=True)
        self._claims.note_appended(record)
        self._resources.election.note_record(record)
        self._claimed = None
        self._committed_at = self._context.now()
        until_gate_s = self._until_gate_s()
        self._cells.deliver(
            record,
            audience,
            newest=until_gate_s >= -self._timetable.deadline_s,
            wait_s=min(self._resources.tuning.delivery_s, until_gate_s),
            ratios=ratios if record.status == "fresh" else {},
        )
        fields = {name: getattr(record, name) for name in ("interval", "status", "reason", "price", "passes")}
        log.info("committed", extra={"fields": fields})
        return LeaderPhase.DELIVERING

    def _deliver(self) -> Work[LeaderPhase]:
        yield from until(self._cells.have_replied)
        gate, acted = self._clearing.gate, self._cells.replies(m.Delivered).values()
        acted_at = max((each.acted_at for each in acted), default=self.time.read())
        self.clearing_s[gate.interval] = self._context.now() - gate.began_at - (self.time.read() - acted_at)
        self.clearing_s.pop(gate.interval - _TIMES_KEPT, None)
        self._cells.pass_on_the_unreached()
        return LeaderPhase.WAITING

    _WORK: ClassVar[dict[LeaderPhase, Callable[["Leader"], Work[LeaderPhase]]]] = {
        LeaderPhase.RECOVERING: _recover,
        LeaderPhase.WAITING: _wait,
        LeaderPhase.CLEARING: _clear,
        LeaderPhase.COMMITTING: _commit,
        LeaderPhase.DELIVERING: _deliver,
    }

    # The gate.

    def _gate_is_due(self) -> bool:
        is_time = self.time.is_known or self._timetable.period_s is None
        return (
            is_time
            and self._until_gate_s(0.0) <= 0
            and self._resources.may_close_gate(self._cells.next_interval)
        )

    def _until_gate_s(self, with_no_period: float = math.inf) -> float:
        """Of the next interval. Infinite if there is none."""
        if self._timetable.intervals is not None and self._cells.next_interval >= self._timetable.intervals:
            return math.inf
        gate_at = self._timetable.gate_at(self._cells.next_interval)
        return with_no_period if gate_at is None else gate_at - self.time.read()

    def _gate(self, operator: AtGate) -> Gate:
        begun = self._cells.replies(m.Begun).values()
        clock = self.time.read()
        closed_at = self._timetable.gate_at(self._cells.next_interval)
        if closed_at is None:
            closed_at = min([clock, *(each.gate_closed_at or clock for each in begun)])
        return Gate(
            interval=self._cells.next_interval,
            fleet=self._resources.membership.fleet,
            previous=self._cells.head,
            closed_at=closed_at,
            began_at=self._context.now() - max(0.0, clock - closed_at),
            deadline_s=timeouts.commit_within_s(self._timetable.deadline_s, self._timetable.fresh_for_s),
            passes_before=max((each.passes for each in begun), default=0),
            inherited=not self._has_cleared,
            operator=operator,
        )

    def _is_better_skipped(self, gate: Gate) -> bool:
        """After an outage, if deadlines overlap. Trying each interval at its end would never catch up."""
        period_s, age_s = self._timetable.period_s, self._context.now() - gate.began_at
        is_last = gate.interval + 1 == self._timetable.intervals
        behind = period_s is not None and age_s > max(period_s, gate.deadline_s / 2)
        return behind and gate.previous is not None and gate.previous.reason == "deadline" and not is_last

    # The ledger.

    def _record_to_try(self) -> Record:
        """If the ledger is away until after the deadline, the answer that waited for it is no longer one.

        With no period, an earlier leader's record may know of an earlier gate than this leader does.
        """
        gate, verdict = self._clearing.gate, self._clearing.verdict
        if self._claimed and (self._claimed.status == "stale" or self._claims.was_appended(self._claimed)):
            return self._claimed
        if record := self._claimed or verdict.countersigned:
            age_s = max(self._context.now() - gate.began_at, self.time.read() - record.gate_closed_at)
            if age_s >= gate.deadline_s:
                verdict = Verdict("deadline")
            elif self._claimed:
                return self._claimed
        return self._record_of(verdict)

    def _record_of(self, verdict: Verdict) -> Record:
        clearing = self._clearing
        not_acted = self._cells.not_acted(self._cells.healths())
        return record_of(
            clearing.gate,
            verdict,
            clearing.summing.passes,
            clearing.summing.rounds,
            not_acted,
            self.time.read(),
        )

    def _append(self, record_now: Callable[[], Record], needs_a_claim: bool = False) -> Work[Record]:
        """A refusal may be because of our own earlier try, whose answer was lost."""
        tried: dict[str | None, Record] = {}

        def to_try() -> Record:
            record = record_now()
            return tried.setdefault(record.reason, record)

        def append() -> Work[Record | None]:
            record = to_try()
            while needs_a_claim:
                is_granted = yield from self._claims.make(
                    record, self._cells, self._clearing.gate.deadline_at
                )
                claimed, record = record, to_try()
                if is_granted and record is claimed:
                    break
            return (yield from result_of(self._context.save(Append(record))))

        head = yield from self._use_ledger(append)
        if head is None or head not in tried.values():
            raise StartOver("the ledger is not as this leader left it")
        self._cells.head = head
        return head

    def _use_ledger(self, start: Callable[[], Work[T]]) -> Work[T]:
        """The job is started again for as long as the ledger is unavailable."""
        while True:
            try:
                result = yield from start()
            except Unavailable as error:
                self._ledger_problem = f"the ledger is unavailable: {error}"
                self._resources.election.note_failure(is_needed=True)
                yield from sleep(self._context, timeouts.LEDGER_RETRY_S)
            else:
                self._ledger_problem = None
                self._resources.election.note_success()
                return result
