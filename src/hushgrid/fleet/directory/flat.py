"""The directory: who is enrolled, where they listen, and whose keys no longer count.

The enrolment authority signs it, so it can travel by any path. A signed directory is the Ed25519 signature
followed by a MessagePack body, and nothing in the body is parsed before the signature has been checked.
Arrays by agent travel as compressed differences, since agents are mostly enrolled in runs.

A new format only ever adds fields at the end of the body, so every release can read which format it has.

The directory of a fleet of several cells holds a signed directory for each cell, which is all that its hosts
get. That changes only when something in it does, so an enrolment is news to one cell.
"""

import math
import zlib
from dataclasses import dataclass, field, replace
from typing import Annotated, NamedTuple, Self

import msgspec
import numpy as np
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

from hushgrid.fleet.chain_listing import ChainListing, age_of
from hushgrid.fleet.directory.charter import NO_INTERVAL, AuditorListing, PublicKey, RecordKey
from hushgrid.fleet.directory.parts import (
    MAX_AGENTS,
    MAX_LINKS,
    BadDirectory,
    Count,
    NewerDirectory,
    pack,
    pack_floats,
    unpack,
    unpack_floats,
)
from hushgrid.fleet.exchange import KEY_BYTES, NO_KEY
from hushgrid.fleet.fleet import Fleet, Part
from hushgrid.fleet.names import Credential, Peer, Role, peer_name
from hushgrid.market.terms import HomeTerms
from hushgrid.market.units import MAX_PRICE
from hushgrid.system.addresses import parse_address

