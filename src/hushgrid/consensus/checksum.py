"""The last secret column of a row: a weighted sum of the others, which wraps at 64 bits as mass does.

It is worked out with an agent's input, and is then masked and summed like any other column. So the
fleet's total carries the checksum of its own columns, unless one was damaged anywhere on the way. The weights
are odd, so a change to any one column always shows. They are public, so a liar can make a checksum to match.
"""

import hashlib
from functools import lru_cache

import numpy as np

from hushgrid.market.units import Ints


def checksums(rows: Ints) -> Ints:
    """Of each row, or of the only one."""
    sums: Ints = rows @ _weights(rows.shape[-1])
    return sums


def mismatches(rows: Ints) -> Ints:
    """How far each row's last column is from the checksum of the others. They add up as the rows do."""
    sums: Ints = rows @ np.append(-_weights(rows.shape[-1] - 1), 1)
    return sums


def checksum_of_first(columns: int, rows: Ints) -> Ints:
    """It follows from the rows' own checksums, so damage that those would show is not covered up."""
    sums: Ints = rows[..., -1] - rows[..., columns:-1] @ _weights(rows.shape[-1] - 1)[columns:]
    return sums


@lru_cache(maxsize=8)
def _weights(columns: int) -> Ints:
    weights: Ints = np.frombuffer(hashlib.shake_128(b"hushgrid checksum").digest(8 * columns), "<i8") | 1
    return weights
