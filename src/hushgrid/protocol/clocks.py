"""Reading other nodes' clocks. A message may be slow but never early, so readings err to the past."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import ArrayLike

_DRIFT = 1e-3


class RemoteClock:
    """Another node's monotonic clock, by the quickest message so far."""

    def __init__(self) -> None:
        self._theirs, self._ours = -np.inf, 0.0

    def at(self, now: float) -> float:
        """What it has at least reached."""
        return self._theirs + (now - self._ours) * (1 - _DRIFT)

    def hear(self, reading: float, now: float) -> float:
        """Returns the latest that the reading can have been taken, by our own."""
        if reading > self.at(now):
            self._theirs, self._ours = reading, now
        return now - (self.at(now) - reading)


def majority_offset_s(offsets_s: Sequence[float], agents: ArrayLike, of_agents: int) -> float | None:
    """The latest time that clocks with most of the agents have reached."""
    latest_first = np.argsort(offsets_s)[::-1]
    most = 2 * np.cumsum(np.asarray(agents)[latest_first]) > of_agents
    return offsets_s[latest_first[most.argmax()]] if most.any() else None
