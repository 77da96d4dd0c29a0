"""The folder that `hushgrid init` makes and `hushgrid enroll` adds to.

DIR/authority/          the authority's private key, its register and the shared settings; never on a node
DIR/directory.signed    the newest directory, whole
DIR/chain-0.signed      once a new chain has begun: the last directory of the old one
DIR/coordinators.crt    for the members of the ledger's etcd: which coordinators to let in
DIR/nodes/host-0/       all that one node needs, ready to be copied to it, with its cell's directory
DIR/nodes/auditor-0/    likewise, with the auditor's key; never on a machine of the operator's
DIR/nodes/broker-0/     all that one NATS server needs
"""

import contextlib
import os
import time
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import Encoding

from hushgrid.authority.enquiry import Enquiry
from hushgrid.authority.node_folders import NODES_FOLDER, NodeFolders
from hushgrid.authority.older_formats import upgrade
from hushgrid.authority.register import Register
from hushgrid.authority.settings import Settings
from hushgrid.authority.storage import AUTHORITY_KEY_FILE, REGISTER_FILE
from hushgrid.authority.unfinished import (
    UNFINISHED_FILE,
    Certified,
    Writes,
    read_unfinished,
    write_unfinished,
)
from hushgrid.fleet.authority import PublicKeys
from hushgrid.fleet.broker_servers import Server
from hushgrid.fleet.chain_listing import ChainListing
from hushgrid.fleet.directory import NO_INTERVAL, Directory
from hushgrid.fleet.directory.flat import FORMAT
from hushgrid.fleet.identity import KEY_FILE
from hushgrid.fleet.names import Peer, Role, peer_name
from hushgrid.ledger.location import LedgerConfig
from hushgrid.market.units import Index
from hushgrid.protocol.timeouts import CLOCK_SLACK_S
from hushgrid.system.config import load_table, write_table
from hushgrid.system.errors import BadInput
from hushgrid.system.files import replace_file
from hushgrid.system.process import locked
from hushgrid.transport.config import DIRECTORY_FILE

_AUTHORITY_FOLDER = "authority"
_SERVICE_FOLDER = "service"
_SETTINGS_FILE = "settings.toml"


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
        self._kept_directories[path] = self.register.published.bundle().encode()
        return path

    @property
    def has_brokers(self) -> bool:
        """With none, nodes use direct links."""
        return bool(self.register.directory.brokers)

    @property
    def authority_folder(self) -> Path:
        return self.folder / _AUTHORITY_FOLDER

    @property
    def folders(self) -> NodeFolders:
        return NodeFolders(self.folder, self.register, self.settings)

    @property
    def is_unfinished(self) -> bool:
        """The last `save` was cut short, so the register may hold a change that the other files lack."""
        return (self.authority_folder / UNFINISHED_FILE).exists()

    def nodes(self, role: Role) -> list[Peer]:
        return self.register.nodes(role)

    def enquiry(self, servers: list[Peer]) -> Enquiry:
        addresses = {peer: self.register.directory.addresses(peer.role)[peer.number] for peer in servers}
        return Enquiry(self.authority_folder, self.register.authority.key.public_key(), addresses)

    def ask_nodes(self) -> dict[Peer, Directory]:
        """The directories of those that answer. With a broker, only the auditor listens."""
        listening = self.nodes("auditor") + ([] if self.has_brokers else self.nodes("coordinator"))
        return self.enquiry(listening).fetch(self.register.published.parts.get)

    def clock_problem(self) -> str | None:
        """Why this machine's clock can't be relied on. None if a replica of the auditor agrees with it."""
        apart_s = self.enquiry(self.nodes("auditor")).clocks()
        if not apart_s:
            return "no auditor has confirmed it"
        return f"the auditor's differs by {min(apart_s):,.0f} s" if min(apart_s) > CLOCK_SLACK_S else None

    def check_against_nodes(self) -> bool:
        """An authority that was restored from a backup must sign nothing. Returns whether a node answered."""
        own, answers = self.register.published, self.ask_nodes()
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
        published = self.register.published
        held = self.enquiry(replicas).offer(published.signed_index, published.parts.get)
        return [each for each in replicas if each not in held]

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

    def add_agents(
        self, host: Peer, homes: int, generators: int, rating_kw: float | None, generator_rating_kw: float
    ) -> tuple[range, range]:
        """Returns the homes' numbers, and the generators'. With no `rating_kw`, homes get the usual one."""
        agents = self.register.add_agents(host, homes, generators)
        self.touch(host)
        self.register.rate(agents[:homes], rating_kw or self.settings.home_rating_kw)
        self.register.rate(agents[homes:], generator_rating_kw)
        return agents[:homes], agents[homes:]

    def retire(self, agents: Index) -> int:
        """Returns how many of them were still in the market."""
        fleet = self.register.directory.fleet
        self.register.retire(agents)
        self.touch(*(Peer("host", host) for host in np.unique(fleet.host[agents]).tolist()))
        return int(np.count_nonzero(fleet.active[agents]))

    def move(self, peer: Peer, address: str) -> None:
        self.register.move(peer, address)
        self.touch(peer)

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
        folders = self.folders
        for peer in made:
            path = folders.of_node(peer) / KEY_FILE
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

    def touch(self, *peers: Peer) -> None:
        """Have `save` update these nodes' folders. All but hosts always get a directory."""
        self._writes.touched.update(peers)

    def save(self, action: str = "", report: str = "") -> None:
        """If it is cut short, the command that finishes it gives the `report` of this `action`."""
        authority = self.authority_folder
        for path, kept in self._kept_directories.items():
            replace_file(path, kept)
        if self.settings != self._saved_settings:
            write_table(authority / _SETTINGS_FILE, self.settings)
        changes = [*self.cut_short, msgspec.structs.replace(self._writes, action=action, report=report)]
        write_unfinished(authority, changes)
        self.folders.write(changes, self.register.save(authority))
        (authority / UNFINISHED_FILE).unlink()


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
        if register.directory.format < FORMAT or register.is_of_an_older_release:
            upgrade(register, folder / NODES_FOLDER)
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
    return next(filter(os.path.lexists, (*files, folder / NODES_FOLDER)), None)


@contextlib.contextmanager
def _writing(folder: Path) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise BadInput(
            f"{error.filename or folder}: {error.strerror}. Fix that, and run `hushgrid enroll DIR list`, "
            "which finishes the change if it was made"
        ) from error
