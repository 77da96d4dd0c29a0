"""Reads a Parquet or CSV file as typed NumPy columns, and refuses bad cells by file and row.

Any stored type is accepted if every value survives the cast. Rows count from 0. Other columns are ignored.
A CSV file is held in memory whole, and its empty cells are null.
"""

from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq

from hushgrid.market.units import Flags, Floats, Index
from hushgrid.system.csv_table import CsvTable, read_csv
from hushgrid.system.errors import BadInput

Kind = Literal["int32", "float64", "string"]

_ROWS_AT_ONCE = 1 << 19


@dataclass(frozen=True)
class Chunk:
    """Consecutive rows of a file."""

    path: Path | str
    first_row: int
    batch: pa.RecordBatch
    lines: Sequence[int] = ()
    """Of a CSV file, the line of each of its rows."""

    def refuse(self, bad: Flags, describe: Callable[[int], str]) -> None:
        """Raise for the first bad row, if any. `describe` gets its position in this chunk."""
        if bad.any():
            at = int(bad.argmax())
            line = f" (line {self.lines[self.first_row + at]})" if self.lines else ""
            raise BadInput(f"{self.path} row {self.first_row + at}: {describe(at)}{line}")

    def integers(self, name: str) -> Index:
        stored = self._numbers(name)
        with np.errstate(invalid="ignore"):
            values = stored.astype(np.int32, copy=False)
        if values is not stored:
            self.refuse(values != stored, lambda at: f"{name} is {stored[at]}, not a 32-bit whole number")
        return values

    def floats(self, name: str) -> Floats:
        values = self._numbers(name).astype(np.float64, copy=False)
        self.refuse(~np.isfinite(values), lambda at: f"{name} is {values[at]}, not a finite number")
        return values

    def limits(self, name: str) -> Floats:
        """Infinite where the cell is null, or the column is missing."""
        if name not in self.batch.schema.names:
            return np.full(self.batch.num_rows, np.inf)
        column = self.batch.column(name).cast(pa.float64(), safe=False).fill_null(np.inf)
        values: Floats = column.to_numpy()
        self.refuse(~(values >= 0), lambda at: f"{name} is {values[at]}, and must be at least 0, or null")
        return values

    def strings(self, name: str) -> tuple[list[str], Index]:
        """Distinct values, and each row's position among them."""
        column = self._filled(name)
        if not pa.types.is_dictionary(column.type):
            column = column.dictionary_encode()
        try:
            return column.dictionary.to_pylist(), column.indices.to_numpy().astype(np.int32, copy=False)
        except UnicodeDecodeError as error:
            raise BadInput(f"{self.path}: column {name} is not UTF-8 text") from error

    def _numbers(self, name: str) -> np.ndarray:
        return np.asarray(self._filled(name).to_numpy(zero_copy_only=False))

    def _filled(self, name: str) -> pa.Array:
        column = self.batch.column(name)
        if column.null_count:
            self.refuse(column.is_null().to_numpy(zero_copy_only=False), lambda _: f"{name} is null")
        return column


class ColumnFile:
    def __init__(self, path: Path, required: dict[str, Kind], optional: dict[str, Kind] | None = None):
        self.path = path
        if not path.is_file():
            raise BadInput(f"{path}: no such file")
        is_csv = path.suffix == ".csv"
        self._lines: Sequence[int]
        try:
            source, self._lines = _csv_as_parquet(path, required, optional or {}) if is_csv else (path, ())
            schema = pq.read_schema(source)
            kinds = required | {name: kind for name, kind in (optional or {}).items() if name in schema.names}
            check_columns(path, schema, kinds)
            self._file = pq.ParquetFile(source, read_dictionary=[n for n in kinds if kinds[n] == "string"])
        except (pa.ArrowException, OSError, UnicodeDecodeError) as error:
            raise BadInput(
                f"{path}: not a readable {'CSV' if is_csv else 'Parquet'} file: {error}"
            ) from error
        self.names = list(kinds)
        self.groups = int(self._file.num_row_groups)
        sizes = [self._file.metadata.row_group(group).num_rows for group in range(self.groups)]
        self._first_rows = np.cumsum([0, *sizes]).tolist()

    def chunks(self, group: int, names: Sequence[str] | None = None) -> Iterator[Chunk]:
        """One row group, a bounded number of rows at a time."""
        first_row = self._first_rows[group]
        try:
            for batch in self._file.iter_batches(_ROWS_AT_ONCE, [group], names or self.names):
                if batch.num_rows:
                    yield Chunk(self.path, first_row, batch, self._lines)
                first_row += batch.num_rows
        except (pa.ArrowException, OSError) as error:
            raise BadInput(f"{self.path} row {first_row} or after: the file is damaged: {error}") from error

    def whole(self) -> Chunk | None:
        """Every row, or None if there are none."""
        batches = [chunk.batch for group in range(self.groups) for chunk in self.chunks(group)]
        if not batches:
            return None
        return Chunk(
            self.path, 0, pa.Table.from_batches(batches).combine_chunks().to_batches()[0], self._lines
        )


