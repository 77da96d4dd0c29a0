"""Divides a run's fleet into cells by the authority's own rules."""

from dataclasses import replace

import numpy as np

from hushgrid.authority.cells import Cells, Outline
from hushgrid.authority.members import Members
from hushgrid.fleet.directory.flat import FlatDirectory


def divide(directory: FlatDirectory, lot: np.random.Generator) -> FlatDirectory:
    """A small fleet stays as it is, and so does one on an imposed graph. Agents keep their numbers."""
    fleet = directory.fleet
    members = Members.new(
        range(fleet.hosts), fleet.host.astype(np.int64), fleet.generator, np.ones(fleet.agents), 0
    )
    members = members.with_agents(members.agents["number"], number=fleet.agent_numbers, active=fleet.active)
    cells = Cells([Outline(0, 0, 0)], lambda _: Members.nobody(0), False, directory.cell_hosts, lot)
    cells.settle(members, range(len(directory.brokers)))
    if not cells.is_divided or fleet.links is not None:
        return directory
    host_cell = np.zeros(fleet.hosts, np.int32)
    for hosts, cell in cells.arrivals:
        host_cell[hosts] = cell
    fleet = replace(fleet, host_cell=host_cell, cell_versions=(0,) * len(cells))
    return replace(directory, fleet=fleet, cell_pairs=tuple(each.pair for each in cells.outlines))
