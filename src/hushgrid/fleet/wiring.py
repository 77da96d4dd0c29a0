"""The graph between a cell's hosts. It has an edge wherever an agent of one sends to an agent of another."""

from collections.abc import Iterable, Sequence
from weakref import WeakKeyDictionary

import numpy as np

from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.graph import Edges, draw_edges
from hushgrid.fleet.names import Peer

_between_hosts: WeakKeyDictionary[Fleet, dict[tuple[int, ...], Edges]] = WeakKeyDictionary()
"""Hosts that share a process draw them once. For each cell: the usual edges, and the newest with backups."""


def host_edges(fleet: Fleet, stepped_over: Sequence[int] = ()) -> Edges:
    """Returns each edge once, with the first layer that has it, in order of layer."""
    drawn, absent = _between_hosts.setdefault(fleet, {}), tuple(stepped_over)
    if absent not in drawn:
        for older in drawn.keys() - {()} if absent else ():
            del drawn[older]
        agents = draw_edges(fleet, absent)
        hosts = Edges(fleet.host[agents.src], fleet.host[agents.dst], agents.layer)
        hosts = hosts.take(hosts.src != hosts.dst)
        _, first = np.unique(hosts.src.astype(np.int64) * fleet.hosts + hosts.dst, return_index=True)
        drawn[absent] = hosts.take(first[np.argsort(hosts.layer[first], kind="stable")])
    return drawn[absent]


def peers(fleet: Fleet, hosts: Iterable[int]) -> list[Peer]:
    """Returns how these hosts of a cell are addressed."""
    numbers = fleet.host_numbers
    return [Peer("host", numbers[host]) for host in hosts]


class Wiring:
    """One host's agents and neighbours."""

    def __init__(self, fleet: Fleet, host: int, stepped_over: Sequence[int] = ()) -> None:
        self.fleet = fleet
        self.host = host
        self.agents = fleet.agents_of(host)
        self.agent_numbers = fleet.agent_numbers[self.agents]
        self.generator = fleet.generator[self.agents]
        self.ever_agent_numbers = fleet.agent_numbers[fleet.host == host]
        """With those that have left."""
        edges = host_edges(fleet, stepped_over)
        out, into = edges.take(edges.src == host), edges.take(edges.dst == host)
        self.out: dict[int, int] = dict(zip(out.dst.tolist(), out.layer.tolist(), strict=True))
        self.into: dict[int, int] = dict(zip(into.src.tolist(), into.layer.tolist(), strict=True))
        """Both give an edge's layer, by the neighbour at its other end."""

    @property
    def neighbours(self) -> list[Peer]:
        return peers(self.fleet, sorted(self.out.keys() | self.into.keys()))
