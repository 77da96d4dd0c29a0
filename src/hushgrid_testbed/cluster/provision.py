"""Keys, a directory and configs for a whole fleet at once, for runs and benchmarks.

    FOLDER/directory.signed          shared by every node, and watched by them
    FOLDER/cell-2.signed             likewise, by the hosts of one of several cells
    FOLDER/host-3/node.toml          with node.key, node.crt and authority.crt beside it
    FOLDER/auditor-0/node.toml       likewise, and with auditor.key
    FOLDER/broker-0/nats.conf        if there are brokers

The authority's key is never written. Nothing is synced: a deployment that must last uses `hushgrid init`.
"""

import dataclasses
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import msgspec
import numpy as np
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from hushgrid.fleet.authority import Authority
from hushgrid.fleet.broker_access import BrokerAccess
from hushgrid.fleet.broker_servers import Server, server_name, write_servers
from hushgrid.fleet.directory import (
    CELL_HOSTS,
    AuditorListing,
    Directory,
    RecordKey,
)
from hushgrid.fleet.directory.files import write_directory
from hushgrid.fleet.directory.flat import FlatDirectory
from hushgrid.fleet.directory.splitting import publish
from hushgrid.fleet.exchange import ExchangeKey
from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.key_files import write_auditor_key, write_keys
from hushgrid.fleet.names import Peer, Role, peer_name
from hushgrid.system.files import replace_file
from hushgrid.system.forks import map_in_forks
from hushgrid.transport.config import CONFIG_FILE, DIRECTORY_FILE, NodeConfig, write_config
from hushgrid_testbed.cluster.cells import divide


@dataclass
class Provisioned:
    folder: Path
    authority: Authority
    directory: FlatDirectory
    published: Directory
    """The same directory, as servers hold it."""

    def config_path(self, peer: Peer) -> Path:
        return self.folder / peer_name(peer) / CONFIG_FILE

    def seal_key(self, host: int) -> bytes:
        """As the auditor works it out."""
        key = ExchangeKey(self.authority.auditor_key(0)).seal_key(self.directory.exchange_key(host), host)
        assert key is not None
        return key

    def publish(self, directory: FlatDirectory) -> None:
        """Put a directory in place. Running nodes adopt it if its fleet's version is higher."""
        self.published = published = publish(directory, self.authority.key, self.published)
        for cell in range(len(published.cell_pairs)):
            replace_file(self.folder / cell_file(cell), published.for_hosts(cell), durable=False)
        write_directory(
            self.folder / DIRECTORY_FILE, published.signed_index, published.parts.get, durable=False
        )
        fleet = dataclasses.replace(directory.fleet, cell_versions=published.fleet.cell_versions)
        self.directory = dataclasses.replace(directory, fleet=fleet)

    def publish_fleet(self, fleet: Fleet) -> None:
        self.publish(dataclasses.replace(self.directory, fleet=fleet))


