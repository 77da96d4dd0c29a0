"""One pass, for all the agents of one host. `phases.DEVICE_MOVES` is its outline.

The agents are rows of arrays, but each has its own masks, running sums and edges. One that is not `alive`
sends, hears and answers nothing, and if none is alive the whole host is silent.

Each phase has one method. It does a bounded piece of work, and says whether there is more to do at once.
"""

import math
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from typing import ClassVar

import numpy as np

from hushgrid.consensus.certificate import Columns
from hushgrid.consensus.cover import home_edges_needed
from hushgrid.consensus.inputs import inputs
from hushgrid.consensus.masks import KEY_BYTES, SECRET_ROUNDS, Masks
from hushgrid.consensus.recovery import Fact
from hushgrid.consensus.recovery_reply import Improper
from hushgrid.consensus.seals import Seals
from hushgrid.consensus.secret_rounds import SecretRounds
from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.names import Peer
from hushgrid.fleet.wiring import Wiring
from hushgrid.protocol import messages as m
from hushgrid.protocol import timeouts
from hushgrid.protocol.device.early_frames import EarlyFrames
from hushgrid.protocol.device.jobs import FreezeBids, NotePass
from hushgrid.protocol.device.leader_link import LeaderLink
from hushgrid.protocol.device.neighbours import LinkHistory, Neighbours
from hushgrid.protocol.device.open_phase import FIRST_OPEN_ROUND, OpenPhase, check_roll_call
from hushgrid.protocol.device.own_ratio import OwnRatio, Setting, SpreadRatio
from hushgrid.protocol.device.pieces import batches_of
from hushgrid.protocol.messages import pack, view
from hushgrid.protocol.phases import DEVICE_ACCEPTS, DEVICE_HEARS, DEVICE_MOVES, DevicePhase, Phases
from hushgrid.protocol.step import Context
from hushgrid.protocol.world import Membership
from hushgrid.system.errors import Rejected

_EARLY_FRAMES_A_PIECE = 32
_EARLY_ROUNDS = 16


