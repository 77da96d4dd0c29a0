"""What the leader asks of a cell to get its total, and the answers. They travel inside `orders`."""

from typing import Annotated, Literal

import msgspec

from hushgrid.consensus.certificate import Totals
from hushgrid.protocol.messages.fields import BaseMessage, ByAgent, Count, Hosts, Int64, Seconds, Short, Word
from hushgrid.protocol.messages.passes import Announce, SignedRatio


class CellGate(msgspec.Struct, frozen=True, array_like=True):
    interval: Count
    version: Count
    """Of the cell's directory."""
    inherited: bool
    """An earlier leader may have begun the interval."""
    homes_needed: int
    """Of this cell, if every home of the others took part."""
    agents_elsewhere: Count
    generators_out: tuple[Count, ...] = ()
    """By the operator's order, and by their numbers in the whole fleet."""


class AwaitHosts(BaseMessage, frozen=True, tag="AwaitHosts"):
    """The gate is due. Wait for hosts that are a moment from being ready."""

    inherited: bool


class Begun(BaseMessage, frozen=True, tag="Begun"):
    """What the hosts say that an earlier leader had done of the interval."""

    passes: Count
    gate_closed_at: Seconds | None


class Muster(BaseMessage, frozen=True, tag="Muster"):
    """Ends any pass, and asks who could be in the next."""

    gate: CellGate
    forgive: bool
    """There are too few without those that have been dropped."""
    may_find_imbalance: bool = False
    """Then a generator that was late once is asked again."""
    too_late: ByAgent = b""
    """A bit by agent: the homes that were left out of a set that the auditor has opened in this interval."""


class Mustered(BaseMessage, frozen=True, tag="Mustered"):
    hosts: Count
    agents: Count
    homes: Count
    absent_hosts: Count
    greeted: int
    """It rises with each host that connects."""
    reader: Count | None
    """Its best host for adding up the cells' ratios."""


class Sum(BaseMessage, frozen=True, tag="Sum"):
    """Run a pass. It comes again when the auditor has given the seals."""

    announce: Announce
    """With nobody off the roster yet. `backups` insists on them, if anybody is."""
    hurry_in_s: float
    """Until gossip must end."""
    deadline_in_s: float
    """Until the interval's, or until the leader may give up on the cell."""
    may_find_imbalance: bool
    """Then a generator is worth more time, and one that has only missed the pass is worth another."""
    canary_seals: ByAgent | None = None
    """int64 by agent."""
    begin_in_s: float = 0.0
    keys: ByAgent | None = None
    """They come with the seals: see `CanarySeals`."""
    is_last_resort: bool = False
    """Backups, patience and copies have all been tried, so more homes may sit out for want of cover."""
    seed: Short = b""
    seal_digests: ByAgent = b""
    """These come with the seals too."""


class SummedReceipts(msgspec.Struct, frozen=True, array_like=True):
    """For the rows that a correction is made of, or the readers' mass: see `consensus.receipts`."""

    names: ByAgent
    sums: ByAgent
    """int64: of what went with those rows. For the auditor, only as it is `shown`."""
    tops: ByAgent
    """int64 by column: the sums of the rows' top halves."""
    readers: ByAgent = b""
    """If there are several cells: the names of their readers' rows, whose pads are in the fleet's ratio."""


class Folds(msgspec.Struct, frozen=True, array_like=True):
    """Of the rows that a `SummedReceipts` is for. The auditor can check them, and learns nothing."""

    names: ByAgent
    numbers: ByAgent
    """int64: one fold for all the rows, or one for each host's, in ascending order."""


class CellTotal(msgspec.Struct, frozen=True, array_like=True):
    """Certified, and still sealed at the probes."""

    participants: ByAgent
    """bool by agent."""
    total: ByAgent
    correction: ByAgent
    """int64 by column. The correction is all of the total that is not in the readers' mass."""
    has_ratio: bool
    ratio: tuple[Count, SignedRatio] | None
    """If there are several cells: its reader's host, and what that has signed."""
    repaired: bool
    gossiped: Totals | None
    generators: ByAgent
    """int64, a row for each generator among the participants."""
    generators_checksum: Int64 = 0
    """Of the sum of those rows."""
    receipts: SummedReceipts | None = None
    mass_receipts: SummedReceipts | None = None
    """For the correction, and for the rest of the total. Without them, no record is countersigned."""


CellFailure = Literal[
    "overtaken", "too_few_homes", "too_few_answered", "too_little_cover", "stripped_of_cover", "links_reset",
    "generator_silent", "generator_back", "failed_certificate",
]  # fmt: skip


class Summed(BaseMessage, frozen=True, tag="Summed"):
    """The counts are of agents."""

    result: CellTotal | Word
    """The word is a `CellFailure`, unless the concentrator is of a later release."""
    newest_pass: Count = 0
    """That any host says it has joined."""
    rounds: Count = 0
    answered: Count = 0
    answered_homes: Count = 0
    sitting_out: Count = 0
    """For want of cover."""
    staying: Count = 0
    with_another_token: Count = 0
    any_stalled: bool = False
    waits_s: list[tuple[str, float, float]] = []


class FoldByHost(BaseMessage, frozen=True, tag="FoldByHost"):
    """The receipts for the cells' totals have failed, so the auditor is to check each host's."""

    pass_id: int
    weights: Short


class Folded(BaseMessage, frozen=True, tag="Folded"):
    folds: Annotated[list[Folds], msgspec.Meta(max_length=2)]
    """For the correction, and for the rest of the total. None if the cell no longer has that pass."""


class SumWithout(BaseMessage, frozen=True, tag="SumWithout"):
    """Sum the same pass again, without the rows of these hosts. Their receipts are false."""

    pass_id: int
    hosts: Hosts
    """By their numbers in the whole fleet."""
