"""Whether a premium for one zone's homes can hold its substation within 2% of a limit. It is a model.

    python -m benchmarks.alternatives.zone_premium FOLDER PRICES.csv.gz WEEK SEED [--homes 7500]

The zone is the scheduling benchmark's district, and takes the wholesale price. On each of four days it is
relieved for its three heaviest hours. Its homes then bid a fixed load: their power at the last price, or at
the zone's own if that is higher. A reading from one interval reaches the next record, and so the bids of the
interval after that. A limit is feasible if the whole premium, throughout, keeps the zone 3% under it.

An oracle is given the exact price that would have met the limit in an earlier interval. No meter tells that.
It prints a line of JSON for each way of steering, with its errors from the third interval on.
"""

import argparse
import copy
import json
from collections.abc import Callable, Iterator
from datetime import date
from pathlib import Path
from typing import NamedTuple

import numpy as np

from benchmarks.closed_loop.scheduling import season as seasons
from benchmarks.closed_loop.street import fresh_setpoints
from benchmarks.closed_loop.week.play import LIMITS, bids_at
from hushgrid.market.bids import Bids
from hushgrid.market.outlook import DAY, HOUR
from hushgrid.market.rewriting import under_terms

PREMIUM, LASTS, DAYS, DELAY = 400.0, 3 * HOUR, 4, 2
_NOBODY = np.empty(0, np.int32)


class Zone:
    def __init__(self, season: seasons.Season) -> None:
        self.season, self._homes = season, seasons.Fleet(season, seasons.EARLIER_DAYS - 1)
        self.interval = self._homes.first
        self.loads_kw: list[float] = []
        self._bids = self._read()

    @property
    def last_price(self) -> float:
        return float(self.season.prices[self.interval - 1])

    @property
    def spread(self) -> float:
        return self._homes.outlook().spread

    def copy(self) -> "Zone":
        return copy.deepcopy(self, {id(self.season): self.season})

    def bid_kw(self, price: float) -> float:
        return float(self._bids.power_kw(price, LIMITS).sum() + self.season.others_kw[self.interval])

    def price_for(self, limit_kw: float) -> float:
        low, high = self.last_price, self.last_price + PREMIUM
        for _ in range(14):
            middle = (low + high) / 2
            low, high = (middle, high) if self.bid_kw(middle) > limit_kw else (low, middle)
        return high

    def play(self, price: float) -> float:
        at, homes, row_kw = self.interval, self._homes, self._bids.power_kw(price, LIMITS)
        homes.act(
            fresh_setpoints((at - homes.first) % DAY, float(self.season.prices[at]), self._bids, row_kw)
        )
        drawn_kw = sum(kw.sum() for kw in homes.drawn_kw().values())
        self.loads_kw.append(float(drawn_kw + self.season.others_kw[at : at + 2].mean()))
        self.interval += 1
        self._bids = self._read()
        return self.loads_kw[-1]

    def _read(self) -> Bids:
        homes = self._homes
        return under_terms(bids_at(homes, self.interval - homes.first), homes.terms, _NOBODY, LIMITS)


Steering = Callable[[Zone, float], Iterator[float]]
"""From the zone and its limit, it yields the zone's price for each interval, from two before the relief."""


def oracle(delay: int, margin: float = 0.0) -> Steering:
    def steer(zone: Zone, limit_kw: float) -> Iterator[float]:
        prices: list[float] = []
        while True:
            prices.append(zone.price_for((1 - margin) * limit_kw))
            yield prices[max(0, len(prices) - 1 - delay)]

    return steer


def by_the_meter(gain: float, margin: float = 0.0) -> Steering:
    def steer(zone: Zone, limit_kw: float) -> Iterator[float]:
        price = zone.last_price + 0.2 * zone.spread
        yield from [price] * 2 * DELAY
        while True:
            error = zone.loads_kw[-DELAY] / limit_kw - 1 + margin
            yield (price := max(price, zone.last_price) + gain * zone.spread * error)

    return steer


STEERINGS = {
    "an oracle with no delay": oracle(0),
    "an oracle, one interval late": oracle(1),
    "an oracle, two late": oracle(DELAY),
    "an oracle, two late, that aims 10% under": oracle(DELAY, 0.1),
    "the meter": by_the_meter(0.1),
    "the meter, aiming 10% under": by_the_meter(0.1, 0.1),
}


class Errors(NamedTuple):
    shares: list[float]
    """Of the limit, by interval."""
    binds: list[bool]
    """Whether the zone would have passed the limit at the market's price."""


def relieved(before: Zone, steering: Steering, limit_kw: float) -> Errors:
    zone, errors = before.copy(), Errors([], [])
    for step, price in zip(range(-DELAY, LASTS), steering(zone, limit_kw), strict=False):
        errors.binds.append(zone.bid_kw(zone.last_price) > limit_kw)
        price = float(np.clip(price, zone.last_price, zone.last_price + PREMIUM * (step >= 0)))
        errors.shares.append(zone.play(price) / limit_kw - 1)
    return Errors(errors.shares[DELAY + 2 :], errors.binds[DELAY + 2 :])


def reliefs(season: seasons.Season) -> Iterator[tuple[Zone, float]]:
    """Yields the zone just before each day's relief, and a feasible limit, if that cuts its peak by 5%."""
    zone = Zone(season)
    for day in range(1 + DAYS):
        copies = {}
        for step in range(DAY):
            if day and step % HOUR == HOUR - DELAY and step + DELAY + LASTS <= DAY:
                copies[step + DELAY] = zone.copy()
            zone.play(float(season.prices[zone.interval]))
        if copies:
            loads_kw = np.array(zone.loads_kw[-DAY:])
            first = max(copies, key=lambda at: loads_kw[at : at + LASTS].mean())
            peak_kw = loads_kw[first : first + LASTS].max()
            whole = relieved(copies[first], lambda *_: iter(lambda: np.inf, None), peak_kw)
            if (share := max(1.03 * (1 + max(whole.shares)), 0.7)) <= 0.95:
                yield copies[first], float(share * peak_kw)


def with_homes(season: seasons.Season, homes: int) -> seasons.Season:
    """The sample's houses are repeated. Their batteries, heat pumps and cars are all drawn anew."""
    rows, scale = np.arange(homes) % seasons.HOMES, homes / seasons.HOMES
    seasons.HOMES = homes
    return season._replace(
        load_weights_kw=season.load_weights_kw[rows],
        sun_weights_kw=season.sun_weights_kw[rows],
        envelopes_kw=season.envelopes_kw[:, rows],
        others_kw=season.others_kw * scale,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("prices", type=Path)
    parser.add_argument("week", type=date.fromisoformat)
    parser.add_argument("seed", type=int)
    parser.add_argument("--homes", type=int, default=7500)
    given = parser.parse_args()
    season = with_homes(seasons.Season.load(given.folder, given.prices, given.week, given.seed), given.homes)
    for zone, limit_kw in reliefs(season):
        for name, steering in STEERINGS.items():
            shares, binds = relieved(zone, steering, limit_kw)
            line = {"steering": name, "errors": np.round(shares, 4).tolist(), "binds": binds}
            print(json.dumps(line), flush=True)


if __name__ == "__main__":
    main()
