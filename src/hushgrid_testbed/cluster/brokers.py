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
    return [sys.executable, "-m", "hushgrid.cli", "broker", str(config)]


class Stay(NamedTuple):
    address: str
    at: float
    until: float
    """When the node next connected to any."""


def stays_of(log: Path) -> list[Stay]:
    lines = [json.loads(line) for line in log.read_text().splitlines() if f'"{CONNECTED}"' in line]
    ends_at = [*(line["at"] for line in lines), math.inf][1:]
    return [Stay(line["address"], line["at"], until) for line, until in zip(lines, ends_at, strict=True)]
