"""A sample of SimBench's semi-urban grid, for some days of real prices. Weather and cars differ each day.

Days run from noon to noon. The sun and the loads are from the same days of SimBench's year.
"""

from datetime import date, timedelta
from pathlib import Path
from typing import NamedTuple, Self

import numpy as np
import pandas as pd

from benchmarks.closed_loop.controls import Uncoordinated
from benchmarks.closed_loop.day import FIRST_HOUR, Day
from benchmarks.closed_loop.plant import Cars
from benchmarks.closed_loop.week.district import District
from benchmarks.closed_loop.week.homes import Homes
from hushgrid.cli.envelopes import USUAL_LOADING
from hushgrid.market.outlook import DAY, HOUR, DayAhead
from hushgrid.market.terms import HomeTerms
from hushgrid.market.units import Floats

HOMES = 750
MW_A_KW = 400_000 / HOMES / 1000
"""Every figure is scaled to 400,000 homes."""
EARLIER_DAYS, COUNTED_DAYS = 21, 7
DAYS = EARLIER_DAYS + COUNTED_DAYS + 1
_PUBLISHED_AT_H = 13
_USUAL_COLDER_C = {True: 4.0, False: -7.0}  # by whether it is winter
_WEATHER_C = 2.5


class Season(NamedTuple):
    load_profiles: Floats
    load_weights_kw: Floats
    sun_profiles: Floats
    sun_weights_kw: Floats
    seed: int
    others_kw: Floats
    """The load outside the market, at each gate."""
    envelopes_kw: Floats
    prices: Floats
    """By interval."""
    colder_c: Floats
    """At each noon."""
    first_noon_at: float

    @classmethod
    def load(cls, folder: Path, prices: Path, week: date, seed: int) -> Self:
        """The counted days start on that date. It is worked out once, and kept in the folder."""
        path = folder / f"season-{week}-{seed}.npz"
        if not path.exists():
            np.savez(path, **_drawn(prices, week, seed)._asdict())
        with np.load(path) as arrays:
            return cls(**dict(arrays, seed=int(arrays["seed"])))

    def known_until(self, interval: int) -> int:
        """Returns the first interval whose day-ahead price has not been published by that one."""
        day, hour = divmod(interval // HOUR + int(FIRST_HOUR), 24)
        return ((day + 1 + (hour >= _PUBLISHED_AT_H)) * 24 - int(FIRST_HOUR)) * HOUR


def _drawn(prices: Path, week: date, seed: int) -> Season:
    from benchmarks.closed_loop.week.network import Network  # only this needs SimBench

    first, draw = week - timedelta(EARLIER_DAYS), np.random.default_rng([seed, 13])
    network = Network("semiurb", seed, first_day=first.timetuple().tm_yday - 1, intervals=DAYS * DAY)
    whole = network.district()
    everyone = np.arange(whole.day.homes, dtype=np.int32)
    envelopes_kw = np.array(network.envelopes_kw(Homes(whole, everyone).sizes_kw(), USUAL_LOADING))
    rows = np.sort(draw.choice(everyone, HOMES, replace=False))
    noon = pd.Timestamp(f"{first} 12:00", tz="Europe/Berlin")
    quarters = pd.read_csv(prices, index_col=0, parse_dates=True).iloc[:, 0][noon:].to_numpy()
    anomalies_c = [draw.normal(0, _WEATHER_C)]
    for _ in range(DAYS):
        anomalies_c.append(0.8 * anomalies_c[-1] + draw.normal(0, 0.6 * _WEATHER_C))
    return Season(
        whole.load_profiles,
        whole.load_weights_kw[rows],
        whole.sun_profiles,
        whole.sun_weights_kw[rows],
        seed,
        network.others_kw() * HOMES / len(everyone),
        envelopes_kw[:, rows],
        quarters[: (DAYS + 2) * DAY // 3].repeat(3),
        _USUAL_COLDER_C[week.month in (12, 1, 2)] + np.clip(anomalies_c, -2 * _WEATHER_C, 2 * _WEATHER_C),
        noon.timestamp(),
    )


class _ChangingDay(Day, frozen=True):
    colder_next_c: float = 0.0

    def outdoor_c(self, hour: float) -> float:
        return super().outdoor_c(hour) - (self.colder_next_c - self.colder_c) * (hour - FIRST_HOUR) / 24


class Fleet(Homes):
    def __init__(self, season: Season, first_day: int) -> None:
        """Its own intervals count from noon on that day of the season."""
        self._season, self._first_day = season, first_day
        self.first = first = first_day * DAY
        loads, sun = season.load_profiles[first:], season.sun_profiles[first:]
        district = District(loads, season.load_weights_kw, sun, season.sun_weights_kw, season.seed)
        super().__init__(district, np.arange(HOMES, dtype=np.int32))
        self.terms = HomeTerms(version=1).with_envelopes(*season.envelopes_kw)
        self._draw_the_day()

    def start_next_day(self) -> None:
        super().start_next_day()
        self._draw_the_day()

    def _draw_the_day(self) -> None:
        number = self._first_day + self.earlier_intervals // DAY
        colder_c, next_c = self._season.colder_c[number : number + 2]
        self.day = _ChangingDay(HOMES, 0, DAY, self.day.seed, colder_c, next_c)
        self.houses.day = self.day
        self.plants["car"] = self.cars = Cars(self.day, self._agents, trip=1 + number)

    def day_ahead(self) -> DayAhead:
        now = self.earlier_intervals + self.next_interval - 1
        hours = range(now // HOUR * HOUR, self._season.known_until(now), HOUR)
        return {at: float(self._season.prices[self.first + at :][:HOUR].mean()) for at in hours}


class Unsteered(Uncoordinated, Fleet):
    def day_ahead(self) -> DayAhead:
        return {}

    def outlook(self):
        return super().outlook()._replace(forecast=())

    def bid(self, name: str):
        bid = super().bid(name)
        return [each._replace(p_max_kw=each.p_min_kw) for each in bid] if name == "solar" else bid
