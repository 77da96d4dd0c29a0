"""Every phase of every role, and the moves between them. docs/protocol.md tells the same story in prose.

Four machines run side by side. A *leader* takes intervals one at a time. For each it runs a *clearing*, which
has the fleet *summed* once or a few times. A summing runs passes, in which every *device* follows its
requests:

    auditor                clearing, and its summing         device
    token, sets so far --> CONSULTING
                           SECRET_ROUNDS  -- Announce ------>  FREEZING ... SAVING
                                          <- Present --------  AWAITING_ROLL_CALL
                           OPEN_ROUNDS    -- RollCall ------>  SENDING_MASKED_INPUT, OPEN_ROUNDS
                                          <- Report ---------  ANSWERING
                           RECOVERING     -- RecoveryRequest, and its reply; as often as devices fall silent
    the canary's seals --> CERTIFYING
                           INSPECTING     -- Inspect, Statement; only if the certificate failed
    one column's seals --> OPENING           a few times; another pass if the ladder has missed the price
                           PROPOSING      -- Propose, Dispatch
    its signature -------> COUNTERSIGNING

A device only moves forward, and leaves a pass for good. That is what keeps it private: it gives each thing
once, in an order in which each is safe to give. A clearing may drop a pass at any point, which costs only
time until its first opening, and then one of the few sets that the auditor allows. Neither can make an answer
wrong, because only a record counts, and a leader commits one only on a certificate.

Some moves are open from every phase, and so are not listed. A device forgets its pass when a later pass or
the record comes, when its leader's link is lost, or when it is given up on. A clearing ends at its deadline.
A leader ends when it loses the lead, or finds that the ledger is not as it left it.
"""

from collections.abc import Mapping
from enum import Enum, auto
from typing import Generic, TypeVar

from hushgrid.protocol import messages as m


class DevicePhase(Enum):
    FREEZING = auto()
    """Its bid is being read."""
    SENDING_SECRETS = auto()
    HEARING_SECRETS = auto()
    """It has sent every secret round, and waits for its neighbours'."""
    SAVING = auto()
    """Its bid and the announcement must be on disk before it says that it is present."""
    AWAITING_ROLL_CALL = auto()
    SENDING_MASKED_INPUT = auto()
    OPEN_ROUNDS = auto()
    ANSWERING = auto()
    """Its running sums are closed, and it answers what the leader asks."""
    REFUSED = auto()


DEVICE_MOVES: Mapping[DevicePhase, set[DevicePhase]] = {
    DevicePhase.FREEZING: {DevicePhase.SENDING_SECRETS, DevicePhase.REFUSED},
    DevicePhase.SENDING_SECRETS: {DevicePhase.HEARING_SECRETS},
    DevicePhase.HEARING_SECRETS: {DevicePhase.SAVING},
    DevicePhase.SAVING: {DevicePhase.AWAITING_ROLL_CALL, DevicePhase.REFUSED},
    DevicePhase.AWAITING_ROLL_CALL: {DevicePhase.SENDING_MASKED_INPUT},
    DevicePhase.SENDING_MASKED_INPUT: {DevicePhase.OPEN_ROUNDS},
    DevicePhase.OPEN_ROUNDS: {DevicePhase.ANSWERING},
    DevicePhase.ANSWERING: set(),
    DevicePhase.REFUSED: set(),
}

DEVICE_HEARS: Mapping[m.SharesKind, tuple[DevicePhase, DevicePhase]] = {
    "secret": (DevicePhase.SENDING_SECRETS, DevicePhase.SAVING),
    "masked_input": (DevicePhase.SENDING_MASKED_INPUT, DevicePhase.OPEN_ROUNDS),
    "open": (DevicePhase.SENDING_MASKED_INPUT, DevicePhase.OPEN_ROUNDS),
}
"""The first and last phases in which shares count. Earlier ones are kept, and later ones dropped."""

DEVICE_ACCEPTS: Mapping[type[m.InPass], tuple[DevicePhase, str]] = {
    m.RollCall: (DevicePhase.AWAITING_ROLL_CALL, "roll_call"),
    m.RecoveryRequest: (DevicePhase.ANSWERING, "recovery"),
    m.Inspect: (DevicePhase.ANSWERING, "inspection"),
}
"""The one phase in which each request is taken, and what it is called when it is rejected."""


class SummingPhase(Enum):
    IDLE = auto()
    MUSTERING = auto()
    """Waiting until enough hosts are ready for a pass."""
    SECRET_ROUNDS = auto()
    AWAITING_NEWCOMERS = auto()
    """Too few homes answered, and only a host that was not asked can change that."""
    OPEN_ROUNDS = auto()
    RECOVERING = auto()
    CERTIFYING = auto()
    INSPECTING = auto()


