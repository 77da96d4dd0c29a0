"""What a process's homes in one cell have in common. Each thing is worked out once, by the product's code."""

import math
from collections.abc import Mapping
from functools import lru_cache, partial
from typing import NamedTuple, cast

import numpy as np
from cryptography import x509

from hushgrid.consensus.ratio import Mass
from hushgrid.fleet.directory import open_directory
from hushgrid.fleet.directory.bundle import Bundle
from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.identity import public_key
from hushgrid.fleet.names import Peer
from hushgrid.fleet.wiring import host_edges
from hushgrid.market.units import Floats
from hushgrid.protocol import messages as m
from hushgrid.protocol import pass_context
from hushgrid.protocol.device.frozen import Frozen
from hushgrid.protocol.device.own_ratio import borne_out, price_of
from hushgrid.protocol.record import Record
from hushgrid.protocol.signing import open_records
from hushgrid.protocol.step import Senses
from hushgrid.protocol.world import Membership
from hushgrid.services.host.bidding import Bidding
from hushgrid.services.host.entries import Entries
from hushgrid.services.host.equipment import Equipment
from hushgrid.transport.membership import ListedKeys
from hushgrid_testbed.cluster.roster import CellRoster

from .bidding import Prover, curves_kw
from .keys import Keys
from .peers import number_of

_NO_DIRECTORY = Bundle().encode()


class Place(NamedTuple):
    """As much of a `Wiring` as seeds and masks take."""

    fleet: Fleet
    host: int
    out: dict[int, int]
    into: dict[int, int]


class Plan(NamedTuple):
    prover: Prover
    bids_kw: Mapping[int, Floats]
    """By home. One whose bid is unsound has none."""


class Excerpt:
    """A genuine record, as some of the cell's homes are sent it."""

    def __init__(self, record: Record) -> None:
        self.record = record
        self.left_out = frozenset(record.left_out.tolist())


class Cell(ListedKeys):
    def __init__(self, roster: CellRoster, authority: bytes, feed: Equipment) -> None:
        issuer = public_key(x509.load_der_x509_certificate(authority))
        super().__init__(directory := open_directory(roster.directory, issuer))
        self.authority = authority
        self._open_directory = partial(open_directory, authority=issuer, held=directory)
        self.fleet = fleet = directory.fleet
        self.homes = [Keys(each, directory) for each in roster.homes]
        self.brokers = directory.brokers_of(number := fleet.cell_number)
        self.first_broker = next(iter(directory.cells[number].roll.brokers if number else ()), None)
        coordinators = () if number and directory.concentrators_in_service else directory.coordinators
        self.servers_to_call = [number_of(Peer("coordinator", each)) for each in range(len(coordinators))]
        """A concentrator is called only once it has been heard."""
        self.last_heard: int | None = None
        """The server that has last knocked at any of these homes, or sent it a beacon."""
        self._numbers = np.array([each.number for each in roster.homes], np.int32)
        self._membership = cast(Membership, self)
        self._bidding = Bidding(cast(Entries, None), feed, cast(Senses, None), self._membership, None)
        self._plans: dict[int, Plan] = {}
        self._bids_kw: tuple[int, dict[int, Floats]] | None = None
        """Those of the newest pass, which may have several plans."""
        self.usual_places = self._draw_places(())
        self._places = lru_cache(maxsize=1)(self._draw_places)
        self.bids = lru_cache(maxsize=3)(self._read_bids)
        self.holds = lru_cache(maxsize=4)(self._is_no_newer)
        self.excerpt = lru_cache(maxsize=64)(self._open_record)
        self.own_price = lru_cache(maxsize=8)(self._work_out_price)

    def place(self, home: int, stepped_over: list[int]) -> Place:
        return (self._places(tuple(stepped_over)) if stepped_over else self.usual_places)[home]

    def plan(self, begin: m.Begin) -> Plan:
        """Only the newest is kept here. A home holds on to its own."""
        if begin.plan not in self._plans:
            context = pass_context.of_a_plan(begin.announce, self.fleet, begin.plan)
            self._plans = {begin.plan: Plan(Prover(context, self.fleet), self._bids_at(begin.announce))}
        return self._plans[begin.plan]

    def _bids_at(self, announce: m.Announce) -> dict[int, Floats]:
        if self._bids_kw is None or self._bids_kw[0] != announce.pass_id:
            frozen = self.bids(announce.interval)
            curves = curves_kw(frozen.sound, self._numbers, announce.ladder, self.fleet)
            bids_kw = dict(zip(self._numbers.tolist(), curves, strict=True))
            for home in np.union1d(
                frozen.unsound, frozen.sound.unsound_agents(self.fleet.rating_of)
            ).tolist():
                del bids_kw[home]
            self._bids_kw = announce.pass_id, bids_kw
        return self._bids_kw[1]

    def _draw_places(self, stepped_over: tuple[int, ...]) -> dict[int, Place]:
        fleet, edges = self.fleet, host_edges(self.fleet, stepped_over)
        places = [Place(fleet, host, {}, {}) for host in range(fleet.hosts)]
        for src, dst, layer in zip(edges.src.tolist(), edges.dst.tolist(), edges.layer.tolist(), strict=True):
            places[src].out[places[dst].host] = places[dst].into[places[src].host] = layer
        return {home: places[fleet.own_host[home]] for home in self._numbers.tolist()}

    def _read_bids(self, interval: int) -> Frozen:
        """Returns the scenario's bids, within the homes' ratings and terms."""
        return self._bidding.read_for_holding(interval, self._numbers, None)

    def _is_no_newer(self, signed: bytes) -> bool:
        return signed == _NO_DIRECTORY or self._open_directory(signed).fleet.version <= self.fleet.version

    def _open_record(self, body: bytes) -> Excerpt:
        (record,) = open_records([body], self._membership)
        return Excerpt(record)

    def _work_out_price(self, excerpt: Excerpt, mass: bytes) -> float:
        """Returns NaN unless the mass bears the record out."""
        record = excerpt.record
        totals_kw = borne_out(record, Mass.read(mass).scaled_to(record.homes + len(record.generators)))
        return price_of(record, totals_kw, self.fleet.limits) if totals_kw else math.nan
