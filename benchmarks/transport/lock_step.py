"""One pass of the real `consensus` code in lock-step, with no messages and no clock, so that it is cheap.

The graph is drawn for the fleet's real hosts. Then all agents are seated on one host, where an edge has the
same position at both ends and a round is a few array operations. The running sums can be settled and
certified after any round without disturbing them, so one pass shows the whole course of its error.
"""

from collections.abc import Sequence
from dataclasses import dataclass, replace

import numpy as np

from hushgrid.consensus.certificate import GOSSIP_CANARIES, Columns, Totals, certify
from hushgrid.consensus.cover import home_edges_needed
from hushgrid.consensus.inputs import inputs
from hushgrid.consensus.masks import DECAY_BITS, FIRST_MASK_BITS, KEY_BYTES, SECRET_ROUNDS, Masks
from hushgrid.consensus.open_rounds import Gossip, OpenRounds, Tree
from hushgrid.consensus.recovery import Fact, Recovery, Reports
from hushgrid.consensus.roll_call import call_roll
from hushgrid.consensus.rows import Rows
from hushgrid.consensus.seals import Seals
from hushgrid.consensus.secret_rounds import SecretRounds
from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.graph import draw_edges
from hushgrid.fleet.wiring import Graph, Wiring
from hushgrid.market.bids import Bids
from hushgrid.market.units import UNITS_PER_KW, Floats, Index, Ints
from hushgrid_testbed.check.central import Curves, Optimum, solve
from hushgrid_testbed.scenario.generate import PRICE_CAP, PRICE_FLOOR, Recipe, ring_of_layers, sample_bids
from hushgrid_testbed.scenario.placement import spread
from hushgrid_testbed.simulator.cluster import make_fleet


@dataclass(frozen=True)
class Case:
    homes: int
    hosts: int
    fanout: int = 4
    diameter: int | None = None
    loss: float = 0.0
    stalled_hosts: int = 0
    """They miss the roll call."""
    mask_bits: int = FIRST_MASK_BITS
    decay_bits: int = DECAY_BITS
    probes: int = 1
    canaries: int = GOSSIP_CANARIES
    seed: int = 0


def sample_market(homes: int, hosts: int, seed: int, diameter: int | None = None) -> tuple[Fleet, Bids]:
    """The fleet and first interval that `hushgrid scenario` makes."""
    recipe = Recipe(homes, intervals=1, seed=seed)
    generator = np.arange(homes + recipe.generators) >= homes
    links = None if diameter is None else ring_of_layers(hosts, diameter)
    fleet = make_fleet(generator, spread(generator, hosts), PRICE_FLOOR, PRICE_CAP, seed, links=links)
    return fleet, next(sample_bids(recipe))


def curves_of(bids: Bids) -> Curves:
    return Curves(bids.p_max_kw, bids.p_min_kw, bids.price_lo, bids.price_hi)


def optimum_of(bids: Bids) -> Optimum:
    optimum = solve(curves_of(bids), PRICE_FLOOR, PRICE_CAP)
    assert isinstance(optimum, Optimum)
    return optimum


class _SizedMasks(Masks):
    def __init__(self, key: bytes, case: Case) -> None:
        super().__init__(key)
        self._case = case

    def for_round(self, round_number: int, edges: int, columns: int) -> Ints:
        bits = max(0, self._case.mask_bits - self._case.decay_bits * round_number)
        return self._uniform(edges, columns) >> (63 - bits)


class _SizedSeals(Seals):
    """As large as the case's first mask."""

    def __init__(self, case: Case) -> None:
        super().__init__(str(case.seed).encode(), b"")
        self._fewer_bits = FIRST_MASK_BITS - case.mask_bits

    def of(self, agents: Index, columns: range) -> Ints:
        return super().of(agents, columns) << max(0, -self._fewer_bits) >> max(0, self._fewer_bits)


