"""After a jump of its wall clock, a host has its own time borne out before it takes anything as fresh.

The clock may only have been set, or the machine may have been suspended. Its cell's word does not settle
that, since a server may have slept too. So the auditor must agree as well, and most of the neighbours that
answer. Then the host knows the time as well as it did before, and the jump costs it nothing.
"""

import math

from hushgrid.fleet.names import Peer
from hushgrid.protocol import messages as m
from hushgrid.protocol.device.head_request import HeadRequest
from hushgrid.protocol.device.market_clock import MarketClock
from hushgrid.protocol.resend import Resend
from hushgrid.protocol.step import Context
from hushgrid.protocol.world import Membership


class TimeCheck:
    """Lasts from one jump until the time is borne out, or the host joins another interval."""

    def __init__(
        self, context: Context, membership: Membership, clock: MarketClock, neighbours: list[Peer]
    ) -> None:
        self._context = context
        self._clock = clock
        self._neighbours = neighbours
        self._heads = HeadRequest(context, membership)
        self._again = Resend()
        self._offset_s = clock.own_offset_s
        self._began_at = context.now()
        self._first_answer_at = self._needed_at = math.inf
        self._auditors: tuple[float, float] | None = None
        self._readings: dict[Peer, tuple[float, float]] = {}
        """Each reading is the least and the most offset of another's time from the monotonic clock."""

    @property
    def is_borne_out(self) -> bool:
        clock = self._clock
        if clock.jump or not (clock.is_confirmed and self._auditors and self._agrees(self._auditors)):
            return False
        agreeing = sum(map(self._agrees, self._readings.values()))
        others_are_down = self._context.now() > self._first_answer_at + clock.slack_s / 4
        asked = self._readings if others_are_down else self._neighbours
        return not self._neighbours or 2 * agreeing > len(asked)

    @property
    def is_overdue(self) -> bool:
        """No cell has answered in its time, or the others have had as long as honest clocks may differ."""
        return self._clock.may_have_slept or self._context.now() > self._began_at + self._clock.slack_s

    @property
    def has_slept(self) -> bool:
        """The cell has confirmed the later time."""
        return self._clock.own_offset_s > self._offset_s + self._clock.slack_s

    def is_worth_a_wait(self) -> bool:
        """A pass or its record needs the time now. So the others are asked anew, and have their time."""
        if self._needed_at == math.inf:
            self._needed_at, self._again = self._context.now(), Resend()
        return self._context.now() < self._needed_at + self._clock.slack_s

    def tick(self, cells: set[Peer]) -> float:
        """Returns the seconds until the next questions are due."""
        now = self._context.now()
        if now >= self._again.due_at:
            self._again.sent(now)
            self._heads.ask(cells)
            self._context.send(self._neighbours, m.AskClock(now))
        return self._again.due_at - now

    def hear_the_auditor(self, head: m.SignedHead | m.SignedTime) -> None:
        if (asked_at := self._heads.asked_at(head)) is not None:
            self._auditors = head.at - self._context.now(), head.at - asked_at

    def hear_a_neighbour(self, peer: Peer, said: m.Clock) -> None:
        now = self._context.now()
        if peer in self._neighbours and self._began_at <= said.asked_at <= now:
            self._readings[peer] = said.time - now, said.time - said.asked_at
            self._first_answer_at = min(self._first_answer_at, now)

    def _agrees(self, offsets_s: tuple[float, float]) -> bool:
        return all(abs(each_s - self._clock.own_offset_s) <= self._clock.slack_s for each_s in offsets_s)
