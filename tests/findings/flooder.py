"""`python -m tests.findings.flooder CONFIG KIND ROLE...`: a home with valid keys floods every node of a role.

Over direct links it dials again whenever it is refused, and never reads beyond the welcome.
"""

import contextlib
import socket
import sys
import threading
import time
from pathlib import Path

import uvloop

from hushgrid.fleet.names import Peer
from hushgrid.protocol import messages as m
from hushgrid.services.host.config import HostConfig
from hushgrid.system.addresses import parse_address
from hushgrid.transport import framing
from hushgrid.transport.broker_links import BrokerLinks
from hushgrid.transport.config import load_config
from hushgrid.transport.membership import FileMembership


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


class ThroughTheBroker:
    """A real host's links, with as much in each session as they will take."""

    def __init__(
        self, config: HostConfig, membership: FileMembership, victims: set[Peer], data: bytes
    ) -> None:
        self._loop = uvloop.new_event_loop()
        self._links = BrokerLinks(self._loop, config, membership, self)
        self._victims = victims
        self._frame = data[framing.HEADER_BYTES :][: int.from_bytes(data[: framing.HEADER_BYTES])]
        self._loop.call_soon(self._flood)
        self._loop.run_forever()

    def _flood(self) -> None:
        self._links.tick()
        for victim in list(self._victims) * 200:
            self._links.send(victim, self._frame)
        self._loop.call_soon(self._flood)

    def ignore(self, *_: object) -> None:
        pass

    frame = connected = disconnected = drop = used = is_cut_off = ignore


def main(path: str, kind: str, *roles: str) -> None:
    config = load_config(Path(path), HostConfig)
    config.data_dir.mkdir(parents=True, exist_ok=True)
    membership, data = FileMembership(config), ammunition(kind)
    counts = {"host": membership.fleet.hosts, "coordinator": len(membership.directory.coordinators)}
    victims = {Peer(role, number) for role in roles for number in range(counts[role])} - {config.peer}
    if config.broker:
        ThroughTheBroker(config, membership, victims, data)
    for victim in victims:
        threading.Thread(target=flood, args=(membership, victim, data)).start()


if __name__ == "__main__":
    main(*sys.argv[1:])
