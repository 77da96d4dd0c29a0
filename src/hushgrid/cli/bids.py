"""`hushgrid bids seal`: give a gateway's bids their intervals and their `check` column."""

import argparse
import sys
import time
from pathlib import Path

from hushgrid.services.host.config import HostConfig
from hushgrid.services.host.file_gateway import BID_FILES
from hushgrid.services.host.sealing import USUAL_INTERVALS, sealed
from hushgrid.system.errors import BadInput
from hushgrid.system.files import replace_file
from hushgrid.transport.config import load_config


def add_arguments(parser: argparse.ArgumentParser) -> None:
    summary = "add a check to each row, so that the host can tell that each bid is whole and current"
    actions = parser.add_subparsers(dest="action", required=True, metavar="ACTION")
    add = actions.add_parser("seal", help=summary, description=summary).add_argument
    add("file", type=Path, metavar="FILE", help="a finished CSV file of bids")
    add("--host", type=Path, metavar="CONFIG", help="the host's node.toml, for its timetable and its folder")
    add(
        "--out", type=Path, metavar="FILE", help="default: the host's bids.csv, or without --host FILE itself"
    )
    add("--interval", type=int, metavar="N", help="the first, if FILE names none (default: the next gate's)")
    add(
        "--intervals", type=int, metavar="N", help=f"for how many such bids stand (default {USUAL_INTERVALS})"
    )


def main(arguments: argparse.Namespace) -> int:
    host = load_config(arguments.host, HostConfig) if arguments.host else None
    out = arguments.out or (_file_of(host) if host else arguments.file)
    is_asked_for = arguments.interval is not None or arguments.intervals is not None
    data, warnings = sealed(arguments.file, _intervals(arguments, host), must_stand=is_asked_for)
    try:
        out.parent.mkdir(mode=0o770, exist_ok=True)
        replace_file(out, data, like=out.stat() if out.exists() else None)
    except OSError as error:
        raise BadInput(f"{out}: can't be written: {error.strerror}") from error
    for warning in warnings:
        print(f"Warning: {warning}", file=sys.stderr)
    return 0


def _file_of(host: HostConfig) -> Path:
    if host.bids is None:
        raise BadInput(f"{host.source}: this host has no `bids` folder; give --out")
    return host.bids / BID_FILES[0]


def _intervals(arguments: argparse.Namespace, host: HostConfig | None) -> range | None:
    """Returns the intervals for rows that name none, if the arguments say."""
    count = USUAL_INTERVALS if arguments.intervals is None else arguments.intervals
    if count < 1 or not 0 <= (arguments.interval or 0) < 2**31 - count:
        raise BadInput("--interval is a number from 0 up, and --intervals one from 1 up")
    if arguments.interval is not None:
        return range(arguments.interval, arguments.interval + count)
    if host is None or (closed := host.timetable.interval_at(time.time())) is None:
        return None
    # The host may be about to read for the gate that has just closed.
    return range(max(closed, 0), max(closed + 1, 0) + count)
