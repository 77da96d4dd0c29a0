"""A day at the grid connection: its cost, its saving and its peak, and the metered import as a file."""

import io
import math
from collections.abc import Sequence
from datetime import date, timedelta
from itertools import groupby, pairwise
from statistics import fmean
from typing import Annotated, Literal

from fastapi import APIRouter, HTTPException, Query, Response
from pydantic import Field

from hushgrid.console.api import Archive
from hushgrid.console.board import Board
from hushgrid.console.controls import connection
from hushgrid.console.metered import Metered
from hushgrid.console.plan.forecast import HISTORY_DAYS
from hushgrid.console.plan.planner import by_half_hour, fit_of
from hushgrid.console.replies import bodies, refusals
from hushgrid.console.views import View
from hushgrid.market.event_rules import EventRules
from hushgrid.market.events import HALF_HOUR
from hushgrid.market.outlook import DAY
from hushgrid.system.calendar import Calendar
from hushgrid.system.csv_output import write_rows

_MOST_INTERVALS = 10_000
"""Of one request. That is a month and some days."""

Date = Annotated[date, Field(ge=date(2000, 1, 1), le=date(2999, 12, 31))]


class Day(View):
    """A day in the board's zone, so far. Money is in the market's currency."""

    date: date
    intervals: int
    unmetered_intervals: int
    """These have no reading. Their scheduled import counts only for the energy and the cost."""
    import_kwh: float
    export_kwh: float
    cost: float
    """At the wholesale prices, less what export earned. It has no peak price, and no price for deviating."""
    saving: float | None
    """A low estimate of what following the prices has saved. Null until there are two days of readings."""
    peak_kw: float | None
    peak_at: float | None
    """The highest mean of one of the clock's quarter hours, and its start."""
    largest_step_kw: float | None
    """From one interval to the next, also at the midnight with which the day begins."""
    nominated_periods: int
    unmetered_periods: int
    """Those in which an interval has ended with no reading. Whether they were kept is unknown."""
    deviation_kwh: float | None
    """How far each of the others was from its nomination, all added up. Null if all are unknown."""


def routes(board: Board, archive: Archive) -> APIRouter:
    router = APIRouter(prefix="/api")

    async def rows_of(first: date, last: date) -> list[Metered]:
        connection(board)
        if board.timetable.period_s is None:
            raise HTTPException(409, "These gates have no period, so this market has no days.")
        rules = board.event_rules
        start, end = (
            rules.interval_from(rules.calendar.start_of(day)) for day in (first, last + timedelta(1))
        )
        recent = archive.recent(end + 1)
        if min(end, recent.end) - max(start, 0) > _MOST_INTERVALS:
            raise HTTPException(400, f"Ask for fewer days: these have over {_MOST_INTERVALS:,} intervals.")
        return await archive.read(lambda: board.meter_book.between(recent, start, end))

    def today() -> date:
        return board.event_rules.calendar.day_of(board.records.clock.now())

    @router.get("/days/{day}", responses=refusals(409, 424, 429))
    async def day_at_the_connection(day: Date | Literal["today"]) -> Day:
        """Its cost, saving and peak."""
        own = today() if day == "today" else day
        rows, recent = await rows_of(own, own), board.records.recent

        def worked_out() -> Day:
            first = rows[0].interval if rows else 0
            earlier = board.meter_book.between(recent, first - HISTORY_DAYS * DAY, first)
            return day_of(own, rows, earlier, board.event_rules)

        return await archive.read(worked_out)

    @router.get("/metered", response_class=Response, responses=bodies("text/csv") | refusals(409, 424, 429))
    async def metered_import(
        first_day: Annotated[Date | None, Query(description="Without it, today.")] = None,
        last_day: Annotated[Date | None, Query(description="Without it, the first.")] = None,
    ) -> Response:
        """The metered, scheduled, nominated and planned import of each interval, with its prices."""
        first = first_day or today()
        if (last := last_day or first) < first:
            raise HTTPException(400, f"last_day: {last} is before the first, {first}.")
        text = _as_csv(await rows_of(first, last), board.event_rules.calendar)
        name = {"Content-Disposition": f'attachment; filename="metered-{first}-to-{last}.csv"'}
        return Response(text, headers=name, media_type="text/csv")

    return router


