"""The recovery: one exact correction for everything that went wrong in the open rounds.

The mass that live devices hold differs from the participants' total by
- what is on edges to or from a silent device, or left on a *cut* edge between live ones (open running sums);
- the masked input of each silent device that is *recovered*;
- the secret flow to and from each device that is *evicted* (secret running sums).

A silent device with no masked input in live hands is evicted. So is any silent neighbour of an evicted
device, unless the secret running sum between them is already in hand. The secret running sums inside an
evicted group are never shown, and they, with the debt of the member that left no masked input, are what hides
it.

Facts are asked for one edge at a time and never go out of date. A device that fails to answer is silent
from then on, which adds questions for its neighbours: the recovery extends, and never restarts.
"""

from dataclasses import dataclass
from enum import IntEnum

import numpy as np

from hushgrid.consensus.certificate import Columns
from hushgrid.consensus.cover import gives_cover
from hushgrid.consensus.roll_call import Roll
from hushgrid.fleet.graph import LAYERS
from hushgrid.fleet.wiring import Graph
from hushgrid.market.units import Flags, Index, Ints


class Fact(IntEnum):
    MASS = 0  # by agent; the rest are by edge
    OPEN_SENT = 1
    SECRET_SENT = 2
    OPEN_HEARD = 3
    SECRET_HEARD = 4
    MASKED_INPUT = 5

    @property
    def at_sender(self) -> bool:
        return self in (Fact.OPEN_SENT, Fact.SECRET_SENT)

    @property
    def secret(self) -> bool:
        return self in (Fact.SECRET_SENT, Fact.SECRET_HEARD)

    def width(self, columns: Columns) -> int:
        """Only the rows of the open rounds carry a weight."""
        return columns.secret if self.secret or self is Fact.MASKED_INPUT else columns.open


_SIGNS = {
    Fact.OPEN_SENT: 1,
    Fact.SECRET_SENT: 1,
    Fact.OPEN_HEARD: -1,
    Fact.SECRET_HEARD: -1,
    Fact.MASKED_INPUT: 1,
}


@dataclass(frozen=True, eq=False)
class Reports:
    """All hosts' reports, by agent and by edge."""

    alive: Flags
    weight: np.ndarray
    sent: np.ndarray
    heard: np.ndarray
    masked_inputs: Flags

    @classmethod
    def blank(cls, graph: Graph) -> "Reports":
        agents, edges = graph.fleet.agents, len(graph)
        sent, heard = np.full((2, edges), -1, np.int16)
        return cls(np.zeros(agents, bool), np.zeros(agents, np.float32), sent, heard, np.zeros(edges, bool))


