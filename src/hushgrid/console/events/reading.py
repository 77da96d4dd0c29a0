"""Reads one OpenADR 3 event as caps on import. No I/O.

`IMPORT_CAPACITY_LIMIT` gives the cap in kW. `SIMPLE` above 0 asks for the cap in the config. Priority,
timing, units and cancellation are as in sections 7.1, 7.3, 7.6 and 7.9 of OpenADR 3.1.0's User Guide.
"""

import math
from collections.abc import Iterable, Iterator
from datetime import timedelta
from typing import Annotated, Any, NamedTuple

from pydantic import AwareDatetime, BaseModel, ConfigDict, Field, FiniteFloat, TypeAdapter
from pydantic.alias_generators import to_camel

Units = dict[str, str]
"""By the type of payload."""

_MOST_REPEATS = 10_000
_LIMIT, _LEVEL = "IMPORT_CAPACITY_LIMIT", "SIMPLE"
_ONLY_INFORMING = {"PRICE", "EXPORT_PRICE", "GHG"}
_NO_DATE = ("0001-01-01", "0000-00-00")
"""Such a start stands for "after the interval before", or for "now"."""
_NUMBERS: TypeAdapter[list[float]] = TypeAdapter(Annotated[list[FiniteFloat], Field(min_length=1)])
_TIME = TypeAdapter(AwareDatetime)


class Wish(NamedTuple):
    """The supplier asks for a cap from one Unix time to another. An infinite one asks for none."""

    starts_at: float
    ends_at: float
    cap_kw: float
    priority: int | None
    is_level: bool


class _Object(BaseModel):
    model_config = ConfigDict(alias_generator=to_camel)


class _Period(_Object):
    start: str | None = None
    duration: Annotated[timedelta, Field(ge=timedelta(0))] | None = None

    @property
    def starts_at(self) -> float | None:
        is_dated = self.start and not self.start.startswith(_NO_DATE)
        return _TIME.validate_python(self.start).timestamp() if is_dated else None


class _Payload(_Object):
    type: str
    values: list[Any]


class _Interval(_Object):
    interval_period: _Period | None = None
    payloads: list[_Payload]


class _Descriptor(_Object):
    object_type: str | None = None
    payload_type: str
    units: str | None = None


class _Described(_Object):
    payload_descriptors: list[_Descriptor] | None = None


class _Event(_Object):
    created_date_time: Any = None
    modification_date_time: Any = None
    priority: Annotated[int, Field(ge=0, lt=2**53)] | None = None
    duration: Annotated[timedelta, Field(ge=timedelta(0))] | None = None
    interval_period: _Period | None = None
    intervals: list[_Interval] | None = None


class _Timed(NamedTuple):
    starts_at: float
    ends_at: float
    payloads: list[_Payload]


def units_in(described: dict[str, Any]) -> Units:
    """Returns the units that an event or a program gives. Raises `ValueError` if they can't be read."""
    descriptors = _Described.model_validate(described).payload_descriptors or []
    of_events = (each for each in descriptors if each.object_type != "REPORT_PAYLOAD_DESCRIPTOR")
    return {each.payload_type: each.units for each in of_events if each.units}


def read_event(
    listed: dict[str, Any], program: Units | None, usual_cap_kw: float | None, window: tuple[float, float]
) -> tuple[list[Wish], list[str]]:
    """Returns what an event asks for, and the types of payload in it that are not understood.

    `program` is None if it could not be fetched. `window` is from now to the latest start of any event. One
    that is over asks for nothing. Raises `ValueError` if its caps can't be understood.
    """
    event = _Event.model_validate(listed)
    kinds = {payload.type for interval in event.intervals or [] for payload in interval.payloads}
    if kinds <= _ONLY_INFORMING or _is_cancelled(event) or not (timed := list(_timed(event))):
        return [], []
    begins_at, round_ends_at = min(each.starts_at for each in timed), max(each.ends_at for each in timed)
    over_at = round_ends_at if event.duration is None else begins_at + event.duration.total_seconds()
    if over_at <= window[0]:
        return [], []
    ignored = sorted(kinds - _ONLY_INFORMING - {_LIMIT, _LEVEL})
    if kinds.isdisjoint({_LIMIT, _LEVEL}):
        raise ValueError(f"it asks for {ignored[0]}, and only {_LIMIT} and {_LEVEL} are understood")
    if _LIMIT in kinds:
        _check_unit(units_in(listed), program)
    wishes = _joined(wish for each in timed for wish in _wishes(each, event.priority, usual_cap_kw))
    if over_at > round_ends_at:
        wishes = _repeated(wishes, begins_at, round_ends_at - begins_at, (window[0], min(window[1], over_at)))
    lasting = (each._replace(ends_at=min(each.ends_at, over_at)) for each in wishes)
    return [each for each in lasting if max(each.starts_at, window[0]) < each.ends_at], ignored


