"""An interval's times as people read them: a row for each step, and what took longest. No I/O."""

from collections.abc import Iterator
from textwrap import wrap
from typing import Self

from pydantic import Field

from hushgrid.console.views import View
from hushgrid.protocol.messages.times import CellTimes, Waited
from hushgrid.protocol.times import CellsOfAPass, IntervalTimes, TimedCell, TimedStep

STEPS = {
    "taking_over": "a leader takes over",
    "starting": "the leader gets to the gate",
    "controls": "reading the controls",
    "hosts": "hosts get ready",
    "consulting": "the auditor's standing",
    "resuming": "reading an earlier leader's totals",
    "looking": "the look",
    "summing": "the cells sum",
    "checking": "the leader's check",
    "doubting": "the wait for missing homes",
    "saving": "saving the totals",
    "opening": "openings",
    "countersigning": "signing",
    "committing": "signing a stale record",
    "appending": "the append",
    "delivering": "delivery, until the last host confirms its act",
    "other": "further tries",
}
STAGES = {
    "asked_s": "was asked",
    "begun_s": "had its plan out",
    "most_bids_s": "most bids",
    "all_bids_s": "all bids",
    "all_rows_s": "all keys and rows",
    "seals_s": "its seals",
    "ended_s": "answered",
}
_OUTCOMES = {"paid": "came", "left_out": "never came, so it was left out", "owing": "never came"}
_BAR = 24
_WIDTH = 120
_SHORTEST_SHOWN_S = 0.005


class HostWait(View):
    host: int | None
    """Null for a viewer."""
    owed: str
    """It is "bid", "branch", "row", "keys" or "evidence"."""
    outcome: str
    """It is "paid", "left_out", or "owing" if the cell gave up its plan."""
    from_s: float
    until_s: float
    silent_s: float
    """For so long the host answered nothing."""


class CellStages(View):
    """The times are seconds after the gate. One is null if the cell's last plan did not get so far."""

    cell: int
    concentrator: int | None
    asked_s: float
    begun_s: float | None
    most_bids_s: float | None
    all_bids_s: float | None
    all_rows_s: float | None
    seals_s: float | None
    ended_s: float
    plans: int
    repairs: int
    left_out: int
    waits: list[HostWait]
    """The last, and the longest of those that led up to it, in order."""

    @classmethod
    def of(cls, timed: TimedCell, with_hosts: bool) -> Self:
        fields = {name: getattr(timed.times, name) for name in CellTimes.__struct_fields__}
        fields["waits"] = [
            {name: getattr(wait, name) for name in Waited.__struct_fields__}
            | {"host": wait.host if with_hosts else None}
            for wait in timed.times.waits
        ]
        return cls(cell=timed.cell, concentrator=timed.concentrator, **fields)


class PassCells(View):
    asked: int
    unanswered: int
    some_unanswered: list[int]
    slowest: CellStages | None
    median: CellStages | None

    @classmethod
    def of(cls, cells: CellsOfAPass, with_hosts: bool) -> Self:
        return cls(
            asked=cells.asked,
            unanswered=cells.unanswered,
            some_unanswered=cells.some_unanswered,
            slowest=CellStages.of(cells.slowest, with_hosts) if cells.slowest else None,
            median=CellStages.of(cells.median, with_hosts) if cells.median else None,
        )


class StepTime(View):
    name: str
    label: str
    from_s: float
    """After the gate."""
    took_s: float
    auditor_requests: int
    cells: PassCells | None
    last_cell: int | None
    """Of a delivery: the cell of the last host to act."""
    notes: list[str] = Field(description="The same in sentences.")