FORMAT = 8
"""Format 7 had no date, and revoked certificates only by serial number.
Format 6 also had no other keys, no used invitations, and no place for the auditor's log.
Format 5 also listed no chain, and no date for a key. Format 4 also had no fee or envelopes. Format 3 also had
no cells, concentrators or brokers. Format 2 also had no auditor and no exchange keys. Format 1 also had no
ratings, no least share of homes, and no last interval for a key.
"""
CELL_HOSTS = 2500
_KEY_START_BYTES = 8
_SIGNATURE_BYTES = 64
_CONTEXT = b"hushgrid directory 1\0"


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
    """The one that it was read in. It is always written in the newest."""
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
    signed_cells: tuple[bytes, ...] = ()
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

    def __post_init__(self) -> None:
        _check_fleet(self.fleet)
        if len(self.hosts) != self.fleet.hosts or len(self.record_keys) != len(self.coordinators):
            raise ValueError("every host and every coordinator needs one address")
        if len(self.exchange_keys) % self._key_bytes:
            raise ValueError(f"an exchange key has {KEY_BYTES} bytes")
        if len(self.cell_pairs) != len(self.fleet.cell_versions):
            raise ValueError("every cell needs a pair of brokers")
        for address in filter(None, self.every_address):
            parse_address(address)

    @property
    def chain_number(self) -> int:
        return self.chain.number if self.chain else 0

    @property
    def label(self) -> bytes:
        """See `ChainListing.label`."""
        return self.chain.label if self.chain else b""

    @property
    def every_address(self) -> tuple[str, ...]:
        brokers = tuple(address for pair in self.brokers for address in pair)
        return self.hosts + self.coordinators + self.auditor.replicas + self.concentrators + brokers

    @property
    def revoked_keys(self) -> frozenset[bytes]:
        """Of coordinators."""
        return frozenset(
            key.public for own in self.record_keys for key in own if key.last_interval is not None
        )

    def has_revoked(self, credential: Credential) -> bool:
        before = self.revoked_before.get(peer_name(credential.peer), 0)
        return credential.serial in self.revoked or credential.signed_at < before

    def keys_in_use(self, coordinator: int, now: float) -> tuple[RecordKey, ...]:
        """Its newest, unless that has expired."""
        has_expired = coordinator < len(self.keys_expire_at) and now > self.keys_expire_at[coordinator]
        return () if has_expired else self.record_keys[coordinator][-1:]

    def addresses(self, role: Role) -> tuple[str, ...]:
        operators = {"coordinator": self.coordinators, "concentrator": self.concentrators}
        return {"host": self.hosts, "auditor": self.auditor.replicas, **operators}[role]

    def with_addresses(self, role: Role, addresses: tuple[str, ...]) -> Self:
        """There may be more than before. New nodes have no keys yet."""
        match role:
            case "host":
                cells = self.fleet.host_cell
                if cells is not None:  # until `cells.divide` has drawn theirs
                    cells = np.pad(cells, (0, len(addresses) - len(cells)))
                fleet = replace(self.fleet, hosts=len(addresses), host_cell=cells)
                return replace(self, hosts=addresses, fleet=fleet)
            case "concentrator":
                return replace(self, concentrators=addresses)
            case "coordinator":
                no_keys = ((),) * (len(addresses) - len(self.coordinators))
                return replace(self, coordinators=addresses, record_keys=self.record_keys + no_keys)
            case "auditor":
                return replace(self, auditor=self.auditor._replace(replicas=addresses))

    def address(self, peer: Peer) -> str | None:
        """None for a node that is not enrolled, or a host of another cell."""
        addresses, number = self.addresses(peer.role), peer.number
        if peer.role == "host" and self.fleet.part:
            number = self.fleet.own_host.get(number, -1)
        return addresses[number] if 0 <= number < len(addresses) else None

    def exchange_key(self, host: int) -> bytes:
        return self.exchange_keys[KEY_BYTES * host : KEY_BYTES * (host + 1)] or NO_KEY

    def lists_exchange_key(self, host: int, key: bytes) -> bool:
        size, place = self._key_bytes, self.fleet.own_host[host]
        return self.exchange_keys[size * place : size * (place + 1)] == key[:size]

    @property
    def _key_bytes(self) -> int:
        return _KEY_START_BYTES if self.fleet.part else KEY_BYTES

    def brokers_of(self, cell: int) -> tuple[str, ...]:
        return self.brokers[self.cell_pairs[cell] if self.cell_pairs else 0] if self.brokers else ()

    def of_cell(self, number: int) -> "FlatDirectory":
        """Of a fleet of several."""
        fleet = self.fleet.cell(number)
        elsewhere = {serial for serial, host in self.revoked_hosts.items() if host not in fleet.own_host}
        return replace(
            self,
            fleet=fleet,
            hosts=tuple(self.hosts[host] for host in fleet.host_numbers),
            revoked=self.revoked - elsewhere,
            exchange_keys=b"".join(self.exchange_key(host)[:_KEY_START_BYTES] for host in fleet.host_numbers),
            brokers=(self.brokers_of(number),) if self.brokers else (),
            cell_pairs=(),
            revoked_hosts={},
            signed_cells=(),
            keys_expire_at=(),
            other_keys=(),
            used_invitations=b"",
            signed_at=0.0,
            revoked_before={
                name: at
                for name, at in self.revoked_before.items()
                if not name.startswith("host-") or int(name.removeprefix("host-")) in fleet.own_host
            },
        )

    def conflict_with(self, held: "FlatDirectory") -> str | None:
        """Why this one can't follow the one that a node holds. Only an authority that forgot signs such."""
        version = self.fleet.version
        if version == held.fleet.version and encode_directory(self) != encode_directory(held):
            return f"two different directories have version {version}"
        if version > held.fleet.version and not self.fleet.part and not self._has_revocations_of(held):
            return f"version {version} of the directory lacks a revocation of version {held.fleet.version}"
        if version > held.fleet.version and age_of(self.chain) < age_of(held.chain):
            return f"version {version} of the directory goes back to an earlier chain or ledger"
        if version > held.fleet.version and self.with_key_ends_of(held) is not self:
            return f"version {version} of the directory revives a key that version {held.fleet.version} ended"
        return None

    def _has_revocations_of(self, held: "FlatDirectory") -> bool:
        dates = held.revoked_before.items()
        return self.revoked >= held.revoked and all(self.revoked_before.get(n, 0) >= at for n, at in dates)

    def with_key_ends_of(self, other: "FlatDirectory") -> Self:
        """No key signs later than it may there. Format 1 did not say, and another chain counts otherwise."""
        if other.format == 1 or other.chain_number != self.chain_number:
            return self
        listed = *other.record_keys, other.auditor.record_keys
        ends = {key.public: key.last_interval for own in listed for key in own}

        def ended(key: RecordKey) -> RecordKey:
            return key if (end := ends.get(key.public)) is None else key.ending_by(end)

        record_keys = tuple(tuple(map(ended, own)) for own in self.record_keys)
        auditor = self.auditor._replace(record_keys=tuple(map(ended, self.auditor.record_keys)))
        if (record_keys, auditor) == (self.record_keys, self.auditor):
            return self
        return replace(self, record_keys=record_keys, auditor=auditor)


