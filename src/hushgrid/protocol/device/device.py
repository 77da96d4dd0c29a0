"""A host's devices as a state machine: it joins the passes that it may, and follows the records."""

import math
from itertools import repeat

from msgspec.structs import replace

from hushgrid.fleet.names import Peer
from hushgrid.fleet.wiring import Wiring
from hushgrid.market.timetable import Timetable
from hushgrid.market.units import Index, among
from hushgrid.protocol import messages as m
from hushgrid.protocol import timeouts
from hushgrid.protocol.clocks import NO_DEADLINE, Deadline
from hushgrid.protocol.device.admission import objection
from hushgrid.protocol.device.chain import Chain
from hushgrid.protocol.device.device_pass import DevicePass
from hushgrid.protocol.device.disk_speed import DiskSpeed
from hushgrid.protocol.device.gates import Gates
from hushgrid.protocol.device.head_request import HeadRequest
from hushgrid.protocol.device.jobs import (
    Account,
    CloseGate,
    ConfirmHead,
    EndFreshness,
    ForeseeSteps,
    GiveAccount,
    RecallCopy,
    Recovered,
    Retry,
    TryTheDisk,
)
from hushgrid.protocol.device.market_clock import MarketClock
from hushgrid.protocol.device.passes import Passes
from hushgrid.protocol.device.price_checks import PriceChecks
from hushgrid.protocol.device.setpoints_copy import SetpointsCopy
from hushgrid.protocol.device.time_check import TimeCheck
from hushgrid.protocol.late_acts import Owed, in_turn
from hushgrid.protocol.receipts import codes_of
from hushgrid.protocol.releases import SPOKEN
from hushgrid.protocol.signing import hello_statement, sign_as_host, summary_of
from hushgrid.protocol.step import Connected, Context, Disconnected, Done, Event, Received, Senses, Step, Tick
from hushgrid.protocol.steps import sign_steps
from hushgrid.protocol.world import Membership
from hushgrid.system.errors import Rejected
from hushgrid.system.release import RELEASE

_MOST_AGENTS_FOR_A_SMALL_COPY = 64


