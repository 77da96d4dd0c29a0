"""The one timing rule: a host that owes something is absent after three asks and a patience of silence.

Silence is timed by the `echo_clock`. A host's patience follows from the directory, the ladder and its round
trip, and grows once most echoes have come back late. Its `history` adjusts it. One that answers without
paying is at work. It has a fixed time for that, unless so many are at work that they may be in one queue.
While a large queue is getting shorter, nobody in it is asked again, since that would only lengthen it.

Such waits follow one another, so each is also held to a share of the time until the cell's total is due.
Otherwise a few hosts could make the whole cell late.
"""

import math
from collections.abc import Callable, Collection, Iterable, Set
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from hushgrid.fleet.fleet import Fleet
from hushgrid.market.units import MAX_AGENT_KW
from hushgrid.protocol import timeouts
from hushgrid.protocol.cell.echo_clock import ECHOES, FEW_HOSTS, HOSTS_A_ROUND, EchoClock
from hushgrid.protocol.step import Context

_ASKS = 3
_COPIES = 5
"""The third ask is sent so many times, so that a lossy line does not pass for a dead one.

While a crowd owes, that is put off to a later ask.
"""
_SUSPECT_AFTER = 0.4  # of its patience
_ROUND_TRIPS = 4
_ASKED_AT_WORK = 32
"""If more are at work, each is asked more rarely. They may share a machine, which asks would slow."""
_LAGS = 2
_SPARED_SHARE = 0.002
VITAL_SUPPLY = 0.25
"""Without so much of its generators, a market may well be short."""
_QUEUE_SHARE = 0.1
"""So many of a large cell are a queue, and it has moved once so many of it have paid."""


class Patience(NamedTuple):
    silence_s: float
    work_s: float
    least_s: float = math.inf
    """What it gets however little time the cell has left. It is enough to send an answer that is ready."""


class Pace(NamedTuple):
    silence_s: float
    """The tuning's. It scales every patience."""
    spare_s: float
    """The most that the deadline leaves for any one wait, beyond a single home's."""

    def patience(
        self, agents: int, generators: int, probes: int, extra_trip_s: float, supply: float = 0.0
    ) -> Patience:
        """Returns that of a host. The more that would be lost with it, the longer it may be silent.

        `supply` is its `share_of_supply`.
        """
        silence_s = timeouts.A_HOMES_SILENCE * self.silence_s + timeouts.SENDING_S_A_PROBE * probes
        least_s = silence_s
        work_s = timeouts.A_HOMES_WORK_S
        for_trips_s = timeouts.MOST_FOR_TRIPS_S
        if agents > 1 or generators:
            silence_s = max(silence_s, min(timeouts.A_LARGE_HOSTS_SILENCE * self.silence_s, self.spare_s))
            work_s = min(timeouts.A_LARGE_HOSTS_WORK_S, self.spare_s)
            for_trips_s = max(for_trips_s, work_s)
        work_s += probes * (agents * timeouts.WORK_S_AN_AGENT + (1 + generators) * timeouts.WORK_S_A_PROOF)
        if extra_trip_s < for_trips_s:
            trips_s = min(_ROUND_TRIPS * extra_trip_s, for_trips_s)
            silence_s += trips_s
            least_s += trips_s
        for_supply_s = timeouts.A_GENERATORS_SILENCE * self.silence_s * min(1.0, supply / VITAL_SUPPLY)
        return Patience(max(silence_s, min(for_supply_s, self.spare_s)), work_s, least_s)


def share_of_supply(fleet: Fleet, host: int) -> float:
    """Returns how much of its cell's generators a host has, by their ratings."""
    if fleet.host_sizes[host] == fleet.host_homes[host]:
        return 0.0
    generators = np.flatnonzero(fleet.generator & fleet.active)
    ratings_kw = np.clip(fleet.rating_of(fleet.agent_numbers[generators]), 1.0, MAX_AGENT_KW)
    return float(ratings_kw[fleet.host[generators] == host].sum() / ratings_kw.sum())