def provision(
    folder: Path,
    fleet: Fleet,
    nodes: Sequence[tuple[str, NodeConfig]],
    brokers: Sequence[Server] = (),
    pair_size: int | None = None,
    cell_hosts: int = CELL_HOSTS,
    sites: int = 1,
) -> Provisioned:
    """`nodes` holds the advertised address and the config of every node. A large fleet is divided into cells.

    Each config's `keys` and `directory` are filled in. A relative path in it is relative to its own folder.
    With `brokers`, all but the auditors use them. They are all one cluster, or so many to each.
    If `nodes` has no hosts, they are listed all the same, and their folders are left to `write_nodes`.
    """
    authority = Authority.create()
    auditor_key = authority.auditor_key(0)
    access = BrokerAccess(authority)
    pair_size = pair_size or len(brokers) or 1
    pairs = {first: brokers[first : first + pair_size] for first in range(0, len(brokers), pair_size)}
    for first, pair in pairs.items():
        write_servers(folder, access, pair, first)
    nodes = sorted(nodes, key=lambda node: node[1].peer)
    addresses: defaultdict[Role, list[str]] = defaultdict(list)
    for address, config in nodes:
        if config.number != len(addresses[config.role]):
            raise ValueError(f"{config.role}s must be numbered from 0 with no gaps")
        addresses[config.role].append(address)
    servers = [peer_name(config.peer) for _, config in nodes if config.role != "host"]
    servers += map(server_name, range(len(brokers)))
    directory = FlatDirectory(
        fleet=fleet,
        hosts=tuple(addresses["host"]) or ("",) * fleet.hosts,
        coordinators=tuple(addresses["coordinator"]),
        record_keys=((),) * len(addresses["coordinator"]),
        auditor=AuditorListing(tuple(addresses["auditor"])).with_key(auditor_key),
        concentrators=tuple(addresses["concentrator"]),
        brokers=tuple(tuple(server.address for server in pair) for pair in pairs.values()),
        cell_hosts=cell_hosts,
        sites=tuple((name, f"site-{site_of(name, sites)}") for name in sorted(servers)),
    )
    directory = divide(directory, np.random.default_rng())
    configs = [config for _, config in nodes]
    keys = write_nodes(folder, authority, directory, configs)
    by_role = {
        role: [key for key, config in zip(keys, configs, strict=True) if config.role == role]
        for role in addresses
    }
    exchange_keys = by_role["host"] or map_in_forks(
        lambda host: ExchangeKey(host_key(authority, host)).public, range(fleet.hosts)
    )
    directory = dataclasses.replace(
        directory,
        record_keys=tuple((RecordKey(key),) for key in by_role["coordinator"]),
        exchange_keys=b"".join(exchange_keys),
    )
    provisioned = Provisioned(folder, authority, directory, publish(directory, authority.key))
    provisioned.publish(directory)
    return provisioned


def site_of(server: str, sites: int) -> int:
    """A run deals the servers of each kind to its sites in turn."""
    return int(server.rpartition("-")[2]) % sites


def write_nodes(
    folder: Path, authority: Authority, directory: FlatDirectory | Directory, configs: Sequence[NodeConfig]
) -> list[bytes]:
    return map_in_forks(partial(_write_node, folder, authority, BrokerAccess(authority), directory), configs)


def host_key(authority: Authority, host: int) -> Ed25519PrivateKey:
    """Derived, so that a machine can make its own hosts' folders from the authority's key alone."""
    return authority.derived_key(b"testbed host %d" % host)


def cell_file(cell: int) -> str:
    return f"cell-{cell}.signed"


def _write_node(
    folder: Path,
    authority: Authority,
    access: BrokerAccess,
    directory: FlatDirectory | Directory,
    config: NodeConfig,
) -> bytes:
    """Returns the public key that the directory lists."""
    key = host_key(authority, config.number) if config.role == "host" else Ed25519PrivateKey.generate()
    home = folder / peer_name(config.peer)
    certificate = authority.issue(config.peer, key.public_key())
    write_keys(home, authority, certificate, key, durable=False)
    in_a_cell = config.role == "host" and len(directory.fleet.cells) > 1
    file = cell_file(directory.fleet.cell_of(config.number)) if in_a_cell else DIRECTORY_FILE
    write_config(
        home / CONFIG_FILE,
        msgspec.structs.replace(config, keys=Path(), directory=Path("..", file)),
        durable=False,
    )
    if config.role == "auditor":
        write_auditor_key(home, authority.auditor_key(0), durable=False)
    elif directory.brokers:
        expires_at = certificate.not_valid_after_utc.timestamp()
        agents = directory.fleet.size_of(config.number)
        access.write_token(home, config.peer, certificate.serial_number, expires_at, agents, durable=False)
    return ExchangeKey(key).public if config.role == "host" else key.public_key().public_bytes_raw()
