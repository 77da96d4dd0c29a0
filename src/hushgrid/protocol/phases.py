"""The phases of a leader and of its clearings, and the moves between them. See also docs/protocol.md.

A *leader* takes intervals one at a time. For each it runs a *clearing*, which has the fleet summed once or a
few times. For that each *cell* runs a pass with its hosts:

    auditor                clearing                  cell                         host
                                                     before the gate -- Prepare -> seeds along its edges
                                                                     <- Ready ----
    token, openings -----> CONSULTING
    blurred seals -------> LOOKING           in a large fleet: a pass as below, in a tenth of the cells
                           SUMMING    -- Sum ------> makes a plan    -- Begin ---> saves and proves its bid
    checks each proof <------------------ Proofs --- checks them     <- HandIn --- its row goes up a tree
                                                     until it is paid -- Ask ----> rows, and keys
    a commitment to the seals ---------------------> the equation
    the cells' sums -----> the equation <- Summed --
    one column's seals --> OPENING           blurred, then exactly; or another pass, if the window has missed
    its proof of two ----> COUNTERSIGNING
    its signature ------->

A clearing may drop a pass at any point before its first exact opening, which costs only time. That can't make
an answer wrong, because only a record counts, and the auditor signs one only if its totals are proved.

Some moves are open from every phase, and so are not listed. A clearing ends at its deadline. A leader ends
when it loses the lead, or finds that the ledger is not as it left it.
"""

from collections.abc import Callable, Mapping
from enum import Enum, auto
from typing import Generic, TypeVar


class ClearingPhase(Enum):
    CONSULTING = auto()
    """Asking the auditor what it has allowed in this interval so far."""
    RESUMING = auto()
    """Reading the sealed totals that an earlier leader may have left."""
    LOOKING = auto()
    """In a large fleet: a quick pass over a tenth of the cells, which only places the window."""
    SUMMING = auto()
    SAVING = auto()
    """The sealed totals, for a successor. The first blurred opening goes beside that."""
    OPENING = auto()
    """Blurred, and then exactly if the window has the price."""
    COUNTERSIGNING = auto()
    DECIDED = auto()


_A_PASS_IS_DUE = {ClearingPhase.LOOKING, ClearingPhase.SUMMING}
_PASS_IS_OVER = {ClearingPhase.CONSULTING, ClearingPhase.DECIDED}
CLEARING_MOVES: Mapping[ClearingPhase, set[ClearingPhase]] = {
    ClearingPhase.CONSULTING: {ClearingPhase.RESUMING, *_A_PASS_IS_DUE, ClearingPhase.DECIDED},
    ClearingPhase.RESUMING: {ClearingPhase.OPENING, *_A_PASS_IS_DUE, *_PASS_IS_OVER},
    ClearingPhase.LOOKING: {ClearingPhase.SUMMING},
    ClearingPhase.SUMMING: {ClearingPhase.SAVING, ClearingPhase.DECIDED},
    ClearingPhase.SAVING: {ClearingPhase.OPENING, *_PASS_IS_OVER},
    ClearingPhase.OPENING: {ClearingPhase.COUNTERSIGNING, *_PASS_IS_OVER},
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
        self.on_entering: Callable[[Phase], None] = lambda _: None

    def enter(self, phase: Phase) -> None:
        assert phase in self._moves[self.now], f"{self.now} does not lead to {phase}"
        self.now = phase
        self.on_entering(phase)

    def after(self, phase: Phase) -> bool:
        """Returns whether the present phase is listed after that one."""
        return bool(self.now._value_ > phase._value_)
