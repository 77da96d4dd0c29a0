"""The graph as one host sees it, and as the coordinator does.

Edges are numbered by source host, then destination host, then the order in which they were drawn. A host's
out-edges and in-edges keep that order, so either end, and the coordinator, can name an edge by position.
A *local index* is an agent's position among its host's agents.
"""

from collections.abc import Iterable
from dataclasses import dataclass
from functools import cached_property

import numpy as np

from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.graph import Edges, sort_order
from hushgrid.fleet.names import Peer
from hushgrid.market.units import Flags, Index, Ints
from hushgrid.system.errors import Rejected


@dataclass(frozen=True, eq=False)
class Side:
    """A host's in-edges, or its out-edges."""

    local_index: Index
    neighbour: Index
    to_home: Flags
    """Whether the neighbour is a home."""
    layer: Index
    links: dict[int, slice]
    """The edges shared with each neighbouring host."""
    peers: dict[int, list[Peer]]
    """Each of those hosts, as a message is addressed."""
    bounds: Index
    """Each link's first edge, and then the number of edges."""
    place_on_link: Index

    def __len__(self) -> int:
        return len(self.local_index)

    def edges_at(self, link: slice, places: Index) -> Index:
        """`places` are a neighbour's word."""
        size = link.stop - link.start
        if len(places) and not 0 <= places.item(0) <= places.item(-1) < size:
            raise Rejected("unknown_edge")
        if len(places) > 1 and np.count_nonzero(places[1:] <= places[:-1]):
            raise Rejected("unknown_edge")
        edges: Index = places + link.start
        return edges


class Wiring:
    def __init__(self, fleet: Fleet, edges: Edges, host: int) -> None:
        self.fleet = fleet
        self.agents = fleet.agents_of(host)
        self.agent_numbers = fleet.agent_numbers[self.agents]
        self.generator = fleet.generator[self.agents]
        here = fleet.host == host
        self.ever_agent_numbers = fleet.agent_numbers[here]
        """With those that have left."""
        outgoing, incoming = edges.take(here[edges.src]), edges.take(here[edges.dst])
        self.out = self._side(fleet, outgoing.src, outgoing.dst, outgoing.layer)
        self.into = self._side(fleet, incoming.dst, incoming.src, incoming.layer)

    def peers(self, hosts: Iterable[int]) -> list[Peer]:
        return [Peer("host", self.fleet.host_numbers[host]) for host in hosts]

    def count_edges(self, into: Flags, out: Flags) -> Ints:
        """By local index: how many of these in-edges and out-edges each agent has."""
        ends = np.concatenate([self.into.local_index[into], self.out.local_index[out]])
        return np.bincount(ends, minlength=len(self.agents))

    @cached_property
    def home_degree(self) -> Ints:
        return self.count_edges(self.into.to_home, self.out.to_home)

    def _side(self, fleet: Fleet, own: Index, neighbour: Index, layer: Index) -> Side:
        order = sort_order(fleet.host[neighbour])
        hosts, first, count = np.unique(fleet.host[neighbour[order]], return_index=True, return_counts=True)
        links = {int(h): slice(int(a), int(a + n)) for h, a, n in zip(hosts, first, count, strict=True)}
        local_index = np.searchsorted(self.agents, own[order]).astype(np.int32)
        return Side(
            local_index=local_index,
            neighbour=neighbour[order],
            to_home=~fleet.generator[neighbour[order]],
            layer=layer[order],
            links=links,
            peers={host: self.peers([host]) for host in links},
            bounds=np.append(first, len(order)).astype(np.int32),
            place_on_link=(np.arange(len(order)) - np.repeat(first, count)).astype(np.int32),
        )


class Groups:
    """Positions grouped by a key: edges by their agent or their host."""

    def __init__(self, keys: Index, groups: int) -> None:
        self._order = sort_order(keys).astype(np.int32)
        self.count = np.bincount(keys, minlength=groups).astype(np.int32)
        self._start = (np.cumsum(self.count) - self.count).astype(np.int32)
        even = len(keys) and (self.count == self.count[0]).all()  # as they are in a whole fleet's rings
        self._table = self._order.reshape(groups, -1) if even else None

    def of(self, key: int) -> Index:
        return self._order[self._start[key] : self._start[key] + self.count[key]]

    def of_all(self, keys: Ints | Index) -> Index:
        if self._table is not None:
            return self._table.take(keys, axis=0).reshape(-1)
        count = self.count[keys]
        shift = np.repeat(self._start[keys] - (np.cumsum(count) - count), count)
        members: Index = self._order[shift + np.arange(len(shift))]
        return members

    def positions(self) -> Index:
        """Each member's position within its group."""
        position = np.empty(len(self._order), np.int32)
        position[self._order] = np.arange(len(position)) - np.repeat(self._start, self.count)
        return position


class Graph:
    def __init__(self, fleet: Fleet, edges: Edges) -> None:
        edges = edges.take(sort_order(fleet.host[edges.dst]))
        edges = edges.take(sort_order(fleet.host[edges.src]))
        self.fleet, self.src, self.dst = fleet, edges.src, edges.dst
        self.out_of, self.into = Groups(self.src, fleet.agents), Groups(self.dst, fleet.agents)
        self.degree = self.out_of.count + self.into.count
        generators = np.flatnonzero(fleet.generator)
        beside = np.concatenate(
            [self.dst[self.out_of.of_all(generators)], self.src[self.into.of_all(generators)]]
        )
        self.home_degree = self.degree - np.bincount(beside, minlength=fleet.agents)
        """By agent: its edges to and from homes."""
        self.out_of_host = Groups(fleet.host[self.src], fleet.hosts)
        self.into_host = Groups(fleet.host[self.dst], fleet.hosts)
        self.out_position, self.in_position = self.out_of_host.positions(), self.into_host.positions()
        self.local_index = Groups(
            np.where(fleet.active, fleet.host, fleet.hosts), fleet.hosts + 1
        ).positions()

    def __len__(self) -> int:
        return len(self.src)
