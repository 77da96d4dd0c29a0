"""A coordinator's state machine: it leads while the ledger says so, and otherwise only keeps its links warm.

Leading is for efficiency. Safety rests on the ledger's compare-and-swap: a leader that has been deposed and
does not know it can disturb a pass, but can't commit, and so has nothing to sign.

A leader that reaches clearly fewer agents than a follower does makes way for it: see `handover`.
"""

import logging
import math
from functools import lru_cache

from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.graph import draw_edges
from hushgrid.fleet.names import Peer
from hushgrid.fleet.wiring import Graph
from hushgrid.market.timetable import Timetable
from hushgrid.protocol import messages as m
from hushgrid.protocol import timeouts
from hushgrid.protocol.coordinator.auditor_link import AuditorLink
from hushgrid.protocol.coordinator.exchange import FromHost
from hushgrid.protocol.coordinator.handover import Handover, StartOver
from hushgrid.protocol.coordinator.health import SHOWN_AS, TOO_SLOW, Health, HostHealth
from hushgrid.protocol.coordinator.jobs import Campaign, Resign, Standings
from hushgrid.protocol.coordinator.leader import Leader
from hushgrid.protocol.coordinator.office import Office
from hushgrid.protocol.coordinator.reach import Reach
from hushgrid.protocol.coordinator.tuning import Tuning
from hushgrid.protocol.ledger import Unavailable
from hushgrid.protocol.phases import LeaderPhase
from hushgrid.protocol.step import Connected, Context, Disconnected, Done, Event, Received, Senses, Step, Tick
from hushgrid.protocol.world import Membership
from hushgrid.system.errors import Rejected

log = logging.getLogger(__name__)


