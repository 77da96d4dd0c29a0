"""Reads the auditor's log in order, and finds each interval's warnings."""

import logging
import time
from collections.abc import Iterator
from typing import NamedTuple

from hushgrid.ledger.audit.log import AuditReader
from hushgrid.protocol.auditor.log import IntervalLog
from hushgrid.protocol.auditor.warnings import WINDOW, AuditWarning, Lookout
from hushgrid.protocol.ledger import Unavailable

log = logging.getLogger(__name__)

POLL_S = 1.0
_AT_ONCE = 16


class Reviewed(NamedTuple):
    log: IntervalLog
    warnings: list[AuditWarning]


class Review:
    """Calls block, and may raise `Unavailable`. The next call carries on from there."""

    def __init__(self, reader: AuditReader, first: int) -> None:
        self._reader = reader
        self._first = first
        self._next = first - WINDOW  # its warnings depend on these
        self._lookout = Lookout()
        self.unfinished: list[Reviewed] = []
        """The newest interval, if it has no record yet. It gets its warnings once it is over."""

    def finished(self) -> Iterator[Reviewed]:
        """Those from `first` on that are over, and that no earlier call gave."""
        while logs := self._reader.read(self._next, _AT_ONCE):
            over = logs if logs[-1].committed else logs[:-1]
            self.unfinished = [
                Reviewed(each, []) for each in logs[len(over) :] if each.interval >= self._first
            ]
            for each in over:
                self._next = each.interval + 1
                warnings = self._lookout.see(each)
                if each.interval >= self._first:
                    yield Reviewed(each, warnings)
            if len(logs) < _AT_ONCE:
                return


def review_newest(reader: AuditReader, intervals: int) -> Review:
    return Review(reader, (reader.newest_interval() or 0) + 1 - intervals)


def log_warnings(reader: AuditReader) -> None:
    """For ever, so give it a thread and a reader of its own. Then auditing never waits for it."""
    review = None
    while True:
        time.sleep(POLL_S)
        try:
            review = review or review_newest(reader, 2)
            for _, warnings in review.finished():
                for warning in warnings:
                    fields = {"warning": warning.code, "interval": warning.interval}
                    log.warning(warning.message, extra={"fields": fields})
        except Unavailable as error:
            log.debug("can't look for warnings: %s", error)
