"""Chooses a machine and a port for each server that an inventory calls for.

Brokers and concentrators go to the sites in turn, so the two of a pair are apart. Within a site, each goes to
the machine that has the fewest for its cores.
"""

import math
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass, replace
from itertools import chain, count

from hushgrid.authority import sites
from hushgrid.authority.cells import LARGEST_CELL
from hushgrid.authority.inventory import Inventory, Machine, host_of
from hushgrid.system.addresses import parse_address
from hushgrid.system.errors import BadInput

_CELLS_A_BROKER = 2
"""It is the first broker of so many, and has its partner's too while that is down."""
_PAIR = 2
_FIRST_PORTS = {
    "ledger": 2379,
    "broker": 7200,
    "auditor": 7300,
    "auditor-log": 7310,
    "worker": 7320,
    "coordinator": 7400,
    "concentrator": 7500,
}
_PORTS = {"ledger": 4, "auditor-log": 4, "broker": 2}
"""The others take one each."""


@dataclass(frozen=True)
class Servers:
    """These are addresses, in the order of their servers' numbers."""

    coordinators: Sequence[str]
    auditors: Sequence[str]
    ledger: Sequence[str] = ()
    auditor_log: Sequence[str] = ()
    """These two are the members of an etcd, or none for SQLite."""
    pairs: Sequence[Sequence[str]] = ()
    concentrators: Sequence[str] = ()
    """A retired one's is empty."""
    workers: Sequence[Sequence[str]] = ()
    """By replica of the auditor."""

    def by_kind(self) -> dict[str, Sequence[str]]:
        return {
            "coordinator": self.coordinators,
            "ledger": self.ledger,
            "auditor": self.auditors,
            "auditor-log": self.auditor_log,
            "worker": [*chain(*self.workers)],
            "broker": [*chain(*self.pairs)],
            "concentrator": self.concentrators,
        }


class _Ports:
    def __init__(self, taken: Servers) -> None:
        self._taken = {
            (host_of(address), parse_address(address)[1] + next_one)
            for kind, addresses in taken.by_kind().items()
            for address in filter(None, addresses)
            for next_one in range(_PORTS.get(kind, 1))
        }

    def take(self, machine: Machine, kind: str) -> str:
        """Returns an address with the first ports that are free, from those usual for the kind."""
        for port in count(_FIRST_PORTS[kind]):
            wanted = {(machine.host, port + next_one) for next_one in range(_PORTS.get(kind, 1))}
            if self._taken.isdisjoint(wanted):
                break
        self._taken |= wanted
        return f"{machine.address}:{port}"


def the_centre(inventory: Inventory) -> Servers:
    """Returns the servers whose number does not grow with the fleet."""
    ports, auditors = _Ports(Servers((), ())), inventory.with_role("auditor")
    return Servers(
        [ports.take(machine, "coordinator") for machine in inventory.with_role("coordinator")],
        [ports.take(machine, "auditor") for machine in auditors],
        [ports.take(machine, "ledger") for machine in inventory.with_role("ledger")],
        [ports.take(machine, "auditor-log") for machine in auditors if len(auditors) > 1],
    )


def grown(servers: Servers, inventory: Inventory, cell_hosts: int) -> Servers:
    """Adds the brokers and concentrators that the fleet lacks, and lists the workers. It moves nothing."""
    cell_sites, ports = inventory.sites_of("cells"), _Ports(replace(servers, workers=()))
    if not cell_sites:
        raise BadInput("no machine has the role `cells`, which runs the brokers")
    cells = round(inventory.homes / cell_hosts) if inventory.homes > LARGEST_CELL * cell_hosts else 0

    def place(kind: str, number: int, placed: Sequence[str], partner: str = "") -> str:
        loads = Counter(map(host_of, filter(None, placed)))
        among = inventory.with_role("cells", cell_sites[number % len(cell_sites)])
        machine = min(among, key=lambda it: (it.host == partner, (loads[it.host] + 1) / it.cores))
        return ports.take(machine, kind)

    pairs, concentrators = [*servers.pairs], [*servers.concentrators]
    while len(pairs) < 1 + math.ceil(cells / _CELLS_A_BROKER / _PAIR):
        number, loaded = sum(map(len, pairs)), [*chain(*pairs[1:])]  # the first pair has only cell 0
        first = place("broker", number, loaded)
        pairs.append((first, place("broker", number + 1, [*loaded, first], host_of(first))))
    most_brokers_a_site = math.ceil(_PAIR * (len(pairs) - 1) / len(cell_sites))
    while cells and sum(map(bool, concentrators)) < _CELLS_A_BROKER * most_brokers_a_site * len(cell_sites):
        concentrators.append(place("concentrator", len(concentrators), concentrators))
    workers = [
        [ports.take(machine, "worker") for machine in own for _ in range(machine.cores)]
        for own in inventory.workers_machines()
    ]
    centre = servers.coordinators, servers.auditors, servers.ledger, servers.auditor_log
    return Servers(*centre, pairs, concentrators, workers)


def check_the_sites(servers: Servers, inventory: Inventory) -> None:
    """Raises `BadInput` if one site's loss would stop the market, as signing would."""
    groups = [
        sites.Group("the coordinators", servers.coordinators),
        sites.Group("the auditors", servers.auditors),
        sites.Group("the ledger's members", servers.ledger, len(servers.ledger) // 2 + 1),
        sites.Group("the auditor's log's members", servers.auditor_log, len(servers.auditor_log) // 2 + 1),
        sites.Group("the first pair of brokers", servers.pairs[0]),
    ]
    site_of = {address: inventory.machine_of(address).site for group in groups for address in group.servers}
    if stops := [*sites.stops(groups, site_of, ())]:
        raise BadInput(f"one site's loss would stop the market: {'; '.join(stops)}")
