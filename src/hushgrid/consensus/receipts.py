"""Receipts: how the auditor can tell that a correction, or a total, is a sum of rows that hosts handed in.

With each row that it hands in, a host gives *receipts*. There is one for every two probes, which keeps them
small, and one for each other column:

    receipt = pad + for each of its columns, (a x the number's low half + b x its top half), modulo a prime
    pad = PRF(its seal key; the pass, the key, the row's name, the receipt's place)

Odd and even columns have factors a and b of their own. Those follow from a key that is the same for all hosts
in a pass, so receipts add up as the rows do. The auditor draws it, and each host gets it under a seal, so the
operator can't make a receipt for another row. Each half has its own factor, since a whole number could be
changed by a multiple of the prime. The auditor is shown the rows' names, the sums of their receipts and of
their top halves, and no row. It countersigns no record whose totals they don't bear out.

So a false receipt must be found while the pass can still do without its host, which is before it is opened.
The auditor must not see the columns for that, nor the operator the key. So the operator *folds* the receipts,
and their columns: it adds them up with weights that no host knows. The auditor checks a fold as it would one
receipt, and says only yes or no.

A host adds six columns of random halves to each row, its *blinds*, with their receipts. Two hide the rows in
a fold. The others hide the probe that shares a receipt with each of the record's two prices.

Receipts show that the rows are real, but not that they are the right ones: the operator sees their canaries,
so it could search for a false choice in which those cancel. So one column is a *hidden canary*. An agent puts
in its seal alone, and a host adds another pad there to each row that it shows the operator. The auditor takes
off the pads of the named rows, and the seals of the exact set. What is left cancels a device's ratio only if
they hold each participant once. The operator can't tell what a false choice leaves, and has only one record.
"""

import hmac
import zlib
from collections.abc import Callable, Iterator, Sequence

import numpy as np

from hushgrid.consensus import field
from hushgrid.consensus.certificate import Columns
from hushgrid.consensus.checksum import checksums
from hushgrid.consensus.field import PRIME
from hushgrid.consensus.recovery import Fact
from hushgrid.consensus.seals import SEAL_BITS, Seals
from hushgrid.market.units import Flags, Index, Ints

REPAIRED = len(Fact)
"""A row's kind is a `Fact`, or this: a host's row in a repair, whose position is its step."""

_KEYS = 1 << SEAL_BITS  # so many bits of a seal are uniform
_FOR_HIDING = _KEYS  # in the place of a key, so that these pads are no receipt's
_KIND_BITS, _NAME_BITS, _COLUMN_BITS = 3, 34, 14
_MOST_NAMES = 1 << 22
_PADS_AT_ONCE = 1 << 16
_BLINDS = 6
FOLD_NUMBERS = 5
"""The low and top halves of the even columns, the same of the odd ones, and the receipts."""


def width(columns: Columns) -> int:
    """Of what goes with a row: its receipts, its blinds' low halves, and their top halves."""
    return _count(columns) + 2 * _BLINDS


def draw_key(secret: bytes, announcement_digest: bytes) -> int:
    return int.from_bytes(hmac.digest(secret, b"receipts " + announcement_digest, "sha256")) % _KEYS


def draw_weights(secret: bytes, announcement_digest: bytes) -> bytes:
    """Their seed. A host that knew it could give false receipts that cancel in the fold."""
    return hmac.digest(secret, b"weights " + announcement_digest, "sha256")


def under_seals(key: int, seals: Ints) -> Ints:
    hidden: Ints = (key + seals) % _KEYS
    return hidden


def names(hosts: Index | int, kind: int, positions: Index | Sequence[int]) -> Ints:
    named: Ints = np.asarray(hosts, np.int64) << _NAME_BITS | np.asarray(positions, np.int64) << _KIND_BITS
    return named | int(kind)


