"""A host's wait in the open rounds. A round ends when its links are heard, or by the clock.

Gossip has some ninety rounds, and one host could stretch them all. So once it has run for a patience, a
host goes on without its last link, if that is a small host's and has had half as long again as the others.
It stays ahead of one link at most, so everyone else still keeps step. A larger host is always waited for,
since the fleet's mass would not mix without it.
"""

import math

from hushgrid.market.units import Index
from hushgrid.protocol import timeouts

_SMALL_HOST_SHARE = 0.1  # of all agents, and no more than a crowd


class RoundWait:
    def __init__(self, now: float, patience_s: float, is_gossip: bool, host_sizes: Index) -> None:
        self.awaited: dict[int, int] = {}
        """By link: the round that it is to deliver."""
        self._round_s = patience_s / timeouts.ROUNDS_IN_A_PATIENCE
        self._patient_until = now + patience_s if is_gossip else math.inf
        self._host_sizes = host_sizes
        self._small_size = max(1, min(timeouts.CROWD, _SMALL_HOST_SHARE * host_sizes.sum()))
        self._began_at = self._heard_at = self._ends_at = now
        self._round = self.idle_rounds = 0
        """A round that brings this host nothing ends at once, and leaves its time to the next."""

    def begin(self, now: float, round_number: int, due: list[int], missing: list[int]) -> None:
        """Of the links that are `due` in this round, the `missing` have not delivered it yet."""
        behind = self.awaited if now >= self._patient_until and self._lacks_one_small_host() else {}
        self.awaited = behind | dict.fromkeys(missing, round_number)
        self._round = round_number
        self._began_at = self._heard_at = now
        self._ends_at = now + (1 + self.idle_rounds) * self._round_s
        self.idle_rounds = 0 if due else self.idle_rounds + 1

    def heard(self, host: int, now: float) -> None:
        """It has just been struck from `awaited`."""
        self._heard_at = now

    def ends_at(self) -> float:
        if not self._lacks_one_small_host():
            return self._ends_at if self.awaited else -math.inf
        grace_s = (self._heard_at - self._began_at) / 2 if self._round in self.awaited.values() else 0.0
        return min(self._ends_at, max(self._patient_until, self._heard_at + grace_s))

    def _lacks_one_small_host(self) -> bool:
        return (
            self._patient_until < math.inf
            and len(self.awaited) == 1
            and self._host_sizes[next(iter(self.awaited))] <= self._small_size
        )
