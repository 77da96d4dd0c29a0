"""A search for the price that leaves the operator no choice, so that the auditor can hold it to each opening.

It opens the last price, then steps away from it by 1, 4, 16 cells and so on, and bisects once it has passed
the price. The auditor sees no total, but each opening shows which way the one before it pointed. An operator
that goes the wrong way never comes back to the price, and gets no fresh record.

Places are *cells*: positions in the price grid.
"""

from collections.abc import Sequence
from itertools import pairwise

_STRIDE = 4


def next_cell(start: int, short: int, long: int, cells: int, openings_left: int) -> int:
    """Returns the cell to open, if the price lies above the cell `short` and below the cell `long`.

    They are -1 and `cells` until something is known. It strides further where it must, to finish in time.
    """
    if short < 0 and long == cells:
        wanted = start
    elif long == cells:
        wanted = start + max(1, _STRIDE * (short - start))
    elif short < 0:
        wanted = start - max(1, _STRIDE * (start - long))
    else:
        wanted = (short + long) // 2
    reach = 1 << (openings_left - 1)
    return min(max(wanted, short + 1, long - reach), long - 1, short + reach)


def is_fixed_search(opened: Sequence[int], start: int, cells: int, openings: int) -> bool:
    """Returns whether some totals would have led it to open these cells, in this order."""
    short, long = -1, cells
    for used, (cell, following) in enumerate(pairwise([*opened, cells])):
        if cell != next_cell(start, short, long, cells, openings - used):
            return False
        short, long = (cell, long) if following > cell else (short, cell)
    return True
