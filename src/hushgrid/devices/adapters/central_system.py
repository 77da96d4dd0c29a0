"""The WebSocket server that OCPP chargers dial.

A charger connects to /<its id> with HTTP Basic authentication, its id as the user name. Nobody else gets
past the handshake. Each has one connection, and a new one replaces the old.
"""

import asyncio
import hmac
import logging
import math
import socket
import ssl
import time
from collections.abc import Sequence
from http import HTTPStatus

from websockets import NegotiationError, Request, Response, Subprotocol
from websockets.asyncio.server import ServerConnection, serve
from websockets.headers import build_authorization_basic, build_www_authenticate_basic

from hushgrid.devices.adapters.charger import Charger
from hushgrid.devices.adapters.charging_session import ChargingSession
from hushgrid.devices.adapters.ocpp_link import Connection, Link
from hushgrid.devices.adapters.settings import Device
from hushgrid.system.listener import Listener

_MAX_FRAME_BYTES = 1 << 16
_HANDSHAKE_S = 10
_SIGN_OFF_S = 3.0
_WARN_EVERY_S = 10.0

log = logging.getLogger(__name__)
# The library logs a traceback for each caller that sends rubbish.
_callers_log = logging.getLogger(f"{__name__}.callers")
_callers_log.setLevel(logging.CRITICAL)


class CentralSystem:
    def __init__(
        self, listener: socket.socket, devices: Sequence[Device], tls: ssl.SSLContext | None = None
    ) -> None:
        self._listener, self._tls = Listener(listener), tls
        self._chargers = {
            config.id: (config, device.port, ChargingSession(config, device.port))
            for device in devices
            if (config := device.wiring.ocpp)
        }
        self._current: dict[str, ServerConnection] = {}
        self._stop = asyncio.Event()
        self._warned_at: dict[str, float] = {}

    async def run(self, stop: asyncio.Event) -> None:
        """Serve until `stop`, then give each charger its last command."""
        self._stop = stop
        async with serve(
            self._serve,
            sock=self._listener,
            ssl=self._tls,
            select_subprotocol=self._choose_version,
            process_request=self._authenticate,
            create_connection=Connection,
            open_timeout=_HANDSHAKE_S,
            ping_interval=None,  # some chargers answer no pings, so `Link` watches them
            close_timeout=1,
            max_size=_MAX_FRAME_BYTES,
            compression=None,  # one packet could unpack to hundreds of megabytes
            server_header=None,
            logger=_callers_log,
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
        self._warn("refused a charger at %s: unknown id or wrong password", connection.remote_address[0])
        response = connection.respond(HTTPStatus.UNAUTHORIZED, "Unknown charger or wrong password\n")
        response.headers["WWW-Authenticate"] = build_www_authenticate_basic("hushgrid")
        return response

    def _choose_version(self, _: ServerConnection, offered: Sequence[Subprotocol]) -> Subprotocol | None:
        """A charger that names no version is taken to speak ours."""
        ours = next((each for each in offered if each.lower().startswith("ocpp1.6")), None)
        if offered and ours is None:
            self._warn("refused a charger that offers only %.80r: set it to OCPP 1.6", offered)
            raise NegotiationError("only OCPP 1.6 is served")
        return ours

    async def _serve(self, connection: ServerConnection) -> None:
        assert connection.request is not None and isinstance(connection, Connection)
        config, port, session = self._chargers[_charger_id(connection.request)]
        self._listener.trust(connection.transport.get_extra_info("socket").fileno())
        if old := self._current.get(config.id):
            old.transport.abort()
        self._current[config.id] = connection
        try:
            await Charger(config, port, session, Link(connection)).serve(self._stop)
        except* Exception as errors:  # the library has no one class for how a connection can end
            self._warn("lost charger %s: %s", config.id, type(errors.exceptions[0]).__name__)
        finally:
            if self._current.get(config.id) is connection:
                port.lose_link("silent: the charger is not connected")

    def _warn(self, message: str, *details: object) -> None:
        """Seldom, so that no caller can fill the disk."""
        if time.monotonic() - self._warned_at.get(message, -math.inf) >= _WARN_EVERY_S:
            self._warned_at[message] = time.monotonic()
            log.warning(message, *details)


def _charger_id(request: Request) -> str:
    return request.path.partition("?")[0].rstrip("/").rpartition("/")[2]
