"""`hushgrid box`: run a home or a host, and keep it on the release that the board has chosen."""

import argparse
from pathlib import Path

from hushgrid.system.errors import BadInput
from hushgrid.system.logs import log_to_stderr
from hushgrid.system.process import locked
from hushgrid.updates.box import SOFTWARE_FOLDER, STATUS_FILE, Box, Disk
from hushgrid.updates.node import load_node

_MOST_CHECK_S = 86_400


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("role", choices=("home", "host"), help="the command to run")
    add("config", type=Path, metavar="CONFIG", help=f"its file. Releases go in {SOFTWARE_FOLDER}/, beside it")
    add("--check-s", type=float, default=900.0, help="at most, between looks at the plan (%(default)g)")
    # These choose only what is printed, so there is no gain to measure, and no journal entry. They are off
    # because the usual use is to run the node and show what it does. Turn on --status to look at a running
    # box, and --quiet if others can read its output.
    add("--status", action="store_true", help="show which release the box runs, and any trouble")
    add("--quiet", action="store_true", help="keep a home's bids and setpoints out of the output")


def main(arguments: argparse.Namespace) -> int:
    config = arguments.config.absolute()
    node, folder = load_node(arguments.role, config), config.with_name(SOFTWARE_FOLDER)
    if arguments.status:
        try:
            print((folder / STATUS_FILE).read_text(), end="")
        except OSError as error:
            raise BadInput(f"{folder}: no status; has the box run, and as this user?") from error
        return 0
    if not 0 < arguments.check_s <= _MOST_CHECK_S:
        raise BadInput(f"--check-s must be above 0 and at most {_MOST_CHECK_S}")
    log_to_stderr("box", "info")
    options = ["--quiet"] if arguments.quiet and arguments.role == "home" else []
    with locked(folder):
        Box(Disk(folder, arguments.role), node, [str(config), *options], arguments.check_s).serve()
    return 0
