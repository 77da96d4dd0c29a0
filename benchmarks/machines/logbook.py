"""What a machine witnesses, kept off its nodes' disks so that it outlasts whatever happens to them."""

from contextlib import suppress
from pathlib import Path
from typing import Any

import msgspec

from hushgrid.protocol.messages.times import CellTimes

_LENGTH_BYTES = 4


class Reply(msgspec.Struct, frozen=True, array_like=True):
    at: float
    turn: int
    cell: int
    concentrator: int
    kind: str
    times: CellTimes | None


class Logbook:
    def __init__(self, work: Path) -> None:
        self.acts, self.clock, self.deaths = work / "acts", work / "clock", work / "deaths"
        self.pauses = work / "pauses"
        self.seen = work / "seen"
        """Each record, when this machine first read it from the ledger."""
        self.ending = work / "ending"
        """The ledger as read afresh after the last interval, and what the coordinator measured."""
        self.processes = work / "processes"
        """When each was started, and what they used."""
        self.samples = work / "samples"
        self.replies = work / "replies"
        """Each answer of a cell, when the leader had it."""
        self.alive, self.doomed, self.struck = work / "alive", work / "doomed", work / "struck"
        """Only their times count."""


def append(path: Path, entry: object) -> None:
    data = msgspec.msgpack.encode(entry)
    with path.open("ab", buffering=0) as file:
        file.write(len(data).to_bytes(_LENGTH_BYTES) + data)


def entries(path: Path) -> list[Any]:
    data, found = memoryview(path.read_bytes() if path.exists() else b""), []
    while data:
        end = _LENGTH_BYTES + int.from_bytes(data[:_LENGTH_BYTES])
        with suppress(msgspec.DecodeError):  # cut short by a kill
            found.append(msgspec.msgpack.decode(data[_LENGTH_BYTES:end]))
        data = data[end:]
    return found
