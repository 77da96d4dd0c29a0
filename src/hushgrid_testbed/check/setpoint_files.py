"""A run's `setpoints/*.parquet`, an interval at a time, however its rows are split and ordered.

A first sweep reads only the `interval` column, to learn what each row group holds. After that, intervals are
read in windows of a bounded number of rows. A file that can't be read is a finding, and its rows are missing.
"""

from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from hushgrid.market.units import Index
from hushgrid_testbed.check.evidence import Acts
from hushgrid_testbed.check.verdict import Findings

WINDOW_ROWS = 4_000_000
_ROWS_AT_ONCE = 1 << 19
_KINDS = {
    "interval": np.int32,
    "agent": np.int32,
    "device": np.int32,
    "hash": np.int32,
    "setpoint_kw": np.float64,
    "stale": np.bool_,
    "acted_at": np.float64,
    "own_price": np.float64,
}
_TEXT = ("device", "hash")
_MAY_BE_NULL = ("hash", "setpoint_kw", "acted_at", "own_price")
_UNREADABLE = (pa.ArrowException, OSError, ValueError)

Columns = list[np.ndarray]


@dataclass(frozen=True, eq=False)
class _File:
    path: Path
    first: Index
    last: Index
    """By row group: the intervals that it spans."""


class SetpointFiles:
    def __init__(self, folder: Path, intervals: int, found: Findings) -> None:
        self._intervals, self._found = intervals, found
        self._rows = np.zeros(intervals, np.int64)
        self._files: list[_File] = []
        if not folder.is_dir():
            found.add(3, None, f"{folder} is missing")
        for path in sorted(folder.glob("*.parquet")):
            try:
                self._files.append(self._survey(path))
            except _UNREADABLE as error:
                found.add(3, None, f"{path} can't be read: {error}")

    def each_interval(self) -> Iterator[Acts]:
        rows_before, first = np.append(0, np.cumsum(self._rows)), 0
        while first < self._intervals:
            fits = int(np.searchsorted(rows_before, rows_before[first] + WINDOW_ROWS, "right")) - 1
            end = max(first + 1, fits)
            yield from self._window(first, end)
            first = end

    def _survey(self, path: Path) -> _File:
        with pq.ParquetFile(path) as file:
            if missing := [name for name in _KINDS if name not in file.schema_arrow.names]:
                raise ValueError(f"column {missing[0]} is missing")
            spans = np.full((2, file.num_row_groups), -1, np.int32)
            for group in range(file.num_row_groups):
                column = file.read_row_group(group, ["interval"], use_threads=False).column(0)
                interval = _numbers(column, "interval")
                known = (interval >= 0) & (interval < self._intervals)
                if not known.all():
                    what = f"{path} has rows for an interval that the scenario lacks"
                    self._found.add(3, int(interval[known.argmin()]), what)
                if known.any():
                    counts = np.bincount(interval[known])
                    self._rows[: len(counts)] += counts
                    spans[:, group] = interval[known].min(), len(counts) - 1
        return _File(path, *spans)

    def _window(self, first: int, end: int) -> Iterator[Acts]:
        words: dict[str, dict[str | None, int]] = {name: {} for name in _TEXT}
        pieces: list[Columns] = [[np.empty(0, kind) for kind in _KINDS.values()]]
        for file in self._files:
            groups = np.flatnonzero((file.first < end) & (file.last >= first)).tolist()
            try:
                pieces += _read(file.path, groups, range(first, end), words) if groups else []
            except _UNREADABLE as error:
                self._found.add(3, first, f"{file.path} can't be read: {error}")
        interval, *columns = map(np.concatenate, zip(*pieces, strict=True))
        pieces.clear()
        order = np.argsort(interval, kind="stable")
        names, hashes = [name or "" for name in words["device"]], list(words["hash"])
        for rows in np.split(order, np.searchsorted(interval[order], np.arange(first + 1, end))):
            yield Acts(names, hashes, *(column[rows] for column in columns))


def _read(
    path: Path, groups: list[int], intervals: range, words: dict[str, dict[str | None, int]]
) -> Iterator[Columns]:
    with pq.ParquetFile(path, read_dictionary=_TEXT) as file:
        for group in groups:  # one at a time, because a batch can't span two dictionaries cheaply
            for batch in file.iter_batches(_ROWS_AT_ONCE, [group], list(_KINDS), use_threads=False):
                interval = _numbers(batch["interval"], "interval")
                wanted = (interval >= intervals.start) & (interval < intervals.stop)
                rows = batch if wanted.all() else batch.filter(wanted)
                yield [
                    _coded(rows[name], words[name]) if name in _TEXT else _numbers(rows[name], name)
                    for name in _KINDS
                ]


def _numbers(column: pa.Array, name: str) -> np.ndarray:
    """A null becomes NaN."""
    if column.null_count and name not in _MAY_BE_NULL:
        raise ValueError(f"column {name} has nulls")
    return np.asarray(column.cast(pa.from_numpy_dtype(_KINDS[name])).to_numpy(zero_copy_only=False))


def _coded(column: pa.Array, codes: dict[str | None, int]) -> Index:
    """Each row's number in `codes`, which grows to hold new words."""
    if not pa.types.is_dictionary(column.type):
        column = column.cast(pa.string()).dictionary_encode()
    words = [*column.dictionary.cast(pa.string()).to_pylist(), None]
    numbers = np.array([codes.setdefault(word, len(codes)) for word in words], np.int32)
    return np.asarray(numbers[column.indices.fill_null(len(words) - 1).to_numpy()], np.int32)
