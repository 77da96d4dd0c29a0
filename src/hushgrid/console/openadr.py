"""The committed prices as a read-only OpenADR 3.1 server: a program with one event for each interval.
While there is a forecast, a second program has it as one event.

Events are listed newest first, so the first is the price in force. OpenADR prices are per kWh. A
stale interval's event repeats the held price, if there is one, and gives the reason in a payload of our own.
So does that of an interval that has no record at its deadline, until the record comes.
"""

import base64
import re
from collections.abc import Callable, Sequence
from datetime import UTC, datetime
from typing import Annotated, Any
from urllib.parse import parse_qsl

from fastapi import APIRouter, HTTPException, Query, Request
from fastapi.responses import JSONResponse

from hushgrid.console.access import GRANT_S, Keyring
from hushgrid.console.api import Archive
from hushgrid.console.reissue import Reissue, record_of
from hushgrid.console.replies import refusals
from hushgrid.console.views import forecast_of
from hushgrid.market.timetable import NOMINAL_PERIOD_S, Timetable
from hushgrid.protocol.record import Record

PROGRAM_ID = "clearing-price"
FORECAST_PROGRAM_ID = "price-forecast"
_FORECAST_EVENT_ID = "forecast"
STALE_PAYLOAD = "HUSHGRID_STALE"
WARNING_PAYLOAD = "HUSHGRID_WARNING"
_EVENT_ID = re.compile(r"interval-(0|[1-9][0-9]{0,11})")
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

    def __init__(self, timetable: Timetable, currency: str | None, now: Callable[[], float]) -> None:
        self._now = now
        self._timetable = timetable
        self._period_s = timetable.period_s or NOMINAL_PERIOD_S
        price = {"objectType": "EVENT_PAYLOAD_DESCRIPTOR", "payloadType": "PRICE", "units": "KWH"}
        self._descriptors = [price | {"currency": currency}]

    def programs(self, head: Record | None) -> list[Json]:
        ids = [PROGRAM_ID, FORECAST_PROGRAM_ID] if self.forecast(head) else [PROGRAM_ID]
        return [
            _metadata(each, "PROGRAM", self._timetable.first_gate_at)
            | {"programName": f"hushgrid {each.replace('-', ' ')}", "payloadDescriptors": self._descriptors}
            for each in ids
        ]

    def forecast(self, head: Record | None) -> list[Json]:
        """One event, with an interval for each hour. Or none."""
        hours = forecast_of(head, self._timetable) if head else []
        if head is None or not hours or hours[-1].ends_at <= self._now():
            return []
        intervals = [
            {
                "id": hour.first_interval,
                "intervalPeriod": _period(hour.starts_at, hour.ends_at - hour.starts_at),
                "payloads": [{"type": "PRICE", "values": [hour.price / _KWH_PER_MWH]}],
            }
            for hour in hours
        ]
        event = _metadata(_FORECAST_EVENT_ID, "EVENT", head.committed_at) | {
            "programID": FORECAST_PROGRAM_ID,
            "eventName": "forecast, not a committed price",
            "payloadDescriptors": self._descriptors,
            "intervalPeriod": intervals[0]["intervalPeriod"],
            "intervals": intervals,
        }
        return [event]

    def event(self, shown: Record | Reissue, doubts: Sequence[str]) -> Json:
        record = record_of(shown)
        payloads: list[Json] = []
        if record.price is not None:
            payloads.append({"type": "PRICE", "values": [record.price / _KWH_PER_MWH]})
        if record.status == "stale":
            payloads.append({"type": STALE_PAYLOAD, "values": [record.reason]})
        if "record_refused" in doubts:
            payloads.append({"type": WARNING_PAYLOAD, "values": ["record_refused"]})
        period = _period(self._start(record), self._period_s)
        return _metadata(f"interval-{record.interval}", "EVENT", record.committed_at) | {
            "programID": PROGRAM_ID,
            "eventName": f"interval {record.interval}, {record.status if shown is record else 'reissued'}",
            "payloadDescriptors": self._descriptors,
            "intervalPeriod": period,
            "intervals": [{"id": record.interval, "intervalPeriod": period, "payloads": payloads}],
        }

    def has_ended(self, shown: Record | Reissue) -> bool:
        return self._now() >= self._start(shown) + self._period_s

    def _start(self, record: Record | Reissue) -> float:
        gate_at = self._timetable.gate_at(record.interval)
        return record.gate_closed_at if gate_at is None else gate_at


def feed_routes(feed: Feed, archive: Archive) -> APIRouter:
    router = APIRouter(prefix="/openadr3", tags=["OpenADR 3"])

    def event_of(shown: Record | Reissue) -> Json:
        return feed.event(shown, archive.doubts(shown))

    @router.get("/programs")
    async def programs(targets: Targets = (), skip: Skip = 0, limit: Limit = 50) -> list[Json]:
        return [] if targets else feed.programs(archive.head)[skip : skip + limit]

    @router.get("/programs/{program_id}", responses=refusals(404))
    async def program(program_id: str) -> Json:
        programs = {each["id"]: each for each in feed.programs(archive.head)}
        if program_id not in programs:
            raise HTTPException(404, f"The programs are: {', '.join(programs)}.")
        return programs[program_id]

    @router.get("/events", responses=refusals(424))
    async def events(
        program_id: Annotated[str | None, Query(alias="programID")] = None,
        targets: Targets = (),
        skip: Skip = 0,
        limit: Limit = 50,
        active: bool = False,
    ) -> list[Json]:
        """The newest 288, newest first. The forecast comes second. An older one can be had by its id."""
        recent = archive.recent()
        if program_id not in (None, PROGRAM_ID, FORECAST_PROGRAM_ID) or targets:
            return []
        forecast = [] if program_id == PROGRAM_ID else feed.forecast(recent.head)
        if program_id == FORECAST_PROGRAM_ID:
            return forecast[skip : skip + limit]
        shown: list[Record | Reissue] = [*filter(None, [archive.reissue(recent)]), *reversed(recent.records)]
        if active:
            shown = [each for each in shown[:1] if not feed.has_ended(each)]
        listed: list[Record | Reissue | Json] = [*shown[:1], *forecast, *shown[1:]]
        return [each if isinstance(each, dict) else event_of(each) for each in listed[skip : skip + limit]]

    @router.get("/events/{event_id}", responses=refusals(404, 424, 429))
    async def event(event_id: str) -> Json:
        if event_id == _FORECAST_EVENT_ID and (forecast := feed.forecast(archive.head)):
            return forecast[0]
        if not (named := _EVENT_ID.fullmatch(event_id)):
            raise HTTPException(404, "Events are named interval-0, interval-1 and so on.")
        due = archive.reissue(archive.recent())
        return event_of(due if due and due.interval == int(named[1]) else await archive.one(int(named[1])))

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


def _period(starts_at: float, seconds: float) -> Json:
    return {"start": _date_time(starts_at), "duration": f"PT{round(seconds, 3):.12g}S"}


def _date_time(at: float) -> str:
    return datetime.fromtimestamp(at, UTC).isoformat(timespec="milliseconds").replace("+00:00", "Z")
