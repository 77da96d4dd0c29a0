"""The keys that tokens and their revocations both need. Each is derived from the authority's."""

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from hushgrid.fleet.exchange import derived_key


def operator_key(authority: Ed25519PrivateKey) -> Ed25519PrivateKey:
    return derived_key(authority, b"broker operator")


def user_key(authority: Ed25519PrivateKey, serial: int | str) -> bytes:
    """Returns the public key by which servers know the token that goes with a certificate."""
    return derived_key(authority, f"broker user {serial}".encode()).public_key().public_bytes_raw()
