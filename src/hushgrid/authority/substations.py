"""The board signs which substation each home is behind, so that the operator can relieve one."""

from pathlib import Path

import numpy as np

from hushgrid.authority.deployment import Deployment
from hushgrid.fleet.fleet import Fleet
from hushgrid.market.reliefs import MAX_SUBSTATION
from hushgrid.market.units import Index
from hushgrid.system.csv_table import read_csv
from hushgrid.system.errors import BadInput

COLUMNS = ("agent", "substation")
_HOMES_FOR_EACH_FIXED = 10
"""Homes in a relief hide nobody, so the fleet must have so many times those of any substation."""


def sign(deployment: Deployment, path: Path) -> dict[int, int]:
    """Replaces all that was signed before. Returns how many homes each substation has."""
    fleet = deployment.register.directory.fleet
    substation = _read(path, fleet)
    numbers, counts = np.unique(substation[fleet.homes & (substation > 0)], return_counts=True)
    homes = dict(zip(numbers.tolist(), counts.tolist(), strict=True))
    for number, count in homes.items():
        if count < fleet.min_homes:
            raise BadInput(
                f"{path}: substation {number} has {count:,} homes, and needs {fleet.min_homes:,} to hide "
                "each other at its meter. Leave its homes out of the file"
            )
        if count * _HOMES_FOR_EACH_FIXED > fleet.home_count:
            raise BadInput(
                f"{path}: substation {number} has {count:,} of the {fleet.home_count:,} homes. It may have "
                "a tenth at most, since in a relief they hide no others. Leave its homes out of the file"
            )
    deployment.register.hosts.set_substations(substation)
    return homes


def _read(path: Path, fleet: Fleet) -> Index:
    """Returns each agent's substation. It is 0 for one that is not listed."""
    substation = np.zeros(fleet.agents, np.int32)
    table = read_csv(path, COLUMNS)
    for row, (agent, number) in enumerate(
        zip(*(table.whole_numbers(name).tolist() for name in COLUMNS), strict=True)
    ):
        if agent >= fleet.agents or fleet.generator[agent] or substation[agent]:
            table.refuse(row, f"agent {agent} is not a home, or is listed twice")
        if not 1 <= number <= MAX_SUBSTATION:
            table.refuse(row, f"a substation's number must be from 1 to {MAX_SUBSTATION}, not {number}")
        substation[agent] = number
    return substation
