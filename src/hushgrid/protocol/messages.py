"""Every message that crosses a link, in the order that an interval uses them.

Arrays travel as little-endian bytes. Their rows follow orders that both ends derive from the graph: a
host's agents ascending, and its in-edges and out-edges by edge number. `view` checks an array's size.

Any message may be lost, duplicated or late. So the leader repeats what it sends until it is answered, and
every message says enough about its occasion to be recognised when it is out of date.
"""

import hashlib
import re
from typing import Annotated, Literal, NamedTuple, TypeVar

import msgspec
import numpy as np
from numpy.typing import NDArray

VERSION = 3
"""Every frame starts with it. Nodes of different versions do not talk to each other."""
MAX_PASSES = 1000
MAX_PROBES = 8192
MAX_ROUNDS = 30_000

Count = Annotated[int, msgspec.Meta(ge=0, lt=2**31)]
Round = Annotated[int, msgspec.Meta(ge=0, le=MAX_ROUNDS)]
Int64 = Annotated[int, msgspec.Meta(ge=-(2**63), le=2**63 - 1)]
Seconds = Annotated[float, msgspec.Meta(ge=0, le=1e12)]
Price = Annotated[float, msgspec.Meta(ge=-2e9, le=2e9)]
# A list's length is checked before it is built: two bytes on the wire can become hundreds in memory.
Hosts = Annotated[list[Count], msgspec.Meta(max_length=1 << 20)]
Arrays = Annotated[list[memoryview], msgspec.Meta(max_length=64)]
Scalar = TypeVar("Scalar", bound=np.generic)


class Malformed(Exception):
    """Bytes that are not a message, or an array of the wrong size."""


class OtherVersion(Malformed):
    """A frame from a node that runs another release."""


class _Message(msgspec.Struct, frozen=True, tag=True, array_like=True):
    pass


class SignedRecord(msgspec.Struct, frozen=True, array_like=True):
    body: bytes
    signer: Count
    signature: bytes


Records = Annotated[list[SignedRecord], msgspec.Meta(max_length=256)]


Consensus = Literal["tree", "gossip"]
Contradiction = Literal[
    "not_countersigned", "off_the_ladder", "no_bracket", "wrong_fill", "wrong_price", "wrong_sums"
]


class PriceCheck(msgspec.Struct, frozen=True, array_like=True):
    """How many participants found a record's totals from their own ratio, found others, or none."""

    interval: Count
    agreeing: Count
    differing: Count
    unknown: Count


class Acted(_Message, frozen=True):
    """Where a host stands. It answers each `Commit` and `NewDirectory` with this, once it is dealt with."""

    life: int
    """Drawn afresh whenever the host reads its journal back, since it may then have gone back in time."""
    uptime_s: Seconds
    """Its monotonic clock, which also puts these messages in order."""
    clock: Seconds
    version: Count
    next_interval: Count
    """The first interval for which the host has no record."""
    idle: bytes
    """int32: its agents that did not move to a fresh setpoint on the newest record."""
    stall_s: Seconds
    """The longest that the host has lately been kept from running."""
    damaged: Count
    """How many files of its journal it has lately had to set aside."""
    contradiction: Contradiction | None
    """Why its devices hold, although the newest record is fresh and counts them in."""
    price_check: PriceCheck | None
    """The newest that it has finished."""
    checking: bool
    """Another `Acted` will follow, with the check of the newest record."""


class Summon(_Message, frozen=True):
    """A leader asks a host where it stands, and for any records that it holds from `records_from` on."""

    records_from: Count
    nonce: int