class _PackedTerms(NamedTuple):
    version: Count
    first_interval: Count
    fee: float
    envelopes: Annotated[int, msgspec.Meta(ge=0, le=MAX_AGENTS)]
    agent: bytes
    import_kw: bytes
    export_kw: bytes

    @classmethod
    def of(cls, terms: HomeTerms) -> Self:
        columns = pack(terms.agent), pack_floats(terms.import_kw), pack_floats(terms.export_kw)
        return cls(terms.version, terms.first_interval, float(terms.fee), len(terms.agent), *columns)

    def unpacked(self) -> HomeTerms:
        limits_kw = (unpack_floats(column, self.envelopes) for column in (self.import_kw, self.export_kw))
        agent = unpack(self.agent, self.envelopes)
        return HomeTerms(self.version, self.first_interval, self.fee, agent, *limits_kw)


class _Body(msgspec.Struct, array_like=True):
    version: Count
    seed: bytes
    price_floor: float
    price_cap: float
    min_homes: Count
    agents: Annotated[int, msgspec.Meta(ge=0, le=MAX_AGENTS)]
    host: bytes
    generator: bytes
    active: bytes
    cohort: bytes
    link_count: Annotated[int, msgspec.Meta(ge=0, le=MAX_LINKS)] | None
    links: bytes
    hosts: tuple[str, ...]
    coordinators: tuple[str, ...]
    record_keys: tuple[tuple[PublicKey, ...], ...]
    revoked: list[int]
    format: int = 1
    last_intervals: tuple[tuple[int | None, ...], ...] = ()
    min_share: float = 0.0
    rating_kw: bytes | None = None
    auditor: AuditorListing = AuditorListing()
    exchange_keys: bytes = b""
    concentrators: tuple[str, ...] = ()
    brokers: tuple[tuple[str, ...], ...] = ()
    cell_hosts: Count = CELL_HOSTS
    revoked_hosts: list[tuple[int, Count]] = []
    host_cell: bytes | None = None
    cell_versions: tuple[Count, ...] = ()
    cell_pairs: tuple[Count, ...] = ()
    signed_cells: tuple[bytes, ...] = ()
    part: tuple[Count, bytes, bytes] | None = None
    terms: tuple[_PackedTerms, ...] = ()
    chain: ChainListing | None = None
    auditor_salt: bytes = b""
    keys_expire_at: tuple[float, ...] = ()
    other_keys: tuple[OtherKey, ...] = ()
    used_invitations: bytes = b""
    signed_at: float = 0.0
    revoked_before: list[tuple[str, int]] = []


