"""Between a host and its cell, outside any pass: greetings, the directory, records and the signed head.

These messages are frozen, so that nodes of any two releases can exchange them. A message only gains fields,
at its end and with defaults, and a reader skips the fields and kinds that it does not know. No field has a
closed list of words, or is a `memoryview`, which would keep skipped bytes in memory.
"""

from collections.abc import Iterable
from typing import Annotated, Literal

import msgspec

from hushgrid.protocol.messages.fields import (
    BaseMessage,
    ByAgent,
    Count,
    Hash,
    Records,
    Seconds,
    SetpointsCopy,
    Short,
    Word,
)

MAX_PASSES = 1000
HELLO_RECORDS_BYTES = 1 << 18
"""A message that gives records back takes no further one once it holds this much."""
RECORDS_AT_ONCE = 64
ASKS_A_NOTICE = 2
Contradiction = Literal[
    "off_the_ladder", "no_bracket", "wrong_fill", "wrong_price", "wrong_sums", "wrong_generator"
]
"""Those that this release finds. On the wire, any `Word` is one."""


class PriceCheck(msgspec.Struct, frozen=True, array_like=True):
    """How many participants found a record's totals from their own ratio, and how many did not."""

    interval: Count
    agreeing: Count
    unknown: Count


class Late(msgspec.Struct, frozen=True, array_like=True):
    """Agents that acted on an earlier record, and have yet to be credited: see `protocol.late_acts`."""

    record_hash: Hash
    agents: ByAgent
    """int32, by their numbers in the whole fleet."""
    codes: ByAgent
    """The receipt of each."""


class Acted(BaseMessage, frozen=True, tag="Acted"):
    """Where a host stands. It answers each `Commit` and `NewDirectory` with this, once it is dealt with."""

    life: int
    """Drawn afresh whenever the host reads its journal back, since it may then have gone back in time."""
    uptime_s: Seconds
    """Its monotonic clock, which also puts these messages in order."""
    clock: Seconds
    """Its wall clock."""
    gate_clock: Seconds
    """The time by which it closes gates. That follows a jump of the wall clock only if the market agrees."""
    version: Count
    next_interval: Count
    """The first interval for which the host has no record."""
    idle: ByAgent
    """int32: its agents, retired ones too, that did not move to a fresh setpoint on the newest record."""
    damaged: Count
    """How many files of its journal it has lately had to set aside."""
    contradiction: Word | None
    """Why its devices hold, although the newest record is fresh and counts them in."""
    price_check: PriceCheck | None
    """Of the record before the newest. If the newest raises an alarm, another `Acted` brings that at once."""
    jump: Count = 0
    """Unless zero: its wall clock has jumped, so it may have been suspended, and asks for the time."""
    is_behind: bool = False
    """Its monotonic clock had not reached the last `Commit.uptime_s`, so one of the two has been slewed."""
    copy: SetpointsCopy = b""
    """Its newest setpoints, which only it can read: see `device.setpoints_copy`."""
    receipts: ByAgent = b""
    """To a concentrator, one for each agent that is not idle, in order: see `protocol.receipts`."""
    late: Late | None = None
    acted_ago_s: Seconds = 0.0
    """Since its equipment last took setpoints."""


class Summon(BaseMessage, frozen=True, tag="Summon"):
    """A leader asks a host where it stands."""

    next_interval: Count
    """The first for which the ledger has no record."""
    nonce: int
    spell: int | None = None
    """Of a leader that is taking over."""
    records_through: Count | None = None
    """Asks for the records that the ledger lacks, from this interval backwards."""
    copy: SetpointsCopy = b""
    """The last that the host sent, if it may have restarted since."""


class HostSignature(msgspec.Struct, frozen=True, array_like=True):
    """On an answer that servers pass on: see `testimony`."""

    signature: Short
    certificate: Annotated[bytes, msgspec.Meta(max_length=2048)]


