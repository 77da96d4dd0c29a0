"""Whether healthy homes have run out of neighbours to hide among, by the rules of docs/protocol.md.

It counts for itself. If it asked the roll call, a fault there would excuse its own stale intervals.
"""

from collections.abc import Iterable

from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.graph import Edges, draw_edges
from hushgrid.market.units import Flags

_MAY_LACK_COVER = 0.002  # of the healthy agents
_HOMES_FOR_COVER_BY_HOMES = 100

Neighbours = dict[int, list[int]]
"""By agent, with an entry for each edge in either direction."""


def lacks_cover(whole: Fleet, healthy: Flags) -> bool:
    """Even with every message heard, and backup neighbours in place of all homes and hosts that are down."""
    bare = sum(_bare_homes(cell, healthy[cell.agent_numbers]) for cell in map(whole.cell, whole.cells))
    return bool(bare > _MAY_LACK_COVER * healthy.sum())


def _bare_homes(fleet: Fleet, up: Flags) -> int:
    homes, staying = set(fleet.homes.nonzero()[0].tolist()), set(up.nonzero()[0].tolist())
    healthy_homes = homes & staying
    if fleet.active.sum() == 1:
        return 0
    hosts_down = sorted(fleet.carrying - set(fleet.host[up].tolist()))
    usual = _neighbours(fleet, draw_edges(fleet))
    near = _neighbours(fleet, draw_edges(fleet, hosts_down))
    any_cover_will_do = fleet.fewest_homes <= 1 and not fleet.part and len(homes) < _HOMES_FOR_COVER_BY_HOMES

    def is_covered(home: int) -> bool:
        needed = 0 if any_cover_will_do else min(2, sum(other in homes for other in usual[home]) // 3)
        left = [other for other in near[home] if other in staying]
        return len(left) >= 2 and sum(other in homes for other in left) >= needed

    while bare := {home for home in homes & staying if not is_covered(home)}:
        staying -= bare
    return len(healthy_homes) - max((len(part & homes) for part in _parts(near, staying)), default=0)


def _neighbours(fleet: Fleet, edges: Edges) -> Neighbours:
    near: Neighbours = {agent: [] for agent in range(fleet.agents)}
    for src, dst in zip(edges.src.tolist(), edges.dst.tolist(), strict=True):
        near[src].append(dst)
        near[dst].append(src)
    return near


def _parts(near: Neighbours, agents: set[int]) -> Iterable[set[int]]:
    """Those that no edge joins. Only one can take part, since the others' sums would show."""
    unseen = set(agents)
    while unseen:
        part, frontier = set[int](), {unseen.pop()}
        while frontier:
            part |= frontier
            frontier = {other for agent in frontier for other in near[agent]} & unseen
            unseen -= frontier
        yield part
