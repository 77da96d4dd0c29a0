"""The routes under /api/nominations. They are posted as prices are, and the auditor's copy confirms them."""

import asyncio
from collections.abc import Callable
from itertools import repeat
from typing import Annotated, Any

from fastapi import APIRouter, HTTPException, Query, Request, Response
from msgspec.structs import replace
from pydantic import Field

from hushgrid.console.board import Board
from hushgrid.console.controls import (
    Filed,
    Intervals,
    NewPeriods,
    Number,
    Writer,
    check_not_far_ahead,
    connection,
    controls_to_come,
    current_posts,
)
from hushgrid.console.nominations.sheet import rows_of
from hushgrid.console.replies import refusals
from hushgrid.console.views import ScheduleChange, View
from hushgrid.market.controls import Posted, terms_in_force
from hushgrid.market.posts import Period, Post
from hushgrid.market.shaping import USUAL_DEVIATION_PRICE, Nomination
from hushgrid.market.units import MAX_AGENT_KW, MAX_PRICE
from hushgrid.protocol.record import Record
from hushgrid.system.errors import BadInput

_MOST_A_POST = 1000
_MOST_WAITING = 2000
_SHORTEST = 0.8
"""Of an interval. A file may start each period a moment late, or end it with its last minute."""
_MOST_FILE_BYTES = 1 << 18
_DONE: dict[tuple[bool, bool], Any] = {
    (False, False): "withdrawn",
    (False, True): "nominated",
    (True, False): "fixed",
    (True, True): "fixed_and_nominated",
}
"""By whether a post has a plan, and whether it nominates anything."""

Premium = Annotated[Number, Field(ge=0, le=MAX_PRICE)]
PremiumQuery = Annotated[float, Query(ge=0, le=MAX_PRICE, description="Per MWh, for rows that give none.")]


class NewNominations(NewPeriods):
    import_kw: Annotated[
        list[Annotated[Number, Field(ge=-MAX_AGENT_KW, le=MAX_AGENT_KW)]],
        Field(min_length=1, max_length=_MOST_A_POST),
    ]
    """The mean of each period. Negative for export."""
    up_price: Premium | list[Premium] = USUAL_DEVIATION_PRICE
    down_price: Premium | list[Premium] = USUAL_DEVIATION_PRICE
    """Per MWh, for importing more and for importing less. Give one for all periods, or one for each."""


class NominatedPeriod(Intervals):
    starts_at: float | None
    ends_at: float | None
    """Both are null if gates have no period."""
    import_kw: float
    up_price: float
    down_price: float


class Nominations(View):
    periods: list[NominatedPeriod]
    """Those that have a gate to come, soonest first."""
    pending: bool
    """The auditor lacks some of them, which the loss of one disk could take. They are used all the same."""


def routes(board: Board) -> APIRouter:
    router = APIRouter(prefix="/api/nominations")
    writer = Writer(board)
    answers = refusals(409, 424, 429) | {202: {"model": Nominations, "description": "They are pending"}}

    async def post(request: Request, response: Response, nominations: list[Nomination]) -> Nominations:
        return await filed(request, response, lambda posted, head: post_of(board, nominations, posted, head))

    async def filed(
        request: Request, response: Response, edit: Callable[[Posted, Record | None], Post | None]
    ) -> Nominations:
        made = await writer.post(request, edit)
        await note_the_change(board, request, made)
        response.status_code = 200 if made.is_at_auditor else 202
        return _listed(board, from_the_gate_reached(made))

    @router.get("", responses=refusals(409, 424))
    async def nominations() -> Nominations:
        """The schedule that is in force."""
        connection(board)
        return _listed(board, await current_posts(board))

    @router.post("", responses=answers, max_body_size=_MOST_FILE_BYTES)
    async def nominate(body: NewNominations, request: Request, response: Response) -> Nominations:
        """Replaces what it covers, from the next gate. The answer has the whole schedule."""
        connection(board)
        count, prices = len(body.import_kw), []
        for name, given in ("up_price", body.up_price), ("down_price", body.down_price):
            if isinstance(given, list) and len(given) != count:
                raise HTTPException(400, f"{name}: give one price, or one for each of the {count} periods.")
            prices.append(given if isinstance(given, list) else repeat(given))
        edges = body.edges(count, board.timetable)
        return await post(request, response, [*map(Nomination, edges, edges[1:], body.import_kw, *prices)])

    file = {"requestBody": {"required": True, "content": {"text/csv": {}}}}

    @router.post("/csv", responses=answers, max_body_size=_MOST_FILE_BYTES, openapi_extra=file)
    async def nominate_by_file(
        request: Request,
        response: Response,
        up_price: PremiumQuery = USUAL_DEVIATION_PRICE,
        down_price: PremiumQuery = USUAL_DEVIATION_PRICE,
    ) -> Nominations:
        """The same, from a file with `starts_at` and `import_kw`, and any of `ends_at` and the two prices."""
        connection(board)
        if board.timetable.period_s is None:
            raise HTTPException(409, "These gates have no period, so post JSON with a first_interval.")
        try:
            rows = await asyncio.to_thread(rows_of, await request.body(), up_price, down_price)
        except BadInput as error:
            raise HTTPException(400, f"{error}.") from error
        if len(rows) > _MOST_A_POST:
            raise HTTPException(400, f"The file has {len(rows):,} periods, and may have {_MOST_A_POST:,}.")
        rules, nominations = board.event_rules, []
        for row in rows:
            first, end = rules.interval_from(row.starts_at), rules.interval_from(row.ends_at)
            if first == end or row.ends_at - row.starts_at < _SHORTEST * rules.period_s:
                raise HTTPException(
                    400, f"The file line {row.line}: a period must last {rules.period_s:g} s."
                )
            nominations.append(Nomination(first, end, row.import_kw, row.up_price, row.down_price))
        return await post(request, response, nominations)

    @router.delete("", responses=answers)
    async def withdraw(request: Request, response: Response) -> Nominations:
        """Withdraws every nomination from the next gate."""
        connection(board)

        def edit(posted: Posted, head: Record | None) -> Post | None:
            marked = head.nomination_mark.stretches() if head and head.nomination_mark else ()
            first, end = (
                board.next_gate(head),
                max((each.end for each in (*posted.nominations, *marked)), default=0),
            )
            return _post((Nomination(first, end, None),), first, head) if end > first else None

        return await filed(request, response, edit)

    return router


