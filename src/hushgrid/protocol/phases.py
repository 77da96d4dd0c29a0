"""Every phase of every role, and the moves between them. docs/protocol.md tells the same story in prose.

Four machines run side by side. A *leader* takes intervals one at a time. For each it runs a *clearing*, which
has the fleet summed once or a few times. For that each *cell* runs a pass, in which every *device* follows
its requests:

    auditor                clearing                      cell                          device
    token, openings -----> CONSULTING
                           SUMMING    -- Muster -------> says who is ready
                                      -- Sum ----------> SECRET_ROUNDS -- Announce --> FREEZING ...
                                                                       <- Present --- AWAITING_ROLL_CALL
    the challenge -------------------------------------> INSPECTING    -- CommitmentRequest, ProofRequest
                                                         OPEN_ROUNDS   -- RollCall --> ... OPEN_ROUNDS
                                                                       <- Report ---- ANSWERING
                                                         RECOVERING    -- RecoveryRequest, and its reply
    the canary's seals --------------------------------> CERTIFYING
                                      <- Summed -------- REPAIRING     -- RepairRequest, if that failed
    false receipts ------> SUMMING    -- SumWithout ---> REPAIRING     only if it has refused to open for that
    one column's seals --> OPENING           blurred, then exactly; or another pass, if the window has missed
    generators' seals ---> COUNTERSIGNING
    its signature ------->

A device only moves forward, and leaves a pass for good. That is what keeps it private: it gives each thing
once, in an order in which each is safe to give. A clearing may drop a pass at any point before its first
exact opening, which costs only time. That can't make an answer wrong, because only a record counts, and a
leader commits one only on a certificate.

Some moves are open from every phase, and so are not listed. A device forgets its pass when a later pass or
the record comes, or when its leader's link is lost. A clearing ends at its deadline.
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
    """It waits for its neighbours' secret messages, and until its bid and the announcement are on disk."""
    AWAITING_ROLL_CALL = auto()
    SENDING_MASKED_INPUT = auto()
    OPEN_ROUNDS = auto()
    ANSWERING = auto()
    """Its running sums are closed, and it answers what the leader asks."""
    REFUSED = auto()


DEVICE_MOVES: Mapping[DevicePhase, set[DevicePhase]] = {
    DevicePhase.FREEZING: {DevicePhase.SENDING_SECRETS, DevicePhase.REFUSED},
    DevicePhase.SENDING_SECRETS: {DevicePhase.HEARING_SECRETS},
    DevicePhase.HEARING_SECRETS: {DevicePhase.AWAITING_ROLL_CALL, DevicePhase.REFUSED},
    DevicePhase.AWAITING_ROLL_CALL: {DevicePhase.SENDING_MASKED_INPUT},
    DevicePhase.SENDING_MASKED_INPUT: {DevicePhase.OPEN_ROUNDS},
    DevicePhase.OPEN_ROUNDS: {DevicePhase.ANSWERING},
    DevicePhase.ANSWERING: set(),
    DevicePhase.REFUSED: set(),
}

DEVICE_ACCEPTS: Mapping[type[m.Request], tuple[DevicePhase, str]] = {
    m.CommitmentRequest: (DevicePhase.AWAITING_ROLL_CALL, "commitment"),
    m.ProofRequest: (DevicePhase.AWAITING_ROLL_CALL, "proof"),
    m.RollCall: (DevicePhase.AWAITING_ROLL_CALL, "roll_call"),
    m.RecoveryRequest: (DevicePhase.ANSWERING, "recovery"),
    m.RepairRequest: (DevicePhase.ANSWERING, "repair"),
}
"""The one phase in which each request is taken, and what it is called when it is rejected."""


class CellPhase(Enum):
    SECRET_ROUNDS = auto()
    INSPECTING = auto()
    OPEN_ROUNDS = auto()
    RECOVERING = auto()
    CERTIFYING = auto()
    REPAIRING = auto()
    SUMMED = auto()
    """It has a certified total, or the reason that there is none."""


CELL_MOVES: Mapping[CellPhase, set[CellPhase]] = {
    CellPhase.SECRET_ROUNDS: {CellPhase.INSPECTING, CellPhase.OPEN_ROUNDS, CellPhase.SUMMED},
    CellPhase.INSPECTING: {CellPhase.OPEN_ROUNDS},
    CellPhase.OPEN_ROUNDS: {CellPhase.RECOVERING, CellPhase.SUMMED},
    CellPhase.RECOVERING: {CellPhase.CERTIFYING, CellPhase.SUMMED},
    CellPhase.CERTIFYING: {CellPhase.REPAIRING, CellPhase.SUMMED},
    CellPhase.REPAIRING: {CellPhase.CERTIFYING, CellPhase.SUMMED},
    CellPhase.SUMMED: {CellPhase.REPAIRING},  # if the auditor finds a false receipt
}


class ClearingPhase(Enum):
    CONSULTING = auto()
    """Asking the auditor what it has allowed in this interval so far."""
    RESUMING = auto()
    """Reading the sealed totals that an earlier leader may have left."""
    SUMMING = auto()
    SAVING = auto()
    """The sealed totals, for a successor."""
    OPENING = auto()
    """Blurred, and then exactly if the window has the price."""
    COUNTERSIGNING = auto()
    DECIDED = auto()


_PASS_IS_OVER = {ClearingPhase.CONSULTING, ClearingPhase.DECIDED}
CLEARING_MOVES: Mapping[ClearingPhase, set[ClearingPhase]] = {
    ClearingPhase.CONSULTING: {ClearingPhase.RESUMING, ClearingPhase.SUMMING, ClearingPhase.DECIDED},
    ClearingPhase.RESUMING: {ClearingPhase.OPENING, ClearingPhase.SUMMING, *_PASS_IS_OVER},
    ClearingPhase.SUMMING: {ClearingPhase.SAVING, ClearingPhase.DECIDED},
    ClearingPhase.SAVING: {ClearingPhase.OPENING},
    ClearingPhase.OPENING: {ClearingPhase.COUNTERSIGNING, ClearingPhase.SUMMING, *_PASS_IS_OVER},
    ClearingPhase.COUNTERSIGNING: _PASS_IS_OVER,
    ClearingPhase.DECIDED: set(),
}


class LeaderPhase(Enum):
    RECOVERING = auto()
    """Getting a term, asking the hosts where they stand, and healing the ledger."""
    WAITING = auto()
    """For the gate, and then for hosts that are nearly ready."""
    CLEARING = auto()
    COMMITTING = auto()
    DELIVERING = auto()


LEADER_MOVES: Mapping[LeaderPhase, set[LeaderPhase]] = {
    LeaderPhase.RECOVERING: {LeaderPhase.WAITING, LeaderPhase.RECOVERING},
    LeaderPhase.WAITING: {LeaderPhase.CLEARING},
    LeaderPhase.CLEARING: {LeaderPhase.COMMITTING},
    LeaderPhase.COMMITTING: {LeaderPhase.DELIVERING},
    LeaderPhase.DELIVERING: {LeaderPhase.WAITING},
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
        return bool(self.now._value_ < phase._value_)

    def after(self, phase: Phase) -> bool:
        return bool(self.now._value_ > phase._value_)
