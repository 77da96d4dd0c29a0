"""`python -m tests.transport.fuzzer CONFIG SEED`: a real host that also sends drawn messages to everyone.

They come from the `Message` union, so a new message is covered by itself. A field takes an extreme value, or
the one that it last had in the real traffic, which is how a message gets past the checks of its occasion.
Frames stay within their limit, until a file named `oversize` appears beside the config.

`python -m tests.transport.fuzzer lenient HOST WORDS...` runs that command with no budgets, and with no limit
on the bytes of the host of that number. A victim would otherwise cut the fuzzer off at its ninth bad message,
or in a long pass, and hear no more. Others keep their limit, so the fuzzer must not goad them past it.
"""

import json
import random
import sys
from collections import Counter
from contextlib import suppress
from pathlib import Path
from typing import Any, get_args
from unittest import mock

import msgspec
from msgspec import inspect

from benchmarks.transport.fuzz_frames import mutate_bytes
from hushgrid.cli.main import main as hushgrid
from hushgrid.fleet.names import Peer
from hushgrid.protocol import messages as m
from hushgrid.services.host.config import HostConfig
from hushgrid.services.host.file_gateway import FileGateway
from hushgrid.services.host.host import Host
from hushgrid.services.host.journal import FileJournal
from hushgrid.system.files import replace_file
from hushgrid.transport.budget import Budgets
from hushgrid.transport.byte_limit import ByteLimit
from hushgrid.transport.config import Limits, load_config
from hushgrid.transport.runtime import Runtime

KINDS = {kind: inspect.type_info(kind) for kind in get_args(m.Message)}
OVERSIZE_FILE = "oversize"
SENT_FILE = "sent.json"
LARGEST_BYTES = 500_000
"""The limit is higher for a host of five homes."""


class Fuzzer(Runtime):
    def __init__(self, config: HostConfig, seed: int) -> None:
        super().__init__(msgspec.structs.replace(config, limits=Limits(frame_bytes=1 << 30)))
        self._folder = config.source.parent
        self._draw = random.Random(seed)
        self._seen: dict[tuple[str, str], Any] = {}
        self._sent: Counter[str] = Counter()

    def frame(self, peer: Peer, frame: bytes | memoryview) -> None:
        with suppress(m.Malformed):  # the leader's answer to an extreme uptime is out of range too
            self._remember(m.decode(frame))
        super().frame(peer, frame)

    def send(self, peers, message: m.Message) -> None:
        """A twisted copy may go first, since often only the first answer counts."""
        self._remember(message)
        for peer in peers:
            if self._draw.random() < 0.05:
                self._attack(peer, self._twisted(message))
            super().send([peer], message)

    def fuzz(self) -> None:
        hosts = (Peer("host", number) for number in range(self.membership.fleet.hosts))
        for peer in (Peer("coordinator", 0), *hosts):
            self._attack(peer, self._value(self._draw.choice([*KINDS.values()])))

    def report(self) -> None:
        replace_file(self._folder / SENT_FILE, json.dumps(self._sent).encode(), durable=False)

    def _attack(self, peer: Peer, message: m.Message) -> None:
        frame = m.encode(message)
        if self._draw.random() < 0.1:
            frame = mutate_bytes(frame, self._draw)
        if (self._folder / OVERSIZE_FILE).exists():
            frame = frame.ljust(8_000_000) if self._draw.random() < 0.02 else b""
        elif len(frame) > LARGEST_BYTES:
            return
        if frame and peer != self._config.peer:
            self._sent[type(message).__name__] += 1
            self._links[peer.role].send(peer, frame)

    def _remember(self, message: m.Message) -> None:
        for field in KINDS[type(message)].fields:
            self._seen[field.name, repr(field.type)] = getattr(message, field.name)

    def _twisted(self, message: m.Message) -> m.Message:
        fields = KINDS[type(message)].fields
        changed = self._draw.sample(fields, min(1, len(fields)))
        return msgspec.structs.replace(message, **{field.name: self._value(field.type) for field in changed})

    def _field(self, field: inspect.Field, room_bytes: int) -> Any:
        key = field.name, repr(field.type)
        if key in self._seen and self._draw.random() < 0.7:
            return self._seen[key]
        return self._value(field.type, room_bytes)

    def _value(self, kind: inspect.Type, room_bytes: int = LARGEST_BYTES) -> Any:
        draw = self._draw
        match kind:
            case inspect.StructType() | inspect.NamedTupleType() | inspect.DataclassType():
                return kind.cls(**{field.name: self._field(field, room_bytes) for field in kind.fields})
            case inspect.UnionType():
                return self._value(draw.choice(kind.types), room_bytes)
            case inspect.LiteralType():
                return draw.choice(kind.values)
            case inspect.CollectionType():
                length = self._length(kind, room_bytes // 100)
                return [self._value(kind.item_type, room_bytes // length) for _ in range(length)]
            case inspect.TupleType():
                return tuple(self._value(item, room_bytes) for item in kind.item_types)
            case inspect.DictType():
                length = self._length(kind, room_bytes // 100)
                keys = (self._value(kind.key_type) for _ in range(length))
                return {key: self._value(kind.value_type, room_bytes // length) for key in {*keys}}
            case inspect.BytesType() | inspect.MemoryViewType():
                length = self._length(kind, room_bytes * 9 // 10)
                return draw.choice(
                    [draw.randbytes(length), bytes(length), b"\xff" * length, b"\x90" * length]
                )
            case inspect.StrType():
                return "f" * self._length(kind, room_bytes)
            case inspect.IntType() | inspect.FloatType():
                lowest = -(2**63) if kind.ge is None else kind.ge
                highest = kind.le if kind.le is not None else (kind.lt or 2**63) - 1
                return draw.choice([lowest, highest, min(max(draw.randrange(40), lowest), highest)])
            case inspect.BoolType():
                return draw.random() < 0.5
            case inspect.NoneType():
                return None
        raise TypeError(f"teach the fuzzer to draw {kind}")

    def _length(self, kind: inspect.Type, room: int) -> int:
        longest = min(kind.max_length or room, room)
        return min(self._draw.choice([0, 1, 5, 8 * self._draw.randrange(40), longest]), longest)


def main(path: str, seed: str) -> None:
    config = load_config(Path(path), HostConfig)
    with Fuzzer(config, int(seed)) as fuzzer:
        journal = FileJournal(config.data_dir / "journal", config.keep_intervals)
        equipment = FileGateway(config.bids, unchecked=config.unchecked)
        fuzzer.every(0.02, fuzzer.fuzz)
        fuzzer.every(0.5, fuzzer.report)
        fuzzer.run(Host(fuzzer, config.number, fuzzer.membership, config.timetable, journal, equipment))


if __name__ == "__main__":
    if sys.argv[1] == "lenient":
        unlimited, allows = int(sys.argv[2]), ByteLimit.allows
        del sys.argv[1:3]
        with (
            mock.patch.object(Budgets, "charge", lambda *_: None),
            mock.patch.object(
                ByteLimit,
                "allows",
                lambda limit, host, *rest: allows(limit, host, *rest) or host == unlimited,
            ),
        ):
            sys.exit(hushgrid())
    main(*sys.argv[1:])
