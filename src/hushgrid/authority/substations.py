"""The board signs which substation each home is behind, so that the operator can relieve one."""

from pathlib import Path

import numpy as np

from hushgrid.authority.deployment import Deployment
from hushgrid.fleet.fleet import Fleet, homes_by_substation
from hushgrid.market.reliefs import MAX_SUBSTATION, barred
from hushgrid.market.units import Index
from hushgrid.system.csv_table import read_csv
from hushgrid.system.errors import BadInput

COLUMNS = ("agent", "substation")


def sign(deployment: Deployment, path: Path) -> dict[int, int]:
    """Replaces all that was signed before. Returns how many homes each substation has."""
    fleet = deployment.register.directory.fleet
    substation = _read(path, fleet)
    homes = homes_by_substation(substation, fleet.homes)
    for reason in barred(homes, fleet.min_homes, fleet.home_count).values():
        raise BadInput(f"{path}: {reason}. Leave its homes out of the file")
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
