"""Links to the auditor's workers, from their replica and from concentrators.

A worker shows its replica's certificate. One on another machine has an address of its own. One on the
replica's machine is dialled at the replica's port, with a first byte that names it: see `handed_callers`.
"""

import asyncio
import logging
import math
import socket
import time
from collections.abc import Awaitable, Callable, Iterable
from contextlib import ExitStack
from functools import partial

from hushgrid.fleet.names import Credential, Peer, peer_name
from hushgrid.protocol import messages as m
from hushgrid.protocol.auditor.workers import owner_of
from hushgrid.system import memory, tcp
from hushgrid.system.errors import Rejected
from hushgrid.transport.config import NodeConfig
from hushgrid.transport.handed_callers import first_byte_for
from hushgrid.transport.link import BULK_CHUNK_BYTES, Link
from hushgrid.transport.membership import FileMembership
from hushgrid.transport.peers import PROOFS_QUEUE_BYTES, QUEUE_BYTES, objection
from hushgrid.transport.runtime import Runtime

_REDIAL_S = 0.5
_UNREACHED_S = 3.0
_OBJECTS_A_CELL = 250_000  # over twice what an interval leaves for the collector
_COLLECTS_WITHIN_S = 1.0

log = logging.getLogger(__name__)


class BetweenServers:
    """The part of a link's `Owner` that is idle where neither a host nor the authority may call."""

    def signed_directory(self) -> bytes:
        raise Rejected("wrong_peer")

    def authority_frame(self, link: Link, frame: bytes) -> None:
        raise Rejected("wrong_peer")

    def link_used(self, link: Link, cpu_s: float) -> None:
        """Only hosts have budgets."""


class LinkToAWorker(BetweenServers):
    """It is dialled again whenever it is lost."""

    def __init__(
        self,
        loop: asyncio.AbstractEventLoop,
        membership: FileMembership,
        replica: Peer,
        connect: Callable[[], Awaitable[socket.socket]],
        handshake_s: float,
        hear: Callable[[memoryview], None],
        lost: Callable[[str | None], None] = lambda reason: None,
    ) -> None:
        self.loop = loop
        self._membership = membership
        self._replica = replica
        self._connect = connect
        self._handshake_s = handshake_s
        self._hear = hear
        self._lost = lost
        self._unanswered_since = math.inf
        self.failing_since = math.inf
        """A cut path shows only after `silence_s`, so this counts from the first frame that had no answer."""
        self._dial()

    @property
    def is_lost(self) -> bool:
        """Whether what is sent now is dropped. While it is being dialled, that waits."""
        return self._link.closed

    @property
    def binding(self) -> bytes:
        return self._link.binding

    def send(self, frame: bytes) -> None:
        self._unanswered_since = min(self._unanswered_since, time.monotonic())
        self._link.send(frame, PROOFS_QUEUE_BYTES)

    def tick(self) -> None:
        link, age_s = self._link, time.monotonic() - self._dialled_at
        if link.closed:
            if age_s > _REDIAL_S:
                self._dial()
        elif not link.up and age_s > self._handshake_s:
            link.close("slow_handshake")
        elif link.credential and (reason := objection(self._membership.directory, link.credential)):
            link.close(reason)

    def hang_up(self, reason: str | None = None) -> None:
        """The next `tick` dials again."""
        self._link.close(reason)

    def admit(self, link: Link, credential: Credential) -> None:
        if credential.peer != self._replica:
            raise Rejected("wrong_peer")
        if reason := objection(self._membership.directory, credential):
            raise Rejected(reason)
        link.deframer.limit_bytes, link.chunk_bytes = QUEUE_BYTES, BULK_CHUNK_BYTES

    def link_up(self, link: Link) -> None:
        self.failing_since = self._unanswered_since = math.inf

    def link_frame(self, link: Link, frame: memoryview) -> None:
        self._unanswered_since = math.inf
        self._hear(frame)

    def link_closed(self, link: Link, reason: str | None) -> None:
        self.failing_since = min(self.failing_since, self._unanswered_since, time.monotonic())
        self._connecting.cancel()
        self._lost(reason)

    def _dial(self) -> None:
        self._link = Link(self, self._membership.identity.dialling, self._replica)
        self._dialled_at = time.monotonic()
        self._connecting = self.loop.create_task(self._start(self._link))

    async def _start(self, link: Link) -> None:
        try:
            link.start(await self._connect())
        except (OSError, ValueError) as error:
            link.close(str(error))


