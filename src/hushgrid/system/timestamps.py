"""Reads a CSV column of dates and times, as programs and spreadsheets write them.

Nothing is guessed. A time needs its zone, in its cell or in the column's title, and a column that reads as
well with the day first as with the month first is refused.
"""

import logging
import math
import re
from contextlib import suppress
from datetime import UTC, datetime, time, timedelta, timezone, tzinfo
from functools import cache
from itertools import product
from zoneinfo import ZoneInfo, available_timezones

from hushgrid.system.csv_table import CsvTable

log = logging.getLogger(__name__)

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
_DATED_PERIOD = re.compile(
    r"(?P<start>.{1,40}\d:\d\d.{0,40}?)\s*(?:[-\u2013\u2014/~]|to|bis)\s*"
    r"(?P<end>(?:\d{1,4}[./-]\d\d?[./-]\d{2,4}|\w+ \w+,? \d{4})[T, ]+\d\d?:\d\d.*)"
)
_HOUR_24 = re.compile(r"[T, ]24:")
_ENDS = "name the column ends_at if each time is the end of its period"
_PLACES = {"CET/CEST": "Europe/Brussels", "EET/EEST": "Europe/Athens", "WET/WEST": "Europe/Lisbon"}
_DAY = timedelta(days=1)
_WESTERNMOST = timedelta(hours=-12)
_DAY_MINUTES = 24 * 60
_UNIX_SECONDS = re.compile(r"\d{10}(\.\d+)?")


def timestamps(table: CsvTable, name: str, *, are_ends: bool = False) -> list[float]:
    """Returns the column in Unix seconds. It has the starts of periods, or whole periods, unless `are_ends`.

    A local time that comes twice follows the order of the file. One that the clocks skip is NaN.
    """
    column_zone = _zone(table.header.note(name))
    dated = [*map(_DATED_PERIOD.fullmatch, table.cells[name])]
    cells = [found["start"] if found else cell for found, cell in zip(dated, table.cells[name], strict=True)]
    cells = _without_ends(cells, has_a_zone=column_zone is not None)
    if are_ends and cells != table.cells[name]:
        table.refuse(0, f"{name} has whole periods: name the column starts_at")
    exact = list(map(_exact, cells))
    parts = {row: _TIME.fullmatch(cells[row]) for row, moment in enumerate(exact) if moment is None}
    ends = {row: _TIME.fullmatch(found["end"]) for row in parts if (found := dated[row])}
    days = _days(table, name, _dates_of(parts), _dates_of(ends))
    moments: list[datetime] = []
    zones = []
    for row, moment in enumerate(exact):
        zone, said = moment.tzinfo or column_zone if moment else None, ""
        if found := parts.get(row):
            moment, said = days[row] + _time_of_day(found), found["zone"].strip("()")
            zone = _zone_at(moment, said, column_zone) if said else column_zone
        assert moment is not None
        if zone is None:
            unknown = said or table.header.note(name)
            table.refuse(
                row,
                f"{name} is {cells[row][:40]!r}"
                + f", and {unknown[:40]!r} is not a known zone" * bool(unknown)
                + f": give its time zone, as in {_EXAMPLE}, or only in the column's title, as in "
                f"{name} (Europe/Berlin)",
            )
        moments.append(moment.replace(tzinfo=zone))
        zones.append(zone)
    _check_offsets(table, name, zones)
    if not are_ends and cells == table.cells[name]:
        _check_starts(table, name, sorted({moment.replace(tzinfo=None) for moment in moments}))
    step = -1 if moments and moments[0] > moments[-1] else 1
    return _in_seconds(moments[::step], are_ends)[::step]


def _in_seconds(oldest_first: list[datetime], are_ends: bool) -> list[float]:
    """Gives each time the earliest of its meanings that no other has taken. A repeated row keeps its own.

    An end may go by its period's clock, as in "hour ending 02:00" at the moment when clocks change.
    """
    taken: dict[float, datetime] = {}
    seconds = []
    for moment in oldest_first:
        meanings = _meanings(moment)
        if are_ends:
            meanings |= {at + 1 for at in _meanings(moment - timedelta(seconds=1))}
        own = [at for at in meanings if taken.get(at) == moment]
        seconds.append(at := min(meanings - taken.keys(), default=max(own, default=math.nan)))
        taken[at] = moment
    return seconds


