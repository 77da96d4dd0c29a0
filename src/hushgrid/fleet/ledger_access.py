"""Each coordinator's own key to the ledger's etcd, which ends when its record key is revoked.

The authority certifies it under a second name. Members trust only that name, so no node's usual certificate
lets it in. The serial number follows from the record key, so any directory says which ones to refuse.
"""

import hashlib
import re
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from cryptography import x509

from hushgrid.fleet.authority import Authority, certificate_pem, key_pem
from hushgrid.fleet.identity import holder_of, read_certificate
from hushgrid.fleet.names import Peer, peer_name
from hushgrid.system.errors import BadInput
from hushgrid.system.files import replace_file, write_key

COORDINATORS_FILE = "coordinators.crt"
"""The authority's certificate under that name, for the members. The serial numbers to refuse come
before it, so a copy that is cut short lets nobody in. They are plain text, since etcd takes every
PEM block for a certificate."""
LEDGER_KEY_FILE = "ledger-client.pem"
"""The key and its certificate are one file, so that they can't arrive apart."""
SHARED_CLIENT = "hushgrid ledger client"
"""The name in the certificate that `ledger init` makes for backups. Nothing can revoke it."""
DIRECTORIES = "hushgrid-directories/"
"""In etcd, outside every prefix: where each coordinator shows the members a directory that revokes a key."""

_SERIAL_BYTES = 16
_REVOKED_LINE = re.compile(rb"^revoked ([0-9a-f]+)", re.MULTILINE)


def coordinators_certificate(authority: Authority) -> x509.Certificate:
    return Authority.of(authority.key, "coordinators").certificate


def write_coordinators_file(path: Path, authority: Authority, revoked_keys: Iterable[bytes]) -> None:
    lines = [f"revoked {serial}\n" for serial in sorted(serials_for(revoked_keys))]
    replace_file(path, "".join(lines).encode() + certificate_pem(coordinators_certificate(authority)))


def revoked_in(coordinators_file: bytes) -> frozenset[str]:
    return frozenset(serial.decode() for serial in _REVOKED_LINE.findall(coordinators_file))


def write_ledger_key(folder: Path, authority: Authority, coordinator: Peer, record_key: bytes) -> None:
    key = authority.derived_key(b"ledger key 1 " + record_key)
    issuer = Authority(authority.key, coordinators_certificate(authority))
    name = f"{peer_name(coordinator)} at the ledger"
    certificate = issuer.issue_to_service(name, key.public_key(), None, serial_for(record_key))
    write_key(folder / LEDGER_KEY_FILE, key_pem(key) + certificate_pem(certificate))


def is_shared_key(certificate_file: Path) -> bool:
    """Whether it is the one that `ledger init` makes, which earlier releases gave to all coordinators."""
    with suppress(BadInput):
        return holder_of(read_certificate(certificate_file)) == SHARED_CLIENT
    return False


def serial_for(record_key: bytes) -> int:
    return int.from_bytes(hashlib.sha256(record_key).digest()[:_SERIAL_BYTES])


def serials_for(record_keys: Iterable[bytes]) -> frozenset[str]:
    """In hex."""
    return frozenset(f"{serial_for(key):x}" for key in record_keys)
