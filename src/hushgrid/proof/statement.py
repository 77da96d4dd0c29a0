"""What a proof is about: one pass, and one member with its rating."""

import hashlib
import math
import operator
import struct
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from functools import cached_property
from typing import Self

from hushgrid.proof.curve import POINT_BYTES, SPARE_ROOTS, VERSION

_UNIT_BITS = 56
UNITS_PER_KW = 1 << _UNIT_BITS
_RATING_BITS = 63
"""A rating in the member's own unit is under 2^63, so that each root fits 32 bits."""
_MAX_ROOTS = 16384
"""The roots then add up to under 2^39, which the trials' sums need in order to hide them."""
MAX_PROBES = (_MAX_ROOTS - SPARE_ROOTS) // 2
"""It is more than the whole grid has between the widest limits that a directory allows."""
MAX_RATING_KW = 2.0**40
MOST_DITHER = 1 << 24
"""In common units: the most that the prover adds to a bid, to hide the last bits of a total."""


def digest_of(*parts: bytes) -> bytes:
    """Hashes the version and the parts, each after its length."""
    return hashlib.sha256(
        VERSION + b"".join([len(part).to_bytes(8, "little") + part for part in parts])
    ).digest()


def check_ascending(numbers: Sequence[float], what: str) -> None:
    if not all(map(operator.lt, numbers, numbers[1:])):
        raise ValueError(f"{what} must be in strictly ascending order")


@dataclass(frozen=True)
class Context:
    """One pass of one cell. A proof, and the keys of edges, hold in no other."""

    announcement: bytes
    """The leader's announcement, or its digest. It names the interval, the pass and the directory."""
    prices: tuple[float, ...]
    """The ladder."""
    token: bytes
    """The auditor's token for the interval."""
    preparation: bytes
    """It names the cell and its plan, and changes when the cell prepares again."""

    def __post_init__(self) -> None:
        if not 1 <= self.probes <= MAX_PROBES:
            raise ValueError(f"a ladder must have from 1 to {MAX_PROBES} prices, not {self.probes}")
        check_ascending((-math.inf, *self.prices, math.inf), "a ladder's prices are finite, and")

    @property
    def probes(self) -> int:
        return len(self.prices)

    @cached_property
    def pass_digest(self) -> bytes:
        """It is the same in every cell and preparation. Seals and openings depend on it."""
        prices = [price + 0.0 for price in self.prices]  # -0.0 equals 0.0, so it must hash as that
        return digest_of(b"pass", self.announcement, struct.pack(f"<{self.probes}d", *prices), self.token)

    @cached_property
    def digest(self) -> bytes:
        return digest_of(b"context", self.pass_digest, self.preparation)


@dataclass(frozen=True)
class Member:
    """A home, a generator, or a host that answers for many agents. A verifier takes it from the directory."""

    number: int
    key: bytes
    """It is `key_of` the member's exchange key."""
    rating_kw: float
    """The most that its agents may bid together, either way."""
    agents: tuple[int, ...]
    """The agents whose bids are in its input."""

    def __post_init__(self) -> None:
        if not 0 <= self.rating_kw < MAX_RATING_KW:
            raise ValueError(f"a rating must be from 0 to under {MAX_RATING_KW:g} kW, not {self.rating_kw}")
        if len(self.key) != POINT_BYTES:
            raise ValueError(f"a member's key must have {POINT_BYTES} bytes, not {len(self.key)}")
        if not 0 <= self.number < 2**64:
            raise ValueError(f"a member's number must fit 64 bits, unlike {self.number}")
        check_ascending((-1, *self.agents, 2**64), "a member's agents fit 64 bits, and")

    @classmethod
    def of(cls, number: int, key: bytes, ratings_kw: Mapping[int, float]) -> Self:
        """Makes the member that answers for these agents, against their summed ratings."""
        if not all(rating_kw >= 0 for rating_kw in ratings_kw.values()):
            raise ValueError("a rating must be 0 kW or more")
        return cls(number, key, math.fsum(ratings_kw.values()), tuple(sorted(ratings_kw)))

    @cached_property
    def scale(self) -> int:
        """How many common units make one of its own. It is 1 under 128 kW, and a power of two."""
        return 1 << max(0, math.frexp(self.rating_kw)[1] + _UNIT_BITS - _RATING_BITS)

    @cached_property
    def rating(self) -> int:
        """Its rating in its own units, rounded up."""
        return math.ceil(self.rating_kw * (UNITS_PER_KW / self.scale))

    @cached_property
    def entry(self) -> bytes:
        """All that the hashes cover of it. It begins with what the native verifier needs: key and rating."""
        agents = hashlib.sha256(struct.pack(f"<{len(self.agents)}Q", *self.agents)).digest()
        return self.key + struct.pack("<QQQ", self.rating, self.scale, self.number) + agents

    @property
    def roots_per_probe(self) -> int:
        """It is 2 for a member with a coarser unit. The second root refines the first."""
        return 2 if self.scale > 1 else 1

    @property
    def most_rounding_kw(self) -> float:
        """Its input is at most this far above its bid at any price, and never below it."""
        left = 2 * self.rating
        for _ in range(self.roots_per_probe):
            left = 2 * math.isqrt(left)  # the most by which a number exceeds the square below it
        return ((left + 1) * self.scale + MOST_DITHER) / UNITS_PER_KW
