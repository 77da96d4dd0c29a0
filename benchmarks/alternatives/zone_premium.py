"""A design that lost: one premium for all of a substation's homes, set by its meter. It is a model.

    python -m benchmarks.alternatives.zone_premium FOLDER PRICES.csv.gz WEEK SEED [--homes 7500]

The zone is the scheduling benchmark's district, and takes the wholesale price. On each of four days it is
relieved for its three heaviest hours. Its homes then bid a fixed load: their power at the last price, or at
the zone's own if that is higher. A reading from one interval reaches the next record, and so the bids of the
interval after that. A limit is feasible if the whole premium, throughout, keeps the zone 3% under it.

An oracle is given the exact price that would have met the limit in an earlier interval. No meter tells that.
It prints a line of JSON for each way of steering, with its errors from the third interval on.
"""

import json
from collections.abc import Callable, Iterator

import numpy as np

from benchmarks.closed_loop.substation import DELAY, LASTS, PREMIUM, Errors, Zone, reliefs, season_from


def price_for(zone: Zone, limit_kw: float) -> float:
    low, high = zone.last_price, zone.last_price + PREMIUM
    for _ in range(14):
        middle = (low + high) / 2
        low, high = (middle, high) if zone.bid_kw(middle) > limit_kw else (low, middle)
    return high


Steering = Callable[[Zone, float], Iterator[float]]
"""From the zone and its limit, it yields the zone's price for each interval, from two before the relief."""


def oracle(delay: int, margin: float = 0.0) -> Steering:
    def steer(zone: Zone, limit_kw: float) -> Iterator[float]:
        prices: list[float] = []
        while True:
            prices.append(price_for(zone, (1 - margin) * limit_kw))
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


def relieved(before: Zone, steering: Steering, limit_kw: float) -> Errors:
    zone, errors = before.copy(), Errors([], [])
    for step, price in zip(range(-DELAY, LASTS), steering(zone, limit_kw), strict=False):
        errors.binds.append(zone.bid_kw(zone.last_price) > limit_kw)
        price = float(np.clip(price, zone.last_price, zone.last_price + PREMIUM * (step >= 0)))
        errors.shares.append(zone.play(price) / limit_kw - 1)
    return Errors(errors.shares[DELAY + 2 :], errors.binds[DELAY + 2 :])


def main() -> None:
    for zone, limit_kw in reliefs(season_from(__doc__)):
        for name, steering in STEERINGS.items():
            shares, binds = relieved(zone, steering, limit_kw)
            line = {"steering": name, "errors": np.round(shares, 4).tolist(), "binds": binds}
            print(json.dumps(line), flush=True)


if __name__ == "__main__":
    main()
