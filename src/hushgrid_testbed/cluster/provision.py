"""Keys, a directory and configs for a whole fleet at once, for runs and benchmarks.

    FOLDER/directory.signed          shared by every node, and watched by them
    FOLDER/host-3/node.toml          with node.key, node.crt and authority.crt beside it
    FOLDER/auditor-0/node.toml       likewise, and with auditor.key
    FOLDER/broker-0/nats.conf        if there are brokers

The authority's key is never written. Nothing is synced: a deployment that must last uses `hushgrid init`.
"""

import dataclasses
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from hushgrid.fleet.authority import Authority
from hushgrid.fleet.broker_access import BrokerAccess
from hushgrid.fleet.broker_servers import Server, write_servers
from hushgrid.fleet.directory import AuditorListing, Directory, RecordKey, sign_directory
from hushgrid.fleet.exchange import ExchangeKey
from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.key_files import write_auditor_key, write_keys
from hushgrid.fleet.names import Peer, peer_name
from hushgrid.system.files import replace_file
from hushgrid.transport.config import CONFIG_FILE, DIRECTORY_FILE, NodeConfig, write_config


@dataclass
class Provisioned:
    folder: Path
    authority: Authority
    directory: Directory

    def config_path(self, peer: Peer) -> Path:
        return self.folder / peer_name(peer) / CONFIG_FILE

    def seal_key(self, host: int) -> bytes:
        """As the auditor works it out."""
        key = ExchangeKey(self.authority.auditor_key(0)).seal_key(self.directory.exchange_key(host), host)
        assert key is not None
        return key

    def publish(self, directory: Directory) -> None:
        """Put a directory in place. Running nodes adopt it if its fleet's version is higher."""
        replace_file(
            self.folder / DIRECTORY_FILE, sign_directory(directory, self.authority.key), durable=False
        )
        self.directory = directory

    def publish_fleet(self, fleet: Fleet) -> None:
        self.publish(dataclasses.replace(self.directory, fleet=fleet))


def provision(
    folder: Path, fleet: Fleet, nodes: Sequence[tuple[str, NodeConfig]], brokers: Sequence[Server] = ()
) -> Provisioned:
    """`nodes` holds the advertised address and the config of every host, coordinator and auditor.

    Each config's `keys` and `directory` are filled in. A relative path in it is relative to its own folder.
    With `brokers`, all but the auditors use them.
    """
    authority = Authority.create()
    auditor_key = authority.auditor_key(0)
    access = BrokerAccess(authority)
    write_servers(folder, access, brokers)
    addresses: dict[str, list[str]] = {"host": [], "coordinator": [], "auditor": []}
    record_keys = []
    exchange_keys = []
    for address, config in sorted(nodes, key=lambda node: node[1].peer):
        if config.number != len(addresses[config.role]):
            raise ValueError(f"{config.role}s must be numbered from 0 with no gaps")
        addresses[config.role].append(address)
        key, home = Ed25519PrivateKey.generate(), folder / peer_name(config.peer)
        certificate = authority.issue(config.peer, key.public_key())
        write_keys(home, authority, certificate, key, durable=False)
        placed = msgspec.structs.replace(config, keys=Path(), directory=Path("..", DIRECTORY_FILE))
        if brokers and config.role != "auditor":
            access.write_token(
                home,
                config.peer,
                certificate.serial_number,
                certificate.not_valid_after_utc.timestamp(),
                durable=False,
            )
            placed = msgspec.structs.replace(placed, broker=tuple(server.address for server in brokers))
        write_config(home / CONFIG_FILE, placed, durable=False)
        match config.role:
            case "host":
                exchange_keys.append(ExchangeKey(key).public)
            case "coordinator":
                record_keys.append((RecordKey(key.public_key().public_bytes_raw()),))
            case "auditor":
                write_auditor_key(home, auditor_key, durable=False)
    directory = Directory(
        fleet=fleet,
        hosts=tuple(addresses["host"]),
        coordinators=tuple(addresses["coordinator"]),
        record_keys=tuple(record_keys),
        auditor=AuditorListing(tuple(addresses["auditor"])).with_key(auditor_key),
        exchange_keys=b"".join(exchange_keys),
    )
    provisioned = Provisioned(folder, authority, directory)
    provisioned.publish(directory)
    return provisioned
