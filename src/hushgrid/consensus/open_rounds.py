"""The open rounds: ratio consensus on the masked values, on fresh running sums.

Any weights that conserve mass are valid, and there are two kinds.
- `Gossip` splits a device's mass evenly with some neighbours. Every device's mass over weight tends to the
  fleet's mean, by about a bit a round.
- `Gather` passes all of it one step along a shortest path to a reader, whose ratio is then exact after as
  many rounds as the graph is deep.

Nobody repairs anything here. A dead neighbour is a sink, and the recovery accounts for it once, at the end.
"""

import math
from dataclasses import dataclass

import numpy as np

from hushgrid.consensus.conservation import assert_conserved, checksum
from hushgrid.consensus.running_sums import HeardSums
from hushgrid.fleet.graph import LAYERS
from hushgrid.fleet.wiring import Side, Wiring
from hushgrid.market.units import Flags, Index, Ints


@dataclass(frozen=True, eq=False)
class Gossip:
    fanout: int
    counted: Flags
    repeats = 0

    def spend(self, round_number: int, mass: Ints, alive: Flags, out: Side) -> tuple[Ints, Ints]:
        turn = (out.layer - round_number * self.fanout) % LAYERS < self.fanout
        edges = np.flatnonzero(turn & self.counted & alive[out.local_index])
        degree = np.bincount(out.local_index[edges], minlength=len(mass))[:, None]
        share = mass // (degree + 1)
        mass -= share * degree
        return edges, share[out.local_index[edges]]


@dataclass(frozen=True, eq=False)
class Gather:
    route: Index
    start: np.ndarray
    repeats = 1  # an edge may change only once, so a lost message would not be made good by the next

    def spend(self, round_number: int, mass: Ints, alive: Flags, out: Side) -> tuple[Ints, Ints]:
        local_indices = np.flatnonzero(alive & (self.route >= 0) & (self.start <= round_number))
        local_indices = local_indices[mass[local_indices, -1] > 0]
        amounts = mass[local_indices]
        mass[local_indices] = 0
        return self.route[local_indices].astype(np.int64), amounts


def gossip_rounds(fanout: int, exact: bool) -> int:
    """Enough to shrink the masks below the balance tolerance, or below the scouting noise, on an expander.

    A round too few costs a whole pass, so the rates are those of a bad day: 1% loss, and one host in eight
    absent. They are measured in journal/masking-and-ratio-consensus.md.
    """
    bits_a_round = (0.33, 0.53, 0.67, 0.79, 0.86, 0.90)[min(fanout, LAYERS) - 1]
    return math.ceil((45 if exact else 40) / bits_a_round)


class OpenRounds:
    def __init__(self, wiring: Wiring, mass: Ints, weights: Gossip | Gather) -> None:
        self._out, self._weights = wiring.out, weights
        self.mass = mass
        self.sent = np.zeros((len(wiring.out), mass.shape[1]), np.int64)
        self.changed = np.full(len(wiring.out), -1, np.int16)
        self.heard = HeardSums(wiring.into, mass.shape[1])
        self._began_with = checksum(mass)

    def push(self, round_number: int, alive: Flags) -> Flags:
        """Play one round, and return the out-edges whose totals should be sent."""
        edges, amounts = self._weights.spend(round_number, self.mass, alive, self._out)
        self.sent[edges] += amounts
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
