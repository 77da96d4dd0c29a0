"""Within a cell's pass: between a host and its cell, and between neighbours. In the order of their use.

Hosts have their cell's own numbers. A bitmap of a host's agents has them in ascending order. Rows, proofs and
commitments are as in `hushgrid.proof`.
"""

import hashlib
from functools import cached_property
from typing import Annotated, Literal

import msgspec
import numpy as np

from hushgrid.consensus.plan import Role
from hushgrid.market.price_grid import price_grid
from hushgrid.market.units import Floats, Limits
from hushgrid.proof import MAX_PROBES
from hushgrid.proof.curve import SCALAR_BYTES
from hushgrid.proof.rows import CELL_BYTES
from hushgrid.protocol.messages.fields import (
    BaseMessage,
    ByAgent,
    ByNumber,
    Count,
    Hosts,
    Price,
    Seconds,
    Short,
    Word,
)
from hushgrid.protocol.messages.outer import HostSignature
from hushgrid.protocol.timeouts import PROMPT_S

MAX_PASSES_JOINED = 20
MAX_PLANS_JOINED = 100
"""Both are by a host, in an interval. Each is a chance to time it."""

Consensus = Literal["tree", "gossip"]
Source = Literal["tree", "gossip", "sum"]
"""What carried a total. With "sum", every host handed in its own row, and no gossip converged on them."""

RowBytes = Annotated[bytes, msgspec.Meta(max_length=CELL_BYTES * MAX_PROBES + SCALAR_BYTES)]
ByMember = Annotated[list[ByAgent], msgspec.Meta(max_length=1 << 16)]
ByEdge = Annotated[dict[int, Short], msgspec.Meta(max_length=1 << 16)]
"""Edges are numbered by `consensus.masks.edge_number`."""
Numbers = Annotated[bytes, msgspec.Meta(max_length=96)]
"""A mass at two prices and a weight, as `consensus.ratio.Mass` packs them."""


class InPass(BaseMessage, frozen=True, forbid_unknown_fields=True):
    """A pass has its own protocol, so a field too many is refused."""


# Before the gate.


class Prepare(InPass, frozen=True, tag="Prepare"):
    """Asks a host to send a seed along each of its out-edges, and to say which seeds it holds."""

    preparation: int
    """Random."""
    version: Count
    """Of the cell's directory."""
    stepped_over: Hosts
    """The absent hosts that backup neighbours stand in for, ascending."""
    asked_at: Seconds
    """On the cell's clock."""
    lacking: Hosts = []
    """The out-neighbours that have not got this host's seed."""
    follows: int = 0
    """The last preparation, if its seeds go on. Both ends of an edge then work the next one out."""
    fresh: Hosts = []
    """The neighbours whose edges get new seeds even so."""


class Seed(InPass, frozen=True, tag="Seed"):
    preparation: int
    seed: Short


class Ready(InPass, frozen=True, tag="Ready"):
    """Gives the hash of each seed, by neighbour. An edge counts only if its two ends give the same."""

    preparation: int
    exchange: int
    """Random. A host that restarts draws another, with other seeds, so it can't join a plan of the old."""
    sent: ByNumber[Short]
    heard: ByNumber[Short]
    asked_at: Seconds
    """That of the last `Prepare`, plus the time since it came. So the cell can tell the round trip."""
    saving_s: Seconds | None
    """How long a single home's disk last took. None until it knows: see `DiskSpeed`."""

    @property
    def has_a_slow_disk(self) -> bool:
        return (self.saving_s or 0.0) > PROMPT_S


class Echo(InPass, frozen=True, tag="Echo"):
    """A host sends it back at once. See `cell.closing`."""

    number: int


# After it.


class Announce(msgspec.Struct, frozen=True, array_like=True, dict=True, tag="Pass"):
    """A pass. It is the same in every cell. Its tag lets a server skip that of another protocol."""

    interval: Count
    number: Annotated[int, msgspec.Meta(ge=1, lt=2**31)]
    pass_id: int
    """Random."""
    version: Count
    """Of the whole fleet's directory."""
    gate_closed_at: Seconds
    probes: Annotated[list[Price], msgspec.Meta(min_length=1, max_length=MAX_PROBES)]
    token: Short = b""
    """The auditor's, for this interval."""
    outlook: Short = b""
    """The digest of the outlook that applies. A host whose bids came from another sits out."""
    consensus: Word = "tree"

    @cached_property
    def ladder(self) -> Floats:
        return np.array(self.probes)

    @cached_property
    def digest(self) -> bytes:
        """Proofs, seals and masks are bound to it."""
        return hashlib.sha256(msgspec.msgpack.encode(self)).digest()


class InPlan(InPass, frozen=True):
    plan: int
    """Random. A cell that runs a pass again makes a new plan."""


class Begin(InPlan, frozen=True, tag="Begin"):
    """Opens a pass at one host. The first of an interval closes its gate, if the host's clock has not."""

    announce: Announce
    exchange: int
    role: Role | None
    """None if only its generators take part."""
    without: ByAgent
    """A bitmap of its agents that may not take part."""
    wait_s: Seconds
    """For its children, once it has its own row. After that it waits only for an `Ask` with `last_call`."""


