"""Clearing one interval: passes, until one proves an answer or the interval has to be refused.

A pass that can't be certified costs another pass, never a wrong answer. A host that falls silent is left
out of the rest of the interval, and gets a fresh chance in the next.
"""

import logging
from collections.abc import Callable, Set
from dataclasses import dataclass, field

import numpy as np

from hushgrid.consensus.certificate import Totals
from hushgrid.consensus.masks import scouting_spread_kw
from hushgrid.consensus.open_rounds import gossip_rounds
from hushgrid.consensus.roll_call import MAY_SIT_OUT, Roll
from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.wiring import Graph
from hushgrid.market.ladder import Bracket, Imbalance, Ladder, Search
from hushgrid.market.units import UNITS_PER_KW, Flags, balance_tolerance_kw
from hushgrid.protocol import messages as m
from hushgrid.protocol.coordinator.coordinator_pass import CoordinatorPass
from hushgrid.protocol.coordinator.exchange import Steps
from hushgrid.protocol.coordinator.failure_detector import Timeouts
from hushgrid.protocol.coordinator.health import Complaint
from hushgrid.protocol.coordinator.offenders import Offenders
from hushgrid.protocol.coordinator.retries import Retries, SinglesOut
from hushgrid.protocol.coordinator.tuning import Tuning
from hushgrid.protocol.world import World

log = logging.getLogger(__name__)

_BACKUPS_BEYOND = 0.1  # of the agents off the roster
_LEAST_DRIFT = 0.004
_RETRY_S = 0.25


@dataclass(frozen=True, eq=False)
class Verdict:
    """A bracket, or the reason that there is none."""

    reason: str | None = None
    bracket: Bracket | None = None
    imbalance_kw: float | None = None
    participants: Flags | None = None
    generators: dict[int, float] = field(default_factory=dict)
    pass_id: int | None = None
    bound_kw: float | None = None


@dataclass(frozen=True)
class Gate:
    interval: int
    closed_at: float
    passes_before: int
    """Run by an earlier leader."""
    exact_rolls: dict[int, bytes]
    last_price: float | None
    suspected: Set[int]


