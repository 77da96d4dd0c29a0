"""What a process's homes in one cell have in common. Each thing is worked out once, by the product's code."""

import math
from functools import lru_cache
from typing import Protocol, cast

import msgspec
import numpy as np

from hushgrid.consensus.cover import cover_in
from hushgrid.consensus.ratio import Mass
from hushgrid.fleet.directory import Directory
from hushgrid.fleet.names import Peer
from hushgrid.fleet.wiring import host_edges
from hushgrid.protocol import messages as m
from hushgrid.protocol.device.own_ratio import borne_out, comes_within_s, price_of
from hushgrid.protocol.record import Record
from hushgrid.protocol.signing import open_records
from hushgrid.protocol.step import Senses
from hushgrid.protocol.world import Membership
from hushgrid.services.host.bidding import Bidding
from hushgrid.services.host.entries import Entries
from hushgrid.services.host.equipment import Equipment
from hushgrid.transport.membership import ListedKeys

from .compiled import native
from .journal import Journal
from .peers import number_of
from .views import BidRows, CellView, ExcerptView, GraphView, PlanView


class Town(Protocol):
    """What a cell has in common with all the others in its process."""

    feed: Equipment
    journal: Journal
    fresh_for_s: float

    def cell_at(self, number: int, version: int) -> "Cell | None": ...

    def hear_preparation(self, interval: int) -> None: ...

    def hear_announcement(self, announce: m.Announce) -> None: ...

    def hear_record(self, record: Record) -> None:
        """Each is called before any of a cell's homes has the message, and may crash some."""


class Cell(ListedKeys):
    """One version of a cell's directory."""

    def __init__(self, directory: Directory, town: Town) -> None:
        super().__init__(directory)
        self.fleet = fleet = directory.fleet
        self.brokers = directory.brokers_of(number := fleet.cell_number)
        self.first_broker = next(iter(directory.cells[number].roll.brokers if number else ()), None)
        coordinators = () if number and directory.concentrators_in_service else directory.coordinators
        self.servers_to_call = [number_of(Peer("coordinator", each)) for each in range(len(coordinators))]
        """A concentrator is called only once it has been heard."""
        self.last_heard: int | None = None
        """The server that has last knocked at any of these homes, or sent it a beacon."""
        self._town = town
        self._host_numbers = np.array(fleet.host_numbers, np.int32)
        self._is_here = np.isin(self._host_numbers, town.journal.homes)
        self._membership = cast(Membership, self)
        self._bidding = Bidding(cast(Entries, None), town.feed, cast(Senses, None), self._membership, None)
        self.bids = lru_cache(maxsize=2)(self._read_bids)
        cover = cover_in(fleet)
        self._graphs = lru_cache(maxsize=2)(self._graph)
        view = CellView(
            fleet.version, fleet.hosts, comes_within_s(fleet), self._host_numbers, cover._has_homes,
            cover._takes_any, self._graphs, lru_cache(maxsize=2)(self._plan),
            lru_cache(maxsize=64)(self._excerpt), lru_cache(maxsize=8)(self._own_price),
        )  # fmt: skip
        self.handle = native.view_cell(view)
        self._usual = GraphView(None, fleet.hosts, host_edges(fleet))

    def retire(self) -> None:
        """No more homes adopt it. The collector can't see through a handle, so it lets go of its own."""
        del self.handle
        self._graphs.cache_clear()

    def neighbours(self, home: int, *, is_sent: bool) -> list[int]:
        """Returns the numbers of those at one end of its usual edges."""
        hosts = self._usual.neighbours(self.fleet.own_host[home], is_sent=is_sent)
        return [self.fleet.host_numbers[host] for host in hosts]

    def _graph(self, interval: int, version: int, packed: bytes) -> object:
        self._town.hear_preparation(interval)
        if (cell := self._town.cell_at(self.fleet.cell_number, version)) is None:
            return None
        cell.bids(interval)  # so that they are not read after the gate
        edges = host_edges(cell.fleet, msgspec.msgpack.decode(packed))
        return native.view_graph(GraphView(cell.handle, cell.fleet.hosts, edges))

    def _read_bids(self, interval: int) -> BidRows:
        """Returns the scenario's bids, within the homes' ratings and terms."""
        homes = self._host_numbers[self._is_here]
        return BidRows(self._bidding.read_for_holding(interval, homes, None), self.fleet)

    def _plan(self, number: int, packed: bytes) -> object:
        announce = msgspec.msgpack.decode(packed, type=m.Announce)
        self._town.hear_announcement(announce)
        return native.view_plan(PlanView(number, announce, self.fleet, self.bids(announce.interval)))

    def _excerpt(self, body: bytes) -> object:
        (record,) = open_records([body], self._membership)
        self._town.hear_record(record)
        acts = self._town.journal.acts_on(record)
        return native.view_excerpt(ExcerptView(record, self._town.fresh_for_s, acts))

    def _own_price(self, interval: int, mass: bytes) -> float:
        record = self._town.journal.record_of(interval)
        totals_kw = borne_out(record, Mass.read(mass).scaled_to(record.homes + len(record.generators)))
        return price_of(record, totals_kw, self.fleet.limits) if totals_kw else math.nan
