"""Gives each cell of homes a first broker, a concentrator and a standby.

A cell's homes and its concentrator all dial its first broker, so a healthy pass crosses no other. The cells
of a pair take its brokers in turn. The concentrator is at the first broker's site if that leaves the loads
about even. The standby is at another site, and best at one that has a broker of the pair.
"""

from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from itertools import accumulate, count

import numpy as np
from msgspec.structs import replace

from hushgrid.fleet.directory.index import CellRow, DirectoryIndex
from hushgrid.market.units import Floats

# What speaks against a concentrator, counted in cells of its load.
_FAR_FROM_THE_BROKER = 2.25
_ON_THE_OTHER_BROKER = 1.25  # it has one connection to a pair, so one of its cells would cross the route
_WORTH_A_MOVE = 0.5
_SWEEPS = 3


def first_brokers(pairs: Sequence[int], brokers: Sequence[Sequence[str]]) -> list[int]:
    """Takes each cell's pair, and returns its first broker's place in that. A later cell changes none."""
    turns, places = Counter[int](), [0]
    for pair in pairs[1:]:
        places.append(turns[pair] % len(brokers[pair]) if brokers else 0)
        turns[pair] += 1
    return places


def first_in_front(brokers: Sequence[str], first: int) -> tuple[str, ...]:
    """Returns a pair's brokers as a roll lists them."""
    return *brokers[first:], *brokers[:first]


def placed(index: DirectoryIndex, last: DirectoryIndex) -> tuple[CellRow, ...]:
    """Returns the index's cells with their concentrators. A cell keeps its last unless another is better."""
    chosen = {cell: row.concentrators for cell, row in enumerate(last.cells[: len(index.cells)]) if cell}
    if not any(index.concentrators):
        chosen = {}
    elif _layout(index) != _layout(last) or not all(chosen.values()):
        layout = _Layout(index)
        chosen = layout.with_standbys(layout.concentrators({c: own[0] for c, own in chosen.items() if own}))
    return tuple(_naming(row, chosen.get(cell, ())) for cell, row in enumerate(index.cells))


def _layout(index: DirectoryIndex) -> object:
    return index.concentrators, index.brokers, index.sites, len(index.cells)


def _naming(row: CellRow, named: tuple[int, ...]) -> CellRow:
    concentrator, standby, *_ = *named, None, None
    return row if row.concentrators == named else replace(row, concentrator=concentrator, standby=standby)


class _Layout:
    """Its arrays are by concentrator."""

    def __init__(self, index: DirectoryIndex) -> None:
        site_of = defaultdict(str, index.sites)
        self._pairs = [row.pair for row in index.cells]
        self._firsts = first_brokers(self._pairs, index.brokers)
        self._sites = np.array([site_of[f"concentrator-{n}"] for n in range(len(index.concentrators))])
        self._retired = np.array([0.0 if address else np.inf for address in index.concentrators])
        numbered = zip(accumulate(map(len, index.brokers), initial=0), index.brokers, strict=False)
        self._brokers_sites = [
            [site_of[f"broker-{n + i}"] for i in range(len(pair))] for n, pair in numbered
        ] or [[""]]
        self._weights = [float(row.agents > 0) for row in index.cells]

    def concentrators(self, before: dict[int, int]) -> dict[int, int]:
        """Moves each cell to where it costs least: first the new ones, and then those of the fullest."""
        chosen = {cell: n for cell, n in before.items() if n < len(self._retired) and not self._retired[n]}
        loads, by_pair = self._loads(chosen), defaultdict(list)
        turns = defaultdict[int, Iterator[int]](count)
        heights = {cell: next(turns[number]) for cell, number in chosen.items()}
        cells = sorted(range(1, len(self._pairs)), key=lambda cell: -heights.get(cell, np.inf))
        for cell in filter(self._weights.__getitem__, cells):
            by_pair[self._pairs[cell]].append(cell)
        for _ in range(_SWEEPS):
            for cell in cells:
                costs, old, weight = (
                    loads + self._misfit(cell, by_pair, chosen),
                    chosen.get(cell),
                    self._weights[cell],
                )
                best = int(costs.argmin())
                if old is None or (
                    weight and best != old and costs[best] + _WORTH_A_MOVE < costs[old] - weight
                ):
                    chosen[cell] = best
                    loads[best] += weight
                    if old is not None:
                        loads[old] -= weight
        return chosen

    def with_standbys(self, chosen: dict[int, int]) -> dict[int, tuple[int, ...]]:
        """The cells that fail together, which are a site's or else a concentrator's, are spread evenly."""
        has_sites = len({*self._sites[self._retired == 0]}) > 1
        fails_with = self._sites if has_sites else np.arange(len(self._sites))
        loads_without = {
            lost: np.where(fails_with == lost, np.inf, self._loads(chosen)) for lost in {*fails_with}
        }
        named: dict[int, tuple[int, ...]] = {}
        for cell, number in sorted(chosen.items()):
            loads = loads_without[fails_with[number]]
            is_near = np.isin(self._sites, self._brokers_sites[self._pairs[cell]])
            standby = int((loads - _FAR_FROM_THE_BROKER * is_near).argmin())
            named[cell] = (number, standby) if loads[standby] < np.inf else (number,)
            loads[standby] += self._weights[cell]
        return named

    def _loads(self, chosen: dict[int, int]) -> Floats:
        loads = self._retired.copy()
        np.add.at(loads, np.array([*chosen.values()], np.int64), [self._weights[cell] for cell in chosen])
        return loads

    def _misfit(self, cell: int, by_pair: dict[int, list[int]], chosen: dict[int, int]) -> Floats:
        pair, first = self._pairs[cell], self._firsts[cell]
        misfit: Floats = _FAR_FROM_THE_BROKER * (self._sites != self._brokers_sites[pair][first])
        others = {chosen[each] for each in by_pair[pair] if each in chosen and self._firsts[each] != first}
        misfit[[*others]] += _ON_THE_OTHER_BROKER
        return misfit
