"""The console's copy of the ledger: the newest day of records, and a cache of older ones.

- One thread polls the ledger's head, however many clients there are.
- Older records are read in blocks, one at a time and at a bounded rate, and are then kept.
- The newest record ever seen is remembered. A ledger that no longer holds it has been rolled back or forked,
  and that is reported until the record is there again.
"""

import threading
import time
from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import lru_cache
from itertools import pairwise

from hushgrid.console.clock import Clock
from hushgrid.protocol.ledger import LedgerReader, Unavailable
from hushgrid.protocol.record import Record

RECENT_RECORDS = 288
_BLOCK_RECORDS = 96  # fewer than the recent ones, so a block that starts before those is complete
_BLOCKS_KEPT = 16
_BLOCK_GAP_S = 0.05
_BLOCK_WAIT_S = 5.0


@dataclass(frozen=True, eq=False)
class Recent:
    records: tuple[Record, ...] = ()
    """Oldest first, each following the one before."""
    error: str | None = "it has not answered yet"
    lost_interval: int | None = None
    """An interval whose record was once read, and is now missing or different."""

    @property
    def head(self) -> Record | None:
        return self.records[-1] if self.records else None

    @property
    def first(self) -> int:
        return self.records[0].interval if self.records else 0

    @property
    def end(self) -> int:
        return self.first + len(self.records)


class Records:
    def __init__(
        self, reader: LedgerReader, auditors_time: Callable[[], float | None] = lambda: None
    ) -> None:
        self.recent = Recent()
        """Replaced whole, and only when it changes."""
        self.clock = Clock(auditors_time)
        self._reader = reader
        self._newest_seen: Record | None = None
        self._turn = threading.Lock()
        self._block = lru_cache(_BLOCKS_KEPT)(self._read_block)

    def poll(self) -> None:
        before = self.recent
        try:
            head = self._reader.head()
            if before.error is None and head == before.head:
                return
            if head and self._has_just_come(head):
                self.clock.see(head)
            records = self._chain_up_to(head) if head else ()
            recent = Recent(records, None, self._lost_interval())
            if recent.lost_interval is None:
                if self._newest_seen and recent.end <= self._newest_seen.interval:
                    return  # a restore has gone on since the head was read
                self._newest_seen = head
            self.recent = recent
        except Unavailable as error:
            if str(error) != before.error:
                self.recent = replace(before, error=str(error))

    def span(self, recent: Recent, first: int, end: int) -> list[Record]:
        """The records from `first` up to `end`. Blocks, and may raise, only if some are not in `recent`."""
        end = min(end, recent.end)
        found: list[Record] = []
        while (interval := first + len(found)) < min(end, recent.first):
            found += self._older(interval)[: min(end, recent.first) - interval]
        return found + list(recent.records[max(0, first - recent.first) : max(0, end - recent.first)])

    def _chain_up_to(self, head: Record) -> tuple[Record, ...]:
        known = self.recent.records
        if known and 0 <= head.interval - known[-1].interval < RECENT_RECORDS:
            records = known + self._read(known[-1].interval + 1, head.interval + 1)
            if records[-1] == head and _is_chain(records[len(known) - 1 :]):
                return records[-RECENT_RECORDS:]
        self._block.cache_clear()
        records = self._read(max(0, head.interval + 1 - RECENT_RECORDS), head.interval + 1)
        if records[-1] != head or not _is_chain(records):
            raise Unavailable("its newest records do not form a chain; run `hushgrid ledger verify`")
        return records

    def _has_just_come(self, head: Record) -> bool:
        """One that was written while the ledger could not be read has not, nor has one that is put back."""
        seen = self._newest_seen
        return self.recent.error is None and (seen is None or head.interval > seen.interval)

    def _lost_interval(self) -> int | None:
        seen = self._newest_seen
        if seen is not None and self._reader.read(seen.interval, 1) != [seen]:
            self._block.cache_clear()
            return seen.interval
        return None

    def _older(self, interval: int) -> tuple[Record, ...]:
        """From `interval` to the end of its block."""
        if not self._turn.acquire(timeout=_BLOCK_WAIT_S):
            raise Unavailable("too many requests for old records are waiting")
        try:
            return self._block(interval // _BLOCK_RECORDS)[interval % _BLOCK_RECORDS :]
        finally:
            self._turn.release()

    def _read_block(self, block: int) -> tuple[Record, ...]:
        time.sleep(_BLOCK_GAP_S)
        return self._read(block * _BLOCK_RECORDS, (block + 1) * _BLOCK_RECORDS)

    def _read(self, first: int, end: int) -> tuple[Record, ...]:
        records: list[Record] = []
        while (interval := first + len(records)) < end:
            page = self._reader.read(interval, min(end - interval, _BLOCK_RECORDS))
            if not page or any(record.interval != interval + n for n, record in enumerate(page)):
                raise Unavailable(f"records are missing after {interval - 1}; run `hushgrid ledger verify`")
            records += page
        return tuple(records)


def _is_chain(records: tuple[Record, ...]) -> bool:
    return all(later.follows(earlier) for earlier, later in pairwise(records))
