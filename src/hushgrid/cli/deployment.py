"""The folder that `hushgrid init` makes and `hushgrid enroll` adds to.

    DIR/authority/          the authority's private key, its register and the shared settings; never on a node
    DIR/directory.signed    the newest directory, whole
    DIR/chain-0.signed      once a new chain has begun: the last directory of the old one
    DIR/coordinators.crt    for the members of the ledger's etcd: which coordinators to let in
    DIR/nodes/host-0/       all that one node needs, ready to be copied to it, with its cell's directory
    DIR/nodes/auditor-0/    likewise, with the auditor's key; never on a machine of the operator's
    DIR/nodes/broker-0/     all that one NATS server needs

A node's config is written once, so that edits to it survive.
"""

import argparse
import contextlib
import math
import os
import time
from collections import defaultdict
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Any

import msgspec
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import Encoding

from hushgrid.cli.unfinished import UNFINISHED_FILE, Certified, Writes, read_unfinished, write_unfinished
from hushgrid.fleet.authority import PublicKeys
from hushgrid.fleet.broker_access import BrokerAccess
from hushgrid.fleet.broker_servers import Server, server_name, write_configs, write_servers
from hushgrid.fleet.chain_listing import ChainListing, LedgerPlace
from hushgrid.fleet.directory import FORMAT, NO_INTERVAL, Directory, sign_directory
from hushgrid.fleet.identity import CERTIFICATE_FILE, KEY_FILE, public_key, read_issued, read_key
from hushgrid.fleet.key_files import write_auditor_key, write_keys
from hushgrid.fleet.ledger_access import (
    COORDINATORS_FILE,
    LEDGER_KEY_FILE,
    write_coordinators_file,
    write_ledger_key,
)
from hushgrid.fleet.names import Peer, Role, parse_peer, peer_name
from hushgrid.fleet.register import AUTHORITY_KEY_FILE, REGISTER_FILE, Register
from hushgrid.ledger.location import LedgerConfig
from hushgrid.market.timetable import Timetable
from hushgrid.protocol.timeouts import CLOCK_SLACK_S
from hushgrid.services.auditor.config import AuditorConfig
from hushgrid.services.concentrator.config import ConcentratorConfig
from hushgrid.services.coordinator.config import CoordinatorConfig, GridConfig
from hushgrid.services.host.config import HostConfig
from hushgrid.system.config import load_table, write_table
from hushgrid.system.errors import BadInput
from hushgrid.system.files import replace_file
from hushgrid.system.forks import map_in_forks
from hushgrid.system.process import locked
from hushgrid.transport.config import CONFIG_FILE, DIRECTORY_FILE, NodeConfig, write_config
from hushgrid.transport.enquiry import ask_for_clocks, ask_for_directories

HOME_RATING_KW = 100.0

_AUTHORITY_FOLDER = "authority"
_SERVICE_FOLDER = "service"
_NODES_FOLDER = "nodes"
_SETTINGS_FILE = "settings.toml"
_AGENTS_FILE = "agents.csv"
_WHOLE_DIRECTORY_ROLES: tuple[Role, ...] = ("coordinator", "auditor", "concentrator")
_MOST_SYNCED_ONE_BY_ONE = 100  # folders
_SQLITE_LEDGER = LedgerConfig(path=Path("data", "ledger.db"))
_ETCD_FILES = Path("ledger-authority.crt"), None, None
_SQLITE_LOG = LedgerConfig(path=Path("data", "log.db"))


