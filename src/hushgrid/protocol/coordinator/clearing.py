"""Clearing one interval: passes, until one proves an answer or the interval has to be refused.

`phases.CLEARING_MOVES` is its outline. Each phase has one method, which is called once the hosts have
replied. A pass that can't be certified costs another pass, never a wrong answer.
"""

import logging
from collections.abc import Callable
from enum import StrEnum, auto
from typing import ClassVar

import numpy as np

from hushgrid.consensus.open_rounds import USUAL_FANOUT
from hushgrid.fleet.fleet import Fleet
from hushgrid.market.bracket import Bracket
from hushgrid.market.crossing import Imbalance
from hushgrid.market.search import Search
from hushgrid.market.units import Flags, balance_tolerance_kw
from hushgrid.protocol import messages as m
from hushgrid.protocol import timeouts
from hushgrid.protocol.coordinator.allowance import Allowance
from hushgrid.protocol.coordinator.coordinator_pass import CoordinatorPass
from hushgrid.protocol.coordinator.exchange import FromHost
from hushgrid.protocol.coordinator.failure_detector import Timeouts
from hushgrid.protocol.coordinator.handover import Doubt, StartOver
from hushgrid.protocol.coordinator.health import Complaint
from hushgrid.protocol.coordinator.jobs import ReadSealedTotals, SaveSealedTotals
from hushgrid.protocol.coordinator.office import Office
from hushgrid.protocol.coordinator.proposal import Proposal
from hushgrid.protocol.coordinator.roster import Roster, is_too_thin
from hushgrid.protocol.coordinator.sealed_totals import SealedTotals
from hushgrid.protocol.coordinator.unsealing import Unsealing, turnout_of
from hushgrid.protocol.coordinator.verdict import Gate, Verdict
from hushgrid.protocol.phases import CLEARING_MOVES, ClearingPhase, Phases
from hushgrid.protocol.record import BadRecord, Record, pack_flags, parse_record

log = logging.getLogger(__name__)

_BACKUPS_BEYOND = 0.1  # of the agents off the roster
_TRIES_FOR_STALLED_HOSTS = 3
_LADDERS_SPARED = 2
_AMPLE_KW_AN_AGENT = 10.0
"""Demand is not known before the first opening. Gossip that is too coarse even for this much is dropped."""
_ANOTHER_LEADERS_DOING: tuple[m.AuditRefusalReason, ...] = (
    "second_ladder", "second_set", "earlier_pass", "set_grew", "bench_not_left_out", "too_many_openings",
    "countersigned", "not_the_last_pass",
)  # fmt: skip


class Outcome(StrEnum):
    """How a pass ended. It is logged."""

    DECIDED = auto()
    PRICE_MISSED = auto()
    """The ladder does not bracket the price, or not closely enough."""
    WOULD_MISS = auto()
    """The fleet has changed too much since the ladder was chosen, so it is not opened."""
    OVERTAKEN = auto()
    """Another leader has used this pass's number, or has had a later pass opened."""
    TOO_FEW_HOMES = auto()
    TOO_LITTLE_COVER = auto()
    LINKS_RESET = auto()
    """By a new directory. The hosts are about to be back."""
    GENERATOR_SILENT = auto()
    GENERATOR_BACK = auto()
    """A generator that missed the pass could prevent an imbalance."""
    SET_NOT_ALLOWED = auto()
    """Homes have dropped out of a set that was to be the same as the last."""
    FAILED_CERTIFICATE = auto()
    GOSSIP_TOO_SLOW = auto()


