"""When the leader takes a concentrator for dead, although its link is up.

Moving a cell costs seconds and adds work, so a concentrator must be shown to do worse than the others. It has
three times as long as any answer has lately taken, and the leader's own stalls do not count. If most of them
are late together, they may lack CPU, and get three times as long again. One that answers after it was given
up counts as having taken the time that it had. So each move in error triples the wait for the next.
"""

from collections.abc import Callable, Set

from hushgrid.protocol import timeouts

_TIMES_THE_SLOWEST = 3
_LEAST = 1.5  # times `silence_s`


class Silence:
    def __init__(
        self, now: Callable[[], float], silence_s: float, deadline_s: float, at_work: Callable[[], Set[int]]
    ) -> None:
        """`at_work` gives the concentrators that have cells."""
        self._real_now = now
        self._at_work = at_work
        self.usual_s = timeouts.CONCENTRATOR_SILENCE * silence_s
        self._least_s = _LEAST * silence_s
        self._most_s = max(_TIMES_THE_SLOWEST * self.usual_s, timeouts.SPARE_SHARE * deadline_s)
        self._ticked_at, self._stalled_s = now(), 0.0
        self._slowest_s = [silence_s, 0.0]
        """Of the answers in the last interval, and in this one. A new leader has to guess the first."""
        self._heard_at: dict[int, float] = {}
        self._asked_at: dict[int, float] = {}
        self._given_up: dict[int, float] = {}
        """By concentrator: how long it had taken by then."""

    @property
    def wait_s(self) -> float:
        """Returns the wait for an answer about a sum."""
        return min(max(self._least_s, _TIMES_THE_SLOWEST * max(self._slowest_s)), self._most_s)

    @property
    def idle_wait_s(self) -> float:
        """Returns the wait for any other word. Between gates a concentrator may take long steps."""
        return max(self.usual_s, self.wait_s)

    def begin(self, number: int, pinged_ago_s: float | None = None) -> None:
        """It is new to this leader, or has started again, so its silence until now says nothing of a load."""
        self._given_up.pop(number, None)
        self._asked_at.pop(number, None)
        self._heard_at[number] = self._now() - (pinged_ago_s or 0.0)
        if pinged_ago_s is not None:
            self._asked_at[number] = self._heard_at[number]

    def note_a_question(self, number: int) -> None:
        self._asked_at.setdefault(number, self._now())

    def note_an_answer(self, number: int) -> None:
        took_s = self._given_up.get(number, self._taken_s(number))
        self._slowest_s[-1] = max(self._slowest_s[-1], took_s)
        self.begin(number)

    def end_an_interval(self) -> None:
        self._slowest_s = [self._slowest_s[-1], 0.0]

    def unheard_s(self, number: int) -> float:
        return self._now() - self._heard_at[number]

    def has_lasted(self, number: int) -> bool:
        """Once that is so, it stays so until the next answer."""
        if number not in self._given_up and self._used_share(number) >= 1 and self._is_worth_a_move(number):
            self._given_up[number] = self._taken_s(number)
        return number in self._given_up

    def _is_worth_a_move(self, number: int) -> bool:
        at_work = self._at_work() - self._given_up.keys()
        are_most_quick = 2 * sum(self._used_share(each) < 1 / 2 for each in at_work) >= len(at_work)
        times = _TIMES_THE_SLOWEST if at_work - {number} else 1
        return are_most_quick or self.unheard_s(number) >= times * self.idle_wait_s

    def _used_share(self, number: int) -> float:
        """Returns how much of its wait has passed."""
        return max(self._owed_s(number) / self.wait_s, self.unheard_s(number) / self.idle_wait_s)

    def _taken_s(self, number: int) -> float:
        unheard_s = self.unheard_s(number)
        return unheard_s if unheard_s >= self.usual_s else self._owed_s(number)

    def _owed_s(self, number: int) -> float:
        now = self._now()
        return now - self._asked_at.get(number, now)

    def _now(self) -> float:
        real = self._real_now()
        self._stalled_s += max(0.0, real - self._ticked_at - timeouts.LONGEST_TICK_S)
        self._ticked_at = real
        return real - self._stalled_s
