"""Faults at chosen moments of a pass, which a scenario's random ones would seldom find."""

from collections import Counter
from collections.abc import Iterable
from typing import Literal, NamedTuple

import numpy as np
from msgspec.structs import replace

from hushgrid.fleet.names import Peer
from hushgrid.proof import Row
from hushgrid.protocol import messages as m
from hushgrid.protocol import timeouts
from hushgrid_testbed.attack.victims import CRASHED
from hushgrid_testbed.faults.injection import Relay
from hushgrid_testbed.simulator.cluster import Cluster

_MOMENTS = {
    "before it is ready": ("sending Ready", 1),
    "before its bid": ("sending HandIn", 1),
    "before its branch": ("sending Branch", 1),
    "when it is asked for more": ("sending HandIn", 2),
}
"""Each is the first or the second time in an interval that a host comes to one of the simulator's moments."""
_AWAY_S = 4.0
_LATE_S = _AWAY_S + timeouts.LONG_SILENCE
"""A host that was back any sooner would keep its place, and have no key shown."""


class Mishap(NamedTuple):
    """In each interval, so large a share of the homes' hosts crash, stall, or have all they send held up."""

    kind: Literal["crash", "stall", "hold"]
    share: float
    moment: tuple[str, int]
    label: str


CRASHES = tuple(Mishap("crash", 0.015, moment, f"{CRASHED} {name}") for name, moment in _MOMENTS.items())
WAKES_LATE = Mishap("stall", 0.05, ("after saving passes", 1), "wakes late")
HELD_UP = Mishap("hold", 0.05, ("sending HandIn", 1), "held up in the network")


class Script:
    """It strikes each mishap when its moment comes."""

    def __init__(self, cluster: Cluster, mishaps: Iterable[Mishap], seed: int) -> None:
        self._cluster = cluster
        self._mishaps = {mishap.moment: mishap for mishap in mishaps}
        self._draw = np.random.default_rng([seed, 9])
        self._times: Counter[tuple[int, Peer, str]] = Counter()

    def __call__(self, peer: Peer, moment: str) -> None:
        cluster, fleet = self._cluster, self._cluster.setup.fleet
        if peer.role != "host" or not fleet.host_homes[peer.number]:
            return
        self._times[cluster.interval, peer, moment] += 1
        mishap = self._mishaps.get((moment, self._times[cluster.interval, peer, moment]))
        if mishap is None or self._draw.random() >= mishap.share:
            return
        line = {"kind": "host_kill" if mishap.kind == "crash" else "slow_host", "label": mishap.label}
        cluster.notes.append(
            line | {"interval": cluster.interval, "agents": fleet.agents_of(peer.number).tolist()}
        )
        if mishap.kind == "crash":
            cluster.kill(peer, _AWAY_S, power_loss=True)
        elif mishap.kind == "stall":
            cluster.network.processes[peer].pause(_LATE_S)
        else:
            cluster.network.cut([(peer, other) for other in cluster.nodes], _LATE_S)


class Lying(Relay):
    """The world of a host whose own rows reach the cell one unit too high."""

    def send(self, peers: Iterable[Peer], message: m.Message) -> None:
        if isinstance(message, m.HandIn):
            branches = [
                each if each.signed else replace(each, row=_off(each.row)) for each in message.branches
            ]
            message = replace(message, branches=branches, row=message.row and _off(message.row))
        self.world.send(peers, message)


def _off(row: bytes) -> bytes:
    return (Row(row) + Row(b"\1".ljust(len(row), b"\0"))).data
