"""Whether healthy homes have run out of neighbours to hide among, by the rules of docs/protocol.md.

It counts for itself. If it asked the plan, a fault there would excuse its own stale intervals.
"""

from collections import Counter
from collections.abc import Iterable

from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.graph import Edges, draw_edges
from hushgrid.market.units import Flags

_MAY_LACK_COVER = 0.005  # of the healthy homes
_HOMES_FOR_COVER_BY_HOMES = 100
_USUAL_EDGES_FOR_TWO = 4

Neighbours = dict[int, list[int]]
"""By host, with an entry for each edge in either direction."""


def lacks_cover(whole: Fleet, healthy: Flags) -> bool:
    """Returns whether too many do, even with every message heard and backups for all that hide nobody."""
    bare = sum(_bare_homes(cell, healthy[cell.agent_numbers]) for cell in map(whole.cell, whole.cells))
    return bool(bare > _MAY_LACK_COVER * (healthy & whole.homes).sum())


def _bare_homes(fleet: Fleet, up: Flags) -> int:
    """Homes that share a host hide each other, so only a home that is alone on its host can be bare."""
    with_homes, staying = set(fleet.host[fleet.homes].tolist()), set(fleet.host[up].tolist())
    lone = {host for host, homes in Counter(fleet.host[up & fleet.homes].tolist()).items() if homes == 1}
    usual = _neighbours(fleet, draw_edges(fleet))
    is_small = fleet.fewest_homes <= 1 and not fleet.part and fleet.home_count < _HOMES_FOR_COVER_BY_HOMES
    passed = set() if is_small or fleet.links is not None else {*fleet.carrying} - with_homes
    at_best = _neighbours(fleet, draw_edges(fleet, sorted(passed)))
    apart = {host for host in with_homes if with_homes.isdisjoint([*usual[host], *at_best[host]])}
    passed.difference_update(*(usual[host] for host in apart if fleet.host_homes[host] == 1))
    near = _neighbours(fleet, draw_edges(fleet, sorted(fleet.carrying - staying | passed)))

    def is_covered(host: int) -> bool:
        hiding = fleet.carrying if is_small or host in apart else with_homes
        usual_edges = sum(other in hiding for other in usual[host]) or len(at_best[host])
        needed = 2 if usual_edges >= _USUAL_EDGES_FOR_TWO else min(1, usual_edges)
        return sum(other in hiding and other in staying for other in near[host]) >= needed

    while bare := {host for host in lone & staying if not is_covered(host)}:
        staying -= bare
    return len(lone) - max((len(part & lone) for part in _parts(near, staying)), default=0)


def _neighbours(fleet: Fleet, edges: Edges) -> Neighbours:
    near: Neighbours = {host: [] for host in range(fleet.hosts)}
    for src, dst in {*zip(fleet.host[edges.src].tolist(), fleet.host[edges.dst].tolist(), strict=True)}:
        if src != dst:
            near[src].append(dst)
            near[dst].append(src)
    return near


def _parts(near: Neighbours, hosts: set[int]) -> Iterable[set[int]]:
    """Yields the groups that no edge joins. Only one can take part, since the others' sums would show."""
    unseen = set(hosts)
    while unseen:
        part, frontier = set[int](), {unseen.pop()}
        while frontier:
            part |= frontier
            frontier = {other for agent in frontier for other in near[agent]} & unseen
            unseen -= frontier
        yield part
