"""The roll call: who is present, which edges count, and the way to the reader.

An edge counts if both ends are present and the receiver heard any secret round on it. A device sits out if
it has too little cover, or if it is in an island, whose sum the total would otherwise show. Cover is judged
on what was heard, so one device sitting out can't void its neighbours' cover in turn; the rare device that
is left bare by that refuses to give its will, and is evicted.

Routes are the coordinator's to choose. That gives it nothing: wills are safe to show to anyone.
"""

from dataclasses import dataclass

import numpy as np

from hushgrid.consensus.wiring import Graph
from hushgrid.market.units import Flags, Index, Ints

_READERS_TRIED = 4


def covered(edges: Ints, present_agents: int) -> Flags:
    """Whether so many counted edges hide a device. A fleet of one can't be hidden: its total is public."""
    return (edges >= 2) | (present_agents == 1)


@dataclass(frozen=True, eq=False)
class Roll:
    present: Flags
    counted: np.ndarray
    """int8 by edge: the secret round that counts, or -1."""
    route: Index
    """By agent: the edge towards the reader, or -1 if it keeps its mass."""
    depth: Index


def call_roll(graph: Graph, answered: Flags, heard: np.ndarray, draw: int) -> Roll:
    """`heard` is by edge: the newest secret round that its receiver heard. `draw` picks the reader."""
    usable = (heard >= 0) & answered[graph.src] & answered[graph.dst]
    in_edges, out_edges = (
        np.bincount(end[usable], minlength=len(answered)) for end in (graph.dst, graph.src)
    )
    present = answered & covered(in_edges + out_edges, int(answered.sum()))
    _void(graph, usable, np.flatnonzero(answered & ~present))
    route, depth = _routes(graph, present, usable, draw)
    islands = _islands(graph, present, usable, depth)
    present[islands] = False
    _void(graph, usable, islands)
    return Roll(present, np.where(usable, heard, -1).astype(np.int8), route, depth)


def _void(graph: Graph, usable: Flags, agents: Ints) -> None:
    usable[graph.out_of.of_all(agents)] = usable[graph.into.of_all(agents)] = False


def _routes(graph: Graph, present: Flags, usable: Flags, draw: int) -> tuple[Index, Index]:
    """Shortest paths to a reader that most devices can reach."""
    best = np.full(len(present), -1, np.int32), np.full(len(present), -1, np.int32)
    untried, most = present.copy(), 0
    for _ in range(_READERS_TRIED):
        candidates = np.flatnonzero(untried)
        if len(candidates) <= most:
            break
        route, depth = _paths_to(graph, usable, int(candidates[draw % len(candidates)]))
        untried &= depth < 0
        if (reached := int((depth >= 0).sum())) > most:
            best, most = (route, depth), reached
    return best


def _paths_to(graph: Graph, usable: Flags, reader: int) -> tuple[Index, Index]:
    route, depth = np.full((2, graph.fleet.agents), -1, np.int32)
    frontier, level = np.array([reader]), 0
    while len(frontier):
        depth[frontier] = level
        edges = graph.into.of_all(frontier)
        edges = edges[usable[edges] & (depth[graph.src[edges]] < 0)]
        senders = graph.src[edges]
        route[senders] = edges
        frontier, level = senders[route[senders] == edges], level + 1
    return route, depth


def _islands(graph: Graph, present: Flags, usable: Flags, depth: Index) -> Ints:
    """Present devices that no chain of counted edges, in either direction, joins to the reader."""
    apart = present & (depth < 0)
    agents = np.flatnonzero(apart)
    edges = np.concatenate([graph.out_of.of_all(agents), graph.into.of_all(agents)])
    src, dst = graph.src[edges[usable[edges]]], graph.dst[edges[usable[edges]]]
    while (joining := apart[src] != apart[dst]).any():
        apart[src[joining]] = apart[dst[joining]] = False
    return np.flatnonzero(apart)
