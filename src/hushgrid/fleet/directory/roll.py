"""A roll lists one cell's members, and its hosts hold it. Only servers hold the cell's whole keys."""

from dataclasses import dataclass
from typing import Annotated, Self

import msgspec
import numpy as np
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

from hushgrid.fleet.directory import parts
from hushgrid.fleet.directory.charter import Charter
from hushgrid.fleet.directory.parts import (
    FORMAT,
    MAX_AGENTS,
    MAX_CELLS,
    MAX_LINKS,
    AgentCount,
    Count,
    pack,
    pack_floats,
    unpack,
    unpack_floats,
)
from hushgrid.fleet.exchange import KEY_BYTES
from hushgrid.fleet.fleet import NEW_PROTOCOLS, Fleet, Part, Protocols
from hushgrid.market.terms import NO_TERMS, HomeTerms
from hushgrid.market.units import Flags, Floats, Index
from hushgrid.system.addresses import parse_address

KEY_START_BYTES = 8


class Envelopes(msgspec.Struct, frozen=True, array_like=True):
    """A cell's envelopes. They go with the charter's fees from this version on, until the roll has others."""

    version: Count
    count: AgentCount
    agent: bytes
    import_kw: bytes
    export_kw: bytes

    @classmethod
    def of(cls, terms: HomeTerms) -> Self:
        if not (np.minimum(terms.import_kw, terms.export_kw) >= 0).all():
            raise ValueError("an envelope must be at least 0 kW")
        columns = pack(terms.agent), pack_floats(terms.import_kw), pack_floats(terms.export_kw)
        return cls(terms.version, len(terms.agent), *columns)

    def columns(self) -> tuple[Index, Floats, Floats]:
        import_kw, export_kw = (unpack_floats(each, self.count) for each in (self.import_kw, self.export_kw))
        return unpack(self.agent, self.count), import_kw, export_kw


NO_ENVELOPES = Envelopes.of(NO_TERMS)


@dataclass(frozen=True, eq=False, kw_only=True)
class Roll:
    """It keeps the agents that have left, and their hosts. `sign_next` fills in the last three fields."""

    cell: int | None
    """None if the fleet is not divided. Its hosts and its agents are then numbered from 0, with no gaps."""
    hosts: Index
    agents: Index
    """Both ascend, and are numbers in the whole fleet. The next six are by place in `agents`."""
    host: Index
    """A place in `hosts`."""
    generator: Flags
    active: Flags
    cohort: Index
    rating_kw: Floats | None
    substation: Index | None = None
    addresses: tuple[str, ...] = ()
    """By place in `hosts`. Empty if none has an address."""
    brokers: tuple[str, ...] = ()
    protocols: Protocols = NEW_PROTOCOLS
    envelopes: tuple[Envelopes, ...] = ()
    """Oldest first."""
    links: Index | None = None
    revoked: tuple[tuple[int, int], ...] = ()
    """Pairs of a host and a serial number, ascending."""
    revoked_before: tuple[tuple[int, int], ...] = ()
    """Pairs of a host and a time, ascending. See `Charter.revoked_before`."""
    key_starts: bytes = b""
    """The start of each host's exchange key, by which it knows its own."""
    version: int = 0
    """Of the directory in which it last changed."""
    charter_version: int = 0
    """The oldest charter that may be used with it. A charter names its oldest rolls too, so two that accept
    each other were once in force together, and the higher of their versions tells which two they are."""

    def __post_init__(self) -> None:
        by_agent = self.host, self.generator, self.active, self.cohort, self.rating_kw, self.substation
        if any(column is not None and len(column) != len(self.agents) for column in by_agent):
            raise ValueError("a roll needs one entry for each agent in every column")
        if self.addresses and len(self.addresses) != len(self.hosts):
            raise ValueError("every host needs one address")
        for address in filter(None, self.addresses + self.brokers):
            parse_address(address)
        for numbers in (self.hosts, self.agents):
            if numbers.size and not 0 <= numbers[0] <= numbers[-1] < MAX_AGENTS:
                raise ValueError(f"a fleet can have {MAX_AGENTS} agents at most")
            if (numbers[1:] <= numbers[:-1]).any():
                raise ValueError("a roll's hosts and agents must ascend")
            if self.cell is None and numbers.size and numbers[-1] >= len(numbers):
                raise ValueError("the numbers of an undivided fleet can have no gaps")
        if self.rating_kw is not None and not (self.rating_kw > 0).all():
            raise ValueError("a rating must be above 0 kW")
        for places in (self.host, self.links):
            if places is not None and places.size and not 0 <= places.min() <= places.max() < len(self.hosts):
                raise ValueError("an agent or a link is on a host that does not exist")
        if (np.diff(self.cohort, prepend=0) < 0).any():
            raise ValueError("cohorts must rise with the agent number")

    @property
    def number(self) -> int:
        return self.cell or 0

    def goes_with(self, charter: Charter) -> bool:
        oldest = charter.roll_versions[self.number] if self.number < len(charter.roll_versions) else 0
        return self.version >= oldest and charter.version >= self.charter_version

    def envelopes_for(self, fee_version: int) -> Envelopes:
        return next((each for each in reversed(self.envelopes) if each.version <= fee_version), NO_ENVELOPES)

    def fleet(self, charter: Charter, signed_hashes: bytes) -> Fleet:
        """Returns the cell's. Only a whole fleet has a least number of homes."""
        is_whole = self.cell is None
        return Fleet(
            version=max(self.version, charter.version),
            seed=charter.seed,
            price_floor=charter.price_floor,
            price_cap=charter.price_cap,
            min_homes=charter.min_homes if is_whole else 0,
            min_share=charter.min_share if is_whole else 0.0,
            lowered_share=charter.lowered_share if is_whole else None,
            homes_with=charter.homes_with if is_whole else (),
            programme=charter.programme,
            calendar=charter.calendar,
            hosts=len(self.hosts),
            host=self.host,
            generator=self.generator,
            active=self.active,
            cohort=self.cohort,
            links=self.links,
            rating_kw=self.rating_kw,
            substation=self.substation,
            part=None if is_whole else Part(self.number, self.hosts, self.agents),
            terms=tuple(
                HomeTerms(
                    fee.version, fee.first_interval, fee.per_mwh, *self.envelopes_for(fee.version).columns()
                )
                for fee in charter.fees
            ),
            protocols=self.protocols,
            signed_hashes=signed_hashes,
        )


