"""The routes for alarms: those that have ended, and acknowledging one."""

import asyncio
from contextlib import suppress
from typing import Annotated

from fastapi import APIRouter, HTTPException, Query, Request

from hushgrid.console.alarms import Acknowledged, with_acknowledgement
from hushgrid.console.board import Board
from hushgrid.console.problems.advice import ProblemCode
from hushgrid.console.problems.problem import Acknowledgement, EndedProblem, without_names_of_homes
from hushgrid.console.replies import Slots, Wait, refusals
from hushgrid.protocol.ledger import Unavailable

_AS_SEEN = Query(description="The problem's, as you saw it. If it has got worse since, this is refused.")


def routes(board: Board) -> APIRouter:
    router = APIRouter(prefix="/api")
    slots = Slots(8, "acknowledgements")

    @router.get("/alarms")
    async def ended_alarms(request: Request) -> list[EndedProblem]:
        """The last 100 problems that this console has seen end, newest first. They outlast a restart."""
        ended = board.alarms.ended
        return ended if request.state.token.role == "operator" else list(map(without_names_of_homes, ended))

    @router.post("/alarms/{code}/acknowledge", responses=refusals(404, 409, 424, 429))
    async def acknowledge(
        code: ProblemCode, request: Request, worsened_at: Annotated[float | None, _AS_SEEN] = None
    ) -> Acknowledgement:
        """On every console, until the problem ends or gets worse. Metrics go on reporting it."""
        problem = next((each for each in board.health.problems if each.code == code), None)
        if problem is None:
            raise HTTPException(404, f"There is no problem {code} at the moment.")
        if worsened_at not in (None, problem.worsened_at):
            raise HTTPException(409, "It has just got worse. Read it again first.")
        Wait(request).check()  # or it could silence a problem that its sender never saw
        new = Acknowledged(
            request.state.token.name,
            board.records.clock.now(),
            problem.severity,
            problem.about,
            problem.extent,
        )
        board.alarms.own = board.alarms.own | {code: new}
        with slots.take(), suppress(Unavailable):  # the alarm may be that the ledger is away
            await asyncio.to_thread(
                board.notices.change, "acknowledged", lambda data: with_acknowledgement(data, code, new)
            )
        return Acknowledgement(by=new.by, at=new.at)

    return router
