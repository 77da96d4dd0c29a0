"""`hushgrid enroll DIR migrate`, `backup` and `hand-over`."""

import argparse
from pathlib import Path

from hushgrid.authority import backup, missing_ratings
from hushgrid.authority.deployment import Deployment, authority_folder
from hushgrid.cli.ratings import parse_rating
from hushgrid.system.errors import BadInput


def add_migrate_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--rating-kw", type=parse_rating, help="for each home that has no rating")
    add("--generator-rating-kw", type=parse_rating, help="for each generator that has none")
    add(
        "--ratings",
        type=Path,
        metavar="FILE",
        help=f"or one by one: a CSV of {', '.join(missing_ratings.COLUMNS)}",
    )
    add("--island", action="store_true", help="the market has no grid connection, whatever `init` assumed")


def migrate(deployment: Deployment, arguments: argparse.Namespace) -> str:
    report, grid = _migrate_the_register(deployment, arguments), deployment.settings.grid
    was_assumed = grid is not None and grid.has_no_limit
    if arguments.island:
        if grid and not (was_assumed or grid.island):
            raise BadInput(f"{deployment.settings_file} has a grid connection of {grid.limit_kw:,.0f} kW")
        deployment.register.servers.change_charter(is_island=True)
        deployment.change_settings(grid=None if was_assumed else grid)
        return f"{report}\nEach coordinator clears as an island once it starts with this directory."
    if was_assumed:
        return (
            f"{report}\nDoes this market have a grid connection? It clears against one with no limit, as an "
            f"early `init` assumed. If it has none, run: hushgrid enroll {deployment.folder} migrate --island"
        )
    return report


def _migrate_the_register(deployment: Deployment, arguments: argparse.Namespace) -> str:
    if not deployment.register.changed:
        return f"{deployment.folder} is in this release's format already."
    rated = missing_ratings.give(
        deployment, arguments.rating_kw, arguments.generator_rating_kw, arguments.ratings
    )
    deployment.touch(*deployment.nodes("concentrator"))
    return (
        f"Migrated {len(deployment.register.issued):,} certificates, and gave {rated:,} agents a rating. "
        "Keys, tokens, invitations and the chain carry on."
    )


def back_up(arguments: argparse.Namespace) -> None:
    version = backup.back_up(arguments.folder, arguments.out)
    print(
        f"Saved and checked version {version} in {arguments.out}, with the authority's key. To restore it, "
        f"put it in place of {authority_folder(arguments.folder)} and run `recover`."
    )


def hand_over(deployment: Deployment, _arguments: argparse.Namespace) -> str:
    """A service that runs sees for itself when a new pair of brokers has started."""
    servers, is_served = deployment.register.servers, deployment.is_served
    pairs = () if is_served else servers.notes.waiting_pairs
    if not (deployment.held_back or pairs):
        return "No change is waiting."
    for pair in pairs:
        deployment.register.place_pair(pair, servers.index.brokers[pair], is_waiting=False)
    deployment.release()
    when = "before the next gate" if is_served else "once it runs"
    return f"The enrolment service will pass the directory on {when}."
