"""The market's time, for a console whose machine's clock is wrong.

A record is dated by the market's time as it is committed. So one that is seen as it comes tells that time.
One alone may be old, as after a pause or during a restore. So it takes two that came at the market's pace.
Until then it goes by its coordinator, if that leads.
"""

import time

from hushgrid.protocol.record import Record
from hushgrid.protocol.timeouts import CLOCK_SLACK_S


class Clock:
    def __init__(self) -> None:
        self.reported_error_s = 0.0
        """How far the coordinator finds the machine's clock to be ahead."""
        self._seen: tuple[float, float] | None = None
        """The newest record's `committed_at`, and the monotonic time at which it was first seen."""
        self._offset_s: float | None = None
        """From the monotonic clock to the market's."""

    def see(self, head: Record) -> None:
        """Call as soon as the newest record is another."""
        before, now = self._seen, time.monotonic()
        if before and before[0] == head.committed_at:
            return
        self._seen = head.committed_at, now
        if self._offset_s is not None and head.committed_at > now + self._offset_s + CLOCK_SLACK_S:
            self._offset_s = None  # no record comes early, so this machine has been suspended
        if before:
            apart_s, waited_s = head.committed_at - before[0], now - before[1]
            if abs(apart_s - waited_s) < min(CLOCK_SLACK_S, apart_s) / 2:
                self._offset_s = head.committed_at - now

    def now(self) -> float:
        """Unix seconds. The machine's own, unless the records show that to be wrong."""
        own = time.time()
        markets = own - self.reported_error_s if self._offset_s is None else time.monotonic() + self._offset_s
        return own if abs(own - markets) <= CLOCK_SLACK_S else markets
