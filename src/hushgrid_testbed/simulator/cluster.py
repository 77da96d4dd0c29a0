"""A whole virtual cluster: it starts the nodes, restarts those that die, and plays all the intervals."""

import itertools
from collections import Counter
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from functools import lru_cache, partial
from typing import Any

import numpy as np
from msgspec.structs import replace

from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.names import Peer
from hushgrid.market.bids import Bids
from hushgrid.market.own_prices import OwnPrices
from hushgrid.market.setpoints import Setpoints
from hushgrid.market.timetable import Timetable
from hushgrid.market.units import MAX_AGENT_KW, Flags, Index
from hushgrid.protocol.auditor.recall import Recall, Seen
from hushgrid.protocol.coordinator.tuning import Tuning
from hushgrid.protocol.device.proving import Prover
from hushgrid.protocol.messages import Committed, Message
from hushgrid.protocol.world import Node, World
from hushgrid.services.auditor.auditor import Auditor
from hushgrid.services.concentrator.concentrator import ConcentratorNode
from hushgrid.services.coordinator.coordinator import Coordinator
from hushgrid_testbed.emulated_proof import prove_openly
from hushgrid_testbed.faults.injection import Faults, FaultyCoordinator, FaultyHost, Relay
from hushgrid_testbed.field.faults import handicaps
from hushgrid_testbed.scenario.grid import Grid, Meter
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

_SLOW_SYNC_S = 1.5
_THIN_BYTES_A_S = 0.5e6 / 8


