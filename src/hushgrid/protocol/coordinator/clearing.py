"""Clearing one interval: sum the fleet, have a few columns opened, and make a record of the price.

`phases.CLEARING_MOVES` is its outline. Each phase has one method, which is called once all that it waits for
has happened. From a pass's first opening on, a failure costs one of the few sets of homes that the auditor
allows. So all that can be checked is checked before, and a new leader carries on where the old one stopped.
"""

import logging
from collections.abc import Callable
from typing import ClassVar

from hushgrid.fleet.fleet import Fleet
from hushgrid.market.bracket import Bracket
from hushgrid.market.crossing import Imbalance
from hushgrid.market.search import Search
from hushgrid.market.units import balance_tolerance_kw
from hushgrid.protocol import messages as m
from hushgrid.protocol import timeouts
from hushgrid.protocol.coordinator.allowance import Allowance
from hushgrid.protocol.coordinator.coordinator_pass import CoordinatorPass
from hushgrid.protocol.coordinator.exchange import FromHost
from hushgrid.protocol.coordinator.handover import Doubt, StartOver
from hushgrid.protocol.coordinator.health import Complaint
from hushgrid.protocol.coordinator.jobs import ReadSealedTotals, SaveSealedTotals
from hushgrid.protocol.coordinator.office import Office
from hushgrid.protocol.coordinator.proposal import Proposal
from hushgrid.protocol.coordinator.roster import Roster
from hushgrid.protocol.coordinator.sealed_totals import SealedTotals
from hushgrid.protocol.coordinator.summing import Outcome, Summing
from hushgrid.protocol.coordinator.unsealing import Unsealing
from hushgrid.protocol.coordinator.verdict import Gate, Verdict
from hushgrid.protocol.phases import CLEARING_MOVES, ClearingPhase, Phases
from hushgrid.protocol.record import BadRecord, Record, parse_record

log = logging.getLogger(__name__)

_ANOTHER_LEADERS_DOING: tuple[m.AuditRefusalReason, ...] = (
    "second_ladder", "second_set", "earlier_pass", "set_grew", "bench_not_left_out", "too_many_openings",
    "countersigned", "not_the_last_pass",
)  # fmt: skip


