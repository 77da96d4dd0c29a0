"""A replica and the workers on its machine share one port, so that they need no address or firewall rule.

A caller that wants a worker sends one byte before its TLS handshake, and no handshake begins with such a
byte. The replica hands the connection itself to that worker, and sees nothing more of it.
"""

import asyncio
import contextlib
import socket
import ssl
from collections.abc import Mapping
from typing import Any

from hushgrid.protocol.messages import MOST_WORKERS
from hushgrid.transport.acceptor import Acceptor
from hushgrid.transport.config import NodeConfig
from hushgrid.transport.link import Link, Owner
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
    ) -> None:
        super().__init__(loop, config, membership, None, events)
        self._acceptor = Acceptor(
            self, listener, config.limits, lambda: _Caller(self, membership.identity.answering, doors)
        )


class _Caller(Link):
    def __init__(self, owner: Owner, context: ssl.SSLContext, doors: Doors) -> None:
        super().__init__(owner, context, None)
        self._doors = doors
        self._is_for_the_replica = False

    def _read(self) -> bool:
        assert self._tcp is not None
        if self._is_for_the_replica:
            return super()._read()
        try:
            first = self._tcp.recv(1, socket.MSG_PEEK)
        except BlockingIOError:
            return True
        if (worker := int.from_bytes(first) - _FIRST_WORKER) < 0:
            self._is_for_the_replica = True
            return super()._read()
        self._tcp.recv(1)
        if door := self._doors.get(worker):
            with contextlib.suppress(OSError):  # the caller will dial again
                socket.send_fds(door, [self._tcp.getpeername()[0].encode()], [self._tcp.fileno()])
        self.close()
        return True
