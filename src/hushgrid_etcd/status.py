"""A supervisor's own port. It answers `GET /status` for the others, and gives its archive to any client."""

import socket
import socketserver
import ssl
import threading
import time
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler
from typing import Any

import httpx
import msgspec

from hushgrid.system import tcp
from hushgrid.system.errors import BadInput
from hushgrid_etcd.clients import Clients
from hushgrid_etcd.config import EVERY_INTERFACE, MemberConfig
from hushgrid_etcd.day_files import DayFiles
from hushgrid_etcd.rules import Status

_MAX_CONNECTIONS = 64
_IDLE_S = 5.0
_ASK_S = 1.0
_LONGEST_ASK_S = 4.0
_EASED_BY = 0.99  # at each quick answer, since a starved machine gives those too


class Asker:
    """Asks the other members. A starved one is not lost, so each miss doubles the time that it has.

    That starts over after a miss of the longest, since a member that is lost would hold up every look.
    """

    def __init__(self, client: httpx.Client, config: MemberConfig) -> None:
        self._client = client
        self._config = config
        self._allowed_s: dict[int, float] = {}

    def ask(self, number: int) -> Status:
        """Raises `ConnectionError`, saying why."""
        allowed_s, asked_at = self._allowed_s.get(number, _ASK_S), time.monotonic()
        try:
            return ask(self._client, self._config, number, allowed_s)
        finally:
            took_s = time.monotonic() - asked_at
            allowed_s = min(max(_ASK_S, _EASED_BY * allowed_s, 2 * took_s), _LONGEST_ASK_S)
            self._allowed_s[number] = allowed_s if took_s < _LONGEST_ASK_S else _ASK_S


def ask(client: httpx.Client, config: MemberConfig, number: int, within_s: float = _ASK_S) -> Status:
    """Raises `ConnectionError`, saying why."""
    member = config.members[number]
    url = config.url(member.host, member.status_port)
    try:
        status = msgspec.json.decode(client.get(f"{url}/status", timeout=within_s).content, type=Status)
    except (httpx.HTTPError, OSError, msgspec.DecodeError) as error:
        raise ConnectionError(f"{url}: {error or type(error).__name__}") from error
    if (status.number, status.peer_urls) != (number, config.peer_urls):
        raise ConnectionError(f"{url}: its `number` or `members` disagrees with this member's config")
    return status


class StatusServer(socketserver.ThreadingTCPServer):
    daemon_threads = True

    def __init__(
        self, config: MemberConfig, status: Callable[[], Status], archive: DayFiles, clients: Clients
    ) -> None:
        self.status = status
        self.archive = archive
        self.clients = clients
        self._context = _server_context(config, clients)
        self._places = threading.Semaphore(_MAX_CONNECTIONS)
        host = "" if config.bind == EVERY_INTERFACE else config.bind  # both families, as etcd takes it
        super().__init__((host, config.address.status_port), _Handler, bind_and_activate=False)
        self.socket.close()
        try:
            self.socket = tcp.listen(host, config.address.status_port)
        except OSError as error:
            where = f"{config.bind} port {config.address.status_port}"
            raise BadInput(f"can't listen on {where}: {error.strerror}. Behind NAT, set `listen`") from error
        threading.Thread(target=self.serve_forever, name="ledger-status", daemon=True).start()

    def verify_request(self, request: Any, client_address: Any) -> bool:
        return self._places.acquire(blocking=False)

    def finish_request(self, request: Any, client_address: Any) -> None:
        try:
            request.settimeout(_IDLE_S)
            request.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            with self._context.wrap_socket(request, server_side=True) if self._context else request as link:
                _Handler(link, client_address, self)
        except OSError:
            pass  # a caller that fails the handshake, or hangs up, is its own problem
        finally:
            self._places.release()


class _Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    server: StatusServer

    def do_GET(self) -> None:
        if self._is_revoked():
            return self.send_error(403)
        answer = self.server.archive.answer(self.path)
        body = msgspec.json.encode(self.server.status()) if answer is None else msgspec.msgpack.encode(answer)
        self.send_response(200)
        self.send_header("Content-Type", "application/json" if answer is None else "application/msgpack")
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def _is_revoked(self) -> bool:
        shown: Any = self.request.getpeercert() if isinstance(self.request, ssl.SSLSocket) else None
        return shown is not None and f"{int(shown['serialNumber'], 16):x}" in self.server.clients.revoked

    def log_message(self, format: str, *args: Any) -> None:
        """Polling is not news."""


def _server_context(config: MemberConfig, clients: Clients) -> ssl.SSLContext | None:
    if config.cert_file is None:
        return None
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.verify_mode = ssl.CERT_REQUIRED
    context.load_verify_locations(config.ca_file, cadata=clients.issuer_pem)
    context.load_cert_chain(config.cert_file, config.key_file)
    return context