SUMMING_MOVES: Mapping[SummingPhase, set[SummingPhase]] = {
    SummingPhase.IDLE: {SummingPhase.MUSTERING},
    SummingPhase.MUSTERING: {SummingPhase.SECRET_ROUNDS, SummingPhase.IDLE},
    SummingPhase.SECRET_ROUNDS: {
        SummingPhase.OPEN_ROUNDS,
        SummingPhase.AWAITING_NEWCOMERS,
        SummingPhase.MUSTERING,
        SummingPhase.IDLE,
    },
    SummingPhase.AWAITING_NEWCOMERS: {SummingPhase.MUSTERING, SummingPhase.IDLE},
    SummingPhase.OPEN_ROUNDS: {SummingPhase.RECOVERING, SummingPhase.MUSTERING},
    SummingPhase.RECOVERING: {SummingPhase.CERTIFYING, SummingPhase.MUSTERING},
    SummingPhase.CERTIFYING: {SummingPhase.IDLE, SummingPhase.INSPECTING, SummingPhase.MUSTERING},
    SummingPhase.INSPECTING: {SummingPhase.MUSTERING},
}


class ClearingPhase(Enum):
    BEGINNING = auto()
    CONSULTING = auto()
    """Asking the auditor what it has allowed in this interval so far."""
    RESUMING = auto()
    """Reading the sealed totals that an earlier leader may have left."""
    SUMMING = auto()
    DOUBTING = auto()
    """If the pass lacks much of the fleet, another coordinator gets a moment to do better."""
    SAVING = auto()
    """The sealed totals, for a successor."""
    OPENING = auto()
    PROPOSING = auto()
    COUNTERSIGNING = auto()
    DECIDED = auto()


_SET_IS_SPENT = {ClearingPhase.CONSULTING, ClearingPhase.DECIDED}
CLEARING_MOVES: Mapping[ClearingPhase, set[ClearingPhase]] = {
    ClearingPhase.BEGINNING: {ClearingPhase.CONSULTING, ClearingPhase.DECIDED},
    ClearingPhase.CONSULTING: {ClearingPhase.RESUMING, ClearingPhase.SUMMING, ClearingPhase.DECIDED},
    ClearingPhase.RESUMING: {ClearingPhase.OPENING, ClearingPhase.SUMMING},
    ClearingPhase.SUMMING: {ClearingPhase.DOUBTING, ClearingPhase.PROPOSING, ClearingPhase.DECIDED},
    ClearingPhase.DOUBTING: {ClearingPhase.SAVING},
    ClearingPhase.SAVING: {ClearingPhase.OPENING},
    ClearingPhase.OPENING: {ClearingPhase.PROPOSING, *_SET_IS_SPENT},
    ClearingPhase.PROPOSING: {ClearingPhase.COUNTERSIGNING, *_SET_IS_SPENT},
    ClearingPhase.COUNTERSIGNING: _SET_IS_SPENT,
    ClearingPhase.DECIDED: set(),
}


class LeaderPhase(Enum):
    READING_HEAD = auto()
    SUMMONING = auto()
    """Asking the hosts where they stand, and whether they hold records that the ledger has lost."""
    HEALING = auto()
    """Appending one such record."""
    AWAITING_GATE = auto()
    AWAITING_HOSTS = auto()
    """The gate is due, and some hosts are a moment from being ready."""
    CLEARING = auto()
    DOUBTING = auto()
    """A refusal comes of lacking much of the fleet, so another coordinator gets a moment to do better."""
    COMMITTING = auto()
    DELIVERING = auto()


LEADER_MOVES: Mapping[LeaderPhase, set[LeaderPhase]] = {
    LeaderPhase.READING_HEAD: {LeaderPhase.SUMMONING},
    LeaderPhase.SUMMONING: {LeaderPhase.AWAITING_GATE, LeaderPhase.HEALING, LeaderPhase.READING_HEAD},
    LeaderPhase.HEALING: {LeaderPhase.SUMMONING},
    LeaderPhase.AWAITING_GATE: {LeaderPhase.AWAITING_HOSTS},
    LeaderPhase.AWAITING_HOSTS: {LeaderPhase.CLEARING},
    LeaderPhase.CLEARING: {LeaderPhase.COMMITTING, LeaderPhase.DOUBTING},
    LeaderPhase.DOUBTING: {LeaderPhase.COMMITTING},
    LeaderPhase.COMMITTING: {LeaderPhase.DELIVERING},
    LeaderPhase.DELIVERING: {LeaderPhase.AWAITING_GATE},
}

Phase = TypeVar("Phase", bound=Enum)


class Phases(Generic[Phase]):
    """One machine's phase. It starts in its table's first, and can make no move that the table lacks."""

    def __init__(self, moves: Mapping[Phase, set[Phase]]) -> None:
        self._moves = moves
        self.now = next(iter(moves))

    def enter(self, phase: Phase) -> None:
        assert phase in self._moves[self.now], f"{self.now} does not lead to {phase}"
        self.now = phase

    def before(self, phase: Phase) -> bool:
        """In the order in which they are listed."""
        return bool(self.now.value < phase.value)

    def after(self, phase: Phase) -> bool:
        return bool(self.now.value > phase.value)
