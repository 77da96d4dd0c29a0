"""The routes under /api/events. Calling and cancelling are controls, so only a record confirms them."""

from typing import Annotated, Literal

from fastapi import APIRouter, HTTPException, Path, Query, Request
from msgspec.structs import replace
from pydantic import AwareDatetime, Field

from hushgrid.console.api import Archive
from hushgrid.console.board import Board
from hushgrid.console.controls import (
    UNDATED,
    Body,
    Number,
    Writer,
    connection,
    controls_to_come,
    current_posts,
)
from hushgrid.console.events.outcome import EventOutcome, outcome_of
from hushgrid.console.plan.planner import shed_of
from hushgrid.console.replies import refusals
from hushgrid.console.views import View
from hushgrid.market.controls import Order, Posted, rules_under
from hushgrid.market.event_rules import Events
from hushgrid.market.events import MOST_HOURS, Call, Event, Shed, to_come
from hushgrid.market.outlook import DAY, HOUR
from hushgrid.market.units import MAX_AGENT_KW

Kilowatts = Annotated[Number, Field(ge=0, le=MAX_AGENT_KW)]
EventId = Annotated[int, Path(ge=0, le=2**40)]
Month = Annotated[str | None, Query(pattern=r"^2[0-9]{3}-(0[1-9]|1[0-2])$", description="Such as 2027-01.")]
State = Literal["to_come", "running", "over", "cancelled"]


class NewEvent(Body):
    starts_at: AwareDatetime
    ends_at: AwareDatetime
    """Whole hours apart: ISO 8601 with a time zone, or Unix seconds. Each stands for the next gate."""
    cap_kw: Kilowatts | None = None
    """The most import in the event."""
    shed_kw: Annotated[Number, Field(gt=0, le=MAX_AGENT_KW)] | None = None
    """In place of a cap: by how much the import is to stay under the fixed plan."""
    guard_kw: Kilowatts
    """The most import in the day before it, and in the day after."""


class PeakEvent(View):
    id: int
    """Its first interval."""
    starts_at: float
    ends_at: float
    """If it was cancelled while it ran, this is when it stopped."""
    called_until: float
    """When it was to end."""
    intervals_run: int
    """So many of its intervals have a record."""
    cap_kw: float
    guard_kw: float
    """Both are the newest. /api/events/{id} has those that held at the time."""
    shed_kw: float | None
    """What it sheds against the plan, if it does. Its cap is then that of its highest half hour."""
    premium: float
    state: State
    has_run: bool
    """Some interval of it has a record, so /api/events/{id} has figures."""
    recorded: bool
    """False until a record lists it as it is shown here."""


class EventProgramme(View):
    premium: float
    events_a_month: int
    most_hours: int


class EventList(View):
    programme: EventProgramme | None
    """What the board has signed. Without it, no event can be called."""
    left_this_month: int
    hour_s: float
    """An event's hour is 12 periods."""
    events: list[PeakEvent]
    """The latest first."""


def routes(board: Board, archive: Archive) -> APIRouter:
    router = APIRouter(prefix="/api/events")
    writer = Writer(board)

    @router.get("", responses=refusals(424, 429))
    async def peak_events(month: Month = None) -> EventList:
        """The events of a month in the board's zone. Without one: those to come, and this month's."""
        rules, events = board.event_rules, _listed(board, await current_posts(board))
        recent = archive.recent()
        if month is None:
            return _list(board, events)
        end = rules.interval_from(rules.calendar.month(month).ends_at)
        if 0 < end < recent.end:  # only that month's own records are sure to list all of its events
            last = await archive.one(end - 1)
            # An event can change for as long as it has a guard, and a cancellation ends that sooner.
            stops = {
                stop
                for event in last.events
                if event.guarded.stop > end
                for stop in (event.guarded.stop, end + DAY)
            }
            for stop in sorted({end, *stops}, reverse=True):
                known = {(event.first, event.called_in) for event in events}
                past = (await archive.one(min(stop, recent.end) - 1)).events
                events += tuple(event for event in past if (event.first, event.called_in) not in known)
        return _list(board, tuple(event for event in events if rules.month_of(event.first) == month))

    @router.post("", status_code=202, responses=refusals(409, 424, 429))
    async def call_event(body: NewEvent, request: Request) -> PeakEvent:
        """Calls an event. For the hours of one that has been called, this sets its limits anew."""
        connection(board)
        first, end = (board.event_rules.gate_from(at.timestamp()) for at in (body.starts_at, body.ends_at))
        order = Order(request.state.token.name, UNDATED)
        if body.shed_kw is not None and body.cap_kw is None:
            shed = _shed(board, await current_posts(board), first, end, body.shed_kw)
            order = replace(order, call=shed.call(body.guard_kw), shed=shed)
        elif body.cap_kw is not None and body.shed_kw is None:
            order = replace(order, call=Call(first, end, body.cap_kw, body.guard_kw))
        else:
            raise HTTPException(400, "Give either cap_kw or shed_kw.")
        return _view(board, _named(_listed(board, await writer.order(request, order)), first))

    @router.delete("/{id}", status_code=202, responses=refusals(404, 424, 429))
    async def cancel_event(id: EventId, request: Request) -> EventList:
        """Cancels an event from the next gate. It still counts, if the forecast may have had it."""
        _named(_listed(board, await current_posts(board)), id)
        order = Order(request.state.token.name, UNDATED, cancel=id)
        return _list(board, _listed(board, await writer.order(request, order)))

    @router.get("/{id}", responses=refusals(404, 424, 429))
    async def event_outcome(id: EventId) -> EventOutcome:
        """How an event went, or has gone so far."""
        if id < (recent := archive.recent()).end:
            called = _named((await archive.one(id)).events, id)
        else:
            called = _named(_listed(board, await current_posts(board)), id)
        records = await archive.span(recent, max(0, id - DAY - HOUR), id + MOST_HOURS * HOUR + DAY + 1)
        versions = [each for record in records for each in record.events if each.first == id]
        return outcome_of(versions[-1] if versions else called, records, board.event_rules)

    return router


