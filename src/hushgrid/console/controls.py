"""The routes that change something: readings, prices, the operator's controls and acknowledgements.

Each writes beside the ledger, where the leader looks at its next gate, so any coordinator's console will do.
Hosts hold no copy of that, so a control is answered with 202: only a record confirms it.
Prices are confirmed once the auditor has a copy, and are answered with 202 too until then.
Each starts at the gate that its answer names, and none reaches a gate that has closed.

A client that gets no answer turns to another console, and may post something newer there. So a post is made
only while it is young and its client still waits. That is checked within the store's compare-and-swap.
"""

import asyncio
import math
import time
from collections import defaultdict
from collections.abc import Callable
from datetime import UTC, datetime
from typing import Annotated, NamedTuple

import msgspec
from fastapi import APIRouter, HTTPException, Request, Response
from pydantic import AwareDatetime, BaseModel, ConfigDict, Field

from hushgrid.console.board import AWAITS_THE_AUDITOR_S, Board
from hushgrid.console.closing_gate import first_reached, records_meanwhile
from hushgrid.console.events.target import event_target
from hushgrid.console.orders import controls_and_next_interval
from hushgrid.console.replies import Slots, Wait, refusals
from hushgrid.console.views import (
    ControlChange,
    ControlsState,
    GridTerms,
    View,
)
from hushgrid.fleet.fleet import PRIVATE_HOMES
from hushgrid.market.connection import coarse_kw
from hushgrid.market.controls import (
    BETWEEN_POSTS_S,
    REFUSED,
    Controls,
    Order,
    Posted,
    Reading,
    Span,
    ramp_in_force,
    terms_in_force,
)
from hushgrid.market.following import Gate
from hushgrid.market.posts import Post
from hushgrid.market.price_lists import first_interval_priced
from hushgrid.market.timetable import NOMINAL_PERIOD_S, Timetable
from hushgrid.market.units import MAX_PRICE
from hushgrid.protocol.ledger import Unavailable
from hushgrid.protocol.record import Record
from hushgrid.protocol.timeouts import CLOCK_SLACK_S, POST_STANDS_S
from hushgrid.services.coordinator.config import GridConfig
from hushgrid.services.coordinator.meter import is_from_before
from hushgrid.system.mqtt_readings import time_of
from hushgrid.system.unit_names import factor_to_mwh

_MOST_PRICES = 1000
_HOURS_OF_A_LONG_DAY = 25
_LONGEST_STEP_S = 86_400
"""One post can replace every price that waits, since none may be further ahead than a post can reach."""
_LAST_INTERVAL = 2**40
_CHANGES_SHOWN = 100
UNDATED = 0.0
"""The time of an order until it is posted, by when the console has asked the auditor for the time."""

Number = Annotated[float, Field(strict=True)]
Edit = Callable[[Posted, Record | None], Post | None]
"""The post to make, from what is in force and the newest record. It may be called several times."""
Timing = Callable[[Order, Controls | None], Order]
"""Gives an order the hours that follow from its own gate, and from the controls that it will find there."""


class Body(BaseModel):
    model_config = ConfigDict(extra="forbid", use_attribute_docstrings=True)


class NewReading(Body):
    import_kw: Number
    """Negative for export."""
    interval: Annotated[int, Field(ge=-1)] | None = None
    """Of the record that was in force while it was measured. Without it, the newest."""
    at: Number | str | None = None
    """When it was taken: Unix seconds or milliseconds, or ISO 8601."""


class NewPeriods(Body):
    """When a series of equal periods starts."""

    starts_at: AwareDatetime | None = None
    first_interval: Annotated[int, Field(ge=0, le=_LAST_INTERVAL)] | None = None
    step_s: Annotated[Number, Field(gt=0, le=_LONGEST_STEP_S)] | None = None
    """How long each lasts. Up to 25 prices may go without it, and then each lasts an hour."""

    def edges(self, count: int, timetable: Timetable, usual_step_s: float | None = None) -> list[int]:
        """Returns the first interval of each period, and the one after the last."""
        period_s = timetable.period_s or NOMINAL_PERIOD_S
        if self.first_interval is not None and self.starts_at is None:
            start = float(self.first_interval)
        elif self.first_interval is None and self.starts_at is not None and timetable.period_s:
            start = (self.starts_at.timestamp() - timetable.first_gate_at) / period_s
        else:
            raise HTTPException(400, "Give either first_interval or, if gates have a period, starts_at.")
        if (step_s := self.step_s or usual_step_s) is None:
            raise HTTPException(400, f"step_s: say how long each of the {count} periods lasts, such as 900.")
        if step_s < period_s:
            raise HTTPException(400, f"step_s: must be at least the period, {period_s:g} s.")
        return [first_interval_priced(start + step * step_s / period_s) for step in range(count + 1)]


