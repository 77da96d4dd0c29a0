"""Models of cures for three attacks: a chosen crowd, false prices and withheld setpoints.

    .venv/bin/python -m benchmarks.chosen_home.cures [HOMES]

The product has none of them. Each attack's entry in journal/bugs/ says why.
"""

import argparse
import copy
from collections.abc import Iterator
from dataclasses import replace

import numpy as np

from benchmarks.chosen_home import drift
from benchmarks.closed_loop.day import Day
from benchmarks.privacy.chosen import OWN_SHARE
from benchmarks.privacy.thin_sets import DEVICES, owners
from hushgrid.devices.models.heat_pump import HeatPump
from hushgrid.devices.models.model import Outlook
from hushgrid.market.bids import Bids
from hushgrid.market.outlook import DAY, FIRST_OUTLOOK, HOUR, SignedOutlook, outlook_from
from hushgrid.market.units import Index

_LEAST_SHARE = 0.75
_BEYOND_THE_CROWD = 250.0
"""No heat pump responds above this under the first outlook."""


def a_share_of_each_device(bids: Bids, homes: int, device: int, rule: str) -> float:
    """Returns the share of a device's honest owners that are alone, once all who may be are left out."""
    own = round(OWN_SHARE * homes)
    has_it = owners(bids, homes)[device]
    honest = np.flatnonzero(has_it[own:]) + own
    counted = {"homes": homes, "owners": int(has_it.sum()), "claimed owners": own + len(honest)}[rule]
    left_out = honest[: round((1 - _LEAST_SHARE) * counted)]
    crowd = ~np.isin(bids.agent, [*range(own), *left_out])
    victims = left_out[:100]
    return float(np.mean([_is_alone(bids, crowd, homes, victim) for victim in victims]))


def _is_alone(bids: Bids, crowd: np.ndarray, homes: int, victim: int) -> bool:
    return bool(drift.alone(bids.select(crowd | (bids.agent == victim)), homes, np.array([victim]))[0])


def slow_outlooks(price: float, most_an_hour: float) -> Iterator[SignedOutlook]:
    """Yields each hour's outlook, if every record has this price and no figure may grow faster."""
    outlook = FIRST_OUTLOOK
    for hour in range(30 * 24):
        yield outlook
        free = outlook_from([price] * min(DAY, hour * HOUR + 1), (hour + 1) * HOUR)
        outlook = free._replace(
            usual_price=min(free.usual_price, most_an_hour * outlook.usual_price),
            spread=min(free.spread, most_an_hour * outlook.spread),
        )


def hours_to_move_a_pump(most_an_hour: float) -> int:
    reading = {"indoor_c": 19.6, "outdoor_c": 4}
    for hour, outlook in enumerate(slow_outlooks(3000.0, most_an_hour)):
        (segment,) = HeatPump(3).bid(reading, Outlook.of(outlook, hour * HOUR, 1 / HOUR))
        if segment.price_lo > _BEYOND_THE_CROWD:
            return hour
    return -1


def hours_to_follow_a_crisis(most_an_hour: float) -> int:
    outlooks = enumerate(slow_outlooks(500.0, most_an_hour))
    return next(hour for hour, outlook in outlooks if outlook.usual_price >= 500.0)


def fixed_loads_turned_on_the_crowd(market: drift.Market, victims: Index) -> float:
    """If any missed price makes a home bid a fixed load, the operator has all but the victim miss it."""
    market = copy.deepcopy(market)
    market.play(1, missing=np.setdiff1d(np.arange(market.day.homes, dtype=np.int32), victims))
    bids = market.bids()
    return float(drift.alone(bids.select(np.isin(bids.agent, victims)), market.day.homes, victims).mean())


class WithTwins(drift.Market):
    """A home bids its real limits, at the prices of a twin that has followed every record."""

    def __init__(self, market: drift.Market) -> None:
        vars(self).update(vars(copy.deepcopy(market)))
        self._twins = copy.deepcopy(market)

    def bids(self) -> Bids:
        real, twins = super().bids(), self._twins.bids()
        assert np.array_equal(real.agent, twins.agent)
        return replace(real, price_lo=twins.price_lo, price_hi=twins.price_hi)

    def play(self, intervals: int, missing: Index = drift.NOBODY, fixed: Index = drift.NOBODY) -> None:
        for _ in range(intervals):
            super().play(1, missing, fixed)
            self._twins.play(1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("homes", type=int, nargs="?", default=5000)
    homes = parser.parse_args().homes
    print("Most growth an hour: hours of false prices needed, and hours to follow a real rise to 500")
    for factor in (1e6, 1.2, 1.05, 1.01):
        print(f"  {factor:g}: {hours_to_move_a_pump(factor)}, {hours_to_follow_a_crisis(factor)}")
    market = drift.Market(Day(homes=homes))
    market.play(2 * DAY)
    victims, trick = drift.draw_victims(market), drift.Trick("misses three hours", [True] * 3 * HOUR)
    alone: dict[str, list[float]] = {}
    for _ in range(8):
        found = {
            f"chosen crowd, 3/4 of the {rule}, {name}": a_share_of_each_device(market.bids(), homes, n, rule)
            for rule in ("homes", "owners", "claimed owners")
            for n, name in enumerate(DEVICES)
        }
        found["drift, no cure"] = max(drift.shares_alone(market, trick, victims))
        found["drift, fixed loads, turned on the crowd"] = fixed_loads_turned_on_the_crowd(market, victims)
        found["drift, twins"] = max(drift.shares_alone(WithTwins(market), trick, victims))
        for name, share in found.items():
            alone.setdefault(name, []).append(100 * share)
        market.play(3 * HOUR)
    print(
        f"The % of victims that are alone among {homes:,} homes: the mean of eight times of day (the worst)"
    )
    for name, shares in alone.items():
        print(f"  {name}: {np.mean(shares):.1f} ({max(shares):.1f})")


if __name__ == "__main__":
    main()
