"""The time by which a host judges that a record is too old, or overdue.

A host whose own clock had jumped ahead would expire every setpoint as soon as it got it, while the market
counted on it. One whose clock had fallen behind would never mark them stale. So each `Commit` gives bounds on
the market's time, which hold however long it was on its way. The host carries them forward on its monotonic
clock, and believes its own wall clock only while that is near them.

The bounds are the operator's word, though, so gates go by the host's *own* time: its wall clock as it stood
at the start, or when it last agreed with them. The operator can confirm that clock, but never move it.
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
        self._own_offset_s = context.wall() - context.now()

    def hear(self, commit: Commit) -> None:
        now = self._context.now()
        self._least_offset_s = commit.clock - now
        self._most_offset_s = commit.clock - min(now, commit.uptime_s)
        if self._wall_is_believed():
            self._own_offset_s = self._context.wall() - now

    def own(self) -> float:
        wall, carried = self._context.wall(), self._context.now() + self._own_offset_s
        return wall if abs(wall - carried) <= timeouts.CLOCK_SLACK_S else carried

    def read(self) -> float:
        if self._wall_is_believed():
            return max(self._context.wall(), self._context.now() + self._least_offset_s)
        return self._context.now() + self._most_offset_s

    def latest(self) -> float:
        """What the market's time may have reached by now, even if the wall clock is behind."""
        return max(self.read(), self._context.now() + self._most_offset_s)

    def _wall_is_believed(self) -> bool:
        offset_s = self._context.wall() - self._context.now()
        return (
            self._least_offset_s - timeouts.CLOCK_SLACK_S
            <= offset_s
            <= self._most_offset_s + timeouts.CLOCK_SLACK_S
        )
