"""How a home gets the fleet's ratio after a record and passes it on, as in the product's `OwnRatio`."""

import math
from collections.abc import Callable

from hushgrid.protocol import messages as m
from hushgrid.protocol import timeouts
from hushgrid.protocol.device.own_ratio import PASSED_TO, comes_within_s

from .box import Box
from .cell import Cell, Excerpt
from .home_pass import Send


class OwnPrice:
    __slots__ = (
        "_box",
        "_cell",
        "_early",
        "_found",
        "_neighbours",
        "_newest",
        "_pending",
        "_send",
        "to_tell",
    )

    def __init__(self, box: Box, cell: Cell, send: Send, found: Callable[[int, float], None]) -> None:
        """`found` is given an interval, and its price."""
        self.to_tell: m.PriceCheck | None = None
        """The check of the record before the newest."""
        self._box = box
        self._cell = cell
        self._send = send
        self._found = found
        self._neighbours: dict[int, list[int]] = {}
        """By pass since the last record: whom it would give the ratio."""
        self._early: m.Ratio | None = None
        self._pending: tuple[Excerpt, list[int], bool] | None = None
        """A record whose ratio has yet to come, whom to give that, and whether the home took part."""
        self._newest: m.PriceCheck | None = None

    def expect(self, begin: m.Begin) -> None:
        assert begin.role
        self._neighbours[begin.announce.pass_id] = begin.role.out[:PASSED_TO]

    def take_record(self, server: int, excerpt: Excerpt, took_part: bool) -> None:
        if self._pending:
            self._newest = m.PriceCheck(self._pending[0].record.interval, 0, int(self._pending[2]))
        self.to_tell = self._newest
        neighbours = self._neighbours.get(excerpt.record.pass_id or 0)
        self._pending = None if neighbours is None else (excerpt, neighbours, took_part)
        self._neighbours.clear()
        if self._early:
            self.hear(self._early)
        if self._pending:
            wait_s = comes_within_s(self._cell.fleet)
            self._box.later(wait_s, self._ask, server, excerpt, timeouts.RATIO_COMES_WITHIN_S)

    def hear(self, ratio: m.Ratio) -> None:
        self._early = ratio if ratio.pass_id in self._neighbours else None
        if not self._pending or self._pending[0].record.pass_id != ratio.pass_id:
            return
        excerpt, neighbours, took_part = self._pending
        if math.isnan(price := self._cell.own_price(excerpt, ratio.mass)):
            return
        self._pending, self._newest = None, m.PriceCheck(excerpt.record.interval, int(took_part), 0)
        numbers = self._cell.fleet.host_numbers
        for neighbour in neighbours:
            self._send(numbers[neighbour], ratio)
        if not self._box.has_a_slow_disk:  # or the price rides with a later save
            self._box.save()
        if took_part:
            self._found(excerpt.record.interval, price)

    def _ask(self, server: int, excerpt: Excerpt, wait_s: float) -> None:
        if self._pending and self._pending[0] is excerpt:
            self._send(server, m.AskMasses(excerpt.record.pass_id or 0))
            longer_s = min(timeouts.RESEND_GROWTH * wait_s, timeouts.LONGEST_RESEND_S)
            self._box.later(wait_s, self._ask, server, excerpt, longer_s)
