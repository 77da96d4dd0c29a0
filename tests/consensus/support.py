"""One pass in memory, with a method for each step in docs/protocol.md.

All agents share one host, so an agent's number is its local index, and an edge has one number everywhere.
"""

from collections.abc import Collection, Iterable, Mapping

import numpy as np
from hypothesis import settings
from hypothesis import strategies as st

from hushgrid.consensus.certificate import Columns, Totals, canaries, certify, is_exact
from hushgrid.consensus.checksum import checksums
from hushgrid.consensus.cover import home_edges_needed
from hushgrid.consensus.masks import SECRET_ROUNDS, Masks
from hushgrid.consensus.open_rounds import Gossip, OpenRounds, Tree, gossip_rounds
from hushgrid.consensus.recovery import Fact, Recovery, Reports
from hushgrid.consensus.recovery_reply import RecoveryReplies
from hushgrid.consensus.repair import Repair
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
        self.inputs = np.hstack(
            [
                self._power,
                np.zeros((agents, 1), np.int64),
                canaries(PASS_ID, self.wiring.agents, self.columns.canaries),
            ]
        )
        self.inputs[:, : self.columns.sealed] += self.seals
        self.inputs = np.column_stack([self.inputs, checksums(self.inputs)])
        self.secret = SecretRounds(self.wiring, self.columns.secret, masks_for(seed))
        self.spoiled = np.zeros((len(self.graph), self.columns.secret), np.int64)
        """By edge: what is added to its secret message on the way."""
        self.alive = np.ones(agents, bool)
        self.handed_in: dict[Fact, set[int]] = {fact: set() for fact in Fact}

    def edges_of(self, agent: int) -> Index:
        return np.concatenate([self.graph.out_of.of(agent), self.graph.into.of(agent)])

    def crash(self, agents: Collection[int]) -> None:
        self.alive[list(agents)] = False

    def secret_rounds(self, lost: Collection[int] = ()) -> None:
        """`lost` names edges that lose their message."""
        self.secret.start(self.inputs)
        self.secret_messages = np.zeros_like(self.spoiled)
        for round_number in range(SECRET_ROUNDS):
            edges = self.secret.begin(round_number)
            self.secret_messages[edges] = self.secret.push(edges)
            edges = self._arriving(np.setdiff1d(edges, list(lost)))
            self.secret.hear(edges, self.secret_messages[edges] + self.spoiled[edges])

    def roll_call(self) -> Roll:
        graph, heard = self.graph, self.secret.heard.round >= 0
        needed = home_edges_needed(graph.fleet, graph.fleet.generator, graph.home_degree)
        self.roll = call_roll(graph, self.alive.copy(), heard, needed, PASS_ID)
        self.counted = self.roll.counted.copy()
        self.alive &= self.roll.present
        self.masked_inputs = self.secret.close(self.counted, self.counted)
        return self.roll

    def send_masked_inputs(self, lost: Collection[int] = ()) -> None:
        if self._fanout:
            weighting = Gossip(self.wiring, self._fanout, self.counted, self.counted)
        else:
            turns, routed = np.full(len(self.graph), -1), self.roll.route >= 0
            turns[self.roll.route[routed]] = self.roll.depth.max() - self.roll.depth[routed]
            weighting = Tree(self.wiring, turns, turns)
        self.open = OpenRounds(self.wiring, self.columns.open)
        self.open.start(self.masked_inputs, self.columns.weight_unit, weighting)
        edges = self._arriving(np.setdiff1d(weighting.witnesses, list(lost)))
        self.open.hear_copies(edges, self.masked_inputs[self.graph.src[edges]])

    def open_rounds(self, crashes: Mapping[int, int] = {}, rounds: int | None = None) -> None:
        """`crashes` gives the round before which an agent crashes."""
        enough = gossip_rounds(self._fanout) if self._fanout else int(self.roll.depth.max())
        for round_number in range(enough if rounds is None else rounds):
            self.crash([agent for agent, when in crashes.items() if when == round_number])
            edges = self._arriving(self.open.push(round_number))
            self.open.hear(round_number, edges, self.open.sent[edges])
        self.crash(crashes)

    def recover(self, crashes: Mapping[int, int] = {}) -> Recovery:
        """`crashes` gives the step before which an agent crashes."""
        recovery = self.coordinator()
        self._devices = self.devices()
        self.requests: list[dict[Fact, Index]] = []
        while any(map(len, (wanted := recovery.questions()).values())):
            step = len(self.requests)
            self.requests.append(wanted)
            self.crash([agent for agent, when in crashes.items() if when == step])
            answers = self._devices.answer(np.flatnonzero(recovery.evicted), wanted, self.alive)
            for fact, given, rows in zip(Fact, *answers, strict=True):
                recovery.hand_in(fact, wanted[fact][given], rows)
                recovery.unanswered(fact, wanted[fact])
                self.handed_in[fact].update(wanted[fact][given].tolist())
            assert step < len(self.graph), "the recovery does not end"
        self.recovery = recovery
        return recovery

    def repair(self, crashes: Mapping[int, int] = {}) -> Repair:
        """`crashes` gives the step before which an agent crashes."""
        first_canary, devices = self.columns.first_canary, self._devices
        seals = self.seals[:, first_canary]
        repair = Repair(self.graph, self.roll, self.recovery, self.columns, PASS_ID, seals)
        for step in range(len(self.graph)):
            self.crash([agent for agent, when in crashes.items() if when == step])
            giving, row = devices.restate(repair.counted, repair.counted, repair.live & self.alive)
            sent = devices.canaries(Fact.SECRET_SENT, first_canary, giving)
            heard = devices.canaries(Fact.SECRET_HEARD, first_canary, giving)
            repair.hand_in(0, giving, row, sent, heard)
            edges = repair.copies_to_ask()
            self.recovery.hand_in(Fact.MASKED_INPUT, edges, self.open.copies[edges])
            repair.settle()
            if not repair.hosts_to_ask():
                return repair
        raise AssertionError("the repair does not end")

    def coordinator(self) -> Recovery:
        """The coordinator's side of the recovery."""
        return Recovery(self.graph, self.roll, self._reports(), self.columns)

    def devices(self) -> RecoveryReplies:
        """The devices' side of the recovery."""
        facts = {
            Fact.MASS: self.open.mass,
            Fact.OPEN_SENT: self.open.sent,
            Fact.SECRET_SENT: self.secret.sent,
            Fact.OPEN_HEARD: self.open.heard.total,
            Fact.SECRET_HEARD: self.secret.heard.total,
            Fact.MASKED_INPUT: self.open.copies,
            Fact.OWN_INPUT: self.masked_inputs,
        }
        return RecoveryReplies(self.wiring, facts, (self.counted, self.counted), self.roll.home_edges_needed)

    def unsealed(self, row: Ints, participants: Flags) -> Ints:
        """As if the auditor had opened every column."""
        seals, columns = np.zeros_like(row), self.columns
        seals[: columns.sealed] = self.seals[participants].sum(axis=0)
        seals[columns.checksum] = checksums(seals[: columns.checksum])
        return row - seals

    def unsealed_sums(self) -> tuple[Ints, Ints]:
        """One device's mass, and its correction."""
        ratio = self.recovery.ratio(self.roll.depth >= 0 if self._fanout else self.roll.depth == 0)
        assert ratio
        return ratio[0], self.unsealed(ratio[1], self.recovery.participants)

    def certify(self) -> Totals:
        """From one device's ratio."""
        participants = np.flatnonzero(self.recovery.participants)
        return certify(self.columns, PASS_ID, participants, *self.unsealed_sums())

    def passes_the_certificate(self, summed: Recovery | Repair) -> bool:
        total = self.unsealed(summed.total(), summed.participants)
        return is_exact(self.columns, PASS_ID, np.flatnonzero(summed.participants), total)

    def assert_exact(self, summed: Recovery | Repair) -> None:
        total = self.unsealed(summed.total(), summed.participants)
        assert self.passes_the_certificate(summed)
        assert np.array_equal(total[:PROBES], self._power[summed.participants].sum(axis=0))

    def true_totals_kw(self, agents: Flags) -> Floats:
        return self._power[agents].sum(axis=0) / UNITS_PER_KW

    def _arriving(self, edges: Index) -> Index:
        edges = edges.astype(np.int32)
        alive = self.alive[self.graph.src[edges]] & self.alive[self.graph.dst[edges]]
        return edges[alive & (self._draw.random(len(edges)) >= self.loss)]

    def _reports(self) -> Reports:
        sender_alive, receiver_alive = self.alive[self.graph.src], self.alive[self.graph.dst]
        return Reports(
            alive=self.alive.copy(),
            holding=(self.open.mass[:, -1] != 0) & self.alive,
            sent=np.where(sender_alive, self.open.changed, -1),
            heard=np.where(receiver_alive, self.open.heard.round, -1),
            masked_inputs=self.open.has_copy & receiver_alive,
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
