"""`hushgrid enroll DIR inventory`: add the servers that a larger fleet needs."""

import argparse
from collections.abc import Iterator

from hushgrid.authority.deployment import Deployment
from hushgrid.authority.inventory import read_inventory
from hushgrid.authority.machines import MACHINES_FOLDER, add_servers, write_machines
from hushgrid.cli.inventory import verdict


def grow(deployment: Deployment, arguments: argparse.Namespace) -> str:
    inventory, servers = read_inventory(arguments.file), deployment.register.servers
    pairs, concentrators = len(servers.index.brokers), len(deployment.nodes("concentrator"))
    arguments.placed = add_servers(deployment, inventory)
    added = (
        f"Added {len(servers.index.brokers) - pairs} pairs of brokers, "
        f"and {len(deployment.nodes('concentrator')) - concentrators} concentrators."
    )
    return "\n".join([added, *verdict(arguments.placed.inventory)])


def write_folders(deployment: Deployment, arguments: argparse.Namespace) -> Iterator[str]:
    yield from write_machines(deployment, arguments.placed)
    folder = deployment.folder / MACHINES_FOLDER
    yield f"Copy what is new in {folder} to each machine, and enable its new units. See docs/inventory.md."