class Keys(msgspec.Struct, frozen=True, array_like=True, kw_only=True):
    """They are not signed, since the index has their hash."""

    format: int = FORMAT
    exchange_keys: bytes
    """End to end, by place in the roll's hosts."""
    notes: bytes = b""
    """What a restored authority must learn of this cell, such as serial numbers. No node reads it."""
    revoked_tokens: tuple[bytes, ...] = ()
    """`sign_next` makes these pages from the roll's revocations."""

    def __post_init__(self) -> None:
        if len(self.exchange_keys) % KEY_BYTES:
            raise ValueError(f"an exchange key has {KEY_BYTES} bytes")

    @property
    def starts(self) -> bytes:
        return (
            np.frombuffer(self.exchange_keys, np.uint8).reshape(-1, KEY_BYTES)[:, :KEY_START_BYTES].tobytes()
        )


class _Body(msgspec.Struct, array_like=True, omit_defaults=True):
    format: int
    cell: Annotated[int, msgspec.Meta(ge=0, lt=MAX_CELLS)] | None
    version: Count
    charter_version: Count
    protocols: Protocols
    brokers: tuple[str, ...]
    host_count: AgentCount
    hosts: bytes
    addresses: tuple[str, ...]
    key_starts: bytes
    agent_count: AgentCount
    agents: bytes
    host: bytes
    generator: bytes
    active: bytes
    cohort: bytes
    rating_kw: bytes | None
    envelopes: tuple[Envelopes, ...]
    links: tuple[Annotated[int, msgspec.Meta(ge=0, le=MAX_LINKS)], bytes] | None
    revoked: tuple[tuple[Count, int], ...]
    revoked_before: tuple[tuple[Count, int], ...]
    substation: bytes | None = None


def sign_roll(roll: Roll, authority: Ed25519PrivateKey) -> bytes:
    body = _Body(
        format=FORMAT,
        cell=roll.cell,
        version=roll.version,
        charter_version=roll.charter_version,
        protocols=roll.protocols,
        brokers=roll.brokers,
        host_count=len(roll.hosts),
        hosts=pack(roll.hosts),
        addresses=roll.addresses if any(roll.addresses) else (),
        key_starts=roll.key_starts,
        agent_count=len(roll.agents),
        agents=pack(roll.agents),
        host=pack(roll.host),
        generator=pack(roll.generator),
        active=pack(roll.active),
        cohort=pack(roll.cohort),
        rating_kw=None if roll.rating_kw is None else pack_floats(roll.rating_kw),
        envelopes=roll.envelopes,
        links=None if roll.links is None else (len(roll.links), pack(roll.links)),
        revoked=roll.revoked,
        revoked_before=roll.revoked_before,
        substation=None if roll.substation is None else pack(roll.substation),
    )
    return parts.sign(b"roll", body, authority)


def open_roll(signed: bytes, authority: Ed25519PublicKey) -> Roll:
    body = parts.decode(parts.verified(b"roll", signed, authority), _Body)
    agents = body.agent_count
    with parts.as_bad_directory():
        return Roll(
            cell=body.cell,
            version=body.version,
            charter_version=body.charter_version,
            protocols=body.protocols,
            brokers=body.brokers,
            hosts=unpack(body.hosts, body.host_count),
            addresses=body.addresses,
            key_starts=body.key_starts,
            agents=unpack(body.agents, agents),
            host=unpack(body.host, agents),
            generator=unpack(body.generator, agents).astype(np.bool_),
            active=unpack(body.active, agents).astype(np.bool_),
            cohort=unpack(body.cohort, agents),
            rating_kw=None if body.rating_kw is None else unpack_floats(body.rating_kw, agents),
            envelopes=body.envelopes,
            links=unpack(body.links[1], 2 * body.links[0]).reshape(-1, 2) if body.links else None,
            revoked=body.revoked,
            revoked_before=body.revoked_before,
            substation=None if body.substation is None else unpack(body.substation, agents),
        )


def encode_keys(keys: Keys) -> bytes:
    return parts.encode(keys)


def decode_keys(encoded: bytes) -> Keys:
    """Call it only on bytes whose hash a genuine index lists."""
    return parts.decode(encoded, Keys)
