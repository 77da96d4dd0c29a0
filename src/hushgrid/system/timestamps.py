"""Reads a CSV column of dates and times, as programs and spreadsheets write them.

Nothing is guessed. A time needs its zone, in its cell or in the column's title, and a column that reads as
well with the day first as with the month first is refused.
"""

import math
import re
from contextlib import suppress
from datetime import UTC, datetime, timedelta, timezone, tzinfo
from itertools import product
from zoneinfo import ZoneInfo

from hushgrid.system.csv_table import CsvTable

_EXAMPLE = "2027-01-05T13:00+01:00"
_DATES = (
    "%Y %m %d",
    "%d %m %Y",
    "%m %d %Y",
    "%d %m %y",
    "%m %d %y",
    "%d %b %Y",
    "%b %d %Y",
    "%d %B %Y",
    "%B %d %Y",
)
_DAY_FIRST = re.compile(r"\d\d?\.\d\d?\.")
_TIME = re.compile(
    r"(?:[a-z]+day,? |[a-z]{3}, )?(?P<date>.+?)[T, ]+(?P<hour>[01]?\d|2[0-4]):(?P<minute>[0-5]\d)"
    r"(?::(?P<second>\d\d(?:\.\d+)?))?\s*(?P<half>[ap]m\b)?\s*(?P<zone>.*)",
    re.IGNORECASE,
)
_OFFSET = re.compile(r"(?:UTC|GMT)?\s*([+-])([01]?\d):?([0-5]\d)?", re.IGNORECASE)
_CLOCK = r"(\d\d?)(?::(\d\d)(:\d\d)?)?"
_PERIOD = re.compile(rf"(.*[T ]){_CLOCK}\s*[-\u2013]\s*{_CLOCK}")
_WESTERNMOST = timedelta(hours=-12)
_DAY_MINUTES = 24 * 60
_UNIX_SECONDS = re.compile(r"\d{10}(\.\d+)?")


def timestamps(table: CsvTable, name: str) -> list[float]:
    """Returns the column in Unix seconds.

    Of a local time that comes twice, the second is the later one. One that the clocks skip is NaN.
    """
    column_zone = _zone(table.header.note(name))
    cells = _without_ends(table.cells[name], has_a_zone=column_zone is not None)
    exact = list(map(_exact, cells))
    parts = {row: _TIME.fullmatch(cells[row]) for row, moment in enumerate(exact) if moment is None}
    days = _days(table, name, {row: found["date"] if found else "" for row, found in parts.items()})
    seen, seconds, zones = set[datetime](), [], []
    for row, moment in enumerate(exact):
        zone = moment.tzinfo or column_zone if moment else None
        if found := parts.get(row):
            moment = days[row] + _time_of_day(found)
            zone = _zone(found["zone"]) if found["zone"] else column_zone
        assert moment is not None
        if zone is None:
            table.refuse(
                row,
                f"{name} is {cells[row][:40]!r}: give its time zone, as in {_EXAMPLE}, or in the column's "
                f"title, as in {name} (Europe/Berlin)",
            )
        first, second = (moment.replace(tzinfo=zone, fold=fold).timestamp() for fold in (0, 1))
        is_skipped = second < first
        seconds.append(math.nan if is_skipped else second if moment in seen else first)
        seen.add(moment)
        zones.append(zone)
    _check_offsets(table, name, zones)
    return seconds


def _without_ends(cells: list[str], has_a_zone: bool) -> list[str]:
    """Returns the starts of a column of periods such as 17:00-18:00, whose ends would pass for offsets."""
    periods = [found for found in map(_PERIOD.fullmatch, cells) if found]
    starts = [(60 * int(each[2]) + int(each[3] or 0)) % _DAY_MINUTES for each in periods]
    ends = [(60 * int(each[5]) + int(each[6] or 0)) % _DAY_MINUTES for each in periods]
    usual = sum(  # one in which the clocks change is not
        0 < (end - start) % _DAY_MINUTES <= 60
        or end in starts[row + 1 : row + 2]
        or start in ends[row - 1 : row]
        for row, (start, end) in enumerate(zip(starts, ends, strict=True))
    )
    are_periods = len(periods) == len(cells) and 2 * usual > len(cells)
    if are_periods and (has_a_zone or len(set(ends)) > 1):
        return [f"{each[1]}{each[2]}:{each[3] or '00'}{each[4] or ''}" for each in periods]
    return cells


def _check_offsets(table: CsvTable, name: str, zones: list[tzinfo]) -> None:
    """Refuses what is left of such ends. No place has three offsets, or one beyond twelve hours west."""
    seen = set()
    for row, offset in enumerate(zone.utcoffset(None) for zone in zones):
        if offset and offset < timedelta(0):
            seen.add(offset)
            if offset < _WESTERNMOST or len(seen) > 2:
                cell = table.cells[name][row][:40]
                table.refuse(row, f"{name} is {cell!r}: give only its start and its zone, as in {_EXAMPLE}")


def _exact(cell: str) -> datetime | None:
    """Reads the spellings that stand by themselves: ISO 8601, and Unix seconds."""
    if _UNIX_SECONDS.fullmatch(cell):
        return datetime.fromtimestamp(float(cell), UTC)
    with suppress(ValueError):
        return datetime.fromisoformat(cell)
    return None


def _days(table: CsvTable, name: str, dates: dict[int, str]) -> dict[int, datetime]:
    """Reads the rows' dates in the one order of day, month and year that fits them all."""
    read: dict[str, dict[str, datetime]] = {form: {} for form in _DATES}
    for form, date in product(_DATES, set(dates.values())):
        with suppress(ValueError):
            if not (form.startswith("%m") and _DAY_FIRST.match(date)):
                read[form][date] = datetime.strptime(" ".join(re.findall(r"\w+", date)), form)
    fitting = list(read.values())
    for row, date in dates.items():
        if not (fitting := [days for days in fitting if date in days]):
            table.refuse(row, f"{name} is {table.cells[name][row][:40]!r}, not a time such as {_EXAMPLE}")
    for row, date in dates.items():
        if len({days[date] for days in fitting}) > 1:
            table.refuse(row, f"{name} has {date!r}, where day or month may be first: write it as {_EXAMPLE}")
    return {row: fitting[0][date] for row, date in dates.items()}


def _time_of_day(found: re.Match[str]) -> timedelta:
    hour = int(found["hour"])
    if found["half"]:
        hour = hour % 12 + 12 * (found["half"].lower() == "pm")
    return timedelta(hours=hour, minutes=int(found["minute"]), seconds=float(found["second"] or 0))


def _zone(text: str) -> tzinfo | None:
    """Reads an offset, or a place such as Europe/Berlin. People mean different things by CET and the like."""
    if text.upper() in ("Z", "UTC", "GMT"):
        return UTC
    if found := _OFFSET.fullmatch(text):
        offset = timedelta(hours=int(found[2]), minutes=int(found[3] or 0))
        return timezone(-offset if found[1] == "-" else offset)
    with suppress(KeyError, ValueError, OSError):
        if "/" in text:
            return ZoneInfo(text)
    return None
