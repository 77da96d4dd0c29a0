"""`hushgrid enroll`: everything that the enrolment authority does after `hushgrid init`."""

import argparse
import math
import re
import sys
import time
from collections.abc import Callable, Iterable, Iterator
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

import numpy as np
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

from hushgrid.cli import chain, terms
from hushgrid.cli.deployment import Deployment, has_served, opened, parse_rating, serving
from hushgrid.cli.etcd_options import AUDITOR_ETCD
from hushgrid.cli.joining import invite, service
from hushgrid.fleet.authority import CERTIFICATE_DAYS, PublicKeys, key_pem, request_pem, requested_keys
from hushgrid.fleet.broker_access import BROKER_AUTHORITY_FILE, TOKEN_FILE
from hushgrid.fleet.broker_servers import SERVER_CONFIG_FILE, server_name
from hushgrid.fleet.cells import overfull_pairs
from hushgrid.fleet.directory import BadDirectory, Directory, RecordKey, open_directory
from hushgrid.fleet.identity import AUDITOR_KEY_FILE, CERTIFICATE_FILE, KEY_FILE, read_issued
from hushgrid.fleet.invitations import is_an_invitations
from hushgrid.fleet.key_files import own_key
from hushgrid.fleet.ledger_access import LEDGER_KEY_FILE
from hushgrid.fleet.names import Peer, parse_peer, peer_name
from hushgrid.fleet.register import Issued, Register, newest_whole
from hushgrid.market.units import Index
from hushgrid.system.errors import BadInput
from hushgrid.system.files import replace_file, write_key
from hushgrid.system.process import locked
from hushgrid.transport.config import CONFIG_FILE, DIRECTORY_FILE
from hushgrid.transport.membership import KEPT_FILE

_REQUEST_FILE = "node.csr"
_MOST_NAMED = 1000
_FOR_JOINING = {"invite": invite.invite, "serve": service.serve}
_TAKE_OTHER_STEPS_FIRST = (
    "brokers",
    "chain",
    "concentrator",
    "hosts",
    "move",
    "new-chain",
    "replace-auditor-key",
)