class Clearing:
    _allowance: Allowance
    """From the first `CONSULTING` on."""
    _unsealing: Unsealing
    """From the first `OPENING` on."""
    _sealed: SealedTotals
    """From `DOUBTING` or `OPENING` on."""

    def __init__(
        self,
        office: Office,
        gate: Gate,
        roster: Roster,
        may_be_dialling: Callable[[int], bool],
        record_of: Callable[[Verdict], Record],
    ) -> None:
        self.phase = Phases(CLEARING_MOVES)
        self.gate = gate
        self.roster = roster
        self.verdict = Verdict("deadline")
        self._office = office
        self._context = office.context
        self._auditor = office.auditor
        self._fleet = gate.fleet
        self._record_of = record_of
        self._search = _search_after(gate.previous, gate.fleet)
        self.summing = Summing(office, gate, roster, self._search, may_be_dialling)
        self._proposal: Proposal | None = None
        """From the set that was opened last."""
        self._token: bytes | None = None
        self._reading = ReadSealedTotals()
        self._is_ready: Callable[[], bool] = lambda: True
        """Whether all that the phase waits for has happened."""

    @property
    def current(self) -> CoordinatorPass | None:
        return self.summing.current

    @property
    def complaints(self) -> dict[int, Complaint]:
        """Against the hosts that lost their place, or whose agents did."""
        gone = self.current.exchange.gone if self.current else {}
        return self.roster.dropped | gone | self.roster.offenders.complaints

    def is_outdated(self, newest: Fleet) -> bool:
        """Whether there is a newer directory, and a host or the auditor has refused this clearing's."""
        if newest.version == self._fleet.version:
            return False
        refusals = self.current.exchange.refusals.values() if self.current else ()
        return self._auditor.has_other_directory or any(each.reason == "other_directory" for each in refusals)

    def receive(self, host: int, message: FromHost | m.Dispatch) -> None:
        if isinstance(message, m.Dispatch):
            if self._proposal:
                self._proposal.receive(host, message)
        elif self.current:
            self.current.exchange.receive(host, message)

    def advance(self) -> None:
        self._auditor.tick()
        while self.phase.now is not ClearingPhase.DECIDED:
            if refusal := self._auditor.take_refusal():
                self._refused(refusal)
            elif self._opens_an_outdated_pass():
                self._auditor.drop()
                self._end_pass(Outcome.OVERTAKEN)
            elif self._is_ready():
                self._WORK[self.phase.now](self)
            else:
                return

    def give_up(self) -> None:
        """At the deadline."""
        self.verdict = Verdict(self._auditor.stale_reason or self.summing.reason)
        self._auditor.drop()

    def doubt(self) -> Doubt | None:
        """For a refusal that comes of a pass. A pass that has been opened was doubted before that."""
        if self.current is None or self.verdict.reason not in ("too_few_homes", "too_little_cover"):
            return None
        return self._office.handover.doubt(self.gate, self.current.exchange.staying)

    # The phases.

    def _begin(self) -> None:
        if self._fleet.homes.sum() < self._fleet.fewest_homes:
            return self._decide(Verdict("too_few_homes"))
        self._consult()

    def _take_standing(self) -> None:
        standing = self._auditor.take(m.AuditStanding)
        if standing.record is not None:
            return self._conclude(standing.record)
        first = self._token is None
        self._token = self._token or standing.token
        if standing.token != self._token:
            return self._refused("log_lost")
        try:
            self._allowance = Allowance(self._fleet, standing)
        except BadRecord as error:
            raise StartOver("the auditor has a newer directory") from error
        if self._proposal and self._proposal.unsealing.sealed.announce.number != standing.pass_number:
            self._proposal = None
        if first and (self.gate.passes_before or standing.pass_number):
            self._context.do(self._reading)
            self._enter(ClearingPhase.RESUMING, lambda: self._reading.done)
        else:
            self._begin_summing()

    def _resume(self) -> None:
        sealed = None if self._reading.error else SealedTotals.from_bytes(self._reading.result())
        if (
            sealed
            and sealed.announce.token == self._token
            and sealed.announce.version <= self._fleet.version
            and sealed.announce.number >= self._allowance.standing.pass_number
        ):
            self._sealed = sealed
            self.summing.passes = max(self.summing.passes, sealed.announce.number)
            self._begin_opening()
        else:
            self._begin_summing()

    def _take_totals(self) -> None:
        if self.summing.sealed and self.current:
            self._sealed = self.summing.sealed
            # A leader that has been deposed can't commit, but its opening would bind its successor.
            handover = self._office.handover
            doubt = handover.doubt(self.gate, self.current.exchange.staying)
            self._enter(
                ClearingPhase.DOUBTING, lambda: (doubt is None or doubt.is_over()) and handover.surely_leads()
            )
        elif self._proposal and self.summing.reason == "out_of_sets":
            # The last set may still serve, since all that it lacked was a generator's word.
            self._proposal.wait_longer(self._office.tuning.rejoin_s)
            self._propose(self._proposal)
        else:
            self._decide(Verdict(self.summing.reason))

    def _save(self) -> None:
        """A successor that has another set to spare can do without them."""
        saving = self._context.save(SaveSealedTotals(self._sealed.to_bytes()))
        until = self._context.now() + timeouts.SEALED_TOTALS_SAVED_WITHIN_S * self.summing.last_set
        self._enter(ClearingPhase.SAVING, lambda: saving.done or self._context.now() >= until)

    def _begin_opening(self) -> None:
        self._unsealing = Unsealing(self._fleet, self._sealed, self._search, self._allowance)
        self._enter(ClearingPhase.OPENING, self._auditor_has_replied)
        self._open_another()

    def _take_opening(self) -> None:
        if self._unsealing.enter(self._auditor.take(m.Opening)):
            self._open_another()
        else:
            self._end_pass(Outcome.FAILED_CERTIFICATE)

    def _take_dispatches(self) -> None:
        assert self._proposal
        verdict = self._proposal.verdict()
        if verdict is None and self._proposal.last_hope:
            return self._decide(Verdict("out_of_sets"))
        if verdict is None:
            self.roster.dropped |= dict.fromkeys(self._proposal.silent & self.roster.available(), "silent")
            return self._end_pass(Outcome.GENERATOR_SILENT)
        record = self._record_of(verdict)
        if 2 * self._sealed.bound_kw > balance_tolerance_kw(record.supply_kw):
            self.summing.give_up_gossip()
            self._proposal = None
            return self._end_pass(Outcome.GOSSIP_TOO_SLOW)
        self._auditor.ask(m.AskCountersignature(self._context.nonce(), self.gate.interval, record.body))
        self._enter(ClearingPhase.COUNTERSIGNING, self._auditor_has_replied)

    def _take_countersignature(self) -> None:
        self._conclude(self._auditor.take(m.Countersignature).record)

    _WORK: ClassVar[dict[ClearingPhase, Callable[["Clearing"], None]]] = {
        ClearingPhase.BEGINNING: _begin,
        ClearingPhase.CONSULTING: _take_standing,
        ClearingPhase.RESUMING: _resume,
        ClearingPhase.SUMMING: _take_totals,
        ClearingPhase.DOUBTING: _save,
        ClearingPhase.SAVING: _begin_opening,
        ClearingPhase.OPENING: _take_opening,
        ClearingPhase.PROPOSING: _take_dispatches,
        ClearingPhase.COUNTERSIGNING: _take_countersignature,
    }

    # Moving between them.

    def _enter(self, phase: ClearingPhase, is_ready: Callable[[], bool]) -> None:
        self.phase.enter(phase)
        self._is_ready = is_ready

    def _opens_an_outdated_pass(self) -> bool:
        """An earlier leader's, when the auditor has moved on to the directory that this leader has."""
        return (
            self.phase.now is ClearingPhase.OPENING
            and self._auditor.has_other_directory
            and self._sealed.announce.version < self._fleet.version
        )

    def _auditor_has_replied(self) -> bool:
        return not self._auditor.waiting

    def _begin_summing(self) -> None:
        self.summing.begin(self._allowance)
        self._enter(ClearingPhase.SUMMING, self.summing.advance)

    def _propose(self, proposal: Proposal) -> None:
        self._proposal = proposal
        self._enter(ClearingPhase.PROPOSING, lambda: proposal.is_over(self._office.connected))

    def _end_pass(self, outcome: Outcome) -> None:
        self.summing.end_pass(outcome)
        self._consult()

    def _consult(self) -> None:
        self._auditor.ask(m.AskStanding(self._context.nonce(), self.gate.interval))
        self._enter(ClearingPhase.CONSULTING, self._auditor_has_replied)

    def _open_another(self) -> None:
        unsealing = self._unsealing
        if request := unsealing.next_request(self._context.nonce()):
            return self._auditor.ask(request)
        match unsealing.crossing.finding():
            case Bracket() as bracket:
                self._propose(Proposal(self._context, self._fleet, unsealing, bracket))
            case Imbalance() if not self.summing.last_set and self.summing.a_generator_is_back():
                self._end_pass(Outcome.GENERATOR_BACK)
            case Imbalance(reason, kw):
                consensus = self._sealed.announce.consensus
                self._decide(
                    Verdict(
                        reason,
                        imbalance_kw=kw,
                        participants=unsealing.participants,
                        packed_left_out=self._sealed.left_out,
                        consensus=consensus,
                    )
                )
            case None:
                if unsealing.crossing.level is not None:
                    self.summing.give_up_gossip()  # gossip's own error is too coarse to tell
                self._end_pass(Outcome.PRICE_MISSED)

    def _refused(self, reason: m.AuditRefusalReason) -> None:
        log.warning("the auditor refused a request in interval %d: %s", self.gate.interval, reason)
        if reason in _ANOTHER_LEADERS_DOING and self.phase.after(ClearingPhase.SUMMING):
            self._end_pass(Outcome.OVERTAKEN)
        else:
            self._decide(Verdict("auditor_refused"))

    def _conclude(self, countersigned: bytes) -> None:
        """It follows another record than the ledger's only if the ledger has lost that one for good."""
        record = parse_record(countersigned)
        self._decide(
            Verdict(countersigned=record)
            if record.follows(self.gate.previous)
            else Verdict("auditor_refused")
        )

    def _decide(self, verdict: Verdict) -> None:
        if self.current:
            self.summing.log(Outcome.DECIDED)
        self.verdict = verdict
        self.phase.enter(ClearingPhase.DECIDED)


def _search_after(previous: Record | None, fleet: Fleet) -> Search:
    homes = int(fleet.homes.sum())
    if previous is None:
        return Search(fleet.limits, homes, None, 0.0)
    kw_a_home = previous.homes_kw / max(1, previous.homes or homes)
    fall_kw = previous.bracket.fall_kw if previous.bracket else 0.0
    return Search(fleet.limits, homes, previous.price, kw_a_home, fall_kw)
