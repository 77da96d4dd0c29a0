"""Each coordinator's own key to the ledger's etcd, which ends when its record key is revoked.

The authority certifies it under a second name. Members trust only that name, so no node's usual certificate
lets it in. The serial number follows from the record key, so any directory says which ones to refuse.
"""

import hashlib
from pathlib import Path

from cryptography import x509

from hushgrid.fleet.authority import Authority, certificate_pem, key_pem
from hushgrid.fleet.names import Peer, peer_name
from hushgrid.system.files import write_key

COORDINATORS_FILE = "coordinators.crt"
"""The authority's certificate under that name, for the members."""
LEDGER_KEY_FILE = "ledger-client.pem"
"""The key and its certificate are one file, so that they can't arrive apart."""
DIRECTORIES = "hushgrid-directories/"
"""In etcd, outside every prefix: where each coordinator shows the members a directory that revokes a key."""

_SERIAL_BYTES = 16


def coordinators_certificate(authority: Authority) -> x509.Certificate:
    return Authority.of(authority.key, "coordinators").certificate


def write_ledger_key(folder: Path, authority: Authority, coordinator: Peer, record_key: bytes) -> None:
    key = authority.derived_key(b"ledger key 1 " + record_key)
    issuer = Authority(authority.key, coordinators_certificate(authority))
    name = f"{peer_name(coordinator)} at the ledger"
    certificate = issuer.issue_to_service(name, key.public_key(), None, serial_for(record_key))
    write_key(folder / LEDGER_KEY_FILE, key_pem(key) + certificate_pem(certificate))


def serial_for(record_key: bytes) -> int:
    return int.from_bytes(hashlib.sha256(record_key).digest()[:_SERIAL_BYTES])
