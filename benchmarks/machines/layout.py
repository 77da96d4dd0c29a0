"""What every machine is told about a run: who is where, whose bids are played, and who is to be killed."""

from pathlib import Path

import msgspec

from hushgrid_testbed.scenario.recipe import Recipe

COORDINATORS = 3
CLOCK_PORT, COORDINATOR_PORT, HOST_PORT, AUDITOR_PORT = range(4)
"""Above the run's first port."""
STORE_PORTS = {"ledger": range(4, 8), "auditor_store": range(8, 12)}
"""Likewise, for a member of each etcd."""
FILE = "layout.json"


class Kills(msgspec.Struct, frozen=True):
    """Some hosts' machines die as they join an interval, and then the leader's in its first pass."""

    interval: int
    hosts: list[int]
    down_s: float


class Machine(msgspec.Struct, frozen=True):
    address: str
    coordinator: int | None = None
    ledger: int | None = None
    host: int | None = None

    @property
    def names(self) -> list[str]:
        """The auditor shares the operator's machines, as it never would in a deployment."""
        roles = dict.fromkeys(STORE_PORTS, self.ledger)
        roles |= {"auditor": self.coordinator, "coordinator": self.coordinator, "host": self.host}
        return [f"{role}-{number}" for role, number in roles.items() if number is not None]


class Layout(msgspec.Struct, frozen=True):
    machines: list[Machine]
    """Coordinator n is on machine n."""
    port: int
    recipe: Recipe
    timetabled: bool
    kills: Kills | None

    @property
    def hosts(self) -> int:
        return sum(machine.host is not None for machine in self.machines)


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


def read_layout(folder: Path) -> Layout:
    return msgspec.json.decode((folder / FILE).read_bytes(), type=Layout)
