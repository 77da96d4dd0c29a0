"""The live stream, as server-sent events.

A client has no queue, only a place in the recent records, so a slow one costs no memory.
"""

import asyncio
import time
from collections.abc import AsyncIterator
from typing import Annotated

from fastapi import APIRouter, Header, Request, Response
from fastapi.sse import format_sse_event

from hushgrid.console.access import Keyring
from hushgrid.console.board import POLL_S, Board
from hushgrid.console.replies import LongResponse, Slots, bodies, refusals
from hushgrid.console.settings import Token
from hushgrid.console.views import Summary

MAX_STREAMS = 128
_HEALTH_EVERY_S = 5.0
_MEDIA_TYPE = "text/event-stream"


def routes(board: Board, keyring: Keyring) -> APIRouter:
    router = APIRouter()
    slots = Slots(MAX_STREAMS, "streams")

    @router.get(
        "/api/stream",
        response_class=Response,
        responses=bodies(_MEDIA_TYPE) | refusals(429),
    )
    async def stream(request: Request, last_event_id: Annotated[int | None, Header(ge=0)] = None) -> Response:
        """A `record` event (a Summary) for each interval from the newest on, and a `health` event (a
        ClusterHealth) every 5 s and when the problems change. A record's id is its interval; a client that
        comes back with `Last-Event-ID` gets what it missed of the newest 288. An id that this
        chain can't have reached is from an earlier chain, and gets all of them. Past a deadline with no
        record, the last schedule is reissued as a stale `record` event with no id. The record follows.
        Only `health` events come while the ledger may lack its newest records."""
        recent = board.records.recent
        newest = None if board.may_be_behind(recent) else recent.end - 1
        first = newest if last_event_id is None else last_event_id + 1
        return LongResponse(_events(board, keyring, request.state.token, first), _MEDIA_TYPE, slots)

    return router


async def _events(board: Board, keyring: Keyring, token: Token, first: int | None) -> AsyncIterator[bytes]:
    told, told_at, reissued = None, 0.0, None
    while token in keyring.tokens:
        recent, health = board.records.recent, board.health
        if not board.may_be_behind(recent):
            present = board.timetable.interval_at(board.records.clock.now())
            if first is None:
                first = recent.end - 1
            elif present is not None and recent.error is None and first - 1 > max(present, recent.end):
                first = 0
            for record in recent.records[max(0, first - recent.first) :]:
                summary = Summary.of(record, board.clearing_s.get(record.interval))
                yield format_sse_event(
                    data_str=summary.model_dump_json(), event="record", id=str(record.interval)
                )
                first, reissued = record.interval + 1, None
            if (due := board.reissue(recent)) and (due.interval, due.reason) != reissued:
                yield format_sse_event(data_str=Summary.of(due, None).model_dump_json(), event="record")
                reissued = due.interval, due.reason
        codes = [(problem.code, problem.acknowledged) for problem in health.problems]
        if codes != told or time.monotonic() - told_at >= _HEALTH_EVERY_S:
            shown = health if token.role == "operator" else health.for_a_viewer()
            yield format_sse_event(data_str=shown.model_dump_json(), event="health")
            told, told_at = codes, time.monotonic()
        await asyncio.sleep(POLL_S / 2)
