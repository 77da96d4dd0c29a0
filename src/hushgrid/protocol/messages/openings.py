"""With the auditor, to prove and to open a pass's totals.

A list of rows, or of commitments to rows, has the homes' sum first, and then one for each generator.
"""

from typing import Annotated

import msgspec

from hushgrid.protocol.messages.fields import BaseMessage, ByAgent, ByNumber, Count, Hosts, Price, Short
from hushgrid.protocol.messages.outer import ToAuditor
from hushgrid.protocol.messages.passes import Announce, Bid

MOST_WORKERS = 128

Address = Annotated[str, msgspec.Meta(max_length=260)]
Points = Annotated[list[Short], msgspec.Meta(min_length=1, max_length=1 << 16)]


# Between whoever runs a cell and every replica. None of this opens anything, so none of it is logged.


class OfACell(BaseMessage, frozen=True):
    announce: Announce
    cell: Count
    plan: int


class Proofs(OfACell, frozen=True, tag="Proofs"):
    bids: ByNumber[Bid]
    """By host, without any rows. A proof that the cell has found false is empty."""


class AskSeals(OfACell, frozen=True, tag="AskSeals"):
    """Asks for a commitment to the seals of a set whose proofs have all been sent."""

    number: Count
    """It counts through the plan. The reply quotes it."""
    participants: ByAgent
    """A bitmap of the cell's agents."""
    one_by_one: bool = False


class Seals(BaseMessage, frozen=True, tag="Seals"):
    cell: Count
    plan: int
    number: Count
    lacking: Hosts
    """The hosts whose proofs this replica has not got. If there are any, the rest is empty."""
    total: Short = b""
    each: ByNumber[Short] = {}
    """By member, if they were asked for one by one."""


class Workers(BaseMessage, frozen=True, tag="Workers"):
    """Tells a concentrator where this replica's workers are. `auditor.workers` says which has a cell."""

    addresses: Annotated[list[Address | None], msgspec.Meta(max_length=MOST_WORKERS)]
    """By number. It is empty for one at the replica's own address, and None for one that is down."""


# Between the leader and one replica. Sets of agents are packed as in a record.


class AskStanding(ToAuditor, frozen=True, tag="AskStanding"):
    """Begins an interval, or asks how far it has come."""

    wants_the_exact_pass: bool = False


class OpenedPrice(msgspec.Struct, frozen=True, array_like=True):
    pass_number: Count
    price: Price
    exact: bool


class AuditStanding(BaseMessage, frozen=True, tag="AuditStanding"):
    nonce: int
    token: Short
    openings: Annotated[list[OpenedPrice], msgspec.Meta(max_length=64)] = []
    """So far in the interval, in order."""
    left_out: ByAgent = b""
    """Of any set that it has opened in the interval. The homes among them may be in no later one."""
    counted: ByAgent = b""
    """The agents that count towards `min_share` even if they are absent. If it is empty, all do."""
    may_blur: bool = True
    """If not, the interval's pass must sum the whole grid."""
    fixed_search_from: Price | None = None
    """Unless it is None, only the fixed search from that price is allowed."""
    exact_pass: Announce | None = None
    """The one that has been opened exactly, if this process of the auditor has seen it."""
    may_look: bool = False
    """The fleet is large enough for a look, and nothing has been opened in the interval."""
    may_fall: bool = False
    """The interval's sets need only the low share."""
    share_for_a_look: Annotated[float, msgspec.Meta(ge=0, le=1)] = 0.75
    """Of the homes of the cells that are drawn."""


class AskCellSums(ToAuditor, frozen=True, tag="AskCellSums"):
    """Asks what the cells' totals must commit to. With no cells, it asks only whether the pass will do."""

    announce: Announce
    participants: ByNumber[ByAgent] = {}
    plans: ByNumber[int] = {}
    """Both are by cell, as in its total."""


class CellSum(msgspec.Struct, frozen=True, array_like=True):
    inputs: Points
    seals: Points
    rounding_kw: float
    """The most by which the proofs' rounding has raised the total."""


class CellSums(BaseMessage, frozen=True, tag="CellSums"):
    nonce: int
    cells: ByNumber[CellSum]
    """It has only the cells whose proofs this replica has all checked."""


class AskOpening(ToAuditor, frozen=True, tag="AskOpening"):
    announce: Announce
    participants: ByAgent
    column: Count
    exact: bool
    """Or else blurred."""
    inputs: Short = b""
    """The digest of the set's commitments. A set is fixed only if the auditor's own give the same."""
    also: Annotated[list[Count], msgspec.Meta(max_length=64)] = []
    """More columns, which are opened as if they had been asked for next. All are granted, or none."""

    @property
    def columns(self) -> list[int]:
        return [self.column, *self.also]


class Opening(BaseMessage, frozen=True, tag="Opening"):
    nonce: int
    total: Short
    """Of the participants' seals on that column, with any blur. It is signed and little-endian."""
    also: Annotated[list[Short], msgspec.Meta(max_length=64)] = []
    """Likewise for the other columns. An auditor of an earlier release gives none."""

    @property
    def totals(self) -> list[int]:
        return [int.from_bytes(total, "little", signed=True) for total in (self.total, *self.also)]


class AskSealsShown(ToAuditor, frozen=True, tag="AskSealsShown"):
    """Asks for the seals of the homes' sum and of each generator, at the record's two prices."""

    announce: Announce
    participants: ByAgent
    columns: tuple[Count, Count]


class SealsShown(BaseMessage, frozen=True, tag="SealsShown"):
    nonce: int
    opening: ByAgent
    """From `proof.open_columns`."""


class AskLook(ToAuditor, frozen=True, tag="AskLook"):
    """Asks for some columns of a look, blurred. See `auditor.looks`."""

    announce: Announce
    participants: ByAgent
    plans: ByNumber[int]
    """By cell, as in its total."""
    stands_for: Count
    """The set's homes are weighed as if they were so many."""
    columns: Annotated[list[Count], msgspec.Meta(min_length=1, max_length=64)]


class LookOpenings(BaseMessage, frozen=True, tag="LookOpenings"):
    nonce: int
    weighed: Annotated[list[Short], msgspec.Meta(max_length=64)]
    """For each column, the weighed seals and a blur. They are signed and little-endian."""

    @property
    def totals(self) -> list[int]:
        return [int.from_bytes(total, "little", signed=True) for total in self.weighed]


AskAboutSeals = AskCellSums | AskOpening | AskSealsShown | AskLook
