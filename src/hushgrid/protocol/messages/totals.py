"""What the leader asks of a cell to get its total, and the answers. They travel inside `orders`."""

from typing import Annotated

import msgspec

from hushgrid.protocol.messages.fields import BaseMessage, ByAgent, ByNumber, Count, Seconds, Word
from hushgrid.protocol.messages.openings import Points
from hushgrid.protocol.messages.passes import Announce, ByMember
from hushgrid.protocol.messages.times import CellTimes

Homes = Annotated[float, msgspec.Meta(ge=0)]


class AwaitHosts(BaseMessage, frozen=True, tag="AwaitHosts"):
    """The gate is due. Wait for hosts that are a moment from being ready. With a period, `Sum` implies it."""

    inherited: bool


class Begun(BaseMessage, frozen=True, tag="Begun"):
    """What the hosts say that an earlier leader had done of the interval."""

    passes: Count
    gate_closed_at: Seconds | None
    running: Announce | None = None
    """The pass that the cell was last asked for. It has gone on with that, and keeps its total."""


class Sum(BaseMessage, frozen=True, tag="Sum"):
    """Run a pass. If the cell has run this one already, it does so again only if more hosts have come."""

    announce: Announce
    version: Count
    """Of the cell's directory."""
    homes_needed: int
    """Of this cell, if every home of the others took part."""
    hurry_at: Seconds
    """Only a concentrator of 0.4.0 reads this, as the time of the market until which it waits for a crowd."""
    generators_out: tuple[Count, ...] = ()
    """By the operator's order, and by their numbers in the whole fleet."""
    too_late: ByAgent = b""
    """A bitmap of the homes that were left out of a set that the auditor has opened in this interval."""
    due_after_s: Seconds | None = None
    """It is never given."""
    generators_missed: tuple[Count, ...] = ()
    """Those that the last record left out."""
    prompt_only: bool = False
    """It is a look, so single homes that are far, slow or were lately waited for in vain sit out."""
    among: Count = 0
    """The leader adds up the `Doubts` of so many homes. With none, the cell must settle its own."""


class Doubts(msgspec.Struct, frozen=True, array_like=True):
    """The weights of the homes that a total lacks, and that have not had the long wait. See `cell.doubt`."""

    unheard: Homes = 0.0
    recent: Homes = 0.0
    """Those of them that have not had the usual wait either."""
    back: Homes = 0.0
    """Those of them that a new plan would have."""


class CellTotal(msgspec.Struct, frozen=True, array_like=True):
    """It is still sealed. The first row is the sum of the homes' inputs, and then each generator has one."""

    participants: ByAgent
    """A bitmap of the cell's agents."""
    rows: ByMember
    inputs: Points
    """For each row, the sum of the commitments that were proved."""
    was_examined: bool
    """A lie spoiled the trees' total, so every host has handed in its own row."""
    by_tree: Count
    """How many of the hosts' rows came in a tree."""
    hosts: Count
    plan: int = 0
    """The one whose proofs it is of."""

    @property
    def agents(self) -> int:
        return int.from_bytes(self.participants).bit_count()


class Summed(BaseMessage, frozen=True, tag="Summed"):
    total: CellTotal | None
    """None if too few homes are there, or if the total fails although no host is at fault."""
    homes_at_most: Count | None
    """How many it would have if the missing hosts came. None if no more can."""
    has_failed: bool = False
    without_cover: Count = 0
    """The homes that sit out because too many of their neighbours are absent."""
    with_another_token: Count = 0
    """The agents whose hosts have joined a pass of this interval under another token, or all of the
    fleet's if one is a generator.
    """
    took_s: float = 0.0
    uncovered: ByAgent = b""
    """A bitmap of the homes `without_cover`."""
    liars: ByNumber[Word] = {}
    """By host of the whole fleet: the `PROVEN` complaint against it."""
    times: CellTimes | None = None
    in_doubt: Count = 0
    """How many of the hosts that the total lacks may be healthy. See `cell.doubt`."""
    doubts: Doubts = Doubts()
    """Only if the leader adds them up. The cell repeats its answer whenever they change."""


class RunGossip(BaseMessage, frozen=True, tag="RunGossip"):
    """Have the hosts of this pass converge on its total in two columns."""

    pass_id: int
    columns: tuple[Count, Count]
    fanout: Count
    give_up_at: Seconds
    """In the market's time."""


class Gossiped(BaseMessage, frozen=True, tag="Gossiped"):
    has_converged: bool
    rounds: Count
