"""`hushgrid host`: run one host, on the equipment that its config names."""

import argparse
import pkgutil
from pathlib import Path

from hushgrid.protocol.world import Membership, Node, World
from hushgrid.services.host.config import HostConfig
from hushgrid.services.host.equipment import Equipment
from hushgrid.services.host.file_gateway import FileGateway
from hushgrid.services.host.host import Host
from hushgrid.services.host.journal import FileJournal
from hushgrid.services.host.service import serve
from hushgrid.services.host.timed_equipment import TimedEquipment
from hushgrid.system.errors import BadInput
from hushgrid.transport.config import load_config


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("config", type=Path, metavar="CONFIG", help="a TOML file; see docs/deployment.md")


def main(arguments: argparse.Namespace) -> int:
    config = load_config(arguments.config, HostConfig)

    def build(world: World, membership: Membership) -> Node:
        journal = FileJournal(config.data_dir / "journal", config.keep_intervals)
        equipment = TimedEquipment(_equipment(config, membership), config.timetable)
        return Host(
            world, config.number, membership, config.timetable, journal, equipment, config.expire_after
        )

    serve(config, build)
    return 0


def _equipment(config: HostConfig, membership: Membership) -> Equipment:
    if config.bids is not None and config.equipment is None:
        return FileGateway(config.bids, lambda: membership.fleet.rating_kw)
    if config.bids is not None or config.equipment is None:
        raise BadInput(f'{config.source}: set one of `bids` = "folder" and `equipment` = "module:factory"')
    try:
        factory = pkgutil.resolve_name(config.equipment)
    except (ImportError, AttributeError, ValueError) as error:
        raise BadInput(f"{config.source}: `equipment` can't be loaded: {error}") from error
    if not callable(factory):
        raise BadInput(f'{config.source}: `equipment` must name a function, as "module:factory"')
    equipment: Equipment = factory(config)
    return equipment
