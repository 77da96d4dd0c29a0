"""`python -m tests.transport.hoarder CONFIG KIND CONNECTIONS SECONDS [MBIT_S]`: a home abuses its broker.

It never reads, so that the server has to keep whatever it has for it. It dials again when it is refused.
"""

import contextlib
import json
import random
import socket
import sys
import threading
import time
from pathlib import Path

from hushgrid.fleet.broker_access import BROKER_AUTHORITY_FILE, TOKEN_FILE, subject
from hushgrid.fleet.directory.files import read_directory
from hushgrid.fleet.identity import public_key, read_authority
from hushgrid.fleet.names import peer_name
from hushgrid.services.host.config import HostConfig
from hushgrid.system.addresses import parse_address
from hushgrid.transport.broker_links import brokers_of
from hushgrid.transport.config import load_config
from hushgrid.transport.nats import trusting


def publish(to: str, payload: bytes, reply: str = "") -> bytes:
    return f"PUB {to} {reply} {len(payload)}\r\n".encode() + payload + b"\r\n"


def nonsense(me: str, draw: random.Random) -> bytes:
    """One operation of NATS's protocol, or a packet of a session, with drawn arguments."""
    other = draw.choice([me, "host-0", "host-1", "coordinator-0", "*", ">", "x" * 3000])
    packet = draw.choice([b"H", b"W", b"P", b"R", b"K", b""]) + draw.randbytes(
        draw.choice([0, 8, 40, 600, 9000])
    )
    operations = [
        f"SUB {subject(other, me)} {draw.randrange(5000)}\r\n".encode(),
        f"SUB {subject(other, me)} queue {draw.randrange(5000)}\r\n".encode(),
        f"UNSUB {draw.randrange(5000)} {draw.randrange(3)}\r\n".encode(),
        f"HPUB {subject(me, other)} 12 12\r\nNATS/1.0\r\n\r\n\r\n".encode(),
        publish(subject(me, other), packet, draw.choice(["", subject(me, me), "x" * 900])),
        publish(subject(other, me), packet),
        b"PING\r\n",
    ]
    return draw.choice(operations) if draw.random() < 0.99 else draw.randbytes(40)


def next_bytes(kind: str, me: str, draw: random.Random) -> bytes:
    if kind == "itself":
        return publish(subject(me, me), bytes(20_000))
    if kind == "accomplice":  # hosts 0 and 1 fill each other's inboxes
        return publish(subject(me, "host-0" if me == "host-1" else "host-1"), bytes(20_000))
    if kind == "pings":
        return b"PING\r\n" * 3000
    if kind == "refusals":
        return publish("x", b"") * 1500
    if kind == "no_responders":  # the server itself would answer each, to every subscription
        return publish(subject(me, "nobody"), b"", subject(me, me)) * 300
    if kind == "redials":
        return b"NONSENSE\r\n"
    assert kind == "nonsense"
    return nonsense(me, draw)


def hoard(
    config: HostConfig, address: str, kind: str, until: float, bytes_per_s: float, draw: random.Random
) -> None:
    me = peer_name(config.peer)
    context = trusting((config.keys / BROKER_AUTHORITY_FILE).read_text())
    options = {"jwt": (config.keys / TOKEN_FILE).read_text(), "verbose": False}
    if kind in ("no_responders", "nonsense"):
        options |= {"headers": True, "no_responders": kind == "no_responders"}
    groups = ["", *map(str, range(9))]
    subscriptions = "".join(f"SUB {subject('*', me)} {groups[n % 10]} {n}\r\n" for n in range(2040))
    if kind == "redials":  # a server may remember what a closed connection had subscribed to
        subscriptions = "".join(f"SUB {subject('*', me)} 0 {n:03000}\r\n" for n in range(2040))
    host, port = parse_address(address)
    while time.monotonic() < until:
        with contextlib.suppress(OSError), socket.create_connection((host, port), timeout=5) as plain:
            plain.recv(1 << 16)
            with context.wrap_socket(plain, server_hostname=host) as secure:
                data = f"CONNECT {json.dumps(options)}\r\n{subscriptions}".encode()
                while time.monotonic() < until:
                    secure.sendall(data)
                    time.sleep(len(data) / bytes_per_s)
                    data = next_bytes(kind, me, draw)
        time.sleep(0.05)


def main(path: str, kind: str, connections: str, seconds: str, mbit_s: str = "inf") -> None:
    config = load_config(Path(path), HostConfig)
    address = brokers_of(
        config, read_directory(config.directory, public_key(read_authority(config.keys))), 0
    )[0]
    until = time.monotonic() + float(seconds)
    bytes_per_s = float(mbit_s) * 1e6 / 8 / int(connections)
    for seed in range(int(connections)):
        threading.Thread(
            target=hoard, args=(config, address, kind, until, bytes_per_s, random.Random(seed))
        ).start()


if __name__ == "__main__":
    main(*sys.argv[1:])
