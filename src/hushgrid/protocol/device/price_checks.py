"""Working out each record's price from the devices' own ratio, once both have come. Devices act meanwhile."""

import logging
import math

import numpy as np

from hushgrid.consensus.ratio import Mass
from hushgrid.fleet.names import Peer
from hushgrid.protocol import messages as m
from hushgrid.protocol.device.device_pass import DevicePass
from hushgrid.protocol.device.disk_speed import DiskSpeed
from hushgrid.protocol.device.jobs import SaveOwnPrices
from hushgrid.protocol.device.own_ratio import OwnRatio
from hushgrid.protocol.record import Record
from hushgrid.protocol.step import Context

log = logging.getLogger(__name__)


class PriceChecks:
    def __init__(self, context: Context, disk: DiskSpeed, wait_s: float) -> None:
        self.to_tell: m.PriceCheck | None = None
        """The check of the record before the newest."""
        self._context = context
        self._disk = disk
        self._wait_s = wait_s
        self._give_up_at = 0.0
        self._ratios: dict[int, OwnRatio] = {}
        """By pass, since the last record."""
        self._newest: m.PriceCheck | None = None
        self._pending: OwnRatio | None = None
        """That of the last record, until it comes, for `wait_s` at most."""

    def expect(self, played: DevicePass) -> None:
        self._ratios[played.announce.pass_id] = OwnRatio(self._context, played)

    def hear(self, sender: Peer, pass_id: int, masses: list[bytes]) -> None:
        for ratio in (self._ratios.get(pass_id), self._pending):
            if ratio and ratio.pass_id == pass_id:
                ratio.hear(sender, Mass.sum(map(Mass.read, masses)))

    def begin(self, record: Record) -> None:
        """A new record has come."""
        if self._pending:
            self._finish(self._pending)
        self.to_tell = self._newest
        self._pending = next((each for each in self._ratios.values() if each.pass_id == record.pass_id), None)
        self._ratios = {}
        if self._pending:
            self._pending.take_record(record)
            self._give_up_at = self._context.now() + self._wait_s

    def tick(self, cells: set[Peer]) -> float:
        """`cells` are whom to ask for the masses. Returns the seconds until the next tick is due."""
        if self._pending and (self._pending.has_come or self._context.now() >= self._give_up_at):
            self._finish(self._pending)
        return self._pending.ask_if_due(cells) if self._pending else math.inf

    def _finish(self, ratio: OwnRatio) -> None:
        prices = ratio.prices()
        unknown = int(np.isnan(prices.price).sum())
        self._pending = None
        self._newest = m.PriceCheck(prices.interval, len(prices.agent) - unknown, unknown)
        if unknown:
            log.info("%d agents could not work out the price of interval %d", unknown, prices.interval)
        self._context.save(SaveOwnPrices(prices, self._disk.is_slow))
