"""`python meddler.py ATTACK RUN`: a run's real coordinator, behind a relay that meddles with its messages.

Whenever the coordinator asks for an opening, the relay then asks for the same over the whole fleet.
"""

import sys
from collections.abc import Callable, Iterable
from unittest.mock import patch

import numpy as np
from msgspec.structs import replace

from hushgrid.consensus.plan import Role
from hushgrid.fleet.names import Peer
from hushgrid.protocol import messages as m
from hushgrid.protocol.record import pack_flags
from hushgrid.protocol.world import Node, World
from hushgrid_testbed.cluster import node
from hushgrid_testbed.faults.injection import Relay

HOMES, GENERATORS = 40, 2
VICTIM = Peer("host", 7)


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
    """The victim is asked for its row too. All that it hands in is too late."""

    def forward(self, peer: Peer, message: m.Message) -> None:
        if peer != VICTIM or not isinstance(message, m.Out):
            super().forward(peer, message)

    def receive(self, peer: Peer, message: m.Message) -> None:
        if peer != VICTIM or not isinstance(message, m.HandIn):
            super().receive(peer, message)
        elif message.bid:
            super().forward(VICTIM, m.Ask(message.plan, 0, row=True))


class LateBegin(LateAnswer):
    """The victim gets its `Begin` once the price is found without it, and no more until its row is in."""

    _held: m.Begin | None = None

    def forward(self, peer: Peer, message: m.Message) -> None:
        if peer == VICTIM and isinstance(message, m.Begin):
            self._held = message
        if self._held and isinstance(message, m.AskCountersignature):
            super().forward(VICTIM, self._held)
        if not (self._held and peer == VICTIM):
            super().forward(peer, message)

    def receive(self, peer: Peer, message: m.Message) -> None:
        if peer == VICTIM and isinstance(message, m.HandIn) and message.row:
            self._held = None
        super().receive(peer, message)


class FleetOfOne(Meddler):
    """No role counts any edge."""

    def forward(self, peer: Peer, message: m.Message) -> None:
        super().forward(peer, replace(message, role=Role()) if isinstance(message, m.Begin) else message)


if __name__ == "__main__":
    with patch.object(node, "FaultyCoordinator", globals()[sys.argv[1]]):
        node.main(sys.argv[2], "coordinator-0")
