"""The committed prices as a read-only OpenADR 3.1 server: one program, and one event for each interval.

Events are listed newest first, so the first page holds the price in force. OpenADR prices are per kWh. A
stale interval's event repeats the held price, if there is one, and gives the reason in a payload of our own.
"""

import base64
import re
import time
from datetime import UTC, datetime
from typing import Annotated, Any
from urllib.parse import parse_qsl

from fastapi import APIRouter, HTTPException, Query, Request
from fastapi.responses import JSONResponse

from hushgrid.console.access import GRANT_S, Keyring
from hushgrid.console.api import Archive
from hushgrid.console.replies import refusals
from hushgrid.market.timetable import Timetable
from hushgrid.protocol.record import Record

PROGRAM_ID = "clearing-price"
STALE_PAYLOAD = "HUSHGRID_STALE"
_EVENT_ID = re.compile(r"interval-(0|[1-9][0-9]{0,11})")
_NOMINAL_PERIOD_S = 300.0
_KWH_PER_MWH = 1000

Json = dict[str, Any]
Skip = Annotated[int, Query(ge=0)]
Limit = Annotated[int, Query(ge=0, le=50)]
Targets = Annotated[tuple[str, ...], Query(description="Nothing here is targeted, so any filter finds none.")]

_CREDENTIALS_FORM = {
    "type": "object",
    "required": ["grant_type"],
    "properties": {
        "grant_type": {"type": "string", "enum": ["client_credentials"]},
        "client_id": {"type": "string"},
        "client_secret": {"type": "string"},
    },
}


class Feed:
    """Records as OpenADR objects."""

    def __init__(self, timetable: Timetable, currency: str | None) -> None:
        self._timetable = timetable
        self._period_s = timetable.period_s or _NOMINAL_PERIOD_S
        price = {"objectType": "EVENT_PAYLOAD_DESCRIPTOR", "payloadType": "PRICE", "units": "KWH"}
        self._descriptors = [price | {"currency": currency}]

    def program(self) -> Json:
        return _metadata(PROGRAM_ID, "PROGRAM", self._timetable.first_gate_at) | {
            "programName": "hushgrid clearing price",
            "payloadDescriptors": self._descriptors,
        }

    def event(self, record: Record) -> Json:
        payloads: list[Json] = []
        if record.price is not None:
            payloads.append({"type": "PRICE", "values": [record.price / _KWH_PER_MWH]})
        if record.status == "stale":
            payloads.append({"type": STALE_PAYLOAD, "values": [record.reason]})
        period = {"start": _date_time(self._start(record)), "duration": f"PT{self._period_s:g}S"}
        return _metadata(f"interval-{record.interval}", "EVENT", record.committed_at) | {
            "programID": PROGRAM_ID,
            "eventName": f"interval {record.interval}, {record.status}",
            "payloadDescriptors": self._descriptors,
            "intervalPeriod": period,
            "intervals": [{"id": record.interval, "intervalPeriod": period, "payloads": payloads}],
        }

    def has_ended(self, record: Record) -> bool:
        return time.time() >= self._start(record) + self._period_s

    def _start(self, record: Record) -> float:
        gate_at = self._timetable.gate_at(record.interval)
        return record.gate_closed_at if gate_at is None else gate_at


def feed_routes(feed: Feed, archive: Archive) -> APIRouter:
    router = APIRouter(prefix="/openadr3", tags=["OpenADR 3"])

    @router.get("/programs")
    async def programs(targets: Targets = (), skip: Skip = 0, limit: Limit = 50) -> list[Json]:
        return [] if targets else [feed.program()][skip : skip + limit]

    @router.get("/programs/{program_id}", responses=refusals(404))
    async def program(program_id: str) -> Json:
        if program_id != PROGRAM_ID:
            raise HTTPException(404, f"The only program is {PROGRAM_ID}.")
        return feed.program()

    @router.get("/events", responses=refusals(424, 429))
    async def events(
        program_id: Annotated[str, Query(alias="programID")] = PROGRAM_ID,
        targets: Targets = (),
        skip: Skip = 0,
        limit: Limit = 50,
        active: bool = False,
    ) -> list[Json]:
        """Newest first."""
        recent = archive.recent()
        if program_id != PROGRAM_ID or targets or skip >= recent.end:
            return []
        if active:
            in_force = [record for record in recent.records[-1:] if not feed.has_ended(record)]
            return [feed.event(record) for record in in_force[skip : skip + limit]]
        records = await archive.span(recent, max(0, recent.end - skip - limit), recent.end - skip)
        return [feed.event(record) for record in reversed(records)]

    @router.get("/events/{event_id}", responses=refusals(404, 424, 429))
    async def event(event_id: str) -> Json:
        if not (named := _EVENT_ID.fullmatch(event_id)):
            raise HTTPException(404, "Events are named interval-0, interval-1 and so on.")
        return feed.event(await archive.one(int(named[1])))

    return router


def auth_routes(keyring: Keyring) -> APIRouter:
    router = APIRouter(prefix="/openadr3/auth", tags=["OpenADR 3"])
    form = {"required": True, "content": {"application/x-www-form-urlencoded": {"schema": _CREDENTIALS_FORM}}}
    errors: dict[int | str, Json] = {status: {"model": dict[str, str]} for status in (400, 401)}

    @router.get("/server")
    async def auth_server(request: Request) -> dict[str, str]:
        return {"tokenURL": str(request.url_for("access_token"))}

    @router.post("/token", response_model=Json, responses=errors, openapi_extra={"requestBody": form})
    async def access_token(request: Request) -> JSONResponse:
        """OAuth 2 client credentials, in the form or by HTTP Basic: an `openadr` token's name and secret."""
        fields = dict(parse_qsl((await request.body()).decode(errors="replace"))) | _basic_fields(request)
        client = keyring.client(fields.get("client_id", ""), fields.get("client_secret", ""))
        if client is None:
            return JSONResponse(
                {"error": "invalid_client"}, 401, {"WWW-Authenticate": 'Basic realm="openadr"'}
            )
        if fields.get("grant_type") != "client_credentials":
            return JSONResponse({"error": "unsupported_grant_type"}, 400)
        return JSONResponse(
            {"access_token": keyring.grant(client), "token_type": "Bearer", "expires_in": GRANT_S}
        )

    return router


def _basic_fields(request: Request) -> dict[str, str]:
    scheme, _, encoded = request.headers.get("authorization", "").partition(" ")
    try:
        client_id, client_secret = base64.b64decode(encoded).decode().split(":")
    except ValueError:
        return {}
    return {"client_id": client_id, "client_secret": client_secret} if scheme.lower() == "basic" else {}


def _metadata(object_id: str, kind: str, at: float) -> Json:
    made = _date_time(at)
    return {"id": object_id, "objectType": kind, "createdDateTime": made, "modificationDateTime": made}


def _date_time(at: float) -> str:
    return datetime.fromtimestamp(at, UTC).isoformat(timespec="milliseconds").replace("+00:00", "Z")
