"""A cell that speaks for its homes. To the leader and the auditor it says all that a real one would."""

import logging
from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass, field
from weakref import WeakKeyDictionary

from msgspec.structs import replace

from hushgrid.consensus.members import members_of
from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.graph import to_bitmap
from hushgrid.fleet.names import Peer
from hushgrid.market.units import Flags, Floats
from hushgrid.proof import Commitment, Row
from hushgrid.protocol import messages as m
from hushgrid.protocol.cell.cell import Cell
from hushgrid.protocol.cell.proof_book import ProofBook
from hushgrid.protocol.receipts import codes_of
from hushgrid.protocol.signing import hello_statement
from hushgrid.protocol.work import Work, until
from hushgrid_testbed.stand_in.keys import HomeKeys
from hushgrid_testbed.stand_in.market import Market, kind_of
from hushgrid_testbed.stand_in.proofs import Alike, Home, hand_in

log = logging.getLogger("hushgrid.stand_in")  # so that it has the level of the node's log


@dataclass(eq=False)
class Homes:
    """What the cells of one process share. Both functions take a host's number in the whole fleet."""

    market: Market
    keys_of: Callable[[int], HomeKeys]
    sign: Callable[[int, bytes], m.HostSignature]
    are_trusted: bool = False
    """They make no proofs, since the auditor has only workers of `trusting_worker`."""
    is_busy: bool = False
    """A cell has made a batch of proofs since the links were last served, so the others wait."""
    _kinds: WeakKeyDictionary[Fleet, list[Alike]] = field(default_factory=WeakKeyDictionary)

    def of(self, cell: Fleet) -> list[Alike]:
        if cell not in self._kinds:
            homes, exchange_keys = defaultdict(list), {}
            kinds = kind_of(cell.agent_numbers[cell.active]).tolist()
            for host, kind in zip(cell.host[cell.active].tolist(), kinds, strict=True):
                keys = self.keys_of(cell.host_numbers[host])
                (member,) = members_of(cell, host, keys.exchange_public).all
                assert member.entry  # it is kept from here on
                homes[kind].append(Home(host, member, keys.proving, keys.seal))
                exchange_keys[kind] = keys.exchange
            self._kinds[cell] = [Alike(kind, homes[kind], exchange_keys[kind]) for kind in homes]
        return self._kinds[cell]


class MadeProofs(ProofBook):
    """The proofs of one pass. They go to the auditor in a real cell's batches, and are never checked."""

    def make(
        self, kinds: list[Alike], bid_kw: Callable[[int], Floats], present: Flags, are_trusted: bool = False
    ) -> Iterator[m.CellTotal | None]:
        """Yields None after each batch that it has sent, and then the total."""
        hosts, rows, inputs = {*self._fleet.host[present].tolist()}, [], []
        for alike in kinds:
            if homes := [home for home in alike.homes if home.host in hosts]:
                given = hand_in(
                    self.context, self._fleet, alike._replace(homes=homes), bid_kw(alike.kind), are_trusted
                )
                rows.append(given.row)
                inputs.append(given.inputs)
                for home, bid in zip(homes, given.bids, strict=True):
                    self._keep(home.host, bid)
                    if self.has_a_batch:
                        self._unchecked.clear()
                        yield None
        self._send_the_unsent()
        row, point = Row.sum(self.context.probes, rows), Commitment.sum(inputs)
        yield m.CellTotal(
            to_bitmap(present), [row.data], [point.data], False, len(hosts), len(hosts), self.plan
        )


class StandInCell(Cell):
    """Its hosts are all up, have this machine's clock and the ledger's newest record, and act at once."""

    homes: Homes
    _book: MadeProofs | None = None
    _receipts: Mapping[int, m.Receipts] = {}
    """By the interval after their record."""

    def state(self, with_health: bool) -> m.CellState:
        state, offset_s = super().state(with_health), self._context.wall() - self._context.now()
        return replace(
            state,
            witnesses=state.witnesses and self._witnesses(),
            clock_offset_s=offset_s,
            fleets_offset_s=offset_s,
            latest_offset_s=offset_s,
            unheard_s=0.0,
        )

    def health(self) -> m.HostsHealth:
        cell, next_interval = self._fleets[-1], self.delivery.orders.next_interval
        health = m.HostsHealth(len(cell.carrying), 0, [], None, m.PriceChecks(), next_interval, b"")
        return replace(health, receipts=self._receipts.get(next_interval, m.Receipts()))

    def hear_auditor(self, replica: Peer, seals: m.Seals) -> None:
        if self._book and seals.plan == self._book.plan:
            self._book.hear(replica, seals)

    def _tend(self) -> None:
        cell, orders = self._fleets[-1], self.delivery.orders
        self.homes.of(cell)
        if orders.head_hash and orders.next_interval not in self._receipts and not self.homes.is_busy:
            self.homes.is_busy, agents = True, cell.agent_numbers[cell.active]
            keys = (
                self.homes.keys_of(cell.host_numbers[host]).seal for host in cell.host[cell.active].tolist()
            )
            self._receipts = {
                orders.next_interval: m.Receipts(agents.tobytes(), codes_of(keys, orders.head_hash, agents))
            }
            self._is_stirred = True

    def _heard_enough(self) -> bool:
        return True

    def _witnesses(self) -> m.Witnesses:
        orders = self.delivery.orders
        said = m.HelloSummary(orders.next_interval, orders.head_hash)
        sampled = {
            host: replace(said, signed=self.homes.sign(host, hello_statement(orders.spell, said)))
            for host in self._carrying.intersection(self._membership.fleet.sample)
        }
        agents = self._fleets[-1].agent_count
        holding = agents if orders.head_hash else 0
        return m.Witnesses(holding, agents - holding, sampled=sampled)

    def _await_hosts(self, inherited: bool) -> Work[m.Begun]:
        yield from ()
        return m.Begun(0, None)

    def _deliver(self, sending: Work[None], give_up_at: float) -> Work[m.Delivered]:
        while len(self._fleets) > 1:  # a process has too many cells to keep their older members
            self._fleets.popleft()
        yield from ()
        return m.Delivered(self.delivery.time())

    def _sum(self, request: m.Sum) -> Work[m.Summed]:
        """It keeps no proofs once the auditor has them. If it is asked again, it makes a new plan."""
        began_at, announce, homes = self._context.now(), request.announce, self.homes
        while (cell := next((it for it in self._fleets if it.version == request.version), None)) is None:
            self._lacks_directory = True
            yield
        self._lacks_directory = False
        bids = homes.market.bids(announce.interval)
        self._book = book = MadeProofs(self._context, self._membership, cell, announce)
        batches = book.make(
            homes.of(cell),
            lambda kind: bids.select(bids.agent == kind).net_kw(announce.ladder, cell.limits),
            cell.active & ~homes.market.absent(announce.interval, cell.agent_numbers),
            homes.are_trusted,
        )
        total = None
        while total is None:
            yield from until(lambda: not homes.is_busy)
            total, homes.is_busy = next(batches), True
        yield from book.seals(total.participants)
        self._book = None
        log.info("summed", extra={"fields": {"interval": announce.interval}})
        return m.Summed(total, None, took_s=round(self._context.now() - began_at, 3))
