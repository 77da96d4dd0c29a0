"""A listening socket for asyncio's servers that limits the callers who have not proved who they are.

It counts them as they are accepted, so before TLS has spent any memory on them. When there are too many, the
oldest caller from the busiest address is dropped. Refusing the newest would let idle callers lock others out.
"""

import asyncio.sslproto
import socket
from collections import Counter
from contextlib import suppress
from typing import Any

_MAX_STRANGERS = 64

# From 256 kB. Each caller's buffer stays until the garbage is next collected, and hundreds can come by then.
asyncio.sslproto.SSLProtocol.max_size = 16 * 1024


class Listener(socket.socket):
    def __init__(self, listening: socket.socket) -> None:
        """Takes that socket over."""
        super().__init__(fileno=listening.detach())
        self._strangers: dict[socket.socket, str] = {}
        """Each one's IP address, oldest first."""
        self._has_dropped = False

    def accept(self) -> tuple[socket.socket, Any]:
        if self._has_dropped:
            self._has_dropped = False
            raise BlockingIOError  # gives the event loop a turn, to free what that caller held
        link, address = super().accept()
        self._strangers = {each: host for each, host in self._strangers.items() if each.fileno() >= 0}
        self._strangers[link] = address[0]
        if len(self._strangers) > _MAX_STRANGERS:
            self._drop_one()
        return link, address

    def trust(self, fileno: int) -> None:
        """That caller has proved who it is, and is never dropped for another."""
        self._strangers = {each: host for each, host in self._strangers.items() if each.fileno() != fileno}

    def _drop_one(self) -> None:
        counts = Counter(self._strangers.values())
        link = max(self._strangers, key=lambda each: counts[self._strangers[each]])
        del self._strangers[link]
        self._has_dropped = True
        with suppress(OSError):
            link.shutdown(socket.SHUT_RDWR)  # its server then closes it
