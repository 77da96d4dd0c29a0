"""The one record of an interval, and the chain that records form.

The hashed bytes, a record's `body`, are the MessagePack array of its fields in the order below. Its `hash`
is their SHA-256 in hex. It holds no home's setpoint: each home derives its own from `price_lo`,
`price_hi`, `fill` and its saved bid.
"""

import hashlib
import zlib
from functools import cached_property
from typing import Literal

import msgspec
import numpy as np

from hushgrid.market.units import Index

_MAX_AGENTS = 1 << 25


class BadRecord(Exception):
    """Bytes that are not a record."""


class NewerRecord(BadRecord):
    """A record in a format from a later release. It is not damaged."""


class Record(msgspec.Struct, frozen=True, array_like=True, dict=True, kw_only=True):
    interval: int
    status: Literal["fresh", "stale"]
    reason: str | None = None
    price: float | None = None
    homes_kw: float = 0.0
    generators: dict[int, float] = {}
    packed_left_out: bytes = b""
    """See `pack_agents`."""
    imbalance_kw: float | None = None
    """Net demand that no price removes: positive in a shortage, negative in a surplus."""
    passes: int = 0
    rounds: int = 0
    gate_closed_at: float
    committed_at: float
    prev_hash: str | None
    price_lo: float | None = None
    price_hi: float | None = None
    fill: float | None = None
    """A device's setpoint is this far from its power at `price_lo` to its power at `price_hi`.

    A price beyond the floor or cap stands for that limit seen from outside, as `market.bids` explains."""
    pass_id: int | None = None
    """The pass that found the answer."""
    homes: int = 0
    """How many took part."""
    homes_enrolled: int = 0

    @cached_property
    def body(self) -> bytes:
        return msgspec.msgpack.encode(self)

    @cached_property
    def hash(self) -> str:
        return hashlib.sha256(self.body).hexdigest()

    @property
    def left_out(self) -> Index:
        if not self.packed_left_out:
            return np.empty(0, np.int32)
        bitmap = zlib.decompressobj().decompress(self.packed_left_out, _MAX_AGENTS // 8)
        return np.flatnonzero(np.unpackbits(np.frombuffer(bitmap, np.uint8)).view(np.bool_)).astype(np.int32)

    def follows(self, previous: "Record | None") -> bool:
        if previous is None:
            return self.interval == 0 and self.prev_hash is None
        return self.interval == previous.interval + 1 and self.prev_hash == previous.hash

    def to_json(self) -> dict[str, object]:
        """A line of `ledger.jsonl`."""
        fields = msgspec.structs.asdict(self)
        del fields["packed_left_out"]
        return fields | {"left_out": self.left_out.tolist(), "hash": self.hash}


def pack_agents(agents: Index) -> bytes:
    """A zlib-compressed bitmap in which agent 0 is the first byte's top bit. Empty for no agents."""
    if not len(agents):
        return b""
    bitmap = np.zeros(int(agents.max()) + 1, np.bool_)
    bitmap[agents] = True
    return zlib.compress(np.packbits(bitmap).tobytes(), 6)


def parse_record(body: bytes) -> Record:
    try:
        record = msgspec.msgpack.decode(body, type=Record)
        zlib.decompressobj().decompress(record.packed_left_out, _MAX_AGENTS // 8)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError, zlib.error) as error:
        raise BadRecord(str(error)) from error
    if record.body != body:
        raise BadRecord("the record is not in its canonical form")
    return record
