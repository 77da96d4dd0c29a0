"""Makes and withdraws the invitations with which homes join. `fleet.invitations` has their format."""

from collections.abc import Iterator
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from hushgrid.authority.deployment import Deployment, opened
from hushgrid.authority.register import Register
from hushgrid.fleet.authority import certificate_pem
from hushgrid.fleet.broker_access import BROKER_AUTHORITY_FILE, BrokerAccess
from hushgrid.fleet.invitations import GRACE_S, Grant, Invitation, draw_number
from hushgrid.system.errors import BadInput


def invite(folder: Path, count: int, expires_at: float, rating_kw: float | None) -> Iterator[Invitation]:
    """The register learns of one only when it is used, so the folder is not locked while they are made."""
    with opened(folder) as deployment:
        require_brokers(deployment)
        access = BrokerAccess(deployment.register.authority)
        trusted = broker_authority(deployment, access)
    authority, servers = deployment.register.authority.key, deployment.register.servers
    public = authority.public_key().public_bytes_raw()
    brokers = servers.index.brokers[servers.usable_pairs[-1]]  # the first pair is kept for the generators
    rating_kw = rating_kw or deployment.settings.home_rating_kw
    for _ in range(count):
        key = Ed25519PrivateKey.generate()
        grant = Grant(draw_number(), key.public_key().public_bytes_raw(), expires_at, rating_kw)
        token = access.invitation_token(grant.number, expires_at + GRACE_S)
        yield Invitation(public, grant.signed(authority), key.private_bytes_raw(), brokers, trusted, token)


def withdraw(register: Register, numbers: set[int]) -> None:
    """It revokes the serial numbers that they would give, since no restore can undo a revocation."""
    for number in sorted(numbers):
        if issued := register.issued.with_serial(number):
            raise BadInput(f"invitation {issued.serial} is used; `revoke` and `retire` {issued.node}")
    register.servers.revoke(numbers, {})


def require_brokers(deployment: Deployment) -> None:
    if not deployment.has_brokers:
        raise BadInput("homes join through a broker, and this deployment has none")


def broker_authority(deployment: Deployment, access: BrokerAccess) -> str:
    """A deployment with servers of its own keeps their authority's certificate beside the register."""
    own: Path = deployment.authority_folder / BROKER_AUTHORITY_FILE
    return own.read_text() if own.exists() else certificate_pem(access.authority.certificate).decode()
