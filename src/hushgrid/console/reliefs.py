"""The routes that relieve a substation, and the one that takes its meter's readings."""

from typing import Annotated, Literal

import numpy as np
from fastapi import APIRouter, HTTPException, Path, Request
from msgspec.structs import replace
from pydantic import AwareDatetime, Field

from hushgrid.console.board import Board
from hushgrid.console.controls import (
    UNDATED,
    Body,
    NewReading,
    Number,
    Writer,
    controls_to_come,
    current_posts,
    reading_of,
)
from hushgrid.console.layout import agents_behind
from hushgrid.console.replies import refusals
from hushgrid.console.views import View
from hushgrid.market.controls import Controls, Order, Posted
from hushgrid.market.posts import Post
from hushgrid.market.reliefs import (
    HOMES_FOR_EACH_FIXED,
    Relief,
    ReliefCall,
    Reliefs,
    next_of,
    to_three_digits,
)
from hushgrid.market.units import MAX_AGENT_KW
from hushgrid.protocol.agent_lists import are_in
from hushgrid.protocol.record import Record

_SURE_TO_RUN = 0.75
"""The share of the homes that have run which the fullest record of a day is sure to have."""


class NewRelief(Body):
    substation: Annotated[int, Field(strict=True)]
    starts_at: AwareDatetime | None = None
    """Without it, at the gate after the next, which is the soonest."""
    ends_at: AwareDatetime
    limit_kw: Annotated[Number, Field(gt=0, le=MAX_AGENT_KW)]


class ListedRelief(View):
    id: int
    """Its first interval."""
    substation: int
    starts_at: float
    ends_at: float
    limit_kw: float
    premium: float
    state: Literal["to_come", "running", "over"]
    recorded: bool
    """False until a record lists it with these hours and this limit."""
    metered_kw: float | None
    """The substation's newest reading, if this is the running relief or the next, and its meter speaks."""


class ReliefList(View):
    substations: dict[int, int]
    """How many homes the board has signed for each."""
    reliefs: list[ListedRelief]
    """Those to come and those of the last 32 days, the latest first."""


class FiledLoad(View):
    interval: int
    used: bool
    """False if it is late, or unless the running relief or else the next is this substation's."""


def routes(board: Board) -> APIRouter:
    router = APIRouter(prefix="/api")
    writer = Writer(board)

    @router.get("/reliefs", responses=refusals(424))
    async def reliefs(request: Request) -> ReliefList:
        """The substations, and their reliefs. A viewer gets a reading to three digits, as records have it."""
        found = _list(board, await current_posts(board))
        if request.state.token.role == "operator":
            return found
        shown = [
            each.model_copy(update={"metered_kw": each.metered_kw and to_three_digits(each.metered_kw)})
            for each in found.reliefs
        ]
        return found.model_copy(update={"reliefs": shown})

    @router.post("/reliefs", status_code=202, responses=refusals(404, 409, 424, 429))
    async def call_relief(body: NewRelief, request: Request) -> ReliefList:
        """Calls a relief. For the hours of one that has been called, this sets its limit anew."""
        homes, end = _homes_of(board, body.substation), board.event_rules.gate_from(body.ends_at.timestamp())

        def timing(order: Order, controls: Controls | None) -> Order:
            listed, first = controls.reliefs if controls else (), order.first_interval + 1
            if body.starts_at:
                first = board.event_rules.gate_from(body.starts_at.timestamp())
            elif standing := next_of(listed, order.first_interval):
                is_meant = (standing.substation, standing.end) == (body.substation, end)
                first = min(first, standing.first) if is_meant else first
            if all(each.identity[:3] != (body.substation, first, end) for each in listed):
                _check_the_crowd(board, body.substation)
            return replace(order, relief=ReliefCall(body.substation, homes, first, end, body.limit_kw))

        return _list(board, await writer.order(request, Order(request.state.token.name, UNDATED), timing))

    @router.delete("/reliefs/{id}", status_code=202, responses=refusals(404, 424, 429))
    async def end_relief(id: Annotated[int, Path(ge=0)], request: Request) -> ReliefList:
        """Ends a relief at the gate after the next. One that has not begun by then does not count."""
        if all(
            each.first != id for each in _to_come(board, await current_posts(board), board.current().head)
        ):
            raise HTTPException(404, f"No relief starts with interval {id}.")
        return _list(
            board, await writer.order(request, Order(request.state.token.name, UNDATED, end_relief=id))
        )

    @router.post("/meter/substations/{substation}", responses=refusals(404, 424, 429))
    async def post_load(substation: int, body: NewReading, request: Request) -> FiledLoad:
        """A substation's load. The last reading before a gate counts."""
        _homes_of(board, substation)
        if not abs(body.import_kw) <= MAX_AGENT_KW:
            raise HTTPException(400, f"import_kw: must be within ±{MAX_AGENT_KW:,.12g}. Check its unit.")
        read, filed = reading_of(board, body, substation), []

        def edit(posted: Posted, head: Record | None) -> Post | None:
            reading = read(head)
            relief = next_of(_to_come(board, posted, head), reading.interval)
            is_in_time = not reading.is_late(board.timetable) and reading.replaces(posted.substation_reading)
            is_used = is_in_time and relief is not None and relief.substation == substation
            filed.append(FiledLoad(interval=reading.interval, used=is_used))
            return Post(substation_reading=reading) if is_used else None

        next_gate, answer = (await writer.post(request, edit)).next_gate, filed[-1]
        return answer.model_copy(update={"used": answer.used and next_gate <= answer.interval + 1})

    return router


