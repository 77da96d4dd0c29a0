"""What every machine is told about a run: who is where, whose bids are played, and who is to be killed."""

from pathlib import Path
from typing import Literal

import msgspec

from hushgrid.fleet.broker_servers import Server
from hushgrid.market.timetable import Timetable
from hushgrid_testbed.scenario.recipe import Recipe

COORDINATORS = 3
CLOCK_PORT, COORDINATOR_PORT, HOST_PORT, AUDITOR_PORT = range(4)
"""Above the run's first port."""
STORE_PORTS = {"ledger": range(4, 8), "auditor_store": range(8, 12)}
"""Likewise, for a member of each etcd."""
FIRST_BROKER_PORT = 12
"""A machine's brokers take two ports each, and its concentrators and workers those after them."""
FILE = "layout.json"
AUTHORITY_KEY_FILE = "authority.key"


class Kills(msgspec.Struct, frozen=True):
    """Some hosts' machines die as they join an interval, and then the leader's in its first pass.

    In the field, `hosts` count the machines for homes, which lose only their broker and concentrators.
    """

    interval: int
    hosts: list[int]
    down_s: float


class Strike(msgspec.Struct, frozen=True, array_like=True):
    """It begins in the interval `first`, and ends in the interval `until`. See `strikes`."""

    kind: Literal["site", "carrier", "cores"]
    first: int
    until: int


class Machine(msgspec.Struct, frozen=True):
    address: str
    site: str
    cores: int
    coordinator: int | None = None
    ledger: int | None = None
    auditor: int | None = None
    """It has that member of the auditor's etcd too."""
    host: int | None = None
    emulators: tuple[int, ...] = ()
    """The swarm's processes are among them."""
    carriers: tuple[int, ...] = ()
    """Those of the swarm's processes that a carrier's outage takes."""
    brokers: tuple[int, ...] = ()
    concentrators: tuple[int, ...] = ()
    workers: tuple[int, ...] = ()
    replica: int | None = None
    """The auditor whose workers those are."""
    held_cores: int = 0
    """What a strike at the cores leaves its servers."""

    @property
    def hosts(self) -> tuple[int, ...]:
        """Its processes that carry agents."""
        return self.emulators if self.host is None else (self.host,)

    @property
    def is_central(self) -> bool:
        return {self.coordinator, self.ledger, self.auditor} != {None}

    @property
    def names(self) -> list[str]:
        roles = {"ledger": self.ledger, "auditor_store": self.auditor, "auditor": self.auditor}
        roles["coordinator"] = self.coordinator
        return [
            *(f"{role}-{number}" for role, number in roles.items() if number is not None),
            *(f"worker-{number}" for number in self.workers),
            *(f"broker-{number}" for number in self.brokers),
            *(f"concentrator-{number}" for number in self.concentrators),
            *(f"host-{number}" for number in self.hosts),
        ]


class Layout(msgspec.Struct, frozen=True):
    machines: list[Machine]
    """They are in the inventory's order."""
    port: int
    recipe: Recipe
    timetable: Timetable
    kills: Kills | None
    strikes: list[Strike]
    back_over_s: float = 0.0
    """A carrier's homes come back one by one over so long, around a gate."""

    @property
    def hosts(self) -> int:
        return sum(len(machine.hosts) for machine in self.machines)

    @property
    def timetabled(self) -> bool:
        return self.timetable.period_s is not None

    @property
    def sites(self) -> dict[str, list[int]]:
        """By site, its machines."""
        sites = sorted({machine.site for machine in self.machines})
        return {site: [n for n, each in enumerate(self.machines) if each.site == site] for site in sites}

    @property
    def coordinators(self) -> list[Machine]:
        return [machine for machine in self.machines if machine.coordinator is not None]

    @property
    def field(self) -> bool:
        return any(machine.emulators for machine in self.machines)

    def is_victim(self, machine: Machine) -> bool:
        among = [each for each in self.machines if each.hosts]
        return self.kills is not None and machine in [among[number] for number in self.kills.hosts]

    def brokers(self) -> list[Server]:
        own = {
            number: f"{machine.address}:{self.port + FIRST_BROKER_PORT + 2 * place}"
            for machine in self.machines
            for place, number in enumerate(machine.brokers)
        }
        return [Server.at(own[number]) for number in sorted(own)]

    def ports_after_the_brokers(self, machine: Machine) -> dict[str, int]:
        """By the name of a concentrator or a worker."""
        names = [name for name in machine.names if name.startswith(("concentrator", "worker"))]
        first = self.port + FIRST_BROKER_PORT + 2 * len(machine.brokers)
        return {name: port for port, name in enumerate(names, first)}


def read_layout(folder: Path) -> Layout:
    return msgspec.json.decode((folder / FILE).read_bytes(), type=Layout)
