"""Makes a draft of the plan from the console's records and posts, and finds what has been fixed."""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from fastapi import HTTPException

from hushgrid.console.board import Board
from hushgrid.console.controls import connection, controls_to_come
from hushgrid.console.metered import Metered
from hushgrid.console.plan.forecast import HISTORY_DAYS, Fit
from hushgrid.console.records import Recent
from hushgrid.market.controls import Posted, Span, terms_in_force
from hushgrid.market.events import HALF_HOUR, Shed
from hushgrid.market.outlook import DAY
from hushgrid.market.shaping import Planned
from hushgrid.market.units import Floats


class NoReadings(HTTPException):
    def __init__(self) -> None:
        super().__init__(409, "A plan needs the meter's readings, and the ledger has none yet.")


class Draft(NamedTuple):
    periods: list[Planned]
    """Each is as it was fixed, or else as it is now foretold."""
    history_days: float
    unpriced_periods: int
    fit: Fit
    """Its half hours end with those of `periods`."""


def fixed_between(posted: Posted, first: int, end: int) -> list[Planned]:
    return [each for each in posted.plan if each.first < end and first < each.end]


def draft(board: Board, recent: Recent, posted: Posted, first: int, end: int) -> Draft:
    """Returns the half hours from interval `first` until they cover `end`. It blocks."""
    count = math.ceil((end - first) / HALF_HOUR)
    rows = board.meter_book.between(recent, recent.end - HISTORY_DAYS * DAY, recent.end)
    import_kw, prices = by_half_hour(rows, posted.wholesale, first + count * HALF_HOUR)
    if not (known := int((~np.isnan(import_kw)).sum())):
        raise NoReadings
    fit = Fit(import_kw, prices)
    terms = terms_in_force(connection(board).terms, controls_to_come(board, posted, recent.head))
    foretold_kw = fit.import_kw()[-count:].clip(-terms.export_limit_kw, terms.target_kw).round().tolist()
    fixed = {each.first: each for each in posted.plan}
    starts = range(first, end, HALF_HOUR)
    periods = [
        fixed.get(at) or Planned(at, at + HALF_HOUR, kw) for at, kw in zip(starts, foretold_kw, strict=True)
    ]
    return Draft(periods, known * HALF_HOUR / DAY, int(np.isnan(prices[-count:]).sum()), fit)


def shed_of(posted: Posted, first: int, end: int, shed_kw: float) -> Shed:
    """Raises `ValueError` unless the fixed plan covers those intervals, and imports that much in each."""
    fixed = fixed_between(posted, first, end)
    starts = [each.first for each in fixed]
    if not fixed or starts != [*range(starts[0], end, HALF_HOUR)] or starts[0] > first:
        raise ValueError(
            "no fixed plan covers those hours, so there is nothing to shed against. Fix it first"
        )
    if (least_kw := min(each.import_kw for each in fixed)) < shed_kw:
        raise ValueError(f"the plan imports only {least_kw:,.0f} kW in one of those half hours")
    return Shed(first, end, shed_kw, starts[0], tuple(round(each.import_kw) for each in fixed))


def by_half_hour(rows: Sequence[Metered], posted: Sequence[Span], end: int) -> tuple[Floats, Floats]:
    """Returns the means of the known readings and prices, up to that interval. An event's are left out."""
    intervals = range(end - HALF_HOUR * math.ceil((end - rows[0].interval) / HALF_HOUR) if rows else end, end)
    known = np.full((2, len(intervals)), np.nan)
    for span in posted:
        known[1, max(span.first - intervals.start, 0) : max(span.end - intervals.start, 0)] = span.price
    for row in rows:
        if row.interval in intervals:
            import_kw = np.nan if row.metered_kw is None or row.is_of_an_event else row.metered_kw
            known[:, row.interval - intervals.start] = import_kw, row.wholesale_price
    import_kw, prices = (
        np.ma.masked_invalid(known.reshape(2, len(intervals) // HALF_HOUR, HALF_HOUR))
        .mean(axis=2)
        .filled(np.nan)
    )
    return import_kw, prices
