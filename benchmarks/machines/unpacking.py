"""Makes a machine's folder from a kit: its own servers' keys, and its own homes' keys and bids."""

import tarfile
import tomllib
from pathlib import Path

import numpy as np
import tomli_w
from msgspec.structs import replace

from benchmarks.machines.layout import AUTHORITY_KEY_FILE, FILE, STORE_PORTS, Layout, Machine, read_layout
from hushgrid.fleet.authority import Authority
from hushgrid.fleet.directory.files import PARTS_FOLDER, read_directory
from hushgrid.fleet.identity import read_key
from hushgrid.services.host.config import HostConfig
from hushgrid.system.errors import BadInput
from hushgrid.transport.config import CONFIG_FILE, DIRECTORY_FILE, load_config
from hushgrid.transport.membership import FileMembership
from hushgrid_testbed.cluster.feed import write_feeds
from hushgrid_testbed.cluster.provision import write_nodes
from hushgrid_testbed.cluster.run_folder import RunFolder
from hushgrid_testbed.cluster.swarm import write_rosters
from hushgrid_testbed.scenario.recipe import sample_bids


def unpack(kit: Path, index: int, work: Path, disks: Path) -> None:
    """Takes only this machine's own keys from the kit, and makes its host's bids."""
    run, ready = RunFolder(work), work / "unpacked"
    if ready.exists():
        return
    with tarfile.open(kit) as archive:
        archive.extraction_filter = getattr(tarfile, "data_filter", None)  # Debian 12's Python has none
        archive.extract(f"setup/{FILE}", work)
        layout = read_layout(run.setup)
        machine = layout.machines[index]
        own = [
            PARTS_FOLDER,
            *machine.names,
            f"auditor-{machine.replica}",
            *(STORE_PORTS if machine.is_central else []),
        ]
        wanted = [one for one in archive if one.name.count("/") < 2 or one.name.split("/")[1] in own]
        archive.extractall(work, [one for one in wanted if one.isfile()])
    disks.mkdir(parents=True, exist_ok=True)
    (work / "nodes").unlink(missing_ok=True)
    (work / "nodes").symlink_to(disks.absolute())
    if machine.host is not None:
        run.disk(f"host-{machine.host}").mkdir(exist_ok=True)
        host = FileMembership(load_config(run.config(f"host-{machine.host}"), HostConfig)).fleet.host
        own_bids = (bids.select(host[bids.agent] == machine.host) for bids in sample_bids(layout.recipe))
        write_feeds([run.feed(machine.host)], np.zeros_like(host), layout.recipe.intervals, own_bids)
    if machine.emulators:
        _make_homes(run, layout, machine)
    ready.touch()


def _make_homes(run: RunFolder, layout: Layout, machine: Machine) -> None:
    plan, authority = run.read_plan(), Authority.of(read_key(run.setup / AUTHORITY_KEY_FILE))
    assert plan.field
    directory = read_directory(run.setup / DIRECTORY_FILE, authority.key.public_key())
    emulator = np.array(plan.field.emulator, np.int32)
    is_here = np.isin(emulator, machine.emulators)
    disks = {number: RunFolder(Path("../..")).disk(f"host-{number}") for number in machine.emulators}
    configs = [
        HostConfig(
            number=home,
            keep_intervals=None,
            timetable=layout.timetable,
            data_dir=disks[emulator[home]] / f"host-{home}",
        )
        for home in np.flatnonzero(is_here & ~np.isin(emulator, plan.field.swarm)).tolist()
    ]
    write_nodes(run.setup, authority, directory, configs)
    feeds = [run.feed(number) for number in machine.emulators]
    for feed in feeds:
        feed.parent.mkdir(exist_ok=True)
    swarm = {*machine.emulators} & {*plan.field.swarm}
    write_rosters(
        {run.roster(n): np.flatnonzero(emulator == n).tolist() for n in swarm}, authority, directory
    )
    own_bids = (bids.select(is_here[bids.agent]) for bids in sample_bids(layout.recipe))
    feed = np.where(is_here, np.searchsorted(machine.emulators, emulator), 0)
    write_feeds(feeds, feed, plan.intervals, own_bids)


def with_its_first_gate(work: Path, first_gate_at: float | None) -> Layout:
    """Writes that into every config, so that the nodes may start."""
    run = RunFolder(work)
    layout = read_layout(run.setup)
    if layout.timetabled != (first_gate_at is not None):
        raise BadInput("give --first-gate-at if the run was provisioned with --period-s, and only then")
    for path in run.setup.glob(f"*/{CONFIG_FILE}") if layout.timetabled else ():
        config = tomllib.loads(path.read_text())
        config["timetable"]["first_gate_at"] = first_gate_at
        path.write_text(tomli_w.dumps(config))
    run.released.touch()
    return replace(layout, timetable=replace(layout.timetable, first_gate_at=first_gate_at or 0.0))
