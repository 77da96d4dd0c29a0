"""A gateway's CSV or Parquet file, as columns. Nothing in one row can spoil the cells of another.

So a CSV row is one line, whatever its quotes say.
"""

import os
import re
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field, replace
from difflib import get_close_matches
from pathlib import Path
from typing import Any

import numpy as np

from hushgrid.market.bids import MAX_ROWS, Bids
from hushgrid.market.units import Flags, Floats, Index, Ints
from hushgrid.services.host.bid_check import CHECK, CHECKED, NUMBERS, checks_of, matching, odd_checks, strays
from hushgrid.system.column_titles import fault_of_titles, places_of
from hushgrid.system.csv_table import UNREADABLE, CsvTable, Header, find_header, lines_of, split_rows
from hushgrid.system.errors import BadInput

NO_NUMBER = -1

_END = "end"
"""A gateway may finish with this line, which is no row."""
_PAGE_WITH_A_CHECKSUM = re.compile(rb"(\x15[\x80-\xff]*[\x00-\x7f]){4}")
"""In Thrift, a Parquet page's header starts with its type, its two sizes and then any checksum."""
_REQUIRED = CHECKED[1:]
_NOT_FINITE = "is not a finite number"
MAX_FILE_BYTES = 1 << 29


@dataclass(frozen=True)
class BidTable:
    bids: Bids
    """Every row. An agent that can't be read is `NO_NUMBER`, and any other number NaN."""
    intervals: Index | None
    written: os.stat_result
    parse_again: Callable[[], tuple[Bids, Index | None]]
    """Returns the first two anew, from the text that was checked."""
    csv: CsvTable | None = None
    rows: Sequence[int] = ()
    """Of a CSV file, each row's number, from 0 below the header."""
    broken: dict[int, str] = field(default_factory=dict)
    """The rows whose cells are only a guess, and why."""
    swallowing: Sequence[int] = ()
    """The rows whose line is so damaged that it may have swallowed others."""
    matches_check: Flags | None = None
    """If the file has a `check` column, whether each row has the right one."""
    is_cut_short: bool = False
    """Its last line has no line break, so it may have lost rows."""
    has_checks: bool = False
    """It has a `check` column, or is Parquet with page checksums."""

    def say(self, row: int, what: str) -> str:
        """Returns what is wrong with a row, with its place, to follow the file's name."""
        if self.csv is None:
            return f"row {row}: {what}"
        return f"row {self.rows[row]}: {what} (line {self.csv.lines[row]})"

    def explain(self, row: int, fault: str) -> str:
        """Returns one of `faults`, with the cell itself if that is a number which can't be read."""
        name, _, rest = fault.partition(" ")
        if self.csv and rest == _NOT_FINITE:
            return f"{fault}: {self.csv.why_no_number(name, row)}"
        return fault

    def faults(self, rows: Ints) -> dict[str, Flags]:
        """Returns what can be wrong with a row by itself, and which of these rows it is wrong with."""
        bids = self.bids
        faults = {f"{name} {_NOT_FINITE}": ~np.isfinite(getattr(bids, name)) for name in NUMBERS}
        faults["p_min_kw is above p_max_kw"] = bids.p_min_kw > bids.p_max_kw
        faults["price_lo is above price_hi"] = bids.price_lo > bids.price_hi
        unreadable = np.array([UNREADABLE in name for name in bids.names], np.bool_)
        faults["device is not in UTF-8, or is null"] = unreadable[bids.device]
        if self.intervals is not None:
            faults["interval is not a whole number from 0 up"] = self.intervals == NO_NUMBER
        whole = ~np.isin(rows, list(self.broken))
        faults = {what: bad[rows] & whole for what, bad in faults.items()}
        for what in set(self.broken.values()):
            faults[what] = np.isin(rows, [row for row, why in self.broken.items() if why == what])
        return faults


def read_table(path: Path, interval: int | None = None) -> BidTable:
    """Raises `BadInput` if the file can't be used at all. Given an interval, it may skip the others' rows."""
    with _opened(path) as (data, written):
        if path.suffix == ".parquet":
            table = BidTable(*_read_parquet(data), written, lambda: _read_parquet(data))
            return replace(table, has_checks=_has_page_checksums(data))
        table = _read_csv(path, data, written, interval)
        if table.csv is None or table.matches_check is None:
            return table
        traced = odd_checks(table.csv.cells, np.flatnonzero(~table.matches_check).tolist())
        return _read_csv(path, data, written, interval, traced) if traced else table


def read_draft(path: Path) -> BidTable:
    """Reads a CSV file that its author says is finished, so that it needs no last line break."""
    with _opened(path) as (data, written):
        return _read_csv(path, data + b"\n", written, None)


