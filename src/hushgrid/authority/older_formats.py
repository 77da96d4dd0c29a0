"""Brings the register of an earlier release up to the directory's present format."""

import dataclasses
from collections.abc import Iterable
from pathlib import Path

import msgspec
from cryptography import x509

from hushgrid.authority import publishing
from hushgrid.authority.certificates import Certificates, Issued
from hushgrid.authority.register import Register
from hushgrid.authority.storage import REGISTER_FILE
from hushgrid.fleet.authority import PublicKeys
from hushgrid.fleet.directory import NO_INTERVAL, RecordKey
from hushgrid.fleet.directory.flat import FORMAT
from hushgrid.fleet.exchange import NO_KEY
from hushgrid.fleet.identity import CERTIFICATE_FILE, KEY_FILE, read_issued, read_key
from hushgrid.fleet.names import Peer, peer_name
from hushgrid.system.errors import BadInput


def upgrade(register: Register, nodes: Path) -> None:
    """If the format had no exchange keys, only hosts whose keys are in a folder under `nodes` get one."""
    if register.directory.format == 1:
        issuer = register.authority.certificate
        _upgrade_format_1(
            register, (read_issued(path, issuer) for path in nodes.glob(f"*/{CERTIFICATE_FILE}"))
        )
    keys = (PublicKeys.of(read_key(path)) for path in nodes.glob(f"host-*/{KEY_FILE}"))
    known = {key.signing.public_bytes_raw(): key.exchange for key in keys}
    register.issued = Certificates(
        msgspec.structs.replace(issued, exchange_key=known.get(issued.key, issued.exchange_key))
        for issued in register.issued
    )
    directory = dataclasses.replace(register.directory, format=FORMAT)
    register.directory = publishing.with_exchange_keys(directory, register.issued)


def hosts_without_exchange_key(register: Register) -> list[Peer]:
    """Those that were enrolled before format 3, are not revoked, and have sent no request since."""
    directory = register.directory
    hosts = (Peer("host", n) for n in range(directory.fleet.hosts) if directory.exchange_key(n) == NO_KEY)
    standing = {issued.node for issued in register.issued if issued.serial not in directory.revoked}
    return [host for host in hosts if peer_name(host) in standing]


def _upgrade_format_1(register: Register, handed_out: Iterable[x509.Certificate]) -> None:
    """It had no checksum, and did not note when a key was revoked.

    So the register is checked against the certificates `handed_out`, and such a key may sign nothing.
    """
    for certificate in handed_out:
        if (issued := msgspec.structs.replace(Issued.of(certificate), signed_at=0)) not in register.issued:
            raise BadInput(f"{REGISTER_FILE} lacks {issued.node}'s certificate; restore it from a backup")
    keys = tuple(tuple(RecordKey(key.public) for key in own) for own in register.directory.record_keys)
    register.directory = dataclasses.replace(register.directory, record_keys=keys)
    register.end_revoked_keys(register.issued, NO_INTERVAL)
