"""One pass, for all the agents of one host. `phases.DEVICE_MOVES` is its outline.

The agents are rows of arrays, but each has its own masks, running sums and edges. One that is not `alive`
sends and answers nothing, and if none is alive the whole host is silent.

Each phase has one method. It does a bounded piece of work, and returns the seconds until there is more.
"""

import logging
import math
from collections.abc import Callable
from typing import ClassVar

import numpy as np

from hushgrid.consensus.certificate import Columns
from hushgrid.consensus.checksum import checksum_of_first
from hushgrid.consensus.cover import home_edges_needed
from hushgrid.consensus.inputs import inputs
from hushgrid.consensus.masks import KEY_BYTES, SECRET_ROUNDS, Masks
from hushgrid.consensus.open_rounds import OpenRounds
from hushgrid.consensus.proof import is_inspected
from hushgrid.consensus.receipts import Receipts
from hushgrid.consensus.seals import Seals, in_cell
from hushgrid.consensus.secret_rounds import SecretRounds, secret_round_of
from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.names import Peer
from hushgrid.fleet.wiring import Wiring
from hushgrid.market.units import among
from hushgrid.protocol import messages as m
from hushgrid.protocol import timeouts
from hushgrid.protocol.clocks import Deadline
from hushgrid.protocol.device.jobs import FreezeBids, NotePass
from hushgrid.protocol.device.neighbours import Neighbours
from hushgrid.protocol.device.open_phase import OpenPhase, check_roll_call
from hushgrid.protocol.device.own_ratio import OwnRatio, Setting
from hushgrid.protocol.device.proofs import Proofs
from hushgrid.protocol.device.round_wait import RoundWait
from hushgrid.protocol.messages import pack
from hushgrid.protocol.phases import DEVICE_ACCEPTS, DEVICE_MOVES, DevicePhase, Phases
from hushgrid.protocol.step import Context
from hushgrid.protocol.wait import Wait
from hushgrid.protocol.world import Membership
from hushgrid.system.errors import Rejected

log = logging.getLogger(__name__)

_LINKS_FOR_A_THIRD = 3


