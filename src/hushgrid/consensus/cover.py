"""How many counted edges hide a device. Both it and the leader work that out from the directory alone.

A home needs two. Generators are no cover, since they may well be the operator's: it also needs two edges to
homes, or fewer where the usual graph gives it too few to count on. In the recovery it must keep one.
A generator needs none, since it hands in its own row under its seal alone.
"""

import numpy as np

from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.wiring import Graph
from hushgrid.market.units import Flags, Index, Ints

_EDGES = 2
_HOME_EDGES_TO_COUNT_ON_ONE = 3
_FEW_HOMES = 100


def home_edges_needed(fleet: Fleet, generator: Flags, usual_home_edges: Ints) -> Ints:
    """For some agents. None in a small fleet whose rules let a total hold one home alone."""
    needed: Ints = np.minimum(_EDGES, usual_home_edges // _HOME_EDGES_TO_COUNT_ON_ONE) * ~generator
    return needed * (fleet.fewest_homes > 1 or fleet.part is not None or fleet.homes.sum() >= _FEW_HOMES)


def gives_cover(to_home: Flags, needed: Ints) -> Flags:
    """By edge, given what its own end needs: whether it may be the last that is not shown."""
    gives: Flags = to_home | (needed == 0)
    return gives


def stripped(graph: Graph, agents: Index, needed: Ints, kept: Flags) -> int:
    """How many of these agents have no cover among the edges `kept`."""
    leaving, entering = (side.of_all(agents) for side in (graph.out_of, graph.into))
    near = np.concatenate([graph.src[leaving], graph.dst[entering]])
    far = np.concatenate([graph.dst[leaving], graph.src[entering]])
    hides = kept[np.concatenate([leaving, entering])] & gives_cover(~graph.fleet.generator[far], needed[near])
    return len(np.setdiff1d(agents[~graph.fleet.generator[agents]], near[hides]))


def covered(fleet: Fleet, generator: Flags, edges: Ints, home_edges: Ints, needed: Ints) -> Flags:
    """A fleet of one can't be hidden: its total is public."""
    return generator | ((edges >= _EDGES) & (home_edges >= needed)) | (int(fleet.host_sizes.sum()) == 1)
