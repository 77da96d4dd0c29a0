"""Summing the fleet: passes, until one gives certified totals that the auditor may open.

`phases.SUMMING_MOVES` is its outline. Each phase has one method, which is called once the hosts or the
auditor have replied. The totals are still sealed, so a pass can be dropped at any point, and that costs only
time.
"""

import logging
from collections.abc import Callable, Iterable
from enum import StrEnum, auto
from typing import ClassVar

import numpy as np

from hushgrid.consensus.open_rounds import USUAL_FANOUT
from hushgrid.market.search import Search
from hushgrid.market.units import Flags, balance_tolerance_kw
from hushgrid.protocol import messages as m
from hushgrid.protocol import timeouts
from hushgrid.protocol.coordinator.allowance import Allowance
from hushgrid.protocol.coordinator.coordinator_pass import CoordinatorPass
from hushgrid.protocol.coordinator.failure_detector import Timeouts
from hushgrid.protocol.coordinator.office import Office
from hushgrid.protocol.coordinator.roster import Roster, is_too_thin
from hushgrid.protocol.coordinator.sealed_totals import SealedTotals
from hushgrid.protocol.coordinator.unsealing import turnout_of
from hushgrid.protocol.coordinator.verdict import Gate
from hushgrid.protocol.phases import SUMMING_MOVES, Phases, SummingPhase
from hushgrid.protocol.record import pack_flags

log = logging.getLogger(__name__)

_BACKUPS_BEYOND = 0.1  # of the agents off the roster
_TRIES_FOR_STALLED_HOSTS = 3
_LADDERS_SPARED = 2
_AMPLE_KW_AN_AGENT = 10.0
"""Demand is not known before the first opening. Gossip that is too coarse even for this much is dropped."""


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


