"""The routes under /api/plan. A plan that has been fixed is posted as nominations are, and never changes."""

import io
import math
import re
from datetime import date, timedelta
from functools import partial
from statistics import fmean
from typing import Annotated, Literal

from fastapi import APIRouter, HTTPException, Request, Response
from msgspec.structs import replace
from pydantic import AwareDatetime, BeforeValidator, Field

from hushgrid.console.api import Archive
from hushgrid.console.board import Board
from hushgrid.console.controls import Body, Filed, Writer, connection, controls_to_come, current_posts
from hushgrid.console.days import Date
from hushgrid.console.nominations.routes import Premium, from_the_gate_reached, note_the_change, post_of
from hushgrid.console.plan.planner import Draft, NoReadings, draft, fixed_between, half_hours_kw
from hushgrid.console.replies import bodies, refusals
from hushgrid.console.views import View
from hushgrid.market.controls import Posted, terms_in_force
from hushgrid.market.events import HALF_HOUR, MOST_HOURS
from hushgrid.market.outlook import DAY, HOUR
from hushgrid.market.posts import Post
from hushgrid.market.shaping import USUAL_PLAN_PRICE, Nomination, Planned
from hushgrid.protocol.record import Record
from hushgrid.system.csv_output import write_rows

_MOST_DAYS_AHEAD = 7
_LONGEST_DAY = DAY + HOUR
_LOST_PLUS = re.compile(r"(?<=:\d\d) (?=\d\d:?\d\d$)")
"""In a query, the plus of an offset arrives as a space unless it was escaped."""

TimeInQuery = Annotated[AwareDatetime, BeforeValidator(lambda text: _LOST_PLUS.sub("+", text))]

DayName = Date | Literal["today", "tomorrow"]


class NewPlan(Body):
    day: DayName = "tomorrow"
    nominate: Annotated[bool, Field(strict=True)] = False
    """Also posts it as the schedule, so that the fleet keeps to it."""
    up_price: Premium = USUAL_PLAN_PRICE
    down_price: Premium = USUAL_PLAN_PRICE


class PlannedPeriod(View):
    first_interval: int
    starts_at: float
    ends_at: float
    import_kw: float


class Plan(View):
    date: date
    """In the board's zone."""
    periods: list[PlannedPeriod]
    """Its half hours that have yet to start."""
    fixed: bool
    """Until then it is a draft, which changes with the ledger and the prices."""
    nominated: bool
    """The schedule has all of it."""
    pending: bool
    """The auditor lacks a fixed plan, which the loss of one disk could take."""
    history_days: float
    """How much the ledger has to go by. It takes two weeks to learn how the fleet answers prices."""
    unpriced_periods: int
    """No wholesale price has been posted for these, so a draft takes the usual one for their time of day."""


class Offer(View):
    shed_kw: float
    """By how much the import could be held under the plan throughout, given four hours' notice."""
    planned_kw: float
    """The plan's mean in those hours."""
    fixed: bool
    """An event can shed only against a plan that is."""


class _Overtaken(HTTPException):
    def __init__(self) -> None:
        super().__init__(409, "Prices or a plan were posted while this was drafted, so send it again.")


def routes(board: Board, archive: Archive) -> APIRouter:
    router = APIRouter(prefix="/api/plan")
    writer = Writer(board)

    async def drafted(span: date | tuple[int, int]) -> tuple[Draft, Posted]:
        posted, recent = await current_posts(board), board.current()
        first, end = _yet_to_start(board, span, posted) if isinstance(span, date) else span
        return await archive.read(lambda: draft(board, recent, posted, first, end)), posted

    async def plan_of(name: DayName) -> Plan:
        day = _date_of(board, name)
        return _view(board, day, *await drafted(day))

    @router.get("", responses=refusals(409, 424, 429))
    async def plan(day: DayName = "tomorrow") -> Plan:
        """The import for each half hour of a day. It has none until the ledger has a meter's reading."""
        try:
            return await plan_of(day)
        except NoReadings:
            nothing = {
                "fixed": False,
                "nominated": False,
                "pending": False,
                "history_days": 0,
                "unpriced_periods": 0,
            }
            return Plan.model_validate({"date": _date_of(board, day), "periods": []} | nothing)

    @router.get("/csv", response_class=Response, responses=bodies("text/csv") | refusals(409, 424, 429))
    async def plan_as_a_file(day: DayName = "tomorrow") -> Response:
        """The same, in the form that /api/nominations/csv takes."""
        found, local = await plan_of(day), board.event_rules.calendar.local
        rows = (
            (local(each.starts_at).isoformat(), local(each.ends_at).isoformat(), each.import_kw)
            for each in found.periods
        )
        write_rows(text := io.StringIO(), [("starts_at", "ends_at", "import_kw"), *rows])
        name = {"Content-Disposition": f'attachment; filename="plan-{found.date}.csv"'}
        return Response(text.getvalue(), headers=name, media_type="text/csv")

    @router.post(
        "", responses=refusals(409, 424, 429) | {202: {"model": Plan, "description": "It is pending"}}
    )
    async def fix_plan(body: NewPlan, request: Request, response: Response) -> Plan:
        """Fixes a day's plan as the baseline of events. Half hours that have been fixed stay as they are."""
        day = _date_of(board, body.day)

        async def draft_and_post() -> tuple[Draft, Filed]:
            made, basis = await drafted(day)
            return made, await writer.post(request, partial(_post_of, board, body, made, basis))

        try:
            made, filed = await draft_and_post()
        except _Overtaken:
            made, filed = await draft_and_post()
        await note_the_change(board, request, filed)
        posted, is_at_auditor = from_the_gate_reached(filed), filed.is_at_auditor
        response.status_code = 200 if is_at_auditor else 202
        periods = fixed_between(posted, made.periods[0].first, made.periods[-1].end)
        return _view(board, day, made._replace(periods=periods), posted)

    @router.get("/offer", responses=refusals(409, 424, 429))
    async def offer(starts_at: TimeInQuery, ends_at: TimeInQuery) -> Offer:
        """What an event could shed in those hours."""
        today, rules = _date_of(board, "today"), board.event_rules
        first, end = (rules.gate_from(at.timestamp()) for at in (starts_at, ends_at))
        if rules.programme is None:
            raise HTTPException(409, "The board has signed no programme of events.")
        latest = rules.interval_from(rules.calendar.start_of(today + timedelta(_MOST_DAYS_AHEAD + 1)))
        if not board.next_gate(board.records.recent.head) <= first < latest:
            raise HTTPException(400, f"starts_at: give a gate to come, within {_MOST_DAYS_AHEAD} days.")
        if not 0 < end - first <= MOST_HOURS * HOUR:
            raise HTTPException(400, f"ends_at: give a time up to {MOST_HOURS} hours after the start.")
        midnight = rules.interval_from(rules.calendar.start_of(rules.calendar.day_of(rules.time_of(first))))
        first -= (first - midnight) % HALF_HOUR
        made, posted = await drafted((first, end))
        planned_kw = half_hours_kw(made.periods, first, end)
        return Offer(
            shed_kw=math.floor(made.fit.could_shed_kw(planned_kw, rules.programme.premium)),
            planned_kw=fmean(planned_kw),
            fixed=set(made.periods) <= set(posted.plan),
        )

    return router


