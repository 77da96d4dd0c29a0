"""The broker tokens that the directory revokes, as pages that a broker's guard can check by itself.

A server knows a token only by its user key, and only the authority can derive that from a serial number.
So the keys are listed beside each cell's keys, for its roll, and in the index, for the charter. The signer is
the NATS operator, which every server's config names already.
"""

from collections.abc import Iterable, Sequence
from typing import NamedTuple

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

from hushgrid.fleet.broker_keys import operator_key, user_key
from hushgrid.fleet.directory import parts
from hushgrid.fleet.directory.parts import FORMAT, Count
from hushgrid.fleet.names import Peer

OF_THE_CHARTER = -1
"""It stands in place of a cell's number."""
PAGE_TOKENS = 4096  # so that a page fits one message

_KIND = b"revoked tokens"


class Place(NamedTuple):
    cell: int
    page: int


class RevokedHosts(NamedTuple):
    """Revokes all that was signed `before` that Unix time, for the host `first` and for each higher one."""

    first: Count
    before: int


def date_for(peer: Peer, ranges: Iterable[RevokedHosts]) -> int:
    """Returns the time before which these revoke all of that node's certificates, or zero."""
    return max(
        (each.before for each in ranges if peer.role == "host" and peer.number >= each.first), default=0
    )


class Page(msgspec.Struct, frozen=True, array_like=True):
    format: int
    place: Place
    version: Count
    """It is that of the directory in which the page last changed."""
    serials_hash: bytes
    """It tells the authority whether it must derive the users again."""
    users: tuple[bytes, ...]
    revoked_before: tuple[tuple[str, int], ...] = ()
    """As in the charter. It ends the tokens that a restored authority has forgotten."""
    revoked_hosts: tuple[RevokedHosts, ...] = ()
    """So does this."""


def sign_pages(
    authority: Ed25519PrivateKey,
    cell: int,
    serials: Sequence[int],
    version: int,
    last: Sequence[bytes],
    revoked_before: Sequence[tuple[str, int]] = (),
    revoked_hosts: tuple[RevokedHosts, ...] = (),
) -> tuple[bytes, ...]:
    """Returns the pages that follow `last`. One that is no longer needed stays, empty, to replace itself."""
    pages = []
    entries = max(len(serials), len(revoked_before), len(revoked_hosts), PAGE_TOKENS * len(last))
    for number, at in enumerate(range(0, entries, PAGE_TOKENS)):
        own = serials[at : at + PAGE_TOKENS]
        serials_hash = parts.hash_of(b" ".join([b"%d" % serial for serial in own]))
        dates = tuple(revoked_before[at : at + PAGE_TOKENS]), revoked_hosts[at : at + PAGE_TOKENS]
        before = unchecked_page(last[number]) if number < len(last) else None
        if before and (before.serials_hash, before.revoked_before, before.revoked_hosts) == (
            serials_hash,
            *dates,
        ):
            pages.append(last[number])
            continue
        users = tuple(user_key(authority, serial) for serial in own)
        page = Page(FORMAT, Place(cell, number), version, serials_hash, users, *dates)
        pages.append(parts.sign(_KIND, page, operator_key(authority)))
    return tuple(pages)


def open_page(signed: bytes, operator: Ed25519PublicKey) -> Page:
    return parts.decode(parts.verified(_KIND, signed, operator), Page)


def unchecked_page(signed: bytes) -> Page:
    """Reads a page of a directory that has been checked."""
    return parts.decode(signed[parts.SIGNATURE_BYTES :], Page)
