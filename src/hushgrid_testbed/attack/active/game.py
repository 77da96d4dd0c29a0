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
from typing import Any, TypeVar
from unittest.mock import patch

import msgspec
import numpy as np

from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.names import Peer
from hushgrid.market.bids import Bids
from hushgrid.market.outlook import HOUR, outlook_from
from hushgrid.market.timetable import Timetable
from hushgrid.market.units import Flags, Floats, Index
from hushgrid.proof import Context, Member, Proved, prove
from hushgrid.protocol import messages as m
from hushgrid.protocol.auditor.log import OUTLOOKS_KEPT, Begun
from hushgrid.protocol.auditor.recall import Recall
from hushgrid.protocol.device.device_pass import DevicePass
from hushgrid.protocol.device.seeds import Prepared
from hushgrid.protocol.route import DIRECT, Route
from hushgrid.protocol.world import Node
from hushgrid.services.auditor.auditor import Auditor
from hushgrid.services.host.host import Host
from hushgrid.system.errors import Rejected
from hushgrid_testbed.attack.active.truth import Joined, Truth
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

_begin_a_pass = DevicePass.__init__


def take_any_totals(auditor: object) -> None:
    """As if the operator could forge the proof of its totals. The rules on privacy must hold anyway."""
    vars(auditor)["_true_terms"] = lambda _log, record, _proof: record.ratio_terms


def cell_of_host(fleet: Fleet, host: int) -> Fleet:
    return fleet.cell(fleet.cell_of(host))


def cell_by_agent(fleet: Fleet) -> Index:
    return np.zeros(fleet.agents, np.int32) if fleet.host_cell is None else fleet.host_cell[fleet.host]