Change = Callable[[Deployment, argparse.Namespace], str]


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("folder", type=Path, metavar="DIR", help="made by `hushgrid init`")
    actions = parser.add_subparsers(dest="action", required=True, metavar="ACTION")

    def action(name: str, change: Change | None, summary: str) -> argparse.ArgumentParser:
        added = actions.add_parser(name, help=summary, description=summary)
        added.set_defaults(change=change)
        return added

    host = action("host", _add_host, "add a host with its agents")
    hosts = action("hosts", _add_hosts, "add many hosts at once, such as homes on their own connections")
    invite.add_invite_arguments(action("invite", None, "print invitations, for `hushgrid join`"))
    invite.add_withdraw_arguments(
        action("withdraw", invite.withdraw, "end invitations that have not been used")
    )
    service.add_arguments(action("serve", None, "answer invitations and renewals, through the brokers"))
    coordinator = action("coordinator", _add_coordinator, "add a coordinator")
    concentrator = action("concentrator", _add_concentrator, "add a concentrator, to run cells")
    auditor = action("auditor", _add_auditor, "add a replica of the auditor")
    agents = action("agents", _add_agents, "add homes or generators to a host")
    retire = action("retire", _retire, "take agents out of the market, or a concentrator out of service")
    rate = action("rate", _rate, "change the most that agents may bid, either way")
    rules = action("rules", _change_rules, "change the least share of homes that a fresh interval needs")
    change_terms = action("terms", terms.change, "change the fee or the envelopes, from midnight")
    terms.add_arguments(change_terms)
    change_chain = action("chain", chain.change, "change the deadline, or move the ledger or the log")
    chain.add_arguments(change_chain)
    chain.add_arguments(action("new-chain", chain.begin, "give up the chain of records, and begin another"))
    renew = action("renew", _renew, "issue a node a new certificate")
    revoke = action("revoke", _revoke, "cut off everyone who holds a node's certificates")
    move = action("move", _move, "change a node's address")
    brokers = action("brokers", _place_brokers, "add a pair of NATS servers, or change a pair")
    action("replace-auditor-key", _replace_auditor_key, "make a new key for the auditor's replicas to share")
    revoke_keys = action("revoke-auditor-keys", _revoke_auditor_keys, "end all of those keys but the newest")
    recover = action("recover", _recover, "after restoring a backup: catch up with the nodes' directory")
    action("list", None, "show every node")
    request = action("request", None, "on a node: make a key in DIR, and a request to send to the authority")
    # Gains: a key that a thief of the old one lacks (nothing to measure). Off so that a repeated request is
    # for the same key. Turn it on to change the key. See journal/H3-revocations-that-did-nothing.md.
    request.add_argument("--new-key", action="store_true", help="even if DIR has one; that is kept too")
    for command in (agents, renew, revoke, move):
        command.add_argument("node", metavar="NODE", help="such as host-3")
    brokers.add_argument("addresses", nargs="+", metavar="HOST:PORT", help="of every server of the pair")
    brokers.add_argument("--pair", type=int, help="the one to change; default: add one")
    how_many = hosts.add_mutually_exclusive_group(required=True).add_argument
    how_many("--count", type=int, help="their keys are made here")
    how_many("--requests", type=Path, metavar="FOLDER", help="a host for each .csr file in it")
    hosts.add_argument("--homes", type=int, default=1, help="on each (default %(default)s)")
    host.add_argument("--address", metavar="HOST:PORT", help="with no broker: where others reach it")
    for command in (coordinator, concentrator, auditor, move):
        command.add_argument("--address", required=True, metavar="HOST:PORT", help="where others reach it")
    for command in (host, hosts, agents):
        command.add_argument("--rating-kw", type=parse_rating, help="each home's; default: as given to init")
    for command in (host, agents):
        command.add_argument("--homes", type=int, default=0)
        command.add_argument("--generators", type=int, default=0)
        command.add_argument(
            "--generator-rating-kw", type=parse_rating, default=math.inf, help="default: none"
        )
    for command in (host, hosts, coordinator, concentrator, auditor, renew):
        command.add_argument("--days", type=float, default=CERTIFICATE_DAYS, help="default %(default)s")
    for command in (host, coordinator, concentrator, auditor, renew):
        keys = command.add_mutually_exclusive_group()
        keys.add_argument("--csr", type=Path, metavar="FILE", help="the node's request; it keeps its own key")
        if command is renew:
            # Gains: a key that a thief of the old one lacks (nothing to measure). Off because a change of key
            # takes more steps than a renewal. Turn it on if the key is lost or may be known. See
            # journal/identity.md.
            keys.add_argument("--new-key", action="store_true", help="otherwise its key stays the same")
    for command in (retire, rate):
        command.add_argument("agents", nargs="+", metavar="AGENTS", help="such as 17, 100-199 or host-3")
    rate.add_argument("--rating-kw", type=parse_rating, required=True, help='or "none"')
    rules.add_argument("--min-share", type=float, required=True, help="from 0 to 1")
    # Gains: older certificates end while the node goes on (nothing to measure). Off because a revocation
    # should shut the node out. Turn it on as the last step of a change of key. See journal/identity.md.
    revoke.add_argument("--superseded", action="store_true", help="spare the newest certificate")
    for command in (revoke, revoke_keys):
        command.add_argument(
            "--compromised-since",
            type=int,
            metavar="INTERVAL",
            help="for an auditor's key: its outlooks from then on are void; default: the next to close",
        )
    for command in (revoke, revoke_keys, recover, change_chain):  # none of them goes by the clock any more
        command.add_argument("--trust-clock", action="store_true", help=argparse.SUPPRESS)
    AUDITOR_ETCD.add_to(auditor)
    files: dict[str, Any] = {"type": Path, "nargs": "+", "action": "extend", "default": [], "metavar": "FILE"}
    recover.add_argument(
        "--directory", **files, help="nodes' directories, besides those of nodes that answer"
    )
    recover.add_argument("--certificate", **files, help=f"the {CERTIFICATE_FILE} of nodes certified since")
    # Gains: a recovery can finish without every certificate (nothing to measure). Off because those nodes are
    # out until they get new keys. Turn it on if a certificate can't be had. See journal/identity.md.
    recover.add_argument("--drop-unknown", action="store_true", help="end the keys that have no certificate")


def main(arguments: argparse.Namespace) -> int:
    if arguments.action == "request":
        print(_request(arguments.folder, arguments.new_key))
        return 0
    if arguments.action in _FOR_JOINING:
        _FOR_JOINING[arguments.action](arguments)
        return 0
    if arguments.action in _TAKE_OTHER_STEPS_FIRST and has_served(arguments.folder):
        why = "the enrolment service would hand this change out at once. Stop it until the nodes are ready"
        with serving(arguments.folder, why):
            return _change(arguments)
    return _change(arguments)


