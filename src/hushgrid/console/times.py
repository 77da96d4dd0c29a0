"""The times of the intervals, as whichever coordinator led them has stored them."""

import time
from collections.abc import Sequence

from hushgrid.ledger.times import StoredTimes
from hushgrid.protocol.record import Record
from hushgrid.protocol.times import IntervalTimes

_PROMPT_FOR_S = 30.0
"""For so long after a record, it looks for its times at every poll, and from then on once in as long."""


class Times:
    def __init__(self, store: StoredTimes) -> None:
        self.recent: dict[int, IntervalTimes] = {}
        """Those of the recent records, in order. It is replaced whole."""
        self._store = store
        self._unread_from = 0
        self._head: Record | None = None
        self._head_seen_at = self._read_at = 0.0

    def poll(self, records: Sequence[Record]) -> None:
        """Reads until it has all of the newest record's times. May raise `Unavailable`."""
        if not records:
            return
        first, head, now = records[0].interval, records[-1], time.monotonic()
        if head != self._head:
            self._head, self._head_seen_at = head, now
            self._unread_from = min(self._unread_from, head.interval)
        is_due = not self._head_seen_at + _PROMPT_FOR_S < now < self._read_at + _PROMPT_FOR_S
        if is_due and self._unread_from <= head.interval:
            found = self._store.read(max(first, self._unread_from), head.interval + 1)
            self._read_at = now
            whole = (each.interval + 1 for each in found.values() if each.clearing_s is not None)
            self._unread_from = max(whole, default=self._unread_from)
            merged = sorted((self.recent | found).items())
            self.recent = {interval: each for interval, each in merged if first <= interval <= head.interval}

    def between(self, first: int, end: int) -> dict[int, IntervalTimes]:
        """Blocks, and may raise `Unavailable`."""
        return self._store.read(first, end)

    def find(self, interval: int | str) -> IntervalTimes | None:
        """Takes a number, "newest" or "slowest". It blocks, and may raise `Unavailable`, for an old one."""
        if isinstance(interval, int):
            return self.recent.get(interval) or self.between(interval, interval + 1).get(interval)
        return self.newest() if interval == "newest" else max(self.recent.values(), key=_took_s, default=None)

    def newest(self) -> IntervalTimes | None:
        """Returns the newest whose delivery has ended."""
        return next((each for each in reversed(self.recent.values()) if each.clearing_s is not None), None)


def _took_s(times: IntervalTimes) -> float:
    return sum(step.took_s for step in times.steps)


def none_are_kept(interval: int | str) -> str:
    if isinstance(interval, str):
        return "No recent interval has its times yet."
    return f"No times are kept of interval {interval}. It is too new or too old, or its leader stored none."


def clearing_times(times: dict[int, IntervalTimes]) -> dict[int, float]:
    return {interval: each.clearing_s for interval, each in times.items() if each.clearing_s is not None}
