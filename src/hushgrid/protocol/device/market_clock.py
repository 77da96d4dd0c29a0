"""A host's two times: its *own*, which closes its gates, and the market's, by which records are overdue.

Each `Commit` gives bounds on the market's time, which hold however long it was on its way. The host carries
them forward on its monotonic clock. So a jump of its wall clock expires no setpoint, and keeps none fresh.

The bounds are the operator's word, though. So the host's own time is its wall clock as it stood at the start,
or when it last agreed with them. The operator can confirm that clock, but never move it.

A jump may also mean that the machine was suspended, and that the monotonic clock is behind. So the
host then takes no record and joins no pass until it has a `Commit` that was sent after the jump. For the
interval that is under way it needs more than that: see `time_check`.
"""

import logging
import math

from hushgrid.protocol import timeouts
from hushgrid.protocol.clocks import WallClock
from hushgrid.protocol.messages import Commit
from hushgrid.protocol.step import Context

log = logging.getLogger(__name__)


class MarketClock:
    def __init__(self, context: Context, slack_s: float) -> None:
        self._context = context
        self.slack_s = slack_s
        self._least_offset_s = -math.inf
        self._most_offset_s = math.inf
        self.wall_offset_s = context.wall() - context.now()
        self.own_offset_s = self.wall_offset_s
        """Both are from the monotonic clock, and move only in `tick`."""
        self._wall = WallClock(context)
        self.jumps = 0
        self._jumped_at = math.inf
        self.jump = 0
        """The number of a jump that nothing has explained yet, or zero."""
        self.is_in_doubt = False
        """Since its last jump, the host has neither had its time borne out nor joined an interval."""
        self.problem: str | None = None
        """Why the host sits out."""

    @property
    def is_confirmed(self) -> bool:
        return self._agrees(self.own_offset_s)

    @property
    def may_have_slept(self) -> bool:
        """No leader has said otherwise, although one has had the time."""
        return self.jump > 0 and self._context.now() > self._jumped_at + timeouts.RECORD_SLACK_S

    @property
    def can_vouch(self) -> bool:
        """Whether its own time may bear out another's. Hosts that have slept together would all agree."""
        return not (self.is_in_doubt and self.wall_offset_s > self.own_offset_s + self.slack_s / 2)

    def notice_a_jump(self) -> bool:
        if has_jumped := self._wall.has_jumped(self.slack_s):
            self.jumps += 1
            self.is_in_doubt = True
            self.jump, self._jumped_at = self.jumps, self._context.now()
        return has_jumped

    def hear(self, commit: Commit) -> None:
        """One that answers `jump`, if there is one."""
        now, self.jump = self._context.now(), 0
        self._least_offset_s = commit.clock - now
        self._most_offset_s = commit.clock - min(now, commit.uptime_s)

    def is_borne_out(self, auditors_time: float, asked_at: float) -> bool:
        """Whether the wall clock agrees with a time that the auditor gave since then. If so, it counts."""
        now = self._context.now()
        least_s, most_s = auditors_time - now, auditors_time - asked_at
        if agrees := least_s - self.slack_s <= self._context.wall() - now <= most_s + self.slack_s:
            self.own_offset_s = self._context.wall() - now
        return agrees

    def tick(self) -> None:
        self.wall_offset_s = self._context.wall() - self._context.now()
        if self._agrees(self.wall_offset_s):
            self.own_offset_s, self.jump = self.wall_offset_s, 0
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

    def own(self) -> float:
        return self._context.now() + self.own_offset_s

    def latest_own(self) -> float:
        """What its own time may have reached by now. It is for ending things, and may go back."""
        return max(self.own(), self._context.wall()) if self.may_have_slept else self.own()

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
            self._least_offset_s - self.slack_s <= offset_s <= self._most_offset_s + self.slack_s < math.inf
        )
