"""Gives a deployment the servers of an inventory, and each machine a folder of all that it needs.

DIR/machines/HOST/broker-0    a link to that server's folder, under the name that its unit expects
DIR/machines/HOST/units       the systemd units to enable there
DIR/ledger/, DIR/auditor-log/ the members of each etcd, if `init` made them
"""

import os
from collections import defaultdict
from collections.abc import Sequence
from pathlib import Path

import tomli_w

from hushgrid.authority.deployment import Deployment
from hushgrid.authority.inventory import Inventory, Role
from hushgrid.authority.node_folders import NODES_FOLDER
from hushgrid.authority.placing import Servers, grown
from hushgrid.fleet.authority import CERTIFICATE_DAYS
from hushgrid.fleet.identity import AUTHORITY_FILE, CERTIFICATE_FILE, KEY_FILE
from hushgrid.fleet.names import Peer
from hushgrid.ledger.location import LedgerConfig
from hushgrid.system.config import read_toml
from hushgrid.system.errors import BadInput
from hushgrid.system.files import replace_file
from hushgrid.transport.config import CONFIG_FILE

MACHINES_FOLDER = "machines"
_UNITS_FILE = "units"
_WORKERS_FILES = CONFIG_FILE, KEY_FILE, CERTIFICATE_FILE, AUTHORITY_FILE


def add_servers(deployment: Deployment, inventory: Inventory) -> Servers:
    """Enrols the brokers and concentrators that are missing, and puts every server at its machine's site."""
    inventory.check_the_parties()
    before, servers = _servers_of(deployment), deployment.register.servers
    _check_the_centre(inventory, "coordinator", before.coordinators)
    _check_the_centre(inventory, "auditor", before.auditors)
    after = grown(before, inventory, servers.notes.cell_hosts)
    for pair in after.pairs[len(before.pairs) :]:
        deployment.place_brokers([*pair])
    added = [*map(deployment.add_concentrator, after.concentrators[len(before.concentrators) :])]
    deployment.certify(dict.fromkeys(added), CERTIFICATE_DAYS)
    if added and deployment.nodes("concentrator") == added:  # the leader then gives up its cells
        deployment.hold_back()
    addresses = {
        f"{kind}-{number}": address
        for kind, own in after.by_kind().items()
        for number, address in enumerate(own)
        if address
    }
    names = (name for group in servers.groups() for name in group.servers)
    servers.place({name: inventory.machine_of(addresses.get(name, name)).site for name in names})
    return after


def write_machines(deployment: Deployment, servers: Servers) -> list[Peer]:
    """Call it after `save`. Returns the replicas whose configs it has given other workers."""
    root, units = deployment.folder / MACHINES_FOLDER, defaultdict[Path, list[str]](list)
    for old in [*root.glob("*/*"), *root.glob("*/auditor-worker/*")]:
        if old.is_symlink() or old.name == _UNITS_FILE:
            old.unlink()
    for kind, addresses in servers.by_kind().items():
        for number, address in enumerate(addresses if kind != "worker" else ()):
            is_a_member = kind in ("ledger", "auditor-log")
            folder = Path(kind, f"member-{number}") if is_a_member else Path(NODES_FOLDER, f"{kind}-{number}")
            if address and (deployment.folder / folder).exists():
                machine = root / address.rpartition(":")[0]
                link(machine / f"{kind}-{number}", deployment.folder / folder)
                units[machine].append(f"hushgrid-{kind}@{number}")
    changed = []
    for replica, workers in zip(deployment.nodes("auditor"), servers.workers, strict=True):
        folder = deployment.folders.of_node(replica)
        changed += [replica] if workers and _list_workers(folder / CONFIG_FILE, [*workers]) else []
        for host, _, port in (address.rpartition(":") for address in workers):
            units[root / host].append(f"hushgrid-auditor-worker@{port}")
            for name in _WORKERS_FILES:
                link(root / host / "auditor-worker" / name, folder / name)
    for machine, own in units.items():
        replace_file(machine / _UNITS_FILE, "".join(f"{unit}\n" for unit in own).encode())
    return changed


def link(path: Path, target: Path) -> None:
    """The link is relative, so the deployment's folder can be moved."""
    path.parent.mkdir(parents=True, exist_ok=True)
    path.unlink(missing_ok=True)
    path.symlink_to(os.path.relpath(target, path.parent))


def _servers_of(deployment: Deployment) -> Servers:
    def members(etcd: LedgerConfig | None) -> list[str]:
        return [url.rpartition("//")[2].partition("/")[0] for url in etcd.endpoints] if etcd else []

    servers, settings = deployment.register.servers, deployment.settings
    return Servers(
        servers.addresses("coordinator"),
        servers.addresses("auditor"),
        members(settings.etcd),
        members(settings.auditor_etcd),
        servers.index.brokers,
        servers.addresses("concentrator"),
    )


def _check_the_centre(inventory: Inventory, role: Role, addresses: Sequence[str]) -> None:
    enrolled = [address.rpartition(":")[0] for address in addresses]
    if enrolled != [machine.address for machine in inventory.with_role(role)]:
        raise BadInput(
            f"the inventory must give the role `{role}` to {', '.join(enrolled)}, in that order. "
            f"To change those, first use `hushgrid enroll DIR {role}` or `move`"
        )


def _list_workers(config: Path, workers: list[str]) -> bool:
    """Returns whether that changed the config."""
    table = read_toml(config)
    if is_news := table.get("workers") != workers:
        replace_file(config, tomli_w.dumps(table | {"workers": workers}).encode())
    return is_news
