"""A host's two times: its *own*, which closes its gates, and the market's, by which records are overdue.

Each `Commit` gives bounds on the market's time, which hold however long it was on its way. The host carries
them forward on its monotonic clock. So a jump of its wall clock expires no setpoint, and keeps none fresh.

The bounds are the operator's word, though. So the host's own time is its wall clock as it stood at the start,
or when it last agreed with them. The operator can confirm that clock, but never move it.
"""

import logging
import math

from hushgrid.protocol.messages import Commit
from hushgrid.protocol.step import Context

log = logging.getLogger(__name__)


class MarketClock:
    def __init__(self, context: Context, slack_s: float) -> None:
        self._context = context
        self._slack_s = slack_s
        self._least_offset_s = -math.inf
        self._most_offset_s = math.inf
        self._wall_offset_s = context.wall() - context.now()
        self.own_offset_s = self._wall_offset_s
        """From the monotonic clock. It moves only in `tick`."""
        self.problem: str | None = None
        """Why the host sits out."""

    @property
    def is_confirmed(self) -> bool:
        return self._agrees(self.own_offset_s)

    def hear(self, commit: Commit) -> None:
        now = self._context.now()
        self._least_offset_s = commit.clock - now
        self._most_offset_s = commit.clock - min(now, commit.uptime_s)

    def tick(self) -> bool:
        """Returns whether the wall clock has jumped, which the leader should hear of."""
        before_s = self._wall_offset_s
        self._wall_offset_s = self._context.wall() - self._context.now()
        if self._agrees(self._wall_offset_s):
            self.own_offset_s = self._wall_offset_s
        if self.is_confirmed or self._most_offset_s == math.inf:
            if self.problem:
                log.info("this machine's clock agrees with the market's again")
            self.problem = None
        elif not self.problem:
            ahead_s = self.own_offset_s - self._most_offset_s
            side = "ahead of" if ahead_s > 0 else "behind"
            self.problem = (
                f"this machine's clock is {abs(ahead_s):,.0f} s {side} the market's; set it, by NTP"
            )
            log.warning("sitting out: %s", self.problem)
        return abs(self._wall_offset_s - before_s) > self._slack_s

    def own(self) -> float:
        return self._context.now() + self.own_offset_s

    def read(self) -> float:
        if self._most_offset_s == math.inf:
            return self.own()
        if self.is_confirmed:
            return max(self.own(), self._context.now() + self._least_offset_s)
        return self._context.now() + self._most_offset_s

    def latest(self) -> float:
        """What the market's time may have reached by now, even if the wall clock is behind."""
        return max(self.read(), self._context.now() + self._most_offset_s)

    def _agrees(self, offset_s: float) -> bool:
        """With a `Commit` that it has heard."""
        return (
            self._least_offset_s - self._slack_s <= offset_s <= self._most_offset_s + self._slack_s < math.inf
        )