class NewPrices(NewPeriods):
    prices: Annotated[
        list[Annotated[Number, Field(ge=-MAX_PRICE, le=MAX_PRICE)]],
        Field(min_length=1, max_length=_MOST_PRICES),
    ]
    per: Annotated[str, Field(max_length=40)] | None = None
    """Their unit, such as `MWh`, `kWh` or `ct/kWh`. A post that names none is refused."""


class NewTerms(Body):
    """What is left out stays as it is."""

    target_kw: Number | None = None
    limit_kw: Number | None = None
    export_limit_kw: Number | None = None
    peak_price: Number | None = None
    export_spread: Number | None = None
    meter_range_kw: Number | None = None
    ramp_kw: Number | None = None
    ramp_price: Number | None = None


class FiledReading(View):
    interval: int
    plausible: bool
    """False if it is beyond `meter_range_kw`. Unless a better one follows, the residual is then held."""
    late: bool = False
    """Only given if it is true. The next gate closed before it was stored, or a newer reading stands."""


class Intervals(View):
    first_interval: int
    last_interval: int


class FiledPrices(Intervals):
    at_auditor: bool = True
    """Only given if it is false. These prices are then pending, as only the operator's disks have them."""


class PostedPrice(Intervals):
    starts_at: AwareDatetime | None
    """The gate of its first interval, if there is a period."""
    price: float
    """Per MWh."""
    pending: bool = False
    """Only given if it is true. The auditor lacks it, so the loss of one disk could take it."""


class Filed(NamedTuple):
    posted: Posted
    next_gate: int
    """The first that was surely still open once the store had the post."""
    is_at_auditor: bool
    post: Post | None
    """None if there was nothing to post."""
    first_reached: int = 0
    """The first interval that its prices, nominations or plan set."""


class Writer:
    def __init__(self, board: Board) -> None:
        self._board = board
        self._slots = Slots(8, "changes")

    async def post(self, request: Request, edit: Edit) -> Filed:
        filed = await self._file(request, edit)
        if (post := filed.post) and (post.prices or post.nominations or post.plan):
            return filed._replace(first_reached=await first_reached(self._board, post, filed.next_gate))
        return filed

    async def _file(self, request: Request, edit: Edit) -> Filed:
        with self._slots.take():
            try:
                return await asyncio.to_thread(self._post, Wait(request), edit)
            except OverflowError as error:
                raise HTTPException(429, f"{error}. Try again later.") from error
            except Unavailable as error:
                message = f"The ledger did not confirm this, so send it again, or to another console: {error}"
                raise HTTPException(424, message) from error

    async def order(self, request: Request, order: Order, timing: Timing | None = None) -> Posted:
        """Dates the order, and posts it even if it seems to alter nothing, as this ledger may be behind.

        One with a `timing` is made anew if it was refused for missing its gate.
        """
        board = self._board

        def edit(posted: Posted, head: Record | None) -> Post:
            dated = msgspec.structs.replace(order, at=board.records.clock.now())
            return post_of(board, dated, posted, head, timing)

        filed = await self.post(request, edit)
        board.orders.accept(made := filed.posted.orders[-1])
        if records := await records_meanwhile(board, made.first_interval, filed.next_gate):
            coming = controls_to_come(board, filed.posted, board.records.recent.head)
            listed = filter(None, (*(record.controls for record in records), coming))
            for change in (change for controls in listed for change in controls.changes):
                if change.at == made.at and change.what.startswith(REFUSED):
                    if timing:
                        return await self.order(request, order, timing)
                    missed = f"The gate of interval {made.first_interval} closed as this was stored"
                    raise HTTPException(400, f"{missed}, so it is {change.what}.")
        return filed.posted

    def _post(self, wait: Wait, edit: Edit) -> Filed:
        """A post must be dated after all others, also those that only the auditor or a record knows of."""
        board = self._board
        board.meet_the_auditor()
        head = board.reader.head()
        marks = (head.price_mark, head.nomination_mark) if head else ()
        after = max((mark.newest_at + BETWEEN_POSTS_S for mark in marks if mark), default=0.0)

        made: list[Post | None] = []

        def make(posted: Posted) -> Post | None:
            wait.check()
            made.append(edit(posted, head))
            return made[-1]

        board.posted = posted = board.posts.add(make, lambda: max(after, board.records.clock.now()))
        closed = board.timetable.interval_at(board.records.clock.at_the_latest())
        next_gate = 0 if closed is None else closed + 1
        earliest = next(filter(None, made), None)  # the store may have taken a try whose answer was lost
        return Filed(posted, next_gate, board.posts.deposit(AWAITS_THE_AUDITOR_S), earliest)


