"""`hushgrid enroll DIR protocol` and `updates`: which pass each cell speaks, and where releases are."""

import argparse
import re
from pathlib import Path

from hushgrid.authority import switching
from hushgrid.authority.deployment import Deployment
from hushgrid.authority.missing_ratings import runs_of
from hushgrid.fleet.directory.charter import Updates
from hushgrid.system.errors import BadInput
from hushgrid.updates.repository import PUBLIC_FOLDER, Repository, first_root_hash


def add_protocol_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("protocol", type=int, nargs="?", metavar="NUMBER", help="without it, only show them")
    parser.add_argument("--cells", nargs="+", default=[], metavar="CELLS", help="such as 3, 10-19 or all")


def add_updates_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("url", metavar="URL", help=f"at which a web server has the folder {PUBLIC_FOLDER}")
    about = "made by `hushgrid release FOLDER init`"
    parser.add_argument("--releases", type=Path, required=True, metavar="FOLDER", help=about)


def updates(deployment: Deployment, arguments: argparse.Namespace) -> str:
    if not re.fullmatch(r"https?://[^\s/?#][^\s?#]{0,500}", arguments.url):
        raise BadInput(f"{arguments.url[:80]!r} is not a web address such as https://example.org/releases")
    servers = deployment.register.servers
    before, plan = servers.charter.updates, Repository.load(arguments.releases).plan
    named = Updates(arguments.url, first_root_hash(arguments.releases), plan.number)
    servers.change_charter(updates=named)
    report = f"Boxes will look for releases at {named.url}."
    if before and before.first_root != named.first_root:
        report += (
            " These are other keys. A box that has used the old ones refuses them: see docs/upgrades.md."
        )
    return report


def protocol(deployment: Deployment, arguments: argparse.Namespace) -> str:
    if (arguments.protocol is None) == bool(arguments.cells):
        raise BadInput("give both a protocol and --cells, or neither")
    before, lines = switching.protocols_of(deployment), []
    named = {cell for text in arguments.cells for cell in _cells(text, len(before))}
    if cells := sorted(cell for cell in named if before[cell] != arguments.protocol):
        first = switching.switch(deployment, cells, arguments.protocol)
        lines.append(f"These cells switch at interval {first}: {runs_of(cells)}.")
    spoken = switching.protocols_of(deployment)
    for number in sorted({*spoken}):
        speakers = [cell for cell, each in enumerate(spoken) if each == number]
        lines.append(f"Protocol {number}: cells {runs_of(speakers)}")
    return "\n".join(lines)


def _cells(text: str, count: int) -> list[int]:
    cells: list[int] = []
    for word in text.replace(",", " ").split():
        span = re.fullmatch(r"([0-9]{1,9})(?:-([0-9]{1,9}))?", f"0-{count - 1}" if word == "all" else word)
        if span is None or not int(span[1]) <= int(span[2] or span[1]) < count:
            raise BadInput(f"{word!r} is not `all`, or a number or range among cells 0-{count - 1}")
        cells += range(int(span[1]), int(span[2] or span[1]) + 1)
    return cells
