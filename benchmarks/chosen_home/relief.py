"""How many of a substation's homes stand out in a relief, and after it. A model: the closed-loop town.

    .venv/bin/python -m benchmarks.chosen_home.relief [HOMES]      10,000 homes take five minutes

The substation has the last tenth of the homes. From each of eight times of day its homes give up all that the
premium is worth, for three hours. The operator then leaves out all but one of them, and owns 30% of the other
homes. So a home is *alone* if it responds at a price at which none of the remaining ones does.
The control shifts its bid by the premium, as the fee does.
"""

import argparse
import copy
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from benchmarks.chosen_home.drift import Market, alone
from benchmarks.closed_loop.day import PRICE_CAP, PRICE_FLOOR, Day
from benchmarks.closed_loop.street import fresh_setpoints
from hushgrid.market.bids import Bids
from hushgrid.market.outlook import DAY, HOUR
from hushgrid.market.reliefs import Relief
from hushgrid.market.relieving import relieved
from hushgrid_testbed.check.central import Curves, dispatch_kw

_PREMIUM = 400.0


class Shares(NamedTuple):
    """Of the substation's homes that could respond to a price, those that are alone."""

    shifted: float
    """The control."""
    fixed: float
    """The most that respond to any price at all, in the relief or in the day after it."""
    after: float
    """Once they bid as others do again."""


def shares_alone(before: Market) -> Shares:
    market, homes = copy.deepcopy(before), before.day.homes
    own = np.arange(homes - homes // 10, homes)
    relief, told, responding = Relief(1, len(own), 1, 1 + 3 * HOUR, 1.0, _PREMIUM), None, []
    bids = market.bids()
    down = _PREMIUM * np.isin(bids.agent, own)
    shifted = _share(replace(bids, price_lo=bids.price_lo - down, price_hi=bids.price_hi - down), homes, own)
    for interval in relief.fixed:
        relief, bids = relief.steered(interval - 1, None), market.bids()
        bids = relieved(
            bids, np.isin(bids.agent, own), relief, market.prices[-1], told, (PRICE_FLOOR, PRICE_CAP)
        )
        most_kw, least_kw = (bids.power_kw(at, (PRICE_FLOOR, PRICE_CAP)) for at in (-np.inf, np.inf))
        responding.append(np.isin(own, bids.agent[most_kw > least_kw]).mean())
        curves = Curves(bids.p_max_kw, bids.p_min_kw, bids.price_lo, bids.price_hi)
        market.prices.append(price := market.solve(curves))
        told = fresh_setpoints(market.street.next_interval, price, bids, dispatch_kw(curves, price))
        market.street.act(told)
    return Shares(shifted, float(max(responding)), _share(market.bids(), homes, own))


def _share(bids: Bids, homes: int, own: np.ndarray) -> float:
    victims = np.intersect1d(own, bids.agent[bids.p_max_kw > bids.p_min_kw + 1e-6])
    return float(alone(bids.select(bids.agent >= 0.3 * own[0]), homes, victims).mean())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("homes", type=int, nargs="?", default=10_000)
    market, found = Market(Day(homes=parser.parse_args().homes)), []
    market.play(DAY)
    for _ in range(8):
        found.append(shares_alone(market))
        market.play(3 * HOUR)
    for name, shares in zip(Shares._fields, np.transpose(found), strict=True):
        print(f"{name}: {shares.mean():.1%} on average, and {shares.max():.1%} at the worst time of day")


if __name__ == "__main__":
    main()
