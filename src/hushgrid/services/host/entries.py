"""A host's journal as its jobs use it, on a disk that may be damaged, slow or full.

An entry that is damaged is set aside, and the host carries on as if it had never been saved. One that a full
disk refuses waits in memory, in order.
"""

import logging
import math
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import TypeVar

import msgspec

from hushgrid.protocol.record import BadRecord
from hushgrid.protocol.step import Senses
from hushgrid.services.host.journal import Entry, Journal, Kind
from hushgrid.services.host.journal_entry import Damaged

log = logging.getLogger(__name__)

T = TypeVar("T")

_MAX_UNSAVED = 64
_RIDER_WAITS_S = 5.0
_REPORT_DAMAGE_FOR_S = 86_400.0


class Entries:
    def __init__(self, journal: Journal, senses: Senses) -> None:
        self.journal = journal
        self.rider_due_at = math.inf
        """When `retry` saves the rider, if no other save has taken it along. Any thread may read this."""
        self._rider: Entry | None = None
        self._senses = senses
        self._unsaved: deque[Entry] = deque()
        self._is_put_off = False
        self._set_aside_at: list[float] = []

    @property
    def has_unsaved(self) -> bool:
        return bool(self._unsaved)

    @property
    def damaged(self) -> int:
        """How many were set aside in the last day."""
        return sum(at > self._senses.now() - _REPORT_DAMAGE_FOR_S for at in self._set_aside_at)

    def intervals(self, kind: Kind) -> list[int]:
        waiting = (interval for each, interval, _ in self._unsaved if each == kind)
        return sorted({*self.journal.intervals(kind), *waiting})

    def load(self, kind: Kind, interval: int, parse: Callable[[bytes], T]) -> T | None:
        waiting = (data for *name, data in reversed(self._unsaved) if name == [kind, interval])
        try:
            data = next(waiting, None) or self.journal.load(kind, interval)
            return None if data is None else parse(data)
        except Damaged as error:
            self._set_aside(kind, interval, str(error))
        except (msgspec.DecodeError, BadRecord):
            self._set_aside(kind, interval, f"{kind}/{interval} is from another release")
        return None

    def save(self, kind: Kind, interval: int, data: bytes) -> None:
        """Saves an entry, now or as soon as the disk allows."""
        if len(self._unsaved) >= _MAX_UNSAVED:
            del self._unsaved[_MAX_UNSAVED // 2]  # the oldest are of the last interval that it took part in
        self._unsaved.append((kind, interval, data))
        if not self._is_put_off or len(self._unsaved) >= _MAX_UNSAVED:
            self.retry()

    def save_now(self, kind: Kind, interval: int, data: bytes, bids: bytes | None = None) -> None:
        """Saves an entry after all that are waiting. Raises `OSError` if the disk can't."""
        self._flush()
        if self._rider is None or bids is None:
            return self.journal.save(kind, interval, data, bids)
        run: list[Entry] = [self._take_the_rider(), ("bids", interval, bids), (kind, interval, data)]
        while run:
            del run[: self.journal.save_run(run)]

    def save_as_a_rider(self, kind: Kind, interval: int, data: bytes) -> None:
        """Lets an entry that nothing depends on wait a moment for the sync of the next gate's bids."""
        if self._rider:
            self.save(*self._take_the_rider())
        self._rider, self.rider_due_at = (kind, interval, data), self._senses.now() + _RIDER_WAITS_S

    @contextmanager
    def put_off(self, is_put_off: bool) -> Iterator[None]:
        """Lets the entries that are saved meanwhile wait for the next, so that a run takes one sync."""
        self._is_put_off = is_put_off
        try:
            yield
        finally:
            self._is_put_off = False

    @contextmanager
    def together(self) -> Iterator[None]:
        """Saves the entries that are given meanwhile only at the end, with one sync."""
        was_put_off, self._is_put_off = self._is_put_off, True
        try:
            yield
        finally:
            self._is_put_off = was_put_off
            if not was_put_off:
                self.retry()

    def retry(self) -> None:
        if self._rider and self._senses.now() >= self.rider_due_at:
            self._unsaved.append(self._take_the_rider())
        with reporting_a_full_disk():
            self._flush()

    def _take_the_rider(self) -> Entry:
        assert self._rider
        rider, self._rider, self.rider_due_at = self._rider, None, math.inf
        return rider

    def _flush(self) -> None:
        while self._unsaved:
            for _ in range(self.journal.save_run(list(self._unsaved))):
                self._unsaved.popleft()

    def _set_aside(self, kind: Kind, interval: int, why: str) -> None:
        log.error("the journal's %s; setting it aside. If this goes on, replace the disk", why)
        self._set_aside_at = [*self._set_aside_at[-9999:], self._senses.now()]
        try:
            self.journal.set_aside(kind, interval)
        except OSError as error:
            log.error("it can't be moved, and is ignored where it is: %s", error)


@contextmanager
def reporting_a_full_disk() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        log.error("the journal can't be written; free some disk space: %s", error)
