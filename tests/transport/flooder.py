"""`python -m tests.transport.flooder CONFIG KIND ROLE...`: an enrolled home floods every node of a role.

It dials again whenever it is refused, and never reads beyond the welcome. With brokers it floods each of its
pair, and a `crowd` does so on 200 connections. An `idle_crowd` only holds those open.
With `--when-told` it waits for the end of its input.
"""

import contextlib
import json
import socket
import sys
import tempfile
import threading
import time
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from hushgrid.fleet.broker_access import BROKER_AUTHORITY_FILE, MAX_PAYLOAD_BYTES, TOKEN_FILE, subject
from hushgrid.fleet.names import Peer, peer_name
from hushgrid.protocol import messages as m
from hushgrid.services.host.config import HostConfig
from hushgrid.system.addresses import parse_address
from hushgrid.transport import framing
from hushgrid.transport.broker_links import brokers_of
from hushgrid.transport.config import load_config
from hushgrid.transport.membership import FileMembership
from hushgrid.transport.nats import trusting

CROWD = 200


def framed(frame: bytes) -> bytes:
    return b"".join(framing.pieces(frame))


def ammunition(kind: str) -> bytes:
    if kind == "tiny":
        return framed(m.encode(m.Ping())) * 10_000
    if kind == "huge":
        return framed(m.encode(m.Branch(0, [0], bytes(60 << 20))))
    if kind == "rubbish":
        return framed(b"\xc1 not a message") * 10_000
    if kind == "unknown":
        return framed(m.encode(m.Ping()).replace(b"Ping", b"Pong")) * 10_000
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


def flood_the_broker(config: HostConfig, address: str, data: bytes) -> None:
    context = trusting((config.keys / BROKER_AUTHORITY_FILE).read_text())
    options = json.dumps({"jwt": (config.keys / TOKEN_FILE).read_text(), "verbose": False})
    host, port = parse_address(address)
    while True:
        with contextlib.suppress(OSError), socket.create_connection((host, port)) as plain:
            plain.recv(1 << 16)
            with context.wrap_socket(plain, server_hostname=host) as secure:
                secure.sendall(f"CONNECT {options}\r\n".encode())
                while data or secure.recv(1 << 16):
                    secure.sendall(data)
        time.sleep(0.5)


def publications(sender: Peer, victims: set[Peer], kind: str) -> bytes:
    """With no session, since messages that are made once can be sent much faster than any node reads."""
    payload = b"P" + bytes(MAX_PAYLOAD_BYTES - 1 if kind == "huge" else 40)
    subjects = [subject(peer_name(sender), peer_name(victim)).encode() for victim in victims]
    data = b"".join(b"PUB %b %d\r\n%b\r\n" % (each, len(payload), payload) for each in subjects)
    return b"" if kind == "idle_crowd" else data * (1 + (1 << 20) // len(data))


def main(path: str, kind: str, *roles: str) -> None:
    config = load_config(Path(path), HostConfig)
    with tempfile.TemporaryDirectory() as own:  # the home itself may be running
        membership = FileMembership(replace(config, data_dir=Path(own)))
    directory = membership.directory
    numbers = {
        "host": directory.fleet.host_numbers,
        "coordinator": range(len(directory.coordinators)),
        "concentrator": membership.concentrators,
    }
    victims = {Peer(role, number) for role in roles for number in numbers.get(role, ())} - {config.peer}
    if brokers := brokers_of(config, directory, directory.fleet.cell_number):
        data = publications(config.peer, victims, kind)
        addresses = brokers * (CROWD // len(brokers) if "crowd" in kind else 1)
        floods = [partial(flood_the_broker, config, address, data) for address in addresses]
    else:
        floods = [partial(flood, membership, victim, ammunition(kind)) for victim in victims]
    if "--when-told" in roles:
        sys.stdin.read()
    for each in floods:
        threading.Thread(target=each).start()


if __name__ == "__main__":
    main(*sys.argv[1:])
