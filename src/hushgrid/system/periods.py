"""When each row of a CSV file starts and ends, also on the days when clocks change.

An end that the file gives is used, wherever it stands, or else the file is refused.
"""

import math
import re
from bisect import bisect_left
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import replace
from datetime import datetime, timedelta
from itertools import pairwise
from typing import NamedTuple

from hushgrid.system.csv_table import CsvTable
from hushgrid.system.errors import BadInput
from hushgrid.system.timestamps import bare_time, clock_in, next_at, times_of
from hushgrid.system.unit_names import words_of

_HOUR = timedelta(hours=1)
_DAY_S = 86_400
_EARLY_S = 60
"""An end may be given as the period's last second or minute."""
_OF_LENGTHS = re.compile(
    r"dura[tcz]|dauer|durée|duur|length|resolution|minutes|minuten|hours|stunden", re.IGNORECASE
)
_OF_ENDS = {
    "end",
    "ends",
    "ending",
    "to",
    "until",
    "till",
    "stop",
    "bis",
    "ende",
    "fin",
    "hasta",
    "tot",
    "slut",
}
_RANGE = re.compile(r"(\d\d?[:.]\d\d) ?(?:[-\u2013]|to|bis) ?(\d\d?[:.]\d\d)\D{0,20}")
_UNREAD_S = -_DAY_S
"""The length of a period whose end is given, but not understood."""
_LENGTH = re.compile(r"(?:PT)?(\d{1,6}(?:[.,]\d{1,6})?) ?[a-z]{0,8}", re.IGNORECASE)


class Period(NamedTuple):
    """Its times are Unix seconds. Both are NaN if the clocks skip all of it."""

    starts_at: float
    ends_at: float | None
    """None if the file does not say."""


def timestamps(table: CsvTable, name: str, *, are_ends: bool = False) -> list[float]:
    """Returns the column in Unix seconds.

    A local time that comes twice follows the order of the file. One that the clocks skip is NaN.
    """
    return _in_seconds(times_of(table, name, are_ends=are_ends).own, are_ends)


def periods(table: CsvTable) -> list[Period]:
    """Reads the column `starts_at`, which may have whole periods, and `ends_at` if there is one."""
    clocks, in_cells = times_of(table, "starts_at")
    starts = _in_seconds(clocks, are_ends=False)
    given = [ends for ends in (_ends_column(table, clocks), in_cells) if any(ends)]
    found, *others = [_ended(table, clocks, starts, ends) for ends in given or [_of_blocks(clocks)]]
    for other in others:
        for row, (one, same) in enumerate(zip(found, other, strict=True)):
            if abs((one.ends_at or 0.0) - (same.ends_at or one.ends_at or 0.0)) > _EARLY_S:
                table.refuse(row, "starts_at and ends_at give its period different ends")
    return found


def unread_lengths(table: CsvTable, starts: list[float]) -> Iterator[tuple[str, list[set[float]]]]:
    """Yields each unread column that may give the periods' ends or lengths, with its title.

    Each row comes with every length that its cell may mean, in seconds.
    """
    ordered = sorted({start for start in starts if not math.isnan(start)})
    gaps_s = {start: after - start for start, after in pairwise(ordered)}
    clocks = [*map(clock_in, table.cells["starts_at"])]
    for title, given in table.other_columns:
        cells = [cell.strip()[:100] for cell in given]
        if _OF_LENGTHS.search(title[:100]) or all(cell.startswith("PT") for cell in cells):
            yield title, [*map(_lengths_s, cells)]
            continue
        lengths_s = _as_ends_s(table, title, cells) or [*map(_until_s, clocks, cells)]
        fitting = sum(
            0 < (each or 0) <= gaps_s.get(at, 0) for at, each in zip(starts, lengths_s, strict=True)
        )
        is_of_numbers = all(re.fullmatch(r"\d*\.\d\d", cell) for cell in cells)
        could_be_ends = 2 * fitting > len(gaps_s) and not (
            is_of_numbers and ":" in table.cells["starts_at"][0]
        )
        says_so = bool(_OF_ENDS & {*words_of(title[:100])}) and all(cell[:1].isdigit() for cell in cells)
        if could_be_ends or says_so or any(map(_RANGE.fullmatch, cells)):
            shifts_s = {0} if _keeps_its_clock(starts, clocks) else {-3600, 0, 3600}
            unread = {float(_UNREAD_S)} if says_so else set()
            yield title, [{each + by for by in shifts_s} if each else unread for each in lengths_s]


def _as_ends_s(table: CsvTable, title: str, cells: list[str]) -> list[float | None]:
    """Returns the periods' lengths with those cells as `ends_at`. It is empty unless they can be read so."""
    if cells and clock_in(cells[0]) is not None and bare_time(cells[0]) is None:
        places = table.header.places | {"ends_at": table.header.titles.index(title)}
        header = replace(table.header, places=places)
        with suppress(BadInput):
            found = periods(replace(table, header=header, cells=table.cells | {"ends_at": cells}))
            return [None if end is None or math.isnan(end) else end - start for start, end in found]
    return []


