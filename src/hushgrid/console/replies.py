"""How answers leave: encoded once for all who ask, in one shape for errors, and within limits when long."""

import asyncio
import re
import time
from collections.abc import AsyncIterator, Callable, Hashable, Iterator, Mapping, Sequence
from contextlib import ExitStack, contextmanager, suppress
from http import HTTPStatus
from typing import Any

from pydantic import BaseModel
from starlette.exceptions import HTTPException
from starlette.requests import Request
from starlette.responses import Response, StreamingResponse
from starlette.types import Message, Receive, Scope, Send

from hushgrid.console.connections import protected, waited_s
from hushgrid.console.views import Refusal
from hushgrid.protocol.timeouts import POST_STANDS_S

_ANSWERS_KEPT = 32
_LONGEST_S = 3600
_TOKEN_CHECK_S = 0.3
_PLACE_IN_SOURCE = re.compile(r"_ssl\.c:\d+: | \(_ssl\.c:\d+\)")


def refusal(status: int, detail: str, headers: Mapping[str, str] | None = None) -> Response:
    body = Refusal(title=HTTPStatus(status).phrase, status=status, detail=_PLACE_IN_SOURCE.sub("", detail))
    return Response(body.model_dump_json(), status, headers, "application/json")


def faults_by_field(errors: Sequence[Mapping[str, Any]]) -> str:
    """Words pydantic's errors, under the names that the client used. Bodies have no nested objects.

    A field that takes several forms fails once in each. Those of another type than was given are left out.
    """
    by_field: dict[object, list[Mapping[str, Any]]] = {}
    for error in errors:
        by_field.setdefault(error["loc"][:2][-1], []).append(error)
    sentences = []
    for field, failures in by_field.items():
        nearest = max(failures, key=lambda each: (_item_of(each) is not None, "_type" not in each["type"]))
        place = field if (item := _item_of(nearest)) is None else f"{field}[{item}]"
        words = (each["ctx"]["expected"] for each in failures if each["type"] == "literal_error")
        others = "".join(f". Or give {each}" for each in words if nearest["type"] != "literal_error")
        sentences.append(f"{place}: {nearest['msg']}{others}")
    return "; ".join(sentences)


def _item_of(error: Mapping[str, Any]) -> int | None:
    """Returns the place in a list at which the error is."""
    return next((part for part in error["loc"][2:] if isinstance(part, int)), None)


def refusals(*statuses: int) -> dict[int | str, dict[str, Any]]:
    """For a route's description."""
    return {status: {"model": Refusal} for status in statuses}


def bodies(*media_types: str) -> dict[int | str, dict[str, Any]]:
    """For the description of a route that does not answer in JSON."""
    return {200: {"content": {media_type: {} for media_type in media_types}}}


class Answers:
    """Encoded answers, kept until one of the objects that they were made from is replaced."""

    def __init__(self) -> None:
        self._sources: tuple[object, ...] = ()
        self._bodies: dict[Hashable, bytes] = {}

    def get(self, sources: tuple[object, ...], key: Hashable, build: Callable[[], BaseModel]) -> Response:
        if list(map(id, sources)) != list(map(id, self._sources)) or len(self._bodies) > _ANSWERS_KEPT:
            self._sources, self._bodies = sources, {}
        if key not in self._bodies:
            self._bodies[key] = build().model_dump_json().encode()
        return Response(self._bodies[key], media_type="application/json")


class Slots:
    """A limit on how many of one kind of request are under way. Those beyond it are refused, not queued."""

    def __init__(self, limit: int, what: str) -> None:
        self._free = limit
        self._refusal = f"Too many {what} at once; the limit is {limit}. Try again shortly."

    @contextmanager
    def take(self) -> Iterator[None]:
        if not self._free:
            raise HTTPException(429, self._refusal, {"Retry-After": "5"})
        self._free -= 1
        try:
            yield
        finally:
            self._free += 1


class Wait:
    """A client's wait for the answer to its post."""

    def __init__(self, request: Request) -> None:
        self._scope = request.scope
        self._began_at = time.monotonic() - (waited_s(request.scope) or 0.0)

    def check(self) -> None:
        if waited_s(self._scope) is None or time.monotonic() - self._began_at > POST_STANDS_S:
            raise HTTPException(
                424, "This was held up for too long, so send it again, or to another console."
            )


class LongResponse(StreamingResponse):
    """Holds a slot while it is sent. It is cut off after an hour or with its token, even if nobody reads."""

    def __init__(self, chunks: AsyncIterator[bytes], media_type: str, slots: Slots) -> None:
        super().__init__(chunks, media_type=media_type)
        self._slots = slots

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        slot = ExitStack()

        async def send_and_free(message: Message) -> None:
            if message.get("more_body") is False:
                slot.close()  # first, or a client's next request could be refused for its own last one
            await send(message)

        with slot, suppress(TimeoutError):
            slot.enter_context(self._slots.take())
            slot.enter_context(protected(scope))
            async with asyncio.timeout(_LONGEST_S) as timeout:
                watch = asyncio.create_task(_expire_with_its_token(timeout, scope["state"]["is_allowed"]))
                try:
                    await super().__call__(scope, receive, send_and_free)
                finally:
                    watch.cancel()


async def _expire_with_its_token(timeout: asyncio.Timeout, is_allowed: Callable[[], bool]) -> None:
    """An answer that is being read gets one more turn, in which it can end by itself."""
    was_allowed = True
    while was_allowed:
        was_allowed = is_allowed()
        await asyncio.sleep(_TOKEN_CHECK_S)
    if not timeout.expired():
        timeout.reschedule(0)
