"""Keeps the debts of a cell's hosts, and applies the `closing` rule to them once a tick.

A host that owes nothing yet may be *doubted*: it has missed an echo, or a neighbour is silent and will need
its keys. It gets echoes until it answers, and its silence counts from now if it comes to owe anything. So the
dead are timed together, and not one after another.

The debts of a `Crowd` begin only once it has broken up. Once it is slow, all other debtors join it.
"""

import math
from collections.abc import Callable, Collection, Iterable, Set
from typing import NamedTuple

from hushgrid.fleet.fleet import Fleet
from hushgrid.protocol import messages as m
from hushgrid.protocol import timeouts
from hushgrid.protocol.cell import closing
from hushgrid.protocol.cell.closing import Clock, Debt, Patience, Verdict
from hushgrid.protocol.cell.crowd import Crowd
from hushgrid.protocol.cell.echoes import HOSTS_A_ROUND, Echoes
from hushgrid.protocol.step import Context
from hushgrid.protocol.timeouts import TICK_S

_USUAL_TRIP = 2  # ticks


class Review(NamedTuple):
    to_ask: list[int]
    absent: dict[int, Verdict]


class Debtors:
    def __init__(
        self,
        context: Context,
        fleet: Fleet,
        spare_s: float,
        patience: Callable[[int], Patience],
        suspect: Callable[[int], Iterable[int]] = lambda _: (),
    ) -> None:
        """`spare_s` is the most that the deadline leaves for any one wait.

        It calls `suspect` for a host that may soon be absent, which returns those that would then owe more.
        """
        self.clock = Clock()
        self.spare_s = spare_s
        self._context = context
        self._patience = patience
        self._suspect = suspect
        self._echoes = Echoes(context, fleet)
        self._debts: dict[int, Debt] = {}
        self._doubts: dict[int, Debt] = {}
        self.crowd = Crowd(context, (), spare_s)
        self._suspects: set[int] = set()
        """The silent hosts whose neighbours have been doubted."""
        self._absent: dict[int, Verdict] = {}
        self._stepped_at = -math.inf
        self._late_s = 0.0
        """The next step makes up for that."""

    @property
    def next_step_at(self) -> float:
        return self._stepped_at + TICK_S - self._late_s

    @property
    def doubted(self) -> Set[int]:
        return self._doubts.keys()

    @property
    def suspects(self) -> set[int]:
        """Returns those that have left their first asks unanswered, and are still waited for."""
        return {host for host in self._suspects if host in self._debts or host in self._doubts}

    @property
    def is_held_up(self) -> bool:
        """Whether a crowd is taking long, or most hosts are silent."""
        return self.crowd.is_slow or self.clock.outage_s > timeouts.CROWD_S

    @property
    def queue_s(self) -> float:
        """How much longer than usual echoes now take. No ask is repeated sooner."""
        return TICK_S * max(0, self._echoes.trip - _USUAL_TRIP)

    def have_been_asked(self, hosts: Iterable[int], crowd: Iterable[int] = ()) -> None:
        """Both have been told what they owe in some other way."""
        self._debts |= dict.fromkeys(hosts, self._new_debt())
        self.crowd = Crowd(self._context, crowd, self.spare_s)

    def expect(self, hosts: Iterable[int]) -> None:
        """They owe something that they will give unasked if they can, so they are left for a moment."""
        for host in hosts:
            debt = self._new_debt(self._doubts.pop(host, None))
            silence_s, _, trip_s = self._patience(host)
            ask_at_s = self.clock.counted_s + min((silence_s - trip_s) / 4, timeouts.A_HOMES_SILENCE)
            self._debts[host] = debt._replace(ask_at_s=max(debt.ask_at_s, ask_at_s))

    def hear(self, host: int, has_paid: bool = False) -> None:
        """If it has paid anything, whatever it still owes is a new debt. If not, it is at work."""
        self._doubts.pop(host, None)
        if has_paid:
            self.crowd.hosts.discard(host)
        if (debt := self._debts.pop(host, None)) and not has_paid:
            clock = self.clock
            pause_s = closing.pause_s(0, clock.counted_s - debt.since_s, self._patience(host))
            self._debts[host] = Debt(debt.since_s, None, 0, clock.counted_s + pause_s, clock.stood_s)

    def hear_an_echo(self, host: int, echo: m.Echo) -> None:
        """It ends the silence that a debtor has brought from a doubt. An ask needs its own answer."""
        self._doubts.pop(host, None)
        if (debt := self._debts.get(host)) and debt.silent_since_s is not None:
            self._debts[host] = debt._replace(silent_since_s=max(debt.silent_since_s, debt.since_s))
        self._echoes.hear(host, echo)

    def start_again(self, host: int) -> None:
        """Whatever it still owes is a new debt, and is asked for at once."""
        self._debts.pop(host, None)
        self._absent.pop(host, None)

    def ask_at_once(self, host: int) -> None:
        if debt := self._debts.get(host):
            self._debts[host] = debt._replace(ask_at_s=-math.inf)

    def is_new(self, host: int) -> bool:
        """Returns whether a debtor has been asked only once."""
        return host not in self._debts or self._debts[host].asks == 1

    def was_silent_before(self, host: int) -> bool:
        """Returns whether its silence is older than its debt, so that paying can't be the cause."""
        debt = self._debts.get(host)
        return debt is not None and debt.silent_since_s is not None and debt.silent_since_s < debt.since_s

    def silent_s(self, host: int) -> float:
        """Returns for about how much real time a debtor has been silent."""
        debt, clock = self._debts.get(host), self.clock
        if debt is None or debt.silent_since_s is None:
            return 0.0
        return clock.counted_s - debt.silent_since_s + clock.stood_s - debt.stood_s

    def review(self, owing: Set[int], present: Set[int], controls: Collection[int] = ()) -> Review:
        """Returns the hosts that are to be asked now, and those that are absent.

        Echoes go to the `controls` that are present, or else to any of the present.
        """
        if self.crowd.is_slow:
            self.crowd.hosts |= self._debts.keys()
            self._debts, self._absent = {}, {}
        for host in self._debts.keys() - owing:
            del self._debts[host]
        scouts = self.crowd.follow(owing, self.clock.counted_s)
        new, again = sorted(owing - self.crowd.hosts - self._debts.keys()), []
        for host in new:
            self._debts[host] = self._new_debt(self._doubts.pop(host, None))
        judged: Iterable[int] = [*(self._absent.keys() & owing), *new]
        if owing and self._context.now() >= self.next_step_at:
            before, self.clock = self.clock, self._step(present)
            if self.clock.counted_s > before.counted_s:
                again = self._due(self._debts)
                self._echoes.sound_out(self._due(self._doubts))
                self._doubt_neighbours(present)
                judged = self._debts
            if self._echoes.take_a_tick():
                self._echoes.send_a_round([host for host in controls if host in present] or sorted(present))
        if owing:
            self._context.wake_by(self.next_step_at)
        else:
            self._echoes.end_a_wait()
        self._absent = self._judge(judged)
        assert self._debts.keys().isdisjoint(self._doubts) and self._absent.keys() <= owing
        return Review(scouts + new + again, self._absent)

    def _step(self, present: Set[int]) -> Clock:
        now = self._context.now()
        self._late_s = min(now - self.next_step_at, TICK_S / 2)
        passed_s, self._stepped_at = now - self._stepped_at, now
        if passed_s > timeouts.LONGEST_TICK_S:  # nobody was waited for, or this process was paused
            passed_s, self._late_s = TICK_S, 0.0
        echoed, missing = self._echoes.take_news()
        self.doubt(missing & present)
        return closing.after(self.clock, echoed, passed_s, self.spare_s)

    def _new_debt(self, doubt: Debt | None = None) -> Debt:
        """It counts from when a round that is sent after its first ask can be back."""
        clock, lead_s = self.clock, TICK_S * self._echoes.under_way
        since_s = clock.counted_s + lead_s
        silent_since_s = doubt.silent_since_s if doubt and doubt.asks > 1 else since_s
        return Debt(since_s, silent_since_s, 1, since_s + TICK_S, clock.stood_s)

    def _due(self, debts: dict[int, Debt]) -> list[int]:
        """Returns those that are to be asked again, and takes note that they are."""
        clock, lead_s = self.clock, TICK_S * self._echoes.under_way
        debts |= {host: closing.begun_by(debt, clock.counted_s + lead_s) for host, debt in debts.items()}
        due = sorted(host for host, debt in debts.items() if debt.ask_at_s < clock.counted_s + TICK_S / 2)
        for host in due:
            debt = debts[host]
            is_first = debt.silent_since_s is None
            since_s = clock.counted_s + lead_s if debt.silent_since_s is None else debt.silent_since_s
            pause_s = closing.pause_s(debt.asks + 1, clock.counted_s - since_s, self._patience(host))
            ask_at_s = clock.counted_s + max(pause_s + lead_s * is_first, self.queue_s)
            debts[host] = Debt(debt.since_s, since_s, debt.asks + 1, ask_at_s, debt.stood_s)
        return due

    def _judge(self, hosts: Iterable[int]) -> dict[int, Verdict]:
        found = ((h, closing.verdict(self._debts[h], self._patience(h), self.clock.counted_s)) for h in hosts)
        return {host: why for host, why in found if why}

    def doubt(self, hosts: Set[int]) -> None:
        """Many that are doubted at once make a queue, which their next echoes wait out."""
        new, doubt = (
            sorted(hosts - self.crowd.hosts - self._debts.keys() - self._doubts.keys()),
            self._new_debt(),
        )
        ask_at_s = doubt.ask_at_s + timeouts.QUEUE_S_A_HOST * (len(self._doubts) + len(new))
        self._doubts |= dict.fromkeys(new, doubt._replace(ask_at_s=ask_at_s))
        self._echoes.sound_out(new)

    def _doubt_neighbours(self, present: Set[int]) -> None:
        """A host is a suspect once it has left its first asks unanswered.

        Many at once are probably in a queue, so each of them is a suspect only once it is absent.
        """
        for host in self._doubts.keys() - present:
            del self._doubts[host]
        counted_s = self.clock.counted_s
        silent = [
            host
            for host, debt in [*self._debts.items(), *self._doubts.items()]
            if host not in self._suspects and debt.silent_since_s is not None and debt.asks > 1
            if counted_s > debt.silent_since_s + self._patience(host).trip_s + 2.5 * TICK_S
        ]
        if len(silent) > HOSTS_A_ROUND:
            silent = [host for host in silent if host in self._absent]
        self._suspects.update(silent)
        if silent:
            self.doubt(present & {neighbour for host in silent for neighbour in self._suspect(host)})
