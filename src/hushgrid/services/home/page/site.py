"""Answers the page's requests. Each must pass these, in order:

1. It comes from a private address, so a port that the router forwards by mistake shows nothing.
2. It uses one of the home's own names, so a web site can't reach the page by pointing its name here.
3. A form comes from this very page. The cookie alone won't do: browsers share it with a host's other ports.
4. It has a session, which only the password opens.
"""

import logging
import socket
import time
from collections.abc import Callable, Mapping
from http import HTTPStatus
from urllib.parse import parse_qsl

import msgspec

from hushgrid.devices.adapters.port import Port
from hushgrid.devices.choices import Choices
from hushgrid.services.home.config import PageConfig
from hushgrid.services.home.events import HomeEvents
from hushgrid.services.home.page import views
from hushgrid.services.home.page.access import SESSION_S, Sessions, is_at_home, is_own_name
from hushgrid.services.home.page.events import OPT_OUT, TAKE_PART
from hushgrid.services.home.page.forms import meant
from hushgrid.services.home.page.server import Request, Response, Server
from hushgrid.services.home.status import HomeStatus
from hushgrid.services.web.document import ASSETS, asset
from hushgrid.system import tcp
from hushgrid.system.addresses import parse_address
from hushgrid.system.errors import BadInput

_COOKIE = "hushgrid_home"
_SIGN_IN_FIRST = "Sign in first. Nothing was changed."
_NOT_SAVED_PATH = "/not-saved"
"""The page's script goes here when a choice is refused for want of a session."""
_HEADERS = {
    "Content-Security-Policy": (
        "default-src 'self'; img-src data:; form-action 'self'; frame-ancestors 'none'; base-uri 'none'"
    ),
    "X-Content-Type-Options": "nosniff",
    "Referrer-Policy": "same-origin",
    "Cache-Control": "no-store",
}

log = logging.getLogger(__name__)


class Site:
    def __init__(
        self,
        config: PageConfig,
        choices: Choices,
        ports: Mapping[str, Port],
        status: Callable[[], HomeStatus],
        events: HomeEvents | None = None,
    ) -> None:
        self._events = events
        self._config = config
        self._choices = choices
        self._ports = ports
        self._status = status
        self._sessions = Sessions(config.password)
        self._scheme = "https" if config.certificate_file else "http"
        tls = tcp.server_tls(config.certificate_file, "page.certificate_file")
        self._server = Server(_listen(config), tls, self.answer)

    @property
    def url(self) -> str:
        host, port = parse_address(self._config.listen)
        everywhere = f"{socket.gethostname().partition('.')[0]}.local:{port}"
        return f"{self._scheme}://{everywhere if host in ('0.0.0.0', '::') else self._config.listen}/"

    def start(self) -> None:
        self._server.start()

    def answer(self, request: Request) -> Response:
        host = request.headers.get("host", "")
        if not is_at_home(request.client):
            return _refusal("This page is only for the home network.")
        if not is_own_name(host, self._config.names):
            return _refusal("Open this page by its IP address, or add this name to `names` under [page].")
        if request.method in ("GET", "HEAD"):
            return self._get(request)
        if request.method != "POST" or request.headers.get("origin") != f"{self._scheme}://{host}":
            return _refusal("That did not come from this page, so nothing was changed.")
        return self._post(request, dict(parse_qsl(request.body.decode("latin-1"), keep_blank_values=True)))

    def _get(self, request: Request) -> Response:
        if kind := ASSETS.get(name := request.path.removeprefix("/")):
            return Response(HTTPStatus.OK, asset(name), _HEADERS | {"Content-Type": kind})
        is_signed_in = self._sessions.is_open(_token(request))
        if request.path == _NOT_SAVED_PATH and not is_signed_in:
            return _html(HTTPStatus.OK, views.sign_in(_SIGN_IN_FIRST))
        if request.path != "/":
            return _to_the_page({})
        if not is_signed_in:
            return _html(HTTPStatus.OK, views.sign_in())
        return _html(HTTPStatus.OK, self._home())

    def _post(self, request: Request, form: dict[str, str]) -> Response:
        if request.path == "/sign-in":
            return self._sign_in(request.client, form.get("password", ""))
        if not self._sessions.is_open(token := _token(request)):
            return _html(HTTPStatus.FORBIDDEN, views.sign_in(_SIGN_IN_FIRST))
        if request.path == "/sign-out":
            self._sessions.close(token)
            return _to_the_page(self._cookie("", 0))
        try:
            if self._events and (starts_at := form.get(OPT_OUT) or form.get(TAKE_PART)):
                self._events.choose(starts_at, opts_out=OPT_OUT in form)
            else:
                self._choices.choose(meant(form, self._choices.values()))
        except BadInput as error:
            return _html(HTTPStatus.BAD_REQUEST, self._home(f"Nothing was changed: {error}."))
        return _to_the_page({})

    def _sign_in(self, client: str, password: str) -> Response:
        if wait_s := self._sessions.wait_s(client):
            page = views.sign_in(f"Too many wrong passwords. Try again in {wait_s} seconds.")
            return _html(HTTPStatus.TOO_MANY_REQUESTS, page)
        if token := self._sessions.open(client, password):
            return _to_the_page(self._cookie(token, SESSION_S))
        log.warning("a wrong password for the page came from %s", client)
        page = views.sign_in(
            "Wrong password. Whoever set up your home can find it in home.toml, under [page]."
        )
        return _html(HTTPStatus.FORBIDDEN, page)

    def _cookie(self, token: str, lasts_s: int) -> dict[str, str]:
        secure = "; Secure" if self._scheme == "https" else ""
        return {"Set-Cookie": f"{_COOKIE}={token}; Max-Age={lasts_s}; HttpOnly; SameSite=Strict{secure}"}

    def _home(self, error: str = "") -> str:
        events = self._events.to_come(time.time()) if self._events else []
        status = msgspec.structs.replace(self._status(), choices=self._choices.values(), events=events)
        return views.home(status, list(self._choices.controls.values()), self._ports, error)


def _token(request: Request) -> str:
    cookies = (cookie.strip().partition("=") for cookie in request.headers.get("cookie", "").split(";"))
    return next((value for name, _, value in cookies if name == _COOKIE), "")


def _html(status: HTTPStatus, page: str) -> Response:
    return Response(status, page.encode(), _HEADERS | {"Content-Type": "text/html; charset=utf-8"})


def _refusal(why: str) -> Response:
    return Response(HTTPStatus.FORBIDDEN, f"{why}\n".encode(), _HEADERS | {"Content-Type": "text/plain"})


def _to_the_page(headers: dict[str, str]) -> Response:
    return Response(HTTPStatus.SEE_OTHER, b"", _HEADERS | headers | {"Location": "/"})


def _listen(config: PageConfig) -> socket.socket:
    try:
        return tcp.listen(*parse_address(config.listen))
    except OSError as error:
        raise BadInput(f"[page]: can't listen on {config.listen}: {error.strerror}; set `listen`") from error
