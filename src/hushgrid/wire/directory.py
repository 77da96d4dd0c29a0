"""The directory: who is enrolled, where they listen, and whose keys no longer count.

The enrolment authority signs it, so it can travel by any path. A signed directory is the Ed25519 signature
followed by a MessagePack body, and nothing in the body is parsed before the signature has been checked.
Arrays by agent travel as compressed differences, since agents are mostly enrolled in runs.
"""

import math
import zlib
from dataclasses import dataclass
from typing import Annotated

import msgspec
import numpy as np
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

from hushgrid.consensus.fleet import Fleet
from hushgrid.market.units import MAX_PRICE, Flags, Index
from hushgrid.wire.messages import Count
from hushgrid.wire.names import parse_address
from hushgrid.wire.world import Peer

MAX_AGENTS = 1 << 25
_MAX_LINKS = 1 << 24
_SIGNATURE_BYTES = 64
_CONTEXT = b"hushgrid directory 1\0"


class BadDirectory(Exception):
    """Bytes that are not a directory signed by this deployment's authority."""


@dataclass(frozen=True, eq=False)
class Directory:
    fleet: Fleet
    hosts: tuple[str, ...]
    coordinators: tuple[str, ...]
    """Addresses by number."""
    record_keys: tuple[tuple[bytes, ...], ...]
    """By coordinator: every public key that it has had, so that old records still verify."""
    revoked: frozenset[int] = frozenset()
    """Serial numbers of certificates."""

    def __post_init__(self) -> None:
        _check_fleet(self.fleet)
        if len(self.hosts) != self.fleet.hosts or len(self.record_keys) != len(self.coordinators):
            raise ValueError("every host and every coordinator needs one address")
        for address in self.hosts + self.coordinators:
            parse_address(address)

    def address(self, peer: Peer) -> str | None:
        """None for a node that is not enrolled."""
        addresses = self.hosts if peer.role == "host" else self.coordinators
        return addresses[peer.number] if 0 <= peer.number < len(addresses) else None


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
    link_count: Annotated[int, msgspec.Meta(ge=0, le=_MAX_LINKS)] | None
    links: bytes
    hosts: tuple[str, ...]
    coordinators: tuple[str, ...]
    record_keys: tuple[tuple[Annotated[bytes, msgspec.Meta(min_length=32, max_length=32)], ...], ...]
    revoked: list[int]


def sign_directory(directory: Directory, authority: Ed25519PrivateKey) -> bytes:
    body = encode_directory(directory)
    return authority.sign(_CONTEXT + body) + body


def open_directory(signed: bytes, authority: Ed25519PublicKey) -> Directory:
    signature, body = signed[:_SIGNATURE_BYTES], signed[_SIGNATURE_BYTES:]
    try:
        authority.verify(signature, _CONTEXT + body)
    except InvalidSignature as error:
        raise BadDirectory("it is not signed by this deployment's authority") from error
    return decode_directory(body)


def encode_directory(directory: Directory) -> bytes:
    fleet = directory.fleet
    body = _Body(
        version=int(fleet.version),
        seed=fleet.seed,
        price_floor=float(fleet.price_floor),
        price_cap=float(fleet.price_cap),
        min_homes=int(fleet.min_homes),
        agents=fleet.agents,
        host=_pack(fleet.host),
        generator=_pack(fleet.generator),
        active=_pack(fleet.active),
        cohort=_pack(fleet.cohort),
        link_count=None if fleet.links is None else len(fleet.links),
        links=b"" if fleet.links is None else _pack(fleet.links),
        hosts=directory.hosts,
        coordinators=directory.coordinators,
        record_keys=directory.record_keys,
        revoked=sorted(directory.revoked),
    )
    return msgspec.msgpack.encode(body)


def decode_directory(data: bytes) -> Directory:
    try:
        body = msgspec.msgpack.decode(data, type=_Body)
        fleet = Fleet(
            version=body.version,
            seed=body.seed,
            price_floor=body.price_floor,
            price_cap=body.price_cap,
            min_homes=body.min_homes,
            hosts=len(body.hosts),
            host=_unpack(body.host, body.agents),
            generator=_unpack(body.generator, body.agents).astype(np.bool_),
            active=_unpack(body.active, body.agents).astype(np.bool_),
            cohort=_unpack(body.cohort, body.agents),
            links=None
            if body.link_count is None
            else _unpack(body.links, 2 * body.link_count).reshape(-1, 2),
        )
        return Directory(fleet, body.hosts, body.coordinators, body.record_keys, frozenset(body.revoked))
    except (msgspec.DecodeError, ValueError, RecursionError, zlib.error) as error:
        raise BadDirectory(str(error)) from error


def _pack(array: Index | Flags) -> bytes:
    steps = np.diff(array.astype(np.int32).ravel(), prepend=np.int32(0)).astype("<i4")
    return zlib.compress(steps.view(np.uint8).reshape(-1, 4).T.tobytes(), 4)  # like bytes side by side


def _unpack(data: bytes, size: int) -> Index:
    planes = np.frombuffer(zlib.decompressobj().decompress(data, 4 * size + 1), np.uint8).reshape(4, size)
    return np.cumsum(np.stack(list(planes), axis=1).view("<i4"), dtype=np.int32)


def _check_fleet(fleet: Fleet) -> None:
    floor, cap = fleet.price_floor, fleet.price_cap
    if not (math.isfinite(floor) and math.isfinite(cap) and -MAX_PRICE <= floor < cap <= MAX_PRICE):
        raise ValueError(f"the price floor must be below the cap, and both within ±{MAX_PRICE:g}")
    if fleet.agents > MAX_AGENTS:
        raise ValueError(f"a fleet can have {MAX_AGENTS} agents at most")
    for hosts in (fleet.host, fleet.links):
        if hosts is not None and hosts.size and not 0 <= hosts.min() <= hosts.max() < fleet.hosts:
            raise ValueError("an agent or a link is on a host that does not exist")
    if fleet.agents and (fleet.cohort[0] < 0 or (fleet.cohort[1:] < fleet.cohort[:-1]).any()):
        raise ValueError("cohorts must rise with the agent number")
