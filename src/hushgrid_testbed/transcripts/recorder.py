"""Logs what one node sends and receives.

A message is logged before it is sent, and the log is not buffered, so a SIGKILL loses nothing that anyone
else has seen. Each process has files of its own, so a torn last entry spoils no other.
"""

import os
import struct
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import NamedTuple

import msgspec

from hushgrid.fleet.names import Peer
from hushgrid.protocol import messages as m
from hushgrid.protocol.world import Node, World
from hushgrid_testbed.faults.injection import Relay

NO_PASS = -1

_LENGTH = struct.Struct("<I")


class Entry(NamedTuple):
    at: float
    node: Peer
    sent: bool
    peer: Peer
    message: m.Message
    asked_about: int = NO_PASS
    """The pass that a request to the auditor names. Its reply has it too."""

    @property
    def subject(self) -> int:
        """The random number of the plan, or else the preparation, or else the pass, that it belongs to."""
        for name in ("plan", "preparation", "pass_id"):
            if (number := getattr(self.message, name, None)) is not None:
                return int(number)
        return self.asked_about


Sink = Callable[[Entry], None]


class Recorder:
    """Any node, with its messages copied to `sink`."""

    def __init__(self, name: Peer, sink: Sink, world: World, build: Callable[[World], Node]) -> None:
        self._name, self._sink, self._wall = name, sink, world.wall
        self._tapped = _Tapped(world, name, sink)
        self.node = build(self._tapped)
        self.connected, self.disconnected = self.node.connected, self.node.disconnected
        self.poll = self.node.poll

    def receive(self, peer: Peer, message: m.Message) -> None:
        self._sink(Entry(self._wall(), self._name, False, peer, message, self._tapped.asked_about(message)))
        self.node.receive(peer, message)


class _Tapped(Relay):
    def __init__(self, world: World, name: Peer, sink: Sink) -> None:
        super().__init__(world)
        self._name, self._sink = name, sink
        self._asked: m.AskAboutSeals | None = None

    def asked_about(self, message: m.Message) -> int:
        """A coordinator has one request open at a time, and ignores replies to earlier ones."""
        if self._asked and getattr(message, "nonce", None) == self._asked.nonce:
            return self._asked.announce.pass_id
        return NO_PASS

    def send(self, peers: Iterable[Peer], message: m.Message) -> None:
        listed = list(peers)
        if isinstance(message, m.AskAboutSeals):
            self._asked = message
        for peer in listed:
            self._sink(Entry(self.wall(), self._name, True, peer, message, self.asked_about(message)))
        self.world.send(listed, message)


def append_to_log(folder: Path, entry: Entry) -> None:
    """Appends to `folder/SUBJECT/PID`."""
    data = msgspec.msgpack.encode([*entry[:4], m.encode(entry.message), entry.asked_about])
    path = folder / str(entry.subject) / str(os.getpid())
    path.parent.mkdir(parents=True, exist_ok=True)
    with path.open("ab") as file:
        file.write(_LENGTH.pack(len(data)) + data)


def read_log(path: Path) -> Iterator[Entry]:
    data, at = memoryview(path.read_bytes()), 0
    while at + _LENGTH.size <= len(data):
        first = at + _LENGTH.size
        at = first + _LENGTH.unpack_from(data, at)[0]
        if at <= len(data):
            logged = msgspec.msgpack.decode(data[first:at], type=tuple[float, Peer, bool, Peer, bytes, int])
            yield Entry(*logged[:4], m.decode(logged[4]), logged[5])
