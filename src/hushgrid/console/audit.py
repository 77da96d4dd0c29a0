"""The two routes that read the whole ledger on request: verification and export. One runs at a time.

An export is sent as it is made and never touches the disk, which it would share with the ledger. If the
chain breaks, the ledger goes away or the token is revoked meanwhile, the connection is cut, so the download
visibly fails.
"""

import asyncio
import socket
from collections.abc import AsyncIterator, Callable
from contextlib import suppress
from typing import Literal

from fastapi import APIRouter, Request, Response

from hushgrid.console.access import Keyring
from hushgrid.console.board import Board
from hushgrid.console.replies import LongResponse, Slots, bodies, refusals
from hushgrid.console.views import Verification
from hushgrid.ledger.chain import BrokenChain, walk
from hushgrid.ledger.export import csv_lines, write_parquet
from hushgrid.protocol.ledger import LedgerReader, Unavailable

Format = Literal["csv", "parquet"]

_MEDIA_TYPES = {"csv": "text/csv", "parquet": "application/vnd.apache.parquet"}
_CHUNK_BYTES = 1 << 18


def routes(board: Board, keyring: Keyring) -> APIRouter:
    router = APIRouter(prefix="/api")
    walks = Slots(1, "verifications and exports")

    @router.get("/verify", responses=refusals(424, 429))
    async def verify_chain() -> Verification:
        """Reads every record from the ledger again, and checks that each follows the one before."""
        with walks.take():
            return await asyncio.to_thread(_verify, board)

    @router.get(
        "/export", response_class=Response, responses=bodies(*_MEDIA_TYPES.values()) | refusals(424, 429)
    )
    async def export(request: Request, format: Format = "csv") -> Response:
        """Every record, with its generators' setpoints and who was left out."""
        if error := board.records.recent.error:
            raise Unavailable(error)
        chunks = _exported(board.reader, format, lambda: request.state.token in keyring.tokens)
        response = LongResponse(chunks, _MEDIA_TYPES[format], walks)
        response.headers["Content-Disposition"] = f'attachment; filename="ledger.{format}"'
        return response

    return router


async def _exported(
    reader: LedgerReader, format: Format, is_allowed: Callable[[], bool]
) -> AsyncIterator[bytes]:
    """The socket pair holds the writing thread to the client's pace, and stops it if the client leaves."""
    loop = asyncio.get_running_loop()
    ours, theirs = socket.socketpair()
    with ours:
        ours.setblocking(False)
        writing = loop.run_in_executor(None, _write, reader, format, theirs)
        while chunk := await loop.sock_recv(ours, _CHUNK_BYTES):
            if not is_allowed():
                raise PermissionError("an export was cut off, since its token has been revoked")
            yield chunk
        await writing


def _write(reader: LedgerReader, format: Format, pipe: socket.socket) -> None:
    with suppress(ConnectionError), pipe, pipe.makefile("wb") as out:
        if format == "csv":
            out.writelines(csv_lines(walk(reader)))
        else:
            write_parquet(walk(reader), out)


def _verify(board: Board) -> Verification:
    """A chain can't vouch for its own end, so the console adds what it remembers of that."""
    head, problem = None, None
    try:
        for record in walk(board.reader):
            head = record
    except BrokenChain as error:
        problem = str(error)
    if problem is None and (lost := board.records.recent.lost_interval) is not None:
        problem = f"record {lost} is not the one that this console read before"
    return Verification(
        intact=problem is None,
        records=head.interval + 1 if head else 0,
        head_hash=head.hash if head else None,
        problem=problem,
    )
