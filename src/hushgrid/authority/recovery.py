"""Brings a register that was restored from a backup up to date, from the directories that nodes hold."""

import dataclasses
import time
from collections import defaultdict
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import NamedTuple, get_args

import msgspec
import numpy as np
from cryptography import x509

from hushgrid.authority.certificates import Certificates, Issued
from hushgrid.authority.deployment import Deployment
from hushgrid.authority.publishing import SERIAL_TYPE
from hushgrid.authority.register import Register
from hushgrid.fleet.authority import counter_of
from hushgrid.fleet.chain_listing import age_of
from hushgrid.fleet.directory import BadDirectory, Directory, RecordKey
from hushgrid.fleet.directory.bundle import is_bundle
from hushgrid.fleet.directory.files import read_directory
from hushgrid.fleet.directory.flat import FlatDirectory, OtherKey, decode_directory, open_flat
from hushgrid.fleet.exchange import NO_KEY
from hushgrid.fleet.identity import CERTIFICATE_FILE, read_issued
from hushgrid.fleet.names import Peer, Role, parse_peer, peer_name, peer_names
from hushgrid.system.errors import BadInput
from hushgrid.transport.membership import KEPT_FILE


class Recovered(NamedTuple):
    version: int
    """The highest that a node held."""
    unlisted: list[Peer]
    """The nodes that had a certificate for a key that no directory lists. It is now revoked."""
    has_new_auditor_key: bool
    cut_off: list[Peer]
    """The nodes that are left with no standing certificate."""


def recover(
    deployment: Deployment, directories: Sequence[Path], certificates: Sequence[Path], drop_unknown: bool
) -> Recovered:
    """Uses these files, besides the nodes that answer and the certificates in the nodes' folders."""
    register = deployment.register
    held = [
        *map(_flat, deployment.ask_nodes().values()),
        *(_read_directory(register, path) for path in directories),
    ]
    if all(directory.fleet.part for directory in held):
        lacking = "a host holds only its own cell's directory" if held else "no node answered"
        raise BadInput(f"{lacking}; copy a coordinator's {KEPT_FILE} here, and give it as --directory")
    newest = _newest_whole(held)
    last_interval = deployment.last_closed_interval(newest.chain)
    paths = [*deployment.folders.handed_out(), *certificates]
    found = [read_issued(path, register.authority.certificate) for path in paths]
    unlisted = _catch_up(register, held, found, last_interval)
    unknown = [*_without_certificate(register), *_renewed_unseen(register, newest)]
    if unknown and not drop_unknown:
        raise BadInput(
            f"nothing was signed. These nodes were certified after the backup, and could never be revoked: "
            f"{peer_names(sorted(set(unknown)))}. Copy the {CERTIFICATE_FILE} of each here, and give them as "
            "--certificate. For one that can't be had, add --drop-unknown"
        )
    _drop_unknown_keys(register, last_interval)
    if has_new_auditor_key := register.directory.auditor_salt != newest.auditor_salt:
        deployment.touch(*deployment.nodes("auditor"))
    version = max(directory.fleet.version for directory in held)
    return Recovered(version, unlisted, has_new_auditor_key, _without_standing_certificate(register))


def _read_directory(register: Register, path: Path) -> FlatDirectory:
    try:
        signed, authority = path.read_bytes(), register.authority.key.public_key()
        return _flat(read_directory(path, authority)) if is_bundle(signed) else open_flat(signed, authority)
    except (OSError, BadDirectory) as error:
        raise BadInput(f"{path}: can't use it as a directory: {error}") from error


def _flat(held: Directory) -> FlatDirectory:
    if held.index:
        return decode_directory(held.index.notes)
    return FlatDirectory(
        held.fleet,
        ("",) * held.fleet.hosts,
        held.coordinators,
        held.record_keys,
        held.revoked,
        held.auditor,
        chain=held.chain,
        revoked_before=held.revoked_before,
    )


def _catch_up(
    register: Register, held: Sequence[FlatDirectory], found: Iterable[x509.Certificate], last_interval: int
) -> list[Peer]:
    """Go on from the newest directory that nodes hold, and learn of certificates issued since a backup.

    No revocation is undone, whichever directory has it. Any other change that the nodes lack is dropped,
    so certificates for keys that their directory does not list as current are revoked. Returns whose.

    At least one must be whole. One cell's gives only its revocations, and a version to stay above. Every
    cell is signed anew, since its hosts may hold a later version than the whole directory knows of.
    """
    every = [*held, register.directory]
    register.directory = _newest_whole(held)
    register.change_fleet(version=max(directory.fleet.version for directory in every))
    revoked = {serial for directory in every for serial in directory.revoked}
    unlisted: list[Issued | OtherKey] = [one for one in register.issued if not _is_listed(register, one)]
    unlisted += [key for key in register.directory.other_keys if parse_peer(key.node).role == "host"]
    unlisted = [one for one in unlisted if one.serial not in revoked]
    revoked |= {issued.serial for issued in unlisted}
    register.issued = Certificates(one for one in register.issued if _is_enrolled(register, one.node))
    register.directory = dataclasses.replace(register.directory, revoked=frozenset(revoked), signed_cells=())
    for directory in every:
        register.revoke_before(directory.revoked_before)
    _learn(register, sorted(found, key=lambda each: (counter_of(each), each.not_valid_before_utc)))
    before = register.directory.revoked_before
    revoked |= {one.serial for one in register.issued if 0 < one.signed_at < before.get(one.node, 0)}
    register.directory = dataclasses.replace(register.directory, revoked=frozenset(revoked))
    for directory in every:
        register.directory = register.directory.with_key_ends_of(directory)
    in_use = {
        key.public for own in register.directory.record_keys for key in own if key.last_interval is None
    }
    register.end_revoked_keys([one for one in register.issued if one.key in in_use], last_interval)
    if any(key.last_interval is not None for key in register.directory.auditor.record_keys[-1:]):
        register.add_auditor_key()
    return sorted({parse_peer(one.node) for one in unlisted})


