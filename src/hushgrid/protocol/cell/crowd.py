"""A *crowd* of hosts that have all been told what they owe. Asks would only lengthen its queue.

So none of it is asked again or timed until nearly all of it has paid, or it has stopped paying. Even then it
may only be at work. A few *scouts* are asked first, and the rest are left alone for as long as those show
that over a third of the cell is at work. A pass would not go on without so many in any case.
"""

import math
import random
from collections.abc import Iterable, Set

from hushgrid.protocol import timeouts
from hushgrid.protocol.cell.closing import Turnout, turnout
from hushgrid.protocol.cell.echoes import HOSTS_A_ROUND
from hushgrid.protocol.cell.patience import is_a_crowd
from hushgrid.protocol.step import Context

_LULL_SHARE = 1 / 8
"""The last eighth of a slow crowd is left alone until none has paid for this share of its `overdue_s`."""


class Crowd:
    def __init__(self, context: Context, hosts: Iterable[int], spare_s: float) -> None:
        self.hosts = set(hosts)
        """Those that have yet to pay. There are none once it has broken up."""
        self._context = context
        self._stops_after_s = min(timeouts.CROWD_S / 2, spare_s)
        self._size, self._left = len(self.hosts), len(self.hosts) + 1
        self._began_at = self._moved_at = context.now()
        self._scouts: dict[int, bool | None] = {}
        """Whether each is at work, once it has answered."""
        self._scouted_at_s = self._ask_at_s = math.inf
        """In counted time."""

    @property
    def overdue_s(self) -> float:
        """For how long it has been waited for, beyond the time that a crowd usually takes."""
        return max(0.0, self._context.now() - self._began_at - self._stops_after_s) if self.hosts else 0.0

    @property
    def took_s(self) -> float:
        """For how long it was seen to pay, or to be at work."""
        return self._moved_at - self._began_at

    @property
    def is_slow(self) -> bool:
        return self.overdue_s > self._stops_after_s

    def hear(self, host: int, is_at_work: bool) -> None:
        """One that is not has shown that a message was lost."""
        if host in self._scouts:
            self._scouts[host] = is_at_work

    def follow(self, owing: Set[int], counted_s: float) -> list[int]:
        """Returns the scouts that are to be asked now."""
        now, said = self._context.now(), [*self._scouts.values()]
        self.hosts &= owing
        has_paid, self._left = len(self.hosts) < self._left, len(self.hosts)
        if has_paid or is_a_crowd(self._left * said.count(True) // HOSTS_A_ROUND, self._size):
            self._moved_at, self._scouts = now, {}
        if turnout(self._left, self._size) is Turnout.NEARLY_ALL:
            lull_s = min(_LULL_SHARE * self.overdue_s, self._stops_after_s)
            if self._left <= HOSTS_A_ROUND or now >= self._moved_at + lull_s:
                self._break_up()
        elif self._scouts:
            is_over = counted_s > self._scouted_at_s + timeouts.SHORT_SILENCE or None not in said
            if is_over or is_a_crowd(said.count(False), HOSTS_A_ROUND):
                self._break_up()
        elif now > self._moved_at + self._stops_after_s:
            if self._left > HOSTS_A_ROUND and is_a_crowd(self._left, self._size):
                scouts = random.Random(self._context.nonce()).sample(sorted(self.hosts), HOSTS_A_ROUND)
                self._scouts = dict.fromkeys(scouts)
                self._scouted_at_s = self._ask_at_s = counted_s
            else:
                self._break_up()
        if not self._scouts or counted_s < self._ask_at_s:
            return []
        self._ask_at_s = counted_s + timeouts.A_HOMES_SILENCE
        return [host for host, is_at_work in self._scouts.items() if is_at_work is None]

    def _break_up(self) -> None:
        self.hosts, self._scouts = set(), {}
