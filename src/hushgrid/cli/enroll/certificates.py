"""The actions of `hushgrid enroll` that request, renew, revoke and recover keys and certificates."""

import argparse
from collections.abc import Iterable
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from hushgrid.authority import keys, recovery
from hushgrid.authority.deployment import Deployment
from hushgrid.cli.enroll.values import named_peer, read_request
from hushgrid.fleet.authority import key_pem, request_pem
from hushgrid.fleet.broker_access import TOKEN_FILE
from hushgrid.fleet.directory import RecordKey
from hushgrid.fleet.identity import AUDITOR_KEY_FILE, CERTIFICATE_FILE, KEY_FILE
from hushgrid.fleet.key_files import own_key
from hushgrid.fleet.ledger_access import LEDGER_KEY_FILE
from hushgrid.fleet.names import Peer, peer_names
from hushgrid.system.errors import BadInput
from hushgrid.system.files import replace_file, write_key
from hushgrid.system.process import locked
from hushgrid.transport.config import DIRECTORY_FILE

REQUEST_FILE = "node.csr"
_POSTS = "Prices, nominations, fixed plans and pending controls"


def request(folder: Path, new_key: bool) -> str:
    try:
        folder.mkdir(parents=True, exist_ok=True)
        with locked(folder):
            if new_key:
                write_key(folder / KEY_FILE, key_pem(Ed25519PrivateKey.generate()))
            replace_file(folder / REQUEST_FILE, request_pem(own_key(folder)))
    except OSError as error:
        raise BadInput(f"{folder}: can't write to it: {error.strerror}") from error
    return f"Send {folder / REQUEST_FILE} to the authority. {folder / KEY_FILE} never leaves this machine."


def renew(deployment: Deployment, arguments: argparse.Namespace) -> str:
    peer, requested = named_peer(arguments.node), read_request(arguments.csr)
    if keys.has_had(deployment.register, peer, requested):
        raise BadInput(
            f"{arguments.csr} is for a key that {arguments.node} has had. To change it, run on the node: "
            "hushgrid enroll . request --new-key. To keep it, leave out --csr"
        )
    keys.renew(deployment, peer, requested, arguments.new_key, arguments.days)
    names = [KEY_FILE, CERTIFICATE_FILE] if arguments.new_key else [CERTIFICATE_FILE]
    if deployment.has_brokers and peer.role != "auditor":
        names.append(TOKEN_FILE)
    if deployment.settings.may_use_an_etcd_key(peer.role):
        names.append(LEDGER_KEY_FILE)
    files = " and ".join(names)
    return (
        f"Renewed. Copy {files} from {deployment.folders.of_node(peer)} to the node; it needs no restart.\n"
        f"Last, cancel its older certificates: hushgrid enroll {deployment.folder} revoke {arguments.node} "
        "--superseded"
    )


def revoke(deployment: Deployment, arguments: argparse.Namespace) -> str:
    peer, register = named_peer(arguments.node), deployment.register
    revoked = keys.revoke(deployment, peer, arguments.superseded, arguments.compromised_since)
    lines = [f"Revoked {revoked.certificates} of the {revoked.out_of} certificates of {arguments.node}."]
    if revoked.keeps_its_key:
        lines.append(keys.same_key_warning(peer))
    if peer.role == "coordinator":
        lines += _ended(register.servers.charter.record_keys[peer.number])
        if not arguments.superseded:
            lines.append(f"{_POSTS} that were posted through it are void: post them again.")
        elif arguments.compromised_since is not None:
            lines.append(f"{_POSTS} under its older keys are void: post them again.")
        elif not revoked.keeps_its_key:
            lines.append(
                "Its posts stand. If an older key may be stolen, repeat this with --compromised-since."
            )
    if peer.role in deployment.settings.etcds.keys() - deployment.settings.roles_with_etcd_keys:
        lines.append(keys.shared_etcd_key_warning(peer.role))
    if peer.role == "host" and not arguments.superseded:
        lines.append("Its agents count as missing until you `retire` them, or it gets a new key or box.")
    if peer.role == "concentrator" and not arguments.superseded:
        lines.append("Its cells go to the other concentrators. With none left, `retire` it or enrol another.")
    if peer.role == "auditor" and not arguments.superseded:
        lines.append(
            f"If its {AUDITOR_KEY_FILE} may be in other hands, "
            f"replace that too: hushgrid enroll {deployment.folder} replace-auditor-key"
        )
    return "\n".join(lines)


def replace_auditor_key(deployment: Deployment, _arguments: argparse.Namespace) -> str:
    keys.replace_auditor_key(deployment)
    return (
        f"1. Copy {deployment.folders.of_node(Peer('auditor', 0)) / AUDITOR_KEY_FILE} to every replica. "
        "One that meets the new directory without it serves nothing until it comes.\n"
        f"2. Between two clearings, copy {deployment.folder / DIRECTORY_FILE} to the coordinators.\n"
        f"3. End the old key: hushgrid enroll {deployment.folder} revoke-auditor-keys"
    )


def revoke_auditor_keys(deployment: Deployment, arguments: argparse.Namespace) -> str:
    keys.revoke_auditor_keys(deployment, arguments.compromised_since)
    record_keys = deployment.register.servers.charter.auditor.record_keys
    return "\n".join([f"The auditor now has only its key {len(record_keys)}.", *_ended(record_keys)])


def recover(deployment: Deployment, arguments: argparse.Namespace) -> str:
    version, unlisted, has_new_auditor_key, cut_off, forgotten = recovery.recover(
        deployment, arguments.directory, arguments.certificate, arguments.drop_unknown
    )
    lines = [
        f"Recovered from version {version}. Every revocation "
        "stands. Any other change that was made between the restore and now may be dropped: check it. "
        "Make again any change since the backup that no node had taken."
    ]
    if unlisted:
        lines.append(
            f"Revoked the certificates for keys that the nodes do not list, of: {peer_names(unlisted)}."
        )
    if has_new_auditor_key:
        lines.append(
            f"The auditor's key was revoked. Copy each replica the new {AUDITOR_KEY_FILE} in its folder."
        )
    if deployment.held_back:
        lines.append(
            "A change still waits for its steps, so hand out no directory before you have taken them. "
            f"If it gave the auditor a new key, first copy each replica the {AUDITOR_KEY_FILE} in its folder."
        )
    if forgotten:
        lines.append(f"No directory has {peer_names(forgotten)}. Each is revoked: enrol or invite it anew.")
    if cut_off:
        lines.append(f"These have no certificate until you renew them with --new-key: {peer_names(cut_off)}.")
    return "\n".join(lines)


def _ended(record_keys: Iterable[RecordKey]) -> list[str]:
    ended = (number for number, key in enumerate(record_keys, 1) if key.last_interval is not None)
    return [f"Its key {number} has ended. The records that it has signed stand." for number in ended]
