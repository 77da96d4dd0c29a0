"""`hushgrid enroll`: everything that the enrolment authority does after `hushgrid init`."""

import argparse
import json
import math
import re
import time
from collections.abc import Callable, Iterable, Iterator
from datetime import UTC, datetime
from pathlib import Path

import numpy as np
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

from hushgrid.cli.deployment import Deployment, opened, parse_rating
from hushgrid.cli.etcd_options import AUDITOR_ETCD
from hushgrid.fleet.authority import CERTIFICATE_DAYS, PublicKeys, key_pem, request_pem, requested_keys
from hushgrid.fleet.broker_access import BROKER_AUTHORITY_FILE, TOKEN_FILE
from hushgrid.fleet.broker_servers import SERVER_CONFIG_FILE
from hushgrid.fleet.directory import RecordKey
from hushgrid.fleet.identity import AUDITOR_KEY_FILE, CERTIFICATE_FILE, KEY_FILE, read_key
from hushgrid.fleet.names import Peer, parse_peer, peer_name
from hushgrid.fleet.register import Register
from hushgrid.market.units import Index
from hushgrid.system.errors import BadInput
from hushgrid.system.files import replace_file
from hushgrid.transport.config import CONFIG_FILE, DIRECTORY_FILE

_REQUEST_FILE = "node.csr"

Change = Callable[[Deployment, argparse.Namespace], str]


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("folder", type=Path, metavar="DIR", help="made by `hushgrid init`")
    actions = parser.add_subparsers(dest="action", required=True, metavar="ACTION")

    def action(name: str, change: Change | None, summary: str) -> argparse.ArgumentParser:
        added = actions.add_parser(name, help=summary, description=summary)
        added.set_defaults(change=change)
        return added

    host = action("host", _add_host, "add a host with its agents")
    coordinator = action("coordinator", _add_coordinator, "add a coordinator")
    auditor = action("auditor", _add_auditor, "add a replica of the auditor")
    agents = action("agents", _add_agents, "add homes or generators to a host")
    retire = action("retire", _retire, "take agents out of the market")
    rate = action("rate", _rate, "change the most that agents may bid, either way")
    rules = action("rules", _change_rules, "change the least share of homes that a fresh interval needs")
    renew = action("renew", _renew, "issue a node a new certificate")
    revoke = action("revoke", _revoke, "cut off everyone who holds a node's certificates")
    move = action("move", _move, "change a node's address")
    brokers = action("brokers", _place_brokers, "say where the NATS servers are, and write their folders")
    action("replace-auditor-key", _replace_auditor_key, "make a new key for the auditor's replicas to share")
    revoke_keys = action("revoke-auditor-keys", _revoke_auditor_keys, "end all of those keys but the newest")
    action("list", None, "show every node")
    action("request", None, "on a node: make a key in DIR, and a request to send to the authority")
    for command in (agents, renew, revoke, move):
        command.add_argument("node", metavar="NODE", help="such as host-3")
    brokers.add_argument("addresses", nargs="+", metavar="HOST:PORT", help="of every server")
    host.add_argument("--address", metavar="HOST:PORT", help="with no broker: where others reach it")
    for command in (coordinator, auditor, move):
        command.add_argument("--address", required=True, metavar="HOST:PORT", help="where others reach it")
    for command in (host, agents):
        command.add_argument("--homes", type=int, default=0)
        command.add_argument("--generators", type=int, default=0)
        command.add_argument("--rating-kw", type=parse_rating, help="each home's; default: as given to init")
        command.add_argument(
            "--generator-rating-kw", type=parse_rating, default=math.inf, help="default: none"
        )
    for command in (host, coordinator, auditor, renew):
        command.add_argument("--days", type=float, default=CERTIFICATE_DAYS, help="default %(default)s")
        keys = command.add_mutually_exclusive_group()
        keys.add_argument("--csr", type=Path, metavar="FILE", help="the node's request; it keeps its own key")
        if command is renew:
            keys.add_argument("--new-key", action="store_true", help="otherwise its key stays the same")
    for command in (retire, rate):
        command.add_argument("agents", nargs="+", metavar="AGENTS", help="such as 17, 100-199 or host-3")
    rate.add_argument("--rating-kw", type=parse_rating, required=True, help='or "none"')
    rules.add_argument("--min-share", type=float, required=True, help="from 0 to 1")
    revoke.add_argument("--superseded", action="store_true", help="spare the newest certificate")
    for command in (revoke, revoke_keys):
        command.add_argument(
            "--compromised-since",
            type=int,
            metavar="INTERVAL",
            help="the first whose record the key may not sign; default: the next to close",
        )
    AUDITOR_ETCD.add_to(auditor)


