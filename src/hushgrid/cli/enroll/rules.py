"""`hushgrid enroll DIR rules` and `outage`: the least share of homes that a fresh interval needs."""

import argparse
from datetime import UTC, datetime

from hushgrid.authority import outage as outages
from hushgrid.authority.deployment import Deployment
from hushgrid.fleet.fleet import homes_needed


def add_outage_arguments(parser: argparse.ArgumentParser) -> None:
    either = parser.add_mutually_exclusive_group(required=True).add_argument
    either("--min-share", type=float, help="below the usual one, from the next gate")
    either("--end", action="store_true", help="go back to the usual one now")
    parser.add_argument(
        "--hours", type=float, default=outages.USUAL_HOURS, help="until it ends (default %(default)g)"
    )


def change(deployment: Deployment, arguments: argparse.Namespace) -> str:
    deployment.register.servers.change_charter(min_share=arguments.min_share)
    return f"A fresh interval now needs {homes_for(deployment, arguments.min_share)} homes."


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
