"""Times the steps of each interval that this coordinator leads. Nothing that it notes decides anything."""

from typing import NamedTuple, Protocol

from msgspec.structs import replace

from hushgrid.protocol import messages as m
from hushgrid.protocol.coordinator.assignment import OWN
from hushgrid.protocol.coordinator.auditor_link import AuditorLink
from hushgrid.protocol.messages.times import CellTimes
from hushgrid.protocol.step import Context
from hushgrid.protocol.times import CellsOfAPass, IntervalTimes, TimedCell, TimedStep

MOST_STEPS = 40
_LAST_STEPS = 10
"""If an interval has too many steps, those before its last so many are taken together."""
_PASSES = "looking", "summing"
_UNANSWERED_NAMED = 8
_INTERVALS_HELD = 288


class _Begun(NamedTuple):
    name: str
    at: float
    auditor_requests: int


class AskedCells(Protocol):
    """As `Cells` has them."""

    asked: dict[int, m.CellRequest]

    @property
    def runners(self) -> dict[int, int]: ...

    def replies(self, kind: type[m.Summed]) -> dict[int, m.Summed]: ...


class Stopwatch:
    _cells: AskedCells
    """It is there from the first `start`."""

    def __init__(self, context: Context, number: int, auditor: AuditorLink) -> None:
        self.recent: dict[int, IntervalTimes] = {}
        """By interval. Whoever runs the coordinator stores them."""
        self._now = context.now
        self._number = number
        self._auditor = auditor
        self._steps: list[TimedStep] = []
        self._running = _Begun("", 0.0, 0)

    def start(self, name: str, cells: AskedCells) -> None:
        """Begins an interval. Its first step is whatever has kept the leader since the gate."""
        self._cells, self._steps, self._running = cells, [], _Begun(name, self._now(), self._auditor.requests)

    def begin(self, name: str) -> None:
        """Ends the step that is running, unless that is the one named."""
        if name == self._running.name:
            return
        cells = cells_of_a_pass(self._cells) if self._running.name in _PASSES else None
        ended, self._running = self._running, _Begun(name, self._now(), self._auditor.requests)
        requests = self._running.auditor_requests - ended.auditor_requests
        self._steps.append(TimedStep(ended.name, self._running.at - ended.at, requests, cells))
        if len(self._steps) >= MOST_STEPS:
            one, other = self._steps[-_LAST_STEPS - 2 : -_LAST_STEPS]
            both = TimedStep(
                "other", one.took_s + other.took_s, one.auditor_requests + other.auditor_requests
            )
            self._steps[-_LAST_STEPS - 2 : -_LAST_STEPS] = [both]

    def date_the_gate(self, at: float) -> None:
        """Makes the steps begin there. With no period, it closes only once the leader is ready."""
        left_s, kept = self._running.at - at, list[TimedStep]()
        for step in reversed(self._steps):
            kept.insert(0, replace(step, took_s=max(0.0, min(step.took_s, left_s))))
            left_s -= kept[0].took_s
        kept[0] = replace(kept[0], took_s=kept[0].took_s + max(0.0, left_s))
        self._steps = kept

    def keep(self, interval: int, delivery: TimedStep | None = None) -> None:
        """Keeps the steps that have ended. It is called again once the record has been delivered."""
        steps = [*self._steps, delivery] if delivery else self._steps
        clearing_s = sum(step.took_s for step in steps) if delivery else None
        rounded = [replace(step, took_s=round(step.took_s, 4)) for step in steps]
        self.recent[interval] = IntervalTimes(interval, self._number, rounded, clearing_s)
        if len(self.recent) > _INTERVALS_HELD:
            del self.recent[min(self.recent)]


def cells_of_a_pass(cells: AskedCells) -> CellsOfAPass:
    """Its size does not grow with the fleet. A cell on an earlier release gives no times."""

    def timed(cell: int, times: CellTimes) -> TimedCell:
        runner = cells.runners.get(cell, OWN)
        return TimedCell(cell, None if runner == OWN else runner, times)

    summed = cells.replies(m.Summed)
    ranked = sorted(((each.times.ended_s, cell, each.times) for cell, each in summed.items() if each.times))
    unanswered = sorted(cells.asked.keys() - summed.keys())
    return CellsOfAPass(
        asked=len(cells.asked),
        unanswered=len(unanswered),
        some_unanswered=unanswered[:_UNANSWERED_NAMED],
        slowest=timed(*ranked[-1][1:]) if ranked else None,
        median=timed(*ranked[(len(ranked) - 1) // 2][1:]) if len(ranked) > 1 else None,
    )
