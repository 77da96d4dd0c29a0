"""Reads a CSV column of dates and times, as programs and spreadsheets write them.

Nothing is guessed. A time needs its zone, in its cell or in the column's title, and a column that reads as
well with the day first as with the month first is refused.
"""

import logging
import re
from contextlib import suppress
from datetime import UTC, datetime, time, timedelta, timezone, tzinfo
from functools import cache
from itertools import product
from typing import NamedTuple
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
_LONGEST = 100
"""Of a cell. The patterns below take long over a longer one."""
_ISO = re.compile(
    r"\d{4}-?\d\d-?\d\d(?:[T _]\d\d(?::?\d\d(?::?\d\d(?:[.,]\d+)?)?)? ?(?:Z|[+-]\d\d(?::?\d\d)?)?)?",
    re.IGNORECASE,
)
"""`datetime.fromisoformat` takes more than this, and reads 17.30 as 17:00."""
_TIME_OF_DAY = (
    r"(?P<hour>[01]?\d|2[0-4])(?P<mark>[:.])(?P<minute>[0-5]\d)"
    r"(?:(?P=mark)(?P<second>[0-5]\d(?:\.\d+)?))?\s*(?P<half>[ap]m\b)?"
)
_TIME = re.compile(
    rf"(?:[a-z]+day,? |[a-z]{{3}}, )?(?P<date>.+?)[T, ]+{_TIME_OF_DAY}\s*(?P<zone>.*)", re.IGNORECASE
)
_BARE_TIME = re.compile(_TIME_OF_DAY, re.IGNORECASE)
_OFFSET = re.compile(r"(?:UTC|GMT)?\s*([+-])([01]?\d):?([0-5]\d)?", re.IGNORECASE)
_CLOCK = r"(\d\d?)(?:[:.](\d\d)([:.]\d\d)?)?"
_PERIOD = re.compile(rf"(.*[T ]){_CLOCK}\s*[-\u2013]\s*{_CLOCK}")
_DATED_PERIOD = re.compile(
    r"(?P<start>.{1,40}\d[:.]\d\d.{0,40}?)\s*(?:[-\u2013\u2014/~]|to|bis)\s*"
    r"(?P<end>(?:\d{1,4}[./-]\d\d?[./-]\d{2,4}|\w+ \w+,? \d{4})[T, ]+\d\d?[:.]\d\d.*)"
)
_HOUR_24 = re.compile(r"[T, ]24[:.]")
_ENDS = "name the column ends_at if each time is the end of its period"
_OF_ZONES = re.compile(r"zone|zona|\btz\b|offset|fuseau", re.IGNORECASE)
_PLACES = {"CET/CEST": "Europe/Brussels", "EET/EEST": "Europe/Athens", "WET/WEST": "Europe/Lisbon"}
_DAY = timedelta(days=1)
_WESTERNMOST = timedelta(hours=-12)
_DAY_MINUTES = 24 * 60
_UNIX_SECONDS = re.compile(r"\d{10}(\.\d+)?")


class Times(NamedTuple):
    """A column's times by their own clocks, which may repeat or skip them: see `periods`."""

    own: list[datetime]
    ends: list[datetime | None]
    """Where a cell has a whole period, its end."""


def times_of(table: CsvTable, name: str, *, are_ends: bool = False, zone_of: str | None = None) -> Times:
    """Reads starts of periods, or whole periods, unless `are_ends`.

    If the title has no note, the zone is that in the title of the column `zone_of`.
    """
    note = table.header.note(name) or table.header.note(zone_of or name)
    for row, cell in enumerate(table.cells[name]):
        if len(cell) > _LONGEST:
            table.refuse(row, f"{name} is {cell[:40]!r}, not a time such as {_EXAMPLE}")
    dated = [*map(_DATED_PERIOD.fullmatch, table.cells[name])]
    cells = [found["start"] if found else cell for found, cell in zip(dated, table.cells[name], strict=True)]
    cells, clocks = _without_ends(cells, zone_named(note))
    if are_ends and cells != table.cells[name]:
        table.refuse(0, f"{name} has whole periods: name the column starts_at")
    exact = list(map(_exact, cells))
    parts = {row: _TIME.fullmatch(cells[row]) for row, moment in enumerate(exact) if moment is None}
    last = {row: _TIME.fullmatch(found["end"]) for row, found in enumerate(dated) if found}
    days, last_days = _days(table, name, _dates_of(parts), _dates_of(last))
    own = [
        _zoned(table, name, row, note, moment or days[row], parts.get(row))
        for row, moment in enumerate(exact)
    ]
    _check_offsets(
        table, name, [moment.utcoffset() if isinstance(moment.tzinfo, timezone) else None for moment in own]
    )
    _check_zones(table, name, own if zone_named(note) else [])
    if not are_ends and cells == table.cells[name]:
        _check_starts(table, name, sorted({moment.replace(tzinfo=None) for moment in own}))
    ends: list[datetime | None] = [*map(next_at, own, clocks)] if clocks else [None] * len(own)
    for row, found in last.items():
        ends[row] = _zoned(table, name, row, note, last_days[row].replace(tzinfo=own[row].tzinfo), found)
    return Times(own, ends)


def next_at(start: datetime, time_of_day: timedelta) -> datetime:
    """Returns when a period ends that is given only a time of day for that."""
    end = datetime.combine(start, time(), start.tzinfo) + time_of_day
    is_repeated = start.replace(fold=0).timestamp() < start.replace(fold=1).timestamp()
    return end if end > start or (is_repeated and end.hour == start.hour) else end + _DAY


