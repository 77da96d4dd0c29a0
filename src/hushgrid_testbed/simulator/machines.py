"""Virtual machines and the links between them.

A link keeps order, as TCP does. A cut link holds its messages and delivers them when healed, or breaks if
the cut outlasts `_LINK_TIMEOUT_S`. A killed process resets its links; a power loss leaves them hanging.
Messages really are encoded and decoded, so no node can share memory with another.
"""

import heapq
import itertools
import math
import random
from collections import Counter, deque
from collections.abc import Callable, Iterable
from concurrent.futures import Future
from dataclasses import dataclass, field
from functools import partial
from typing import Any, TypeVar

from hushgrid.fleet.names import Peer
from hushgrid.protocol.messages import Malformed, Message, OtherVersion, decode, encode
from hushgrid.protocol.route import DIRECT, Route
from hushgrid.protocol.world import Node, World
from hushgrid.system.errors import Rejected
from hushgrid_testbed.simulator.shared_sums import sharing_sums

T = TypeVar("T")

EPOCH = 1_800_000_000.0
_LINK_TIMEOUT_S = 8.0
_REDIAL_S = 0.5
_STEP_S = 1e-4
_DIALLING_ORDER = ("host", "coordinator", "concentrator", "auditor")


class Killed(BaseException):
    """Unwinds a process that dies in the middle of a step."""


@dataclass(eq=False)
class _Link:
    ends: tuple["Process", "Process"]
    up: bool = True
    free_at: dict[Peer, float] = field(default_factory=dict)
    held: dict[Peer, list[bytes]] = field(default_factory=dict)


