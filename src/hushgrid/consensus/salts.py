"""The *salt* that a host hands in with its homes' bid, from protocol 11 on. Their seal depends on it.

It follows from the bid. So two copies of one machine never put two bids under one seal, and yet a cell that
plans a pass again gets the same seal. It also tells the auditor the home's `Traits`, which nobody else can
read or alter.
"""

import hmac

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESSIV

from hushgrid.market.traits import Traits
from hushgrid.proof import Context, Row
from hushgrid.proof.curve import SCALAR_BYTES

_DIGEST_BYTES = 15


def salt_of(context: Context, bid: Row, traits: Traits, own_secret: bytes, seal_key: bytes) -> bytes:
    """Returns 32 bytes. The bid is hashed under the host's own secret, so the auditor can't test a guess."""
    digest = hmac.digest(own_secret, b"salt" + context.pass_digest + bid.data[:-SCALAR_BYTES], "sha256")
    return _cipher(context, seal_key).encrypt(bytes([traits]) + digest[:_DIGEST_BYTES], None)


def traits_in(context: Context, salt: bytes, seal_key: bytes) -> int | None:
    """Returns None unless the host made that salt for this pass."""
    try:
        return _cipher(context, seal_key).decrypt(salt, None)[0]
    except (InvalidTag, IndexError, ValueError):
        return None


def _cipher(context: Context, seal_key: bytes) -> AESSIV:
    return AESSIV(hmac.digest(seal_key, b"salt" + context.pass_digest, "sha256"))
