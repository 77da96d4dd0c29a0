"""The one timing rule. The leader waits for hosts by it, and a host for its neighbours' secret messages.

Let t be the time by which a third of those asked have replied. The *patience* is t, within the least and the
most that it may be, and a *round* is a tenth of that. The missing are *late* from 1.5 t plus a round, and
*gone* one patience later. So when everything is slow, t grows and nobody is left out, and no one host can
stretch a wait. Nobody is late before the largest missing host has had time for its work.

Hosts that have all waited in one queue reply in a rush, and then a long t is no reason to wait long for the
rest. So once two thirds have replied, neither the half t nor the patience is more than the replies' *spread*:
twice the time that the second third took.
"""

import math
from collections.abc import Collection

from hushgrid.market.units import Index
from hushgrid.protocol import timeouts


class Wait:
    def __init__(
        self,
        now: float,
        hosts: Collection[int],
        sizes: Index,
        work_s: float,
        least_s: float,
        longest_s: float,
        most_s: float = math.inf,
    ) -> None:
        """`work_s` is for each agent that a host carries, and `sizes` say how many that is.

        If no third replies, the missing are late once there has been no reply for `longest_s`.
        """
        self.missing = set(hosts)
        self.patience_s = self.full_patience_s = self._least_s = least_s
        """The full one is whatever the spread."""
        self.most_s = most_s
        self.third_s: float | None = None
        """t, once it is known."""
        self.began_at = self._heard_at = now
        self.crowd_heard_at = -math.inf
        """The last reply that left a crowd of hosts missing."""
        self._spread_s = math.inf
        self._replies = 0
        self._work_s = work_s
        self._longest_s = longest_s
        self._by_size = sorted(zip(sizes.take(list(hosts)).tolist(), hosts, strict=True))
        self._usual_size = self._by_size[(len(hosts) - 1) // 3][0] if hosts else 0

    @property
    def round_s(self) -> float:
        return self.patience_s / timeouts.ROUNDS_IN_A_PATIENCE

    def heard(self, host: int, now: float) -> None:
        if host in self.missing:
            self._replies += 1
            self._heard_at = now
            self.drop(host)
            if len(self.missing) > timeouts.CROWD:
                self.crowd_heard_at = now

    def drop(self, host: int) -> None:
        """It is no longer among those asked."""
        self.missing.discard(host)
        took_s = self._heard_at - self.began_at
        if self.third_s is None and self._replies and 2 * self._replies >= len(self.missing):
            self.third_s = took_s
            self.patience_s = self.full_patience_s = max(self._least_s, min(took_s, self.most_s))
        elif (
            self.third_s is not None and self._spread_s == math.inf and self._replies >= 2 * len(self.missing)
        ):
            self._spread_s = max(2 * (took_s - self.third_s), self._least_s / 2)
            self.patience_s = max(self._least_s, min(self._spread_s, self.patience_s))

    def late_at(self) -> float:
        while self._by_size and self._by_size[-1][1] not in self.missing:
            self._by_size.pop()
        largest = self._by_size[-1][0] if self._by_size else 0
        if self.third_s is None:
            return self._heard_at + self._longest_s + largest * self._work_s
        # Gossip's t is many patiences long, and half of it is too much to spend on a dead host.
        stragglers_s = self.third_s + min(self.third_s / 2, self.patience_s, self._spread_s) + self.round_s
        return self.began_at + max(stragglers_s, (largest - self._usual_size) * self._work_s)
