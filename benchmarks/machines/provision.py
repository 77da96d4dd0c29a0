"""Makes a run's scenario, and its kit: the keys and configs of every machine, in one small file.

The kit holds no bids. It does hold every node's key, so it is for measuring and never for a deployment.
In the field it holds the authority's in place of the homes', and each machine makes its own homes' from that.
"""

import tarfile
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.machines import layout as at
from hushgrid.fleet.authority import key_pem
from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.names import Peer
from hushgrid.ledger.location import LedgerConfig
from hushgrid.market.units import Index
from hushgrid.system.process import allow_open_files
from hushgrid_etcd.config import Address
from hushgrid_etcd.provision import provision as provision_members
from hushgrid_testbed.cluster.folders import new_folder
from hushgrid_testbed.cluster.prepare import Options, Stores, prepare, release
from hushgrid_testbed.cluster.run_folder import Field, RunFolder
from hushgrid_testbed.scenario.generate import generate
from hushgrid_testbed.scenario.scenario import Scenario, load_scenario


def provision(folder: Path, kit: Path, layout: at.Layout, options: Options) -> None:
    allow_open_files()
    with new_folder(folder):
        generate(folder / "scenario", layout.recipe)
        scenario, run = load_scenario(folder / "scenario"), RunFolder(folder / "prepared")
        stores = Stores(_store(run, layout, "ledger"), _store(run, layout, "auditor_store"))
        (_prepare_field if layout.field else _prepare_hosts)(run, scenario, layout, stores, options)
        release(run, layout.timetable.gate_at(0))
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
    run: RunFolder, scenario: Scenario, layout: at.Layout, stores: Stores, options: Options
) -> None:
    """Homes are placed by cell, and so only after the authority has drawn the cells."""
    unplaced, addresses = np.zeros(scenario.agents, np.int32), _addresses(layout)
    made = prepare(
        run, scenario, unplaced, addresses, stores, options, layout.brokers(), with_hosts=False
    ).provisioned
    field = Field(
        _emulators(made.directory.fleet, layout).tolist(), np.flatnonzero(scenario.generator).tolist()
    )
    plan = msgspec.structs.replace(run.read_plan(), hosts=layout.hosts, field=field)
    run.plan.write_bytes(msgspec.json.encode(plan))
    (run.setup / at.AUTHORITY_KEY_FILE).write_bytes(key_pem(made.authority.key))


def _emulators(fleet: Fleet, layout: at.Layout) -> Index:
    """By agent. Cells are dealt to groups of machines in turn, so those of a group begin a pass far apart."""
    machines = [machine for machine in layout.machines if any(machine.emulators)]
    count = max(1, len(machines) // layout.machines_a_cell)
    emulator = np.zeros(fleet.agents, np.int32)
    for n in range(count):
        homes = np.concatenate([fleet.cell(cell).agent_numbers for cell in fleet.cells[1 + n :: count]])
        emulator[homes] = np.resize(
            [each for one in machines[n::count] for each in one.emulators if each], len(homes)
        )
    return emulator


def _addresses(layout: at.Layout) -> dict[Peer, str]:
    addresses = {}
    for machine in layout.machines:
        if machine.coordinator is not None:
            for role, port in (("coordinator", at.COORDINATOR_PORT), ("auditor", at.AUDITOR_PORT)):
                addresses[Peer(role, machine.coordinator)] = f"{machine.address}:{layout.port + port}"
        if machine.host is not None:
            addresses[Peer("host", machine.host)] = f"{machine.address}:{layout.port + at.HOST_PORT}"
        first_port = layout.port + at.FIRST_BROKER_PORT + 2 * len(machine.brokers)
        for port, number in enumerate(machine.concentrators, first_port):
            addresses[Peer("concentrator", number)] = f"{machine.address}:{port}"
    return addresses


def _store(run: RunFolder, layout: at.Layout, role: str) -> LedgerConfig:
    """With every path relative, since machines choose their own folders."""
    ports = [layout.port + port for port in at.STORE_PORTS[role]]
    members = [Address(machine.address, *ports) for machine in layout.machines if machine.ledger is not None]
    disks = [RunFolder(Path("../../..")).disk(f"{role}-{number}") for number in range(len(members))]
    ledger = provision_members(run.setup / role, members, disks, tls=True).ledger
    files = {key: getattr(ledger, key) for key in ("ca_file", "cert_file", "key_file")}
    relative = {key: Path("..", file.relative_to(run.setup.absolute())) for key, file in files.items()}
    return msgspec.structs.replace(ledger, path=LedgerConfig().path, **relative)