@dataclass(slots=True)
class Debt:
    since: float
    heard_at: float
    asked_at: float
    asks: int = 0
    """Since it was last heard."""
    copied_at: float | None = None
    """When it was sent the copies of an ask."""
    repeated_at: float = 0.0
    held_back_s: float = 0.0
    """By how much its first three asks were later than usual. Its silence counts from so much later."""

    def note_an_ask(self, now: float, usual_pause_s: float) -> None:
        self.asked_at = now
        self.asks += 1
        if self.asks == _ASKS:
            self.held_back_s = max(0.0, now - self.heard_at - _ASKS * usual_pause_s)


def is_absent(debt: Debt, patience: Patience, clock: float, queue_ends_at: float) -> bool:
    """Until `queue_ends_at`, a host that answers may be waiting its turn for something that many share."""
    at_work_until = max(debt.since + patience.work_s, queue_ends_at)
    if debt.heard_at > at_work_until:
        return clock > at_work_until + patience.silence_s
    return debt.asks >= _ASKS and clock > debt.heard_at + debt.held_back_s + patience.silence_s


def is_overdue(debt: Debt, least_s: float, now: float, due_at: float) -> bool:
    """Returns whether a debt has had its share of the time. Once the cell is late, haste gains nothing."""
    return debt.since + max(least_s, timeouts.ONE_DEBTS_SHARE * (due_at - debt.since)) < now < due_at


def is_a_crowd(hosts: int, among: int) -> bool:
    """Returns whether so many hosts are more likely to share a cause than to have failed one by one."""
    return hosts > max(FEW_HOSTS, among / 3)


