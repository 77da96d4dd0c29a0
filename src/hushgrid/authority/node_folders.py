"""Writes what the nodes and the brokers need, each in a folder that is ready to be copied to its machine.

A node's config is written once, so that edits to it survive.
"""

import os
import time
from collections import defaultdict
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from hushgrid.authority.members import Table
from hushgrid.authority.register import Register
from hushgrid.authority.settings import OWN_ETCD_AUTHORITY, SQLITE_LEDGER, Settings
from hushgrid.authority.unfinished import Certified, Writes
from hushgrid.fleet.authority import signed_at
from hushgrid.fleet.broker_access import BrokerAccess
from hushgrid.fleet.broker_servers import Server, server_name, write_servers
from hushgrid.fleet.daily_secret import DailySecret
from hushgrid.fleet.directory.files import write_directory
from hushgrid.fleet.identity import CERTIFICATE_FILE, public_key
from hushgrid.fleet.key_files import write_auditor_key, write_keys
from hushgrid.fleet.ledger_access import LEDGER_KEY_FILE, write_clients_file, write_ledger_key
from hushgrid.fleet.names import Peer, Role, parse_peer, peer_name
from hushgrid.services.auditor.config import AuditorConfig
from hushgrid.services.concentrator.config import ConcentratorConfig
from hushgrid.services.coordinator.config import CoordinatorConfig
from hushgrid.services.host.config import HostConfig
from hushgrid.system.files import replace_file
from hushgrid.system.forks import map_in_forks
from hushgrid.transport.config import CONFIG_FILE, DIRECTORY_FILE, NodeConfig, write_config

AUTHORITY_FOLDER = "authority"
NODES_FOLDER = "nodes"
ETCD_FOLDERS: dict[Role, str] = {"coordinator": "ledger", "auditor": "auditor-log"}
"""Those that `init` makes from an inventory, by the role of their clients."""
_AGENTS_FILE = "agents.csv"
_MOST_SYNCED_ONE_BY_ONE = 100  # folders


