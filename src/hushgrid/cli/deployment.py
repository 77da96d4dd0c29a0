"""The folder that `hushgrid init` makes and `hushgrid enroll` adds to.

    DIR/authority/          the authority's private key, its register and the shared settings; never on a node
    DIR/directory.signed    the newest directory
    DIR/nodes/host-0/       all that one node needs, ready to be copied to it
    DIR/nodes/auditor-0/    likewise, with the auditor's key; never on a machine of the operator's
    DIR/nodes/broker-0/     all that one NATS server needs

A node's config is written once, so that edits to it survive.
"""

import argparse
import contextlib
import math
import time
from collections.abc import Iterator
from pathlib import Path

import msgspec
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from hushgrid.fleet.authority import PublicKeys
from hushgrid.fleet.broker_access import BrokerAccess
from hushgrid.fleet.broker_servers import Server, server_name, write_configs, write_servers
from hushgrid.fleet.directory import FORMAT, NO_INTERVAL
from hushgrid.fleet.identity import CERTIFICATE_FILE, KEY_FILE, read_issued, read_key
from hushgrid.fleet.key_files import write_auditor_key, write_keys
from hushgrid.fleet.names import Peer, Role, parse_peer, peer_name
from hushgrid.fleet.register import REGISTER_FILE, Register
from hushgrid.ledger.location import LedgerConfig
from hushgrid.market.timetable import Timetable
from hushgrid.services.auditor.config import AuditorConfig
from hushgrid.services.coordinator.config import CoordinatorConfig
from hushgrid.services.host.config import HostConfig
from hushgrid.system.config import load_table, write_table
from hushgrid.system.errors import BadInput
from hushgrid.system.files import replace_file
from hushgrid.system.process import locked
from hushgrid.transport.config import CONFIG_FILE, DIRECTORY_FILE, NodeConfig, write_config

HOME_RATING_KW = 100.0

_AUTHORITY_FOLDER = "authority"
_NODES_FOLDER = "nodes"
_SETTINGS_FILE = "settings.toml"
_AGENTS_FILE = "agents.csv"
_SQLITE_LEDGER = LedgerConfig(path=Path("data", "ledger.db"))
_SQLITE_LOG = LedgerConfig(path=Path("data", "log.db"))


