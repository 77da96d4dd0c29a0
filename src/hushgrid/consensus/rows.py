"""Adding edges' rows into their agents' rows. Sums wrap at 64 bits, which keeps mass exact."""

import numpy as np

from hushgrid.market.units import Index, Ints


def add_rows(target: Ints, index: Index, rows: Ints) -> None:
    """`target[index] += rows`, where `index` may repeat."""
    width = target.shape[1]
    cells = index.astype(np.int64)[:, None] * width + np.arange(width)
    np.add.at(target.reshape(-1), cells.reshape(-1), rows.reshape(-1))
