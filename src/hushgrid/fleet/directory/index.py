"""The index: one version of the whole directory, which names every other part by its hash."""

from typing import Annotated

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

from hushgrid.fleet.directory import parts
from hushgrid.fleet.directory.parts import FORMAT, MAX_CELLS, NO_HASH, AgentCount, Count, Hash, hash_of
from hushgrid.system.addresses import parse_address

_ANCESTOR_BYTES = 8
_LEAST_ANCESTORS = 64


class CellRow(msgspec.Struct, frozen=True, array_like=True, kw_only=True, gc=False):
    version: Count
    """Its roll's."""
    homes: AgentCount
    agents: AgentCount
    """Both count only the active ones."""
    pair: Count
    concentrator: Count | None
    standby: Count | None
    """Both are chosen by `placement`. None leaves the choice to the leader."""
    roll: Hash
    keys: Hash

    @property
    def concentrators(self) -> tuple[int, ...]:
        return tuple(each for each in (self.concentrator, self.standby) if each is not None)


class DirectoryIndex(msgspec.Struct, frozen=True, array_like=True, kw_only=True):
    """`sign_next` fills in the fields from `version` to `cells`."""

    format: int = FORMAT
    version: Count = 0
    charter: Hash = NO_HASH
    hosts: AgentCount = 0
    agents: AgentCount = 0
    """Each is one more than the highest number in any roll."""
    is_divided: bool = False
    cells: Annotated[tuple[CellRow, ...], msgspec.Meta(min_length=1, max_length=MAX_CELLS)] = ()
    signed_at: float = 0.0
    """In Unix seconds."""
    concentrators: tuple[str, ...] = ()
    """Addresses by number. A retired one's is empty."""
    brokers: tuple[tuple[str, ...], ...] = ()
    """Addresses by pair."""
    sites: tuple[tuple[str, str], ...] = ()
    """Pairs of a server's name, such as `auditor-1` or `broker-4`, and its site."""
    sample: tuple[tuple[Count, Count], ...] = ()
    """The items of `Fleet.sample`. An undivided fleet's is drawn from its roll instead."""
    keys_expire_at: tuple[float, ...] = ()
    """By coordinator: when its newest key's last certificate ends, in Unix seconds."""
    notes: bytes = b""
    """What a restored authority must learn of the servers and of itself. No node reads it."""
    revoked_tokens: tuple[bytes, ...] = ()
    """`sign_next` makes these pages from the charter's revocations."""
    ancestors: bytes = b""
    """`sign_next` puts here the start of the hash of each version before it, newest first."""

    def __post_init__(self) -> None:
        for address in filter(None, (*self.concentrators, *(each for pair in self.brokers for each in pair))):
            parse_address(address)
        if len(self.cells) > MAX_CELLS:
            raise ValueError(f"a fleet can have {MAX_CELLS} cells at most")
        if max((row.pair for row in self.cells), default=0) >= max(1, len(self.brokers)):
            raise ValueError("every cell needs a pair of brokers")

    @property
    def hashes(self) -> list[bytes]:
        """Returns those of all the parts that it names, each once."""
        return [
            *dict.fromkeys((self.charter, *(each for row in self.cells for each in (row.roll, row.keys))))
        ]

    @property
    def revoked_coordinators(self) -> list[int]:
        """Returns those whose newest key has no certificate left."""
        return [number for number, end in enumerate(self.keys_expire_at) if not end]

    def descends_from(self, signed: bytes, version: int) -> bool | None:
        """Returns whether it was made from that index. It is None if its `ancestors` lack that version."""
        start = _ANCESTOR_BYTES * (self.version - 1 - version)
        if start not in range(len(self.ancestors)):
            return None
        return self.ancestors.startswith(hash_of(signed)[:_ANCESTOR_BYTES], start)


def ancestors_after(signed: bytes, index: DirectoryIndex, unconfirmed: int) -> bytes:
    """Returns those of the version that follows this index.

    They reach back past the `unconfirmed` versions, which no node is known to hold. An old copy of the
    authority can have forked only within those, so a node notices however many that copy signs.
    """
    kept = _LEAST_ANCESTORS + unconfirmed
    return (hash_of(signed)[:_ANCESTOR_BYTES] + index.ancestors)[: _ANCESTOR_BYTES * kept]


def sign_index(index: DirectoryIndex, authority: Ed25519PrivateKey) -> bytes:
    return parts.sign(b"index", index, authority)


def open_index(signed: bytes, authority: Ed25519PublicKey) -> DirectoryIndex:
    return parts.decode(parts.verified(b"index", signed, authority), DirectoryIndex)


def unchecked_index(signed: bytes) -> DirectoryIndex:
    """Reads one whose signature was checked before, or does not matter."""
    return parts.decode(signed[parts.SIGNATURE_BYTES :], DirectoryIndex)
