"""Logs what one node sends and receives.

A message is logged before it is sent, and the log is not buffered, so a SIGKILL loses nothing that anyone
else has seen. Each life of a node has files of its own, one a pass, so a torn last entry spoils no other.
The receiver of a round logs only which edges it was about: the numbers are in the sender's log.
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
from hushgrid_testbed.transcripts.thinning import thinned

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
    def pass_id(self) -> int:
        return int(getattr(self.unhurried().message, "pass_id", self.asked_about))

    def unhurried(self) -> "Entry":
        """A `Hurry` stands for its request, whose first copy may have been lost."""
        return self._replace(message=self.message.request) if isinstance(self.message, m.Hurry) else self


Sink = Callable[[Entry], None]


class Recorder:
    """Any node, with its messages copied to `sink`. A message's arrays are good only during that call."""

    def __init__(self, name: Peer, sink: Sink, world: World, build: Callable[[World], Node]) -> None:
        self._name, self._sink, self._wall = name, sink, world.wall
        self._tapped = _Tapped(world, name, sink)
        self.node = build(self._tapped)
        self.connected, self.disconnected = self.node.connected, self.node.disconnected
        self.poll = self.node.poll

    def receive(self, peer: Peer, message: m.Message) -> None:
        logged = message
        if isinstance(message, m.Shares):
            logged = msgspec.structs.replace(message, totals=memoryview(b""))
        self._sink(Entry(self._wall(), self._name, False, peer, logged, self._tapped.asked_about(message)))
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


def thinning(sink: Sink) -> Sink:
    """Passes on only the columns that the tables will keep."""

    def thin(entry: Entry) -> None:
        if entry.sent and isinstance(entry.message, m.Shares):
            entry = entry._replace(message=thinned(entry.message))
        sink(entry)

    return thin


class LogWriter:
    """A sink that appends to `folder/PASS/NAME.PID`."""

    def __init__(self, folder: Path, name: str) -> None:
        self._folder, self._file_name = folder, f"{name}.{os.getpid()}"

    def __call__(self, entry: Entry) -> None:
        data = msgspec.msgpack.encode([*entry[:4], m.encode(entry.message), entry.asked_about])
        folder = self._folder / str(entry.pass_id)
        folder.mkdir(parents=True, exist_ok=True)
        with (folder / self._file_name).open("ab") as file:
            file.write(_LENGTH.pack(len(data)) + data)


def read_log(path: Path) -> Iterator[Entry]:
    data, at = memoryview(path.read_bytes()), 0
    while at + _LENGTH.size <= len(data):
        first = at + _LENGTH.size
        at = first + _LENGTH.unpack_from(data, at)[0]
        if at <= len(data):
            logged = msgspec.msgpack.decode(data[first:at], type=tuple[float, Peer, bool, Peer, bytes, int])
            yield Entry(*logged[:4], m.decode(logged[4]), logged[5])
