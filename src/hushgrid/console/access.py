"""Who may see what. One gate stands before every route, so a new route is closed until it is opened here.

- Only /healthz, OpenADR's discovery and any members' page need nothing. OpenADR's token endpoint checks
  client credentials itself.
- A token comes as `Authorization: Bearer`, or in the cookie that `/?token=...` sets. Another site's page
  can make a browser send that cookie, but no header of its choice. So a change by cookie needs `PAGE_HEADER`.
- Access tokens issued to OpenADR clients live in memory, expire, and die with the secret that bought them.
"""

import hmac
import secrets
import time
from collections import Counter
from functools import partial

from starlette.exceptions import HTTPException
from starlette.requests import Request
from starlette.responses import HTMLResponse, RedirectResponse, Response
from starlette.types import ASGIApp, Message, Receive, Scope, Send

from hushgrid.console.connections import identify
from hushgrid.console.replies import refusal
from hushgrid.console.settings import HttpConfig, Role, Token, find_token, split_listen
from hushgrid.console.sign_in import sign_in_page

OPEN_PATHS = ("/healthz", "/openadr3/auth/server", "/openadr3/auth/token")
PAGE_HEADER = "X-Hushgrid-Page"
GRANT_S = 3600
_COOKIE_S = 30 * 86400
_PEOPLE: tuple[Role, ...] = ("operator", "viewer")
_ANYONE_READS = "/api/events", "/api/nominations", "/api/plan", "/api/reliefs"
_ROLES_BY_PREFIX: dict[str, tuple[Role, ...]] = {
    "/api/schedule": _PEOPLE,
    "/api/history": _PEOPLE,
    "/api/times/": _PEOPLE,
    "/api/stream": _PEOPLE,
    "/api/health": _PEOPLE,
    "/api/forecast": _PEOPLE,
    "/api/generators": _PEOPLE,
    "/api/names": _PEOPLE,
    "/api/controls/": ("operator",),
    "/api/controls": _PEOPLE,
    "/api/alarms/": ("operator",),
    "/api/alarms": _PEOPLE,
    "/api/days/": _PEOPLE,
    "/api/metered": _PEOPLE,
    "/api/meter": ("operator", "meter"),
    "/api/prices": ("operator", "meter"),
    "/api/log": _PEOPLE,
    "/assets/": _PEOPLE,
    "/openapi.json": _PEOPLE,
    "/metrics": ("operator", "metrics"),
    "/openadr3/": ("operator", "openadr"),
}


class Keyring:
    def __init__(self, tokens: tuple[Token, ...]) -> None:
        self.tokens = tokens
        """Replaced whole when the config changes."""
        self.refused: Counter[int] = Counter()
        """Requests, by HTTP status."""
        self._key, self._started_at = secrets.token_bytes(32), time.monotonic()

    def holder(self, secret: str) -> Token | None:
        return find_token(self.tokens, secret) or self._granted(secret)

    def client(self, client_id: str, client_secret: str) -> Token | None:
        """The OpenADR client with these credentials."""
        client = find_token(self.tokens, client_secret)
        if client is None or client.name != client_id or client.role != "openadr":
            self.refused[401] += 1
            return None
        return client

    def grant(self, client: Token) -> str:
        """Returns a new access token. It proves its own client and expiry, so none is stored."""
        expiry = int(time.monotonic() - self._started_at) + GRANT_S
        return self._access_token(client, f"{expiry}-{secrets.token_hex(4)}")

    def _access_token(self, client: Token, claim: str) -> str:
        proof = hmac.digest(self._key, f"{client.sha256} {claim}".encode(errors="replace"), "sha256")
        return f"{claim}.{proof.hex()}"

    def _granted(self, secret: str) -> Token | None:
        """Returns the client of an access token that is still good."""
        claim, given = secret.partition(".")[0], secret.encode(errors="replace")
        for client in (token for token in self.tokens if token.role == "openadr"):
            if hmac.compare_digest(self._access_token(client, claim).encode(errors="replace"), given):
                return client if time.monotonic() - self._started_at < int(claim.partition("-")[0]) else None
        return None


def roles_for(path: str, method: str) -> tuple[Role, ...]:
    if path == "/" or (path.startswith(_ANYONE_READS) and method.upper() == "GET"):
        return _PEOPLE
    return next((roles for start, roles in _ROLES_BY_PREFIX.items() if path.startswith(start)), ("operator",))


class Gate:
    """ASGI middleware. It leaves the caller's token in `request.state`, with a way to check it again."""

    def __init__(
        self, app: ASGIApp, keyring: Keyring, http: HttpConfig, also_open: tuple[str, ...] = ()
    ) -> None:
        self._open_paths = OPEN_PATHS + also_open
        self._app = app
        self._keyring = keyring
        self._cookie = f"hushgrid_{split_listen(http.listen)[1]}"
        self._is_reached_by_tls = http.is_reached_by_tls

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        if scope["path"] in self._open_paths:
            return await self._app(scope, receive, send)
        request = Request(scope)

        async def receive_while_allowed() -> Message:
            """A client can hold back its body, or only its end, until long after its token is revoked."""
            message = await receive()
            if message["type"] == "http.request" and not self._is_allowed(request):
                self._keyring.refused[401] += 1
                raise HTTPException(401, "This token is no longer valid.", {"WWW-Authenticate": "Bearer"})
            return message

        await (self._intercept(request) or self._app)(scope, receive_while_allowed, send)

    def _intercept(self, request: Request) -> Response | None:
        path = request.scope["path"]
        if path == "/sign-out" and request.method == "POST" and PAGE_HEADER in request.headers:
            return self._sign_out()
        linked = request.query_params.get("token") if path == "/" else None
        token = self._keyring.holder(self._presented(request) if linked is None else linked.strip())
        if token is None:
            return self._refuse(request, 401, "Send a valid token as `Authorization: Bearer TOKEN`.")
        if token.role not in (roles := roles_for(path, request.method)):
            return self._refuse(request, 403, f"This needs a token with the role {' or '.join(roles)}.")
        if linked is not None:
            return self._sign_in(request, linked.strip())
        request.state.token = token
        request.state.is_allowed = partial(self._is_allowed, request)
        identify(request.scope, token.name)
        return None

    def _is_allowed(self, request: Request) -> bool:
        return self._keyring.holder(self._presented(request)) is not None

    def _presented(self, request: Request) -> str:
        scheme, _, secret = request.headers.get("authorization", "").partition(" ")
        if scheme.lower() == "bearer":
            return secret.strip()
        is_own = request.method in ("GET", "HEAD") or PAGE_HEADER in request.headers
        return request.cookies.get(self._cookie, "") if is_own else ""

    def _sign_in(self, request: Request, secret: str) -> Response:
        """The redirect takes the token out of the address bar."""
        response = RedirectResponse("/", 303)
        secure = self._is_reached_by_tls or request.scope["scheme"] == "https"
        response.set_cookie(self._cookie, secret, _COOKIE_S, secure=secure, httponly=True, samesite="lax")
        return response

    def _sign_out(self) -> Response:
        response = Response(status_code=204)
        response.delete_cookie(self._cookie, httponly=True)
        return response

    def _refuse(self, request: Request, status: int, detail: str) -> Response:
        self._keyring.refused[status] += 1
        headers = {"WWW-Authenticate": "Bearer"} if status == 401 else {}
        if request.scope["path"] == "/":
            was_shown = "token" in request.query_params or self._presented(request)
            return HTMLResponse(sign_in_page(status if was_shown else None), status, headers)
        return refusal(status, detail, headers)
