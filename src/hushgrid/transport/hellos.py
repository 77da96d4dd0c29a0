"""The hellos that a node which runs cells has yet to answer.

A handshake costs as much as thirty other messages. If each were done as it was read, a crowd of callers would
hold up the answers of the hosts that are in, which would then be asked again. So hellos wait here, one for
each caller however often it repeats it, and get a short part of each turn of the event loop.

The oldest and the newest take turns. Far hosts call last, and have the most round trips still to make.
"""

import asyncio
import time
from collections import OrderedDict
from collections.abc import Callable
from itertools import cycle

from hushgrid.fleet.names import Peer
from hushgrid.transport.contact import Contact

_TURN_S = 0.003  # reading gets 10 ms of a turn, if it needs them


class Hellos:
    def __init__(self, loop: asyncio.AbstractEventLoop, answer: Callable[[Contact, bytes], None]) -> None:
        self._loop = loop
        self._answer = answer
        self._waiting: OrderedDict[Peer, tuple[Contact, bytes]] = OrderedDict()
        """In the order in which they first called."""
        self._next_turn: asyncio.Handle | None = None
        self._takes_the_newest = cycle((False, True))

    def __contains__(self, peer: Peer) -> bool:
        return peer in self._waiting

    def add(self, contact: Contact, hello: bytes) -> None:
        self._waiting[contact.peer] = contact, hello
        self._next_turn = self._next_turn or self._loop.call_soon(self._take_a_turn)

    def discard(self, peer: Peer) -> None:
        self._waiting.pop(peer, None)

    def close(self) -> None:
        self._waiting.clear()

    def _take_a_turn(self) -> None:
        self._next_turn, ends_at = None, time.monotonic() + _TURN_S
        while self._waiting:
            if time.monotonic() > ends_at:
                self._next_turn = self._loop.call_soon(self._take_a_turn)
                return
            self._answer(*self._waiting.popitem(last=next(self._takes_the_newest))[1])
