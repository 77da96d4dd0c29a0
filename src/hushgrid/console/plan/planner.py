"""Makes a draft of the plan from the console's records and posts, and finds what has been fixed."""

import math
from collections.abc import Sequence
from itertools import groupby
from typing import NamedTuple

import numpy as np
from fastapi import HTTPException

from hushgrid.console.board import Board
from hushgrid.console.controls import connection, controls_to_come
from hushgrid.console.metered import Metered
from hushgrid.console.plan.forecast import HISTORY_DAYS, Fit
from hushgrid.console.records import Recent
from hushgrid.market.controls import Posted, Span, terms_in_force
from hushgrid.market.event_rules import EventRules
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
    """Returns the half hours from interval `first` up to `end`. It blocks.

    One is cut short at `end`, and wherever a fixed one overlaps it.
    """
    starts = range(first, end, HALF_HOUR)
    count, stop = len(starts), first + len(starts) * HALF_HOUR
    rows = board.meter_book.between(recent, recent.end - HISTORY_DAYS * DAY, recent.end)
    import_kw, prices = by_half_hour(rows, posted.wholesale, stop)
    if not (known := int((~np.isnan(import_kw)).sum())):
        raise NoReadings
    fit = fit_of(import_kw, prices, stop, board.event_rules)
    terms = terms_in_force(connection(board).terms, controls_to_come(board, posted, recent.head))
    # The market resists a move beyond these, but what the meter usually reads is not such a move.
    least_kw = np.minimum(-terms.export_limit_kw, fit.usual_kw)
    foretold_kw = fit.import_kw().clip(least_kw, np.maximum(terms.target_kw, fit.usual_kw))[-count:].round()
    foretold = [Planned(at, at + HALF_HOUR, kw) for at, kw in zip(starts, foretold_kw.tolist(), strict=True)]
    fixed, periods = fixed_between(posted, first, end), []
    for period, group in groupby(range(first, end), _by_interval([*foretold, *fixed]).__getitem__):
        own = [*group]
        periods.append(period if period in fixed else Planned(own[0], own[-1] + 1, period.import_kw))
    return Draft(periods, known * HALF_HOUR / DAY, int(np.isnan(prices[-count:]).sum()), fit)


def fit_of(import_kw: Floats, prices: Floats, end: int, rules: EventRules) -> Fit:
    """Returns the fit of the half hours up to that interval, with times of day by the board's clocks."""
    starts = range(end - HALF_HOUR * len(prices), end, HALF_HOUR)
    return Fit(import_kw, prices, np.array([round(rules.clock_shift(at, end) / HALF_HOUR) for at in starts]))


def half_hours_kw(periods: Sequence[Planned], first: int, end: int) -> list[float]:
    """Returns the plan by half hours from interval `first`. One that spans two periods has the lower."""
    planned = _by_interval(periods)
    spans = (range(start, min(start + HALF_HOUR, end)) for start in range(first, end, HALF_HOUR))
    return [min(planned[at].import_kw for at in span) for span in spans]


def shed_of(posted: Posted, first: int, end: int, shed_kw: float) -> Shed:
    """Raises `ValueError` unless the fixed plan covers those intervals, and imports that much in each."""
    fixed = fixed_between(posted, first, end)
    if not _by_interval(fixed).keys() >= set(range(first, end)):
        raise ValueError(
            "no fixed plan covers those hours, so there is nothing to shed against. Fix it first"
        )
    planned_kw = half_hours_kw(fixed, fixed[0].first, end)
    if min(planned_kw) < shed_kw:
        raise ValueError(f"the plan imports only {min(planned_kw):,.0f} kW in one of those half hours")
    return Shed(first, end, shed_kw, fixed[0].first, tuple(map(round, planned_kw)))


def _by_interval(periods: Sequence[Planned]) -> dict[int, Planned]:
    """Where two overlap, the later in the list wins."""
    return {at: each for each in periods for at in range(each.first, each.end)}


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