def _homes_of(board: Board, substation: int) -> int:
    if substation not in board.layout.substations:
        raise HTTPException(404, f"The board has signed no homes for substation {substation}.")
    return board.layout.substations[substation]


def _check_the_crowd(board: Board, substation: int) -> None:
    """Enrolled homes may never have run. So the bounds must also hold for those of a recent record.

    That is the day's fullest, and a few of them may be missing from it.
    """
    if substation in board.layout.barred:
        return  # the order is refused for that
    fullest = max(board.records.recent.records, key=lambda each: each.homes or 0, default=None)
    if fullest is None or not fullest.homes or fullest.lists is None:
        raise HTTPException(409, "No home has taken part in the last day, so none can be relieved.")
    directory = board.directory()
    own = int(
        are_in(fullest.lists.participants, np.array(agents_behind(directory, substation), np.int32)).sum()
    )
    if own < _SURE_TO_RUN * directory.charter.min_homes:
        why = f"it needs {directory.charter.min_homes:,} to hide each other at its meter"
        raise HTTPException(409, f"Only {own:,} homes of substation {substation} take part, and {why}.")
    if _SURE_TO_RUN * HOMES_FOR_EACH_FIXED * own > fullest.homes:
        share = f"{own:,} of the {fullest.homes:,} homes that take part"
        raise HTTPException(409, f"Substation {substation} has {share}, and may have a tenth at most.")


def _to_come(board: Board, posted: Posted, head: Record | None) -> Reliefs:
    """Returns the reliefs as they will be once every order that waits has started."""
    controls = controls_to_come(board, posted, head)
    return controls.reliefs if controls else ()


def _list(board: Board, posted: Posted) -> ReliefList:
    head = board.records.recent.head
    reliefs, present = _to_come(board, posted, head), board.next_gate(head) - 1
    recorded = {(each.identity, each.limit_kw) for each in (head.reliefs if head else ())}

    def view(relief: Relief) -> ListedRelief:
        is_next = relief == next_of(reliefs, present)
        read_kw = (posted.load_kw(relief.substation, at) for at in (present, present - 1) if is_next)
        return ListedRelief(
            id=relief.first,
            substation=relief.substation,
            starts_at=board.event_rules.time_of(relief.first),
            ends_at=board.event_rules.time_of(relief.end),
            limit_kw=relief.limit_kw,
            premium=relief.premium,
            state="to_come" if present < relief.first else "running" if present < relief.end else "over",
            recorded=(relief.identity, relief.limit_kw) in recorded,
            metered_kw=next((kw for kw in read_kw if kw is not None), None),
        )

    latest_first = sorted(reliefs, key=lambda each: -each.first)
    return ReliefList(substations=board.layout.substations, reliefs=[*map(view, latest_first)])
