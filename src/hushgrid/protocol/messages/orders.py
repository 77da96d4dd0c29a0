"""Between the leader and whoever runs a cell: a concentrator, or the leader itself."""

from typing import Annotated, Literal

import msgspec

from hushgrid.protocol.messages.fields import (
    BaseMessage,
    ByAgent,
    ByNumber,
    Count,
    Hash,
    Hosts,
    RecordBody,
    Records,
    Seconds,
    Word,
)
from hushgrid.protocol.messages.outer import HelloSummary, Late
from hushgrid.protocol.messages.passes import Masses
from hushgrid.protocol.messages.receipts import Receipts
from hushgrid.protocol.messages.steps import AskSteps, CellSteps
from hushgrid.protocol.messages.totals import AwaitHosts, Begun, Gossiped, RunGossip, Sum, Summed

HEADS_LISTED = 4


class Deliver(BaseMessage, frozen=True, tag="Deliver"):
    """Committed records, in order."""

    records: Records
    newest: bool
    greeted: int
    """They are only for hosts that had been greeted before the ledger was asked: so many."""
    wait_s: float = 0.0
    damaged_from: Count | None = None
    """From this interval up to these records, the ledger's can't be read, or hosts could not verify them."""


class Delivered(BaseMessage, frozen=True, tag="Delivered"):
    acted_at: Seconds
    """The market's time, when the last host said that it had acted."""


class TraceChain(BaseMessage, frozen=True, tag="TraceChain"):
    """Asks for this record, which the ledger has lost, and for those before it."""

    interval: Count
    hash: Hash


class Traced(BaseMessage, frozen=True, tag="Traced"):
    records: Records
    """Whole, and newest first, as far as hosts have shown them."""


CellRequest = AwaitHosts | Sum | RunGossip | AskSteps | TraceChain | Deliver
CellReply = Begun | Summed | Gossiped | CellSteps | Traced | Delivered


class CellSettings(msgspec.Struct, frozen=True, array_like=True):
    """From the leader's timetable and tuning."""

    period_s: float | None
    deadline_s: float
    silence_s: float
    takeover_s: float
    rejoin_s: float
    start_s: float
    max_passes: int


class Orders(BaseMessage, frozen=True, tag="Orders"):
    """All that the leader now wants of a concentrator. It is its heartbeat too, and needs no history."""

    term: int
    """The auditor's number for this leader's term. A concentrator obeys the highest."""
    spell: int
    """Drawn afresh by each leader. Cell 0's hosts and those of the sample are then summoned again."""
    life: int | None
    """Of the concentrator, as it last said. To one that has restarted since, the rest means nothing."""
    cells: Hosts
    settings: CellSettings
    version: Count
    next_interval: Count
    head_hash: Hash | None
    offset_s: float
    """Of the market's time from the concentrator's monotonic clock. It errs towards the future."""
    time_is_agreed: bool
    is_serving: bool
    """The leader has taken over, so hosts may be sent what they lack."""
    cannot_read: bool
    """The ledger, for hosts that are behind."""
    turn: Count
    requests: ByNumber[CellRequest]
    """By cell, until they are acknowledged."""
    catch_up: Deliver | None
    masses: Masses | None
    """For the newest record, until the cells have them."""
    prepare_at: Seconds | None
    """The market's time from which the next interval is prepared. None if it has no gate, or is too late."""
    moves: ByNumber[Count] = {}
    """By cell: how far it has been passed along the concentrators. It is kept for the next leader."""
    uptime_s: float = 0.0
    """The concentrator's monotonic clock stood at least here."""
    deliver: Deliver | None = None
    """It stands for the same request to every cell, so that a record travels once."""
    held: ByNumber[tuple[int, int]] = {}
    """By cell: the checksums of the state that the leader holds. See `cell.reports`."""
    confirmed: int = 0
    """As `Deliver.greeted`, for the records that the concentrator has kept."""
    one_by_one: Hosts = []
    """The cells whose receipts it must not bundle."""
    is_gate_closed: bool = False
    """Some cell is being asked for a sum, although it may be none of these."""


Complaint = Literal[
    "disconnected",
    "silent",
    "isolated",
    "refused",
    "no_bids",
    "missed_the_gate",
    "gate_not_closed",
    "other_outlook",
    "wrong_clock",
    "second_token",
    "no_seal_key",
    "nonsense",
    "spoiled_the_total",
    "false_power",
    "keeps_restarting",
]
"""Why a host, or some of its agents, lost their place in an interval."""
TOO_SLOW: tuple[Complaint, ...] = ("silent", "isolated")
PROVEN: tuple[Complaint, ...] = ("spoiled_the_total", "false_power")


