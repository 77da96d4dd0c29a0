"""Holding each record against the devices' own ratio, once both have come.

Devices act without waiting for this. Whatever the ratio says, they would act all the same: see
`record_check`.
"""

import logging
from collections.abc import Callable

import numpy as np

from hushgrid.protocol import messages as m
from hushgrid.protocol.device.jobs import SaveOwnPrices
from hushgrid.protocol.device.own_ratio import OwnRatio
from hushgrid.protocol.record import Record
from hushgrid.protocol.step import Context

log = logging.getLogger(__name__)


class PriceChecks:
    def __init__(self, context: Context, wait_s: float, raise_alarm: Callable[[], None]) -> None:
        self._context = context
        self._wait_s = wait_s
        self._give_up_at = 0.0
        self._raise_alarm = raise_alarm
        self.ratio: OwnRatio | None = None
        """Of the newest pass that this host has played to its end."""
        self.to_tell: m.PriceCheck | None = None
        """The check of the record before the newest, unless the newest has raised an alarm."""
        self._newest: m.PriceCheck | None = None
        self._pending: tuple[Record, OwnRatio] | None = None
        """Until the ratio comes, for `wait_s` at most."""

    def hear(self, message: m.Ratio) -> None:
        for ratio in (self.ratio, self._pending and self._pending[1]):
            if ratio and ratio.pass_id == message.pass_id:
                ratio.hear(message.ratio)

    def begin(self, record: Record) -> None:
        """A new record has come."""
        if self._pending:
            self._finish(*self._pending)
        self.to_tell = self._newest
        if self.ratio and self.ratio.pass_id == record.pass_id:
            self.ratio.spread(record)
            self._pending = record, self.ratio
            self._give_up_at = self._context.now() + self._wait_s * bool(record.ratio_terms)
        self.ratio = None

    def tick(self) -> None:
        if self._pending and (self._pending[1].has_come or self._context.now() >= self._give_up_at):
            self._finish(*self._pending)

    def _finish(self, record: Record, ratio: OwnRatio) -> None:
        prices = ratio.prices(record)
        self._pending = None
        differing = int(prices.differs.sum())
        unknown = int((np.isnan(prices.price) & ~prices.differs).sum())
        self._newest = m.PriceCheck(
            prices.interval, len(prices.agent) - differing - unknown, differing, unknown
        )
        if differing:
            log.error(
                "the totals of interval %d are not those that %d agents worked out",
                prices.interval,
                differing,
            )
            self.to_tell = self._newest
            self._raise_alarm()
        elif unknown:
            log.info("%d agents could not work out the price of interval %d", unknown, prices.interval)
        self._context.save(SaveOwnPrices(prices))
