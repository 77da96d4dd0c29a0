"""A cell's one table of the hosts that it lacks, and the evidence about each. `doubt` judges that.

Silence is measured in *listening time*, which passes only while the cell is running and its `Route` is
sound. So no fault of a server ages a host.

A host that answers after a long silence shows that the others may be slow too. Their silence then counts
from that answer, unless as long again goes by. Hosts that are *down* have had the longest wait, and hold up
nobody. Only a *wave* of them coming back puts the rest in doubt again.

*Stragglers* answered far later than the rest in the last interval. Their late answers show something only of
each other, and they get longer.
"""

import math
from collections import Counter
from collections.abc import Callable, Iterable, Mapping, Set
from dataclasses import dataclass
from typing import Literal, NamedTuple, get_args

import numpy as np

from hushgrid.fleet.fleet import Fleet
from hushgrid.protocol import messages as m
from hushgrid.protocol import timeouts
from hushgrid.protocol.cell import doubt
from hushgrid.protocol.cell.closing import FEW_HOSTS, Verdict
from hushgrid.protocol.cell.doubt import Missing
from hushgrid.protocol.cell.late_answers import LateAnswers, stragglers
from hushgrid.protocol.route import Route

Debt = Literal["seeds", "pass", "echo"]
"""An echo only dates a silence. One that comes late may be an old copy, and shows nothing of the others."""

_LARGEST_USUAL_RATING_KW = 100.0
_LARGE_HOME = 10  # times the usual rating
_NOT_HEALTHY = 3
"""A host that has been left out so often, or has answered and not paid for the long wait, gains no time."""


class _Misses(NamedTuple):
    times: int = 0
    last_at: float = -math.inf


@dataclass(slots=True)
class _Row:
    since_s: float
    """When it began to owe."""
    ready_at_s: float = math.inf
    """When it was ready again, too late for the plan. Its silence ended then."""
    is_at_work: bool = False
    """It answers, and does not pay."""
    fell_silent_s: float = -math.inf
    """After it had been at work."""
    is_down: bool = False
    is_out: bool = False
    """This interval has gone on without it."""
    misses: int = 0
    """How many it has from the next interval on, if this one counts."""
    was_heard: bool = False
    has_crashed: bool = False
    """It has started again since it fell silent."""
    has_restarted: bool = False
    """Since the gate."""


