"""`hushgrid enroll DIR programme`: the peak events that the operator may call."""

import argparse
from typing import Any

import msgspec

from hushgrid.authority.chain import shared_month
from hushgrid.authority.deployment import Deployment
from hushgrid.market.event_rules import MOST_LISTED
from hushgrid.market.events import MOST_HOURS, Programme
from hushgrid.system.errors import BadInput

_LEAST_PREMIUM = 10.0
"""Anything less moves no device, and was probably meant per kWh."""


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--premium", type=float, help="added to the forecast in an event, per MWh")
    parser.add_argument("--events-a-month", type=int, metavar="N")
    parser.add_argument("--most-hours", type=int, metavar="N", help=f"of one event; at first {MOST_HOURS}")
    add_used_argument(parser)
    parser.add_argument("--end", action="store_true", help="allow no further events")


def add_used_argument(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--used", type=int, metavar="N", help="events that earlier chains had in this one's first month"
    )


def used_before(deployment: Deployment, used: int | None) -> tuple[str, int] | None:
    """Returns the chain's first month with that count. No node knows it, so a shared month needs it given."""
    if used is None:
        if month := shared_month(deployment):
            raise BadInput(
                f"an earlier chain ran in {month}, and its peak events count against the programme. "
                "Say how many that month has had, with --used N. If it has had none, give --used 0"
            )
        return None
    if not 0 <= used <= MOST_LISTED:
        raise BadInput(f"--used is a number of events, from 0 to {MOST_LISTED}")
    return deployment.calendar.month_of(deployment.settings.timetable.first_gate_at), used


def change(deployment: Deployment, arguments: argparse.Namespace) -> str:
    """What is not given stays as it is, so with no option this only reports."""
    servers = deployment.register.servers
    names = "premium", "events_a_month", "most_hours"
    given = {name: value for name in names if (value := getattr(arguments, name)) is not None}
    is_new = given and not arguments.end and servers.charter.programme is None
    if is_new or arguments.used is not None:
        given["used_before"] = used_before(deployment, arguments.used)
    if arguments.end and given:
        raise BadInput("--end takes no other option")
    if given:
        servers.change_charter(programme=_with(servers.charter.programme, given, servers.charter.price_cap))
    elif arguments.end:
        servers.change_charter(programme=None)
    if (programme := servers.charter.programme) is None:
        return "There is no programme, so no event can be called. Any that have been called still run."
    used = "Earlier chains had {1} in {0}. ".format(*programme.used_before) if programme.used_before else ""
    return (
        f"Events a month: {programme.events_a_month}. Hours in each, at most: {programme.most_hours}. {used}"
        f"An event that is called from now on adds {programme.premium:g} per MWh to the forecast."
    )


def _with(before: Programme | None, given: dict[str, Any], price_cap: float) -> Programme:
    values = (msgspec.structs.asdict(before) if before else {}) | given
    if not {"premium", "events_a_month"} <= values.keys():
        raise BadInput("a new programme needs --premium and --events-a-month")
    if not _LEAST_PREMIUM <= values["premium"] <= price_cap:
        raise BadInput(f"--premium is per MWh, from {_LEAST_PREMIUM:g} to the price cap of {price_cap:g}")
    try:
        return Programme(**values)
    except ValueError as error:
        raise BadInput(str(error)) from error
