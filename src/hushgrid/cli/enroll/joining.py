"""`hushgrid enroll DIR invite`, `withdraw` and `serve`: the board's side of `hushgrid join`."""

import argparse
import re
import sys
from pathlib import Path

from hushgrid.authority import invitations, service
from hushgrid.authority.deployment import Deployment
from hushgrid.cli.enroll import members
from hushgrid.cli.enroll.values import add_invitation_arguments, expiry
from hushgrid.cli.times import parse_month
from hushgrid.fleet.authority import CERTIFICATE_DAYS
from hushgrid.fleet.invitations import is_an_invitations
from hushgrid.system.errors import BadInput

_MOST_AT_ONCE = 1_000_000


def add_invite_arguments(parser: argparse.ArgumentParser) -> None:
    for_whom = parser.add_mutually_exclusive_group().add_argument
    for_whom("--from", dest="sheet", type=Path, metavar="CSV", help="account, name, bus and enrolled_kw")
    for_whom("--count", type=int, default=1, help="for no account, one a line (default %(default)s)")
    parser.add_argument(
        "--kw-from", type=parse_month, metavar="MONTH", help="when a changed kW begins (default: this month)"
    )
    parser.add_argument(
        "--as-of", type=parse_month, metavar="MONTH", help="after a restore: when this sheet was first given"
    )
    # Gains: `settle` pays again after a recovery that lost changes (nothing to measure). Off so that a sheet
    # of a few rows does not pass for all of them. Turn it on with the last. See journal/design/restoring.md.
    parser.add_argument(
        "--restored", action="store_true", help="this is the last sheet that `recover` lacked"
    )
    add_invitation_arguments(parser)


def add_withdraw_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("invitations", nargs="+", metavar="INVITATION", help="or the number at its start")


def add_serve_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--days", type=float, default=CERTIFICATE_DAYS, help="of each certificate (%(default)s)"
    )


def invite(arguments: argparse.Namespace) -> None:
    if arguments.sheet:
        members.invite_from(arguments)
        return
    if arguments.kw_from or arguments.as_of or arguments.restored:
        raise BadInput(
            "--kw-from, --as-of and --restored are for members in a spreadsheet, so give --from too"
        )
    if not 1 <= arguments.count <= _MOST_AT_ONCE:
        raise BadInput(f"--count must be from 1 to {_MOST_AT_ONCE:,}")
    expires_at = expiry(arguments.days)
    for invitation in invitations.invite(arguments.folder, arguments.count, expires_at, arguments.rating_kw):
        print(invitation.text())
    print(members.how_to_use(arguments.folder, expires_at), file=sys.stderr)


def withdraw(deployment: Deployment, arguments: argparse.Namespace) -> str:
    numbers = set(map(_number, arguments.invitations))
    invitations.withdraw(deployment.register, numbers)
    return f"Withdrew {len(numbers)} invitations."


def serve(arguments: argparse.Namespace) -> None:
    service.serve(arguments.folder, arguments.days)


def _number(text: str) -> int:
    match = re.fullmatch(r"(?:hushgrid-)?([0-9]{19})(?:-\S*)?", text)
    if match is None or not is_an_invitations(int(match[1])):
        raise BadInput(f"{text[:40]!r} is not an invitation, or the 19 digits at its start")
    return int(match[1])
