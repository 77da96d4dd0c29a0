"""The loops that touch every edge's row. Sums wrap at 64 bits, which keeps mass exact.

In NumPy they were half of a host's time, so `_rows.c` does the two hottest where it could be compiled.
"""

import importlib
from types import ModuleType

import numpy as np

from hushgrid.market.units import Index, Ints

native: ModuleType | None
try:
    native = importlib.import_module("hushgrid.consensus._rows")
except ImportError:
    native = None


def add_rows(target: Ints, index: Index, rows: Ints) -> None:
    """`target[index] += rows`, where `index` may repeat."""
    assert target.flags.c_contiguous  # or the flat view below would be a copy
    width = target.shape[1]
    cells = index.astype(np.int64)[:, None] * width + np.arange(width)
    np.add.at(target.reshape(-1), cells.reshape(-1), rows.reshape(-1))


def enter(book: Ints, edges: Index, totals: Ints, mass: Ints, seats: Index) -> None:
    """Write the edges' new totals in the book, and add what they have grown by to the receivers' mass."""
    if native:
        native.enter(book.shape[1], book, edges.astype(np.int32, copy=False), totals, mass, seats)
    else:
        add_rows(mass, seats, totals - book[edges])
        book[edges] = totals


def charge(masks: Ints, seats: Index, debt: Ints, share: Ints, before: Ints | None) -> None:
    """Add each edge's mask to its sender's debt, then turn it into the edge's next running total."""
    if native:
        native.charge(masks.shape[1], masks, seats, debt, share, b"" if before is None else before)
    else:
        add_rows(debt, seats, masks)
        masks += share[seats] + (0 if before is None else before)
