"""All that is needed of a certified pass to open it, and to make a record of it.

The leader leaves it in the ledger's store before the first opening. Its successor can then finish the
interval with the same set of homes, which may be the only set that the auditor allows.
"""

import hashlib
from typing import Self

import msgspec
import numpy as np

from hushgrid.consensus.certificate import Columns, signed
from hushgrid.consensus.ratio import bracketing
from hushgrid.market.bracket import Bracket
from hushgrid.market.units import UNITS_PER_KW
from hushgrid.protocol.messages import Announce

_DIGEST_BYTES = 32


class SealedTotals(msgspec.Struct, frozen=True):
    announce: Announce
    participants: bytes
    left_out: bytes
    """By the pass's own directory. Both are packed as in a record."""
    at_probes: list[int]
    bound_kw: float
    canary_seals: int
    """As the auditor gave them for the certificate."""
    ratio_terms: list[int]
    """For every column, with the probes' seals still on. Empty if no ratio can be turned into totals."""
    reader: int | None
    """In a tree, the agent that is to spread its ratio."""

    def to_bytes(self) -> bytes:
        body = msgspec.msgpack.encode(self)
        return hashlib.sha256(body).digest() + body

    @classmethod
    def from_bytes(cls, data: bytes) -> Self | None:
        """None unless they are exactly what this release wrote."""
        digest, body = data[:_DIGEST_BYTES], data[_DIGEST_BYTES:]
        try:
            return msgspec.msgpack.decode(body, type=cls) if digest == hashlib.sha256(body).digest() else None
        except msgspec.DecodeError:
            return None

    def total_kw(self, rung: int, seals: int) -> float:
        return signed(self.at_probes[rung] - seals) / UNITS_PER_KW

    def terms_for(self, bracket: Bracket, seals: dict[int, int], agents: int) -> list[int]:
        """The record's `ratio_terms`. `seals` are the auditor's openings, by rung."""
        columns = Columns.of(len(self.at_probes), self.announce.fanout, agents)
        needed = bracketing(columns, np.array(self.announce.probes), bracket.price_lo, bracket.price_hi)
        if needed is None or not self.ratio_terms:
            return []
        return [signed(self.ratio_terms[column] - seals.get(column, 0)) for column in needed]
