"""Clearing one interval: sum the fleet, have a few columns opened, and make a record of the price.

`phases.CLEARING_MOVES` is its outline. Each phase has one method, which returns the next phase. Only one pass
can be opened exactly. So all that can be checked is checked before that, nothing after it waits for a host,
and a new leader carries on where the old one stopped.
"""

import dataclasses
import logging
from collections.abc import Callable
from typing import ClassVar

import numpy as np
from msgspec.structs import replace

from hushgrid.consensus.gossip import USUAL_FANOUT
from hushgrid.market.controls import AtGate
from hushgrid.market.search import Search
from hushgrid.proof import false_rows
from hushgrid.protocol import messages as m
from hushgrid.protocol import timeouts
from hushgrid.protocol.auditor import looks
from hushgrid.protocol.contradiction import contradiction
from hushgrid.protocol.coordinator.auditor_link import ENDS_THE_TERM, Refused
from hushgrid.protocol.coordinator.cells import Cells
from hushgrid.protocol.coordinator.jobs import Post, ReadNotice
from hushgrid.protocol.coordinator.look import Look
from hushgrid.protocol.coordinator.resources import Resources, StartOver
from hushgrid.protocol.coordinator.sealed_totals import SealedTotals
from hushgrid.protocol.coordinator.summing import Outcome, Summing
from hushgrid.protocol.coordinator.term import Term
from hushgrid.protocol.coordinator.unsealing import Unsealing
from hushgrid.protocol.coordinator.verdict import Gate, Verdict
from hushgrid.protocol.phases import CLEARING_MOVES, ClearingPhase, Phases
from hushgrid.protocol.record import Record
from hushgrid.protocol.steps import signed_steps
from hushgrid.protocol.work import Work, sleep, until
from hushgrid.system.errors import Rejected

log = logging.getLogger(__name__)

_TRIES_TO_SAVE = 3
_FOR_LACK_OF_HOMES = "too_few_homes", "too_little_cover"
_ANOTHER_LEADERS_DOING: tuple[m.AuditRefusalReason, ...] = (
    "second_ladder", "second_set", "set_grew", "second_exact_pass", "too_many_openings",
)  # fmt: skip


