"""The outlook: the usual price, its spread and a forecast, by which every home judges what is cheap or dear.

A home that worked these out for itself could be led to other figures than the crowd's. It would then respond
at prices where nobody else does, and two totals would show its bid. So the auditor works them out for
everybody, once an hour, and signs them an hour before they apply.

The usual price is the median, and not the middle of the range. A few cheap hours at noon would pull that
below any night's price, and every car would put off charging until its last moment, all together.

Devices doubt the forecast by the spread, so a wide one stops them from preparing for dear hours. It therefore
leaves out prices that are far from the rest, such as a peak event's, and is no wider than the coming day's.

The forecast has a price for each of the next 24 hours: the day-ahead price where there is one, or else the
average of that hour on past days. Yesterday's prices alone would send everybody to yesterday's cheapest hour.
"""

import hashlib
import math
from collections.abc import Mapping, Sequence
from typing import Annotated, NamedTuple

import msgspec
import numpy as np

HOUR = 12
DAY = 288
"""In intervals, whatever their period."""
_INTERVAL_BYTES = 8
HOURS = DAY // HOUR
_DAYS_AVERAGED = 4
_LEAST_SPREAD = 20.0
_LEAST_SPREAD_SHARE = 0.2
"""Of the usual price. With less, batteries of each efficiency would respond in a band of their own."""
_OUTLIER_DEVIATIONS = 6
"""A price is left out if it is so many median deviations from the median. See journal/design/spread.md."""
# Interleaved, so that forgetting the guesses one by one does not tilt the range.
_FIRST_GUESSES = np.linspace(30.0, 170.0, DAY).reshape(HOUR, -1).T.ravel().tolist()
_WholePrice = Annotated[int, msgspec.Meta(ge=-(2**31), lt=2**31)]

DayAhead = Mapping[int, float]
"""Wholesale prices, by the first interval of their hour."""
UsualDay = tuple[tuple[float, int], ...]
"""For each hour of the day: its mean price, and how many prices that stands for."""
NO_DAYS: UsualDay = ((0.0, 0),) * HOURS


class SignedOutlook(NamedTuple):
    first_interval: int
    """It applies from then until a later one does."""
    usual_price: float
    spread: float
    signature: Annotated[str, msgspec.Meta(max_length=256)] = ""
    """The auditor's, of `signed_part`, in hex."""
    forecast: Annotated[tuple[_WholePrice, ...], msgspec.Meta(max_length=HOURS)] = ()
    """By hour from `first_interval`, in whole numbers, since every record carries two. Or none."""

    @property
    def stored(self) -> tuple[object, ...]:
        """Without a forecast it is as it was before there were any, so that old records keep their hashes."""
        return self if self.forecast else self[:-1]

    @property
    def signed_part(self) -> bytes:
        figures = self.first_interval, self.usual_price, self.spread, *self.forecast
        return msgspec.msgpack.encode(["outlook", *figures])

    @property
    def digest(self) -> bytes:
        """It begins with `first_interval`, so that the auditor can tell the age of one that a pass names."""
        return self.first_interval.to_bytes(_INTERVAL_BYTES) + hashlib.sha256(self.signed_part).digest()


def first_interval_of(digest: bytes) -> int:
    return int.from_bytes(digest[:_INTERVAL_BYTES])


def with_price(usual_day: UsualDay, interval: int, price: float) -> UsualDay:
    """Older prices fade, over a few days."""
    hour = interval // HOUR % HOURS
    mean, count = usual_day[hour]
    count = min(count + 1, _DAYS_AVERAGED * HOUR)
    return (*usual_day[:hour], (mean + (price - mean) / count, count), *usual_day[hour + 1 :])


def outlook_from(
    prices: Sequence[float],
    first_interval: int,
    usual_day: UsualDay = NO_DAYS,
    day_ahead: DayAhead | None = None,
    premiums: Mapping[int, float] | None = None,
) -> SignedOutlook:
    """Yet to be signed. `prices` are the fresh ones so far. Guesses fill up the first day.

    `premiums` are those of peak events, by the first interval of their hour.
    """
    day_ahead, ordinary = day_ahead or {}, _without_outliers([*_FIRST_GUESSES, *prices][-DAY:])
    usual, spread = float(np.quantile(ordinary, 0.5)), _spread_of(ordinary)
    without_events = _forecast(first_interval, usual_day, day_ahead, {}, usual)
    if without_events and has_day_ahead(day_ahead, first_interval):
        spread = min(spread, _spread_of(without_events))
    forecast = _forecast(first_interval, usual_day, day_ahead, premiums or {}, usual)
    return SignedOutlook(first_interval, usual, max(spread, _least_spread(usual)), "", forecast)


def first_interval_ahead(signed_in: int) -> int:
    """Returns the first interval of an outlook that is signed with that interval's record."""
    return HOUR * math.ceil(signed_in / HOUR) + HOUR


def has_day_ahead(day_ahead: DayAhead, first_interval: int) -> bool:
    """Returns whether any hour of that outlook has a day-ahead price."""
    return any(first in day_ahead for first in range(first_interval, first_interval + DAY, HOUR))


def _without_outliers(prices: Sequence[float]) -> list[float]:
    """On a day of nearly equal prices, the median deviation is taken as half of the least spread."""
    median = float(np.median(prices))
    deviation = max(float(np.median(np.abs(np.subtract(prices, median)))), _least_spread(median) / 2)
    return [price for price in prices if abs(price - median) <= _OUTLIER_DEVIATIONS * deviation]


def _spread_of(prices: Sequence[float]) -> float:
    cheap, dear = np.quantile(prices, (0.1, 0.9))
    return float(dear - cheap)


def _least_spread(usual: float) -> float:
    return max(_LEAST_SPREAD, _LEAST_SPREAD_SHARE * abs(usual))


def forecast_from(outlooks: Sequence[SignedOutlook], interval: int) -> list[tuple[int, int]]:
    """From a record's outlooks: the first interval and the price of each hour that is not over."""
    hours = {
        outlook.first_interval + hour * HOUR: price
        for outlook in outlooks
        for hour, price in enumerate(outlook.forecast)
    }
    return [(first, price) for first, price in sorted(hours.items()) if first + HOUR > interval]


def _forecast(
    first_interval: int, usual_day: UsualDay, day_ahead: DayAhead, premiums: Mapping[int, float], usual: float
) -> tuple[int, ...]:
    """It is empty until every hour has a price. For an event's sake, `usual` stands in for those missing."""
    prices = []
    for first in range(first_interval, first_interval + DAY, HOUR):
        mean, count = usual_day[first // HOUR % HOURS]
        if not count and first not in day_ahead and not premiums:
            return ()
        prices.append(round(day_ahead.get(first, mean if count else usual) + premiums.get(first, 0.0)))
    return tuple(prices)


FIRST_OUTLOOK = SignedOutlook(0, usual_price=100.0, spread=112.0)
"""Until a signed one applies. It is that of the guesses, and needs no signature."""
