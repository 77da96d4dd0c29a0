"""One interval of real hosts and real auditors, on a network that the operator holds.

Nothing takes time, and the clock moves only when the operator waits. So a game costs a small part of what the
simulator's would. The log has every message sent, and every one accepted.
"""

from collections import deque
from collections.abc import Callable, Iterable
from concurrent.futures import Future
from dataclasses import replace
from functools import partial
from random import Random
from typing import TypeVar

from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.names import Peer
from hushgrid.market.bids import Bids
from hushgrid.market.timetable import Timetable
from hushgrid.market.units import Flags
from hushgrid.protocol import messages as m
from hushgrid.protocol.world import Node
from hushgrid.services.auditor.auditor import Auditor
from hushgrid.services.host.host import Host
from hushgrid.system.errors import Rejected
from hushgrid_testbed.attack.active.judge import Truth, Verdict, judge
from hushgrid_testbed.simulator.machines import EPOCH, run_into
from hushgrid_testbed.simulator.stores import (
    Disk,
    FixedAuditorKeys,
    FixedMembership,
    SharedAuditLog,
    SharedLedger,
    VirtualEquipment,
    VirtualJournal,
)
from hushgrid_testbed.transcripts.recorder import Entry

T = TypeVar("T")

OPERATOR = Peer("coordinator", 0)
AUDITORS = [Peer("auditor", 0), Peer("auditor", 1)]
GATE_AT = EPOCH + 1.0


class Game:
    def __init__(self, fleet: Fleet, bids: Bids, colluding: Flags, seed: int, period_s: float | None) -> None:
        self.fleet = fleet
        self.colluding = colluding
        self.draw = Random(seed)
        self.now = 0.0
        self.log: list[Entry] = []
        self.inbox: list[Entry] = []
        """What has reached the operator."""
        self.holds: Callable[[Entry], bool] = lambda sent: False
        self.held: list[Entry] = []
        """Messages that are kept back, for ever or until they are passed to `carry`."""
        self.audit_log = SharedAuditLog(self.wall, self.wall())
        self._truth = Truth(fleet, bids, FixedAuditorKeys().seal_key)
        self._auditors_fleet = fleet
        self._timetable = Timetable(period_s, GATE_AT)
        self._disks = {Peer("host", host): Disk() for host in sorted(fleet.carrying)}
        self._nodes: dict[Peer, Node] = {}
        self._events: deque[Callable[[], None]] = deque()
        for peer in (*self._disks, *AUDITORS):
            self.restart(peer)
        self.wait(2.0)

    def wall(self) -> float:
        return EPOCH + self.now

    def verdict(self, auditors_keys: bool = False) -> Verdict:
        return judge(self._truth, self.log, self.colluding, auditors_keys)

    def restart(self, peer: Peer) -> None:
        """It keeps only its disk."""
        world = _World(self, peer)
        membership = FixedMembership(self._auditors_fleet if peer in AUDITORS else self.fleet, peer.number)
        if peer.role == "auditor":
            self._nodes[peer] = Auditor(
                world, membership, FixedAuditorKeys(), self._timetable, self.audit_log
            )
            return
        journal = VirtualJournal(self._disks[peer], world.now, _no_crash)
        equipment = VirtualEquipment(peer.number, lambda _: self._truth.bids, SharedLedger(), [], _no_crash)
        self._nodes[peer] = Host(world, peer.number, membership, self._timetable, journal, equipment)

    def retire(self, agent: int) -> None:
        """The authority signs a directory without it, and the operator passes that to the auditor."""
        active = self.fleet.active.copy()
        active[agent] = False
        self._auditors_fleet = replace(self.fleet, version=self.fleet.version + 1, active=active)
        self._truth = replace(self._truth, retired=frozenset([agent]))
        for peer in AUDITORS:
            self.restart(peer)

    def lose_audit_log(self, kept: int | None) -> None:
        """It is wiped, or put back from a backup with so many entries. The replicas restart."""
        del self.audit_log.entries[kept or 0 :]
        if kept is None:
            self.audit_log.created_at = self.wall()
        for peer in AUDITORS:
            self.restart(peer)

    def send(self, source: Peer, target: Peer, message: m.Message) -> None:
        sent = Entry(self.now, source, True, target, m.decode(m.encode(message)))
        self.log.append(sent)
        if self.holds(sent):
            self.held.append(sent)
        else:
            self.carry(sent)

    def carry(self, sent: Entry) -> None:
        """Deliver a message that was sent at any time before, perhaps again."""
        self._events.append(
            partial(self._deliver, Entry(self.now, sent.peer, False, sent.node, sent.message))
        )

    def soon(self, peer: Peer, work: Callable[[], None]) -> None:
        self._events.extend([work, partial(self._poll, peer)])

    def settle(self) -> None:
        """Until nothing more happens without time passing."""
        while self._events:
            self._events.popleft()()

    def wait(self, seconds: float) -> None:
        self.now += seconds
        self._events.extend(partial(self._poll, peer) for peer in self._nodes)
        self.settle()

    def _deliver(self, received: Entry) -> None:
        if received.node == OPERATOR:
            self.log.append(received)
            self.inbox.append(received)
            return
        position = len(self.log)
        try:
            self._nodes[received.node].receive(received.peer, received.message)
        except (Rejected, m.Malformed):
            return
        self.log.insert(position, received)
        self._poll(received.node)

    def _poll(self, peer: Peer) -> None:
        while not self._nodes[peer].poll():
            pass


class _World:
    def __init__(self, game: Game, peer: Peer) -> None:
        self._game = game
        self._peer = peer

    def now(self) -> float:
        return self._game.now

    def wall(self) -> float:
        return self._game.wall()

    def entropy(self, size: int) -> bytes:
        return self._game.draw.randbytes(size)

    def send(self, peers: Iterable[Peer], message: m.Message) -> None:
        for peer in peers:
            self._game.send(self._peer, peer, message)

    def prepare(self, peers: Iterable[Peer], callers: Iterable[Peer]) -> None:
        """There are no links to warm."""

    def submit(self, work: Callable[[], T]) -> Future[T]:
        """It waits its turn behind other nodes' work, so that replicas can race."""
        future: Future[T] = Future()
        self._game.soon(self._peer, partial(run_into, work, future))
        return future


def _no_crash(moment: str) -> None:
    pass
