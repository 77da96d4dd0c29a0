"""One pass in memory, with a method for each step in docs/protocol.md.

All agents share one host, so an agent's number is its local index, and an edge has one number everywhere.
"""

from collections.abc import Collection, Iterable, Mapping

import numpy as np
from hypothesis import settings
from hypothesis import strategies as st

from hushgrid.consensus.certificate import Columns, Totals, canaries, certify
from hushgrid.consensus.cover import home_edges_needed
from hushgrid.consensus.masks import SECRET_ROUNDS, Masks
from hushgrid.consensus.open_rounds import Gossip, OpenRounds, Tree, gossip_rounds
from hushgrid.consensus.recovery import Fact, Recovery, Reports
from hushgrid.consensus.recovery_reply import RecoveryReplies
from hushgrid.consensus.roll_call import Roll, call_roll
from hushgrid.consensus.seals import Seals
from hushgrid.consensus.secret_rounds import SecretRounds
from hushgrid.fleet.graph import Edges, draw_edges
from hushgrid.fleet.wiring import Graph, Wiring
from hushgrid.market.units import UNITS_PER_KW, Flags, Floats, Index, Ints
from hushgrid_testbed.simulator.cluster import make_fleet

AGENTS, PROBES, PASS_ID = 24, 3, 7

examples = settings(max_examples=100, deadline=None, derandomize=True)
seeds = st.integers(0, 2**32)
losses = st.sampled_from([0.0, 0.05, 0.3, 0.7])
some_agents = st.sets(st.integers(0, AGENTS - 1), max_size=AGENTS // 3)


def masks_for(seed: int) -> Masks:
    return Masks(seed.to_bytes(16))


class Pass:
    """`loss` is the share of messages between agents that are lost. `pairs` imposes the edges."""

    def __init__(
        self,
        seed: int = 0,
        *,
        agents: int = AGENTS,
        loss: float = 0.0,
        fanout: int = 0,
        generators: int = 0,
        pairs: Iterable[tuple[int, int]] | None = None,
    ) -> None:
        self.loss = loss
        self._draw = np.random.default_rng(seed)
        self._fanout = fanout
        fleet = make_fleet(
            np.arange(agents) < generators,
            np.zeros(agents, int),
            0.0,
            1.0,
            seed,
            min_homes=2 if generators else 1,
        )
        edges = draw_edges(fleet) if pairs is None else _edges_between(pairs)
        self.graph = Graph(fleet, edges)
        self.wiring = Wiring(fleet, edges, 0)
        self.columns = Columns.of(PROBES, fanout, agents)
        self._power = self._draw.integers(-10 * UNITS_PER_KW, 10 * UNITS_PER_KW, (agents, PROBES))
        self.seals = Seals(seed.to_bytes(32), b"").of(self.wiring.agents, range(self.columns.sealed))
        self.inputs = np.hstack([self._power, canaries(PASS_ID, self.wiring.agents, self.columns.canaries)])
        self.inputs[:, : self.columns.sealed] += self.seals
        self.secret = SecretRounds(self.wiring, self.inputs.copy(), masks_for(seed))
        self.secret_messages: list[Ints] = []
        self.alive = np.ones(agents, bool)
        self.handed_in: dict[Fact, set[int]] = {fact: set() for fact in Fact}

    def edges_of(self, agent: int) -> Index:
        return np.concatenate([self.graph.out_of.of(agent), self.graph.into.of(agent)])

    def crash(self, agents: Collection[int]) -> None:
        self.alive[list(agents)] = False

    def secret_rounds(self, lost: Mapping[int, Collection[int]] = {}) -> None:
        """`lost` names edges that lose their message, by round."""
        for round_number in range(SECRET_ROUNDS):
            self.secret.begin()
            self.secret_messages.append(self.secret.push(slice(0, len(self.graph))))
            edges = self._arriving(lost.get(round_number, ()))
            self.secret.hear(round_number, edges, self.secret_messages[-1][edges])

    def roll_call(self) -> Roll:
        graph, heard = self.graph, self.secret.heard.round.astype(np.int8)
        needed = home_edges_needed(graph.fleet, graph.fleet.generator, graph.home_degree)
        self.roll = call_roll(graph, self.alive.copy(), heard, needed, PASS_ID)
        self.counted = self.roll.counted >= 0
        self.alive &= self.roll.present
        self.masked_inputs, self.secret_sent = self.secret.close(self.roll.counted, self.roll.counted)
        return self.roll

    def send_masked_inputs(self, lost: Collection[int] = ()) -> None:
        self._held = np.zeros(len(self.graph), bool)
        self._held[self._arriving(lost)] = True
        self._held &= self.counted

    def open_rounds(self, crashes: Mapping[int, int] = {}, rounds: int | None = None) -> None:
        """`crashes` gives the round before which an agent crashes."""
        deepest = int(self.roll.depth.max())
        if self._fanout:
            weights, enough = Gossip(self._fanout, self.counted), gossip_rounds(self._fanout)
        else:
            weights, enough = Tree(self.roll.route, deepest - self.roll.depth), deepest
        weight = np.full(len(self.alive), self.columns.weight_unit)
        self.open = OpenRounds(self.wiring, np.column_stack([self.masked_inputs, weight]), weights)
        for round_number in range(enough if rounds is None else rounds):
            self.crash([agent for agent, when in crashes.items() if when == round_number])
            sending = self.open.push(round_number, self.alive)
            edges = self._arriving(lost=np.flatnonzero(~(sending & self._held)))
            self.open.hear(round_number, edges, self.open.sent[edges])
        self.crash(crashes)

    def recover(self, crashes: Mapping[int, int] = {}, read_all: bool = False) -> Recovery:
        """`crashes` gives the step before which an agent crashes."""
        recovery = self.coordinator(read_all)
        devices = self.devices()
        self.requests: list[dict[Fact, Index]] = []
        while any(map(len, (wanted := recovery.questions()).values())):
            step = len(self.requests)
            self.requests.append(wanted)
            self.crash([agent for agent, when in crashes.items() if when == step])
            evicted = np.flatnonzero(recovery.evicted)
            for fact, given, rows in zip(
                Fact, *devices.answer(step, evicted, wanted, self.alive), strict=True
            ):
                recovery.hand_in(fact, wanted[fact][given], rows)
                recovery.unanswered(fact, wanted[fact])
                self.handed_in[fact].update(wanted[fact][given].tolist())
            assert step < len(self.graph), "the recovery does not end"
        self.recovery = recovery
        return recovery

    def coordinator(self, read_all: bool = False) -> Recovery:
        """The coordinator's side of the recovery."""
        one_ratio = self._fanout > 0 and not read_all
        return Recovery(self.graph, self.roll, self._reports(), self.columns, one_ratio)

    def devices(self) -> RecoveryReplies:
        """The devices' side of the recovery."""
        facts = {
            Fact.MASS: self.open.mass,
            Fact.OPEN_SENT: self.open.sent,
            Fact.SECRET_SENT: self.secret_sent,
            Fact.OPEN_HEARD: self.open.heard.total,
            Fact.SECRET_HEARD: self.secret.heard.total,
            Fact.MASKED_INPUT: self.masked_inputs[self.graph.src] * self._held[:, None],
        }
        return RecoveryReplies(self.wiring, facts, (self.counted, self.counted), self.roll.home_edges_needed)

    def unsealed_sums(self) -> tuple[Ints, Ints]:
        """As if the auditor had opened every column."""
        read, correction = self.recovery.sums()
        correction[: self.columns.sealed] -= self.seals[self.recovery.participants].sum(axis=0)
        return read, correction

    def certify(self) -> Totals:
        participants = np.flatnonzero(self.recovery.participants)
        return certify(self.columns, PASS_ID, participants, *self.unsealed_sums())

    def true_totals_kw(self, agents: Flags) -> Floats:
        return self._power[agents].sum(axis=0) / UNITS_PER_KW

    def _arriving(self, lost: Collection[int]) -> Index:
        arriving = self.alive[self.graph.src] & self.alive[self.graph.dst]
        arriving &= self._draw.random(len(self.graph)) >= self.loss
        arriving[list(lost)] = False
        return np.flatnonzero(arriving).astype(np.int32)

    def _reports(self) -> Reports:
        sender_alive, receiver_alive = self.alive[self.graph.src], self.alive[self.graph.dst]
        return Reports(
            alive=self.alive.copy(),
            weight=(self.open.mass[:, -1] * self.alive).astype(np.float32),
            sent=np.where(sender_alive, self.open.changed, -1),
            heard=np.where(receiver_alive, self.open.heard.round, -1),
            masked_inputs=self._held & receiver_alive,
        )


def at_probes_kw(totals: Totals) -> Floats:
    return np.array(totals.at_probes) / UNITS_PER_KW


def after_the_roll_call(seed: int = 0, absent: Collection[int] = (), **options) -> Pass:
    """The `absent` crash after the secret rounds."""
    run = Pass(seed, **options)
    run.secret_rounds()
    run.crash(absent)
    run.roll_call()
    return run


def ring(*agents: int) -> list[tuple[int, int]]:
    return list(zip(agents, [*agents[1:], agents[0]], strict=True))


def _edges_between(pairs: Iterable[tuple[int, int]]) -> Edges:
    src, dst = np.array(list(pairs), np.int32).reshape(-1, 2).T
    return Edges(src, dst, np.zeros_like(src))
