"""A scenario's table of bids, read and written an interval at a time.

Every row is checked as it is read. Rows may come in any order, and the file may be far larger than memory:
a sweep collects a window of intervals, and gives each up as soon as it is complete. A file in interval
order is read once and holds one interval in memory. A shuffled one is read once for each window.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from functools import cached_property
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from hushgrid.market.bids import MAX_ROWS, Bids
from hushgrid.market.units import MAX_AGENT_KW, MAX_FLEET_KW, Index, Ints
from hushgrid.system.errors import BadInput
from hushgrid_testbed.scenario.columns import Chunk, ColumnFile, Kind, table_path

WINDOW_ROWS = 24_000_000  # about 1 GB

_NUMBERS = ("p_max_kw", "p_min_kw", "price_lo", "price_hi")
BID_KINDS: dict[str, Kind] = {"agent": "int32", "device": "string"}
BID_KINDS.update(dict.fromkeys(_NUMBERS, "float64"))
_KINDS: dict[str, Kind] = {"interval": "int32", **BID_KINDS}
_NO_ROWS = [np.empty(0, np.int32)] * 2 + [np.empty(0, np.float64)] * 4

Columns = list[np.ndarray]


class BidFile:
    def __init__(self, path: Path, intervals: int, agents: int):
        self._file = ColumnFile(path, _KINDS)
        self._intervals, self._agents = intervals, agents
        self._agents_file = table_path(path.parent, "agents").name
        self._names: dict[str, int] = {}

    def read(self, first: int, stop: int) -> Iterator[Bids]:
        """The bids of each interval from `first` until `stop`."""
        rows_before = np.concatenate([[0], np.cumsum(self._census[0])])
        while first < stop:
            fits = int(np.searchsorted(rows_before, rows_before[first] + WINDOW_ROWS, "right")) - 1
            end = min(stop, max(first + 1, fits))
            yield from self._sweep(first, end)
            first = end

    @cached_property
    def _census(self) -> tuple[Ints, list[tuple[int, int]]]:
        """How many rows each interval has, and each row group's lowest and highest interval."""
        rows, spans = np.zeros(self._intervals, np.int64), []
        for group in range(self._file.groups):
            low, high = self._intervals, -1
            for chunk in self._file.chunks(group, ["interval"]):
                interval = _within(chunk, "interval", self._intervals, "scenario.toml has intervals")
                counts = np.bincount(interval)
                rows[: len(counts)] += counts
                low, high = min(low, int(interval.min())), max(high, len(counts) - 1)
            spans.append((low, high))
        return rows, spans

    def _sweep(self, first: int, end: int) -> Iterator[Bids]:
        missing = self._census[0].copy()
        pieces: defaultdict[int, list[Columns]] = defaultdict(list)
        chunks = self._chunks(first, end)
        for interval in range(first, end):
            while missing[interval]:
                chunk = next(chunks)
                for owner, piece in _split(chunk.integers("interval"), self._columns(chunk), first, end):
                    pieces[owner].append(piece)
                    missing[owner] -= len(piece[0])
            columns = map(np.concatenate, zip(_NO_ROWS, *pieces.pop(interval, []), strict=True))
            bids = Bids(tuple(self._names), *columns)
            self._check_range(interval, bids)
            yield bids

    def _chunks(self, first: int, end: int) -> Iterator[Chunk]:
        for group, (low, high) in enumerate(self._census[1]):
            if low < end and high >= first:
                yield from self._file.chunks(group)

    def _columns(self, chunk: Chunk) -> Columns:
        agent = _within(chunk, "agent", self._agents, f"{self._agents_file} has agents")
        return [agent, *bid_columns(chunk, self._names)]

    def _check_range(self, interval: int, bids: Bids) -> None:
        if len(too_long := bids.agents_with_too_many_rows()):
            problem = f"agent {too_long[0]} has over {MAX_ROWS:,} rows in interval {interval}; merge some"
            raise BadInput(f"{self._file.path}: {problem}")
        size_kw = np.maximum(bids.p_max_kw, -bids.p_min_kw)
        with np.errstate(over="ignore"):
            if size_kw.sum() <= MAX_AGENT_KW:
                return
        agent_kw = np.bincount(bids.agent, size_kw)
        agent = int(agent_kw.argmax())
        if agent_kw[agent] > MAX_AGENT_KW:
            excess = f"agent {agent}'s rows add up to {agent_kw[agent]:g} kW", MAX_AGENT_KW
        elif agent_kw.sum() > MAX_FLEET_KW:
            excess = f"all agents' rows add up to {agent_kw.sum():g} kW", MAX_FLEET_KW
        else:
            return
        problem = f"in interval {interval} {excess[0]}, beyond the fixed-point range of {excess[1]:g} kW"
        self._blame(interval, agent, size_kw[bids.agent == agent].max(), problem)

    def _blame(self, interval: int, agent: int, size_kw: float, problem: str) -> None:
        """Raise for the agent's row of this size."""
        for chunk in self._chunks(interval, interval + 1):
            bad = (chunk.integers("interval") == interval) & (chunk.integers("agent") == agent)
            bad &= np.maximum(chunk.floats("p_max_kw"), -chunk.floats("p_min_kw")) == size_kw
            chunk.refuse(bad, lambda _: problem)
        raise BadInput(f"{self._file.path}: {problem}")


def bid_columns(chunk: Chunk, known: dict[str, int]) -> Columns:
    """Those of `Bids` after the agent, checked. New device names are numbered and added to `known`."""
    names, device = chunk.strings("device")
    numbers = np.array([known.setdefault(name, len(known)) for name in names], np.int32)
    p_max, p_min, low, high = (chunk.floats(name) for name in _NUMBERS)
    chunk.refuse(p_min > p_max, lambda at: f"p_min_kw {p_min[at]} is above p_max_kw {p_max[at]}")
    chunk.refuse(low > high, lambda at: f"price_lo {low[at]} is above price_hi {high[at]}")
    return [numbers[device], p_max, p_min, low, high]


def _within(chunk: Chunk, name: str, count: int, source: str) -> Index:
    values = chunk.integers(name)
    unknown = (values < 0) | (values >= count)
    chunk.refuse(unknown, lambda at: f"unknown {name} {values[at]}: {source} 0 to {count - 1}")
    return values


def _split(interval: Index, columns: Columns, first: int, end: int) -> Iterator[tuple[int, Columns]]:
    """The rows of each interval from `first` until `end`."""
    if first <= interval[0] < end and (interval == interval[0]).all():
        yield int(interval[0]), columns
        return
    rows = np.flatnonzero((interval >= first) & (interval < end))
    rows = rows[np.argsort(interval[rows], kind="stable")]
    for run in np.split(rows, np.flatnonzero(np.diff(interval[rows])) + 1):
        if len(run):
            yield int(interval[run[0]]), [column[run] for column in columns]


def write_bids(path: Path, intervals: Iterable[Bids]) -> None:
    schema = pa.schema({name: pa.type_for_alias(kind) for name, kind in _KINDS.items()})
    with pq.ParquetWriter(path, schema, use_dictionary=["interval", "device"]) as writer:
        for interval, bids in enumerate(intervals):
            device = pa.array(bids.names, pa.string()).take(bids.device)
            keys = [np.full(len(bids.agent), interval, np.int32), bids.agent, device]
            writer.write_table(pa.table(keys + [getattr(bids, name) for name in _NUMBERS], schema=schema))
