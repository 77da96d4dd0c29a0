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
from collections.abc import Collection, Iterator, Mapping
from datetime import date
from pathlib import Path
from typing import Any, NamedTuple, get_args

import msgspec
import numpy as np
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import Encoding

from hushgrid.authority.enquiry import Enquiry, Held
from hushgrid.authority.node_folders import AUTHORITY_FOLDER, NODES_FOLDER, NodeFolders
from hushgrid.authority.notes import Hold
from hushgrid.authority.older_formats import OLD_REGISTER_FILE, read_register
from hushgrid.authority.register import Register
from hushgrid.authority.settings import Settings, read_settings
from hushgrid.authority.storage import AUTHORITY_KEY_FILE, LOCK_WAIT_S, REGISTER_FILE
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
from hushgrid.fleet.directory import NO_INTERVAL, BadDirectory, Directory
from hushgrid.fleet.directory.files import read_directory
from hushgrid.fleet.directory.parts import hash_of
from hushgrid.fleet.identity import KEY_FILE
from hushgrid.fleet.names import Peer, Role, peer_name
from hushgrid.ledger.location import LedgerConfig
from hushgrid.market.units import Index
from hushgrid.protocol.timeouts import CLOCK_SLACK_S
from hushgrid.system.calendar import Calendar
from hushgrid.system.config import write_table
from hushgrid.system.errors import BadInput
from hushgrid.system.files import replace_file
from hushgrid.system.process import locked
from hushgrid.transport.config import DIRECTORY_FILE

_SERVICE_FOLDER = "service"
_SETTINGS_FILE = "settings.toml"


class NewAgents(NamedTuple):
    homes: int
    generators: int
    home_rating_kw: float | None
    """None is the usual one."""
    generator_rating_kw: float


