"""Signs the next version of the directory. The work goes by the cells that changed, and not by the homes.

All versions come from one counter, which is the index's. A part that is as it was keeps its version and its
bytes, so nobody fetches it again.
"""

import dataclasses
from collections.abc import Iterable
from typing import NamedTuple

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from hushgrid.fleet.directory.bundle import Bundle, Find
from hushgrid.fleet.directory.charter import Charter, open_charter, sign_charter
from hushgrid.fleet.directory.index import CellRow, DirectoryIndex, ancestors_after, open_index, sign_index
from hushgrid.fleet.directory.parts import hash_of
from hushgrid.fleet.directory.placement import placed
from hushgrid.fleet.directory.revoked_tokens import OF_THE_CHARTER, sign_pages
from hushgrid.fleet.directory.roll import (
    Envelopes,
    Keys,
    Roll,
    decode_keys,
    encode_keys,
    open_roll,
    sign_roll,
)
from hushgrid.fleet.exchange import KEY_BYTES
from hushgrid.fleet.names import Peer, peer_name


class CellDraft(NamedTuple):
    roll: Roll
    keys: Keys
    pair: int = 0


class Draft(NamedTuple):
    charter: Charter
    head: DirectoryIndex
    """The index, with only the fields that `sign_next` does not fill in."""
    cells: Iterable[CellDraft]
    """Those that may have changed, and new ones in order. It is read once."""


def sign_next(
    key: Ed25519PrivateKey,
    draft: Draft,
    version: int,
    last_index: bytes = b"",
    find: Find = lambda _: None,
    unconfirmed: int = 0,
) -> Bundle:
    """Returns the signed index, with the parts that the last one did not name.

    A part of the last index that `find` does not give counts as changed. Raises `ValueError` for a bad draft.
    No node is known to hold the last `unconfirmed` versions.
    """
    public = key.public_key()
    last = open_index(last_index, public) if last_index else DirectoryIndex()
    listed = draft.head.concentrators
    concentrators = 1 << (len(listed) - 1).bit_length() if any(listed) else 0
    charter = replace(draft.charter, version=version, concentrators=concentrators)
    signed_charter = None
    if found := find(last.charter):
        before = open_charter(found, public)
        if replace(charter, version=before.version, roll_versions=before.roll_versions) == before:
            charter, signed_charter = before, found
    rows = dict(enumerate(last.cells))
    made: dict[bytes, bytes] = {}
    hosts, agents, is_divided = last.hosts, last.agents, last.is_divided
    for cell in draft.cells:
        roll = dataclasses.replace(
            cell.roll, key_starts=cell.keys.starts, version=version, charter_version=charter.version
        )
        _check(roll, cell.keys)
        # An undivided fleet has only one version, so its roll changes whenever the index does.
        found = find(rows[roll.cell].roll) if roll.cell is not None and roll.cell in rows else None
        roll, signed_roll = _signed_roll(roll, found, charter, key)
        last_keys = find(rows[roll.number].keys) if roll.number in rows else None
        last_pages = decode_keys(last_keys).revoked_tokens if last_keys else ()
        dates = [(peer_name(Peer("host", host)), at) for host, at in roll.revoked_before]
        pages = sign_pages(
            key, roll.number, [serial for _, serial in roll.revoked], version, last_pages, dates
        )
        keys = encode_keys(replace(cell.keys, revoked_tokens=pages))
        rows[roll.number] = row = row_of(cell._replace(roll=roll), hash_of(signed_roll), hash_of(keys))
        made |= {row.roll: signed_roll, row.keys: keys}
        hosts = max(hosts, int(roll.hosts.max(initial=-1)) + 1)
        agents = max(agents, int(roll.agents.max(initial=-1)) + 1)
        if roll.number == 0:
            is_divided = roll.cell is not None
    if sorted(rows) != [*range(len(rows) if is_divided else 1)]:
        raise ValueError("cells must be numbered from 0 with no gaps, and an undivided fleet has one")
    if not is_divided and rows[0].version != version:
        raise ValueError("every draft of an undivided fleet needs its roll")
    cells = tuple(rows[number] for number in sorted(rows))
    if signed_charter is None:
        signed_charter = sign_charter(
            replace(charter, roll_versions=tuple(row.version for row in cells)), key
        )
    follows_the_last = bool(last_index) and version == last.version + 1
    index = replace(
        draft.head,
        version=version,
        charter=hash_of(signed_charter),
        hosts=hosts,
        agents=agents,
        is_divided=is_divided,
        cells=cells,
        revoked_tokens=sign_pages(
            key,
            OF_THE_CHARTER,
            charter.revoked,
            version,
            last.revoked_tokens,
            charter.revoked_before,
            charter.revoked_hosts,
        ),
        ancestors=ancestors_after(last_index, last, unconfirmed) if follows_the_last else b"",
    )
    index = replace(index, cells=placed(index, last))
    made[index.charter] = signed_charter
    named = set(last.hashes)
    return Bundle(sign_index(index, key), tuple(part for name, part in made.items() if name not in named))


def row_of(cell: CellDraft, roll_hash: bytes, keys_hash: bytes) -> CellRow:
    return CellRow(
        version=cell.roll.version,
        homes=int((cell.roll.active & ~cell.roll.generator).sum()),
        agents=int(cell.roll.active.sum()),
        pair=cell.pair,
        concentrator=None,
        standby=None,
        roll=roll_hash,
        keys=keys_hash,
    )


def _check(roll: Roll, keys: Keys) -> None:
    if len(keys.exchange_keys) != KEY_BYTES * len(roll.hosts):
        raise ValueError("every host needs one exchange key")


def _signed_roll(
    roll: Roll, last: bytes | None, charter: Charter, key: Ed25519PrivateKey
) -> tuple[Roll, bytes]:
    """Returns the last one, if under this charter it says the same."""
    if last:
        before = open_roll(last, key.public_key())
        backdated = dataclasses.replace(
            roll, version=before.version, charter_version=before.charter_version, envelopes=before.envelopes
        )
        if _envelopes(roll, charter) == _envelopes(before, charter) and sign_roll(backdated, key) == last:
            return before, last
    return roll, sign_roll(roll, key)


def _envelopes(roll: Roll, charter: Charter) -> list[Envelopes]:
    return [replace(roll.envelopes_for(fee.version), version=0) for fee in charter.fees]
