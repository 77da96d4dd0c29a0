"""The routes that clients poll: the schedule, its history, the forecast and the cluster's health."""

import asyncio
import math
from collections.abc import Callable
from contextlib import suppress
from typing import Annotated, Literal, TypeVar

from fastapi import APIRouter, HTTPException, Path, Query, Request, Response
from pydantic import Field

from hushgrid.console.board import Board
from hushgrid.console.health_views import ClusterHealth, MissingHost
from hushgrid.console.layout import missing_hosts
from hushgrid.console.problems.advice import ProblemCode
from hushgrid.console.records import RECENT_RECORDS, Recent
from hushgrid.console.reissue import Reissue
from hushgrid.console.replies import Answers, Slots, refusals
from hushgrid.console.standing import DOUBTS
from hushgrid.console.times import clearing_times, none_are_kept
from hushgrid.console.views import (
    ForecastHour,
    HistoryPage,
    Schedule,
    Summary,
    forecast_of,
)
from hushgrid.console.waterfall import Waterfall
from hushgrid.ledger.genuine import has_signatures
from hushgrid.protocol.ledger import Unavailable
from hushgrid.protocol.record import Record

T = TypeVar("T")


class Archive:
    """Reads records for a request, without holding up the other requests."""

    def __init__(self, board: Board) -> None:
        self._board = board
        self._records = board.records
        self.reissue = board.reissue
        self._slots = Slots(8, "requests for old records")

    @property
    def head(self) -> Record | None:
        """As last read. It is None while the ledger may lack its newest records."""
        recent = self._records.recent
        return None if self._board.may_be_behind(recent) else recent.head

    def doubts(self, shown: Record | Reissue) -> list[ProblemCode]:
        """Reasons to doubt that the newest record, or its reissue, is in force. An older one has none."""
        is_newest = isinstance(shown, Reissue) or (self.head and shown.hash == self.head.hash)
        return [each.code for each in self._board.health.problems if is_newest and each.code in DOUBTS]

    def recent(self, end: float = math.inf) -> Recent:
        """Returns the records for an answer about intervals before `end`. Old ones will do for the past.

        They won't while the newest is unsigned, since the whole chain may then be forged.
        """
        recent = self._records.recent
        if recent.error and not recent.records:
            raise Unavailable(recent.error)
        is_signed = recent.head is None or has_signatures(recent.head)
        return recent if is_signed and end <= recent.end else self._board.current()

    async def span(self, recent: Recent, first: int, end: int) -> list[Record]:
        if first >= recent.first:
            return self._records.span(recent, first, end)
        return await self.read(lambda: self._records.span(recent, first, end))

    async def read(self, blocking: Callable[[], T]) -> T:
        with self._slots.take():
            return await asyncio.to_thread(blocking)

    async def clearing_s(self, records: list[Record]) -> dict[int, float]:
        """Returns those that are known. An answer about records does not fail for want of them."""
        known = self._board.clearing_s
        if records and records[0].interval < self._records.recent.first:
            with suppress(Unavailable):
                first, end = records[0].interval, records[-1].interval + 1
                return clearing_times(await self.read(lambda: self._board.times.between(first, end))) | known
        return known

    async def one(self, interval: int) -> Record:
        records = await self.span(self.recent(interval + 1), interval, interval + 1)
        if not records:
            raise HTTPException(404, f"Interval {interval} has no committed record.")
        return records[0]


def routes(board: Board, archive: Archive) -> APIRouter:
    router = APIRouter(prefix="/api")
    of_records, of_health = Answers(), Answers()

    @router.get("/schedule", response_model=Schedule, responses=refusals(404, 424))
    async def current_schedule(
        request: Request,
        agents: Annotated[bool, Query(description="False leaves out the two long lists.")] = True,
    ) -> Response:
        """The newest committed record or, past a deadline with none, its schedule reissued as stale.

        Read its `status` and `warnings` before relying on it.
        """
        recent, clearing_s = archive.recent(), board.clearing_s
        if (shown := board.reissue(recent) or recent.head) is None:
            raise HTTPException(404, "No interval has been committed yet.")
        doubts = archive.doubts(shown)
        with_agents = agents and _is_operator(request)
        return of_records.get(
            (recent, clearing_s),
            ("schedule", with_agents, shown.interval, shown.reason, *doubts),
            lambda: Schedule.in_full(shown, clearing_s.get(shown.interval), doubts, with_agents),
        )

    @router.get("/schedule/{interval}", responses=refusals(404, 424, 429))
    async def past_schedule(interval: Annotated[int, Path(ge=0)], request: Request) -> Schedule:
        record = await archive.one(interval)
        clearing_s = await archive.clearing_s([record])
        return Schedule.in_full(record, clearing_s.get(interval), [], _is_operator(request))

    @router.get("/times/{interval}", responses=refusals(404, 424, 429))
    async def interval_times(
        interval: Annotated[int, Field(ge=0)] | Literal["newest", "slowest"], request: Request
    ) -> Waterfall:
        """Where its time went. The slowest is that of the newest 288. A viewer is told of no host."""
        if (times := await archive.read(lambda: board.times.find(interval))) is None:
            raise HTTPException(404, none_are_kept(interval))
        return Waterfall.of(times, board.names if _is_operator(request) else None)

    @router.get("/history", response_model=HistoryPage, responses=refusals(424, 429))
    async def history(
        first: Annotated[int | None, Query(ge=0, description="Without it, the newest intervals.")] = None,
        limit: Annotated[int, Query(ge=1, le=RECENT_RECORDS)] = RECENT_RECORDS,
    ) -> Response:
        recent = archive.recent(math.inf if first is None else first + limit + 1)
        start = max(0, recent.end - limit) if first is None else first
        records = await archive.span(recent, start, start + limit)
        known = board.clearing_s
        clearing_s = await archive.clearing_s(records)
        return of_records.get(
            (recent, known),
            (start, limit, len(clearing_s)),
            lambda: HistoryPage(
                intervals=[Summary.of(record, clearing_s.get(record.interval)) for record in records],
                next=start + limit if start + limit < recent.end else None,
            ),
        )

    @router.get("/forecast", responses=refusals(424))
    async def forecast() -> list[ForecastHour]:
        """The auditor's signed price forecast, on which homes plan. Empty until it has one."""
        head = archive.recent().head
        return forecast_of(head, board.timetable) if head else []

    @router.get("/names")
    async def names(request: Request) -> dict[str, str]:
        """The config's `[http.names]`. A viewer gets no host's."""
        everything = _is_operator(request)
        return {key: name for key, name in board.names.items() if everything or not key.startswith("host-")}

    @router.get("/health", response_model=ClusterHealth)
    async def cluster_health(request: Request) -> Response:
        """What is wrong, if anything, and how the hosts look from this coordinator."""
        health = board.health
        in_full = _is_operator(request)
        return of_health.get((health,), in_full, lambda: health if in_full else health.for_a_viewer())

    @router.get("/cells/{cell}/missing", responses=refusals(404, 424))
    async def missing(cell: Annotated[int, Path(ge=0)]) -> list[MissingHost]:
        """The hosts of one cell that are left out or in trouble. An undivided fleet is cell 0."""
        if (listed := board.directory().cells.get(cell)) is None:
            raise HTTPException(404, f"The directory has no cell {cell}.")
        return missing_hosts(cell, listed.roll, board.records.recent, board.live_report)

    return router


def _is_operator(request: Request) -> bool:
    return bool(request.state.token.role == "operator")
