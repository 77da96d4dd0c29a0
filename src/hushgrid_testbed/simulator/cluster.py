"""A whole virtual cluster: it starts the nodes, restarts those that die, and plays all the intervals."""

from collections import Counter
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from functools import lru_cache, partial

import numpy as np

from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.names import Peer
from hushgrid.market.bids import Bids
from hushgrid.market.own_prices import OwnPrices
from hushgrid.market.setpoints import Setpoints
from hushgrid.market.timetable import Timetable
from hushgrid.market.units import Flags, Index
from hushgrid.protocol.coordinator.tuning import Tuning
from hushgrid.protocol.messages import Message
from hushgrid.protocol.world import Node, World
from hushgrid.services.auditor.auditor import Auditor
from hushgrid.services.coordinator.coordinator import Coordinator
from hushgrid_testbed.faults.injection import Faults, FaultyCoordinator, FaultyHost, Relay
from hushgrid_testbed.simulator.machines import EPOCH, Killed, Network, Process
from hushgrid_testbed.simulator.stores import (
    Act,
    Disk,
    FixedAuditorKeys,
    FixedMembership,
    SharedAuditLog,
    SharedLedger,
    VirtualAuditLog,
    VirtualEquipment,
    VirtualJournal,
    VirtualLedger,
)

Build = Callable[[World], Node]

LEDGER = Peer("coordinator", -1)
"""Stands for the ledger in a cut."""


def make_fleet(
    generator: Flags, host: Index, floor: float, cap: float, seed: int = 0, **more: object
) -> Fleet:
    everyone = {
        "active": np.ones(len(host), np.bool_),
        "cohort": np.zeros(len(host), np.int32),
        "min_homes": 1,
    }
    placed = {"hosts": int(host.max()) + 1, "host": host.astype(np.int32), "generator": generator}
    return Fleet(1, str(seed).encode(), floor, cap, **(everyone | placed | more))  # type: ignore[arg-type]


@dataclass(frozen=True, eq=False)
class Setup:
    fleet: Fleet
    bids_of: Callable[[int], Bids]
    timetable: Timetable
    faults: Faults = field(default_factory=Faults)
    tuning: Tuning = field(default_factory=Tuning)
    coordinators: int = 1
    wrap: Callable[[Peer, World, Build], Node] = lambda _, world, build: build(world)
    auditors: int = 1


class Cluster:
    def __init__(self, setup: Setup, seed: int) -> None:
        self.setup, self.network, self.ledger = setup, Network(seed), SharedLedger()
        self.bids_of = lru_cache(maxsize=4)(setup.bids_of)
        self.hosts = [Peer("host", number) for number in np.flatnonzero(setup.fleet.host_sizes).tolist()]
        self.coordinators = [Peer("coordinator", number) for number in range(setup.coordinators)]
        self.auditors = [Peer("auditor", number) for number in range(setup.auditors)]
        self.nodes = self.auditors + self.coordinators + self.hosts
        self.audit_log = SharedAuditLog(lambda: EPOCH + self.network.now, EPOCH)
        self.disks = {peer: Disk() for peer in self.hosts}
        self.clock_offsets_s: Counter[Peer] = Counter()
        self.acts: list[Act] = []
        self.notes: list[dict[str, object]] = []
        self.traffic: list[dict[str, object]] = []
        self.on_moment: Callable[[Peer, str], None] = lambda peer, name: None
        for peer in self.nodes:
            self._start(peer)

    @property
    def interval(self) -> int:
        return len(self.ledger.records)

    def run(self, limit_s: float = 3600.0) -> None:
        """Until every host has saved the last record, and a little longer."""
        last = "record", (self.setup.timetable.intervals or 0) - 1

        def delivered() -> bool:
            return self.interval > last[1] and all(last in disk.entries for disk in self.disks.values())

        self.network.run_until(delivered, limit_s)
        self.network.run_until(lambda: False, self.network.now + 0.1)

    def kill(self, peer: Peer, down_s: float, power_loss: bool = False) -> None:
        if process := self.network.processes.get(peer):
            process.kill(silently=power_loss)
            if power_loss and peer in self.disks:
                self.disks[peer].become(self.disks[peer].synced)
            self.network.after(down_s, partial(self._start, peer))

    def setpoints(self, interval: int) -> list[Setpoints]:
        entries = (disk.read("setpoints", interval) for disk in self.disks.values())
        return [Setpoints.from_bytes(entry) for entry in entries if entry]

    def own_prices(self, interval: int) -> list[OwnPrices]:
        entries = (disk.read("prices", interval) for disk in self.disks.values())
        return [OwnPrices.from_bytes(entry) for entry in entries if entry]

    def _start(self, peer: Peer) -> None:
        process = Process(self.network, peer, lambda: self.clock_offsets_s[peer])
        build = {"host": self._host, "coordinator": self._coordinator, "auditor": self._auditor}[peer.role]
        process.start(lambda world: self.setup.wrap(peer, world, partial(build, process)))
        for callee in {"host": self.coordinators, "coordinator": self.auditors}.get(peer.role, []):
            self.network.dial(process, callee)

    def _moment(self, process: Process, name: str) -> None:
        self.on_moment(process.peer, name)
        if not process.alive:
            raise Killed

    def _host(self, process: Process, world: World) -> Node:
        setup, number, moment = self.setup, process.peer.number, partial(self._moment, process)
        return FaultyHost(
            _Momentous(world, moment),
            _Stage(self, process),
            setup.faults,
            number,
            FixedMembership(setup.fleet, number),
            setup.timetable,
            VirtualJournal(self.disks[process.peer], process.now, moment),
            VirtualEquipment(number, self.bids_of, self.ledger, self.acts, moment),
        )

    def _coordinator(self, process: Process, world: World) -> Node:
        setup, number, moment = self.setup, process.peer.number, partial(self._moment, process)
        ledger = VirtualLedger(
            self.ledger, process.now, partial(self.network.is_cut, process.peer, LEDGER), moment
        )
        membership = FixedMembership(setup.fleet, number, auditors=setup.auditors)
        return FaultyCoordinator(
            _Momentous(world, moment),
            setup.faults,
            number,
            lambda slow: Coordinator(slow, number, membership, setup.timetable, ledger, setup.tuning),
        )

    def _auditor(self, process: Process, world: World) -> Node:
        moment = partial(self._moment, process)
        membership = FixedMembership(self.setup.fleet, process.peer.number)
        log = VirtualAuditLog(self.audit_log, moment)
        return Auditor(_Momentous(world, moment), membership, FixedAuditorKeys(), self.setup.timetable, log)


class _Momentous(Relay):
    """Makes each message between a host and a coordinator a moment of its own."""

    def __init__(self, world: World, moment: Callable[[str], None]) -> None:
        super().__init__(world)
        self._moment = moment

    def send(self, peers: Iterable[Peer], message: Message) -> None:
        for peer in peers:
            self._moment(f"sending {type(message).__name__}")
            self.world.send([peer], message)


@dataclass(frozen=True)
class _Stage:
    cluster: Cluster
    process: Process

    def stall(self, seconds: float) -> None:
        self.process.pause(seconds)

    def die(self) -> None:
        self.cluster.kill(self.process.peer, down_s=0.5)
        raise Killed

    def note(self, line: dict[str, object]) -> None:
        self.cluster.notes.append(line | {"host": self.process.peer.number})

    def noted(self, interval: int) -> bool:
        own = ("host_kill", interval, self.process.peer.number)
        return any((line["kind"], line["interval"], line.get("host")) == own for line in self.cluster.notes)

    def count(self, line: dict[str, object]) -> None:
        self.cluster.traffic.append(line)
