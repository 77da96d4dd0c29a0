"""Clearing one interval: passes, until one proves an answer or the interval has to be refused.

`phases.CLEARING_MOVES` is its outline. Each phase has one method, which is called once the hosts have
replied. A pass that can't be certified costs another pass, never a wrong answer.
"""

import logging
from collections.abc import Callable
from enum import StrEnum, auto
from typing import ClassVar

import numpy as np

from hushgrid.consensus.certificate import Totals
from hushgrid.consensus.masks import scouting_spread_kw
from hushgrid.consensus.open_rounds import USUAL_FANOUT
from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.wiring import Graph
from hushgrid.market.bracket import Bracket
from hushgrid.market.ladder import Imbalance, Ladder, Search
from hushgrid.market.units import UNITS_PER_KW, Flags, balance_tolerance_kw
from hushgrid.protocol import messages as m
from hushgrid.protocol import timeouts
from hushgrid.protocol.coordinator.coordinator_pass import CoordinatorPass
from hushgrid.protocol.coordinator.failure_detector import Timeouts
from hushgrid.protocol.coordinator.health import Complaint
from hushgrid.protocol.coordinator.retries import Retries
from hushgrid.protocol.coordinator.roster import Roster, is_too_thin
from hushgrid.protocol.coordinator.tuning import Tuning
from hushgrid.protocol.coordinator.verdict import Gate, Verdict
from hushgrid.protocol.phases import CLEARING_MOVES, ClearingPhase, Phases
from hushgrid.protocol.step import Context

log = logging.getLogger(__name__)

Graphs = Callable[[Fleet, tuple[int, ...]], Graph]
"""Given the hosts that backup neighbours step over."""

_BACKUPS_BEYOND = 0.1  # of the agents off the roster
_LEAST_DRIFT = 0.004
_TRIES_FOR_STALLED_HOSTS = 3


class Outcome(StrEnum):
    """How a pass ended. It is logged."""

    DECIDED = auto()
    SCOUTED = auto()
    PRICE_MISSED = auto()
    """The ladder does not bracket the price, or not closely enough."""
    OVERTAKEN = auto()
    """Another leader has used this pass's number."""
    TOO_FEW_HOMES = auto()
    TOO_LITTLE_COVER = auto()
    LINKS_RESET = auto()
    """By a new directory. The hosts are about to be back."""
    GENERATOR_SILENT = auto()
    GENERATOR_BACK = auto()
    """There is an imbalance, but a generator that missed the pass could change that."""
    SINGLES_OUT = auto()
    """Its total would differ from an earlier one by too few homes."""
    FAILED_CERTIFICATE = auto()
    GOSSIP_TOO_SLOW = auto()


