"""One journal for all the homes of a process, as a host of many agents would keep it.

A home notes only when it had each record, and whether it followed that. Once all have had a record, the
product's `dispatch` works out their setpoints together, and a thread saves them.
"""

import math
from collections.abc import Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from functools import reduce

import numpy as np

from hushgrid.market.bids import Bids
from hushgrid.market.dispatch import Schedule, dispatch
from hushgrid.market.own_prices import OwnPrices
from hushgrid.market.setpoints import Setpoints
from hushgrid.protocol.record import Record, parse_record
from hushgrid.services.host.config import HostConfig
from hushgrid.services.host.journal import FileJournal, Kind

from .cell import Cell

_EXPIRE_AFTER = HostConfig(number=0).expire_after


class _Acts:
    """What the homes did on one record, by seat."""

    def __init__(self, record: Record, seats: int) -> None:
        self.record = record
        self.has_had_it = np.zeros(seats, np.bool_)
        self.has_followed = np.zeros(seats, np.bool_)
        self.acted_at = np.full(seats, math.nan)
        self.own_price = np.full(seats, math.nan)


class Journal:
    def __init__(self, disk: FileJournal, cells: Sequence[Cell]) -> None:
        self._disk = disk
        self._cells = cells
        self._homes = np.array([keys.number for cell in cells for keys in cell.homes], np.int32)
        """By seat."""
        self._by_number = self._homes.argsort()
        self._writer = ThreadPoolExecutor(1, "disk")
        self._saves: list[Future[None]] = []
        self._next_interval = np.zeros(len(self._homes), np.int32)
        self._acts: dict[int, _Acts] = {}
        self._new_prices: set[int] = set()
        """The intervals whose prices have changed since they were saved."""
        self.head: Record | None = None
        """The newest record that has its setpoints saved."""
        self._settled: Setpoints | None = None
        disk.prepare()
        for interval in disk.intervals("setpoints"):
            self._settled = Setpoints.from_bytes(disk.load("setpoints", interval) or b"")
            self.head = parse_record(disk.load("record", interval) or b"")

    def note_act(self, seat: int, record: Record, has_followed: bool, acted_at: float) -> None:
        if record.interval not in self._acts:
            self._acts[record.interval] = _Acts(record, len(self._homes))
        acts = self._acts[record.interval]
        acts.has_had_it[seat], acts.has_followed[seat], acts.acted_at[seat] = True, has_followed, acted_at
        self._next_interval[seat] = record.interval + 1

    def note_price(self, seat: int, interval: int, price: float) -> None:
        self._acts[interval].own_price[seat] = price
        self._new_prices.add(interval)

    def save(self) -> None:
        """Saves the intervals that every home is past. Raises `OSError` if an earlier save has failed."""
        self._save_before(self._next_interval.min())

    def _save_before(self, before: float) -> None:
        for interval in sorted(each for each in self._acts if each < before):
            acts = self._acts[interval]
            if self.head is None or interval > self.head.interval:
                self.head, self._settled = acts.record, self._setpoints_of(acts)
                self._save("record", interval, acts.record.body)
                self._save("setpoints", interval, self._settled.to_bytes())
            if interval in self._new_prices:
                self._new_prices.remove(interval)
                prices = OwnPrices(interval, self._homes[self._by_number], acts.own_price[self._by_number])
                self._save("prices", interval, prices.to_bytes())
            if interval + 1 < before:  # no home waits for its ratio any more
                del self._acts[interval]
        while self._saves and self._saves[0].done():
            self._saves.pop(0).result()

    def close(self) -> None:
        self._save_before(math.inf)
        for save in self._saves:
            save.result()
        self._writer.shutdown()

    def _setpoints_of(self, acts: _Acts) -> Setpoints:
        record, homes = acts.record, self._homes
        bids = reduce(Bids.joined, [cell.bids(record.interval).whole for cell in self._cells])
        bids = bids.of(np.sort(homes[acts.has_had_it]))
        prices = (record.bracket.price_lo, record.bracket.price_hi) if record.bracket else None
        schedule = Schedule(record.interval, record.hash, record.price, prices, record.fill or 0.0)
        holding, limits = np.sort(homes[~acts.has_followed]), self._cells[0].fleet.limits
        setpoints = dispatch(bids, schedule, holding, self._settled, limits, _EXPIRE_AFTER)
        seats = self._by_number[homes.searchsorted(setpoints.agent, sorter=self._by_number)]
        setpoints.acted_at[:] = acts.acted_at[seats]
        return setpoints

    def _save(self, kind: Kind, interval: int, data: bytes) -> None:
        self._saves.append(self._writer.submit(self._disk.save, kind, interval, data))