def main(arguments: argparse.Namespace) -> int:
    if arguments.action == "request":
        print(_request(arguments.folder))
        return 0
    with opened(arguments.folder) as deployment:
        register, listing = deployment.register, arguments.action == "list"
        report = _listing(register) if listing else arguments.change(deployment, arguments)
        changed = register.changed  # even by `list`, if it was in an older format
        if changed or not listing:
            deployment.save()
    if changed and arguments.change is not _replace_auditor_key:  # which needs the other order
        # Said first, because other nodes must know of a node or a key before they meet it.
        print(
            f"The directory is now at version {register.directory.fleet.version}. First copy "
            f"{arguments.folder / DIRECTORY_FILE} over the coordinators' copies, and they will pass it on."
        )
    print(report, *_left_to_upgrade(deployment), sep="\n")
    return 0


def _add_host(deployment: Deployment, arguments: argparse.Namespace) -> str:
    peer = deployment.add_host(arguments.address)
    agents = _enrol_agents(deployment, peer, arguments)
    return f"{agents}\n{_certify_new(deployment, peer, arguments)}"


def _add_coordinator(deployment: Deployment, arguments: argparse.Namespace) -> str:
    return _certify_new(deployment, deployment.add_coordinator(arguments.address), arguments)


def _add_auditor(deployment: Deployment, arguments: argparse.Namespace) -> str:
    if etcd := AUDITOR_ETCD.read(arguments):
        deployment.place_auditor_log(etcd)
    return _certify_new(deployment, deployment.add_auditor(arguments.address), arguments)


def _add_agents(deployment: Deployment, arguments: argparse.Namespace) -> str:
    return _enrol_agents(deployment, _peer(arguments.node), arguments)


def _retire(deployment: Deployment, arguments: argparse.Namespace) -> str:
    register, fleet = deployment.register, deployment.register.directory.fleet
    agents = _named_agents(register, arguments.agents)
    register.retire(agents)
    for host in np.unique(fleet.host[agents]).tolist():
        deployment.touch(Peer("host", host))
    return f"Retired {np.count_nonzero(fleet.active[agents])} agents."


def _rate(deployment: Deployment, arguments: argparse.Namespace) -> str:
    agents = _named_agents(deployment.register, arguments.agents)
    deployment.register.rate(agents, arguments.rating_kw)
    return f"Changed the rating of {len(agents)} agents."


def _change_rules(deployment: Deployment, arguments: argparse.Namespace) -> str:
    deployment.register.require_share(arguments.min_share)
    return f"A fresh interval now needs {deployment.register.directory.fleet.fewest_homes} homes."


def _renew(deployment: Deployment, arguments: argparse.Namespace) -> str:
    peer, keys = _peer(arguments.node), _requested_keys(arguments.csr)
    if keys is None and not arguments.new_key:
        newest = deployment.register.certificates(peer)[-1]
        keys = PublicKeys(Ed25519PublicKey.from_public_bytes(newest.key), newest.exchange_key)
    deployment.certify(peer, keys, arguments.days)
    names = [KEY_FILE, CERTIFICATE_FILE] if arguments.new_key else [CERTIFICATE_FILE]
    if deployment.settings.brokers and peer.role != "auditor":
        names.append(TOKEN_FILE)
    files = " and ".join(names)
    return (
        f"Renewed. Copy {files} from {deployment.node_folder(peer)} to the node; it needs no restart.\n"
        f"Last, cancel its older certificates: hushgrid enroll {deployment.folder} revoke {arguments.node} "
        "--superseded"
    )