@dataclass(frozen=True)
class NodeFolders:
    folder: Path
    """The deployment's."""
    register: Register
    settings: Settings

    def of_node(self, peer: Peer) -> Path:
        return self.folder / NODES_FOLDER / peer_name(peer)

    def of_broker(self, number: int) -> Path:
        return self.folder / NODES_FOLDER / server_name(number)

    def handed_out(self) -> list[Path]:
        """The certificates in the nodes' folders."""
        return sorted((self.folder / NODES_FOLDER).glob(f"*/{CERTIFICATE_FILE}"))

    def write_for_members(self) -> None:
        """Writes their files even if nothing has changed, since new members need a recent date."""
        for role in self.settings.roles_with_etcd_keys:
            write_clients_file(self.folder, self.register.authority, self.register.servers.charter, role)

    def write_etcd_authority(self, peer: Peer) -> None:
        """Gives a node the certificate of an etcd that `init` has made.

        The authority keeps a copy, since the etcd's own folders may be deleted, and are in no backup.
        """
        if self.settings.etcds.get(peer.role, SQLITE_LEDGER).ca_file != OWN_ETCD_AUTHORITY:
            return
        name = ETCD_FOLDERS[peer.role]
        kept = self.folder / AUTHORITY_FOLDER / f"{name}-etcd.crt"
        made = self.folder / name / "client" / OWN_ETCD_AUTHORITY
        given = (self.folder / NODES_FOLDER).glob(f"{peer.role}-*/{OWN_ETCD_AUTHORITY}")
        if source := next(filter(Path.exists, (kept, made, *given)), None):
            for path in (kept, self.of_node(peer) / OWN_ETCD_AUTHORITY):
                if not path.exists():
                    replace_file(path, source.read_bytes())

    def write_whole_directory(self, folder: Path) -> None:
        folder.mkdir(parents=True, exist_ok=True)
        register = self.register
        write_directory(folder / DIRECTORY_FILE, register.signed_index, register.store.part)

    def write(self, changes: list[Writes], servers: list[Peer]) -> None:
        """In the order that nodes need things: the auditor's key, the directory, and then their own keys.

        These `servers` get the directory even if no change concerns them.
        """
        register = self.register
        touched = {peer for change in changes for peer in change.touched}
        touched = set(filter(register.is_enrolled, touched))  # `recover` may have dropped a node
        certified = defaultdict(list)
        for change in changes:
            for each in change.certified:
                certified[each.peer].append(each)
        for peer in touched.intersection(register.servers.nodes("auditor")):
            write_auditor_key(self.of_node(peer), register.servers.auditor_key)
        self.write_whole_directory(self.folder)
        self.write_for_members()
        access, hosts = BrokerAccess(register.authority), {peer for peer in touched if peer.role == "host"}
        for peer in sorted({*touched - hosts, *servers}):
            self.write_whole_directory(self.of_node(peer))
            self.write_etcd_authority(peer)
            for each in certified.get(peer, ()):
                self._write_keys(each, access, 0, durable=True)
                self._write_config(peer, renews=False, durable=True)
        self._write_hosts(
            [peer for peer in hosts if peer in certified or self.of_node(peer).exists()], certified, access
        )
        self._write_first_etcd_keys()
        self._write_brokers(access, {pair for it in changes for pair in (*it.placed_pairs, it.placed_pair)})
        if register.servers.index.brokers and any(change.first_tokens for change in changes):
            self._write_first_tokens(access)

    def _write_hosts(
        self, hosts: list[Peer], certified: Mapping[Peer, list[Certified]], access: BrokerAccess
    ) -> None:
        """New hosts in bulk share their directory's file by hard links, as it is most of a folder.

        All is read from the register first, since a forked process must not use its connection.
        """
        by_cell = self.register.hosts.by_cell(peer.number for peer in hosts)
        bundles = {cell: self.register.bundle_for(cell) for cell in by_cell}
        cells = {cell: self.register.hosts.cells[cell] for cell in by_cell}
        durable = len(hosts) < _MOST_SYNCED_ONE_BY_ONE
        written: dict[int, Path] = {}

        def write_host(place: tuple[int, int]) -> None:
            cell, peer = place[0], Peer("host", place[1])
            folder, agents = self.of_node(peer), cells[cell].agents_of(peer.number)
            path, in_bulk = folder / DIRECTORY_FILE, not (durable or folder.exists())
            folder.mkdir(parents=True, exist_ok=True)
            replace_file(folder / _AGENTS_FILE, _agents_csv(agents), durable=durable)
            if in_bulk and written.setdefault(cell, path) != path:
                path.hardlink_to(written[cell])
            else:
                replace_file(path, bundles[cell], durable=durable)
            for each in certified.get(peer, ()):
                self._write_keys(each, access, len(agents), durable)
                self._write_config(peer, was_invited := cells[cell].was_invited(peer.number), durable)
                if not was_invited:  # `join` makes its own
                    DailySecret(folder).begin(time.time(), durable)

        map_in_forks(write_host, [(cell, host) for cell, own in by_cell.items() for host in own])
        if not durable:
            os.sync()

    def _write_keys(self, certified: Certified, access: BrokerAccess, agents: int, durable: bool) -> None:
        peer, folder = certified.peer, self.of_node(certified.peer)
        certificate = x509.load_der_x509_certificate(certified.certificate)
        key = Ed25519PrivateKey.from_private_bytes(certified.key) if certified.key else None
        write_keys(folder, self.register.authority, certificate, key, durable=durable)
        self._write_etcd_key(peer, public_key(certificate).public_bytes_raw())
        if self.register.servers.index.brokers and peer.role != "auditor":
            expires_at = certificate.not_valid_after_utc.timestamp()
            access.write_token(
                folder, peer, certificate.serial_number, expires_at, agents, durable, signed_at(certificate)
            )

    def _write_etcd_key(self, peer: Peer, node_key: bytes) -> None:
        if self.settings.may_use_an_etcd_key(peer.role) and (
            serial := self.register.servers.etcd_serial(peer, node_key)
        ):
            write_ledger_key(self.of_node(peer), self.register.authority, peer, node_key, serial)

    def _write_first_etcd_keys(self) -> None:
        """For nodes whose store has moved to an etcd."""
        for peer in (
            peer for role in self.settings.roles_with_etcd_keys for peer in self.register.servers.nodes(role)
        ):
            own, folder = self.register.certificates(peer), self.of_node(peer)
            if own and not self.register.is_revoked(own[-1]) and not (folder / LEDGER_KEY_FILE).exists():
                folder.mkdir(parents=True, exist_ok=True)
                self._write_etcd_key(peer, own[-1].key)

    def _write_brokers(self, access: BrokerAccess, placed: set[int | None]) -> None:
        for pair, addresses in enumerate(self.register.servers.index.brokers):
            if pair in placed:
                first = self.register.servers.brokers_of(pair)[0]
                write_servers(self.folder / NODES_FOLDER, access, [*map(Server.at, addresses)], first)

    def _write_first_tokens(self, access: BrokerAccess) -> None:
        """For nodes that had direct links. A token expires with its node's newest certificate."""
        for name, issued in self.register.issued.newest().items():
            peer = parse_peer(name)
            if peer.role != "auditor" and not self.register.is_revoked(issued):
                agents = len(self.register.hosts.agents_of(peer.number)) if peer.role == "host" else 0
                self.of_node(peer).mkdir(exist_ok=True)
                access.write_token(
                    self.of_node(peer),
                    peer,
                    issued.serial,
                    issued.expires_at,
                    agents,
                    signed_at=issued.signed_at,
                )

    def _write_config(self, peer: Peer, renews: bool, durable: bool) -> None:
        if not (path := self.of_node(peer) / CONFIG_FILE).exists():
            write_config(path, self._config(peer, renews), durable=durable)

    def _config(self, peer: Peer, renews: bool) -> NodeConfig:
        timetable = self.settings.timetable
        match peer.role:
            case "host":
                return HostConfig(number=peer.number, timetable=timetable, bids=Path("bids"), renews=renews)
            case "coordinator":
                ledger = self.settings.store_for(peer.role)
                return CoordinatorConfig(
                    number=peer.number, timetable=timetable, ledger=ledger, grid=self.settings.grid
                )
            case "auditor":
                log = self.settings.store_for(peer.role)
                return AuditorConfig(number=peer.number, timetable=timetable, log=log)
            case "concentrator":
                return ConcentratorConfig(number=peer.number)


def _agents_csv(agents: Table) -> bytes:
    rows = agents[["number", "generator"]].tolist()
    lines = "".join(f"{agent},{'generator' if generator else 'home'}\n" for agent, generator in rows)
    return f"agent,role\n{lines}".encode()