class Recovery:
    def __init__(self, graph: Graph, roll: Roll, reports: Reports, columns: Columns, one_ratio: bool) -> None:
        """With `one_ratio` a single device is read, as gossip allows. Otherwise all that hold mass are."""
        self._graph, self._roll, self._reports = graph, roll, reports
        self._columns, self._one_ratio = columns, one_ratio
        self._live = roll.present & reports.alive
        self.evicted = np.zeros_like(self._live)
        self._known = {fact: np.zeros(max(len(graph), len(self._live)), bool) for fact in Fact}
        self._handed_in: dict[Fact, list[tuple[Index, Ints]]] = {fact: [] for fact in Fact}
        self._needed: dict[Fact, Index] = {}
        # Mass that gossip sent in its last turn on an edge is already at the agreed ratio.
        behind = (reports.sent >= 0) & (reports.heard < reports.sent) & (roll.counted >= 0)
        if one_ratio:
            behind &= (reports.heard < 0) | (reports.heard < reports.sent - LAYERS)
        self._behind = np.flatnonzero(behind).astype(np.int32)

    @property
    def participants(self) -> Flags:
        return self._roll.present & ~self.evicted

    @property
    def live(self) -> Flags:
        """The devices that have answered everything so far."""
        return self._live

    def questions(self) -> dict[Fact, Index]:
        """What is still to be asked, given who is silent now. The recovery is done when that is nothing."""
        graph, live, reports = self._graph, self._live, self._reports
        silent = np.flatnonzero(self._roll.present & ~live)
        leaving, entering = (self._counted(side.of_all(silent)) for side in (graph.out_of, graph.into))
        masked_inputs = self._masked_inputs(leaving)
        self._evict(silent, masked_inputs, leaving)
        cut = self._behind[live[graph.src[self._behind]] & live[graph.dst[self._behind]]]
        sent = np.concatenate([entering[live[graph.src[entering]]], cut])
        heard = np.concatenate([leaving[live[graph.dst[leaving]]], cut])
        self._needed = {
            Fact.MASS: self._readers(),
            Fact.OPEN_SENT: sent[reports.sent[sent] >= 0],
            Fact.SECRET_SENT: entering[
                self.evicted[graph.dst[entering]] & ~self.evicted[graph.src[entering]]
            ],
            Fact.OPEN_HEARD: heard[reports.heard[heard] >= 0],
            Fact.SECRET_HEARD: leaving[self.evicted[graph.src[leaving]] & ~self.evicted[graph.dst[leaving]]],
            Fact.MASKED_INPUT: masked_inputs[~self.evicted[graph.src[masked_inputs]]],
        }
        return {fact: needed[~self._known[fact][needed]] for fact, needed in self._needed.items()}

    def stripped(self) -> int:
        """How many live devices would refuse what is needed of them, and be evicted too.

        Only evicted neighbours still give them cover, or they have handed in the masked input of one.
        """
        graph, secret = self._graph, (Fact.SECRET_SENT, Fact.SECRET_HEARD)
        asked = np.concatenate([self.holders(fact, self._needed[fact]) for fact in secret])
        agents, lost = np.unique(asked[self._live[asked]], return_counts=True)
        needed = self._roll.home_edges_needed
        agents = agents[(lost >= 2) | (needed[agents] == 1)]  # the roll call left the others with more
        leaving, entering = (self._counted(side.of_all(agents)) for side in (graph.out_of, graph.into))
        near = np.concatenate([graph.src[leaving], graph.dst[entering]])
        far = np.concatenate([graph.dst[leaving], graph.src[entering]])
        kept = gives_cover(~graph.fleet.generator[far], needed[near]) & ~self.evicted[far]
        heard = self._needed[Fact.SECRET_HEARD]
        witnesses = graph.dst[heard[self._known[Fact.MASKED_INPUT][heard]]]
        return len(np.union1d(np.setdiff1d(agents, near[kept]), witnesses))

    def holders(self, fact: Fact, about: Index) -> Index:
        if fact is Fact.MASS:
            return about
        return (self._graph.src if fact.at_sender else self._graph.dst)[about]

    def hand_in(self, fact: Fact, about: Index, rows: Ints) -> None:
        self._known[fact][about] = True
        self._handed_in[fact].append((about, rows))

    def unanswered(self, fact: Fact, about: Index) -> None:
        self._live[self.holders(fact, about[~self._known[fact][about]])] = False

    def sums(self) -> tuple[Ints, Ints]:
        """The readers' mass, and the correction C."""
        correction = np.zeros(self._columns.open, np.int64)
        for fact, sign in _SIGNS.items():
            correction += sign * self._sum(fact)
        correction[-1] += len(self._needed[Fact.MASKED_INPUT]) * self._columns.weight_unit
        return self._sum(Fact.MASS), correction

    def typical_mass(self) -> Ints:
        """Of one of the devices that were read."""
        holders, masses = self.counted_rows(Fact.MASS)
        mass: Ints = masses[self._typical(holders)].sum(axis=0)
        return mass

    def correction_for(self, reader: int | None) -> Ints | None:
        """What turns one device's ratio into the totals: any device's in gossip, and in a tree its reader's.

        There, mass that others still hold is part of the correction. None if the reader has fallen silent.
        """
        read, correction = self.sums()
        if reader is None:
            return correction
        holders, masses = self.counted_rows(Fact.MASS)
        if reader not in holders:
            return None
        whole: Ints = correction + read - masses[holders == reader][0]
        return whole

    def counted_rows(self, fact: Fact) -> tuple[Index, Ints]:
        """What was handed in and went into the sums: its agents or edges, and their rows."""
        if not self._handed_in[fact]:
            return np.empty(0, np.int32), np.empty((0, fact.width(self._columns)), np.int64)
        needed = np.zeros_like(self._known[fact])
        needed[self._needed[fact]] = True
        about, rows = (np.concatenate(parts) for parts in zip(*self._handed_in[fact], strict=True))
        return about[needed[about]], rows[needed[about]]

    def _sum(self, fact: Fact) -> Ints:
        total = np.zeros(self._columns.open, np.int64)
        total[: fact.width(self._columns)] = self.counted_rows(fact)[1].sum(axis=0)
        return total

    def _counted(self, edges: Index) -> Index:
        return edges[self._roll.counted[edges] >= 0]

    def _masked_inputs(self, leaving: Index) -> Index:
        """For each silent device, one edge that has its masked input: if possible, one already asked."""
        in_hand = self._known[Fact.MASKED_INPUT][leaving]
        held = self._reports.masked_inputs[leaving] & self._live[self._graph.dst[leaving]]
        edges = np.concatenate([leaving[in_hand], leaving[held]])
        return edges[np.unique(self._graph.src[edges], return_index=True)[1]]

    def _evict(self, silent: Ints, masked_inputs: Index, leaving: Index) -> None:
        graph = self._graph
        self.evicted[np.setdiff1d(silent, graph.src[masked_inputs], assume_unique=True)] = True
        inside = leaving[~self._live[graph.dst[leaving]]]
        src, dst = graph.src[inside], graph.dst[inside]
        src_told, dst_told = self._known[Fact.SECRET_SENT][inside], self._known[Fact.SECRET_HEARD][inside]
        while True:
            forwards = self.evicted[src] & ~self.evicted[dst] & ~dst_told
            backwards = self.evicted[dst] & ~self.evicted[src] & ~src_told
            if not (forwards.any() or backwards.any()):
                return
            self.evicted[dst[forwards]] = self.evicted[src[backwards]] = True

    def _readers(self) -> Index:
        holders = np.flatnonzero(self._reports.weight * self._live > 0).astype(np.int32)
        return holders[self._typical(holders)] if self._one_ratio else holders

    def _typical(self, holders: Index) -> Ints:
        """In gossip any one device will do. Take that of median weight, which its canaries have no say in.

        The heaviest is often one that has just had a late message, and is the least well mixed.
        """
        middle = len(holders) // 2
        return np.argsort(self._reports.weight[holders], kind="stable")[middle : middle + 1]
