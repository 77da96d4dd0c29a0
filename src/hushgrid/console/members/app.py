"""Serves the newest week of the auditor's log.

One thread follows the log, and requests read only its copy in memory. So no crowd of readers reaches the
store that the auditor writes to.
"""

import time
from collections.abc import Iterator
from typing import Annotated

from fastapi import Depends, Response
from starlette.concurrency import iterate_in_threadpool
from starlette.types import ASGIApp

from hushgrid.console.access import Keyring
from hushgrid.console.app import bare_app, behind_the_gate
from hushgrid.console.members import public
from hushgrid.console.members.lines import Selection, as_json, selected, text_of
from hushgrid.console.replies import LongResponse, Slots
from hushgrid.console.settings import HttpConfig
from hushgrid.ledger.audit.log import AuditReader
from hushgrid.protocol.auditor.warnings import WINDOW
from hushgrid.protocol.ledger import Unavailable
from hushgrid.services.auditor.review import POLL_S, Review, Reviewed, review_newest

_KEPT_INTERVALS = 7 * WINDOW
_READERS = 8


class Copy:
    """Its thread replaces each attribute whole, so readers need no lock."""

    def __init__(self, reader: AuditReader) -> None:
        self._reader = reader
        self._review: Review | None = None
        self._finished: list[Reviewed] = []
        self._intervals: list[Reviewed] = []
        self._error: str | None = "it is still being read"

    def follow(self) -> None:
        while True:
            self.poll()
            time.sleep(POLL_S)

    def poll(self) -> None:
        try:
            self._review = self._review or review_newest(self._reader, _KEPT_INTERVALS)
            for reviewed in self._review.finished():
                self._finished.append(reviewed)
                del self._finished[:-_KEPT_INTERVALS]
            self._intervals = self._finished + self._review.unfinished
            self._error = None
        except Unavailable as error:
            self._error = str(error)

    def intervals(self) -> list[Reviewed]:
        if error := self._error:
            raise Unavailable(error)
        return self._intervals


def build_members_app(
    copy: Copy, keyring: Keyring, http: HttpConfig, page: public.PublicPage | None
) -> ASGIApp:
    app = bare_app("The auditor's log", "Which sets of homes were totalled, and at which prices.")
    readers = Slots(_READERS, "readers")

    def stream(lines: Iterator[str], media_type: str) -> Response:
        return LongResponse(iterate_in_threadpool(map(str.encode, lines)), media_type, readers)

    @app.get("/")
    async def text(selection: Annotated[Selection, Depends()]) -> Response:
        return stream(text_of(copy.intervals(), selection), "text/plain")

    @app.get("/api/log")
    async def json_lines(selection: Annotated[Selection, Depends()]) -> Response:
        return stream(map(as_json, selected(copy.intervals(), selection)), "application/x-ndjson")

    if page:
        app.include_router(public.routes(page))
    return behind_the_gate(app, keyring, http, public.PATHS if page else ())
