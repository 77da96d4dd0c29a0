"""Runs a state machine as a `Node`: it turns what happens into events, and carries out each step."""

from collections import deque
from collections.abc import Callable
from concurrent.futures import Future
from functools import partial
from typing import Any

from hushgrid.fleet.directory import ConflictingDirectory
from hushgrid.fleet.names import Peer
from hushgrid.protocol.cell.concentrator import Concentrator
from hushgrid.protocol.messages import Message, NewDirectory
from hushgrid.protocol.step import Connected, Disconnected, Done, Event, Job, Machine, Received, Step, Tick
from hushgrid.protocol.world import Membership, World
from hushgrid.system.errors import Rejected

_MAX_JOBS = 4096
_TICK = Tick()


class Driver:
    def __init__(
        self, world: World, membership: Membership, machine: Machine, run: Callable[[Job[Any]], Any]
    ) -> None:
        """`run` carries out one job, on the world's worker thread."""
        self._world = world
        self._membership = membership
        self._machine = machine
        self._run = run
        self._jobs: deque[tuple[Job[Any], Future[Any]]] = deque()

    def connected(self, peer: Peer) -> None:
        self._handle(Connected(peer))

    def disconnected(self, peer: Peer) -> None:
        self._handle(Disconnected(peer))

    def receive(self, peer: Peer, message: Message) -> None:
        if len(self._jobs) > _MAX_JOBS:
            raise Rejected("disk_backlog")
        if isinstance(message, NewDirectory):  # it is signed, so it may come from anyone
            self._adopt(peer, message.signed)
        if rejection := self._handle(Received(peer, message)).rejected:
            raise rejection

    def poll(self) -> float:
        while self._jobs and self._jobs[0][1].done():
            job, future = self._jobs.popleft()
            error = future.exception()
            self._handle(Done(job, None if error else future.result(), error))
        return self._handle(_TICK).wake_in_s

    def _adopt(self, sender: Peer, signed: bytes) -> None:
        """A coordinator that is behind gets the newer one, since its hosts may have moved to other brokers.

        So is one whose directory conflicts, so that its console raises the alarm too.
        """
        try:
            self._membership.adopt(signed)
        except ConflictingDirectory:
            self._send_own(sender)
            raise
        if self._membership.signed != signed:
            self._send_own(sender)

    def _send_own(self, peer: Peer) -> None:
        if peer.role == "coordinator" and not self._membership.fleet.part:
            self._world.send([peer], NewDirectory(self._membership.signed))

    def _handle(self, event: Event) -> Step:
        step = self._machine.step(event)
        for job in step.save:
            self._start(job)
        for peers, message in step.send:
            self._world.send(peers, message)
        for job in step.do:
            self._start(job)
        return step

    def _start(self, job: Job[Any]) -> None:
        self._jobs.append((job, self._world.submit(partial(self._run, job))))


class CellsDriver(Driver):
    """For a node that runs cells. It has the world link up with their hosts."""

    concentrator: Concentrator
    _served: tuple[tuple[int, ...], bool, int] | None = None

    def __init__(
        self, world: World, membership: Membership, machine: Machine, run: Callable[[Job[Any]], Any]
    ) -> None:
        super().__init__(world, membership, machine, run)
        self.concentrator.route_to = world.route_to

    def poll(self) -> float:
        wake_in_s = super().poll()
        cells = self.concentrator
        if self._served != (served := (tuple(cells.served), cells.is_calm(), int(cells.idle_until()))):
            self._served = served
            self._world.serve(*served)
        return wake_in_s
