"""`hushgrid enroll DIR zone`: the time zone of the cooperative's hours, days and months."""

import argparse

from hushgrid.authority.deployment import Deployment
from hushgrid.authority.settled_months import note_before_a_change_of_zone
from hushgrid.cli.times import parse_zone


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("calendar", type=parse_zone, metavar="ZONE", help="such as Europe/Berlin")


def change(deployment: Deployment, arguments: argparse.Namespace) -> str:
    last = note_before_a_change_of_zone(deployment)
    deployment.register.servers.change_charter(zone=arguments.calendar.zone)
    return (
        f"Hours, days and months now go by {arguments.calendar.zone}. "
        "Terms that are signed and events that are called keep their times."
    ) + (
        f"\n{last} still ends by UTC. If you settle it with --zone, give that for the next month too."
        if last
        else ""
    )
