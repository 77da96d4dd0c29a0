"""Writing a node's key and certificates into its folder."""

import os
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from hushgrid.fleet.authority import Authority, certificate_pem, key_pem
from hushgrid.fleet.identity import AUDITOR_KEY_FILE, AUTHORITY_FILE, CERTIFICATE_FILE, KEY_FILE, read_key
from hushgrid.system.files import replace_file, write_key


def write_keys(
    folder: Path,
    authority: Authority,
    certificate: x509.Certificate,
    key: Ed25519PrivateKey | None,
    *,
    durable: bool = True,
) -> None:
    """Without a `key`, the node has kept its own."""
    folder.mkdir(parents=True, exist_ok=True)
    if key is not None:
        write_key(folder / KEY_FILE, key_pem(key), durable=durable)
    replace_file(folder / AUTHORITY_FILE, certificate_pem(authority.certificate), durable=durable)
    replace_file(folder / CERTIFICATE_FILE, certificate_pem(certificate), durable=durable)


def own_key(folder: Path) -> Ed25519PrivateKey:
    """The node's key, which is made if there is none. The caller holds the folder's lock."""
    if not os.path.lexists(folder / KEY_FILE):
        write_key(folder / KEY_FILE, key_pem(Ed25519PrivateKey.generate()))
    return read_key(folder / KEY_FILE)


def write_auditor_key(folder: Path, key: Ed25519PrivateKey, *, durable: bool = True) -> None:
    folder.mkdir(parents=True, exist_ok=True)
    write_key(folder / AUDITOR_KEY_FILE, key_pem(key), durable=durable)
