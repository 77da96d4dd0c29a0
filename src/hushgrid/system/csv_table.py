"""The one reader of the CSV files that users give us, however their spreadsheet saved them.

The header is the first line that names the columns which the caller needs, so a title above it does no harm.
It also shows the separator. Case, spaces and punctuation in a name don't count, and nor does a note in
brackets after it, unless that names another unit. Empty rows are skipped. The text is UTF-8, and any other
byte becomes `UNREADABLE`.
"""

import csv
import io
import math
import re
from collections import Counter
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass
from functools import cached_property
from itertools import islice
from pathlib import Path
from typing import NoReturn

import numpy as np
from numpy.typing import NDArray

from hushgrid.system.errors import BadInput

UNREADABLE = "\N{REPLACEMENT CHARACTER}"
HEADER_WITHIN_LINES = 1000

_SEPARATORS = ",;\t|"
_NOTE = re.compile(r"[(\[](.*)[)\]]\s*$")
_OTHER_UNIT = re.compile(r"\b([MG]?W|watts?|k?Wh)\b", re.IGNORECASE)
_ONLY_DECIMAL = r"(?m)^[+-]?(?![1-9]\d{0,2}[.,]\d{3}$)\d*[%s]\d+$"
_DECIMAL_OR_THOUSANDS = re.compile(r"[+-]?[1-9]\d{0,2}([.,])\d{3}")
_THOUSANDS = re.compile(r"([+-]?[1-9]\d{0,2}([.,' \xa0\u202f])\d{3}(?:\2\d{3})*)((?!\2)[.,]\d+)?")


@dataclass(frozen=True)
class Header:
    line: int
    separator: str
    titles: list[str]
    places: dict[str, int]
    """Where each of the columns that were asked for is, if it is there."""

    def note(self, name: str) -> str:
        """Returns what the column's title has in brackets, such as a unit."""
        found = _NOTE.search(self.titles[self.places[name]])
        return found[1].strip() if found else ""

    def rows_in(self, lines: list[str]) -> list[int]:
        """Returns the indices of the lines below the header that have anything in a cell."""
        nothing = f'{self.separator}" \t\n\xa0'
        return [at for at in range(self.line, len(lines)) if lines[at].strip(nothing)]


@dataclass(frozen=True)
class CsvTable:
    path: Path
    header: Header
    lines: list[int]
    """Each row's line in the file."""
    cells: dict[str, list[str]]
    """The columns that were asked for, without the spaces around their cells."""
    broken: dict[int, str]
    """The rows whose cells are only a guess, and why."""
    other_columns: list[tuple[str, list[str]]]
    """The title and the cells of each column that was not asked for."""

    def refuse(self, row: int, why: str) -> NoReturn:
        raise BadInput(f"{self.path} line {self.lines[row]}: {why}")

    def numbers_or_nan(self, name: str) -> NDArray[np.float64]:
        """Returns the column as numbers, with NaN for each cell that is not plainly one."""
        cells = self.cells[name]
        with suppress(ValueError):
            if self._decimal_mark == ".":
                return np.array(cells, np.float64)
            if self._decimal_mark == "," and "." not in "".join(cells):
                return np.array([cell.replace(",", ".") for cell in cells], np.float64)
        known = {cell: _number(cell, self._decimal_mark) for cell in set(cells)}
        return np.array([known[cell] for cell in cells], np.float64)

    def numbers(self, name: str, empty: float | None = None) -> NDArray[np.float64]:
        """Returns the column as numbers. It refuses an empty cell, unless `empty` stands for that."""
        values = self.numbers_or_nan(name)
        for row in np.flatnonzero(np.isnan(values)).tolist():
            if self.cells[name][row] or empty is None:
                self.refuse(row, self.why_no_number(name, row))
            values[row] = empty
        return values

    def whole_numbers(self, name: str) -> NDArray[np.int64]:
        values = self.numbers(name)
        for row in np.flatnonzero((values != np.floor(values)) | (values < 0) | (values > 2**53)).tolist():
            self.refuse(row, f"{name} is {self.cells[name][row][:40]!r}, not a whole number from 0 up")
        return values.astype(np.int64)

    def why_no_number(self, name: str, row: int) -> str:
        cell = self.cells[name][row]
        if found := _DECIMAL_OR_THOUSANDS.fullmatch(cell):
            return (
                f"{name} is {cell!r}, where {found[1]!r} may mark decimals or thousands: write numbers "
                "without thousands separators, and all with the same decimal mark"
            )
        return f"{name} is {cell[:40]!r}, not a number" if cell else f"{name} is empty"

    @cached_property
    def _decimal_mark(self) -> str:
        """The mark of decimals in a cell such as 1,234. It is empty if the other cells use both."""
        if self.header.separator == ",":
            return "."
        text = "\n".join(map("\n".join, self.cells.values()))
        marks = [mark for mark in ".," if mark in text and re.search(_ONLY_DECIMAL % mark, text)]
        marks = marks or ["," if self.header.separator == ";" else "."]
        return marks[0] if len(marks) == 1 else ""


