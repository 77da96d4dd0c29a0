"""Real NATS servers for a run, and which of them each node has used."""

import json
import math
import sys
from pathlib import Path
from typing import NamedTuple

from hushgrid.cli.broker import find_server
from hushgrid.transport.broker_links import CONNECTED


def broker_argv(config: Path) -> list[str]:
    find_server()
    return [sys.executable, "-P", "-m", "hushgrid.cli", "broker", str(config)]


class Stay(NamedTuple):
    address: str
    at: float
    until: float
    """When the node next connected to any."""
    node: str | None
    """An emulator's log is of many."""


def stays_of(log: Path) -> list[Stay]:
    lines = [json.loads(line) for line in log.read_text().splitlines() if f'"{CONNECTED}"' in line]
    stays = []
    next_at: dict[str | None, float] = {}
    for line in reversed(lines):
        node = line.get("node")
        stays.append(Stay(line["address"], line["at"], next_at.get(node, math.inf), node))
        next_at[node] = line["at"]
    return stays[::-1]
