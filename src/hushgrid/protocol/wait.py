"""When hosts are late in answering a record, so that it is worth sending again.

Let t be the time by which a third of them have replied. The missing are *late* from 1.5 t plus a tenth of the
patience. So when everything is slow, t grows and no copy adds to the queue.

Hosts that have all waited in one queue reply in a rush, and then a long t is no reason to wait long for the
rest. So once two thirds have replied, the half t is no more than the replies' *spread*:
twice the time that the second third took. Once nine tenths of a crowd have replied, the rest get a quarter
of that time more.
"""

import math
from collections.abc import Collection

from hushgrid.protocol import timeouts


class Wait:
    def __init__(self, now: float, hosts: Collection[int], patience_s: float) -> None:
        self.missing = set(hosts)
        self.patience_s = patience_s
        self.crowd_heard_at = -math.inf
        """The last reply that left a crowd of hosts missing."""
        self._third_s: float | None = None
        """t, once it is known."""
        self._began_at = self._heard_at = now
        self._spread_s = self._nearly_all_at = math.inf
        self._replies = 0

    def heard(self, host: int, now: float) -> None:
        """Takes the reply of a host that is missing."""
        self.missing.remove(host)
        self._replies += 1
        self._heard_at, took_s = now, now - self._began_at
        if len(self.missing) > timeouts.CROWD:
            self.crowd_heard_at = now
        if self._replies > max(timeouts.CROWD, 9 * len(self.missing)):
            self._nearly_all_at = min(self._nearly_all_at, now + took_s / 4)
        if self._third_s is None:
            self._third_s = took_s if 2 * self._replies >= len(self.missing) else None
        elif self._spread_s == math.inf and self._replies >= 2 * len(self.missing):
            self._spread_s = max(2 * (took_s - self._third_s), self.patience_s / 2)

    def pause_s(self, now: float) -> float:
        """Returns the least time between two copies. A crowd that is late may share a slow machine."""
        is_a_crowd = len(self.missing) > timeouts.CROWD
        return min((now - self._began_at) / 2, timeouts.LONGEST_RESEND_S) if is_a_crowd else 0.0

    def late_at(self) -> float:
        """If no third replies, the missing are late once there has been no reply for a while."""
        if self._third_s is None:
            queue_s = timeouts.QUEUE_S_A_HOST * max(0, len(self.missing) - timeouts.CROWD)
            return self._heard_at + self.patience_s + queue_s
        stragglers_s = min(self._third_s / 2, self.patience_s, self._spread_s)
        late_s = self._third_s + stragglers_s + self.patience_s / timeouts.ROUNDS_IN_A_PATIENCE
        return min(self._began_at + late_s, self._nearly_all_at)