def sign_cells(directory: FlatDirectory, authority: Ed25519PrivateKey) -> FlatDirectory:
    """A cell that is as it was keeps its version. The others get the whole directory's."""
    versions, signed = list(directory.fleet.cell_versions), list(directory.signed_cells)
    signed += [b""] * (len(versions) - len(signed))
    for number in range(len(versions)):
        cell = directory.of_cell(number)
        if encode_directory(cell) != signed[number][_SIGNATURE_BYTES:]:
            versions[number] = directory.fleet.version
            fleet = replace(cell.fleet, version=versions[number])
            signed[number] = sign_directory(replace(cell, fleet=fleet), authority)
    fleet = replace(directory.fleet, cell_versions=tuple(versions))
    return replace(directory, fleet=fleet, signed_cells=tuple(signed))


def sign_directory(directory: FlatDirectory, authority: Ed25519PrivateKey) -> bytes:
    body = encode_directory(directory)
    return authority.sign(_CONTEXT + body) + body


def open_flat(signed: bytes, authority: Ed25519PublicKey) -> FlatDirectory:
    signature, body = signed[:_SIGNATURE_BYTES], signed[_SIGNATURE_BYTES:]
    try:
        authority.verify(signature, _CONTEXT + body)
    except InvalidSignature as error:
        raise BadDirectory("it is not signed by this deployment's authority") from error
    return decode_directory(body)


def encode_directory(directory: FlatDirectory) -> bytes:
    fleet = directory.fleet
    body = _Body(
        version=int(fleet.version),
        seed=fleet.seed,
        price_floor=float(fleet.price_floor),
        price_cap=float(fleet.price_cap),
        min_homes=int(fleet.min_homes),
        agents=fleet.agents,
        host=pack(fleet.host),
        generator=pack(fleet.generator),
        active=pack(fleet.active),
        cohort=pack(fleet.cohort),
        link_count=None if fleet.links is None else len(fleet.links),
        links=b"" if fleet.links is None else pack(fleet.links),
        hosts=directory.hosts,
        coordinators=directory.coordinators,
        record_keys=tuple(tuple(key.public for key in keys) for keys in directory.record_keys),
        revoked=sorted(directory.revoked),
        format=FORMAT,
        last_intervals=tuple(tuple(key.last_interval for key in keys) for keys in directory.record_keys),
        min_share=float(fleet.min_share),
        rating_kw=None if fleet.rating_kw is None else pack_floats(fleet.rating_kw),
        auditor=directory.auditor,
        exchange_keys=directory.exchange_keys,
        concentrators=directory.concentrators,
        brokers=directory.brokers,
        cell_hosts=directory.cell_hosts,
        revoked_hosts=sorted(directory.revoked_hosts.items()),
        host_cell=None if fleet.host_cell is None else pack(fleet.host_cell),
        cell_versions=fleet.cell_versions,
        cell_pairs=directory.cell_pairs,
        signed_cells=directory.signed_cells,
        part=(fleet.part.cell, pack(fleet.part.hosts), pack(fleet.part.agents)) if fleet.part else None,
        terms=tuple(map(_PackedTerms.of, fleet.terms)),
        chain=directory.chain,
        auditor_salt=directory.auditor_salt,
        keys_expire_at=directory.keys_expire_at,
        other_keys=directory.other_keys,
        used_invitations=directory.used_invitations,
        signed_at=directory.signed_at,
        revoked_before=sorted(directory.revoked_before.items()),
    )
    return msgspec.msgpack.encode(body)