def post_of(board: Board, nominations: list[Nomination], posted: Posted, head: Record | None) -> Post | None:
    """They are in order. A running period that is posted again goes on, and keeps what it owes."""
    first, terms = (
        board.next_gate(head),
        terms_in_force(connection(board).terms, controls_to_come(board, posted, head)),
    )
    if not (
        to_come := [replace(each, first=max(each.first, first)) for each in nominations if each.end > first]
    ):
        raise HTTPException(400, f"These periods all end before the next interval, {first}.")
    check_not_far_ahead(board, to_come[-1].end, head)
    for each in to_come:
        if terms.over_limit_kw(each.import_kw or 0.0):
            raise HTTPException(
                400,
                f"import_kw: {each.import_kw:,.12g} is beyond the connection's limits, "
                f"of {terms.limit_kw:,.12g} kW in and {terms.export_limit_kw:,.12g} kW out.",
            )
        if (price := max(each.up_price, each.down_price)) > board.layout.price_range:
            raise HTTPException(
                400,
                f"{'up' if price == each.up_price else 'down'}_price: must be at most "
                f"{board.layout.price_range:,.0f} per MWh, the cap less the floor.",
            )
    kept = [
        each
        for each in posted.nominations
        if each.first >= to_come[-1].end or first < each.end <= to_come[0].first
    ]
    if len(kept) + len(to_come) > _MOST_WAITING:
        raise OverflowError(f"At most {_MOST_WAITING} nominations can wait for their gates")
    if (
        (running := _standing(posted, first, head).nomination(first))
        and running.first < first
        and replace(running, first=first) == to_come[0]
    ):
        del to_come[0]
    return _post(tuple(to_come), first, head) if to_come else None


async def note_the_change(board: Board, request: Request, filed: Filed) -> None:
    if (post := filed.post) is None:
        return
    periods, nominates = (
        post.plan or post.nominations,
        any(each.import_kw is not None for each in post.nominations),
    )
    change = ScheduleChange(
        by=request.state.token.name,
        at=board.records.clock.now(),
        what=_DONE[bool(post.plan), nominates],
        first_interval=max(periods[0].first, filed.first_reached),
        last_interval=periods[-1].end - 1,
    )
    await asyncio.to_thread(board.schedule_changes.note, change)


def from_the_gate_reached(filed: Filed) -> Posted:
    """Returns what is in force, without the intervals whose gates closed before they had this post."""
    if (post := filed.post) is None:
        return filed.posted

    def cut(periods: tuple[Period, ...], own: tuple[Period, ...]) -> tuple[Period, ...]:
        first = filed.first_reached
        kept = (each for each in periods if each not in own or each.end > first)
        return tuple(replace(each, first=max(each.first, first)) if each in own else each for each in kept)

    posted = filed.posted
    return replace(
        posted, nominations=cut(posted.nominations, post.nominations), plan=cut(posted.plan, post.plan)
    )


def _post(nominations: tuple[Nomination, ...], first: int, head: Record | None) -> Post:
    return Post(nominations=nominations, next_interval=head.interval + 1 if head else 0, first_gate=first)


def _standing(posted: Posted, first: int, head: Record | None) -> Posted:
    return posted.nominated_at(first, head.nomination_mark if head else None)


def _listed(board: Board, posted: Posted) -> Nominations:
    head, gate_at = board.records.recent.head, board.timetable.gate_at
    first = board.next_gate(head)
    periods = [
        NominatedPeriod(
            first_interval=each.first,
            last_interval=each.end - 1,
            starts_at=gate_at(each.first),
            ends_at=gate_at(each.end),
            import_kw=each.import_kw or 0.0,
            up_price=each.up_price,
            down_price=each.down_price,
        )
        for each in _standing(posted, first, head).nominations
        if each.end > first
    ]
    return Nominations(periods=periods, pending=any(post.nominations for post in board.posts.pending()))