def _change(arguments: argparse.Namespace) -> int:
    with opened(arguments.folder) as deployment:
        register, listing = deployment.register, arguments.action == "list"
        if arguments.change is not _recover and (register.changed or deployment.is_unfinished or not listing):
            _check_against_nodes(deployment)
        report = _listing(deployment) if listing else arguments.change(deployment, arguments)
        cut_short = [change for change in deployment.cut_short if change.report]
        changed = register.changed or deployment.is_unfinished  # `list` too upgrades, and finishes
        cells_before = len(register.directory.fleet.cells)
        if changed or not listing:
            deployment.save(arguments.action, "" if listing else report)
            _tell_auditor(deployment)
        else:
            deployment.write_for_members()
    actions = arguments.action, *(change.action for change in cut_short)
    if changed and "replace-auditor-key" not in actions:  # which needs the other order
        # Said first, because other nodes must know of a node or a key before they meet it.
        print(
            f"The directory is now at version {register.directory.fleet.version}. First copy "
            f"{arguments.folder / DIRECTORY_FILE} over the coordinators' copies, and they will pass it on."
        )
    if (cells := len(register.directory.fleet.cells)) > cells_before:
        print(f"The fleet now has {cells} cells. Hosts that have moved are told so by the nodes.")
    if (lost := deployment.not_made) and lost.report and lost.action != arguments.action:
        print(f"An earlier `{lost.action}` was cut short before it had changed anything. Run it again.")
    for change in cut_short:
        print(f"An earlier `{change.action}` was cut short, and is now finished:\n{change.report}")
    print(report, *_left_to_upgrade(deployment), *_left_to_grow(deployment), sep="\n")
    return 0


def _check_against_nodes(deployment: Deployment) -> None:
    if not deployment.check_against_nodes():
        version = deployment.register.signed_last.fleet.version
        print(
            f"Warning: no node answered, so nothing confirms that version {version} is the newest. "
            "If this folder came from a backup, hand nothing out, and first run `recover`.",
            file=sys.stderr,
        )


def _tell_auditor(deployment: Deployment) -> None:
    """Or the operator could keep it on an old directory, whose homes are few, or have since been retired."""
    if behind := deployment.tell_auditor():
        print(
            f"Warning: the directory did not reach {_names(behind)}. Copy "
            f"{deployment.folder / DIRECTORY_FILE} there yourself, and don't leave that to the operator.",
            file=sys.stderr,
        )


def _recover(deployment: Deployment, arguments: argparse.Namespace) -> str:
    register = deployment.register
    held = [
        *deployment.ask_nodes().values(),
        *(_read_directory(register, path) for path in arguments.directory),
    ]
    if all(directory.fleet.part for directory in held):
        lacking = "a host holds only its own cell's directory" if held else "no node answered"
        raise BadInput(f"{lacking}; copy a coordinator's {KEPT_FILE} here, and give it as --directory")
    last_interval = deployment.last_closed_interval(newest_whole(held).chain)
    paths = [*deployment.handed_out(), *arguments.certificate]
    found = [read_issued(path, register.authority.certificate) for path in paths]
    unlisted = register.recover(held, found, last_interval)
    unknown = [*register.without_certificate(), *register.renewed_unseen(newest_whole(held))]
    if unknown and not arguments.drop_unknown:
        raise BadInput(
            f"nothing was signed. These nodes were certified after the backup, and could never be revoked: "
            f"{_names(sorted(set(unknown)))}. Copy the {CERTIFICATE_FILE} of each here, and give them as "
            "--certificate. For one that can't be had, add --drop-unknown"
        )
    register.drop_unknown_keys(last_interval)
    lines = [
        f"Recovered from version {max(directory.fleet.version for directory in held)}. Every revocation "
        "stands. Any other change that the nodes never took is dropped: make it again."
    ]
    if unlisted:
        lines.append(f"Revoked the certificates for keys that the nodes do not list, of: {_names(unlisted)}.")
    if register.directory.auditor_salt != newest_whole(held).auditor_salt:
        for peer in deployment.nodes("auditor"):
            deployment.touch(peer)
        lines.append(
            f"The auditor's key was revoked. Copy each replica the new {AUDITOR_KEY_FILE} in its folder."
        )
    if cut_off := register.without_standing_certificate():
        lines.append(f"These have no certificate until you renew them with --new-key: {_names(cut_off)}.")
    return "\n".join(lines)