class Network:
    def __init__(self, seed: int) -> None:
        self.now = 0.0
        self.draw = random.Random(seed)
        self.processes: dict[Peer, Process] = {}
        self.dropped: Counter[str] = Counter()
        self.blocked: Counter[tuple[Peer, Peer]] = Counter()
        """By path: how often it was tried while it was cut."""
        self._cuts: Counter[tuple[Peer, Peer]] = Counter()
        self._links: dict[tuple[Peer, Peer], _Link] = {}
        self._events: list[tuple[float, int, Callable[[], object]]] = []
        self._serial = itertools.count()
        self.cell_of: Callable[[int], int] = lambda host: 0
        self.extra_delay_s: dict[Peer, float] = {}
        """Of a far node's line, each way."""
        self.uplink_bytes_a_s: dict[Peer, float] = {}
        self.rerouted_at: dict[Peer, float] = {}
        """By node that runs cells: until when its probes would show a broker's fault. None is simulated."""
        self.cut_off_during: dict[Peer, tuple[float, float]] = {}
        """By node that runs cells: from when until when it would know that no broker works for it."""
        self._uplink_free_at: dict[Peer, float] = {}
        self._served: dict[Peer, set[int]] = {}

    def after(self, seconds: float, event: Callable[[], object]) -> None:
        heapq.heappush(self._events, (self.now + seconds, next(self._serial), event))

    def run_until(self, done: Callable[[], bool], limit_s: float) -> None:
        with sharing_sums():
            while self._events and self.now < limit_s and not done():
                self.now, _, event = heapq.heappop(self._events)
                event()

    def cut(self, paths: list[tuple[Peer, Peer]], seconds: float) -> None:
        self._cuts.update(paths)
        self.after(seconds, partial(self._heal, paths))

    def is_cut(self, source: Peer, target: Peer) -> bool:
        if is_cut := (source, target) in self._cuts:
            self.blocked[source, target] += 1
        return is_cut

    def send(self, source: "Process", target: Peer, frame: bytes) -> None:
        key = _key(source.peer, target)
        link = self._links.get(key)
        if link is None and target.role == source.peer.role and target in self.processes:
            link = self._links[key] = _Link((source, self.processes[target]))
        if link is None or source not in link.ends:
            return
        if self.is_cut(source.peer, target):
            if not link.held.setdefault(source.peer, []):
                self.after(
                    _LINK_TIMEOUT_S, partial(self._time_out, link, source.peer, link.held[source.peer])
                )
            link.held[source.peer].append(frame)
        else:
            self._carry(link, source, frame)

    def serve(self, runner: "Process", cells: set[int]) -> None:
        """The hosts of these cells dial it, and others are let go."""
        self._served[runner.peer] = cells
        for peer, process in list(self.processes.items()):
            if peer.role == "host" and self.cell_of(peer.number) in cells:
                self.after(0.001, partial(self.dial, process, runner.peer))
            elif peer.role == "host" and (peer, runner.peer) in self._links:
                self._break(self._links[peer, runner.peer], 0.002)

    def dial(self, caller: "Process", callee: Peer) -> None:
        if not caller.alive or (caller.peer, callee) in self._links:
            return
        served = self._served.get(callee, {0} if callee.role == "coordinator" else set())
        if caller.peer.role == "host" and self.cell_of(caller.peer.number) not in served:
            return
        other = self.processes.get(callee)
        blocked = self.is_cut(caller.peer, callee) or self.is_cut(callee, caller.peer)
        if other is None or blocked or max(caller.paused_until, other.paused_until) > self.now:
            self.after(_REDIAL_S * self.draw.uniform(0.5, 1), partial(self.dial, caller, callee))
            return
        self._links[caller.peer, callee] = _Link((caller, other))
        for end, far in ((caller, other), (other, caller)):
            end.deliver(partial(end.link, far.peer, self._links[caller.peer, callee]))

    def remove(self, process: "Process", silently: bool) -> None:
        del self.processes[process.peer]
        self._served.pop(process.peer, None)
        for link in [link for link in self._links.values() if process in link.ends]:
            self._break(link, _LINK_TIMEOUT_S if silently else 0.002)

    def reset(self, host: Peer, coordinator: Peer, redial_after_s: float) -> None:
        self._break(self._links[host, coordinator], 0.002, redial_after_s)

    def _carry(self, link: _Link, source: "Process", frame: bytes) -> None:
        target = link.ends[link.ends[0] is source]
        sent_at = self.now
        if rate := self.uplink_bytes_a_s.get(source.peer):
            sent_at = max(sent_at, self._uplink_free_at.get(source.peer, 0.0)) + len(frame) / rate
            self._uplink_free_at[source.peer] = sent_at
        extra_s = self.extra_delay_s.get(source.peer, 0.0) + self.extra_delay_s.get(target.peer, 0.0)
        due = max(
            sent_at + extra_s + self.draw.uniform(0.0002, 0.001), link.free_at.get(source.peer, 0.0) + 1e-9
        )
        link.free_at[source.peer] = due
        self.after(due - self.now, partial(target.deliver, partial(target.receive, source.peer, frame, link)))

    def _heal(self, paths: list[tuple[Peer, Peer]]) -> None:
        self._cuts -= Counter(paths)
        for source, target in paths:
            link = self._links.get(_key(source, target))
            if link and not self.is_cut(source, target):
                for frame in link.held.pop(source, []):
                    self._carry(link, link.ends[link.ends[0].peer != source], frame)

    def _time_out(self, link: _Link, source: Peer, held: list[bytes]) -> None:
        if link.up and link.held.get(source) is held:
            self._break(link, 0.0)

    def _break(self, link: _Link, noticed_after_s: float, redial_after_s: float = 0.01) -> None:
        first, second = link.ends
        link.up = False
        del self._links[first.peer, second.peer]
        if second.peer.role != first.peer.role:
            for end, far in ((first, second), (second, first)):
                self.after(noticed_after_s, partial(end.deliver, partial(end.unlink, far.peer, link)))
            self.after(noticed_after_s + redial_after_s, partial(self.dial, first, second.peer))


def _key(source: Peer, target: Peer) -> tuple[Peer, Peer]:
    """Whoever dials comes first: a host dials whoever runs its cell, and a coordinator the other roles."""
    return (
        (target, source)
        if _DIALLING_ORDER.index(source.role) > _DIALLING_ORDER.index(target.role)
        else (source, target)
    )


