"""The part of `hushgrid init` that takes its servers from an inventory."""

import argparse
from collections.abc import Sequence
from typing import NamedTuple

from hushgrid.authority.deployment import Deployment
from hushgrid.authority.inventory import Inventory
from hushgrid.authority.machines import MACHINES_FOLDER, Placed, link, write_machines
from hushgrid.authority.node_folders import ETCD_FOLDERS
from hushgrid.authority.placing import the_centre
from hushgrid.authority.settings import OWN_ETCD_AUTHORITY
from hushgrid.cli.etcd_options import AUDITOR_ETCD, LEDGER_ETCD
from hushgrid.cli.inventory import verdict
from hushgrid.cli.ledger import make_members
from hushgrid.fleet.ledger_access import CLIENTS_FILES
from hushgrid.ledger.location import LedgerConfig
from hushgrid.system.errors import BadInput


class Centre(NamedTuple):
    """The servers that every deployment begins with. A store that is None is in SQLite."""

    coordinators: Sequence[str]
    auditors: Sequence[str]
    brokers: Sequence[str]
    ledger: LedgerConfig | None
    log: LedgerConfig | None


def centre_of(inventory: Inventory, arguments: argparse.Namespace) -> Centre:
    """It has no brokers yet, since `add_servers` places them all."""
    named = [
        f"--{name}" for name in ("coordinator", "auditor", "broker", "direct") if getattr(arguments, name)
    ]
    named += [options.option for options in (LEDGER_ETCD, AUDITOR_ETCD) if options.read(arguments)]
    if named:
        raise BadInput(f"leave out {named[0]}: the inventory says where every server is")
    servers = the_centre(inventory)
    if arguments.ledger == "etcd" and not servers.ledger:
        raise BadInput("--ledger etcd needs three machines with the role `ledger`")
    for folder in (arguments.folder / name for name in ETCD_FOLDERS.values()):
        if folder.exists():
            raise BadInput(f"{folder} exists already: choose a new folder")
    return Centre(
        servers.coordinators, servers.auditors, [], _etcd(servers.ledger), _etcd(servers.auditor_log)
    )


def lay_out(deployment: Deployment, placed: Placed) -> list[str]:
    """Writes the folders of each etcd's members, and of each machine. Returns what to do with them."""
    for role, name in ETCD_FOLDERS.items():
        if addresses := placed.after.by_kind()[name]:
            for file in make_members(deployment.folder / name, addresses).member_files:
                link(file.with_name(CLIENTS_FILES[role]), deployment.folder / CLIENTS_FILES[role])
            for peer in deployment.nodes(role):
                deployment.folders.write_etcd_authority(peer)
    write_machines(deployment, placed)
    return [
        *verdict(placed.inventory),
        f"Copy:       rsync -rLp {deployment.folder / MACHINES_FOLDER}/HOST/ HOST:/var/lib/hushgrid/",
        "Start:      systemctl enable --now $(cat /var/lib/hushgrid/units)    # on each, within a day",
    ]


def _etcd(members: Sequence[str]) -> LedgerConfig | None:
    endpoints = tuple(f"https://{address}" for address in members)
    return LedgerConfig("etcd", endpoints=endpoints, ca_file=OWN_ETCD_AUTHORITY) if members else None
