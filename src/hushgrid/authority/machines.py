"""Gives a deployment the servers of an inventory, and each machine a folder of all that it needs.

DIR/machines/HOST/broker-0    a link to that server's folder, under the name that its unit expects
DIR/machines/HOST/units       the systemd units to enable there
DIR/ledger/, DIR/auditor-log/ the members of each etcd, if `init` made them
"""

import dataclasses
import os
import shutil
from collections import defaultdict
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

import tomli_w

from hushgrid.authority.deployment import Deployment
from hushgrid.authority.inventory import Inventory, Role, host_of
from hushgrid.authority.node_folders import NODES_FOLDER
from hushgrid.authority.placing import Servers, grown
from hushgrid.fleet.authority import CERTIFICATE_DAYS
from hushgrid.fleet.identity import AUTHORITY_FILE, CERTIFICATE_FILE, KEY_FILE
from hushgrid.fleet.names import Peer, peer_name
from hushgrid.ledger.location import LedgerConfig
from hushgrid.services.auditor.config import AuditorConfig
from hushgrid.services.auditor.worker_keys import NAMED_FILE, line_naming, workers_key
from hushgrid.system.addresses import parse_address
from hushgrid.system.config import read_toml
from hushgrid.system.errors import BadInput
from hushgrid.system.files import replace_file
from hushgrid.transport.config import CONFIG_FILE, load_config

MACHINES_FOLDER = "machines"
_UNITS_FILE = "units"
_WORKERS_FOLDER = "auditor-worker"
_OPEN_TO_EVERY_UNIT = 0o755
"""The copy gives a machine's folder's mode to the folder above all units. Each key has a mode of its own."""
_DATA_FOLDER = "data"
_WORKERS_FILES = CONFIG_FILE, KEY_FILE, CERTIFICATE_FILE, AUTHORITY_FILE


class Placed(NamedTuple):
    inventory: Inventory
    """It knows which replica each machine was working for."""
    before: Servers
    after: Servers


def add_servers(deployment: Deployment, inventory: Inventory) -> Placed:
    """Enrols the brokers and concentrators that are missing, and puts every server at its machine's site."""
    before, servers = _servers_of(deployment), deployment.register.servers
    inventory.check_the_parties(before.by_kind())
    _check_the_centre(inventory, "coordinator", before.coordinators)
    _check_the_centre(inventory, "auditor", before.auditors)
    replica_of = {host_of(address): replica for replica, own in enumerate(before.workers) for address in own}
    inventory = dataclasses.replace(inventory, replica_of=replica_of)
    inventory.check_the_workers()
    after = grown(before, inventory, servers.notes.cell_hosts)
    if _were_placed_by_hand(deployment, inventory):
        after = dataclasses.replace(after, workers=before.workers)
    else:
        servers.change_notes(workers=tuple(map(tuple, after.workers)))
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
    return Placed(inventory, before, after)


def write_machines(deployment: Deployment, placed: Placed) -> list[str]:
    """Call it after `save`. Returns what the board must do for the replicas and their workers.

    A server's own folder may have been deleted once it was copied. Its unit is still listed.
    """
    root, units = deployment.folder / MACHINES_FOLDER, defaultdict[Path, list[str]](list)
    listed = {unit for path in root.glob(f"*/{_UNITS_FILE}") for unit in path.read_text().split()}
    links: dict[Path, Path] = {}
    for kind, addresses in placed.after.by_kind().items():
        for number, address in enumerate(addresses if kind != "worker" else ()):
            is_a_member, unit = kind in ("ledger", "auditor-log"), f"hushgrid-{kind}@{number}"
            folder = Path(kind, f"member-{number}") if is_a_member else Path(NODES_FOLDER, f"{kind}-{number}")
            if address and (not is_a_member or unit in listed or (deployment.folder / folder).exists()):
                machine = root / placed.inventory.machine_of(address).address
                links[machine / f"{kind}-{number}"] = deployment.folder / folder
                units[machine].append(unit)
    for replica, machines in enumerate(placed.inventory.workers_machines()):
        folder = deployment.folders.of_node(Peer("auditor", replica))
        for each in machines:
            machine = root / each.address
            ports = (parse_address(it)[1] for it in placed.after.workers[replica] if host_of(it) == each.host)
            units[machine] += (f"hushgrid-auditor-worker@{port}" for port in ports)
            links |= {machine / _WORKERS_FOLDER / name: folder / name for name in _WORKERS_FILES}
    for old in [*root.glob("*/*"), *root.glob(f"*/{_WORKERS_FOLDER}/*")]:
        if old.is_symlink() or (old.name == _UNITS_FILE and old.parent not in units):
            old.unlink()
    for old in root.glob(f"*/{_WORKERS_FOLDER}/{_DATA_FOLDER}"):
        if old.parent / CONFIG_FILE not in links:
            shutil.rmtree(old)
    for machine, names in units.items():
        machine.mkdir(parents=True, exist_ok=True)
        machine.chmod(_OPEN_TO_EVERY_UNIT)
        replace_file(machine / _UNITS_FILE, "".join(f"{unit}\n" for unit in names).encode())
    for path, target in links.items():
        if target.exists():
            link(path, target)
    return [
        line for replica in deployment.nodes("auditor") for line in _list_workers(deployment, placed, replica)
    ]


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
        [_workers_of(deployment, replica) for replica in deployment.nodes("auditor")],
    )