def _until_s(start: timedelta | None, cell: str) -> float | None:
    """Returns how long it is by the clock until a cell's time, or until the end of its range of times."""
    if found := _RANGE.fullmatch(cell):
        if bare_time(found[1]) != start:
            return _UNREAD_S
        cell = found[2]
    end = clock_in(cell)
    end = bare_time(cell.split(" ")[0]) if end is None else end
    return None if start is None or end is None else (end - start).total_seconds() % _DAY_S


def is_among(length_s: float, lengths_s: set[float]) -> bool:
    """Returns whether a period may be as long as a cell says. An empty cell says nothing."""
    return not lengths_s or any(-1 <= length_s - each <= _EARLY_S for each in lengths_s)


def _keeps_its_clock(starts: list[float], clocks: list[timedelta | None]) -> bool:
    pairs = zip(starts, clocks, strict=True)
    return len({(clock.total_seconds() - at) % _DAY_S // 60 for at, clock in pairs if clock is not None}) < 2


def _lengths_s(cell: str) -> set[float]:
    """Its unit may be in the title, so this tries seconds, minutes and hours."""
    if found := _LENGTH.fullmatch(cell):
        return {float(found[1].replace(",", ".")) * unit_s for unit_s in (1, 60, 3600)}
    return {length.total_seconds()} if (length := bare_time(cell)) else set()


def _ends_column(table: CsvTable, starts: list[datetime]) -> list[datetime | None]:
    if "ends_at" not in table.cells:
        return []
    times = [time for time in map(bare_time, table.cells["ends_at"]) if time is not None]
    if len(times) == len(starts):
        if table.header.note("ends_at") not in ("", table.header.note("starts_at")):
            table.refuse(0, "ends_at has no dates, so it must be in the zone of starts_at")
        return [*map(next_at, starts, times)]
    return [*times_of(table, "ends_at", are_ends=True, zone_of="starts_at").own]


def _of_blocks(starts: list[datetime]) -> list[datetime | None]:
    """Returns the ends of blocks that start at even steps of over an hour by the clock, when that changes."""
    steps = {after - start for start, after in pairwise(sorted(starts))}
    edges = [*starts, *(max(starts) + step for step in steps)]
    offsets = {edge.replace(fold=fold).utcoffset() for edge in edges for fold in (0, 1)}
    are_blocks = len(steps) == 1 and min(steps) > _HOUR and len(offsets) > 1
    return [start + min(steps) if are_blocks else None for start in starts]


def _ended(
    table: CsvTable, clocks: list[datetime], starts: list[float], ends: list[datetime | None]
) -> list[Period]:
    """Cuts off what the clocks skip. An end that comes twice is where another row starts, if one does."""
    found, taken = [], set(starts)
    for row, (clock, start, end) in enumerate(zip(clocks, starts, ends, strict=True)):
        if end is None:
            found.append(Period(start, None))
            continue
        is_skipped = math.isnan(start)
        start = _change_near(clock) if is_skipped else start
        plain = {at for at in _meanings(end) or {_change_near(end)} if at > start}
        joined = {at for at in plain | _by_its_period(end) if at > start} & taken
        if not (joined or plain):
            if not is_skipped or end <= clock:
                table.refuse(row, "its period must end after it starts")
            found.append(Period(math.nan, math.nan))
            continue
        found.append(Period(start, ends_at := min(joined or plain)))
        if timedelta(0) < end - clock < _HOUR < timedelta(seconds=ends_at - start):
            table.refuse(row, "the clocks go back in its period: add rows for the hour that comes twice")
    return found


def _in_seconds(moments: list[datetime], are_ends: bool) -> list[float]:
    """Gives each time the earliest of its meanings that no other has taken. A repeated row keeps its own."""
    step = -1 if moments and moments[0] > moments[-1] else 1
    taken: dict[float, datetime] = {}
    seconds = []
    for moment in moments[::step]:
        meanings = _meanings(moment) | (_by_its_period(moment) if are_ends else set())
        own = [at for at in meanings if taken.get(at) == moment]
        seconds.append(at := min(meanings - taken.keys(), default=max(own, default=math.nan)))
        taken[at] = moment
    return seconds[::step]


def _meanings(moment: datetime) -> set[float]:
    """Returns it in Unix seconds: twice if the clocks repeat it, and never if they skip it."""
    first, second = (moment.replace(fold=fold).timestamp() for fold in (0, 1))
    return {first, second} if first <= second else set()


def _by_its_period(end: datetime) -> set[float]:
    """An end may go by its period's clock, as in "hour ending 02:00" at the moment when clocks change."""
    return {at + 1 for at in _meanings(end - timedelta(seconds=1))}


def _change_near(skipped: datetime) -> float:
    """Returns the moment at which the clocks jump over that time."""
    after, before = (int(skipped.replace(fold=fold).timestamp()) for fold in (0, 1))
    new = skipped.replace(fold=1).utcoffset()
    seconds = range(before, after + 1)
    return seconds[
        bisect_left(
            seconds, True, key=lambda at: datetime.fromtimestamp(at, skipped.tzinfo).utcoffset() == new
        )
    ]