def make_fleet(
    generator: Flags, host: Index, floor: float, cap: float, seed: int = 0, **more: object
) -> Fleet:
    everyone = {
        "active": np.ones(len(host), np.bool_),
        "cohort": np.zeros(len(host), np.int32),
        "min_homes": 1,
        "rating_kw": np.full(len(host), MAX_AGENT_KW),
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
    concentrators: int = 0
    grid: Grid | None = None
    membership: Callable[[Peer, FixedMembership], FixedMembership] = lambda _, fixed: fixed
    prover: Prover = prove_openly
    """The cheap one hides nothing, so a test of privacy or of forgery must give `proof.prove`."""


class Cluster:
    def __init__(self, setup: Setup, seed: int) -> None:
        self.setup, self.network, self.ledger = setup, Network(seed), SharedLedger()
        self.other_stores: dict[Peer, SharedLedger] = {}
        """By coordinator, for those that start on another store than `ledger`."""
        self.bids_of = lru_cache(maxsize=4)(setup.bids_of)
        self.hosts = [Peer("host", number) for number in np.flatnonzero(setup.fleet.host_sizes).tolist()]
        self.coordinators = [Peer("coordinator", number) for number in range(setup.coordinators)]
        self.auditors = [Peer("auditor", number) for number in range(setup.auditors)]
        self.concentrators = [Peer("concentrator", number) for number in range(setup.concentrators)]
        self.nodes = self.auditors + self.coordinators + self.concentrators + self.hosts
        self.network.cell_of = setup.fleet.cell_of
        self.audit_log = SharedAuditLog(lambda: EPOCH + self.network.now, EPOCH)
        self.disks = {peer: Disk() for peer in self.hosts}
        self._last_started: dict[Peer, FaultyHost] = {}
        self._notes_of: dict[Peer, tuple[float, Seen]] = {}
        """By auditor, since its machine's last boot."""
        self.clock_offsets_s: Counter[Peer] = Counter()
        self.acts: list[Act] = []
        self.notes: list[dict[str, object]] = []
        self.traffic: list[dict[str, object]] = []
        self.on_moment: Callable[[Peer, str], None] = lambda peer, name: None
        each_interval = map(self.bids_of, itertools.count())
        self._meter = Meter(setup.grid, setup.fleet, each_interval) if setup.grid else None
        self._slow_disks = self._hand_out_handicaps()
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
            if power_loss:
                self._notes_of.pop(peer, None)
            if power_loss and peer in self.disks:
                self.disks[peer].become(self.disks[peer].synced)
            self.network.after(down_s, partial(self._start, peer))

    def lose_notes(self) -> None:
        """The auditors' machines have booted, also those that are down."""
        self._notes_of.clear()

    def setpoints(self, interval: int) -> list[Setpoints]:
        entries = (disk.read("setpoints", interval) for disk in self.disks.values())
        return [Setpoints.from_bytes(entry) for entry in entries if entry]

    def own_prices(self, interval: int) -> list[OwnPrices]:
        entries = (disk.read("prices", interval) for disk in self.disks.values())
        return [OwnPrices.from_bytes(entry) for entry in entries if entry]

    def unsaved_prices(self, interval: int) -> list[OwnPrices]:
        """A host with a slow disk keeps its newest prices in memory for a few seconds."""
        unsaved = (peer for peer in self._last_started if not self.disks[peer].read("prices", interval))
        newest = (self._last_started[peer].host.own_prices for peer in unsaved)
        return [prices for prices in newest if prices and prices.interval == interval]

    def _hand_out_handicaps(self) -> set[Peer]:
        """Slows the lines of some hosts of one home. Returns those that have slow disks instead."""
        fleet, faults = self.setup.fleet, self.setup.faults
        lone = fleet.host[fleet.homes & (fleet.host_sizes[fleet.host] == 1)]
        drawn = handicaps(replace(faults, slow_hosts=0, liars=0), lone)
        self.network.extra_delay_s = {Peer("host", host): faults.far_ms / 2000 for host in drawn.far}
        self.network.uplink_bytes_a_s = {Peer("host", host): _THIN_BYTES_A_S for host in drawn.thin_line}
        return {Peer("host", host) for host in drawn.slow_disk}

    def _start(self, peer: Peer) -> None:
        process = Process(self.network, peer, lambda: self.clock_offsets_s[peer])
        build = getattr(self, f"_{peer.role}")
        process.start(lambda world: self.setup.wrap(peer, world, partial(build, process)))
        callees = {
            "host": self.coordinators + self.concentrators,
            "coordinator": self.auditors + self.concentrators,
            "concentrator": self.auditors,
        }
        for callee in callees.get(peer.role, []):
            self.network.dial(process, callee)

    def _read_the_meter(self, interval: int) -> bool:
        """As a gate is about to close."""
        if meter := self._meter:
            for record in self.ledger.records[meter.interval : interval]:
                meter.follow(record)
            self.ledger.notices["grid"] = meter.post(self.ledger.notices.get("grid", b""))
        return True

    def _moment(self, process: Process, name: str) -> None:
        self.on_moment(process.peer, name)
        if not process.alive:
            raise Killed

    def _membership(self, process: Process, fleet: Fleet, **others: Any) -> FixedMembership:
        return self.setup.membership(process.peer, FixedMembership(fleet, process.peer.number, **others))

    def _host(self, process: Process, world: World) -> Node:
        setup, number, moment = self.setup, process.peer.number, partial(self._moment, process)
        sync_s = _SLOW_SYNC_S * (process.peer in self._slow_disks)
        host = self._last_started[process.peer] = FaultyHost(
            _Momentous(world, moment),
            _Stage(self, process),
            setup.faults,
            number,
            self._membership(process, setup.fleet.cell(setup.fleet.cell_of(number))),
            setup.timetable,
            VirtualJournal(self.disks[process.peer], process.true_now, moment, sync_s, process.block),
            VirtualEquipment(number, self.bids_of, self.ledger, self.acts, moment),
            setup.fleet,
            setup.prover,
        )
        return host

    def _coordinator(self, process: Process, world: World) -> Node:
        setup, number, moment = self.setup, process.peer.number, partial(self._moment, process)
        store = self.other_stores.get(process.peer, self.ledger)
        ledger = VirtualLedger(
            store, process.true_now, partial(self.network.is_cut, process.peer, LEDGER), moment
        )
        grid = setup.grid.config if setup.grid else None
        membership = self._membership(
            process, setup.fleet, auditors=setup.auditors, concentrators=range(setup.concentrators)
        )
        return FaultyCoordinator(
            _Momentous(world, moment),
            setup.faults,
            number,
            lambda slow: Coordinator(
                slow, number, membership, setup.timetable, ledger, setup.tuning, self._read_the_meter, grid
            ),
        )

    def _concentrator(self, process: Process, world: World) -> Node:
        number = process.peer.number
        membership = self._membership(
            process,
            self.setup.fleet,
            auditors=self.setup.auditors,
            concentrators=range(self.setup.concentrators),
        )
        return FaultyCoordinator(
            _Momentous(world, partial(self._moment, process)),
            self.setup.faults,
            self.setup.coordinators + number,
            lambda slow: ConcentratorNode(slow, membership),
        )

    def _auditor(self, process: Process, world: World) -> Node:
        moment = partial(self._moment, process)
        membership = self._membership(process, self.setup.fleet, auditors=self.setup.auditors)
        log = VirtualAuditLog(self.audit_log, moment, is_on_etcd=self.setup.auditors > 1)
        since, seen = self._notes_of.setdefault(process.peer, (self.network.now, {}))
        recall = Recall(world, seen, self.network.now - since, seen.update)
        keys, timetable = FixedAuditorKeys(), self.setup.timetable
        return Auditor(_Momentous(world, moment), membership, keys, timetable, log, recall=recall)


class _Momentous(Relay):
    """Makes each message between a host and a coordinator a moment of its own.

    The notices behind a record share its moment, since a fault between them could only lose some.
    """

    def __init__(self, world: World, moment: Callable[[str], None]) -> None:
        super().__init__(world)
        self._moment = moment

    def send(self, peers: Iterable[Peer], message: Message) -> None:
        for peer in peers:
            if not isinstance(message, Committed):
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
