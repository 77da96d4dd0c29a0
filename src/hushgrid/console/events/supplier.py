"""A supplier's OpenADR 3 server, the VTN: fetching its events, and reading them as caps on import.

`IMPORT_CAPACITY_LIMIT` gives the cap in kW. `SIMPLE` above 0 asks for the cap in the config. Stretches
that touch become one, with the lowest of their caps.
"""

import math
import ssl
from collections.abc import Iterable, Iterator
from datetime import timedelta
from pathlib import Path
from typing import Any, NamedTuple

import httpx
from pydantic import AwareDatetime, BaseModel, ConfigDict, FiniteFloat, TypeAdapter
from pydantic.alias_generators import to_camel

from hushgrid.console.settings import VenConfig

_PAGE = 50
_MOST_PAGES = 100
_MOST_REPEATS = 1000
_PATIENCE_S = 20.0
_LIMIT, _LEVEL = "IMPORT_CAPACITY_LIMIT", "SIMPLE"
_ONLY_INFORMING = {"PRICE", "EXPORT_PRICE", "GHG"}
_OBJECTS = TypeAdapter(list[dict[str, Any]])
_NUMBERS = TypeAdapter(list[FiniteFloat])
_TIME = TypeAdapter(AwareDatetime)


class Request(NamedTuple):
    """The supplier asks for a cap from one Unix time to another."""

    starts_at: float
    ends_at: float
    cap_kw: float


class Supplier:
    def __init__(self, config: VenConfig, folder: Path) -> None:
        """Raises `OSError` if `ca_file`, which is relative to that folder, can't be used."""
        self._config = config
        trusted = ssl.create_default_context(cafile=folder / config.ca_file if config.ca_file else None)
        self._client = httpx.Client(base_url=config.url, verify=trusted, timeout=_PATIENCE_S)
        self._token: str | None = None

    def events(self) -> list[dict[str, Any]]:
        """Returns all of the program's, or raises `httpx.HTTPError` or `ValueError`."""
        events: list[dict[str, Any]] = []
        for _ in range(_MOST_PAGES):
            events += (page := self._page(len(events)))
            if len(page) < _PAGE:
                return events
        raise ValueError(f"it lists over {_PAGE * _MOST_PAGES} events")

    def _page(self, skip: int) -> list[dict[str, Any]]:
        """An access token is used until it is refused."""
        is_new = self._token is None
        self._token = self._token or self._sign_in()
        query: dict[str, str | int] = {"programID": self._config.program_id, "skip": skip, "limit": _PAGE}
        reply = self._client.get("events", params=query, headers={"Authorization": f"Bearer {self._token}"})
        if reply.status_code in (401, 403):
            self._token = None
            if not is_new:
                return self._page(skip)
        return _OBJECTS.validate_json(reply.raise_for_status().content)

    def _sign_in(self) -> str:
        config = self._config
        form = {
            "grant_type": "client_credentials",
            "client_id": config.client_id,
            "client_secret": config.client_secret,
        }
        form |= {"scope": config.scope} if config.scope else {}
        reply = self._client.post(config.token_url or "auth/token", data=form)
        return _Grant.model_validate_json(reply.raise_for_status().content).access_token


class _Grant(BaseModel):
    access_token: str


class _Object(BaseModel):
    model_config = ConfigDict(alias_generator=to_camel)


class _Period(_Object):
    start: str | None = None
    """It is parsed only if the duration is not zero: a cancelled event may start in the year 1."""
    duration: timedelta | None = None


class _Payload(_Object):
    type: str
    values: list[Any]


class _Interval(_Object):
    interval_period: _Period | None = None
    payloads: list[_Payload]


class _Descriptor(_Object):
    payload_type: str
    units: str | None = None


class _Event(_Object):
    duration: timedelta | None = None
    interval_period: _Period | None = None
    payload_descriptors: list[_Descriptor] | None = None
    intervals: list[_Interval] | None = None


def requests_in(listed: dict[str, Any], usual_cap_kw: float | None, now: float) -> list[Request]:
    """Returns none for an event that is over. Raises `ValueError` if it can't be understood."""
    event = _Event.model_validate(listed)
    intervals = event.intervals or []
    if all(payload.type in _ONLY_INFORMING for interval in intervals for payload in interval.payloads):
        return []
    timed = _lasting(list(_timed(event)), event.duration)
    if all(ends_at <= now for _, ends_at, _ in timed):
        return []
    for each in event.payload_descriptors or []:
        if each.payload_type == _LIMIT and (each.units or "KW").upper() != "KW":
            raise ValueError(f"its limit is in {each.units}, and not in KW")
    return [
        Request(starts_at, ends_at, cap_kw)
        for starts_at, ends_at, interval in timed
        for payload in interval.payloads
        if (cap_kw := _cap_kw(payload, usual_cap_kw)) is not None
    ]


def joined(requests: Iterable[Request]) -> list[Request]:
    whole: list[Request] = []
    for each in sorted(requests):
        if whole and each.starts_at <= (last := whole[-1]).ends_at:
            whole[-1] = Request(
                last.starts_at, max(last.ends_at, each.ends_at), min(last.cap_kw, each.cap_kw)
            )
        else:
            whole.append(each)
    return whole


_Timed = tuple[float, float, _Interval]


def _timed(event: _Event) -> Iterator[_Timed]:
    """An interval with no period of its own has the event's duration, and follows the one before."""
    usual, ends_at = event.interval_period or _Period(), None
    for interval in event.intervals or []:
        own = interval.interval_period or _Period()
        if (duration := usual.duration if own.duration is None else own.duration) is None:
            raise ValueError("an interval has no duration")
        if duration > timedelta(0):
            if own.start or ends_at is None:
                ends_at = _TIME.validate_python(own.start or usual.start).timestamp()
            starts_at, ends_at = ends_at, ends_at + duration.total_seconds()
            yield starts_at, ends_at, interval


def _lasting(timed: list[_Timed], duration: timedelta | None) -> list[_Timed]:
    """An event's own duration cuts its intervals short, or repeats them."""
    if duration is None or not timed:
        return timed
    begins_at = min(starts_at for starts_at, _, _ in timed)
    round_s, over_at = (
        max(ends_at for _, ends_at, _ in timed) - begins_at,
        begins_at + duration.total_seconds(),
    )
    rounds = math.ceil(duration.total_seconds() / round_s)
    if rounds * len(timed) > _MOST_REPEATS:
        raise ValueError(f"it repeats to over {_MOST_REPEATS} intervals")
    shifted = (
        (start + turn * round_s, end + turn * round_s, each)
        for turn in range(rounds)
        for start, end, each in timed
    )
    return [(start, min(end, over_at), each) for start, end, each in shifted if start < over_at]


def _cap_kw(payload: _Payload, usual_cap_kw: float | None) -> float | None:
    if payload.type in _ONLY_INFORMING:
        return None
    if payload.type == _LIMIT:
        return min(_NUMBERS.validate_python(payload.values), default=None)
    if payload.type != _LEVEL:
        raise ValueError(f"it asks for {payload.type}, and only {_LIMIT} and {_LEVEL} are understood")
    if not any(_NUMBERS.validate_python(payload.values)):
        return None
    if usual_cap_kw is None:
        raise ValueError(f"a {_LEVEL} event needs `cap_kw` under [http.ven]")
    return usual_cap_kw