RefusalReason = Literal[
    "not_begun", "not_prepared", "replayed_announcement", "not_caught_up", "impossible_announcement",
    "too_many_passes", "second_token", "gate_not_closed", "missed_the_gate", "no_seal_key", "no_bids",
    "lacks_cover", "other_outlook", "journal_failed", "left_the_pass", "other_protocol",
]  # fmt: skip


class Refusal(InPlan, frozen=True, tag="Refusal"):
    reason: RefusalReason


class Bid(msgspec.Struct, frozen=True, array_like=True):
    """What a host's members hand in, apart from its masked row. See `consensus.members`."""

    down: ByAgent
    """A bitmap of its agents that are not in the pass."""
    proofs: ByMember
    """For its homes together, if any are in, and then for each generator."""
    generators: ByMember = []
    """Each generator's row, under its seal alone."""
    lacks_cover: bool = False
    """Whether it has only generators, since the plan would not hide the last home that the host has left."""
    salt: Short = b""
    """Of its homes' seal. See `consensus.salts`."""


class Branch(InPlan, frozen=True, tag="Branch"):
    """The sum of the masked rows of a host and of those below it. It goes to the host's parent."""

    hosts: Annotated[list[Count], msgspec.Meta(min_length=1, max_length=1 << 16)]
    """The sender is first."""
    row: RowBytes
    signed: HostSignature | None = None
    """So a parent can show what it was given. A root needs none."""


class Ask(InPlan, frozen=True, tag="Ask"):
    """Lists all that a host still owes."""

    heard: Count
    """The `number` of its newest `HandIn`. It does not repeat what it sent later, which is on its way."""
    bid: bool = False
    row: bool = False
    branches: Hosts = []
    """By their first host: its own, if it is a root, or one that a child gave it."""
    keys: Hosts = []
    """Of its edges with these neighbours, which are absent."""
    evidence: bool = False
    seeds: Hosts = []
    """Of its edges with these neighbours, which claim other masks."""
    last_call: bool = False
    """Its children have had their turn. An ask that says nothing else needs no answer."""


class Evidence(msgspec.Struct, frozen=True, array_like=True):
    """What shows that a host has added up truly, once its cell's total has failed."""

    masks: ByEdge
    """A commitment to each."""
    given: Annotated[list[Branch], msgspec.Meta(max_length=1 << 12)]
    """The children's branches that it added to its row."""


class HandIn(InPlan, frozen=True, tag="HandIn"):
    """Gives the cell some of what a host owes. An empty one says that the host is at work."""

    number: Count
    """It counts from 1 in each plan."""
    bid: Bid | None = None
    row: RowBytes | None = None
    branches: Annotated[list[Branch], msgspec.Meta(max_length=1 << 12)] = []
    keys: ByEdge = {}
    evidence: Evidence | None = None
    seeds: ByEdge = {}


class Out(InPlan, frozen=True, tag="Out"):
    """The host is absent, and its neighbours will show their keys. So it must send no row from now on."""


# Once the price is known.


class Gossip(InPlan, frozen=True, tag="Gossip"):
    """Starts gossip at a host, keeps it going, and asks for its `Estimate`."""

    gossip: int
    """Random. A new leader starts gossip again."""
    columns: tuple[Count, Count]
    fanout: Annotated[int, msgspec.Meta(ge=1, le=64)]
    rounds: Annotated[int, msgspec.Meta(ge=1, le=30_000)]
    """It plays until it has played so many."""
    hosts: Annotated[int, msgspec.Meta(ge=1, lt=2**31)]
    """How many took part at first."""
    out: Hosts
    into: Hosts
    extra: Numbers = b""
    """For one host: the part of the total that none of them holds."""
    version: Count = 0
    """It rises when hosts are lost. Their neighbours then have fewer edges, and `extra` has their mass."""


class Share(InPlan, frozen=True, tag="Share"):
    gossip: int
    round: Count
    next_round: Count
    """In which this edge will next carry anything."""
    running_sum: Numbers


class Estimate(InPlan, frozen=True, tag="Estimate"):
    gossip: int
    round: Count
    total: Numbers
    late: Hosts = []
    """The in-neighbours whose shares are several rounds behind."""
    version: Count = 0
    given: Numbers = b""
    """All that it has sent along the edges which that version lacks, less all that it has heard."""


class Masses(InPass, frozen=True, tag="Masses"):
    """Each cell's sealed total at the record's two prices, and its weight. A host adds them up."""

    pass_id: int
    cells: Annotated[list[Numbers], msgspec.Meta(max_length=1 << 14)]


class Ratio(InPass, frozen=True, tag="Ratio"):
    """The sum of the `Masses`, on its way from host to host."""

    pass_id: int
    mass: Numbers


class AskMasses(InPass, frozen=True, tag="AskMasses"):
    """From a host that none of its neighbours has given the ratio."""

    pass_id: int


ToCell = Ready | Echo | Refusal | HandIn | Estimate | AskMasses
PassFromHosts = ToCell | Seed | Branch | Share | Ratio
PassMessage = PassFromHosts | Prepare | Begin | Ask | Out | Gossip | Masses
"""The kinds whose frames carry the pass's protocol."""


def widest_row_bytes(limits: Limits) -> int:
    """Returns the size of a row on the whole grid."""
    return CELL_BYTES * len(price_grid(limits)) + SCALAR_BYTES
