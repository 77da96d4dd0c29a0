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


class Inviter:
    """It needs the folder only to begin with, so no join waits while invitations are signed."""

    def __init__(self, deployment: Deployment, expires_at: float) -> None:
        require_brokers(deployment)
        servers = deployment.register.servers
        self._authority = deployment.register.authority.key
        self._public = self._authority.public_key().public_bytes_raw()
        self._access = BrokerAccess(deployment.register.authority)
        self._trusted = broker_authority(deployment, self._access)
        self._brokers = servers.index.brokers[servers.usable_pairs[-1]]  # the first is for the generators
        self._expires_at = expires_at

    def make(self, number: int, rating_kw: float, for_host: int | None = None) -> Invitation:
        key = Ed25519PrivateKey.generate()
        grant = Grant(number, key.public_key().public_bytes_raw(), self._expires_at, rating_kw, for_host)
        token = self._access.invitation_token(number, self._expires_at + GRACE_S)
        signed = grant.signed(self._authority)
        return Invitation(self._public, signed, key.private_bytes_raw(), self._brokers, self._trusted, token)


def invite(folder: Path, count: int, expires_at: float, rating_kw: float | None) -> Iterator[Invitation]:
    """Makes invitations for no account. The register learns of one only when it is used."""
    with opened(folder) as deployment:
        inviter = Inviter(deployment, expires_at)
        each_kw = deployment.settings.rating_of_a_home(rating_kw)
    return (inviter.make(draw_number(), each_kw) for _ in range(count))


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
