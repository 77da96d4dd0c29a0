"""Every message that crosses a link, in the order that an interval uses them.

Arrays travel as little-endian bytes. Their rows follow orders that both ends derive from the graph: a
host's agents ascending, and its in-edges and out-edges by edge number. `view` checks an array's size.
"""

from typing import Annotated, Literal, TypeVar

import msgspec
import numpy as np
from numpy.typing import NDArray

MAX_PROBES = 8192
MAX_ROUNDS = 30_000

Count = Annotated[int, msgspec.Meta(ge=0, lt=2**31)]
Round = Annotated[int, msgspec.Meta(ge=0, le=MAX_ROUNDS)]
Seconds = Annotated[float, msgspec.Meta(ge=0, le=1e12)]
Price = Annotated[float, msgspec.Meta(ge=-2e9, le=2e9)]
# A list's length is checked before it is built: two bytes on the wire can become hundreds in memory.
Hosts = Annotated[list[Count], msgspec.Meta(max_length=1 << 20)]
Arrays = Annotated[list[memoryview], msgspec.Meta(max_length=64)]
Scalar = TypeVar("Scalar", bound=np.generic)


class Malformed(Exception):
    """Bytes that are not a message, or an array of the wrong size."""


class _Message(msgspec.Struct, frozen=True, tag=True, array_like=True):
    pass


class SignedRecord(msgspec.Struct, frozen=True, array_like=True):
    body: bytes
    signer: Count
    signature: bytes


Records = Annotated[list[SignedRecord], msgspec.Meta(max_length=4096)]


class Summon(_Message, frozen=True):
    """A leader asks a host where it stands, and for any records that it holds from `records_from` on."""

    records_from: Count


class Hello(_Message, frozen=True):
    version: Count
    next_interval: Count
    """The first interval for which the host has no record."""
    head_hash: str | None
    records: Records
    """Records that the ledger should have had."""
    pass_interval: Count
    pass_number: Count
    """The newest pass that the host has seen, or zero."""
    gate_closed_at: Seconds
    clock: Seconds
    exact_roll: bytes = b""
    """bool by agent: who was present in that interval's latest exact pass, if the host remembers one."""


class NewDirectory(_Message, frozen=True):
    signed: bytes


class Announce(_Message, frozen=True):
    """Opens a pass. The first of an interval closes its gate."""

    interval: Count
    number: Annotated[int, msgspec.Meta(ge=1, lt=2**31)]
    pass_id: int
    """Random. Later messages of the pass quote it, and it seeds the canaries."""
    version: Count
    gate_closed_at: Seconds
    off_roster: Hosts
    """Hosts that are not in this pass, ascending. Without `standbys`, perhaps only neighbouring ones."""
    standbys: bool
    probes: Annotated[list[Price], msgspec.Meta(min_length=1, max_length=MAX_PROBES)]
    exact: bool
    """Otherwise it only scouts, and each home adds noise that never cancels."""
    fanout: Annotated[int, msgspec.Meta(ge=0, le=64)]
    """Neighbours a round in gossip. Zero gathers along shortest paths instead."""
    patience_s: Seconds
    """How long to wait on a silent link."""
    pulse_s: Annotated[float, msgspec.Meta(ge=0.001, le=3600)] = 0.1
    """How often to show that a host which is waiting is still there."""


class _InPass(_Message, frozen=True):
    pass_id: int


class Refusal(_InPass, frozen=True):
    reason: Annotated[str, msgspec.Meta(max_length=64)]
    pass_number: Count


class Shares(_InPass, frozen=True):
    """One round's messages from the agents of one host to their neighbours on another."""

    phase: Literal["secret", "will", "open"]
    round: Round
    """Counts through the pass: the secret rounds, one for the wills, then the open rounds."""
    edges: memoryview
    """int32, ascending: positions among the edges from the one host to the other."""
    totals: memoryview
    """int64, a row for each of `edges`: the edge's running total, or its sender's will."""


class Pulse(_InPass, frozen=True):
    """Still here, and has sent this many rounds."""

    rounds_sent: Round