def bare_time(cell: str) -> timedelta | None:
    """Reads a time of day that has no date."""
    return _time_of_day(found) if (found := _BARE_TIME.fullmatch(cell)) else None


def clock_in(cell: str) -> timedelta | None:
    """Returns the time of day that a cell shows, whatever its date and zone, if it shows any."""
    if len(cell) > _LONGEST:
        return None
    if (moment := _exact(cell)) and not (cell.isdigit() and len(cell) == len("20270105")):
        return moment - datetime.combine(moment, time(), moment.tzinfo)
    return _time_of_day(found) if (found := _TIME.fullmatch(cell)) else bare_time(cell)


def _zoned(
    table: CsvTable, name: str, row: int, note: str, moment: datetime, found: re.Match[str] | None
) -> datetime:
    """Returns a cell's moment with its zone. If the cell was `found` in parts, `moment` is only its day."""
    zone, said = moment.tzinfo or zone_named(note), ""
    if found:
        moment, said = moment + _time_of_day(found), found["zone"].strip("()")
        zone = _zone_at(moment, said, zone_named(note)) if said else zone_named(note) or zone
    if zone is None:
        unknown = said or note
        table.refuse(
            row,
            f"{name} is {table.cells[name][row][:40]!r}"
            + f", and {unknown[:40]!r} is not a known zone" * bool(unknown)
            + f": give its time zone, as in {_EXAMPLE}, or only in the column's title, as in "
            f"{name} (Europe/Berlin)",
        )
    return moment.replace(tzinfo=zone)


def _check_zones(table: CsvTable, name: str, moments: list[datetime]) -> None:
    """Refuses a column of zones that contradicts the zone in a title."""
    for title, cells in table.other_columns:
        for row, moment in enumerate(moments if _OF_ZONES.search(title[:_LONGEST]) else ()):
            zone = zone_named(cells[row].strip())
            if zone and moment.replace(tzinfo=zone).utcoffset() != moment.utcoffset():
                table.refuse(row, f"{title} is {cells[row]}, but the title of {name} gives another zone")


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


def _without_ends(cells: list[str], zone: tzinfo | None) -> tuple[list[str], list[timedelta]]:
    """Splits a column of periods such as 17:00-18:00, whose ends would pass for offsets.

    It returns their starts, and the times of day at which they end. Any other column has none of those.
    """
    periods = [found for found in map(_PERIOD.fullmatch, cells) if found]
    starts = [(60 * int(each[2]) + int(each[3] or 0)) % _DAY_MINUTES for each in periods]
    ends = [(60 * int(each[5]) + int(each[6] or 0)) % _DAY_MINUTES for each in periods]
    usual = sum(  # one in which the clocks change is not
        0 < (end - start) % _DAY_MINUTES <= 60
        or end in starts[row + 1 : row + 2]
        or start in ends[row - 1 : row]
        for row, (start, end) in enumerate(zip(starts, ends, strict=True))
    )
    are_even = 2 * usual > len(cells) and (zone is not None or len(set(ends)) > 1)
    are_blocks = zone and len(set(ends)) >= len(set(starts)) and not any(_is_in(cell, zone) for cell in cells)
    if len(periods) < len(cells) or not (are_even or are_blocks):
        return cells, []
    return (
        [f"{each[1]}{each[2]}:{each[3] or '00'}{(each[4] or '').replace('.', ':')}" for each in periods],
        [
            timedelta(minutes=end, seconds=int((each[7] or ":0")[1:]))
            for end, each in zip(ends, periods, strict=True)
        ],
    )


def _is_in(cell: str, zone: tzinfo) -> bool:
    """Returns whether the cell may be a time with an offset: that of the zone, or any in ISO's own form."""
    if moment := _exact(cell):
        is_plain_iso = "T" in cell and cell.count(":") > 2
        return is_plain_iso or moment.replace(tzinfo=zone).utcoffset() == moment.utcoffset()
    found = _TIME.fullmatch(cell)
    offset = zone_named(found["zone"]) if found else None
    seasons = (datetime(2027, month, 1, tzinfo=zone).utcoffset() for month in (1, 7))
    return offset is not None and offset.utcoffset(None) in seasons


def _check_offsets(table: CsvTable, name: str, offsets: list[timedelta | None]) -> None:
    """Refuses what is left of such ends. No place has three offsets, or one beyond twelve hours west."""
    seen = set()
    for row, offset in enumerate(offsets):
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
        return datetime.fromisoformat(cell) if _ISO.fullmatch(cell) else None
    return None


def _dates_of(times: dict[int, re.Match[str] | None]) -> dict[int, str]:
    return {row: found["date"] if found else "" for row, found in times.items()}


def _days(
    table: CsvTable, name: str, dates: dict[int, str], ends: dict[int, str]
) -> tuple[dict[int, datetime], dict[int, datetime]]:
    """Reads the rows' dates, and those of their ends, in the one order of day, month and year that fits all.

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
        start = dates.get(row)  # it has none here if it is in ISO's form
        fitting = [
            days
            for days in fitting
            if end in days and (start is None or days[end] in (days[start], days[start] + _DAY))
        ]
        if not fitting:
            table.refuse(row, f"{name} is {table.cells[name][row][:60]!r}, not a period of a day or less")
    for row, date in (*dates.items(), *ends.items()):
        if len({days[date] for days in fitting}) > 1:
            table.refuse(row, f"{name} has {date!r}, where day or month may be first: write it as {_EXAMPLE}")
    first, last = ({row: fitting[0][date] for row, date in each.items()} for each in (dates, ends))
    return first, last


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
    return zone_named(text)


def zone_named(text: str) -> tzinfo | None:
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
