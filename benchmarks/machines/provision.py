"""Makes a run's scenario, and its kit: the keys and configs of every machine, in one small file.

The kit holds no bids. It does hold every node's key, so it is for measuring and never for a deployment.
In the field it holds the authority's in place of the homes', and each machine makes its own homes' from that.
"""

import dataclasses
import tarfile
from pathlib import Path

import msgspec
import numpy as np
from msgspec.structs import replace

from benchmarks.machines import layout as at
from benchmarks.machines import placing
from hushgrid.authority.inventory import Inventory
from hushgrid.fleet.authority import key_pem
from hushgrid.fleet.directory import Directory
from hushgrid.fleet.names import Peer, parse_peer
from hushgrid.ledger.location import LedgerConfig
from hushgrid.system.process import allow_open_files
from hushgrid_etcd.config import Address
from hushgrid_etcd.provision import provision as provision_members
from hushgrid_testbed.cluster.folders import new_folder
from hushgrid_testbed.cluster.prepare import Options, Stores, prepare
from hushgrid_testbed.cluster.run_folder import RunFolder
from hushgrid_testbed.scenario.generate import generate
from hushgrid_testbed.scenario.scenario import Scenario, load_scenario


def provision(folder: Path, kit: Path, inventory: Inventory, layout: at.Layout, options: Options) -> None:
    """In the field, `layout` has no homes yet."""
    allow_open_files()
    with new_folder(folder):
        generate(folder / "scenario", layout.recipe)
        scenario, run = load_scenario(folder / "scenario"), RunFolder(folder / "prepared")
        stores = Stores(_store(run, layout, "ledger"), _store(run, layout, "auditor_store"))
        if options.field:
            layout = _prepare_field(run, scenario, inventory, layout, stores, options)
        else:
            _prepare_hosts(run, scenario, layout, stores, options)
        _list_the_workers(run, layout)
        (run.setup / at.FILE).write_bytes(msgspec.json.encode(layout))
        kit.parent.mkdir(parents=True, exist_ok=True)
        with tarfile.open(kit, "w:gz", compresslevel=1, format=tarfile.GNU_FORMAT) as archive:
            archive.add(run.setup, run.setup.name)


def _prepare_hosts(
    run: RunFolder, scenario: Scenario, layout: at.Layout, stores: Stores, options: Options
) -> None:
    assert scenario.host is not None
    prepare(run, scenario, scenario.host, _addresses(layout), stores, options)
    for host in range(layout.hosts):
        run.feed(host).unlink()


def _prepare_field(
    run: RunFolder,
    scenario: Scenario,
    inventory: Inventory,
    layout: at.Layout,
    stores: Stores,
    options: Options,
) -> at.Layout:
    """Concentrators and homes are placed by cell, and so only after the authority has drawn the cells."""
    addresses = _addresses(layout)
    concentrators = sum(peer.role == "concentrator" for peer in addresses)
    servers = dataclasses.replace(options, swarm=False, concentrators=concentrators)
    unplaced = np.zeros(scenario.agents, np.int32)
    made = prepare(
        run, scenario, unplaced, addresses, stores, servers, layout.brokers(), with_hosts=False
    ).provisioned
    fleet, at_broker = made.published.fleet, _machines_of_first_brokers(made.published, layout)
    machines = placing.beside_their_brokers(layout.machines, fleet, at_broker)
    machines, field = placing.with_homes(inventory, machines, made.directory.fleet, at_broker, options.swarm)
    layout = replace(layout, machines=machines)
    addresses = _addresses(layout)
    placed = tuple(addresses[Peer("concentrator", n)] for n in range(concentrators))
    made.publish(dataclasses.replace(made.directory, concentrators=placed))
    run.plan.write_bytes(msgspec.json.encode(replace(run.read_plan(), hosts=layout.hosts, field=field)))
    (run.setup / at.AUTHORITY_KEY_FILE).write_bytes(key_pem(made.authority.key))
    return layout


def _machines_of_first_brokers(directory: Directory, layout: at.Layout) -> list[int]:
    """By cell."""
    place = {machine.address: n for n, machine in enumerate(layout.machines)}
    brokers = (directory.cells[cell].roll.brokers[0] for cell in directory.fleet.cells)
    return [place[address.rpartition(":")[0]] for address in brokers]


def _addresses(layout: at.Layout) -> dict[Peer, str]:
    addresses = {}
    for machine in layout.machines:
        for role, port in (
            ("coordinator", at.COORDINATOR_PORT),
            ("auditor", at.AUDITOR_PORT),
            ("host", at.HOST_PORT),
        ):
            if (number := getattr(machine, role)) is not None:
                addresses[Peer(role, number)] = f"{machine.address}:{layout.port + port}"
        for name, port in layout.ports_after_the_brokers(machine).items():
            if name.startswith("concentrator"):
                addresses[parse_peer(name)] = f"{machine.address}:{port}"
    return addresses


def _list_the_workers(run: RunFolder, layout: at.Layout) -> None:
    """A replica that is given none starts its own."""
    for replica in {machine.replica for machine in layout.machines} - {None}:
        workers = [
            f"{machine.address}:{port}"
            for machine in layout.machines
            for name, port in layout.ports_after_the_brokers(machine).items()
            if machine.replica == replica and name.startswith("worker")
        ]
        config = run.config(f"auditor-{replica}")
        config.write_text(f"workers = {msgspec.json.encode(workers).decode()}\n{config.read_text()}")


def _store(run: RunFolder, layout: at.Layout, role: str) -> LedgerConfig:
    """With every path relative, since machines choose their own folders."""
    ports = [layout.port + port for port in at.STORE_PORTS[role]]
    own = [each for each in layout.machines if any(name.startswith(f"{role}-") for name in each.names)]
    members = [Address(machine.address, *ports) for machine in own]
    disks = [RunFolder(Path("../../..")).disk(f"{role}-{number}") for number in range(len(members))]
    ledger = provision_members(run.setup / role, members, disks, tls=True).ledger
    files = {key: getattr(ledger, key) for key in ("ca_file", "cert_file", "key_file")}
    relative = {key: Path("..", file.relative_to(run.setup.absolute())) for key, file in files.items()}
    return msgspec.structs.replace(ledger, path=LedgerConfig().path, **relative)
