"""What every machine is told about a run: who is where, whose bids are played, and who is to be killed."""

from pathlib import Path

import msgspec

from hushgrid.fleet.broker_servers import Server
from hushgrid.market.timetable import Timetable
from hushgrid.system.errors import BadInput
from hushgrid_testbed.scenario.recipe import Recipe

COORDINATORS = 3
CLOCK_PORT, COORDINATOR_PORT, HOST_PORT, AUDITOR_PORT = range(4)
"""Above the run's first port."""
STORE_PORTS = {"ledger": range(4, 8), "auditor_store": range(8, 12)}
"""Likewise, for a member of each etcd."""
FIRST_BROKER_PORT = 12
"""A machine's brokers take two ports each, and its concentrators those after them."""
SITES = 3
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
    brokers: tuple[int, ...] = ()
    concentrators: tuple[int, ...] = ()
    site: int | None = None

    @property
    def hosts(self) -> tuple[int, ...]:
        """Its processes that carry agents."""
        return self.emulators if self.host is None else (self.host,)

    @property
    def names(self) -> list[str]:
        """The auditor shares the operator's machines, as it never would in a deployment."""
        roles = dict.fromkeys(STORE_PORTS, self.ledger)
        roles |= {"auditor": self.coordinator, "coordinator": self.coordinator}
        return [
            *(f"{role}-{number}" for role, number in roles.items() if number is not None),
            *(f"broker-{number}" for number in self.brokers),
            *(f"concentrator-{number}" for number in self.concentrators),
            *(f"host-{number}" for number in self.hosts),
        ]


class Layout(msgspec.Struct, frozen=True):
    machines: list[Machine]
    """Coordinator n is on machine n."""
    port: int
    recipe: Recipe
    timetable: Timetable
    kills: Kills | None
    machines_a_cell: int
    """In the field, over how many machines the homes of a cell are spread."""

    @property
    def hosts(self) -> int:
        return sum(len(machine.hosts) for machine in self.machines)

    @property
    def timetabled(self) -> bool:
        return self.timetable.period_s is not None

    @property
    def sites(self) -> dict[str, list[int]]:
        """By site, its machines."""
        sites = sorted({machine.site for machine in self.machines} - {None})
        return {
            f"site-{site}": [n for n, each in enumerate(self.machines) if each.site == site] for site in sites
        }

    @property
    def field(self) -> bool:
        return any(machine.emulators for machine in self.machines)

    def is_victim(self, machine: Machine) -> bool:
        among = [each for each in self.machines if each.host is not None or each.concentrators]
        return self.kills is not None and machine in [among[number] for number in self.kills.hosts]

    def brokers(self) -> list[Server]:
        own = {
            number: f"{machine.address}:{self.port + FIRST_BROKER_PORT + 2 * place}"
            for machine in self.machines
            for place, number in enumerate(machine.brokers)
        }
        return [Server.at(own[number]) for number in sorted(own)]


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
    machines += [Machine(first, emulators=(0,), brokers=(0,)), Machine(second, brokers=(1,))]
    for n, address in enumerate(rest):
        own = tuple(range(1 + n * emulators, 1 + (n + 1) * emulators))
        concentrators = tuple(range((n + 1) % len(rest), cells, len(rest)))
        broker = 2 + (n + len(rest) // 2) % len(rest)
        machines.append(Machine(address, emulators=own, brokers=(broker,), concentrators=concentrators))
    return machines


def place_sites(
    addresses: list[str], servers_a_site: int, brokers: int, concentrators: int, emulators: int
) -> list[Machine]:
    """Coordinators, then the machines for brokers and concentrators, then those for homes.

    The first two kinds go to the sites in turn. Homes are at none, so that a site's loss takes no home.
    """
    servers = SITES * servers_a_site
    if servers_a_site < 1 or len(addresses) <= COORDINATORS + servers:
        raise BadInput(
            f"--servers-a-site {servers_a_site} takes over {COORDINATORS + max(SITES, servers)} machines"
        )
    if concentrators < servers:
        raise BadInput(
            f"{servers} machines for servers need as many concentrators, and there are {concentrators}"
        )
    machines = [Machine(address, n, n, site=n) for n, address in enumerate(addresses[:COORDINATORS])]
    for n, address in enumerate(addresses[COORDINATORS : COORDINATORS + servers]):
        own_brokers, own = (tuple(range(n, count, servers)) for count in (brokers, concentrators))
        machines.append(Machine(address, brokers=own_brokers, concentrators=own, site=n % SITES))
    for n, address in enumerate(addresses[COORDINATORS + servers :]):  # the first has the generators too
        machines.append(
            Machine(address, emulators=tuple(range(bool(n) + n * emulators, 1 + (n + 1) * emulators)))
        )
    return machines


def read_layout(folder: Path) -> Layout:
    return msgspec.json.decode((folder / FILE).read_bytes(), type=Layout)
