"""The listening socket, and the callers who have not yet shown who they are.

Strangers get a bounded number of places, each for a bounded time. When all are taken, the oldest caller
from the busiest address makes room, so a flood from a few addresses can't shut anyone else out.
"""

import socket
import time
from collections.abc import Callable

from hushgrid.wire import tcp
from hushgrid.wire.config import Limits
from hushgrid.wire.link import Link, Owner

_ACCEPTS_A_TURN = 64


class Door:
    def __init__(
        self, owner: Owner, listener: socket.socket, limits: Limits, new_link: Callable[[], Link]
    ) -> None:
        self._loop = owner.loop
        self._listener = listener
        self._limits = limits
        self._new_link = new_link
        self._source: dict[Link, str] = {}
        self._by_source: dict[str, dict[Link, None]] = {}
        self._loop.add_reader(listener.fileno(), self._accept)
        self._resting = False

    def forget(self, link: Link) -> None:
        """It has been admitted, or has closed."""
        source = self._source.pop(link, None)
        if source is not None:
            del self._by_source[source][link]
            if not self._by_source[source]:
                del self._by_source[source]

    def tick(self) -> None:
        overdue_before = time.monotonic() - self._limits.handshake_s
        for link in [link for link in self._source if link.started_at and link.started_at < overdue_before]:
            link.close("slow_handshake")
        if self._resting:
            self._resting = False
            self._loop.add_reader(self._listener.fileno(), self._accept)

    def close(self) -> None:
        self._loop.remove_reader(self._listener.fileno())
        for link in list(self._source):
            link.close()

    def _accept(self) -> None:
        for _ in range(_ACCEPTS_A_TURN):
            try:
                caller, (source, *_rest) = self._listener.accept()
            except (BlockingIOError, ConnectionAbortedError):
                return
            except OSError:  # out of files: spinning on the listener would starve the links that we have
                self._resting = True
                self._loop.remove_reader(self._listener.fileno())
                return
            if len(self._source) >= self._limits.handshakes:
                busiest = max(self._by_source.values(), key=len)
                next(iter(busiest)).close("too_many_handshakes")
            tcp.tune(caller, self._limits.silence_s)
            link = self._new_link()
            self._source[link] = source
            self._by_source.setdefault(source, {})[link] = None
            link.start(caller)
