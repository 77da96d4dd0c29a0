"""What the week's homes and market are given, as plain arrays, so that hosts need no SimBench.

Intervals count from noon on the first day. Wholesale prices are made up.
"""

from pathlib import Path
from typing import NamedTuple, Self

import numpy as np

from benchmarks.closed_loop.day import FIRST_HOUR, Day
from hushgrid.market.outlook import DAY, HOUR, DayAhead
from hushgrid.market.units import Floats

EARLIER_DAYS, COUNTED_DAYS = 2, 7
INTERVALS = (EARLIER_DAYS + COUNTED_DAYS) * DAY
_COLDER_C = 4.0
_PUBLISHED_AT_H = 13
# fmt: off
_USUAL_PRICES = (
    55, 42, 35, 32, 36, 55, 90, 135, 150, 125, 105, 95, 88, 86, 92, 108, 135, 175, 185, 155, 120, 98, 85, 70,
)
# fmt: on
_WINDY_DAY, _STILL_DAY = 5, 7


class District(NamedTuple):
    """Each profile has a row for each gate, and one more. A home's power is its weights times a row."""

    load_profiles: Floats
    load_weights_kw: Floats
    sun_profiles: Floats
    sun_weights_kw: Floats
    seed: int

    @classmethod
    def load(cls, path: Path) -> Self:
        with np.load(path) as arrays:
            return cls(**arrays)

    def save(self, path: Path) -> None:
        np.savez(path, **self._asdict())

    @property
    def day(self) -> Day:
        return Day(homes=len(self.load_weights_kw), generators=0, seed=int(self.seed), colder_c=_COLDER_C)


def wholesale_prices(seed: int) -> Floats:
    """By interval. They change on the hour. One night is below zero, and one evening is twice as dear."""
    draw = np.random.default_rng([seed, 10])
    prices = np.outer(draw.uniform(0.8, 1.2, INTERVALS // DAY + 2), _USUAL_PRICES)
    prices += draw.normal(0, 6, prices.shape)
    prices[_WINDY_DAY] -= 50
    prices[_STILL_DAY, 16:21] *= 2
    return np.round(prices.ravel()[int(FIRST_HOUR) :], 2).repeat(HOUR)


def day_ahead_at(interval: int, seed: int) -> DayAhead:
    """Those that are known by then: up to midnight, and from 13:00 up to the next."""
    day, hour = divmod(interval // HOUR + int(FIRST_HOUR), 24)
    known = ((day + 1 + (hour >= _PUBLISHED_AT_H)) * 24 - int(FIRST_HOUR)) * HOUR
    prices = wholesale_prices(seed)
    return {first: float(prices[first]) for first in range(0, known, HOUR)}
