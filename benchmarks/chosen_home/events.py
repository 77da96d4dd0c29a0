"""Whether the premium of a peak event, whose time the operator chooses, sets homes apart. See `drift`.

    .venv/bin/python -m benchmarks.chosen_home.events [HOMES]      5,000 homes take ten minutes

From each of eight times of day, the town plays on with and without an event of three hours, six hours ahead.
Only the premium is played, since the operator could already set a target such as the cap or the guard.
It counts the homes that are *alone* with no trick, in each of the next twelve hours. Then it keeps 200 homes
from their setpoints for the three hours before the event, or for its own, as opting out also does.
The last column tries a cure that the product does not have: see journal/design/peak-events.md.
"""

import copy
import sys
from dataclasses import replace

import numpy as np

from benchmarks.chosen_home.drift import Market, alone, draw_victims
from benchmarks.chosen_home.planned import homes_alone
from benchmarks.closed_loop.day import Day
from hushgrid.market.bids import Bids
from hushgrid.market.events import Event
from hushgrid.market.outlook import DAY, HOUR
from hushgrid.market.units import Index

_DECOYS = 0.02


def with_decoys(market: Market) -> Bids:
    """Some homes keep their limits, but bid the prices of a room and a battery in a random state."""
    bids, other, draw = market.bids(), copy.deepcopy(market), np.random.default_rng(len(market.prices))
    houses, batteries = other.street.houses, other.street.batteries
    houses.indoor_c = draw.uniform(houses.model.min_c, houses.model.max_c)
    batteries.stored_kwh = batteries.model.capacity_kwh * draw.uniform(
        batteries.model.reserve_percent / 100, 1
    )
    decoys, is_decoy = other.bids(), (draw.random(market.day.agents) < _DECOYS)[bids.agent]
    return replace(
        bids,
        price_lo=np.where(is_decoy, decoys.price_lo, bids.price_lo),
        price_hi=np.where(is_decoy, decoys.price_hi, bids.price_hi),
    )


def figures(market: Market, victims: Index, has_event: bool) -> list[float]:
    """Returns the mean and the most homes alone in an hour, and the % of victims alone after each trick."""
    market, now = copy.deepcopy(market), len(market.prices) - 1
    market.street.events = (Event(now + 6 * HOUR, now + 9 * HOUR, 0.0, 0.0, 400.0, now),) * has_event
    counts, shares = [], []
    for hour in range(12):
        if hour in (3, 6):
            tricked = copy.deepcopy(market)
            tricked.play(3 * HOUR, missing=victims)
            shares.append(100 * alone(tricked.bids(), market.day.homes, victims).mean())
        market.play(HOUR)
        counts.append(homes_alone(market.bids(), market.day.homes))
    shares.append(100 * alone(with_decoys(tricked), market.day.homes, victims).mean())
    return [np.mean(counts), max(counts), *shares]


def main() -> None:
    market = Market(Day(homes=int(sys.argv[1]) if len(sys.argv) > 1 else 5000))
    market.play(2 * DAY)
    victims, found = draw_victims(market), []
    for _ in range(8):
        found.append([figures(market, victims, has_event) for has_event in (False, True)])
        market.play(3 * HOUR)
    print(f"Of {market.day.homes:,} homes, as the mean of the times of day (and the worst):\n")
    print("| event | alone with no trick | % of victims kept out before it | during it | with decoys |")
    print("|---|---:|---:|---:|---:|")
    for name, (mean, most, *shares) in zip(("no", "yes"), np.transpose(found, (1, 2, 0)), strict=True):
        tricks = (f"{each.mean():.1f} ({each.max():.1f}) |" for each in shares)
        print(f"| {name} | {mean.mean():.1f} ({most.max():.0f}) |", *tricks)


if __name__ == "__main__":
    main()
