"""Reads the register of an earlier release, which was one JSON file with one flat directory in it."""

import dataclasses
import hashlib
from collections.abc import Iterable
from pathlib import Path

import msgspec
import numpy as np
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from hushgrid.authority.certificates import Issued
from hushgrid.authority.notes import SERIAL_TYPE, CellNotes, IndexNotes, OtherKey
from hushgrid.authority.register import Register
from hushgrid.authority.storage import Store, load_authority
from hushgrid.fleet.authority import Authority, PublicKeys
from hushgrid.fleet.directory import NO_INTERVAL, BadDirectory, Directory, RecordKey
from hushgrid.fleet.directory.drafts import CellDraft, Draft, sign_next
from hushgrid.fleet.directory.flat import FlatDirectory
from hushgrid.fleet.directory.held import open_bundle
from hushgrid.fleet.directory.older_formats import open_flat
from hushgrid.fleet.directory.splitting import draft_of
from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.identity import CERTIFICATE_FILE, KEY_FILE, read_issued, read_key
from hushgrid.fleet.invitations import is_an_invitations
from hushgrid.fleet.names import parse_peer
from hushgrid.market.units import MAX_AGENT_KW, among
from hushgrid.system.errors import BadInput

OLD_REGISTER_FILE = "register.json"
_WITHDRAWN_FILE = "withdrawn-invitations.txt"


class _Saved(msgspec.Struct):
    issued: list[Issued]
    directory: bytes
    sha256: str | None = None
    """Of `issued`. A register with a directory in format 1 has none."""


def read_register(folder: Path, nodes: Path) -> Register:
    """Returns it in the present format, as yet only in memory. `nodes` holds the nodes' folders."""
    authority = load_authority(folder)
    flat, issued = _load(folder / OLD_REGISTER_FILE, authority)
    if flat.format == 1:
        flat = _checked_format_1(flat, issued, nodes, authority)
    register = Register(authority, Store.new())
    register.go_on_from(directory_of(flat, authority.key, issued), flat.fleet.version)
    register.issued.add(each if each.exchange_key else _with_exchange_key(each, nodes) for each in issued)
    if flat.format == 1:
        register.end_revoked_keys(register.issued.of_servers(), NO_INTERVAL)
    register.list_keys([parse_peer(each.node) for each in issued if not each.exchange_key])
    register.servers.revoke(_withdrawn(folder / _WITHDRAWN_FILE) - {each.serial for each in issued}, {})
    return register


def directory_of(flat: FlatDirectory, key: Ed25519PrivateKey, issued: Iterable[Issued]) -> Directory:
    """Returns a whole flat directory in the present format, with the same version."""
    invitations = np.zeros(flat.fleet.hosts, SERIAL_TYPE)
    for each in issued:
        if is_an_invitations(each.serial) and (host := parse_peer(each.node).number) < len(invitations):
            invitations[host] = each.serial
    other_keys = [(parse_peer(each.node), OtherKey(*each)) for each in flat.other_keys]

    def with_notes(cell: CellDraft) -> CellDraft:
        hosts = cell.roll.hosts
        next_keys = tuple(each for peer, each in other_keys if peer.role == "host" and peer.number in hosts)
        notes = msgspec.msgpack.encode(CellNotes(invitations[hosts].tobytes(), next_keys))
        return cell._replace(keys=msgspec.structs.replace(cell.keys, notes=notes))

    charter, head, cells = draft_of(flat)
    sizes = tuple(len(flat.fleet.cell(cell).carrying) for cell in flat.fleet.cells)
    of_servers = tuple(each for peer, each in other_keys if peer.role != "host")
    notes = msgspec.msgpack.encode(IndexNotes(flat.cell_hosts, sizes, flat.auditor_salt, of_servers))
    draft = Draft(charter, msgspec.structs.replace(head, notes=notes), map(with_notes, cells))
    return open_bundle(sign_next(key, draft, flat.fleet.version), key.public_key())


def with_ratings_of(rated: Fleet, flat: FlatDirectory) -> FlatDirectory:
    """Fills in the ratings that a flat directory lacks. Raises `BadDirectory` if any is still missing."""
    fleet = flat.fleet
    rating_kw = fleet.rating_of(fleet.agent_numbers)
    unrated = fleet.agent_numbers[fleet.active & (rating_kw > MAX_AGENT_KW)]
    if not among(unrated, rated.agent_numbers[rated.active]).all():
        raise BadDirectory(
            "it has agents with no rating; recover with the release that signed it, and then migrate"
        )
    rating_kw[unrated] = rated.rating_of(unrated)
    return dataclasses.replace(flat, fleet=dataclasses.replace(fleet, rating_kw=rating_kw))


def _load(path: Path, authority: Authority) -> tuple[FlatDirectory, list[Issued]]:
    try:
        saved = msgspec.json.decode(path.read_bytes(), type=_Saved)
        flat = open_flat(saved.directory, authority.key.public_key())
        if (
            flat.format > 1
            and saved.sha256 != hashlib.sha256(msgspec.msgpack.encode(saved.issued)).hexdigest()
        ):
            raise ValueError("its list of certificates is damaged")
    except (OSError, ValueError, msgspec.DecodeError, BadDirectory) as error:
        raise BadInput(f"{path}: {error}; restore it from a backup") from error
    return flat, saved.issued


def _checked_format_1(
    flat: FlatDirectory, issued: list[Issued], nodes: Path, authority: Authority
) -> FlatDirectory:
    """It had no checksum, and did not note when a key was revoked.

    So it is checked against the certificates that were handed out, and its keys' ends are worked out anew.
    """
    for path in nodes.glob(f"*/{CERTIFICATE_FILE}"):
        handed_out = msgspec.structs.replace(Issued.of(read_issued(path, authority.certificate)), signed_at=0)
        if handed_out not in issued:
            raise BadInput(
                f"{OLD_REGISTER_FILE} lacks {handed_out.node}'s certificate; restore it from a backup"
            )
    keys = tuple(tuple(RecordKey(key.public) for key in own) for own in flat.record_keys)
    return dataclasses.replace(flat, record_keys=keys)


def _with_exchange_key(issued: Issued, nodes: Path) -> Issued:
    """Formats 1 and 2 had none. It can be worked out only if the node's key is still in its folder."""
    path = nodes / issued.node / KEY_FILE
    if path.exists() and (keys := PublicKeys.of(read_key(path))).signing.public_bytes_raw() == issued.key:
        return msgspec.structs.replace(issued, exchange_key=keys.exchange)
    return issued


def _withdrawn(path: Path) -> set[int]:
    try:
        return set(map(int, path.read_text().split())) if path.exists() else set()
    except ValueError as error:
        raise BadInput(f"{path}: it is damaged; restore it from a backup") from error