class Receipts:
    """One host's, in one pass."""

    def __init__(self, seals: Seals, agent: int, columns: Columns, secret: bytes) -> None:
        """The key comes under the seal of its first `agent`, on the column after the sealed ones.

        The blinds follow from the `secret`, which is this host's alone.
        """
        self._secret = secret
        self._seals = seals
        self._seal = int(
            seals.of(np.array([agent], np.int32), range(columns.sealed, columns.sealed + 1))[0, 0]
        )
        self._columns = columns
        self._hidden = np.zeros(columns.open, np.int64)
        """What a pad of one adds to a row. Its checksum still holds."""
        self._hidden[columns.hidden] = 1
        self._hidden[columns.checksum] = checksums(self._hidden[: columns.checksum])

    def padded(self, kind: int, positions: Index | Sequence[int], rows: Ints) -> Ints:
        """As the operator may see them."""
        blocks = _blocks(_FOR_HIDING, names(0, kind, positions), np.arange(1))
        pads = as_counted(kind, _pads(self._seals.encrypt(blocks.tobytes()), 1))
        shown: Ints = rows + pads * self._hidden[: rows.shape[1]]
        return shown

    def of(self, hidden_key: int, kind: int, positions: Index | Sequence[int], rows: Ints) -> Ints:
        """A name always gets the same blinds, since two receipts under one pad would show the key."""
        key, named = (hidden_key - self._seal) % _KEYS, names(0, kind, positions)
        places, count = _places(self._columns), _count(self._columns)
        pads = _pads(self._seals.encrypt(_blocks(key, named, np.arange(count)).tobytes()), count)
        drawn = Seals(self._secret, b"blinds").encrypt(_blocks(key, named, np.arange(2 * _BLINDS)).tobytes())
        blinds = _pads(drawn, 2 * _BLINDS) % PRIME
        every, counted = np.arange(len(places)), as_counted(kind, rows[:, : self._columns.checksum])
        of_the_row = field.on_halves(*_factors(key, every[:-_BLINDS]), counted)
        of_the_blinds = _bare(key, every[-_BLINDS:], blinds[:, :_BLINDS], blinds[:, _BLINDS:])
        firsts = np.searchsorted(places, np.arange(count))
        bare = np.add.reduceat(np.hstack([of_the_row, of_the_blinds]), firsts, axis=1)
        return np.hstack([(bare + pads % PRIME) % PRIME, blinds])


def as_counted(kind: int, rows: Ints) -> Ints:
    """Rows that were heard count against the total."""
    return -rows if kind in (Fact.OPEN_HEARD, Fact.SECRET_HEARD) else rows


def shown(columns: Columns, needed: Sequence[int], at_probes: Ints, tops: Ints, sums: Ints) -> Ints:
    """For `bear_out`, from the sums of some rows, of their top halves, and of what went with them.

    It is a receipt for each `needed` column. The probes among those come first, and are two at most. For each
    of them there follow the halves of the other probe in its receipt, with a blind on both.
    """
    probes, blinds = _blinds_for(columns, needed)
    places, own_tops = _places(columns), tops[: columns.probes]
    halves = np.zeros((columns.probes + 1, 2), np.int64)  # the last probe may have a receipt to itself
    halves[:-1] = np.column_stack([at_probes - (own_tops << 32), own_tops]) % PRIME
    others = halves[probes ^ 1] + sums[-2 * _BLINDS :].reshape(2, -1).T[blinds - columns.checksum]
    given = sums[places[list(needed)]]
    given[: len(probes)] += sums[places[blinds]]
    return np.append(given, others) % PRIME


