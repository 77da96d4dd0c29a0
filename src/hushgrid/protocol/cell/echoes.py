"""Rounds of echoes, which show whether a cell's hosts can be heard just now. See `closing`.

A wait begins with a round in every tick. The longer it lasts, the rarer they get, since they may be what
keeps the hosts busy. A round vouches for all the ticks until the next.
"""

import random
from collections.abc import Sequence
from dataclasses import dataclass

from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.wiring import peers
from hushgrid.protocol import messages as m
from hushgrid.protocol.cell.closing import Turnout, turnout
from hushgrid.protocol.step import Context

HOSTS_A_ROUND = 32
_ROUNDS_KEPT = 64
_ROUNDS_IN_HAND = 2
"""That came back together, and count one after the other. Any more are lost, so no outage ends in a jump."""
_GAP_SHARE = 1 / 8  # of the wait so far
_MOST_TICKS_A_ROUND = 8


@dataclass(slots=True)
class _Round:
    place: int
    """The tick in which it was sent."""
    ticks: int
    drawn: int
    missing: set[int]
    reached: Turnout = Turnout.FEW


class Echoes:
    def __init__(self, context: Context, fleet: Fleet) -> None:
        self._context = context
        self._fleet = fleet
        self._draw = random.Random(context.nonce())
        self._rounds: dict[int, _Round] = {}
        """By their echoes' numbers, oldest first."""
        self._tick = self._began_in = self._due_in = 0
        self._back = _Round(0, 1, 0, set())
        """The newest that half of its hosts have returned."""
        self._in_hand = dict.fromkeys((Turnout.NEARLY_ALL, Turnout.HALF), 0)
        """For how many more ticks each turnout has been vouched for."""
        self._took = dict.fromkeys(self._in_hand, 0)
        """By turnout: the ticks in which a round last reached it."""
        self._timed = dict.fromkeys(self._in_hand, 0)
        """The place of that round. An older one has been overtaken, so it was not in a queue."""
        self._has_news = False

    @property
    def under_way(self) -> int:
        """For how many ticks the next round will probably be out."""
        oldest_out = self._tick + 1 - self._back.place - self._back.ticks
        return min(max(oldest_out, self.trip), _ROUNDS_KEPT)

    @property
    def trip(self) -> int:
        """How many ticks the last round took to come back."""
        return min(max(self._took.values()), _ROUNDS_KEPT)

    def take_a_tick(self) -> bool:
        """Returns whether a round is due."""
        self._tick += 1
        return self._tick >= self._due_in

    def end_a_wait(self) -> None:
        self._began_in = self._due_in = self._tick

    def send_a_round(self, hosts: Sequence[int]) -> None:
        drawn = self._draw.sample(hosts, min(len(hosts), HOSTS_A_ROUND))
        echo = m.Echo(self._draw.getrandbits(32))
        ticks = min(max(1, int(_GAP_SHARE * (self._tick - self._began_in))), _MOST_TICKS_A_ROUND)
        self._due_in = self._tick + ticks
        self._rounds[echo.number] = _Round(self._tick, ticks, len(drawn), {*drawn})
        if len(self._rounds) > _ROUNDS_KEPT:
            del self._rounds[next(iter(self._rounds))]
        self._context.send(peers(self._fleet, drawn), echo)

    def sound_out(self, hosts: Sequence[int]) -> None:
        """Sends an echo that is part of no round."""
        if hosts:
            self._context.send(peers(self._fleet, hosts), m.Echo(0))

    def hear(self, host: int, echo: m.Echo) -> None:
        if echoed := self._rounds.get(echo.number):
            echoed.missing.discard(host)
            if (reached := turnout(len(echoed.missing), echoed.drawn)) > echoed.reached:
                echoed.reached, self._has_news = reached, True
                if echoed.place > self._timed[reached]:
                    self._timed[reached], self._took[reached] = echoed.place, self._tick - echoed.place
                self._back = max(self._back, echoed, key=lambda each: each.place)
                held, rounds = self._in_hand[reached], _ROUNDS_IN_HAND if reached is Turnout.NEARLY_ALL else 1
                self._in_hand[reached] = max(held, min(held + echoed.ticks, rounds * echoed.ticks))

    def take_news(self) -> tuple[Turnout, set[int]]:
        """Returns the best turnout that has been vouched for in this tick.

        It also returns the hosts that are missing from a round that has just come back, if they are few.
        """
        best = next((each for each, ticks in self._in_hand.items() if ticks), Turnout.FEW)
        self._in_hand = {each: max(0, ticks - 1) for each, ticks in self._in_hand.items()}
        is_news, self._has_news = self._has_news and self._back.reached is Turnout.NEARLY_ALL, False
        return best, self._back.missing if is_news else set()