class HostHealth(msgspec.Struct, frozen=True):
    host: int
    agents: int
    state: Word
    """It is "up", "slow" (connected, but dropped from the latest interval) or "gone" (not connected)."""
    complaint: Word | None = None
    """From the latest interval."""
    damaged: int = 0
    """Files of its journal that it has set aside in the last day."""


class PriceChecks(msgspec.Struct, frozen=True):
    """What the devices made of a recent record. The counts are of participants."""

    interval: int | None = None
    agreeing: int = 0
    unknown: int = 0
    holding: dict[int, Word] = {}
    """Hosts whose devices hold because the record contradicts itself, and how it does."""


class Releases(msgspec.Struct, frozen=True):
    """How many of a cell's connected hosts run each release, by their hellos."""

    hosts: Annotated[dict[Word, Count], msgspec.Meta(max_length=64)] = {}
    speakers: Annotated[dict[Count, Count], msgspec.Meta(max_length=64)] = {}
    """By protocol. A host may speak several."""
    protocol: Count | None = None
    """That of the cell's next pass."""
    sitting_out: Count = 0
    """They don't speak it, or the server that runs the cell doesn't."""
    served: Annotated[tuple[Count, ...], msgspec.Meta(max_length=8)] = ()
    """The protocols that this server speaks."""


class HostsHealth(msgspec.Struct, frozen=True, array_like=True):
    """Of one cell. Hosts and agents have their numbers in the whole fleet."""

    up: Count
    slow: Count
    listed: list[HostHealth]
    forked: Count | None
    """A host whose newest record is not the ledger's."""
    price_checks: PriceChecks
    next_interval: Count
    acted: ByAgent
    """int32 runs of the agents that say that they moved to a fresh setpoint on the record before that."""
    releases: Releases = Releases()
    receipts: Receipts = Receipts()
    """The agents that gave one are here, and not in `acted`. Only these count from a concentrator."""
    late: Annotated[tuple[Late, ...], msgspec.Meta(max_length=16)] = ()


class Witnesses(msgspec.Struct, frozen=True, array_like=True):
    """What a cell's hosts have said of the ledger's end. The first four count their agents."""

    nothing_newer: Count = 0
    empty: Count = 0
    """They hold no record at all."""
    ahead: Count = 0
    forked: Count = 0
    missing_hosts: Count = 0
    """Those that are silent, ahead or forked."""
    missing: Hosts = []
    """The largest few of them."""
    sampled: ByNumber[HelloSummary] = {}
    """By host: the answers of those in the fleet's sample."""


class CellState(msgspec.Struct, frozen=True, array_like=True):
    has_heard_enough: bool
    """For a new leader to begin."""
    witnesses: Witnesses | None
    """Until it has begun."""
    heads: Annotated[list[RecordBody], msgspec.Meta(max_length=HEADS_LISTED)]
    """The headers of the newest genuine records that its hosts hold, and the ledger lacks."""
    clock_offset_s: float | None
    """Of the time that most of its agents' hosts have reached, from the concentrator's monotonic clock."""
    wants_records_from: Count | None
    has_other_directory: bool
    """It lacks the one that the request names."""
    has_masses_of: int | None
    """The pass whose `Masses` it was last given."""
    turn: Count
    reply: CellReply | None
    health: HostsHealth | None
    """None if the leader has it already."""
    fleets_offset_s: float | None = None
    """Like `clock_offset_s`, but no one host can hold it back."""
    latest_offset_s: float | None = None
    """Of the latest clock of any of its hosts."""
    unheard_s: float = 0.0
    """For how long it has waited for a word from any of its hosts."""
    is_held_up: bool = False
    """It waits for the auditor, or for hosts that may be changing brokers. That does not make it late."""
    awaits_the_auditor: bool = False
    """Its total lacks only the auditor's answer to its proofs."""
    is_cut_off: bool = False
    """No broker has worked for about `REDIAL_S`, or hardly a host has answered a record for so long."""


class CellStates(BaseMessage, frozen=True, tag="CellStates"):
    """A concentrator sends this in answer to all orders, and when a cell has news."""

    spell: int
    life: int
    uptime_s: Seconds
    version: Count
    greeted: int
    """A count that rises with each hello that it takes."""
    cells: ByNumber[CellState]
    """Only those that differ from what the leader holds."""
    moves: ByNumber[Count] = {}
    """As in the last orders that it obeyed, whoever gave them."""
    is_behind: bool = False
    """As in `Acted`, of the last `Orders.uptime_s`."""
    has_an_auditor: bool = True
    """Whether any replica is connected to it. Without one, its cells can have no total."""