def bear_out(
    sums: bytes,
    tops: bytes,
    correction: Ints,
    columns: Columns,
    needed: Sequence[int],
    named: Ints,
    key: int,
    seals_of: Callable[[int], Seals],
    checked: Flags | bool = True,
) -> bool:
    """Whether receipts that are `shown` as `sums` are for rows that add up to `correction`, where `checked`.

    `tops` are the sums of those rows' top halves, so the rest of the correction is that of their low halves.
    Both sums must be such as rows can have, and so are less than the prime.
    """
    probes, blinds = _blinds_for(columns, needed)
    if not len(tops) == len(sums) - 16 * len(probes) == correction.nbytes:
        return False
    top, (given, others) = (
        np.frombuffer(tops, np.int64),
        np.split(np.frombuffer(sums, np.int64), [len(needed)]),
    )
    low, most = correction - (top << 32), len(named) << 32
    fails = (low < 0) | (low > most) | (top < -most // 2) | (top > most // 2)
    pads = field.added(_pads_of(named, key, _places(columns)[[*needed, *blinds]].tolist(), seals_of))
    due = (_bare(key, np.array(needed), low, top) + pads[: len(needed)]) % PRIME
    due[: len(probes)] += _bare(key, blinds, others[0::2], others[1::2]) + pads[len(needed) :]
    fails |= due % PRIME != given
    return not (fails & checked).any()


def fold(columns: Columns, seed: bytes, total: Ints, tops: Ints, sums: Ints) -> Ints:
    """Of some rows, from their `total` and the sums of their top halves and receipts. Or of several such."""
    weights = field.drawn(seed, _count(columns))
    given, blinds_low, blinds_top = np.split(sums, [-2 * _BLINDS, -_BLINDS], axis=-1)
    low, top = (
        field.times(weights[_places(columns)], np.concatenate(each, axis=-1))
        for each in ([total - (tops << 32), blinds_low], [tops, blinds_top])
    )
    parts = low[..., 0::2], top[..., 0::2], low[..., 1::2], top[..., 1::2], field.times(weights, given)
    return np.stack([field.added(each, axis=-1) for each in parts], axis=-1)


class FoldCheck:
    """The auditor's, of one fold for all the named rows, or of one for each host's."""

    def __init__(
        self,
        named: Ints,
        folds: Ints,
        key: int,
        seed: bytes,
        columns: Columns,
        seals_of: Callable[[int], Seals],
    ) -> None:
        self._hosts, by_host = np.unique(hosts_of(named), return_inverse=True)
        self._fold_of = by_host * (len(folds) > 1)
        """By row."""
        bare = _bare(key, np.arange(2), folds[:, 0:4:2], folds[:, 1:4:2]).sum(axis=1)
        self._missing = (folds[:, 4] % PRIME - bare) % PRIME
        """By fold: what the pads that are still to come must make up."""
        self.to_add = self._pieces(named, key, field.drawn(seed, _count(columns)), seals_of)
        """Each step adds up a few pads, and gives its number of rows. The findings come after the last."""

    @property
    def passes(self) -> bool:
        return not self._missing.any()

    @property
    def hosts_at_fault(self) -> list[int]:
        """If each has a fold of its own."""
        return self._hosts[self._missing != 0].tolist() if len(self._missing) == len(self._hosts) else []

    def _pieces(
        self, named: Ints, key: int, weights: Ints, seals_of: Callable[[int], Seals]
    ) -> Iterator[int]:
        rows = max(1, _PADS_AT_ONCE // len(weights))
        for first in range(0, len(named), rows):
            pads = _pads_of(named[first : first + rows], key, range(len(weights)), seals_of)
            folds, firsts = np.unique(self._fold_of[first : first + rows], return_index=True)
            folded = field.added(field.times(weights, field.added_in_runs(pads, firsts)), axis=1)
            self._missing[folds] = (self._missing[folds] - folded) % PRIME
            yield len(pads)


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


def _places(columns: Columns) -> Ints:
    """By column, up to the checksum and then the blinds: which receipt covers it."""
    every = np.arange(columns.checksum + _BLINDS)
    return np.where(every < columns.probes, every // 2, every - columns.probes // 2)


def _count(columns: Columns) -> int:
    """Of a row's receipts."""
    return columns.checksum + _BLINDS - columns.probes // 2


def _blinds_for(columns: Columns, needed: Sequence[int]) -> tuple[Ints, Ints]:
    """The probes among them, and for each a blind's column, which is odd if the probe's is even."""
    probes = np.array([column for column in needed if column < columns.probes], np.int64)
    return probes, columns.checksum + 2 + 2 * np.arange(len(probes)) + (probes + 1 - columns.checksum) % 2


def _factors(key: int, columns: Ints) -> tuple[Ints, Ints]:
    """For the low halves of these columns, and for their top halves."""
    factors = field.drawn(key.to_bytes(8), 4)
    return factors[columns % 2], factors[2 + columns % 2]


def _bare(key: int, columns: Ints, low: Ints, top: Ints) -> Ints:
    """Their parts of their receipts, for halves of any size."""
    of_low, of_top = _factors(key, columns)
    return (field.times(of_low, low) + field.times(of_top, top)) % PRIME


def _pads(encrypted: bytes, columns: int) -> Ints:
    return np.frombuffer(encrypted, "<i8")[::2].reshape(-1, columns)
