"""Receipts: how the auditor can tell that a correction, or a total, is a sum of rows that hosts handed in.

With each row that it hands in, a host gives a *receipt* of as many columns:

    receipt = top 32 bits of (a x the number's low half + b x its top half + pad)
    pad = PRF(its seal key; the pass, the key, the row's name, column)

The factors a and b follow from a key that is the same for all hosts in a pass, so receipts add up as the rows
do. The auditor draws it, and each host gets it under a seal, so the operator can't make a receipt for another
row. Each half has a factor of its own, since a whole number's top bits would meet only a factor's last few.
The auditor is shown the rows' names, the sums of their receipts and of their top halves, and no row.

That shows that the rows are real, but not that they are the right ones: the operator sees their canaries, so
it could search for a false choice in which those cancel. So one column is a *hidden canary*. An agent puts in
its seal alone, and a host adds another pad there to each row that it shows the operator. The auditor takes
off the pads of the named rows, and the seals of the exact set. What is left cancels a device's ratio only if
they hold each participant once. The operator can't tell what a false choice leaves, and has only one record.
"""

import hashlib
import hmac
import zlib
from collections.abc import Callable, Sequence

import numpy as np
from numpy.typing import NDArray

from hushgrid.consensus.certificate import Columns
from hushgrid.consensus.checksum import checksums
from hushgrid.consensus.recovery import Fact
from hushgrid.consensus.seals import SEAL_BITS, Seals
from hushgrid.market.units import Flags, Index, Ints

Halves = NDArray[np.uint32]

REPAIRED = len(Fact)
"""A row's kind is a `Fact`, or this: a host's row in a repair, whose position is its step."""

_KEYS = 1 << SEAL_BITS  # so many bits of a seal are uniform
_FOR_HIDING = _KEYS  # in the place of a key, so that these pads are no receipt's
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

    def __init__(self, seals: Seals, agent: int, columns: Columns) -> None:
        """The key comes under the seal of its first `agent`, on the column after the sealed ones."""
        self._seals = seals
        self._seal = int(
            seals.of(np.array([agent], np.int32), range(columns.sealed, columns.sealed + 1))[0, 0]
        )
        self._columns = np.arange(columns.checksum)
        self._hidden = np.zeros(columns.open, np.int64)
        """What a pad of one adds to a row. Its checksum still holds."""
        self._hidden[columns.hidden] = 1
        self._hidden[columns.checksum] = checksums(self._hidden[: columns.checksum])

    def padded(self, kind: int, positions: Index | Sequence[int], rows: Ints) -> Ints:
        """As the operator may see them."""
        blocks = _blocks(_FOR_HIDING, names(0, kind, positions), self._columns[:1])
        pads = as_counted(kind, _pads(self._seals.encrypt(blocks.tobytes()), 1))
        shown: Ints = rows + pads * self._hidden[: rows.shape[1]]
        return shown

    def of(self, hidden_key: int, kind: int, positions: Index | Sequence[int], rows: Ints) -> Halves:
        key = (hidden_key - self._seal) % _KEYS
        blocks = _blocks(key, names(0, kind, positions), self._columns)
        pads = _pads(self._seals.encrypt(blocks.tobytes()), len(self._columns))
        counted = as_counted(kind, rows[:, : len(self._columns)])
        return _receipt(key, counted & 0xFFFF_FFFF, counted >> 32, pads)


def as_counted(kind: int, rows: Ints) -> Ints:
    """Rows that were heard count against the total."""
    return -rows if kind in (Fact.OPEN_HEARD, Fact.SECRET_HEARD) else rows