def _meanings(moment: datetime) -> set[float]:
    """Returns it in Unix seconds: twice if the clocks repeat it, and never if they skip it."""
    first, second = (moment.replace(fold=fold).timestamp() for fold in (0, 1))
    return {first, second} if first <= second else set()


def _check_starts(table: CsvTable, name: str, clocks: list[datetime]) -> None:
    """Looks for days that end at midnight and do not begin at it, as those of the ends of periods do.

    With 24:00 that is certain. With 00:00 they may also be a market's days, on a clock an hour to its east.
    """
    if len(clocks) < 2 or clocks[0] == (midnight := datetime.combine(clocks[0], time())):
        return
    for row, cell in enumerate(table.cells[name]):
        if _HOUR_24.search(cell):
            table.refuse(row, f"{name} is {cell[:40]!r}, but no period starts at 24:00: {_ENDS}")
    if clocks[0] - midnight == clocks[1] - clocks[0] and clocks[-1].time() == time():
        log.warning("%s: its days run from %s to 00:00: %s", table.path, f"{clocks[0]:%H:%M}", _ENDS)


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


def _dates_of(times: dict[int, re.Match[str] | None]) -> dict[int, str]:
    return {row: found["date"] if found else "" for row, found in times.items()}


def _days(table: CsvTable, name: str, dates: dict[int, str], ends: dict[int, str]) -> dict[int, datetime]:
    """Reads the rows' dates in the one order of day, month and year that fits them all.

    `ends` has the dates on which whole periods end. Each must be that of its start, or the day after.
    """
    read: dict[str, dict[str, datetime]] = {form: {} for form in _DATES}
    for form, date in product(_DATES, {*dates.values(), *ends.values()}):
        with suppress(ValueError):
            if not (form.startswith("%m") and _DAY_FIRST.match(date)):
                read[form][date] = datetime.strptime(" ".join(re.findall(r"\w+", date)), form)
    fitting = list(read.values())
    for row, date in dates.items():
        if not (fitting := [days for days in fitting if date in days]):
            table.refuse(row, f"{name} is {table.cells[name][row][:40]!r}, not a time such as {_EXAMPLE}")
    for row, end in ends.items():
        start = dates[row]
        if not (fitting := [days for days in fitting if days.get(end) in (days[start], days[start] + _DAY)]):
            table.refuse(row, f"{name} is {table.cells[name][row][:60]!r}, not a period of a day or less")
    for row, date in dates.items():
        if len({days[date] for days in fitting}) > 1:
            table.refuse(row, f"{name} has {date!r}, where day or month may be first: write it as {_EXAMPLE}")
    return {row: fitting[0][date] for row, date in dates.items()}


def _time_of_day(found: re.Match[str]) -> timedelta:
    hour = int(found["hour"])
    if found["half"]:
        hour = hour % 12 + 12 * (found["half"].lower() == "pm")
    return timedelta(hours=hour, minutes=int(found["minute"]), seconds=float(found["second"] or 0))


def _zone_at(moment: datetime, text: str, place: tzinfo | None) -> tzinfo | None:
    """Reads a cell's own zone. That may be what the column's place calls its time then, such as CEST."""
    for local in (moment.replace(tzinfo=place, fold=fold) for fold in (0, 1)):
        if local.tzname() == text and (offset := local.utcoffset()) is not None:
            return timezone(offset)
    return _zone(text)


def _zone(text: str) -> tzinfo | None:
    """Reads an offset, or a place such as Europe/Berlin. People mean different things by CET and the like."""
    if text.upper() in ("Z", "UTC", "GMT"):
        return UTC
    if found := _OFFSET.fullmatch(text):
        offset = timedelta(hours=int(found[2]), minutes=int(found[3] or 0))
        return timezone(-offset if found[1] == "-" else offset)
    place = _places().get(text.upper())
    return ZoneInfo(place) if place else None


@cache
def _places() -> dict[str, str]:
    """Returns each place's name, by its spelling in capitals."""
    return {place.upper(): place for place in available_timezones() if "/" in place} | _PLACES