class Device:
    def __init__(
        self, senses: Senses, number: int, membership: Membership, timetable: Timetable, recovered: Recovered
    ) -> None:
        self._context = Context(senses)
        self._membership = membership
        self._idle_s = max(timeouts.IDLE_TICK_S, timeouts.IDLE_TICK_SHARE * timetable.deadline_s)
        self._disk = DiskSpeed()
        self._has_started = False
        self._passes = Passes(self._context, number, membership, self._disk, self._admit)
        self._life, self._started_at = self._context.nonce(), self._context.now()
        self.clock = MarketClock(self._context, timeouts.clock_slack_s(timetable.period_s))
        self._gates = Gates(self._context, timetable, self.clock, self._disk)
        self._chain = Chain(self._context, membership, timetable, self.clock, recovered)
        self._has_a_period = timetable.period_s is not None
        self._head_request = HeadRequest(self._context, membership) if recovered.is_silent else None
        self._copy = SetpointsCopy(self._context, membership, timetable)
        self._copy_to_send: tuple[float, Peer] | None = None
        """When a large one is due, and to whom."""
        self._time_check: TimeCheck | None = None
        self._jumps_minded = 0
        """The number of the last jump that has ended the freshness of the setpoints."""
        self._last_commit: tuple[Peer, m.Commit] | None = None
        self._answer_at = math.inf
        self._answer: GiveAccount | None = None
        """When the answer to it is due, and the last that was begun."""
        self._cells: set[Peer] = set()
        """All that have sent a record or a summons, since the last to do so may have been deposed."""
        self._is_behind = False
        self._joined = recovered.passes
        """The passes of the newest interval."""
        self._key_of_the_pass: bytes | None = None
        self._checks = PriceChecks(self._context, self._disk, timeouts.RATIO_SHARE * timetable.deadline_s)
        self._clocks_due_at = -math.inf
        """A pass takes dozens of ticks, and need not look at them in each."""

    @property
    def next_interval(self) -> int:
        return self._chain.next_interval

    @property
    def wiring(self) -> Wiring:
        return self._passes.wiring

    @property
    def current(self) -> DevicePass | None:
        return self._passes.current

    @property
    def agents(self) -> Index:
        """By their numbers in the whole fleet."""
        return self.wiring.agent_numbers

    def lose(self, agents: Index) -> None:
        """These agents have crashed. Nobody is told, and they do nothing until `regain`."""
        self._passes.lose(agents)

    def regain(self) -> None:
        self._passes.down = self._passes.down[:0]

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
                elif isinstance(job, ForeseeSteps) and not error:
                    self._give_steps(job, result)
                elif isinstance(job, CloseGate) and job.has_a_slow_disk:
                    self._disk.note(job.interval, self._context.now() - job.asked_at, len(job.agents))
                elif isinstance(job, TryTheDisk) and not error:
                    self._disk.saving_s = result
                elif isinstance(job, Retry) and result and self._last_commit:
                    self._acknowledge()
                elif isinstance(job, ConfirmHead) and result:
                    self._chain.resume_holding()
                    self._mind_the_clocks()
            case Connected(peer) if self._head_request:
                self._head_request.connected(peer)
            case Disconnected(peer) if self._head_request:
                self._head_request.disconnected(peer)
        return self._context.end_step()

    def _tick(self) -> float:
        self._passes.follow_directory()
        wake_in_s = self._clocks_due_at - self._context.now()
        if wake_in_s <= 0 or not self.current:
            wake_in_s = self._mind_the_clocks()
        if not self._has_started and len(self.agents) == 1:  # after the clocks, so that no hold waits for it
            self._context.do(TryTheDisk())
        self._has_started = True
        wake_in_s = min(wake_in_s, self._passes.tick())
        wake_in_s = min(wake_in_s, self._checks.tick(self._cells))
        if self._head_request and (self._chain.head or not self.current):  # no record precedes a first pass
            wake_in_s = min(wake_in_s, self._head_request.tick())
        if self._time_check:
            wake_in_s = min(wake_in_s, self._time_check.tick(self._cells))
        if self._copy_to_send and not self.current:
            wake_in_s = min(wake_in_s, self._send_a_large_copy(*self._copy_to_send))
        if self._context.now() >= self._answer_at:
            self._acknowledge()
        return min(wake_in_s, self._answer_at - self._context.now())

    def _mind_the_clocks(self) -> float:
        has_jumped = self._notice_a_jump()
        self.clock.tick()
        self._review_the_time_check()
        if has_jumped and self._last_commit:
            self._acknowledge()
        self._chain.hold_if_overdue(self.agents)
        joined = self._joined[-1].interval if self._joined else None
        wake_in_s = min(self._idle_s, self._gates.tick(self.agents, self.next_interval, joined))
        self._clocks_due_at = self._context.now() + wake_in_s
        return wake_in_s

    def _notice_a_jump(self) -> bool:
        """A wall clock that comes back to the time that the host has kept is a witness, as neighbours are."""
        if has_jumped := self.clock.notice_a_jump():
            is_set_right = abs(self._context.wall() - self.clock.own()) <= self.clock.slack_s
            witnesses = [] if is_set_right and not self._time_check else self.wiring.neighbours
            self._time_check = TimeCheck(self._context, self._membership, self.clock, witnesses)
        return has_jumped

    def _review_the_time_check(self) -> None:
        if (check := self._time_check) is None:
            return
        has_failed = check.is_overdue and not check.is_borne_out
        if (has_failed or check.has_slept) and self._jumps_minded != self.clock.jumps:
            self._jumps_minded = self.clock.jumps
            self._context.do(EndFreshness())
        if check.is_borne_out:
            self._trust_the_clock()

    def _trust_the_clock(self) -> None:
        self._time_check, self.clock.is_in_doubt = None, False

    def _awaits_the_time(self) -> bool:
        """After a suspension, old messages come before the next tick."""
        if self._notice_a_jump():
            self._mind_the_clocks()
        return self.clock.jump > 0

    def _receive(self, peer: Peer, message: m.Message) -> None:
        match "leader" if peer.runs_cells else peer.role, message:
            case "host", m.Seed() | m.Branch() | m.Share():
                self._passes.from_neighbour(peer.number, message)
            case "leader", m.Prepare() | m.Echo() | m.Begin() | m.Ask() | m.Out() | m.Gossip():
                before = self.current
                self._passes.from_cell(peer, message)
                if self.current and self.current is not before:
                    self._checks.expect(self.current)
            case "leader", m.GateClosed(interval):
                if interval == self.next_interval and not self._awaits_the_time():
                    self._gates.hear_that_it_has_closed(interval, self.agents)
            case "host", m.Ratio(pass_id, mass):
                self._checks.hear(peer, pass_id, [mass])
            case "host", m.AskClock(asked_at):
                self._mind_the_clocks()
                if self.clock.can_vouch:
                    self._context.send([peer], m.Clock(asked_at, self.clock.own()))
            case "host", m.Clock():
                if self._time_check:
                    self._time_check.hear_a_neighbour(peer, message)
                    self._mind_the_clocks()
            case "leader", m.Masses(pass_id, cells):
                self._checks.hear(peer, pass_id, cells)
            case "leader", m.Commit():
                self._cells.add(peer)
                self._follow(peer, message)
            case "leader", m.Committed(interval):
                if interval >= self.next_interval:
                    self._context.send([peer] * m.ASKS_A_NOTICE, m.AskRecord(interval))
            case "leader", m.SignedHead():
                self._hear_the_time(message)
                self._hear_the_head(message)
            case "leader", m.SignedTime():
                self._hear_the_time(message)
            case "leader", m.Summon():
                self._cells.add(peer)
                if message.copy and (copy := self._copy.opened(message.copy)):
                    self._context.do(RecallCopy(copy))
                self._context.do(GiveAccount(peer, self.next_interval, message))
            case "leader", m.AskSteps(interval, is_short):
                self._context.do(ForeseeSteps(peer, interval, is_short))
            case "leader", m.Ping():
                self._context.send([peer], message)
            case "leader", m.NewDirectory():  # the membership has it already
                self._passes.follow_directory()
                self._context.do(GiveAccount(peer, self.next_interval))
            case "host", m.NewDirectory():
                self._passes.follow_directory()
            case _:
                raise Rejected("unexpected_message")

    def _admit(self, cell: Peer, announce: m.Announce, wiring: Wiring) -> Deadline | m.RefusalReason:
        """Returns the last moment to read the bids for a pass, or the reason that it can't join."""
        if self._awaits_the_time():  # it does not refuse, so the cell will begin it again
            self._context.do(GiveAccount(cell, self.next_interval))
            raise Rejected("clock_has_jumped")
        earlier = [other for other in self._joined if other.interval == announce.interval]
        reason = objection(announce, earlier, wiring.fleet, self.next_interval)
        if reason := reason or self._gates.objection(announce.interval):
            return reason
        if earlier and self._time_check:
            if not self._time_check.is_worth_a_wait():  # it would be counted in, and then hold
                return "missed_the_gate"
            raise Rejected("clock_has_jumped")
        if not earlier:
            self._trust_the_clock()
            self._chain.gate_closed()
        self._key_of_the_pass = self._membership.seal_key
        self._joined = earlier if announce in earlier else [*earlier, announce]
        return NO_DEADLINE if wiring.generator.all() else self._gates.read_by(announce.interval)

    # Records.

    def _follow(self, leader: Peer, commit: m.Commit) -> None:
        if (leader, commit) == self._last_commit:
            return
        self._last_commit, quiet_s = (leader, commit), 0.0
        try:
            if commit.life != self._life:
                raise Rejected("commit_to_an_earlier_life")
            self._is_behind = commit.uptime_s > self._context.now() + timeouts.READING_LAG_S
            if self._awaits_the_time():
                if commit.jump != self.clock.jump:
                    raise Rejected("clock_has_jumped")
                self.clock.hear(commit)
                self._mind_the_clocks()
            is_in_a_pass = bool(self._joined) and self._joined[-1].interval == self.next_interval
            check = self._time_check
            if commit.records and is_in_a_pass and check and check.is_worth_a_wait():
                raise Rejected("clock_has_jumped")  # the cell sends it again
            for record in self._chain.follow(commit, self.agents, self._passes.down):
                self._passes.end_before(record.interval + 1)
                self._checks.begin(record)
                if commit.newest:
                    self._head_request = None
            quiet_s = commit.answer_after_s
        finally:
            self._answer_at = self._context.now() + quiet_s
            if not quiet_s:
                self._acknowledge()

    def _hear_the_time(self, signed: m.SignedHead | m.SignedTime) -> None:
        if self._time_check:
            self._time_check.hear_the_auditor(signed)
            self._mind_the_clocks()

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
        """Answers whoever sent the last `Commit`. Repeats that come while the disk is busy get one answer."""
        assert self._last_commit
        self._answer_at, last, owed = math.inf, self._answer, (self._last_commit[0], self.next_interval)
        if last is None or last.done or (last.leader, last.next_interval) != owed:
            self._answer = self._context.do(GiveAccount(*owed))

    def _give_steps(self, job: ForeseeSteps, setpoints_kw: dict[int, float]) -> None:
        if job.interval == self.next_interval:
            steps, head = m.Steps(job.interval, job.is_short, setpoints_kw), self._chain.head
            self._context.send([job.leader], sign_steps(steps, head.hash if head else None, self._membership))

    def _give_account(self, job: GiveAccount, account: Account) -> None:
        copy = self._copy_for(job, account)
        if job.summons is None:
            next_interval = min(job.next_interval, self.next_interval)
            self._context.send([job.leader], self._standing(job.leader, next_interval, account, copy))
            return
        last = max(self._joined, key=lambda each: each.number, default=None)
        hello = m.Hello(
            nonce=job.summons.nonce,
            standing=self._standing(job.leader, self.next_interval, account, copy),
            head_hash=self._chain.head.hash if self._chain.head else None,
            records=account.records,
            release=RELEASE,
            protocols=SPOKEN,
            pass_interval=last.interval if last else 0,
            pass_number=last.number if last else 0,
            gate_closed_at=last.gate_closed_at if last else 0.0,
            is_head_signed=self._chain.head is not None and self._chain.head.coordinator is not None,
            keeps_seeds=True,
            running_s=self._context.now() - self._started_at,
        )
        if job.summons.spell is not None:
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
        self._copy_to_send = self._context.now() + timeouts.ACTS_WITHIN_S, job.leader
        return b""

    def _standing(self, cell: Peer, next_interval: int, account: Account, copy: bytes) -> m.Acted:
        agents = self.wiring.ever_agent_numbers
        has_followed = among(agents, account.followed)
        return m.Acted(
            life=self._life,
            uptime_s=self._context.now(),
            clock=self._context.wall(),
            gate_clock=self.clock.own(),
            version=self._passes.fleet.version,
            next_interval=next_interval,
            idle=agents[~has_followed].tobytes(),
            damaged=account.damaged,
            contradiction=account.contradiction,
            price_check=self._checks.to_tell,
            jump=self.clock.jump,
            is_behind=self._is_behind,
            copy=copy,
            receipts=self._receipts(next_interval, agents[has_followed])
            if cell.role == "concentrator"
            else b"",
            late=self._late(account.owed),
            acted_ago_s=self._context.now() - account.acted_at,
        )

    def _late(self, owed: Owed) -> m.Late | None:
        key = self._membership.seal_key or self._key_of_the_pass if owed else None
        if not key:
            return None
        (record_hash,) = in_turn(owed, self.next_interval, 1)
        agents = owed[record_hash]
        return m.Late(record_hash, agents.tobytes(), codes_of(repeat(key), record_hash, agents))

    def _receipts(self, next_interval: int, agents: Index) -> bytes:
        """A host that has left the directory since its pass uses the key that it had then."""
        head, key = self._chain.head, self._membership.seal_key or self._key_of_the_pass
        is_about_the_head = next_interval == self.next_interval
        return codes_of(repeat(key), head.hash, agents) if head and key and is_about_the_head else b""