class Hello(_Message, frozen=True):
    nonce: int
    """The summons' own."""
    standing: Acted
    head_hash: str | None
    records: Records
    """Records that the ledger should have had."""
    pass_interval: Count
    pass_number: Annotated[int, msgspec.Meta(ge=0, le=MAX_PASSES)]
    """The newest pass that the host has seen, or zero."""
    gate_closed_at: Seconds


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
    """Hosts that are not in this pass, ascending. Without `backups`, perhaps only neighbouring ones."""
    backups: bool
    probes: Annotated[list[Price], msgspec.Meta(min_length=1, max_length=MAX_PROBES)]
    fanout: Annotated[int, msgspec.Meta(ge=0, le=64)]
    """Neighbours a round in gossip. Zero means the tree."""
    timeout_s: Seconds
    """How long to wait on a silent link."""
    heartbeat_s: Annotated[float, msgspec.Meta(ge=0.001, le=3600)] = 0.1
    """How often to show that a host which is waiting is still there."""
    token: Annotated[bytes, msgspec.Meta(max_length=64)] = b""
    """The auditor's, for this interval."""

    @property
    def digest(self) -> bytes:
        """Of all that must be the same at every host. Seals and neighbours' messages are bound to it."""
        common = self if self.backups else msgspec.structs.replace(self, off_roster=[])
        return hashlib.sha256(msgspec.msgpack.encode(common)).digest()

    @property
    def consensus(self) -> Consensus:
        return "gossip" if self.fanout else "tree"


class InPass(_Message, frozen=True):
    pass_id: int


RefusalReason = Literal[
    "replayed_announcement", "not_caught_up", "other_directory", "impossible_announcement",
    "too_many_passes", "too_few_homes", "second_token", "gate_not_closed", "missed_the_gate", "no_seal_key",
    "no_bids", "journal_failed", "left_the_pass",
]  # fmt: skip


class Refusal(InPass, frozen=True):
    reason: RefusalReason
    pass_number: Count


class Turn(NamedTuple):
    """Names one of the leader's requests in a pass, and the reply to it."""

    request: Literal["Announce", "RollCall", "RecoveryRequest", "Inspect"]
    step: Count = 0


class Poll(InPass, frozen=True):
    """Asks for a `Progress`. A quiet one follows each request, and is answered only if that was lost."""

    turn: Turn
    quiet: bool


class Progress(InPass, frozen=True):
    """A host's heartbeat to the leader. One also follows each reply, so that a lost reply shows at once."""

    turn: Turn
    state: Literal["missing", "on_disk", "working", "answered"]
    waiting_for: Hosts = []


class Repeat(InPass, frozen=True):
    """The reply was lost: send it again."""

    turn: Turn


SharesKind = Literal["secret", "masked_input", "open"]


class Shares(InPass, frozen=True):
    """One round's messages from the agents of one host to their neighbours on another."""

    phase: SharesKind
    round: Round
    """Counts through the pass: the secret rounds, one for the masked inputs, then the open rounds."""
    edges: memoryview
    """int32, ascending: positions among the edges from the one host to the other."""
    totals: memoryview
    """int64, a row for each of `edges`: the edge's running total, or its sender's masked input."""
    digest: bytes = b""
    """Of the announcement, in the secret rounds. So an edge counts only if both ends were shown the same."""


class SignedRatio(msgspec.Struct, frozen=True, array_like=True):
    columns: Annotated[list[Int64], msgspec.Meta(max_length=64)]
    """The reader's mass at the two prices, then its canaries and its weight."""
    signature: bytes
    certificate: Annotated[bytes, msgspec.Meta(max_length=2048)]
    """Of the reader's host."""


class Ratio(InPass, frozen=True):
    """In a tree: the reader's ratio, from some agents of one host to their neighbours on another."""

    round: Round
    """How far it has come."""
    edges: memoryview
    """As in `Shares`."""
    ratio: SignedRatio


class Heartbeat(InPass, frozen=True):
    """Still here, and has sent this many rounds."""

    rounds_sent: Round


class Gone(InPass, frozen=True):
    """Wait no longer for these hosts."""

    hosts: Hosts


class Present(InPass, frozen=True):
    alive: memoryview
    """bool by agent."""
    heard: memoryview
    """int8 by in-edge: the newest secret round heard, or -1."""
    too_slow: Hosts = []
    """Neighbours that were still sending when the time for the secret rounds ran out."""


