"""Decides which of an inventory's machines runs what.

The directory says which broker and concentrator serve each cell. So brokers are placed before it is made, and
concentrators and homes after. A cell's concentrator goes to its first broker's machine, and so do its homes
if that machine takes any.
"""

import math
from collections import Counter
from collections.abc import Sequence
from itertools import count, islice

import numpy as np
from msgspec.structs import replace

from benchmarks.machines.inventory import Listed, with_role
from benchmarks.machines.layout import COORDINATORS, Machine
from hushgrid.fleet.fleet import Fleet
from hushgrid.system.errors import BadInput
from hushgrid_testbed.cluster.run_folder import Field
from hushgrid_testbed.cluster.swarm import with_the_swarm

CELLS_A_BROKER = 2
_PAIR = 2


def sites_of(listed: Sequence[Listed]) -> list[str]:
    """Returns those of the coordinators. The servers of each kind are dealt to them in turn."""
    sites = [listed[n].site for n in with_role(listed, "coordinator")]
    if len(sites) != COORDINATORS or len(with_role(listed, "ledger")) != COORDINATORS:
        raise BadInput(f"the roles `coordinator` and `ledger` each need {COORDINATORS} machines")
    if 1 < len({*sites}) < COORDINATORS:
        raise BadInput(f"the coordinators must be at one site or at {COORDINATORS}")
    if not with_role(listed, "homes"):
        raise BadInput("no machine has the role `homes`")
    return [*dict.fromkeys(sites)]


def place_the_centre(listed: Sequence[Listed]) -> list[Machine]:
    """Places coordinators with their auditors, the members of both etcds, and the auditors' workers."""
    sites = sites_of(listed)
    machines = [Machine(each.address, each.site, each.cores) for each in listed]
    for role in ("coordinator", "ledger"):
        for number, n in enumerate(with_role(listed, role)):
            machines[n] = replace(machines[n], **{role: number})
    numbers = count()
    for turn, n in enumerate(with_role(listed, "workers")):
        is_by_site = len(sites) > 1 and listed[n].site in sites
        replica = sites.index(listed[n].site) if is_by_site else turn % COORDINATORS
        machines[n] = replace(machines[n], workers=(*islice(numbers, listed[n].cores),), replica=replica)
    return machines


def with_hosts(listed: Sequence[Listed], machines: Sequence[Machine]) -> list[Machine]:
    """Gives each machine for homes one host of many agents."""
    hosts = {n: number for number, n in enumerate(with_role(listed, "homes"))}
    return [replace(machine, host=hosts.get(n)) for n, machine in enumerate(machines)]


def with_brokers(listed: Sequence[Listed], machines: Sequence[Machine], cells: int) -> list[Machine]:
    """Cell 0's pair is beside the first two coordinators, since the leader runs that cell."""
    sites, placed = sites_of(listed), with_role(listed, "coordinator")[:_PAIR]
    for number in range(_PAIR, _PAIR + _PAIR * math.ceil(cells / CELLS_A_BROKER / _PAIR)):
        placed.append(_emptiest(listed, _for_cells(listed, sites[number % len(sites)]), placed[_PAIR:]))
    return [replace(machine, brokers=_on(n, placed)) for n, machine in enumerate(machines)]


def concentrator_count(listed: Sequence[Listed], machines: Sequence[Machine]) -> int:
    """Each site has one for every cell whose first broker is there."""
    sites, brokers = len(sites_of(listed)), sum(len(machine.brokers) for machine in machines) - _PAIR
    return CELLS_A_BROKER * sites * math.ceil(brokers / sites)


def with_concentrators(
    listed: Sequence[Listed], machines: Sequence[Machine], fleet: Fleet, at_broker: Sequence[int]
) -> list[Machine]:
    """`at_broker` is, by cell, the machine of its first broker."""
    sites = sites_of(listed)
    near = {fleet.cell_concentrators[cell][0]: at_broker[cell] for cell in fleet.cells[1:]}
    numbers = range(concentrator_count(listed, machines))
    placed = {n: near[n] for n in near if listed[near[n]].site == sites[n % len(sites)]}
    for number in sorted(numbers - placed.keys()):
        among = _for_cells(listed, sites[number % len(sites)])
        placed[number] = _emptiest(listed, among, [*placed.values()])
    in_order = [placed[number] for number in numbers]
    return [replace(machine, concentrators=_on(n, in_order)) for n, machine in enumerate(machines)]


def with_homes(
    listed: Sequence[Listed], machines: Sequence[Machine], fleet: Fleet, at_broker: Sequence[int], swarm: bool
) -> tuple[list[Machine], Field]:
    """The generators have process 0. Each cell has one of the swarm's, and each machine its emulators."""
    for_homes, generator = with_role(listed, "homes"), fleet.generator
    cell = np.array([*map(fleet.cell_of, range(fleet.hosts))], np.int32)
    home_cells, at_home = np.unique(cell[~generator]).tolist(), list[int]()
    for each in home_cells:
        is_beside = at_broker[each] in for_homes
        at_home.append(at_broker[each] if is_beside else _emptiest(listed, for_homes, at_home))
    process = np.zeros(fleet.agents, np.int32)
    is_swarms = with_the_swarm(process, cell, generator) > 0 if swarm else np.zeros_like(generator)
    placed = [for_homes[-1]]
    for n in sorted({*at_home}):
        own = [each for each, machine in zip(home_cells, at_home, strict=True) if machine == n]
        homes = np.flatnonzero(np.isin(cell, own) & ~generator & ~is_swarms)
        emulators = 1 if swarm else min(listed[n].cores, len(homes))
        process[homes] = len(placed) + np.arange(len(homes)) % emulators
        placed += [n] * emulators
    first_of_the_swarm = len(placed)
    for each, n in zip(home_cells, at_home, strict=True) if swarm else ():
        process[is_swarms & (cell == each)] = len(placed)
        placed.append(n)
    field = Field(
        process.tolist(), np.flatnonzero(generator).tolist(), [*range(first_of_the_swarm, len(placed))]
    )
    return [replace(machine, emulators=_on(n, placed)) for n, machine in enumerate(machines)], field


def _for_cells(listed: Sequence[Listed], site: str) -> list[int]:
    if not (machines := with_role(listed, "cells", site)):
        raise BadInput(f"no machine at the site {site} has the role `cells`")
    return machines


def _emptiest(listed: Sequence[Listed], among: Sequence[int], placed: Sequence[int]) -> int:
    loads = Counter(placed)
    return min(among, key=lambda n: (loads[n] + 1) / listed[n].cores)


def _on(machine: int, placed: Sequence[int]) -> tuple[int, ...]:
    return tuple(number for number, each in enumerate(placed) if each == machine)
