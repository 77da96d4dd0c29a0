"""A host's devices as a state machine: it joins the passes that it may, and follows the records."""

import math
from collections import deque
from contextlib import suppress
from functools import lru_cache

import numpy as np
from msgspec.structs import replace

from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.graph import draw_edges
from hushgrid.fleet.names import Peer
from hushgrid.fleet.wiring import Wiring
from hushgrid.market.timetable import Timetable
from hushgrid.market.units import Index, among
from hushgrid.protocol import messages as m
from hushgrid.protocol import timeouts
from hushgrid.protocol.clocks import NO_DEADLINE
from hushgrid.protocol.device.admission import objection
from hushgrid.protocol.device.chain import Chain
from hushgrid.protocol.device.device_pass import DevicePass
from hushgrid.protocol.device.early_frames import EarlyFrames
from hushgrid.protocol.device.gates import Gates
from hushgrid.protocol.device.head_request import HeadRequest
from hushgrid.protocol.device.jobs import (
    Account,
    ConfirmHead,
    EndFreshness,
    GiveAccount,
    RecallCopy,
    Recovered,
    Retry,
)
from hushgrid.protocol.device.market_clock import MarketClock
from hushgrid.protocol.device.price_checks import PriceChecks
from hushgrid.protocol.device.setpoints_copy import SetpointsCopy
from hushgrid.protocol.releases import SPOKEN
from hushgrid.protocol.signing import hello_statement, sign_as_host, summary_of
from hushgrid.protocol.step import Connected, Context, Disconnected, Done, Event, Received, Senses, Step, Tick
from hushgrid.protocol.world import Membership
from hushgrid.system.errors import Rejected
from hushgrid.system.release import RELEASE

_MOST_AGENTS_FOR_A_SMALL_COPY = 64