class Summing:
    """Lasts for one interval, and is begun again for each set of homes."""

    _allowance: Allowance
    _same_set_until: float
    """Until when it waits for hosts without which no set is allowed. Both are from the first `begin` on."""
    _pass: CoordinatorPass
    """From the first `SECRET_ROUNDS` on."""

    def __init__(
        self,
        office: Office,
        gate: Gate,
        roster: Roster,
        search: Search,
        may_be_dialling: Callable[[int], bool],
    ) -> None:
        self.phase = Phases(SUMMING_MOVES)
        self.sealed: SealedTotals | None = None
        """What it has come to, once it is `IDLE` again."""
        self.reason = "deadline"
        """Why there are none, or what to record if time runs out."""
        self.current: CoordinatorPass | None = None
        self.passes = gate.passes_before
        self.last_set = False
        """Whether the auditor is expected to allow none after the present pass's."""
        self._rounds = 0
        self._gate = gate
        self._roster = roster
        self._search = search
        self._office = office
        self._context = office.context
        self._auditor = office.auditor
        self._fleet = fleet = gate.fleet
        self._tuning = tuning = office.tuning
        self._may_be_dialling = may_be_dialling
        self._silence_s = max(tuning.silence_s, timeouts.SILENCE_S_A_HOST * len(fleet.carrying))
        self._fanout = (tuning.fanout or USUAL_FANOUT) if tuning.consensus == "gossip" else 0
        self._passes_left = tuning.max_passes
        self._expected = fleet.active
        """The agents that have not been seen to drop out."""
        self._sat_out = self._sitting_out = 0
        """For want of cover: in earlier sets, which they can't rejoin, and in the newest pass."""
        self._must_bench = False
        self._ladders_spared = 0
        self._thin_rolls = 0
        self._short_rolls = 0
        self._look_again_at = self._hosts_settled_at = self._context.now()
        self._hosts_seen: set[int] | None = None
        """Since it has had too few."""

    @property
    def rounds(self) -> int:
        return self._rounds + (self.current.rounds if self.current else 0)

    def begin(self, allowance: Allowance) -> None:
        self._allowance = allowance
        self._must_bench = False
        self._sat_out += self._sitting_out
        self._sitting_out = 0
        self._same_set_until = self._context.now() + self._tuning.rejoin_s
        self.sealed = None
        self.passes = max(self.passes, allowance.standing.pass_number)
        self.phase.enter(SummingPhase.MUSTERING)

    def advance(self) -> bool:
        """Whether it has come to an end."""
        gossiping = self.phase.now is SummingPhase.OPEN_ROUNDS and self._pass.announce.consensus == "gossip"
        if gossiping and self._has_used(timeouts.LAST_GOSSIP_SHARE):
            self._try_again(Outcome.GOSSIP_TOO_SLOW)
        while (
            self.phase.now is not SummingPhase.IDLE
            and self._context.now() >= self._look_again_at
            and not self._auditor.waiting
            and (self.current is None or self.current.exchange.is_complete())
        ):
            self._WORK[self.phase.now](self)
        return self.phase.now is SummingPhase.IDLE

    def end_pass(self, outcome: Outcome) -> None:
        if self.current is None:
            return
        self.log(outcome)
        exchange = self.current.exchange
        highest = max(self._roster.seen_later_passes(exchange).values(), default=self.passes)
        self.passes = min(highest, self.passes + self._tuning.max_passes)
        self._roster.note_losses(exchange)
        self._rounds = self.rounds
        self.current = None

    def give_up_gossip(self) -> None:
        self._fanout = 0

    def a_generator_is_back(self) -> bool:
        return self.current is not None and self._roster.welcome_back_generators(self.current.exchange)

    def log(self, outcome: Outcome) -> None:
        fields = {
            "interval": self._gate.interval,
            "pass": self.passes,
            "outcome": outcome.value,
            "probes": len(self._pass.announce.probes),
            "gone": len(self._pass.exchange.gone),
            "waits_s": self._pass.exchange.waits_s,
        }
        log.info("pass", extra={"fields": fields})

    # The phases.

    def _muster(self) -> None:
        """After an outage hosts come back one by one, so do not start with the first few."""
        if not self._passes_left:
            return self._fail("no_certificate" if self.reason == "deadline" else self.reason)
        if not self._allowance.openings_left:
            return self._fail("out_of_sets")
        hosts = self._roster.invited()
        absent = self._fleet.carrying - hosts
        if not self._allowance.permits(
            self._allowance.admit(self._without(self._fleet.active, absent), False)
        ):
            self.reason = "out_of_sets"
            self._roster.forgive()
            return self._pause() if self._context.now() < self._same_set_until else self._fail(self.reason)
        if (
            self._hosts_seen is not None and hosts - self._hosts_seen
        ):  # only once each, so none can put it off
            self._hosts_seen |= hosts
            self._hosts_settled_at = self._context.now() + self._tuning.takeover_s
        if not self._roster.has_enough_homes(hosts) or (
            absent and self._context.now() < self._hosts_settled_at
        ):
            self.reason = "too_few_homes"
            self._hosts_seen = self._hosts_seen or hosts
            self._roster.forgive()
            return self._pause()
        if any(map(self._may_be_dialling, absent - self._roster.dropped.keys())):
            return self._pause()
        self._hosts_seen = None
        self._announce(hosts)

    def _call_the_roll(self) -> None:
        """Nothing has been revealed yet, so the pass may be dropped here."""
        roll = self._pass.take_roll(
            lambda answered: self._allowance.admit(answered, self._must_bench),
            self._office.graphs(self._fleet, ()),
        )
        if self._roster.seen_later_passes(self._pass.exchange):
            return self._try_again(Outcome.OVERTAKEN)
        if self._roster.hold_another_token(self._pass.exchange):
            return self._fail("auditor_refused")
        if not self._allowance.permits(roll.answered):
            if self._pass.exchange.reset:
                return self._try_again(Outcome.SET_NOT_ALLOWED)
            return self._fail("out_of_sets")
        if self._too_few_homes(roll.answered):
            return self._look_for_more_homes()
        if is_too_thin(roll, self._allowance.spare_homes(roll.answered) - self._sat_out):
            if self._thin_rolls:
                self._roster.drop_the_isolated(self._pass.graph, roll)
                self._pause(
                    min(self._thin_rolls, timeouts.LONGEST_MUSTER_PAUSE)
                )  # the missing neighbours may be restarting
            self._thin_rolls += 1
            self.reason = "too_little_cover"
            return self._try_again(Outcome.TOO_LITTLE_COVER)
        if self._too_few_homes(roll.present):
            return self._try_again(Outcome.TOO_FEW_HOMES)
        self.reason = "deadline"
        self._expected = roll.present
        self._sitting_out = roll.sitting_out
        self._pass.send_roll_call(thorough=self.last_set)
        self.phase.enter(SummingPhase.OPEN_ROUNDS)

    def _await_newcomers(self) -> None:
        """`_hosts_seen` are those that were asked, and have stayed connected since."""
        assert self._hosts_seen is not None
        available = self._roster.available()
        if available - self._hosts_seen:
            self._hosts_seen = None
            return self._try_again(Outcome.TOO_FEW_HOMES)
        self._hosts_seen &= available
        if self._hosts_seen == self._fleet.carrying - self._roster.offenders.banned:
            return self._fail("too_few_homes")
        self._pause()

    def _take_reports(self) -> None:
        """One gossiping device's ratio may prove too coarse. If no other set can follow, all are read."""
        silent = self._pass.begin_recovery(one_ratio=bool(self._fanout) and not self.last_set)
        self._expected = self._expected & ~silent
        if (silent & self._fleet.generator).any():
            # It could not report its setpoint, so do not spend a set on a total that can't be used.
            return self._try_again(Outcome.GENERATOR_SILENT)
        self.phase.enter(SummingPhase.RECOVERING)

    def _recover(self) -> None:
        """Before each question, check that the total which it leads to may be opened."""
        more_to_ask = self._pass.take_recovery_replies()
        participants = self._pass.recovery.participants
        if self._too_few_homes(participants):
            return self._try_again(Outcome.TOO_FEW_HOMES)
        if not self._allowance.permits(participants):
            self._must_bench = True
            return self._try_again(Outcome.SET_NOT_ALLOWED)
        if self._pass.strips_too_many():
            return self._try_again(Outcome.TOO_LITTLE_COVER)
        if more_to_ask and any(map(self._may_be_dialling, self._pass.exchange.reset)):
            return self._try_again(Outcome.LINKS_RESET)
        if more_to_ask:
            return self._pass.ask()
        self._ask_for_canary_seals(participants, one_by_one=False)
        self.phase.enter(SummingPhase.CERTIFYING)

    def _certify(self) -> None:
        """It is the last moment at which a pass can be dropped without costing a set."""
        canary_seals = self._auditor.take(m.CanarySeals).total
        totals = self._pass.certify(canary_seals)
        gossip_kw = balance_tolerance_kw(_AMPLE_KW_AN_AGENT * int(self._expected.sum())) / 2
        if totals.bound_kw > (gossip_kw if self._fanout and not self.last_set else 0.0):
            log.warning("pass %d of interval %d failed its certificate", self.passes, self._gate.interval)
            self._fanout = 0  # if gossip was only too slow on this graph, the tree will not be
            self._ask_for_canary_seals(self._pass.inspect(), one_by_one=True)
            return self.phase.enter(SummingPhase.INSPECTING)
        if self._fanout and self._pass.mixing_error_kw(canary_seals) > gossip_kw:
            self._fanout = 0
            return self._try_again(Outcome.GOSSIP_TOO_SLOW)
        if self.last_set and self.a_generator_is_back():
            return self._try_again(Outcome.GENERATOR_BACK)
        turnout = turnout_of(self._fleet, self._pass.recovery.participants)
        probes = np.array(self._pass.announce.probes)
        last_after_all = not self.last_set and self._allowance.sets_left(turnout.homes) <= 1
        if self._ladders_spared < _LADDERS_SPARED and (
            self._search.would_miss(probes, turnout) or last_after_all
        ):
            self._ladders_spared += 1
            return self._try_again(Outcome.WOULD_MISS)
        self.sealed = self._pass.sealed(totals, canary_seals)
        self.phase.enter(SummingPhase.IDLE)

    def _blame(self) -> None:
        self._roster.offenders.note(
            self._pass.graph, self._pass.blame(self._auditor.take(m.CanarySeals).each)
        )
        self._try_again(Outcome.FAILED_CERTIFICATE)

    _WORK: ClassVar[dict[SummingPhase, Callable[["Summing"], None]]] = {
        SummingPhase.MUSTERING: _muster,
        SummingPhase.SECRET_ROUNDS: _call_the_roll,
        SummingPhase.AWAITING_NEWCOMERS: _await_newcomers,
        SummingPhase.OPEN_ROUNDS: _take_reports,
        SummingPhase.RECOVERING: _recover,
        SummingPhase.CERTIFYING: _certify,
        SummingPhase.INSPECTING: _blame,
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
        on_roster = self._without(self._expected, off_roster)
        turnout = turnout_of(fleet, self._allowance.admit(on_roster, self._must_bench))
        sets_left = self._allowance.sets_left(turnout.homes)
        self.last_set = sets_left <= 1
        announce = m.Announce(
            interval=self._gate.interval,
            number=self.passes,
            pass_id=self._context.nonce(),
            version=fleet.version,
            gate_closed_at=self._gate.closed_at,
            off_roster=off_roster,
            backups=backups,
            probes=self._search.ladder(turnout, sets_left, self._allowance.openings_left).tolist(),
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
        limits = Timeouts(self._silence_s, self._roster.suspected)
        self.current = self._pass = CoordinatorPass(
            self._context, graph, announce, hosts, limits, self._roster.offenders
        )
        self.phase.enter(SummingPhase.SECRET_ROUNDS)

    def _look_for_more_homes(self) -> None:
        """Stalled hosts get two more tries, and those that are down have until the deadline."""
        self.reason = "too_few_homes"
        self._short_rolls += 1
        any_stalled = bool(self._pass.exchange.gone or self._roster.dropped)
        self._roster.forgive()
        if any_stalled and self._short_rolls < _TRIES_FOR_STALLED_HOSTS:
            return self._try_again(Outcome.TOO_FEW_HOMES)
        self._hosts_seen = set(self._pass.exchange.roster)
        self.phase.enter(SummingPhase.AWAITING_NEWCOMERS)

    def _ask_for_canary_seals(self, agents: Flags, one_by_one: bool) -> None:
        announce = self._pass.announce
        nonce = self._context.nonce()
        self._auditor.ask(
            m.AskCanarySeals(nonce, announce.interval, announce, pack_flags(agents), one_by_one)
        )

    def _try_again(self, outcome: Outcome) -> None:
        self.end_pass(outcome)
        self.phase.enter(SummingPhase.MUSTERING)

    def _fail(self, reason: str) -> None:
        self.reason = reason
        self.phase.enter(SummingPhase.IDLE)

    def _without(self, agents: Flags, hosts: Iterable[int]) -> Flags:
        kept = agents.copy()
        for host in hosts:
            kept[self._fleet.agents_of(host)] = False
        return kept

    def _has_used(self, share_of_deadline: float) -> bool:
        return self._context.now() > self._gate.began_at + share_of_deadline * self._gate.deadline_s

    def _pause(self, times: int = 1) -> None:
        self._look_again_at = self._context.now() + times * timeouts.MUSTER_EVERY_S

    def _too_few_homes(self, agents: Flags) -> bool:
        return bool((agents & self._fleet.homes).sum() < self._fleet.fewest_homes)