async def connect(address: str, config: NodeConfig, first_byte: bytes = b"") -> socket.socket:
    connection = await tcp.connect(address)
    tcp.tune(connection, config.limits.silence_s)
    connection.send(first_byte)
    return connection


class ConcentratorRuntime(Runtime):
    """It sends a cell's messages for a replica to that cell's worker, so cells know of no workers."""

    _workers: dict[Peer, dict[tuple[int, str], LinkToAWorker]]
    """By replica, and then by each worker's number and address. It has only those that are up."""
    _listed: dict[Peer, list[str | None]]
    _routes: dict[tuple[Peer, int], tuple[int, int | None]]
    """By replica and cell: the newest plan, and the worker that has its proofs."""
    _is_idle = False

    def _attach(
        self,
        loop: asyncio.AbstractEventLoop,
        membership: FileMembership,
        listener: socket.socket | None,
        stack: ExitStack,
    ) -> None:
        self._workers, self._listed, self._routes = {}, {}, {}
        super()._attach(loop, membership, listener, stack)
        stack.callback(self._hang_up_on_workers)

    def send(self, peers: Iterable[Peer], message: m.Message) -> None:
        if not (self._workers and isinstance(message, m.OfACell)):
            return super().send(peers, message)
        frame = m.encode(message)
        for replica in peers:
            if link := self._link_for(replica, message):
                link.send(frame)
            else:
                self._send_frame(replica, frame)

    def serve(self, cells: Iterable[int], is_calm: bool = False, idle_until: float = 0.0) -> None:
        super().serve(served := [*cells], is_calm, idle_until)
        was_idle, self._is_idle = self._is_idle, idle_until > self.now() + _COLLECTS_WITHIN_S
        if self._is_idle and not was_idle:
            memory.collect_garbage(_OBJECTS_A_CELL * max(1, len(served)))

    def disconnected(self, peer: Peer) -> None:
        if peer in self._listed:
            self._follow(peer, [])
        super().disconnected(peer)

    def _deliver(self, peer: Peer, message: m.Message) -> None:
        if peer.role == "auditor" and isinstance(message, m.Workers):
            return self._follow(peer, message.addresses)
        super()._deliver(peer, message)

    def _tick(self) -> None:
        super()._tick()
        for links in self._workers.values():
            for link in links.values():
                link.tick()

    def _link_for(self, replica: Peer, message: m.OfACell) -> LinkToAWorker | None:
        """A plan stays with one worker while that is up. The replica stands in for one out of reach."""
        listed = self._listed.get(replica, [])
        plan, worker = self._routes.get((replica, message.cell), (None, None))
        if plan != message.plan or worker is None or worker >= len(listed) or listed[worker] is None:
            worker = owner_of(message.cell, [address is not None for address in listed])
            self._routes[replica, message.cell] = message.plan, worker
        if worker is None:
            return None
        link = self._workers[replica][worker, listed[worker] or ""]
        if time.monotonic() - link.failing_since > _UNREACHED_S:
            self.drop("worker_out_of_reach", replica)
            return None
        return link

    def _follow(self, replica: Peer, listed: list[str | None]) -> None:
        old, wanted = (
            self._workers.get(replica, {}),
            [(n, at) for n, at in enumerate(listed) if at is not None],
        )
        self._listed[replica] = listed
        self._workers[replica] = {
            each: old.pop(each) if each in old else self._dial(replica, *each) for each in wanted
        }
        for link in old.values():
            link.hang_up()

    def _dial(self, replica: Peer, worker: int, address: str) -> LinkToAWorker:
        config = self._config

        def reach() -> Awaitable[socket.socket]:
            if address:
                return connect(address, config)
            own = config.dial.get(peer_name(replica)) or self.membership.directory.address(replica)
            return connect(own or "", config, first_byte_for(worker))

        hear = partial(self.frame, replica)
        return LinkToAWorker(self._loop, self.membership, replica, reach, config.limits.handshake_s, hear)

    def _hang_up_on_workers(self) -> None:
        for replica in self._listed:
            self._follow(replica, [])
