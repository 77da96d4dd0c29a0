"""`hushgrid enroll DIR protocol`: which pass each cell speaks."""

import argparse
import re

from hushgrid.authority import switching
from hushgrid.authority.deployment import Deployment
from hushgrid.authority.missing_ratings import runs_of
from hushgrid.system.errors import BadInput


def add_protocol_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("protocol", type=int, nargs="?", metavar="NUMBER", help="without it, only show them")
    parser.add_argument("--cells", nargs="+", default=[], metavar="CELLS", help="such as 3, 10-19 or all")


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