def _is_cancelled(event: _Event) -> bool:
    usual = event.interval_period or _Period()
    is_void = usual.duration == timedelta(0) and (usual.start or "").startswith(_NO_DATE)
    return is_void or event.duration == timedelta(0)


def _timed(event: _Event) -> Iterator[_Timed]:
    """An interval with no period of its own has the event's duration, and follows the one before."""
    usual, ends_at = event.interval_period or _Period(), None
    for interval in event.intervals or []:
        own = interval.interval_period or _Period()
        if (duration := usual.duration if own.duration is None else own.duration) is None:
            raise ValueError("an interval has no duration")
        if duration:
            starts_at = own.starts_at or ends_at or usual.starts_at or _now(event, own.start or usual.start)
            ends_at = starts_at + duration.total_seconds()
            yield _Timed(starts_at, ends_at, interval.payloads)


def _now(event: _Event, start: str | None) -> float:
    """An event for "now" starts when the supplier wrote it, so that every poll reads it alike."""
    written = event.modification_date_time or event.created_date_time
    if not (start and written):
        raise ValueError('it has no valid datetime to start at, nor one that says when "now" was')
    return _TIME.validate_python(written).timestamp()


def _check_unit(own: Units, program: Units | None) -> None:
    if _LIMIT not in own and program is None:
        raise ValueError(
            "it leaves its unit to the program, which can't be read: ask for access to it, "
            'or set `limit_unit = "KW"` under [http.ven]'
        )
    if (unit := ((program or {}) | own).get(_LIMIT, "KW")).upper() != "KW":
        raise ValueError(f"its limit is in {unit}, and not in KW")


def _wishes(timed: _Timed, priority: int | None, usual_cap_kw: float | None) -> Iterator[Wish]:
    """Several values share their interval equally."""
    for payload in timed.payloads:
        if payload.type not in (_LIMIT, _LEVEL):
            continue
        values, is_level = _NUMBERS.validate_python(payload.values), payload.type == _LEVEL
        step_s = (timed.ends_at - timed.starts_at) / len(values)
        for place, value in enumerate(values):
            starts_at, ends_at = (timed.starts_at + step_s * at for at in (place, place + 1))
            cap_kw = _cap_at_level(value, usual_cap_kw) if is_level else value
            yield Wish(starts_at, ends_at, float(cap_kw), priority, is_level)


def _cap_at_level(level: float, usual_cap_kw: float | None) -> float:
    if level < 0:
        raise ValueError(f"{level:g} is no level of a {_LEVEL} event")
    if level == 0:
        return math.inf
    if usual_cap_kw is None:
        raise ValueError(f"a {_LEVEL} event needs `cap_kw` under [http.ven]")
    return usual_cap_kw


def _repeated(
    wishes: list[Wish], begins_at: float, round_s: float, window: tuple[float, float]
) -> list[Wish]:
    """Returns the rounds that reach into that window, or else the next."""
    first = max(0, math.floor((window[0] - begins_at) / round_s))
    turns = range(first, max(first + 1, math.ceil((window[1] - begins_at) / round_s)))
    if len(turns) * len(wishes) > _MOST_REPEATS:
        raise ValueError(f"it repeats to over {_MOST_REPEATS} intervals")
    return _joined(
        each._replace(starts_at=each.starts_at + turn * round_s, ends_at=each.ends_at + turn * round_s)
        for turn in turns
        for each in wishes
    )


def _joined(wishes: Iterable[Wish]) -> list[Wish]:
    """Returns one wish for each series that asks for the same without a break."""
    whole: list[Wish] = []
    for each in sorted(wishes, key=lambda wish: (wish.is_level, wish.starts_at)):
        if whole and whole[-1][2:] == each[2:] and each.starts_at <= whole[-1].ends_at:
            whole[-1] = whole[-1]._replace(ends_at=max(whole[-1].ends_at, each.ends_at))
        else:
            whole.append(each)
    return whole
