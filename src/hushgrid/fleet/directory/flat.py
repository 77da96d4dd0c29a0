"""A whole directory as one value. Formats 1 to 8 are read into it, and the testbed describes a run with it.

No node holds one: `splitting` makes the parts.
"""

from dataclasses import dataclass, field
from typing import NamedTuple

from hushgrid.fleet.chain_listing import ChainListing
from hushgrid.fleet.directory.charter import AuditorListing, PublicKey, RecordKey
from hushgrid.fleet.directory.parts import FORMAT
from hushgrid.fleet.exchange import KEY_BYTES, NO_KEY
from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.names import Peer, Role

CELL_HOSTS = 2500


class OtherKey(NamedTuple):
    """A certified key that signs no record and makes no seal. It serves only that node's links."""

    node: str
    public: PublicKey
    serial: int
    """Of its oldest certificate that stands."""


@dataclass(frozen=True, eq=False)
class FlatDirectory:
    fleet: Fleet
    hosts: tuple[str, ...]
    coordinators: tuple[str, ...]
    """Addresses by number. That of a host that uses a broker may be empty."""
    record_keys: tuple[tuple[RecordKey, ...], ...]
    """By coordinator: every key that it has had, oldest first, so that old records still verify."""
    revoked: frozenset[int] = frozenset()
    """Serial numbers of certificates."""
    auditor: AuditorListing = field(default_factory=AuditorListing)
    exchange_keys: bytes = b""
    """The hosts', end to end by number. Hosts beyond its end have none. A cell's has only the start of each,
    by which a host knows its own."""
    format: int = FORMAT
    """The one that it was read in."""
    concentrators: tuple[str, ...] = ()
    """Addresses by number."""
    brokers: tuple[tuple[str, ...], ...] = ()
    """Addresses, by pair. A cell's directory has only its own pair."""
    cell_pairs: tuple[int, ...] = ()
    """By cell, if there are several."""
    cell_hosts: int = CELL_HOSTS
    """How many hosts a new cell gets."""
    revoked_hosts: dict[int, int] = field(default_factory=dict)
    """By serial number: the host whose certificate it was, if any. Other cells need not know of it."""
    chain: ChainListing | None = None
    """None in a deployment from before format 6 until its authority lists it, and in the testbed's runs."""
    auditor_salt: bytes = b""
    """The auditor's newest key is derived with it. It is drawn by lot, so no key is ever issued twice."""
    keys_expire_at: tuple[float, ...] = ()
    """By coordinator: when its newest key's last certificate ends, in Unix seconds. A cell's has none."""
    other_keys: tuple[OtherKey, ...] = ()
    """Of replicas and concentrators, and hosts' next keys. For a restored authority, so a cell's has none."""
    used_invitations: bytes = b""
    """Their numbers, end to end. Likewise."""
    signed_at: float = 0.0
    """When this version was made, in Unix seconds. A cell's does not say."""
    revoked_before: dict[str, int] = field(default_factory=dict)
    """By node, in Unix seconds: its certificates from before then are revoked, whatever their serial numbers.
    A restored authority may have forgotten some."""
    sites: tuple[tuple[str, str], ...] = ()
    """As in the index."""
    superseded_keys: tuple[PublicKey, ...] = ()
    """As in the charter."""

    def __post_init__(self) -> None:
        if len(self.hosts) != self.fleet.hosts or len(self.cell_pairs) != len(self.fleet.cell_versions):
            raise ValueError("every host needs one address, and every cell a pair of brokers")

    def addresses(self, role: Role) -> tuple[str, ...]:
        operators = {"coordinator": self.coordinators, "concentrator": self.concentrators}
        return {"host": self.hosts, "auditor": self.auditor.replicas, **operators}[role]

    def address(self, peer: Peer) -> str | None:
        """None for a node that is not enrolled, or a host of another cell."""
        addresses, number = self.addresses(peer.role), peer.number
        if peer.role == "host" and self.fleet.part:
            number = self.fleet.own_host.get(number, -1)
        return addresses[number] if 0 <= number < len(addresses) else None

    def exchange_key(self, host: int) -> bytes:
        return self.exchange_keys[KEY_BYTES * host : KEY_BYTES * (host + 1)] or NO_KEY

    def brokers_of(self, cell: int) -> tuple[str, ...]:
        return self.brokers[self.cell_pairs[cell] if self.cell_pairs else 0] if self.brokers else ()
