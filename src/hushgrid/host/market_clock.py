"""The time by which a host decides that a record is overdue.

A host whose own clock had jumped ahead would expire every setpoint as soon as it got it, while the market
counted on it. One whose clock had fallen behind would never mark them stale. So the host's clock is held
against the times in records that it was waiting for, carried forward on the monotonic clock.
"""

from collections import deque

from hushgrid.wire.world import World

_SLACK_S = 10.0
_READINGS = 3  # a record may be slow to arrive, but never early, so the latest of a few readings is the best


class MarketClock:
    def __init__(self, world: World) -> None:
        self._world = world
        self._offsets_s: deque[float] = deque(maxlen=_READINGS)

    def hear(self, committed_at: float) -> None:
        self._offsets_s.append(committed_at - self._world.now())

    def read(self) -> float:
        own = self._world.wall()
        market = self._world.now() + max(self._offsets_s) if self._offsets_s else own
        return own if abs(own - market) <= _SLACK_S else market
