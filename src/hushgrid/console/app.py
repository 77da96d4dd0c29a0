"""Puts the routes together behind the gate, and describes them in OpenAPI.

A ledger that can't be read is a 424: this server is well, and the same request may work on another.
"""

from functools import cache, partial
from importlib.metadata import version
from typing import Any

from fastapi import FastAPI, Request, Response
from fastapi.exceptions import RequestValidationError
from prometheus_client import CONTENT_TYPE_PLAIN_0_0_4, generate_latest
from starlette.datastructures import MutableHeaders
from starlette.exceptions import HTTPException
from starlette.requests import ClientDisconnect
from starlette.types import ASGIApp, Message, Receive, Scope, Send

from hushgrid.console import (
    alarm_routes,
    api,
    audit,
    controls,
    days,
    generators,
    openadr,
    page,
    reliefs,
    stream,
)
from hushgrid.console.access import OPEN_PATHS, Gate, Keyring, roles_for
from hushgrid.console.board import Board
from hushgrid.console.events.routes import routes as event_routes
from hushgrid.console.metrics import ClusterMetrics
from hushgrid.console.nominations.routes import routes as nomination_routes
from hushgrid.console.plan.routes import routes as plan_routes
from hushgrid.console.replies import bodies, faults_by_field, refusal
from hushgrid.console.settings import HttpConfig
from hushgrid.protocol.ledger import Unavailable

_MAX_BODY_BYTES = 16_384
_HEADERS = {
    # Plotly styles its charts inline. Scripts, and everything else, come from this server or nowhere.
    "Content-Security-Policy": "default-src 'self'; style-src 'self' 'unsafe-inline'; img-src 'self' data:; "
    "base-uri 'none'; form-action 'self'; frame-ancestors 'none'",
    "Cache-Control": "no-store",
    "Referrer-Policy": "no-referrer",
    "X-Content-Type-Options": "nosniff",
}


def build_app(board: Board, keyring: Keyring, http: HttpConfig) -> ASGIApp:
    app = bare_app(
        "The ledger",
        "Committed records, cluster health and the operator's controls. Power is in kW with consumption "
        "positive, prices are per MWh, and times are Unix seconds.",
    )
    archive, metrics = api.Archive(board), ClusterMetrics(board, keyring)
    app.include_router(api.routes(board, archive))
    app.include_router(controls.routes(board))
    app.include_router(nomination_routes(board))
    app.include_router(plan_routes(board, archive))
    app.include_router(days.routes(board, archive))
    app.include_router(generators.routes(board))
    app.include_router(alarm_routes.routes(board))
    app.include_router(event_routes(board, archive))
    app.include_router(reliefs.routes(board))
    app.include_router(stream.routes(board, keyring))
    app.include_router(audit.routes(board, keyring))
    feed = openadr.Feed(board.timetable, http.currency, board.records.clock.now)
    app.include_router(openadr.feed_routes(feed, archive))
    app.include_router(openadr.auth_routes(keyring))
    app.include_router(page.routes())

    @app.get("/metrics", response_class=Response, responses=bodies("text/plain"))
    async def prometheus_metrics() -> Response:
        return Response(generate_latest(metrics), media_type=CONTENT_TYPE_PLAIN_0_0_4)

    # Describing the routes takes longer than all the rest, so it waits until somebody asks.
    app.openapi = cache(lambda: _with_access(FastAPI.openapi(app)))  # type: ignore[method-assign]
    return behind_the_gate(app, keyring, http)


def bare_app(store: str, description: str) -> FastAPI:
    """`store` names what is `Unavailable`, if anything is."""
    app = FastAPI(
        title="hushgrid",
        version=version("hushgrid"),
        description=description,
        docs_url=None,  # these two pages load their scripts from the internet
        redoc_url=None,
        max_body_size=_MAX_BODY_BYTES,
        generate_unique_id_function=lambda route: route.name,
    )

    @app.get("/healthz")
    async def healthz() -> dict[str, bool]:
        """The console answers. It says nothing about the cluster, because it needs no token."""
        return {"alive": True}

    for kind in (HTTPException, RequestValidationError, ClientDisconnect, Unavailable):
        app.add_exception_handler(kind, partial(_refuse, store))
    return app


def behind_the_gate(
    app: FastAPI, keyring: Keyring, http: HttpConfig, also_open: tuple[str, ...] = ()
) -> ASGIApp:
    # Browsers share cookies between ports, and several coordinators may share a machine.
    return _with_headers(Gate(app, keyring, http, also_open))


async def _refuse(store: str, request: Request, error: Exception) -> Response:
    if isinstance(error, HTTPException):
        return refusal(error.status_code, error.detail, error.headers)
    if isinstance(error, RequestValidationError):
        return refusal(400, faults_by_field(error.errors()))
    if isinstance(error, ClientDisconnect):  # nobody reads this, but a traceback for each could fill the log
        return refusal(400, "The request was cut short.")
    return refusal(424, f"{store} can't be read: {error}")


def _with_access(description: dict[str, Any]) -> dict[str, Any]:
    """FastAPI can't see the gate, so this adds what it does. Bad parameters are a 400, as OpenADR has it."""
    description["components"]["securitySchemes"] = {"token": {"type": "http", "scheme": "bearer"}}
    for unused in ("HTTPValidationError", "ValidationError"):
        description["components"]["schemas"].pop(unused, None)
    content = {"application/json": {"schema": {"$ref": "#/components/schemas/Refusal"}}}
    for path, operations in description["paths"].items():
        for method, operation in operations.items():
            reasons = {"400": "A parameter is wrong"} if operation["responses"].pop("422", None) else {}
            if path not in OPEN_PATHS:
                operation["security"] = [{"token": []}]
                roles = " or ".join(roles_for(path, method))
                reasons |= {"401": "No valid token", "403": f"Needs the role {roles}"}
            for status, reason in reasons.items():
                operation["responses"][status] = {"description": reason, "content": content}
    return description


def _with_headers(app: ASGIApp) -> ASGIApp:
    async def wrapped(scope: Scope, receive: Receive, send: Send) -> None:
        async def add_headers(message: Message) -> None:
            if message["type"] == "http.response.start":
                headers = MutableHeaders(scope=message)
                for name, value in _HEADERS.items():
                    headers.setdefault(name, value)
                if "token" not in scope.get("state", {}):  # or it could queue requests, and read no answer
                    headers["Connection"] = "close"
            await send(message)

        await app(scope, receive, add_headers)

    return wrapped
