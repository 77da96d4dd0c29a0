"""Accepts the console's connections, so that no crowd of idle or slow ones can keep a real client out.

A new connection is never refused: when places run out, an old one is closed. That needs no timeout, which a
slow client could stay just within. A connection is in one of three classes, and pushes out only its own:

- It has shown no token yet, and may be in its TLS handshake. The busiest address loses its oldest.
- It has shown a token. The token with the most connections loses the one that asked longest ago.
- It carries a stream or an export. Those have limits of their own, and are never pushed out.
"""

import asyncio
import socket
from collections.abc import Iterator
from contextlib import contextmanager, suppress

import uvicorn
from starlette.types import Scope
from uvicorn.protocols.http.h11_impl import H11Protocol

from hushgrid.system.tcp import silent_for_s
from hushgrid.transport.places import Places

_STRANGERS = 1024
_TOKEN_HOLDERS = 512
_ACCEPTS_A_TURN = 32  # so a newcomer keeps its place for many turns of the loop, however busy that is
_ACCEPT_RETRY_S = 0.1
_STATE_KEY = "connection"


def identify(scope: Scope, token_name: str) -> None:
    """This request has shown a valid token."""
    if connection := _connection_of(scope):
        connection.identify(token_name)


@contextmanager
def protected(scope: Scope) -> Iterator[None]:
    """Meanwhile this request's connection is not pushed out. The caller limits how many there are."""
    connection = _connection_of(scope)
    if connection:
        connection.leave()
    try:
        yield
    finally:
        if connection:
            connection.identify(scope["state"]["token"].name)


def waited_s(scope: Scope) -> float | None:
    """Since this request came, even if the process stood still meanwhile. None if its client has left."""
    connection = _connection_of(scope)
    return silent_for_s(connection.caller) if connection else 0.0


def _connection_of(scope: Scope) -> "_Connection | None":
    """None if the app is called directly, or by another server."""
    connection: _Connection | None = scope.get("state", {}).get(_STATE_KEY)
    return connection


class Server(uvicorn.Server):
    """Uvicorn's own accepting shows no connection until its TLS handshake is over."""

    def __init__(self, config: uvicorn.Config, listener: socket.socket) -> None:
        super().__init__(config)
        self.strangers: Places[_Connection] = Places(_STRANGERS)
        self.token_holders: Places[_Connection] = Places(_TOKEN_HOLDERS)
        self._listener = listener

    async def startup(self, sockets: list[socket.socket] | None = None) -> None:
        await super().startup(sockets=[])
        self._listener.setblocking(False)
        self._listen()

    def _listen(self) -> None:
        asyncio.get_running_loop().add_reader(self._listener.fileno(), self._accept)

    def _accept(self) -> None:
        for _ in range(_ACCEPTS_A_TURN):
            try:
                caller, address = self._listener.accept()
            except (BlockingIOError, ConnectionAbortedError):
                return
            except OSError:  # out of files: don't spin
                loop = asyncio.get_running_loop()
                loop.remove_reader(self._listener.fileno())
                loop.call_later(_ACCEPT_RETRY_S, self._listen)
                return
            _Connection(self, caller).move_to(self.strangers, address[0])


class _Connection(H11Protocol):
    def __init__(self, server: Server, caller: socket.socket) -> None:
        super().__init__(server.config, server.server_state, app_state={_STATE_KEY: self})
        self.caller = caller
        self._server = server
        self._life = self.loop.create_task(self._live(caller))

    def identify(self, token_name: str) -> None:
        if not self._life.done():
            self.move_to(self._server.token_holders, token_name)

    def move_to(self, places: "Places[_Connection]", group: str) -> None:
        self.leave()
        if pushed_out := places.take(self, group):
            pushed_out._life.cancel()

    def leave(self) -> None:
        self._server.strangers.leave(self)
        self._server.token_holders.leave(self)

    def connection_lost(self, exc: Exception | None) -> None:
        super().connection_lost(exc)
        self._life.cancel()

    async def _live(self, caller: socket.socket) -> None:
        """Until it is cancelled, which closes the connection at whatever stage it has reached."""
        try:
            with suppress(OSError):  # a failed handshake
                await self.loop.connect_accepted_socket(lambda: self, caller, ssl=self.config.ssl)
                await self.loop.create_future()
        finally:
            self.leave()
            if self.transport is not None:
                self.transport.abort()