def _without_certificate(register: Register) -> list[Peer]:
    """Nodes whose key is in use, but has no certificate here. `revoke` could not cut them off."""
    directory = register.directory
    known = {key for issued in register.issued for key in (issued.key, issued.exchange_key)} | {NO_KEY}
    hosts = [Peer("host", n) for n in range(directory.fleet.hosts) if directory.exchange_key(n) not in known]
    coordinators = [
        Peer("coordinator", number)
        for number, keys in enumerate(directory.record_keys)
        if any(key.last_interval is None and key.public not in known for key in keys)
    ]
    others = register.nodes("auditor") + register.nodes("concentrator")
    serials = directory.revoked | {issued.serial for issued in register.issued}
    renewed = {parse_peer(key.node) for key in directory.other_keys if key.serial not in serials}
    others = [peer for peer in others if peer in renewed or not register.certificates(peer)]
    return hosts + coordinators + others


def _renewed_unseen(register: Register, held: FlatDirectory) -> list[Peer]:
    """Nodes whose key `held` uses, though it has revoked all of the key's certificates that are here."""
    standing = {issued.key for issued in register.issued if issued.serial not in held.revoked}
    in_use = {key.public for own in held.record_keys for key in own if key.last_interval is None}
    in_use |= set(map(held.exchange_key, range(held.fleet.hosts))) - {NO_KEY}
    superseded = (issued for issued in register.issued if issued.key not in standing)
    return [parse_peer(one.node) for one in superseded if in_use & {one.key, one.exchange_key}]


def _without_standing_certificate(register: Register) -> list[Peer]:
    directory = register.directory
    standing = {issued.node for issued in register.issued if issued.serial not in directory.revoked}
    nodes = (peer for role in get_args(Role) for peer in register.nodes(role))
    return [peer for peer in nodes if peer_name(peer) not in standing]


def _drop_unknown_keys(register: Register, last_interval: int) -> None:
    """A host whose key has no standing certificate here can't seal, and such a coordinator can't sign.

    A serial number that only the directory knows is revoked, since no later command could name it.
    """
    serials = {key.serial for key in register.directory.other_keys}
    serials.update(np.frombuffer(register.directory.used_invitations, SERIAL_TYPE).tolist())
    serials.difference_update(issued.serial for issued in register.issued)
    register.directory = dataclasses.replace(register.directory, revoked=register.directory.revoked | serials)
    standing = [issued for issued in register.issued if issued.serial not in register.directory.revoked]
    known = {key for issued in standing for key in (issued.key, issued.exchange_key)}
    listed = map(register.directory.exchange_key, range(register.directory.fleet.hosts))
    exchange_keys = b"".join(key if key in known else NO_KEY for key in listed)
    record_keys = tuple(
        tuple(
            key if key.public in known or key.last_interval is not None else key.ending_by(last_interval)
            for key in own
        )
        for own in register.directory.record_keys
    )
    register.directory = dataclasses.replace(
        register.directory, exchange_keys=exchange_keys, record_keys=record_keys
    )


def _is_enrolled(register: Register, name: str) -> bool:
    return register.directory.address(parse_peer(name)) is not None


def _is_listed(register: Register, issued: Issued) -> bool:
    """Whether the directory has its key as that node's current one. It has none for a replica."""
    if not _is_enrolled(register, issued.node):
        return False
    match parse_peer(issued.node):
        case Peer("host", number):
            return issued.exchange_key in (b"", register.directory.exchange_key(number))
        case Peer("coordinator", number):
            return RecordKey(issued.key) in register.directory.record_keys[number]
    return True


def _learn(register: Register, found: Iterable[x509.Certificate]) -> None:
    """A certificate does not show its exchange key, so a host's is taken to be the listed one.

    Each goes before any of its node's that is newer.
    """
    known: defaultdict[str, list[Issued]] = defaultdict(list)
    for issued in register.issued:
        known[issued.node].append(issued)
    serials = {issued.serial for issued in register.issued}
    exchange_keys = {issued.key: issued.exchange_key for issued in reversed([*register.issued])}
    keyless = {peer for peer in _without_certificate(register) if peer.role == "host"}
    for new in map(Issued.of, found):
        if new.serial in serials or not _is_enrolled(register, new.node):
            continue
        peer = parse_peer(new.node)
        if new.key not in exchange_keys and peer in keyless and new.serial not in register.directory.revoked:
            keyless.remove(peer)
            exchange_keys[new.key] = register.directory.exchange_key(peer.number)
        serials.add(new.serial)
        exchange_key = exchange_keys.setdefault(new.key, b"")
        later = next((one for one in known[new.node] if _is_newer(one, new)), None)
        register.issued.add(msgspec.structs.replace(new, exchange_key=exchange_key), before=later)


def _newest_whole(held: Iterable[FlatDirectory]) -> FlatDirectory:
    wholes = (directory for directory in held if not directory.fleet.part)
    return max(wholes, key=lambda directory: (age_of(directory.chain), directory.fleet.version))


def _is_newer(one: Issued, other: Issued) -> bool:
    """Two with no counter have only their dates, and one that has not come is a fast clock's."""
    if one.counter != other.counter:
        return one.counter > other.counter
    return other.signed_at < one.signed_at <= time.time()
