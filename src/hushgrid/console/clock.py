"""The market's time, for a console whose machine's clock is wrong.

A record is dated by the market's time as it is committed. So one that is seen as it comes tells that time.
One alone may be old, as after a pause or during a restore. So it takes two that came at the market's pace.
The later must be fresh, since stale ones can all be equally late, as when the auditor's clock is slow.
Until then it goes by its coordinator, if that leads, or else by the auditor.
"""

import time
from collections.abc import Callable

from hushgrid.protocol.record import Record
from hushgrid.protocol.timeouts import CLOCK_SLACK_S

_SEEN_WITHIN_S = 1.0


class Clock:
    def __init__(self, auditors_time: Callable[[], float | None]) -> None:
        self.reported_error_s: float | None = None
        """How far the coordinator finds the machine's clock to be ahead, if it leads and can tell."""
        self._auditors_time = auditors_time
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
        if before and head.status != "stale":
            apart_s, waited_s = head.committed_at - before[0], now - before[1]
            if abs(apart_s - waited_s) < min(CLOCK_SLACK_S, apart_s) / 2:
                self._offset_s = head.committed_at - now

    def now(self) -> float:
        """Returns Unix seconds. Of the clocks that are not far ahead of the best, it takes the latest."""
        own = time.time()
        leaders = own - (self.reported_error_s or 0.0)
        heard = self._heard()
        markets = leaders if heard is None else heard
        return max(each for each in (own, leaders, markets) if each <= markets + CLOCK_SLACK_S)

    def at_the_latest(self) -> float:
        """A record or an answer is seen a little late, so a time that comes from those may be behind."""
        if (heard := self._heard()) is None:
            return self.now()
        ahead_s = time.time() - (self.reported_error_s or 0.0) - heard
        return self.now() + (0.0 if 0 <= ahead_s <= CLOCK_SLACK_S else _SEEN_WITHIN_S)

    def _heard(self) -> float | None:
        """Returns the time by the records, or else by the auditor unless this machine's leader knows it."""
        if self._offset_s is not None:
            return time.monotonic() + self._offset_s
        return self._auditors_time() if self.reported_error_s is None else None
