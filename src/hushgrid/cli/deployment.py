"""The folder that `hushgrid init` makes and `hushgrid enroll` adds to.

    DIR/authority/          the authority's private key, its register and the shared settings; never on a node
    DIR/directory.signed    the newest directory
    DIR/nodes/host-0/       all that one node needs, ready to be copied to it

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
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

from hushgrid.fleet.directory import NO_INTERVAL
from hushgrid.fleet.identity import CERTIFICATE_FILE, read_issued
from hushgrid.fleet.key_files import write_keys
from hushgrid.fleet.names import Peer, peer_name
from hushgrid.fleet.register import REGISTER_FILE, Register
from hushgrid.ledger.location import LedgerConfig
from hushgrid.market.timetable import Timetable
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
_SQLITE = LedgerConfig(path=Path("data", "ledger.db"))


class Settings(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """What every node's config must agree on, and the rating that a new home gets."""

    timetable: Timetable = Timetable()
    etcd: LedgerConfig | None = None
    home_rating_kw: float = HOME_RATING_KW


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
        self._new_keys: dict[Peer, tuple[x509.Certificate, Ed25519PrivateKey | None]] = {}
        self._touched: set[Peer] = set()

    def node_folder(self, peer: Peer) -> Path:
        return self.folder / _NODES_FOLDER / peer_name(peer)

    def add_coordinator(self, address: str) -> Peer:
        if self.settings.etcd is None and self.register.directory.coordinators:
            raise BadInput(
                "a SQLite ledger serves one coordinator; for more, give `hushgrid init` --ledger etcd"
            )
        return self.register.add_node("coordinator", address)

    def certify(self, peer: Peer, key: Ed25519PublicKey | None, days: float) -> None:
        """Without a `key`, a new one is made for the node."""
        private = None
        if key is None:
            private = Ed25519PrivateKey.generate()
            key = private.public_key()
        self._new_keys[peer] = self.register.issue(peer, key, days), private
        self.touch(peer)

    def last_closed_interval(self) -> int:
        """With no period there is no telling, so it is taken that no gate has closed."""
        interval = self.settings.timetable.interval_at(time.time())
        return NO_INTERVAL if interval is None else max(interval, NO_INTERVAL)

    def touch(self, peer: Peer) -> None:
        """Have `save` bring this node's folder up to date. Coordinators' folders always are."""
        self._touched.add(peer)

    def save(self) -> None:
        """The directory goes out before new keys, so that no coordinator signs with a key that it lacks."""
        signed = self.register.save(self.folder / _AUTHORITY_FOLDER)
        replace_file(self.folder / DIRECTORY_FILE, signed)
        coordinators = range(len(self.register.directory.coordinators))
        for peer in self._touched | {Peer("coordinator", number) for number in coordinators}:
            self.node_folder(peer).mkdir(parents=True, exist_ok=True)
            replace_file(self.node_folder(peer) / DIRECTORY_FILE, signed)
            if peer.role == "host":
                self._write_agents(peer)
        for peer, (certificate, key) in self._new_keys.items():
            write_keys(self.node_folder(peer), self.register.authority, certificate, key)
            if not (path := self.node_folder(peer) / CONFIG_FILE).exists():
                write_config(path, self._config(peer))

    def _config(self, peer: Peer) -> NodeConfig:
        timetable, etcd = self.settings.timetable, self.settings.etcd
        if peer.role == "host":
            return HostConfig(number=peer.number, timetable=timetable, bids=Path("bids"))
        return CoordinatorConfig(number=peer.number, timetable=timetable, ledger=etcd or _SQLITE)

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
        if register.directory.format == 1:
            paths = (folder / _NODES_FOLDER).glob(f"*/{CERTIFICATE_FILE}")
            register.upgrade(read_issued(path, register.authority.certificate) for path in paths)
        yield Deployment(folder, register, load_table(authority / _SETTINGS_FILE, Settings))


@contextlib.contextmanager
def _writing(folder: Path) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise BadInput(
            f"{error.filename or folder}: {error.strerror}. Fix that, see with `hushgrid enroll DIR list` "
            "whether the change was made, and if a node's folder lacks its keys, renew it with --new-key"
        ) from error
