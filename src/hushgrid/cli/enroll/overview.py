"""What `hushgrid enroll` says of a deployment: the list of its nodes, and what is left to do."""

import contextlib
import itertools
import time
from collections.abc import Iterator
from datetime import UTC, datetime
from pathlib import Path

from hushgrid.authority.certificates import Issued
from hushgrid.authority.deployment import Deployment
from hushgrid.authority.membership import what_accounts_lack
from hushgrid.authority.missing_ratings import runs_of
from hushgrid.authority.register import Register
from hushgrid.cli.enroll.certificates import REQUEST_FILE
from hushgrid.fleet.broker_servers import server_name
from hushgrid.fleet.directory import Directory
from hushgrid.fleet.directory.files import PARTS_FOLDER
from hushgrid.fleet.identity import KEY_FILE
from hushgrid.fleet.invitations import is_an_invitations
from hushgrid.fleet.names import parse_peer, peer_names
from hushgrid.transport.config import DIRECTORY_FILE


def listing(authority: Path) -> Iterator[str]:
    """It does not take the folder's lock, since listing a large fleet would hold up its joins."""
    register = Register.load(authority)
    with contextlib.closing(register.store):
        directory, servers = register.directory, register.servers
        sites = dict(servers.index.sites)
        yield f"{'node':16} {'address':28} {'site':8} {'agents':>8} {'cell':>5}  certificate"
        for name, own in itertools.groupby(register.issued, lambda issued: issued.node):
            if (address := directory.address(peer := parse_peer(name))) is None:
                continue  # it has joined meanwhile
            place, state = (
                f"{name:16} {address or '-':28} {sites.get(name, '-'):8}",
                _state([*own], directory),
            )
            if peer.role != "host":
                yield f"{place} {'-':>8} {'-':>5}  {state}"
                continue
            cell = directory.cell_of(peer.number).fleet
            agents = cell.agent_numbers[cell.agents_of(cell.own_host[peer.number])].tolist()
            state += f"; agents: {runs_of(agents) or 'none'}"
            yield f"{place} {len(agents):>8} {cell.cell_number:>5}  {state}"
    for pair, addresses in enumerate(servers.index.brokers):
        cells = " ".join(str(cell) for cell, row in enumerate(servers.index.cells) if row.pair == pair)
        for name, address in zip(map(server_name, servers.brokers_of(pair)), addresses, strict=True):
            yield f"{name:16} {address:28} {sites[name]:8} pair {pair}, for cells: {cells or 'none'}"
    for endpoint in (name for group in servers.groups() for name in group.servers if "://" in name):
        yield f"{'etcd':16} {endpoint:28} {sites[endpoint]}"


def _state(own: list[Issued], directory: Directory) -> str:
    newest = own[-1]
    date = datetime.fromtimestamp(newest.expires_at, UTC).date()
    state = f"valid until {date}" if newest.expires_at > time.time() else f"expired on {date}"
    invited = "".join(f", by invitation {each.serial}" for each in own if is_an_invitations(each.serial))
    return ("revoked" if newest.serial in directory.revoked else state) + invited


def how_it_travels(deployment: Deployment) -> str:
    if deployment.is_served:
        return "The enrolment service will pass it on before the next gate."
    parts = f", with {PARTS_FOLDER}," if (deployment.folder / PARTS_FOLDER).exists() else ""
    return (
        f"First copy {deployment.folder / DIRECTORY_FILE}{parts} over the coordinators' copies, "
        "and they will pass it on."
    )


def cut_short(deployment: Deployment, action: str = "") -> Iterator[str]:
    """Says what has become of the commands before this `action` that did not finish."""
    if (lost := deployment.not_made) and lost.report and lost.action != action:
        yield f"An earlier `{lost.action}` was cut short before it had changed anything. Run it again."
    for change in deployment.cut_short:
        if change.report:
            yield f"An earlier `{change.action}` was cut short, and is now finished:\n{change.report}"


def left_to_do(deployment: Deployment) -> Iterator[str]:
    """Each is said after every command, until it is done."""
    yield from _left_to_upgrade(deployment)
    yield from _left_to_grow(deployment)
    if lacking := what_accounts_lack(deployment):
        yield f"To do: {lacking}."
    if deployment.held_back:
        yield (
            f"To do: version {deployment.held_back} needs other steps first, so the enrolment service "
            "passes on no change and enrols no home. Once the nodes are ready: "
            f"hushgrid enroll {deployment.folder} hand-over"
        )


def _left_to_upgrade(deployment: Deployment) -> Iterator[str]:
    """Yields what a deployment from an earlier release still lacks."""
    enroll = f"hushgrid enroll {deployment.folder}"
    if deployment.register.servers.charter.chain is None:
        yield (
            "To do: the timetable and the ledger are not signed, so a mistyped config can fork the chain. "
            f"With a running coordinator's values: {enroll} chain --period-s S --first-gate-at UNIX_S"
        )
    elif deployment.settings.auditor_etcd and not deployment.register.servers.charter.chain.log:
        yield (
            "To do: the place of the auditor's log is not signed, so a mistyped replica can keep its own. "
            f"With a running replica's values: {enroll} chain --auditor-etcd URL ..."
        )
    if not deployment.register.servers.charter.zone and (time.timezone or time.altzone):
        yield f"To do: no time zone is signed, so days and months go by UTC. Name yours: {enroll} zone ZONE"
    if not deployment.nodes("auditor"):
        yield f"To do: with no auditor every interval is stale. Add one: {enroll} auditor --address HOST:PORT"
    if hosts := deployment.register.hosts_without_exchange_key():
        yield (
            f"To do: with no exchange key, these hosts are left out: {peer_names(hosts)}.\n"
            f"  On each, in the folder of its {KEY_FILE}: hushgrid enroll . request\n"
            f"  Then here: {enroll} renew NAME --csr {REQUEST_FILE}"
        )


def _left_to_grow(deployment: Deployment) -> Iterator[str]:
    enroll, cells = f"hushgrid enroll {deployment.folder}", deployment.register.hosts.cells
    if deployment.has_brokers and (pairs := cells.overfull_pairs()):
        yield (
            f"To do: these pairs of brokers have too many hosts: {runs_of(pairs)}. "
            f"Add another, and cells move to it: {enroll} brokers HOST:PORT HOST:PORT"
        )
    if len(cells) > 1 and (count := len(deployment.nodes("concentrator"))) < 2:
        risk = "every interval is stale while it is down" if count else "the leader runs every cell"
        yield (
            f"To do: with {'one' if count else 'no'} concentrator, {risk}. "
            f"Have two or more: {enroll} concentrator --address HOST:PORT"
        )