class Device:
    def __init__(
        self, senses: Senses, number: int, membership: Membership, timetable: Timetable, recovered: Recovered
    ) -> None:
        self._context = Context(senses)
        self._number = number
        self._membership = membership
        self._fleets: deque[Fleet] = deque([membership.fleet], maxlen=2)
        self._idle_s = max(timeouts.IDLE_TICK_S, timeouts.IDLE_TICK_SHARE * timetable.deadline_s)
        self._wiring = lru_cache(maxsize=3)(
            lambda fleet, *absent: Wiring(fleet, draw_edges(fleet, *absent), fleet.own_host[number])
        )
        self.wiring = self._wiring(membership.fleet, (), b"")
        """When no host is stepped over."""
        self._life = self._context.nonce()
        self.clock = MarketClock(self._context, timeouts.clock_slack_s(timetable.period_s))
        self._gates = Gates(self._context, timetable, self.clock)
        self._chain = Chain(self._context, membership, timetable, self.clock, recovered)
        self._has_a_period = timetable.period_s is not None
        self._head_request = HeadRequest(self._context, membership) if recovered.is_silent else None
        self._copy = SetpointsCopy(self._context, membership, timetable)
        self._copy_to_send: tuple[float, Peer] | None = None
        """When a large one is due, and to whom."""
        self._jumps_minded = 0
        self._last_commit: tuple[Peer, int, int, bool, list[bytes]] | None = None
        self._commit_at = -math.inf
        self._is_behind = False
        self._down: Index = np.empty(0, np.int32)
        self._passes = recovered.passes
        """Those that it has joined in the newest interval."""
        self.current: DevicePass | None = None
        self._checks = PriceChecks(
            self._context, timeouts.RATIO_SHARE * timetable.deadline_s, raise_alarm=self._acknowledge
        )
        self._early = EarlyFrames(number)
        self._clocks_due_at = -math.inf
        """A pass takes dozens of ticks, and need not look at them in each."""

    @property
    def next_interval(self) -> int:
        return self._chain.next_interval

    @property
    def agents(self) -> Index:
        """By their numbers in the whole fleet."""
        return self.wiring.agent_numbers

    def lose(self, agents: Index) -> None:
        """These agents have crashed. Nobody is told, and they do nothing until `regain`."""
        self._down = np.union1d(self._down, agents)
        if self.current:
            self.current.alive &= ~among(self.current.wiring.agent_numbers, agents)

    def regain(self) -> None:
        self._down = self._down[:0]

    def step(self, event: Event) -> Step:
        match event:
            case Tick():
                self._context.step.wake_in_s = self._tick()
            case Received(peer, message):
                try:
                    self._receive(peer, message)
                except (Rejected, m.Malformed) as rejection:
                    self._context.step.rejected = rejection
            case Done(job, result, error):
                job.finish(result, error)
                if isinstance(job, GiveAccount) and not error:
                    self._give_account(job, result)
                elif isinstance(job, Retry) and result and self._last_commit:
                    self._acknowledge()
                elif isinstance(job, ConfirmHead) and result:
                    self._chain.resume_holding()
                    self._mind_the_clocks()
            case Connected(peer) if self._head_request:
                self._head_request.connected(peer)
            case Disconnected(peer):
                if self._head_request:
                    self._head_request.disconnected(peer)
                if self.current and self.current.leader == peer:
                    self.current = None
        return self._context.end_step()

    def _tick(self) -> float:
        self._follow_directory()
        wake_in_s = self._clocks_due_at - self._context.now()
        if wake_in_s <= 0 or not self.current:
            wake_in_s = self._mind_the_clocks()
        if self.current:
            wake_in_s = min(wake_in_s, self.current.tick())
            self._checks.ratio = self.current.ratio or self._checks.ratio
        self._checks.tick()
        if self._head_request:
            wake_in_s = min(wake_in_s, self._head_request.tick())
        if self._copy_to_send and not self.current:
            wake_in_s = min(wake_in_s, self._send_a_large_copy(*self._copy_to_send))
        return wake_in_s

    def _mind_the_clocks(self) -> float:
        has_jumped = self.clock.tick()
        if self._jumps_minded != self.clock.jumps:
            self._jumps_minded = self.clock.jumps
            self._context.do(EndFreshness())
            self.current = None  # it would be counted in, and then hold
        if has_jumped and self._last_commit:
            self._acknowledge()
        self._chain.hold_if_overdue(self.agents)
        joined = self._passes[-1].interval if self._passes else None
        wake_in_s = min(self._idle_s, self._gates.tick(self.agents, self.next_interval, joined))
        self._clocks_due_at = self._context.now() + wake_in_s
        return wake_in_s

    def _awaits_the_time(self) -> bool:
        """After a suspension, old messages come before the next tick."""
        if self.clock.notice_a_jump():
            self._mind_the_clocks()
        return self.clock.jump > 0

    def _receive(self, peer: Peer, message: m.Message) -> None:
        match "leader" if peer.runs_cells else peer.role, message:
            case "host", m.Shares():
                self._from_neighbour(peer.number, message)
            case "host" | "leader", m.Ratio():
                self._checks.hear(message)
            case "leader", m.CellRatios() if self._checks.ratio:
                self._checks.ratio.add_up(message, peer)
            case "leader", _ if isinstance(message, m.Request):
                self._from_leader(peer, message, hurry=False)
            case "leader", m.Hurry(request):
                self._from_leader(peer, request, hurry=True)
            case "leader", m.Commit():
                self._follow(peer, message)
            case "leader", m.SignedHead():
                self._hear_the_head(message)
            case "leader", m.Summon():
                if message.copy and (copy := self._copy.opened(message.copy)):
                    self._context.do(RecallCopy(copy))
                self._context.do(GiveAccount(peer, self.next_interval, message))
            case "leader", m.Ping():
                self._context.send([peer], message)
            case "leader", m.NewDirectory():  # the membership has it already
                self._follow_directory()
                self._context.do(GiveAccount(peer, self.next_interval))
            case "host", m.NewDirectory():
                self._follow_directory()
            case _:
                raise Rejected("unexpected_message")

    def _follow_directory(self) -> None:
        fleet = self._membership.fleet
        if fleet.version == self._fleets[-1].version:
            return
        self._fleets.append(fleet)
        self.wiring = self._wiring(fleet, (), b"")

    # Passes.

    def _join(self, leader: Peer, announce: m.Announce) -> None:
        if self._awaits_the_time():  # it does not refuse, so the leader will announce it again
            self._context.do(GiveAccount(leader, self.next_interval))
            raise Rejected("clock_has_jumped")
        if announce.version < self._fleets[-1].version and not self._fleets[-1].part:
            self._context.send([leader], m.NewDirectory(self._membership.signed))
        earlier = [other for other in self._passes if other.interval == announce.interval]
        fleet = next((fleet for fleet in self._fleets if fleet.version == announce.directory_version), None)
        reason = (
            objection(announce, earlier, fleet, fleet.own_host[self._number], self.next_interval)
            if fleet
            else "other_directory"
        )
        reason = reason or self._gates.objection(announce.interval)
        if not reason and earlier and self._chain.has_jumped_since_the_pass:
            reason = "missed_the_gate"
        if reason:
            newest_number = earlier[-1].number if earlier else 0
            self._context.send([leader], m.Refusal(announce.pass_id, reason, newest_number))
            raise Rejected(reason)
        assert fleet
        if not earlier:
            self._chain.gate_closed()
        self._passes = [*earlier, announce]
        wiring = self._wiring(fleet, *announce.stepped_over)
        usual = self._wiring(fleet, (), b"")
        read_by = NO_DEADLINE if wiring.generator.all() else self._gates.read_by(announce.interval)
        self.current = None  # so that the next pass can use its memory
        self.current = DevicePass(
            self._context, self._membership, leader, announce, fleet, wiring, usual, read_by
        )
        self.current.alive &= ~among(wiring.agent_numbers, self._down)
        for host, frame in self._early.take(announce.pass_id):
            with suppress(Rejected, m.Malformed):  # as good as lost
                self.current.from_neighbour(host, frame)

    def _has_joined(self, pass_id: int) -> bool:
        return any(announce.pass_id == pass_id for announce in self._passes)

    def _from_neighbour(self, host: int, shares: m.Shares) -> None:
        if self.current and shares.pass_id == self.current.announce.pass_id:
            self.current.from_neighbour(host, shares)
        elif shares.phase == "secret" and not self._has_joined(shares.pass_id):
            self._early.keep(host, shares, self._fleets[-1])

    def _from_leader(self, leader: Peer, request: m.Request, hurry: bool) -> None:
        """A host that has only now heard a request is not hurried by it."""
        if (
            self.current
            and self.current.leader == leader
            and self.current.announce.pass_id == request.pass_id
        ):
            self.current.from_leader(request, hurry)
        elif isinstance(request, m.Announce) and not self._has_joined(request.pass_id):
            self._join(leader, request)
        else:
            self._context.send([leader], m.Refusal(request.pass_id, "left_the_pass", 0))
            raise Rejected("left_the_pass")

    # Records.

    def _follow(self, leader: Peer, commit: m.Commit) -> None:
        same = leader, commit.life, commit.jump, commit.newest, commit.records
        if same == self._last_commit and self._context.now() < self._commit_at + timeouts.SAME_COMMIT_S:
            return
        self._last_commit, self._commit_at = same, self._context.now()
        try:
            if commit.life != self._life:
                raise Rejected("commit_to_an_earlier_life")
            self._is_behind = commit.uptime_s > self._context.now() + timeouts.READING_LAG_S
            if self._awaits_the_time():
                if commit.jump != self.clock.jump:
                    raise Rejected("clock_has_jumped")
                self.clock.hear(commit)
                self._mind_the_clocks()
            for record in self._chain.follow(commit, self.agents, self._down):
                self._checks.begin(record)
                if commit.newest:
                    self._head_request = None
        finally:
            if self.current and self.current.announce.interval < self.next_interval:
                self.current = None
            self._acknowledge()

    def _hear_the_head(self, head: m.SignedHead) -> None:
        """If the journal is behind it, only a leader's records can help, so the host asks no more."""
        asked_at = self._head_request.asked_at(head) if self._head_request else None
        if asked_at is not None and (not self._has_a_period or self.clock.is_borne_out(head.at, asked_at)):
            self._head_request = None
            self._awaits_the_time()
            self._chain.confirm(head, asked_at, self.agents)

    def _send_a_large_copy(self, due_at: float, leader: Peer) -> float:
        """Returns the seconds until it is due."""
        if self._context.now() < due_at:
            return due_at - self._context.now()
        self._copy_to_send = None
        self._context.do(GiveAccount(leader, self.next_interval, is_for_the_copy=True))
        return math.inf

    def _acknowledge(self) -> None:
        """To whoever sent the last `Commit`."""
        assert self._last_commit
        self._context.do(GiveAccount(self._last_commit[0], self.next_interval))

    def _give_account(self, job: GiveAccount, account: Account) -> None:
        copy = self._copy_for(job, account)
        if job.summons is None:
            next_interval = min(job.next_interval, self.next_interval)
            self._context.send([job.leader], self._standing(next_interval, account, copy))
            return
        last = self._passes[-1] if self._passes else None
        hello = m.Hello(
            nonce=job.summons.nonce,
            standing=self._standing(self.next_interval, account, copy),
            head_hash=self._chain.head.hash if self._chain.head else None,
            records=account.records,
            release=RELEASE,
            protocols=SPOKEN,
            pass_interval=last.interval if last else 0,
            pass_number=last.number if last else 0,
            gate_closed_at=last.gate_closed_at if last else 0.0,
        )
        if job.leader.role == "concentrator" and job.summons.spell is not None:
            statement = hello_statement(job.summons.spell, summary_of(hello))
            hello = replace(hello, signed=sign_as_host(statement, self._membership))
        self._context.send([job.leader], hello)

    def _copy_for(self, job: GiveAccount, account: Account) -> bytes:
        """A large one follows in a message of its own, once the other hosts have had the time to act."""
        agents = len(self.wiring.ever_agent_numbers)
        if account.told is None:
            return b""
        if agents <= _MOST_AGENTS_FOR_A_SMALL_COPY or job.is_for_the_copy:
            return self._copy.sealed(account.told, agents)
        self._copy_to_send = self._context.now() + timeouts.LARGE_COPY_AFTER_S, job.leader
        return b""

    def _standing(self, next_interval: int, account: Account, copy: bytes) -> m.Acted:
        agents = self.wiring.ever_agent_numbers
        return m.Acted(
            life=self._life,
            uptime_s=self._context.now(),
            clock=self._context.wall(),
            gate_clock=self.clock.own(),
            version=self._fleets[-1].version,
            next_interval=next_interval,
            idle=agents[~among(agents, account.followed)].tobytes(),
            damaged=account.damaged,
            contradiction=account.contradiction,
            price_check=self._checks.to_tell,
            jump=self.clock.jump,
            is_behind=self._is_behind,
            copy=copy,
        )
