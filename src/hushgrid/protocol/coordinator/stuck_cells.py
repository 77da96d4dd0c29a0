"""When a cell can't work where it is, although its concentrator answers.

The leader does not go on without a cell, so such a cell must move. But a move costs every host a handshake,
and would feed an overload. So it takes the concentrator's own word, or other cells that do far better:

- A cell that is *cut off* from its hosts moves at any moment. One that has its total first waits for the
  record, since no other concentrator may be able to get that total again.
- So does one that is waited for, and hears no host.
- One that waits for the auditor moves once that has taken far longer than the others' whole sums.
- Any other that owes its total for far longer than the others took moves once. It may be slow, or lie.

Each move doubles the wait for that cell's next one, since the fault may be with its brokers or its hosts.
"""

import math
from collections import Counter
from collections.abc import Callable, Iterable, Mapping

from hushgrid.protocol import messages as m
from hushgrid.protocol import timeouts

_TIMES_THE_OTHERS = 3
_NEARLY_ALL = 7 / 8
_MOST_DOUBLINGS = 10


class StuckCells:
    def __init__(self, now: Callable[[], float], deadline_s: float) -> None:
        self._now = now
        self._late_s = max(
            timeouts.REDIAL_S, min(timeouts.MOVES_IF_LATE_S, timeouts.SPARE_SHARE * deadline_s)
        )
        self.moves: Counter[int] = Counter()
        """By cell: how often it has been passed on since it last worked at the end of an interval."""
        self._states: dict[int, m.CellState] = {}
        self._cut_off_since: dict[int, float] = {}
        self._awaits_the_auditor_since: dict[int, float] = {}
        self._held_up_at: dict[int, float] = {}
        self._owes_since: dict[int, float] = {}
        self._took_s: dict[int, float] = {}
        """By cell that has been asked for a total in this interval: the longest that it took."""

    def note_asked(self, cells: Iterable[int]) -> None:
        """They have been asked for their totals."""
        for cell in cells:
            self._owes_since.setdefault(cell, self._now())
            self._took_s.setdefault(cell, 0.0)

    def hear(self, cell: int, state: m.CellState, reply: m.CellReply | None) -> None:
        """`reply` is its answer to the open request. With no total, that counts only if no host is there."""
        now = self._now()
        self._states[cell] = state
        _keep_since(self._cut_off_since, cell, state.is_cut_off, now)
        _keep_since(self._awaits_the_auditor_since, cell, state.awaits_the_auditor, now)
        if state.is_held_up:
            self._held_up_at[cell] = math.inf
        elif cell in self._held_up_at:
            self._held_up_at[cell] = min(self._held_up_at[cell], now)
        has_no_host = isinstance(reply, m.Summed) and state.unheard_s > timeouts.PAUSE_S
        has_answered = _has_a_total(reply) or has_no_host
        if has_answered and cell in self._owes_since:
            self._took_s[cell] = self._taken_s(cell)
            del self._owes_since[cell]

    def begin_anew(self, cell: int) -> None:
        """It has gone to another concentrator, or its own has started again."""
        for by_cell in (self._states, self._cut_off_since, self._awaits_the_auditor_since, self._held_up_at):
            by_cell.pop(cell, None)
        if cell in self._took_s:
            self._owes_since[cell] = self._now()

    def end_the_sums(self, runners: Mapping[int, int], least_s: float) -> set[int]:
        """Returns the cells that still owe their totals, after far longer than the others took."""
        owed_s = {cell: self._now() - since for cell, since in self._owes_since.items()}
        late = {cell for cell, s in owed_s.items() if self._is_far_longer(s, least_s, cell, runners)}
        self._owes_since.clear()
        self._took_s.clear()
        return late

    def end_an_interval(self) -> None:
        working = {cell for cell, said in self._states.items() if not (said.unheard_s or said.is_cut_off)}
        self.moves = Counter({cell: moves for cell, moves in self.moves.items() if cell not in working})

    def unheard(self, cells: Iterable[int], wait_s: float) -> set[int]:
        """Returns those of the cells whose hosts have had the time to dial, and have not."""
        said = ((cell, self._states[cell]) for cell in cells if cell in self._states)
        return {cell for cell, state in said if state.unheard_s > self._doubled(wait_s, cell)}

    def to_move(self, runners: Mapping[int, int], wait_s: float, since: float) -> set[int]:
        """`wait_s` is the wait for a first move. Until `since` the auditor was away, or the leader."""
        now = self._now()
        cut_off = {
            cell
            for cell, at in self._cut_off_since.items()
            if now - at + timeouts.REDIAL_S >= self._doubled(wait_s, cell)  # it has waited so long itself
            and not _has_a_total(self._states[cell].reply)
        }
        held_up = (cell for cell in self._owes_since if self._held_up_at.get(cell) == math.inf)
        late = {cell for cell in self._owes_since if self._is_late(cell, runners, wait_s, since)}
        return cut_off | self.unheard(held_up, wait_s) | late

    def _is_late(self, cell: int, runners: Mapping[int, int], wait_s: float, since: float) -> bool:
        now = self._now()
        if cell in self._awaits_the_auditor_since:
            awaited_s = now - max(since, self._awaits_the_auditor_since[cell])
            return self._is_far_longer(awaited_s, self._doubled(wait_s, cell), cell, runners)
        owed_s = now - max(since, self._owes_since[cell])
        was_held_up = now < self._held_up_at.get(cell, -math.inf) + self._late_s
        if (was_held_up and owed_s < timeouts.MOVES_IF_HELD_UP_S) or self.moves[cell]:
            return False
        return self._is_far_longer(owed_s, max(wait_s, self._late_s), cell, runners)

    def _is_far_longer(self, seconds: float, least_s: float, cell: int, runners: Mapping[int, int]) -> bool:
        """Returns whether that is so, beside nearly all the cells of other concentrators."""
        if seconds <= least_s:
            return False
        others = [each for each in self._took_s if runners.get(each) != runners.get(cell)]
        quick = sum(_TIMES_THE_OTHERS * self._taken_s(each) < seconds for each in others)
        return bool(others) and quick >= _NEARLY_ALL * len(others)

    def _taken_s(self, cell: int) -> float:
        now = self._now()
        return max(self._took_s[cell], now - self._owes_since.get(cell, now))

    def _doubled(self, wait_s: float, cell: int) -> float:
        return wait_s * (1 << min(self.moves[cell], _MOST_DOUBLINGS))


def _has_a_total(reply: m.CellReply | None) -> bool:
    return isinstance(reply, m.Summed) and reply.total is not None


def _keep_since(since: dict[int, float], cell: int, is_so: bool, now: float) -> None:
    if is_so:
        since.setdefault(cell, now)
    else:
        since.pop(cell, None)
