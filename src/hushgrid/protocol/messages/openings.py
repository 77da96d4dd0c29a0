"""Between a coordinator and the auditor, to open a pass's totals. Sets of agents are packed bitmaps."""

from typing import Annotated

import msgspec

from hushgrid.protocol.messages.fields import BaseMessage, ByAgent, Count, Hosts, Int64, Price, Short
from hushgrid.protocol.messages.outer import ToAuditor
from hushgrid.protocol.messages.passes import Announce
from hushgrid.protocol.messages.totals import Folds


class AskStanding(ToAuditor, frozen=True, tag="AskStanding"):
    """Begins an interval, or asks how far it has come."""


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


class AskCanarySeals(ToAuditor, frozen=True, tag="AskCanarySeals"):
    """For the cells' certificates, as a pass begins. The sealed canary hides nothing, so this is free."""

    announce: Announce


class CanarySeals(BaseMessage, frozen=True, tag="CanarySeals"):
    nonce: int
    each: ByAgent
    """int64 by agent."""
    keys: ByAgent = b""
    """Likewise: the pass's key for `consensus.receipts`, under each one's seal."""
    seed: Short = b""
    """Of the challenge, if there is an inspection. No host may see it before all have committed."""
    digests: ByAgent = b""
    """Then also int64 by agent: of each prover's answer for its seal."""
    weights: Short = b""
    """The seed of those with which receipts are folded. No host may see it."""


class AskOpening(ToAuditor, frozen=True, tag="AskOpening"):
    announce: Announce
    participants: ByAgent
    column: Count
    exact: bool
    """Or else blurred."""
    folds: Annotated[list[Folds], msgspec.Meta(max_length=2)] = []
    """The pass is not opened for the first time if these fail, since its set could then never change."""


class Opening(BaseMessage, frozen=True, tag="Opening"):
    nonce: int
    total: Int64
    """Of the participants' seals on that column, with any blur."""
    canary_total: Int64
    """Of their seals on the sealed canary. It shows that the same keys were used."""


class AskFalseReceipts(ToAuditor, frozen=True, tag="AskFalseReceipts"):
    announce: Announce
    folds: Annotated[list[Folds], msgspec.Meta(max_length=1 << 20)]
    """By host, from each cell."""


class FalseReceipts(BaseMessage, frozen=True, tag="FalseReceipts"):
    nonce: int
    hosts: Hosts


class AskGeneratorSeals(ToAuditor, frozen=True, tag="AskGeneratorSeals"):
    announce: Announce
    participants: ByAgent
    columns: tuple[Count, Count]


class GeneratorSeals(BaseMessage, frozen=True, tag="GeneratorSeals"):
    nonce: int
    each: ByAgent
    """int64: two for each generator among the participants."""


AskAboutSeals = AskCanarySeals | AskOpening | AskFalseReceipts | AskGeneratorSeals
