"""A host's part in a preparation: it sends a seed along each out-edge, and keeps those that it is sent.

Most edges instead go on from their seeds of the last preparation, by a hash that can't be undone.
No bid can reach this module. Seeds are never saved, so a host that restarts draws new ones.
"""

from collections.abc import Mapping
from dataclasses import dataclass

from hushgrid.consensus.masks import SEED_BYTES, SecretEdge, edge_number, hash_of, next_seed
from hushgrid.fleet.names import Peer
from hushgrid.fleet.wiring import Wiring, peers
from hushgrid.protocol import messages as m
from hushgrid.protocol.step import Context
from hushgrid.system.errors import Rejected


@dataclass(frozen=True, eq=False)
class Prepared:
    """All that a pass needs of a preparation."""

    wiring: Wiring
    sent: Mapping[int, SecretEdge]
    heard: Mapping[int, SecretEdge]
    """Both are by neighbour."""


class SeedExchange:
    def __init__(
        self, context: Context, cell: Peer, prepare: m.Prepare, wiring: Wiring, held: list["SeedExchange"]
    ) -> None:
        """It sends its new seeds at once. The exchange that it follows leaves `held`, with any before it."""
        self.preparation = prepare.preparation
        self.number = context.nonce()
        self._context = context
        self._cell = cell
        self._wiring = wiring
        self._sent: dict[int, SecretEdge] = {}
        self._heard: dict[int, SecretEdge] = {}
        for at, last in enumerate(held):
            if prepare.follows == last.preparation:
                self._sent = _renewed(last._sent, wiring.out, prepare)
                self._heard = _renewed(last._heard, wiring.into, prepare)
                del held[: at + 1]
                break
        new = [dst for dst in wiring.out if dst not in self._sent]
        for dst in new:
            self._sent[dst] = SecretEdge(
                edge_number(wiring.host, dst), wiring.out[dst], context.entropy(SEED_BYTES)
            )
        self._asks = 0
        self._cells_clock_s = 0.0
        """What the last `Prepare` said, less this host's clock when it came."""
        self._saving_s: float | None = None
        self._send_seeds(new)

    @property
    def _has_all(self) -> bool:
        return len(self._heard) == len(self._wiring.into)

    def prepared(self) -> Prepared:
        return Prepared(self._wiring, self._sent, dict(self._heard))

    def answer(self, prepare: m.Prepare, saving_s: float | None) -> None:
        """It waits for all its seeds only until it is asked again."""
        self._asks += 1
        self._cells_clock_s = prepare.asked_at - self._context.now()
        self._saving_s = saving_s
        self._send_seeds(sorted(self._sent.keys() & prepare.lacking))
        if self._asks > 1 or self._has_all:
            self._report()

    def hear(self, host_number: int, seed: bytes) -> None:
        """Only a neighbour's first seed counts, so none can change one that this host has reported."""
        src = self._wiring.fleet.own_host.get(host_number, -1)
        if src not in self._wiring.into:
            raise Rejected("not_a_neighbour")
        if src not in self._heard:
            self._heard[src] = SecretEdge(edge_number(src, self._wiring.host), self._wiring.into[src], seed)
            if self._asks and self._has_all:
                self._report()

    def _send_seeds(self, neighbours: list[int]) -> None:
        for dst in neighbours:
            self._context.send(
                peers(self._wiring.fleet, [dst]), m.Seed(self.preparation, self._sent[dst].seed)
            )

    def _report(self) -> None:
        sent, heard = (
            {neighbour: hash_of(edge.seed) for neighbour, edge in edges.items()}
            for edges in (self._sent, self._heard)
        )
        asked_at = max(0.0, self._context.now() + self._cells_clock_s)
        ready = m.Ready(self.preparation, self.number, sent, heard, asked_at, self._saving_s)
        self._context.send([self._cell], ready)


def _renewed(
    last: Mapping[int, SecretEdge], layers: Mapping[int, int], prepare: m.Prepare
) -> dict[int, SecretEdge]:
    return {
        other: SecretEdge(edge.number, layers[other], next_seed(edge.seed, prepare.preparation))
        for other, edge in last.items()
        if other in layers and other not in prepare.fresh
    }
