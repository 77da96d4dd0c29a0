"""A gateway's CSV or Parquet file, as columns of cells. Nothing in one row can spoil another.

So a CSV row is one line, whatever its quotes say, and bytes that are not UTF-8 become `UNREADABLE`.
"""

import csv
import io
import os
from collections import Counter
from collections.abc import Sequence
from contextlib import suppress
from difflib import get_close_matches
from itertools import takewhile
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from hushgrid.market.bids import MAX_ROWS
from hushgrid.system.errors import BadInput

NUMBERS = ("p_max_kw", "p_min_kw", "price_lo", "price_hi")
END = "end"
UNREADABLE = "\N{REPLACEMENT CHARACTER}"

_REQUIRED = ("agent", "device", *NUMBERS)
_MAX_FILE_BYTES = 1 << 29


class BidTable(NamedTuple):
    columns: dict[str, np.ndarray]
    broken: dict[int, str]
    """By row, from 0: why its cells are only a guess."""
    numbers: Sequence[int]
    """Each row's number in the file."""
    is_cut_short: bool = False
    """Or may be: its last line does not end. Then any agent may have lost rows."""
    has_end: bool = False
    """Its last line is `END`, so it is whole."""
    version: tuple[int, int] | None = None
    """Of a CSV file: another for each time that it is written. Parquet has an end of its own."""
    continued: frozenset[int] = frozenset()
    """The rows that are the rest of the one before, which a line break in a cell has split."""
    swallowed: frozenset[int] = frozenset()
    """Empty rows, each of which stands for any that the line before it has swallowed."""


def read_table(path: Path) -> BidTable:
    """Raises `BadInput` if the file can't be used at all."""
    try:
        if path.stat().st_size > _MAX_FILE_BYTES:
            raise ValueError(f"it is over {_MAX_FILE_BYTES >> 20} MiB; leave past intervals out")
        table = _read_csv(path) if path.suffix == ".csv" else _read_parquet(path)
    except (OSError, ValueError, csv.Error) as error:
        raise BadInput(f"{path}: {error}") from error
    if missing := [name for name in _REQUIRED if name not in table.columns]:
        raise BadInput(f"{path}: column {missing[0]} is missing")
    return table


def _check_columns(names: list[str]) -> None:
    """If `interval` is mistyped, the rows of all intervals would add up to one bid."""
    for name in ("interval", *_REQUIRED):
        if names.count(name) > 1:
            raise ValueError(f"column {name} comes twice: keep only one")
    if "interval" in names:
        return
    for name in names:
        if "interval" in name.lower() or get_close_matches(name.lower(), ["interval"], cutoff=0.75):
            raise ValueError(f"column {name!r} looks like interval: name it just that, or something else")


def _read_csv(path: Path) -> BidTable:
    with path.open("rb") as file:
        data = io.BytesIO(file.read().replace(b"\xff\xff\xff", b"\0\0\0"))  # erased flash is like zeros
        found = os.fstat(file.fileno())
    with io.TextIOWrapper(data, "utf-8-sig", errors="replace") as text:
        every_line = text.read().split("\n")
    lines = [line for line in every_line if line.strip()]
    if has_end := bool(lines) and lines[-1].strip() == END:
        lines.pop()
    header = _cells(lines.pop(0)) if lines else []
    _check_columns(header)
    rows: list[list[str]] = []
    broken, widths, numbers, swallowed = {}, [], [], set()
    for in_file in _worth_reading(header, lines):
        number, line = len(rows), lines[in_file]
        try:
            cells = _cells(line)
        except csv.Error as error:
            cells = line.replace('"', "").split(",")
            broken[number] = f"it has a stray quote, or a cell that is too long ({error})"
        widths.append(len(cells))
        if len(cells) != len(header):
            broken.setdefault(number, f"it has {len(cells)} cells, and the header has {len(header)}")
            cells = (cells + [""] * len(header))[: len(header)]
        rows.append(cells)
        numbers.append(in_file)
        if "\0" in line or (number in broken and (UNREADABLE in line or widths[-1] >= 2 * len(header) - 1)):
            broken[number + 1] = broken.setdefault(number, "it has zero bytes or 0xFF, as after a power cut")
            swallowed.add(number + 1)
            rows.append([""] * len(header))
            numbers.append(in_file)
            widths.append(len(header) + 1)  # so that it continues no row
    is_cut_short = bool(every_line[-1].strip()) and not has_end
    if is_cut_short and rows and numbers[-1] == len(lines) - 1:
        broken[len(rows) - 1] = "it does not end in a line break"
    columns = np.array(rows, object).reshape(len(rows), len(header)).T
    named, version = dict(zip(header, columns, strict=True)), (found.st_ino, found.st_mtime_ns)
    continued = _continued(sorted(broken), widths, len(header))
    return BidTable(named, broken, numbers, is_cut_short, has_end, version, continued, frozenset(swallowed))


def _continued(broken: list[int], widths: list[int], whole: int) -> frozenset[int]:
    """Broken rows that follow each other, and have together just the cells of one."""
    continued: list[int] = []
    run: list[int] = []
    width = 0
    for row in broken:
        if run and row == run[-1] + 1 and width + widths[row] - 1 <= whole:
            run.append(row)
            width += widths[row] - 1
        else:
            run, width = [row], widths[row]
        if width == whole:
            continued += run[1:]
            run = []
    return frozenset(continued)


def _worth_reading(header: list[str], lines: list[str]) -> Sequence[int]:
    """Of a bid with too many rows, only enough to show that. The rest would use up everyone's time."""
    leading = list(takewhile(("interval", "agent").__contains__, header))
    if "agent" not in leading or ("interval" in header) != ("interval" in leading):
        return range(len(lines))
    seen: Counter[tuple[str, ...]] = Counter()
    numbers = []
    for number, line in enumerate(lines):
        bid = tuple(line.split(",", len(leading))[: len(leading)])
        if seen[bid] <= MAX_ROWS:
            seen[bid] += 1
            numbers.append(number)
    return numbers


def _cells(line: str) -> list[str]:
    return next(csv.reader([line], skipinitialspace=True, strict=True))


def _read_parquet(path: Path) -> BidTable:
    try:  # it is large and slow to import, so only hosts that are given Parquet pay for it
        import pyarrow as pa
        import pyarrow.parquet as pq
    except ImportError as error:
        raise ValueError("reading Parquet needs pyarrow: install that, or write bids.csv") from error

    def cells(column: Any) -> Any:
        if pa.types.is_dictionary(column.type):  # whose nulls would come out as another row's value
            column = column.cast(column.type.value_type)
        with suppress(pa.ArrowException, UnicodeDecodeError):
            if "binary" not in str(column.type):
                return column.to_numpy()
        texts = column.cast(pa.binary()).fill_null(b"").to_pylist()
        return np.array([text.decode(errors="replace") for text in texts], object)

    try:
        file = pq.ParquetFile(path, page_checksum_verification=True)
        _check_columns(file.schema_arrow.names)
        table = file.read(["interval", *_REQUIRED], use_threads=False)
        columns = {name: cells(table[name]) for name in table.column_names}
        if "device" in columns:
            columns["device"] = np.where(
                table["device"].is_null().to_numpy(), UNREADABLE, columns["device"].astype(object)
            )
        return BidTable(columns, {}, range(len(table)))
    except pa.ArrowException as error:
        raise ValueError(f"not a readable Parquet file: {error}") from error
