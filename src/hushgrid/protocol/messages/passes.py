"""Within a cell's pass: between a host and its cell, and between neighbours. In the order of their use.

Arrays' rows follow orders that both ends derive from the graph: a host's agents ascending, and its in-edges
and out-edges by edge number. Hosts and agents have their cell's own numbers, unless a field says otherwise.
"""

import hashlib
from functools import cached_property
from typing import Annotated, Literal

import msgspec
import numpy as np

from hushgrid.consensus.masks import SECRET_ROUNDS
from hushgrid.fleet.directory import MAX_AGENTS
from hushgrid.market.price_grid import price_grid
from hushgrid.market.units import Floats, Limits
from hushgrid.protocol.messages.fields import (
    Arrays,
    BaseMessage,
    ByAgent,
    Count,
    Hosts,
    Int64,
    Patience,
    Price,
    Round,
    Seconds,
    Short,
)

MOST_COPIES = 3
MAX_PASSES_JOINED = 20
"""By a host, in an interval. Each is a chance to time it."""
MAX_PROBES = 8192
FIRST_OPEN_ROUND = SECRET_ROUNDS + 1
"""Rounds count through the pass: the secret ones, one for the masked inputs, then the open ones."""
VOID, COUNTED = -2, -1
"""In a roll call: an edge that has no turn in a tree."""
_OTHER_COLUMNS = 64  # the canaries, the checksum, the weight, and what names the row


Consensus = Literal["tree", "gossip"]
Source = Literal["tree", "gossip", "sum"]
"""What gave a total: one device's ratio, or the leader's sum of the devices' masked values."""


