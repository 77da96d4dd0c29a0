"""Exchange keys: X25519 keys, with which two parties agree on a secret without ever talking to each other.

Each is derived from an Ed25519 key that its holder has anyway, so there is no other file to copy or to lose.
The directory lists the public halves.
"""

from functools import lru_cache

from cryptography.hazmat.primitives import hpke
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDF

KEY_BYTES = 32
NO_KEY = bytes(KEY_BYTES)
"""Stands for the public half where there is none. Nobody can agree on a secret with it."""
_HPKE = hpke.Suite(hpke.KEM.X25519, hpke.KDF.HKDF_SHA256, hpke.AEAD.AES_256_GCM)


class ExchangeKey:
    def __init__(self, source: Ed25519PrivateKey | bytes) -> None:
        """`source` is the key that it is derived from, or else its own `secret`."""
        if not isinstance(source, bytes):
            source = derive_key(source.private_bytes_raw(), b"hushgrid exchange key 1")
        self.secret = source
        """The X25519 private key. A host also proves its bids with it."""
        self._private = X25519PrivateKey.from_private_bytes(self.secret)
        self.public = self._private.public_key().public_bytes_raw()

    def seal_key(self, other: bytes, host: int) -> bytes | None:
        """What a host and the auditor share, worked out at either end. None if `other` is no usable key."""
        try:
            secret = self._private.exchange(X25519PublicKey.from_public_bytes(other))
        except ValueError:
            return None
        return derive_key(secret, b"hushgrid seal key 1 host-%d" % host)

    def decrypt(self, encrypted: bytes, purpose: bytes) -> bytes:
        return _HPKE.decrypt(encrypted, self._private, purpose)


@lru_cache(maxsize=1 << 16)  # a host has one key, but the testbed runs thousands of hosts in a process
def public_half(secret: bytes) -> bytes:
    return X25519PrivateKey.from_private_bytes(secret).public_key().public_bytes_raw()


def encrypt_to(public: bytes, data: bytes, purpose: bytes) -> bytes:
    """Raises `ValueError` if `public` is no usable key."""
    return _HPKE.encrypt(data, X25519PublicKey.from_public_bytes(public), purpose)


def derive_key(secret: bytes, purpose: bytes) -> bytes:
    """It says nothing about `secret`, or about the key for any other purpose."""
    return HKDF(SHA256(), KEY_BYTES, salt=None, info=purpose).derive(secret)


def next_secret(secret: bytes) -> bytes:
    """Returns the daily secret that follows this one."""
    return derive_key(secret, b"hushgrid next day")


def derived_key(key: Ed25519PrivateKey, purpose: bytes) -> Ed25519PrivateKey:
    return Ed25519PrivateKey.from_private_bytes(derive_key(key.private_bytes_raw(), b"hushgrid " + purpose))
