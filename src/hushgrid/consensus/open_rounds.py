"""The open rounds: ratio consensus on the masked values, on fresh running sums.

Any weights that conserve mass are valid, and there are two kinds.
- `Gossip` splits a device's mass evenly with some neighbours. Every device's mass over weight tends to the
  fleet's mean, by about a bit a round.
- `Tree` passes all of it one step along a shortest path to a reader, whose ratio is then exact after as
  many rounds as the graph is deep.

Nobody repairs anything here. A dead neighbour is a sink, and the recovery accounts for it once, at the end.
"""

import math
from dataclasses import dataclass

import numpy as np

from hushgrid.consensus.conservation import assert_conserved, checksum
from hushgrid.consensus.rows import split
from hushgrid.consensus.running_sums import HeardSums
from hushgrid.fleet.graph import LAYERS
from hushgrid.fleet.wiring import Side, Wiring
from hushgrid.market.units import Flags, Index, Ints

USUAL_FANOUT = 2  # the cheapest in bytes and in CPU: see journal/cheaper-gossip.md


class Gossip:
    """The layers take turns, `fanout` at a time. Each is a permutation, so devices get as much as they give.

    Where the neighbour whose turn it is is absent, another stands in. Skipping the turn would slow the mixing
    of the whole fleet.
    """

    repeats = 0

    def __init__(self, fanout: int, counted: Flags) -> None:
        self._fanout = fanout
        self._counted = np.flatnonzero(counted).astype(np.int32)
        self._turns: dict[int, Index] = {}

    def spend(self, round_number: int, mass: Ints, sent: Ints, alive: Flags, out: Side) -> Index:
        first_layer = round_number * self._fanout % LAYERS
        if first_layer not in self._turns:
            self._turns[first_layer] = self._turn(first_layer, out)
        turn = self._turns[first_layer]
        edges: Index = turn[alive[out.local_index[turn]]]
        split(mass, out.local_index[edges], sent, edges)
        return edges

    def _turn(self, first_layer: int, out: Side) -> Index:
        """The edges used, in order of device. The best stand-in is the one furthest from its own turn."""
        place = (out.layer[self._counted] - first_layer) % LAYERS
        due = place < self._fanout
        devices = out.local_index[self._counted]
        order = np.lexsort(((place - LAYERS // 2) % LAYERS, ~due, devices))
        rank = np.arange(len(order)) - np.searchsorted(devices[order], devices[order])
        chosen: Index = self._counted[order[due[order] | (rank < self._fanout)]]
        return chosen


@dataclass(frozen=True, eq=False)
class Tree:
    route: Index
    start: np.ndarray
    repeats = 1  # an edge may change only once, so a lost message would not be made good by the next

    def spend(self, round_number: int, mass: Ints, sent: Ints, alive: Flags, out: Side) -> Index:
        local_indices = np.flatnonzero(alive & (self.route >= 0) & (self.start <= round_number))
        local_indices = local_indices[mass[local_indices, -1] > 0]
        edges: Index = self.route[local_indices]
        sent[edges] += mass[local_indices]
        mass[local_indices] = 0
        return edges


def gossip_rounds(fanout: int, thorough: bool = False) -> int:
    """Enough to shrink the masks below the balance tolerance, on an expander.

    A round too few costs a whole pass, so the rates are those of a bad day: 1% lost, and 1% late. It goes
    some bits further than the certificate needs, or a total would often be too near zero for its sign to be
    known. They are measured in journal/cheaper-gossip.md. If no tree can follow, it is `thorough`, and goes
    on to the last bit.
    """
    bits_a_round = (0.35, 0.60, 0.76, 0.88, 0.96, 1.0)[min(fanout, LAYERS) - 1]
    return math.ceil((58 if thorough else 48) / bits_a_round)


class OpenRounds:
    def __init__(self, wiring: Wiring, mass: Ints, weights: Gossip | Tree) -> None:
        self._out, self._weights = wiring.out, weights
        self.mass = mass
        self.sent = np.zeros((len(wiring.out), mass.shape[1]), np.int64)
        self.changed = np.full(len(wiring.out), -1, np.int16)
        self.heard = HeardSums(wiring.into, mass.shape[1])
        self._began_with = checksum(mass)

    def push(self, round_number: int, alive: Flags) -> Flags:
        """Play one round, and return the out-edges whose totals should be sent."""
        edges = self._weights.spend(round_number, self.mass, self.sent, alive, self._out)
        self.changed[edges] = round_number
        return self.changed >= max(0, round_number - self._weights.repeats)

    def assert_mass_is_conserved(self) -> None:
        assert_conserved(self._began_with, self.mass, self.sent, self.heard.total)

    def weights(self) -> Ints:
        """Each device's weight, and at least 1 if it holds any mass: a neighbour may have sent it rubbish."""
        weights = self.mass[:, -1].copy()
        weightless = np.flatnonzero(weights <= 0)
        weights[weightless] = self.mass[weightless].any(axis=1)
        return weights

    def hear(self, round_number: int, edges: Index, totals: Ints) -> None:
        self.heard.hear(round_number, edges, totals, self.mass)
