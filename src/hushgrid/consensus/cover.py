"""How many counted edges hide a home. Both its host and its cell work that out from the directory alone.

A home needs two edges, or one where the usual graph gives it under four. It must keep one of them secret to
the end. A host with only generators is no cover, since it may well be the operator's. So a cell steps over
such hosts when a home lacks cover. They count only for a home that even then has no other host of homes for a
neighbour, or in a small fleet whose rules let a total hold one home alone.
Homes that share a host cover each other. A generator needs no cover: its row has its seal alone.
"""

from weakref import WeakKeyDictionary

import numpy as np

from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.wiring import host_edges
from hushgrid.market.units import Flags, Index, Ints

_EDGES = 2
_USUAL_EDGES_FOR_ONE = 3
_FEW_HOMES = 100


class Cover:
    def __init__(self, fleet: Fleet) -> None:
        usual = host_edges(fleet)
        is_lenient = fleet.fewest_homes <= 1 and fleet.part is None and fleet.home_count < _FEW_HOMES
        self._has_homes = (fleet.host_homes > 0) | is_lenient
        self._takes_any = np.zeros(fleet.hosts, np.bool_)
        no_cover = (fleet.host_sizes > 0) & ~self._has_homes & (fleet.links is None)
        of_homes = host_edges(fleet, np.flatnonzero(no_cover).tolist())
        at_best = self.count(of_homes.src, of_homes.dst)
        edges = self.count(usual.src, usual.dst)
        self._takes_any = edges + at_best == 0
        edges = np.where(edges > 0, edges, np.maximum(at_best, self.count(usual.src, usual.dst)))
        self._needed = np.minimum(_EDGES, -(-edges // _USUAL_EDGES_FOR_ONE))
        needs_them = self._takes_any & (fleet.host_homes == 1)
        no_cover[usual.dst[needs_them[usual.src]]] = no_cover[usual.src[needs_them[usual.dst]]] = False
        self.in_the_way = frozenset(np.flatnonzero(no_cover).tolist())
        """The hosts that take places among homes' neighbours, and hide none. They need no edges."""

    def hides(self, host: Index | int, neighbour: Index | int) -> Flags:
        """Returns whether an edge between the two hides the host."""
        hides: Flags = self._has_homes[neighbour] | self._takes_any[host]
        return hides

    def count(self, src: Index, dst: Index) -> Ints:
        """Returns, by host, how many of these edges hide it."""
        ends = np.concatenate([src[self.hides(src, dst)], dst[self.hides(dst, src)]])
        return np.bincount(ends, minlength=len(self._has_homes))

    def needed(self, homes: Ints | int, host: int | slice = slice(None)) -> Ints:
        """Returns how many edges must hide a host that has so many homes in the pass."""
        needed: Ints = self._needed[host] * (homes == 1)
        return needed


_covers: WeakKeyDictionary[Fleet, Cover] = WeakKeyDictionary()


def cover_in(fleet: Fleet) -> Cover:
    if fleet not in _covers:
        _covers[fleet] = Cover(fleet)
    return _covers[fleet]
