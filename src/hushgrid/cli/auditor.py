"""`hushgrid auditor`: run the auditor, one of its replicas, or a worker of one."""

import argparse
from pathlib import Path

from hushgrid.console.settings import parse_http
from hushgrid.services.auditor import worker
from hushgrid.services.auditor.config import AuditorConfig
from hushgrid.services.auditor.service import serve
from hushgrid.system.addresses import parse_address
from hushgrid.system.errors import BadInput
from hushgrid.system.process import take_port
from hushgrid.transport.config import load_config


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("config", type=Path, metavar="CONFIG", help="a TOML file; see docs/configuration.md")
    parser.add_argument("--worker", metavar="HOST:PORT", help="listen there as a worker of that replica")


def main(arguments: argparse.Namespace) -> int:
    config = load_config(arguments.config, AuditorConfig)
    if arguments.worker is None:
        parse_http(config.http or {}, arguments.config)  # or its console would be restarted for ever
        serve(config)
        return 0
    try:
        address = parse_address(arguments.worker)
    except ValueError as error:
        raise BadInput(f"--worker: {error}") from error
    worker.serve(config, arguments.worker, take_port(*address))
    return 0
