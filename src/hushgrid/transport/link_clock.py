"""The clock by which a node judges its broker and its peers.

It stands still while the node's own process is stalled, or has no connection: that is nobody else's fault.
It learns of both from a tick that comes later than it was promised.
"""

import time

TICK_S = 0.25
"""Between two ticks, while a limit is running."""
_LATE_S = 0.25  # any more is this process's own stall


class LinkClock:
    __slots__ = ("_lost_s", "_stops_at")

    def __init__(self) -> None:
        self._lost_s = self._stops_at = time.monotonic()

    def now(self) -> float:
        real = time.monotonic()
        return (real if real < self._stops_at else self._stops_at) - self._lost_s

    def run_for(self, seconds: float) -> None:
        """The next tick will come so soon."""
        real = time.monotonic()
        self._lost_s += max(0.0, real - self._stops_at)
        self._stops_at = real + seconds + _LATE_S