def decode_directory(data: bytes) -> FlatDirectory:
    try:
        body = msgspec.msgpack.decode(data, type=_Body)
        if body.format > FORMAT:
            raise NewerDirectory(f"it is in format {body.format}, from a later release; upgrade hushgrid")
        fleet = Fleet(
            version=body.version,
            seed=body.seed,
            price_floor=body.price_floor,
            price_cap=body.price_cap,
            min_homes=body.min_homes,
            hosts=len(body.hosts),
            host=unpack(body.host, body.agents),
            generator=unpack(body.generator, body.agents).astype(np.bool_),
            active=unpack(body.active, body.agents).astype(np.bool_),
            cohort=unpack(body.cohort, body.agents),
            links=None if body.link_count is None else unpack(body.links, 2 * body.link_count).reshape(-1, 2),
            min_share=body.min_share,
            rating_kw=None if body.rating_kw is None else unpack_floats(body.rating_kw, body.agents),
            host_cell=None if body.host_cell is None else unpack(body.host_cell, len(body.hosts)),
            cell_versions=body.cell_versions,
            part=_part(body),
            terms=tuple(each.unpacked() for each in body.terms),
        )
        return FlatDirectory(
            fleet=fleet,
            hosts=body.hosts,
            coordinators=body.coordinators,
            record_keys=_record_keys(body),
            revoked=frozenset(body.revoked),
            auditor=body.auditor,
            exchange_keys=body.exchange_keys,
            format=body.format,
            concentrators=body.concentrators,
            brokers=body.brokers,
            cell_pairs=body.cell_pairs,
            cell_hosts=body.cell_hosts,
            revoked_hosts=dict(body.revoked_hosts),
            signed_cells=body.signed_cells,
            chain=body.chain,
            auditor_salt=body.auditor_salt,
            keys_expire_at=body.keys_expire_at,
            other_keys=body.other_keys,
            used_invitations=body.used_invitations,
            signed_at=body.signed_at,
            revoked_before=dict(body.revoked_before),
        )
    except (msgspec.DecodeError, ValueError, RecursionError, zlib.error) as error:
        raise BadDirectory(str(error)) from error


def _part(body: _Body) -> Part | None:
    if body.part is None:
        return None
    cell, hosts, agents = body.part
    return Part(cell, unpack(hosts, len(body.hosts)), unpack(agents, body.agents))


def _record_keys(body: _Body) -> tuple[tuple[RecordKey, ...], ...]:
    last_intervals = body.last_intervals
    if body.format == 1:  # it does not say whose certificates are revoked, so any replaced key may be
        replaced = NO_INTERVAL if body.revoked else None
        last_intervals = tuple((*(replaced for _ in keys[:-1]), None) for keys in body.record_keys)
    return tuple(
        tuple(RecordKey(*key) for key in zip(keys, lasts, strict=True))
        for keys, lasts in zip(body.record_keys, last_intervals, strict=True)
    )


def _check_fleet(fleet: Fleet) -> None:
    floor, cap = fleet.price_floor, fleet.price_cap
    if not (math.isfinite(floor) and math.isfinite(cap) and -MAX_PRICE <= floor < cap <= MAX_PRICE):
        raise ValueError(f"the price floor must be below the cap, and both within ±{MAX_PRICE:g}")
    if not 0 <= fleet.min_share <= 1:
        raise ValueError(f"the least share of homes must be from 0 to 1, not {fleet.min_share:g}")
    if fleet.rating_kw is not None and not (fleet.rating_kw > 0).all():
        raise ValueError("a rating must be above 0 kW")
    for terms in fleet.terms:
        if not 0 <= terms.fee <= MAX_PRICE:
            raise ValueError(f"the fee must be from 0 to {MAX_PRICE:g}, not {terms.fee:g}")
        if not (np.minimum(terms.import_kw, terms.export_kw) >= 0).all():
            raise ValueError("an envelope must be at least 0 kW")
    if fleet.agents > MAX_AGENTS:
        raise ValueError(f"a fleet can have {MAX_AGENTS} agents at most")
    for hosts in (fleet.host, fleet.links):
        if hosts is not None and hosts.size and not 0 <= hosts.min() <= hosts.max() < fleet.hosts:
            raise ValueError("an agent or a link is on a host that does not exist")
    if fleet.agents and (fleet.cohort[0] < 0 or (fleet.cohort[1:] < fleet.cohort[:-1]).any()):
        raise ValueError("cohorts must rise with the agent number")
