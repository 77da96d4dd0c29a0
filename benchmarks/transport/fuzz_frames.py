"""Feeds hostile bytes to everything that parses what a peer sends.

    python benchmarks/transport/fuzz_frames.py [--frames 1000000] [--seed 0]

Each frame is a valid one, mutated as bytes or as MessagePack values, or plain noise. Every frame goes to
every decoder, and a decoder may only return or raise its own refusal. The directory's decoders get them
signed, which in the product only the authority can do. Exits 1 on a crash, and dies on a hang.
"""

import argparse
import faulthandler
import random
import resource
import time
import typing
from collections import Counter
from functools import cache, partial

import msgspec
import numpy as np
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec import inspect

from hushgrid.fleet.directory import BadDirectory, RecordKey, open_directory
from hushgrid.fleet.directory.charter import open_charter
from hushgrid.fleet.directory.flat import FlatDirectory
from hushgrid.fleet.directory.index import open_index
from hushgrid.fleet.directory.roll import open_roll
from hushgrid.fleet.directory.splitting import publish
from hushgrid.fleet.fleet import Fleet
from hushgrid.market.connection import Terms
from hushgrid.market.events import Shed
from hushgrid.protocol import messages
from hushgrid.protocol.record import FIELDS, BadRecord, LateAct, Record, pack_agents, parse_record
from hushgrid.system.errors import Rejected
from hushgrid.transport import fetching, framing
from tests.protocol.outer import pin
from tests.records import with_lists

HANG_S = 60
FRAME_LIMIT_BYTES = 1 << 20
ODD_VALUES = [
    None, True, 0, -1, 2**31 - 1, 2**31, 2**63, 2**64 - 1, -(2**63), 1 << 25, float("nan"), float("inf"),
    -0.0, 1e308, "", "open", "x" * 300, b"", b"\xff" * 33, [], [[]], {}, {-1: None},
    msgspec.msgpack.Ext(-1, b"abcd"),
]  # fmt: skip
ODD_BYTES = [
    b"\xdd\xff\xff\xff\xff", b"\xdd\x7f\xff\xff\xff", b"\xdf\xff\xff\xff\xff", b"\xc6\xff\xff\xff\xff",
    b"\xdb\xff\xff\xff\xff", b"\xc9\xff\xff\xff\xff\xff", b"\xc1", b"\xa2\xc3\x28", b"\x91" * 5000,
    b"\x81\x00" * 3000,
]  # fmt: skip


def listing(record, left_out):
    if record.version < 6:
        return msgspec.structs.replace(record, packed_left_out=pack_agents(left_out))
    return with_lists(record, left_out)


def example(kind, rng):
    """A valid value of a `msgspec.inspect` type, so that new messages are covered by themselves."""
    match kind:
        case inspect.StructType() if kind.cls is Record:
            fields = {field.name: example(field.type, rng) for field in kind.fields}
            no_lists = dict.fromkeys(["packed_left_out", "packed_not_acted", "packed_leaves"], b"")
            whole = {"version": rng.choice([*FIELDS]), "lists_root": None, "is_short": False, "excerpt": None}
            return Record(**fields | no_lists | whole | {"later_fields": ()})
        case inspect.StructType() if kind.cls is LateAct:
            return LateAct("ab", tuple(sorted(rng.sample(range(60), 4))))
        case inspect.StructType() if kind.cls is Shed:
            return Shed(2, 14, 1 + rng.random(), 0, tuple(rng.sample(range(60), 3)))
        case inspect.StructType() if kind.cls is Terms:
            rising_numbers = sorted(rng.random() for _ in range(6))
            return rng.choice([Terms(*rising_numbers), Terms(island=True)])
        case inspect.StructType() | inspect.NamedTupleType() | inspect.DataclassType():
            return kind.cls(**{field.name: example(field.type, rng) for field in kind.fields})
        case inspect.UnionType():
            return example(rng.choice(kind.types), rng)
        case inspect.LiteralType():
            return rng.choice(kind.values)
        case inspect.ListType() | inspect.VarTupleType():
            return [example(kind.item_type, rng) for _ in range(rng.randint(1, 4))]
        case inspect.TupleType():
            return tuple(example(item, rng) for item in kind.item_types)
        case inspect.TypedDictType():
            return {field.name: example(field.type, rng) for field in kind.fields}
        case inspect.DictType():
            return {example(kind.key_type, rng): example(kind.value_type, rng)}
        case inspect.BytesType() | inspect.MemoryViewType():
            return rng.randbytes(8 * rng.randrange(6))
        case inspect.IntType():
            return rng.randint(1, 60)
    plain = {
        inspect.FloatType: rng.random(),
        inspect.BoolType: True,
        inspect.StrType: "ab",
        inspect.NoneType: None,
    }
    return plain[type(kind)]


