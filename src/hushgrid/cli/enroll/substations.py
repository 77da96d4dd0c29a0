"""`hushgrid enroll DIR substations`: the board signs which substation each home is behind."""

import argparse
from pathlib import Path

from hushgrid.authority import substations
from hushgrid.authority.deployment import Deployment


def add_arguments(parser: argparse.ArgumentParser) -> None:
    columns = " and ".join(substations.COLUMNS)
    parser.add_argument("file", type=Path, metavar="FILE", help=f"all of them, as a CSV of {columns}")


def change(deployment: Deployment, arguments: argparse.Namespace) -> str:
    homes = substations.sign(deployment, arguments.file)
    lines = [f"Substation {number} has {count:,} homes." for number, count in homes.items()]
    return "\n".join(lines) or "No home has a substation, so none can be relieved."


def left_to_do(deployment: Deployment) -> list[str]:
    """Says which substations the board's later changes have put out of bounds."""
    return [
        f"To do: {reason}. It can't be relieved until you sign the substations again."
        for reason in deployment.register.directory.fleet.barred_substations.values()
    ]