def read_csv(
    path: Path, required: Sequence[str], optional: Sequence[str] = (), *, converts: str = ""
) -> CsvTable:
    """Reads a file whose rows must all be sound. A quoted cell may have line breaks.

    `converts` is a column that may be in any unit, since the caller reads that from its note.
    """
    try:
        lines = lines_of(path.read_bytes())
    except OSError as error:
        raise BadInput(f"{path}: can't be read: {error.strerror}") from error
    header = find_header(path, lines, required, optional, converts)
    _join_quoted_breaks(path, header, lines)
    table = split_rows(path, header, lines, header.rows_in(lines))
    for row, why in table.broken.items():
        table.refuse(row, why)
    for name, cells in table.cells.items():
        if UNREADABLE in "".join(cells):
            row = next(row for row, cell in enumerate(cells) if UNREADABLE in cell)
            table.refuse(row, f"{name} is not UTF-8 text: save the file as UTF-8")
    return table


def lines_of(data: bytes) -> list[str]:
    """Splits at any system's line breaks. If the data ends in one, the last line is empty."""
    return io.TextIOWrapper(io.BytesIO(data), "utf-8-sig", errors="replace").read().split("\n")


def find_header(
    path: Path, lines: list[str], required: Sequence[str], optional: Sequence[str], converts: str = ""
) -> Header:
    nearest = Header(0, ",", [], {})
    for number, line in enumerate(islice(lines, HEADER_WITHIN_LINES), 1):
        for separator in _SEPARATORS:
            titles, _ = split_line(line, separator)
            is_split = len(titles) > 1 or (len(required) == 1 and not set(line) & set(_SEPARATORS))
            places = places_of(titles, (*required, *optional)) if is_split else {}
            header = Header(number, separator, titles, {name: found[0] for name, found in places.items()})
            if places.keys() >= set(required):
                if why := fault_of_titles(titles, places, converts):
                    raise BadInput(f"{path} line {number}: {why}")
                return header
            nearest = max(nearest, header, key=lambda each: len(each.places))
    missing = next(name for name in required if name not in nearest.places)
    if nearest.places:
        raise BadInput(
            f"{path} line {nearest.line}: column {missing} is missing from {nearest.titles!r:.300}"
        )
    if not any(map(str.strip, lines)):
        raise BadInput(f"{path}: column {missing} is missing, since the file is empty")
    raise BadInput(f"{path}: no line names the columns {', '.join(required)}. Save it as CSV in UTF-8")


def places_of(titles: Sequence[str], names: Sequence[str]) -> dict[str, list[int]]:
    """Returns the places of the titles that mean each name, for the names that have any."""
    by_letters = {_letters(name): name for name in names}
    places: dict[str, list[int]] = {}
    for place, title in enumerate(title[:100] for title in titles):
        if name := by_letters.get(_letters(title)) or by_letters.get(_letters(_NOTE.sub("", title))):
            places.setdefault(name, []).append(place)
    return places