def _revoke(deployment: Deployment, arguments: argparse.Namespace) -> str:
    peer, register = _peer(arguments.node), deployment.register
    certificates = register.certificates(peer)
    chosen = certificates[:-1] if arguments.superseded else certificates
    if arguments.compromised_since is not None and peer.role != "coordinator":
        raise BadInput("--compromised-since is for a coordinator, or for revoke-auditor-keys")
    register.revoke(chosen, _last_interval(deployment, arguments.compromised_since))
    lines = [f"Revoked {len(chosen)} of the {len(certificates)} certificates of {arguments.node}."]
    if peer.role == "coordinator":
        lines += _ended(register.directory.record_keys[peer.number])
    if peer.role != "auditor" and deployment.settings.brokers:
        lines.append(
            f"Its broker tokens work until you copy {deployment.broker_folder(0) / SERVER_CONFIG_FILE} "
            "and the like to the servers, and restart them one by one."
        )
    if peer.role == "auditor" and not arguments.superseded:
        lines.append(
            f"If its {AUDITOR_KEY_FILE} may be in other hands, "
            f"replace that too: hushgrid enroll {deployment.folder} replace-auditor-key"
        )
    return "\n".join(lines)


def _replace_auditor_key(deployment: Deployment, _arguments: argparse.Namespace) -> str:
    deployment.register.replace_auditor_key()
    for peer in deployment.nodes("auditor"):
        deployment.touch(peer)
    return (
        f"1. Copy {deployment.node_folder(Peer('auditor', 0)) / AUDITOR_KEY_FILE} to every replica. "
        "One that meets the new directory without it serves nothing until it comes.\n"
        f"2. Between two clearings, copy {deployment.folder / DIRECTORY_FILE} to the coordinators.\n"
        f"3. End the old key: hushgrid enroll {deployment.folder} revoke-auditor-keys"
    )


def _revoke_auditor_keys(deployment: Deployment, arguments: argparse.Namespace) -> str:
    deployment.register.revoke_auditor_keys(_last_interval(deployment, arguments.compromised_since))
    keys = deployment.register.directory.auditor.record_keys
    return "\n".join([f"The auditor now has only its key {len(keys)}.", *_ended(keys)])


def _last_interval(deployment: Deployment, compromised_since: int | None) -> int:
    """The last that a key may sign, if it is revoked now."""
    if compromised_since is None:
        return deployment.last_closed_interval()
    if compromised_since < 0:
        raise BadInput("--compromised-since takes an interval from 0 up")
    return min(deployment.last_closed_interval(), compromised_since - 1)


def _ended(keys: Iterable[RecordKey]) -> list[str]:
    return [
        f"Its key {number} may sign no record from interval {key.last_interval + 1} on."
        for number, key in enumerate(keys, 1)
        if key.last_interval is not None
    ]


def _move(deployment: Deployment, arguments: argparse.Namespace) -> str:
    peer = _peer(arguments.node)
    deployment.register.move(peer, arguments.address)
    deployment.touch(peer)
    return f"{arguments.node} is now at {arguments.address}. Start it there with the new directory."


def _place_brokers(deployment: Deployment, arguments: argparse.Namespace) -> str:
    deployment.place_brokers(arguments.addresses)
    return (
        f"1. Copy {deployment.broker_folder(0)} and the like to the servers, and restart them one by one.\n"
        f"2. Copy {TOKEN_FILE} and {BROKER_AUTHORITY_FILE} to each host and coordinator that lacks them.\n"
        f"3. In the {CONFIG_FILE} of each, put: broker = {json.dumps(arguments.addresses)}"
    )


