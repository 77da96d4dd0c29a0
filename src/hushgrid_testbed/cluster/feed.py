"""Gives each host its own agents' bids, and nobody else's.

A feed is one file: for each interval the int64 offsets at which its bids start and end, then the bids. A
host reads one interval when its gate closes and not before, and needs no Parquet reader.
"""

from collections.abc import Iterable, Iterator, Sequence
from contextlib import ExitStack
from functools import lru_cache
from pathlib import Path

import numpy as np

from hushgrid.market.bids import Bids
from hushgrid.market.setpoints import Setpoints
from hushgrid.market.units import Index, Ints

_SPAN_BYTES = 16


def write_feeds(paths: Sequence[Path], host: Index, intervals: int, each_interval: Iterable[Bids]) -> None:
    """`paths` is by host and `host` by agent."""
    spans = np.zeros((len(paths), intervals, 2), np.int64)
    narrow = host.astype(np.min_scalar_type(len(paths)))  # NumPy sorts 16-bit keys in linear time
    with ExitStack() as stack:
        files = [stack.enter_context(path.open("wb")) for path in paths]
        for file in files:
            file.seek(intervals * _SPAN_BYTES)
        for interval, bids in enumerate(each_interval):
            for number, own in enumerate(_by_host(bids, narrow[bids.agent], len(paths))):
                start = files[number].tell()
                spans[number, interval] = start, start + files[number].write(own.to_bytes())
        for file, own_spans in zip(files, spans, strict=True):
            file.seek(0)
            file.write(own_spans.tobytes())


def _by_host(bids: Bids, host_of_row: np.ndarray, hosts: int) -> Iterator[Bids]:
    ends = np.cumsum(np.bincount(host_of_row, minlength=hosts))
    for rows in np.split(np.argsort(host_of_row, kind="stable"), ends[:-1]):
        yield _own(bids, rows)


def _own(bids: Bids, rows: Ints) -> Bids:
    device = bids.device[rows]
    used = np.bincount(device, minlength=len(bids.names)) > 0  # device names are a home's secret too
    return Bids(
        tuple(bids.names[number] for number in np.flatnonzero(used)),
        bids.agent[rows],
        (np.cumsum(used, dtype=np.int32) - np.int32(1))[device],
        *(column[rows] for column in (bids.p_max_kw, bids.p_min_kw, bids.price_lo, bids.price_hi)),
    )


class Feed:
    """The `Equipment` of a stand-in host."""

    def __init__(self, path: Path, intervals: int):
        self._path, self._intervals = path, intervals

    def bids(self, interval: int, agents: Index) -> Bids:
        bids = self._read(interval)
        wanted = np.isin(bids.agent, agents, kind="table")
        return bids if wanted.all() else bids.select(wanted)

    def act(self, setpoints: Setpoints) -> None:
        """There are no devices. The journal shows what they would have done."""

    def _read(self, interval: int) -> Bids:
        if not 0 <= interval < self._intervals:
            return Bids.from_rows([])
        with self._path.open("rb") as file:
            file.seek(interval * _SPAN_BYTES)
            start, end = np.frombuffer(file.read(_SPAN_BYTES), np.int64).tolist()
            file.seek(start)
            return Bids.from_bytes(file.read(end - start))


class SharedFeed(Feed):
    """The `Equipment` of all of an emulator's homes. An interval is read when the first of them asks."""

    def __init__(self, path: Path, intervals: int):
        super().__init__(path, intervals)
        self._by_agent = lru_cache(maxsize=2)(self._read_by_agent)

    def bids(self, interval: int, agents: Index) -> Bids:
        bids, order, in_order = self._by_agent(interval)
        firsts, ends = in_order.searchsorted(agents), in_order.searchsorted(agents, "right")
        return _own(
            bids, np.concatenate([order[:0], *(order[a:b] for a, b in zip(firsts, ends, strict=True))])
        )

    def _read_by_agent(self, interval: int) -> tuple[Bids, Ints, Index]:
        bids = self._read(interval)
        order = np.argsort(bids.agent, kind="stable")
        return bids, order, bids.agent[order]