def _shed(board: Board, posted: Posted, first: int, end: int, shed_kw: float) -> Shed:
    """An event that already sheds keeps its copy of the plan, whose past half hours are no longer posted."""
    controls = controls_to_come(board, posted, board.records.recent.head)
    for earlier in controls.sheds if controls else ():
        if (earlier.first, earlier.end) == (first, end) and shed_kw <= min(earlier.planned_kw):
            return replace(earlier, shed_kw=float(shed_kw))
    if not 0 < end - first <= MOST_HOURS * HOUR:
        raise HTTPException(400, f"ends_at: an event lasts from 1 to {MOST_HOURS} hours.")
    try:
        return shed_of(posted, first, end, float(shed_kw))
    except ValueError as error:
        raise HTTPException(400, f"shed_kw: {error}.") from error


def _listed(board: Board, posted: Posted | None = None) -> Events:
    """Returns the next record's events. One that it will drop on being cancelled is shown as cancelled."""
    recent = board.records.recent
    controls = controls_to_come(board, posted or board.posted, recent.head)
    coming = controls.events if controls else ()
    firsts = {event.first for event in coming}
    recorded = to_come(recent.head.events, recent.end) if recent.head else []
    return (
        *(each._replace(cancelled_in=recent.end) for each in recorded if each.first not in firsts),
        *coming,
    )


def _named(events: Events, first: int) -> Event:
    """If those hours were cancelled and called again, the newer event is meant."""
    if not (named := [event for event in events if event.first == first]):
        raise HTTPException(404, f"No event starts with interval {first}.")
    return named[-1]


def _list(board: Board, events: Events) -> EventList:
    rules = board.event_rules
    programme = rules.programme
    controls = controls_to_come(board, board.posted, board.records.recent.head)
    used = rules_under(rules, controls).count_in_month_of(_listed(board), board.records.recent.end)
    return EventList(
        programme=EventProgramme.model_validate(programme, from_attributes=True) if programme else None,
        left_this_month=max(0, programme.events_a_month - used) if programme else 0,
        hour_s=HOUR * rules.period_s,
        events=[_view(board, event) for event in sorted(events, key=lambda event: event.first)[::-1]],
    )


def _view(board: Board, event: Event) -> PeakEvent:
    rules, head = board.event_rules, board.records.recent.head
    newest = head.interval if head else -1
    state: State = "to_come" if newest < event.first else "running" if newest < event.end else "over"
    intervals_run = len(event.intervals) - len(event.left_at(newest + 1))
    controls = controls_to_come(board, board.posted, head)
    shed = controls.shed_of(event) if controls else None
    return PeakEvent(
        id=event.first,
        starts_at=rules.time_of(event.first),
        ends_at=rules.time_of(event.intervals.stop if event.intervals else event.end),
        called_until=rules.time_of(event.end),
        intervals_run=intervals_run,
        cap_kw=event.cap_kw,
        guard_kw=event.guard_kw,
        shed_kw=shed.shed_kw if shed else None,
        premium=event.premium,
        state=state if event.cancelled_in is None else "cancelled",
        has_run=intervals_run > 0,
        recorded=head is not None and (event in head.events or event.guarded.stop <= newest),
    )
