"""`python -m tests.findings.flooder CONFIG KIND ROLE...`: a home with valid keys floods every node of a role.

It dials again whenever it is refused, and never reads beyond the welcome.
"""

import contextlib
import json
import socket
import sys
import threading
import time
from pathlib import Path

from hushgrid.fleet.broker_access import BROKER_AUTHORITY_FILE, MAX_PAYLOAD_BYTES, TOKEN_FILE, subject
from hushgrid.fleet.names import Peer, peer_name
from hushgrid.protocol import messages as m
from hushgrid.services.host.config import HostConfig
from hushgrid.system.addresses import parse_address
from hushgrid.transport import framing
from hushgrid.transport.config import load_config
from hushgrid.transport.membership import FileMembership
from hushgrid.transport.nats import trusting


def framed(frame: bytes) -> bytes:
    return b"".join(framing.pieces(frame))


def ammunition(kind: str) -> bytes:
    if kind == "tiny":
        return framed(m.encode(m.Heartbeat(0, 0))) * 10_000
    if kind == "huge":
        return framed(m.encode(m.Shares(0, "secret", 0, memoryview(b""), memoryview(bytes(60 << 20)))))
    if kind == "rubbish":
        return framed(b"\xc1 not a message") * 10_000
    if kind == "costly":  # a signature has to be checked before each can be refused
        return framed(m.encode(m.NewDirectory(bytes(range(32)) + bytes(68)))) * 10_000
    assert kind == "reconnect"
    return b""


def flood(membership: FileMembership, victim: Peer, data: bytes) -> None:
    address = parse_address(membership.directory.address(victim))
    while True:
        try:
            connection = socket.create_connection(address)
        except OSError:
            time.sleep(0.1)
            continue
        with contextlib.suppress(OSError), membership.identity.dialling.wrap_socket(connection) as link:
            welcomed = link.recv(framing.HEADER_BYTES)
            while welcomed and data:
                link.sendall(data)


def flood_the_broker(config: HostConfig, victims: set[Peer], kind: str) -> None:
    """With no session, since messages that are made once can be sent much faster than any node reads."""
    payload = b"P" + bytes(MAX_PAYLOAD_BYTES - 1 if kind == "huge" else 40)
    subjects = [subject(peer_name(config.peer), peer_name(victim)).encode() for victim in victims]
    data = b"".join(b"PUB %b %d\r\n%b\r\n" % (each, len(payload), payload) for each in subjects)
    data *= 1 + (1 << 20) // len(data)
    context = trusting((config.keys / BROKER_AUTHORITY_FILE).read_text())
    options = json.dumps({"jwt": (config.keys / TOKEN_FILE).read_text(), "verbose": False})
    host, port = parse_address(config.broker[0])
    while True:
        with contextlib.suppress(OSError), socket.create_connection((host, port)) as plain:
            plain.recv(1 << 16)
            with context.wrap_socket(plain, server_hostname=host) as secure:
                secure.sendall(f"CONNECT {options}\r\n".encode())
                while True:
                    secure.sendall(data)


def main(path: str, kind: str, *roles: str) -> None:
    config = load_config(Path(path), HostConfig)
    config.data_dir.mkdir(parents=True, exist_ok=True)
    membership, data = FileMembership(config), ammunition(kind)
    counts = {"host": membership.fleet.hosts, "coordinator": len(membership.directory.coordinators)}
    victims = {Peer(role, number) for role in roles for number in range(counts[role])} - {config.peer}
    if config.broker:
        flood_the_broker(config, victims, kind)
    for victim in victims:
        threading.Thread(target=flood, args=(membership, victim, data)).start()


if __name__ == "__main__":
    main(*sys.argv[1:])