class Clearing:
    _allowance: Allowance
    """From the first `CONSULTING` on."""
    _pass: CoordinatorPass
    """From the first `SECRET_ROUNDS` on."""
    _sealed: SealedTotals
    _doubt: Doubt | None
    """Both from the first `DOUBTING` on."""
    _reading: ReadSealedTotals
    _saving: tuple[SaveSealedTotals, float]
    """And until when it is waited for."""
    _unsealing: Unsealing
    """Each in its own phase."""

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
        """Until it is `DECIDED`: what to record if time runs out."""
        self.current: CoordinatorPass | None = None
        self.passes = gate.passes_before
        self._rounds = 0
        self._office = office
        self._context = context = office.context
        self._auditor = office.auditor
        self._fleet = fleet = gate.fleet
        self._tuning = tuning = office.tuning
        self._may_be_dialling = may_be_dialling
        self._record_of = record_of
        self._silence_s = max(tuning.silence_s, timeouts.SILENCE_S_A_HOST * len(fleet.carrying))
        self._search = _search_after(gate.previous, fleet)
        self._proposal: Proposal | None = None
        """From the set that was opened last."""
        self._token: bytes | None = None
        self._fanout = (tuning.fanout or USUAL_FANOUT) if tuning.consensus == "gossip" else 0
        self._passes_left = tuning.max_passes
        self._expected = fleet.active
        """The agents that have not been seen to drop out."""
        self._last_set = False
        self._must_bench = False
        self._ladders_spared = 0
        self._thin_rolls = 0
        self._short_rolls = 0
        self._look_again_at = self._hosts_settled_at = context.now()
        self._hosts_seen: set[int] | None = None
        """Since it has had too few."""

    @property
    def rounds(self) -> int:
        return self._rounds + (self.current.rounds if self.current else 0)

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
        gossiping = self.phase.now is ClearingPhase.OPEN_ROUNDS and self._pass.announce.consensus == "gossip"
        if gossiping and self._has_used(timeouts.LAST_GOSSIP_SHARE):
            self._end_pass(Outcome.GOSSIP_TOO_SLOW)
        while self._is_ready():
            if refusal := self._auditor.take_refusal():
                self._refused(refusal)
            else:
                self._WORK[self.phase.now](self)

    def give_up(self) -> None:
        """At the deadline."""
        if reason := self._auditor.stale_reason:
            self.verdict = Verdict(reason)
        self._auditor.drop()

    def doubt(self) -> Doubt | None:
        """For a refusal that comes of a pass. A pass that has been opened was doubted before that."""
        if self.current is None or self.verdict.reason not in ("too_few_homes", "too_little_cover"):
            return None
        return self._office.handover.doubt(self.gate, self.current.exchange.staying)

    def _is_ready(self) -> bool:
        """Whether all that the phase waits for has happened."""
        if self.current and not self.current.exchange.is_complete():
            return False
        match self.phase.now:
            case ClearingPhase.DECIDED:
                return False
            case ClearingPhase.RESUMING:
                return self._reading.done
            case ClearingPhase.DOUBTING:
                return self._doubt is None or self._doubt.is_over()
            case ClearingPhase.SAVING:
                return self._saving[0].done or self._context.now() >= self._saving[1]
            case ClearingPhase.PROPOSING:
                return self._proposal is not None and self._proposal.is_over(self._office.connected)
        return self._context.now() >= self._look_again_at and not self._auditor.waiting

    # Before a pass.

    def _begin(self) -> None:
        if self._fleet.homes.sum() < self._fleet.fewest_homes:
            return self._decide(Verdict("too_few_homes"))
        self._consult()

    def _take_standing(self) -> None:
        standing = self._auditor.take(m.AuditStanding)
        if standing.record is not None:
            return self._conclude(standing.record)
        first, self._token = self._token is None, self._token or standing.token
        if standing.token != self._token:
            return self._refused("log_lost")
        try:
            self._allowance = Allowance(self._fleet, standing)
        except BadRecord as error:
            raise StartOver("the auditor has a newer directory") from error
        self.passes = max(self.passes, standing.pass_number)
        if self._proposal and self._proposal.unsealing.sealed.announce.number != standing.pass_number:
            self._proposal = None
        if first and self.passes:
            self._reading = self._context.do(ReadSealedTotals())
            self.phase.enter(ClearingPhase.RESUMING)
        else:
            self.phase.enter(ClearingPhase.MUSTERING)

    def _resume(self) -> None:
        sealed = None if self._reading.error else SealedTotals.from_bytes(self._reading.result())
        if (
            sealed
            and (sealed.announce.token, sealed.announce.version) == (self._token, self._fleet.version)
            and sealed.announce.number >= self._allowance.standing.pass_number
        ):
            self._sealed = sealed
            self._begin_opening()
        else:
            self.phase.enter(ClearingPhase.MUSTERING)

    def _muster(self) -> None:
        """After an outage hosts come back one by one, so do not start with the first few."""
        if not self._allowance.openings_left:
            return self._run_out_of_sets()
        hosts = self.roster.invited()
        absent = self._fleet.carrying - hosts
        if (
            self._hosts_seen is not None and hosts - self._hosts_seen
        ):  # only once each, so none can put it off
            self._hosts_seen |= hosts
            self._hosts_settled_at = self._context.now() + self._tuning.takeover_s
        if not self.roster.has_enough_homes(hosts) or (
            absent and self._context.now() < self._hosts_settled_at
        ):
            self.verdict = Verdict("too_few_homes")
            self._hosts_seen = self._hosts_seen or hosts
            self.roster.forgive()
            return self._pause()
        if any(map(self._may_be_dialling, absent - self.roster.dropped.keys())):
            return self._pause()
        self._hosts_seen = None
        self._announce(hosts)

    # A pass.

    def _call_the_roll(self) -> None:
        """Nothing has been revealed yet, so the pass may be dropped here."""
        roll = self._pass.take_roll(
            lambda answered: self._allowance.admit(answered, self._must_bench),
            self._office.graphs(self._fleet, ()),
        )
        if self.roster.seen_later_passes(self._pass.exchange):
            return self._end_pass(Outcome.OVERTAKEN)
        if self.roster.hold_another_token(self._pass.exchange):
            return self._refused("log_lost")
        if not self._allowance.permits(roll.answered):
            return self._run_out_of_sets()
        if self._too_few_homes(roll.answered):
            return self._look_for_more_homes()
        if is_too_thin(roll):
            if self._thin_rolls:
                self.roster.drop_the_isolated(self._pass.graph, roll)
                self._pause()  # the missing neighbours may be restarting
            self._thin_rolls += 1
            self.verdict = Verdict("too_little_cover")
            return self._end_pass(Outcome.TOO_LITTLE_COVER)
        if self._too_few_homes(roll.present):
            return self._end_pass(Outcome.TOO_FEW_HOMES)
        self.verdict = Verdict("deadline")
        self._expected = roll.present
        self._pass.send_roll_call(thorough=self._last_set)
        self.phase.enter(ClearingPhase.OPEN_ROUNDS)

    def _await_newcomers(self) -> None:
        """`_hosts_seen` are those that were asked, and have stayed connected since."""
        assert self._hosts_seen is not None
        available = self.roster.available()
        if available - self._hosts_seen:
            self._hosts_seen = None
            return self._end_pass(Outcome.TOO_FEW_HOMES)
        self._hosts_seen &= available
        if self._hosts_seen == self._fleet.carrying - self.roster.offenders.banned:
            return self._decide(Verdict("too_few_homes"))
        self._pause()

    def _take_reports(self) -> None:
        """One gossiping device's ratio may prove too coarse. If no other set can follow, all are read."""
        silent = self._pass.begin_recovery(one_ratio=bool(self._fanout) and not self._last_set)
        self._expected = self._expected & ~silent
        if (silent & self._fleet.generator).any():
            # It could not report its setpoint, so do not spend a set on a total that can't be used.
            return self._end_pass(Outcome.GENERATOR_SILENT)
        self.phase.enter(ClearingPhase.RECOVERING)

    def _recover(self) -> None:
        """Before each question, check that the total which it leads to may be opened."""
        more_to_ask = self._pass.take_recovery_replies()
        participants = self._pass.recovery.participants
        if self._too_few_homes(participants):
            return self._end_pass(Outcome.TOO_FEW_HOMES)
        if not self._allowance.permits(participants):
            self._must_bench = True
            return self._end_pass(Outcome.SET_NOT_ALLOWED)
        if self._pass.strips_too_many():
            return self._end_pass(Outcome.TOO_LITTLE_COVER)
        if more_to_ask and any(map(self._may_be_dialling, self._pass.exchange.reset)):
            return self._end_pass(Outcome.LINKS_RESET)
        if more_to_ask:
            return self._pass.ask()
        self._ask_for_canary_seals(participants, one_by_one=False)
        self.phase.enter(ClearingPhase.CERTIFYING)

    def _certify(self) -> None:
        """It is the last moment at which a pass can be dropped without costing a set."""
        canary_seals = self._auditor.take(m.CanarySeals).total
        totals = self._pass.certify(canary_seals)
        gossip_kw = balance_tolerance_kw(_AMPLE_KW_AN_AGENT * int(self._expected.sum())) / 2
        if totals.bound_kw > (gossip_kw if self._fanout and not self._last_set else 0.0):
            log.warning("pass %d of interval %d failed its certificate", self.passes, self.gate.interval)
            self._fanout = 0  # if gossip was only too slow on this graph, the tree will not be
            self._ask_for_canary_seals(self._pass.inspect(), one_by_one=True)
            return self.phase.enter(ClearingPhase.INSPECTING)
        if self._fanout and self._pass.mixing_error_kw(canary_seals) > gossip_kw:
            self._fanout = 0
            return self._end_pass(Outcome.GOSSIP_TOO_SLOW)
        if self._last_set and self.roster.welcome_back_generators(self._pass.exchange):
            return self._end_pass(Outcome.GENERATOR_BACK)
        turnout = turnout_of(self._fleet, self._pass.recovery.participants)
        probes = np.array(self._pass.announce.probes)
        if self._ladders_spared < _LADDERS_SPARED and self._search.would_miss(probes, turnout):
            self._ladders_spared += 1
            return self._end_pass(Outcome.WOULD_MISS)
        self._sealed = self._pass.sealed(totals, canary_seals)
        self._doubt = self._office.handover.doubt(self.gate, self._pass.exchange.staying)
        self.phase.enter(ClearingPhase.DOUBTING)

    def _blame(self) -> None:
        self.roster.offenders.note(self._pass.graph, self._pass.blame(self._auditor.take(m.CanarySeals).each))
        self._end_pass(Outcome.FAILED_CERTIFICATE)

    # Opening its totals.

    def _save(self) -> None:
        """A successor that has another set to spare can do without them."""
        wait_s = timeouts.SEALED_TOTALS_SAVED_WITHIN_S if self._last_set else 0.0
        self._saving = (
            self._context.save(SaveSealedTotals(self._sealed.to_bytes())),
            self._context.now() + wait_s,
        )
        self.phase.enter(ClearingPhase.SAVING)

    def _begin_opening(self) -> None:
        self._unsealing = Unsealing(self._fleet, self._sealed, self._search, self._allowance)
        self._must_bench = False
        self.phase.enter(ClearingPhase.OPENING)
        self._open_another()

    def _take_opening(self) -> None:
        if self._unsealing.enter(self._auditor.take(m.Opening)):
            self._open_another()
        else:
            self._end_pass(Outcome.FAILED_CERTIFICATE)

    def _open_another(self) -> None:
        unsealing = self._unsealing
        if request := unsealing.next_request(self._context.nonce()):
            return self._auditor.ask(request)
        match unsealing.crossing.finding():
            case Bracket() as bracket:
                self._proposal = Proposal(self._context, self._fleet, unsealing, bracket)
                self.phase.enter(ClearingPhase.PROPOSING)
            case Imbalance() if self._a_generator_is_back():
                self._end_pass(Outcome.GENERATOR_BACK)
            case Imbalance(reason, kw):
                consensus = self._sealed.announce.consensus
                self._decide(
                    Verdict(reason, imbalance_kw=kw, participants=unsealing.participants, consensus=consensus)
                )
            case None:
                if unsealing.crossing.level is not None:
                    self._fanout = 0  # gossip's own error is too coarse to tell
                self._end_pass(Outcome.PRICE_MISSED)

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
            self._fanout = 0
            self._proposal = None
            return self._end_pass(Outcome.GOSSIP_TOO_SLOW)
        self._auditor.ask(m.AskCountersignature(self._context.nonce(), self.gate.interval, record.body))
        self.phase.enter(ClearingPhase.COUNTERSIGNING)

    def _take_countersignature(self) -> None:
        self._conclude(self._auditor.take(m.Countersignature).record)

    _WORK: ClassVar[dict[ClearingPhase, Callable[["Clearing"], None]]] = {
        ClearingPhase.BEGINNING: _begin,
        ClearingPhase.CONSULTING: _take_standing,
        ClearingPhase.RESUMING: _resume,
        ClearingPhase.MUSTERING: _muster,
        ClearingPhase.SECRET_ROUNDS: _call_the_roll,
        ClearingPhase.AWAITING_NEWCOMERS: _await_newcomers,
        ClearingPhase.OPEN_ROUNDS: _take_reports,
        ClearingPhase.RECOVERING: _recover,
        ClearingPhase.CERTIFYING: _certify,
        ClearingPhase.INSPECTING: _blame,
        ClearingPhase.DOUBTING: _save,
        ClearingPhase.SAVING: _begin_opening,
        ClearingPhase.OPENING: _take_opening,
        ClearingPhase.PROPOSING: _take_dispatches,
        ClearingPhase.COUNTERSIGNING: _take_countersignature,
    }

    # The auditor.

    def _consult(self) -> None:
        self._auditor.ask(m.AskStanding(self._context.nonce(), self.gate.interval))
        self.phase.enter(ClearingPhase.CONSULTING)

    def _ask_for_canary_seals(self, agents: Flags, one_by_one: bool) -> None:
        announce = self._pass.announce
        nonce = self._context.nonce()
        self._auditor.ask(
            m.AskCanarySeals(nonce, announce.interval, announce, pack_flags(agents), one_by_one)
        )

    def _refused(self, reason: m.AuditRefusalReason) -> None:
        log.warning("the auditor refused a request in interval %d: %s", self.gate.interval, reason)
        if reason in _ANOTHER_LEADERS_DOING:
            self._end_pass(Outcome.OVERTAKEN)
        else:
            self._decide(Verdict("auditor_refused"))

    def _run_out_of_sets(self) -> None:
        """The last set may still serve, if all that it lacked was a generator's word."""
        if self._proposal is None:
            return self._decide(Verdict("out_of_sets"))
        self.verdict = Verdict("out_of_sets")
        self._proposal.wait_longer(self._tuning.rejoin_s)
        self.phase.enter(ClearingPhase.PROPOSING)

    def _conclude(self, countersigned: bytes) -> None:
        """It follows another record than the ledger's only if the ledger has lost that one for good."""
        record = parse_record(countersigned)
        self._decide(
            Verdict(countersigned=record)
            if record.follows(self.gate.previous)
            else Verdict("auditor_refused")
        )

    def _a_generator_is_back(self) -> bool:
        return (
            self.current is not None
            and not self._last_set
            and self.roster.welcome_back_generators(self.current.exchange)
        )

    # Beginning and ending a pass.

    def _announce(self, hosts: set[int]) -> None:
        self.passes += 1
        self._passes_left -= 1
        if self._has_used(timeouts.GOSSIP_SHARE):
            self._fanout = 0
        fleet = self._fleet
        off_roster = sorted(fleet.carrying - hosts)
        missing_share = fleet.host_sizes[off_roster].sum() / fleet.host_sizes.sum()
        backups = bool(off_roster) and bool(missing_share > _BACKUPS_BEYOND or self._thin_rolls)
        on_roster = self._expected.copy()
        for host in off_roster:
            on_roster[fleet.agents_of(host)] = False
        turnout = turnout_of(fleet, self._allowance.admit(on_roster, self._must_bench))
        sets_left = self._allowance.sets_left(turnout.homes)
        self._last_set = sets_left <= 1
        announce = m.Announce(
            interval=self.gate.interval,
            number=self.passes,
            pass_id=self._context.nonce(),
            version=fleet.version,
            gate_closed_at=self.gate.closed_at,
            off_roster=off_roster,
            backups=backups,
            probes=self._search.ladder(turnout, sets_left).tolist(),
            fanout=self._fanout,
            timeout_s=timeouts.SILENCES_IN_A_TIMEOUT
            * self._silence_s
            * min(1 + self._thin_rolls, timeouts.LONGEST_TIMEOUT),
            heartbeat_s=max(
                timeouts.SHORTEST_HEARTBEAT_S, self._silence_s / timeouts.HEARTBEATS_IN_A_SILENCE
            ),
            token=self._allowance.standing.token,
        )
        graph = self._office.graphs(fleet, tuple(off_roster) if backups else ())
        limits = Timeouts(self._silence_s, self.roster.suspected)
        self.current = self._pass = CoordinatorPass(
            self._context, graph, announce, hosts, limits, self.roster.offenders
        )
        self.phase.enter(ClearingPhase.SECRET_ROUNDS)

    def _look_for_more_homes(self) -> None:
        """Stalled hosts get two more tries, and those that are down have until the deadline."""
        self.verdict = Verdict("too_few_homes")
        self._short_rolls += 1
        any_stalled = bool(self._pass.exchange.gone or self.roster.dropped)
        self.roster.forgive()
        if any_stalled and self._short_rolls < _TRIES_FOR_STALLED_HOSTS:
            return self._end_pass(Outcome.TOO_FEW_HOMES)
        self._hosts_seen = set(self._pass.exchange.roster)
        self.phase.enter(ClearingPhase.AWAITING_NEWCOMERS)

    def _end_pass(self, outcome: Outcome) -> None:
        """Or the opening of totals that an earlier leader left."""
        if self.current:
            self._log(outcome)
            exchange = self.current.exchange
            highest = max(self.roster.seen_later_passes(exchange).values(), default=self.passes)
            self.passes = min(highest, self.passes + self._tuning.max_passes)
            self.roster.note_losses(exchange)
            self._rounds = self.rounds
            self.current = None
        if self._passes_left:
            self._consult()
        else:
            self._decide(Verdict("no_certificate") if self.verdict.reason == "deadline" else self.verdict)

    def _decide(self, verdict: Verdict) -> None:
        if self.current:
            self._log(Outcome.DECIDED)
        self.verdict = verdict
        self.phase.enter(ClearingPhase.DECIDED)

    def _has_used(self, share_of_deadline: float) -> bool:
        return self._context.now() > self.gate.began_at + share_of_deadline * self.gate.deadline_s

    def _pause(self) -> None:
        self._look_again_at = self._context.now() + timeouts.MUSTER_EVERY_S

    def _log(self, outcome: Outcome) -> None:
        fields = {
            "interval": self.gate.interval,
            "pass": self.passes,
            "outcome": outcome.value,
            "probes": len(self._pass.announce.probes),
            "gone": len(self._pass.exchange.gone),
            "waits_s": self._pass.exchange.waits_s,
        }
        log.info("pass", extra={"fields": fields})

    def _too_few_homes(self, agents: Flags) -> bool:
        return bool((agents & self._fleet.homes).sum() < self._fleet.fewest_homes)


def _search_after(previous: Record | None, fleet: Fleet) -> Search:
    homes = int(fleet.homes.sum())
    if previous is None:
        return Search(fleet.limits, homes, None, 0.0)
    return Search(fleet.limits, homes, previous.price, previous.homes_kw / max(1, previous.homes or homes))
