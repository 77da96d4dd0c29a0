"""Receipts: how the auditor can tell that a correction is a sum of rows that hosts really handed in.

With each row that it hands in, a host gives a *receipt* of as many columns:

    receipt = top 32 bits of (key x row + PRF(its seal key; the pass, the key, the row's name, column))

The key is the same for all hosts in a pass, so receipts add up as the rows do. The auditor draws it, and each
host gets it under a seal, so the operator can't make a receipt for another row. The auditor is shown only the
rows' names and the sum of their receipts, and no row.
"""

import hmac
import zlib
from collections.abc import Callable, Sequence

import numpy as np
from numpy.typing import NDArray

from hushgrid.consensus.recovery import Fact
from hushgrid.consensus.seals import SEAL_BITS, Seals
from hushgrid.market.units import Index, Ints

Halves = NDArray[np.uint32]

REPAIRED = len(Fact)
"""A row's kind is a `Fact`, or this: a host's row in a repair, whose position is its step."""

_KEYS = 1 << SEAL_BITS  # so many bits of a seal are uniform
_KIND_BITS, _NAME_BITS, _COLUMN_BITS = 3, 34, 14
_MOST_NAMES = 1 << 22


def draw_key(secret: bytes, announcement_digest: bytes) -> int:
    return int.from_bytes(hmac.digest(secret, b"receipts " + announcement_digest, "sha256")) % _KEYS


def under_seals(key: int, seals: Ints) -> Ints:
    hidden: Ints = (key + seals) % _KEYS
    return hidden


def names(hosts: Index | int, kind: int, positions: Index | Sequence[int]) -> Ints:
    named: Ints = np.asarray(hosts, np.int64) << _NAME_BITS | np.asarray(positions, np.int64) << _KIND_BITS
    return named | int(kind)


class Receipts:
    """One host's, in one pass."""

    def __init__(self, seals: Seals, agent: int, sealed_columns: int, columns: int) -> None:
        """The key comes under the seal of its first `agent`, on the column after the sealed ones."""
        self._seals = seals
        self._seal = int(
            seals.of(np.array([agent], np.int32), range(sealed_columns, sealed_columns + 1))[0, 0]
        )
        self._columns = np.arange(columns)

    def of(self, hidden_key: int, kind: int, positions: Index | Sequence[int], rows: Ints) -> Halves:
        """Rows that were heard count against the total."""
        key = (hidden_key - self._seal) % _KEYS
        sign = -1 if kind in (Fact.OPEN_HEARD, Fact.SECRET_HEARD) else 1
        blocks = _blocks(key, names(0, kind, positions), self._columns)
        pads = _pads(self._seals.encrypt(blocks.tobytes()), len(self._columns))
        return _top_half(sign * (key | 1) * rows[:, : len(self._columns)] + pads)


def bear_out(
    sums: bytes,
    correction: Ints,
    columns: Sequence[int],
    named: Ints,
    key: int,
    seals_of: Callable[[int], Seals],
) -> bool:
    """Whether receipts with these `sums` are for rows that add up to `correction`, on some columns.

    Each receipt has lost less than one to rounding. So a guess passes once in 2**32 / rows times.
    """
    blocks = _blocks(key, named, np.array(columns))
    hosts, firsts = np.unique(hosts_of(named), return_index=True)
    spans = zip(hosts.tolist(), firsts.tolist(), [*firsts[1:].tolist(), len(named)], strict=False)
    encrypted = b"".join(seals_of(host).encrypt(blocks[first:end].tobytes()) for host, first, end in spans)
    due = _top_half((key | 1) * correction + _pads(encrypted, len(columns)).sum(axis=0))
    return len(sums) == due.nbytes and bool((due - np.frombuffer(sums, np.uint32) <= len(named)).all())


def hosts_of(named: Ints) -> Ints:
    return named >> _NAME_BITS


def pack_names(named: Ints) -> bytes:
    return zlib.compress(np.diff(np.sort(named), prepend=0).tobytes())


def unpack_names(packed: bytes) -> Ints | None:
    """Ascending. None if any comes twice, since multiples of a few rows can make up any sum."""
    try:
        named = np.frombuffer(zlib.decompressobj().decompress(packed, 8 * _MOST_NAMES), np.int64).cumsum()
    except (zlib.error, ValueError):
        return None
    return named if (named >= 0).all() and (np.diff(named) > 0).all() else None


def _blocks(key: int, named: Ints, columns: Ints) -> Ints:
    """A seal's block has no negative half. Under a key that has been altered, the pads are others."""
    blocks = np.full((len(named), len(columns), 2), key, "<i8")
    blocks[..., 1] = ~(named[:, None] % (1 << _NAME_BITS) << _COLUMN_BITS | columns)
    return blocks


def _top_half(numbers: Ints) -> Halves:
    return (numbers >> 32).astype(np.uint32)


def _pads(encrypted: bytes, columns: int) -> Ints:
    return np.frombuffer(encrypted, "<i8")[::2].reshape(-1, columns)
