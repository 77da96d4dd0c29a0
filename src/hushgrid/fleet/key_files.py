"""Writing a node's key and certificates into its folder."""

from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from hushgrid.fleet.authority import Authority, certificate_pem, key_pem
from hushgrid.fleet.identity import AUDITOR_KEY_FILE, AUTHORITY_FILE, CERTIFICATE_FILE, KEY_FILE
from hushgrid.system.files import replace_file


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
        replace_file(folder / KEY_FILE, key_pem(key), durable=durable, private=True)
    replace_file(folder / AUTHORITY_FILE, certificate_pem(authority.certificate), durable=durable)
    replace_file(folder / CERTIFICATE_FILE, certificate_pem(certificate), durable=durable)


def write_auditor_key(folder: Path, key: Ed25519PrivateKey, *, durable: bool = True) -> None:
    folder.mkdir(parents=True, exist_ok=True)
    replace_file(folder / AUDITOR_KEY_FILE, key_pem(key), durable=durable, private=True)
