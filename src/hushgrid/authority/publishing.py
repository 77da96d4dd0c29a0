"""Makes the next version of the directory from the register, and signs it for each cell.

The directory lists one exchange key for a host: that of its oldest certificate that stands. So a new key
takes over only when the old is revoked, by which time the host has it. For the sake of `recovery`, it also
lists every other key that is certified, and every invitation that has been used.

Hosts get their cells as a version is made, by a lot that nobody can foresee.

A function whose name begins with `with_` returns the very same directory if it has nothing to change.
"""

import dataclasses
import secrets
import time

import numpy as np
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from hushgrid.authority.cells import divide
from hushgrid.authority.certificates import Certificates
from hushgrid.fleet.directory.flat import FlatDirectory, OtherKey, sign_cells
from hushgrid.fleet.exchange import NO_KEY
from hushgrid.fleet.invitations import is_an_invitations
from hushgrid.fleet.names import parse_peer

SERIAL_TYPE = ">u8"
"""The directory's used invitations are an array of this type."""


def next_version(
    directory: FlatDirectory, certificates: Certificates, key: Ed25519PrivateKey
) -> FlatDirectory:
    directory = with_other_keys(with_expiry(directory, certificates), certificates)
    directory = dataclasses.replace(
        directory,
        fleet=dataclasses.replace(directory.fleet, version=directory.fleet.version + 1),
        revoked_hosts=_revoked_hosts(directory, certificates),
        signed_at=time.time(),
    )
    return sign_cells(divide(directory, np.random.default_rng(secrets.randbits(256))), key)


def with_exchange_keys(directory: FlatDirectory, certificates: Certificates) -> FlatDirectory:
    standing: dict[int, bytes] = {}
    for issued in certificates:
        peer = parse_peer(issued.node)
        if peer.role == "host" and standing.get(peer.number, NO_KEY) == NO_KEY:
            usable = issued.exchange_key and issued.serial not in directory.revoked
            standing[peer.number] = issued.exchange_key if usable else NO_KEY
    hosts = range(directory.fleet.hosts)
    listed = b"".join(standing.get(host) or directory.exchange_key(host) for host in hosts)
    if listed == directory.exchange_keys:
        return directory
    return dataclasses.replace(directory, exchange_keys=listed)


def with_other_keys(directory: FlatDirectory, certificates: Certificates) -> FlatDirectory:
    """Lists what no other field would tell a restored authority. A renewal of a key changes nothing."""
    others: dict[bytes, OtherKey] = {}
    standing = [issued for issued in certificates if issued.serial not in directory.revoked]
    for issued in standing:
        role, number = parse_peer(issued.node)
        is_next = role == "host" and issued.exchange_key not in (b"", directory.exchange_key(number))
        if is_next or role in ("auditor", "concentrator"):
            others.setdefault(issued.key, OtherKey(issued.node, issued.key, issued.serial))
    keys = tuple(others.values())
    used = np.array([one.serial for one in standing if is_an_invitations(one.serial)], SERIAL_TYPE).tobytes()
    if (keys, used) == (directory.other_keys, directory.used_invitations):
        return directory
    return dataclasses.replace(directory, other_keys=keys, used_invitations=used)


def with_expiry(directory: FlatDirectory, certificates: Certificates) -> FlatDirectory:
    """Lists when each coordinator's newest key expires. One with no standing certificate has expired."""
    newest = [own[-1].public if own else None for own in directory.record_keys]
    ends = dict.fromkeys(newest, 0.0)
    for issued in certificates:
        if issued.key in ends and issued.serial not in directory.revoked:
            ends[issued.key] = max(ends[issued.key], issued.expires_at)
    listed = tuple(ends[key] for key in newest)
    if listed == directory.keys_expire_at:
        return directory
    return dataclasses.replace(directory, keys_expire_at=listed)


def _revoked_hosts(directory: FlatDirectory, certificates: Certificates) -> dict[int, int]:
    revoked = (issued for issued in certificates if issued.serial in directory.revoked)
    holders = {issued.serial: parse_peer(issued.node) for issued in revoked}
    hosts = {serial: peer.number for serial, peer in holders.items() if peer.role == "host"}
    return directory.revoked_hosts | hosts
