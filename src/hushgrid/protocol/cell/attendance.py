"""Which hosts a cell has heard from, and which of the others are worth waiting for.

A cell that begins *summons* every host, and then each that connects, until it answers with a `Hello`.
"""

import math
from collections.abc import Callable, Iterable, Set
from typing import NamedTuple

from msgspec.structs import replace

from hushgrid.fleet.names import Peer
from hushgrid.protocol import messages as m
from hushgrid.protocol import timeouts
from hushgrid.protocol.cell.absences import Absences
from hushgrid.protocol.cell.copies import Copies
from hushgrid.protocol.cell.history import History
from hushgrid.protocol.resend import Resend
from hushgrid.protocol.route import Route
from hushgrid.protocol.step import Context

_NEARLY_ALL = 0.95  # of the hosts of a cell that has moved. The fleet does not wait for the rest to dial


class _Summons(NamedTuple):
    message: m.Summon
    first_sent_at: float
    resend: Resend


class Attendance:
    """It outlives a leader's spell, so that the next knows who has only just gone."""

    _settings: m.CellSettings
    _orders: m.Orders
    """From the first `begin` on."""

    def __init__(self, context: Context, copies: Copies, route: Callable[[], Route]) -> None:
        self._context = context
        self.route = route
        self.connected: set[int] = set()
        self.history = History()
        self.listen()
        self.copies = copies
        self._unanswered: dict[int, _Summons] = {}
        self._answered: set[int] = set()
        """Since all were last summoned."""
        self._left_at: dict[int, float] = {}
        self.summoned_all_at = self._newcomer_at = context.now()
        self.began_at = self._ticked_at = context.now()
        self._woke_at = -math.inf
        self._unheard_since = math.inf

    def listen(self) -> None:
        """The cell has come to this node. Its hosts may have answered another meanwhile."""
        self.listening_since = self._context.now()
        self.absences = Absences(self._context.now, self.route, self._may_be_adopting)

    def _may_be_adopting(self, host: int) -> bool:
        return self.history.may_be_adopting(host, self._context.now())

    def begin(self, orders: m.Orders) -> None:
        self._settings = orders.settings
        self.obey(orders)
        self.began_at = self._ticked_at = self._context.now()
        self._unheard_since = self.began_at
        self.summon_all(orders.next_interval)

    def obey(self, orders: m.Orders) -> None:
        self._orders = orders

    def tick(self) -> None:
        now = self._context.now()
        if now - self._ticked_at > timeouts.PAUSE_S:
            self._woke_at = now
        self._ticked_at = now

    def has_just_woken(self) -> bool:
        """Returns whether this node has yet to learn if it was deposed during a pause."""
        return self._context.now() < self._woke_at + timeouts.CAMPAIGN_EVERY_S

    def expect_an_answer(self) -> None:
        """The hosts have just been asked something."""
        self._unheard_since = min(self._unheard_since, self._context.now())

    def hear_a_host(self) -> None:
        self._unheard_since = math.inf

    def unheard_s(self) -> float:
        """For how long an answer has been due, with not a word from any host."""
        return max(0.0, self._context.now() - max(self._unheard_since, self._woke_at))

    def summon_all(self, next_interval: int) -> None:
        self.summoned_all_at = self._newcomer_at = self._context.now()
        self._answered.clear()
        self.summon(sorted(self.connected), next_interval)

    def summon(self, hosts: list[int], next_interval: int) -> None:
        spell = None if self._orders.is_serving else self._orders.spell
        message = m.Summon(next_interval, self._context.nonce(), spell)
        self._unanswered |= {host: _Summons(message, self._context.now(), Resend()) for host in hosts}
        self._send(hosts)

    def summon_again(self) -> None:
        self._send(self._unanswered)

    def hear_an_echo(self, host: int) -> None:
        """It may have just changed brokers. Its earlier summonses then say nothing of how slow it is."""
        if summons := self._unanswered.get(host):
            self._unanswered[host] = summons._replace(resend=Resend())

    def awaits(self, host: int, nonce: int | None = None) -> bool:
        summons = self._unanswered.get(host)
        return summons is not None and nonce in (None, summons.message.nonce)

    def awaits_any(self) -> bool:
        return bool(self._unanswered)

    def answered_promptly(self, host: int) -> bool:
        """Takes note of its answer."""
        if self._context.now() - self._unanswered.pop(host).first_sent_at > timeouts.PROMPT_HELLO_S:
            return False
        self.history.seeds.note_hello(host)
        if host not in self._answered:  # only the first time, or one host could put a leader off for ever
            self._answered.add(host)
            self._newcomer_at = self._context.now()
        return True

    def left(self, host: int) -> None:
        self.connected.discard(host)
        self.copies.note_link(host)
        self._unanswered.pop(host, None)
        self._left_at[host] = self._context.now()

    def left_since(self, host: int, at: float) -> bool:
        return self._left_at.get(host, -math.inf) >= at

    def is_enough(self, heard: Set[int], hosts: Set[int]) -> bool:
        """Whether a new leader may begin, having heard from these of those."""
        if heard >= hosts:
            return True
        if self._context.now() < self.listening_since + timeouts.REDIAL_S:
            has_moved = self._orders.is_serving and len(heard) >= _NEARLY_ALL * len(hosts)
            return has_moved and not (self._are_still_coming() or self._may_be_calling())
        most = 2 * len(heard) > len(hosts)
        if most and len(heard) >= len(self.connected):
            return True  # we have long been listening, so the rest are down, and not just slow to dial
        wait_s = self._settings.takeover_s if most else self._settings.rejoin_s
        return bool(heard) and self._context.now() - self._newcomer_at >= wait_s

    def _are_still_coming(self) -> bool:
        """Returns whether a host has just answered for the first time."""
        return self._context.now() < self._newcomer_at + self._settings.silence_s

    def _may_be_calling(self) -> bool:
        """A far host that has no session here needs two round trips for one, and a third to answer."""
        now, settings = self._context.now(), self._settings
        return now < self.listening_since + settings.takeover_s or any(
            now < summons.first_sent_at + settings.silence_s for summons in self._unanswered.values()
        )

    def has_just_gone(self, host: int, wait_s: float, waiting_since: float) -> bool:
        """However often it comes and goes, that ends twice `wait_s` after the waiting began."""
        left_at = min(self._left_at.get(host, 0.0), waiting_since + wait_s)
        return self._context.now() - max(left_at, self.began_at, self._woke_at) < wait_s

    def _send(self, hosts: Iterable[int]) -> None:
        for host in hosts:
            summons = self._unanswered[host]
            if self._context.now() >= summons.resend.due_at:
                summons.resend.sent(self._context.now())
                message = replace(summons.message, copy=self.copies.to_return(host))
                self._context.send([Peer("host", host)], message)
