"""Decides which of an inventory's machines runs what.

Servers go where `hushgrid init` would put them, but at other ports. Once the directory is made, each cell's
concentrator moves to its first broker's machine, and its homes go there too if that machine takes any.
Otherwise they stay at its site, if they can.
"""

from collections import Counter
from collections.abc import Mapping, Sequence
from itertools import chain

import numpy as np
from msgspec.structs import replace

from benchmarks.machines.layout import COORDINATORS, Machine
from hushgrid.authority.inventory import Inventory, Role
from hushgrid.authority.placing import grown, the_centre
from hushgrid.fleet.fleet import Fleet
from hushgrid.system.errors import BadInput
from hushgrid_testbed.cluster.run_folder import Field
from hushgrid_testbed.cluster.swarm import with_the_swarm

_CARRIERS_SHARE = 0.4


def with_role(inventory: Inventory, role: Role) -> list[int]:
    """Returns their places in the inventory."""
    return [n for n, each in enumerate(inventory.machines) if role in each.roles]


def sites_of(inventory: Inventory) -> list[str]:
    """The testbed deals the servers of each kind to these in turn."""
    if any(len(inventory.with_role(role)) != COORDINATORS for role in ("coordinator", "auditor")):
        raise BadInput(f"the roles `coordinator` and `auditor` each need {COORDINATORS} machines")
    if not inventory.with_role("homes"):
        raise BadInput("no machine has the role `homes`")
    sites = inventory.sites_of("coordinator")
    for role in ("auditor", "cells"):
        if inventory.sites_of(role) not in ([], sites):
            raise BadInput(
                f"the machines with the role `{role}` must be at {', '.join(sites)}, in that order"
            )
    return sites


def place_servers(
    inventory: Inventory, cell_hosts: int, field: bool, held: Mapping[Role, int]
) -> list[Machine]:
    """Outside the field there are no cells, and each machine for homes has one host of many agents.

    `held` has the cores that a strike leaves to each role, on each of its machines.
    """
    servers = grown(the_centre(inventory), inventory, cell_hosts) if field else the_centre(inventory)
    by_kind = {kind: [*map(inventory.machine_of, own)] for kind, own in servers.by_kind().items()}
    by_kind["host"] = [] if field else inventory.with_role("homes")
    replicas = [*chain(*([replica] * len(own) for replica, own in enumerate(servers.workers)))]
    machines = []
    for each in inventory.machines:
        own = {kind: _on(each, placed) for kind, placed in by_kind.items()}
        single = {kind: next(iter(own[kind]), None) for kind in ("coordinator", "ledger", "auditor", "host")}
        machines.append(
            Machine(
                *(each.address, each.site, each.cores),
                **single,
                brokers=own["broker"],
                concentrators=own["concentrator"],
                workers=own["worker"],
                replica=replicas[own["worker"][0]] if own["worker"] else None,
                held_cores=min(
                    each.cores, sum(held.get(role, each.cores) for role in each.roles - {"homes"})
                ),
            )
        )
    return machines


def beside_their_brokers(
    machines: Sequence[Machine], fleet: Fleet, at_broker: Sequence[int]
) -> list[Machine]:
    """Moves the concentrators, within their sites. `at_broker` is, by cell, its first broker's machine."""
    placed = {number: n for n, machine in enumerate(machines) for number in machine.concentrators}
    for cell in fleet.cells[1:] if placed else ():
        number = fleet.cell_concentrators[cell][0]
        if machines[placed[number]].site == machines[at_broker[cell]].site:
            placed[number] = at_broker[cell]
    in_order = [placed[number] for number in sorted(placed)]
    return [replace(machine, concentrators=_on(n, in_order)) for n, machine in enumerate(machines)]


def with_homes(
    inventory: Inventory, machines: Sequence[Machine], fleet: Fleet, at_broker: Sequence[int], swarm: bool
) -> tuple[list[Machine], Field]:
    """The generators have process 0. Each machine has its emulators, and each cell two of the swarm's.

    The second of those has the homes of one carrier.
    """
    for_homes, generator = with_role(inventory, "homes"), fleet.generator
    cell = np.array([*map(fleet.cell_of, range(fleet.hosts))], np.int32)
    home_cells, at_home = np.unique(cell[~generator]).tolist(), list[int]()
    for each in home_cells:
        broker = at_broker[each]
        at_its_site = [n for n in for_homes if machines[n].site == machines[broker].site]
        at_home.append(
            broker if broker in for_homes else _emptiest(machines, at_its_site or for_homes, at_home)
        )
    process = np.zeros(fleet.agents, np.int32)
    is_swarms = with_the_swarm(process, cell, generator) > 0 if swarm else np.zeros_like(generator)
    placed = [for_homes[-1]]
    for n in sorted({*at_home}):
        own = [each for each, machine in zip(home_cells, at_home, strict=True) if machine == n]
        homes = np.flatnonzero(np.isin(cell, own) & ~generator & ~is_swarms)
        emulators = 1 if swarm else min(machines[n].cores, len(homes))
        process[homes] = len(placed) + np.arange(len(homes)) % emulators
        placed += [n] * emulators
    first_of_the_swarm, lot = len(placed), np.random.default_rng(0)
    for each, n in zip(home_cells, at_home, strict=True) if swarm else ():
        homes = np.flatnonzero(is_swarms & (cell == each))
        is_the_carriers = lot.permutation(len(homes)) < _CARRIERS_SHARE * np.count_nonzero(cell == each)
        process[homes] = len(placed) + is_the_carriers
        placed += [n, n]
    field = Field(
        process.tolist(), np.flatnonzero(generator).tolist(), [*range(first_of_the_swarm, len(placed))]
    )
    carriers = field.swarm[1::2]
    return [
        replace(machine, emulators=_on(n, placed), carriers=tuple(p for p in carriers if placed[p] == n))
        for n, machine in enumerate(machines)
    ], field


def _emptiest(machines: Sequence[Machine], among: Sequence[int], placed: Sequence[int]) -> int:
    loads = Counter(placed)
    return min(among, key=lambda n: (loads[n] + 1) / machines[n].cores)


def _on(machine: object, placed: Sequence[object]) -> tuple[int, ...]:
    return tuple(number for number, each in enumerate(placed) if each == machine)
