"""Between a coordinator and the auditor, for the commit: the time, terms, and the signing of records."""

from typing import Annotated, Literal

import msgspec

from hushgrid.protocol.messages.fields import (
    BaseMessage,
    ByAgent,
    ByNumber,
    Count,
    RecordBody,
    Records,
    Seconds,
    Word,
)
from hushgrid.protocol.messages.openings import (
    AskAboutSeals,
    AskCellSums,
    AskLook,
    AskOpening,
    AskSealsShown,
    AskStanding,
    AuditStanding,
    CellSums,
    LookOpenings,
    Opening,
    Points,
    SealsShown,
)
from hushgrid.protocol.messages.orders import Witnesses
from hushgrid.protocol.messages.outer import AskHead, SignedHead, SignedTime, ToAuditor
from hushgrid.protocol.messages.steps import Steps


class AskTime(BaseMessage, frozen=True, tag="AskTime"):
    """Also from a concentrator after a jump of its clock."""

    asked_at: Seconds
    """On the sender's monotonic clock. The reply quotes it."""


class Time(BaseMessage, frozen=True, tag="Time"):
    asked_at: Seconds
    clock: Seconds


class AskTerm(ToAuditor, frozen=True, tag="AskTerm"):
    """Asks for a term as leader, or renews one: see `auditor.commit`."""

    term: int | None
    """None for a new one."""
    head: RecordBody | None = None
    """The header of the ledger's newest record, in case the auditor's log has lost that."""


HeadTrust = Literal["proved", "unproved", "unopposed"]
"""The auditor has only a leader's word for an unproved head. It is unopposed if the log knows of no other."""


class Allowance(msgspec.Struct, frozen=True):
    """For how many intervals the share may fall by itself. See `auditor.low_share`."""

    left: Count
    in_30_days: Count
    last_used: Count | None
    homes_needed: Count
    """At the low share."""

    def covers(self, interval: int) -> bool:
        return self.left > 0 or self.last_used == interval


class Term(BaseMessage, frozen=True, tag="Term"):
    nonce: int
    number: int
    head: RecordBody | None
    """The header of the newest record that the auditor knows of."""
    logged: Count
    """The interval after that of its log's newest page."""
    is_whole: bool
    """The auditor can vouch that it has signed no later record."""
    challenge: int = 0
    """Unless it is zero, the next record needs `Witnessed`, with a spell that is made from this."""
    is_overridden: bool = False
    """Whoever runs the auditor has ordered this term to go on without witnesses."""
    head_is: Word = "proved"
    """A `HeadTrust`. Any other word counts as "unproved"."""
    new_homes: Count = 0
    """So many have been in no set, and don't count towards `min_share` yet."""
    new_hosts: Annotated[list[Count], msgspec.Meta(max_length=1 << 12)] = []
    """Those of the sample that have only such homes. None is named while the log may be an old copy."""
    may_sign: bool = False
    """This replica has kept sight of the log, so a leader that turns to it keeps its term."""
    low_share: Allowance | None = None


class EndTerm(BaseMessage, frozen=True, tag="EndTerm"):
    """A leader resigns. It gets no answer."""


class AskRecords(ToAuditor, frozen=True, tag="AskRecords"):
    """For a ledger that lacks this interval's record, and perhaps those before it."""


class KeptRecords(BaseMessage, frozen=True, tag="KeptRecords"):
    nonce: int
    records: Records
    """Newest first, as far as the log has them."""


class ProofOfTotals(msgspec.Struct, frozen=True, array_like=True):
    """Shows that a fresh record's totals and lines are the sums of the inputs that were proved."""

    about: AskSealsShown
    """It names the pass, the set and the two columns."""
    inputs: Points
    opening: ByAgent
    """Of the sealed rows, from `proof.open_columns`."""


class Witnessed(msgspec.Struct, frozen=True, array_like=True):
    """What the whole fleet's hosts said of the ledger's end, as a leader took over."""

    spell: Annotated[int, msgspec.Meta(ge=0)]
    witnesses: Witnesses
    earlier: Records = []
    """The headers before a head that is not proved, newest first, for hosts that hold one of those."""


class AskCountersignature(ToAuditor, frozen=True, tag="AskCountersignature"):
    """Asks for the commit of a record that the leader has signed. Totals or an imbalance need a `proof`."""

    record: RecordBody
    term: int
    proof: ProofOfTotals | None = None
    witnessed: Witnessed | None = None
    steps: ByNumber[Steps] = {}
    """By host, the answers that the record's steps come from."""


class Countersignature(BaseMessage, frozen=True, tag="Countersignature"):
    nonce: int
    record: RecordBody
    """The body of the interval's one record. It may be that of an earlier request."""
    day_ahead: Word = ""
    """The coming outlook's day-ahead prices are `given` or `run_out`, or there is `no_file`."""


AuditRefusalReason = Literal[
    "interval_is_over", "outside_its_time", "log_lost", "log_unavailable", "other_directory", "malformed",
    "second_ladder", "second_set", "not_enrolled", "too_few_homes", "too_many_openings", "off_the_grid",
    "second_exact_pass", "countersigned", "not_the_exact_pass", "not_the_exact_set", "prices_not_opened",
    "old_outlook", "log_in_doubt", "set_grew", "unproved", "unconfirmed", "too_few_of_a_kind",
    "not_leading", "out_of_turn", "new_schedule", "outside_the_programme", "unwitnessed", "not_drawn",
]  # fmt: skip


class AuditRefusal(BaseMessage, frozen=True, tag="AuditRefusal"):
    nonce: int
    reason: Word
    """An `AuditRefusalReason`, unless the auditor is of a later release."""


AuditRequest = AskTerm | AskRecords | AskHead | AskStanding | AskAboutSeals | AskCountersignature
AuditReply = (
    Term | KeptRecords | SignedHead | SignedTime | AuditStanding | CellSums | Opening | SealsShown
    | LookOpenings | Countersignature | AuditRefusal
)  # fmt: skip
AUDIT_REPLIES: dict[type[AuditRequest], type[AuditReply]] = {
    AskTerm: Term,
    AskRecords: KeptRecords,
    AskHead: SignedHead,
    AskStanding: AuditStanding,
    AskCellSums: CellSums,
    AskOpening: Opening,
    AskSealsShown: SealsShown,
    AskLook: LookOpenings,
    AskCountersignature: Countersignature,
}