class Settings(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """What every node's config must agree on, and the rating that a new home gets."""

    timetable: Timetable = Timetable()
    etcd: LedgerConfig | None = None
    home_rating_kw: float = HOME_RATING_KW
    auditor_etcd: LedgerConfig | None = None
    brokers: tuple[str, ...] = ()
    """With none, nodes use direct links."""


def parse_rating(text: str) -> float:
    """A rating on the command line, in kW. "none" is an infinite one."""
    with contextlib.suppress(ValueError):
        rating_kw = math.inf if text == "none" else float(text)
        if rating_kw > 0:
            return rating_kw
    raise argparse.ArgumentTypeError(f'give a number of kW above 0, or "none", not {text!r}')


class Deployment:
    """Nothing reaches the disk until `save`."""

    def __init__(self, folder: Path, register: Register, settings: Settings) -> None:
        self.folder = folder
        self.register = register
        self.settings = settings
        self._saved_settings = settings
        self._new_keys: dict[Peer, tuple[x509.Certificate, Ed25519PrivateKey | None]] = {}
        self._touched: set[Peer] = set()
        self._new_servers: list[Server] = []

    def nodes(self, role: Role) -> list[Peer]:
        return [Peer(role, number) for number in range(len(self.register.directory.addresses(role)))]

    def node_folder(self, peer: Peer) -> Path:
        return self.folder / _NODES_FOLDER / peer_name(peer)

    def broker_folder(self, number: int) -> Path:
        return self.folder / _NODES_FOLDER / server_name(number)

    def place_brokers(self, addresses: list[str]) -> None:
        """Each server gets a new folder, and every node a new token."""
        try:
            self._new_servers = [Server.at(address) for address in addresses]
        except ValueError as error:
            raise BadInput(str(error)) from error
        taken = [address for server in self._new_servers for address in server]
        if len(set(taken)) < len(taken):
            raise BadInput("a broker takes its own port and the next, and two of these would share one")
        self.settings = msgspec.structs.replace(self.settings, brokers=tuple(addresses))

    def add_host(self, address: str | None) -> Peer:
        if address is None and not self.settings.brokers:
            raise BadInput("with no broker, a host needs --address, where its neighbours reach it")
        return self.register.add_node("host", address)

    def add_coordinator(self, address: str) -> Peer:
        if self.settings.etcd is None and self.register.directory.coordinators:
            raise BadInput(
                "a SQLite ledger serves one coordinator; for more, give `hushgrid init` --ledger etcd"
            )
        return self.register.add_node("coordinator", address)

    def place_auditor_log(self, etcd: LedgerConfig) -> None:
        if self.nodes("auditor"):
            raise BadInput("the first replica fixed where the auditor's log is; leave out --auditor-etcd")
        if self.settings.etcd and set(etcd.endpoints) & set(self.settings.etcd.endpoints):
            raise BadInput("the auditor needs an etcd of its own, since the operator holds the ledger's")
        self.settings = msgspec.structs.replace(self.settings, auditor_etcd=etcd)

    def add_auditor(self, address: str) -> Peer:
        if self.settings.auditor_etcd is None and self.nodes("auditor"):
            raise BadInput("a SQLite log serves one replica; for more, enrol the first with --auditor-etcd")
        return self.register.add_node("auditor", address)

    def certify(self, peer: Peer, keys: PublicKeys | None, days: float) -> None:
        """Without `keys`, a new key is made for the node."""
        private = None
        if keys is None:
            private = Ed25519PrivateKey.generate()
            keys = PublicKeys.of(private)
        self._new_keys[peer] = self.register.issue(peer, keys, days), private
        self.touch(peer)

    def last_closed_interval(self) -> int:
        """With no period there is no telling, so it is taken that no gate has closed."""
        interval = self.settings.timetable.interval_at(time.time())
        return NO_INTERVAL if interval is None else max(interval, NO_INTERVAL)

    def touch(self, peer: Peer) -> None:
        """Have `save` update this node's folder. Coordinators and auditors always get a directory."""
        self._touched.add(peer)

    def save(self) -> None:
        """In the order that nodes need things: the auditor's key, the directory, and then their own keys."""
        authority = self.folder / _AUTHORITY_FOLDER
        if self.settings != self._saved_settings:
            write_table(authority / _SETTINGS_FILE, self.settings)
        signed = self.register.save(authority)
        for peer in self._touched.intersection(self.nodes("auditor")):
            write_auditor_key(self.node_folder(peer), self.register.auditor_key)
        replace_file(self.folder / DIRECTORY_FILE, signed)
        for peer in self._touched.union(self.nodes("coordinator"), self.nodes("auditor")):
            self.node_folder(peer).mkdir(parents=True, exist_ok=True)
            replace_file(self.node_folder(peer) / DIRECTORY_FILE, signed)
            if peer.role == "host":
                self._write_agents(peer)
        for peer, (certificate, key) in self._new_keys.items():
            write_keys(self.node_folder(peer), self.register.authority, certificate, key)
            if not (path := self.node_folder(peer) / CONFIG_FILE).exists():
                write_config(path, self._config(peer))
        if self.settings.brokers:
            self._write_broker_files()

    def _write_broker_files(self) -> None:
        """A token expires with its node's newest certificate."""
        revoked = self.register.revoked_before_expiry(time.time())
        access = BrokerAccess(self.register.authority, revoked)
        write_servers(self.folder / _NODES_FOLDER, access, self._new_servers)
        if revoked:
            write_configs(self.folder / _NODES_FOLDER, access, [*map(Server.at, self.settings.brokers)])
        for name, issued in self.register.newest_certificates().items():
            peer = parse_peer(name)
            due = self._new_servers or peer in self._new_keys
            if due and peer.role != "auditor" and issued.serial not in self.register.directory.revoked:
                self.node_folder(peer).mkdir(exist_ok=True)
                access.write_token(self.node_folder(peer), peer, issued.serial, issued.expires_at)

    def _config(self, peer: Peer) -> NodeConfig:
        timetable, broker = self.settings.timetable, self.settings.brokers
        match peer.role:
            case "host":
                return HostConfig(number=peer.number, broker=broker, timetable=timetable, bids=Path("bids"))
            case "coordinator":
                ledger = self.settings.etcd or _SQLITE_LEDGER
                return CoordinatorConfig(
                    number=peer.number, broker=broker, timetable=timetable, ledger=ledger
                )
            case "auditor":
                log = self.settings.auditor_etcd or _SQLITE_LOG
                return AuditorConfig(number=peer.number, timetable=timetable, log=log)

    def _write_agents(self, host: Peer) -> None:
        agents = self.register.agents_of(host)
        roles = zip(agents.tolist(), self.register.directory.fleet.generator[agents].tolist(), strict=True)
        lines = "".join(f"{agent},{'generator' if generator else 'home'}\n" for agent, generator in roles)
        replace_file(self.node_folder(host) / _AGENTS_FILE, f"agent,role\n{lines}".encode())


@contextlib.contextmanager
def creating(folder: Path, register: Register, settings: Settings) -> Iterator[Deployment]:
    deployment, authority = Deployment(folder, register, settings), folder / _AUTHORITY_FOLDER
    yield deployment
    with _writing(folder), locked(authority):
        if (authority / REGISTER_FILE).exists():
            raise BadInput(f"{folder}: it holds a deployment already; add to it with `hushgrid enroll`")
        write_table(authority / _SETTINGS_FILE, settings)
        deployment.save()


@contextlib.contextmanager
def opened(folder: Path) -> Iterator[Deployment]:
    """For one process at a time."""
    authority = folder / _AUTHORITY_FOLDER
    if not (authority / REGISTER_FILE).exists():
        raise BadInput(f"{folder}: it holds no enrolment authority; create one with `hushgrid init`")
    with _writing(folder), locked(authority):
        register = Register.load(authority)
        if register.directory.format < FORMAT:
            _upgrade(register, folder / _NODES_FOLDER)
        yield Deployment(folder, register, load_table(authority / _SETTINGS_FILE, Settings))


def _upgrade(register: Register, nodes: Path) -> None:
    issuer = register.authority.certificate
    certificates = (read_issued(path, issuer) for path in nodes.glob(f"*/{CERTIFICATE_FILE}"))
    keys = (PublicKeys.of(read_key(path)) for path in nodes.glob(f"host-*/{KEY_FILE}"))
    register.upgrade(certificates, keys)


@contextlib.contextmanager
def _writing(folder: Path) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise BadInput(
            f"{error.filename or folder}: {error.strerror}. Fix that, see with `hushgrid enroll DIR list` "
            "whether the change was made, and if a node's folder lacks its keys, renew it with --new-key"
        ) from error
