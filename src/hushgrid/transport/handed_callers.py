"""A replica and the workers on its machine share one port, so that they need no address or firewall rule.

A caller that wants a worker sends one byte before its TLS handshake, and no handshake begins with such a
byte. The replica hands the connection itself to that worker, and sees nothing more of it.
A coordinator that comes to leave its posts sends another such byte: see `deposits`.
"""

import asyncio
import contextlib
import socket
import ssl
from collections.abc import Callable, Mapping
from typing import Any

from hushgrid.fleet.names import Credential
from hushgrid.protocol.messages import MOST_WORKERS
from hushgrid.protocol.timeouts import TERM_STANDS_S
from hushgrid.system.errors import Rejected
from hushgrid.transport import deposits
from hushgrid.transport.acceptor import Acceptor
from hushgrid.transport.config import NodeConfig
from hushgrid.transport.link import KEY_IN_USE, Link, Owner
from hushgrid.transport.links import Links
from hushgrid.transport.membership import FileMembership
from hushgrid.transport.peers import Events

_FIRST_WORKER = 256 - MOST_WORKERS

Doors = Mapping[int, socket.socket]
"""By worker: the Unix socket through which it is handed its callers."""


def first_byte_for(worker: int) -> bytes:
    return bytes([_FIRST_WORKER + worker])


class HandedCallers(socket.socket):
    """A worker's end of that Unix socket. It serves as its listener."""

    def accept(self) -> tuple[socket.socket, Any]:
        source, descriptors, _, _ = socket.recv_fds(self, 256, 1)
        if not descriptors:
            raise ConnectionAbortedError
        return socket.socket(fileno=descriptors[0]), (source.decode(),)


class ReplicaLinks(Links):
    def __init__(
        self,
        loop: asyncio.AbstractEventLoop,
        config: NodeConfig,
        membership: FileMembership,
        listener: socket.socket,
        events: Events,
        doors: Doors,
        answer_deposit: Callable[[bytes], asyncio.Future[bytes]],
    ) -> None:
        self._answer_deposit = answer_deposit
        self._deposits: dict[Link, asyncio.Future[bytes] | None] = {}
        """Each keeps a stranger's place, so they are few and short. It has an answer once its frame came."""
        super().__init__(loop, config, membership, None, events)
        self._acceptor = Acceptor(
            self, listener, config.limits, lambda: _Caller(self, membership.identity.answering, doors)
        )

    def admit(self, link: Link, credential: Credential) -> None:
        """Refuses a running copy of a coordinator, or the two would take the term from each other."""
        super().admit(link, credential)
        if credential.peer.role != "coordinator" or (isinstance(link, _Caller) and link.is_a_deposit):
            return
        first = self._answered.get(credential.peer)
        if first and first.credential == credential and first.was_used_within(TERM_STANDS_S):
            raise Rejected(KEY_IN_USE)

    def link_up(self, link: Link) -> None:
        if isinstance(link, _Caller) and link.is_a_deposit:
            link.deframer.limit_bytes = deposits.MOST_BYTES
            self._deposits[link] = None
        else:
            super().link_up(link)

    def link_frame(self, link: Link, frame: memoryview) -> None:
        def send(answer: asyncio.Future[bytes]) -> None:
            if not answer.cancelled():
                link.send(answer.result(), deposits.MOST_BYTES)

        if link not in self._deposits:
            super().link_frame(link, frame)
        elif link.peer.role != "coordinator" or self._deposits[link]:
            link.close("unexpected_message")
        else:
            self._deposits[link] = answer = self._answer_deposit(bytes(frame))
            answer.add_done_callback(send)

    def link_closed(self, link: Link, reason: str | None) -> None:
        if link not in self._deposits:
            return super().link_closed(link, reason)
        assert isinstance(self._acceptor, Acceptor)
        self._acceptor.forget(link)
        if answer := self._deposits.pop(link):
            answer.cancel()


class _Caller(Link):
    def __init__(self, owner: Owner, context: ssl.SSLContext, doors: Doors) -> None:
        super().__init__(owner, context, None)
        self._doors = doors
        self._is_for_the_replica = False
        self.is_a_deposit = False

    def _read(self) -> bool:
        assert self._tcp is not None
        if self._is_for_the_replica:
            return super()._read()
        try:
            first = self._tcp.recv(1, socket.MSG_PEEK)
        except BlockingIOError:
            return True
        if first == deposits.FIRST_BYTE:
            self._tcp.recv(1)
            self.is_a_deposit = True
        if (worker := int.from_bytes(first) - _FIRST_WORKER) < 0:
            self._is_for_the_replica = True
            return super()._read()
        self._tcp.recv(1)
        if door := self._doors.get(worker):
            with contextlib.suppress(OSError):  # the caller will dial again
                socket.send_fds(door, [self._tcp.getpeername()[0].encode()], [self._tcp.fileno()])
        self.close()
        return True
