"""The one reader of numbers that come over MQTT, for a home's devices and for the grid's meter.

Only the field that is asked for has to make sense. Firmware writes `nan` for a sensor that is missing, and
bytes that are not text in a name, and neither costs the reading beside it.
"""

import datetime
import json
import math
import re
import time
from collections.abc import Iterable
from contextlib import suppress
from typing import Annotated, Any, NamedTuple

import aiomqtt
import msgspec

MAX_PAYLOAD_BYTES = 1 << 16

Topic = Annotated[str, msgspec.Meta(pattern=r"^[^#+\x00-\x1f]{1,256}\Z")]
FieldPath = Annotated[str, msgspec.Meta(min_length=1, max_length=256)]
"""Keys and list positions in a JSON message, with dots between. A key may itself have dots."""

_STRING_OR_BARE_WORD = re.compile(
    r'("(?:[^"\\]|\\.)*"?)|[-+]?\b(?:nan|inf|infinity)\b', re.IGNORECASE | re.DOTALL
)
_MILLISECONDS_FROM = 1e11


class Heard(NamedTuple):
    value: float
    """NaN if it is not a number."""
    taken_at: float | None = None
    """Unix seconds, if the message says."""


def read(
    payload: bytes, path: str | None = None, time_path: str | None = None, unit: str = ""
) -> Heard | None:
    """None for a message about something else, which lacks `path`.

    With no path, a message is a number, or else `{"value": 1.5, "at": TIME}`. A time is in Unix seconds or
    milliseconds, or in ISO 8601, where one with no zone is local. A number in text may end in `unit`.
    """
    if len(payload) > MAX_PAYLOAD_BYTES:
        return Heard(math.nan)
    text = payload.decode("utf-8-sig", errors="replace").strip("\0 \t\r\n")
    try:
        json_text = _STRING_OR_BARE_WORD.sub(lambda found: found[1] or "NaN", text)
        message = json.loads(json_text, strict=False, parse_int=float)
    except (ValueError, RecursionError):
        message = text
    if not isinstance(message, dict | list):
        return Heard(_number(message, unit) if path is None else math.nan)
    if not (values := _at((path or "value").split("."), message)):
        return None if path else Heard(math.nan)
    times = _at((time_path or "at").split("."), message) if time_path or not path else []
    return Heard(_number(values[0], unit), time_of(times[0]) if times else None)


async def subscribe(client: aiomqtt.Client, topics: Iterable[str]) -> list[str]:
    """Returns the topics that the broker refuses."""
    return [
        topic for topic in topics if any(code >= 0x80 for code in map(_code, await client.subscribe(topic)))
    ]


def refusal(topics: Iterable[str]) -> str:
    return f"the MQTT broker refuses a subscription to {', '.join(topics)}. Check its rules of access"


def _code(granted: Any) -> int:
    return int(getattr(granted, "value", granted))


def _at(keys: list[str], found: object) -> list[object]:
    """What the keys lead to, or nothing. Where a key with dots would fit too, the nested one comes first."""
    if not keys:
        return [found]
    if isinstance(found, list):
        with suppress(ValueError, IndexError):
            return _at(keys[1:], found[int(keys[0])])
    if isinstance(found, dict):
        for length in range(1, len(keys) + 1):
            if (key := ".".join(keys[:length])) in found and (values := _at(keys[length:], found[key])):
                return values
    return []


def _number(value: object, unit: str = "") -> float:
    if unit and isinstance(value, str):
        value = value.strip().removesuffix(unit).rstrip(" *°")
    with suppress(ValueError):
        if isinstance(value, float | str) and math.isfinite(number := float(value)):
            return number
    return math.nan


def time_of(value: object) -> float | None:
    """Unix seconds, from a time in any form that `read` takes. None if it is not one.

    As summer time ends, each local time of one hour comes twice. It is taken for the one nearer to now.
    """
    if not math.isnan(number := _number(value)):
        return number / 1000 if number > _MILLISECONDS_FROM else number
    with suppress(ValueError, OverflowError, OSError):
        moment = datetime.datetime.fromisoformat(str(value))
        meanings = [moment.replace(fold=fold).timestamp() for fold in (0, 1)]
        return min(meanings, key=lambda at: abs(at - time.time()))
    return None
