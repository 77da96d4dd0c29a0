"""A small web server around h11, which does the parsing. It takes one request a connection.

It has a thread of its own, and a limit on everything, so that no visitor can hold up the devices.
"""

import asyncio
import socket
import ssl
import threading
from collections.abc import Callable
from contextlib import suppress
from http import HTTPStatus
from typing import NamedTuple

import h11

from hushgrid.system.listener import Listener

_MAX_BYTES = 16_384
_REQUEST_S = 10.0


class Request(NamedTuple):
    client: str
    """Its IP address."""
    method: str
    path: str
    headers: dict[str, str]
    """By their names in lower case."""
    body: bytes


class Response(NamedTuple):
    status: HTTPStatus
    body: bytes
    headers: dict[str, str]


class Server:
    def __init__(
        self, listener: socket.socket, tls: ssl.SSLContext | None, answer: Callable[[Request], Response]
    ) -> None:
        self._listener = Listener(listener)
        self._tls = tls
        self._answer = answer

    def start(self) -> None:
        """It ends with the process."""
        threading.Thread(target=lambda: asyncio.run(self._serve()), name="page", daemon=True).start()

    async def _serve(self) -> None:
        server = await asyncio.start_server(self._visit, sock=self._listener, limit=_MAX_BYTES)
        await server.serve_forever()

    async def _visit(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        client = (writer.get_extra_info("peername") or ("",))[0]
        try:
            with suppress(OSError, h11.RemoteProtocolError):
                async with asyncio.timeout(_REQUEST_S):
                    await self._converse(client, reader, writer)
        finally:
            writer.transport.abort()

    async def _converse(
        self, client: str, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        if self._tls:
            await writer.start_tls(self._tls)
        connection = h11.Connection(h11.SERVER, _MAX_BYTES)
        if (request := await _read(client, connection, reader)) is None:
            return
        status, body, headers = self._answer(request)
        headers = headers | {"Content-Length": str(len(body)), "Connection": "close"}
        head = h11.Response(status_code=status, headers=list(headers.items()), reason=status.phrase)
        writer.write(connection.send(head) or b"")
        if request.method != "HEAD":
            writer.write(body)
        writer.close()
        await writer.wait_closed()


async def _read(client: str, connection: h11.Connection, reader: asyncio.StreamReader) -> Request | None:
    """None if it is too long, or is cut short."""
    head, body = None, b""
    while len(body) <= _MAX_BYTES:
        event = connection.next_event()
        if event is h11.NEED_DATA:
            connection.receive_data(await reader.read(_MAX_BYTES))
        elif isinstance(event, h11.Request):
            head = event
        elif isinstance(event, h11.Data):
            body += event.data
        elif isinstance(event, h11.EndOfMessage) and head:
            headers = {name.decode(): value.decode("latin-1") for name, value in head.headers}
            return Request(client, head.method.decode(), head.target.decode("latin-1"), headers, body)
        else:
            break
    return None
