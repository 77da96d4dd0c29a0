"""`hushgrid home`: run one home's agent, or show what it is doing."""

import argparse
import os
import time
from pathlib import Path

import msgspec

from hushgrid.services.home.config import load_home
from hushgrid.services.home.home import run_home
from hushgrid.services.home.status import STATUS_FILE, HomeStatus, describe
from hushgrid.services.host.reports import DESCRIPTOR_VARIABLE
from hushgrid.system.errors import BadInput


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("config", type=Path, metavar="HOME.toml", help="see docs/home.md")
    # These choose only what is printed, so there is no gain to measure, and no journal entry. They are off
    # because the usual use is to run the home and show what it does. Turn on --status to look at a running
    # home, and --quiet if others can read its output.
    mode = parser.add_mutually_exclusive_group()
    mode.add_argument("--status", action="store_true", help="show the latest bid, setpoints and traffic")
    mode.add_argument("--quiet", action="store_true", help="keep bids and setpoints out of the output")


def main(arguments: argparse.Namespace) -> int:
    is_in_a_box = DESCRIPTOR_VARIABLE in os.environ
    config = load_home(arguments.config, asks_later=is_in_a_box or arguments.status)
    if arguments.status:
        _print_status(config.host.data_dir / STATUS_FILE)
        return 0
    return 0 if run_home(config, lambda text: None if arguments.quiet else print(text, flush=True)) else 1


def _print_status(path: Path) -> None:
    try:
        status, age_s = (
            msgspec.json.decode(path.read_bytes(), type=HomeStatus),
            time.time() - path.stat().st_mtime,
        )
    except (OSError, msgspec.DecodeError) as error:
        raise BadInput(f"{path}: no status ({error}); is the agent running, and as this user?") from error
    print(f"{describe(status)}\nAs of {age_s:.0f} s ago")