class Gone(_InPass, frozen=True):
    """Wait no longer for these hosts."""

    hosts: Hosts


class Present(_InPass, frozen=True):
    alive: memoryview
    """bool by agent."""
    heard: memoryview
    """int8 by in-edge: the newest secret round heard, or -1."""


class RollCall(_InPass, frozen=True):
    """One host's part of the roll call."""

    homes: Count
    agents: Count
    """How many are present in the whole fleet."""
    present: memoryview
    """bool by agent."""
    counted_in: memoryview
    counted_out: memoryview
    """int8 by edge: the secret round whose total both ends count, or -1 if the edge is void."""
    rounds: Round
    """Open rounds to run."""
    route: memoryview
    """int32 by agent when gathering: the out-edge that leads towards the reader, or -1."""
    start: memoryview
    """int16 by agent when gathering: the open round in which it first passes its mass on."""


class Recheck(_InPass, frozen=True):
    """A host that has stalled asks whether its roll call still stands. The coordinator echoes it if so."""

    nonce: Count


class Report(_InPass, frozen=True):
    """The open rounds are over, and the books are closed."""

    alive: memoryview
    """bool by agent."""
    weight: memoryview
    """float32 by agent: the weight that it holds."""
    sent: memoryview
    """int16 by out-edge: the last round in which its book changed, or -1."""
    heard: memoryview
    """int16 by in-edge: the newest open round heard, or -1."""
    wills: memoryview
    """bool by in-edge: the sender's will is held."""


class Ask(_InPass, frozen=True):
    """One step of the settlement. Each array in `wanted` is int32: positions of agents or edges."""

    step: Count
    evicted: memoryview
    """int32: this host's neighbours that are evicted."""
    wanted: Arrays
    """One for each `consensus.settlement.Fact`."""


class Answer(_InPass, frozen=True):
    step: Count
    given: Arrays
    """bool for each thing wanted."""
    rows: Arrays
    """int64, a row for each thing given."""


class Propose(_InPass, frozen=True):
    """Asks a host's generators for their setpoints."""

    price_lo: Price
    price_hi: Price
    fill: Annotated[float, msgspec.Meta(ge=0, le=1)]


class Dispatch(_InPass, frozen=True):
    generators: Annotated[
        dict[Count, Annotated[float, msgspec.Meta(ge=-1e8, le=1e8)]], msgspec.Meta(max_length=1 << 17)
    ]


class Commit(_Message, frozen=True):
    """Committed records, in order."""

    records: Records
    newest: bool
    """The last of them is the ledger's head, so devices may act on it."""


class Acted(_Message, frozen=True):
    next_interval: Count
    clock: Seconds
    stall_s: Seconds = 0.0
    """The longest that the host has lately been kept from running."""


class Ping(_Message, frozen=True):
    """Any coordinator may send one at any time. The host sends it back."""


Message = (
    Summon | Hello | NewDirectory | Announce | Refusal | Shares | Pulse | Gone | Present | RollCall
    | Recheck | Report | Ask | Answer | Propose | Dispatch | Commit | Acted | Ping
)  # fmt: skip

_encoder = msgspec.msgpack.Encoder()
_decoder: msgspec.msgpack.Decoder[Message] = msgspec.msgpack.Decoder(Message)


def encode(message: Message) -> bytes:
    return _encoder.encode(message)


def decode(frame: bytes | bytearray | memoryview) -> Message:
    """Arrays in the result point into `frame`, so it must not be reused."""
    try:
        return _decoder.decode(frame)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise Malformed(str(error)) from error


def pack(array: NDArray[np.generic]) -> memoryview:
    return np.ascontiguousarray(array).reshape(-1).view(np.uint8).data


def view(data: memoryview, kind: type[Scalar], *shape: int) -> NDArray[Scalar]:
    """`data` as an array, of any length if no shape is given."""
    try:
        array = np.frombuffer(data, kind).reshape(shape or -1)
    except ValueError as error:
        raise Malformed("an array has the wrong size") from error
    return array.view(np.uint8).astype(kind) if kind is np.bool_ else array