class Absences:
    """It lasts for as long as a node runs the cell. Hosts have the numbers of the newest `begin`'s cell."""

    def __init__(
        self, now: Callable[[], float], route: Callable[[], Route], may_be_adopting: Callable[[int], bool]
    ) -> None:
        """`may_be_adopting` takes a host's number in the whole fleet."""
        self.cell: Fleet | None = None
        self.lost = Counter[int]()
        """By host: how many plans of this interval it has dropped out of."""
        self.shut_out: Set[int] = frozenset()
        """An opened set has lacked them, so they can't come back. They still weigh on the allowance."""
        self._now = now
        self._route = route
        self._may_be_adopting = may_be_adopting
        self._waits = doubt.Waits(math.inf, math.inf, math.inf, math.inf)
        self.interval = -1
        self._has_missed_one = False
        """Another node may have run the last interval."""
        self._rows: dict[int, _Row] = {}
        self._owing: dict[Debt, Set[int]] = dict.fromkeys(get_args(Debt), frozenset())
        self._misses: dict[int, _Misses] = {}
        """By host: the intervals that have lately gone on without it, although it did not crash."""
        self._begun_again: set[int] = set()
        """Those whose silence has begun again in this interval. That is once, or one could hold it up."""
        self._late_s: dict[int, float] = {}
        """By host that has answered late in this interval: after how long."""
        self._stragglers: set[int] = set()
        self._late_answers, self._all_late_answers = LateAnswers(), LateAnswers()
        """The first are those of the hosts that are not stragglers."""
        self._weights: list[float] = []
        self._homes = 0.0
        self._listened_s = 0.0
        self._sound_at = -math.inf
        self._wave_ends_at_s = -math.inf
        self._returns: dict[int, float] = {}
        """By host that was down: when it came back, oldest first."""

    def begin(self, cell: Fleet, interval: int, settings: m.CellSettings) -> None:
        """Call it as an interval is prepared, or prepared again under another directory."""
        self._waits = doubt.waits_for(settings.silence_s, settings.deadline_s, self._route().way_back_s)
        if interval != self.interval:
            self._has_missed_one = interval != self.interval + 1
            self._end_an_interval()
        if cell is not self.cell:
            self._renumber(cell)
        self.interval, self._owing = interval, dict.fromkeys(self._owing, frozenset())
        self.follow("seeds", cell.carrying)

    def _end_an_interval(self) -> None:
        now = self._now()
        since = now - timeouts.MISSES_COUNT_FOR_S
        self._misses = {host: each for host, each in self._misses.items() if each.last_at > since}
        for host, row in self._rows.items():
            if row.misses and not row.has_crashed:
                self._misses[host] = _Misses(row.misses, now)
        self._rows = {
            host: _Row(row.since_s, is_down=row.is_down)
            for host, row in self._rows.items()
            if not row.was_heard and row.ready_at_s == math.inf
        }
        self.lost.clear()
        self.shut_out = frozenset()
        self._begun_again.clear()
        self._stragglers, self._late_s = stragglers(self._late_s, len(self._weights)), {}

    def _renumber(self, cell: Fleet) -> None:
        numbers = self.cell.host_numbers if self.cell else ()
        own = {host: cell.own_host[number] for host, number in enumerate(numbers) if number in cell.own_host}
        self._rows = {own[host]: row for host, row in self._rows.items() if host in own}
        self._misses = {own[host]: each for host, each in self._misses.items() if host in own}
        self.lost = Counter({own[host]: plans for host, plans in self.lost.items() if host in own})
        self._late_s = {own[host]: late_s for host, late_s in self._late_s.items() if host in own}
        self._begun_again = {own[host] for host in self._begun_again if host in own}
        self.shut_out = {own[host] for host in self.shut_out if host in own}
        self._stragglers = {own[host] for host in self._stragglers if host in own}
        self.cell, self._weights, self._homes = cell, _weights_of(cell), cell.home_count

    # The evidence.

    def tick(self) -> None:
        """A long step is the end of a fault, or of this node's own pause, and does not count."""
        if not self._rows and not self._owing["seeds"]:
            return
        sound_at = min(self._now(), self._route().sound_at)
        if sound_at > self._sound_at:
            step_s, self._sound_at = sound_at - self._sound_at, sound_at
            self._listened_s += step_s if step_s <= timeouts.LONGEST_STEP_S else 0.0
        longest_ago_s = self._listened_s - self._waits.long_s
        for host, row in self._rows.items():
            if row.since_s <= longest_ago_s and not row.is_down:
                longest_s = self._waits.generator_s if self._moves_the_price(host) else self._waits.long_s
                row.is_down = self._silent_s(host, row, row.since_s) >= longest_s

    def follow(self, debt: Debt, hosts: Set[int]) -> None:
        """Takes all the hosts that now owe an answer of that kind."""
        before, self._owing[debt] = self._owing[debt], hosts
        now_s = self._listened_s
        for host in hosts - before:
            row = self._rows.setdefault(host, _Row(now_s))
            row.since_s += max(0.0, now_s - row.ready_at_s)
            row.ready_at_s = math.inf
        for host in {*self._rows}.difference(*self._owing.values()):
            if (row := self._rows[host]).ready_at_s == math.inf:
                if debt != "echo":
                    self._note_an_answer(host, row)
                row.ready_at_s = now_s
                if not (row.is_out or row.has_restarted):
                    del self._rows[host]

    def end_a_plan(self) -> None:
        self.follow("echo", frozenset())
        self.follow("pass", frozenset())

    def hear_a_bid(self, host: int) -> None:
        """Whatever else it owes is a new debt."""
        if self._times_missed(host) >= _NOT_HEALTHY:
            self._misses[host] = self._misses[host]._replace(times=1)
        if (row := self._rows.get(host)) and not row.has_restarted:
            self._note_an_answer(host, row)
            self._rows[host] = _Row(self._listened_s)

    def hear_that_it_is_back(self, number: int, running_s: float, gate_age_s: float) -> bool:
        """Takes a hello, or the answer to a record, from the host with that number in the whole fleet.

        A home that has started since the gate has not stayed up, and is owed no wait. If the gate has yet to
        close, its age is negative. Returns whether the host's silence begins again.
        """
        if (host := self._own(number)) is None:
            return False
        row, now_s = self._rows.get(host), self._listened_s
        if host in self._misses and running_s < self._now() - self._misses[host].last_at:
            del self._misses[host]
        if row:
            row.was_heard = True
            row.has_crashed |= running_s < now_s - row.since_s
        if running_s < gate_age_s and not self._has_a_generator(host):
            row = self._rows.setdefault(host, _Row(now_s))
            row.is_down = row.was_heard = row.has_crashed = row.has_restarted = True
        elif row and not row.has_restarted and host not in self._begun_again:
            self._begun_again.add(host)
            self._note_an_answer(host, row)
            row.since_s, row.is_down = min(now_s, row.ready_at_s), False
            return True
        return False

    def note_gone(self, number: int) -> None:
        """Its link has closed, so its silence begins now, and not when it is next asked."""
        if (host := self._own(number)) is not None:
            self._rows.setdefault(host, _Row(self._listened_s)).was_heard = False

    def note_verdicts(self, absent: Mapping[int, Verdict]) -> None:
        """A host that was at work may have died since. Its silence then counts from its last answer."""
        for host, verdict in absent.items():
            row = self._rows[host]
            if verdict == "overdue":
                row.is_at_work, row.fell_silent_s = True, -math.inf
            elif row.is_at_work:
                row.is_at_work, row.fell_silent_s = False, self._listened_s - self._waits.short_s

    def note_down(self, hosts: Iterable[int]) -> None:
        """The last interval went on without them. That is news only if this node did not run it."""
        if self._has_missed_one:
            for host in (self._rows.keys() & hosts) - self._begun_again:
                self._rows[host].is_down = True

    def leave_out(self, hosts: Iterable[int], of_its_plan: bool) -> None:
        """One that drops out of a second plan is down, whatever the cause."""
        for host in hosts:
            row = self._rows.setdefault(host, _Row(self._listened_s))
            if not row.is_out and (of_its_plan or not row.is_down):
                row.misses = _NOT_HEALTHY if row.is_down and row.is_at_work else self._times_missed(host) + 1
            row.is_out = True
            if of_its_plan:
                self.lost[host] += 1
                row.is_down |= self.lost[host] > 1

    def _note_an_answer(self, host: int, row: _Row) -> None:
        now_s, waits = self._listened_s, self._waits
        if row.has_restarted or (row.is_at_work and row.is_out):
            return
        if row.is_down:
            self._note_a_return(host)
        elif (silent_s := min(now_s, row.ready_at_s) - row.since_s) >= waits.short_s:
            self._all_late_answers.note(now_s, silent_s)
            if host not in self._stragglers:
                self._late_answers.note(now_s, silent_s)
            if not row.is_out:
                self._late_s[host] = max(silent_s, self._late_s.get(host, 0.0))

    def _note_a_return(self, host: int) -> None:
        now_s, returns = self._listened_s, self._returns
        while returns and returns[oldest := next(iter(returns))] < now_s - self._waits.long_s:
            del returns[oldest]
        if host not in returns:
            returns[host] = now_s
            if len(returns) > max(FEW_HOSTS, doubt.MAY_BE_LEFT_OUT * len(self._weights)):
                self._wave_ends_at_s = now_s + self._waits.usual_s

    # What follows from it.

    def in_doubt(self, missing: Iterable[int], among: int = 0) -> set[int]:
        """Takes all the hosts that the cell lacks. The leader may judge them `among` the fleet's homes."""
        judged = self._judged(missing)
        allowance = doubt.borrowed(self._homes, among)
        return doubt.in_doubt(self._spent() | judged, allowance, self._waits) & judged.keys()

    def expects_any(self, missing: Iterable[int]) -> bool:
        """Returns whether any has yet to have its own wait, or late answers show that more may come."""
        is_calm = self._late_answers.newest_s(self._listened_s) == -math.inf
        return not is_calm or any(it.silent_s < it.least_s for it in self._judged(missing).values())

    def doubts(self, missing: Iterable[int]) -> m.Doubts:
        return doubt.weigh((self._spent() | self._judged(missing)).values(), self._waits)

    def _spent(self) -> dict[int, Missing]:
        """A host with no row is running. Another node has left it out, or it had no cover."""
        rows, usual_s = self._rows, self._waits.usual_s
        let_go = self._judged(host for host in self.shut_out & rows.keys() if not rows[host].is_down)
        running = {host: Missing(usual_s, self._weights[host], 0.0) for host in self.shut_out - rows.keys()}
        return running | {host: each._replace(is_back=False) for host, each in let_go.items()}

    def _judged(self, missing: Iterable[int]) -> dict[int, Missing]:
        """A host that it knows nothing of is in doubt."""
        is_a_wave, judged, route = self.is_a_wave, {}, None
        for host in missing:
            row = self._rows.get(host)
            if row is None or (is_a_wave and row.is_down and not row.has_restarted):
                judged[host] = Missing(0.0, self._weights[host], math.inf)
            elif not row.is_down:
                route, is_back = route or self._route(), row.ready_at_s < math.inf
                silent_s = self._silent_s(host, row, self._last_heard_s(host, row, route))
                judged[host] = Missing(silent_s, self._weights[host], self._least_s(host, row), is_back)
        return judged

    def _last_heard_s(self, host: int, row: _Row, route: Route) -> float:
        """A closed connection only dates a home's silence, since it may be its line that has failed."""
        assert self.cell
        since_s = max(row.since_s, row.fell_silent_s)
        if (at := route.hung_up_at.get(self.cell.host_numbers[host])) is None or self._has_a_generator(host):
            return since_s
        return min(since_s, self._listened_s - (min(self._now(), route.sound_at) - at))

    @property
    def may_borrow(self) -> bool:
        """Returns False while late answers show that a host which is left out early would be back."""
        return self._late_answers.are_ebbing(self._listened_s, self._waits.usual_s)

    @property
    def is_a_wave(self) -> bool:
        return self._listened_s < self._wave_ends_at_s

    def away(self) -> set[int]:
        """Returns the hosts that have been waited for in vain, and have not been heard since."""
        waited_for = ((host, row) for host, row in self._rows.items() if row.is_down or row.is_out)
        return {host for host, row in waited_for if not row.was_heard and row.ready_at_s == math.inf}

    def restarted(self) -> set[int]:
        """Returns the homes' hosts that have started since the gate."""
        return {host for host, row in self._rows.items() if row.has_restarted}

    def lately_slow(self) -> set[int]:
        """Returns the stragglers, and the hosts that a pass has lately gone on without."""
        return {*self._stragglers, *self._misses, *self.lost}

    def _times_missed(self, host: int) -> int:
        return self._misses[host].times if host in self._misses else 0

    def _silent_s(self, host: int, row: _Row, since_s: float) -> float:
        if row.ready_at_s < math.inf:
            return row.ready_at_s - row.since_s
        answers = self._all_late_answers if host in self._stragglers else self._late_answers
        return self._listened_s - max(since_s, answers.newest_s(self._listened_s))

    def _least_s(self, host: int, row: _Row) -> float:
        """A host that was lately left out gets longer, so that none is left out again and again."""
        assert self.cell
        waits, misses = self._waits, self._times_missed(host)
        if self._moves_the_price(host):
            return waits.generator_s
        homes = self.cell.host_homes.item(host)
        if self._weights[host] >= _LARGE_HOME * homes:
            return waits.long_s
        if misses < _NOT_HEALTHY and (misses > 1 or row.is_at_work):
            return waits.long_s
        if homes > 1 or misses == 1:
            return waits.usual_s
        if row.is_out or row.ready_at_s < math.inf:
            return 0.0
        return waits.usual_s if host in self._stragglers else waits.short_s

    def _moves_the_price(self, host: int) -> bool:
        """A host is silent while it saves a directory, and all of a cell's may be doing that."""
        assert self.cell
        return self._has_a_generator(host) or self._may_be_adopting(self.cell.host_numbers[host])

    def _has_a_generator(self, host: int) -> bool:
        assert self.cell
        return bool(self.cell.host_sizes.item(host) > self.cell.host_homes.item(host))

    def _own(self, number: int) -> int | None:
        return self.cell.own_host.get(number) if self.cell else None


def _weights_of(cell: Fleet) -> list[float]:
    """Returns, by host, how many usual homes its own weigh by their ratings. Each weighs at least one."""
    ratings_kw = cell.rating_of(cell.agent_numbers[cell.homes])
    is_rated = np.isfinite(ratings_kw)
    usual_kw = min(np.median(ratings_kw[is_rated]), _LARGEST_USUAL_RATING_KW) if is_rated.any() else 1.0
    weights = np.where(is_rated, np.maximum(1.0, ratings_kw / usual_kw), 1.0)
    weights_by_host: list[float] = np.bincount(cell.host[cell.homes], weights, cell.hosts).tolist()
    return weights_by_host
