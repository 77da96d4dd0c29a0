"""Which transformers of a pandapower network feed which buses, with its switches as they stand.

Power comes from where the supply is. So a transformer may feed either of its sides, or nothing.
"""

from typing import Any, NamedTuple

import networkx
from pandapower.topology import connected_components, create_nxgraph

from hushgrid.system.errors import BadInput

Transformer = tuple[str, int]
"""Its table, and its index there."""
TABLES = ("trafo", "trafo3w")

_SUPPLY = -1


class Zone(NamedTuple):
    """Buses that have a supply, and no transformer between them."""

    buses: list[int]
    feeding: list[Transformer]
    behind: list[int]
    """Its own buses, and all that are supplied only through it."""
    below: list[int]
    """Its own buses, and all that it helps to supply."""


def zones_of(network: Any) -> list[Zone]:
    """Returns each zone before those through which it is supplied."""
    parts = [*connected_components(create_nxgraph(network, include_trafos=False, include_trafo3ws=False))]
    zone_of = {bus: zone for zone, buses in enumerate(parts) for bus in buses}
    grids, plants = network.ext_grid, network.gen
    supplies = {*grids.bus[grids.in_service], *plants.bus[plants.in_service & plants.slack]} & zone_of.keys()
    supplied = {zone_of[bus] for bus in supplies} or _uppermost(network, zone_of)
    graph = networkx.MultiGraph([(_SUPPLY, zone) for zone in supplied])
    for one, other, (table, index) in create_nxgraph(network).edges:
        if table in TABLES:
            graph.add_edge(zone_of[one], zone_of[other], (table, int(index)))
    through = networkx.immediate_dominators(graph.to_directed(), _SUPPLY)
    tree = networkx.DiGraph([(above, zone) for zone, above in through.items() if zone != _SUPPLY])
    depth = networkx.shortest_path_length(graph, _SUPPLY)
    downhill = networkx.DiGraph(
        [(one, other) for one in depth for other in graph[one] if depth[other] > depth[one]]
    )

    def buses_of(zones: set[int]) -> list[int]:
        return [bus for each in zones for bus in parts[each]]

    zones = []
    for zone in [*networkx.dfs_postorder_nodes(tree, _SUPPLY)][:-1]:
        behind = {zone, *networkx.descendants(tree, zone)}
        feeding = {key for _, other, key in graph.edges(zone, keys=True) if other not in {*behind, _SUPPLY}}
        below = {zone, *networkx.descendants(downhill, zone)}
        zones.append(Zone([*parts[zone]], sorted(feeding), buses_of(behind), buses_of(below)))
    return zones


def _uppermost(network: Any, zone_of: dict[int, int]) -> set[int]:
    """Returns the zones that supply a network which names no supply: those that nothing steps down to."""
    high, low = ({zone_of.get(bus) for bus in network.trafo[side]} for side in ("hv_bus", "lv_bus"))
    if len(network.ext_grid) or not (uppermost := {zone for zone in high - low if zone is not None}):
        raise BadInput("the network has no supply: give it an ext_grid that is in service")
    return uppermost