class RollCall(InPass, frozen=True):
    """One host's part of the roll call."""

    homes: Count
    """How many are present in the whole fleet."""
    present: memoryview
    """bool by agent."""
    counted_in: memoryview
    counted_out: memoryview
    """int8 by edge: the secret round whose total both ends count, or -1 if the edge is void."""
    rounds: Round
    """Open rounds to run."""
    reader: Count
    """The agent that a tree leads to."""
    route: memoryview
    """int32 by agent, in a tree: the out-edge that leads towards the reader, or -1."""
    start: memoryview
    """int16 by agent, in a tree: the open round in which it first passes its mass on."""


class Recheck(InPass, frozen=True):
    """A host that has stalled asks whether its roll call still stands. The coordinator echoes it if so."""

    nonce: Count


class Report(InPass, frozen=True):
    """The open rounds are over, and the running sums are closed."""

    alive: memoryview
    """bool by agent."""
    weight: memoryview
    """float32 by agent: the weight that it holds."""
    sent: memoryview
    """int16 by out-edge: the last round in which its running sum changed, or -1."""
    heard: memoryview
    """int16 by in-edge: the newest open round heard, or -1."""
    masked_inputs: memoryview
    """bool by in-edge: the sender's masked input is held."""


class RecoveryRequest(InPass, frozen=True):
    """One step of the recovery. Each array in `wanted` is int32: positions of agents or edges."""

    step: Count
    evicted: memoryview
    """int32: this host's neighbours that are evicted."""
    wanted: Arrays
    """One for each `consensus.recovery.Fact`."""


class RecoveryReply(InPass, frozen=True):
    step: Count
    given: Arrays
    """bool for each thing wanted."""
    rows: Arrays
    """int64, a row for each thing given."""


class Inspect(InPass, frozen=True):
    """The certificate has failed. Asks for every running sum's canaries and weight, which are public."""


class Statement(InPass, frozen=True):
    alive: memoryview
    """bool by agent."""
    running_sums: Arrays
    """int64, for each `consensus.inspection.SHOWN` fact: a row for each agent or edge."""


class Propose(InPass, frozen=True):
    """Asks a host's generators for their setpoints, and a tree's reader to spread its ratio.

    It is answered from the journal, so the host need no longer be in the pass.
    """

    price_lo: Price
    price_hi: Price
    fill: Annotated[float, msgspec.Meta(ge=0, le=1)]


class Dispatch(InPass, frozen=True):
    generators: Annotated[
        dict[Count, Annotated[float, msgspec.Meta(ge=-1e8, le=1e8)]], msgspec.Meta(max_length=1 << 17)
    ]


class Commit(_Message, frozen=True):
    """Committed records, in order. With none, it only asks for an `Acted`."""

    records: Records
    newest: bool
    """The last of them is the ledger's head, so devices may act on it."""
    life: int
    """Of the host, as it last said. To a host that has restarted since, `newest` means nothing."""
    clock: Seconds
    """The market's time when this was sent."""
    uptime_s: Seconds
    """The host's monotonic clock stood at least here by then. So the host can bound the time in transit."""


class Ping(_Message, frozen=True):
    """Any coordinator may send one at any time. The host sends it back."""


# Between a coordinator and the auditor. Sets of agents are packed as in a record.


class _AuditRequest(_Message, frozen=True):
    nonce: int
    """The reply quotes it."""
    interval: Count


class AskStanding(_AuditRequest, frozen=True):
    """Begins an interval, or asks how far it has come."""


class AuditStanding(_Message, frozen=True):
    nonce: int
    token: bytes
    pass_number: Count = 0
    """Of the last pass that was opened, or zero. The next three are about that pass."""
    participants: bytes = b""
    bench: bytes = b""
    prices: list[Price] = []
    """Those opened, in order."""
    openings: Count = 0
    """In the whole interval."""
    benches_used: Count = 0
    record: bytes | None = None
    """The body of the countersigned record."""