class Waterfall(View):
    """Where an interval's time went, from its gate."""

    interval: int
    coordinator: int
    clearing_s: float | None
    """Until the last host had acted. Null if its leader has not seen the delivery end."""
    why: str
    """It names the longest step, and what that waited for."""
    steps: list[StepTime]

    @classmethod
    def of(cls, times: IntervalTimes, names: dict[str, str] | None) -> Self:
        """`names` is the config's `[http.names]`. With None, no host is told."""
        steps, at_s, passes = [], 0.0, 0
        for before, step in zip([None, *times.steps], times.steps, strict=False):
            passes += step.name == "summing" and not (before and before.name in ("checking", "doubting"))
            steps.append(_step(step, at_s, passes, names))
            at_s += step.took_s
        return cls(
            interval=times.interval,
            coordinator=times.coordinator,
            clearing_s=times.clearing_s,
            why=_why(max(steps, key=lambda step: step.took_s), at_s, names or {}),
            steps=steps,
        )

    def lines(self) -> Iterator[str]:
        """Yields it as text, with a bar for each step. It leaves out those that took no time."""
        total_s = sum(step.took_s for step in self.steps)
        until = "the append" if self.clearing_s is None else "the last act"
        yield from wrap(f"Interval {self.interval} took {total_s:.2f} s until {until}. {self.why}", _WIDTH)
        for step in (step for step in self.steps if step.took_s >= _SHORTEST_SHOWN_S or step.cells):
            start = min(_BAR - 1, round(_BAR * step.from_s / (total_s or 1)))
            bar = " " * start + "#" * max(1, round(_BAR * step.took_s / (total_s or 1)))
            yield f"  {step.took_s:6.2f} s |{bar[:_BAR]:<{_BAR}}| {step.label}"
            for note in step.notes:
                yield from wrap(note, _WIDTH, initial_indent=" " * 13, subsequent_indent=" " * 15)


def _step(step: TimedStep, from_s: float, passes: int, names: dict[str, str] | None) -> StepTime:
    cells = PassCells.of(step.cells, names is not None) if step.cells else None
    label = STEPS.get(step.name, step.name)
    if step.name == "summing":
        label = f"pass {passes}: {label}"
    elif step.name == "opening":
        label = f"{label} ({step.auditor_requests})"
    notes = [*_notes(cells, names or {})] if cells else []
    if step.last_cell is not None:
        notes.append(f"The last host to act was in cell {step.last_cell}.")
    return StepTime(
        name=step.name,
        label=label,
        from_s=round(from_s, 4),
        took_s=step.took_s,
        auditor_requests=step.auditor_requests,
        cells=cells,
        last_cell=step.last_cell,
        notes=notes,
    )


def _why(longest: StepTime, total_s: float, names: dict[str, str]) -> str:
    said = f"The longest step was '{longest.label}', with {longest.took_s:.2f} s of {total_s:.2f}."
    cells = longest.cells
    if cells and cells.unanswered:
        return f"{said} {_unanswered(cells)}"
    if cells and cells.slowest and cells.slowest.waits:
        wait = max(cells.slowest.waits, key=lambda each: each.until_s - each.from_s)
        if wait.until_s - wait.from_s >= longest.took_s / 4:
            return f"{said} {_wait(cells.slowest, wait, names)}"
    return " ".join([said, *longest.notes[:1]])


def _notes(cells: PassCells, names: dict[str, str]) -> Iterator[str]:
    if cells.unanswered:
        yield _unanswered(cells)
    if cells.slowest:
        yield _stages(f"The slowest cell of {cells.asked - cells.unanswered:,}", cells.slowest)
        yield from (_wait(cells.slowest, wait, names) for wait in cells.slowest.waits)
    if cells.median:
        yield _stages("The median cell", cells.median)


def _unanswered(cells: PassCells) -> str:
    some = ", ".join(map(str, cells.some_unanswered))
    more = " and more" if cells.unanswered > len(cells.some_unanswered) else ""
    return f"{cells.unanswered:,} of {cells.asked:,} cells had not answered: {some}{more}."


def _stages(which: str, cell: CellStages) -> str:
    reached = ((words, getattr(cell, name)) for name, words in STAGES.items())
    stages = ", ".join(f"{words} {at_s:.2f}" for words, at_s in reached if at_s is not None)
    counts = f"Plans: {cell.plans}, rounds of repair: {cell.repairs}, hosts left out: {cell.left_out}."
    return f"{which}, cell {cell.cell}: {stages} s after the gate. {counts}"


def _wait(cell: CellStages, wait: HostWait, names: dict[str, str]) -> str:
    host = "a host" if wait.host is None else names.get(f"host-{wait.host}", f"host {wait.host}")
    took_s = wait.until_s - wait.from_s
    silent = f" It was silent for {wait.silent_s:.2f} s." if wait.silent_s >= _SHORTEST_SHOWN_S else ""
    outcome = _OUTCOMES.get(wait.outcome, wait.outcome)
    return f"Cell {cell.cell} waited {took_s:.2f} s for the {wait.owed} of {host}, which {outcome}.{silent}"