async def current_posts(board: Board) -> Posted:
    """Returns all that any console has confirmed. One that can't read the store must not guess."""
    return await asyncio.to_thread(board.read_posts)


def routes(board: Board) -> APIRouter:
    router = APIRouter(prefix="/api")
    writer = Writer(board)
    _add_inputs(router, board, writer)
    _add_controls(router, board, writer)
    return router


def _add_inputs(router: APIRouter, board: Board, writer: Writer) -> None:
    @router.post("/meter", responses=refusals(409, 424, 429), response_model_exclude_defaults=True)
    async def post_reading(body: NewReading, request: Request) -> FiledReading:
        """The grid connection's import. The last reading before a gate counts."""
        grid = connection(board)
        read, filed = reading_of(board, body), []

        def edit(posted: Posted, head: Record | None) -> Post | None:
            reading = read(head)
            terms = terms_in_force(grid.terms, controls_to_come(board, posted, head))
            is_late = reading.is_late(board.timetable) or not reading.replaces(posted.reading)
            is_plausible = terms.is_plausible(body.import_kw)
            filed.append(FiledReading(interval=reading.interval, plausible=is_plausible, late=is_late))
            if not is_late:
                is_first = posted.reading is None or posted.reading.interval != reading.interval
                return Post(reading=reading.after(posted.held_reading if is_first else posted.reading, terms))
            held = reading.while_held(board.timetable) if body.interval is None else None
            is_newest = held is not None and held.replaces(posted.held_reading)
            return Post(held_reading=held.after(posted.held_reading, terms)) if held and is_newest else None

        next_gate, answer = (await writer.post(request, edit)).next_gate, filed[-1]
        return answer.model_copy(update={"late": answer.late or next_gate > answer.interval + 1})

    @router.get("/prices", responses=refusals(409, 424), response_model_exclude_defaults=True)
    async def posted_prices() -> list[PostedPrice]:
        """The wholesale prices that no record has used up, soonest first."""
        connection(board)
        posted, head = await current_posts(board), board.current().head
        pending = _pending(board, posted, head)
        return [
            PostedPrice(
                first_interval=span.first,
                last_interval=span.end - 1,
                starts_at=_date_of_gate(span.first, board.timetable),
                price=span.price,
                pending=span in pending,
            )
            for span in sorted(posted.wholesale, key=lambda span: span.first)
            if head is None or span.end > head.interval + 1
        ]

    answers = refusals(409, 424, 429) | {202: {"model": FiledPrices, "description": "They are pending"}}

    @router.post("/prices", responses=answers, response_model_exclude_defaults=True)
    async def post_prices(body: NewPrices, request: Request, response: Response) -> FiledPrices:
        """Wholesale prices. An interval takes the one that covers its gate. Later posts win."""
        connection(board)
        count = len(body.prices)
        edges = body.edges(count, board.timetable, 3600.0 if count <= _HOURS_OF_A_LONG_DAY else None)
        spans = list(map(Span, edges, edges[1:], _per_mwh(body)))

        def edit(posted: Posted, head: Record | None) -> Post:
            next_interval = head.interval + 1 if head else 0
            if spans[-1].end <= (first := board.next_gate(head)):
                raise HTTPException(400, f"These prices all end before the next interval, {first}.")
            check_not_far_ahead(board, spans[-1].end, head)
            to_come = [
                Span(max(span.first, first), span.end, span.price) for span in spans if span.end > first
            ]
            posted.with_prices(to_come, next_interval)  # it may overflow
            return Post(prices=tuple(to_come), next_interval=next_interval)

        filed = await writer.post(request, edit)
        response.status_code = 200 if filed.is_at_auditor else 202
        return FiledPrices(
            first_interval=filed.first_reached,
            last_interval=spans[-1].end - 1,
            at_auditor=filed.is_at_auditor,
        )


