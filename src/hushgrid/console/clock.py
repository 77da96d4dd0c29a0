"""The market's time, for a console whose machine's clock is wrong.

A record is dated by the market's time as it is committed. So one that is seen as it comes tells that time.
One alone may be old, as after a pause or during a restore. So it takes two that came at the market's pace.
Until then it goes by its coordinator, if that leads.
"""

import time

from hushgrid.protocol.record import Record
from hushgrid.protocol.timeouts import CLOCK_SLACK_S

_SEEN_WITHIN_S = 1.0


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
        """Returns Unix seconds. Unless the records show the machine's to be far ahead, it takes the later."""
        own = time.time()
        leaders = own - self.reported_error_s
        markets = leaders if self._offset_s is None else time.monotonic() + self._offset_s
        return max(each for each in (own, leaders, markets) if each <= markets + CLOCK_SLACK_S)

    def at_the_latest(self) -> float:
        """A record is seen a little after its commit, so a time that comes from records may be behind."""
        if self._offset_s is None:
            return self.now()
        ahead_s = time.time() - self.reported_error_s - (time.monotonic() + self._offset_s)
        return self.now() + (0.0 if 0 <= ahead_s <= CLOCK_SLACK_S else _SEEN_WITHIN_S)
