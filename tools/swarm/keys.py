"""The keys that follow from a home's own and its cell's directory."""

import hashlib
import struct

import numpy as np
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from hushgrid.consensus.members import members_of
from hushgrid.fleet.directory import Directory
from hushgrid.fleet.exchange import ExchangeKey
from hushgrid.proof.curve import SCALAR_BYTES
from hushgrid.proof.keys import key_pair
from hushgrid_testbed.cluster.roster import Enrolled

_NOBODY_IS_DOWN = b"\0"  # with an empty bitmap, the member would be kept


def differ_in_keys(home: int, old: Directory, new: Directory) -> bool:
    was_kw, is_kw = (each.fleet.rating_of(np.array([home], np.int32))[0] for each in (old, new))
    return bool(was_kw != is_kw or old.auditor.exchange_key != new.auditor.exchange_key)


def packed_keys(home: Enrolled, directory: Directory) -> bytes:
    """Returns them as `keys` in native/home.h."""
    key = Ed25519PrivateKey.from_private_bytes(home.key)
    exchange, fleet = ExchangeKey(key), directory.fleet
    member = members_of(fleet, fleet.own_host[home.number], exchange.public, _NOBODY_IS_DOWN).homes
    seal_key = exchange.seal_key(directory.auditor.exchange_key, home.number)
    assert member and seal_key
    hashed = int.from_bytes(hashlib.sha512(home.key).digest()[:SCALAR_BYTES], "little")
    signing_key = hashed & (2**254 - 8) | 2**254  # clamped, as RFC 8032 says
    return b"".join([
        member.entry, struct.pack("<d", member.rating_kw), key_pair.__wrapped__(exchange.secret).private,
        exchange.secret, seal_key, signing_key.to_bytes(SCALAR_BYTES, "little"),
        key.public_key().public_bytes_raw(),
    ])  # fmt: skip
