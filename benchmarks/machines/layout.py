"""What every machine is told about a run: who is where, whose bids are played, and who is to be killed."""

from pathlib import Path

import msgspec

from hushgrid.fleet.broker_servers import Server
from hushgrid.system.errors import BadInput
from hushgrid_testbed.scenario.recipe import Recipe

COORDINATORS = 3
CLOCK_PORT, COORDINATOR_PORT, HOST_PORT, AUDITOR_PORT = range(4)
"""Above the run's first port."""
STORE_PORTS = {"ledger": range(4, 8), "auditor_store": range(8, 12)}
"""Likewise, for a member of each etcd."""
BROKER_PORT = 12
"""And the next, for the other server of its pair."""
FIRST_CONCENTRATOR_PORT = 14
FILE = "layout.json"
AUTHORITY_KEY_FILE = "authority.key"


class Kills(msgspec.Struct, frozen=True):
    """Some hosts' machines die as they join an interval, and then the leader's in its first pass.

    In the field, `hosts` count the machines for homes, which lose only their broker and concentrators.
    """

    interval: int
    hosts: list[int]
    down_s: float


class Machine(msgspec.Struct, frozen=True):
    address: str
    coordinator: int | None = None
    ledger: int | None = None
    host: int | None = None
    emulators: tuple[int, ...] = ()
    broker: int | None = None
    concentrators: tuple[int, ...] = ()

    @property
    def hosts(self) -> tuple[int, ...]:
        """Its processes that carry agents."""
        return self.emulators if self.host is None else (self.host,)

    @property
    def names(self) -> list[str]:
        """The auditor shares the operator's machines, as it never would in a deployment."""
        roles = dict.fromkeys(STORE_PORTS, self.ledger)
        roles |= {"auditor": self.coordinator, "coordinator": self.coordinator, "broker": self.broker}
        return [
            *(f"{role}-{number}" for role, number in roles.items() if number is not None),
            *(f"concentrator-{number}" for number in self.concentrators),
            *(f"host-{number}" for number in self.hosts),
        ]


class Layout(msgspec.Struct, frozen=True):
    machines: list[Machine]
    """Coordinator n is on machine n."""
    port: int
    recipe: Recipe
    timetabled: bool
    kills: Kills | None
    machines_a_cell: int
    """In the field, over how many machines the homes of a cell are spread."""

    @property
    def hosts(self) -> int:
        return sum(len(machine.hosts) for machine in self.machines)

    @property
    def field(self) -> bool:
        return any(machine.emulators for machine in self.machines)

    def is_victim(self, machine: Machine) -> bool:
        among = [each for each in self.machines if each.host is not None or each.concentrators]
        return self.kills is not None and machine in [among[number] for number in self.kills.hosts]

    def brokers(self) -> list[Server]:
        own = sorted((each.broker, each.address) for each in self.machines if each.broker is not None)
        return [Server.at(f"{address}:{self.port + BROKER_PORT}") for _, address in own]


def place(addresses: list[str], ledger_apart: bool) -> list[Machine]:
    """Coordinators first, then the ledger's members if they are apart, then a host a machine."""
    servers = 2 * COORDINATORS if ledger_apart else COORDINATORS
    return [
        Machine(
            address,
            n if n < COORDINATORS else None,
            n % COORDINATORS if n >= servers - COORDINATORS else None,
        )
        if n < servers
        else Machine(address, host=n - servers)
        for n, address in enumerate(addresses)
    ]


def place_field(addresses: list[str], cells: int, emulators: int) -> list[Machine]:
    """Coordinators, then two machines for cell 0's brokers and its emulator, then those for homes.

    Each of the last has so many `emulators`, a broker, and its share of the concentrators.
    """
    first, second, *rest = addresses[COORDINATORS:] + [""] * max(0, COORDINATORS + 2 - len(addresses))
    if not rest or len(rest) % 2 or cells < len(rest):
        raise BadInput(
            f"--field takes 5 machines and an even number more, but no more than its {cells} cells"
        )
    machines = place(addresses[:COORDINATORS], ledger_apart=False)
    machines += [Machine(first, emulators=(0,), broker=0), Machine(second, broker=1)]
    for n, address in enumerate(rest):
        own = tuple(range(1 + n * emulators, 1 + (n + 1) * emulators))
        concentrators = tuple(range((n + 1) % len(rest), cells, len(rest)))
        broker = 2 + (n + len(rest) // 2) % len(rest)
        machines.append(Machine(address, emulators=own, broker=broker, concentrators=concentrators))
    return machines


def read_layout(folder: Path) -> Layout:
    return msgspec.json.decode((folder / FILE).read_bytes(), type=Layout)