def _post_of(
    board: Board, body: NewPlan, made: Draft, basis: Posted, posted: Posted, head: Record | None
) -> Post | None:
    """`basis` is what had been posted when the draft was `made`."""
    if (posted.wholesale, posted.plan) != (basis.wholesale, basis.plan):
        raise _Overtaken
    periods = [each for each in made.periods if each.first >= board.next_gate(head)]
    post = Post(next_interval=head.interval + 1 if head else 0)
    if body.nominate:
        within_kw = _within_the_limits_kw(board, periods, posted, head)
        nominations = [
            Nomination(each.first, each.end, kw, body.up_price, body.down_price)
            for each, kw in zip(periods, within_kw, strict=True)
        ]
        post = post_of(board, nominations, posted, head) or post
    post = replace(post, plan=tuple(each for each in periods if each not in posted.plan))
    return post if post.plan or post.nominations else None


def _within_the_limits_kw(
    board: Board, periods: list[Planned], posted: Posted, head: Record | None
) -> list[float]:
    terms = terms_in_force(connection(board).terms, controls_to_come(board, posted, head))
    return [min(max(each.import_kw, -terms.export_limit_kw), terms.limit_kw) for each in periods]


def _date_of(board: Board, name: DayName) -> date:
    connection(board)
    if board.timetable.period_s is None:
        raise HTTPException(409, "These gates have no period, so this market has no days.")
    today = board.event_rules.calendar.day_of(board.records.clock.now())
    day = today + timedelta(name == "tomorrow") if isinstance(name, str) else name
    if not today <= day <= today + timedelta(_MOST_DAYS_AHEAD):
        raise HTTPException(400, f"day: give one from today, {today}, up to {_MOST_DAYS_AHEAD} days ahead.")
    return day


def _yet_to_start(board: Board, day: date, posted: Posted) -> tuple[int, int]:
    """Returns the first interval of the day's next half hour, and the first after its last."""
    rules = board.event_rules
    first, end = (rules.interval_from(rules.calendar.start_of(each)) for each in (day, day + timedelta(1)))
    has_several_plans = end - first > _LONGEST_DAY  # as it has with a short period
    first += HALF_HOUR * max(0, math.ceil((board.next_gate(board.records.recent.head) - first) / HALF_HOUR))
    if first >= end:
        raise HTTPException(409, f"The last half hour of {day} has begun.")
    if not has_several_plans:
        return first, end
    fixed = fixed_between(posted, first, end)
    return first, fixed[-1].end if fixed and fixed[0].first == first else min(end, first + _LONGEST_DAY)


def _view(board: Board, day: date, made: Draft, posted: Posted) -> Plan:
    time_of = board.event_rules.time_of
    nominations = (posted.nomination(each.first) for each in made.periods)
    due_kw = _within_the_limits_kw(board, made.periods, posted, board.records.recent.head)
    return Plan(
        date=day,
        periods=[
            PlannedPeriod(
                first_interval=each.first,
                starts_at=time_of(each.first),
                ends_at=time_of(each.end),
                import_kw=each.import_kw,
            )
            for each in made.periods
        ],
        fixed=set(made.periods) <= set(posted.plan),
        nominated=[each and each.import_kw for each in nominations] == due_kw,
        pending=any(post.plan for post in board.posts.pending()),
        history_days=round(made.history_days, 2),
        unpriced_periods=made.unpriced_periods,
    )