class Clearing:
    _ladder: Ladder
    _pass: CoordinatorPass
    """Both from the first `SECRET_ROUNDS` on."""
    _found: tuple[Bracket, Totals]
    """In `PROPOSING`."""

    def __init__(
        self,
        context: Context,
        gate: Gate,
        tuning: Tuning,
        graphs: Graphs,
        roster: Roster,
        may_be_dialling: Callable[[int], bool],
    ) -> None:
        self.phase = Phases(CLEARING_MOVES)
        self.gate = gate
        self.roster = roster
        self.verdict = Verdict("deadline")
        """Until it is `DECIDED`: what to record if time runs out."""
        self.current: CoordinatorPass | None = None
        self.passes = gate.passes_before
        self._rounds = 0
        self._context = context
        self._fleet = fleet = gate.fleet
        self._tuning = tuning
        self._graphs = graphs
        self._may_be_dialling = may_be_dialling
        self._silence_s = max(tuning.silence_s, timeouts.SILENCE_S_A_HOST * len(fleet.carrying))
        last_price = gate.previous.price if gate.previous else None
        self._search = Search(fleet.price_floor, fleet.price_cap, int(fleet.active.sum()), last_price)
        self._retries = Retries(fleet, inherited=gate.passes_before > 0)
        self._retries.inherit(gate.exact_rolls)
        self._fanout = (tuning.fanout or USUAL_FANOUT) if tuning.consensus == "gossip" else 0
        self._passes_left = tuning.max_passes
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
        """Whether there is a newer directory, and a host has refused this clearing's."""
        if self.current is None or newest.version == self._fleet.version:
            return False
        return any(refusal.reason == "other_directory" for refusal in self.current.exchange.refusals.values())

    def advance(self) -> None:
        gossiping = self.phase.now is ClearingPhase.OPEN_ROUNDS and self._pass.announce.consensus == "gossip"
        if gossiping and self._has_used(timeouts.LAST_GOSSIP_SHARE):
            self._end_pass(Outcome.GOSSIP_TOO_SLOW)
        while (
            self.phase.now is not ClearingPhase.DECIDED
            and self._context.now() >= self._look_again_at
            and (self.current is None or self.current.exchange.is_complete())
        ):
            self._WORK[self.phase.now](self)

    # The phases.

    def _muster(self) -> None:
        """After an outage hosts come back one by one, so do not start with the first few."""
        if self._fleet.homes.sum() < self._fleet.fewest_homes:
            return self._decide(Verdict("too_few_homes"))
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

    def _call_the_roll(self) -> None:
        """Nothing has been revealed yet, so the pass may be dropped here."""
        roll = self._pass.take_roll()
        if self.roster.seen_later_passes(self._pass.exchange):
            return self._end_pass(Outcome.OVERTAKEN)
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
        self._pass.send_roll_call()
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
        silent = self._pass.begin_recovery()
        if self._ladder.exact and (silent & self._fleet.generator).any():
            # It could not report its setpoint, so do not take a total that can't be used.
            return self._end_pass(Outcome.GENERATOR_SILENT)
        self.phase.enter(ClearingPhase.RECOVERING)

    def _recover(self) -> None:
        """Before each question, check that the total which it leads to may be taken."""
        more_to_ask = self._pass.take_recovery_replies()
        participants = self._pass.recovery.participants
        if self._too_few_homes(participants):
            return self._end_pass(Outcome.TOO_FEW_HOMES)
        if self._ladder.exact and self._retries.singles_out(participants):
            if self._retries.can_bench:
                return self._end_pass(Outcome.SINGLES_OUT)
            return self._decide(Verdict("too_little_cover"))
        if self._pass.strips_too_many():
            return self._end_pass(Outcome.TOO_LITTLE_COVER)
        if more_to_ask and any(map(self._may_be_dialling, self._pass.exchange.reset)):
            return self._end_pass(Outcome.LINKS_RESET)
        if more_to_ask:
            return self._pass.ask()
        if self._ladder.exact:
            self._retries.totalled(participants)
        self._read(self._pass.certify(), participants)

    def _blame(self) -> None:
        offenders = self.roster.offenders
        offenders.note(self._pass.graph, self._pass.blame())
        self._retries.disregard(offenders.guilty | offenders.disputants)
        self._end_pass(Outcome.FAILED_CERTIFICATE)

    def _take_dispatches(self) -> None:
        generators = self._pass.generators_kw()
        if generators is None:
            return self._end_pass(Outcome.GENERATOR_SILENT)
        bracket, totals = self._found
        verdict = Verdict(
            bracket=bracket,
            participants=self._pass.recovery.participants,
            generators=generators,
            pass_id=self._pass.announce.pass_id,
            bound_kw=totals.bound_kw,
            consensus=self._pass.announce.consensus,
            ratio_terms=self._pass.ratio_terms(bracket),
        )
        self._decide(verdict)

    _WORK: ClassVar[dict[ClearingPhase, Callable[["Clearing"], None]]] = {
        ClearingPhase.MUSTERING: _muster,
        ClearingPhase.SECRET_ROUNDS: _call_the_roll,
        ClearingPhase.AWAITING_NEWCOMERS: _await_newcomers,
        ClearingPhase.OPEN_ROUNDS: _take_reports,
        ClearingPhase.RECOVERING: _recover,
        ClearingPhase.INSPECTING: _blame,
        ClearingPhase.PROPOSING: _take_dispatches,
    }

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
        self._ladder = self._search.ladder(self.passes)
        announce = m.Announce(
            interval=self.gate.interval,
            number=self.passes,
            pass_id=self._context.nonce(),
            version=fleet.version,
            gate_closed_at=self.gate.closed_at,
            off_roster=off_roster,
            backups=backups,
            probes=self._ladder.probes.tolist(),
            exact=self._ladder.exact,
            fanout=self._fanout,
            timeout_s=timeouts.SILENCES_IN_A_TIMEOUT
            * self._silence_s
            * min(1 + self._thin_rolls, timeouts.LONGEST_TIMEOUT),
            heartbeat_s=max(
                timeouts.SHORTEST_HEARTBEAT_S, self._silence_s / timeouts.HEARTBEATS_IN_A_SILENCE
            ),
        )
        graph = self._graphs(fleet, tuple(off_roster) if backups else ())
        limits = Timeouts(self._silence_s, self.roster.suspected)
        self.current = self._pass = CoordinatorPass(
            self._context, graph, announce, hosts, limits, self._retries, self.roster.offenders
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
        self._log(outcome)
        highest = max(self.roster.seen_later_passes(self._pass.exchange).values(), default=self.passes)
        self.passes = min(highest, self.passes + self._tuning.max_passes)
        self.roster.note_losses(self._pass.exchange)
        self._rounds = self.rounds
        self.current = None
        if self._passes_left:
            self.phase.enter(ClearingPhase.MUSTERING)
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
            "exact": self._ladder.exact,
            "probes": len(self._ladder.probes),
            "gone": len(self._pass.exchange.gone),
            "waits_s": self._pass.exchange.waits_s,
        }
        log.info("pass", extra={"fields": fields})

    # Reading the totals.

    def _read(self, totals: Totals, participants: Flags) -> None:
        if self._ladder.exact:
            allowed_kw = balance_tolerance_kw(totals.size_kw - totals.bound_kw) / 2
        else:
            allowed_kw = scouting_spread_kw(int((participants & self._fleet.homes).sum()))
        if totals.bound_kw > (allowed_kw if self._fanout else 0.0):  # a tree is exact
            log.warning("pass %d of interval %d failed its certificate", self.passes, self.gate.interval)
            self._fanout = 0  # if gossip was only too slow on this graph, the tree will not be
            self._pass.inspect()
            self.phase.enter(ClearingPhase.INSPECTING)
        elif self._ladder.exact:
            resolution_kw = min(0.5 * participants.sum() / UNITS_PER_KW, allowed_kw / 2)  # each agent rounds
            self._conclude(totals, participants, resolution_kw)
        else:  # allow for the noise, and for as many homes again to crash as have so far
            drift_kw = max(0.0, totals.size_kw) * (_LEAST_DRIFT + self._pass.crashed_share())
            self._search.scouted(self._ladder, totals.at_probes_kw, allowed_kw, drift_kw + totals.bound_kw)
            self._end_pass(Outcome.SCOUTED)

    def _conclude(self, totals: Totals, participants: Flags, resolution_kw: float) -> None:
        match self._search.totalled(self._ladder, totals.at_probes_kw, totals.bound_kw, resolution_kw):
            case Bracket() as bracket:
                self._found = bracket, totals
                self._pass.propose(bracket)
                self.phase.enter(ClearingPhase.PROPOSING)
            case Imbalance() if self.roster.welcome_back_generators(self._pass.exchange):
                self._end_pass(Outcome.GENERATOR_BACK)
            case Imbalance(reason, imbalance_kw):
                self._decide(
                    Verdict(
                        reason,
                        imbalance_kw=imbalance_kw,
                        participants=participants,
                        consensus=self._pass.announce.consensus,
                    )
                )
            case None:
                if (np.abs(totals.at_probes_kw) <= totals.bound_kw).any():
                    self._fanout = 0  # gossip's own rounding is too coarse to tell
                self._end_pass(Outcome.PRICE_MISSED)

    def _too_few_homes(self, agents: Flags) -> bool:
        return bool((agents & self._fleet.homes).sum() < self._fleet.fewest_homes)
