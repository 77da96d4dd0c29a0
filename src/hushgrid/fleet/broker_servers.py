"""The folders of NATS servers: for each, a config, a key and a certificate, and the key of its guard.

The servers of a *pair* form a cluster, and know of no others. They are numbered through all the pairs.

Servers have an authority of their own, because one takes any holder of its authority's certificates for a
fellow server, and no node may pass for one.
"""

import json
import zlib
from collections.abc import Sequence
from pathlib import Path
from typing import Any, NamedTuple, Self

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from hushgrid.fleet.authority import certificate_pem, key_pem
from hushgrid.fleet.broker_access import BROKER_AUTHORITY_FILE, MAX_PAYLOAD_BYTES, BrokerAccess
from hushgrid.system import tcp
from hushgrid.system.addresses import parse_address
from hushgrid.system.files import replace_file, write_key

SERVER_CONFIG_FILE = "nats.conf"
GUARD_KEY_FILE = "guard.key"

_KEY_FILE = "broker.key"
_CERTIFICATE_FILE = "broker.crt"
_HANDSHAKE_S = 15  # a whole fleet may be dialling
# A server takes whichever the caller prefers, and P-384 costs it several times as much as any of these.
_KEY_EXCHANGES = ["X25519MLKEM768", "X25519", "CurveP256"]


class Server(NamedTuple):
    address: str
    """Where nodes reach it."""
    cluster_address: str
    """Where the other servers do."""

    @classmethod
    def at(cls, address: str) -> Self:
        """The other servers use the next port. Raises `ValueError`."""
        _, port = parse_address(address)
        cluster_address = f"{address.rpartition(':')[0]}:{port + 1}"
        parse_address(cluster_address)
        return cls(address, cluster_address)


def server_name(number: int) -> str:
    return f"broker-{number}"


def write_servers(parent: Path, access: BrokerAccess, servers: Sequence[Server], first: int = 0) -> None:
    """One pair. Paths in a config are relative to its folder, so a server must be started there."""
    for number, own in enumerate(servers, first):
        folder = parent / server_name(number)
        folder.mkdir(parents=True, exist_ok=True)
        key = Ed25519PrivateKey.generate()
        host, _ = parse_address(own.address)
        certificate = access.authority.issue_to_service(server_name(number), key.public_key(), host)
        write_key(folder / _KEY_FILE, key_pem(key))
        replace_file(folder / _CERTIFICATE_FILE, certificate_pem(certificate))
        replace_file(folder / BROKER_AUTHORITY_FILE, certificate_pem(access.authority.certificate))
        config = _config(servers, own, number) | access.server_settings(own.address, first)
        replace_file(folder / SERVER_CONFIG_FILE, json.dumps(config, indent=2).encode())
        write_key(folder / GUARD_KEY_FILE, access.guard_key(own.address).private_bytes_raw())


def _config(servers: Sequence[Server], own: Server, number: int) -> dict[str, Any]:
    """A server's name depends on its address, since its number may pass to a new partner while it runs.

    A lone one listens for a partner too, so that it can gain one without a restart.
    """
    tls = {"cert_file": _CERTIFICATE_FILE, "key_file": _KEY_FILE, "timeout": _HANDSHAKE_S}
    config = {
        "server_name": f"{server_name(number)}-{zlib.crc32(own.address.encode()):08x}",
        "listen": _listen(own.address),
        "tls": {**tls, "curve_preferences": _KEY_EXCHANGES},
        "authorization": {"timeout": _HANDSHAKE_S},
        "max_payload": MAX_PAYLOAD_BYTES,
        "no_header_support": True,  # or a client could have the server answer its every message
        # With the defaults for these three, a burst loses messages. The first two also bound what a server
        # keeps for a client that does not read.
        "max_pending": 256 << 20,
        "write_deadline": "20s",
        "no_sublist_cache": True,
        "max_closed_clients": 1,  # it keeps all their subscriptions, up to 8 MB of each. 0 would mean 10,000
    }
    cluster = {
        "name": "hushgrid",
        "listen": _listen(own.cluster_address),
        "tls": {**tls, "ca_file": BROKER_AUTHORITY_FILE},
        "no_advertise": True,
        "routes": [f"nats://{other.cluster_address}" for other in servers if other != own],
    }
    return config | {"cluster": cluster}


def _listen(advertised: str) -> str:
    host, port = tcp.default_listen(advertised)
    return advertised if host else f"0.0.0.0:{port}"