class AskCanarySeals(_AuditRequest, frozen=True):
    """For the certificate. The sealed canary hides nothing, so this commits the interval to no set."""

    announce: Announce
    participants: bytes
    one_by_one: bool = False


class CanarySeals(_Message, frozen=True):
    nonce: int
    total: Int64
    each: bytes
    """int64 by agent, if they were asked for one by one."""


class AskOpening(_AuditRequest, frozen=True):
    announce: Announce
    participants: bytes
    column: Count


class Opening(_Message, frozen=True):
    nonce: int
    total: Int64
    """Of the participants' seals on that column."""
    canary_total: Int64
    """As in `CanarySeals`. It shows that the same keys were used."""


class AskCountersignature(_AuditRequest, frozen=True):
    record: bytes


class Countersignature(_Message, frozen=True):
    nonce: int
    record: bytes
    """The body of the interval's one countersigned record. It may be an earlier leader's."""


AuditRefusalReason = Literal[
    "interval_is_over", "outside_its_time", "log_lost", "log_unavailable", "other_directory", "malformed",
    "second_ladder", "second_set", "not_enrolled", "too_few_homes", "too_many_openings", "off_the_grid",
    "earlier_pass", "set_grew", "bench_not_left_out",
    "countersigned", "not_the_last_pass", "not_the_last_set", "prices_not_opened",
]  # fmt: skip


class AuditRefusal(_Message, frozen=True):
    nonce: int
    reason: AuditRefusalReason


AuditRequest = AskStanding | AskCanarySeals | AskOpening | AskCountersignature
AuditReply = AuditStanding | CanarySeals | Opening | Countersignature | AuditRefusal
AUDIT_REPLIES: dict[type[AuditRequest], type[AuditReply]] = {
    AskStanding: AuditStanding,
    AskCanarySeals: CanarySeals,
    AskOpening: Opening,
    AskCountersignature: Countersignature,
}
Request = Announce | RollCall | RecoveryRequest | Inspect
Reply = Present | Report | RecoveryReply | Statement
Message = (
    Request | Reply | Summon | Hello | NewDirectory | Refusal | Poll | Progress | Repeat
    | Propose | Dispatch | Shares | Ratio | Heartbeat | Gone | Recheck | Commit | Acted | Ping
    | AuditRequest | AuditReply
)  # fmt: skip

_PREFIX = msgspec.msgpack.encode((VERSION, None))[:-1]
_ANY_VERSION = re.compile(rb"\x92[\x00-\x7f]|[\x91-\x9f][\xa4-\xac][A-Z]")  # version 1 began with a name
_encoder = msgspec.msgpack.Encoder()
_decoder: msgspec.msgpack.Decoder[tuple[int, Message]] = msgspec.msgpack.Decoder(tuple[int, Message])


def turn_of(request: Request) -> Turn:
    return Turn(type(request).__name__, request.step if isinstance(request, RecoveryRequest) else 0)  # type: ignore[arg-type]


def encode(message: Message) -> bytes:
    return _encoder.encode((VERSION, message))


def decode(frame: bytes | bytearray | memoryview) -> Message:
    """Arrays in the result point into `frame`, so it must not be reused."""
    if frame[: len(_PREFIX)] != _PREFIX:
        raise (OtherVersion if _ANY_VERSION.match(frame) else Malformed)(f"it is not of version {VERSION}")
    try:
        return _decoder.decode(frame)[1]
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise Malformed(str(error)) from error


def pack(array: NDArray[np.generic]) -> memoryview:
    return np.ascontiguousarray(array).reshape(-1).view(np.uint8).data


def view(data: memoryview | bytes, kind: type[Scalar], *shape: int) -> NDArray[Scalar]:
    """`data` as an array, of any length if no shape is given."""
    try:
        array = np.frombuffer(data, kind).reshape(shape or -1)
    except ValueError as error:
        raise Malformed("an array has the wrong size") from error
    return array.view(np.uint8).astype(kind) if kind is np.bool_ else array
