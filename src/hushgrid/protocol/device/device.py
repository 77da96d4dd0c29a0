"""A host's devices as a state machine: it joins the passes that it may, and follows the records."""

import math
from collections import deque
from contextlib import suppress
from functools import lru_cache

import numpy as np

from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.graph import draw_edges
from hushgrid.fleet.names import Peer
from hushgrid.fleet.wiring import Wiring
from hushgrid.market.timetable import Timetable
from hushgrid.market.units import Index
from hushgrid.protocol import messages as m
from hushgrid.protocol import timeouts
from hushgrid.protocol.device.admission import objection
from hushgrid.protocol.device.chain import Chain
from hushgrid.protocol.device.device_pass import DevicePass
from hushgrid.protocol.device.early_frames import EarlyFrames
from hushgrid.protocol.device.gates import Gates
from hushgrid.protocol.device.jobs import Account, GiveAccount, Quote, Recover, Recovered
from hushgrid.protocol.device.market_clock import MarketClock
from hushgrid.protocol.device.neighbours import LinkHistory
from hushgrid.protocol.device.price_checks import PriceChecks
from hushgrid.protocol.device.stalls import Stalls
from hushgrid.protocol.step import Context, Disconnected, Done, Event, Received, Senses, Step, Tick
from hushgrid.protocol.world import Membership
from hushgrid.system.errors import Rejected

_EARLY_FRAMES, _EARLY_BYTES = 512, 1 << 28  # of a pass that has yet to be announced


