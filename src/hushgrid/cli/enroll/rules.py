"""`hushgrid enroll DIR rules` and `outage`: how many homes a fresh interval needs."""

import argparse
from datetime import UTC, datetime

from hushgrid.authority import outage as outages
from hushgrid.authority.deployment import Deployment
from hushgrid.authority.register import check_min_homes
from hushgrid.cli.fleet_size import what_it_costs
from hushgrid.fleet.fleet import PRIVATE_HOMES, homes_needed
from hushgrid.system.errors import BadInput


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--min-share", type=float, help="from 0 to 1")
    parser.add_argument("--min-homes", type=int, help=f"privacy needs {PRIVATE_HOMES}")


def add_outage_arguments(parser: argparse.ArgumentParser) -> None:
    either = parser.add_mutually_exclusive_group(required=True).add_argument
    either("--min-share", type=float, help="below the usual one, from the next gate")
    either("--end", action="store_true", help="go back to the usual one now")
    parser.add_argument(
        "--hours", type=float, default=outages.USUAL_HOURS, help="until it ends (default %(default)g)"
    )


def change(deployment: Deployment, arguments: argparse.Namespace) -> str:
    servers, min_homes = deployment.register.servers, arguments.min_homes
    if arguments.min_share is None and min_homes is None:
        raise BadInput("give --min-share, --min-homes or both")
    if arguments.min_share is not None:
        servers.change_charter(min_share=arguments.min_share)
    if min_homes is not None:
        check_min_homes(min_homes)
        servers.change_charter(min_homes=min_homes)
    needed, enrolled = homes_for(deployment, servers.charter.min_share), deployment.register.hosts.active()[0]
    report = f"A fresh interval now needs {needed} homes."
    if needed > enrolled:
        report += f" Only {enrolled} are enrolled, so every interval will be stale."
    return report if min_homes is None else f"{report}\n{what_it_costs(min_homes, deployment.folder)}"


def outage(deployment: Deployment, arguments: argparse.Namespace) -> str:
    usual = homes_for(deployment, deployment.register.servers.charter.min_share)
    if arguments.end:
        outages.end(deployment)
        return f"A fresh interval needs {usual:,} homes again."
    ends_at = outages.lower_share(deployment, arguments.min_share, arguments.hours)
    return (
        f"Until {datetime.fromtimestamp(ends_at, UTC):%Y-%m-%d %H:%M} UTC, a fresh interval needs "
        f"{homes_for(deployment, arguments.min_share):,} homes, and then {usual:,} again. "
        "Meanwhile a cheating operator can learn more, so confirm the outage with the carrier itself."
    )


def homes_for(deployment: Deployment, share: float) -> int:
    register = deployment.register
    return homes_needed(register.servers.charter.min_homes, share, register.hosts.active()[0])
