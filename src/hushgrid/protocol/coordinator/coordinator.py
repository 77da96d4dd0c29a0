"""A coordinator's state machine: it leads while the `election` says so, and otherwise keeps its links warm.

Leading is for efficiency. Safety rests on the auditor, which signs one record for each interval: a leader
that has been deposed and does not know it can disturb a pass, but can't commit.
"""

import logging
from collections.abc import Callable

from hushgrid.fleet.names import Peer
from hushgrid.market.timetable import Timetable
from hushgrid.protocol import messages as m
from hushgrid.protocol import timeouts
from hushgrid.protocol.cell.concentrator import Concentrator
from hushgrid.protocol.cell.head_relay import HeadRelay
from hushgrid.protocol.clocks import SleepCheck
from hushgrid.protocol.coordinator.auditor_link import AuditorLink
from hushgrid.protocol.coordinator.election import Election
from hushgrid.protocol.coordinator.health import Health, added_up
from hushgrid.protocol.coordinator.leader import Leader
from hushgrid.protocol.coordinator.ledger_watch import LedgerWatch
from hushgrid.protocol.coordinator.market_time import MarketTime
from hushgrid.protocol.coordinator.resources import Resources, StartOver
from hushgrid.protocol.coordinator.stopwatch import Stopwatch
from hushgrid.protocol.coordinator.tuning import Tuning
from hushgrid.protocol.ledger import Unavailable
from hushgrid.protocol.liars import with_liars
from hushgrid.protocol.step import Connected, Context, Disconnected, Done, Event, Received, Senses, Step, Tick
from hushgrid.protocol.work import Work, sleep
from hushgrid.protocol.world import Membership
from hushgrid.system.errors import Rejected

log = logging.getLogger(__name__)

_GUILTY_NAMED = 100


