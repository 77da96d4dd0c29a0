"""Each coordinator's own key to the ledger's etcd, and each replica's to that of the auditor's log.

The authority certifies them under another name for each role. Members trust only that name, so no node's
usual certificate lets it in. A key to etcd goes with one of the node's own keys, and ends with it. Its serial
number follows from that one's place among them, so a restored authority can end those that it has forgotten.
"""

import hashlib
import re
import time
from contextlib import suppress
from pathlib import Path

from hushgrid.fleet.authority import Authority, certificate_pem, key_pem
from hushgrid.fleet.directory.charter import Charter
from hushgrid.fleet.identity import holder_of, read_certificate
from hushgrid.fleet.names import Peer, Role, parse_peer, peer_name
from hushgrid.system.errors import BadInput
from hushgrid.system.files import replace_file, write_key

COORDINATORS_FILE = "coordinators.crt"
CLIENTS_FILES: dict[Role, str] = {"coordinator": COORDINATORS_FILE, "auditor": "auditors.crt"}
"""The authority's certificate under that role's name, for the members. The serial numbers to refuse and the
date come before it, so a copy that is cut short lets nobody in. They are plain text, since etcd takes every
PEM block for a certificate."""
LEDGER_KEY_FILE = "ledger-client.pem"
"""The key and its certificate are one file, so that they can't arrive apart."""
SHARED_CLIENT = "hushgrid ledger client"
"""The name in the certificate that `ledger init` makes for backups. Nothing can revoke it."""
DIRECTORIES = "hushgrid-directories/"
"""In etcd, outside every prefix: where each client shows the members a charter that revokes a key."""

_SERIAL_BYTES = 16
_REVOKED_LINE = re.compile(rb"^revoked ([0-9a-f]+)", re.MULTILINE)
_WRITTEN_LINE = re.compile(rb"^written ([0-9]{1,12})", re.MULTILINE)


def write_clients_file(folder: Path, authority: Authority, charter: Charter, role: Role) -> None:
    lines = [f"revoked {serial}\n" for serial in sorted(revoked_serials(charter, role))]
    lines.append(f"written {int(time.time())}\n")
    certificate = certificate_pem(_issuer(authority, role).certificate)
    replace_file(folder / CLIENTS_FILES[role], "".join(lines).encode() + certificate)


def revoked_in(clients_file: bytes) -> frozenset[str]:
    return frozenset(serial.decode() for serial in _REVOKED_LINE.findall(clients_file))


def written_at(clients_file: bytes) -> int:
    """Returns its date in Unix seconds, or zero if it has none."""
    return max(map(int, _WRITTEN_LINE.findall(clients_file)), default=0)


def write_ledger_key(folder: Path, authority: Authority, peer: Peer, node_key: bytes, serial: int) -> None:
    key = authority.derived_key(b"ledger key 1 " + node_key)
    name = f"{peer_name(peer)} at the ledger"
    certificate = _issuer(authority, peer.role).issue_to_service(name, key.public_key(), None, serial)
    write_key(folder / LEDGER_KEY_FILE, key_pem(key) + certificate_pem(certificate))


def is_shared_key(certificate_file: Path) -> bool:
    """Whether it is the one that `ledger init` makes, which earlier releases gave to all coordinators."""
    with suppress(BadInput):
        return holder_of(read_certificate(certificate_file)) == SHARED_CLIENT
    return False


def serial_at(charter: Charter, node: str, place: int) -> int:
    return _serial(charter.seed + f"{node} {place}".encode())


def revoked_serials(charter: Charter, role: Role) -> frozenset[str]:
    """Returns them in hex. Up to 0.3.0, a coordinator's followed from its own key."""
    ended = (each for each in charter.ended_etcd_keys if parse_peer(each[0]).role == role)
    serials = [serial_at(charter, *each) for each in ended]
    if role == "coordinator":
        serials += map(_serial, charter.revoked_keys)
    return frozenset(f"{serial:x}" for serial in serials)


def _serial(source: bytes) -> int:
    return int.from_bytes(hashlib.sha256(source).digest()[:_SERIAL_BYTES])


def _issuer(authority: Authority, role: Role) -> Authority:
    return Authority.of(authority.key, f"{role}s")