class Hello(BaseMessage, frozen=True, tag="Hello"):
    nonce: int
    """The summons' own."""
    standing: Acted
    head_hash: Hash | None
    records: Records
    """Newest first: those asked for, or else its newest alone, if the ledger lacks that."""
    release: Word
    protocols: Annotated[tuple[Count, ...], msgspec.Meta(max_length=8)]
    """Of the passes that it can join. While its cell speaks another, it sits out."""
    pass_interval: Count
    pass_number: Annotated[int, msgspec.Meta(ge=0, le=MAX_PASSES)]
    """The newest pass that the host has seen, or zero."""
    gate_closed_at: Seconds
    signed: HostSignature | None = None
    """Of its `HelloSummary`, for a leader that is taking over."""
    is_head_signed: bool = False
    """Its newest record names its signer. It is part of the statement that every release signs."""
    keeps_seeds: bool = False
    """It can read a `Prepare` that follows another."""
    running_s: Seconds | None = None
    """Since it started. No cell waits for a home that has started since the gate."""


class HelloSummary(msgspec.Struct, frozen=True, array_like=True):
    """What a `Hello` says of the ledger's end."""

    next_interval: Count
    head_hash: Hash | None
    signed: HostSignature | None = None
    is_head_signed: bool = False


class Accusation(BaseMessage, frozen=True, tag="Accusation"):
    """A host tells its servers that it has cut off another. A concentrator passes that on."""

    host: Count
    offence: Word
    accuser: Count = 0
    """It counts only from a concentrator."""


class NewDirectory(BaseMessage, frozen=True, tag="NewDirectory"):
    signed: ByAgent


class Commit(BaseMessage, frozen=True, tag="Commit"):
    """Committed records, in order. With none, it only tells the time and asks for an `Acted`."""

    records: Records
    newest: bool
    """The last of them is the ledger's head, so devices may act on it."""
    life: int
    """Of the host, as it last said. To a host that has restarted since, `newest` means nothing."""
    clock: Seconds
    """The market's time when this was sent."""
    uptime_s: Seconds
    """The host's monotonic clock stood at least here by then. So the host can bound the time in transit."""
    after_damage: bool = False
    """The records between the host's newest and these are damaged or can't be verified: pass over them."""
    jump: Count = 0
    """The host's that this answers. So it was sent after that jump, and two clocks agree on its time."""
    answer_after_s: Seconds = 0.0
    """The host acts at once, but keeps its `Acted` out of the way of other hosts' records for so long."""


class Committed(BaseMessage, frozen=True, tag="Committed"):
    """A notice that follows the `Commit` of a new record. A host that lacks that record asks for it."""

    interval: Count


class AskRecord(BaseMessage, frozen=True, tag="AskRecord"):
    interval: Count


class GateClosed(BaseMessage, frozen=True, tag="GateClosed"):
    """With intervals back to back, it lets a slow disk save its bids before a pass has been announced."""

    interval: Count


class Ping(BaseMessage, frozen=True, tag="Ping"):
    """Any coordinator may send one at any time. A host or an auditor sends it back."""


class ToAuditor(BaseMessage, frozen=True):
    nonce: int
    """The reply quotes it."""
    interval: Count


class AskHead(ToAuditor, frozen=True, tag="AskHead"):
    """From a host that must know whether its journal is an old copy. See `cell.head_relay` for its way."""


class SignedHead(BaseMessage, frozen=True, tag="SignedHead"):
    nonce: int
    next_interval: Count
    hash: Hash | None
    at: Seconds
    """The auditor's time."""
    signature: Short = b""


class SignedTime(BaseMessage, frozen=True, tag="SignedTime"):
    """Answers `AskHead` while the auditor's log is in doubt, as it is before the first record."""

    nonce: int
    at: Seconds
    signature: Short = b""


OuterFromHosts = Hello | Acted | Accusation | Ping | NewDirectory | AskHead | AskRecord
OuterMessage = OuterFromHosts | Summon | Commit | Committed | GateClosed | SignedHead | SignedTime


def one_batch(bodies: Iterable[bytes]) -> list[bytes]:
    """Returns as many of the first of these records as one message gives back."""
    batch: list[bytes] = []
    for body in bodies:
        batch.append(body)
        if len(batch) == RECORDS_AT_ONCE or sum(map(len, batch)) >= HELLO_RECORDS_BYTES:
            break
    return batch
