"""Having a cell's hosts exchange seeds, and knowing who holds which. It goes on until the interval ends.

A host is asked once it is connected and up to date, and again if it restarts or falls silent. So `ready`
always has the hosts that a pass could begin with. Nothing here depends on a bid, a ladder or the auditor.
"""

import math
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence, Set
from functools import cache

from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.wiring import host_edges, peers
from hushgrid.protocol import messages as m
from hushgrid.protocol import timeouts
from hushgrid.protocol.cell.closing import Patience
from hushgrid.protocol.cell.debtors import Debtors
from hushgrid.protocol.cell.echoes import HOSTS_A_ROUND
from hushgrid.protocol.cell.history import History
from hushgrid.protocol.cell.lasting_seeds import Agreement
from hushgrid.protocol.cell.patience import Pace, weight_of
from hushgrid.protocol.resend import Resend
from hushgrid.protocol.step import Context
from hushgrid.system.weak import weakly


class Preparation:
    def __init__(
        self,
        context: Context,
        fleet: Fleet,
        pace: Pace,
        history: History,
        away: Callable[[], Set[int]],
        may_keep_seeds: Callable[[int], bool],
        stepped_over: Sequence[int] = (),
    ) -> None:
        self.number = context.nonce()
        self.stepped_over = [*stepped_over]
        self.edges = host_edges(fleet, stepped_over)
        self.invited: set[int] = set()
        self.uninvited = {*fleet.carrying}
        self.awaited: set[int] = set()
        """Those that are neither ready nor absent."""
        self.ready: dict[int, m.Ready] = {}
        self.changed_at = self.heard_at = context.now()
        """When a host last became ready or got a seed, and when one last answered."""
        self.has_seen_a_restart = False
        """A host has lost its seeds since it was ready. Only a new preparation mends its edges."""
        self._said: dict[int, m.Ready] = {}
        """By host: its newest, even if it has fallen silent since."""
        self.agreement = Agreement(fleet, self.number, self.edges, self._said)
        self._follows, self._fresh = history.seeds.go_on_to(self.agreement, may_keep_seeds)
        self._context = context
        self._fleet = fleet
        self._pace = pace
        self._debtors = Debtors(context, fleet, pace.spare_s, cache(weakly(self._patience)))
        self._controls = sorted(fleet.carrying - away())
        """They get the echoes. A crowd in a long outage would stop the clock in every preparation."""
        self._absent: set[int] = set()
        self._absent_asked_at = self._tick_at = -math.inf
        self._trips = history.trips
        self._to_time_again: list[int] = []
        self._timed_at, self._last_trip_s = -math.inf, 0.0
        """A few are timed again in each round trip, so that they make no queue themselves."""
        self._senders: defaultdict[int, set[int]] = defaultdict(set)
        for src, dst in self.edges.ends():
            self._senders[dst].add(src)
        self._lacking: dict[int, Resend] = {}
        """The hosts that lack a seed, and when their neighbours are next told."""

    def invite(self, hosts: Iterable[int]) -> None:
        if hosts := sorted(hosts):
            self._ask(hosts, [])
            self._debtors.expect(hosts)
            self._tick_at = -math.inf
            self.awaited.update(hosts)
            self.invited.update(hosts)
            self.uninvited.difference_update(hosts)

    def forget(self, host: int) -> None:
        """It has gone, restarted or fallen behind, so it must be invited again."""
        self.doubt(host)
        self.has_seen_a_restart |= self._fresh.pop(host, None) is not None
        self._absent.discard(host)
        self.uninvited |= self.invited & {host}
        self.invited.discard(host)

    def doubt(self, host: int) -> None:
        """It has fallen silent. It is ready again once it answers, and nobody waits for that."""
        self.ready.pop(host, None)
        self._lacking.pop(host, None)
        self.awaited.discard(host)
        self._absent |= self.invited & {host}

    def call_the_roll(self, silent: Iterable[int]) -> None:
        """No host is ready until it has answered again. It does not wait for those known to be `silent`."""
        for host in silent:
            self.doubt(host)
        were_ready = [*self.ready]
        self.ready.clear()
        self._lacking.clear()
        self.invite(were_ready)

    def tick(self) -> None:
        """While a crowd is getting ready it is in a queue, which any ask would lengthen."""
        is_a_crowd = len(self.awaited) > max(HOSTS_A_ROUND, len(self.invited) / 8)
        now = self._context.now()
        if now < self._tick_at or (is_a_crowd and now < self.changed_at + 2 * timeouts.TICK_S):
            return
        present = self.invited - self._absent if self.awaited else set()
        to_ask, absent = self._debtors.review(self.awaited, present, self._controls)
        self._tick_at = self._debtors.next_step_at if self.awaited else now + timeouts.TICK_S
        for host in absent:
            self.doubt(host)
        if now >= self._absent_asked_at + self._pace.silence_s:
            self._absent_asked_at = now
            to_ask += sorted(self._absent)
        if not is_a_crowd and self._to_time_again and now >= self._timed_at + self._last_trip_s:
            self._timed_at = now
            to_ask += self._to_time_again[:HOSTS_A_ROUND]
            del self._to_time_again[:HOSTS_A_ROUND]
        if to_ask:
            self._ask(to_ask, [])
        self._have_seeds_sent_again()

    def hear(self, host: int, message: m.Ready | m.Echo) -> None:
        if isinstance(message, m.Echo):
            return self._debtors.hear_an_echo(host, message)
        if message.preparation != self.number or host not in self.invited:
            return
        self.heard_at = now = self._context.now()
        self._last_trip_s = min(now - message.asked_at, timeouts.LONGEST_RESEND_S)
        if self._trips.note(self._fleet.host_numbers[host], now - message.asked_at):
            self._to_time_again.append(host)
        if host not in self.ready or self.ready[host].exchange != message.exchange:
            self.changed_at = now
            self._lacking[host] = Resend()
        elif len(message.heard) < len(self.ready[host].heard):
            return  # a later one has overtaken it
        elif len(message.heard) > len(self.ready[host].heard):
            self.changed_at = now
        self.has_seen_a_restart |= self._said.get(host, message).exchange != message.exchange
        self.ready[host] = self._said[host] = message
        self._debtors.hear(host, has_paid=True)
        self.awaited.discard(host)
        self._absent.discard(host)
        if self._senders[host] <= message.heard.keys():
            self._lacking.pop(host, None)

    def extra_trips_s(self, most_usual_s: float = math.inf) -> dict[int, float]:
        """Returns, by host, how much longer its round trip is than the usual one."""
        hosts, numbers = [*self._said], self._fleet.host_numbers
        return dict(
            zip(hosts, self._trips.extra_s([numbers[host] for host in hosts], most_usual_s), strict=True)
        )

    def _patience(self, host: int) -> Patience:
        return self._pace.patience(self._fleet, host, weight_of(self._fleet, host))

    def _have_seeds_sent_again(self) -> None:
        now, lacking = self._context.now(), defaultdict(list)
        for dst, resend in self._lacking.items():
            if now >= resend.due_at:
                resend.sent(now)
                for src in self._senders[dst] - self.ready[dst].heard.keys():
                    lacking[src].append(dst)
        for src in sorted(lacking.keys() & self.ready.keys()):
            self._ask([src], lacking[src])
        # A host reports unasked only when it has every seed, which one with an absent neighbour never will.
        if to_report := {dst for src in lacking.keys() & self.ready.keys() for dst in lacking[src]}:
            self._ask(sorted(to_report), [])

    def _ask(self, hosts: list[int], lacking: list[int]) -> None:
        terms = self.number, self._fleet.version, self.stepped_over, self._context.now(), lacking
        alike: defaultdict[tuple[int, ...] | None, list[int]] = defaultdict(list)
        for host in hosts:
            alike[tuple(self._fresh[host]) if host in self._fresh else None].append(host)
        for fresh, some in alike.items():
            message = m.Prepare(*terms) if fresh is None else m.Prepare(*terms, self._follows, [*fresh])
            self._context.send(peers(self._fleet, some), message)