def reading_of(board: Board, body: NewReading, substation: int = 0) -> Callable[[Record | None], Reading]:
    """Call it as the reading comes. What it returns dates the reading by the newest record."""
    began_at = time.monotonic()
    taken_at = None if body.at is None else time_of(body.at)
    if taken_at is None and body.at is not None:
        raise HTTPException(400, "at: give Unix seconds or milliseconds, or a time in ISO 8601.")

    def read(head: Record | None) -> Reading:
        newest = head.interval if head else -1
        interval = newest if body.interval is None else body.interval
        if interval > newest:
            raise HTTPException(400, f"interval: {interval} has no record yet. The newest is {newest}.")
        if is_from_before(interval, taken_at, board.timetable):
            raise HTTPException(400, f"at: this reading is from before the gate of interval {interval}.")
        came_at = board.records.clock.now() - (time.monotonic() - began_at)
        dated = taken_at and min(taken_at, came_at)
        return Reading(interval, body.import_kw, came_at=came_at, taken_at=dated, substation=substation)

    return read


def check_not_far_ahead(board: Board, end: int, head: Record | None) -> None:
    present = max(
        head.interval + 1 if head else 0, board.timetable.interval_at(board.records.clock.now()) or 0
    )
    period_s = board.timetable.period_s or NOMINAL_PERIOD_S
    if end > present + 1 + _MOST_PRICES * _LONGEST_STEP_S / period_s:
        raise HTTPException(400, f"These periods end over {_MOST_PRICES} days ahead. Check their start.")


def _pending(board: Board, posted: Posted, head: Record | None) -> set[Span]:
    """Returns the prices in force, and still to come, that a post which the auditor lacks has set."""
    lacking = defaultdict(list)
    for span in (span for post in board.posts.pending() for span in post.prices):
        lacking[span.price].append(span)
    next_interval = head.interval + 1 if head else 0
    return {
        span
        for span in posted.wholesale
        if any(
            max(span.first, each.first, next_interval) < min(span.end, each.end)
            for each in lacking[span.price]
        )
    }


def _date_of_gate(interval: int, timetable: Timetable) -> datetime | None:
    gate_at = timetable.gate_at(interval)
    return None if gate_at is None else datetime.fromtimestamp(gate_at, UTC)


def _add_controls(router: APIRouter, board: Board, writer: Writer) -> None:
    @router.get("/controls", responses=refusals(424))
    async def controls(request: Request) -> ControlsState:
        """What the next gate will be cleared with, and the latest changes.

        In a private fleet, a viewer gets the reading as coarsely as the next record will show it.
        """
        state, head = controls_state(board, await current_posts(board)), board.records.recent.head
        is_exact = request.state.token.role == "operator" or board.layout.homes < PRIVATE_HOMES
        if is_exact or state.metered_kw is None:
            return state
        net_kw = (head.net_kw if head else None) or 0.0
        return state.model_copy(update={"metered_kw": net_kw + coarse_kw(state.metered_kw - net_kw)})

    @router.post("/controls/terms", status_code=202, responses=refusals(409, 424, 429))
    async def change_terms(body: NewTerms, request: Request) -> ControlsState:
        """From the next gate these are used in place of the config's. Pending until it is `recorded`."""
        connection(board)
        if not (given := body.model_dump(exclude_none=True)):
            raise HTTPException(400, "Give at least one of the terms.")
        for name in given.keys() & {"peak_price", "export_spread", "ramp_price"}:
            if given[name] > (most := board.layout.price_range):
                raise HTTPException(
                    400, f"{name}: must be at most {most:,.0f} per MWh, the cap less the floor."
                )
        order = Order(request.state.token.name, UNDATED, terms=given)
        return controls_state(board, await writer.order(request, order))

    @router.delete("/controls/terms", status_code=202, responses=refusals(409, 424, 429))
    async def restore_terms(request: Request) -> ControlsState:
        """Goes back to the terms in the leader's config. Pending until it is `recorded`."""
        connection(board)
        order = Order(request.state.token.name, UNDATED, restores_terms=True)
        return controls_state(board, await writer.order(request, order))


def connection(board: Board) -> GridConfig:
    if board.grid is None or board.grid.island:
        raise HTTPException(
            409, "This market is an island. To connect it, give each coordinator a [grid] table."
        )
    return board.grid


def post_of(
    board: Board, order: Order, posted: Posted, head: Record | None, timing: Timing | None = None
) -> Post:
    """Returns the post of that order, unless the leader would refuse it at the next gate."""
    before, terms = controls_to_come(board, posted, head), board.grid.terms if board.grid else None
    recorded, interval = controls_and_next_interval(head)
    last_interval = _last_to_list(order, interval, board.timetable)
    order = msgspec.structs.replace(order, first_interval=board.next_gate(head))
    order = posted.with_order(order, recorded, interval).orders[-1]
    if timing:
        order = timing(order, before)
    gate = gate_to_come(board, posted, head, order.first_interval)
    what = order.applied_to(before, terms, gate).changes[-1].what
    if what.startswith(REFUSED):
        raise HTTPException(400, f"{what}.")
    return Post(order=order, last_interval=last_interval and max(last_interval, order.first_interval))


