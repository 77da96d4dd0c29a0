"""`hushgrid inventory`: show what an inventory's machines would run, and whether they are enough."""

import argparse
from collections.abc import Iterator
from pathlib import Path

from hushgrid.authority.inventory import Inventory, read_inventory
from hushgrid.authority.placing import Servers, check_the_sites, grown, the_centre
from hushgrid.fleet.directory import CELL_HOSTS


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("file", type=Path, metavar="FILE", help="see docs/inventory.md")


def main(arguments: argparse.Namespace) -> int:
    """Returns 1 if they are too few."""
    inventory = read_inventory(arguments.file)
    inventory.check_the_parties()
    servers = grown(the_centre(inventory), inventory, CELL_HOSTS)
    check_the_sites(servers, inventory)
    print(*_machines(inventory, servers), *verdict(inventory), sep="\n")
    return int(any(inventory.shortfalls()))


def verdict(inventory: Inventory) -> list[str]:
    too_few = [f"TOO FEW MACHINES: {shortfall}." for shortfall in inventory.shortfalls()]
    return too_few or [f"The machines are enough for {inventory.homes:,} homes."]


def _machines(inventory: Inventory, servers: Servers) -> Iterator[str]:
    on: dict[str, list[str]] = {machine.address: [] for machine in inventory.machines}
    for kind, addresses in servers.by_kind().items():
        for number, (host, _, port) in enumerate(address.rpartition(":") for address in addresses):
            on[host].append(f"{kind}-{number} :{port}")
    for machine in inventory.machines:
        yield f"{machine.address}, at {machine.site}: {', '.join(on[machine.address]) or 'no server'}"
