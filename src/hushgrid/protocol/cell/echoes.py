"""Rounds of echoes, which show whether a cell's hosts can be heard just now. See `closing`."""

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
"""That came back together, and count in two steps. Any more are lost, so no outage ends in a jump."""


@dataclass(slots=True)
class _Round:
    place: int
    """Among all the rounds so far."""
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
        self._sent = self._back = self._in_hand = 0
        self._best = Turnout.FEW

    @property
    def under_way(self) -> int:
        """How many rounds have been sent since the newest that half of its hosts have returned."""
        return min(self._sent - self._back, _ROUNDS_KEPT)

    def send_a_round(self, hosts: Sequence[int]) -> None:
        drawn = self._draw.sample(hosts, min(len(hosts), HOSTS_A_ROUND))
        echo = m.Echo(self._draw.getrandbits(32))
        self._sent += 1
        self._rounds[echo.number] = _Round(self._sent, len(drawn), {*drawn})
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
                echoed.reached, self._best = reached, max(self._best, reached)
                self._back = max(self._back, echoed.place)
                self._in_hand = min(self._in_hand + (reached is Turnout.NEARLY_ALL), _ROUNDS_IN_HAND)

    def take_news(self) -> tuple[Turnout, set[int]]:
        """Returns the best turnout that a round has reached since the last call, or that is in hand.

        It also returns the hosts that are missing from the newest round that is back, if they are few.
        """
        best, self._best = Turnout.NEARLY_ALL if self._in_hand else self._best, Turnout.FEW
        self._in_hand = max(0, self._in_hand - 1)
        newest = next((each for each in reversed(self._rounds.values()) if each.place == self._back), None)
        return best, newest.missing if newest and best and newest.reached is Turnout.NEARLY_ALL else set()
