"""The recovery: one exact correction for everything that went wrong in the open rounds.

The mass that live devices hold differs from the participants' total by
- what is on edges to or from a silent device, or left on a *cut* edge between live ones (open running sums);
- the masked input of each silent device that is *recovered*;
- the secret flow to and from each device that is *evicted* (secret running sums).

A silent device with no masked input in live hands is evicted. So is any silent neighbour of an evicted
device, unless the secret running sum between them is already in hand. The secret running sums inside an
evicted group are never shown, and they, with the debt of the member that left no masked input, are what hides
it. A live device whose copy has gone astray hands in its masked input itself, along with whatever else it is
asked for: were it evicted later, what it had handed in would expose it.

Facts are asked for one edge at a time and never go out of date. A device that fails to answer is silent
from then on, which adds questions for its neighbours: the recovery extends, and never restarts.
"""

from dataclasses import dataclass
from enum import IntEnum

import numpy as np

from hushgrid.consensus.certificate import Columns
from hushgrid.consensus.cover import stripped
from hushgrid.consensus.roll_call import Roll
from hushgrid.fleet.wiring import Graph
from hushgrid.market.units import Flags, Index, Ints


class Fact(IntEnum):
    MASS = 0
    OPEN_SENT = 1
    SECRET_SENT = 2
    OPEN_HEARD = 3
    SECRET_HEARD = 4
    MASKED_INPUT = 5
    """The copy that an edge's receiver holds."""
    OWN_INPUT = 6

    @property
    def by_agent(self) -> bool:
        """The others are by edge."""
        return self in (Fact.MASS, Fact.OWN_INPUT)

    @property
    def at_sender(self) -> bool:
        return self in (Fact.OPEN_SENT, Fact.SECRET_SENT)

    @property
    def secret(self) -> bool:
        return self in (Fact.SECRET_SENT, Fact.SECRET_HEARD)

    @property
    def keyed(self) -> bool:
        """Whether an `inspection` holds it to a commitment."""
        return self.secret or self in (Fact.MASKED_INPUT, Fact.OWN_INPUT)

    def width(self, columns: Columns) -> int:
        """Only the rows of the open rounds carry a weight."""
        return columns.open if self in (Fact.MASS, Fact.OPEN_SENT, Fact.OPEN_HEARD) else columns.secret


@dataclass(frozen=True, eq=False)
class Reports:
    """All hosts' reports, by agent and by edge."""

    alive: Flags
    holding: Flags
    sent: np.ndarray
    heard: np.ndarray
    masked_inputs: Flags

    @classmethod
    def blank(cls, graph: Graph) -> "Reports":
        agents, edges = graph.fleet.agents, len(graph)
        sent, heard = np.full((2, edges), -1, np.int16)
        return cls(np.zeros(agents, bool), np.zeros(agents, bool), sent, heard, np.zeros(edges, bool))


