"""Renews and revokes the nodes' certificates, and replaces the auditor's key."""

from typing import NamedTuple

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from hushgrid.authority.certificates import Issued
from hushgrid.authority.deployment import Deployment
from hushgrid.authority.register import Register
from hushgrid.fleet.authority import PublicKeys
from hushgrid.fleet.names import Peer, Role, peer_name
from hushgrid.system.errors import BadInput


class Revoked(NamedTuple):
    certificates: int
    out_of: int
    keeps_its_key: bool
    """The certificate that was spared is for a key that a revoked one had, or the node has had no other."""


def has_had(register: Register, peer: Peer, keys: PublicKeys | None) -> bool:
    known = {(each.key, each.exchange_key) for each in register.certificates(peer)}
    return keys is not None and (keys.signing.public_bytes_raw(), keys.exchange) in known


def renew(deployment: Deployment, peer: Peer, keys: PublicKeys | None, new_key: bool, days: float) -> None:
    """Without the node's own `keys`, it keeps its newest, or is made a `new_key` here."""
    if keys is None and not new_key:
        newest = _certificates(deployment.register, peer)[-1]
        keys = PublicKeys(Ed25519PublicKey.from_public_bytes(newest.key), newest.exchange_key)
    deployment.certify({peer: keys}, days)


def revoke(deployment: Deployment, peer: Peer, spare_newest: bool, compromised_since: int | None) -> Revoked:
    register = deployment.register
    certificates = _certificates(register, peer)
    chosen = certificates[:-1] if spare_newest else certificates
    if compromised_since is not None and peer.role != "coordinator":
        raise BadInput("--compromised-since is for a coordinator, or for revoke-auditor-keys")
    spared_key = certificates[-1].key if spare_newest else None
    newly = {each.key for each in chosen if not register.is_revoked(each)}
    keeps_its_key = spared_key in newly or all(each.key == spared_key for each in chosen)
    if keeps_its_key and compromised_since is not None:
        raise BadInput(f"nothing was revoked. {same_key_warning(peer)}")
    stolen = register.servers.charter.stolen_keys
    register.revoke(chosen, _last_interval(deployment, compromised_since))
    if compromised_since is not None or not spare_newest:
        stolen |= {each.key for each in chosen} | _forgotten_keys(deployment, peer)
    if peer.role == "coordinator":
        superseded = register.servers.charter.revoked_keys - stolen
        register.servers.change_charter(superseded_keys=tuple(sorted(superseded)))
    return Revoked(len(chosen), len(certificates), keeps_its_key)


def _forgotten_keys(deployment: Deployment, peer: Peer) -> set[bytes]:
    """Returns the keys of a coordinator whose certificates were lost in a restore."""
    register = deployment.register
    listed = register.servers.charter.record_keys[peer.number] if peer.role == "coordinator" else ()
    return {key.public for key in listed} - {each.key for each in register.certificates(peer)}


def same_key_warning(peer: Peer) -> str:
    return (
        f"The newest certificate of {peer_name(peer)} has the same key, so whoever holds that is not "
        "cut off. If it is stolen, first renew with --new-key, or with a --csr for a new one."
    )


def shared_etcd_key_warning(role: Role) -> str:
    return (
        f"A revoked {role} can still write to etcd, since {role}s share one key to etcd, or need none. "
        "Give each its own: see docs/ledger.md, under 'Who may write'."
    )


def replace_auditor_key(deployment: Deployment) -> None:
    deployment.register.servers.add_auditor_key()
    deployment.touch(*deployment.nodes("auditor"))


def revoke_auditor_keys(deployment: Deployment, compromised_since: int | None) -> None:
    deployment.register.servers.revoke_auditor_keys(_last_interval(deployment, compromised_since))


def _last_interval(deployment: Deployment, since: int | None) -> int:
    """Returns that of a key that is revoked now. It withdraws no record, and says which outlooks stand."""
    last_closed = deployment.last_closed_interval()
    if since is not None and since < 0:
        raise BadInput("--compromised-since takes an interval from 0 up")
    return last_closed if since is None else min(since - 1, last_closed)


def _certificates(register: Register, peer: Peer) -> list[Issued]:
    if certificates := register.certificates(peer):
        return certificates
    raise BadInput(
        f"no certificate of {peer_name(peer)} is known; give it to `recover`, or renew it with --new-key"
    )
