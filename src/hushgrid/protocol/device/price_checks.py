"""Holding each record against the devices' own ratio, once both have come.

Devices act without waiting for this. Whatever the ratio says, they would act all the same: see
`record_check`.
"""

import logging
import math
from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from hushgrid.protocol import messages as m
from hushgrid.protocol.device.jobs import SaveOwnPrices
from hushgrid.protocol.device.own_ratio import OwnRatio
from hushgrid.protocol.record import Record
from hushgrid.protocol.step import Context

log = logging.getLogger(__name__)


class _Pending(NamedTuple):
    record: Record
    ratio: OwnRatio
    give_up_at: float


class PriceChecks:
    def __init__(self, context: Context, finished: Callable[[], None]) -> None:
        self._context = context
        self._finished = finished
        self.ratio: OwnRatio | None = None
        """Of the newest pass that this host has played to its end."""
        self.newest: m.PriceCheck | None = None
        self._pending: _Pending | None = None
        self._saving: SaveOwnPrices | None = None

    @property
    def busy(self) -> bool:
        return self._pending is not None or (self._saving is not None and not self._saving.done)

    def hear(self, host: int, message: m.Ratio) -> None:
        for ratio in self._ratios():
            if ratio.pass_id == message.pass_id:
                ratio.hear(host, message)

    def propose(self, propose: m.Propose) -> None:
        if self.ratio and self.ratio.pass_id == propose.pass_id:
            self.ratio.propose(propose)

    def begin(self, record: Record) -> None:
        """A new record has come."""
        self._finish()
        if self.ratio and self.ratio.pass_id == record.pass_id:
            wait_s = self.ratio.wait_s if record.ratio_terms else 0.0
            self._pending = _Pending(record, self.ratio, self._context.now() + wait_s)
        self.ratio = None

    def tick(self) -> float:
        """Returns the seconds until the next is due."""
        wake_in_s = min((ratio.tick() for ratio in self._ratios()), default=math.inf)
        if self._pending and (
            self._pending.ratio.is_complete() or self._context.now() >= self._pending.give_up_at
        ):
            self._finish()
        return wake_in_s

    def _ratios(self) -> list[OwnRatio]:
        return [ratio for ratio in (self.ratio, self._pending and self._pending.ratio) if ratio]

    def _finish(self) -> None:
        if self._pending is None:
            return
        prices = self._pending.ratio.prices(self._pending.record)
        self._pending = None
        differing = int(prices.differs.sum())
        unknown = int((np.isnan(prices.price) & ~prices.differs).sum())
        self.newest = m.PriceCheck(
            prices.interval, len(prices.agent) - differing - unknown, differing, unknown
        )
        if differing:
            log.error(
                "the totals of interval %d are not those that %d agents worked out",
                prices.interval,
                differing,
            )
        elif unknown:
            log.info("%d agents could not work out the price of interval %d", unknown, prices.interval)
        self._saving = self._context.save(SaveOwnPrices(prices))
        self._finished()
