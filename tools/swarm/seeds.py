"""A home's preparations. The seeds are exchanged by the product's own `SeedExchange`."""

import random
import struct
import time
from collections.abc import Iterable
from typing import cast

from hushgrid.consensus.masks import SecretEdge
from hushgrid.fleet.names import Peer
from hushgrid.fleet.wiring import Wiring
from hushgrid.protocol import messages as m
from hushgrid.protocol.device.seeds import SeedExchange
from hushgrid.protocol.step import Context

from .cell import Place
from .compiled import native
from .peers import number_of, peer_of

_EDGE = struct.Struct("<QB32s")


class Seeds:
    """It has as much of a `Context` as seeds take."""

    __slots__ = ("_early", "_exchanges", "seat")
    now = staticmethod(time.monotonic)
    entropy = staticmethod(random.randbytes)

    def __init__(self, seat: int) -> None:
        self.seat = seat
        self._exchanges: list[_Exchange] = []
        """Two at most, since a late `Prepare` may be for an earlier one."""
        self._early: dict[int, m.Seed] = {}
        """By the neighbour that is ahead of this home."""

    def nonce(self) -> int:
        return random.getrandbits(63)

    def send(self, peers: Iterable[Peer], message: m.Message) -> None:
        for peer in peers:
            native.send(self.seat, number_of(peer), m.encode(message))

    def prepare(self, server: int, prepare: m.Prepare, place: Place) -> None:
        exchange = next((each for each in self._exchanges if each.preparation == prepare.preparation), None)
        if exchange is None:
            context, wiring = cast(Context, self), cast(Wiring, place)
            exchange = _Exchange(context, peer_of(server), prepare.preparation, wiring)
            self._exchanges = [*self._exchanges[-1:], exchange]
            early, self._early = self._early, {}
            for neighbour, seed in early.items():
                self.hear(neighbour, seed)
        exchange.answer(prepare, native.saving_s(self.seat))

    def hear(self, neighbour: int, seed: m.Seed) -> None:
        for exchange in self._exchanges:
            if exchange.preparation == seed.preparation:
                return exchange.hear(neighbour, seed.seed)
        self._early[neighbour] = seed
        return None

    def forget(self) -> None:
        self._exchanges.clear()


class _Exchange(SeedExchange):
    def _report(self) -> None:
        """A plan counts only the edges that a home has reported."""
        super()._report()
        edges = packed_edges([*self._sent.values(), *self._heard.values()])
        native.hold_seeds(cast(Seeds, self._context).seat, self.number, edges)


def packed_edges(edges: Iterable[SecretEdge]) -> bytes:
    return b"".join([_EDGE.pack(edge.number, edge.layer, edge.seed) for edge in edges])
