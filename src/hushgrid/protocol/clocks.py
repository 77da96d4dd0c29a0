"""Reading other nodes' clocks. A message may be slow but never early, so readings err to the past.

A monotonic clock stands still while its machine is suspended, and the wall clock then jumps. The node
can't tell that from a wall clock that is set wrong. Either way, it must ask the others for the time again.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from hushgrid.fleet.names import Peer
from hushgrid.protocol import messages as m
from hushgrid.protocol import timeouts
from hushgrid.protocol.step import Context, Senses

_DRIFT = 1e-3


class WallClock:
    """This node's, against its monotonic clock. A pause between two readings never looks like a jump."""

    def __init__(self, senses: Senses) -> None:
        self._senses = senses
        self._offsets_s = self._least_and_most_offset_s()

    def has_jumped(self, over_s: float) -> bool:
        """By so much in all, since it last said so."""
        (least_s, most_s), (least_before_s, most_before_s) = self._least_and_most_offset_s(), self._offsets_s
        has_jumped = max(least_s - most_before_s, least_before_s - most_s) > over_s
        was_held_up = most_before_s - least_before_s > timeouts.READING_LAG_S
        if has_jumped or was_held_up:
            self._offsets_s = least_s, most_s
        return has_jumped

    def _least_and_most_offset_s(self) -> tuple[float, float]:
        before, wall, after = self._senses.now(), self._senses.wall(), self._senses.now()
        return wall - after, wall - before


class SleepCheck:
    """Whether a leader or a concentrator must start over, since its machine may have been suspended.

    After one jump of the wall clock it does, since that rests on nobody's word. But if the clock keeps
    jumping, it would never finish a pass. So after a further jump it stops work and asks another node for the
    time. If that is the time that it has carried forward, it goes on where it was.
    """

    def __init__(self, context: Context, slack_s: float) -> None:
        self._context = context
        self._slack_s = slack_s
        self._jumped_at = self._asked_at = -np.inf
        self.begin()

    def begin(self) -> None:
        """For a node that carries no time forward from before now."""
        self._wall = WallClock(self._context)
        self.is_waiting = False
        self._offsets_s: list[float] = []
        """Of the answers, from the monotonic clock. A slow link can only make them seem later."""

    def hear(self, time: m.Time) -> None:
        if self.is_waiting and self._jumped_at <= time.asked_at <= self._asked_at:
            self._offsets_s.append(time.clock - time.asked_at)

    def may_have_slept(self, ask: list[Peer], offset_s: float, would_lose_a_cell: bool = False) -> bool:
        """`offset_s` is the market's time less the monotonic clock. It must stay put while `is_waiting`.

        A leader that starts over runs its pass again, but one that loses a cell goes on without it. So a node
        that `would_lose_a_cell` asks after the first jump too.
        """
        if self._wall.has_jumped(self._slack_s):
            now = self._context.now()
            keeps_jumping = now < self._jumped_at + timeouts.JUMPS_REPEAT_S
            self.is_waiting = bool(ask) and (keeps_jumping or would_lose_a_cell)
            self._jumped_at, self._asked_at, self._offsets_s = now, -np.inf, []
            if not self.is_waiting:
                return True
        if not self.is_waiting:
            return False
        if self._offsets_s:
            self.is_waiting = False
            return any(abs(each_s - offset_s) > self._slack_s / 2 for each_s in self._offsets_s)
        now = self._context.now()
        self.is_waiting = now < self._jumped_at + timeouts.TIME_AFTER_A_JUMP_S
        if self.is_waiting and now >= self._asked_at + timeouts.ASK_AGAIN_AFTER_A_JUMP_S:
            self._asked_at = now
            self._context.send(ask, m.AskTime(now))
        return not self.is_waiting


class Deadline(NamedTuple):
    """For a job, which may run after a suspension that nobody has noticed yet. Either clock ends it."""

    at: float = np.inf
    wall_offset_s: float = 0.0
    """From the monotonic clock, when it was set."""

    def has_passed(self, senses: Senses) -> bool:
        return max(senses.now(), senses.wall() - self.wall_offset_s) > self.at


NO_DEADLINE = Deadline()


class RemoteClock:
    """Another node's monotonic clock, by the quickest message so far.

    NTP may slew either clock by far more than `_DRIFT`. Messages that all seem old do not show that, since
    they may be. So the other node is told this estimate, and says if its clock is behind it.
    """

    def __init__(self) -> None:
        self._theirs, self._ours = -np.inf, 0.0

    def at(self, now: float) -> float:
        """What it has at least reached."""
        return self._theirs + (now - self._ours) * (1 - _DRIFT)

    def hear(self, reading: float, now: float, is_behind: bool) -> float:
        """Returns the latest that the reading can have been taken, by our own."""
        if is_behind or reading > self.at(now):
            self._theirs, self._ours = reading, now
        return now - (self.at(now) - reading)


def majority_offset_s(
    offsets_s: Sequence[float], agents: Sequence[int] | np.ndarray, of_agents: int
) -> float | None:
    """The latest time that clocks with most of the agents have reached."""
    latest_first = np.array(offsets_s).argsort()[::-1]
    place = np.asarray(agents)[latest_first].cumsum().searchsorted(of_agents / 2, "right")
    return offsets_s[latest_first[place]] if place < len(offsets_s) else None
