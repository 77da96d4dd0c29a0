"""A host's preparations and passes. It takes each message of a pass to the one that it is for.

Whoever runs the cell has a preparation and a pass of its own here. So one that has been deposed, and does not
know it, can't disturb its successor's.
"""

import math
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from itertools import chain, pairwise

import numpy as np

from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.names import Peer
from hushgrid.fleet.wiring import Wiring
from hushgrid.market.units import Index, among
from hushgrid.protocol import messages as m
from hushgrid.protocol.clocks import Deadline
from hushgrid.protocol.device.device_pass import DevicePass
from hushgrid.protocol.device.disk_speed import DiskSpeed
from hushgrid.protocol.device.seeds import SeedExchange
from hushgrid.protocol.step import Context
from hushgrid.protocol.world import Membership
from hushgrid.system.errors import Rejected

FromNeighbour = m.Seed | m.Branch | m.Share
Admit = Callable[[Peer, m.Announce, Wiring], Deadline | m.RefusalReason]
"""It gives the last moment to read the bids, or the reason that the host can't join."""

_MOST_EARLY = 256


class Passes:
    def __init__(
        self, context: Context, number: int, membership: Membership, disk: DiskSpeed, admit: Admit
    ) -> None:
        self.current: DevicePass | None = None
        """The newest that is running."""
        self.down: Index = np.empty(0, np.int32)
        """The agents that have crashed."""
        self._context = context
        self._number = number
        self._membership = membership
        self._disk = disk
        self._admit = admit
        self._wirings: deque[Wiring] = deque(maxlen=2)
        self._exchanges: dict[Peer, list[SeedExchange]] = {}
        """The last two of each, since a late `Prepare` may be for an earlier one that this host never saw."""
        self._last_cells: deque[Peer] = deque(maxlen=3)
        """Those of its last intervals. Any earlier one's seeds are dropped, since they give old masks."""
        self._running: dict[Peer, DevicePass] = {}
        self._ended: deque[int] = deque(maxlen=m.MAX_PLANS_JOINED)
        """The newest preparations that others have replaced. A late copy must not bring one back."""
        self._plans: set[int] = set()
        """Those that it has joined since the last record."""
        self._early: dict[tuple[int, type], FromNeighbour] = {}
        """The newest of each kind from each neighbour that is ahead of this host."""
        self.follow_directory()

    @property
    def wiring(self) -> Wiring:
        """Under the newest directory, when no host is stepped over."""
        return self._wirings[-1]

    @property
    def fleet(self) -> Fleet:
        return self.wiring.fleet

    def follow_directory(self) -> None:
        fleet = self._membership.fleet
        if not self._wirings or fleet.version != self.fleet.version:
            self._wirings.append(Wiring(fleet, fleet.own_host[self._number]))

    def lose(self, agents: Index) -> None:
        self.down = np.union1d(self.down, agents)
        for running in self._running.values():
            running.alive &= ~among(running.wiring.agent_numbers, agents)

    def end(self, is_over: Callable[[DevicePass], bool]) -> None:
        for running in [*filter(is_over, self._running.values())]:
            self._running.pop(running.cell).end()
            if running.saving_s:
                self._disk.note(running.announce.interval, running.saving_s, len(running.alive))
        self.current = next(reversed(self._running.values()), None)

    def end_before(self, interval: int) -> None:
        """That interval is now the first that has no record."""
        before = {*self._last_cells}
        self._last_cells.extend(cell for cell, it in self._running.items() if it.announce.interval < interval)
        for cell in before.difference(self._last_cells):
            self._exchanges.pop(cell, None)
        self.end(lambda running: running.announce.interval < interval)
        self._plans = {running.plan for running in self._running.values()}

    def tick(self) -> float:
        """Returns the seconds until the next is due."""
        return min([running.tick() for running in self._running.values()], default=math.inf)

    def from_cell(self, cell: Peer, message: m.Prepare | m.Echo | m.Begin | m.Ask | m.Out | m.Gossip) -> None:
        if len(self.down) and among(self.wiring.agent_numbers, self.down).all():
            return
        if isinstance(message, m.Echo):
            return self._context.send([cell], message)
        if isinstance(message, m.Prepare):
            return self._prepare(cell, message)
        running = self._running.get(cell)
        match message, running if running and running.plan == message.plan else None:
            case m.Begin() as begin, None:
                self._join(cell, begin)
            case m.Ask(), None:
                reason: m.RefusalReason = "left_the_pass" if message.plan in self._plans else "not_begun"
                self._context.send([cell], m.Refusal(message.plan, reason))
            case m.Ask() as ask, DevicePass() as joined:
                joined.answer(ask)
            case m.Out(), DevicePass() as joined:
                joined.leave()
            case m.Out(), None if len(self._plans) < m.MAX_PLANS_JOINED:
                self._plans.add(message.plan)
            case m.Gossip() as gossip, DevicePass() as joined:
                joined.gossip(gossip)
                self._hear_the_early()

    def from_neighbour(self, host: int, message: FromNeighbour) -> None:
        if self._deliver(host, message):
            return
        if len(self._early) == _MOST_EARLY:
            del self._early[next(iter(self._early))]
        self._early[host, type(message)] = message

    def _deliver(self, host: int, message: FromNeighbour) -> bool:
        """Returns False if this host has not yet begun what the message is for."""
        if isinstance(message, m.Seed):
            exchanges = [
                each for each in chain(*self._exchanges.values()) if each.preparation == message.preparation
            ]
            for exchange in exchanges:
                exchange.hear(host, message.seed)
            return bool(exchanges)
        running = next((each for each in self._running.values() if each.plan == message.plan), None)
        if running and isinstance(message, m.Branch):
            running.hear_child(host, message)
            return True
        gossiping = running.gossiping if running else None
        return isinstance(message, m.Share) and gossiping is not None and gossiping.hear(host, message)

    def _hear_the_early(self) -> None:
        early, self._early = self._early, {}
        for (host, _), message in early.items():
            with suppress(Rejected):  # it is as good as lost
                self.from_neighbour(host, message)

    def _prepare(self, cell: Peer, prepare: m.Prepare) -> None:
        if prepare.preparation in self._ended:
            return
        kept = self._exchanges.get(cell, [])
        exchange = next((each for each in kept if each.preparation == prepare.preparation), None)
        if exchange is None:
            if prepare.version < self.fleet.version and not self.fleet.part:
                self._context.send([cell], m.NewDirectory(self._membership.signed))
            before = {each.preparation for each in kept}
            exchange = SeedExchange(self._context, cell, prepare, self._wiring_for(prepare), kept)
            self._exchanges[cell] = [*kept[-1:], exchange]
            self._ended.extend(before - {each.preparation for each in kept[-1:]})
            self._hear_the_early()
        exchange.answer(prepare, self._disk.saving_s)

    def _wiring_for(self, prepare: m.Prepare) -> Wiring:
        usual = next((each for each in self._wirings if each.fleet.version == prepare.version), None)
        if usual is None:
            raise Rejected("other_directory")
        if not all(one < other for one, other in pairwise([*prepare.stepped_over, usual.fleet.hosts])):
            raise Rejected("impossible_request")
        return Wiring(usual.fleet, usual.host, prepare.stepped_over) if prepare.stepped_over else usual

    def _join(self, cell: Peer, begin: m.Begin) -> None:
        """A host has one row for each plan, so it never joins the same one twice."""
        exchange = next(
            (each for each in self._exchanges.get(cell, []) if each.number == begin.exchange), None
        )
        if begin.plan in self._plans:
            return
        if exchange is None:
            return self._refuse(cell, begin, "not_prepared")
        if len(self._plans) >= m.MAX_PLANS_JOINED:
            return self._refuse(cell, begin, "too_many_passes")
        prepared = exchange.prepared()
        if isinstance(read_by := self._admit(cell, begin.announce, prepared.wiring), str):
            return self._refuse(cell, begin, read_by)
        self._plans.add(begin.plan)
        self.end(lambda running: running.cell == cell)
        self.current = DevicePass(self._context, self._membership, cell, begin, prepared, read_by)
        self.current.alive &= ~among(prepared.wiring.agent_numbers, self.down)
        self._running[cell] = self.current
        self._hear_the_early()

    def _refuse(self, cell: Peer, begin: m.Begin, reason: m.RefusalReason) -> None:
        self._context.send([cell], m.Refusal(begin.plan, reason))
        raise Rejected(reason)