def _listing(register: Register) -> str:
    directory, lines = register.directory, [f"{'node':16} {'address':28} {'agents':>8}  certificate"]
    for name, issued in sorted(register.newest_certificates().items(), key=lambda item: parse_peer(item[0])):
        peer, date = parse_peer(name), f"{datetime.fromtimestamp(issued.expires_at, UTC):%Y-%m-%d}"
        agents = directory.fleet.host_sizes[peer.number] if peer.role == "host" else "-"
        state = f"valid until {date}" if issued.expires_at > time.time() else f"expired on {date}"
        state = "revoked" if issued.serial in directory.revoked else state
        lines.append(f"{name:16} {directory.address(peer) or '-':28} {agents:>8}  {state}")
    return "\n".join(lines)


def _left_to_upgrade(deployment: Deployment) -> Iterator[str]:
    """What a deployment from before the auditor still lacks. Said after every command, until it is done."""
    enroll = f"hushgrid enroll {deployment.folder}"
    if not deployment.nodes("auditor"):
        yield f"To do: with no auditor every interval is stale. Add one: {enroll} auditor --address HOST:PORT"
    if hosts := deployment.register.hosts_without_exchange_key():
        yield (
            f"To do: with no exchange key, these hosts are left out: {', '.join(map(peer_name, hosts))}.\n"
            f"  On each, in the folder of its {KEY_FILE}: hushgrid enroll . request\n"
            f"  Then here: {enroll} renew NAME --csr {_REQUEST_FILE}"
        )


def _request(folder: Path) -> str:
    try:
        folder.mkdir(parents=True, exist_ok=True)
        if not (folder / KEY_FILE).exists():
            replace_file(folder / KEY_FILE, key_pem(Ed25519PrivateKey.generate()), private=True)
        replace_file(folder / _REQUEST_FILE, request_pem(read_key(folder / KEY_FILE)))
    except OSError as error:
        raise BadInput(f"{folder}: can't write to it: {error.strerror}") from error
    return f"Send {folder / _REQUEST_FILE} to the authority. {folder / KEY_FILE} never leaves this machine."


def _enrol_agents(deployment: Deployment, peer: Peer, arguments: argparse.Namespace) -> str:
    agents = deployment.register.add_agents(peer, arguments.homes, arguments.generators)
    deployment.touch(peer)
    roles = {"homes": agents[: arguments.homes], "generators": agents[arguments.homes :]}
    deployment.register.rate(roles["homes"], arguments.rating_kw or deployment.settings.home_rating_kw)
    deployment.register.rate(roles["generators"], arguments.generator_rating_kw)
    spans = [f"{role} {numbers[0]} to {numbers[-1]}" for role, numbers in roles.items() if numbers]
    return f"Enrolled {' and '.join(spans)} on {peer_name(peer)}."


def _certify_new(deployment: Deployment, peer: Peer, arguments: argparse.Namespace) -> str:
    deployment.certify(peer, _requested_keys(arguments.csr), arguments.days)
    folder, beside = deployment.node_folder(peer), f", beside its {KEY_FILE}" if arguments.csr else ""
    return f"Copy {folder} to the node{beside}. Start it with: hushgrid {peer.role} {folder / CONFIG_FILE}"


def _requested_keys(path: Path | None) -> PublicKeys | None:
    try:
        return None if path is None else requested_keys(path.read_bytes())
    except (OSError, ValueError) as error:
        raise BadInput(f"{path}: not a request made by `hushgrid enroll DIR request`: {error}") from error


def _peer(name: str) -> Peer:
    try:
        return parse_peer(name)
    except ValueError as error:
        raise BadInput(str(error)) from error


def _named_agents(register: Register, texts: list[str]) -> Index:
    return np.unique(np.concatenate([_agents(register, text) for text in texts]))


def _agents(register: Register, text: str) -> Index:
    if text.startswith("host-"):
        return register.agents_of(_peer(text))
    span, agents = re.fullmatch(r"([0-9]{1,9})(?:-([0-9]{1,9}))?", text), register.directory.fleet.agents
    if span is None or not int(span[1]) <= int(span[2] or span[1]) < agents:
        raise BadInput(f"{text!r} is not a host's name, or a number or range among agents 0-{agents - 1}")
    return np.arange(int(span[1]), int(span[2] or span[1]) + 1, dtype=np.int32)