def _last_to_list(order: Order, next_interval: int, timetable: Timetable) -> int | None:
    """Every record lists the orders that wait at its gate, so this is the first gate that is surely ahead.

    The ledger may lack its newest records, and the clock may be slow. So it is the later by the two.
    """
    closed = timetable.interval_at(order.at + POST_STANDS_S + CLOCK_SLACK_S)
    return None if closed is None else max(closed, next_interval) + 1


def controls_to_come(board: Board, posted: Posted, head: Record | None) -> Controls | None:
    recorded, interval = controls_and_next_interval(head)
    return posted.controls_to_come(
        recorded, board.grid.terms if board.grid else None, interval, board.event_rules
    )


def gate_to_come(board: Board, posted: Posted, head: Record | None, first: int) -> Gate:
    recorded, interval = controls_and_next_interval(head)
    terms = board.grid.terms if board.grid else None
    return posted.gate_to_come(recorded, terms, interval, board.event_rules, first)


def _per_mwh(body: NewPrices) -> list[float]:
    try:
        factor = factor_to_mwh(body.per or "")
    except ValueError as error:
        raise HTTPException(400, f"per: {error}.") from error
    if factor is None:
        raise HTTPException(400, 'per: give the unit of the prices, such as "MWh", "kWh" or "ct/kWh".')
    prices = [price * factor for price in body.prices]
    if max(map(abs, prices)) > MAX_PRICE:
        raise HTTPException(400, f"prices: one is over {MAX_PRICE:,.12g} per MWh.")
    return prices


def controls_state(board: Board, posted: Posted) -> ControlsState:
    recent, grid = board.records.recent, board.grid
    controls = controls_to_come(board, posted, recent.head)
    is_connected = grid is not None and not grid.island
    terms = terms_in_force(grid.terms, controls) if grid and is_connected else None
    ramp = msgspec.structs.asdict(ramp_in_force(grid.ramp, controls)) if grid else {}
    next_gate = board.next_gate(recent.head)
    price, reading = posted.wholesale_price(next_gate), posted.reading
    starts = posted.starts(*controls_and_next_interval(recent.head))
    is_read = reading is not None and reading.interval >= next_gate - 1 and math.isfinite(reading.import_kw)
    return ControlsState(
        next_interval=next_gate,
        terms=GridTerms(**msgspec.structs.asdict(terms), **ramp) if terms else None,
        terms_changed=bool(terms and controls and (controls.terms or controls.ramp)),
        event_target=event_target(terms, controls, next_gate, board.event_rules)
        if terms and controls
        else None,
        wholesale_price=grid.wholesale_price if grid and terms and price is None else price,
        wholesale_posted=price is not None,
        prices_pending=bool(_pending(board, posted, recent.head)),
        metered_kw=reading.import_kw if reading and is_read else None,
        generators=board.generators,
        generators_out=list(controls.generators_out) if controls else [],
        changes=_changes(recent.records, controls, starts, board.orders.lost),
        schedule_changes=board.schedule_changes.newest_first,
    )


def _changes(
    records: tuple[Record, ...], newest: Controls | None, starts: list[tuple[int, Order]], lost: list[Order]
) -> list[ControlChange]:
    firsts = {order.at: first for first, order in starts}
    found = {change.at: (change, -1) for change in (newest.changes if newest else ())}
    for record in reversed(records):
        listed = record.controls.changes if record.controls else ()
        found |= {change.at: (change, record.interval) for change in listed}
    oldest = records[0].interval if records else 0
    changes = [
        ControlChange(
            number=change.number if interval >= 0 else None,
            by=change.by,
            at=change.at,
            what=change.what,
            recorded=interval >= 0,
            lost=False,
            interval=interval if interval > oldest or interval == 0 else None,
            first_interval=firsts.get(change.at),
        )
        for change, interval in found.values()
    ]
    changes += [
        ControlChange(
            number=None,
            by=each.by,
            at=each.at,
            what=each.describe(),
            recorded=False,
            lost=True,
            interval=None,
        )
        for each in lost
        if each.at not in found
    ]
    return sorted(changes, key=lambda change: change.at, reverse=True)[:_CHANGES_SHOWN]
