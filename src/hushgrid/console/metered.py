"""What the meter read in each interval, beside the few figures that reports need of its record.

A record does not hold the readings. But the next record's residual is the last of them, less this one's
schedule or less its own `last_kw`. It also says how far their mean was from that one.
"""

from collections.abc import Sequence
from functools import lru_cache
from itertools import zip_longest
from typing import NamedTuple

from hushgrid.console.records import Recent, Records
from hushgrid.market.events import event_at
from hushgrid.market.outlook import DAY
from hushgrid.market.shaping import Nomination
from hushgrid.protocol.record import Record

_DAYS_KEPT = 64


class Metered(NamedTuple):
    interval: int
    starts_at: float
    is_fresh: bool
    price: float | None
    wholesale_price: float
    export_spread: float
    scheduled_kw: float
    """The import. A stale interval repeats the last."""
    metered_kw: float | None
    """The mean of its readings."""
    nomination: Nomination | None
    planned_kw: float | None
    is_of_an_event: bool
    has_ended: bool = True


def metered(records: Sequence[Record]) -> list[Metered]:
    """`records` are consecutive. Those from before there was a connection are left out."""
    return [
        Metered(
            record.interval,
            record.gate_closed_at,
            record.status == "fresh",
            record.price,
            record.wholesale_price or 0.0,
            record.grid_terms.export_spread,
            record.import_kw or 0.0,
            _reading_kw(record, following),
            record.shape.nomination if record.shape else None,
            _planned_kw(record),
            record.event is not None,
            following is not None,
        )
        for record, following in zip_longest(records, records[1:])
        if record.grid_terms
    ]


def _planned_kw(record: Record) -> float | None:
    """An event that sheds has its own copy of the plan, which outlasts the loss of every post."""
    running = event_at(record.events, record.interval)
    if running and record.controls and (shed := record.controls.shed_of(running)):
        return float(shed.planned_at(record.interval))
    return record.shape.planned_kw if record.shape else None


def _reading_kw(record: Record, following: Record | None) -> float | None:
    if following is None or following.residual_kw is None or following.meter_stale:
        return None
    said_kw = following.shape.last_kw if following.shape else None
    net_kw = record.net_kw if said_kw is None else said_kw
    return None if net_kw is None else net_kw + following.residual_kw + following.meter_offset_kw


class MeterBook:
    """Keeps weeks of these, since whole records are large and slow to read."""

    def __init__(self, records: Records) -> None:
        self._records = records
        self._day = lru_cache(_DAYS_KEPT)(self._read_day)

    def between(self, recent: Recent, first: int, end: int) -> list[Metered]:
        """It blocks, and may raise `Unavailable`."""
        found: list[Metered] = []
        for start in range(max(first, 0) // DAY * DAY, min(end, recent.end), DAY):
            is_settled = start + DAY < recent.end and recent.lost_interval is None
            found += (
                self._day(start)
                if is_settled
                else metered(self._records.span(recent, start, start + DAY + 1))[:DAY]
            )
        return [each for each in found if first <= each.interval < end]

    def _read_day(self, start: int) -> list[Metered]:
        return metered(self._records.span(self._records.recent, start, start + DAY + 1))[:-1]