class Deployment:
    """Nothing reaches the disk until `save`."""

    def __init__(self, folder: Path, register: Register, settings: Settings) -> None:
        self.folder = folder
        self.register = register
        self._settings = settings
        self._saved_settings = settings
        self.cut_short, self.not_made = read_unfinished(self.authority_folder, register.store)
        """`save` writes out the changes that were cut short, before this one."""
        self._writes = Writes()
        self._enrolled_before = {role: register.count(role) for role in get_args(Role)}
        self._kept_directories: dict[Path, bytes] = {}

    @property
    def settings(self) -> Settings:
        return self._settings.under(self.register.servers.charter.chain)

    @property
    def calendar(self) -> Calendar:
        return self.register.servers.charter.calendar

    @property
    def settings_file(self) -> Path:
        return self.authority_folder / _SETTINGS_FILE

    def change_settings(self, **changes: Any) -> None:
        self._settings = msgspec.structs.replace(self._settings, **changes)

    def list_chain(self, chain: ChainListing, etcd: LedgerConfig | None) -> None:
        self.register.servers.change_charter(chain=chain)
        self.change_settings(etcd=etcd)
        self.register.list_keys([])  # 0.3.0 gave the keys to etcd no places

    def keep_directory(self, name: str) -> Path:
        """Have `save` keep the directory as it now is. Returns where."""
        path = self.folder / f"{name}.signed"
        self._kept_directories[path] = self.register.directory.bundle().encode()
        return path

    @property
    def has_brokers(self) -> bool:
        """With none, nodes use direct links."""
        return bool(self.register.servers.index.brokers)

    @property
    def authority_folder(self) -> Path:
        return self.folder / AUTHORITY_FOLDER

    @property
    def folders(self) -> NodeFolders:
        return NodeFolders(self.folder, self.register, self.settings)

    @property
    def is_unfinished(self) -> bool:
        """The last `save` was cut short, so the register may hold a change that the other files lack."""
        return (self.authority_folder / UNFINISHED_FILE).exists()

    def nodes(self, role: Role) -> list[Peer]:
        return self.register.servers.nodes(role)

    def enquiry(self, servers: list[Peer]) -> Enquiry:
        addresses = {peer: self.register.servers.addresses(peer.role)[peer.number] for peer in servers}
        authority = self.register.authority.key.public_key()
        return Enquiry(self.authority_folder, authority, addresses, self.register.servers.refuses)

    @property
    def listening(self) -> list[Peer]:
        """Returns the servers that the authority can call. With a broker, only the auditor listens."""
        return self.nodes("auditor") + ([] if self.has_brokers else self.nodes("coordinator"))

    def clock_problem(self, if_unconfirmed: str | None = "no auditor has confirmed it") -> str | None:
        """Why this machine's clock can't be relied on. None if a replica of the auditor agrees with it."""
        apart_s = self.enquiry(self.nodes("auditor")).clocks()
        if not apart_s:
            return if_unconfirmed
        return f"the auditor's differs by {min(apart_s):,.0f} s" if min(apart_s) > CLOCK_SLACK_S else None

    def check_against_nodes(
        self, servers: list[Peer] | None = None, outcome: str = "nothing was signed"
    ) -> list[Peer]:
        """An authority that was restored from a backup must sign nothing. Returns the nodes that answered."""
        answers = self.enquiry(servers or self.listening).ask()
        for peer, held in answers.items():
            if problem := self._problem_with(peer, held):
                raise BadInput(
                    f"{outcome}, because this authority lacks a change that {peer_name(peer)} has: "
                    f"{problem}. Restore a newer backup, or run: hushgrid enroll {self.folder} recover"
                )
        store = self.register.store
        if answers:
            self._note_held(max(held.index.version for held in answers.values()))
            if self.may_be_behind:
                store.note("was_recovered", True)
                if self.have_missed_nothing(answers, store.fact("backed_up_at") or 0):
                    store.note("backed_up_version", None)
        return [*answers]

    def have_missed_nothing(self, answered: Collection[Peer], since: float) -> bool:
        """Returns whether one of these nodes is sure to hold each change that was confirmed since then.

        Any one replica confirms a change, so all must have answered. One that has started since may have
        lost its disk. No file beside the register is evidence, since it may come from a backup too.
        """
        replicas = sorted({*self.nodes("auditor")} - self.register.revoked_servers())
        if not replicas or not set(replicas).issubset(answered):
            return False
        software = self.enquiry(replicas).software()
        return all(each in software and time.time() - software[each].has_run_s <= since for each in replicas)

    @property
    def pending_accounts(self) -> set[str]:
        """Returns the keys of the accounts with a change that no node is known to hold."""
        noted = self.register.store.fact("pending_accounts")
        return msgspec.msgpack.decode(noted, type=set[str]) if noted else set()

    def _note_held(self, version: int) -> bool:
        """Notes that a node holds this version of the register's. Returns whether that is news."""
        store = self.register.store
        if is_news := version > (store.fact("confirmed_version") or 0):
            store.note("confirmed_version", version)
            if version == self.register.version:
                store.note("pending_accounts", None)
        return bool(is_news)

    @property
    def may_be_behind(self) -> bool:
        """Returns whether this register came from a backup, and no nodes have shown that it is whole."""
        return self.register.store.fact("backed_up_version") is not None

    @property
    def why_it_may_be_behind(self) -> str:
        return (
            "this authority came from a backup, and the nodes have not shown that it lacks no change. "
            f"Run: hushgrid enroll {self.folder} recover"
        )

    def _problem_with(self, peer: Peer, held: Held) -> str | None:
        """The register knows each index that it has signed, so the whole directory is seldom needed."""
        register, version = self.register, held.index.version
        own = register.store.hash_of_version(version)
        if own == hash_of(held.signed_index):
            return None
        if version > register.version:
            return f"its directory is at version {version}, and this one at {register.version}"
        whole = self.enquiry([peer]).fetch(register.store.part).get(peer)
        if problem := whole and register.directory.conflict_with(whole):
            return problem
        return f"two different directories have version {version}" if own else None

    def last_written(self) -> Directory | None:
        """Returns the directory beside the authority's folder, which may have outlived a register."""
        with contextlib.suppress(OSError, BadDirectory):
            directory = read_directory(self.folder / DIRECTORY_FILE, self.register.authority.key.public_key())
            return directory if directory.signed_index else None
        return None

    def tell_auditor(self, replicas: list[Peer] | None = None) -> dict[Peer, int]:
        """Offers the directory that was saved last. Returns the version in use at each that has taken it.

        A hold ends once one uses the version that waited, since the board has then copied that by hand.
        """
        enquiry = self.enquiry(replicas or self.nodes("auditor"))
        in_use = enquiry.offer(self.register.signed_index, self.register.store.part)
        if in_use and self._note_held(self.register.version):
            self.register.store.commit(self.authority_folder)
        if 0 < self.held_back <= max(in_use.values(), default=0):
            self.release()
            self.register.store.commit(self.authority_folder)
        return in_use

    def note_service(self) -> None:
        if not self.register.store.fact("was_served"):
            self.register.store.note("was_served", True)
            self.register.store.commit(self.authority_folder)

    @property
    def has_a_service(self) -> bool:
        """Whether the enrolment service may ever have run. If it is stopped, it may start at any moment."""
        store = self.register.store
        may_have_forgotten = self.has_brokers and (store.fact("was_recovered") or self.may_be_behind)
        return bool(
            store.fact("was_served") or store.fact("handed_over") or may_have_forgotten or self.is_served
        )

    @property
    def is_served(self) -> bool:
        """Whether the enrolment service is running."""
        if not (lock := self.authority_folder / _SERVICE_FOLDER).exists():
            return False
        with contextlib.suppress(BadInput), locked(lock, wait_s=0):
            return False
        return True

    @property
    def held_back(self) -> int:
        """Returns the version that the service must not hand out before the nodes are ready, or zero."""
        return int(self.register.store.fact("held_back") or 0)

    def hold_back(self) -> None:
        """Call it before `save`, for a change that the nodes can take only after other steps."""
        register = self.register
        if register.changed and self.has_a_service:
            register.servers.change_notes(last_hold=Hold(register.version + 1, register.revoked_auditor_keys))
            register.store.note("held_back", register.version + 1)

    def release(self) -> None:
        self.register.store.note("held_back", None)

    def place_brokers(self, addresses: list[str], pair: int | None = None) -> int:
        """A new pair, unless one is named. Each of its servers gets a new folder. Returns its number."""
        pairs = self.register.servers.index.brokers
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
        is_unused = pair == len(pairs) or pair in self.register.servers.notes.waiting_pairs
        self.register.place_pair(pair, addresses, is_waiting=is_unused and self.has_a_service)
        self.touch(*self.nodes("concentrator"))
        self._writes.placed_pairs.append(pair)
        self._writes.first_tokens |= not pairs
        return pair

    def add_host(self, address: str | None, agents: NewAgents) -> tuple[Peer, range]:
        if address is None and not self.has_brokers:
            raise BadInput("with no broker, a host needs --address, where its neighbours reach it")
        host = Peer("host", self.register.hosts.count)
        numbers = self._add_agents(host, agents)
        if address is not None:
            self.register.move(host, address)
        return host, numbers

    def add_hosts(self, count: int, homes: int, rating_kw: float) -> list[Peer]:
        if not self.has_brokers:
            raise BadInput("with no broker, each host needs an address, so enrol them one by one")
        if min(count, homes) < 1:
            raise BadInput("give at least one host, of at least one home")
        return [Peer("host", number) for number in self.register.hosts.add(np.full(count, rating_kw), homes)]

    def add_agents(self, host: Peer, agents: NewAgents) -> range:
        """Returns the homes' numbers, and then the generators'."""
        self.register.require_host(host)
        return self._add_agents(host, agents)

    def _add_agents(self, host: Peer, agents: NewAgents) -> range:
        self.touch(host)
        home_kw = self.settings.rating_of_a_home(agents.home_rating_kw) if agents.homes > 0 else 0.0
        ratings_kw = home_kw, agents.generator_rating_kw
        return self.register.hosts.add_agents(host.number, agents.homes, agents.generators, ratings_kw)

    def retire(self, agents: Index) -> int:
        """Returns how many of them were still in the market."""
        hosts = self.register.hosts.retire(agents)
        self.touch(*(Peer("host", host) for host in set(hosts)))
        return len(hosts)

    def move(self, peer: Peer, address: str) -> None:
        self.register.move(peer, address)
        self.touch(peer)

    def add_concentrator(self, address: str) -> Peer:
        if not self.has_brokers:
            raise BadInput("a concentrator reaches hosts only through brokers, so add those first")
        return self.register.add_server("concentrator", address)

    def add_coordinator(self, address: str) -> Peer:
        if self.settings.etcd is None and self.nodes("coordinator"):
            raise BadInput(
                "a SQLite ledger serves one coordinator; for more, give `hushgrid init` --ledger etcd"
            )
        self.touch(*self.nodes("concentrator"))
        return self.register.add_server("coordinator", address)

    def place_auditor_log(self, etcd: LedgerConfig) -> None:
        if self.settings.etcd and set(etcd.endpoints) & set(self.settings.etcd.endpoints):
            raise BadInput("the auditor needs an etcd of its own, since the operator holds the ledger's")
        self.change_settings(auditor_etcd=etcd)
        if chain := self.register.servers.charter.chain:
            self.register.servers.change_charter(chain=chain._replace(log=etcd.place))

    def add_auditor(self, address: str) -> Peer:
        if self.settings.auditor_etcd is None and self.nodes("auditor"):
            raise BadInput(
                "a SQLite log serves one replica; for more, give `init` --auditor-etcd. "
                "Later, move it to etcd: see the runbook, under 'From one auditor to replicas'"
            )
        return self.register.add_server("auditor", address)

    def certify(self, nodes: Mapping[Peer, PublicKeys | None], days: float) -> None:
        """A new key is made for each node that is given none."""
        made = {peer: Ed25519PrivateKey.generate() for peer, keys in nodes.items() if keys is None}
        folders = self.folders
        for peer in made:
            path = folders.of_node(peer) / KEY_FILE
            if peer.number >= self._enrolled_before[peer.role] and os.path.lexists(path):
                raise BadInput(
                    f"nothing was signed, because {path} is a key that this authority does not know. If it "
                    f"was restored from a backup, run: hushgrid enroll {self.folder} recover. If that node "
                    "is not in use, move its folder aside"
                )
        requests = {peer: keys or PublicKeys.of(made[peer]) for peer, keys in nodes.items()}
        for peer, certificate in zip(requests, self.register.issue_all(requests, days), strict=True):
            key = made[peer].private_bytes_raw() if peer in made else None
            self._writes.certified.append(Certified(peer, certificate.public_bytes(Encoding.DER), key))
            self.touch(peer)

    def last_closed_interval(self, chain: ChainListing | None = None) -> int:
        """With no period there is no telling, so it is taken that no gate has closed."""
        interval = (chain or self.settings).timetable.interval_at(time.time())
        return NO_INTERVAL if interval is None else max(interval, NO_INTERVAL)

    def day_of(self, interval: int) -> date:
        return self.calendar.day_of(self.settings.timetable.gate_at(interval) or 0.0)

    def touch(self, *peers: Peer) -> None:
        """Have `save` update these nodes' folders. All but hosts always get a directory."""
        self._writes.touched.update(peers)

    def save(self, action: str = "", report: str = "") -> None:
        """If it is cut short, the command that finishes it gives the `report` of this `action`."""
        authority = self.authority_folder
        if changed := self.register.accounts.changed_keys:
            self.register.store.note(
                "pending_accounts", msgspec.msgpack.encode(self.pending_accounts | changed)
            )
        self.register.sign()  # which may refuse the change
        for path, kept in self._kept_directories.items():
            replace_file(path, kept)
        if self.settings != self._saved_settings:
            write_table(authority / _SETTINGS_FILE, self.settings)
        changes = [*self.cut_short, msgspec.structs.replace(self._writes, action=action, report=report)]
        write_unfinished(authority, changes, self.register.store)
        self.register.save(authority)
        if (old := authority / OLD_REGISTER_FILE).exists():  # so that no earlier release signs from it
            old.replace(old.with_name(f"old-{old.name}"))
        # Beside the service, each folder would get a day's rolls, which its server has long had.
        self.folders.write(
            changes, [] if self.is_served else self.nodes("auditor") + self.nodes("coordinator")
        )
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
    deployment, authority = Deployment(folder, register, settings), folder / AUTHORITY_FOLDER
    _require_no_deployment(folder)
    yield deployment
    register.sign()
    with _writing(folder), locked(authority):
        _require_no_deployment(folder)  # another `init` may have run meanwhile
        write_table(authority / _SETTINGS_FILE, settings)
        deployment.save()


