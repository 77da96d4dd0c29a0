"""`python meddler.py ATTACK RUN`: a run's real coordinator, behind a relay that meddles with its messages.

Whenever the coordinator asks for an opening, the relay then asks for the same over the whole fleet.
"""

import sys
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


class Meddler(Relay):
    def __init__(self, world: World, _faults: object, _number: int, build: Callable[[World], Node]) -> None:
        super().__init__(world)
        self.node = build(self)
        self.connected = self.node.connected
        self.disconnected = self.node.disconnected

    def send(self, peers: Iterable[Peer], message: m.Message) -> None:
        if isinstance(message, m.Hurry) and isinstance(message.request, m.RollCall):
            message = message.request  # so that it is meddled with too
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
    """The neighbour gets no roll call, and is evicted. What the victim then hands in is too late."""

    def forward(self, peer: Peer, message: m.Message) -> None:
        if not (peer == NEIGHBOUR and isinstance(message, m.RollCall)):
            super().forward(peer, message)

    def receive(self, peer: Peer, message: m.Message) -> None:
        if not (peer == VICTIM and isinstance(message, m.RecoveryReply)):
            super().receive(peer, message)


class LateRollCall(Meddler):
    """The victim gets its roll call once the price is found without it, and nothing else until it reports."""

    _held: m.RollCall | None = None

    def forward(self, peer: Peer, message: m.Message) -> None:
        if peer == VICTIM and isinstance(message, m.RollCall):
            self._held = message
        if self._held and isinstance(message, m.AskCountersignature):
            super().forward(VICTIM, self._held)
        if not (self._held and peer == VICTIM):
            super().forward(peer, message)

    def receive(self, peer: Peer, message: m.Message) -> None:
        if peer == VICTIM and isinstance(message, m.Report):
            self._held = None
        super().receive(peer, message)


class FleetOfOne(Meddler):
    """Every roll call voids every edge."""

    def forward(self, peer: Peer, message: m.Message) -> None:
        super().forward(peer, alone(message) if isinstance(message, m.RollCall) else message)


if __name__ == "__main__":
    with patch.object(node, "FaultyCoordinator", globals()[sys.argv[1]]):
        node.main(sys.argv[2], "coordinator-0")