def fault_of_titles(titles: Sequence[str], places: dict[str, list[int]], converts: str = "") -> str | None:
    """Returns why the columns at those places can't be read as they are, or None."""
    for name, (place, *more) in places.items():
        if more:
            return f"column {name} comes twice: keep only one"
        if name != converts and (note := _NOTE.search(titles[place])) and _OTHER_UNIT.search(note[1]):
            return f"column {name} is in {note[1]}: give powers in kW, and prices per MWh"
    return None


def split_line(line: str, separator: str) -> tuple[list[str], str | None]:
    """Returns a row's cells, and what is wrong with it, if anything."""
    try:
        return next(csv.reader([line], delimiter=separator, skipinitialspace=True, strict=True)), None
    except csv.Error as error:
        why = f"it has a stray quote, or a cell that is too long ({error})"
        return line.replace('"', "").split(separator), why


def split_rows(path: Path, header: Header, lines: list[str], wanted: list[int]) -> CsvTable:
    """Splits each of the wanted lines by itself, so that nothing in one row can spoil another."""
    separator, width, longest = header.separator, len(header.titles), csv.field_size_limit()
    cells: list[str] = []  # one list, since a list for each row would keep the garbage collector busy
    broken, uneven, widths = {}, {}, Counter[int]()
    for row, at in enumerate(wanted):
        if '"' not in (line := lines[at]) and len(line) < longest:
            own = line.split(separator)
        else:
            own, why = split_line(line, separator)
            if why:
                broken[row] = why
        if len(own) != width:
            uneven[row] = own
            widths[len(own)] += 1
            own = (own + [""] * width)[:width]
        cells += own
    widths[width] = len(wanted) - len(uneven)
    named = max(place for place, title in enumerate(header.titles, 1) if title.strip())
    padded_widths = named, widths.most_common(1)[0][0]
    for row, own in uneven.items():
        # In one row alone, a last comma may be an empty cell that a decimal comma has pushed along.
        may_be_padded = separator != "," or len(own) in padded_widths
        if len(own) < named or "".join(own[named:]).strip() or not may_be_padded:
            broken.setdefault(row, f"it has {len(own)} cells, and the header has {width}")
    columns = {name: list(map(str.strip, cells[place::width])) for name, place in header.places.items()}
    others = [
        (title, cells[at::width])
        for at, title in enumerate(header.titles)
        if at not in header.places.values()
    ]
    return CsvTable(path, header, [at + 1 for at in wanted], columns, dict(sorted(broken.items())), others)


def _join_quoted_breaks(path: Path, header: Header, lines: list[str]) -> None:
    """Moves onto its first line each row that has line breaks in a quoted cell, and empties the others."""
    for first in range(header.line, len(lines)):
        if '"' in lines[first] and (why := split_line(lines[first], header.separator)[1]):
            closing = (at for at in range(first + 1, len(lines)) if lines[at].count('"') % 2)
            if (last := next(closing, None)) is None:
                raise BadInput(f"{path} line {first + 1}: {why}")
            lines[first : last + 1] = ["\n".join(lines[first : last + 1])] + [""] * (last - first)


def _letters(title: str) -> str:
    return re.sub(r"[^\w\0\ufffd]|_", "", title).casefold()


def _number(cell: str, decimal_mark: str) -> float:
    text = cell.replace("\N{MINUS SIGN}", "-")
    if found := _DECIMAL_OR_THOUSANDS.fullmatch(text):
        if found[1] != decimal_mark:
            return math.nan
    elif found := _THOUSANDS.fullmatch(text):
        text = found[1].replace(found[2], "") + (found[3] or "")
    try:
        return float(text.replace(",", "."))
    except ValueError:
        return math.nan