def day_of(day: date, rows: Sequence[Metered], earlier: Sequence[Metered], rules: EventRules) -> Day:
    interval_h = rules.period_s / 3600
    energies_kwh = [_import_kw(row) * interval_h for row in rows]
    prices = (row.wholesale_price - row.export_spread * (_import_kw(row) < 0) for row in rows)
    cost = sum(kwh * price for kwh, price in zip(energies_kwh, prices, strict=True)) / 1000
    quarters = ([*own] for _, own in groupby(rows, lambda row: rules.quarter_of(row.interval)))
    peaks = [
        (fmean(map(_import_kw, each)), each[0].starts_at)
        for each in quarters
        if sum(row.metered_kw is not None for row in each) == len(rules.quarter_of(each[0].interval))
    ]
    peak_kw, peak_at = max(peaks, key=lambda peak: peak[0], default=(None, None))
    readings_kw = pairwise(row.metered_kw for row in (*earlier[-1:], *rows))
    periods = groupby(rows, lambda row: row.nomination and (row.nomination.first, row.nomination.import_kw))
    deviations_kw = [_deviation_kw([*own], key[1] or 0.0) for key, own in periods if key]
    known_kw = [abs(each) for each in deviations_kw if each is not None]
    return Day(
        date=day,
        intervals=len(rows),
        unmetered_intervals=sum(row.metered_kw is None for row in rows),
        import_kwh=sum(kwh for kwh in energies_kwh if kwh > 0),
        export_kwh=sum(-kwh for kwh in energies_kwh if kwh < 0),
        cost=cost,
        saving=_saving(rows, earlier, rules),
        peak_kw=peak_kw,
        peak_at=peak_at,
        largest_step_kw=max(
            (abs(b - a) for a, b in readings_kw if a is not None and b is not None), default=None
        ),
        nominated_periods=len(deviations_kw),
        unmetered_periods=len(deviations_kw) - len(known_kw),
        deviation_kwh=sum(known_kw) * interval_h if known_kw or not deviations_kw else None,
    )


def _deviation_kw(period: Sequence[Metered], nominated_kw: float) -> float | None:
    """Returns the sum over its intervals that have ended, unless one of those was not metered."""
    readings_kw = [row.metered_kw for row in period if row.has_ended]
    known_kw = [each - nominated_kw for each in readings_kw if each is not None]
    return sum(known_kw) if len(known_kw) == len(readings_kw) else None


def _saving(rows: Sequence[Metered], earlier: Sequence[Metered], rules: EventRules) -> float | None:
    every = [*earlier, *rows]
    if not rows or sum(row.metered_kw is not None and not row.is_of_an_event for row in every) < 2 * DAY:
        return None
    end = rows[-1].interval + 1
    fit = fit_of(*by_half_hour(every, (), end), end, rules)
    return fit.saving_an_hour(math.ceil(len(rows) / HALF_HOUR)) * len(rows) * rules.period_s / 3600


def _import_kw(row: Metered) -> float:
    return row.scheduled_kw if row.metered_kw is None else row.metered_kw


def _as_csv(rows: Sequence[Metered], calendar: Calendar) -> str:
    titles = "starts_at", "interval", "status", "metered_kw", "scheduled_kw", "nominated_kw", "planned_kw"
    lines: list[tuple[object, ...]] = [(*titles, "wholesale_price (per MWh)", "price (per MWh)")]
    for row in rows:
        powers_kw = (
            row.metered_kw,
            row.scheduled_kw,
            row.nomination and row.nomination.import_kw,
            row.planned_kw,
        )
        figures = (each and round(each, 3) for each in (*powers_kw, row.wholesale_price, row.price))
        starts_at = calendar.local(row.starts_at).isoformat(timespec="seconds")
        lines.append((starts_at, row.interval, "fresh" if row.is_fresh else "stale", *figures))
    write_rows(text := io.StringIO(), lines)
    return text.getvalue()
