"""Where an interval's time went. It holds durations, counts and the numbers of cells and hosts.

These are stored, so they only gain fields, at their ends and with defaults.
"""

import msgspec

from hushgrid.protocol.messages.times import CellTimes


class TimedCell(msgspec.Struct, frozen=True, array_like=True):
    cell: int
    concentrator: int | None
    """None if the leader ran it."""
    times: CellTimes


class CellsOfAPass(msgspec.Struct, frozen=True, array_like=True):
    asked: int
    unanswered: int
    some_unanswered: list[int]
    slowest: TimedCell | None
    median: TimedCell | None
    """Both are of the cells that answered with their times. The median is None if it is the slowest."""


class TimedStep(msgspec.Struct, frozen=True, array_like=True):
    name: str
    """It is a phase of the clearing in lower case, or one that the leader names."""
    took_s: float
    auditor_requests: int = 0
    cells: CellsOfAPass | None = None
    last_cell: int | None = None
    """Of a delivery: the cell of the last host to act."""


class IntervalTimes(msgspec.Struct, frozen=True, array_like=True):
    interval: int
    coordinator: int
    """The one that appended its record."""
    steps: list[TimedStep]
    """They follow each other from the gate on, with no gap."""
    clearing_s: float | None
    """From the gate until the last host had acted. None if the leader has not seen the delivery end."""
