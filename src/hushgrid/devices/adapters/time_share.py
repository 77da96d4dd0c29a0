"""A car that is to draw less than its least current draws that current for a share of the time. No I/O.

It runs first and waits afterwards, so it is ahead of its setpoint. An interval may bring several commands,
such as a hold and then a record. Each gives only what the car has not had in advance.
"""

import math

_SAME_END_S = 1.0
_LEAST_RUN_S = 1.0
_NOISE_S = 0.1


class TimeShare:
    def __init__(self) -> None:
        self.off_at = math.inf
        self._share, self._since, self._ends_at = 1.0, 0.0, -math.inf
        self._allowed_s = self._ran_s = 0.0
        """In this interval, until the latest command."""

    def follow(self, share: float, now_s: float, left_s: float) -> float:
        """For how long it is to run from now. `left_s` is what remains of the interval."""
        if abs(now_s + left_s - self._ends_at) > max(_SAME_END_S, left_s / 2):  # clocks may differ a little
            self._allowed_s = self._ran_s = 0.0
        else:
            self._allowed_s += self._share * max(0.0, min(now_s, self._ends_at) - self._since)
            self._ran_s += min(now_s, self.off_at) - self._since
        self._share, self._since, self._ends_at = share, now_s, now_s + left_s
        on_s = max(_LEAST_RUN_S, self._allowed_s + share * max(0.0, left_s)) - self._ran_s
        if share >= 1:
            on_s = math.inf
        elif share <= 0 or on_s < _NOISE_S:
            on_s = 0.0
        self.off_at = now_s + on_s
        return on_s
