"""One pass, for all the agents of one host.

The agents are rows of arrays, but each has its own masks, running sums and edges. One that is not `alive`
sends, hears and answers nothing, and if none is alive the whole host is silent.

`_play` is the pass from top to bottom. It yields True when it has more to do at once, and False when it
is waiting for a message or the disk.
"""

from collections.abc import Generator, Iterator
from concurrent.futures import Future

import numpy as np

from hushgrid.consensus.certificate import Columns
from hushgrid.consensus.inputs import inputs
from hushgrid.consensus.masks import KEY_BYTES, SECRET_ROUNDS, Masks
from hushgrid.consensus.open_rounds import Gather, Gossip, OpenRounds
from hushgrid.consensus.recovery import Fact
from hushgrid.consensus.recovery_reply import Improper, RecoveryReplies
from hushgrid.consensus.roll_call import covered
from hushgrid.consensus.secret_rounds import SecretRounds
from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.names import Peer
from hushgrid.fleet.wiring import Wiring
from hushgrid.market.bids import Bids
from hushgrid.market.dispatch import row_setpoints_kw
from hushgrid.market.ladder import Ladder
from hushgrid.market.units import Flags, Index, Ints
from hushgrid.protocol import messages as m
from hushgrid.protocol.device.neighbours import LinkHistory, Neighbours
from hushgrid.protocol.device.replies import Replies
from hushgrid.protocol.messages import pack, view
from hushgrid.protocol.timeouts import step_s
from hushgrid.protocol.world import World
from hushgrid.system.errors import Rejected

_FIRST_OPEN_ROUND = SECRET_ROUNDS + 1
_HEARTBEATS_IN_A_STALL = 3
_DISK_TIMEOUTS = 5
_PIECE_BYTES = 500_000
_MAX_EARLY_FRAMES_A_PIECE = 32


