"""Whom a scenario's faults hit, when every agent is a host of its own. Any process can work that out."""

import math
import time
from collections.abc import Container
from itertools import cycle, islice
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.names import Peer
from hushgrid.market.units import Index
from hushgrid.protocol import messages as m
from hushgrid.protocol.world import Node
from hushgrid_testbed.faults.injection import Faults

HOMES_A_SLOW_HOST = 50

_BACK_WITHIN_S = 30.0
_THIN_LINE_BITS_S = 500_000


class Crash(NamedTuple):
    moment: float
    """How far through the window of `Faults.window_s`."""
    home: int
    kind: str
    reset: bool
    """It resets its connection. Otherwise it just stops."""


class Handicaps(NamedTuple):
    """The homes that have each, all through a run. All but the stalling ones are healthy."""

    stalling: set[int]
    far: set[int]
    slow_disk: set[int]
    thin_line: set[int]


class LineTerms(NamedTuple):
    up_s: float
    jitter_s: float
    down_s: float
    """Beyond the delay that its sender has added."""
    up_bits_s: float


def handicaps(faults: Faults, homes: Index) -> Handicaps:
    """A liar has none, and a home that stalls no other. The rest have one at most, while there are enough."""
    drawn = faults.generator(0).permutation(np.setdiff1d(homes, faults.liars_among(homes))).tolist()
    stalling = HOMES_A_SLOW_HOST * faults.slow_hosts if faults.slow_delay_ms else 0
    healthy = cycle(drawn[stalling:])
    shares = faults.far_homes, faults.slow_disks, faults.thin_lines
    counts = (math.ceil(round(share * len(homes), 6)) for share in shares)
    return Handicaps(set(drawn[:stalling]), *(set(islice(healthy, count)) for count in counts))


def line_of(home: int, faults: Faults, handicaps: Handicaps) -> LineTerms:
    """A far home's line makes up the rest of its round trip, half each way."""
    further_ms = max(0.0, faults.far_ms / 2 - faults.delay_ms) if home in handicaps.far else 0.0
    up_bits_s = _THIN_LINE_BITS_S if home in handicaps.thin_line else math.inf
    return LineTerms(
        (further_ms + faults.delay_ms) / 1000, faults.jitter_ms / 1000, further_ms / 1000, up_bits_s
    )


def crashes(faults: Faults, homes: Index, interval: int) -> list[Crash]:
    """The earliest first."""
    hit: dict[int, tuple[float, str]] = {}
    for purpose, kind, share in ((1, "agent_crash", faults.agent_churn), (2, "host_kill", faults.host_churn)):
        victims, moments = faults.victims(purpose, interval, homes, share)
        hit |= {home: (moment, kind) for home, moment in zip(victims.tolist(), moments.tolist(), strict=True)}
    in_order = sorted((moment, home, kind) for home, (moment, kind) in hit.items())
    return [Crash(*crash, reset=(turn + interval) % 2 == 0) for turn, crash in enumerate(in_order)]


class Returns:
    """Holds a back-to-back gate until the homes that crashed in the last interval are back.

    It listens in front of whoever runs their cells, and tells it nothing else. A home that crashed never saw
    the record before it did, so it is back once it says that it has that record.
    """

    _node: Node

    def __init__(self, faults: Faults, homes: Index) -> None:
        self._faults = faults
        self._homes = homes
        self._next_interval = np.zeros(homes.max(initial=0) + 1, np.int64)
        self._interval = 0
        self._awaited: list[int] = []
        self._give_up_at = 0.0

    def around(self, node: Node, fleet: Fleet | None = None) -> Node:
        """A concentrator, which needs the `fleet`, is not told that a gate is due until it may close."""
        self._node, self._fleet = node, fleet
        return self

    def may_close_gate(self, interval: int, cells: Container[int] = ()) -> bool:
        if interval != self._interval:
            self._interval = interval
            self._awaited = [crash.home for crash in crashes(self._faults, self._homes, max(0, interval - 1))]
            self._give_up_at = time.monotonic() + _BACK_WITHIN_S
        while self._awaited and self._is_back(self._awaited[-1], cells):
            self._awaited.pop()
        return not self._awaited or time.monotonic() > self._give_up_at

    def _is_back(self, home: int, cells: Container[int]) -> bool:
        is_elsewhere = self._fleet is not None and self._fleet.cell_of(home) not in cells
        return is_elsewhere or self._next_interval[home] >= self._interval

    def receive(self, peer: Peer, message: m.Message) -> None:
        if isinstance(message, m.Orders) and any(
            isinstance(each, m.AwaitHosts) for each in message.requests.values()
        ):
            is_due = self.may_close_gate(message.next_interval, message.cells)
            message = message if is_due else replace(message, requests={})
        said = message.standing if isinstance(message, m.Hello) else message
        if isinstance(said, m.Acted) and peer.number < len(self._next_interval):
            self._next_interval[peer.number] = max(self._next_interval[peer.number], said.next_interval)
        self._node.receive(peer, message)

    def connected(self, peer: Peer) -> None:
        self._node.connected(peer)

    def disconnected(self, peer: Peer) -> None:
        self._node.disconnected(peer)

    def poll(self) -> float:
        return self._node.poll()