class Announce(BaseMessage, frozen=True, dict=True, tag="Announce"):
    """Opens a pass. The first of an interval closes its gate."""

    interval: Count
    number: Annotated[int, msgspec.Meta(ge=1, lt=2**31)]
    pass_id: int
    """Random, but for its low bits. Later messages of the pass quote it, and it seeds the canaries."""
    version: Count
    gate_closed_at: Seconds
    off_roster: Hosts
    """Hosts that are not in this pass, ascending. Without `backups`, perhaps only neighbouring ones."""
    backups: bool
    probes: Annotated[list[Price], msgspec.Meta(min_length=1, max_length=MAX_PROBES)]
    fanout: Annotated[int, msgspec.Meta(ge=0, le=64)]
    """Neighbours a round in gossip. Zero means the tree."""
    silence_s: Patience
    """The least patience that the pass can have: see `wait`."""
    token: Short = b""
    """The auditor's, for this interval."""
    outlook: Short = b""
    """The digest of the outlook that applies. A host whose bids came from another sits out."""
    cell_version: Count | None = None
    """Of this cell's directory, if there are several cells. Seals are bound to it."""
    reader: Count | None = None
    """The host that then adds up the cells' ratios, by its number in the whole fleet."""
    crashed: Annotated[bytes, msgspec.Meta(max_length=MAX_AGENTS // 8 + 1)] = b""
    """A bitmap of agents that are not in this pass, though their hosts are. Backups step over them too."""
    copies: Annotated[int, msgspec.Meta(ge=1, le=MOST_COPIES)] = 1
    """Of each secret message. Nobody asks for one again, and a home with few edges can't spare any."""

    @property
    def stepped_over(self) -> tuple[tuple[int, ...], bytes]:
        """Hosts and homes, as `draw_edges` takes them."""
        return tuple(self.off_roster) if self.backups else (), self.crashed

    @property
    def directory_version(self) -> int:
        """Of the one that a host holds."""
        return self.version if self.cell_version is None else self.cell_version

    @property
    def turn(self) -> int:
        """A request's place in its pass. Its reply has the same."""
        return 0

    @cached_property
    def ladder(self) -> Floats:
        return np.array(self.probes)

    @cached_property
    def absent(self) -> frozenset[int]:
        return frozenset(self.off_roster)

    @cached_property
    def digest(self) -> bytes:
        """Of all that must be the same in every cell. Seals are bound to it."""
        return msgspec.structs.replace(self, backups=False, cell_version=None, crashed=b"").cell_digest

    @cached_property
    def cell_digest(self) -> bytes:
        """Of all that must be the same at every host of a cell. Neighbours' messages are bound to it."""
        common = self if self.backups else msgspec.structs.replace(self, off_roster=[])
        return hashlib.sha256(msgspec.msgpack.encode(common)).digest()

    @property
    def consensus(self) -> Consensus:
        return "gossip" if self.fanout else "tree"


class InPass(BaseMessage, frozen=True, forbid_unknown_fields=True):
    """A field too many is refused: an array keeps its whole frame in memory, and nothing would count it."""

    pass_id: int


RefusalReason = Literal[
    "replayed_announcement", "not_caught_up", "other_directory", "impossible_announcement",
    "too_many_passes", "too_few_homes", "second_token", "gate_not_closed", "missed_the_gate", "no_seal_key",
    "no_bids", "other_outlook", "journal_failed", "left_the_pass", "still_saving", "other_protocol",
]  # fmt: skip


class Refusal(InPass, frozen=True, tag="Refusal"):
    reason: RefusalReason
    pass_number: Count


SharesKind = Literal["secret", "masked_input", "open"]


class Shares(InPass, frozen=True, tag="Shares"):
    """One round's messages from the agents of one host to their neighbours on another."""

    round: Round
    edges: memoryview
    """int32, ascending: positions among the edges from the one host to the other."""
    totals: memoryview
    """int64, a row for each of `edges`: the edge's running total, or its sender's masked input."""
    last: bool = True
    """No more of this round will follow on this link."""
    digest: Short = b""
    """Of the announcement, in the secret rounds. So an edge counts only if both ends were shown the same."""
    keys: ByAgent = b""
    """For `consensus.inspection`: the link's in the secret rounds, and then one with each masked input."""

    @property
    def phase(self) -> SharesKind:
        if self.round < SECRET_ROUNDS:
            return "secret"
        return "masked_input" if self.round == SECRET_ROUNDS else "open"


class SignedRatio(msgspec.Struct, frozen=True, array_like=True):
    columns: Annotated[list[Int64], msgspec.Meta(max_length=MAX_PROBES + 64)]
    """The reader's mass at the two prices, then its canaries and its weight. A cell's has every probe."""
    signature: Short
    certificate: Annotated[bytes, msgspec.Meta(max_length=2048)]
    """Of the reader's host."""


class Ratio(InPass, frozen=True, tag="Ratio"):
    """In a tree: the reader's ratio, on its way from host to host."""

    ratio: SignedRatio


class CellRatios(InPass, frozen=True, tag="CellRatios"):
    """To the fleet's reader: what each cell's own reader has signed, by that one's host."""

    ratios: Annotated[dict[Count, SignedRatio], msgspec.Meta(max_length=1 << 14)]


class Present(InPass, frozen=True, tag="Present"):
    alive: memoryview
    """bool by agent."""
    heard: memoryview
    """bool by in-edge: its secret message has come."""

    turn = 0


class RollCall(InPass, frozen=True, tag="RollCall"):
    """One host's part of the roll call."""

    homes: Count
    """How many are present in the whole fleet."""
    present: memoryview
    """bool by agent."""
    turns_in: memoryview
    turns_out: memoryview
    """int16 by edge: `VOID`, `COUNTED`, or the open round in which a tree passes mass along it."""
    rounds: Round
    """Open rounds to run."""
    patience_s: Patience
    reader: Count
    """The agent that a tree leads to."""

    turn = 3


class CommitmentRequest(InPass, frozen=True, tag="CommitmentRequest"):
    """An inspection begins. Its edges count as in this roll call, which is sent again once it is over."""

    roll: RollCall
    challenge_hash: Short
    key: Int64
    """For `consensus.receipts`, under this host's seal."""

    turn = 1


class CommitmentReply(InPass, frozen=True, tag="CommitmentReply"):
    inputs: memoryview
    """Each agent's masked input and its receipt, encrypted."""
    to_rows: ByAgent
    """The commitments to those."""
    to_edges: ByAgent
    """To the secret messages of its counted edges that have a prover at either end: in, and then out."""
    to_noise: Short = b""
    """Only a prover gives it."""

    turn = 1


class ProofRequest(InPass, frozen=True, tag="ProofRequest"):
    seed: Short

    turn = 2


class ProofReply(InPass, frozen=True, tag="ProofReply"):
    """About the counted edges that have a prover at either end. Only a prover gives the last two."""

    heard: memoryview
    """int64 by in-edge: the digest of its answer."""
    sent: memoryview
    """int64, a row of trials for each out-edge."""
    seal: ByAgent
    opening: ByAgent

    turn = 2


class Report(InPass, frozen=True, tag="Report"):
    """The open rounds are over, and the running sums are closed."""

    alive: memoryview
    holding: memoryview
    """bool by agent: it still has mass."""
    sent: memoryview
    """int16 by out-edge: the last round in which its running sum changed, or -1."""
    heard: memoryview
    """int16 by in-edge: the newest open round heard, or -1."""
    masked_inputs: memoryview
    """bool by in-edge: a copy of the sender's masked input is held."""
    generators: memoryview
    """int64, a row for each of its generators: its power at each probe, under its seal alone."""
    generators_checksum: Int64
    """Of the sum of those rows."""
    keys: ByAgent = b""
    """In an inspection: those that came with the copies."""

    turn = RollCall.turn


class _InSteps(InPass, frozen=True):
    step: Annotated[int, msgspec.Meta(ge=1, lt=2**31)]
    """Counts through the recovery, and on through the repair."""

    @property
    def turn(self) -> int:
        return RollCall.turn + self.step


class RecoveryRequest(_InSteps, frozen=True, tag="RecoveryRequest"):
    evicted: memoryview
    """int32: this host's neighbours that are evicted."""
    wanted: Arrays
    """int32 for each `consensus.recovery.Fact`: positions of agents or edges."""
    key: Int64 | None = None
    """For `consensus.receipts`, under this host's seal."""


class RecoveryReply(_InSteps, frozen=True, tag="RecoveryReply"):
    given: Arrays
    """bool for each thing wanted."""
    rows: Arrays
    """int64, a row for each thing given."""
    ratio: SignedRatio | None = None
    """From a cell's reader, with its mass."""
    receipts: Arrays = []
    """int64, likewise."""
    keys: Arrays = []
    """In an inspection, likewise: the key of its commitment, if the fact has one."""


class RepairRequest(_InSteps, frozen=True, tag="RepairRequest"):
    """The certificate has failed. Asks for these agents' masked inputs, as if only these edges counted."""

    present: memoryview
    """bool by agent."""
    counted_in: memoryview
    counted_out: memoryview
    """bool by edge."""
    key: Int64 | None = None


class RepairReply(_InSteps, frozen=True, tag="RepairReply"):
    alive: memoryview
    """bool by agent."""
    masked_inputs: memoryview
    """int64, one row: their sum."""
    sent: memoryview
    heard: memoryview
    """int64, a row for each edge: the canaries of its secret message, and its mismatch with its checksum."""
    receipt: memoryview | None = None
    """int64, for `masked_inputs`."""
    given_up: ByAgent = b""
    """From a prover. int64: the secret messages of the edges that it has lost, in and then out."""
    keys: ByAgent = b""
    """Of its commitments to those."""


class Hurry(BaseMessage, frozen=True, tag="Hurry"):
    """A request again, to a host that is late. It means: reply now, with what you have."""

    request: Announce | CommitmentRequest | ProofRequest | RollCall | RecoveryRequest | RepairRequest


Request = Announce | CommitmentRequest | ProofRequest | RollCall | RecoveryRequest | RepairRequest
Reply = Present | CommitmentReply | ProofReply | Report | RecoveryReply | RepairReply
PassFromHosts = Reply | Refusal | Shares | Ratio
PassMessage = PassFromHosts | Request | Hurry | CellRatios
"""The kinds whose frames carry the pass's protocol. A new kind is named in one of these two lines."""
REPLIES: dict[type[Request], type[Reply]] = {
    Announce: Present,
    CommitmentRequest: CommitmentReply,
    ProofRequest: ProofReply,
    RollCall: Report,
    RecoveryRequest: RecoveryReply,
    RepairRequest: RepairReply,
}


def widest_row_bytes(limits: Limits) -> int:
    """A row is one agent's or one edge's values at every price of a ladder, at most the whole grid."""
    return 8 * (len(price_grid(limits)) + _OTHER_COLUMNS)
