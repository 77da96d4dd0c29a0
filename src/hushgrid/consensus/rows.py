"""The loops that touch every edge's row. Sums wrap at 64 bits, which keeps mass exact.

In NumPy they were half of a host's time, so `_rows.c` does the hottest where it could be compiled.
"""

import importlib
from types import ModuleType
from typing import Any, Protocol

import numpy as np

from hushgrid.market.units import Flags, Index, Ints

Edges = Index | Ints | Flags | slice

native: ModuleType | None
try:
    native = importlib.import_module("hushgrid.consensus._rows")
except ImportError:
    native = None


class Rows(Protocol):
    """An array, or what is read as one: by rows, or by rows and columns."""

    def __len__(self) -> int: ...

    def __getitem__(self, key: Any, /) -> Ints: ...


class EdgeRows:
    """A row for each edge, which is zero and takes no memory until it is written. A tree uses one in six.

    It is indexed as an array is: by edges, or by edges and columns.
    """

    def __init__(self, edges: int, columns: int) -> None:
        self.stored = np.zeros((1, columns), np.int64)
        """The first row stands for all that are unwritten."""
        self._place = np.zeros(edges, np.int32)
        self._used = 1

    def __len__(self) -> int:
        return len(self._place)

    def __getitem__(self, key: Edges | tuple[Edges, slice | int]) -> Ints:
        if isinstance(key, tuple):
            return self.stored[self._place[key[0]], key[1]]
        return self.stored.take(self._place[key], axis=0)

    def __setitem__(self, edges: Index | Ints, rows: Ints | int) -> None:
        places = self.places(edges)  # first, since it may replace `stored`
        self.stored[places] = rows

    def expect(self, edges: int) -> None:
        """Make room for so many in all."""
        if edges >= len(self.stored):
            grown = np.empty((1 + edges, self.stored.shape[1]), np.int64)
            grown[: self._used] = self.stored[: self._used]
            self.stored = grown

    def places(self, edges: Index | Ints) -> Index:
        """Where in `stored` to write these edges' rows. No edge may be named twice."""
        places: Index = self._place.take(edges)
        if unwritten := len(places) - np.count_nonzero(places):
            end = self._used + int(unwritten)
            if end > len(self.stored):
                self.expect(min(2 * end, len(self)))
            new = places == 0
            places[new] = self._place[edges[new]] = np.arange(self._used, end)
            self.stored[self._used : end] = 0  # only now, so that they are in cache when written
            self._used = end
        return places


def deal(mass: Ints, debt: Ints, degrees: Index, each: Ints) -> None:
    """Set `each` to what a device puts on each of its `degrees` edges: a share of its mass, less of its debt.

    It keeps one share of its mass, and whatever does not divide.
    """
    if native:
        native.deal(mass.shape[1], mass, debt, degrees, each)
    else:
        share, back = mass // (degrees[:, None] + 1), debt // np.maximum(degrees[:, None], 1)
        mass -= share * degrees[:, None]
        debt -= back * degrees[:, None]
        each[:] = share - back


def add_rows(target: Ints, index: Index, rows: Ints) -> None:
    """`target[index] += rows`, where `index` may repeat."""
    assert target.flags.c_contiguous  # or the flat view below would be a copy
    width = target.shape[1]
    if native:
        native.add_rows(width, target, index, rows)
    else:
        cells = index.astype(np.int64)[:, None] * width + np.arange(width)
        np.add.at(target.reshape(-1), cells.reshape(-1), rows.reshape(-1))


def enter(running_sum: Ints, edges: Index, totals: Ints, mass: Ints, local_indices: Index) -> None:
    """Write down the edges' new running sums, and add what they have grown by to the receivers' mass."""
    if native:
        native.enter(running_sum.shape[1], running_sum, edges, totals, mass, local_indices)
    else:
        add_rows(mass, local_indices, totals - running_sum[edges])
        running_sum[edges] = totals


def charge(masks: Ints, local_indices: Index, debt: Ints, share: Ints) -> None:
    """Add each edge's mask to its sender's debt, then turn it into the edge's message."""
    if native:
        native.charge(masks.shape[1], masks, local_indices, debt, share)
    else:
        add_rows(debt, local_indices, masks)
        masks += share[local_indices]


def split(mass: Ints, local_indices: Index, running_sum: Ints, edges: Index) -> None:
    """Each device keeps one even share of its mass, and adds one to each of its edges' running sums.

    `local_indices` says whose each edge is, and is sorted. What does not divide stays with the device.
    """
    if native:
        native.split(mass.shape[1], mass, local_indices, running_sum, edges)
    else:
        degree = np.bincount(local_indices, minlength=len(mass))[:, None]
        share = mass // (degree + 1)
        mass -= share * degree
        running_sum[edges] += share[local_indices]