def bear_out(
    sums: bytes,
    tops: bytes,
    correction: Ints,
    columns: Sequence[int],
    named: Ints,
    key: int,
    seals_of: Callable[[int], Seals],
    checked: Flags | bool = True,
) -> bool:
    """Whether receipts with these `sums` are for rows that add up to `correction`, on the `checked` columns.

    `tops` are the sums of those rows' top halves, so the rest of the correction is that of their low halves.
    Each receipt has lost less than one to rounding. So a guess passes about once in 2**31 / rows times.
    """
    if not len(tops) == 2 * len(sums) == correction.nbytes:
        return False
    top = np.frombuffer(tops, np.int64)
    low, most = correction - (top << 32), len(named) << 32
    fails = (low < 0) | (low > most) | (top < -most // 2) | (top > most // 2)
    due = _receipt(key, low, top, _pads_of(named, key, columns, seals_of).sum(axis=0))
    fails |= due - np.frombuffer(sums, np.uint32) > len(named)
    return not (fails & checked).any()


def pads_by_host(
    named: Ints, key: int, columns: Sequence[int], seals_of: Callable[[int], Seals]
) -> dict[int, bytes]:
    """With these and the key anyone can make receipts. So they are given out only once there is a record."""
    hosts, firsts = np.unique(hosts_of(named), return_index=True)
    sums = np.add.reduceat(_pads_of(named, key, columns, seals_of), firsts)
    return {host: each.tobytes() for host, each in zip(hosts.tolist(), sums, strict=True)}


def are_true(given: Halves, counted: Ints, key: int, pads: Ints) -> bool:
    """Whether one host's receipts bear out its rows, `as_counted`. If every host's do, so does their sum."""
    due = _receipt(key, (counted & 0xFFFF_FFFF).sum(axis=0), (counted >> 32).sum(axis=0), pads)
    return bool((due - given.sum(axis=0, dtype=np.uint32) <= len(given)).all())


def hiding(named: Ints, seals_of: Callable[[int], Seals]) -> int:
    """The sum of these rows' pads on the hidden canary."""
    return int(_pads_of(named, _FOR_HIDING, [0], seals_of).sum())


def hosts_of(named: Ints) -> Ints:
    return named >> _NAME_BITS


def pack_names(named: Ints) -> bytes:
    return zlib.compress(np.diff(np.sort(named), prepend=0).tobytes())


def unpack_names(packed: bytes) -> Ints | None:
    """Ascending. None if any comes twice, since multiples of a few rows can make up any sum.

    Nor may a host have two rows in a repair, where each step would give the same row another name.
    """
    try:
        named = np.frombuffer(zlib.decompressobj().decompress(packed, 8 * _MOST_NAMES), np.int64).cumsum()
    except (zlib.error, ValueError):
        return None
    in_repair = hosts_of(named[named % (1 << _KIND_BITS) == REPAIRED])
    return named if (named >= 0).all() and (np.diff(named) > 0).all() and np.diff(in_repair).all() else None


def _pads_of(named: Ints, key: int, columns: Sequence[int], seals_of: Callable[[int], Seals]) -> Ints:
    blocks = _blocks(key, named, np.array(columns))
    hosts, firsts = np.unique(hosts_of(named), return_index=True)
    spans = zip(hosts.tolist(), firsts.tolist(), [*firsts[1:].tolist(), len(named)], strict=False)
    encrypted = b"".join(seals_of(host).encrypt(blocks[first:end].tobytes()) for host, first, end in spans)
    return _pads(encrypted, len(columns))


def _blocks(key: int, named: Ints, columns: Ints) -> Ints:
    """A seal's block has no negative half. Under a key that has been altered, the pads are others."""
    blocks = np.full((len(named), len(columns), 2), key, "<i8")
    blocks[..., 1] = ~(named[:, None] % (1 << _NAME_BITS) << _COLUMN_BITS | columns)
    return blocks


def _receipt(key: int, low: Ints, top: Ints, pads: Ints) -> Halves:
    factors = np.frombuffer(hashlib.sha256(key.to_bytes(8)).digest(), "<i8")
    receipt: Halves = (factors[0] * low + factors[1] * top + pads >> 32).astype(np.uint32)
    return receipt


def _pads(encrypted: bytes, columns: int) -> Ints:
    return np.frombuffer(encrypted, "<i8")[::2].reshape(-1, columns)
