"""A scenario's faults, injected around a real host or coordinator. The simulator uses the same code.

Victims crash at uniform moments of the clearing, whose length is taken from recent intervals. Any that are
left crash as soon as their host can tell that the last pass is over, so that all fall between gate closure
and commit. Those on a stalled host, which may sleep through both, crash at the gate. If churn is spread over
the period instead, each crashes at its own moment, unless the next gate has closed by then. An agent that
shares its host has nothing of its own to lose after the commit, so it is then spared.

A slow host stalls before each round in which it sends: its seeds, its row, and every round of gossip.
"""

import heapq
import itertools
from collections import Counter, deque
from collections.abc import Callable, Iterable
from concurrent.futures import Future
from contextlib import suppress
from typing import Literal, Protocol, TypeVar

import msgspec
import numpy as np

from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.names import Peer
from hushgrid.market.price_grid import price_grid
from hushgrid.market.timetable import Timetable
from hushgrid.market.units import Floats, Index
from hushgrid.proof import prove
from hushgrid.protocol import messages as m
from hushgrid.protocol.device.proving import Prover
from hushgrid.protocol.record import Record, parse_record
from hushgrid.protocol.world import Membership, Node, World
from hushgrid.services.host.equipment import Equipment
from hushgrid.services.host.host import Host
from hushgrid.services.host.journal import Journal
from hushgrid.system.errors import Rejected
from hushgrid_testbed.kinds import traits_of_host

T = TypeVar("T")

CHURN_PERIOD_S = 300.0

_LIE_TURNS_AT = 17_000.0
_FIRST_WINDOW_S = 1.0
_CRASH_EVERY_S = 0.005
_OVERTAKE_WITHIN_S = 0.2
_FRAME_BYTES = 4 + 22  # length, and TLS record