@contextmanager
def _opened(path: Path) -> Iterator[tuple[bytes, os.stat_result]]:
    try:
        with path.open("rb") as file:
            if (written := os.fstat(file.fileno())).st_size > MAX_FILE_BYTES:
                raise ValueError(f"it is over {MAX_FILE_BYTES >> 20} MiB; leave past intervals out")
            yield file.read(), written
    except (OSError, ValueError) as error:
        raise BadInput(f"{path}: {error}") from error


def _refuse_mistyped_interval(titles: list[str]) -> None:
    """If `interval` is mistyped, the rows of all intervals would add up to one bid."""
    if places_of(titles, ["interval"]):
        return
    for title in titles:
        if "interval" in title.lower() or get_close_matches(title.lower(), ["interval"], cutoff=0.75):
            raise ValueError(f"column {title!r} looks like interval: name it just that, or something else")


def _read_csv(
    path: Path, data: bytes, written: os.stat_result, interval: int | None, traced: Sequence[str] = ()
) -> BidTable:
    every_line = lines_of(data.replace(b"\xff\xff\xff", b"\0\0\0"))  # erased flash is like zeros
    header = find_header(path, every_line, _REQUIRED, ("interval", CHECK))
    _refuse_mistyped_interval(header.titles)
    if CHECK in header.places and "interval" not in header.places:
        raise ValueError(f"column interval is missing, which a file with a {CHECK} column must have")
    filled = header.rows_in(every_line)
    if has_end := bool(filled) and every_line[filled[-1]].strip(f'{header.separator}" \t').lower() == _END:
        filled.pop()
    rows = _worth_reading(header, [every_line[at] for at in filled], interval, traced)
    table = split_rows(path, header, every_line, [filled[row] for row in rows])
    if CHECK in header.places:
        table = replace(table, are_undamaged=matching)
    broken, swallowing = dict(table.broken), []
    for row, number in enumerate(table.lines):
        if "\0" in (line := every_line[number - 1]) or (row in broken and _is_two_rows(header, line)):
            broken.setdefault(row, "it has zero bytes or 0xFF, as after a power cut")
            swallowing.append(row)

    def numbers() -> dict[str, Floats]:
        return {name: table.numbers_or_nan(name) for name in header.places if name != "device"}

    def again() -> tuple[Bids, Index | None]:
        return _bids_of(table.cells["device"], numbers())

    columns = numbers()
    matches_check = _checked(table, columns) if CHECK in columns else None
    is_cut_short = bool(every_line[-1].strip()) and not has_end and matches_check is None
    if is_cut_short and table.lines[-1:] == [len(every_line)]:
        broken[len(rows) - 1] = "it does not end in a line break"
    for name in NUMBERS:
        columns[name][list(broken)] = np.nan
    bids, intervals = _bids_of(table.cells["device"], columns)
    return BidTable(
        bids,
        intervals,
        written,
        again,
        table,
        rows,
        broken,
        swallowing,
        matches_check,
        is_cut_short,
        CHECK in columns,
    )


def _checked(table: CsvTable, columns: dict[str, Floats]) -> Flags:
    """Returns which rows match their check. A row that has strayed into another bid first loses its agent."""
    matches: Flags = np.equal(columns[CHECK], checks_of(table.cells))
    for row in (lost := strays(table.cells, np.flatnonzero(~matches & ~np.isnan(columns["agent"])).tolist())):
        table.cells["agent"][row], columns["agent"][row] = "damaged", np.nan
    return np.equal(columns[CHECK], checks_of(table.cells)) if lost else matches


def _is_two_rows(header: Header, broken_line: str) -> bool:
    """Whether a broken line may be two, whose line break was lost or overwritten."""
    return UNREADABLE in broken_line or broken_line.count(header.separator) >= 2 * (len(header.titles) - 1)


def _worth_reading(
    header: Header, lines: list[str], interval: int | None, traced: Sequence[str]
) -> Sequence[int]:
    """Returns the rows to read. The rest would use up everyone's time.

    Where checks show that an interval's rows are all there, the other intervals' are not needed, but for
    those with a `traced` check, from whose bid a row may have strayed. Of a bid with too many rows, only
    enough are read to show that.
    """
    rows: Sequence[int] = range(len(lines))
    places, separator = header.places, header.separator
    if interval is None:
        return rows
    if CHECK in places and places["interval"] == 0:
        own, firsts = str(interval), [line.partition(separator)[0] for line in lines]
        others = {first for first in set(firsts) if first.isdigit() and first.lstrip("0") != own.lstrip("0")}
        if traced:
            has_a_check = re.compile("|".join(traced)).search
            firsts = [own if has_a_check(line) else first for first, line in zip(firsts, lines, strict=True)]
        rows = [row for row in rows if firsts[row] not in others] if own in firsts else rows
    leading = sorted(places[name] for name in ("interval", "agent") if name in places)
    if leading != list(range(len(leading))):
        return rows
    bids = [separator.join(lines[row].split(separator, len(leading))[: len(leading)]) for row in rows]
    if max(Counter(bids).values(), default=0) <= MAX_ROWS:
        return rows
    seen = Counter[str]()
    worth = []
    for row, bid in zip(rows, bids, strict=True):
        if seen[bid] <= MAX_ROWS:
            seen[bid] += 1
            worth.append(row)
    return worth