class LockStep:
    """Constructing it plays the secret rounds, the roll call and the masked inputs."""

    def __init__(self, case: Case, bids: Bids | None = None) -> None:
        self.case, self.draw, self.rounds = case, np.random.default_rng(case.seed), 0
        self.fleet, sampled = sample_market(case.homes, case.hosts, case.seed, case.diameter)
        bids = bids or sampled
        edges, seated = draw_edges(self.fleet), replace(self.fleet, hosts=1, host=0 * self.fleet.host)
        self._graph, wiring = Graph(seated, edges), Wiring(seated, edges, 0)
        self._pass_id = int(self.draw.integers(2**62))
        self._columns = replace(Columns.of(case.probes, 1, self.fleet.agents), canaries=case.canaries)
        masks = _SizedMasks(self.draw.bytes(KEY_BYTES), case)
        probes, seals = optimum_of(bids).middle + np.arange(case.probes), _SizedSeals(case)
        self.inputs = inputs(
            bids, self.fleet.limits, wiring.agents, probes, self._columns, self._pass_id, seals
        )
        self.seals = seals.of(wiring.agents, range(self._columns.sealed))
        self.powers = self.inputs[:, : case.probes] - self.seals[:, : case.probes]
        """By agent and probe."""
        self.alive = self.fleet.host >= case.stalled_hosts
        secret = SecretRounds(wiring, self._columns.secret, masks)
        secret.start(self.inputs)
        for round_number in range(SECRET_ROUNDS):
            secret.push(secret.begin(round_number))
        arriving = self._arriving(np.arange(len(self._graph)))
        secret.hear(arriving, secret.sent[arriving])
        self.secret_messages = secret.sent[:].copy()
        needed = home_edges_needed(seated, seated.generator, self._graph.home_degree)
        self.roll = roll = call_roll(self._graph, self.alive, secret.heard.round >= 0, needed, self._pass_id)
        self.masked_inputs = secret.close(roll.counted, roll.counted)
        self.secret_sent = secret.sent[:]
        self._secret_running_sums: dict[Fact, Rows] = {
            Fact.SECRET_SENT: self.secret_sent,
            Fact.SECRET_HEARD: secret.heard.total,
        }
        self.alive = roll.present.copy()
        weighting: Gossip | Tree = Gossip(wiring, case.fanout, roll.counted, roll.counted)
        if not case.fanout:
            turns, routed = np.full(len(self._graph), -1), roll.route >= 0
            turns[roll.route[routed]] = roll.depth.max() - roll.depth[routed]
            weighting = Tree(wiring, turns, turns)
        self.open = OpenRounds(wiring, self._columns.open)
        self.open.start(self.masked_inputs, self._columns.weight_unit, weighting)
        arriving = self._arriving(weighting.witnesses)
        self.open.hear_copies(arriving, self.masked_inputs[edges.src[arriving]])

    def step(self) -> None:
        arriving = self._arriving(self.open.push(self.rounds))
        self.open.hear(self.rounds, arriving, self.open.sent[arriving])
        self.rounds += 1

    def crash(self, agents: Sequence[int] | Ints, leaving_masked_inputs: bool = True) -> None:
        self.alive[agents] = False
        self.open.has_copy[self._graph.out_of.of_all(np.asarray(agents))] &= leaving_masked_inputs

    def device_errors_kw(self) -> Floats:
        """By live device and column: its own ratio times the head count, less the truth, unsettled."""
        mass, present = self.open.mass[self.alive], self.roll.present
        in_play = float(present.sum()) * self._columns.weight_unit
        truth = self.inputs[present, :-1].sum(axis=0)
        return (mass[:, :-2] * (in_play / mass[:, -1:]) - truth) / UNITS_PER_KW

    def totals(self, settled: bool = True) -> tuple[Totals, Floats]:
        """What the coordinator would certify now, and the true error at each probe."""
        recovery = self._settle()
        read, correction = self._ratio(recovery)
        counted = np.flatnonzero(recovery.participants if settled else self.roll.present).astype(np.int32)
        totals = self._certify(counted, read, correction * settled)
        truth = self.powers[counted].sum(axis=0)
        return totals, (np.array(totals.at_probes) - truth) / UNITS_PER_KW

    def own_bounds_kw(self) -> Floats:
        """By live device: the bound that its own canaries put on its own totals, given the correction."""
        recovery = self._settle()
        correction = self._ratio(recovery)[1]
        counted = np.flatnonzero(recovery.participants).astype(np.int32)
        rows = self.open.mass[self.alive]
        own = [self._certify(counted, row, correction) for row in rows]
        return np.array([totals.bound_kw for totals in own])

    def _ratio(self, recovery: Recovery) -> tuple[Ints, Ints]:
        ratio = recovery.ratio(self.roll.depth >= 0 if self.case.fanout else self.roll.depth == 0)
        assert ratio
        return ratio

    def _certify(self, counted: Index, read: Ints, correction: Ints) -> Totals:
        """As if the auditor had opened every column."""
        seals = np.zeros_like(correction)
        seals[: self._columns.sealed] = self.seals[counted].sum(axis=0)
        return certify(self._columns, self._pass_id, counted, read, correction - seals)

    def _settle(self) -> Recovery:
        graph, rounds = self._graph, self.open
        sending, hearing = self.alive[graph.src], self.alive[graph.dst]
        sent, heard = np.where(sending, rounds.changed, -1), np.where(hearing, rounds.heard.round, -1)
        holding = (rounds.mass[:, -1] != 0) & self.alive
        reports = Reports(self.alive, holding, sent, heard, rounds.has_copy & hearing)
        recovery = Recovery(graph, self.roll, reports, self._columns)
        running_sums: dict[Fact, Rows] = {
            Fact.MASS: rounds.mass,
            Fact.OPEN_SENT: rounds.sent,
            Fact.OPEN_HEARD: rounds.heard.total,
            Fact.MASKED_INPUT: rounds.copies,
            Fact.OWN_INPUT: self.masked_inputs,
        }
        running_sums |= self._secret_running_sums
        for fact, about in recovery.questions().items():
            recovery.hand_in(fact, about, running_sums[fact][about])
        return recovery

    def _arriving(self, sent: Index | Ints) -> Index:
        edges = sent[self.alive[self._graph.src[sent]] & self.alive[self._graph.dst[sent]]].astype(np.int32)
        return edges[self.draw.random(len(edges)) >= self.case.loss] if self.case.loss else edges
