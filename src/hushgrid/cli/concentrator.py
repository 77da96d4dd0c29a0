"""`hushgrid concentrator`: run cells of a large fleet for the leader."""

import argparse
from pathlib import Path

from hushgrid.services.concentrator.config import ConcentratorConfig
from hushgrid.services.concentrator.service import serve
from hushgrid.transport.config import load_config


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("config", type=Path, metavar="CONFIG", help="a TOML file; see docs/configuration.md")


def main(arguments: argparse.Namespace) -> int:
    serve(load_config(arguments.config, ConcentratorConfig))
    return 0