def _bids_of(devices: Sequence[str], columns: dict[str, Floats]) -> tuple[Bids, Index | None]:
    names: dict[str, int] = {}
    device = np.array([names.setdefault(name, len(names)) for name in devices], np.int32)
    bids = Bids(tuple(names), _whole_numbers(columns["agent"]), device, *(columns[name] for name in NUMBERS))
    return bids, _whole_numbers(columns["interval"]) if "interval" in columns else None


def _whole_numbers(values: Floats) -> Index:
    sound = (values >= 0) & (values < 2**31) & (values == np.floor(values))
    return np.where(sound, values, NO_NUMBER).astype(np.int32)


def _floats(cells: np.ndarray) -> Floats:
    """Returns NaN for a cell that is not a number."""
    try:
        return cells.astype(np.float64)
    except (TypeError, ValueError):
        values = np.full(len(cells), np.nan)
        for at, cell in enumerate(cells):
            with suppress(TypeError, ValueError):
                values[at] = float(cell)
        return values


def _read_parquet(data: bytes) -> tuple[Bids, Index | None]:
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
        file = pq.ParquetFile(pa.BufferReader(data), page_checksum_verification=True)
        titles = _parquet_titles(file.schema_arrow.names)
        table = file.read(list(titles.values()), use_threads=False)
        _refuse_a_damaged_footer(file.metadata, table)
        columns = {name: cells(table[title]) for name, title in titles.items()}
        is_null = table[titles["device"]].is_null().to_numpy()
    except pa.ArrowException as error:
        raise ValueError(f"not a readable Parquet file: {error}") from error
    devices = np.where(is_null, UNREADABLE, columns.pop("device").astype(object))
    numbers = {name: _floats(column) for name, column in columns.items()}
    return _bids_of(list(map(str, devices)), numbers)


def _refuse_a_damaged_footer(footer: Any, table: Any) -> None:
    """No checksum covers a footer or a page's header. But a footer says most things twice, or of the rows."""
    import pyarrow.compute as pc

    first, agrees = 0, footer.num_rows == table.num_rows
    for group in map(footer.row_group, range(footer.num_row_groups)):
        for at in range(footer.num_columns):
            chunk, column = group.column(at), footer.schema.column(at)
            if column.path not in table.column_names:
                continue
            agrees &= (chunk.num_values, chunk.physical_type) == (group.num_rows, column.physical_type)
            is_a_number = column.physical_type in ("INT32", "INT64", "FLOAT", "DOUBLE")
            if agrees and is_a_number and (said := chunk.statistics) and said.has_min_max:
                with suppress(NotImplementedError):  # for a dictionary
                    found = pc.min_max(table[column.path].slice(first, group.num_rows)).as_py()
                    agrees &= (found["min"], found["max"]) == (said.min, said.max)
        first += group.num_rows
    if not agrees or first != table.num_rows:
        raise ValueError("not a readable Parquet file: its footer does not match its rows")


def _has_page_checksums(data: bytes) -> bool:
    """Of a readable file. pyarrow verifies the checksums that it finds, but does not say if there are any."""
    import pyarrow as pa
    import pyarrow.parquet as pq

    file = pq.read_metadata(pa.BufferReader(data))
    groups = map(file.row_group, range(file.num_row_groups))
    chunks = (group.column(at) for group in groups if group.num_rows for at in range(group.num_columns))
    return all(_PAGE_WITH_A_CHECKSUM.match(data, chunk.data_page_offset) for chunk in chunks)


def _parquet_titles(titles: list[str]) -> dict[str, str]:
    """Returns what the file calls each column that is read."""
    _refuse_mistyped_interval(titles)
    places = places_of(titles, CHECKED)
    if why := fault_of_titles(titles, CHECKED):
        raise ValueError(why)
    for name in _REQUIRED:
        if name not in places:
            raise ValueError(f"column {name} is missing")
    return {name: titles[found[0]] for name, found in places.items()}