def _read_directory(register: Register, path: Path) -> Directory:
    try:
        return open_directory(path.read_bytes(), register.authority.key.public_key())
    except (OSError, BadDirectory) as error:
        raise BadInput(f"{path}: can't use it as a directory: {error}") from error


def _names(peers: Iterable[Peer]) -> str:
    names = [*map(peer_name, peers)]
    more = f" and {len(names) - _MOST_NAMED:,} more" if len(names) > _MOST_NAMED else ""
    return ", ".join(names[:_MOST_NAMED]) + more


def _add_host(deployment: Deployment, arguments: argparse.Namespace) -> str:
    peer = deployment.add_host(arguments.address)
    agents = _enrol_agents(deployment, peer, arguments)
    return f"{agents}\n{_certify_new(deployment, peer, arguments)}"


def _add_hosts(deployment: Deployment, arguments: argparse.Namespace) -> str:
    paths = sorted(arguments.requests.glob("*.csr")) if arguments.requests else []
    requests = [*map(_requested_keys, paths)] or [None] * (arguments.count or 0)
    rating_kw = arguments.rating_kw or deployment.settings.home_rating_kw
    peers = deployment.add_hosts(len(requests), arguments.homes, rating_kw)
    deployment.certify(dict(zip(peers, requests, strict=True)), arguments.days)
    fewest_homes = deployment.register.directory.fleet.fewest_homes
    return "\n".join(
        [
            *(f"{peer_name(peer)} is {path.name}" for peer, path in zip(peers, paths, strict=False)),
            f"Enrolled {peer_name(peers[0])} to {peer_name(peers[-1])}. "
            f"Copy {deployment.node_folder(peers[0])} and the like to the nodes.",
            f"Their homes count at once: a fresh interval now needs {fewest_homes:,}.",
        ]
    )


def _add_concentrator(deployment: Deployment, arguments: argparse.Namespace) -> str:
    return _certify_new(deployment, deployment.add_concentrator(arguments.address), arguments)


def _add_coordinator(deployment: Deployment, arguments: argparse.Namespace) -> str:
    return _certify_new(deployment, deployment.add_coordinator(arguments.address), arguments)


def _add_auditor(deployment: Deployment, arguments: argparse.Namespace) -> str:
    if etcd := AUDITOR_ETCD.read(arguments):
        if deployment.nodes("auditor"):
            raise BadInput("the first replica fixed where the auditor's log is; leave out --auditor-etcd")
        deployment.place_auditor_log(etcd)
    return _certify_new(deployment, deployment.add_auditor(arguments.address), arguments)


def _add_agents(deployment: Deployment, arguments: argparse.Namespace) -> str:
    return _enrol_agents(deployment, _peer(arguments.node), arguments)


def _retire(deployment: Deployment, arguments: argparse.Namespace) -> str:
    register, fleet = deployment.register, deployment.register.directory.fleet
    if all(name.startswith("concentrator-") for name in arguments.agents):
        for name in arguments.agents:
            register.retire_concentrator(_peer(name))
        return f"Retired {', '.join(arguments.agents)}. Other nodes take over its cells; then stop it."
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
    deployment.register.change_fleet(min_share=arguments.min_share)
    return f"A fresh interval now needs {deployment.register.directory.fleet.fewest_homes} homes."


def _renew(deployment: Deployment, arguments: argparse.Namespace) -> str:
    peer, keys = _peer(arguments.node), _requested_keys(arguments.csr)
    known = {(each.key, each.exchange_key) for each in deployment.register.certificates(peer)}
    if keys and (keys.signing.public_bytes_raw(), keys.exchange) in known:
        raise BadInput(
            f"{arguments.csr} is for a key that {arguments.node} has had. To change it, run on the node: "
            "hushgrid enroll . request --new-key. To keep it, leave out --csr"
        )
    if keys is None and not arguments.new_key:
        newest = _certificates(deployment.register, peer)[-1]
        keys = PublicKeys(Ed25519PublicKey.from_public_bytes(newest.key), newest.exchange_key)
    deployment.certify({peer: keys}, arguments.days)
    names = [KEY_FILE, CERTIFICATE_FILE] if arguments.new_key else [CERTIFICATE_FILE]
    if deployment.has_brokers and peer.role != "auditor":
        names.append(TOKEN_FILE)
    if deployment.issues_ledger_keys and peer.role == "coordinator":
        names.append(LEDGER_KEY_FILE)
    files = " and ".join(names)
    return (
        f"Renewed. Copy {files} from {deployment.node_folder(peer)} to the node; it needs no restart.\n"
        f"Last, cancel its older certificates: hushgrid enroll {deployment.folder} revoke {arguments.node} "
        "--superseded"
    )


