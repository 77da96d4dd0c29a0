"""The time by which a host judges that a record is too old, or overdue.

A host whose own clock had jumped ahead would expire every setpoint as soon as it got it, while the market
counted on it. One whose clock had fallen behind would never mark them stale. So each `Commit` gives bounds on
the market's time, which hold however long it was on its way. The host carries them forward on its monotonic
clock, and believes its own wall clock only while that is near them.
"""

import math

from hushgrid.protocol import timeouts
from hushgrid.protocol.messages import Commit
from hushgrid.protocol.step import Context


class MarketClock:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._least_offset_s = -math.inf
        self._most_offset_s = math.inf

    def hear(self, commit: Commit) -> None:
        now = self._context.now()
        self._least_offset_s = commit.clock - now
        self._most_offset_s = commit.clock - min(now, commit.uptime_s)

    def read(self) -> float:
        own = self._context.wall()
        earliest = self._context.now() + self._least_offset_s
        latest = self._context.now() + self._most_offset_s
        return (
            max(own, earliest)
            if earliest - timeouts.CLOCK_SLACK_S <= own <= latest + timeouts.CLOCK_SLACK_S
            else latest
        )

    def latest(self) -> float:
        """What the market's time may have reached by now, even if the wall clock is behind."""
        return max(self.read(), self._context.now() + self._most_offset_s)
