"""A member proves with its X25519 exchange key, as in XEdDSA, so the directory lists no other key for it."""

from functools import lru_cache
from typing import NamedTuple

from hushgrid.proof import curve
from hushgrid.proof.curve import SCALAR_BYTES, native

SECRET_BYTES = 32
_MOST_KEPT = 65_536
"""A host has one key at a time, but the testbed runs thousands of hosts in a process."""


class KeyPair(NamedTuple):
    private: bytes
    public: bytes


def key_of(exchange_public: bytes) -> bytes | None:
    """Returns a member's key: the Edwards form of its X25519 public key, with an even x.

    Returns None unless that is the one encoding of a point on the curve. A point of small order also gives
    None, since anybody could prove for it. A part of small order stays, and every verifier ignores it.
    """
    return native.key_of(exchange_public)


@lru_cache(maxsize=_MOST_KEPT)
def key_pair(secret: bytes) -> KeyPair:
    """Returns the keys of the member that has this X25519 private key."""
    if len(secret) != SECRET_BYTES:
        raise ValueError(f"a member's secret must have {SECRET_BYTES} bytes, not {len(secret)}")
    both = native.key_pair(curve.table("B"), secret)
    return KeyPair(both[:SCALAR_BYTES], both[SCALAR_BYTES:])