class Faults(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    seed: int = 0
    agent_churn: float = 0.0
    host_churn: float = 0.0
    loss: float = 0.0
    duplicate: float = 0.0
    reorder: float = 0.0
    control_loss: float = 0.0
    control_duplicate: float = 0.0
    late: float = 0.0
    late_ms: float = 3000.0
    delay_ms: float = 0.0
    jitter_ms: float = 0.0
    spare_servers: bool | msgspec.UnsetType = msgspec.UNSET
    """Those two are not added to a message between servers, whose lines have a delay of their own."""
    slow_hosts: int = 0
    slow_delay_ms: float = 0.0
    far_homes: float = 0.0
    far_ms: float = 600.0
    churn_over: Literal["clearing", "period"] = "clearing"
    slow_disks: float = 0.0
    thin_lines: float = 0.0
    liars: int = 0
    lie_kw: float = 0.0

    @property
    def is_spread(self) -> bool:
        """Whether crashes are spread over the period, and not all within the clearing."""
        return self.churn_over == "period"

    def window_s(self, clearings_s: Iterable[float]) -> float:
        """For how long after a gate the crashes go on, given the lengths of recent clearings."""
        return CHURN_PERIOD_S if self.is_spread else min(clearings_s, default=_FIRST_WINDOW_S)

    def liars_among(self, homes: Index) -> Index:
        return np.sort(self.generator(8).permutation(homes)[: self.liars]) if self.liars else homes[:0]

    def generator(self, *purpose: int) -> np.random.Generator:
        return np.random.default_rng([self.seed % 2**63, *purpose])

    def slow(self, fleet: Fleet) -> Index:
        hosts = np.flatnonzero(fleet.host_sizes).astype(np.int32)
        return self.generator(0).permutation(hosts)[: self.slow_hosts if self.slow_delay_ms else 0]

    def victims(self, purpose: int, interval: int, among: Index, share: float) -> tuple[Index, np.ndarray]:
        """Who is hit in an interval, and how far through its `window_s`."""
        draw = self.generator(purpose, interval)
        count = min(len(among), int(share * len(among) + draw.random()))
        return among[draw.choice(len(among), count, replace=False)], np.sort(draw.random(count))


def lie_at(prices: Floats, lie_kw: float) -> Floats:
    """What a liar adds to its power at each price."""
    return np.where(prices < _LIE_TURNS_AT, lie_kw, -lie_kw)


class Stage(Protocol):
    def stall(self, seconds: float) -> None:
        """Stop the whole node for so long."""

    def die(self) -> None: ...

    def note(self, line: dict[str, object]) -> None: ...

    def noted(self, interval: int) -> bool:
        """Whether this host has already been killed in this interval."""

    def count(self, line: dict[str, object]) -> None: ...


class Relay:
    """A world that passes everything on. Subclasses change what they need to."""

    def __init__(self, world: World) -> None:
        self.world, self.now, self.wall = world, world.now, world.wall
        self.entropy, self.prepare, self.serve = world.entropy, world.prepare, world.serve
        self.route_to = world.route_to

    def submit(self, work: Callable[[], T]) -> Future[T]:
        return self.world.submit(work)

    def send(self, peers: Iterable[Peer], message: m.Message) -> None:
        self.world.send(peers, message)


def _one_by_one(draw: np.random.Generator) -> Callable[[], float]:
    """Returns what gives the same numbers as `draw.random`, in a tenth of the time."""
    return itertools.chain.from_iterable(iter(lambda: draw.random(16).tolist(), None)).__next__


class _SlowWire(Relay):
    """Delay and jitter. A link keeps its order, as TCP does."""

    def __init__(self, world: World, faults: Faults, draw: np.random.Generator) -> None:
        super().__init__(world)
        self._faults, self._draw = faults, _one_by_one(draw)
        self._queue: list[tuple[float, int, list[Peer], m.Message]] = []
        self._free_at: dict[Peer, float] = {}
        self._serial = itertools.count()

    def send(self, peers: Iterable[Peer], message: m.Message) -> None:
        if not (self._faults.delay_ms or self._faults.jitter_ms):
            self.world.send(peers, message)
            return
        due = self.now() + self._faults.delay_ms / 1000
        if not self._faults.jitter_ms:
            return heapq.heappush(self._queue, (due, next(self._serial), [*peers], message))
        for peer in peers:
            later = max(due + self._faults.jitter_ms * self._draw() / 1000, self._free_at.get(peer, 0.0))
            self._free_at[peer] = later
            heapq.heappush(self._queue, (later, next(self._serial), [peer], message))

    def drop(self, peer: Peer) -> None:
        """What was in flight dies with its link."""
        for _, _, peers, _ in self._queue:
            while peer in peers:
                peers.remove(peer)

    def flush(self) -> float:
        now, queue = self.now(), self._queue
        while queue and queue[0][0] <= now:
            _, _, peers, message = heapq.heappop(queue)
            self.world.send(peers, message)
        return max(1e-4, self._queue[0][0] - self.now()) if self._queue else np.inf


class _SlowWireToHosts(_SlowWire):
    def send(self, peers: Iterable[Peer], message: m.Message) -> None:
        peers = [*peers]
        if servers := [peer for peer in peers if peer.role != "host"]:
            self.world.send(servers, message)
        if len(servers) < len(peers):
            super().send([peer for peer in peers if peer.role == "host"], message)


class _Dice:
    """Draws whether a message meets a fault, and counts those that do."""

    def __init__(self, faults: Faults, draw: np.random.Generator, hits: Counter[str]) -> None:
        self._faults, self._draw, self._hits = faults, _one_by_one(draw), hits

    def hits(self, fault: str) -> bool:
        is_hit: bool = self._draw() < getattr(self._faults, fault)
        if is_hit:
            self._hits[fault] += 1
        return is_hit


class _ControlWire(Relay):
    """Drops and duplicates messages between hosts and coordinators, and makes any message late.

    A late message outlives its link, as it would in a broker's queue.
    """

    def __init__(self, world: World, faults: Faults, dice: _Dice, role: str) -> None:
        super().__init__(world)
        self._faults, self._dice, self._role = faults, dice, role
        self._late: deque[tuple[float, Peer, m.Message]] = deque()

    def send(self, peers: Iterable[Peer], message: m.Message) -> None:
        faults = self._faults
        if faults.control_loss or faults.control_duplicate or faults.late:
            self.world.send([peer for peer in peers for _ in range(self._copies_now(peer, message))], message)
        else:
            self.world.send(peers, message)

    def flush(self) -> float:
        while self._late and self._late[0][0] <= self.now():
            _, peer, message = self._late.popleft()
            self.world.send([peer], message)
        return max(1e-4, self._late[0][0] - self.now()) if self._late else np.inf

    def _copies_now(self, peer: Peer, message: m.Message) -> int:
        """Between servers a directory is sent once on each connection, which loses nothing."""
        is_between_servers = "host" not in (peer.role, self._role)
        if peer.role == "auditor" or (is_between_servers and isinstance(message, m.NewDirectory)):
            return 1
        control = peer.role != self._role
        if control and self._dice.hits("control_loss"):
            return 0
        copies = 1 + (control and self._dice.hits("control_duplicate"))
        if self._dice.hits("late"):
            self._hold(peer, message)
            return copies - 1
        return copies

    def _hold(self, peer: Peer, message: m.Message) -> None:
        self._late.append((self.now() + self._faults.late_ms / 1000, peer, message))


class _LossyWire(Relay):
    def __init__(self, world: World, dice: _Dice) -> None:
        super().__init__(world)
        self._dice = dice
        self._held: dict[Peer, deque[tuple[float, m.Message]]] = {}

    def send(self, peers: Iterable[Peer], message: m.Message) -> None:
        for peer in peers:
            if peer.role != "host":
                self.world.send([peer], message)
            elif not self._dice.hits("loss"):
                self._send_to_a_neighbour(peer, message)

    def _send_to_a_neighbour(self, peer: Peer, message: m.Message) -> None:
        is_late, is_twice = self._dice.hits("reorder"), self._dice.hits("duplicate")
        self.world.send([peer] * (is_twice + (not is_late)), message)
        for _, overtaken in self._held.pop(peer, ()):
            self.world.send([peer], overtaken)
        if is_late:
            self._held[peer] = deque([(self.now() + _OVERTAKE_WITHIN_S, message)])

    def flush(self) -> float:
        """A message that nothing follows can't be overtaken, and is only late."""
        for peer, held in self._held.items():
            while held and held[0][0] <= self.now():
                self.world.send([peer], held.popleft()[1])
        return _OVERTAKE_WITHIN_S / 2 if any(self._held.values()) else np.inf


def reaching(commit: m.Commit, interval: int) -> list[Record]:
    """Its last record, unless it is a late copy of an earlier commit."""
    return [record for body in commit.records[-1:] if (record := parse_record(body)).interval >= interval]


class _Meter(Relay):
    """Counts what a host sends."""

    def __init__(self, world: World, sent: Callable[[m.Message], None]) -> None:
        super().__init__(world)
        self._sent = sent
        self.bytes = 0

    def send(self, peers: Iterable[Peer], message: m.Message) -> None:
        peers = list(peers)
        self.bytes += len(peers) * (_FRAME_BYTES + len(m.encode(message)))
        self.world.send(peers, message)
        self._sent(message)


class FaultyCoordinator:
    """A coordinator or a concentrator, with the scenario's faults on what it sends."""

    def __init__(self, world: World, faults: Faults, number: int, build: Callable[[World], Node]) -> None:
        wire = _SlowWireToHosts if faults.spare_servers else _SlowWire
        self._slow_wire = wire(world, faults, faults.generator(3))
        self.hits: Counter[str] = Counter()
        """By key of `Faults`: how many messages it has met."""
        dice = _Dice(faults, faults.generator(6, number), self.hits)
        self._control_wire = _ControlWire(self._slow_wire, faults, dice, "coordinator")
        self.node = build(self._control_wire)
        self.receive, self.connected = self.node.receive, self.node.connected

    def disconnected(self, peer: Peer) -> None:
        self._slow_wire.drop(peer)
        self.node.disconnected(peer)

    def poll(self) -> float:
        return min(self.node.poll(), self._control_wire.flush(), self._slow_wire.flush())


class FaultyHost:
    def __init__(
        self,
        world: World,
        stage: Stage,
        faults: Faults,
        number: int,
        membership: Membership,
        timetable: Timetable,
        journal: Journal,
        equipment: Equipment,
        whole: Fleet | None = None,
        prover: Prover = prove,
    ) -> None:
        """Victims are drawn from the `whole` fleet, if the host's directory is only its cell's."""
        self._whole = whole if whole and len(whole.cells) > 1 else None
        self._world, self._stage, self._faults = world, stage, faults
        self._number, self._membership = number, membership
        self._slow_wire = _SlowWire(world, faults, faults.generator(4, number))
        self.hits: Counter[str] = Counter()
        """By key of `Faults`: how many messages it has met."""
        control, lossy = (_Dice(faults, faults.generator(purpose, number), self.hits) for purpose in (7, 5))
        self._control_wire = _ControlWire(self._slow_wire, faults, control, "host")
        self._lossy_wire = _LossyWire(self._control_wire, lossy)
        self._meter = _Meter(self._lossy_wire, self._sent)
        self.host = Host(
            self._meter,
            number,
            membership,
            timetable,
            journal,
            equipment,
            prover=prover,
            traits=traits_of_host(number),
        )
        self.device = self.host.device
        self.connected = self.host.connected
        self._slow = number in faults.slow(self._fleet)
        self._stalled_for: set[object] = set()
        self._slow_in: int | None = None
        self._is_stall_due = False
        self._held: list[tuple[Peer, m.Message]] = []
        """Each begins a round, and waits for its stall."""
        self._interval: int | None = None
        """None from a record to the next gate."""
        self._drawn_for = 0
        self._opened_at = self._crashed_at = 0.0
        self._lengths_s: deque[float] = deque(maxlen=3)
        self._victims, self._moments = np.empty(0, np.int32), np.empty(0)
        self._kill_moment = np.inf
        self._settling = False

    @property
    def _fleet(self) -> Fleet:
        return self._whole or self._membership.fleet

    def disconnected(self, peer: Peer) -> None:
        self._slow_wire.drop(peer)
        self.host.disconnected(peer)

    def receive(self, peer: Peer, message: m.Message) -> None:
        if isinstance(message, m.Commit) and self._interval is not None and not self._faults.is_spread:
            for record in reaching(message, self._interval):  # they have done nothing since it was committed
                self._crash(1.0, record.committed_at)
        if isinstance(message, m.Prepare) and self._stalls_before(message.preparation):
            self._note_that_it_is_slow(self.device.next_interval, self._world.wall())
            return self._held.append((peer, message))
        self.host.receive(peer, message)
        if self._interval is not None and self.device.next_interval > self._interval:
            self._close()
        if self._interval is None and self.device.current:
            self._open(self.device.current.announce)

    def poll(self) -> float:
        if current := self.device.current:
            self._stalls_before(current.gossiping.request.gossip if current.gossiping else current.plan)
        if self._is_stall_due:
            self._is_stall_due = False
            self._stage.stall(self._faults.slow_delay_ms / 1000)
            return 0.0
        while self._held:
            with suppress(Rejected):
                self.host.receive(*self._held.pop(0))
        pending = len(self._victims) or self._kill_moment < np.inf
        if pending and self._world.now() - self._crashed_at >= _CRASH_EVERY_S:
            self._crash((self._world.now() - self._opened_at) / self._faults.window_s(self._lengths_s))
        due_s = min(
            self.host.poll(), self._lossy_wire.flush(), self._control_wire.flush(), self._slow_wire.flush()
        )
        if self._settling:
            self._crash(1.0)
        return min(due_s, 4 * _CRASH_EVERY_S) if pending else due_s

    def _stalls_before(self, round_name: object) -> bool:
        """Returns whether this is a slow host, and the round is new to it. A stall is then due."""
        is_due = self._slow and round_name not in self._stalled_for
        if is_due:
            self._stalled_for.add(round_name)
            self._is_stall_due = True
        return is_due

    def _sent(self, message: m.Message) -> None:
        current = self.device.current
        if isinstance(message, m.Share):
            self._stalls_before((message.gossip, message.round + 1))
        if isinstance(message, m.HandIn) and message.bid and current and not self._faults.is_spread:
            self._settling |= len(current.announce.probes) == len(price_grid(self._membership.fleet.limits))

    def _open(self, announce: m.Announce) -> None:
        fleet, faults, interval = self._fleet, self._faults, announce.interval
        self._interval, self._opened_at, self._settling = interval, self._world.now(), False
        self._drawn_for, self._kill_moment = interval, np.inf
        victims, moments = faults.victims(
            1, interval, np.flatnonzero(fleet.homes).astype(np.int32), faults.agent_churn
        )
        here = fleet.host[victims] == self._number
        self._victims, self._moments = victims[here], moments[here]
        hosts, moments = faults.victims(
            2, interval, np.flatnonzero(fleet.host_sizes).astype(np.int32), faults.host_churn
        )
        if self._number in hosts and not self._stage.noted(interval):
            self._kill_moment = moments[hosts == self._number][0]
        if self._slow:
            self._note_that_it_is_slow(interval, announce.gate_closed_at)
        if self._slow and not faults.is_spread:
            self._crash_agents(len(self._victims), announce.gate_closed_at)

    def _crash(self, progress: float, no_later_than: float = np.inf) -> None:
        self._crashed_at = self._world.now()
        self._crash_agents(
            int(np.searchsorted(self._moments, progress)), min(self._world.wall(), no_later_than)
        )
        if self._kill_moment <= progress:
            self._kill_moment = np.inf
            self._note("host_kill", self.device.agents, self._world.wall())
            self._stage.die()

    def _crash_agents(self, count: int, at: float) -> None:
        if count:
            self.device.lose(self._victims[:count])
            self._note("agent_crash", self._victims[:count], at)
            self._victims, self._moments = self._victims[count:], self._moments[count:]

    def _close(self) -> None:
        self.device.regain()
        if self._faults.is_spread:
            self._victims, self._moments = self._victims[:0], self._moments[:0]
        self._lengths_s.append(max(0.01, self._world.now() - self._opened_at))
        agents, meter = self.device.agents, self._meter
        sent = np.full((~self.device.wiring.generator).sum(), meter.bytes / max(1, len(agents)))
        traffic = {"homes": len(sent), "bytes": float(sent.sum()), "bytes_max": float(sent.max(initial=0))}
        self._stage.count({"interval": self._interval, **traffic})
        meter.bytes = 0  # what is sent from now on, such as the rest of the ratio, counts in the next
        self._interval, self._settling = None, False

    def _note_that_it_is_slow(self, interval: int, at: float) -> None:
        if interval != self._slow_in:
            self._slow_in = interval
            self._stage.note(
                {"interval": interval, "kind": "slow_host", "agents": self.device.agents.tolist(), "at": at}
            )

    def _note(self, kind: str, agents: Index, at: float) -> None:
        self._stage.note({"interval": self._drawn_for, "kind": kind, "agents": agents.tolist(), "at": at})