def table_path(folder: Path, name: str) -> Path:
    """The CSV file if there is one, or else the Parquet file, which need not exist."""
    csv, parquet = folder / f"{name}.csv", folder / f"{name}.parquet"
    if csv.exists() and parquet.exists():
        raise BadInput(f"{parquet}: {csv.name} is there too; remove one of them")
    return csv if csv.exists() else parquet


def check_columns(source: Path | str, schema: pa.Schema, kinds: dict[str, Kind]) -> None:
    for name, kind in kinds.items():
        if (found := schema.names.count(name)) != 1:
            raise BadInput(f"{source}: column {name} ({kind}) is {'repeated' if found else 'missing'}")
        stored = schema.field(name).type
        stored = stored.value_type if pa.types.is_dictionary(stored) else stored
        if kind == "string":
            fits = stored in (pa.string(), pa.large_string(), pa.string_view())
        else:
            fits = pa.types.is_integer(stored) or pa.types.is_floating(stored)
        if not fits and not pa.types.is_null(stored):
            raise BadInput(f"{source}: column {name} is {stored}, and must be {kind}")


def _csv_as_parquet(
    path: Path, required: dict[str, Kind], optional: dict[str, Kind]
) -> tuple[pa.BufferReader, Sequence[int]]:
    """Returns the file as Parquet, so that there is one set of checks, and each row's line.

    Whole numbers are read as floats, which those checks then see row by row.
    """
    types = {
        name: pa.string() if kind == "string" else pa.float64()
        for name, kind in (required | optional).items()
    }
    lines: Sequence[int]
    if (table := _read_if_plain(path, types, list(required))) is not None:
        lines = range(2, len(table) + 2)
    else:
        csv = read_csv(path, list(required), list(optional))
        table, lines = pa.table({name: _column(csv, name, types[name]) for name in csv.cells}), csv.lines
    parquet = pa.BufferOutputStream()
    pq.write_table(table, parquet)
    return pa.BufferReader(parquet.getvalue()), lines


def _column(csv: CsvTable, name: str, kind: pa.DataType) -> pa.Array:
    is_empty = np.array([not cell for cell in csv.cells[name]], np.bool_)
    return pa.array(
        csv.cells[name] if kind == pa.string() else csv.numbers(name, empty=0.0), kind, mask=is_empty
    )


def _read_if_plain(path: Path, types: dict[str, pa.DataType], required: list[str]) -> pa.Table | None:
    """Reads a file that is just as a program writes it, or returns None.

    Programs write the scenarios that have millions of rows, and Arrow reads those several times faster.
    """
    convert = pyarrow.csv.ConvertOptions(column_types=types, null_values=[""], strings_can_be_null=True)
    every_line = pyarrow.csv.ParseOptions(ignore_empty_lines=False)
    try:
        table = pyarrow.csv.read_csv(path, parse_options=every_line, convert_options=convert)
        names = table.column_names
    except (pa.ArrowInvalid, UnicodeDecodeError):
        return None
    if len(set(names)) < len(names) or not set(required) <= set(names) <= set(types):
        return None
    texts = (
        text for name in names if types[name] == pa.string() for text in table[name].unique().to_pylist()
    )
    is_plain = not any(table[name].null_count for name in required)
    return table if is_plain and all(text == text.strip() for text in texts if text) else None
