"""The WebSocket server that OCPP chargers dial.

A charger connects to /<its id> with HTTP Basic authentication, its id as the user name. Nobody else gets
past the handshake. Each has one connection, and a new one replaces the old.
"""

import asyncio
import hmac
import logging
import socket
import ssl
from collections.abc import Sequence
from http import HTTPStatus

from websockets import ConnectionClosed, Request, Response, Subprotocol
from websockets.asyncio.server import ServerConnection, serve
from websockets.headers import build_authorization_basic, build_www_authenticate_basic

from hushgrid.devices.adapters.charger import Charger
from hushgrid.devices.adapters.charging_session import ChargingSession
from hushgrid.devices.adapters.settings import Device

_MAX_FRAME_BYTES = 1 << 16
_MAX_CONNECTIONS = 64
_HANDSHAKE_S = 10
_SIGN_OFF_S = 3.0

log = logging.getLogger(__name__)


class CentralSystem:
    def __init__(
        self, listener: socket.socket, devices: Sequence[Device], tls: ssl.SSLContext | None = None
    ) -> None:
        self._listener, self._tls = listener, tls
        self._chargers = {
            config.id: (config, device.port, ChargingSession(config, device.port))
            for device in devices
            if (config := device.wiring.ocpp)
        }
        self._current: dict[str, ServerConnection] = {}
        self._stop = asyncio.Event()

    async def run(self, stop: asyncio.Event) -> None:
        """Serve until `stop`, then give each charger its last command."""
        self._stop = stop
        async with serve(
            self._serve,
            sock=self._listener,
            ssl=self._tls,
            subprotocols=[Subprotocol("ocpp1.6")],
            process_request=self._authenticate,
            create_connection=_CountedConnection,
            open_timeout=_HANDSHAKE_S,
            close_timeout=1,
            max_size=_MAX_FRAME_BYTES,
            server_header=None,
        ):
            await stop.wait()
            closing = [asyncio.create_task(link.wait_closed()) for link in self._current.values()]
            if closing:
                await asyncio.wait(closing, timeout=_SIGN_OFF_S)

    def _authenticate(self, connection: ServerConnection, request: Request) -> Response | None:
        if known := self._chargers.get(_charger_id(request)):
            expected = build_authorization_basic(known[0].id, known[0].password).encode()
            given = "".join(request.headers.get_all("Authorization")).encode(errors="replace")
            if hmac.compare_digest(given, expected):
                return None
        log.warning("refused a charger at %s: unknown id or wrong password", connection.remote_address[0])
        response = connection.respond(HTTPStatus.UNAUTHORIZED, "Unknown charger or wrong password\n")
        response.headers["WWW-Authenticate"] = build_www_authenticate_basic("hushgrid")
        return response

    async def _serve(self, connection: ServerConnection) -> None:
        assert connection.request is not None
        config, port, session = self._chargers[_charger_id(connection.request)]
        if old := self._current.get(config.id):
            old.transport.abort()
        self._current[config.id] = connection
        charger = Charger(config, port, session, connection)
        try:
            async with asyncio.TaskGroup() as tasks:
                listening = tasks.create_task(charger.start())
                await charger.steer(self._stop)
                listening.cancel()
        except* (ConnectionClosed, TimeoutError):
            log.warning("lost charger %s", config.id)
        finally:
            if self._current.get(config.id) is connection:
                port.fault = "silent: the charger is not connected"


class _CountedConnection(ServerConnection):
    """Strangers that never finish a handshake must not use up the agent's file descriptors."""

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        if len(self.server.handler_tasks) > _MAX_CONNECTIONS:
            self.transport.abort()


def _charger_id(request: Request) -> str:
    return request.path.rpartition("/")[2]