def _workers_of(deployment: Deployment, replica: Peer) -> Sequence[str]:
    """Until an inventory has noted them, only the replica's config and the machines' folders know them."""
    if replica.number < len(noted := deployment.register.servers.notes.workers):
        return noted[replica.number]
    if (config := deployment.folders.of_node(replica) / CONFIG_FILE).exists():
        workers = load_config(config, AuditorConfig).workers
        return workers if isinstance(workers, tuple) else ()
    keys = (deployment.folder / MACHINES_FOLDER).glob(f"*/{_WORKERS_FOLDER}")
    machines = sorted(
        each.parent for each in keys if (each / KEY_FILE).resolve().parent == config.parent.resolve()
    )
    units = (
        (each, unit)
        for each in machines
        for path in each.glob(_UNITS_FILE)
        for unit in path.read_text().split()
    )
    return [f"{each.name}:{unit.partition('@')[2]}" for each, unit in units if "-worker@" in unit]


def _were_placed_by_hand(deployment: Deployment, inventory: Inventory) -> bool:
    """An inventory that has never had to do with the workers leaves them as they are."""
    has_links = any((deployment.folder / MACHINES_FOLDER).glob(f"*/{_WORKERS_FOLDER}"))
    is_concerned = any(it.host in inventory.replica_of or "workers" in it.roles for it in inventory.machines)
    return bool(inventory.replica_of) and not (
        deployment.register.servers.notes.workers or has_links or is_concerned
    )


def _check_the_centre(inventory: Inventory, role: Role, addresses: Sequence[str]) -> None:
    enrolled = [*map(host_of, addresses)]
    if enrolled != [machine.host for machine in inventory.with_role(role)]:
        raise BadInput(
            f"the inventory must give the role `{role}` to {', '.join(enrolled)}, in that order. "
            f"To change those, first use `hushgrid enroll DIR {role}` or `move`"
        )


def _list_workers(deployment: Deployment, placed: Placed, replica: Peer) -> Iterator[str]:
    """Writes them into its config, and yields what is left to do."""
    before, workers = placed.before.workers[replica.number], [*placed.after.workers[replica.number]]
    folder, name = deployment.folders.of_node(replica), peer_name(replica)
    if (workers or before) and (config := folder / CONFIG_FILE).exists():
        others = {key: value for key, value in read_toml(config).items() if key != "workers"}
        replace_file(config, tomli_w.dumps(others | ({"workers": workers} if workers else {})).encode())
    if [*before] != workers:
        change = f"Put this in its {CONFIG_FILE}" if workers else f"Delete `workers` from its {CONFIG_FILE}"
        yield f"{name} has other workers. {change}, and restart it" + (
            f": workers = {workers}" if workers else "."
        )
    had, has = {*map(host_of, before)}, {*map(host_of, workers)}
    if lacking := [each for each in _WORKERS_FILES if not (folder / each).exists()]:
        for host in sorted(has - had):
            yield f"Copy {', '.join(lacking)} from {name}'s machine to {_WORKERS_FOLDER} on {host}."
    yield from _name_the_keys(deployment, placed, replica, [it for it in workers if host_of(it) not in had])
    for host in sorted(had - has - {host_of(placed.after.auditors[replica.number])}):
        yield (
            f"{host} works for {name} no more, but has its key. Stop its workers, and delete its folder "
            f"{_WORKERS_FOLDER}. Before the board gives it up, run: hushgrid enroll {deployment.folder} "
            f"renew {name} --new-key"
        )


def _name_the_keys(deployment: Deployment, placed: Placed, replica: Peer, new: list[str]) -> Iterator[str]:
    """Gives each machine of those new workers its key, so that the replica need not trust a first contact."""
    lines, addresses = [], {address.rpartition(":")[0]: address for address in new}
    for name, address in addresses.items():
        machine = deployment.folder / MACHINES_FOLDER / placed.inventory.machine_of(address).address
        lines.append(line_naming(name, workers_key(machine / _WORKERS_FOLDER / _DATA_FOLDER)))
    if not lines:
        return
    if (folder := deployment.folders.of_node(replica)).exists():
        earlier = path.read_text().splitlines() if (path := folder / NAMED_FILE).exists() else []
        others = [line for line in earlier if line.partition(" ")[0] not in addresses]
        replace_file(path, "".join(f"{line}\n" for line in others + lines).encode())
    for line in lines if any(placed.before.workers) or not folder.exists() else ():
        yield f"Before that restart, add this line to the file {NAMED_FILE} of {peer_name(replica)}: {line}"
