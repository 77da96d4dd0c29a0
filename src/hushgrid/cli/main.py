"""Finds the module for a command and runs it.

Each module has `add_arguments(parser)` and `main(arguments) -> int`. Only the one asked for is imported,
because a thousand hosts may be starting at once.
"""

import argparse
import importlib
import os
import sys

from hushgrid.market.errors import BadInput

COMMANDS = {
    "run": "play a scenario on a cluster of local processes",
    "check": "hold a run against the promises",
    "scenario": "make a realistic fleet",
    "simulate": "replay seeded faults against a virtual clock and network",
    "chaos": "run a seeded fault campaign against real processes",
    "attack": "try to read homes' usage from a run's transcripts",
    "init": "create a deployment and its enrolment authority",
    "enroll": "issue, renew or revoke a node's keys",
    "coordinator": "run a coordinator",
    "host": "run a host",
    "home": "run one home's agent",
    "ledger": "run a ledger member, or export, back up, restore or verify a ledger",
    "status": "show a running cluster's health",
    "token": "make or revoke a token for a coordinator's console",
}


def main() -> int:
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")  # nodes are many, and none multiplies matrices
    parser = argparse.ArgumentParser(prog="hushgrid", description="Clear a market without seeing any home.")
    commands = parser.add_subparsers(dest="command", required=True, metavar="COMMAND")
    for name, summary in COMMANDS.items():
        command = commands.add_parser(name, help=summary, description=summary)
        if sys.argv[1:2] == [name]:
            module = importlib.import_module(f"hushgrid.cli.{name}")
            module.add_arguments(command)
    arguments = parser.parse_args()
    try:
        return int(module.main(arguments))
    except BadInput as error:
        print(f"hushgrid {arguments.command}: {error}", file=sys.stderr)
        return 2
    except KeyboardInterrupt:
        return 130
