"""`python meddler.py ATTACK RUN`: the real coordinator of a run, behind a relay that meddles with its messages.

Whenever the coordinator asks for an opening, the relay then asks for the same over the whole fleet.
"""

import sys
from collections import deque
from collections.abc import Callable, Iterable
from unittest.mock import patch

import numpy as np
from msgspec.structs import replace

from hushgrid.fleet.names import Peer
from hushgrid.protocol import messages as m
from hushgrid.protocol.record import pack_flags
from hushgrid.protocol.world import Node, World
from hushgrid_testbed.attack.active.strategies import alone
from hushgrid_testbed.cluster import node
from hushgrid_testbed.faults.injection import Relay

HOMES, GENERATORS, HOSTS = 240, 2, 8
VICTIM, NEIGHBOUR = Peer("host", 7), Peer("host", 6)
"""Neither has a generator."""
HELD_S = 6.0


class Meddler(Relay):
    def __init__(self, world: World, _faults: object, _number: int, build: Callable[[World], Node]) -> None:
        super().__init__(world)
        self.node = build(self)
        self.connected = self.node.connected
        self.disconnected = self.node.disconnected

    def send(self, peers: Iterable[Peer], message: m.Message) -> None:
        for peer in peers:
            self.forward(peer, message)
            if isinstance(message, m.AskOpening):
                everyone = pack_flags(np.ones(HOMES + GENERATORS, np.bool_))
                self.forward(peer, replace(message, nonce=-message.nonce, participants=everyone))

    def forward(self, peer: Peer, message: m.Message) -> None:
        self.world.send([peer], message)

    def receive(self, peer: Peer, message: m.Message) -> None:
        self.node.receive(peer, message)

    def poll(self) -> float:
        return self.node.poll()


class LateAnswer(Meddler):
    """The neighbour gets no roll call, and is evicted. What the victim then hands in comes too late to count."""

    def forward(self, peer: Peer, message: m.Message) -> None:
        if not (peer == NEIGHBOUR and isinstance(message, m.RollCall)):
            super().forward(peer, message)

    def receive(self, peer: Peer, message: m.Message) -> None:
        if not (peer == VICTIM and isinstance(message, m.RecoveryReply)):
            super().receive(peer, message)


class LateRollCall(Meddler):
    """The victim gets its roll call once it has been evicted, and all that follows it as much later."""

    def __init__(self, *arguments) -> None:
        self._held: deque[tuple[float, m.Message]] = deque()
        super().__init__(*arguments)

    def forward(self, peer: Peer, message: m.Message) -> None:
        if peer == VICTIM and (self._held or isinstance(message, m.RollCall)):
            self._held.append((self.now() + HELD_S, message))
        else:
            super().forward(peer, message)

    def poll(self) -> float:
        while self._held and self._held[0][0] <= self.now():
            super().forward(VICTIM, self._held.popleft()[1])
        return min(0.05, super().poll())


class FleetOfOne(Meddler):
    """Every roll call voids every edge."""

    def forward(self, peer: Peer, message: m.Message) -> None:
        super().forward(peer, alone(message) if isinstance(message, m.RollCall) else message)


if __name__ == "__main__":
    with patch.object(node, "FaultyCoordinator", globals()[sys.argv[1]]):
        node.main(sys.argv[2], "coordinator-0")
