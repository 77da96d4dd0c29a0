"""Seals: one more mask on each agent's input, which only the auditor can take back, and only in one lump.

    seal = PRF(the key that its host shares with the auditor; the whole announcement, agent, column)

The announcement names the interval, the pass and the ladder. The PRF is AES, under a key that HMAC derives
for the pass. A seal is the sum of two uniform draws, since one alone would leak at its edges, and is as large
as the first mask. Every probe's column is sealed, and so is the *sealed canary*, which follows them.
"""

import hmac
from collections.abc import Callable

import numpy as np
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

from hushgrid.consensus.masks import FIRST_MASK_BITS
from hushgrid.fleet.fleet import Fleet
from hushgrid.market.units import Flags, Index, Ints

_BLOCKS_AT_ONCE = 1 << 14  # they stay in cache


class Seals:
    """Of one host's agents, in one pass."""

    def __init__(self, seal_key: bytes, announcement_digest: bytes) -> None:
        key = hmac.digest(seal_key, b"hushgrid seal 1\0" + announcement_digest, "sha256")
        self._cipher = Cipher(algorithms.AES(key), modes.ECB()).encryptor()

    def of(self, agents: Index, columns: range) -> Ints:
        """A row for each agent."""
        seals = np.empty((len(agents), len(columns)), np.int64)
        rows = max(1, _BLOCKS_AT_ONCE // len(columns))
        for first in range(0, len(agents), rows):
            some = agents[first : first + rows]
            blocks = np.empty((len(some), len(columns), 2), "<i8")
            blocks[..., 0] = some[:, None]
            blocks[..., 1] = np.arange(columns.start, columns.stop)
            encrypted = self._cipher.update(blocks.reshape(-1).view(np.uint8).data)
            draws = np.frombuffer(encrypted, "<i8").reshape(blocks.shape) >> 64 - FIRST_MASK_BITS
            seals[first : first + rows] = draws[..., 0] + draws[..., 1]
        return seals


class FleetSeals:
    """Of some agents on any hosts, in one pass. Only the auditor has the keys."""

    def __init__(
        self, fleet: Fleet, seal_key: Callable[[int], bytes], announcement_digest: bytes, agents: Flags
    ) -> None:
        self._agents = len(agents)
        self._hosts: list[tuple[Seals, Index]] = []
        for host in sorted(fleet.carrying):
            carried = fleet.agents_of(host)
            if len(chosen := carried[agents[carried]]):
                self._hosts.append((Seals(seal_key(host), announcement_digest), chosen))

    def one_by_one(self, column: int) -> Ints:
        """By agent. Zero for those that are not among them."""
        by_agent = np.zeros(self._agents, np.int64)
        for seals, agents in self._hosts:
            by_agent[agents] = seals.of(agents, range(column, column + 1))[:, 0]
        return by_agent

    def total(self, column: int) -> int:
        """It wraps at 64 bits, as mass does."""
        return int(self.one_by_one(column).sum())
