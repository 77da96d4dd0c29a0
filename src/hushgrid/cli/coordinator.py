"""`hushgrid coordinator`: run one coordinator, and its console if the config has one."""

import argparse
from pathlib import Path

import msgspec

from hushgrid.console.settings import HttpConfig
from hushgrid.services.coordinator.config import CoordinatorConfig
from hushgrid.services.coordinator.service import serve
from hushgrid.system.errors import BadInput
from hushgrid.transport.config import load_config


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("config", type=Path, metavar="CONFIG", help="a TOML file; see docs/configuration.md")


def main(arguments: argparse.Namespace) -> int:
    config = load_config(arguments.config, CoordinatorConfig)
    try:  # here, or the console would be restarted for ever with the same mistake
        msgspec.convert(config.http, HttpConfig | None)
    except (msgspec.ValidationError, BadInput) as error:
        raise BadInput(f"{arguments.config}: {str(error).replace('`$.', '`')} in [http]") from error
    serve(config)
    return 0
