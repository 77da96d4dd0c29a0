"""`hushgrid ledger`: run a member of the ledger's etcd."""

import argparse
import logging
import signal
import sys
from pathlib import Path

from hushgrid.ledger.member.config import MemberConfig
from hushgrid.ledger.member.supervisor import Supervisor
from hushgrid.wire.config import load_table


def add_arguments(parser: argparse.ArgumentParser) -> None:
    actions = parser.add_subparsers(dest="action", required=True, metavar="ACTION")
    actions.add_parser("member").add_argument("config", type=Path)


def main(arguments: argparse.Namespace) -> int:
    logging.basicConfig(format="%(asctime)s %(message)s")
    logging.getLogger("hushgrid").setLevel(logging.INFO)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
    Supervisor(load_table(arguments.config, MemberConfig)).run()
