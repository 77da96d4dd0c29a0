"""One journal for all the homes of a process, as a host of many agents would keep it.

A home notes only when it had each record, and whether it followed that. Once all have had a record, the
product's `dispatch` works out their setpoints together, and a thread saves them.
"""

import math
from concurrent.futures import Future, ThreadPoolExecutor
from functools import reduce
from typing import TYPE_CHECKING

import numpy as np

from hushgrid.market.bids import Bids
from hushgrid.market.dispatch import Schedule, dispatch
from hushgrid.market.own_prices import OwnPrices
from hushgrid.market.setpoints import Setpoints
from hushgrid.protocol.record import Record, parse_record
from hushgrid.services.host.config import HostConfig
from hushgrid.services.host.journal import FileJournal, Kind

if TYPE_CHECKING:
    from .cell import Cell

_EXPIRE_AFTER = HostConfig(number=0).expire_after


class Acts:
    """What the homes did on one record, by seat. The native module fills it in."""

    def __init__(self, record: Record, seats: int) -> None:
        self.record = record
        self.has_had_it = np.zeros(seats, np.bool_)
        self.has_followed = np.zeros(seats, np.bool_)
        self.acted_at = np.full(seats, math.nan)
        self.own_price = np.full(seats, math.nan)
        self.prices_saved = 0


class Journal:
    def __init__(self, disk: FileJournal, homes: list[int]) -> None:
        self.homes = np.array(homes, np.int32)
        self.is_enrolled = np.zeros(len(homes), np.bool_)
        """Both are by seat."""
        self.head: Record | None = None
        """The newest record that has its setpoints saved."""
        self._disk = disk
        self._by_number = self.homes.argsort()
        self._writer = ThreadPoolExecutor(1, "disk")
        self._saves: list[Future[None]] = []
        self._acts: dict[int, Acts] = {}
        self._settled: Setpoints | None = None
        disk.prepare()
        for interval in disk.intervals("setpoints")[-1:]:
            self._settled = Setpoints.from_bytes(disk.load("setpoints", interval) or b"")
            self.head = parse_record(disk.load("record", interval) or b"")
        self.next_interval = np.full(len(homes), self.head.interval + 1 if self.head else 0, np.int32)

    def acts_on(self, record: Record) -> Acts:
        if record.interval not in self._acts:
            self._acts[record.interval] = Acts(record, len(self.homes))
        return self._acts[record.interval]

    def record_of(self, interval: int) -> Record:
        return self._acts[interval].record

    def save(self, cells: list["Cell"]) -> None:
        """Saves the intervals that every home is past. Raises `OSError` if an earlier save has failed."""
        self._save_before(self.next_interval[self.is_enrolled].min(initial=2**30), cells)

    def close(self, cells: list["Cell"]) -> None:
        self._save_before(math.inf, cells)
        for save in self._saves:
            save.result()
        self._writer.shutdown()

    def _save_before(self, before: float, cells: list["Cell"]) -> None:
        for interval in sorted(each for each in self._acts if each < before):
            acts = self._acts[interval]
            if self.head is None or interval > self.head.interval:
                self.head, self._settled = acts.record, self._setpoints_of(acts, cells)
                self._save("record", interval, acts.record.body)
                self._save("setpoints", interval, self._settled.to_bytes())
            if (found := np.count_nonzero(~np.isnan(acts.own_price))) > acts.prices_saved:
                acts.prices_saved = int(found)
                prices = OwnPrices(interval, self.homes[self._by_number], acts.own_price[self._by_number])
                self._save("prices", interval, prices.to_bytes())
            if interval + 1 < before:  # no home waits for its ratio any more
                del self._acts[interval]
        while self._saves and self._saves[0].done():
            self._saves.pop(0).result()

    def _setpoints_of(self, acts: Acts, cells: list["Cell"]) -> Setpoints:
        record, homes = acts.record, self.homes
        bids = reduce(Bids.joined, [cell.bids(record.interval).whole for cell in cells])
        bids = bids.of(np.sort(homes[acts.has_had_it]))
        prices = (record.bracket.price_lo, record.bracket.price_hi) if record.bracket else None
        schedule = Schedule(record.interval, record.hash, record.price, prices, record.fill or 0.0)
        holding, limits = np.sort(homes[~acts.has_followed]), cells[0].fleet.limits
        setpoints = dispatch(bids, schedule, holding, self._settled, limits, _EXPIRE_AFTER)
        seats = self._by_number[homes.searchsorted(setpoints.agent, sorter=self._by_number)]
        setpoints.acted_at[:] = acts.acted_at[seats]
        return setpoints

    def _save(self, kind: Kind, interval: int, data: bytes) -> None:
        self._saves.append(self._writer.submit(self._disk.save, kind, interval, data))
