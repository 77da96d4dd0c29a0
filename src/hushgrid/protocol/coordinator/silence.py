"""When the leader takes a concentrator for dead, although its link is up.

Moving a cell costs seconds and adds work, so one that is merely slow must keep its cells. The leader
waits three times as long as any answer about a sum has lately taken, and is quick only while all of them are.
Its own stalls do not count. If most of them fall silent together, they may lack CPU, and get longer.
"""

from collections.abc import Callable, Set

from hushgrid.protocol import timeouts

_TIMES_THE_SLOWEST = 3
_LEAST = 1.5  # times `silence_s`


class Silence:
    def __init__(self, now: Callable[[], float], silence_s: float, at_work: Callable[[], Set[int]]) -> None:
        """`at_work` gives the concentrators that have cells."""
        self._real_now = now
        self._at_work = at_work
        self._least_s = _LEAST * silence_s
        self.usual_s = timeouts.CONCENTRATOR_SILENCE * silence_s
        """It holds while no sum is awaited, since a concentrator may then take long steps."""
        self._ticked_at, self._stalled_s = now(), 0.0
        self._slowest_s = [silence_s, 0.0]
        """Of the answers in the last interval, and in this one. A new leader has to guess the first."""
        self._asked_at: dict[int, float] = {}
        self._given_up: set[int] = set()

    def note_a_question(self, number: int, ago_s: float = 0.0) -> None:
        self._asked_at.setdefault(number, self._now() - ago_s)

    def note_an_answer(self, number: int) -> None:
        """One that took longer than it would ever wait shows a freeze, and not a load."""
        self._given_up.discard(number)
        if (took_s := self._owed_s(number)) < _TIMES_THE_SLOWEST * self.usual_s:
            self._slowest_s[-1] = max(self._slowest_s[-1], min(took_s, self.usual_s))
        self._asked_at.pop(number, None)

    def end_an_interval(self) -> None:
        self._slowest_s = [self._slowest_s[-1], 0.0]

    def has_lasted(self, number: int, unheard_s: float) -> bool:
        """Once that is so, it stays so until the next answer."""
        wait_s = max(self._least_s, _TIMES_THE_SLOWEST * max(self._slowest_s))
        is_overdue = number not in self._given_up and self._owed_s(number) >= wait_s
        if (is_overdue and self._are_most_quick(wait_s / 2)) or unheard_s >= max(self.usual_s, wait_s):
            self._given_up.add(number)
        return number in self._given_up

    def _are_most_quick(self, within_s: float) -> bool:
        at_work = self._at_work() - self._given_up
        return 2 * sum(self._owed_s(number) < within_s for number in at_work) >= len(at_work)

    def _owed_s(self, number: int) -> float:
        now = self._now()
        return now - self._asked_at.get(number, now)

    def _now(self) -> float:
        real = self._real_now()
        self._stalled_s += max(0.0, real - self._ticked_at - timeouts.LONGEST_TICK_S)
        self._ticked_at = real
        return real - self._stalled_s
