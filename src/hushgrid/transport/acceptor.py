"""The listening socket, and the callers who have not yet shown who they are.

Strangers get a bounded number of places, each for a bounded time. When all are taken, the oldest caller
from the busiest address makes room, so a flood from a few addresses can't shut anyone else out.

It takes a whole handshake to learn that a caller is cut off. Further callers from that address then queue,
and are let in a few at a time. They are not refused, since honest hosts may share the address.
"""

import socket
import time
from collections import deque
from collections.abc import Callable

from hushgrid.system import tcp
from hushgrid.transport.config import Limits
from hushgrid.transport.link import Link, Owner
from hushgrid.transport.places import Places

_ACCEPTS_A_TURN = 64
_QUEUED_CALLERS = 256  # for each address
_QUEUED_CALLERS_A_TICK = 8  # about 5% of the thread


class Acceptor:
    def __init__(
        self, owner: Owner, listener: socket.socket, limits: Limits, new_link: Callable[[], Link]
    ) -> None:
        self._loop = owner.loop
        self._listener = listener
        self._limits = limits
        self._new_link = new_link
        self._strangers: Places[Link] = Places(limits.handshakes)
        self._queues: dict[str, deque[socket.socket]] = {}
        self._loop.add_reader(listener.fileno(), self._accept)
        self._resting = False

    def forget(self, link: Link) -> None:
        """It has been admitted, or has closed."""
        self._strangers.leave(link)

    def slow_down(self, link: Link) -> None:
        """Make callers from this stranger's address queue, until a tick finds none waiting."""
        self._queues.setdefault(self._strangers.group_of(link), deque())

    def tick(self) -> None:
        overdue_before = time.monotonic() - self._limits.handshake_s
        for link in self._strangers:
            if link.started_at and link.started_at < overdue_before:
                link.close("slow_handshake")
        self._queues = {source: queue for source, queue in self._queues.items() if queue}
        for source, queue in list(self._queues.items()):
            for _ in range(min(len(queue), _QUEUED_CALLERS_A_TICK)):
                self._let_in(queue.popleft(), source)
        if self._resting:
            self._resting = False
            self._loop.add_reader(self._listener.fileno(), self._accept)

    def close(self) -> None:
        self._loop.remove_reader(self._listener.fileno())
        for link in self._strangers:
            link.close()
        for queue in self._queues.values():
            while queue:
                queue.pop().close()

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
            if source not in self._queues:
                self._let_in(caller, source)
            elif len(self._queues[source]) < _QUEUED_CALLERS:
                self._queues[source].append(caller)
            else:
                caller.close()

    def _let_in(self, caller: socket.socket, source: str) -> None:
        tcp.tune(caller, self._limits.silence_s)
        link = self._new_link()
        if pushed_out := self._strangers.take(link, source):
            pushed_out.close("too_many_handshakes")
        link.start(caller)