class Device:
    def __init__(
        self, senses: Senses, number: int, membership: Membership, timetable: Timetable, recovered: Recovered
    ) -> None:
        self._context = Context(senses)
        self._number = number
        self._membership = membership
        self._fleets: deque[Fleet] = deque([membership.fleet], maxlen=2)
        self._wiring = lru_cache(maxsize=3)(
            lambda fleet, absent: Wiring(fleet, draw_edges(fleet, absent), number)
        )
        self._life = self._context.nonce()
        clock = MarketClock(self._context)
        self._gates = Gates(self._context, timetable, clock)
        self._chain = Chain(self._context, membership, timetable, clock)
        self._chain.start_from(recovered.head)
        self._last_commit: tuple[Peer, m.Commit] | None = None
        self._stalls = Stalls(senses.now())
        self._down: Index = np.empty(0, np.int32)
        self._passes = recovered.passes
        """Those that it has joined in the newest interval."""
        self.current: DevicePass | None = None
        self._quoting: Quote | None = None
        self._proposals: dict[int, m.Propose] = {}
        """By pass, in the newest interval."""
        self._checks = PriceChecks(self._context, finished=self._acknowledge)
        self._links = LinkHistory()
        self._early = EarlyFrames(_EARLY_FRAMES, _EARLY_BYTES)

    @property
    def next_interval(self) -> int:
        return self._chain.next_interval

    @property
    def agents(self) -> Index:
        return self._fleets[-1].agents_of(self._number)

    @property
    def wiring(self) -> Wiring:
        """When no host is stepped over."""
        return self._wiring(self._fleets[-1], ())

    def lose(self, agents: Index) -> None:
        """These agents have crashed. Nobody is told, and they do nothing until `regain`."""
        self._down = np.union1d(self._down, agents)
        if self.current:
            self.current.alive &= ~np.isin(self.current.wiring.agents, agents)

    def regain(self) -> None:
        self._down = self._down[:0]

    def step(self, event: Event) -> Step:
        match event:
            case Tick():
                self._context.step.wake_in_s = self._tick()
            case Received(peer, message):
                self._stalls.due(self._context.now())
                try:
                    self._receive(peer, message)
                except (Rejected, m.Malformed) as rejection:
                    self._context.step.rejected = rejection
            case Done(job, result, error):
                job.finish(result, error)
                if isinstance(job, GiveAccount) and not error:
                    self._give_account(job, result)
                elif isinstance(job, Quote) and not error:
                    # Twice, since nothing else would show its loss.
                    self._context.send([job.leader] * 2, m.Dispatch(job.propose.pass_id, result))
                elif isinstance(job, Recover) and not error:
                    self._chain.start_from(result.head)
            case Disconnected(peer) if self.current and self.current.leader == peer:
                self.current = None
        return self._context.end_step()

    def _tick(self) -> float:
        self._stalls.running(self._context.now())
        self._follow_directory()
        self._chain.hold_if_overdue(self.agents)
        wake_in_s = min(timeouts.IDLE_TICK_S, self._gates.tick(self.agents, self.next_interval))
        if self.current:
            wake_in_s = min(wake_in_s, self.current.tick())
            self._checks.ratio = self.current.ratio or self._checks.ratio
        wake_in_s = min(wake_in_s, self._checks.tick())
        self._stalls.due(self._context.now() + wake_in_s)
        return wake_in_s

    def _receive(self, peer: Peer, message: m.Message) -> None:
        match peer.role, message:
            case "host", m.Shares() | m.Heartbeat():
                self._from_neighbour(peer.number, message)
            case "host", m.Ratio():
                self._checks.hear(peer.number, message)
            case "coordinator", m.Announce():
                self._join(peer, message)
            case "coordinator", m.Propose():
                self._quote(peer, message)
            case "coordinator", m.InPass():
                self._from_leader(peer, message)
            case "coordinator", m.Commit():
                self._follow(peer, message)
            case "coordinator", m.Summon():
                self._context.do(GiveAccount(peer, self.next_interval, message))
            case "coordinator", m.Ping():
                self._context.send([peer], message)
            case "coordinator", m.NewDirectory():  # the membership has it already
                self._follow_directory()
                self._context.do(GiveAccount(peer, self.next_interval))
            case _:
                raise Rejected("unexpected_message")

    def _follow_directory(self) -> None:
        fleet = self._membership.fleet
        if fleet.version == self._fleets[-1].version:
            return
        self._fleets.append(fleet)
        if not self._chain.head_is_genuine():
            self._chain.start_from(None)
            self._life = self._context.nonce()
            self._context.do(Recover())

    # Passes.

    def _join(self, leader: Peer, announce: m.Announce) -> None:
        if self._pass(leader, announce.pass_id):
            raise Rejected("replayed_announcement")  # only a duplicate, so the leader need not be told
        if announce.version < self._fleets[-1].version:
            self._context.send([leader], m.NewDirectory(self._membership.signed))
        earlier = [other for other in self._passes if other.interval == announce.interval]
        fleet = next((fleet for fleet in self._fleets if fleet.version == announce.version), None)
        reason = (
            objection(announce, earlier, fleet, self._number, self.next_interval)
            if fleet
            else "other_directory"
        )
        reason = reason or self._gates.objection(announce.interval)
        if reason:
            newest_number = earlier[-1].number if earlier else 0
            self._context.send([leader], m.Refusal(announce.pass_id, reason, newest_number))
            raise Rejected(reason)
        assert fleet
        if not earlier:
            self._chain.gate_closed()
            self._proposals.clear()
        self._passes = [*earlier, announce]
        wiring = self._wiring(fleet, tuple(announce.off_roster) if announce.backups else ())
        usual = self._wiring(fleet, ())
        read_by = math.inf if wiring.generator.all() else self._gates.read_by(announce.interval)
        self.current = DevicePass(
            self._context, self._membership, leader, announce, fleet, wiring, usual, self._links, read_by
        )
        self.lose(self._down)
        for host, frame in self._early.take(announce.pass_id):
            with suppress(Rejected, m.Malformed):  # as good as lost
                self.current.from_neighbour(host, frame)

    def _pass(self, leader: Peer, pass_id: int) -> DevicePass | None:
        if self.current and self.current.leader == leader and self.current.announce.pass_id == pass_id:
            return self.current
        return None

    def _has_joined(self, pass_id: int) -> bool:
        return any(announce.pass_id == pass_id for announce in self._passes)

    def _from_neighbour(self, host: int, message: m.Shares | m.Heartbeat) -> None:
        self._links.dead.discard(host)
        if self.current and message.pass_id == self.current.announce.pass_id:
            self.current.from_neighbour(host, message)
        elif (
            isinstance(message, m.Shares)
            and message.phase == "secret"
            and not self._has_joined(message.pass_id)
        ):
            self._early.keep(host, message)

    def _from_leader(self, leader: Peer, message: m.InPass) -> None:
        current = self._pass(leader, message.pass_id)
        match message:
            case m.Poll() if not current and self._has_joined(message.pass_id):
                self._context.send([leader], m.Refusal(message.pass_id, "left_the_pass", 0))
            case m.Poll() if not current:
                self._context.send([leader], m.Progress(message.pass_id, message.turn, "missing"))
            case m.Gone() if current and self._number in message.hosts:
                self.current = None
            case _ if current:
                current.from_leader(message)

    def _quote(self, leader: Peer, propose: m.Propose) -> None:
        """Only generators answer, at one price a pass. Their setpoints are public; a home's never is."""
        announce = next((each for each in self._passes if each.pass_id == propose.pass_id), None)
        if announce is None:
            return self._context.send([leader], m.Dispatch(propose.pass_id, {}))
        if self._proposals.setdefault(propose.pass_id, propose) != propose:
            raise Rejected("second_proposal")
        self._checks.propose(propose)
        generators = np.setdiff1d(self.agents[self.wiring.generator], self._down)
        if self._quoting is None or self._quoting.done or self._quoting.propose != propose:
            self._quoting = self._context.do(Quote(leader, announce.interval, propose, generators))

    # Records.

    def _follow(self, leader: Peer, commit: m.Commit) -> None:
        if (leader, commit) == self._last_commit:
            return  # the second copy
        self._last_commit = leader, commit
        try:
            if commit.life != self._life:
                raise Rejected("commit_to_an_earlier_life")
            for record in self._chain.follow(commit, self.agents, self._down):
                self._checks.begin(record)
        finally:
            if self.current and self.current.announce.interval < self.next_interval:
                self.current = None
            self._acknowledge()

    def _acknowledge(self) -> None:
        """To whoever sent the last `Commit`."""
        assert self._last_commit
        self._context.do(GiveAccount(self._last_commit[0], self.next_interval))

    def _give_account(self, job: GiveAccount, account: Account) -> None:
        if job.summons is None:
            self._context.send(
                [job.leader], self._standing(min(job.next_interval, self.next_interval), account)
            )
            return
        last = self._passes[-1] if self._passes else None
        hello = m.Hello(
            nonce=job.summons.nonce,
            standing=self._standing(self.next_interval, account),
            head_hash=self._chain.head.hash if self._chain.head else None,
            records=account.records,
            pass_interval=last.interval if last else 0,
            pass_number=last.number if last else 0,
            gate_closed_at=last.gate_closed_at if last else 0.0,
        )
        self._context.send([job.leader], hello)

    def _standing(self, next_interval: int, account: Account) -> m.Acted:
        return m.Acted(
            life=self._life,
            uptime_s=self._context.now(),
            clock=self._context.wall(),
            version=self._fleets[-1].version,
            next_interval=next_interval,
            idle=self.agents[~np.isin(self.agents, account.followed)].tobytes(),
            stall_s=self._stalls.longest_s,
            damaged=account.damaged,
            contradiction=account.contradiction,
            price_check=self._checks.newest,
            checking=self._checks.busy,
        )