class CoordinatorMachine:
    def __init__(
        self,
        senses: Senses,
        number: int,
        membership: Membership,
        timetable: Timetable,
        tuning: Tuning,
        may_close_gate: Callable[[int], bool] = lambda _: True,
    ) -> None:
        self._context = context = Context(senses)
        self._membership = membership
        self.concentrator = Concentrator(context, membership)
        self._auditor = AuditorLink(context, membership)
        self._auditor_for_terms = AuditorLink(context, membership)
        self.stopwatch = Stopwatch(context, number, self._auditor)
        self._heads = HeadRelay(context, "auditor")
        self._election = Election(context, number, membership, lambda: self.concentrator.route_to(0))
        self._resources = Resources(
            context,
            number,
            membership,
            timetable,
            tuning,
            self.concentrator,
            self._election,
            self._auditor,
            self._auditor_for_terms,
            MarketTime(context, membership),
            SleepCheck(context, timeouts.clock_slack_s(timetable.period_s)),
            senses.now(),
            LedgerWatch(senses.now),
            self.stopwatch,
            may_close_gate,
        )
        self.leader: Leader | None = None
        self._problem: str | None = None
        """With the ledger, or with this coordinator's key."""
        self._revoked_keys = membership.revoked_keys
        self._untold: set[Peer] = set()
        """Connected peers that may not know of those."""
        self._campaigning = self._campaign()
        self._stand_by()

    def step(self, event: Event) -> Step:
        if self._heads.takes(event):
            return self._context.end_step()
        try:
            match event:
                case Received(peer, message):
                    self._receive(peer, message)
                case Tick():
                    self._context.step.wake_in_s = self._tick()
                case Done(job, result, error):
                    job.finish(result, error)
                case Connected() | Disconnected():
                    self._note_link(event)
        except (Rejected, m.Malformed) as rejection:
            self._context.step.rejected = rejection
        except StartOver as reason:
            self._step_down(str(reason))
        return self._context.end_step()

    def health(self) -> Health:
        leader, cells = self.leader, self.leader and self.leader.cells
        healths = cells.healths() if cells else {}
        forked = [each.forked for each in healths.values() if each.forked is not None]
        problem = (leader.problem() if leader else None) or self._problem
        if problem is None and forked:
            problem = f"host {min(forked)} is on another chain; see the runbook, under 'A fork'"
        hosts = [host for each in healths.values() for host in each.listed] if cells else self._own_hosts()
        hosts = with_liars(hosts, leader.inherited_liars if leader else {}, self._membership.fleet)
        guilty = (host.host for host in hosts if host.complaint in m.PROVEN)
        connected = self._election.connected["concentrator"] - (cells.unusable() if cells else set())
        of_clearing, timed = self._auditor.health(), self.stopwatch.recent.values()
        return Health(
            coordinator=self._resources.number,
            leading=leader is not None,
            phase=leader.phase.now.name.lower() if leader else "following",
            problem=problem,
            next_interval=cells.next_interval if cells else 0,
            hosts=hosts,
            clearing_s={it.interval: it.clearing_s for it in timed if it.clearing_s is not None},
            guilty=[a for h in guilty for a in self._membership.fleet.agents_of(h).tolist()][:_GUILTY_NAMED],
            idle_generators=leader.idle_generators() if leader else [],
            price_checks=added_up([each.price_checks for each in healths.values()]),
            auditor=of_clearing if of_clearing.problem or not leader else self._auditor_for_terms.health(),
            cells=[cells.health_of(cell, healths) for cell in cells.numbers] if cells else [],
            concentrators={each: each in connected for each in self._membership.concentrators},
            false_total=cells.problem if cells else None,
            new_homes=leader.new_homes() if leader else 0,
            low_share=leader.low_share() if leader else None,
            day_ahead=self._auditor.day_ahead if leader else "",
            is_superseded=leader is not None and leader.is_superseded(),
            has_an_unproved_head=leader is not None and leader.has_an_unproved_head(),
        )

    def _own_hosts(self) -> list[m.HostHealth]:
        cell, connected = self._membership.fleet.cell(0), self.concentrator.connected
        sizes = zip(cell.host_numbers, cell.host_sizes.tolist(), strict=True)
        return [m.HostHealth(h, agents, "up" if h in connected else "gone") for h, agents in sizes if agents]

    def _note_link(self, event: Connected | Disconnected) -> None:
        role, number = event.peer
        self._election.pinged_at.pop(event.peer, None)
        if isinstance(event, Connected):
            self._election.connected[role].add(number)
            if self._revoked_keys and role != "host":  # hosts are many, and the next leader tells them
                self._untold.add(event.peer)
        else:
            self._untold.discard(event.peer)
            self._election.connected[role].discard(number)
            if role == "concentrator":
                self._election.note_lost_link(number)
        if role == "host":
            self.concentrator.step(event)
        elif role == "concentrator" and self.leader and self.leader.cells:
            self.leader.cells.note_new_connection(number)
        elif role == "auditor":
            for link in (self._auditor, self._auditor_for_terms):
                link.note_link(number, is_up=isinstance(event, Connected))
            if isinstance(event, Connected):
                self.concentrator.note_auditors_link(event.peer)

    def _receive(self, peer: Peer, message: m.Message) -> None:
        match peer.role, message:
            case _, m.NewDirectory():
                pass  # the membership has it already
            case _, m.Ping():
                self._election.pinged_at.pop(peer, None)
            case "host", _:
                self.concentrator.step(Received(peer, message))
            case "concentrator", m.CellStates():
                if self.leader and self.leader.cells:
                    self.leader.cells.hear(peer.number, message)
            case "concentrator", m.AskTime():
                if self.leader:
                    self.leader.tell_the_time(peer, message)
            case "auditor", m.Seals():
                self.concentrator.hear_auditor(peer, message)
            case "auditor", m.ReceiptsChecked():
                if self.leader and self.leader.cells:
                    self.leader.cells.acts.hear_auditor(peer.number, message)
            case "auditor", m.Time():
                if self.leader:
                    self.leader.hear_auditor(peer.number, message)
            case "auditor", _ if isinstance(message, m.AuditReply):
                self._auditor.receive(peer.number, message)
                self._auditor_for_terms.receive(peer.number, message)
            case _:
                raise Rejected("unexpected_message")

    def _tick(self) -> float:
        self._spread_revocations()
        if problem := self._membership.key_problem:
            self._leave_the_lead_to_others(problem)
            return timeouts.LEADER_TICK_S
        if self._auditor.is_overdue or self._auditor_for_terms.is_overdue:
            self._election.ping("auditor")
        next(self._campaigning)
        if self.leader:
            return self.leader.tick()
        self._stand_by()
        return timeouts.CAMPAIGN_EVERY_S / 2

    def _spread_revocations(self) -> None:
        """Other changes wait for the leader, but a leader that is revoked will tell nobody."""
        membership = self._membership
        if membership.revoked_keys != self._revoked_keys:
            self._revoked_keys = membership.revoked_keys
            self._untold = {Peer(role, n) for role, each in self._election.connected.items() for n in each}
        for peer in () if self.leader else sorted(self._untold):
            is_host = peer.role == "host"
            signed = (
                membership.signed_for(membership.fleet.cell_of(peer.number)) if is_host else membership.signed
            )
            self._context.send([peer], m.NewDirectory(signed))
        self._untold.clear()

    def _stand_by(self) -> None:
        """A follower keeps links with the hosts that it would run."""
        self.concentrator.follow_directory()
        self.concentrator.serve([0] if self._membership.concentrators else [*self._membership.fleet.cells])
        self.concentrator.draw_graphs()

    def _leave_the_lead_to_others(self, key_problem: str) -> None:
        """Hosts would act on none of its records."""
        if key_problem != self._problem:
            log.error("this coordinator can't lead: %s", key_problem)
            self._problem = key_problem
            self._step_down(key_problem)
            self._election.resign()
            self._campaigning = self._campaign()

    def _campaign(self) -> Work[None]:
        self._problem = None
        while True:
            next_at = self._context.now() + timeouts.CAMPAIGN_EVERY_S
            try:
                why_not = yield from self._election.campaign()
            except Unavailable as error:
                self._ledger_is_unavailable(error)
            else:
                self._ledger_has_answered(why_not)
            yield from sleep(self._context, next_at - self._context.now())

    def _ledger_is_unavailable(self, error: Unavailable) -> None:
        if not self._problem:
            log.warning("the ledger is unavailable: %s", error)
        self._problem = f"the ledger is unavailable: {error}"
        if self._context.now() - self._election.read_at > timeouts.LEAD_UNCONFIRMED_S:
            self._step_down(self._problem)

    def _ledger_has_answered(self, why_not_lead: str | None) -> None:
        if self._problem:
            log.info("the ledger is available again")
        self._problem = None
        self._resources.ledger_watch.note_lease(is_held=not why_not_lead)
        if why_not_lead:
            self._step_down(why_not_lead)
        elif self.leader is None:
            log.info("leading")
            self.leader = Leader(self._resources)

    def _step_down(self, why: str) -> None:
        if self.leader:
            log.warning("no longer leading: %s", why)
            self.leader = None
            self._auditor.stand_down()
            self._auditor_for_terms.drop()
            self._context.send(self._resources.time.auditors, m.EndTerm())
            self.concentrator.stand_down()
