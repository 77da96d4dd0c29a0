"""Splits a flat directory into a charter, an index and each cell's roll and keys."""

import numpy as np

from hushgrid.fleet.directory.charter import Charter, Fee
from hushgrid.fleet.directory.drafts import CellDraft, Draft
from hushgrid.fleet.directory.flat import Directory as FlatDirectory
from hushgrid.fleet.directory.index import DirectoryIndex
from hushgrid.fleet.directory.roll import Envelopes, Keys, Roll
from hushgrid.fleet.names import Peer, parse_peer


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
        fees=tuple(Fee(terms.version, terms.first_interval, float(terms.fee)) for terms in fleet.terms),
        coordinators=flat.coordinators,
        record_keys=flat.record_keys,
        auditor=flat.auditor,
        revoked=tuple(sorted(flat.revoked.difference(serial for _, serial in serials))),
        revoked_before=tuple(sorted(flat.revoked_before.items() - of_hosts.items())),
    )
    head = DirectoryIndex(
        signed_at=flat.signed_at,
        concentrators=flat.concentrators,
        brokers=flat.brokers,
        sample=tuple(fleet.sample.items()) if fleet.cell_versions else (),
        keys_expire_at=flat.keys_expire_at,
    )
    return Draft(charter, head, [_cell(flat, number, serials, dates) for number in fleet.cells])


def _is_in_a_roll(flat: FlatDirectory, peer: Peer) -> bool:
    return peer.role == "host" and flat.address(peer) is not None


def _cell(
    flat: FlatDirectory, number: int, serials: list[tuple[int, int]], dates: list[tuple[int, int]]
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
        addresses=tuple(flat.hosts[place] for place in places),
        brokers=flat.brokers_of(number),
        protocols=fleet.protocols,
        envelopes=tuple(map(Envelopes.of, fleet.terms)),
        links=fleet.links,
        revoked=tuple(each for each in serials if each[0] in fleet.own_host),
        revoked_before=tuple(each for each in dates if each[0] in fleet.own_host),
    )
    keys = Keys(exchange_keys=b"" if flat.fleet.part else b"".join(map(flat.exchange_key, places)))
    return CellDraft(roll, keys, flat.cell_pairs[number] if flat.cell_pairs else 0)
