"""The charter: the market's rules, the chain, and the keys that sign records. Every node holds it."""

import math
from typing import Annotated, NamedTuple, Self

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

from hushgrid.fleet.chain_listing import ChainListing
from hushgrid.fleet.directory import parts
from hushgrid.fleet.directory.parts import FORMAT, MAX_CELLS, Count
from hushgrid.fleet.directory.revoked_tokens import RevokedHosts
from hushgrid.fleet.exchange import KEY_BYTES, NO_KEY, ExchangeKey
from hushgrid.fleet.fleet import LoweredShare
from hushgrid.market.events import Programme
from hushgrid.market.units import MAX_PRICE
from hushgrid.system.addresses import parse_address
from hushgrid.system.calendar import Calendar

NO_INTERVAL = -1
"""The last interval of a key that may sign none."""
END_OF_TIME = 1 << 63
"""It never comes. Only a coordinator's newest key may sign it, until it is revoked or expires."""
PublicKey = Annotated[bytes, msgspec.Meta(min_length=KEY_BYTES, max_length=KEY_BYTES)]


class RecordKey(NamedTuple):
    """A coordinator's or the auditor's public key, and the intervals whose records it may sign."""

    public: PublicKey
    last_interval: int | None = None
    """None until it is revoked. A current key may sign any interval: leaders sign old records again."""

    def covers(self, interval: int) -> bool:
        return self.last_interval is None or interval <= self.last_interval

    def ending_by(self, last_interval: int) -> Self:
        """A key's range can shrink, but never grows again."""
        return self._replace(last_interval=last_interval) if self.covers(last_interval) else self


class AuditorListing(NamedTuple):
    """Its replicas share these keys. Each also has a certificate of its own, for its links."""

    replicas: tuple[str, ...] = ()
    """Addresses by number."""
    record_keys: tuple[RecordKey, ...] = ()
    """Every key that it has had for countersigning, oldest first."""
    exchange_key: PublicKey = NO_KEY
    """That of its newest key."""

    @property
    def revoked_keys(self) -> int:
        """How many. They are the oldest."""
        return sum(key.last_interval is not None for key in self.record_keys)

    def with_key(self, key: Ed25519PrivateKey) -> Self:
        record_key = RecordKey(key.public_key().public_bytes_raw())
        return self._replace(
            record_keys=(*self.record_keys, record_key), exchange_key=ExchangeKey(key).public
        )


class Fee(msgspec.Struct, frozen=True, array_like=True):
    """One set of `HomeTerms`, but for the envelopes, which are in the rolls."""

    version: Count
    first_interval: Count
    per_mwh: float


class Updates(msgspec.Struct, frozen=True, array_like=True):
    """Where boxes find the board's releases."""

    url: str
    first_root: str
    """The SHA-256, in hex, of the first list of the keys that sign releases."""
    least_plan: int = 0
    """No box follows a plan with a lower number."""


