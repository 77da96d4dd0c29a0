"""The one reader of the CSV files that users give us, however their spreadsheet saved them.

The header is the first line that names the columns which the caller needs, so a title above it does no harm.
It also shows the separator. Empty rows are skipped. The text is UTF-8, and any other byte becomes
`UNREADABLE`.
"""

import csv
import io
import math
import re
from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from functools import cached_property
from itertools import compress, count, islice, repeat
from pathlib import Path
from typing import NoReturn

import numpy as np
from numpy.typing import NDArray

from hushgrid.system.column_titles import fault_of_titles, note_of, places_of
from hushgrid.system.errors import BadInput

UNREADABLE = "\N{REPLACEMENT CHARACTER}"
HEADER_WITHIN_LINES = 1000

_SEPARATORS = ",;\t|"
_SHOWS_MARK = {
    mark: re.compile(
        rf"(?m)^[+\u2212-]?(?:(?![1-9]\d{{0,2}}[.,]\d{{3}}$)\d*(?:[{other}' \xa0\u202f]\d{{3}})*[{mark}]\d+"
        rf"(?:[eE][+-]?\d+)?|[1-9]\d{{0,2}}(?:[{other}]\d{{3}}){{2,}})$"
    )
    for mark, other in (".,", ",.")
}
"""By decimal mark: a cell that is a number only with that mark, such as 0,5 or 1.234,5 or 1.234.567."""
_DECIMAL_OR_THOUSANDS = re.compile(r"(?m)^[+\u2212-]?[1-9]\d{0,2}([.,])\d{3}$")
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
        return note_of(self.titles[self.places[name]])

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
    every_line: list[str] = field(repr=False)
    """The whole file, of which the rows may be only a part."""
    are_undamaged: Callable[[dict[str, list[str]]], Iterable[bool]] = lambda _: repeat(True)
    """Given the file's cells, it says which rows outweigh the others in showing the decimal mark."""

    def refuse(self, row: int, why: str) -> NoReturn:
        raise BadInput(f"{self.path} line {self.lines[row]}: {why}")

    def numbers_or_nan(self, name: str) -> NDArray[np.float64]:
        """Returns the column as numbers, with NaN for each cell that is not plainly one."""
        cells = self.cells[name]
        text = "\n".join(cells)
        is_in_doubt = self._can_have_commas and _DECIMAL_OR_THOUSANDS.search(text)
        mark = self._decimal_mark if is_in_doubt else ".,"["," in text]
        with suppress(ValueError):
            if mark == ".":
                return np.array(cells, np.float64)
            if mark == "," and "." not in text:
                return np.array([cell.replace(",", ".") for cell in cells], np.float64)
        known = {cell: _number(cell, mark) for cell in set(cells)}
        return np.array([known[cell] for cell in cells], np.float64)

    def numbers(self, name: str, empty: float | None = None) -> NDArray[np.float64]:
        """Returns the column as numbers. It refuses an empty cell, unless `empty` stands for that."""
        values = self.numbers_or_nan(name)
        for row in np.flatnonzero(np.isnan(values)).tolist():
            if self.cells[name][row] or empty is None:
                self.refuse(row, self.why_no_number(name, row))
            values[row] = empty
        return values

    def refuse_guessed_marks(self, name: str) -> None:
        """For a column of thousands. It refuses 9.000 or 9,000 unless another cell shows the mark."""
        if self.header.separator != "," and not _marks_in(map("\n".join, self.cells.values())):
            for row in compress(count(), map(_DECIMAL_OR_THOUSANDS.fullmatch, self.cells[name])):
                self.refuse(row, self.why_no_number(name, row))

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
    def _can_have_commas(self) -> bool:
        return self.header.separator != "," or any('"' in line for line in self.every_line)

    @cached_property
    def _decimal_mark(self) -> str:
        """The mark of decimals in a cell such as 1,234, by the whole file. It is empty if that can't tell."""
        header, rows = self.header, self.header.rows_in(self.every_line)
        whole = self if len(rows) == len(self.lines) else split_rows(self.path, header, self.every_line, rows)
        texts = [*map("\n".join, zip(*whole.cells.values(), strict=True))]
        marks = _marks_in(undamaged := [*compress(texts, self.are_undamaged(whole.cells))])
        usual = "," if header.separator == ";" else "."
        if not marks:  # a damaged row proves nothing, but it may have been all that showed another mark
            return usual if _marks_in(texts) in ([], [usual]) else ""
        if header.separator == ",":
            return "" if marks == [","] else "."
        if len(marks) == 1:
            return marks[0]
        is_a_slip = usual == "," and sum("." in _marks_in([text]) for text in undamaged) == 1
        return usual if is_a_slip else ""


def read_csv(
    path: Path, required: Sequence[str], optional: Sequence[str] = (), *, converts: str = ""
) -> CsvTable:
    """Reads a file whose rows must all be sound. A quoted cell may have line breaks.

    `converts` is a column that may be in any unit, since the caller reads that from its note.
    """
    try:
        data = path.read_bytes()
    except OSError as error:
        raise BadInput(f"{path}: can't be read: {error.strerror}") from error
    return parse_csv(path, data, required, optional, converts)


def parse_csv(
    path: Path, data: bytes, required: Sequence[str], optional: Sequence[str] = (), converts: str = ""
) -> CsvTable:
    """The same for a file's bytes. `path` only names it in errors."""
    lines = lines_of(data)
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
                if why := fault_of_titles(titles, (*required, *optional), converts):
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
    numbers = [at + 1 for at in wanted]
    return CsvTable(path, header, numbers, columns, dict(sorted(broken.items())), others, lines)


def _join_quoted_breaks(path: Path, header: Header, lines: list[str]) -> None:
    """Moves onto its first line each row that has line breaks in a quoted cell, and empties the others."""
    for first in range(header.line, len(lines)):
        if '"' in lines[first] and (why := split_line(lines[first], header.separator)[1]):
            closing = (at for at in range(first + 1, len(lines)) if lines[at].count('"') % 2)
            if (last := next(closing, None)) is None:
                raise BadInput(f"{path} line {first + 1}: {why}")
            lines[first : last + 1] = ["\n".join(lines[first : last + 1])] + [""] * (last - first)


def _marks_in(texts: Iterable[str]) -> list[str]:
    text = "\n".join(texts)
    return [mark for mark, shows in _SHOWS_MARK.items() if shows.search(text)]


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
