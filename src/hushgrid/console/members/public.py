"""Serves the members' page, which needs no token. One thread makes it, so readers cost little."""

import time
from collections.abc import Callable
from contextlib import suppress

from fastapi import APIRouter, HTTPException, Response
from fastapi.responses import HTMLResponse

from hushgrid.console.members.page import PATH, members_page
from hushgrid.fleet.directory import Directory
from hushgrid.ledger.audit.log import AuditReader
from hushgrid.market.timetable import Timetable
from hushgrid.protocol.ledger import Unavailable
from hushgrid.protocol.record import Record, header_of, parse_header
from hushgrid.services.auditor.review import POLL_S, Reviewed
from hushgrid.services.web.document import ASSETS, asset

PATHS = (PATH, f"{PATH}/", *(f"{PATH}/{name}" for name in ASSETS))
_INTERVALS_READ = 2
"""The newest may have no record yet."""


class PublicPage:
    """It has a reader of its own, so that the price does not wait for the review of a week's log."""

    def __init__(
        self,
        reader: AuditReader,
        reviewed: Callable[[], list[Reviewed]],
        directory: Callable[[], Directory],
        timetable: Timetable,
        title: str,
    ) -> None:
        self._reader = reader
        self._reviewed = reviewed
        self._directory = directory
        self._timetable = timetable
        self._title = title
        self._head: Record | None = None
        self.html = self._made()

    def follow(self) -> None:
        while True:
            time.sleep(POLL_S)
            self.html = self._made()

    def _made(self) -> str:
        warned: set[str] | None = None
        with suppress(Unavailable):  # the last record stands, and the page shows it as old
            first = (self._reader.newest_interval() or 0) + 1 - _INTERVALS_READ
            for body in filter(None, (log.committed for log in self._reader.read(first, _INTERVALS_READ))):
                self._head = parse_header(header_of(body))
            warned = {warning.code for _, warnings in self._reviewed() for warning in warnings}
        charter = self._directory().charter
        return members_page(self._title, self._head, warned, charter, self._timetable, time.time())


def routes(page: PublicPage) -> APIRouter:
    router = APIRouter(prefix=PATH, include_in_schema=False)
    assets = {name: asset(name) for name in ASSETS}

    @router.get("")
    @router.get("/")
    async def members() -> HTMLResponse:
        return HTMLResponse(page.html)

    @router.get("/{name}")
    async def members_asset(name: str) -> Response:
        if name not in assets:
            raise HTTPException(404)
        return Response(assets[name], media_type=ASSETS[name])

    return router