class DevicePass:
    open: OpenPhase
    """From `SENDING_MASKED_INPUT` on, or from its commitments in an inspection."""

    def __init__(
        self,
        context: Context,
        membership: Membership,
        leader: Peer,
        announce: m.Announce,
        fleet: Fleet,
        wiring: Wiring,
        usual_wiring: Wiring,
        read_by: Deadline,
    ) -> None:
        self.phase = Phases(DEVICE_MOVES)
        self.leader = leader
        self.announce = announce
        self.wiring = wiring
        self.alive = np.ones(len(wiring.agents), np.bool_)
        self.ratio: OwnRatio | None = None
        """From `ANSWERING` on."""
        self._context = context
        self._home_edges_needed = home_edges_needed(fleet, wiring.generator, usual_wiring.home_degree)
        columns = Columns.of(len(announce.probes), announce.fanout, fleet.agents)
        self._setting = Setting(context, membership, announce, fleet, wiring, columns, self.alive)
        self._frozen = context.save(FreezeBids(announce.interval, wiring.agent_numbers, read_by))
        self._noted = context.save(NotePass(announce, wiring.agent_numbers, fleet))
        self._own_key = context.entropy(KEY_BYTES)
        masks = Masks(self._own_key, with_checksum=True)
        self._secret = SecretRounds(wiring, columns.secret, masks, columns.canaries + 1)
        self._proofs = proofs = Proofs(self._setting, self._secret) if is_inspected(fleet) else None
        keys_for = proofs.keys_for if proofs else None
        self._neighbours = Neighbours(context, wiring, announce, self.alive, keys_for)
        self._open_rounds = OpenRounds(wiring, columns.open)
        self._answer = _Answer(context, leader, m.copies(len(wiring.agents)), announce.silence_s)
        self._awaited = self._neighbours.last_rounds(secret_round_of(wiring.into))
        """By link: the round that it is to deliver."""
        # With fewer links, the one that it waits for may be the one that has died.
        longest_s = math.inf if len(self._awaited) >= _LINKS_FOR_A_THIRD else 0.0
        work_s = timeouts.work_s(columns.probes)
        self._wait = Wait(
            context.now(), self._awaited, fleet.host_sizes, work_s, announce.silence_s, longest_s
        )
        self._round_wait: RoundWait | None = None

    @property
    def next_round(self) -> int | None:
        playing = self.phase.before(DevicePhase.ANSWERING) and self.alive.any()
        return self._neighbours.rounds_sent if playing else None

    def tick(self) -> float:
        """Returns the seconds until the next is due."""
        work = self._WORK.get(self.phase.now)
        return work(self) if work and np.count_nonzero(self.alive) else math.inf

    # The phases.

    def _freeze(self) -> float:
        if not self._frozen.done:
            return math.inf
        if self._frozen.error:
            return self._refuse("no_bids")
        if (frozen := self._frozen.result()) is None:
            return self._refuse("missed_the_gate")
        if not frozen.came_from(self.announce, self._setting.fleet):
            return self._refuse("other_outlook")
        membership = self._setting.membership
        if (
            seal_key := membership.seal_key
        ) is None or self._setting.fleet.version < membership.seal_key_since:
            return self._refuse(
                "no_seal_key"
            )  # the pass's directory may list an old key, which may be stolen
        announce, agents = self.announce, self.wiring.agent_numbers
        sound = ~among(agents, frozen.unsound)
        held = self.wiring.generator | bool(self._proofs and self._proofs.is_prover)
        if held.any():  # the record or its proof holds each to its rating, which may have just fallen
            offers = frozen.sound.select(among(frozen.sound.agent, agents[held]))
            sound &= ~among(agents, offers.unsound_agents(self._setting.fleet.rating_of))
        if not sound.any():
            return self._refuse("no_bids")  # silence would keep everyone waiting
        self.alive &= sound
        self._seals = seals = Seals(in_cell(seal_key, announce.cell_version), announce.digest)
        limits, probes, columns = self._setting.fleet.limits, announce.ladder, self._setting.columns
        sealed = inputs(frozen.sound, limits, agents, probes, columns, announce.pass_id, seals)
        if frozen.is_damaged():
            log.error("the bids of interval %d have changed in memory; test this machine", announce.interval)
            return self._refuse("no_bids")
        own = sealed[self.wiring.generator]
        own_checksums = checksum_of_first(len(probes), own)
        self._generator_rows = np.column_stack([own[:, : len(probes)], own_checksums])
        self._receipts = Receipts(seals, agents[0], columns, self._own_key)
        self._secret.start(sealed)
        return self._enter(DevicePhase.SENDING_SECRETS)

    def _send_secrets(self) -> float:
        neighbours = self._neighbours
        if not neighbours.unsent:
            neighbours.begin_round(self._secret.begin(neighbours.rounds_sent))
        neighbours.send_some(self._secret.push)
        return self._enter(DevicePhase.HEARING_SECRETS) if neighbours.rounds_sent == SECRET_ROUNDS else 0.0

    def _hear_secrets(self) -> float:
        left_s = self._wait.late_at() + self._wait.full_patience_s - self._context.now()
        if self._awaited and left_s > 0 and not self._answer.hurried:
            return left_s
        if not self._noted.done:
            return math.inf
        if self._noted.error or not self._noted.result():
            return self._refuse("journal_failed")
        heard = (self._secret.heard.round >= 0) & self.alive[self.wiring.into.local_index]
        self._answer.give(m.Present(self.announce.pass_id, pack(self.alive.copy()), pack(heard)))
        return self._enter(DevicePhase.AWAITING_ROLL_CALL)

    def _close_secret_rounds(self, roll: m.RollCall) -> None:
        fleet, columns = self._setting.fleet, self._setting.columns
        check_roll_call(roll, self.announce.interval, fleet, self.wiring, self._secret)
        self.open = OpenPhase(
            self.wiring,
            columns,
            self.announce.fanout,
            self._secret,
            self._open_rounds,
            roll,
            self._home_edges_needed,
            self._receipts,
        )
        self.alive &= self.open.taking_part(fleet)

    def _take_roll_call(self, roll: m.RollCall) -> None:
        """After an inspection's, only its patience is new."""
        if self._answer.turn < m.CommitmentRequest.turn:
            self._close_secret_rounds(roll)
        fleet = self._setting.fleet
        self._answer.patience_s = roll.patience_s
        now, is_gossip = self._context.now(), self.announce.fanout > 0
        self._round_wait = RoundWait(now, roll.patience_s, is_gossip, fleet.host_sizes)
        self._neighbours.begin_round(self._open_rounds.weighting.witnesses)
        self._enter(DevicePhase.SENDING_MASKED_INPUT)

    def _send_masked_inputs(self) -> float:
        senders = self.wiring.out.local_index
        is_out = self._neighbours.send_some(
            lambda edges: self.open.masked_inputs.take(senders[edges], axis=0)
        )
        return self._enter(DevicePhase.OPEN_ROUNDS) if is_out else 0.0

    def _play_open_round(self) -> float:
        neighbours, rounds, wait = self._neighbours, self._open_rounds, self._round_wait
        assert wait
        number = neighbours.rounds_sent - m.FIRST_OPEN_ROUND
        if not neighbours.unsent:
            left_s = wait.ends_at() - self._context.now()
            if left_s > 0 and not self._answer.hurried:
                return left_s
            neighbours.note_missed(wait.awaited)
            while number < self.open.roll.rounds and not rounds.weighting.plays(number):
                number += 1
                neighbours.rounds_sent += 1
                wait.idle_rounds += 1
            if number == self.open.roll.rounds or self._answer.hurried:
                report = self.open.report(self.alive, self._generator_rows)
                self._answer.give(self._proofs.with_copies_keys(report) if self._proofs else report)
                self.ratio = OwnRatio(self._setting, self.open)
                return self._enter(DevicePhase.ANSWERING)
            neighbours.begin_round(rounds.push(number))
        if neighbours.send_some(lambda edges: rounds.sent[edges]):
            due, played = neighbours.links_with(rounds.weighting.due(number)), m.FIRST_OPEN_ROUND + number
            missing = [host for host in due if not neighbours.has_delivered(host, played)]
            wait.begin(self._context.now(), played, due, missing)
        return 0.0

    _WORK: ClassVar[dict[DevicePhase, Callable[["DevicePass"], float]]] = {
        DevicePhase.FREEZING: _freeze,
        DevicePhase.SENDING_SECRETS: _send_secrets,
        DevicePhase.HEARING_SECRETS: _hear_secrets,
        DevicePhase.SENDING_MASKED_INPUT: _send_masked_inputs,
        DevicePhase.OPEN_ROUNDS: _play_open_round,
    }
    """In the other phases, it only answers."""

    def _enter(self, phase: DevicePhase) -> float:
        self.phase.enter(phase)
        return 0.0

    def _refuse(self, reason: m.RefusalReason) -> float:
        self._answer.give(m.Refusal(self.announce.pass_id, reason, self.announce.number))
        return self._enter(DevicePhase.REFUSED)

    # What it hears.

    def from_neighbour(self, host_number: int, shares: m.Shares) -> None:
        """Shares count however early they come, but not once this host has said what it heard."""
        columns, host = self._setting.columns, self._setting.fleet.own_host.get(host_number, -1)
        closed_from = DevicePhase.AWAITING_ROLL_CALL if shares.phase == "secret" else DevicePhase.ANSWERING
        if not self.phase.before(closed_from):
            return
        edges, rows = self._neighbours.hear(
            host, shares, columns.open if shares.phase == "open" else columns.secret
        )
        if self._proofs:
            self._proofs.hear(host, shares, edges, self._open_rounds.has_copy)
        if shares.phase == "secret":
            self._secret.hear(edges, rows)
        elif shares.phase == "masked_input":
            self._open_rounds.hear_copies(edges, rows)
        else:
            self._open_rounds.hear(shares.round - m.FIRST_OPEN_ROUND, edges, rows)
        awaited = self._round_wait.awaited if self._round_wait else self._awaited
        if host in awaited and self._neighbours.has_delivered(host, awaited[host]):
            del awaited[host]
            (self._round_wait or self._wait).heard(host, self._context.now())

    def from_leader(self, request: m.Request, hurry: bool) -> None:
        if not np.count_nonzero(self.alive) or request.turn < self._answer.turn:
            return
        if request.turn == self._answer.turn:
            # A large host may only be slow at its work. A single home's bid waits for the save at its gate.
            is_freezing = len(self.alive) == 1 and not self._frozen.done
            if is_freezing or (self.phase.now is DevicePhase.HEARING_SECRETS and not self._noted.done):
                self._context.send([self.leader], m.Refusal(request.pass_id, "still_saving", 0))
            return self._answer.asked_again(hurry)
        phase, name = DEVICE_ACCEPTS[type(request)]
        if self.phase.now is not phase:
            raise Rejected(f"early_{name}")
        reply: m.Reply | None = None
        proofs = self._proofs
        match request:
            case m.CommitmentRequest() if proofs:
                self._close_secret_rounds(request.roll)
                reply = proofs.commit(request, self.open, self._seals)
            case m.ProofRequest() if proofs:
                reply = proofs.prove(request)
            case m.CommitmentRequest() | m.ProofRequest():
                raise Rejected("impossible_request")
            case m.RollCall():
                self._take_roll_call(request)
            case m.RecoveryRequest():
                assert self.ratio
                reply = self.open.recovery_reply(request, self.alive, self.ratio.to_hand_in())
                reply = proofs.with_keys(request, reply) if proofs else reply
            case m.RepairRequest():
                reply = self.open.repair_reply(request, self.alive)
                reply = proofs.with_edges(request, reply) if proofs else reply
        self._answer.owe(request.turn)
        if reply:
            self._answer.give(reply)


class _Answer:
    """To the leader's newest request. It is worked out once, and sent as often as it is asked for."""

    def __init__(self, context: Context, leader: Peer, copies: int, patience_s: float) -> None:
        self._context = context
        self._leaders = [leader] * copies
        self.patience_s = patience_s
        self._sent_at = -math.inf
        self.owe(0)

    def owe(self, turn: int) -> None:
        self.turn = turn
        self.hurried = False
        self._reply: m.Reply | m.Refusal | None = None

    def give(self, reply: m.Reply | m.Refusal) -> None:
        self._reply = reply
        self._sent_at = self._context.now()
        self._context.send(self._leaders, reply)

    def asked_again(self, hurry: bool) -> None:
        """Its reply may still be on its way, so it answers only every other round, and with one copy."""
        self.hurried |= hurry
        round_s = self.patience_s / timeouts.ROUNDS_IN_A_PATIENCE
        if self._reply and self._context.now() - self._sent_at > timeouts.ROUNDS_BETWEEN_REPLIES * round_s:
            self._sent_at = self._context.now()
            self._context.send(self._leaders[:1], self._reply)
