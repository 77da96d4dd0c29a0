"""What `hushgrid enroll` says of a deployment: the list of its nodes, and what is left to do."""

import time
from collections.abc import Iterator
from datetime import UTC, datetime

from hushgrid.authority.cells import overfull_pairs
from hushgrid.authority.deployment import Deployment
from hushgrid.authority.older_formats import hosts_without_exchange_key
from hushgrid.cli.enroll.certificates import REQUEST_FILE
from hushgrid.fleet.broker_servers import server_name
from hushgrid.fleet.identity import KEY_FILE
from hushgrid.fleet.invitations import is_an_invitations
from hushgrid.fleet.names import parse_peer, peer_names


def listing(deployment: Deployment) -> str:
    register, directory = deployment.register, deployment.register.directory
    lines = [f"{'node':16} {'address':28} {'agents':>8} {'cell':>5}  certificate"]
    invitations = {each.node: each.serial for each in register.issued if is_an_invitations(each.serial)}
    for name, issued in sorted(register.issued.newest().items(), key=lambda item: parse_peer(item[0])):
        peer, date = parse_peer(name), f"{datetime.fromtimestamp(issued.expires_at, UTC):%Y-%m-%d}"
        cell = directory.fleet.cell_of(peer.number) if peer.role == "host" else "-"
        agents = directory.fleet.host_sizes[peer.number] if peer.role == "host" else "-"
        state = f"valid until {date}" if issued.expires_at > time.time() else f"expired on {date}"
        state = "revoked" if issued.serial in directory.revoked else state
        state += f", by invitation {invitations[name]}" if name in invitations else ""
        lines.append(f"{name:16} {directory.address(peer) or '-':28} {agents:>8} {cell:>5}  {state}")
    for pair, addresses in enumerate(directory.brokers):
        cells = " ".join(str(cell) for cell, own in enumerate(directory.cell_pairs or [0]) if own == pair)
        for number, address in zip(deployment.register.brokers_of(pair), addresses, strict=True):
            lines.append(f"{server_name(number):16} {address:28} pair {pair}, for cells: {cells or 'none'}")
    return "\n".join(lines)


def left_to_upgrade(deployment: Deployment) -> Iterator[str]:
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
    if hosts := hosts_without_exchange_key(deployment.register):
        yield (
            f"To do: with no exchange key, these hosts are left out: {peer_names(hosts)}.\n"
            f"  On each, in the folder of its {KEY_FILE}: hushgrid enroll . request\n"
            f"  Then here: {enroll} renew NAME --csr {REQUEST_FILE}"
        )


def left_to_grow(deployment: Deployment) -> Iterator[str]:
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
