"""A clock that stops while a host's silence may not be its own fault.

Up to ten times a second, the cell sends an echo to hosts drawn by lot. The clock shows when the newest
round was sent that five sixths of them have returned, if the round before it is back too. So while a broker,
a line or this process is behind, the clock is behind by as much. If only half return, it runs 2 s late, and
it never stands for more than 10 s. It runs at most at twice the real speed, so it never jumps.
"""

import random
from collections import deque
from collections.abc import Collection
from dataclasses import dataclass
from itertools import pairwise

from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.wiring import peers
from hushgrid.protocol import messages as m
from hushgrid.protocol import timeouts
from hushgrid.protocol.step import Context

FEW_HOSTS = 2
"""So many may be dead by chance, however small the cell."""
HOSTS_A_ROUND = 48
ECHOES = 15
"""So many that go unanswered count as a debtor's asks."""
_COPIES = 5
_ROUNDS_UNDER_WAY = 4


@dataclass
class _Round:
    sent_at: float
    hosts: int
    missing: set[int]

    def is_back(self, share: float) -> bool:
        return len(self.missing) < self.hosts and len(self.missing) <= max(
            FEW_HOSTS, (1 - share) * self.hosts
        )


class EchoClock:
    def __init__(self, context: Context, fleet: Fleet) -> None:
        self.now = 0.0
        """Real seconds since it was made, less those for which this process was paused."""
        self.shows = 0.0
        self.half_shows = 0.0
        """When the newest round was sent that half of the hosts have returned."""
        self.quarter_shows = 0.0
        """The same for a quarter of them."""
        self.unanswered: dict[int, tuple[float, int]] = {}
        """By host: when the first echo since its last answer was sent, and how many have been."""
        self.sounded_out: set[int] = set()
        """These get every round until they answer, and no round waits for them."""
        self._context = context
        self._fleet = fleet
        self._draw = random.Random(context.nonce())
        self._lags: deque[tuple[float, float]] = deque()
        """When a round came back, and how long it took, for each that took longer than all since."""
        self._rounds: dict[int, _Round] = {}
        self._ticked_at = context.now()
        self._sent_at = self._echoed = 0.0

    def tick(self, hosts: Collection[int], stands_s: float, every_s: float = timeouts.ASK_EVERY_S) -> None:
        """It draws from `hosts`. With none, nobody is being waited for, so it keeps up with the real time."""
        passed_s = min(self._context.now() - self._ticked_at, timeouts.LONGEST_TICK_S)
        self._ticked_at = self._context.now()
        self.now += passed_s
        for before, last in pairwise(self._rounds.values()):
            for share, late_s in ((5 / 6, 0.0), (1 / 2, timeouts.HALF_ECHOED_LAG_S)):
                if before.is_back(share) and last.is_back(share):
                    self._echoed = max(self._echoed, last.sent_at - late_s)
                    self.half_shows = max(self.half_shows, last.sent_at)
        self._echoed = max(self._echoed, self.now - stands_s * bool(hosts))
        self.shows = min(self._echoed, self.shows + 2 * passed_s)
        if len(hosts) > HOSTS_A_ROUND:  # more rounds would only join those that are in a queue
            every_s = max(every_s, (self.now - self._echoed) / _ROUNDS_UNDER_WAY)
        if hosts and self.now >= self._sent_at + every_s:
            self._send_a_round(hosts)

    def hear_anything(self, host: int) -> None:
        self.unanswered.pop(host, None)
        self.sounded_out.discard(host)

    def hear(self, host: int, echo: m.Echo) -> None:
        self.hear_anything(host)
        if (echoed := self._rounds.get(echo.number)) is None or echoed.is_back(5 / 6):
            return
        echoed.missing.discard(host)
        if echoed.is_back(1 / 4):
            self.quarter_shows = max(self.quarter_shows, echoed.sent_at)
        if echoed.is_back(5 / 6):
            while self._lags and self._lags[-1][1] <= self.now - echoed.sent_at:
                self._lags.pop()
            self._lags.append((self.now, self.now - echoed.sent_at))

    def worst_lag_s(self, since: float) -> float:
        """Returns the longest that five sixths of the hosts have taken to return a round, since then."""
        return next((lag_s for back_at, lag_s in self._lags if back_at >= since), 0.0)

    def _send_a_round(self, hosts: Collection[int]) -> None:
        spent = [number for number, each in self._rounds.items() if each.sent_at < self._echoed]
        for number in spent:
            del self._rounds[number]
        drawn = self._draw.sample(sorted(hosts), min(len(hosts), HOSTS_A_ROUND))
        echo, self._sent_at = m.Echo(self._draw.getrandbits(32)), self.now
        self._rounds[echo.number] = _Round(self.now, len(drawn), {*drawn})
        self.sounded_out = {host for host in self.sounded_out if host in hosts}
        for host in sorted(self.sounded_out):
            drawn += [host] * (_COPIES if 0 < self.unanswered.get(host, (0.0, 0))[1] < ECHOES else 1)
        for host in drawn:
            since, echoes = self.unanswered.get(host, (self.now, 0))
            self.unanswered[host] = since, echoes + 1
        self._context.send(peers(self._fleet, drawn), echo)