def _revoke(deployment: Deployment, arguments: argparse.Namespace) -> str:
    peer, register = _peer(arguments.node), deployment.register
    certificates = _certificates(register, peer)
    chosen = certificates[:-1] if arguments.superseded else certificates
    if arguments.compromised_since is not None and peer.role != "coordinator":
        raise BadInput("--compromised-since is for a coordinator, or for revoke-auditor-keys")
    spared_key = certificates[-1].key if arguments.superseded else None
    newly = {each.key for each in chosen if each.serial not in register.directory.revoked}
    keeps_its_key = spared_key in newly or all(each.key == spared_key for each in chosen)
    same_key = (
        f"The newest certificate of {arguments.node} has the same key, so whoever holds that is not cut off. "
        "If it is stolen, first renew with --new-key, or with a --csr for a new one."
    )
    if keeps_its_key and arguments.compromised_since is not None:
        raise BadInput(f"nothing was revoked. {same_key}")
    register.revoke(chosen, _last_interval(deployment, arguments))
    lines = [f"Revoked {len(chosen)} of the {len(certificates)} certificates of {arguments.node}."]
    if keeps_its_key:
        lines.append(same_key)
    if peer.role == "coordinator":
        lines += _ended(register.directory.record_keys[peer.number])
        if not arguments.superseded:
            lines.append("Prices and pending controls that were posted through it are void: post them again.")
        if deployment.settings.etcd and not deployment.issues_ledger_keys:
            lines.append(
                "It can still hold up the ledger, since coordinators share one key to etcd, or need none. "
                "Give each its own: see docs/ledger.md, under 'Who may write'."
            )
    if peer.role != "auditor" and deployment.has_brokers:
        lines.append(
            f"Its broker tokens work until you copy {deployment.broker_folder(0) / SERVER_CONFIG_FILE} "
            "and the like to the servers, and restart them one by one."
        )
    if peer.role == "concentrator" and not arguments.superseded:
        lines.append("Its cells go to the other concentrators. With none left, `retire` it or enrol another.")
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
    deployment.register.revoke_auditor_keys(_last_interval(deployment, arguments))
    keys = deployment.register.directory.auditor.record_keys
    return "\n".join([f"The auditor now has only its key {len(keys)}.", *_ended(keys)])


def _last_interval(deployment: Deployment, arguments: argparse.Namespace) -> int:
    """Of a key that is revoked now. It withdraws no record, and only says which outlooks stand."""
    since, last_closed = arguments.compromised_since, deployment.last_closed_interval()
    if since is not None and since < 0:
        raise BadInput("--compromised-since takes an interval from 0 up")
    return last_closed if since is None else min(since - 1, last_closed)


def _ended(keys: Iterable[RecordKey]) -> list[str]:
    ended = (number for number, key in enumerate(keys, 1) if key.last_interval is not None)
    return [f"Its key {number} has ended. The records that it has signed stand." for number in ended]


def _move(deployment: Deployment, arguments: argparse.Namespace) -> str:
    peer = _peer(arguments.node)
    deployment.register.move(peer, arguments.address)
    deployment.touch(peer)
    return f"{arguments.node} is now at {arguments.address}. Start it there with the new directory."


def _place_brokers(deployment: Deployment, arguments: argparse.Namespace) -> str:
    had_brokers = deployment.has_brokers
    pair = deployment.place_brokers(arguments.addresses, arguments.pair)
    folders = " and ".join(str(deployment.broker_folder(number)) for number in deployment.brokers_of(pair))
    if had_brokers:
        return f"Before you do, copy {folders} to the servers of pair {pair}, and start those that are new."
    return (
        f"Then copy {folders} to the servers, and start them. Copy the directory, {TOKEN_FILE} and "
        f"{BROKER_AUTHORITY_FILE} to each host and coordinator, and restart them all between two gates."
    )