class Process:
    """One life of a node, and its `World`."""

    def __init__(self, network: Network, peer: Peer, clock_offset_s: Callable[[], float]) -> None:
        self.peer, self.alive, self.paused_until = peer, True, 0.0
        self.linked: dict[Peer, _Link] = {}
        self._network, self._clock_offset_s = network, clock_offset_s
        self._backlog: deque[Callable[[], object]] = deque()
        self._poll_at = float("inf")
        self._worker_free_at = 0.0
        self._jobs: deque[tuple[Callable[[], Any], Future[Any]]] = deque()
        self._blocked_s = 0.0
        """For how long the job that has just run holds up the worker."""
        self._slept_s = 0.0

    def start(self, build: Callable[[World], Node]) -> None:
        self.node = build(self)
        self._network.processes[self.peer] = self
        self._wake(0.0)

    def kill(self, silently: bool = False) -> None:
        if self.alive:
            self.alive = False
            self._network.remove(self, silently)

    def pause(self, seconds: float) -> None:
        self.paused_until = max(self.paused_until, self._network.now + seconds)
        self._network.after(seconds + 1e-9, partial(self.deliver, lambda: None))

    def suspend(self, seconds: float) -> None:
        """A pause that its monotonic clock does not count."""
        self.pause(seconds)
        self._slept_s += seconds

    def true_now(self) -> float:
        return self._network.now

    def now(self) -> float:
        return self._network.now - self._slept_s

    def wall(self) -> float:
        return EPOCH + self._network.now + self._clock_offset_s()

    def entropy(self, size: int) -> bytes:
        return self._network.draw.randbytes(size)

    def send(self, peers: Iterable[Peer], message: Message) -> None:
        frame = encode(message)
        for peer in peers:
            if self.alive:
                self._network.send(self, peer, frame)

    def prepare(self, peers: Iterable[Peer], callers: Iterable[Peer]) -> None:
        """Virtual links need no warming."""

    def serve(self, cells: Iterable[int], is_calm: bool = False, idle_until: float = 0.0) -> None:
        self._network.serve(self, set(cells))

    def route_to(self, cell: int) -> Route:
        is_sound = self._network.now >= self._network.rerouted_at.get(self.peer, 0.0)
        from_at, until = self._network.cut_off_during.get(self.peer, (0.0, 0.0))
        return (
            DIRECT if is_sound else Route(-math.inf, DIRECT.way_back_s, from_at <= self._network.now < until)
        )

    def submit(self, work: Callable[[], T]) -> Future[T]:
        future: Future[T] = Future()
        self._worker_free_at = max(self._worker_free_at, self._network.now) + self._network.draw.uniform(
            0.0002, 0.004
        )
        self._network.after(
            self._worker_free_at - self._network.now,
            partial(self.deliver, partial(self._queue, work, future)),
        )
        return future

    def block(self, seconds: float) -> None:
        """Makes the running job take so much longer. Its effects come at once, and its result late."""
        self._blocked_s += seconds

    def deliver(self, event: Callable[[], object]) -> None:
        """Run this now, or after the pause, in order."""
        self._backlog.append(event)
        while self._backlog and self.alive and self.paused_until <= self._network.now:
            try:
                self._backlog.popleft()()
            except Killed:
                return
            self._wake(0.0)

    def receive(self, peer: Peer, frame: bytes, link: _Link) -> None:
        if peer.role == self.peer.role or self.linked.get(peer) is link:
            try:
                self.node.receive(peer, decode(frame, from_a_host=peer.role == "host"))
            except Rejected as rejection:
                self._network.dropped[str(rejection)] += 1
            except OtherVersion:
                self._network.dropped["other_version"] += 1
            except Malformed:
                self._network.dropped["malformed"] += 1

    def link(self, peer: Peer, link: _Link) -> None:
        if peer in self.linked:
            self.unlink(peer, self.linked[peer])
        self.linked[peer] = link
        self.node.connected(peer)

    def unlink(self, peer: Peer, link: _Link) -> None:
        if self.linked.get(peer) is link:
            del self.linked[peer]
            self.node.disconnected(peer)

    def _queue(self, work: Callable[[], Any], future: Future[Any]) -> None:
        self._jobs.append((work, future))
        self._work()

    def _work(self) -> None:
        while self._jobs and not self._blocked_s:
            work, future = self._jobs.popleft()
            run_into(work, outcome := Future[Any]())
            if self._blocked_s:
                self._network.after(
                    self._blocked_s, partial(self.deliver, partial(self._unblock, outcome, future))
                )
            else:
                run_into(outcome.result, future)

    def _unblock(self, outcome: Future[Any], future: Future[Any]) -> None:
        self._blocked_s = 0.0
        run_into(outcome.result, future)
        self._work()

    def _wake(self, seconds: float) -> None:
        if (due := self._network.now + max(seconds, _STEP_S)) < self._poll_at:
            self._poll_at = due
            self._network.after(due - self._network.now, partial(self._poll, due))

    def _poll(self, due: float) -> None:
        if due == self._poll_at and self.alive:
            self._poll_at = float("inf")
            if self.paused_until <= self._network.now:
                try:
                    self._wake(self.node.poll())
                except Killed:
                    return


def run_into(work: Callable[[], Any], future: Future[Any]) -> None:
    try:
        future.set_result(work())
    except Exception as error:
        future.set_exception(error)
