"""`hushgrid enroll DIR invite` and `withdraw`."""

import argparse
import re
import sys
import time
from dataclasses import replace
from datetime import UTC, datetime
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from hushgrid.cli.deployment import Deployment, opened, parse_rating
from hushgrid.fleet.authority import certificate_pem
from hushgrid.fleet.broker_access import BROKER_AUTHORITY_FILE, BrokerAccess
from hushgrid.fleet.invitations import GRACE_S, Grant, Invitation, draw_number, is_an_invitations
from hushgrid.system.errors import BadInput

_WITHDRAWN_FILE = "withdrawn-invitations.txt"
_DAYS = 14.0
_MOST_DAYS = 365
_MOST_AT_ONCE = 1_000_000


def add_invite_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--count", type=int, default=1, help="one a line (default %(default)s)")
    parser.add_argument("--days", type=float, default=_DAYS, help="until they expire (default %(default)g)")
    parser.add_argument("--rating-kw", type=parse_rating, help="each home's; default: as given to init")


def add_withdraw_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("invitations", nargs="+", metavar="INVITATION", help="or the number at its start")


def invite(arguments: argparse.Namespace) -> None:
    if not 1 <= arguments.count <= _MOST_AT_ONCE:
        raise BadInput(f"--count must be from 1 to {_MOST_AT_ONCE:,}")
    if not 0 < arguments.days <= _MOST_DAYS:
        raise BadInput(f"an invitation can last up to {_MOST_DAYS} days, not {arguments.days:g}")
    with opened(arguments.folder) as deployment:
        require_brokers(deployment)
        access = BrokerAccess(deployment.register.authority)
        trusted = broker_authority(deployment, access)
    authority = deployment.register.authority.key
    public = authority.public_key().public_bytes_raw()
    brokers = deployment.register.directory.brokers[-1]  # the first pair is kept for the generators
    expires_at = time.time() + 86_400 * arguments.days
    rating_kw = arguments.rating_kw or deployment.settings.home_rating_kw
    for _ in range(arguments.count):
        key = Ed25519PrivateKey.generate()
        grant = Grant(draw_number(), key.public_key().public_bytes_raw(), expires_at, rating_kw)
        token = access.invitation_token(grant.number, expires_at + GRACE_S)
        print(
            Invitation(
                public, grant.signed(authority), key.private_bytes_raw(), brokers, trusted, token
            ).text()
        )
    print(
        f"Each line enrols one home until {datetime.fromtimestamp(expires_at, UTC):%Y-%m-%d %H:%M} UTC. "
        f"Keep them from the operator, and keep this running: hushgrid enroll {arguments.folder} serve",
        file=sys.stderr,
    )


def withdraw(deployment: Deployment, arguments: argparse.Namespace) -> str:
    """It revokes the serial numbers that they would give, since no restore can undo a revocation."""
    numbers, register = set(map(_number, arguments.invitations)), deployment.register
    for issued in register.issued:
        if issued.serial in numbers:
            raise BadInput(f"invitation {issued.serial} is used; `revoke` and `retire` {issued.node}")
    register.directory = replace(register.directory, revoked=register.directory.revoked | numbers)
    return f"Withdrew {len(numbers)} invitations."


def withdrawn(deployment: Deployment) -> set[int]:
    """By an earlier release, which kept them in a file."""
    path = deployment.authority_folder / _WITHDRAWN_FILE
    try:
        return set(map(int, path.read_text().split())) if path.exists() else set()
    except ValueError as error:
        raise BadInput(f"{path}: it is damaged; restore it from a backup") from error


def require_brokers(deployment: Deployment) -> None:
    if not deployment.has_brokers:
        raise BadInput("homes join through a broker, and this deployment has none")


def broker_authority(deployment: Deployment, access: BrokerAccess) -> str:
    """A deployment with servers of its own keeps their authority's certificate beside the register."""
    own: Path = deployment.authority_folder / BROKER_AUTHORITY_FILE
    return own.read_text() if own.exists() else certificate_pem(access.authority.certificate).decode()


def _number(text: str) -> int:
    match = re.fullmatch(r"(?:hushgrid-)?([0-9]{19})(?:-\S*)?", text)
    if match is None or not is_an_invitations(int(match[1])):
        raise BadInput(f"{text[:40]!r} is not an invitation, or the 19 digits at its start")
    return int(match[1])
