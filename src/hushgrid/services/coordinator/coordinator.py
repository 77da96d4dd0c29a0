"""A coordinator: it leads while the ledger says so, and otherwise only keeps its links warm.

Leading is for efficiency. Safety rests on the ledger's compare-and-swap: a leader that has been deposed and
does not know it can disturb a pass, but can't commit, and so has nothing to sign.

A leader that reaches clearly fewer agents than a follower does makes way for it: see `handover`.
"""

import logging
from concurrent.futures import Future
from functools import lru_cache

import numpy as np

from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.graph import draw_edges
from hushgrid.fleet.names import Peer
from hushgrid.fleet.wiring import Graph
from hushgrid.market.timetable import Timetable
from hushgrid.protocol import messages as m
from hushgrid.protocol.coordinator.exchange import FromHost
from hushgrid.protocol.coordinator.handover import Handover, HostsAreBack
from hushgrid.protocol.coordinator.health import TOO_SLOW, Health, HostHealth
from hushgrid.protocol.coordinator.leader import Leader, StartOver
from hushgrid.protocol.coordinator.reach import Reach
from hushgrid.protocol.coordinator.tuning import Tuning
from hushgrid.protocol.ledger import Ledger, Unavailable
from hushgrid.protocol.world import Membership, World
from hushgrid.system.errors import Rejected

log = logging.getLogger(__name__)

_TICK_S = 0.05
_CAMPAIGN_EVERY_S = 0.3
_LEAD_UNCONFIRMED_S = 5.0


class Coordinator:
    def __init__(
        self,
        world: World,
        number: int,
        membership: Membership,
        timetable: Timetable,
        ledger: Ledger,
        tuning: Tuning,
    ) -> None:
        self._world, self._number, self._membership = world, number, membership
        self._timetable, self._ledger, self._tuning = timetable, ledger, tuning
        self._graphs = lru_cache(maxsize=3)(_graph)
        self._graphs(membership.fleet, ())
        self._connected: set[int] = set()
        self._reach = Reach(world, membership, self._connected)
        self._handover = Handover(world, number, ledger, self._reach)
        self._started_at = world.now()
        self.leader: Leader | None = None
        self._campaign: Future[tuple[bool, bytes]] | None = None
        self._campaigned_at = self._confirmed_at = -np.inf
        self._problem: str | None = None
        self._key_problem: str | None = None

    def connected(self, peer: Peer) -> None:
        if peer.role == "host":
            self._connected.add(peer.number)
            self._reach.heard(peer.number)
            if self.leader:
                self.leader.summon([peer.number])

    def disconnected(self, peer: Peer) -> None:
        if peer.role == "host":
            self._connected.discard(peer.number)
            if self.leader:
                self.leader.left(peer.number)
                if not self._connected:
                    log.warning("no host is connected")

    def receive(self, peer: Peer, message: m.Message) -> None:
        if peer.role != "host" or not isinstance(
            message, FromHost | m.Hello | m.Acted | m.NewDirectory | m.Ping
        ):
            raise Rejected("unexpected_message")
        if isinstance(message, m.NewDirectory):
            self._membership.adopt(message.signed)
        elif isinstance(message, m.Ping):
            self._reach.heard(peer.number)
        elif self.leader is None:
            return
        elif isinstance(message, m.Hello):
            self.leader.hello(peer.number, message)
        elif isinstance(message, m.Acted):
            self.leader.acted(peer.number, message)
        elif (current := self.leader.current_pass) and message.pass_id == current.announce.pass_id:
            current.exchange.receive(peer.number, message)

    def poll(self) -> float:
        if self._lacks_a_key():
            return _TICK_S
        self._reach.tend()
        self._contest_the_lead()
        if self.leader is None or self.leader.phase == "waiting":
            self._graphs(self._membership.fleet, ())  # so that a new directory is ready before its first gate
        if self.leader is None:
            return _CAMPAIGN_EVERY_S / 2
        try:
            self.leader.tend()
            next(self.leader.steps)
        except StartOver:
            self._step_down("the ledger is not as this leader left it")
            return _TICK_S
        except HostsAreBack:
            self._step_down("starting the interval again, because the hosts that it lost are back")
            return _TICK_S
        due_s = self.leader.wake_at - self._world.now()
        return min(_TICK_S, due_s) if due_s > 0 else _TICK_S

    def health(self) -> Health:
        leader = self.leader
        sizes = self._membership.fleet.host_sizes.tolist()
        hosts = [self._host_health(host, agents) for host, agents in enumerate(sizes) if agents]
        if leader is None:
            problem = self._key_problem or self._problem
            return Health(self._number, False, "following", problem, 0, hosts, {})
        problem = leader.problem or self._problem
        if problem is None and (forked := leader.delivery.forked):
            problem = f"host {min(forked)} is on another chain; see the runbook, under 'A fork'"
        progress = leader.phase, problem, leader.next_interval
        return Health(
            self._number, True, *progress, hosts, leader.clearing_s, leader.guilty, leader.idle_generators()
        )

    def _host_health(self, host: int, agents: int) -> HostHealth:
        complaint = self.leader.complaints.get(host) if self.leader else None
        standing = self.leader.delivery.hosts.get(host) if self.leader else None
        damaged = standing.said.damaged if standing else 0
        if host not in self._connected:
            return HostHealth(host, agents, "gone", complaint)
        return HostHealth(host, agents, "slow" if complaint in TOO_SLOW else "up", complaint, damaged)

    def _lacks_a_key(self) -> bool:
        """Hosts would act on none of its records, so it leaves the lead to the others."""
        problem = self._membership.key_problem
        if problem and not self._key_problem:
            log.error("this coordinator can't lead: %s", problem)
            self._step_down(problem)
            self._world.submit(self._ledger.resign)
            self._campaign = None
        self._key_problem = problem
        return problem is not None

    def _contest_the_lead(self) -> None:
        now = self._world.now()
        if self._campaign and self._campaign.done():
            campaign, self._campaign = self._campaign, None
            try:
                self._settle_lead(*campaign.result())
                if self._problem:
                    log.info("the ledger is available again")
                self._confirmed_at, self._problem = now, None
            except Unavailable as error:
                if not self._problem:
                    log.warning("the ledger is unavailable: %s", error)
                self._problem = f"the ledger is unavailable: {error}"
                if now - self._confirmed_at > _LEAD_UNCONFIRMED_S:
                    self._step_down(self._problem)
        if self._campaign is None and now - self._campaigned_at >= _CAMPAIGN_EVERY_S:
            self._campaign = self._handover.campaign(leading=self.leader is not None)
            self._campaigned_at = now

    def _settle_lead(self, leading: bool, notice: bytes) -> None:
        self._handover.read(notice)
        if not leading:
            self._step_down("another coordinator leads")
            self._handover.follow()
        elif why := self._handover.lead():
            self._step_down(why)
        elif self.leader is None:
            log.info("leading")
            self.leader = Leader(
                self._world,
                self._number,
                self._membership,
                self._timetable,
                self._ledger,
                self._tuning,
                self._graphs,
                self._connected,
                self._started_at,
                self._handover.clear,
            )

    def _step_down(self, why: str) -> None:
        if self.leader:
            log.warning("no longer leading: %s", why)
            self.leader.steps.close()
            self.leader = None


def _graph(fleet: Fleet, standing_in_for: tuple[int, ...]) -> Graph:
    return Graph(fleet, draw_edges(fleet, standing_in_for))