class HostPass:
    def __init__(
        self,
        world: World,
        leader: Peer,
        announce: m.Announce,
        fleet: Fleet,
        wiring: Wiring,
        frozen: Future[tuple[Bids, Index]],
        noted: Future[None],
        links: LinkHistory,
    ) -> None:
        self.leader, self.announce, self.wiring = leader, announce, wiring
        self.alive = np.ones(len(wiring.agents), np.bool_)
        self._world, self._fleet, self._frozen, self._noted = world, fleet, frozen, noted
        self._columns = Columns.of(len(announce.probes), announce.fanout, fleet.agents)
        outweighed_by = int(fleet.host_sizes.max()) - len(wiring.agents)
        self._neighbours = Neighbours(
            world, wiring, announce, links, step_s(outweighed_by, self._columns.open)
        )
        self._replies = Replies(announce, self._tell_leader)
        # Memory, not arithmetic, limits a busy machine. A piece stays in cache from its mask to its socket.
        size = max(1, _PIECE_BYTES // (8 * self._columns.secret))
        self._pieces = [(host, p, 2 * (p.stop - p.start) > size) for host, p in wiring.out.pieces(size)]
        self._heartbeat_s = announce.heartbeat_s
        self._began_at = self._polled_at = world.now()
        self._told_leader_at = -np.inf
        self._stalled, self._rechecks = False, 0
        self._early: list[tuple[int, m.Shares]] = []
        self._secret: SecretRounds | None = None
        self._open: OpenRounds | None = None
        self._roll: m.RollCall | None = None
        self._replier: RecoveryReplies | None = None
        self._hearing: tuple[str, ...] = ("secret", "masked_input", "open")
        self._steps = self._play()

    @property
    def next_round(self) -> int | None:
        return self._neighbours.rounds_sent if self._hearing and self.alive.any() else None

    def close(self) -> None:
        self._steps.close()

    def poll(self) -> float:
        if not self.alive.any():
            return np.inf
        if (away_s := self._world.now() - self._polled_at) > _HEARTBEATS_IN_A_STALL * self._heartbeat_s:
            self._neighbours.excuse(away_s)
            self._note_stall()
        self._polled_at = self._world.now()
        self._send_heartbeats()
        busy = next(self._steps, False)
        self._send_heartbeats()
        if busy:
            return 0.0
        lingering = self._world.now() - self._told_leader_at < self.announce.timeout_s
        heartbeat_at = min(self._neighbours.sent_at, self._told_leader_at if self._replies.owing else np.inf)
        due_s = max(heartbeat_at + self._heartbeat_s - self._world.now(), self._heartbeat_s / 10)
        return due_s if self._hearing or lingering else np.inf

    def from_neighbour(self, host: int, message: m.Shares | m.Heartbeat) -> None:
        if isinstance(message, m.Heartbeat):
            self._neighbours.heard(host, message.rounds_sent)
            return
        self._neighbours.heard(host, message.round + (message.phase == "open"))
        if message.phase != ("secret", "masked_input", "open")[np.sign(message.round - SECRET_ROUNDS) + 1]:
            raise Rejected("wrong_phase")
        if message.phase not in self._hearing:
            return
        if self._secret if message.phase == "secret" else self._open:
            self._hear(host, message)
        elif len(self._early) < _MAX_EARLY_FRAMES_A_PIECE * (len(self._pieces) + len(self.wiring.into.links)):
            self._early.append((host, message))

    def from_leader(self, message: m.InPass) -> None:
        if not self.alive.any():
            return
        match message:
            case m.Gone():
                self._neighbours.forget(message.hosts)
            case m.Poll() if not self._replies.has(message.turn):
                self._tell_leader(m.Progress(message.pass_id, message.turn, "missing"))
            case m.Poll():
                if not message.quiet:
                    self._send_progress()
            case m.Repeat():
                self._replies.repeat(message.turn)
            case m.RollCall():
                self._check_roll(message)
                self._roll, self._told_leader_at = message, self._world.now()
                self._replies.owe(message)
            case m.Recheck():
                self._stalled &= message.nonce != self._rechecks
            case m.RecoveryRequest():
                self._reply(message, self._answer(message))
            case m.Inspect():
                self._reply(message, self._statement())
            case m.Propose():
                self._reply(message, self._dispatch(message))
            case _:
                raise Rejected("unexpected_message")

    def _reply(self, request: m.Request, reply: m.Reply) -> None:
        self._replies.owe(request)
        self._replies.give(reply)

    def _play(self) -> Generator[bool, None, None]:
        while not self._frozen.done():
            yield False
        if self._frozen.exception():
            return self._refuse("no_bids")
        secret = self._start_secret_rounds(*self._frozen.result())
        for _ in range(SECRET_ROUNDS):
            yield True
            yield from self._send_secret_round(secret)
        self._neighbours.heartbeat()  # no secret frame says that it is the last, so say it twice
        yield from self._finish_phase()
        too_slow = self._neighbours.end_secret_rounds()
        while not self._noted.done():
            yield False
        if self._noted.exception():
            return self._refuse("journal_failed")
        self._hearing = ("masked_input", "open")
        heard = np.where(self.alive[self.wiring.into.local_index], secret.heard.round, -1).astype(np.int8)
        self._replies.give(m.Present(self.announce.pass_id, pack(self.alive.copy()), pack(heard), too_slow))
        while self._roll is None:
            yield False
        yield from self._play_open_rounds(secret, self._roll)

    def _start_secret_rounds(self, bids: Bids, unsound: Index) -> SecretRounds:
        self.alive &= ~np.isin(self.wiring.agents, unsound)
        masks = Masks(self._world.entropy(KEY_BYTES))
        ladder = Ladder(np.array(self.announce.probes), self.announce.exact)
        mass = inputs(
            bids, self._fleet.limits, self.wiring, ladder, self._columns, self.announce.pass_id, masks
        )
        self._secret = SecretRounds(self.wiring, mass, masks)
        self._hear_early("secret")
        return self._secret

    def _send_secret_round(self, secret: SecretRounds) -> Iterator[bool]:
        secret.begin()
        for host, piece, pause in self._pieces:
            totals, alive = (
                secret.push(piece),
                np.flatnonzero(self.alive.take(self.wiring.out.local_index[piece])),
            )
            if len(alive) < len(totals):
                totals = totals.take(alive, axis=0)
            self._neighbours.send("secret", host, alive + piece.start, totals)
            if pause:
                yield True
        self._neighbours.rounds_sent += 1

    def _send_masked_inputs(self, masked_inputs: Ints, counted: Flags) -> Iterator[bool]:
        local_index = self.wiring.out.local_index
        for host, piece, pause in self._pieces:
            yield from self._confirm_roll()
            edges = np.flatnonzero(counted[piece] & self.alive.take(local_index[piece])) + piece.start
            self._neighbours.send("masked_input", host, edges, masked_inputs.take(local_index[edges], axis=0))
            if pause:
                yield True
        self._neighbours.rounds_sent += 1

    def _play_open_rounds(self, secret: SecretRounds, roll: m.RollCall) -> Iterator[bool]:
        into, out = self.wiring.into, self.wiring.out
        rounds_in, rounds_out = view(roll.counted_in, np.int8), view(roll.counted_out, np.int8)
        self._counted_in, counted_out = rounds_in >= 0, rounds_out >= 0
        masked_inputs, secret_sent = secret.close(rounds_in, rounds_out)
        rounds = self._start_open_rounds(masked_inputs, roll, counted_out)
        self._hear_early("masked_input")
        self._hear_early("open")
        yield from self._send_masked_inputs(masked_inputs, counted_out)
        for round_number in range(roll.rounds):
            yield True
            while round_number and not self._neighbours.caught_up():
                yield False
            sending = rounds.push(round_number, self.alive)
            self._neighbours.send_open_round(sending & self.alive[out.local_index], rounds.sent)
        yield from self._finish_phase()
        self._hearing = ()
        running_sums = [
            rounds.mass,
            rounds.sent,
            secret_sent,
            rounds.heard.total,
            secret.heard.total,
            self._masked_inputs,
        ]
        self._replier = RecoveryReplies(
            self.wiring, dict(zip(Fact, running_sums, strict=True)), (self._counted_in, counted_out)
        )
        weight = (rounds.weights() * self.alive).astype(np.float32)
        sent = np.where(self.alive[out.local_index], rounds.changed, -1).astype(np.int16)
        heard = np.where(self.alive[into.local_index], rounds.heard.round, -1).astype(np.int16)
        held = self._masked_input_held & self.alive[into.local_index]
        arrays = self.alive.copy(), weight, sent, heard, held
        self._replies.give(m.Report(self.announce.pass_id, *map(pack, arrays)))

    def _start_open_rounds(self, masked_inputs: Ints, roll: m.RollCall, counted_out: Flags) -> OpenRounds:
        into, out, agents = self.wiring.into, self.wiring.out, len(self.alive)
        in_edges = np.bincount(into.local_index[self._counted_in], minlength=agents)
        out_edges = np.bincount(out.local_index[counted_out], minlength=agents)
        self.alive &= view(roll.present, np.bool_) & covered(in_edges + out_edges, roll.agents)
        self._neighbours.keep_counted(self._counted_in, counted_out)
        self._masked_inputs = np.zeros((len(into), self._columns.secret), np.int64)
        self._masked_input_held = np.zeros(len(into), np.bool_)
        weights: Gossip | Gather = Gossip(self.announce.fanout, counted_out)
        if not self.announce.fanout:
            weights = Gather(view(roll.route, np.int32), view(roll.start, np.int16))
        mass = np.column_stack([masked_inputs, np.full(agents, self._columns.weight_unit)])
        self._open = OpenRounds(self.wiring, mass, weights)
        return self._open

    def _confirm_roll(self) -> Iterator[bool]:
        """A masked input that arrives after its device's eviction exposes it. So after a stall, ask first."""
        self._send_heartbeats()
        while self._stalled:
            nonce = self._rechecks
            self._tell_leader(m.Recheck(self.announce.pass_id, nonce))
            again_at = self._world.now() + self._heartbeat_s  # it may be lost, and so may its echo
            while self._stalled and nonce == self._rechecks and self._world.now() < again_at:
                yield False

    def _finish_phase(self) -> Iterator[bool]:
        self._neighbours.heartbeat()  # the last round has no next one to show that it was lost
        yield True
        while not self._neighbours.caught_up():
            yield False

    def _hear_early(self, phase: str) -> None:
        ready = [entry for entry in self._early if entry[1].phase == phase]
        self._early = [entry for entry in self._early if entry[1].phase != phase]
        for host, shares in ready:
            try:
                self._hear(host, shares)
            except (Rejected, m.Malformed):
                continue  # as good as lost

    def _hear(self, host: int, shares: m.Shares) -> None:
        columns = self._columns.open if shares.phase == "open" else self._columns.secret
        edges, rows = self._neighbours.open(host, shares, columns)
        if shares.phase == "secret":
            assert self._secret
            self._secret.hear(shares.round, edges, rows)
            return
        assert self._open
        if not self._counted_in[edges].all():
            raise Rejected("void_edge")
        if shares.phase == "masked_input":
            self._masked_inputs[edges], self._masked_input_held[edges] = rows, True
            return
        # What a device passed on would expose it, if it were evicted for want of a masked input.
        if not (has_input := self._masked_input_held[edges]).all():
            edges, rows = edges[has_input], rows[has_input]
        self._open.hear(shares.round - _FIRST_OPEN_ROUND, edges, rows)

    def _check_roll(self, roll: m.RollCall) -> None:
        if self._roll or "secret" in self._hearing or self._secret is None:
            raise Rejected("second_roll_call" if self._roll else "early_roll_call")
        if roll.homes < self._fleet.fewest_homes:
            raise Rejected("too_few_homes")
        agents, out = len(self.alive), self.wiring.out
        view(roll.present, np.bool_, agents)
        view(roll.start, np.int16, agents)
        counted_in = view(roll.counted_in, np.int8, len(self.wiring.into))
        counted_out, route = view(roll.counted_out, np.int8, len(out)), view(roll.route, np.int32, agents)
        routed = np.flatnonzero(route >= 0)
        if (
            ((counted_in >= 0) & (counted_in != self._secret.heard.round)).any()
            or (counted_out >= SECRET_ROUNDS).any()
            or (route >= len(out)).any()
            or ((out.local_index[route[routed]] != routed) | (counted_out[route[routed]] < 0)).any()
            or _FIRST_OPEN_ROUND + roll.rounds >= m.MAX_ROUNDS
        ):
            raise Rejected("impossible_roll_call")

    def _answer(self, ask: m.RecoveryRequest) -> m.RecoveryReply:
        if self._replier is None or len(ask.wanted) != len(Fact):
            raise Rejected("early_recovery")
        wanted = {fact: view(about, np.int32) for fact, about in zip(Fact, ask.wanted, strict=True)}
        try:
            given, rows = self._replier.answer(ask.step, view(ask.evicted, np.int32), wanted, self.alive)
        except Improper as error:
            raise Rejected(*error.args) from error
        return m.RecoveryReply(self.announce.pass_id, ask.step, [*map(pack, given)], [*map(pack, rows)])

    def _statement(self) -> m.Statement:
        if self._replier is None:
            raise Rejected("early_inspection")
        running_sums = self._replier.public_columns(self._columns, self.alive)
        return m.Statement(self.announce.pass_id, pack(self.alive.copy()), [*map(pack, running_sums)])

    def _dispatch(self, propose: m.Propose) -> m.Dispatch:
        """Only generators answer. Their setpoints are public, and a home's never is."""
        if self._replier is None or not self.announce.exact:
            raise Rejected("early_proposal")
        generators = self.wiring.agents[self.wiring.generator & self.alive]
        bids = self._frozen.result()[0]
        bids = bids.select(np.isin(bids.agent, generators))
        rows_kw = row_setpoints_kw(bids, propose.price_lo, propose.price_hi, propose.fill, self._fleet.limits)
        setpoints_kw = np.bincount(np.searchsorted(generators, bids.agent), rows_kw, len(generators))
        answer = dict(zip(generators.tolist(), map(float, setpoints_kw), strict=True))
        return m.Dispatch(self.announce.pass_id, answer)

    def _send_heartbeats(self) -> None:
        now = self._world.now()
        if now - self._neighbours.sent_at >= self._heartbeat_s:
            self._neighbours.heartbeat()
        if self._replies.owing and now - self._told_leader_at >= self._heartbeat_s:
            self._send_progress()

    def _send_progress(self) -> None:
        on_disk = not self._noted.done()
        if not on_disk or self._world.now() - self._began_at <= _DISK_TIMEOUTS * self.announce.timeout_s:
            self._replies.heartbeat(on_disk, self._neighbours.waiting_for)

    def _note_stall(self) -> None:
        if "secret" not in self._hearing:  # the roll call may be out
            self._stalled, self._rechecks = True, self._rechecks + 1

    def _tell_leader(self, message: m.Message) -> None:
        now = self._world.now()
        if self._replies.owing and now - self._told_leader_at > _HEARTBEATS_IN_A_STALL * self._heartbeat_s:
            self._note_stall()
        self._told_leader_at = now
        self._world.send([self.leader], message)

    def _refuse(self, reason: m.RefusalReason) -> None:
        self._tell_leader(m.Refusal(self.announce.pass_id, reason, self.announce.number))
        self.alive[:] = False
