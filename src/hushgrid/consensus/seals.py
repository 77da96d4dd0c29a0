"""Seals: one more mask on each agent's input, which only the auditor can take back, and only in one lump.

    seal = PRF(the key that its host shares with the auditor; the whole announcement, agent, column)

The announcement names the interval, the pass and the ladder. The PRF is AES, under a key that HMAC derives
for the pass. A seal is the sum of two uniform draws, since one alone would leak at its edges, and is as large
as the last mask. Every probe's column is sealed, and so are the hidden canary and then the *sealed canary*.

Nobody else can check the auditor's sums, so it works each out twice.
"""

import hmac
from collections.abc import Callable
from itertools import accumulate

import numpy as np
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

from hushgrid.fleet.fleet import Fleet
from hushgrid.market.units import Flags, Index, Ints

SEAL_BITS = 52  # 450 GW either way
_BLOCK_BYTES = 16
_BLOCKS_AT_ONCE = 1 << 14  # they stay in cache
_FEW_AGENTS = 8
_AGENTS_AT_ONCE = 128
_WORKINGS = 2
_ECB = modes.ECB()


class Miscounted(Exception):
    """Two workings of the same seals differ."""


def agreed(first: Ints, second: Ints) -> Ints:
    if not np.array_equal(first, second):
        raise Miscounted
    return first


def in_cell(seal_key: bytes, cell_version: int | None) -> bytes:
    """So a host that has been kept on its cell's old directory has seals that never open."""
    return seal_key if cell_version is None else b"cell " + cell_version.to_bytes(4) + seal_key


class Seals:
    """Of one host's agents, in one pass."""

    def __init__(self, seal_key: bytes, announcement_digest: bytes) -> None:
        key = hmac.digest(seal_key, b"hushgrid seal 1\0" + announcement_digest, "sha256")
        self.encrypt = Cipher(algorithms.AES(key), _ECB).encryptor().update
        self._made_from = seal_key, announcement_digest

    def pad_key(self) -> bytes:
        return _pad_key(*self._made_from)

    def of(self, agents: Index, columns: range) -> Ints:
        """A row for each agent."""
        seals = np.empty((len(agents), len(columns)), np.int64)
        rows = max(1, _BLOCKS_AT_ONCE // len(columns))
        for first in range(0, len(agents), rows):
            encrypted = self.encrypt(_blocks(agents[first : first + rows], columns))
            seals[first : first + rows] = _seals_from(encrypted).reshape(-1, len(columns))
        return seals


class FleetSeals:
    """Of some agents on any hosts, in one pass. Only the auditor has the keys."""

    def __init__(
        self, fleet: Fleet, seal_key: Callable[[int], bytes], announcement_digest: bytes, agents: Flags
    ) -> None:
        self._agents = len(agents)
        self._chosen = fleet.by_host[agents[fleet.by_host]]
        sizes = np.bincount(fleet.host[self._chosen]).tolist()
        self._hosts = [
            (Seals(seal_key(host), announcement_digest), _BLOCK_BYTES * (end - size), _BLOCK_BYTES * end)
            for host, (size, end) in enumerate(zip(sizes, accumulate(sizes), strict=True))
            if size
        ]
        """Each with the bytes that its agents take up among a column's blocks."""

    def one_by_one(self, column: int) -> Ints:
        """By agent. Zero for those that are not among them."""
        by_agent = np.zeros(self._agents, np.int64)
        by_agent[self._chosen] = agreed(self._of(column), self._of(column))
        return by_agent

    def total(self, column: int) -> int:
        """It wraps at 64 bits, as mass does."""
        return int(self._of(column).sum())

    def _of(self, column: int) -> Ints:
        blocks = _blocks(self._chosen, range(column, column + 1))
        return _seals_from(b"".join([seals.encrypt(blocks[first:end]) for seals, first, end in self._hosts]))


class PassSeals:
    """Everybody's, in one pass.

    A small host costs far more to set up than its columns do. So all their columns are added up once, while
    the pass runs, and those of the absent are taken off. A large host's column is drawn when it is opened.
    """

    def __init__(self, fleet: Fleet, seal_key: Callable[[int], bytes], digest: bytes, columns: int) -> None:
        """The last of the `columns` is the sealed canary. One more hides the key for `receipts`."""
        self._fleet = fleet
        self._digest = digest
        self._columns = range(columns + 1)
        versions: list[int | None] = [*fleet.cell_versions] or [None]
        self._key: Callable[[int], bytes] = lambda host: in_cell(
            seal_key(host), versions[fleet.cell_of(host)]
        )
        self._on_small_host = fleet.active & (fleet.host_sizes[fleet.host] <= _FEW_AGENTS)
        self._to_add = self._pieces(self._on_small_host)
        self._small_totals = np.zeros((_WORKINGS, columns + 1), np.int64)
        large = self.of(~self._on_small_host)
        self.canary, self.on_the_key = large.one_by_one(columns - 1), large.one_by_one(columns)
        """By agent, once all are added up."""

    def add_up(self) -> bool:
        """A few milliseconds' worth. Returns whether that is all."""
        if self._to_add:
            agents = self._to_add.pop()
            rows = self.rows(agents)
            self._small_totals += rows.sum(axis=1)
            self.canary[agents], self.on_the_key[agents] = agreed(*rows[..., -2:]).T
        return not self._to_add

    def of(self, agents: Flags) -> FleetSeals:
        return FleetSeals(self._fleet, self._key, self._digest, agents)

    def of_host(self, host: int) -> Seals:
        return Seals(self._key(host), self._digest)

    def pad_key(self, host: int) -> bytes:
        return _pad_key(self._key(host), self._digest)

    def totals(self, participants: Flags) -> Callable[[int], int]:
        """By column, once all are added up. Like the rest, it may raise `Miscounted`."""
        absent = self._pieces(self._on_small_host & ~participants)
        small = self._small_totals - sum(self.rows(agents).sum(axis=1) for agents in absent)
        large = self.of(participants & ~self._on_small_host)
        return lambda column: int(agreed(*small[:, column] + [large.total(column) for _ in small]))

    def _pieces(self, agents: Flags) -> list[Index]:
        listed = np.flatnonzero(agents).astype(np.int32)
        return [listed[first : first + _AGENTS_AT_ONCE] for first in range(0, len(listed), _AGENTS_AT_ONCE)]

    def rows(self, agents: Index) -> Ints:
        """By working, agent and column. The two share only their keys, which the sealed canary checks."""
        blocks = _blocks(agents.repeat(_WORKINGS), self._columns)
        size = _WORKINGS * _BLOCK_BYTES * len(self._columns)
        encrypted = [
            self.of_host(host).encrypt(blocks[size * place : size * (place + 1)])
            for place, host in enumerate(self._fleet.host[agents].tolist())
        ]
        return _seals_from(b"".join(encrypted)).reshape(len(agents), _WORKINGS, -1).swapaxes(0, 1)


def _pad_key(seal_key: bytes, announcement_digest: bytes) -> bytes:
    """For `proof`."""
    return hmac.digest(seal_key, b"hushgrid pad 1\0" + announcement_digest, "sha256")


def _blocks(agents: Index, columns: range) -> memoryview:
    blocks = np.empty((len(agents), len(columns), 2), "<i8")
    blocks[..., 0] = agents[:, None]
    blocks[..., 1] = np.arange(columns.start, columns.stop)
    return blocks.reshape(-1).view(np.uint8).data


def _seals_from(encrypted: bytes) -> Ints:
    draws = np.frombuffer(encrypted, "<i8") >> 64 - SEAL_BITS
    seals: Ints = draws[0::2] + draws[1::2]
    return seals