class CoordinatorMachine:
    def __init__(
        self, senses: Senses, number: int, membership: Membership, timetable: Timetable, tuning: Tuning
    ) -> None:
        self._context = context = Context(senses)
        self._number = number
        self._membership = membership
        self._connected: set[int] = set()
        self._reach = Reach(context, membership, self._connected)
        self._handover = Handover(context, number, self._reach)
        self._auditor = AuditorLink(context, membership)
        self._graphs = lru_cache(maxsize=3)(_graph)
        self._graphs(membership.fleet, ())
        self._office = Office(
            context,
            number,
            membership,
            timetable,
            tuning,
            self._graphs,
            self._handover,
            self._auditor,
            self._connected,
            senses.now(),
        )
        self.leader: Leader | None = None
        self._campaign: Campaign | None = None
        self._campaigned_at = self._confirmed_at = -math.inf
        self._ledger_problem: str | None = None
        self._key_problem: str | None = None

    def step(self, event: Event) -> Step:
        match event:
            case Received(peer, message):
                try:
                    self._receive(peer, message)
                except (Rejected, m.Malformed) as rejection:
                    self._context.step.rejected = rejection
            case Tick():
                self._context.step.wake_in_s = self._tick()
            case Done(job, result, error):
                job.finish(result, error)
            case Connected(Peer("host", host)):
                self._host_connected(host)
            case Disconnected(Peer("host", host)):
                self._host_disconnected(host)
            case Connected(Peer("auditor", replica)):
                self._auditor.connected(replica)
            case Disconnected(Peer("auditor", replica)):
                self._auditor.disconnected(replica)
        return self._context.end_step()

    def health(self) -> Health:
        leader = self.leader
        sizes = self._membership.fleet.host_sizes.tolist()
        hosts = [self._host_health(host, agents) for host, agents in enumerate(sizes) if agents]
        if leader is None:
            problem = self._key_problem or self._ledger_problem
            return Health(
                self._number, False, "following", problem, 0, hosts, {}, auditor=self._auditor.health()
            )
        problem = leader.problem or self._ledger_problem
        if problem is None and (forked := leader.delivery.forked):
            problem = f"host {min(forked)} is on another chain; see the runbook, under 'A fork'"
        return Health(
            coordinator=self._number,
            leading=True,
            phase=SHOWN_AS[leader.phase.now],
            problem=problem,
            next_interval=leader.next_interval,
            hosts=hosts,
            clearing_s=leader.clearing_s,
            guilty=leader.conduct.guilty,
            idle_generators=leader.idle_generators(),
            price_checks=leader.delivery.price_checks(leader.next_interval),
            auditor=self._auditor.health(),
        )

    def _host_health(self, host: int, agents: int) -> HostHealth:
        complaint = self.leader.conduct.complaints.get(host) if self.leader else None
        standing = self.leader.delivery.hosts.get(host) if self.leader else None
        if host not in self._connected:
            return HostHealth(host, agents, "gone", complaint)
        damaged = standing.said.damaged if standing else 0
        return HostHealth(host, agents, "slow" if complaint in TOO_SLOW else "up", complaint, damaged)

    def _host_connected(self, host: int) -> None:
        self._connected.add(host)
        self._reach.heard(host)
        if self.leader:
            self.leader.connected(host)

    def _host_disconnected(self, host: int) -> None:
        self._connected.discard(host)
        if self.leader:
            self.leader.disconnected(host)
            if not self._connected:
                log.warning("no host is connected")

    def _receive(self, peer: Peer, message: m.Message) -> None:
        if peer.role == "host" and isinstance(message, FromHost | m.Dispatch | m.Hello | m.Acted):
            if self.leader:
                self.leader.receive(peer.number, message)
        elif peer.role == "host" and isinstance(message, m.Ping):
            self._reach.heard(peer.number)
        elif peer.role == "auditor" and isinstance(message, m.AuditReply):
            self._auditor.receive(peer.number, message)
        elif not isinstance(message, m.NewDirectory):  # the membership has that already
            raise Rejected("unexpected_message")

    def _tick(self) -> float:
        if self._lacks_a_key():
            return timeouts.LEADER_TICK_S
        self._reach.tend()
        self._contest_the_lead()
        if self.leader is None or self.leader.phase.now is LeaderPhase.AWAITING_GATE:
            self._graphs(self._membership.fleet, ())  # so that a new directory is ready before its first gate
        if self.leader is None:
            return timeouts.CAMPAIGN_EVERY_S / 2
        try:
            return self.leader.tick()
        except StartOver as reason:
            self._step_down(str(reason))
            return timeouts.LEADER_TICK_S

    def _lacks_a_key(self) -> bool:
        """Hosts would act on none of its records, so it leaves the lead to the others."""
        problem = self._membership.key_problem
        if problem and not self._key_problem:
            log.error("this coordinator can't lead: %s", problem)
            self._step_down(problem)
            self._context.do(Resign())
            self._campaign = None
        self._key_problem = problem
        return problem is not None

    def _contest_the_lead(self) -> None:
        now = self._context.now()
        if self._campaign and self._campaign.done:
            campaign, self._campaign = self._campaign, None
            if isinstance(campaign.error, Unavailable):
                self._ledger_is_unavailable(campaign.error)
            else:
                self._ledger_has_answered(campaign.result())
        if self._campaign is None and now - self._campaigned_at >= timeouts.CAMPAIGN_EVERY_S:
            self._campaign = self._handover.campaign(leading=self.leader is not None)
            self._campaigned_at = now

    def _ledger_is_unavailable(self, error: Unavailable) -> None:
        if not self._ledger_problem:
            log.warning("the ledger is unavailable: %s", error)
        self._ledger_problem = f"the ledger is unavailable: {error}"
        if self._context.now() - self._confirmed_at > timeouts.LEAD_UNCONFIRMED_S:
            self._step_down(self._ledger_problem)

    def _ledger_has_answered(self, standings: Standings) -> None:
        if self._ledger_problem:
            log.info("the ledger is available again")
        self._ledger_problem = None
        self._confirmed_at = self._context.now()
        self._handover.read(standings.notice)
        if not standings.leading:
            self._step_down("another coordinator leads")
            self._handover.follow()
        elif why := self._handover.lead():
            self._step_down(why)
        elif self.leader is None:
            log.info("leading")
            self.leader = Leader(self._office)

    def _step_down(self, why: str) -> None:
        if self.leader:
            log.warning("no longer leading: %s", why)
            self.leader = None
            self._auditor.drop()


def _graph(fleet: Fleet, standing_in_for: tuple[int, ...]) -> Graph:
    return Graph(fleet, draw_edges(fleet, standing_in_for))
