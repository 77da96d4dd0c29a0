"""How the authority's key and its register lie on the disk. No other module knows the register's file.

The register is one JSON file, which each change replaces. It holds a checksum: with one wrong digit in a
serial number, a revocation would miss.
"""

import hashlib
from pathlib import Path

import msgspec

from hushgrid.authority.certificates import Certificates, Issued
from hushgrid.fleet.authority import Authority, certificate_pem, key_pem
from hushgrid.fleet.directory import BadDirectory, Directory, open_directory
from hushgrid.fleet.directory.flat import FlatDirectory, open_flat
from hushgrid.fleet.identity import AUTHORITY_FILE, read_authority, read_key_of
from hushgrid.system.errors import BadInput
from hushgrid.system.files import Watch, replace_file, write_key

AUTHORITY_KEY_FILE = "authority.key"
REGISTER_FILE = "register.json"


class _Saved(msgspec.Struct):
    issued: list[Issued]
    directory: bytes
    sha256: str | None = None
    """Of `issued`. A register with a directory in format 1 has none."""
    published: bytes = b""
    """The directory's parts, as a bundle."""


def load(folder: Path) -> tuple[Authority, FlatDirectory, Certificates, Directory | None]:
    certificate = read_authority(folder)
    authority = Authority(read_key_of(certificate, folder / AUTHORITY_KEY_FILE), certificate)
    try:
        saved = msgspec.json.decode((folder / REGISTER_FILE).read_bytes(), type=_Saved)
        directory = open_flat(saved.directory, authority.key.public_key())
        published = open_directory(saved.published, authority.key.public_key()) if saved.published else None
        if directory.format > 1 and saved.sha256 != _checksum(saved.issued):
            raise ValueError("its list of certificates is damaged")
    except (OSError, ValueError, msgspec.DecodeError, BadDirectory) as error:
        raise BadInput(f"{folder / REGISTER_FILE}: {error}; restore it from a backup") from error
    return authority, directory, Certificates(saved.issued), published


def save(
    folder: Path,
    authority: Authority,
    signed_directory: bytes,
    certificates: Certificates,
    published: Directory,
) -> None:
    """Saves all of a change or none of it. The first also writes the authority's key."""
    if not (folder / REGISTER_FILE).exists():
        write_key(folder / AUTHORITY_KEY_FILE, key_pem(authority.key))
        replace_file(folder / AUTHORITY_FILE, certificate_pem(authority.certificate))
    issued = list(certificates)
    saved = _Saved(issued, signed_directory, _checksum(issued), published.bundle().encode())
    replace_file(folder / REGISTER_FILE, msgspec.json.encode(saved))


def digest(folder: Path) -> bytes:
    """Returns a value that every saved change alters."""
    path = folder / REGISTER_FILE
    return hashlib.sha256(path.read_bytes() if path.exists() else b"").digest()


def watch(folder: Path) -> Watch:
    """Returns a cheap way to learn that the register has been saved since."""
    return Watch(folder / REGISTER_FILE)


def _checksum(issued: list[Issued]) -> str:
    return hashlib.sha256(msgspec.msgpack.encode(issued)).hexdigest()