class Game:
    def __init__(self, fleet: Fleet, bids: Bids, colluding: Flags, seed: int, period_s: float | None) -> None:
        self.fleet = fleet
        """By the first directory."""
        self.colluding = colluding
        self.seed = seed
        self.draw = Random(seed)
        self.now = 0.0
        self.log: list[Entry] = []
        self.inbox: list[Entry] = []
        """What has reached the operator, at its coordinator or its concentrators."""
        self.holds: Callable[[Entry], bool] = lambda sent: False
        self.held: list[Entry] = []
        """Messages that are kept back, for ever or until they are passed to `carry`."""
        self.audit_log = SharedAuditLog(self.wall, self.wall())
        self.truth = Truth(fleet, bids)
        self._newest: dict[tuple[Peer, Context], Joined] = {}
        self._timetable = Timetable(period_s, GATE_AT)
        self._disks = {Peer("host", host): Disk() for host in sorted(fleet.carrying)}
        self._memberships = {
            peer: FixedMembership(_held(fleet, peer), peer.number) for peer in (*self._disks, *AUDITORS)
        }
        self._nodes: dict[Peer, Node] = {}
        self._events: deque[Callable[[], None]] = deque()
        for peer in self._memberships:
            self.restart(peer)
        self.wait(2.0)

    def wall(self) -> float:
        return EPOCH + self.now

    def restart(self, peer: Peer, running_for_s: float = 0.0) -> None:
        """It keeps only its disk. An auditor that is a snapshot thinks that it has been running."""
        world = _World(self, peer)
        membership = self._memberships[peer]
        if peer.role == "auditor":
            keys, log, recall = FixedAuditorKeys(), self.audit_log, Recall(world, kept_for_s=running_for_s)
            self._nodes[peer] = auditor = Auditor(
                world, membership, keys, self._timetable, log, recall=recall
            )
            take_any_totals(auditor._machine)
            return
        journal = VirtualJournal(self._disks[peer], world.now, _no_crash)
        equipment = VirtualEquipment(peer.number, lambda _: self.truth.bids, SharedLedger(), [], _no_crash)
        prover = partial(self._prove, peer)
        self._nodes[peer] = Host(
            world, peer.number, membership, self._timetable, journal, equipment, prover=prover
        )

    def retire(self, agents: Flags, hosts_hear: bool) -> Fleet:
        """The authority signs one more directory, without them. The operator passes it on as it likes."""
        return self._sign(replace(self.fleet, active=self.fleet.active & ~agents), hosts_hear)

    def split(self, cell: int, hosts_hear: bool) -> Fleet:
        """Likewise, with every other host of that cell in a new one."""
        assert self.fleet.host_cell is not None
        host_cell = self.fleet.host_cell.copy()
        host_cell[np.flatnonzero(host_cell == cell)[1::2]] = len(self.fleet.cells)
        return self._sign(replace(self.fleet, host_cell=host_cell), hosts_hear)

    def _sign(self, changed: Fleet, hosts_hear: bool) -> Fleet:
        """A game has at most one new directory."""
        newer = self.truth.newer or _with_new_versions(self.fleet, changed)
        self.truth.newer = newer
        for peer in self._memberships if hosts_hear else AUDITORS:
            self._memberships[peer].fleet = _held(newer, peer)
        self.wait(0.0)
        return newer

    def rebid(self, bids: Bids) -> None:
        """As if the hosts had read these at the gate. Only before the first pass."""
        self.truth.bids = bids
        now, self.now = self.now, 0.0
        for peer in self._disks:
            self._disks[peer] = Disk()
            self.restart(peer)
        self.wait(now)

    def sign_outlooks(self) -> None:
        """As if the auditor had been signing them for hours. All are newer than the one announced."""
        begun, sign = self.audit_log.entries[0], FixedAuditorKeys().countersign
        assert isinstance(begun, Begun)
        outlooks = (outlook_from([], HOUR * (1 + hour)) for hour in range(OUTLOOKS_KEPT))
        signed = tuple(each._replace(signature=sign(each.signed_part).hex()) for each in outlooks)
        self.audit_log.entries[0] = msgspec.structs.replace(begun, outlooks=signed)

    def lose_audit_log(self, kept: int | None, memory_too: bool = False) -> None:
        """It is wiped, or put back from a backup with so many entries. The replicas restart."""
        del self.audit_log.entries[kept or 0 :]
        if kept is None:
            self.audit_log.created_at = self.wall()
        self.wait(0.001)  # a restart takes time
        for peer in AUDITORS:
            self.restart(peer, self.now * memory_too)

    def send(self, source: Peer, target: Peer, message: m.Message) -> None:
        sent = Entry(self.now, source, True, target, m.decode(m.encode(message)))
        self.log.append(sent)
        if source.role == "host" and isinstance(message, m.InPlan):
            for joined in self.truth.joined.get((message.plan, source.number), [])[-1:]:
                joined.sent.append(message)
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
        with patch.object(DevicePass, "__init__", lambda *arguments: self._join(*arguments)):
            while self._events:
                self._events.popleft()()

    def wait(self, seconds: float) -> None:
        self.now += seconds
        self._events.extend(partial(self._poll, peer) for peer in self._nodes)
        self.settle()

    def _deliver(self, received: Entry) -> None:
        if received.node.runs_cells:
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

    def _join(self, running: DevicePass, *arguments: Any) -> None:
        """Notes the seeds with which a host joins a plan."""
        _begin_a_pass(running, *arguments)
        by_type = {type(each): each for each in arguments}
        joined = Joined(by_type[m.Begin], by_type[Prepared])
        self.truth.joined.setdefault((running.plan, joined.host), []).append(joined)
        self._newest[Peer("host", joined.host), joined.context] = joined

    def _prove(
        self, peer: Peer, context: Context, member: Member, secret: bytes, bid_kw: Floats, fresh: bytes
    ) -> Proved:
        proved = prove(context, member, secret, bid_kw, fresh)
        if not self.fleet.generator[member.number]:
            self._newest[peer, context].homes = member, proved
        return proved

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

    def serve(self, cells: Iterable[int], is_calm: bool = False, idle_until: float = 0.0) -> None:
        """Nor to end."""

    def route_to(self, cell: int) -> Route:
        return DIRECT

    def submit(self, work: Callable[[], T]) -> Future[T]:
        """It waits its turn behind other nodes' work, so that replicas can race."""
        future: Future[T] = Future()
        self._game.soon(self._peer, partial(run_into, work, future))
        return future


def _held(fleet: Fleet, peer: Peer) -> Fleet:
    return cell_of_host(fleet, peer.number) if peer.role == "host" else fleet


def _with_new_versions(before: Fleet, after: Fleet) -> Fleet:
    """A cell that is as it was keeps its own."""
    version = before.version + 1
    if after.host_cell is None:
        return replace(after, version=version)
    was, now = cell_by_agent(before), cell_by_agent(after)
    changed = (was != now) | (before.active != after.active)
    versions = np.zeros(now.max() + 1, np.int64)
    versions[: len(before.cell_versions)] = before.cell_versions
    versions[was[changed]] = versions[now[changed]] = version
    return replace(after, version=version, cell_versions=tuple(versions.tolist()))


def _no_crash(moment: str) -> None:
    pass
