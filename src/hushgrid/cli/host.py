"""`hushgrid host`: run one host, on the equipment that its config names."""

import argparse
import pkgutil
from collections.abc import Iterable
from pathlib import Path

from hushgrid.market.bids import Bids
from hushgrid.protocol.world import Membership, Node, World
from hushgrid.services.host.config import HostConfig
from hushgrid.services.host.equipment import Equipment, TakeOutlook
from hushgrid.services.host.file_gateway import FileGateway
from hushgrid.services.host.host import Host
from hushgrid.services.host.journal import FileJournal
from hushgrid.services.host.last_told import LastTold, note_for
from hushgrid.services.host.past_envelopes import past_envelopes
from hushgrid.services.host.past_ratings import past_ratings
from hushgrid.services.host.service import serve
from hushgrid.services.host.timed_equipment import TimedEquipment
from hushgrid.system.errors import BadInput
from hushgrid.transport.config import load_config
from hushgrid.transport.membership import FileMembership


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("config", type=Path, metavar="CONFIG", help="a TOML file; see docs/configuration.md")


def main(arguments: argparse.Namespace) -> int:
    config = load_config(arguments.config, HostConfig)
    hosts: list[Host] = []

    def build(world: World, membership: Membership) -> Node:
        assert isinstance(membership, FileMembership)
        folder = config.journal_folder(membership.directory.chain_number)
        journal = FileJournal(folder, config.keep_intervals)
        equipment = _equipment(config, membership)
        timed = TimedEquipment(equipment, config.timetable)
        take_outlook = _take_outlook(config, equipment)
        host = Host(
            world,
            config.number,
            membership,
            config.timetable,
            journal,
            timed,
            config.expire_after,
            timed.timed(take_outlook) if take_outlook else None,
            LastTold(note_for(folder, config.timetable), timed.told, config.equipment is not None),
        )
        hosts.append(host)
        return host

    serve(config, build, stopping=lambda: hosts[0].mark_stale())
    return 0


def _take_outlook(config: HostConfig, equipment: Equipment) -> TakeOutlook | None:
    take_outlook: TakeOutlook | None = getattr(equipment, "take_outlook", None)
    if config.uses_outlook != (take_outlook is not None):
        raise BadInput(
            f"{config.source}: set `uses_outlook` if, and only if, the equipment has a `take_outlook` method"
        )
    return take_outlook


def _equipment(config: HostConfig, membership: Membership) -> Equipment:
    def objections(interval: int, bids: Bids) -> Iterable[str]:
        fleet = membership.fleet
        yield from past_ratings(bids, fleet)
        yield from past_envelopes(bids, fleet.terms_at(interval), fleet.limits).values()

    if config.bids is not None and config.equipment is None:
        return FileGateway(config.bids, config.timetable, objections, unchecked=config.unchecked)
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