@contextlib.contextmanager
def opened(folder: Path, *, to_migrate: bool = False) -> Iterator[Deployment]:
    """Waits until no other process has it. With `to_migrate`, it reads an earlier release's register too."""
    authority = folder / AUTHORITY_FOLDER
    _require_register(folder, to_migrate)
    with _writing(folder), locked(authority, LOCK_WAIT_S):
        is_migrated = (authority / REGISTER_FILE).exists()
        register = (
            Register.load(authority) if is_migrated else read_register(authority, folder / NODES_FOLDER)
        )
        with contextlib.closing(register.store):
            yield Deployment(folder, register, read_settings(authority / _SETTINGS_FILE))


def authority_folder(folder: Path) -> Path:
    return folder / AUTHORITY_FOLDER


def _require_register(folder: Path, may_be_old: bool) -> None:
    authority = folder / AUTHORITY_FOLDER
    is_old = (authority / OLD_REGISTER_FILE).exists()
    if (authority / REGISTER_FILE).exists() or (is_old and may_be_old):
        return
    if is_old:
        raise BadInput(f"{folder} is from an earlier release. First run: hushgrid enroll {folder} migrate")
    if _part_of_deployment(folder):
        raise BadInput(
            f"{authority / REGISTER_FILE} is missing; put it back, or restore {authority} from a backup "
            f"and run: hushgrid enroll {folder} recover"
        )
    raise BadInput(f"{folder}: it holds no enrolment authority; create one with `hushgrid init`")


@contextlib.contextmanager
def serving(folder: Path) -> Iterator[None]:
    """The lock that the enrolment service holds while it runs."""
    with contextlib.ExitStack() as stack:
        try:
            stack.enter_context(locked(folder / AUTHORITY_FOLDER / _SERVICE_FOLDER))
        except BadInput as error:
            raise BadInput("the enrolment service is running already") from error
        yield


def _require_no_deployment(folder: Path) -> None:
    if part := _part_of_deployment(folder):
        raise BadInput(
            f"{folder}: it holds a deployment already, or part of one ({part}); "
            "add to it with `hushgrid enroll`, or choose another folder"
        )


def _part_of_deployment(folder: Path) -> Path | None:
    authority = folder / AUTHORITY_FOLDER
    files = (
        authority / REGISTER_FILE,
        authority / OLD_REGISTER_FILE,
        authority / AUTHORITY_KEY_FILE,
        folder / DIRECTORY_FILE,
    )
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
