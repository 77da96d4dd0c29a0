"""The generators: what each is scheduled for and reports, and the order that takes one out or back."""

import math
import time
from typing import Annotated, Literal

from fastapi import APIRouter, HTTPException, Path, Request
from msgspec.structs import replace
from pydantic import AwareDatetime, Field

from hushgrid.console.board import Board
from hushgrid.console.controls import UNDATED, Body, Writer, controls_state, controls_to_come, current_posts
from hushgrid.console.replies import refusals
from hushgrid.console.views import ControlsState, View
from hushgrid.market.controls import Controls, Order
from hushgrid.market.outages import Outage
from hushgrid.market.outlook import HOUR
from hushgrid.market.timetable import NOMINAL_PERIOD_S
from hushgrid.protocol.messages import Unit

_HEARD_WITHIN_S = 30.0
"""A host reports every 5 s."""
_MOST_DAYS_AHEAD = 366
_RAMP_SLACK = 1.25
"""A unit whose readings are a minute old is bid down by only four fifths of its ramp."""


class GeneratorOrder(Body):
    out: Annotated[bool, Field(strict=True)]
    """False brings it back, and cancels any outage."""
    starts_at: AwareDatetime | Literal["now"] | None = None
    """When it is to begin ramping down. Without this it is set to zero at the next gate."""


class UnitState(View):
    name: str
    state: str
    """One of off, starting, loading, running, stopping, tripped, failing and paused."""
    output_kw: float | None
    """By its meter, and positive. Null without a reading."""
    headroom_kw: float
    """How much more it could ramp up to, with no start."""
    free_at: float | None
    """When its start time, or its least time up or down, will end."""


class PlannedOutage(View):
    first_interval: int
    starts_at: float | None
    out_interval: int
    """By then it has ramped down, and it is left out of the market."""
    out_at: float | None
    recorded: bool
    """Only this confirms it."""


class GeneratorState(View):
    agent: int
    scheduled_kw: float | None
    """Its output in the newest record, and so positive. Null if that lacks it."""
    out: bool
    """It is left out of the newest record's interval, by the operator's order."""
    outage: PlannedOutage | None
    units: list[UnitState]
    """Empty unless its host runs `hushgrid home`, and has reported in the last 30 s."""


def live_units(board: Board) -> dict[int, list[Unit]]:
    heard = board.live_report.units if board.live_report else {}
    return {agent: units for agent, (at, units) in heard.items() if abs(time.time() - at) <= _HEARD_WITHIN_S}


def routes(board: Board) -> APIRouter:
    router, writer = APIRouter(prefix="/api"), Writer(board)

    @router.get("/generators", responses=refusals(424))
    async def generators() -> list[GeneratorState]:
        """Each generator's schedule and outage, and what its host says of its units."""
        posted, head = await current_posts(board), board.current().head
        recorded, coming = head.controls if head else None, controls_to_come(board, posted, head)
        out, lines = recorded.generators_out if recorded else (), head.generators if head else {}
        outages = {each.agent: each for each in (coming.outages if coming else ())}
        listed, units = recorded.outages if recorded else (), live_units(board)
        return [
            GeneratorState(
                agent=agent,
                scheduled_kw=0.0 - lines[agent] if agent in lines else None,
                out=agent in out,
                outage=_shown(board, outages[agent], outages[agent] in listed) if agent in outages else None,
                units=[_state_of(board, unit, head.interval if head else 0) for unit in units.get(agent, [])],
            )
            for agent in sorted({*board.generators, *out, *outages})
        ]

    @router.post("/controls/generators/{agent}", status_code=202, responses=refusals(404, 409, 424, 429))
    async def order_generator(
        agent: Annotated[int, Path(ge=0)], body: GeneratorOrder, request: Request
    ) -> ControlsState:
        """Takes a generator out, at once or at a set time, or brings it back. Pending until `recorded`."""
        controls, by = (
            controls_to_come(board, board.posted, board.records.recent.head),
            request.state.token.name,
        )
        named = [*controls.generators_out, *(each.agent for each in controls.outages)] if controls else []
        if agent not in board.generators and agent not in named:
            raise HTTPException(404, f"This coordinator knows no generator that is agent {agent}.")
        if (starts_at := body.starts_at) is None:
            return controls_state(board, await writer.order(request, Order(by, UNDATED, {agent: body.out})))
        if not body.out:
            raise HTTPException(
                400, "starts_at: a generator comes back only at the next gate, so leave it out."
            )

        def timing(order: Order, _: Controls | None) -> Order:
            first = _first_interval(board, starts_at, order.first_interval + 1)
            return replace(order, outage=Outage(agent, first, first + _ramp_intervals(board, agent), by))

        return controls_state(board, await writer.order(request, Order(by, UNDATED), timing))

    return router


def _first_interval(board: Board, starts_at: AwareDatetime | Literal["now"], soonest: int) -> int:
    """Returns that of the first gate from then on. A host must have had a record that lists the outage."""
    timetable = board.timetable
    if starts_at == "now":
        return soonest
    if timetable.period_s is None:
        raise HTTPException(409, 'These gates have no period, so starts_at can only be "now".')
    ahead_s = starts_at.timestamp() - board.records.clock.now()
    if ahead_s < -NOMINAL_PERIOD_S:
        raise HTTPException(400, 'starts_at: that time has passed. Give a later one, or "now".')
    if ahead_s > _MOST_DAYS_AHEAD * 86_400:
        raise HTTPException(400, f"starts_at: that is over {_MOST_DAYS_AHEAD} days ahead.")
    intervals = (starts_at.timestamp() - timetable.first_gate_at) / timetable.period_s
    return max(soonest, math.ceil(round(intervals, 3)))


def _ramp_intervals(board: Board, agent: int) -> int:
    """Returns how many its slowest unit needs from full output, with one to spare. Any report will do.

    With none it gets an hour, which costs a quicker one only the wait.
    """
    heard = board.report.units.get(agent) if board.report else None
    if heard is None or not heard.units:
        return HOUR
    period_s = board.timetable.period_s or NOMINAL_PERIOD_S
    return 1 + math.ceil(_RAMP_SLACK * max(unit.ramp_down_s for unit in heard.units) / period_s)


def _shown(board: Board, outage: Outage, is_recorded: bool) -> PlannedOutage:
    return PlannedOutage(
        first_interval=outage.first,
        starts_at=board.timetable.gate_at(outage.first),
        out_interval=outage.out_from,
        out_at=board.timetable.gate_at(outage.out_from),
        recorded=is_recorded,
    )


def _state_of(board: Board, unit: Unit, interval: int) -> UnitState:
    free_from = unit.free_from or 0
    return UnitState(
        name=unit.name,
        state=unit.state,
        output_kw=unit.output_kw,
        headroom_kw=unit.headroom_kw,
        free_at=board.timetable.gate_at(free_from) if free_from > interval else None,
    )
