"""Splits a flat directory into a charter, an index and each cell's roll and keys."""

import dataclasses

import numpy as np
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from msgspec.structs import replace

from hushgrid.fleet.directory.charter import Charter, Fee
from hushgrid.fleet.directory.drafts import CellDraft, Draft, row_of, sign_next
from hushgrid.fleet.directory.flat import FlatDirectory
from hushgrid.fleet.directory.held import Cell, Directory, open_bundle, whole_fleet
from hushgrid.fleet.directory.index import DirectoryIndex
from hushgrid.fleet.directory.older_formats import open_flat
from hushgrid.fleet.directory.parts import NO_HASH, as_bad_directory
from hushgrid.fleet.directory.placement import first_brokers, first_in_front
from hushgrid.fleet.directory.roll import Envelopes, Keys, Roll, encode_keys
from hushgrid.fleet.names import Peer, parse_peer


def publish(flat: FlatDirectory, key: Ed25519PrivateKey, last: Directory | None = None) -> Directory:
    """Signs it under its fleet's version. Parts that are as they were in `last` keep their bytes."""
    before = (last.signed_index, last.parts.get) if last else ()
    draft = draft_of(flat)
    return open_bundle(sign_next(key, draft, flat.fleet.version, *before), key.public_key(), last)


def open_older(signed: bytes, authority: Ed25519PublicKey) -> Directory:
    """Opens a directory of formats 1 to 8. A node can run on it until it is sent a newer one."""
    flat = open_flat(signed, authority)
    fleet = flat.fleet
    with as_bad_directory():
        charter, head, drafts = draft_of(flat)
    charter = replace(charter, format=flat.format, concentrators=len(flat.concentrators))
    cells, rows = {}, []
    for draft in drafts:
        number = draft.roll.number
        key_starts = flat.exchange_keys if fleet.part else draft.keys.starts
        roll = dataclasses.replace(draft.roll, version=fleet.cell(number).version, key_starts=key_starts)
        cells[number] = Cell(roll, roll.fleet(charter, b""), encode_keys(draft.keys))
        rows.append(row_of(draft._replace(roll=roll), NO_HASH, NO_HASH))
    if fleet.part:
        return Directory(charter, None, cells, cells[fleet.part.cell].fleet)
    sizes = {"hosts": fleet.hosts, "agents": fleet.agents, "is_divided": bool(fleet.cell_versions)}
    index = replace(head, version=fleet.version, cells=tuple(rows), **sizes)
    return Directory(charter, index, cells, whole_fleet(charter, index, cells))


def draft_of(flat: FlatDirectory) -> Draft:
    """It leaves out what only the authority reads."""
    fleet = flat.fleet
    serials = [(host, serial) for serial, host in flat.revoked_hosts.items() if serial in flat.revoked]
    serials = sorted(each for each in serials if _is_in_a_roll(flat, Peer("host", each[0])))
    of_hosts = {name: at for name, at in flat.revoked_before.items() if _is_in_a_roll(flat, parse_peer(name))}
    dates = sorted((parse_peer(name).number, at) for name, at in of_hosts.items())
    charter = Charter(
        chain=flat.chain,
        seed=fleet.seed,
        price_floor=float(fleet.price_floor),
        price_cap=float(fleet.price_cap),
        min_homes=int(fleet.min_homes),
        min_share=float(fleet.min_share),
        lowered_share=fleet.lowered_share,
        homes_with=fleet.homes_with,
        programme=fleet.programme,
        fees=tuple(Fee(terms.version, terms.first_interval, float(terms.fee)) for terms in fleet.terms),
        coordinators=flat.coordinators,
        record_keys=flat.record_keys,
        superseded_keys=flat.superseded_keys,
        auditor=flat.auditor,
        revoked=tuple(sorted(flat.revoked.difference(serial for _, serial in serials))),
        revoked_before=tuple(sorted(flat.revoked_before.items() - of_hosts.items())),
    )
    head = DirectoryIndex(
        signed_at=flat.signed_at,
        concentrators=flat.concentrators,
        brokers=flat.brokers,
        sites=flat.sites,
        sample=tuple(fleet.sample.items()) if fleet.cell_versions else (),
        keys_expire_at=flat.keys_expire_at,
    )
    firsts = first_brokers(flat.cell_pairs, flat.brokers)
    return Draft(charter, head, [_cell(flat, n, firsts[n], serials, dates) for n in fleet.cells])


def _is_in_a_roll(flat: FlatDirectory, peer: Peer) -> bool:
    return peer.role == "host" and flat.address(peer) is not None


def _cell(
    flat: FlatDirectory,
    number: int,
    first_broker: int,
    serials: list[tuple[int, int]],
    dates: list[tuple[int, int]],
) -> CellDraft:
    fleet = flat.fleet.cell(number)
    places = range(fleet.hosts) if flat.fleet.part else fleet.host_numbers
    roll = Roll(
        cell=fleet.part.cell if fleet.part else None,
        hosts=np.array(fleet.host_numbers, np.int32),
        agents=fleet.agent_numbers,
        host=fleet.host,
        generator=fleet.generator,
        active=fleet.active,
        cohort=fleet.cohort,
        rating_kw=fleet.rating_kw,
        substation=fleet.substation,
        addresses=tuple(flat.hosts[place] for place in places),
        brokers=first_in_front(flat.brokers_of(number), first_broker),
        protocols=fleet.protocols,
        envelopes=tuple(map(Envelopes.of, fleet.terms)),
        links=fleet.links,
        revoked=tuple(each for each in serials if each[0] in fleet.own_host),
        revoked_before=tuple(each for each in dates if each[0] in fleet.own_host),
    )
    keys = Keys(exchange_keys=b"" if flat.fleet.part else b"".join(map(flat.exchange_key, places)))
    return CellDraft(roll, keys, flat.cell_pairs[number] if flat.cell_pairs else 0)
