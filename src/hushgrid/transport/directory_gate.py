"""Holds back a server's `NewDirectory` until its parts have been fetched, and what follows it too.

So a node sees a new directory and then the request that needs it, just as if it had come in one message.
After a while the messages behind it go ahead, lest a long fetch look like a dead peer.
"""

import time
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial

from hushgrid.fleet.names import Peer
from hushgrid.protocol.messages import Message, NewDirectory
from hushgrid.transport.membership import FileMembership

HOLD_BACK_S = 1.0
_MOST_HELD_BACK = 256


@dataclass
class _Queue:
    ends_at: float
    messages: list[Message] = field(default_factory=list)


class DirectoryGate:
    def __init__(
        self,
        membership: FileMembership,
        send: Callable[[Peer, bytes], None],
        deliver: Callable[[Peer, Message], None],
    ) -> None:
        self._membership = membership
        self._send = send
        self._deliver = deliver
        self._queues: dict[Peer, _Queue] = {}

    def holds_back(self, peer: Peer, message: Message) -> bool:
        """Takes a server's message. If it returns true, it delivers the message later."""
        if isinstance(message, NewDirectory) and (hashes := self._membership.to_fetch(message.signed)):
            self._queues.setdefault(peer, _Queue(time.monotonic() + HOLD_BACK_S))
            done = partial(self._fetched, peer, message)
            self._membership.fetcher.fetch(peer, hashes, partial(self._send, peer), done)
            return True
        if (queue := self._queues.get(peer)) is None:
            return False
        queue.messages.append(message)
        if len(queue.messages) >= _MOST_HELD_BACK:
            self._let_go(peer)
        return True

    def disconnected(self, peer: Peer) -> None:
        self._membership.fetcher.forget(peer)
        self._let_go(peer)

    def tick(self) -> None:
        for peer in [peer for peer, queue in self._queues.items() if time.monotonic() >= queue.ends_at]:
            self._let_go(peer)

    def _fetched(self, peer: Peer, message: NewDirectory) -> None:
        self._deliver(peer, message)
        self._let_go(peer)

    def _let_go(self, peer: Peer) -> None:
        if queue := self._queues.pop(peer, None):
            for message in queue.messages:
                self._deliver(peer, message)
