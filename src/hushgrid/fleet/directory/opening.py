"""Opens the bytes of a directory, whichever release signed it."""

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from hushgrid.fleet.directory.bundle import Bundle, Find, is_bundle
from hushgrid.fleet.directory.charter import Charter, open_charter
from hushgrid.fleet.directory.held import Directory, open_bundle
from hushgrid.fleet.directory.splitting import open_older


def open_directory(
    signed: bytes, authority: Ed25519PublicKey, held: Directory | None = None, find: Find = lambda _: None
) -> Directory:
    """Opens a bundle as `open_bundle` does, or a directory in any older format."""
    if is_bundle(signed):
        return open_bundle(Bundle.decode(signed), authority, held, find)
    return open_older(signed, authority)


def charter_in(signed: bytes, authority: Ed25519PublicKey) -> Charter:
    """Opens only the first part of a bundle, or a directory in any older format."""
    if is_bundle(signed):
        return open_charter(next(iter(Bundle.decode(signed).parts), b""), authority)
    return open_older(signed, authority).charter
