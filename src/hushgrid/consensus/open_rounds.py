"""The open rounds: ratio consensus on the masked values, on fresh running sums.

Any weights that conserve mass are valid, and there are two kinds.
- `Gossip` splits a device's mass evenly with some neighbours. Every device's mass over weight tends to the
  fleet's mean, by about a bit a round.
- `Tree` passes all of it, once, one step along a shortest path to a reader, whose ratio is then exact after
  as many rounds as the graph is deep.

Nobody repairs anything here. A dead neighbour is a sink, and the recovery accounts for it once, at the end.
"""

import math

import numpy as np

from hushgrid.consensus.conservation import assert_conserved, tally
from hushgrid.consensus.rows import EdgeRows, split
from hushgrid.consensus.running_sums import HeardSums
from hushgrid.fleet.graph import LAYERS
from hushgrid.fleet.wiring import Side, Wiring
from hushgrid.market.units import Flags, Index, Ints

USUAL_FANOUT = 2  # the cheapest in bytes and in CPU: see journal/cheaper-gossip.md
_BITS_TO_MIX, _ALL_BITS = 52, 62
_FEW_AGENTS = 1000


class Gossip:
    """The layers take turns, `fanout` at a time. Each is a permutation, so devices get as much as they give.

    Where the neighbour whose turn it is is absent, another stands in. Skipping the turn would slow the mixing
    of the whole fleet.
    """

    def __init__(self, wiring: Wiring, fanout: int, counted_in: Flags, counted_out: Flags) -> None:
        self._wiring = wiring
        self._fanout = fanout
        self._counted_in = counted_in
        self._counted = np.flatnonzero(counted_out).astype(np.int32)
        self._turns: dict[int, Index] = {}
        self.witnesses = self._counted
        """The out-edges that carry a copy of their sender's masked input."""
        self.in_edges = int(np.count_nonzero(counted_in))
        """How many will carry anything."""

    def plays(self, round_number: int) -> bool:
        """Whether this host has anything to send or to hear in it."""
        return True

    def due(self, round_number: int) -> Flags:
        """The in-edges that are sure to carry something in this round."""
        place = (self._wiring.into.layer - round_number * self._fanout) % LAYERS
        return self._counted_in & (place < self._fanout)

    def spend(self, round_number: int, mass: Ints, sent: EdgeRows) -> Index:
        """Move this round's shares from `mass` to `sent`, and return their edges, ascending."""
        first_layer = round_number * self._fanout % LAYERS
        if first_layer not in self._turns:
            self._turns[first_layer] = self._turn(first_layer, self._wiring.out)
        edges = self._turns[first_layer]
        places = sent.places(edges)
        split(mass, self._wiring.out.local_index[edges], sent.stored, places)
        return np.sort(edges)

    def _turn(self, first_layer: int, out: Side) -> Index:
        """The edges used, in order of device. The best stand-in is the one furthest from its own turn."""
        place = (out.layer[self._counted] - first_layer) % LAYERS
        due = place < self._fanout
        devices = out.local_index[self._counted]
        order = np.lexsort(((place - LAYERS // 2) % LAYERS, ~due, devices))
        rank = np.arange(len(order)) - np.searchsorted(devices[order], devices[order])
        chosen: Index = self._counted[order[due[order] | (rank < self._fanout)]]
        return chosen


class Tree:
    def __init__(self, wiring: Wiring, turns_in: np.ndarray, turns_out: np.ndarray) -> None:
        """By edge: the round in which it carries its sender's mass. Negative if it is not in the tree."""
        self._senders = wiring.out.local_index
        self._turns_in = turns_in
        self.witnesses = np.flatnonzero(turns_out >= 0).astype(np.int32)
        self._turns_out = turns_out[self.witnesses]
        heard_in = turns_in[turns_in >= 0].tolist()
        self.in_edges = len(heard_in)
        self.plays = {*heard_in, *self._turns_out.tolist()}.__contains__

    def due(self, round_number: int) -> Flags:
        due: Flags = self._turns_in == round_number
        return due

    def spend(self, round_number: int, mass: Ints, sent: EdgeRows) -> Index:
        edges: Index = self.witnesses[self._turns_out == round_number]
        if len(edges):
            sent[edges] = mass[self._senders[edges]]
            mass[self._senders[edges]] = 0
        return edges


def gossip_rounds(fanout: int, agents: int = _FEW_AGENTS) -> int:
    """Enough to shrink the masks below the balance tolerance, on an expander.

    The rates are those of a bad day: 1% lost, and 1% late. It goes some bits further than the tolerance
    needs, or a total would often be too near zero for its sign to be known. See journal/cheaper-gossip.md.
    A small fleet's tolerance may be a watt, so it mixes to the last bit, or devices would reach no price.
    """
    bits_a_round = (0.35, 0.60, 0.76, 0.88, 0.96, 1.0)[min(fanout, LAYERS) - 1]
    return math.ceil((_ALL_BITS if agents < _FEW_AGENTS else _BITS_TO_MIX) / bits_a_round)


class OpenRounds:
    """It can hear neighbours before it has its own masked inputs."""

    weighting: Gossip | Tree

    def __init__(self, wiring: Wiring, columns: int) -> None:
        """The last of the `columns` is the weight."""
        self.mass = np.zeros((len(wiring.agents), columns), np.int64)
        self.sent = EdgeRows(len(wiring.out), columns)
        self.changed = np.full(len(wiring.out), -1, np.int16)
        self.heard = HeardSums(wiring.into, columns)
        self.copies = EdgeRows(len(wiring.into), columns - 1)
        """Of the in-neighbours' masked inputs."""
        self.has_copy = np.zeros(len(wiring.into), np.bool_)

    def start(self, masked_inputs: Ints, weight: int, weighting: Gossip | Tree) -> None:
        self.weighting = weighting
        self.sent.expect(len(weighting.witnesses))
        self.heard.total.expect(weighting.in_edges)
        self.copies.expect(weighting.in_edges)
        heard_so_far = tally(self.mass)
        self.mass[:, :-1] += masked_inputs
        self.mass[:, -1] += weight
        self._began_with = tally(self.mass) - heard_so_far

    def push(self, round_number: int) -> Index:
        """Play one round, and return the out-edges whose running sums have changed."""
        edges = self.weighting.spend(round_number, self.mass, self.sent)
        self.changed[edges] = round_number
        return edges

    def hear_copies(self, edges: Index, masked_inputs: Ints) -> None:
        if not (new := ~self.has_copy[edges]).all():
            edges, masked_inputs = edges[new], masked_inputs[new]
        self.copies[edges] = masked_inputs
        self.has_copy[edges] = True

    def hear(self, round_number: int, edges: Index, totals: Ints) -> None:
        """Only beside a copy: what a device passed on would expose it, if it were evicted for want of one."""
        if np.count_nonzero(has_copy := self.has_copy[edges]) < len(edges):
            edges, totals = edges[has_copy], totals[has_copy]
        self.heard.hear(round_number, edges, totals, self.mass)

    def assert_mass_is_conserved(self) -> None:
        assert_conserved(self._began_with, self.mass, self.sent, self.heard.total)
