"""Hands most of a run's homes to the swarm, the load generator in tools/swarm of the repository.

Its processes come after the emulators. Each plays slices of several cells, so a cell whose turn it is
has several cores.
"""

import math
import os
import subprocess
import sys
from collections.abc import Mapping
from functools import partial
from itertools import chain
from pathlib import Path
from typing import Literal

import msgspec
import numpy as np
from cryptography.hazmat.primitives.serialization import Encoding

from hushgrid.fleet.authority import Authority
from hushgrid.fleet.broker_access import BrokerAccess
from hushgrid.fleet.directory import Directory
from hushgrid.fleet.names import Peer
from hushgrid.market.units import Flags, Index
from hushgrid.system.errors import BadInput
from hushgrid.system.forks import map_in_forks
from hushgrid_testbed.cluster.provision import host_key
from hushgrid_testbed.cluster.roster import CellRoster, Enrolled, Roster
from hushgrid_testbed.cluster.run_folder import RunFolder
from hushgrid_testbed.scenario.recipe import PRODUCTS_SHARE

Phase = Literal["start", "before", "passes", "record"]
"""In their order. An interval's begin with its first `Prepare`, its first `Begin` and its first `Commit`."""

_TOOLS = Path(__file__).parents[3] / "tools"
SWARM_ENV = {"PYTHONPATH": str(_TOOLS), "GLIBC_TUNABLES": "glibc.malloc.hugetlb=1"}
_HOMES_WORTH_A_CORE = 1000
_SLICES = 4  # so few that a process which is held up is missed as a crowd, and not as dead homes
_MOST_HOMES_A_PROCESS = 15_000  # each has a socket, and some systems allow a process 20,000


def build_the_swarm() -> None:
    """Raises `BadInput` if it is not here, or can't be built."""
    if not (_TOOLS / "swarm").is_dir():
        raise BadInput("--swarm needs the folder tools/swarm, which is in no wheel: run it from a clone")
    command = [sys.executable, "-P", "-m", "swarm.build"]
    built = subprocess.run(command, env=os.environ | SWARM_ENV, capture_output=True, text=True, check=False)
    if built.returncode:
        raise BadInput(built.stderr.strip())


def swarm_argv(run: RunFolder, name: str) -> list[str]:
    return [sys.executable, "-P", "-m", "swarm", str(run.root.absolute()), name]


def with_the_swarm(emulator: Index, cell: Index, must_stay: Flags) -> Index:
    """Returns each agent's process. Every emulator keeps its first agent, so none is left empty."""
    stays = must_stay.copy()
    stays[np.unique(emulator, return_index=True)[1]] = True
    lot = np.random.default_rng(0)
    for each in np.unique(cell):
        agents = np.flatnonzero(cell == each)
        drawn = lot.permutation(agents[~must_stay[agents]])
        stays[drawn[: math.ceil(PRODUCTS_SHARE * len(agents))]] = True
    by_cell = np.argsort(cell, kind="stable")
    moved = by_cell[~stays[by_cell]]
    process = emulator.copy()
    processes = _processes_for(len(moved))
    slices = processes * math.ceil(_SLICES * len(np.unique(cell[moved])) / max(1, processes))
    process[moved] = emulator.max() + 1 + np.arange(len(moved)) * slices // len(moved) % processes
    return process


def write_rosters(homes: Mapping[Path, list[int]], authority: Authority, directory: Directory) -> None:
    """Writes each file's homes. It takes only the authority's key, so a machine can make its own."""
    access, numbers = BrokerAccess(authority), [*chain(*homes.values())]
    enrolled = dict(zip(numbers, map_in_forks(partial(_enrol, authority, access), numbers), strict=True))
    certificate = authority.certificate.public_bytes(Encoding.DER)
    for path, own in homes.items():
        cells = dict[int, list[Enrolled]]()
        for number in own:
            cells.setdefault(directory.fleet.cell_of(number), []).append(enrolled[number])
        rosters = [CellRoster(directory.for_hosts(cell), cells[cell]) for cell in sorted(cells)]
        path.write_bytes(msgspec.msgpack.encode(Roster(certificate, rosters)))


def _processes_for(homes: int) -> int:
    worth_a_core = min(len(os.sched_getaffinity(0)), math.ceil(homes / _HOMES_WORTH_A_CORE))
    return max(worth_a_core, math.ceil(homes / _MOST_HOMES_A_PROCESS))


def _enrol(authority: Authority, access: BrokerAccess, number: int) -> Enrolled:
    peer, key = Peer("host", number), host_key(authority, number)
    certificate = authority.issue(peer, key.public_key())
    token = access.token(peer, certificate.serial_number, certificate.not_valid_after_utc.timestamp(), 1)
    return Enrolled(number, key.private_bytes_raw(), certificate.public_bytes(Encoding.DER), token)