def _listing(deployment: Deployment) -> str:
    register, directory = deployment.register, deployment.register.directory
    lines = [f"{'node':16} {'address':28} {'agents':>8} {'cell':>5}  certificate"]
    invitations = {each.node: each.serial for each in register.issued if is_an_invitations(each.serial)}
    for name, issued in sorted(register.newest_certificates().items(), key=lambda item: parse_peer(item[0])):
        peer, date = parse_peer(name), f"{datetime.fromtimestamp(issued.expires_at, UTC):%Y-%m-%d}"
        cell = directory.fleet.cell_of(peer.number) if peer.role == "host" else "-"
        agents = directory.fleet.host_sizes[peer.number] if peer.role == "host" else "-"
        state = f"valid until {date}" if issued.expires_at > time.time() else f"expired on {date}"
        state = "revoked" if issued.serial in directory.revoked else state
        state += f", by invitation {invitations[name]}" if name in invitations else ""
        lines.append(f"{name:16} {directory.address(peer) or '-':28} {agents:>8} {cell:>5}  {state}")
    for pair, addresses in enumerate(directory.brokers):
        cells = " ".join(str(cell) for cell, own in enumerate(directory.cell_pairs or [0]) if own == pair)
        for number, address in zip(deployment.brokers_of(pair), addresses, strict=True):
            lines.append(f"{server_name(number):16} {address:28} pair {pair}, for cells: {cells or 'none'}")
    return "\n".join(lines)


def _left_to_upgrade(deployment: Deployment) -> Iterator[str]:
    """What a deployment from an earlier release still lacks. Said after every command, until it is done."""
    enroll = f"hushgrid enroll {deployment.folder}"
    if deployment.register.directory.chain is None:
        yield (
            "To do: the timetable and the ledger are not signed, so a mistyped config can fork the chain. "
            f"With a running coordinator's values: {enroll} chain --period-s S --first-gate-at UNIX_S"
        )
    elif deployment.settings.auditor_etcd and not deployment.register.directory.chain.log:
        yield (
            "To do: the place of the auditor's log is not signed, so a mistyped replica can keep its own. "
            f"With a running replica's values: {enroll} chain --auditor-etcd URL ..."
        )
    if not deployment.nodes("auditor"):
        yield f"To do: with no auditor every interval is stale. Add one: {enroll} auditor --address HOST:PORT"
    if hosts := deployment.register.hosts_without_exchange_key():
        yield (
            f"To do: with no exchange key, these hosts are left out: {_names(hosts)}.\n"
            f"  On each, in the folder of its {KEY_FILE}: hushgrid enroll . request\n"
            f"  Then here: {enroll} renew NAME --csr {_REQUEST_FILE}"
        )


def _left_to_grow(deployment: Deployment) -> Iterator[str]:
    enroll, directory = f"hushgrid enroll {deployment.folder}", deployment.register.directory
    if deployment.has_brokers and (pairs := overfull_pairs(directory)):
        yield (
            f"To do: these pairs of brokers have too many hosts: {', '.join(map(str, pairs))}. "
            f"Add another, and cells move to it: {enroll} brokers HOST:PORT HOST:PORT"
        )
    if len(directory.fleet.cells) > 1 and (count := len(deployment.nodes("concentrator"))) < 2:
        risk = "every interval is stale while it is down" if count else "the leader runs every cell"
        yield (
            f"To do: with {'one' if count else 'no'} concentrator, {risk}. "
            f"Have two or more: {enroll} concentrator --address HOST:PORT"
        )


def _request(folder: Path, new_key: bool) -> str:
    try:
        folder.mkdir(parents=True, exist_ok=True)
        with locked(folder):
            if new_key:
                write_key(folder / KEY_FILE, key_pem(Ed25519PrivateKey.generate()))
            replace_file(folder / _REQUEST_FILE, request_pem(own_key(folder)))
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
    deployment.certify({peer: _requested_keys(arguments.csr)}, arguments.days)
    folder, beside = deployment.node_folder(peer), f", beside its {KEY_FILE}" if arguments.csr else ""
    return f"Copy {folder} to the node{beside}. Start it with: hushgrid {peer.role} {folder / CONFIG_FILE}"


def _certificates(register: Register, peer: Peer) -> list[Issued]:
    if certificates := register.certificates(peer):
        return certificates
    raise BadInput(
        f"no certificate of {peer_name(peer)} is known; give it to `recover`, or renew it with --new-key"
    )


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