class Settings(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """What every node's config must agree on, and the rating that a new home gets."""

    timetable: Timetable = Timetable()
    etcd: LedgerConfig | None = None
    home_rating_kw: float = HOME_RATING_KW
    auditor_etcd: LedgerConfig | None = None
    grid: GridConfig | None = None

    def under(self, chain: ChainListing | None) -> "Settings":
        """What is signed counts, since this file may have been edited, or come from an older backup."""
        if chain is None:
            return self
        etcd = self.etcd
        if chain.ledger.kind == "sqlite":
            etcd = None
        elif place_of(etcd) != chain.ledger:
            etcd = _etcd_at(chain.ledger, etcd or _SQLITE_LEDGER)
        log = self.auditor_etcd
        if chain.log and place_of(log) != chain.log:
            log = _etcd_at(chain.log, log or _SQLITE_LOG)
        return msgspec.structs.replace(self, timetable=chain.timetable, etcd=etcd, auditor_etcd=log)


def place_of(etcd: LedgerConfig | None) -> LedgerPlace:
    return (etcd or _SQLITE_LEDGER).place


def _etcd_at(place: LedgerPlace, known: LedgerConfig) -> LedgerConfig:
    """The directory does not say where its TLS files are. If `known` has none, they get the usual names."""
    files: tuple[Path | None, ...] = (None, None, None)
    if place.endpoints[0].startswith("https://"):
        files = (known.ca_file, known.cert_file, known.key_file) if known.ca_file else _ETCD_FILES
    return LedgerConfig("etcd", LedgerConfig().path, place.endpoints, place.prefix, *files)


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
        self._settings = settings
        self._saved_settings = settings
        self.cut_short, self.not_made = read_unfinished(self.authority_folder)
        """`save` writes out the changes that were cut short, before this one."""
        self._writes = Writes()
        self._kept_directories: dict[Path, bytes] = {}

    @property
    def settings(self) -> Settings:
        return self._settings.under(self.register.directory.chain)

    @property
    def settings_file(self) -> Path:
        return self.authority_folder / _SETTINGS_FILE

    def change_settings(self, **changes: Any) -> None:
        self._settings = msgspec.structs.replace(self._settings, **changes)

    def list_chain(self, chain: ChainListing, etcd: LedgerConfig | None) -> None:
        self.register.list_chain(chain)
        self.change_settings(etcd=etcd)

    def keep_directory(self, name: str) -> Path:
        """Have `save` keep the directory as it now is. Returns where."""
        path = self.folder / f"{name}.signed"
        self._kept_directories[path] = sign_directory(self.register.directory, self.register.authority.key)
        return path

    @property
    def has_brokers(self) -> bool:
        """With none, nodes use direct links."""
        return bool(self.register.directory.brokers)

    @property
    def issues_ledger_keys(self) -> bool:
        """It does for an etcd with TLS, unless an earlier release gave all coordinators one key to share."""
        etcd = self.settings.etcd
        return etcd is not None and etcd.ca_file is not None and etcd.cert_file is None

    @property
    def authority_folder(self) -> Path:
        return self.folder / _AUTHORITY_FOLDER

    @property
    def is_unfinished(self) -> bool:
        """The last `save` was cut short, so the register may hold a change that the other files lack."""
        return (self.authority_folder / UNFINISHED_FILE).exists()

    def nodes(self, role: Role) -> list[Peer]:
        return self.register.nodes(role)

    def brokers_of(self, pair: int) -> range:
        """Their numbers, which run on through all the pairs."""
        pairs = self.register.directory.brokers
        first = sum(map(len, pairs[:pair]))
        return range(first, first + len(pairs[pair]))

    def node_folder(self, peer: Peer) -> Path:
        return self.folder / _NODES_FOLDER / peer_name(peer)

    def broker_folder(self, number: int) -> Path:
        return self.folder / _NODES_FOLDER / server_name(number)

    def ask_nodes(self) -> dict[Peer, Directory]:
        """The directories of those that answer. With a broker, only the auditor listens."""
        listening = self.nodes("auditor") + ([] if self.has_brokers else self.nodes("coordinator"))
        return ask_for_directories(self.authority_folder, self.register, listening)

    def clock_problem(self) -> str | None:
        """Why this machine's clock can't be relied on. None if a replica of the auditor agrees with it."""
        apart_s = ask_for_clocks(self.authority_folder, self.register, self.nodes("auditor"))
        if not apart_s:
            return "no auditor has confirmed it"
        return f"the auditor's differs by {min(apart_s):,.0f} s" if min(apart_s) > CLOCK_SLACK_S else None

    def check_against_nodes(self) -> bool:
        """An authority that was restored from a backup must sign nothing. Returns whether a node answered."""
        own, answers = self.register.signed_last, self.ask_nodes()
        for peer, held in answers.items():
            problem = own.conflict_with(held)
            if held.fleet.version > own.fleet.version:
                problem = (
                    f"its directory is at version {held.fleet.version}, and this one at {own.fleet.version}"
                )
            if problem:
                raise BadInput(
                    f"nothing was signed, because this authority lacks a change that {peer_name(peer)} has: "
                    f"{problem}. Restore a newer backup, or run: hushgrid enroll {self.folder} recover"
                )
        return bool(answers)

    def tell_auditor(self) -> list[Peer]:
        """Offers its replicas the directory that was saved last. Returns those that have not taken it."""
        replicas = self.nodes("auditor")
        signed = sign_directory(self.register.signed_last, self.register.authority.key)
        held = ask_for_directories(self.authority_folder, self.register, replicas, signed)
        return [each for each in replicas if each not in held]

    def handed_out(self) -> list[Path]:
        """The certificates in the nodes' folders."""
        return sorted((self.folder / _NODES_FOLDER).glob(f"*/{CERTIFICATE_FILE}"))

    def place_brokers(self, addresses: list[str], pair: int | None = None) -> int:
        """A new pair, unless one is named. Each of its servers gets a new folder. Returns its number."""
        pairs = self.register.directory.brokers
        if pair is None:
            pair = len(pairs)
        else:
            _check_replacement(pairs, pair, addresses)
        others = [address for each in pairs[:pair] + pairs[pair + 1 :] for address in each]
        try:
            taken = [port for address in others + addresses for port in Server.at(address)]
        except ValueError as error:
            raise BadInput(str(error)) from error
        if len(set(taken)) < len(taken):
            raise BadInput("a broker takes its own port and the next, and two of these would share one")
        self.register.place_pair(pair, addresses)
        self._writes.placed_pair = pair
        self._writes.first_tokens |= not pairs
        return pair

    def add_host(self, address: str | None) -> Peer:
        if address is None and not self.has_brokers:
            raise BadInput("with no broker, a host needs --address, where its neighbours reach it")
        return self.register.add_node("host", address)

    def add_hosts(self, count: int, homes: int, rating_kw: float) -> list[Peer]:
        if not self.has_brokers:
            raise BadInput("with no broker, each host needs an address, so enrol them one by one")
        return self.register.add_hosts(count, homes, rating_kw)

    def add_concentrator(self, address: str) -> Peer:
        if not self.has_brokers:
            raise BadInput("a concentrator reaches hosts only through brokers, so add those first")
        return self.register.add_node("concentrator", address)

    def add_coordinator(self, address: str) -> Peer:
        if self.settings.etcd is None and self.register.directory.coordinators:
            raise BadInput(
                "a SQLite ledger serves one coordinator; for more, give `hushgrid init` --ledger etcd"
            )
        return self.register.add_node("coordinator", address)

    def place_auditor_log(self, etcd: LedgerConfig) -> None:
        if self.settings.etcd and set(etcd.endpoints) & set(self.settings.etcd.endpoints):
            raise BadInput("the auditor needs an etcd of its own, since the operator holds the ledger's")
        self.change_settings(auditor_etcd=etcd)
        if chain := self.register.directory.chain:
            self.register.list_chain(chain._replace(log=etcd.place))

    def add_auditor(self, address: str) -> Peer:
        if self.settings.auditor_etcd is None and self.nodes("auditor"):
            raise BadInput("a SQLite log serves one replica; for more, enrol the first with --auditor-etcd")
        return self.register.add_node("auditor", address)

    def certify(
        self, nodes: Mapping[Peer, PublicKeys | None], days: float, serials: Mapping[Peer, int] | None = None
    ) -> None:
        """A new key is made for each node that is given none, and likewise a serial number."""
        made = {peer: Ed25519PrivateKey.generate() for peer, keys in nodes.items() if keys is None}
        for peer in made:
            path = self.node_folder(peer) / KEY_FILE
            if self.register.signed_last.address(peer) is None and os.path.lexists(path):
                raise BadInput(
                    f"nothing was signed, because {path} is a key that this authority does not know. If it "
                    f"was restored from a backup, run: hushgrid enroll {self.folder} recover. If that node "
                    "is not in use, move its folder aside"
                )
        requests = {peer: keys or PublicKeys.of(made[peer]) for peer, keys in nodes.items()}
        for peer, certificate in zip(requests, self.register.issue_all(requests, days, serials), strict=True):
            key = made[peer].private_bytes_raw() if peer in made else None
            self._writes.certified.append(Certified(peer, certificate.public_bytes(Encoding.DER), key))
            self.touch(peer)

    def last_closed_interval(self, chain: ChainListing | None = None) -> int:
        """With no period there is no telling, so it is taken that no gate has closed."""
        interval = (chain or self.settings).timetable.interval_at(time.time())
        return NO_INTERVAL if interval is None else max(interval, NO_INTERVAL)

    def touch(self, peer: Peer) -> None:
        """Have `save` update this node's folder. All but hosts always get a directory."""
        self._writes.touched.add(peer)

    def save(self, action: str = "", report: str = "") -> None:
        """If it is cut short, the command that finishes it gives the `report` of this `action`."""
        authority = self.authority_folder
        for path, kept in self._kept_directories.items():
            replace_file(path, kept)
        if self.settings != self._saved_settings:
            write_table(authority / _SETTINGS_FILE, self.settings)
        changes = [*self.cut_short, msgspec.structs.replace(self._writes, action=action, report=report)]
        write_unfinished(authority, changes)
        self._write_out(changes, self.register.save(authority))
        (authority / UNFINISHED_FILE).unlink()

    def write_for_members(self) -> None:
        """Even if nothing has changed, since an earlier release may have left it out."""
        if self.issues_ledger_keys:
            revoked_keys = self.register.directory.revoked_keys
            write_coordinators_file(self.folder / COORDINATORS_FILE, self.register.authority, revoked_keys)

    def _write_out(self, changes: list[Writes], signed: bytes) -> None:
        """In the order that nodes need things: the auditor's key, the directory, and then their own keys."""
        address = self.register.directory.address  # `recover` may have dropped a node
        touched = {peer for change in changes for peer in change.touched if address(peer) is not None}
        certified = defaultdict(list)
        for change in changes:
            for each in change.certified:
                certified[each.peer].append(each)
        for peer in touched.intersection(self.nodes("auditor")):
            write_auditor_key(self.node_folder(peer), self.register.auditor_key)
        replace_file(self.folder / DIRECTORY_FILE, signed)
        self.write_for_members()
        revoked = self.register.revoked_before_expiry(time.time())
        access = BrokerAccess(self.register.authority, revoked)
        peers = sorted(touched.union(*map(self.nodes, _WHOLE_DIRECTORY_ROLES)))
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
        if self.has_brokers and any(change.first_tokens for change in changes):
            self._write_first_tokens(access)

    def _write_directory(self, peer: Peer, signed: bytes, written: dict[bytes, Path], durable: bool) -> None:
        """New hosts in bulk share their directory's file by hard links, as it is most of a folder."""
        folder, directory = self.node_folder(peer), self.register.directory
        path, in_bulk = folder / DIRECTORY_FILE, not (durable or folder.exists())
        folder.mkdir(parents=True, exist_ok=True)
        if peer.role == "host":
            self._write_agents(peer, durable)
            if directory.signed_cells:
                signed = directory.signed_cells[directory.fleet.cell_of(peer.number)]
        if in_bulk and written.setdefault(signed, path) != path:
            path.hardlink_to(written[signed])
        else:
            replace_file(path, signed, durable=durable)

    def _write_keys(self, certified: Certified, access: BrokerAccess, durable: bool) -> None:
        peer, folder = certified.peer, self.node_folder(certified.peer)
        certificate = x509.load_der_x509_certificate(certified.certificate)
        key = Ed25519PrivateKey.from_private_bytes(certified.key) if certified.key else None
        write_keys(folder, self.register.authority, certificate, key, durable=durable)
        if peer.role == "coordinator" and self.issues_ledger_keys:
            write_ledger_key(
                folder, self.register.authority, peer, public_key(certificate).public_bytes_raw()
            )
        if not (folder / CONFIG_FILE).exists():
            write_config(folder / CONFIG_FILE, self._config(peer), durable=durable)
        if self.has_brokers and peer.role != "auditor":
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
                write(self.folder / _NODES_FOLDER, access, servers, self.brokers_of(pair)[0])

    def _write_first_tokens(self, access: BrokerAccess) -> None:
        """For nodes that had direct links. A token expires with its node's newest certificate."""
        for name, issued in self.register.newest_certificates().items():
            peer = parse_peer(name)
            if peer.role != "auditor" and issued.serial not in self.register.directory.revoked:
                self.node_folder(peer).mkdir(exist_ok=True)
                access.write_token(
                    self.node_folder(peer), peer, issued.serial, issued.expires_at, self._size_of(peer)
                )

    def _size_of(self, peer: Peer) -> int:
        return self.register.directory.fleet.size_of(peer.number) if peer.role == "host" else 0

    def _config(self, peer: Peer) -> NodeConfig:
        timetable = self.settings.timetable
        match peer.role:
            case "host":
                return HostConfig(number=peer.number, timetable=timetable, bids=Path("bids"))
            case "coordinator":
                ledger = self.settings.etcd or _SQLITE_LEDGER
                if self.issues_ledger_keys:
                    own = Path(LEDGER_KEY_FILE)
                    ledger = msgspec.structs.replace(ledger, cert_file=own, key_file=own)
                return CoordinatorConfig(
                    number=peer.number, timetable=timetable, ledger=ledger, grid=self.settings.grid
                )
            case "auditor":
                log = self.settings.auditor_etcd or _SQLITE_LOG
                return AuditorConfig(number=peer.number, timetable=timetable, log=log)
            case "concentrator":
                return ConcentratorConfig(number=peer.number)

    def _write_agents(self, host: Peer, durable: bool) -> None:
        agents = self.register.agents_of(host)
        roles = zip(agents.tolist(), self.register.directory.fleet.generator[agents].tolist(), strict=True)
        lines = "".join(f"{agent},{'generator' if generator else 'home'}\n" for agent, generator in roles)
        replace_file(self.node_folder(host) / _AGENTS_FILE, f"agent,role\n{lines}".encode(), durable=durable)


def _check_replacement(pairs: tuple[tuple[str, ...], ...], pair: int, addresses: list[str]) -> None:
    if not 0 <= pair < len(pairs):
        raise BadInput(f"there is no pair {pair}; `hushgrid enroll DIR list` shows those that there are")
    if not set(addresses) & set(pairs[pair]):
        raise BadInput("keep one of the pair's addresses, through which its hosts hear of the change")
    if len(addresses) != len(pairs[pair]) and pair < len(pairs) - 1:
        raise BadInput("only the last pair can gain or lose a server, since servers are numbered in order")


@contextlib.contextmanager
def creating(folder: Path, register: Register, settings: Settings) -> Iterator[Deployment]:
    deployment, authority = Deployment(folder, register, settings), folder / _AUTHORITY_FOLDER
    _require_no_deployment(folder)
    yield deployment
    with _writing(folder), locked(authority):
        _require_no_deployment(folder)  # another `init` may have run meanwhile
        write_table(authority / _SETTINGS_FILE, settings)
        deployment.save()


@contextlib.contextmanager
def opened(folder: Path) -> Iterator[Deployment]:
    """For one process at a time."""
    authority = folder / _AUTHORITY_FOLDER
    if not (authority / REGISTER_FILE).exists():
        if _part_of_deployment(folder):
            raise BadInput(
                f"{authority / REGISTER_FILE} is missing; put it back, or restore {authority} from a backup "
                f"and run: hushgrid enroll {folder} recover"
            )
        raise BadInput(f"{folder}: it holds no enrolment authority; create one with `hushgrid init`")
    with _writing(folder), locked(authority):
        register = Register.load(authority)
        if register.directory.format < FORMAT:
            _upgrade(register, folder / _NODES_FOLDER)
        yield Deployment(folder, register, load_table(authority / _SETTINGS_FILE, Settings))


@contextlib.contextmanager
def serving(folder: Path, otherwise: str) -> Iterator[None]:
    """The lock that the enrolment service holds while it runs."""
    with contextlib.ExitStack() as stack:
        try:
            stack.enter_context(locked(folder / _AUTHORITY_FOLDER / _SERVICE_FOLDER))
        except BadInput as error:
            raise BadInput(otherwise) from error
        yield


def has_served(folder: Path) -> bool:
    return (folder / _AUTHORITY_FOLDER / _SERVICE_FOLDER).exists()


def _require_no_deployment(folder: Path) -> None:
    if part := _part_of_deployment(folder):
        raise BadInput(
            f"{folder}: it holds a deployment already, or part of one ({part}); "
            "add to it with `hushgrid enroll`, or choose another folder"
        )


def _part_of_deployment(folder: Path) -> Path | None:
    authority = folder / _AUTHORITY_FOLDER
    files = authority / REGISTER_FILE, authority / AUTHORITY_KEY_FILE, folder / DIRECTORY_FILE
    return next(filter(os.path.lexists, (*files, folder / _NODES_FOLDER)), None)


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
            f"{error.filename or folder}: {error.strerror}. Fix that, and run `hushgrid enroll DIR list`, "
            "which finishes the change if it was made"
        ) from error
