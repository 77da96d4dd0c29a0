"""Faults at chosen moments of a pass, which a scenario's random ones would seldom find."""

from collections import defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from typing import Literal

import numpy as np
from msgspec.structs import replace

from hushgrid.consensus.masks import SECRET_ROUNDS
from hushgrid.fleet.names import Peer
from hushgrid.market.units import Ints
from hushgrid.protocol import messages as m
from hushgrid.protocol.world import World
from hushgrid_testbed.faults.injection import FaultyHost, Relay
from hushgrid_testbed.simulator.cluster import Build, Cluster

_OPEN_ROUNDS = 4
MOMENTS = (
    "at the announcement",
    *(f"after secret round {number}" for number in range(SECRET_ROUNDS)),
    "at the roll call",
    "after its masked input",
    *(f"after open round {number}" for number in range(_OPEN_ROUNDS)),
    "after its report",
    "after its recovery replies",
)
REPAIR = "at the repair"

_ON_RECEIVING = {m.Announce: MOMENTS[0], m.RollCall: "at the roll call"}
_ON_SENDING = {m.Report: "after its report", m.RecoveryReply: "after its recovery replies"}
_ROUNDS = [*MOMENTS[1 : SECRET_ROUNDS + 1], *MOMENTS[SECRET_ROUNDS + 2 : -2]]
_AWAY_S = 4.0


@dataclass(frozen=True, eq=False)
class Mishap:
    """Agents crash, or their host stalls, is cut off or lies."""

    kind: Literal["crash", "stall", "cut", "lie"]
    agents: Ints
    moment: str
    label: str


class Script:
    """Holds each interval's mishaps until their moments come."""

    cluster: Cluster

    def __init__(self, mishaps_of: Callable[[int], Iterable[Mishap]]) -> None:
        self._mishaps_of, self._interval = mishaps_of, -1
        self.healed_at: dict[int, float] = {}
        """By interval: when all that a cut held back will have arrived."""
        self.liars: set[Peer] = set()
        """The hosts that spoil a canary in each open sum of this interval."""
        self._due: dict[tuple[int, str], list[Mishap]] = defaultdict(list)

    def reached(self, host: Peer, node: FaultyHost, announce: m.Announce, moment: str) -> None:
        if announce.interval > self._interval:
            self._load(announce.interval)
        waiting = self._due.pop((host.number, moment), []) if announce.interval == self._interval else []
        for mishap in waiting:
            self._strike(host, node, mishap)

    def _load(self, interval: int) -> None:
        self._interval, host = interval, self.cluster.setup.fleet.host
        self._due.clear()
        self.liars.clear()
        for mishap in self._mishaps_of(interval):
            for number in np.unique(host[mishap.agents]).tolist():
                self._due[number, mishap.moment].append(mishap)

    def _strike(self, host: Peer, node: FaultyHost, mishap: Mishap) -> None:
        cluster, agents = self.cluster, node.device.agents
        if mishap.kind == "lie":
            return self.liars.add(host)
        if mishap.kind == "crash":
            node.device.lose(agents := np.intersect1d(agents, mishap.agents))
        elif mishap.kind == "stall":
            cluster.network.processes[host].pause(_AWAY_S)
        else:
            cluster.network.cut([(host, peer) for peer in cluster.hosts + cluster.coordinators], _AWAY_S)
            self.healed_at[self._interval] = cluster.network.now + _AWAY_S + 0.1
        line = {"kind": "agent_crash" if mishap.kind == "crash" else "slow_host", "label": mishap.label}
        cluster.notes.append(line | {"interval": self._interval, "agents": agents.tolist(), "at": 0.0})


class Scripted(Relay):
    """A host that tells the script how far it has got. It is also that host's world."""

    def __init__(self, script: Script, name: Peer, world: World, build: Build) -> None:
        super().__init__(world)
        self._script, self._name, self._passed = script, name, list[str]()
        node = build(self)
        assert isinstance(node, FaultyHost)
        self._node, self.connected, self.disconnected = node, node.connected, node.disconnected

    def send(self, peers: Iterable[Peer], message: m.Message) -> None:
        if isinstance(message, m.Shares):
            self._passed += _ROUNDS[message.round : message.round + 1]
            if message.phase == "open" and len(message.edges) and self._name in self._script.liars:
                message = _spoiled(message)
        elif type(message) in _ON_SENDING:
            self._passed.append(_ON_SENDING[type(message)])
        self.world.send(peers, message)

    def receive(self, peer: Peer, message: m.Message) -> None:
        if isinstance(message, m.RepairRequest):  # it is answered at once
            self._passed.append(REPAIR)
            self._tell()
        elif type(message) in _ON_RECEIVING:
            self._passed.append(_ON_RECEIVING[type(message)])
        self._node.receive(peer, message)
        self._tell()

    def poll(self) -> float:
        due_s = self._node.poll()
        self._tell()
        return due_s

    def _tell(self) -> None:
        passed, self._passed = self._passed, []
        for moment in dict.fromkeys(passed):
            if current := self._node.device.current:
                self._script.reached(self._name, self._node, current.announce, moment)


def _spoiled(shares: m.Shares) -> m.Shares:
    """Every row's last canary is off by one unit, which is too little to hide anything from an attacker."""
    totals = m.view(shares.totals, np.int64, len(shares.edges) // 4, -1).copy()
    totals[:, -3] += 1
    return replace(shares, totals=m.pack(totals))
