"""Reads the directories of formats 1 to 8. Each is one signed array, to which the next only added fields.

A divided fleet's held a signed directory for each cell, which was all that its hosts got.
Format 7 had no date, and revoked certificates only by serial number.
Format 6 also had no other keys, no used invitations, and no place for the auditor's log.
Format 5 also listed no chain, and no date for a key. Format 4 also had no fee or envelopes. Format 3 also had
no cells, concentrators or brokers. Format 2 also had no auditor and no exchange keys. Format 1 also had no
ratings, no least share of homes, and no last interval for a key.
"""

from typing import Annotated, NamedTuple

import msgspec
import numpy as np
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from hushgrid.fleet.chain_listing import ChainListing
from hushgrid.fleet.directory.charter import NO_INTERVAL, AuditorListing, PublicKey, RecordKey
from hushgrid.fleet.directory.flat import CELL_HOSTS, FlatDirectory, OtherKey
from hushgrid.fleet.directory.parts import (
    MAX_AGENTS,
    MAX_LINKS,
    Count,
    as_bad_directory,
    unpack,
    unpack_floats,
    verified,
)
from hushgrid.fleet.fleet import Fleet, Part
from hushgrid.market.terms import HomeTerms


class _PackedTerms(NamedTuple):
    version: Count
    first_interval: Count
    fee: float
    envelopes: Annotated[int, msgspec.Meta(ge=0, le=MAX_AGENTS)]
    agent: bytes
    import_kw: bytes
    export_kw: bytes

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


def open_flat(signed: bytes, authority: Ed25519PublicKey) -> FlatDirectory:
    return _decode(verified(b"directory", signed, authority))


def _decode(data: bytes) -> FlatDirectory:
    with as_bad_directory():
        body = msgspec.msgpack.decode(data, type=_Body)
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
            chain=body.chain,
            auditor_salt=body.auditor_salt,
            keys_expire_at=body.keys_expire_at,
            other_keys=body.other_keys,
            used_invitations=body.used_invitations,
            signed_at=body.signed_at,
            revoked_before=dict(body.revoked_before),
        )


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