class Debtors:
    def __init__(
        self,
        context: Context,
        fleet: Fleet,
        pace: Pace,
        patience: Callable[[int], Patience],
        ask_every_s: float = timeouts.ASK_EVERY_S,
    ) -> None:
        self.clock = EchoClock(context, fleet)
        self._stands_s = min(timeouts.CLOCK_STANDS_S, pace.spare_s)
        self._patience = patience
        self._sizes = fleet.host_sizes
        self._ask_every_s = ask_every_s
        self._spares_queues = ask_every_s < timeouts.ASK_AT_WORK_EVERY_S
        """Gossip asks seldom anyway, and its asks keep the hosts playing."""
        self._debts: dict[int, Debt] = {}
        self._silence_s = pace.silence_s
        self._a_crowd_owes = False
        self._suspects: set[int] = set()
        self._queue_ends_at = 0.0
        """Once a crowd has paid, the rest get as long again as it took."""
        self._queue_moved_at = -math.inf
        self._is_queueing = False
        self._short_at = 0.0
        self._long_queue = 0, 0.0
        """How many owed when that last rose, or fell by a share, and when."""

    def have_been_asked(self, hosts: Collection[int]) -> None:
        now = self.clock.now
        self._debts |= {host: Debt(now, now, now, 1) for host in hosts}

    def hear(self, host: int, has_paid: bool = False) -> None:
        """If it has paid anything, whatever it still owes is a new debt. If not, it is left to work."""
        now = self.clock.now
        self.clock.hear_anything(host)
        if debt := self._debts.get(host):
            if has_paid and self._a_crowd_owes:
                self._queue_ends_at = max(self._queue_ends_at, 2 * now - debt.since)
            since = now if has_paid else debt.since
            most_s = timeouts.ASK_AT_WORK_EVERY_S * max(
                1.0, self._spares_queues * len(self._debts) / _ASKED_AT_WORK
            )
            left_until = now + min((now - since) / 2, max(0.0, most_s - self._ask_every_s))
            self._debts[host] = Debt(since, left_until, left_until)

    def silent_since(self, host: int, now: float) -> float | None:
        """Returns when a debtor was last heard, by the clock that shows `now`. None if it is answering."""
        silent_s = self.clock.now - self._debts[host].heard_at
        return now - silent_s if silent_s > self._silence_s else None

    def stalling(self) -> list[int]:
        """Returns the debtors that have been silent for longer than one lost packet explains."""
        since = self.clock.shows - timeouts.STALL_S
        return [host for host, debt in self._debts.items() if debt.asks >= _ASKS and debt.heard_at < since]

    def owed_for_s(self, host: int) -> float:
        return self.clock.now - self._debts[host].since if host in self._debts else 0.0

    def has_overrun(self, host: int) -> bool:
        """Returns whether a debtor has answered without paying after its time for work was up."""
        debt = self._debts[host]
        return debt.heard_at > debt.since + self._patience(host).work_s

    def start_again(self, host: int) -> None:
        """Whatever it still owes is a new debt, and is asked for at once."""
        self._debts.pop(host, None)

    def ask_at_once(self, host: int) -> None:
        if debt := self._debts.get(host):
            debt.asked_at = -math.inf

    def review(
        self, owing: Set[int], present: Collection[int], has_time: bool = False, due_in_s: float = math.inf
    ) -> tuple[list[int], list[int]]:
        """Returns the hosts that are to be asked now, and those that are absent.

        While it `has_time`, it waits for the hosts at work if they are more than the cell can spare.
        """
        every_s = timeouts.ASK_AT_WORK_EVERY_S if self._is_queueing else timeouts.ASK_EVERY_S
        self.clock.tick(present if self._debts else (), self._stands_s, every_s)
        now = self.clock.now
        if len(owing) < len(self._debts):
            self._queue_moved_at = now
        for host in self._debts.keys() - owing:
            del self._debts[host]
        new = {host: Debt(now, now, -math.inf) for host in sorted(owing - self._debts.keys())}
        self._debts |= new
        if a_crowd_owes := is_a_crowd(len(owing), len(present)):
            self._queue_ends_at = max(self._queue_ends_at, now)
        self._a_crowd_owes = a_crowd_owes
        self._is_queueing = self._spares_queues and self._is_a_moving_queue(len(owing), len(present))
        if self._is_queueing:
            for debt in new.values():
                debt.note_an_ask(now, self._ask_every_s)
            return [*new], []
        at_work = sum(debt.heard_at > debt.since for debt in self._debts.values())
        if has_time and at_work > max(FEW_HOSTS, _SPARED_SHARE * len(present)):
            self._queue_ends_at = max(self._queue_ends_at, now + self._silence_s)
        can_be_spared = len(owing) <= FEW_HOSTS and sum(self._sizes[host] for host in owing) <= FEW_HOSTS
        to_ask, absent = [], []
        due_at = now + due_in_s if now > self._queue_ends_at else math.inf
        for host, debt in sorted(self._debts.items()):
            if self._is_absent(host, debt, can_be_spared, due_at):
                absent.append(host)
            if a_crowd_owes and self._is_in_the_queue(debt):
                continue
            if now >= debt.asked_at + self._pause_s(debt):
                debt.note_an_ask(now, self._ask_every_s)
                if gets_copies := self._lacks_its_copies(debt):
                    debt.copied_at = now
                to_ask += [host] * (_COPIES if gets_copies else 1)
            elif self._may_have_been_lost(debt):
                debt.repeated_at = now
                to_ask.append(host)
        return to_ask, absent

    def sound_out_neighbours(self, neighbours_of: Callable[[int], Iterable[int]], present: int) -> None:
        """A silent host's neighbours will soon owe keys. So they are timed from now, and then theirs.

        In a small cell every host gets every echo anyway.
        """
        clock = self.clock
        if present <= HOSTS_A_ROUND or len(self._debts) > max(timeouts.CROWD, _QUEUE_SHARE * present):
            return
        silent_since = {
            h: debt.heard_at + debt.held_back_s for h, debt in self._debts.items() if debt.asks >= _ASKS
        }
        silent_since |= {
            host: clock.unanswered[host][0] for host in clock.sounded_out & clock.unanswered.keys()
        }
        for host in silent_since.keys() - self._suspects:
            if clock.shows > silent_since[host] + _SUSPECT_AFTER * self._patience(host).silence_s:
                self._suspects.add(host)
                clock.sounded_out.update(neighbours_of(host))

    def _is_a_moving_queue(self, owing: int, present: int) -> bool:
        if not (1 - _QUEUE_SHARE) * self._long_queue[0] < owing <= self._long_queue[0]:
            self._long_queue = owing, self.clock.now
        if owing <= max(timeouts.CROWD, _QUEUE_SHARE * present):
            self._short_at = self.clock.now
            return False
        moved_at = self._long_queue[1]
        may_stand_s = timeouts.QUEUE_S_A_HOST * owing + max(0.0, moved_at - self._short_at) / 2
        return self.clock.now < moved_at + may_stand_s

    def _is_absent(self, host: int, debt: Debt, can_be_spared: bool, due_at: float) -> bool:
        """Many unanswered echoes count as asks. So the dead are timed together, and not one after another.

        Where most hosts have been late while it was silent, a few will be later still.
        """
        clock = self.clock
        since, echoes = clock.unanswered.get(host, (0.0, 0))
        if echoes >= ECHOES and (debt.asks < _ASKS or since < debt.heard_at + debt.held_back_s):
            debt = Debt(min(since, debt.since), since, debt.asked_at, echoes, copied_at=since)
        silence_s, work_s, least_s = self._patience(host)
        lags_s = 0.0 if can_be_spared else min(_LAGS * clock.worst_lag_s(debt.since), self._stands_s)
        if debt.heard_at > debt.since:  # it is alive, so its answer may have been lost
            least_s = max(least_s, self._silence_s)
        if is_overdue(debt, max(least_s, lags_s), clock.now, due_at):
            return True
        has_outlasted_its_work = debt.heard_at > debt.since + work_s  # so the next echo is not waited for
        shows = min(clock.now, clock.shows + timeouts.ASK_EVERY_S * has_outlasted_its_work)
        if self._lacks_its_copies(debt) or (debt.asks > _ASKS and shows <= (debt.copied_at or 0.0)):
            return False  # its copies were put off, and it has not had the time to answer them
        return is_absent(debt, Patience(max(silence_s, lags_s), work_s), shows, self._queue_ends_at)

    def _lacks_its_copies(self, debt: Debt) -> bool:
        return debt.asks >= _ASKS and debt.copied_at is None and not self._a_crowd_owes

    def _is_in_the_queue(self, debt: Debt) -> bool:
        """Returns whether one of a crowd has been asked, and its answer is probably only waiting its turn."""
        clock = self.clock
        is_moving = clock.now < self._queue_moved_at + timeouts.ASK_EVERY_S
        is_ahead_of_the_echoes = debt.asked_at >= max(clock.quarter_shows, clock.now - self._stands_s / _ASKS)
        return debt.asked_at > -math.inf and (is_moving or is_ahead_of_the_echoes)

    def _may_have_been_lost(self, debt: Debt) -> bool:
        """Returns whether half of the hosts have answered later echoes. Such a repeat is not counted."""
        return self.clock.half_shows > max(debt.asked_at, debt.repeated_at) + self._least_pause_s(debt)

    def _pause_s(self, debt: Debt) -> float:
        """While the last ask may be in a queue, another would only lengthen that."""
        may_be_queued = self.clock.shows + timeouts.ASK_EVERY_S < debt.asked_at
        return max(self._least_pause_s(debt), debt.asked_at - self.clock.shows if may_be_queued else 0.0)

    def _least_pause_s(self, debt: Debt) -> float:
        return max(self._ask_every_s, min((debt.asked_at - debt.heard_at) / 4, self._silence_s))
