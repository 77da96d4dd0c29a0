"""`hushgrid enroll DIR invite`, `withdraw` and `serve`: the board's side of `hushgrid join`."""

import argparse
import re
import sys
import time
from datetime import UTC, datetime

from hushgrid.authority import invitations, service
from hushgrid.authority.deployment import Deployment
from hushgrid.cli.ratings import parse_rating
from hushgrid.fleet.authority import CERTIFICATE_DAYS
from hushgrid.fleet.invitations import is_an_invitations
from hushgrid.system.errors import BadInput

_DAYS = 14.0
_MOST_DAYS = 365
_MOST_AT_ONCE = 1_000_000


def add_invite_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--count", type=int, default=1, help="one a line (default %(default)s)")
    parser.add_argument("--days", type=float, default=_DAYS, help="until they expire (default %(default)g)")
    parser.add_argument("--rating-kw", type=parse_rating, help="each home's; default: as given to init")


def add_withdraw_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("invitations", nargs="+", metavar="INVITATION", help="or the number at its start")


def add_serve_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--days", type=float, default=CERTIFICATE_DAYS, help="of each certificate (%(default)s)"
    )


def invite(arguments: argparse.Namespace) -> None:
    if not 1 <= arguments.count <= _MOST_AT_ONCE:
        raise BadInput(f"--count must be from 1 to {_MOST_AT_ONCE:,}")
    if not 0 < arguments.days <= _MOST_DAYS:
        raise BadInput(f"an invitation can last up to {_MOST_DAYS} days, not {arguments.days:g}")
    expires_at = time.time() + 86_400 * arguments.days
    for invitation in invitations.invite(arguments.folder, arguments.count, expires_at, arguments.rating_kw):
        print(invitation.text())
    print(
        f"Each line enrols one home until {datetime.fromtimestamp(expires_at, UTC):%Y-%m-%d %H:%M} UTC. "
        f"Keep them from the operator, and keep this running: hushgrid enroll {arguments.folder} serve",
        file=sys.stderr,
    )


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
