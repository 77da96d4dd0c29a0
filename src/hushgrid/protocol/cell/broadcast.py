"""Sending a new record to all of a cell's hosts at once, so that a lost message costs one round trip.

Each host's `Commit` is followed by a few small notices. A host that gets a notice without the record asks for
it. A far host gets copies of the record in their place, since its round trip would take too long.

So no loss has to be told from silence, and the hosts hold back their answers until all can have acted. Those
that are still missing are *late* a moment after nearly all have answered. While a crowd is missing, they are
late only once no answer has come for a patience, which is longer if they were slow to bid. Both waits grow by
the time that the answers have taken, so when everything is slow, no repeat adds to the queue. Hosts that were
absent from the pass make no crowd.
"""

from collections import Counter
from collections.abc import Container, Iterable

from hushgrid.fleet.names import Peer
from hushgrid.protocol import messages as m
from hushgrid.protocol import timeouts
from hushgrid.protocol.cell.closing import Turnout, turnout
from hushgrid.protocol.step import Context, Send

_NOTICES = 3
"""With 1% of messages lost, some home of 400,000 loses its record and all of these once in 250 intervals."""
_HARDLY_ANY = 7  # hosts are missing for each that has answered


class Broadcast:
    def __init__(
        self, context: Context, interval: int, quiet_s: float, patience_s: float, bidding_s: float = 0.0
    ) -> None:
        """The hosts are told to hold back their answers for `quiet_s`. Most took `bidding_s` to bid."""
        self._context = context
        self._notice = m.Committed(interval)
        self._patience_s = patience_s
        self._crowds_patience_s = max(patience_s, min(bidding_s / 2, timeouts.LONGEST_RESEND_S))
        self.missing: dict[int, m.Commit | None] = {}
        """By host that has yet to answer: what it was sent, once it has had its turn."""
        self._absent: set[int] = set()
        """Those of them that were absent from the pass."""
        self.answered: set[int] = set()
        self._asks: Counter[int] = Counter()
        self.acted_at = self._answered_at = context.now()
        """When the last of those that have answered acted."""
        self._quiet_until = self.acted_at + quiet_s
        self._late_at = self._quiet_until + quiet_s + self._crowds_patience_s
        self._is_a_crowd = True

    def expect(self, hosts: Iterable[int], absent: Iterable[int]) -> None:
        self.missing = dict.fromkeys(hosts)
        self._absent = self.missing.keys() & absent

    def forget(self, host: int) -> None:
        self.missing.pop(host, None)
        self._absent.discard(host)

    def send(self, commits: dict[int, m.Commit], far: Container[int]) -> None:
        self.missing.update(commits)
        sends = self._context.step.send
        for host in sorted(commits, key=far.__contains__, reverse=True):
            peer, commit = [Peer("host", host)], commits[host]
            sends += Send(peer, commit), Send(peer * _NOTICES, commit if host in far else self._notice)

    def hear_ask(self, host: int, ask: m.AskRecord) -> None:
        """A record is far larger than an ask, so it answers no more asks than its notices can have drawn."""
        if ask.interval == self._notice.interval and (commit := self.missing.get(host)):
            self._asks[host] += 1
            if self._asks[host] <= _NOTICES * m.ASKS_A_NOTICE:
                self._context.send([Peer("host", host)], commit)

    def hear_answer(self, host: int, acted_at: float) -> None:
        if host not in self.missing:
            return
        self.forget(host)
        self.answered.add(host)
        self._answered_at = self._context.now()
        self.acted_at = max(self.acted_at, acted_at)
        if self._is_a_crowd:
            missing = len(self.missing) - len(self._absent)
            self._is_a_crowd = turnout(missing, missing + len(self.answered)) is not Turnout.NEARLY_ALL
            wait_s = self._crowds_patience_s if self._is_a_crowd else timeouts.FIRST_RESEND_S
            took_s = max(0.0, self._context.now() - self._quiet_until)
            self._late_at = self._quiet_until + took_s + wait_s + min(took_s, timeouts.LONGEST_RESEND_S)

    def is_nearly_over(self) -> bool:
        """Returns whether nearly all have answered, or the missing are late."""
        return not (self._is_a_crowd and self.is_under_way())

    def is_under_way(self) -> bool:
        """Returns whether the missing are still in time. Nothing that can wait goes ahead of them."""
        return bool(self.missing) and self._context.now() < self._late_at

    def is_unanswered(self) -> bool:
        """Returns whether hardly any host of the pass has answered, and no other has for long."""
        is_long = self._context.now() > max(self._quiet_until, self._answered_at) + timeouts.REDIAL_S
        return is_long and len(self.missing) - len(self._absent) > _HARDLY_ANY * len(self.answered)

    def has_had_its_time(self) -> bool:
        """Returns whether every host has answered, or has been late for a patience."""
        return not self.missing or self._context.now() >= self._late_at + self._patience_s