class Recovery:
    def __init__(
        self, graph: Graph, roll: Roll, reports: Reports, columns: Columns, is_inspected: bool = False
    ) -> None:
        """An `inspection` needs every masked input."""
        self._is_inspected = is_inspected
        self._graph = graph
        self._roll = roll
        self._reports = reports
        self._columns = columns
        self.live = roll.present & reports.alive
        """The devices that have answered everything so far."""
        self.evicted = np.zeros_like(self.live)
        self._known = {fact: np.zeros(len(self.live if fact.by_agent else graph), bool) for fact in Fact}
        self._handed_in: dict[Fact, list[tuple[Index, Ints]]] = {fact: [] for fact in Fact}
        self._needed: dict[Fact, Index] = {}
        behind = (reports.heard < reports.sent) & (reports.sent >= 0) & roll.counted
        self._behind = np.flatnonzero(behind).astype(np.int32)
        self._copies = np.flatnonzero(reports.masked_inputs & roll.counted)

    @property
    def participants(self) -> Flags:
        return self._roll.present & ~self.evicted

    def questions(self) -> dict[Fact, Index]:
        """What is still to be asked, given who is silent now. The recovery is done when that is nothing."""
        graph, live, reports = self._graph, self.live, self._reports
        silent = np.flatnonzero(self._roll.present & ~live).astype(np.int32)
        leaving, entering = (self._counted(side.of_all(silent)) for side in (graph.out_of, graph.into))
        told = self._known[Fact.OWN_INPUT]
        masked_inputs = self._masked_inputs(leaving[~told[graph.src[leaving]]])
        self._evict(silent[~told[silent]], masked_inputs, leaving)
        cut = self._behind[live[graph.src[self._behind]] & live[graph.dst[self._behind]]]
        sent = np.concatenate([entering[live[graph.src[entering]]], cut])
        heard = np.concatenate([leaving[live[graph.dst[leaving]]], cut])
        self._needed = {
            Fact.MASS: np.flatnonzero(reports.holding & live).astype(np.int32),
            Fact.OPEN_SENT: sent[reports.sent[sent] >= 0],
            Fact.SECRET_SENT: entering[
                self.evicted[graph.dst[entering]] & ~self.evicted[graph.src[entering]]
            ],
            Fact.OPEN_HEARD: heard[reports.heard[heard] >= 0],
            Fact.SECRET_HEARD: leaving[self.evicted[graph.src[leaving]] & ~self.evicted[graph.dst[leaving]]],
            Fact.MASKED_INPUT: masked_inputs[~self.evicted[graph.src[masked_inputs]]],
            Fact.OWN_INPUT: silent[told[silent] & ~self.evicted[silent]],
        }
        uncopied, copies = live.copy(), self._copies[live[graph.dst[self._copies]]]
        wanted = dict(self._needed)
        if self._is_inspected:  # kept mass goes with its senders' copies, since no report had their keys
            src, holding = graph.src[copies], reports.holding
            kept = copies[holding[graph.dst[copies]] & ~holding[src] & live[src] & ~told[src]]
            wanted[Fact.MASKED_INPUT] = np.union1d(wanted[Fact.MASKED_INPUT], kept).astype(np.int32)
        else:
            uncopied[graph.src[copies]] = False
        wanted[Fact.OWN_INPUT] = np.flatnonzero(uncopied).astype(np.int32)
        return {fact: about[~self._known[fact][about]] for fact, about in wanted.items()}

    def stripped(self) -> int:
        """How many live devices have only evicted neighbours left for cover, and so will not answer."""
        secret = (Fact.SECRET_SENT, Fact.SECRET_HEARD)
        asked = np.concatenate([self.holders(fact, self._needed[fact]) for fact in secret])
        agents, lost = np.unique(asked[self.live[asked]], return_counts=True)
        needed = self._roll.home_edges_needed
        agents = agents[(lost >= 2) | (needed[agents] == 1)]  # the roll call left the others with more
        kept = self._roll.counted.copy()
        kept[np.concatenate([self._needed[fact] for fact in secret])] = False
        return stripped(self._graph, agents, needed, kept)

    def holders(self, fact: Fact, about: Index) -> Index:
        if fact.by_agent:
            return about
        return (self._graph.src if fact.at_sender else self._graph.dst)[about]

    def hand_in(self, fact: Fact, about: Index, rows: Ints) -> None:
        self._known[fact][about] = True
        self._handed_in[fact].append((about, rows))

    def unanswered(self, fact: Fact, about: Index) -> None:
        self.live[self.holders(fact, about[~self._known[fact][about]])] = False

    def take_back(self, agents: Flags) -> None:
        """They are silent from now on, and the masked inputs that they have handed in count as unknown."""
        self.live &= ~agents
        for fact in (Fact.MASKED_INPUT, Fact.OWN_INPUT):
            handed_in, self._handed_in[fact] = self._handed_in[fact], []
            self._known[fact][:] = False
            for about, rows in handed_in:
                stands = ~agents[self.holders(fact, about)]
                self.hand_in(fact, about[stands], rows[stands])

    def total(self) -> Ints:
        """Of the participants: all the mass that live devices hold, and the correction. It is exact."""
        total: Ints = np.sum([self._sum(fact) for fact in Fact], axis=0)
        total[-1:] += len(self.recovered()[0]) * self._columns.weight_unit
        return total

    def secret_flow(self) -> Ints:
        """To the evicted, less that from them. The rest of the total is the participants' masked inputs."""
        return self._sum(Fact.SECRET_SENT) + self._sum(Fact.SECRET_HEARD)

    def ratio(self, readers: Flags) -> tuple[Ints, Ints] | None:
        """One device's mass, and the correction that turns its ratio into the total.

        `readers` are the devices that should agree on a ratio, and mass that others hold is part of the
        correction. Any reader will do, so take that of median weight: the heaviest has often just had a late
        message, and is the least well mixed. None if they have all fallen silent.
        """
        holders, masses = self.counted_rows(Fact.MASS)
        masses = masses[readers[holders]]
        if not len(masses):
            return None
        return masses[np.argsort(masses[:, -1])[len(masses) // 2]], self.total() - masses.sum(axis=0)

    def recovered(self) -> tuple[Index, Ints]:
        """The silent devices that stay in, and their masked inputs."""
        edges, copies = self.counted_rows(Fact.MASKED_INPUT)
        agents, own = self.counted_rows(Fact.OWN_INPUT)
        return np.concatenate([self._graph.src[edges], agents]), np.concatenate([copies, own])

    def counted_rows(self, fact: Fact) -> tuple[Index, Ints]:
        """What was handed in and went into the sums: its agents or edges, and their rows."""
        if not self._handed_in[fact]:
            return np.empty(0, np.int32), np.empty((0, fact.width(self._columns)), np.int64)
        needed = np.zeros_like(self._known[fact])
        needed[self._needed[fact]] = True
        about, rows = (np.concatenate(parts) for parts in zip(*self._handed_in[fact], strict=True))
        counted = needed[about]
        return (about, rows) if counted.all() else (about[counted], rows[counted])

    def _sum(self, fact: Fact) -> Ints:
        total = np.zeros(self._columns.open, np.int64)
        total[: fact.width(self._columns)] = self.counted_rows(fact)[1].sum(axis=0)
        return -total if fact in (Fact.OPEN_HEARD, Fact.SECRET_HEARD) else total

    def _counted(self, edges: Index) -> Index:
        return edges[self._roll.counted[edges]]

    def _masked_inputs(self, leaving: Index) -> Index:
        """For each silent device, one edge that has its masked input: if possible, one already asked."""
        in_hand = self._known[Fact.MASKED_INPUT][leaving]
        held = self._reports.masked_inputs[leaving] & self.live[self._graph.dst[leaving]]
        edges = np.concatenate([leaving[in_hand], leaving[held]])
        return edges[np.unique(self._graph.src[edges], return_index=True)[1]]

    def _evict(self, silent: Index, masked_inputs: Index, leaving: Index) -> None:
        graph = self._graph
        self.evicted[np.setdiff1d(silent, graph.src[masked_inputs], assume_unique=True)] = True
        inside = leaving[~self.live[graph.dst[leaving]]]
        src, dst = graph.src[inside], graph.dst[inside]
        src_told, dst_told = self._known[Fact.SECRET_SENT][inside], self._known[Fact.SECRET_HEARD][inside]
        while True:
            forwards = self.evicted[src] & ~self.evicted[dst] & ~dst_told
            backwards = self.evicted[dst] & ~self.evicted[src] & ~src_told
            if not (forwards.any() or backwards.any()):
                return
            self.evicted[dst[forwards]] = self.evicted[src[backwards]] = True