class Charter(msgspec.Struct, frozen=True, array_like=True, kw_only=True):
    """`sign_next` fills in `version`, `concentrators` and `roll_versions`."""

    format: int = FORMAT
    version: Count = 0
    """Of the directory in which it last changed."""
    chain: ChainListing | None = None
    """None in the testbed's runs."""
    seed: bytes
    price_floor: float
    price_cap: float
    min_homes: Count
    min_share: float = 0.0
    lowered_share: LoweredShare | None = None
    fees: tuple[Fee, ...] = ()
    """As `Fleet.terms`, oldest first."""
    coordinators: tuple[str, ...] = ()
    """Addresses by number."""
    record_keys: tuple[tuple[RecordKey, ...], ...] = ()
    """By coordinator: every key that it has had, oldest first, so that old records still verify."""
    auditor: AuditorListing = AuditorListing()
    protocols: tuple[Count, ...] = (10,)
    """The format has it, and nothing reads it. Each roll names the protocol of its own cell."""
    revoked: tuple[int, ...] = ()
    """Serial numbers of certificates, ascending, but for those of hosts that are in a roll."""
    revoked_before: tuple[tuple[str, int], ...] = ()
    """Likewise by node, in Unix seconds: its certificates from before then are revoked, whatever their
    serial numbers. A restored authority may have forgotten some."""
    concentrators: Count = 0
    """Zero if none is in service. Otherwise their number, rounded up to a power of two."""
    roll_versions: Annotated[tuple[Count, ...], msgspec.Meta(max_length=MAX_CELLS)] = ()
    """By cell: the oldest roll that may be used with it. See `Roll.charter_version`."""
    programme: Programme | None = None
    """Without one, no peak event can be called."""
    updates: Updates | None = None
    currency: Annotated[str, msgspec.Meta(pattern=r"\A([A-Z]{3})?\Z")] = ""
    """ISO 4217. It only labels the prices that members are shown."""
    zone: str = ""
    """The cooperative's time zone, such as Europe/Berlin. It is empty if the board has signed none."""
    superseded_keys: tuple[PublicKey, ...] = ()
    """The coordinators' ended keys that were merely replaced, ascending. Their posts stand."""
    is_island: bool = False
    """The board has said that there is no grid connection, though an early `init` configured one."""
    ended_etcd_keys: tuple[tuple[str, Count], ...] = ()
    """Each is a coordinator's or a replica's name, and a place among its keys. See `ledger_access`."""
    homes_with: tuple[tuple[str, Count], ...] = ()
    """As `Fleet.homes_with`. An auditor that does not know of it goes by the homes' own word."""
    revoked_hosts: tuple[RevokedHosts, ...] = ()
    """Each recovery adds one, since it can't tell how many joins were forgotten."""

    def __post_init__(self) -> None:
        floor, cap = self.price_floor, self.price_cap
        if not (math.isfinite(floor) and math.isfinite(cap) and -MAX_PRICE <= floor < cap <= MAX_PRICE):
            raise ValueError(f"the price floor must be below the cap, and both within ±{MAX_PRICE:g}")
        for share in (self.min_share, self.lowered_share.share if self.lowered_share else 0):
            if not 0 <= share <= 1:
                raise ValueError(f"the least share of homes must be from 0 to 1, not {share:g}")
        for fee in self.fees:
            if not 0 <= fee.per_mwh <= MAX_PRICE:
                raise ValueError(f"the fee must be from 0 to {MAX_PRICE:g}, not {fee.per_mwh:g}")
        if len(self.record_keys) != len(self.coordinators):
            raise ValueError("every coordinator needs one address")
        for address in filter(None, self.coordinators + self.auditor.replicas):
            parse_address(address)

    @property
    def calendar(self) -> Calendar:
        return Calendar(self.zone or "UTC")

    @property
    def chain_number(self) -> int:
        return self.chain.number if self.chain else 0

    @property
    def label(self) -> bytes:
        """See `ChainListing.label`."""
        return self.chain.label if self.chain else b""

    @property
    def revoked_keys(self) -> frozenset[bytes]:
        """Returns those of coordinators."""
        return frozenset(
            key.public for own in self.record_keys for key in own if key.last_interval is not None
        )

    @property
    def stolen_keys(self) -> frozenset[bytes]:
        """Returns those of the revoked keys whose posts are void."""
        return self.revoked_keys.difference(self.superseded_keys)

    def with_key_ends_of(self, other: "Charter") -> Self:
        """Returns a charter in which no key signs later than it may in `other`, if that is of this chain."""
        if other.format == 1 or other.chain_number != self.chain_number:  # format 1 gave no ends
            return self
        listed = *other.record_keys, other.auditor.record_keys
        ends = {key.public: key.last_interval for own in listed for key in own}

        def ended(key: RecordKey) -> RecordKey:
            return key if (end := ends.get(key.public)) is None else key.ending_by(end)

        record_keys = tuple(tuple(map(ended, own)) for own in self.record_keys)
        auditor = self.auditor._replace(record_keys=tuple(map(ended, self.auditor.record_keys)))
        stolen = self.stolen_keys | other.stolen_keys
        superseded = tuple(sorted({*self.superseded_keys, *other.superseded_keys} - stolen))
        return msgspec.structs.replace(
            self, record_keys=record_keys, auditor=auditor, superseded_keys=superseded
        )


def sign_charter(charter: Charter, authority: Ed25519PrivateKey) -> bytes:
    return parts.sign(b"charter", charter, authority)


def open_charter(signed: bytes, authority: Ed25519PublicKey) -> Charter:
    return parts.decode(parts.verified(b"charter", signed, authority), Charter)
