"""A pass of several cells, in the whole fleet's numbers.

A cell numbers its hosts and agents in the same order as the fleet does. So a host's agents and edges have
the same positions in the cells' graphs taken together, and the arrays in its messages need no translating.
"""

from collections.abc import Iterable
from functools import lru_cache

import numpy as np

from hushgrid.consensus import seals
from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.graph import Edges, draw_edges, from_bitmap, to_bitmap
from hushgrid.fleet.wiring import Graph
from hushgrid.market.units import Flags, Index
from hushgrid.protocol.messages import Announce


def cell_by_agent(fleet: Fleet) -> Index:
    return np.zeros(fleet.agents, np.int32) if fleet.host_cell is None else fleet.host_cell[fleet.host]


def cell_of_host(fleet: Fleet, host: int) -> Fleet:
    return fleet.cell(fleet.cell_of(host))


def own_hosts(cell: Fleet, hosts: Iterable[int]) -> list[int]:
    """Those that are in the cell, by its own numbers."""
    return [cell.own_host[host] for host in hosts if host in cell.own_host]


def off_roster(fleet: Fleet, host: int, announce: Announce) -> list[int]:
    """Of the announcement that this host was sent."""
    numbers = cell_of_host(fleet, host).host_numbers
    return [numbers[each] for each in announce.off_roster]


def crashed_homes(fleet: Fleet, host: int, announce: Announce) -> Flags:
    """Likewise, by agent."""
    cell, homes = cell_of_host(fleet, host), np.zeros(fleet.agents, np.bool_)
    homes[cell.agent_numbers] = from_bitmap(announce.crashed, cell)
    return homes


def own_bitmap(cell: Fleet, fleet: Fleet, bitmap: bytes) -> bytes:
    return to_bitmap(from_bitmap(bitmap, fleet)[cell.agent_numbers])


def edges_of(fleet: Fleet, standing_in_for: tuple[int, ...], crashed: bytes = b"") -> Edges:
    """Of every cell."""
    drawn = []
    for cell in map(fleet.cell, fleet.cells):
        edges = draw_edges(cell, own_hosts(cell, standing_in_for), own_bitmap(cell, fleet, crashed))
        drawn.append((cell.agent_numbers, edges))
    return Edges(
        np.concatenate([numbers[edges.src] for numbers, edges in drawn]),
        np.concatenate([numbers[edges.dst] for numbers, edges in drawn]),
        np.concatenate([edges.layer for _, edges in drawn]),
    )


@lru_cache(maxsize=8)
def graph_of(fleet: Fleet, standing_in_for: tuple[int, ...], crashed: bytes = b"") -> Graph:
    return Graph(fleet, edges_of(fleet, standing_in_for, crashed))


def seal_key_in(fleet: Fleet, host: int, seal_key: bytes) -> bytes:
    """What a host seals with under this directory."""
    cell = cell_of_host(fleet, host)
    return seals.in_cell(seal_key, cell.version if cell.part else None)