class Clearing:
    _standing: m.AuditStanding
    _unsealing: Unsealing
    """Each is there from the phase that makes it."""

    def __init__(
        self,
        resources: Resources,
        cells: Cells,
        gate: Gate,
        term: Term,
        record_of: Callable[[Verdict], Record],
        awaits_the_store: bool,
    ) -> None:
        """`awaits_the_store` is False if the store took the last record, though it had failed its totals."""
        self.has_failed_to_save = False
        self._awaits_the_store = awaits_the_store
        self.phase = Phases(CLEARING_MOVES)
        self.gate = gate
        self.verdict = Verdict("deadline")
        self._cells = cells
        self._resources = resources
        self._context = resources.context
        self._auditor = resources.auditor
        self._auditor.prefer_the_quickest(resources.auditor_for_terms)
        self._term = term
        self._record_of = record_of
        self._search = _search_after(gate)
        if earlier := resources.searches.get(gate.interval):
            self._search.carry_on(earlier)
        resources.searches.clear()
        resources.searches[gate.interval] = self._search
        self.summing = Summing(resources, cells, gate, self._search)
        self._sealed: SealedTotals | None = None
        self._token: bytes | None = None
        self._resumed: set[int] = set()
        """The passes that it has read back. Each gets one try."""
        self._proved_again: set[int] = set()
        """Likewise, those whose proofs the auditor has lost."""
        self._has_summed_again = False
        self._work = self._run()

    def advance(self) -> bool:
        """Whether it has its verdict. Raises `StartOver`."""
        if (
            self._resources.membership.fleet.version != self.gate.fleet.version
            and self._needs_the_new_directory()
        ):
            raise StartOver("starting the interval again, with the new directory")
        if self._context.now() >= self.gate.deadline_at:
            self.verdict = Verdict(self._auditor.stale_reason or self.summing.reason)
            self._auditor.drop()
            self.summing.note_the_deadline()
            return True
        next(self._work, None)
        return self.phase.now is ClearingPhase.DECIDED

    def confirm(self, operator: AtGate) -> bool:
        """Takes the controls as they were read after the gate. Returns False if it must begin again."""
        before = self.gate.operator
        self.gate = dataclasses.replace(self.gate, operator=operator, is_read_ahead=False)
        has_the_same_generators = before.generators_out == operator.generators_out
        return has_the_same_generators and before.lacks_its_price == operator.lacks_its_price

    def masses(self, record: Record) -> m.Masses | None:
        """Returns what the devices add up, for the interval's record."""
        if self._sealed is None:
            return None
        is_own_pass = self._sealed.announce == self.summing.announce
        return self._sealed.masses(record, [*self.summing.totals.values()] if is_own_pass else [])

    def inherited_liars(self) -> dict[int, str]:
        """Returns those that an earlier leader's pass caught, if this one has carried on with that pass."""
        is_inherited = self._sealed is not None and self._sealed.announce.pass_id in self._resumed
        return self._sealed.liars if self._sealed and is_inherited else {}

    def _needs_the_new_directory(self) -> bool:
        """A new cell takes its hosts from an old one, whose pass would wait for them in vain.

        A new box has only the new directory. So a pass that lacks homes may do better under that.
        """
        if self.phase.now is not ClearingPhase.SUMMING:
            return self._auditor.has_other_directory
        has_a_new_cell = self._cells.numbers != self.gate.fleet.cells
        is_refused = any(state.has_other_directory for state in self._cells.states.values())
        lacks_homes = self.summing.reason in _FOR_LACK_OF_HOMES and self._cells.have_replied()
        return self._auditor.has_other_directory or has_a_new_cell or is_refused or lacks_homes

    def _run(self) -> Work[None]:
        while self.phase.now is not ClearingPhase.DECIDED:
            try:
                self.phase.enter((yield from self._WORK[self.phase.now](self)))
            except Refused as refusal:
                self.phase.enter(self._refused(refusal.args[0]))
        self.summing.log("decided")

    # The phases.

    def _consult(self) -> Work[ClearingPhase]:
        if self.gate.operator.lacks_its_price:
            return self._decide(Verdict("prices_lost"))
        if self.gate.fleet.home_count < self.gate.fleet.fewest_homes_at(self.gate.interval):
            return self._decide(Verdict("too_few_homes"))
        request = m.AskStanding(self._context.nonce(), self.gate.interval)
        self._standing = standing = yield from self._auditor.answer(request, m.AuditStanding)
        was_begun = self._token is None and (self.gate.passes_before or standing.openings)
        self._token = self._token or standing.token
        if standing.token != self._token:
            raise Refused("log_lost")
        return ClearingPhase.RESUMING if was_begun or self._exact_pass else self._look_or_sum()

    def _resume(self) -> Work[ClearingPhase]:
        reading = self._context.do(ReadNotice("sealed_totals"))
        yield from until(lambda: reading.done and not self.gate.is_read_ahead)
        if reading.error and self._exact_pass:
            return ClearingPhase.CONSULTING  # nothing else can serve, so try until the deadline
        sealed = None if reading.error else SealedTotals.from_bytes(reading.result())
        if sealed and self._can_resume(sealed.announce):
            self._take_up(sealed)
            self._resumed.add(sealed.announce.pass_id)
            self.summing.passes = max(self.summing.passes, sealed.announce.number)
            return ClearingPhase.OPENING
        # Then whoever refuses the next pass sends that directory, and the interval starts over.
        has_newer_directory = sealed and sealed.announce.version > self.gate.fleet.version
        if self._exact_pass and not has_newer_directory:
            return (yield from self._sum_the_exact_pass_again())
        return self._look_or_sum()

    def _sum_the_exact_pass_again(self) -> Work[ClearingPhase]:
        """Its totals are lost. The auditor opens them again only if the very same agents take part."""
        request = m.AskStanding(self._context.nonce(), self.gate.interval, wants_the_exact_pass=True)
        self._standing = yield from self._auditor.answer(request, m.AuditStanding)
        exact = self._standing.exact_pass
        if exact is None or exact.version != self.gate.fleet.version or self._has_summed_again:
            return self._decide(Verdict("auditor_refused"))
        self._has_summed_again = True
        self._search.take_up(exact.ladder, next(each.price for each in self._standing.openings if each.exact))
        return ClearingPhase.SUMMING

    def _look(self) -> Work[ClearingPhase]:
        look = Look(self._resources, self._cells, self.gate, self._search)
        announce = self.summing.announcement(look.ladder, self._standing)
        yield from look.run(announce, self._standing.share_for_a_look)
        return ClearingPhase.SUMMING

    def _sum(self) -> Work[ClearingPhase]:
        if (sealed := (yield from self.summing.run(self._standing))) is None:
            return self._decide(Verdict(self.summing.reason))
        yield from until(lambda: self._surely_leads() and not self.gate.is_read_ahead)
        self._take_up(replace(sealed, operator=self.gate.operator_for(sealed.participants)))
        return ClearingPhase.SAVING

    def _save(self) -> Work[ClearingPhase]:
        """A blurred opening goes beside it, since a successor can do without those totals."""
        saving = self._leave_the_totals()
        next(saving)
        if self._unsealing.begins_blurred:
            yield from self._open_once()
        yield from saving
        return ClearingPhase.OPENING

    def _leave_the_totals(self) -> Work[None]:
        """However slow the store is, since the record would have to wait behind this anyway.

        It gives up in the end, since a store that can't take so much may still take the record. But it then
        waits until a small notice is taken, or a full store would keep a fresh record from the devices.
        """
        assert self._sealed
        for _ in range(_TRIES_TO_SAVE):
            saving = self._context.save(Post("sealed_totals", self._sealed.to_bytes()))
            yield from until(lambda: saving.done and self._surely_leads())  # noqa: B023
            if not saving.error and saving.result():
                return
            self._resources.election.note_failure(is_needed=False)
        self.has_failed_to_save = True
        if self._awaits_the_store:
            yield from self._resources.election.insist_on("acted", self._cells.notice_of_acts() or b"")

    def _open(self) -> Work[ClearingPhase]:
        while (yield from self._open_once()):
            pass
        if self._unsealing.finding():
            return ClearingPhase.COUNTERSIGNING
        self._search.move_window()
        return self._end_pass("price_missed")

    def _open_once(self) -> Work[bool]:
        """Returns whether there was anything to ask."""
        if request := self._unsealing.next_request(self._context.nonce()):
            self._unsealing.enter(request, (yield from self._auditor.answer(request, m.Opening)))
        return request is not None

    def _countersign(self) -> Work[ClearingPhase]:
        unsealing, nonce = self._unsealing, self._context.nonce
        if unsealing.sealed.announce.consensus == "gossip" and (yield from self._gossip()):
            unsealing.consensus = "gossip"
        if false_rows(dict(enumerate(unsealing.sealed.committed_rows()))):  # seals are shown only once
            log.error("the sealed totals have changed in memory; test this machine")
            return self._end_pass("unproved")
        yield from self._cells.acts.until_checked()
        asked_at = self._context.now()
        seals = yield from self._auditor.answer(unsealing.ask_for_the_seals(nonce()), m.SealsShown)
        round_trip_s = min(self._context.now() - asked_at, timeouts.AUDITOR_ANSWERS_WITHIN_S)
        try:
            verdict = unsealing.verdict(seals)
        except Rejected:
            log.error("the auditor's openings are not borne out by its proof; test its machine and this one")
            return self._end_pass("unproved")
        if verdict.bracket and self._context.now() + round_trip_s >= self.gate.deadline_at:
            return self._decide(Verdict("deadline"))  # once signed it would stand, too late to be acted on
        verdict, answers = yield from self._with_steps(verdict)
        record = self._record_of(verdict)
        if verdict.bracket and (
            fault := contradiction(record, unsealing.sealed.announce, self.gate.fleet.limits)
        ):
            log.error("devices would refuse the record of interval %d (%s)", record.interval, fault)
            return self._decide(Verdict("no_certificate"))
        if not unsealing.is_balanced_enough(record):
            return self._decide(Verdict("no_certificate"))
        proof = unsealing.proof(self._context.entropy(32))
        countersigned = yield from self._term.countersigned(record, proof, answers)
        return self._decide(Verdict(countersigned=countersigned))

    def _with_steps(self, verdict: Verdict) -> Work[tuple[Verdict, dict[int, m.Steps]]]:
        """Asks where a shortage or a surplus will move the generators. Also returns their hosts' answers."""
        if not verdict.offers:
            return verdict, {}
        gate, is_short, hosts = self.gate, verdict.reason == "shortage", {}
        for cell in (each for each in map(gate.fleet.cell, gate.fleet.cells) if len(each.generator_numbers)):
            if own := {*cell.host[np.isin(cell.agent_numbers, [*verdict.offers])].tolist()}:
                hosts[cell.cell_number] = [cell.host_numbers[host] for host in sorted(own)]
        spare_s = timeouts.SPARE_SHARE * max(0.0, gate.deadline_at - self._context.now())
        wait_s = min(timeouts.ACTS_WITHIN_S, spare_s)
        self._cells.ask({cell: m.AskSteps(gate.interval, is_short, hosts[cell], wait_s) for cell in hosts})
        yield from sleep(self._context, 2 * wait_s, unless=self._cells.have_replied)
        replies = self._cells.replies(m.CellSteps).items()
        answers = {
            host: said.hosts[host] for cell, said in replies for host in said.hosts.keys() & hosts[cell]
        }
        last_hash = gate.previous.hash if gate.previous else None
        steps = signed_steps(answers, is_short, last_hash, verdict.offers, self._resources.membership)
        return verdict._replace(steps=steps), answers

    def _gossip(self) -> Work[bool]:
        """Returns whether the devices have converged on the total, in the columns that the record names."""
        unsealing, fanout = self._unsealing, self._resources.tuning.fanout or USUAL_FANOUT
        spare_s = timeouts.SPARE_SHARE * (self.gate.deadline_at - self._context.now())
        give_up_at = self._resources.time.read() + spare_s
        self._cells.ask(
            {0: m.RunGossip(unsealing.sealed.announce.pass_id, unsealing.columns, fanout, give_up_at)}
        )
        yield from until(self._cells.have_replied)
        gossiped = self._cells.replies(m.Gossiped).get(0, m.Gossiped(False, 0))
        self.summing.rounds += gossiped.rounds
        return gossiped.has_converged

    _WORK: ClassVar[dict[ClearingPhase, Callable[["Clearing"], Work[ClearingPhase]]]] = {
        ClearingPhase.CONSULTING: _consult,
        ClearingPhase.RESUMING: _resume,
        ClearingPhase.LOOKING: _look,
        ClearingPhase.SUMMING: _sum,
        ClearingPhase.SAVING: _save,
        ClearingPhase.OPENING: _open,
        ClearingPhase.COUNTERSIGNING: _countersign,
    }

    # Moving between them.

    @property
    def _exact_pass(self) -> int | None:
        """As the auditor last said."""
        return next((each.pass_number for each in self._standing.openings if each.exact), None)

    def _take_up(self, sealed: SealedTotals) -> None:
        self._sealed = sealed
        self._unsealing = Unsealing(self.gate.fleet, sealed, self._search, self._standing)

    def _look_or_sum(self) -> ClearingPhase:
        """A look comes only before this leader's first pass, and only if nobody has placed the window."""
        standing, running = self._standing, self.gate.running
        if self.summing.has_begun or standing.openings or self.gate.fleet.home_count < looks.FEWEST_HOMES:
            return ClearingPhase.SUMMING
        if running:
            self._search.follow(running.ladder)
        is_due = standing.may_look and standing.may_blur and not (running or self._search.has_moved)
        return ClearingPhase.LOOKING if is_due else ClearingPhase.SUMMING

    def _surely_leads(self) -> bool:
        """A deposed leader can't commit, but its totals and its opening would bind its successor."""
        return self._context.now() - self._resources.election.read_at <= timeouts.SURELY_LEADS_S

    def _can_resume(self, announce: m.Announce) -> bool:
        """Only for the exact pass does the auditor go back to an older directory."""
        if announce.token != self._token or announce.pass_id in self._resumed:
            return False
        if self._exact_pass:
            return announce.number == self._exact_pass and announce.version <= self.gate.fleet.version
        newest_opened = max((each.pass_number for each in self._standing.openings), default=0)
        return announce.number >= newest_opened and announce.version == self.gate.fleet.version

    def _end_pass(self, outcome: Outcome) -> ClearingPhase:
        self.summing.end_pass(outcome)
        return ClearingPhase.CONSULTING

    def _refused(self, reason: m.AuditRefusalReason) -> ClearingPhase:
        log.warning("the auditor refused a request in interval %d: %s", self.gate.interval, reason)
        if reason in ENDS_THE_TERM:
            raise StartOver("the auditor has moved on")
        if reason in _ANOTHER_LEADERS_DOING and self.phase.after(ClearingPhase.SUMMING):
            return self._end_pass("overtaken")
        own = self.summing.announce
        if reason == "unproved" and own and own.pass_id not in self._proved_again:
            self._proved_again.add(own.pass_id)
            return ClearingPhase.CONSULTING  # the cells still have the proofs
        if reason in ("unproved", "unconfirmed"):  # the saved totals may be undamaged
            return self._end_pass("unproved")
        return self._decide(Verdict("auditor_refused"))

    def _decide(self, verdict: Verdict) -> ClearingPhase:
        self.verdict = verdict
        return ClearingPhase.DECIDED


def _search_after(gate: Gate) -> Search:
    fleet, last = gate.fleet, gate.previous
    fall_kw = last.bracket.fall_kw if last and last.bracket else 0.0
    known = (last.price, fall_kw, last.homes_kw + sum(last.generators.values())) if last else (None, 0.0, 0.0)
    return Search(fleet.limits, fleet.home_count, *known, gate.operator.bid, fleet.carrying_count)
