"""`hushgrid auditor`: run the auditor, or one of its replicas."""

import argparse
from pathlib import Path

from hushgrid.services.auditor.config import AuditorConfig
from hushgrid.services.auditor.service import serve
from hushgrid.transport.config import load_config


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("config", type=Path, metavar="CONFIG", help="a TOML file; see docs/deployment.md")


def main(arguments: argparse.Namespace) -> int:
    serve(load_config(arguments.config, AuditorConfig))
    return 0
