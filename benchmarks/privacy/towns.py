"""Towns whose first homes form a market. The rest are look-alikes, and only follow the price."""

from dataclasses import replace
from typing import Protocol

import numpy as np

from benchmarks.closed_loop import plant
from benchmarks.closed_loop.day import Day, usual_load_kw
from benchmarks.closed_loop.street import Street, fresh_setpoints
from hushgrid.devices.models.model import Reading
from hushgrid.market.bids import Bids
from hushgrid_testbed.attack.slow.regression import INTERVALS_A_DAY
from hushgrid_testbed.attack.slow.watch import Committed
from hushgrid_testbed.scenario.recipe import Recipe, sample_bids

GENERATORS = 60


class Town(Protocol):
    def bids(self, interval: int) -> Bids:
        """Homes are numbered first."""

    def act(self, interval: int, bids: Bids, committed: Committed) -> None: ...


class Sample:
    """The testbed's usual homes. Batteries' and cars' thresholds move with the clock; the others stay."""

    def __init__(self, homes: int, intervals: int, seed: int) -> None:
        self._homes = homes
        self._bids = sample_bids(Recipe(homes, GENERATORS, intervals, seed=seed))

    def bids(self, interval: int) -> Bids:
        return next(self._bids)

    def act(self, interval: int, bids: Bids, committed: Committed) -> None:
        pass


class Frozen(Sample):
    """The same, but no home's threshold ever moves."""

    _first: Bids

    def bids(self, interval: int) -> Bids:
        bids = super().bids(interval)
        if interval == 0:
            self._first = bids
        of_homes = bids.agent < self._homes
        price_lo = np.where(of_homes, self._first.price_lo, bids.price_lo)
        price_hi = np.where(of_homes, self._first.price_hi, bids.price_hi)
        return replace(bids, price_lo=price_lo, price_hi=price_hi)


class Steady(Frozen):
    """The worst case: no flexible device's bid ever changes, in size either. Base loads and generators do."""

    def bids(self, interval: int) -> Bids:
        bids = super().bids(interval)
        flexible = (bids.agent < self._homes) & (bids.device != bids.names.index("base"))
        p_max_kw = np.where(flexible, self._first.p_max_kw, bids.p_max_kw)
        p_min_kw = np.where(flexible, self._first.p_min_kw, bids.p_min_kw)
        return replace(bids, p_max_kw=p_max_kw, p_min_kw=p_min_kw)


class ClosedLoop:
    """Like days in a row. Homes that are left out follow the price too, so that their comfort is as usual."""

    def __init__(self, homes: int, intervals: int, seed: int) -> None:
        day = Day(homes, GENERATORS, INTERVALS_A_DAY, seed)
        self._agents = np.arange(day.agents, dtype=np.int32)
        self._street = Street(day, self._agents)
        self._street.plants["base"] = self._base = Appliances(day, self._agents)

    def bids(self, interval: int) -> Bids:
        if interval and interval % INTERVALS_A_DAY == 0:
            self._street.start_next_day()
            self._base.days_past += 1
        return self._street.bids(interval % INTERVALS_A_DAY, self._agents)

    def act(self, interval: int, bids: Bids, committed: Committed) -> None:
        row_kw = committed.between(bids.power_kw(committed.price_lo), bids.power_kw(committed.price_hi))
        self._street.act(fresh_setpoints(interval % INTERVALS_A_DAY, committed.price_lo, bids, row_kw))


class Appliances(plant.Appliances):
    """With new whims each day. Else the days would be copies, whose totals differ only by who is absent."""

    days_past = 0

    def reading(self, interval: int) -> Reading:
        later = interval + self.days_past * INTERVALS_A_DAY
        now_kw, later_kw = (usual_load_kw(self._day.hour(each)) for each in (interval, later))
        return {"power_kw": super().reading(later)["power_kw"] * now_kw / later_kw}


TOWNS = {"steady": Steady, "frozen": Frozen, "sample": Sample, "closed loop": ClosedLoop}
