"""A home's preparations and its newest pass. The seeds are exchanged by the product's own `SeedExchange`."""

import random
import time
from collections.abc import Iterable
from typing import cast

from hushgrid.fleet.names import Peer
from hushgrid.fleet.wiring import Wiring
from hushgrid.protocol import messages as m
from hushgrid.protocol.step import Context

from .box import Box
from .cell import Cell
from .home_pass import HomePass, Send
from .keys import Keys
from .peers import number_of, peer_of
from .seeds import Exchange


class _Context:
    """It has as much of a `Context` as seeds take."""

    __slots__ = ("_send",)
    now = staticmethod(time.monotonic)
    entropy = staticmethod(random.randbytes)

    def __init__(self, send: Send) -> None:
        self._send = send

    def nonce(self) -> int:
        return random.getrandbits(63)

    def send(self, peers: Iterable[Peer], message: m.Message) -> None:
        for peer in peers:
            self._send(number_of(peer), message)


class Passes:
    __slots__ = (
        "_box",
        "_cell",
        "_current",
        "_early",
        "_early_branches",
        "_exchanges",
        "_keys",
        "_plans",
        "_send",
    )

    def __init__(self, box: Box, cell: Cell, keys: Keys, send: Send) -> None:
        self._box = box
        self._cell = cell
        self._keys = keys
        self._send = send
        self._exchanges: list[Exchange] = []
        """Two at most, since a late `Prepare` may be for an earlier one."""
        self._early: dict[int, m.Seed] = {}
        """By the neighbour that is ahead of this home."""
        self._early_branches: tuple[m.Branch, ...] = ()
        self._current: HomePass | None = None
        self._plans: tuple[int, ...] = ()
        """Those that it has joined or been put out of since the last record."""

    def prepare(self, server: int, prepare: m.Prepare) -> None:
        exchange = next((each for each in self._exchanges if each.preparation == prepare.preparation), None)
        if exchange is None:
            place = cast(Wiring, self._cell.place(self._keys.number, prepare.stepped_over))
            exchange = Exchange(
                cast(Context, _Context(self._send)), peer_of(server), prepare.preparation, place
            )
            self._exchanges = [*self._exchanges[-1:], exchange]
            early, self._early = self._early, {}
            for neighbour, seed in early.items():
                self.hear_seed(neighbour, seed)
        exchange.answer(prepare, self._box.saving_s)

    def hear_seed(self, neighbour: int, seed: m.Seed) -> None:
        for exchange in self._exchanges:
            if exchange.preparation == seed.preparation:
                return exchange.hear(neighbour, seed.seed)
        self._early[neighbour] = seed
        return None

    def join(self, server: int, begin: m.Begin, next_interval: int) -> bool:
        """Returns whether it has just done so."""
        if begin.plan in self._plans:
            return False
        exchange = next((each for each in self._exchanges if each.number == begin.exchange), None)
        reason: m.RefusalReason
        if exchange is None:
            reason = "not_prepared"
        elif begin.announce.interval != next_interval:
            reason = "not_caught_up" if begin.announce.interval > next_interval else "replayed_announcement"
        elif (
            begin.role is None
            or any(begin.without)
            or self._keys.number not in self._cell.plan(begin).bids_kw
        ):
            reason = "no_bids"
        else:
            self._leave()
            self._plans += (begin.plan,)
            del self._exchanges[: self._exchanges.index(exchange)]
            self._current = HomePass(self._box, self._cell, self._keys, self._send, server, begin, exchange)
            early, self._early_branches = self._early_branches, ()
            for branch in early:
                self.hear_branch(branch)
            return True
        self._send(server, m.Refusal(begin.plan, reason))
        return False

    def hear_ask(self, server: int, ask: m.Ask) -> None:
        if self._current and self._current.plan == ask.plan:
            self._current.hear_ask(ask)
        else:
            self._send(
                server, m.Refusal(ask.plan, "left_the_pass" if ask.plan in self._plans else "not_begun")
            )

    def hear_branch(self, branch: m.Branch) -> None:
        if self._current and self._current.plan == branch.plan:
            self._current.hear_child(branch)
        else:
            self._early_branches += (branch,)

    def hear_out(self, out: m.Out) -> None:
        self._plans += (out.plan,)
        if self._current and self._current.plan == out.plan:
            self._leave()

    def end_the_interval(self) -> None:
        self._leave()
        self._plans = self._early_branches = ()

    def _leave(self) -> None:
        if self._current:
            self._current.leave()
        self._current = None
