"""Looks for damage in the ledger without being asked, and collects what its store reports."""

import time
from contextlib import suppress
from itertools import takewhile

from hushgrid.ledger.chain import BrokenChain, last, walk
from hushgrid.ledger.scrub import Scrub
from hushgrid.protocol.ledger import ReportingReader, Unavailable


class Damage:
    """A ledger that can't be reached changes nothing here: what was last found stands."""

    def __init__(self, reader: ReportingReader) -> None:
        self.found: str | None = None
        """Until a whole walk finds nothing."""
        self.reports: list[str] = []
        self._reader = reader
        self._scrub = Scrub(lambda: walk(reader, reader.read_headers))

    def poll(self) -> None:
        with suppress(Unavailable):
            try:
                if self._scrub.step():
                    self.found = None
            except BrokenChain as error:
                self.found = str(error)
            self.reports = self._reader.reports()

    def look(self, for_s: float) -> None:
        """At full speed, for a command that can't wait for the scrub."""
        until = time.monotonic() + for_s
        with suppress(Unavailable):
            self.reports = self._reader.reports()
            try:
                records = walk(self._reader, self._reader.read_headers)
                last(takewhile(lambda _: time.monotonic() < until, records))
            except BrokenChain as error:
                self.found = str(error)
