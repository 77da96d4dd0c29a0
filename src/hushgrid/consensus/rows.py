"""The loops that touch every edge's row. Sums wrap at 64 bits, which keeps mass exact.

In NumPy they were half of a host's time, so `_rows.c` does the hottest where it could be compiled.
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


def enter(running_sum: Ints, edges: Index, totals: Ints, mass: Ints, local_indices: Index) -> None:
    """Write down the edges' new running sums, and add what they have grown by to the receivers' mass."""
    if native:
        native.enter(
            running_sum.shape[1], running_sum, edges.astype(np.int32, copy=False), totals, mass, local_indices
        )
    else:
        add_rows(mass, local_indices, totals - running_sum[edges])
        running_sum[edges] = totals


def charge(masks: Ints, local_indices: Index, debt: Ints, share: Ints, before: Ints | None) -> None:
    """Add each edge's mask to its sender's debt, then turn it into the edge's next running total."""
    if native:
        native.charge(masks.shape[1], masks, local_indices, debt, share, b"" if before is None else before)
    else:
        add_rows(debt, local_indices, masks)
        masks += share[local_indices] + (0 if before is None else before)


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
