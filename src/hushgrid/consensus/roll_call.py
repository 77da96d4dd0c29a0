"""The roll call: who is present, which edges count, and the way to the reader.

An edge counts if both ends are present and the receiver heard its secret message. A device sits out if
it has too little `cover`, or if it is in an island, whose sum the total would otherwise show. With twelve
edges and a need for two, one device sitting out almost never makes another do so.

Routes are the coordinator's to choose. That gives it nothing: masked inputs are safe to show to anyone. A
device with no path to the reader, such as one whose messages are slow, keeps its mass and is asked for it.
"""

from dataclasses import dataclass

import numpy as np

from hushgrid.consensus.cover import covered
from hushgrid.fleet.wiring import Graph
from hushgrid.market.units import Flags, Index, Ints

MAY_SIT_OUT = 0.002
"""The share of live devices that a pass may lose for want of cover. Beyond it the pass is run again."""
MAY_SIT_OUT_AT_LAST = 0.005
"""The share of live homes, once more passes have not helped. It is all that promise 5 allows."""
_READERS_TRIED = 4


@dataclass(frozen=True, eq=False)
class Roll:
    answered: Flags
    present: Flags
    unheard: Index
    """Edges between devices that answered, on which nothing got through."""
    counted: Flags
    """By edge."""
    home_edges_needed: Ints
    """By agent: see `cover`."""
    route: Index
    """By agent: the edge towards the reader, or -1 if it keeps its mass."""
    depth: Index
    """By agent: how many edges it is from the reader, or -1 if no path leads there."""

    @property
    def sitting_out(self) -> int:
        return int(np.count_nonzero(self.answered & ~self.present))

    @property
    def reader(self) -> int:
        return int(np.argmax(self.depth == 0))


def call_roll(graph: Graph, answered: Flags, heard: Flags, home_edges_needed: Ints, draw: int) -> Roll:
    """`heard` is by edge: whether its receiver heard its secret message. `draw` picks the reader."""
    counted, present = heard.copy(), answered.copy()
    _void(graph, counted, np.flatnonzero(~answered))
    void = np.flatnonzero(~counted).astype(np.int32)
    unheard = void[answered[graph.src[void]] & answered[graph.dst[void]]]
    while True:
        ends = np.concatenate([graph.src[void], graph.dst[void]])
        edges = graph.degree - np.bincount(ends, minlength=len(present))
        to_homes = ~graph.fleet.generator[np.concatenate([graph.dst[void], graph.src[void]])]
        home_edges = graph.home_degree - np.bincount(ends[to_homes], minlength=len(present))
        is_covered = covered(graph.fleet, graph.fleet.generator, edges, home_edges, home_edges_needed)
        bare = np.flatnonzero(present & ~is_covered)
        if not len(bare):
            break
        present[bare] = False
        _void(graph, counted, bare)
        void = np.flatnonzero(~counted).astype(np.int32)
    route, depth = _routes(graph, present & (edges > 0) if counted.any() else present, counted, draw)
    islands = _islands(graph, present, counted, depth)
    present[islands] = False
    _void(graph, counted, islands)
    return Roll(answered, present, unheard, counted, home_edges_needed, route, depth)


def _void(graph: Graph, counted: Flags, agents: Ints) -> None:
    counted[graph.out_of.of_all(agents)] = counted[graph.into.of_all(agents)] = False


def _routes(graph: Graph, present: Flags, usable: Flags, draw: int) -> tuple[Index, Index]:
    """Shortest paths to a reader that most devices can reach.

    It is a generator if possible. A pass can't do without those anyway, so no home's crash can lose the
    ratio.
    """
    best = np.full(len(present), -1, np.int32), np.full(len(present), -1, np.int32)
    untried, most = present.copy(), 0
    for _ in range(_READERS_TRIED):
        candidates = np.flatnonzero(untried)
        if len(candidates) <= most:
            break
        if len(generators := candidates[graph.fleet.generator[candidates]]):
            candidates = generators
        route, depth = _paths_to(graph, present, usable, int(candidates[draw % len(candidates)]))
        untried &= depth < 0
        if (reached := int((depth >= 0).sum())) > most:
            best, most = (route, depth), reached
    return best


def _paths_to(graph: Graph, present: Flags, usable: Flags, reader: int) -> tuple[Index, Index]:
    """Breadth first, from the frontier's edges or from those of the unreached, whichever are fewer."""
    route, depth = np.full((2, len(present)), -1, np.int32)
    waiting, left = present.copy(), int(present.sum())
    frontier, level = np.array([reader], np.int32), 0
    while len(frontier):
        depth[frontier], waiting[frontier] = level, False
        left -= len(frontier)
        if len(frontier) <= left:
            edges = graph.into.of_all(frontier)
            edges = edges.compress(waiting.take(graph.src.take(edges)))
        else:
            edges = graph.out_of.of_all(np.flatnonzero(waiting))
            edges = edges.compress((depth == level).take(graph.dst.take(edges)))
        edges = edges.compress(usable.take(edges))
        senders = graph.src.take(edges)
        route[senders] = edges
        frontier, level = np.sort(senders.compress(route.take(senders) == edges)), level + 1
    return route, depth


def _islands(graph: Graph, present: Flags, usable: Flags, depth: Index) -> Ints:
    """Present homes that no chain of counted edges, in either direction, joins to the reader."""
    apart = present & (depth < 0)
    agents = np.flatnonzero(apart)
    edges = np.concatenate([graph.out_of.of_all(agents), graph.into.of_all(agents)])
    src, dst = graph.src[edges[usable[edges]]], graph.dst[edges[usable[edges]]]
    while (joining := apart[src] != apart[dst]).any():
        apart[src[joining]] = apart[dst[joining]] = False
    return np.flatnonzero(apart & ~graph.fleet.generator)
