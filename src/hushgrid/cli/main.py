"""Finds the module for a command and runs it.

Each module has `add_arguments(parser)` and `main(arguments) -> int`. Only the one asked for is imported,
because a thousand hosts may be starting at once.
"""

import argparse
import importlib
import importlib.util
import os
import signal
import sys
from types import ModuleType
from typing import Literal, NamedTuple

import hushgrid
from hushgrid.cli import output
from hushgrid.system.errors import BadInput
from hushgrid.system.release import needs_extra


class Command(NamedTuple):
    summary: str
    extra: Literal["operator", "broker", "testbed", "network"] | None
    """What must be installed beyond what a home needs."""


COMMANDS = {
    "run": Command("play a scenario on a cluster of local processes", "testbed"),
    "check": Command("hold a run against the promises", "testbed"),
    "scenario": Command("make a realistic fleet", "testbed"),
    "simulate": Command("replay seeded faults against a virtual clock and network", "testbed"),
    "chaos": Command("run a seeded fault campaign against real processes", "testbed"),
    "attack": Command("try to read homes' usage from a run's transcripts", "testbed"),
    "init": Command("create a deployment and its enrolment authority", "operator"),
    "inventory": Command("show what an inventory's machines would run, and if they are enough", "operator"),
    "enroll": Command("issue, renew or revoke a node's keys", None),
    "join": Command("enrol this home, with an invitation from the board", None),
    "settle": Command("write each member's credit for a month's peak events", "operator"),
    "envelopes": Command("propose homes' envelopes from a pandapower network", "network"),
    "coordinator": Command("run a coordinator", "operator"),
    "concentrator": Command("run cells of a large fleet for the leader", "operator"),
    "auditor": Command("run the auditor, or one of its replicas", "operator"),
    "broker": Command("run one of the NATS servers that hosts dial", "broker"),
    "host": Command("run a host", None),
    "bids": Command("seal a gateway's file of bids", None),
    "home": Command("run one home's agent", None),
    "box": Command("run a home or a host, and keep it on the board's release", None),
    "release": Command("sign releases, and give them to the boxes in stages", None),
    "ledger": Command("run a ledger member, or export, back up, restore or verify a ledger", "operator"),
    "status": Command("show a running cluster's health", "operator"),
    "auditor-log": Command("show what the auditor has opened, and its warnings", "operator"),
    "token": Command("make or revoke a token for a console", "operator"),
}
_SIGN_OF_EXTRA = {"operator": "httpx", "broker": "httpx", "testbed": "scipy", "network": "pandapower"}
"""Of its extra, a ledger member needs only httpx, and benchmarks/machines ships it no more.
A broker may use a NATS server that was installed in another way."""


def module_of(name: str) -> ModuleType:
    extra = COMMANDS[name].extra
    if extra and importlib.util.find_spec(_SIGN_OF_EXTRA[extra]) is None:
        raise BadInput(f"this {needs_extra(extra)}")
    package = "hushgrid_testbed" if extra == "testbed" else "hushgrid"
    return importlib.import_module(f"{package}.cli.{name.replace('-', '_')}")


def main() -> int:
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")  # nodes are many, and none multiplies matrices
    try:
        with output.checked():
            return _run()
    except BadInput as error:
        print(f"hushgrid {sys.argv[1]}: {error}", file=sys.stderr)
        return 2
    except KeyboardInterrupt:
        return 128 + signal.SIGINT
    except BrokenPipeError:
        if not output.unread():
            raise
        return 128 + signal.SIGPIPE
    finally:
        output.discard(*output.unread())


def _run() -> int:
    parser = argparse.ArgumentParser(prog="hushgrid", description="Clear a market by masked consensus.")
    parser.add_argument("--version", action="version", version=f"hushgrid {hushgrid.__version__}")
    commands = parser.add_subparsers(dest="command", required=True, metavar="COMMAND")
    for name, (summary, _) in COMMANDS.items():
        command = commands.add_parser(name, help=summary, description=summary)
        if sys.argv[1:2] == [name]:
            module = module_of(name)
            module.add_arguments(command)
    arguments = parser.parse_args()
    return int(module.main(arguments))