class Clearing:
    def __init__(
        self,
        world: World,
        fleet: Fleet,
        graphs: Callable[[Fleet, tuple[int, ...]], Graph],
        ready: Callable[[], set[int]],
        tuning: Tuning,
        gate: Gate,
    ) -> None:
        self._world, self._fleet, self._graphs, self._ready = world, fleet, graphs, ready
        self._tuning, self._gate = tuning, gate
        self._search = Search(fleet.price_floor, fleet.price_cap, int(fleet.active.sum()), gate.last_price)
        self._hosts = set(np.flatnonzero(fleet.host_sizes).tolist())
        self.current: CoordinatorPass | None = None
        self.dropped: set[int] = set()
        self.offenders = Offenders(fleet)
        self._complaints: dict[int, Complaint] = {}
        self._renumbered_for: set[int] = set()
        self._welcomed_back: set[int] = set()
        self._reset_before: set[int] = set()
        self.passes, self._rounds = gate.passes_before, 0
        self.hurry_at = np.inf
        """When there is no more time for gossip."""
        self.refusal = "deadline"
        """What to record if time runs out."""
        self._fanout, self._retries = tuning.fanout, Retries(fleet, inherited=gate.passes_before > 0)
        self._retries.inherit(gate.exact_rolls)
        self._timeouts = Timeouts(tuning.silence_s, gate.suspected)
        self._thin_rolls = self._short_rolls = 0

    @property
    def rounds(self) -> int:
        return self._rounds + (self.current.rounds if self.current else 0)

    @property
    def complaints(self) -> dict[int, Complaint]:
        """Against the hosts that lost their place, or whose agents did."""
        dropped = {host: self._complaints.get(host, "isolated") for host in self.dropped}
        return dropped | (self.current.exchange.gone if self.current else {}) | self.offenders.complaints

    def run(self) -> Steps[Verdict]:
        if self._fleet.homes.sum() < self._fleet.fewest_homes:
            return Verdict("too_few_homes")
        for _ in range(self._tuning.max_passes):
            if self.refusal == "too_little_cover" and self._thin_rolls > 1:
                yield from self._pause()  # the missing neighbours may be restarting
            roster = yield from self._roster()
            self.current = current = self._announce(roster)
            verdict = yield from self._play(current)
            fields = {"interval": self._gate.interval, "pass": self.passes, "exact": self._ladder.exact}
            fields |= {"probes": len(self._ladder.probes), "gone": len(current.gone)}
            log.info("pass", extra={"fields": fields | {"waits_s": current.exchange.waits_s}})
            if verdict:
                return verdict
            self._rounds, self.current = self.rounds, None
            self.dropped |= current.exchange.given_up & self._ready()
            self._complaints |= current.exchange.gone
            reset = current.gone - current.exchange.given_up
            self.dropped |= reset & self._reset_before & self._ready()  # one that restarts is welcome back
            self._reset_before |= reset
            for host, number in self._seen_later_passes(current).items():
                self.passes = max(self.passes, min(number, current.announce.number + self._tuning.max_passes))
                self.dropped.discard(host)
                self._renumbered_for.add(host)
        return Verdict("no_certificate" if self.refusal == "deadline" else self.refusal)

    def _seen_later_passes(self, current: CoordinatorPass) -> dict[int, int]:
        """Hosts that have joined another leader's passes, and the newest number. Each is believed once."""
        return {
            host: refusal.pass_number
            for host, refusal in current.exchange.refusals.items()
            if refusal.reason == "replayed_announcement"
            and refusal.pass_number >= current.announce.number
            and host not in self._renumbered_for
        }

    def _available(self) -> set[int]:
        return (self._ready() & self._hosts) - self.offenders.banned

    def _roster(self) -> Steps[set[int]]:
        """After an outage hosts come back one by one, so do not start with the first few."""
        roster = self._available() - self.dropped
        settled_at, seen = self._world.now(), set(roster)
        while not self._enough(roster) or (self._world.now() < settled_at and roster != self._hosts):
            self.refusal = "too_few_homes"
            self._forgive()
            yield from self._pause()
            roster = self._available()
            if roster - seen:  # only the first time, or one host could put it off for ever
                seen |= roster
                settled_at = self._world.now() + self._tuning.takeover_s
        return roster

    def _pause(self) -> Steps[None]:
        until = self._world.now() + _RETRY_S
        while self._world.now() < until:
            yield

    def _enough(self, roster: set[int]) -> bool:
        return bool(roster and self._fleet.host_homes[sorted(roster)].sum() >= self._fleet.fewest_homes)

    def _announce(self, roster: set[int]) -> CoordinatorPass:
        self.passes += 1
        if self._world.now() > self.hurry_at:
            self._fanout = 0
        fleet, off_roster = self._fleet, sorted(self._hosts - roster)
        missing = fleet.host_sizes[off_roster].sum() / fleet.host_sizes.sum()
        backups = bool(off_roster) and bool(missing > _BACKUPS_BEYOND or self._thin_rolls)
        self._ladder = self._search.ladder(self.passes)
        announce = m.Announce(
            interval=self._gate.interval,
            number=self.passes,
            pass_id=int.from_bytes(self._world.entropy(8)) >> 1,
            version=fleet.version,
            gate_closed_at=self._gate.closed_at,
            off_roster=off_roster,
            backups=backups,
            probes=self._ladder.probes.tolist(),
            exact=self._ladder.exact,
            fanout=self._fanout,
            timeout_s=2 * self._tuning.silence_s * min(1 + self._thin_rolls, 4),
            heartbeat_s=max(0.001, self._tuning.silence_s / 10),
        )
        self._graph = self._graphs(fleet, tuple(off_roster) if backups else ())
        return CoordinatorPass(
            self._world, self._graph, announce, roster, self._timeouts, self._retries, self.offenders
        )

    def _play(self, current: CoordinatorPass) -> Steps[Verdict | None]:
        fleet, ladder = self._fleet, self._ladder
        roll = yield from current.call_roll()
        if self._seen_later_passes(current):
            return None
        if (roll.answered & fleet.homes).sum() < fleet.fewest_homes:
            return (yield from self._too_few(current))
        if self._too_thin(roll) or (roll.present & fleet.homes).sum() < fleet.fewest_homes:
            return None
        self.refusal = "deadline"
        reports = yield from current.open_rounds(roll, gossip_rounds(self._fanout or 1, ladder.exact))
        if ladder.exact and (roll.present & fleet.generator & ~reports.alive).any():
            return None  # it could not report its setpoint, so do not take a total that can't be used
        try:
            settled = yield from current.recover(roll, reports)
        except SinglesOut:
            return None if self._retries.can_bench else Verdict("too_little_cover")
        if settled is None:
            return None
        participants, totals = settled
        if not self._certified(totals, self._allowed_kw(totals, participants) if self._fanout else 0.0):
            yield from current.inspect(roll, reports)
            return None
        if not ladder.exact:
            self._scouted(ladder, totals, participants, reports.alive, current.roster - current.gone)
            return None
        return (yield from self._conclude(current, ladder, totals, participants))

    def _scouted(
        self, ladder: Ladder, totals: Totals, participants: Flags, alive: Flags, hosts: set[int]
    ) -> None:
        """Allow for the noise, and for as many homes again to crash as have so far."""
        noise_kw = scouting_spread_kw(int((participants & self._fleet.homes).sum()))
        if self._certified(totals, noise_kw):
            crashed = 1 - alive.sum() / max(1, self._fleet.host_sizes[sorted(hosts)].sum())
            drift_kw = max(0.0, totals.size_kw) * (_LEAST_DRIFT + max(0.0, crashed))
            self._search.scouted(ladder, totals.at_probes_kw, noise_kw, drift_kw + totals.bound_kw)

    def _conclude(
        self, current: CoordinatorPass, ladder: Ladder, totals: Totals, participants: Flags
    ) -> Steps[Verdict | None]:
        allowed_kw = balance_tolerance_kw(totals.size_kw - totals.bound_kw) / 2
        if not self._certified(totals, allowed_kw):
            return None
        resolution_kw = min(0.5 * participants.sum() / UNITS_PER_KW, allowed_kw / 2)  # each agent rounds
        found = self._search.totalled(ladder, totals.at_probes_kw, totals.bound_kw, resolution_kw)
        if isinstance(found, Imbalance):
            if self._generators_are_back(current):
                return None
            return Verdict(found.reason, imbalance_kw=found.imbalance_kw, participants=participants)
        if found is None:
            if (np.abs(totals.at_probes_kw) <= totals.bound_kw).any():
                self._fanout = 0  # gossip's own rounding is too coarse to tell; gathering is exact
            return None
        generators = yield from current.schedule_generators(participants, found)
        if generators is None:
            return None
        return Verdict(None, found, None, participants, generators, current.announce.pass_id, totals.bound_kw)

    def _generators_are_back(self, current: CoordinatorPass) -> bool:
        """A shortage is not certain if a generator only missed the pass, as when its link was reset."""
        fleet = self._fleet
        missed = self._available() - (current.roster - current.gone)
        back = missed - self.dropped - current.exchange.given_up - self._welcomed_back
        back = {host for host in back if fleet.host_sizes[host] > fleet.host_homes[host]}
        self._welcomed_back |= back
        return bool(back)

    def _allowed_kw(self, totals: Totals, participants: Flags) -> float:
        if self._ladder.exact:
            return balance_tolerance_kw(totals.size_kw - totals.bound_kw) / 2
        return scouting_spread_kw(int((participants & self._fleet.homes).sum()))

    def _certified(self, totals: Totals, allowed_kw: float) -> bool:
        if totals.bound_kw > allowed_kw:
            log.warning("pass %d of interval %d failed its certificate", self.passes, self._gate.interval)
            self._fanout = 0  # if gossip was only too slow on this graph, gathering will not be
        return totals.bound_kw <= allowed_kw

    def _too_few(self, current: CoordinatorPass) -> Steps[Verdict | None]:
        """Stalled hosts get two more tries, and those that are down have until the deadline."""
        self.refusal, self._short_rolls = "too_few_homes", self._short_rolls + 1
        tried, silent = set(current.roster), current.gone | self.dropped
        self._forgive()
        if silent and self._short_rolls < 3:
            return None
        while not self._available() - tried:
            tried &= self._ready()
            if tried == self._hosts - self.offenders.banned:
                return Verdict("too_few_homes")
            yield from self._pause()
        return None

    def _forgive(self) -> None:
        self.dropped.clear()
        self._timeouts = Timeouts(self._tuning.silence_s, frozenset())

    def _too_thin(self, roll: Roll) -> bool:
        """Whether so many lack cover that the pass should be run again, with backups and a longer timeout.

        If it happens twice, the rest go on without any host or agent that is cut off from its neighbours. But
        homes are not left out for what befell their neighbours: that interval is refused.
        """
        bare = roll.answered & ~roll.present
        if bare.sum() <= MAY_SIT_OUT * roll.answered.sum():
            return False
        if self._thin_rolls:
            unheard = np.zeros_like(bare)
            unheard[self._graph.src[roll.unheard]] = unheard[self._graph.dst[roll.unheard]] = True
            host, hosts = self._fleet.host, self._fleet.hosts
            cut_off, up = (
                np.bincount(host[some], minlength=hosts) for some in (bare & unheard, roll.answered)
            )
            self.dropped |= set(np.flatnonzero(2 * cut_off > up).tolist())
            self.offenders.excluded |= self._mute(roll) & bare & (2 * cut_off <= up)[host]
        self._thin_rolls, self.refusal = self._thin_rolls + 1, "too_little_cover"
        return True

    def _mute(self, roll: Roll) -> Flags:
        """Agents on most of whose edges nothing got through, although the other end was there."""
        ends = np.concatenate([self._graph.src[roll.unheard], self._graph.dst[roll.unheard]])
        mute: Flags = 2 * np.bincount(ends, minlength=self._fleet.agents) > self._graph.degree
        return mute