class DevicePass:
    _secret: SecretRounds
    """From `SENDING_SECRETS` on."""
    open: OpenPhase
    """From `SENDING_MASKED_INPUT` on."""

    def __init__(
        self,
        context: Context,
        membership: Membership,
        leader: Peer,
        announce: m.Announce,
        fleet: Fleet,
        wiring: Wiring,
        usual_wiring: Wiring,
        links: LinkHistory,
        missed_the_gate: bool,
    ) -> None:
        self.phase = Phases(DEVICE_MOVES)
        self.leader = leader
        self.announce = announce
        self.wiring = wiring
        self.alive = np.ones(len(wiring.agents), np.bool_)
        self._context = context
        self._fleet = fleet
        self._home_edges_needed = home_edges_needed(fleet, wiring.generator, usual_wiring.home_degree)
        self._columns = Columns.of(len(announce.probes), announce.fanout, fleet.agents)
        self._frozen = context.save(FreezeBids(announce.interval, wiring.agents, missed_the_gate))
        self._noted = context.save(NotePass(announce, wiring.agents))
        outweighed_by = int(fleet.host_sizes.max()) - len(wiring.agents)
        self._neighbours = Neighbours(
            context, wiring, announce, links, timeouts.step_s(outweighed_by, self._columns.open)
        )
        self._link = LeaderLink(context, leader, announce)
        self._batches = batches_of(wiring.out, self._columns.secret)
        self._unsent: deque[list[tuple[int, slice]]] = deque()
        """What is left of the round that is being sent."""
        pieces = sum(map(len, self._batches)) + len(wiring.into.links)
        round_bytes = 8 * (self._columns.open + 1) * len(wiring.into)
        self._early = EarlyFrames(_EARLY_FRAMES_A_PIECE * pieces, _EARLY_ROUNDS * round_bytes)
        self._setting = Setting(context, membership, announce, fleet, wiring, self._columns, self.alive)
        self.ratio: OwnRatio | None = None
        """From `ANSWERING` on."""
        self._began_at = self._ticked_at = context.now()

    @property
    def next_round(self) -> int | None:
        playing = self.phase.before(DevicePhase.ANSWERING) and self.alive.any()
        return self._neighbours.rounds_sent if playing else None

    def tick(self) -> float:
        """Returns the seconds until the next is due."""
        if not self.alive.any():
            return math.inf
        away_s = self._context.now() - self._ticked_at
        self._ticked_at = self._context.now()
        if self._link.is_stall(away_s):
            self._neighbours.excuse(away_s)
            self._link.note_stall()
        work = self._WORK.get(self.phase.now)
        busy = work is not None and work(self)
        self._send_heartbeats()
        return 0.0 if busy else self._until_heartbeat_s()

    # The phases.

    def _freeze(self) -> bool:
        if not self._frozen.done:
            return False
        if self._frozen.error:
            return self._refuse("no_bids")
        if (frozen := self._frozen.result()) is None:
            return self._refuse("missed_the_gate")
        if (seal_key := self._setting.membership.seal_key) is None:
            return self._refuse("no_seal_key")
        sound = ~np.isin(self.wiring.agents, frozen.unsound)
        if not sound.any():
            return self._refuse("no_bids")  # silence would keep everyone waiting
        self.alive &= sound
        announce, agents = self.announce, self.wiring.agents
        seals = Seals(seal_key, announce.digest)
        mass = inputs(
            frozen.sound,
            self._fleet.limits,
            agents,
            np.array(announce.probes),
            self._columns,
            announce.pass_id,
            seals,
        )
        self._secret = SecretRounds(self.wiring, mass, Masks(self._context.entropy(KEY_BYTES)))
        return self._enter(DevicePhase.SENDING_SECRETS)

    def _send_secrets(self) -> bool:
        if not self._unsent:
            self._secret.begin()
            self._unsent.extend(self._batches)
        for host, edges in self._unsent.popleft():
            totals = self._secret.push(edges)
            alive = np.flatnonzero(self.alive.take(self.wiring.out.local_index[edges]))
            if len(alive) < len(totals):
                totals = totals.take(alive, axis=0)
            self._neighbours.send("secret", host, alive + edges.start, totals)
        if not self._unsent:
            self._neighbours.rounds_sent += 1
        if self._neighbours.rounds_sent == SECRET_ROUNDS:
            self._neighbours.heartbeat()  # no secret frame says that it is the last ...
            self._neighbours.heartbeat()  # ... and no next round would show that this was lost
            self._enter(DevicePhase.HEARING_SECRETS)
        return True

    def _hear_secrets(self) -> bool:
        return self._neighbours.caught_up() and self._enter(DevicePhase.SAVING)

    def _save(self) -> bool:
        if not self._noted.done:
            return False
        if self._noted.error:
            return self._refuse("journal_failed")
        heard = np.where(self.alive[self.wiring.into.local_index], self._secret.heard.round, -1).astype(
            np.int8
        )
        too_slow = self._neighbours.end_secret_rounds()
        self._link.give(m.Present(self.announce.pass_id, pack(self.alive.copy()), pack(heard), too_slow))
        return self._enter(DevicePhase.AWAITING_ROLL_CALL)

    def _take_roll_call(self, roll: m.RollCall) -> None:
        check_roll_call(roll, self._fleet, self.wiring, self._secret)
        self._link.owe(roll)
        self.open = OpenPhase(
            self.wiring, self._columns, self.announce.fanout, self._secret, roll, self._home_edges_needed
        )
        self.alive &= self.open.taking_part(self._fleet)
        self._neighbours.keep_counted(self.open.counted_in, self.open.counted_out)
        # One piece a step, so that a stall between any two is noticed.
        self._unsent.extend([piece] for batch in self._batches for piece in batch)
        self._enter(DevicePhase.SENDING_MASKED_INPUT)

    def _send_masked_inputs(self) -> bool:
        self._send_heartbeats()  # that is when a stall since the last one comes to light
        if not self._link.roll_stands():
            return False
        senders = self.wiring.out.local_index
        for host, piece in self._unsent.popleft() if self._unsent else []:
            edges = (
                np.flatnonzero(self.open.counted_out[piece] & self.alive.take(senders[piece])) + piece.start
            )
            self._neighbours.send(
                "masked_input", host, edges, self.open.masked_inputs.take(senders[edges], axis=0)
            )
        if not self._unsent:
            self._neighbours.rounds_sent += 1
            self._enter(DevicePhase.OPEN_ROUNDS)
        return True

    def _play_open_round(self) -> bool:
        round_number = self._neighbours.rounds_sent - FIRST_OPEN_ROUND
        if round_number and not self._neighbours.caught_up():
            return False
        if round_number == self.open.roll.rounds:
            self.open.rounds.assert_mass_is_conserved()
            self._link.give(self.open.report(self.alive))
            kind = SpreadRatio if self.announce.consensus == "tree" else OwnRatio
            self.ratio = kind(self._setting, self.open)
            return self._enter(DevicePhase.ANSWERING)
        sending = self.open.rounds.push(round_number, self.alive)
        self._neighbours.send_open_round(
            sending & self.alive[self.wiring.out.local_index], self.open.rounds.sent
        )
        if round_number + 1 == self.open.roll.rounds:
            self._neighbours.heartbeat()  # no next round would show that this one was lost
        return True

    _WORK: ClassVar[dict[DevicePhase, Callable[["DevicePass"], bool]]] = {
        DevicePhase.FREEZING: _freeze,
        DevicePhase.SENDING_SECRETS: _send_secrets,
        DevicePhase.HEARING_SECRETS: _hear_secrets,
        DevicePhase.SAVING: _save,
        DevicePhase.SENDING_MASKED_INPUT: _send_masked_inputs,
        DevicePhase.OPEN_ROUNDS: _play_open_round,
    }
    """In the other phases, it only answers."""

    def _enter(self, phase: DevicePhase) -> bool:
        self.phase.enter(phase)
        for host, shares in self._early.take(self.announce.pass_id):
            with suppress(Rejected, m.Malformed):  # as good as lost
                self._hear(host, shares)
        return True

    def _refuse(self, reason: m.RefusalReason) -> bool:
        self._link.send(m.Refusal(self.announce.pass_id, reason, self.announce.number))
        self.alive[:] = False
        return self._enter(DevicePhase.REFUSED)

    # Neighbours.

    def from_neighbour(self, host: int, message: m.Shares | m.Heartbeat) -> None:
        if isinstance(message, m.Heartbeat):
            self._neighbours.heard(host, message.rounds_sent)
            return
        self._neighbours.heard(host, message.round + (message.phase == "open"))
        if message.phase != _kind_of_round(message.round):
            raise Rejected("wrong_phase")
        self._hear(host, message)

    def _hear(self, host: int, shares: m.Shares) -> None:
        first, last = DEVICE_HEARS[shares.phase]
        if self.phase.before(first):
            self._early.keep(host, shares)
        elif not self.phase.after(last):
            columns = self._columns.open if shares.phase == "open" else self._columns.secret
            edges, rows = self._neighbours.unpack(host, shares, columns)
            if shares.phase == "secret":
                self._secret.hear(shares.round, edges, rows)
            else:
                self.open.hear(shares, edges, rows)

    # The leader.

    def from_leader(self, message: m.InPass) -> None:
        if not self.alive.any():
            return
        if type(message) in DEVICE_ACCEPTS:
            phase, name = DEVICE_ACCEPTS[type(message)]
            if self.phase.now is not phase:
                raise Rejected(f"{'early' if self.phase.before(phase) else 'second'}_{name}")
        match message:
            case m.Gone():
                self._neighbours.forget(message.hosts)
            case m.Poll() if not self._link.has(message.turn):
                self._link.send(m.Progress(message.pass_id, message.turn, "missing"))
            case m.Poll():
                if not message.quiet:
                    self._send_progress()
            case m.Repeat():
                self._link.repeat(message.turn)
            case m.Recheck():
                self._link.echoed(message)
            case m.RollCall():
                self._take_roll_call(message)
            case m.RecoveryRequest():
                self._answer(message, self._recovery_reply(message))
            case m.Inspect():
                self._answer(message, self._statement())
            case _:
                raise Rejected("unexpected_message")

    def _answer(self, request: m.Request, reply: m.Reply) -> None:
        self._link.owe(request)
        self._link.give(reply)

    def _recovery_reply(self, request: m.RecoveryRequest) -> m.RecoveryReply:
        if len(request.wanted) != len(Fact):
            raise Rejected("impossible_request")
        wanted = {fact: view(about, np.int32) for fact, about in zip(Fact, request.wanted, strict=True)}
        try:
            given, rows = self.open.replies.answer(
                request.step, view(request.evicted, np.int32), wanted, self.alive
            )
        except Improper as error:
            raise Rejected(*error.args) from error
        return m.RecoveryReply(request.pass_id, request.step, [*map(pack, given)], [*map(pack, rows)])

    def _statement(self) -> m.Statement:
        sums = self.open.replies.public_columns(self._columns, self.alive)
        return m.Statement(self.announce.pass_id, pack(self.alive.copy()), [*map(pack, sums)])

    # Heartbeats.

    def _send_heartbeats(self) -> None:
        if not self.alive.any():
            return
        now = self._context.now()
        if now - self._neighbours.sent_at >= self.announce.heartbeat_s:
            self._neighbours.heartbeat()
        if self._link.owing and now - self._link.spoke_at >= self.announce.heartbeat_s:
            self._send_progress()

    def _send_progress(self) -> None:
        on_disk = not self._noted.done
        given_up_at = self._began_at + timeouts.DISK_TIMEOUTS * self.announce.timeout_s
        if not on_disk or self._context.now() <= given_up_at:
            self._link.heartbeat(on_disk, self._neighbours.waiting_for)

    def _until_heartbeat_s(self) -> float:
        """After its report it goes on for a while, for neighbours that missed its last round."""
        now = self._context.now()
        if self.phase.now is DevicePhase.ANSWERING and now - self._link.spoke_at >= self.announce.timeout_s:
            return math.inf
        last_at = min(self._neighbours.sent_at, self._link.spoke_at if self._link.owing else math.inf)
        return max(last_at + self.announce.heartbeat_s - now, self.announce.heartbeat_s / 10)


def _kind_of_round(round_number: int) -> m.SharesKind:
    if round_number < SECRET_ROUNDS:
        return "secret"
    return "masked_input" if round_number == SECRET_ROUNDS else "open"
