"""Writes what the nodes and the brokers need, each in a folder that is ready to be copied to its machine.

A node's config is written once, so that edits to it survive.
"""

import os
import time
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

import msgspec
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from hushgrid.authority.register import Register
from hushgrid.authority.settings import SQLITE_LEDGER, SQLITE_LOG, Settings
from hushgrid.authority.unfinished import Certified, Writes
from hushgrid.fleet.broker_access import BrokerAccess
from hushgrid.fleet.broker_servers import Server, server_name, write_configs, write_servers
from hushgrid.fleet.directory import Directory
from hushgrid.fleet.directory.files import write_directory
from hushgrid.fleet.identity import CERTIFICATE_FILE, public_key
from hushgrid.fleet.key_files import write_auditor_key, write_keys
from hushgrid.fleet.ledger_access import (
    COORDINATORS_FILE,
    LEDGER_KEY_FILE,
    write_coordinators_file,
    write_ledger_key,
)
from hushgrid.fleet.names import Peer, Role, parse_peer, peer_name
from hushgrid.services.auditor.config import AuditorConfig
from hushgrid.services.concentrator.config import ConcentratorConfig
from hushgrid.services.coordinator.config import CoordinatorConfig
from hushgrid.services.host.config import HostConfig
from hushgrid.system.files import replace_file
from hushgrid.system.forks import map_in_forks
from hushgrid.transport.config import CONFIG_FILE, DIRECTORY_FILE, NodeConfig, write_config

NODES_FOLDER = "nodes"
_AGENTS_FILE = "agents.csv"
_WHOLE_DIRECTORY_ROLES: tuple[Role, ...] = ("coordinator", "auditor", "concentrator")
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
        """Even if nothing has changed, since an earlier release may have left it out."""
        if self.settings.issues_ledger_keys:
            revoked_keys = self.register.directory.revoked_keys
            write_coordinators_file(self.folder / COORDINATORS_FILE, self.register.authority, revoked_keys)

    def write(self, changes: list[Writes], signed: Directory) -> None:
        """In the order that nodes need things: the auditor's key, the directory, and then their own keys."""
        address = self.register.directory.address  # `recover` may have dropped a node
        touched = {peer for change in changes for peer in change.touched if address(peer) is not None}
        certified = defaultdict(list)
        for change in changes:
            for each in change.certified:
                certified[each.peer].append(each)
        for peer in touched.intersection(self.register.nodes("auditor")):
            write_auditor_key(self.of_node(peer), self.register.auditor_key)
        write_directory(self.folder / DIRECTORY_FILE, signed.signed_index, signed.parts.get)
        self.write_for_members()
        revoked = self.register.revoked_before_expiry(time.time())
        access = BrokerAccess(self.register.authority, revoked)
        peers = sorted(touched.union(*map(self.register.nodes, _WHOLE_DIRECTORY_ROLES)))
        durable = len(peers) < _MOST_SYNCED_ONE_BY_ONE
        written: dict[bytes, Path] = {}

        def write_node(peer: Peer) -> None:
            self._write_directory(peer, signed, written, durable)
            for each in certified.get(peer, ()):
                self._write_keys(each, access, durable)

        map_in_forks(write_node, peers)
        if not durable:
            os.sync()
        self._write_brokers(access, {change.placed_pair for change in changes}, anew=bool(revoked))
        if self.register.directory.brokers and any(change.first_tokens for change in changes):
            self._write_first_tokens(access)

    def _write_directory(
        self, peer: Peer, signed: Directory, written: dict[bytes, Path], durable: bool
    ) -> None:
        """New hosts in bulk share their directory's file by hard links, as it is most of a folder."""
        folder, directory = self.of_node(peer), self.register.directory
        path, in_bulk = folder / DIRECTORY_FILE, not (durable or folder.exists())
        folder.mkdir(parents=True, exist_ok=True)
        if peer.role != "host":
            return write_directory(path, signed.signed_index, signed.parts.get, durable=durable)
        self._write_agents(peer, durable)
        bundle = signed.for_hosts(directory.fleet.cell_of(peer.number))
        if in_bulk and written.setdefault(bundle, path) != path:
            path.hardlink_to(written[bundle])
        else:
            replace_file(path, bundle, durable=durable)

    def _write_keys(self, certified: Certified, access: BrokerAccess, durable: bool) -> None:
        peer, folder = certified.peer, self.of_node(certified.peer)
        certificate = x509.load_der_x509_certificate(certified.certificate)
        key = Ed25519PrivateKey.from_private_bytes(certified.key) if certified.key else None
        write_keys(folder, self.register.authority, certificate, key, durable=durable)
        if peer.role == "coordinator" and self.settings.issues_ledger_keys:
            write_ledger_key(
                folder, self.register.authority, peer, public_key(certificate).public_bytes_raw()
            )
        if not (folder / CONFIG_FILE).exists():
            write_config(folder / CONFIG_FILE, self._config(peer), durable=durable)
        if self.register.directory.brokers and peer.role != "auditor":
            expires_at = certificate.not_valid_after_utc.timestamp()
            access.write_token(
                folder, peer, certificate.serial_number, expires_at, self._size_of(peer), durable
            )

    def _write_brokers(self, access: BrokerAccess, placed: set[int | None], anew: bool) -> None:
        """`anew`, every server's config is written again."""
        for pair, addresses in enumerate(self.register.directory.brokers):
            if pair in placed or anew:
                write = write_servers if pair in placed else write_configs
                servers = [*map(Server.at, addresses)]
                write(self.folder / NODES_FOLDER, access, servers, self.register.brokers_of(pair)[0])

    def _write_first_tokens(self, access: BrokerAccess) -> None:
        """For nodes that had direct links. A token expires with its node's newest certificate."""
        for name, issued in self.register.issued.newest().items():
            peer = parse_peer(name)
            if peer.role != "auditor" and issued.serial not in self.register.directory.revoked:
                self.of_node(peer).mkdir(exist_ok=True)
                access.write_token(
                    self.of_node(peer), peer, issued.serial, issued.expires_at, self._size_of(peer)
                )

    def _size_of(self, peer: Peer) -> int:
        return self.register.directory.fleet.size_of(peer.number) if peer.role == "host" else 0

    def _config(self, peer: Peer) -> NodeConfig:
        timetable = self.settings.timetable
        match peer.role:
            case "host":
                return HostConfig(number=peer.number, timetable=timetable, bids=Path("bids"))
            case "coordinator":
                ledger = self.settings.etcd or SQLITE_LEDGER
                if self.settings.issues_ledger_keys:
                    own = Path(LEDGER_KEY_FILE)
                    ledger = msgspec.structs.replace(ledger, cert_file=own, key_file=own)
                return CoordinatorConfig(
                    number=peer.number, timetable=timetable, ledger=ledger, grid=self.settings.grid
                )
            case "auditor":
                log = self.settings.auditor_etcd or SQLITE_LOG
                return AuditorConfig(number=peer.number, timetable=timetable, log=log)
            case "concentrator":
                return ConcentratorConfig(number=peer.number)

    def _write_agents(self, host: Peer, durable: bool) -> None:
        agents = self.register.agents_of(host)
        roles = zip(agents.tolist(), self.register.directory.fleet.generator[agents].tolist(), strict=True)
        lines = "".join(f"{agent},{'generator' if generator else 'home'}\n" for agent, generator in roles)
        replace_file(self.of_node(host) / _AGENTS_FILE, f"agent,role\n{lines}".encode(), durable=durable)
