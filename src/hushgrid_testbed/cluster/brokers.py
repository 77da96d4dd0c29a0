"""Real NATS servers for a run, and which of them each node has used."""

import json
import sys
from pathlib import Path

from hushgrid.cli.broker import find_server
from hushgrid.transport.broker_links import CONNECTED


def broker_argv(config: Path) -> list[str]:
    find_server()
    return [sys.executable, "-m", "hushgrid.cli", "broker", str(config)]


def connections(log: Path) -> list[tuple[float, str]]:
    """From a node's log: when it connected, and to which address."""
    lines = [json.loads(line) for line in log.read_text().splitlines() if f'"{CONNECTED}"' in line]
    return [(line["at"], line["address"]) for line in lines]
