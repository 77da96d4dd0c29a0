"""Counts what leaves the house, for its owner to see.

It wraps the `World`, which is a host's only way out, so nothing that the protocol sends is missed. Bytes are
those of the encoded messages, before TLS.
"""

import threading
from collections import Counter
from collections.abc import Callable, Iterable
from concurrent.futures import Future
from typing import TypeVar

import msgspec

from hushgrid.fleet.names import Peer, peer_name
from hushgrid.protocol import messages as m
from hushgrid.protocol.messages import Message, encode
from hushgrid.protocol.route import Route
from hushgrid.protocol.world import World

T = TypeVar("T")

NAMES: dict[type, str] = {
    m.Hello: "hello",
    m.Acted: "acted",
    m.Accusation: "report of a flood",
    m.Ping: "sign of life",
    m.Echo: "sign of life",
    m.NewDirectory: "directory",
    m.AskHead: "request for the newest record",
    m.AskRecord: "request for a lost record",
    m.AskClock: "request for the time",
    m.Clock: "time",
    m.Seed: "random seed",
    m.Ready: "ready",
    m.Refusal: "refusal",
    m.HandIn: "sign of life",
    m.Branch: "masked sum",
    m.Share: "masked share",
    m.Estimate: "estimate of the sealed total",
    m.Ratio: "ratio",
    m.Steps: "generator's next step",
    m.Units: "generator's state and output",
    m.AskMasses: "request for the ratio",
}
"""What its owner is told of each kind that a host sends."""


class Sent(msgspec.Struct, frozen=True):
    messages: int = 0
    bytes: int = 0
    to: dict[str, dict[str, int]] = {}
    """By peer, how many messages of each kind."""


class Traffic(msgspec.Struct, frozen=True):
    last: Sent
    """Between the two latest setpoints."""
    total_messages: int
    total_bytes: int


def name_of(message: Message) -> str:
    """Returns a message's name in plain words. A `HandIn` is named by all that it holds."""
    if not isinstance(message, m.HandIn):
        return NAMES.get(type(message), type(message).__name__)
    held = {
        "proof": message.bid,
        "masked bid": message.row,
        "masked sum": message.branches,
        "keys of absent neighbours": message.keys,
        "evidence of its sum": message.evidence,
        "disputed seeds": message.seeds,
    }
    return " with ".join(name for name, part in held.items() if part) or NAMES[m.HandIn]


class CountingWorld:
    def __init__(self, world: World, own: Peer) -> None:
        self.traffic = Traffic(Sent(), 0, 0)
        self._world, self._own = world, own
        self._lock = threading.Lock()
        self._kinds: dict[str, Counter[str]] = {}
        self._bytes = 0

    def close_interval(self) -> None:
        with self._lock:
            messages = sum(kinds.total() for kinds in self._kinds.values())
            last = Sent(messages, self._bytes, {peer: dict(kinds) for peer, kinds in self._kinds.items()})
            self._kinds, self._bytes = {}, 0
        before = self.traffic
        self.traffic = Traffic(last, before.total_messages + messages, before.total_bytes + last.bytes)

    def send(self, peers: Iterable[Peer], message: Message) -> None:
        listed = list(peers)
        kind = name_of(message)
        size = len(encode(message))
        with self._lock:
            for peer in listed:
                if peer != self._own:
                    self._kinds.setdefault(peer_name(peer), Counter())[kind] += 1
                    self._bytes += size
        self._world.send(listed, message)

    def now(self) -> float:
        return self._world.now()

    def wall(self) -> float:
        return self._world.wall()

    def entropy(self, size: int) -> bytes:
        return self._world.entropy(size)

    def prepare(self, peers: Iterable[Peer], callers: Iterable[Peer]) -> None:
        self._world.prepare(peers, callers)

    def serve(self, cells: Iterable[int], is_calm: bool = False, idle_until: float = 0.0) -> None:
        self._world.serve(cells, is_calm, idle_until)

    def route_to(self, cell: int) -> Route:
        return self._world.route_to(cell)

    def submit(self, work: Callable[[], T]) -> Future[T]:
        return self._world.submit(work)