def valid_frames(rng):
    kinds = [inspect.type_info(kind) for kind in typing.get_args(messages.Message)]
    sent = [messages.encode(example(kind, rng)) for kind in kinds for _ in range(5)]
    agents = np.arange(40, dtype=np.int32)
    records = [listing(example(inspect.type_info(Record), rng), agents[::n]).body for n in range(1, 9)]
    records.append(pin.record().body)  # most drawn ones contradict themselves, and under some seeds all do
    directories = []
    for links in (None, np.array([[0, 1], [1, 0]], np.int32)):
        fleet = Fleet(1, b"seed", -1.0, 9.0, 1, 2, agents % 2, agents > 37, agents != 3, agents // 9, links)
        made = publish(
            FlatDirectory(fleet, ("a:1", "b:2"), ("c:3",), ((RecordKey(bytes(32)),),)), _authority()
        )
        answer = fetching.answer(fetching.Question([*made.parts], 0), made.parts.get)
        directories += [signed[64:] for signed in (made.signed_index, *answer.pieces[:2])]
        directories += map(msgspec.msgpack.encode, (made.bundle(), answer))
    return [sent, sent, records, directories]


@cache
def _authority():
    return Ed25519PrivateKey.from_private_bytes(bytes(32))


def _open_signed(kind, open_part, body):
    return open_part(_authority().sign(b"hushgrid %b 1\0" % kind + body) + body, _authority().public_key())


def mutate_bytes(frame, rng):
    data = bytearray(frame)
    for _ in range(rng.randint(1, 3)):
        at = rng.randrange(len(data) + 1)
        patch = rng.choice([rng.randbytes(1), rng.randbytes(1), b"", rng.choice(ODD_BYTES), data[:at]])
        data[at : at + rng.choice([0, 1, 1, 1, 5, len(data)])] = patch
    return bytes(data)


def mutate_value(value, rng):
    if isinstance(value, list) and value and rng.random() < 0.9:
        at = rng.randrange(len(value))
        return value[:at] + [mutate_value(value[at], rng)] * rng.choice([0, 1, 1, 1, 1, 2]) + value[at + 1 :]
    if isinstance(value, dict) and value and rng.random() < 0.9:
        key = rng.choice([*value])
        return value | {key: mutate_value(value[key], rng)}
    if isinstance(value, bytes) and rng.random() < 0.7:
        return mutate_bytes(value, rng)
    return rng.choice(ODD_VALUES)


def hostile_frame(valid, rng):
    frame, how = rng.choice(rng.choice(valid)), rng.random()
    if how < 0.45:
        return mutate_bytes(frame, rng)
    if how < 0.95:
        return msgspec.msgpack.encode(mutate_value(msgspec.msgpack.decode(frame), rng))
    return rng.randbytes(rng.randrange(200))


def deframe(stream, rng):
    deframer, frames = framing.Deframer(FRAME_LIMIT_BYTES), []
    while stream:
        size = min(len(stream), len(deframer.room), rng.choice([1, 3, 50, 5000]))
        deframer.room[:size], stream = stream[:size], stream[size:]
        if (frame := deframer.filled(size)) is not None:
            frames.append(bytes(frame))
    return frames


def fuzz(frames, seed):
    """Counts by (decoder, outcome). An outcome is "accepted", "refused" or the crash."""
    rng, outcomes = random.Random(seed), Counter()
    valid = valid_frames(rng)

    def through_framing(frame):
        stream = b"".join(framing.pieces(frame))
        assert deframe(stream, rng) == [frame]
        deframe(mutate_bytes(stream, rng), rng)

    decoders = {
        "framing": (through_framing, framing.Oversized),
        "message": (messages.decode, messages.Malformed),
        "record": (lambda frame: parse_record(frame).to_json(), BadRecord),
        "bundle": (
            lambda frame: open_directory(b"hushgrid bundle\n" + frame, _authority().public_key()),
            BadDirectory,
        ),
        "charter": (partial(_open_signed, b"charter", open_charter), BadDirectory),
        "roll": (partial(_open_signed, b"roll", open_roll), BadDirectory),
        "index": (partial(_open_signed, b"index", open_index), BadDirectory),
        "parts": (lambda frame: fetching.decode(b"hushgrid parts\n" + frame), Rejected),
    }
    for _ in range(frames):
        frame = hostile_frame(valid, rng)
        for name, (decoder, refusal) in decoders.items():
            try:
                decoder(frame)
                outcomes[name, "accepted"] += 1
            except refusal:
                outcomes[name, "refused"] += 1
            except Exception as error:
                outcomes[name, f"CRASH {type(error).__module__}.{type(error).__name__}"] += 1
    return outcomes


def main():
    parser = argparse.ArgumentParser()
    parser.add_argument("--frames", type=int, default=1_000_000)
    parser.add_argument("--seed", type=int, default=0)
    arguments, outcomes, started = parser.parse_args(), Counter(), time.monotonic()
    for first in range(0, arguments.frames, 10_000):
        faulthandler.dump_traceback_later(HANG_S, exit=True)
        outcomes += fuzz(min(10_000, arguments.frames - first), f"{arguments.seed} {first}")
    for (name, outcome), count in sorted(outcomes.items()):
        print(f"{name:10} {outcome:30} {count:8}")
    peak_mb = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1e3
    print(f"{arguments.frames} frames in {time.monotonic() - started:.0f} s, {peak_mb:.0f} MB at most")
    return int(any(outcome.startswith("CRASH") for _, outcome in outcomes))


if __name__ == "__main__":
    raise SystemExit(main())
