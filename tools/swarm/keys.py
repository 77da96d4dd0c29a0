"""All that one home is enrolled with, and the keys that follow from that."""

import hashlib

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from hushgrid.consensus.members import members_of
from hushgrid.fleet.directory import Directory
from hushgrid.fleet.exchange import ExchangeKey
from hushgrid.proof.curve import SCALAR_BYTES, Q
from hushgrid.proof.keys import key_pair
from hushgrid.transport.membership import SIGNATURE_CONTEXT
from hushgrid_testbed.cluster.roster import Enrolled

_BASE_POINT = bytes.fromhex("58" + "66" * 31)


class Keys:
    """It has as much of a `Membership` as signing takes."""

    __slots__ = (
        "_public", "_scalar", "certificate", "host", "member", "number", "private", "proof_secret",
        "proving_key", "seal_key", "token",
    )  # fmt: skip

    def __init__(self, enrolled: Enrolled, directory: Directory) -> None:
        self.number, self.private = enrolled.number, enrolled.key
        self.certificate, self.token = enrolled.certificate, enrolled.token
        key = Ed25519PrivateKey.from_private_bytes(enrolled.key)
        exchange, fleet = ExchangeKey(key), directory.fleet
        self.host = fleet.own_host[self.number]
        """Its place in its cell."""
        member = members_of(fleet, self.host, exchange.public).homes
        seal_key = exchange.seal_key(directory.auditor.exchange_key, self.number)
        assert member and seal_key
        self.member, self.seal_key = member, seal_key
        self.proof_secret = exchange.secret
        self.proving_key = key_pair.__wrapped__(exchange.secret).private
        self._public = key.public_key().public_bytes_raw()
        hashed = int.from_bytes(hashlib.sha512(enrolled.key).digest()[:SCALAR_BYTES], "little")
        self._scalar = hashed & (2**254 - 8) | 2**254  # clamped, as RFC 8032 says

    def sign(self, data: bytes) -> bytes:
        """Returns an Ed25519 signature whose nonce is 1. It takes no point arithmetic, and any verifier."""
        challenge = hashlib.sha512(_BASE_POINT + self._public + SIGNATURE_CONTEXT + data).digest()
        answer = (1 + int.from_bytes(challenge, "little") * self._scalar) % Q
        return _BASE_POINT + answer.to_bytes(SCALAR_BYTES, "little")
