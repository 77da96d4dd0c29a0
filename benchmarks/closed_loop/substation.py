"""One substation's homes in a model, and the hours in which to relieve it.

They are the scheduling benchmark's district, and take the wholesale price. On each of four days the three
heaviest hours are relieved. A limit is feasible if the whole premium, throughout, keeps them 3% under it.
"""

import argparse
import copy
from collections.abc import Iterator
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
from hushgrid.market.setpoints import Setpoints

PREMIUM, LASTS, DAYS = 400.0, 3 * HOUR, 4
DELAY = 2
"""A reading from one interval reaches the next record, and so the bids of the interval after that."""
_NOBODY = np.empty(0, np.int32)


class Zone:
    def __init__(self, season: seasons.Season, first_day: int = seasons.EARLIER_DAYS - 1) -> None:
        self.season, self._homes = season, seasons.Fleet(season, first_day)
        self.interval = self._homes.first
        self.loads_kw: list[float] = []
        self.told: Setpoints | None = None
        self.bids = self._read()

    @property
    def last_price(self) -> float:
        return float(self.season.prices[self.interval - 1])

    @property
    def spread(self) -> float:
        return self._homes.outlook().spread

    def copy(self) -> "Zone":
        return copy.deepcopy(self, {id(self.season): self.season})

    def bid_kw(self, price: float) -> float:
        return float(self.bids.power_kw(price, LIMITS).sum() + self.season.others_kw[self.interval])

    def play(self, price: float) -> float:
        at, homes, row_kw = self.interval, self._homes, self.bids.power_kw(price, LIMITS)
        self.told = fresh_setpoints(
            (at - homes.first) % DAY, float(self.season.prices[at]), self.bids, row_kw
        )
        homes.act(self.told)
        drawn_kw = sum(kw.sum() for kw in homes.drawn_kw().values())
        self.loads_kw.append(float(drawn_kw + self.season.others_kw[at : at + 2].mean()))
        self.interval += 1
        self.bids = self._read()
        return self.loads_kw[-1]

    def _read(self) -> Bids:
        homes = self._homes
        return under_terms(bids_at(homes, self.interval - homes.first), homes.terms, _NOBODY, LIMITS)


class Errors(NamedTuple):
    shares: list[float]
    """Of the limit, by interval."""
    binds: list[bool]
    """Whether the zone would have passed the limit at the market's price."""


def reliefs(season: seasons.Season) -> Iterator[tuple[Zone, float]]:
    """Yields the zone two intervals before each day's relief, and a feasible limit, if that cuts 5%."""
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
            peak_kw, whole = loads_kw[first : first + LASTS].max(), copies[first].copy()
            least_kw = [whole.play(whole.last_price + PREMIUM * (step >= 0)) for step in range(-DELAY, LASTS)]
            if (limit_kw := max(1.03 * max(least_kw[DELAY + 2 :]), 0.7 * peak_kw)) <= 0.95 * peak_kw:
                yield copies[first], float(limit_kw)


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


def season_from(description: str) -> seasons.Season:
    """Returns the one that the command line names."""
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("prices", type=Path)
    parser.add_argument("week", type=date.fromisoformat)
    parser.add_argument("seed", type=int)
    parser.add_argument("--homes", type=int, default=7500)
    given = parser.parse_args()
    return with_homes(seasons.Season.load(given.folder, given.prices, given.week, given.seed), given.homes)
