"""`hushgrid enroll DIR rules` and `outage`: how many homes a fresh interval needs, and of what kinds."""

import argparse
from datetime import UTC, datetime

from hushgrid.authority import outage as outages
from hushgrid.authority.deployment import Deployment
from hushgrid.authority.register import check_min_homes
from hushgrid.cli.fleet_size import what_it_costs
from hushgrid.fleet.fleet import LOW_SHARE, PRIVATE_HOMES, homes_needed
from hushgrid.market.traits import KINDS
from hushgrid.protocol.auditor import low_share
from hushgrid.system.errors import BadInput


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--min-share", type=float, help="from 0 to 1")
    parser.add_argument("--min-homes", type=int, help=f"privacy needs {PRIVATE_HOMES}")
    parser.add_argument(
        "--homes-with",
        nargs="+",
        action="extend",
        default=[],
        metavar="KIND=N",
        help=f"by the board's own count, rounded down; `none` withdraws one. Kinds: {', '.join(KINDS)}",
    )


def _parse_kind(text: str) -> tuple[str, int | None]:
    name, _, number = (each.strip() for each in text.lower().replace("-", "_").partition("="))
    if name not in KINDS:
        raise BadInput(f"{text!r} names no kind of home. They are {', '.join(KINDS)}")
    if number != "none" and not (number.isdecimal() and int(number) > 0):
        raise BadInput(f"give a whole number from 1 up, as in {name}=8000, or {name}=none")
    return name, None if number == "none" else int(number)


def add_outage_arguments(parser: argparse.ArgumentParser) -> None:
    either = parser.add_mutually_exclusive_group(required=True).add_argument
    either("--min-share", type=float, help="below the usual one, from the next gate")
    either("--end", action="store_true", help="go back to the usual one now")
    parser.add_argument(
        "--hours", type=float, default=outages.USUAL_HOURS, help="until it ends (default %(default)g)"
    )


def change(deployment: Deployment, arguments: argparse.Namespace) -> str:
    servers, min_homes = deployment.register.servers, arguments.min_homes
    if arguments.min_share is None and min_homes is None and not arguments.homes_with:
        raise BadInput("give --min-share, --min-homes or --homes-with")
    if arguments.min_share is not None:
        servers.change_charter(min_share=arguments.min_share)
    if min_homes is not None:
        check_min_homes(min_homes)
        servers.change_charter(min_homes=min_homes)
    needed, enrolled = homes_for(deployment, servers.charter.min_share), deployment.register.hosts.active()[0]
    _sign_kinds(deployment, [*map(_parse_kind, arguments.homes_with)], enrolled)
    report = f"A fresh interval now needs {needed} homes."
    if needed > enrolled:
        report += f" Only {enrolled} are enrolled, so every interval will be stale."
    if servers.charter.homes_with or servers.charter.min_homes >= PRIVATE_HOMES:
        report += "\n" + _about_kinds(dict(servers.charter.homes_with), enrolled, servers.charter.min_share)
    return report if min_homes is None else f"{report}\n{what_it_costs(min_homes, deployment.folder)}"


def _sign_kinds(deployment: Deployment, given: list[tuple[str, int | None]], enrolled: int) -> None:
    servers = deployment.register.servers
    for name, homes in given:
        if homes and homes > enrolled:
            raise BadInput(f"--homes-with {name}={homes}: only {enrolled:,} homes are enrolled")
        if dict(given)[name] != homes:
            raise BadInput(f"--homes-with gives two numbers for {name}")
    kinds = dict(servers.charter.homes_with) | dict(given)
    servers.change_charter(homes_with=tuple(sorted((name, homes) for name, homes in kinds.items() if homes)))


def _about_kinds(signed: dict[str, int], enrolled: int, min_share: float) -> str:
    counts = ", ".join(f"{name} {homes:,}" for name, homes in signed.items()) or "none"
    report = f"Signed numbers of homes, by kind: {counts}."
    if unsigned := [name for name in KINDS if name not in signed]:
        report += f" For {', '.join(unsigned)} the auditor takes members' word, until you give --homes-with."
    if (intervals := low_share.intervals_for(enrolled)) and min_share > LOW_SHARE:
        report += " Once every kind has a number, the" if unsigned else " The"
        report += (
            f" share falls by itself to {LOW_SHARE:g} in an outage, for {intervals} intervals in 30 days."
        )
    return report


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
